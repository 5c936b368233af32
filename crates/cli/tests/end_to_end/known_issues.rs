//! Open bugs that need real processes. Each test asserts the promised behavior, and is expected to fail.

use std::fs::{self, File};

use zonemeta_client::{Client, ClientConfig};

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::http::HttpClient;
use crate::process::*;
use crate::proxy::Proxy;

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

/// journal/proxy-with-decommissioned-endpoints.md has the cause.
#[test]
#[should_panic(expected = "the proxy refuses its endpoints")]
fn known_issue_refuse_proxy_start_when_half_of_endpoints_are_decommissioned() {
    let (cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    // A node that never started has no replicas to move.
    let removed_address = format!("127.0.0.1:{}", ports.base_port);
    let output_directory = tempfile::tempdir().unwrap();
    cluster
        .run_admin(&format!(
            "add-node --output-dir {} a={removed_address}",
            output_directory.path().display()
        ))
        .expect_success();
    cluster.run_admin("decommission 4").expect_success();
    let log_path = cluster.get_directory().join("proxy.log");
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("{},{removed_address}", cluster.nodes[0].address)]);
    command.stderr(File::create(&log_path).unwrap());
    wait_until(|| {
        let output = cluster.run_cli(&["status", "--json", "--endpoint", &cluster.nodes[0].address]);
        let is_removed = output.exit_code == Some(0) && !output.stdout.contains(&removed_address);
        if is_removed { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let proxy = Proxy::spawn_process(command);
    let is_ready = wait_until(|| {
        if fs::read_to_string(&log_path).unwrap().contains("do not answer and are not registered") {
            return Ok(false);
        }
        let response = HttpClient::new(&proxy.http_address).send_request("GET", "/health", &[], b"")?;
        response.check_success().map(|_| true)
    });
    assert!(is_ready, "the proxy refuses its endpoints");
}
