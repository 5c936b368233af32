//! Open bugs that need real processes. Each test asserts the promised behavior, and is expected to fail.

use std::fs;

use serde_json::json;
use zonemeta_client::{Client, ClientConfig};

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::http::get_array;
use crate::process::*;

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

/// The command line does the same.
#[tokio::test]
#[should_panic(expected = "the client uses the other cluster")]
async fn known_issue_use_other_cluster_from_client_whose_own_is_down() {
    let (foreign, ports) = (get_shared_cluster(), PortRange::reserve());
    let bucket = foreign.connect_http(0).create_bucket();
    let mut endpoints = Vec::from_iter((0..2).map(|index| format!("127.0.0.1:{}", ports.base_port + index)));
    endpoints.push(foreign.nodes[0].address.clone());
    let client = Client::new(ClientConfig::new(endpoints)).unwrap().with_timeout(TIMEOUT);
    assert!(client.get_bucket(&bucket).await.is_err(), "the client uses the other cluster");
}
