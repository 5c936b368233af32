//! Open bugs that need real processes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_client::{Client, ClientConfig};

use crate::cluster::get_shared_cluster;
use crate::process::*;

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
