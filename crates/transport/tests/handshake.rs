//! The `Hello` exchange over loopback sockets. The TLS tests are in the server crate, which issues certificates.

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use zonemeta_protocol::{ClusterId, Hello, NodeId, WIRE_VERSION};
use zonemeta_transport::{Connection, DialOptions, Role, TransportError, accept, dial};

type ConnectionResult = Result<Connection, TransportError>;

fn build_hello(cluster_id: Option<u64>) -> Hello {
    Hello::new(cluster_id.map(ClusterId), Some(NodeId(1)))
}

/// Returns the dialing side, then the accepting side.
async fn connect_pair(dialer_hello: &Hello, acceptor_hello: &Hello) -> (ConnectionResult, ConnectionResult) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, options) = (listener.local_addr().unwrap().to_string(), DialOptions::default());
    let accepted = async { accept(listener.accept().await.unwrap().0, acceptor_hello, None).await };
    tokio::join!(dial(&address, dialer_hello, &options), accepted)
}

async fn open_socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (socket, listener.accept().await.unwrap().0)
}

async fn send_greeting(greeting: &[u8]) -> TransportError {
    let (mut socket, accepted) = open_socket_pair().await;
    socket.write_all(greeting).await.unwrap();
    accept(accepted, &build_hello(None), None).await.err().expect("the handshake must fail")
}

#[tokio::test]
async fn accept_the_same_cluster_and_an_unknown_one() {
    for cluster_id in [Some(7), None] {
        let (dialed, accepted) = connect_pair(&build_hello(cluster_id), &build_hello(Some(7))).await;
        assert_eq!(dialed.unwrap().remote_hello, build_hello(Some(7)));
        let accepted = accepted.unwrap();
        assert_eq!(
            (accepted.remote_hello, Role::from_identity(accepted.remote_identity)),
            (build_hello(cluster_id), Role::Administrator)
        );
    }
}

#[tokio::test]
async fn refuse_another_cluster_on_both_sides() {
    let (dialed, accepted) = connect_pair(&build_hello(Some(7)), &build_hello(Some(8))).await;
    assert_eq!(dialed.err().unwrap().to_string(), "the remote cluster_id is 8; expected 7");
    assert_eq!(accepted.err().unwrap().to_string(), "the remote cluster_id is 7; expected 8");
}

#[tokio::test]
async fn report_another_wire_version_whatever_fields_follow() {
    for version in [4, 99] {
        let error = send_greeting(&[3, 0, 0, 0, version, 0xFF, 0xFF]).await;
        assert!(error.to_string().starts_with(&format!("the remote wire_version is {version};")), "{error}");
    }
}

#[tokio::test]
async fn connect_to_newer_build_while_version_ranges_overlap() {
    let (node, client, next) = (build_hello(None), Hello::new(None, None), WIRE_VERSION + 1);
    let member = build_hello(Some(1));
    for (local, min_wire_version, cluster_version, is_compatible) in [
        (&node, WIRE_VERSION, WIRE_VERSION, true),
        (&node, WIRE_VERSION, next, false),
        (&member, 5, 6, true),
        (&client, WIRE_VERSION, next, true),
        (&client, next, next, false),
    ] {
        let remote = Hello { wire_version: next, min_wire_version, cluster_version, ..member.clone() };
        let (first, second) = open_socket_pair().await;
        let results = tokio::join!(accept(first, local, None), accept(second, &remote, None));
        assert_eq!([results.0.is_ok(), results.1.is_ok()], [is_compatible; 2], "{local:?} and {remote:?}");
    }
}

/// Release 0.3.0 accepts the connection, so only this end can refuse it.
#[tokio::test]
async fn refuse_member_of_previous_release_at_cluster_version_5() {
    let local = build_hello(Some(1));
    let remote = Hello { wire_version: 6, min_wire_version: 5, cluster_version: 5, ..local.clone() };
    let (first, second) = open_socket_pair().await;
    let (result, _) = tokio::join!(accept(first, &local, None), accept(second, &remote, None));
    assert!(matches!(result, Err(TransportError::WireVersion(_))));
}

#[tokio::test]
async fn refuse_an_http_request_and_a_malformed_hello() {
    assert!(matches!(send_greeting(b"POST / HTTP/1.1\r\n").await, TransportError::FrameTooLarge { .. }));
    let malformed = [2, 0, 0, 0, WIRE_VERSION as u8, 0xFF];
    assert!(matches!(send_greeting(&malformed).await, TransportError::Malformed(_)));
}

#[tokio::test]
async fn time_out_a_silent_dialer() {
    let (_socket, accepted) = open_socket_pair().await;
    tokio::time::pause();
    assert!(matches!(accept(accepted, &build_hello(None), None).await, Err(TransportError::Timeout { .. })));
}
