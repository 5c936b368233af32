//! Authentication of connections and heartbeats, and reloading.

use std::fs;
use std::path::Path;

use zonemeta_protocol::{ClusterId, Hello, NodeId, Reply, RequestBody};
use zonemeta_provisioning::renew_certificates;
use zonemeta_transport::{TlsContext, TlsFiles, TransportError, accept};

use crate::cluster::{TestCluster, copy_directory, wait_until};
use crate::connections::{CLIENT_HELLO, NativeConnection, send_http_request};

fn assert_unauthenticated(result: Result<NativeConnection, TransportError>) {
    let error = result.err();
    assert!(matches!(error, Some(TransportError::Unauthenticated(_))), "{error:?}");
}

/// Returns a running cluster, and credentials with its ID under another CA.
async fn start_with_second_authority() -> (TestCluster, TestCluster) {
    let (cluster, mut other) = (TestCluster::start(true).await, TestCluster::generate(true));
    other.directory = tempfile::tempdir().unwrap();
    zonemeta_provisioning::replace_authority(cluster.directory.path(), other.directory.path()).unwrap();
    (cluster, other)
}

#[tokio::test]
async fn refuse_plaintext_and_a_foreign_authority_on_both_interfaces() {
    let (mut cluster, foreign) = start_with_second_authority().await;
    // These credentials trust the cluster, so it is the node that refuses.
    let foreign_files = TlsFiles {
        ca: cluster.directory.path().join("ca/ca.pem"),
        ..TlsFiles::from_directory(&foreign.directory.path().join("administrator"))
    };
    for tls in [None, Some(TlsContext::load(&foreign_files).unwrap()), foreign.load_credentials("node-1")] {
        let http_address = &cluster.configs[0].http_address;
        assert_eq!(send_http_request(http_address, tls.as_ref(), "GET /health", "").await, None);
        assert_unauthenticated(NativeConnection::open(cluster.get_address(0), tls).await);
    }
    cluster.assert_serving().await;
}

#[tokio::test]
async fn refuse_a_peer_whose_certificate_or_cluster_differs_from_its_hello() {
    let cluster = TestCluster::start(true).await;
    let cluster_id = cluster.connect_as(0, "read-only").await.fetch_map().await.cluster_id;
    let hello = Hello { cluster_id: Some(cluster_id), node_id: Some(NodeId(2)), ..CLIENT_HELLO };
    let foreign_hello = Hello { cluster_id: Some(ClusterId(!cluster_id.0)), ..hello.clone() };
    let failure_count = cluster.fetch_metric(0, "zonemeta_failed_handshakes_total").await;
    let connect = async |name, hello| {
        NativeConnection::open_with_hello(cluster.get_address(0), cluster.load_credentials(name), hello).await
    };
    for name in ["administrator", "node-3"] {
        connect(name, &hello).await.unwrap().assert_closed().await;
    }
    assert!(matches!(connect("node-2", &foreign_hello).await, Err(TransportError::ForeignCluster { .. })));
    wait_until("the node has refused all three", async || {
        cluster.fetch_metric(0, "zonemeta_failed_handshakes_total").await >= failure_count + 3
    })
    .await;
}

#[tokio::test]
async fn refuse_a_listener_with_a_client_certificate() {
    let cluster = TestCluster::generate(true);
    let listener = tokio::net::TcpListener::bind(cluster.get_address(0)).await.unwrap();
    let tls = cluster.load_credentials("administrator");
    tokio::spawn(
        async move { accept(listener.accept().await.unwrap().0, &CLIENT_HELLO, tls.as_ref()).await },
    );
    assert_unauthenticated(
        NativeConnection::open(cluster.get_address(0), cluster.load_credentials("read-only")).await,
    );
}

#[tokio::test]
async fn refuse_heartbeats_under_another_key() {
    let mut cluster = TestCluster::start(true).await;
    assert_eq!(cluster.fetch_metric(0, "zonemeta_refused_heartbeats_total").await, 0);
    cluster.kill_node(2);
    fs::write(cluster.get_node_directory(2).join("heartbeat.key"), "5".repeat(64)).unwrap();
    cluster.start_node(2);
    wait_until("a second of heartbeats is refused", async || {
        cluster.fetch_metric(0, "zonemeta_refused_heartbeats_total").await >= 20
    })
    .await;
    assert_eq!(cluster.fetch_metric(2, "zonemeta_leaders").await, 0);
    cluster.assert_serving().await;
}

