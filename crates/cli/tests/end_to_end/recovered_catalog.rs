//! The buckets and their settings after `zonemeta admin recover` of the controller.

use std::fs;

use serde_json::{Value, json};
use zonemeta_protocol::{NodeId, Operation, Reply, RequestBody};

use crate::cluster::DevCluster;
use crate::http::get_array;
use crate::process::{ChildGuard, PROGRAM, wait_until};
use crate::recovery::{execute_at_node, recover_every_shard};

/// Their entries take over 4 MiB.
const BUCKET_COUNT: usize = 400;

#[test]
fn keep_copied_buckets_beyond_one_request_and_pause_their_rules() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
    let voter_indexes = Vec::from_iter(
        get_array(&status["controller"]["voters"]).iter().map(|id| id.as_u64().unwrap() as usize - 1),
    );
    let [survivor, wiped @ ..] = &voter_indexes[..] else { panic!("status is {status}") };
    let other = (0..6).find(|index| !voter_indexes.contains(index)).unwrap();
    cluster.kill_node(*survivor);

    let client = cluster.connect_http(other);
    let rules = vec![json!({"prefix": "p".repeat(80), "expire_after_s": 60}); 100];
    let names = Vec::from_iter((0..BUCKET_COUNT).map(|index| format!("bucket-{index:03}")));
    for name in &names {
        wait_until(|| {
            let fields =
                json!({"bucket": name, "stripe_count": 1, "versioning": true, "lifecycle_rules": rules});
            client.call_operation("create_bucket", fields);
            client
                .call_operation("update_bucket", json!({"bucket": name, "versioning": true}))
                .check_success()
        });
    }
    let body = Box::new(RequestBody::GetCachedBucket { name: names[BUCKET_COUNT - 1].clone() });
    let lookup = Operation::CallNode { node_id: NodeId(other as u16 + 1), body };
    wait_until(|| match execute_at_node(&cluster, other, lookup.clone()) {
        Reply::CachedBucket(Some(entry)) if entry.updates.pending.is_none() => Ok(()),
        _ => Err("the node has yet to copy the last bucket".to_owned()),
    });
    wiped.iter().for_each(|&index| cluster.kill_node(index));
    for &index in wiped {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    voter_indexes.iter().for_each(|&index| cluster.restart_node(index));

    recover_every_shard(&cluster);
    let listing = wait_until(|| client.call_operation("list_buckets", json!({})).check_success());
    let buckets = get_array(&listing["buckets"]);
    assert_eq!(Vec::from_iter(buckets.iter().map(|bucket| bucket["name"].as_str().unwrap())), names);
    for bucket in buckets {
        assert!(
            get_array(&bucket["lifecycle_rules"]).iter().all(|rule| rule["is_paused"] == true),
            "{bucket}"
        );
        assert_eq!(bucket["versioning"], true);
    }
    let repetition = cluster.run_cli(&["admin", "recover", "--dry-run", "--timeout", "30s"]);
    assert!(
        repetition.stderr.contains("lifecycle rules of buckets bucket-000, bucket-001"),
        "{repetition:?}"
    );
}

/// Of the surviving zone, one node has missed the update. The other has it only in its shards, which stay unrecovered.
#[test]
fn replace_no_version_before_the_shards_with_the_update_are_recovered() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
    let (nodes, stale_id) = (get_array(&status["nodes"]), &status["controller"]["voters"][0]);
    let get_index = |id: &Value| id.as_u64().unwrap() as usize - 1;
    let stale_index = get_index(stale_id);
    let is_neighbor = |node: &&Value| node["zone"] == nodes[stale_index]["zone"] && node["id"] != *stale_id;
    let neighbor_index = get_index(&nodes.iter().find(is_neighbor).unwrap()["id"]);
    let stale_shards =
        get_array(&status["shards"]).iter().filter(|shard| get_array(&shard["voters"]).contains(stale_id));
    let stale_shard_ids = Vec::from_iter(stale_shards.map(|shard| shard["id"].to_string()));

    let client = cluster.connect_http(neighbor_index);
    client.call_operation("create_bucket", json!({"bucket": "photos", "stripe_count": 256})).expect_success();
    let is_in_stale_shard = |key: &String| {
        let location = client.call_on_key("locate_key", "photos", key, json!({})).expect_success();
        stale_shard_ids.contains(&location["shard_id"].to_string())
    };
    let key = (0..).map(|index| format!("key-{index}")).find(is_in_stale_shard).unwrap();
    let first_version = client.put_object("photos", &key, json!({})).expect_version();
    // A replica's log has a commit index only with a later entry.
    let write_later_entries = || {
        (0..200).for_each(|index| {
            _ = client.put_object("photos", &format!("later-{index}"), json!({})).expect_version()
        })
    };
    write_later_entries();
    cluster.wait_until_replicated();
    cluster.kill_node(stale_index);
    wait_until(|| {
        client
            .call_operation("update_bucket", json!({"bucket": "photos", "versioning": true}))
            .check_success()
    });
    write_later_entries();

    (0..6).filter(|&index| index != stale_index).for_each(|index| cluster.kill_node(index));
    _ = fs::remove_file(cluster.nodes[neighbor_index].data_dir.join("catalog"));
    for index in 0..6 {
        if ![stale_index, neighbor_index].contains(&index) {
            fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        }
        cluster.restart_node(index);
    }
    let shard_option = format!("--shard=0,{}", stale_shard_ids.join(","));
    let arguments = ["admin", "recover", "--timeout=30s", &shard_option];
    wait_until(|| {
        let output = cluster.run_cli(&[&arguments[..], &["--dry-run"]].concat());
        let is_planned = output.exit_code == Some(0) && !output.stderr.contains("do not answer");
        if is_planned { Ok(()) } else { Err(format!("{output:?}")) }
    });
    // The command waits for the other shards until its timeout.
    let command = cluster.build_client_command(PROGRAM).args(arguments).arg("--accept-data-loss").spawn();
    let _command = ChildGuard(command.unwrap());

    let client = cluster.connect_http(stale_index);
    wait_until(|| client.put_object("photos", &key, json!({})).check_success());
    client.call_on_key("get_object", "photos", &key, json!({"version": first_version})).expect_success();
}
