//! Open bugs that need real processes. Each test asserts the promised behavior, and is expected to fail.

use zonemeta_client::{Client, ClientConfig};

use crate::cluster::get_shared_cluster;
use crate::process::*;
use crate::proxy::Proxy;

/// The command line does the same. journal/command-uses-other-cluster.md has the cause.
#[tokio::test]
#[should_panic(expected = "the client uses the other cluster")]
async fn known_issue_use_other_cluster_from_client_whose_own_proxies_are_down() {
    let (foreign, ports) = (get_shared_cluster(), PortRange::reserve());
    let (bucket, proxy) = (foreign.connect_http(0).create_bucket(), Proxy::start(&foreign));
    let endpoints = vec![format!("127.0.0.1:{}", ports.base_port), proxy.address.clone()];
    let client = Client::new(ClientConfig::new(endpoints)).unwrap().with_timeout(TIMEOUT);
    assert!(client.get_bucket(&bucket).await.is_err(), "the client uses the other cluster");
}
