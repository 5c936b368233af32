//! Open bugs that need real processes. Each test asserts the promised behavior, and is expected to fail.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::http::{HttpClient, get_array};
use crate::process::*;
use crate::proxy::Proxy;

#[test]
#[should_panic(expected = "the proxy serves the other cluster")]
fn known_issue_serve_other_cluster_from_proxy_that_starts_while_its_own_is_down() {
    let (mut cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let body = json!({ "bucket": foreign.connect_http(0).create_bucket() }).to_string();
    (0..3).for_each(|index| cluster.kill_node(index));
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("{},{}", cluster.nodes[0].address, foreign.nodes[0].address)]);
    let mut proxy = Proxy::spawn_process(command);
    let (client, deadline) = (HttpClient::new(&proxy.http_address), Instant::now() + TIMEOUT);
    while Instant::now() < deadline && proxy.process.0.try_wait().unwrap().is_none() {
        if let Ok(response) = client.send_request("POST", "/v1/get_bucket", &[], body.as_bytes()) {
            assert_ne!(response.status, 200, "the proxy serves the other cluster");
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
#[should_panic(expected = "the shard cannot be restarted")]
fn known_issue_refuse_to_restart_shard_of_which_no_node_has_rows() {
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