fn copy_credentials(source: &Path, destination: &Path) {
    for file_name in ["ca.pem", "certificate.pem", "key.pem"] {
        fs::copy(source.join(file_name), destination.join(file_name)).unwrap();
    }
}

#[tokio::test]
async fn reload_the_authority_and_certificates_in_nodes_and_clients() {
    let (mut cluster, successor) = start_with_second_authority().await;
    let (root, successor_root) = (cluster.directory.path().to_owned(), successor.directory.path());
    copy_directory(&root.join("read-only"), &root.join("superseded"));
    let mut established = cluster.connect_as(0, "read-only").await;
    let tls = cluster.load_credentials("administrator");

    for name in ["node-1", "node-2", "node-3", "administrator"] {
        copy_credentials(&successor_root.join(name), &root.join(name));
    }
    for node_index in 0..3 {
        let is_accepted =
            async |tls| NativeConnection::open(cluster.get_address(node_index), tls).await.is_ok();
        wait_until("the node has reloaded", async || {
            is_accepted(successor.load_credentials("read-only")).await
        })
        .await;
        wait_until("the client has reloaded", async || is_accepted(tls.clone()).await).await;
    }
    let superseded = TlsFiles {
        ca: successor_root.join("ca/ca.pem"),
        ..TlsFiles::from_directory(&root.join("superseded"))
    };
    assert_unauthenticated(
        NativeConnection::open(cluster.get_address(0), TlsContext::load(&superseded).ok()).await,
    );
    assert_eq!(established.send_request(RequestBody::Ping).await, Ok(Reply::Pong));
    cluster.assert_serving().await;
}

#[tokio::test]
async fn keep_serving_through_an_invalid_certificate_and_a_renewal() {
    let mut cluster = TestCluster::start(true).await;
    fs::write(cluster.get_node_directory(0).join("certificate.pem"), "truncated").unwrap();
    wait_until("the node reports the file", async || cluster.read_log(0).contains("invalid TLS file")).await;
    cluster.connect_as(0, "read-only").await;

    assert_eq!(renew_certificates(cluster.directory.path()).unwrap(), 6);
    wait_until("the node has reloaded", async || cluster.read_log(0).contains("reloaded")).await;
    cluster.wait_until_ready(0).await;
    cluster.assert_serving().await;
}

#[tokio::test]
async fn keep_credentials_when_replacement_has_another_identity_or_authority() {
    let (cluster, foreign) = (TestCluster::start(true).await, TestCluster::generate(true));
    let directory = cluster.get_node_directory(0);
    for (source, expected_reason) in [
        (cluster.directory.path().join("read-only"), "is for read-only"),
        (cluster.get_node_directory(1), "is for node-2"),
        (foreign.get_node_directory(0), "fails verification"),
    ] {
        for file_name in ["certificate.pem", "key.pem"] {
            fs::copy(source.join(file_name), directory.join(file_name)).unwrap();
        }
        wait_until("the node refuses the files", async || {
            let log = cluster.read_log(0);
            assert!(!log.contains("reloaded"), "{source:?} was loaded");
            log.contains(expected_reason)
        })
        .await;
        cluster.connect_as(0, "read-only").await;
    }
}

#[tokio::test]
async fn keep_credentials_when_replacement_is_for_another_cluster() {
    let (cluster, foreign) = (TestCluster::start(true).await, TestCluster::generate(true));
    copy_credentials(&foreign.get_node_directory(0), &cluster.get_node_directory(0));
    wait_until("the node refuses the files", async || cluster.read_log(0).contains("is for cluster")).await;
    cluster.connect_as(0, "read-only").await;
}

#[tokio::test]
async fn report_a_certificate_that_cannot_be_read() {
    let cluster = TestCluster::start(true).await;
    fs::remove_file(cluster.get_node_directory(0).join("certificate.pem")).unwrap();
    wait_until("the node reports the file", async || cluster.read_log(0).contains("cannot read")).await;
    cluster.connect_as(0, "read-only").await;
}

#[test]
fn report_the_earliest_expiry_of_a_chain() {
    let cluster = TestCluster::generate(true);
    let files = TlsFiles::from_directory(&cluster.directory.path().join("node-1"));
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let intermediate = params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    fs::write(&files.certificate, fs::read_to_string(&files.certificate).unwrap() + &intermediate).unwrap();
    assert_eq!(TlsContext::load(&files).unwrap().get_expiry_time_s(), params.not_after.unix_timestamp());
}
