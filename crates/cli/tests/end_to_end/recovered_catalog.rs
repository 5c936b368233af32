//! The buckets and their settings after `zonemeta admin recover` of the controller.

use std::fs;

use serde_json::json;
use zonemeta_protocol::{NodeId, Operation, Reply, RequestBody};

use crate::cluster::DevCluster;
use crate::http::get_array;
use crate::process::wait_until;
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
