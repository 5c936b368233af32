//! `zonemeta admin recover`.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{
    BucketState, ControlRequest, ControlResponse, Operation, Output, Reply, ShardId, ShardRequest,
};

use crate::cluster::DevCluster;
use crate::compatibility::start_cluster_at_version_5;
use crate::faults::BucketModel;
use crate::http::get_array;
use crate::process::{CommandOutput, TIMEOUT, send_signal, wait_until};

/// A node that does not answer within the timeout counts as lost.
fn run_recover(cluster: &DevCluster, arguments: &[&str]) -> CommandOutput {
    cluster.run_cli(&[&["admin", "recover", "--timeout", "30s"], arguments].concat())
}

fn wipe_two_zones(cluster: &mut DevCluster) {
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    for index in [1, 2] {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
}

#[test]
fn recover_every_shard_and_controller_after_loss_of_two_zones() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    cluster.wait_until_replicated();
    let refusal = run_recover(&cluster, &["--shard", "1", "--accept-data-loss"]);
    assert!(refusal.exit_code == Some(1) && refusal.stdout.contains("a quorum is reachable"), "{refusal:?}");

    wipe_two_zones(&mut cluster);
    let group_count = 3 * 16 + 1;
    wait_until(|| {
        let output = run_recover(&cluster, &["--dry-run"]);
        let is_planned = output.stdout.matches("would be recovered from node 1").count() >= group_count;
        if is_planned && output.stdout.contains("May be lost") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
    assert!(get_array(&status["shards"]).iter().all(|shard| shard["leader"].is_null()), "{status}");

    let report = run_recover(&cluster, &["--accept-data-loss", "--json"]).expect_json();
    assert!(get_array(&report["shards"]).iter().all(|shard| shard["survivor"] == json!(1)), "{report}");
    assert!(get_array(&report["shards"]).iter().all(|shard| shard["result"] == "recovered"), "{report}");
    cluster.wait_until_replicated();
    wait_until(|| {
        let report = run_recover(&cluster, &["--dry-run", "--json"]).expect_json();
        let expected = json!([{"shard_id": 0, "result": "recovered"}]);
        if report["shards"] == expected { Ok(()) } else { Err(format!("the repetition reported {report}")) }
    });
    cluster.kill_node(0);
    let client = cluster.connect_http(1);
    model.check_keys(&client);
    model.overwrite_keys(&client);
    client.create_bucket();

    let export = cluster.run_cli(&["export", "-"]);
    let lines = export.stdout.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let min_floor = lines.filter_map(|line| line["bucket"]["version_floor"].as_u64()).min();
    assert_eq!(min_floor, Some(1 << 46), "{}", export.stderr);
}

/// Returns a new bucket whose first deletion attempt has fenced the shard of `key`. If `is_recorded`, the catalog has that
/// attempt as aborted, as if the shard had lost its end. Otherwise the catalog lacks it, as if the controller had lost it.
#[tokio::main(flavor = "current_thread")]
async fn create_fenced_bucket(cluster: &DevCluster, is_recorded: bool) -> String {
    let name = cluster.connect_http(0).create_bucket();
    cluster.connect_http(0).put_object(&name, "key", json!({})).expect_version();
    let client = Client::new(ClientConfig::new(vec![cluster.nodes[0].address.clone()])).unwrap();
    let execute_operation =
        async |operation| client.execute(operation, Options::with_timeout(TIMEOUT)).await.unwrap();
    let output = execute_operation(ControlRequest::GetBucket { name: name.clone() }.into()).await;
    let Output::Reply(reply) = output else { panic!("output is {output:?}; expected a reply") };
    let Reply::Control(response) = *reply else { panic!("reply is {reply:?}") };
    let ControlResponse::Entry(entry) = *response else { panic!("response is {response:?}") };
    let layout = entry.current.unwrap().layout;
    let (bucket_id, position, attempt) = (layout.bucket_id, layout.locate_key("key"), 1);
    let request =
        Box::new(ShardRequest::SetBucketState { position, layout, attempt, state: BucketState::Fenced });
    execute_operation(Operation::CallShard { shard_id: ShardId::CONTROLLER, request }).await;
    if is_recorded {
        let (is_empty, max_version_counter) = (false, 0);
        for request in [
            ControlRequest::BeginDeletion { name: name.clone(), bucket_id, last_attempt: 0 },
            ControlRequest::DecideDeletion {
                name: name.clone(),
                bucket_id,
                attempt,
                is_empty,
                max_version_counter,
            },
            ControlRequest::FinishDeletion { name: name.clone(), bucket_id, attempt },
        ] {
            execute_operation(request.into()).await;
        }
    }
    name
}

fn put_after_recovery_of_fenced_bucket_at_version_5(is_recorded: bool) {
    let mut cluster = start_cluster_at_version_5();
    let bucket = create_fenced_bucket(&cluster, is_recorded);
    cluster.wait_until_replicated();
    wipe_two_zones(&mut cluster);
    // A recovery that omits the controller waits for it until its timeout.
    wait_until(|| {
        let output = run_recover(&cluster, &["--dry-run"]);
        if output.stdout.contains("in the controller") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    wait_until(|| {
        let output = run_recover(&cluster, &["--accept-data-loss", "--json"]);
        // Only a repetition that finds no further shard without a leader omits `survivor` and reports the controller.
        let is_complete = output.stdout.contains(r#""recovered""#) && !output.stdout.contains("survivor");
        if output.exit_code == Some(0) && is_complete { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let client = cluster.connect_http(0);
    client.get_object(&bucket, "key").expect_version();
    let options = if is_recorded { json!({}) } else { json!({ "timeout_ms": 1000 }) };
    let body = client.put_object(&bucket, "key", options).body;
    assert!(body["version"].is_u64(), "the bucket refuses writes: {body}");
}

#[test]
fn remove_fence_of_aborted_deletion_after_recovery_at_cluster_version_5() {
    put_after_recovery_of_fenced_bucket_at_version_5(true);
}

#[test]
#[should_panic(expected = "the bucket refuses writes")]
fn known_issue_keep_fence_of_lost_deletion_at_cluster_version_5() {
    put_after_recovery_of_fenced_bucket_at_version_5(false);
}

#[test]
fn ask_for_upgrade_after_recovery_at_cluster_version_5() {
    let mut cluster = start_cluster_at_version_5();
    cluster.wait_until_replicated();
    wipe_two_zones(&mut cluster);
    let output = wait_until(|| {
        let output = run_recover(&cluster, &["--shard", "0", "--accept-data-loss"]);
        if output.stdout.contains("recovered from node 1") { Ok(output) } else { Err(format!("{output:?}")) }
    });
    assert!(output.stderr.contains("zonemeta admin upgrade"), "{output:?}");
}

#[test]
fn serve_no_old_data_after_hung_voters_of_recovered_shard_resume() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    client.put_object(&bucket, "key", json!({})).expect_version();
    cluster.wait_until_replicated();
    // Every node's own client learns the bucket and the earlier leader.
    (0..6).for_each(|index| _ = cluster.connect_http(index).get_object(&bucket, "key").expect_version());
    let located = client.call_operation("locate_key", json!({ "bucket": bucket, "key": "key" })).body;
    let status = cluster.run_cli(&["status", "--json"]).expect_json();
    let shard = get_array(&status["shards"]).iter().find(|shard| shard["id"] == located["shard_id"]).unwrap();
    let mut voters = get_array(&shard["voters"]).to_vec();
    voters.sort_by_key(|voter| *voter == shard["leader"]);
    let [survivor, lost @ ..] = [0, 1, 2].map(|index| voters[index].as_u64().unwrap() as usize - 1);

    lost.iter().for_each(|&index| send_signal(cluster.nodes[index].pid, Signal::STOP));
    let version = wait_until(|| {
        let output = cluster.run_cli(&["admin", "recover", "--accept-data-loss"]);
        let response =
            cluster.connect_http(survivor).put_object(&bucket, "key", json!({ "timeout_ms": 5000 }));
        response.body["version"].as_u64().ok_or(format!("{output:?}"))
    });
    cluster.kill_node(survivor);
    lost.iter().for_each(|&index| send_signal(cluster.nodes[index].pid, Signal::CONT));
    for index in lost.into_iter().cycle().take(200) {
        assert_eq!(cluster.connect_http(index).get_object(&bucket, "key").expect_version(), version);
    }
}

#[test]
fn restart_named_shard_of_which_no_node_has_rows() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let status = cluster.connect_http(0).call_operation("get_status", json!({})).expect_success();
    let controller_voters = get_array(&status["controller"]["voters"]);
    let shard = get_array(&status["shards"]).iter().find(|shard| {
        let voters = get_array(&shard["voters"]);
        voters.len() == 3 && voters.iter().filter(|voter| controller_voters.contains(voter)).count() <= 1
    });
    let shard = shard.expect("every shard has two of the controller's voters");
    let indexes = get_array(&shard["voters"]).iter().map(|voter| voter.as_u64().unwrap() as usize - 1);
    indexes.clone().for_each(|index| cluster.kill_node(index));
    for index in indexes {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
    wait_until(|| {
        let output = cluster.run_admin(&format!("recover --accept-data-loss --shard {}", shard["id"]));
        assert!(!output.stdout.contains("no_survivor"), "the shard cannot be restarted: {output:?}");
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
}
