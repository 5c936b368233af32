//! Killed nodes, replaced disks and lost majorities.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::DevCluster;
use crate::http::{HttpClient, get_array, get_string};
use crate::process::{run_command, send_signal, wait_for_thread_states, wait_until};

/// Enough keys that every stripe of a bucket has some.
const KEY_COUNT: usize = 100;

/// The acknowledged version of every key in a bucket.
pub struct BucketModel {
    bucket: String,
    versions: BTreeMap<String, u64>,
}

impl BucketModel {
    pub fn create(client: &HttpClient) -> BucketModel {
        let mut model = BucketModel { bucket: client.create_bucket(), versions: BTreeMap::new() };
        model.overwrite_keys(client);
        model
    }

    pub fn overwrite_keys(&mut self, client: &HttpClient) {
        for key in (0..KEY_COUNT).map(|index| format!("key-{index}")) {
            let previous_version = self.versions.get(&key).copied();
            let condition =
                json!({ "if_version": previous_version, "if_absent": previous_version.is_none() });
            let version = client.put_object(&self.bucket, &key, condition).expect_version();
            assert!(Some(version) > previous_version, "{key}: {version} follows {previous_version:?}");
            self.versions.insert(key, version);
        }
    }

    pub fn check_keys(&self, client: &HttpClient) {
        for (key, &version) in &self.versions {
            assert_eq!(client.get_object(&self.bucket, key).expect_version(), version, "{key}");
        }
        assert!(client.list_all(&self.bucket, json!({})).0.iter().eq(self.versions.keys()));
    }
}

#[test]
fn serve_through_loss_of_each_zone() {
    let mut cluster = DevCluster::start(6);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    for (zone, survivor_index) in [("a", 1), ("b", 2), ("c", 0)] {
        let indexes: Vec<usize> = (0..6).filter(|&index| cluster.nodes[index].zone == zone).collect();
        assert_eq!(indexes.len(), 2);
        indexes.iter().for_each(|&index| cluster.kill_node(index));

        let client = cluster.connect_http(survivor_index);
        model.check_keys(&client);
        model.overwrite_keys(&client);
        client.create_bucket();
        // For zone a, the first endpoint of the command line is dead.
        wait_until(|| {
            let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
            let (killed, running): (Vec<_>, Vec<_>) =
                get_array(&status["nodes"]).iter().partition(|node| node["zone"] == zone);
            assert!(killed.iter().all(|node| node["is_live"] == false), "{status}");
            // A rollback check omits a node that answers late.
            if running.iter().all(|node| node["is_live"] == true) { Ok(()) } else { Err(status.to_string()) }
        });

        indexes.iter().for_each(|&index| cluster.restart_node(index));
        cluster.wait_until_replicated();
        model.check_keys(&cluster.connect_http(indexes[0]));
    }
    assert_eq!(cluster.read_dev_log().matches("To restart it").count(), 6);
}

#[test]
fn rejoin_as_voter_after_disk_replacement() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    // In the end, no replica is on its original disk.
    for index in 0..3 {
        cluster.kill_node(index);
        model.overwrite_keys(&cluster.connect_http((index + 1) % 3));
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        fs::create_dir(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
        cluster.wait_until_replicated();
        model.check_keys(&cluster.connect_http(index));
    }
}

#[test]
fn rebuild_data_directory_restored_from_old_copy() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    let data_directory = cluster.nodes[0].data_dir.clone();
    let old_copy = cluster.get_directory().join("old-copy");
    cluster.kill_node(0);
    run_command(Command::new("cp").arg("-a").args([&data_directory, &old_copy])).expect_success();
    cluster.restart_node(0);
    cluster.wait_until_replicated();

    // Only nodes 1 and 2 store these writes, so the old copy and node 3 form a majority that lacks them.
    cluster.kill_node(2);
    model.overwrite_keys(&cluster.connect_http(0));
    cluster.kill_node(0);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&old_copy, &data_directory).unwrap();
    let log_offset = cluster.read_node_log(0).len();
    cluster.restart_node(0);
    cluster.restart_node(2);
    model.check_keys(&cluster.connect_http(1));
    cluster.wait_until_replicated();
    assert!(cluster.read_node_log(0)[log_offset..].contains("abandon"), "the old copy was not detected");

    cluster.kill_node(1);
    model.check_keys(&cluster.connect_http(0));
    model.overwrite_keys(&cluster.connect_http(0));
}

#[test]
fn resolve_timed_out_writes_after_majority_returns() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let model = BucketModel::create(&client);
    cluster.nodes[1..].iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    cluster.nodes[1..].iter().for_each(|node| wait_for_thread_states(node.pid, 'T'));
    let put_object = |key: &String| client.put_object(&model.bucket, key, json!({ "timeout_ms": 500 }));
    let responses: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = model.versions.keys().map(|key| scope.spawn(|| put_object(key))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let listing = client.call_operation("list_objects", json!({ "bucket": model.bucket, "timeout_ms": 500 }));
    listing.expect_error(503, "retry_later");
    assert!(listing.body["error"]["retry_after_ms"].is_u64() && listing.headers.contains_key("retry-after"));
    cluster
        .run_cli(&["admin", "verify", "--shard", "1", "--timeout", "1s"])
        .expect_failure(1, "1 lack a digest");
    cluster.nodes[1..].iter().for_each(|node| send_signal(node.pid, Signal::CONT));

    assert!(responses.iter().any(|response| response.status == 504));
    for ((key, &previous_version), response) in model.versions.iter().zip(&responses) {
        let mut outcome = Value::Null;
        if response.status == 504 {
            response.expect_error(504, "outcome_unknown");
            let request_id = &response.body["error"]["request_id"];
            assert!(get_string(request_id).ends_with(key));
            outcome = client.get_outcome(request_id);
        } else {
            response.expect_error(503, "retry_later");
        }
        let expected_version = outcome["version"].as_u64().unwrap_or(previous_version);
        assert_eq!(
            client.get_object(&model.bucket, key).expect_version(),
            expected_version,
            "{key}: {outcome}"
        );
    }
}

#[test]
fn fail_verification_without_digest_of_dead_replica() {
    let mut cluster = DevCluster::start(3);
    cluster.kill_node(2);
    let output = wait_until(|| {
        let output = cluster.run_cli(&["admin", "verify", "--shard", "1", "--timeout", "2s"]);
        output.expect_failure(1, "1 lack a digest");
        if output.stdout.contains("node 1: digest") { Ok(output) } else { Err(format!("{output:?}")) }
    });
    assert!(output.stdout.contains("node 3: no digest"), "{output:?}");
}
