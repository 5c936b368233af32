//! Requests that wait for a node, and responses that wait for a client.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;

use crate::cluster::DevCluster;
use crate::process::*;
use crate::tls::{CURL_CREDENTIALS, generate_cluster};

#[test]
fn count_timeout_from_arrival_at_paused_node() {
    let cluster = DevCluster::start(3);
    let (node, client) = (&cluster.nodes[0], cluster.connect_http(0));
    let bucket = client.create_bucket();
    send_signal(node.pid, Signal::STOP);
    wait_for_thread_states(node.pid, 'T');
    let body = json!({
        "bucket": bucket, "key": "key", "size": 1, "checksum": "00", "locations": [], "timeout_ms": 200
    });
    let body = body.to_string();
    let mut stream = TcpStream::connect(&node.http_address).unwrap();
    let header = format!("POST /v1/put_object HTTP/1.0\r\nHost: localhost\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{header}\r\n\r\n{body}").as_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    send_signal(node.pid, Signal::CONT);

    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.contains(" 503 ") && response.contains("timeout_ms is 200"), "{response}");
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
}

/// Runs `send_request` while the process `pid` is paused for the first 2 s.
fn pause_during<T: Send>(pid: u32, send_request: impl FnOnce() -> T + Send) -> T {
    send_signal(pid, Signal::STOP);
    wait_for_thread_states(pid, 'T');
    std::thread::scope(|scope| {
        let sender = scope.spawn(send_request);
        std::thread::sleep(Duration::from_secs(2));
        send_signal(pid, Signal::CONT);
        sender.join().unwrap()
    })
}

/// The last byte of this body cannot arrive until the node reads.
#[test]
fn count_timeout_of_body_beyond_the_receive_buffer_from_its_first_byte() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let body = json!({
        "bucket": bucket, "key": "key", "size": 1, "checksum": "00", "locations": [], "timeout_ms": 500
    });
    let body = body.to_string() + &" ".repeat(3 << 20);
    let response = pause_during(cluster.nodes[0].pid, || client.post_bytes("put_object", body.as_bytes()));
    assert!(
        response.status == 503 && response.body.to_string().contains("timeout_ms is 500"),
        "{response:?}"
    );
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
}

#[test]
fn count_timeout_of_first_request_from_the_start_of_its_tls_handshake() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let mut command = build_command(PROGRAM);
    command
        .args(["node", "--config", &generate_cluster(directory.path(), &ports)[0]])
        .env("RUST_LOG", "error");
    let (node, address) =
        (ChildGuard(command.spawn().unwrap()), format!("127.0.0.1:{}", ports.base_port + 1));
    wait_until(|| TcpStream::connect(&address).map_err(|error| error.to_string()));
    let mut command = build_command("curl");
    command.current_dir(directory.path().join("administrator")).args(CURL_CREDENTIALS);
    command.args([
        "--silent",
        "--noproxy",
        "*",
        "--data",
        r#"{"bucket":"photos","key":"key","timeout_ms":500}"#,
    ]);
    command.arg(format!("https://{address}/v1/get_object"));
    let response = pause_during(node.0.id(), || run_command(&mut command).expect_success());
    assert!(response.contains("at this node; timeout_ms is 500"), "{response}");
}

#[tokio::test]
async fn limit_unread_responses_of_one_connection() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let locations = vec![json!({ "volume_id": 1, "blob_id": "ab".repeat(64) }); 10_000];
    client.put_object(&bucket, "key", json!({ "locations": locations })).expect_success();
    let record_bytes = client.get_object(&bucket, "key").expect_success().to_string().len();

    let endpoint = Channel::from_shared(format!("http://{}", cluster.nodes[0].http_address)).unwrap();
    let mut channel = endpoint
        .initial_stream_window_size(1024)
        .initial_connection_window_size(1 << 20)
        .connect()
        .await
        .unwrap();
    let body = json!({ "bucket": bucket, "key": "key", "timeout_ms": 60_000 }).to_string();
    let mut get_record = async || {
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        let request = http::Request::post("/v1/get_object").body(tonic::body::Body::new(body.clone()));
        channel.call(request.unwrap()).await.unwrap()
    };
    let mut unread_responses = Vec::new();
    while unread_responses.len() * record_bytes < 32 << 20 {
        unread_responses.extend(Some(get_record().await).filter(|response| response.status() == 200));
    }
    assert_eq!(get_record().await.status(), 503);
    client.get_object(&bucket, "key").expect_success();

    unread_responses.clear();
    tokio::time::timeout(TIMEOUT, async { while get_record().await.status() != 200 {} }).await.unwrap();
}

pub fn encode_http2_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload]
        .concat()
}

/// A gRPC client cancels each call that reaches its deadline.
#[test]
fn keep_http2_connection_whose_calls_were_cancelled_during_pause() {
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const GOAWAY: u8 = 7;
    const END_STREAM_AND_HEADERS: u8 = 5;
    const CANCEL: u32 = 8;
    /// `GET`, `http` and `/` in the static table of HPACK.
    const REQUEST: [u8; 3] = [0x82, 0x86, 0x84];
    const LAST_STREAM_ID: u32 = 513;

    let cluster = DevCluster::start(3);
    let node = &cluster.nodes[0];
    send_signal(node.pid, Signal::STOP);
    wait_for_thread_states(node.pid, 'T');
    let mut bytes =
        [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &encode_http2_frame(SETTINGS, 0, 0, &[])[..]].concat();
    for stream_id in (1..=LAST_STREAM_ID).step_by(2) {
        bytes.extend(encode_http2_frame(HEADERS, END_STREAM_AND_HEADERS, stream_id, &REQUEST));
        if stream_id < LAST_STREAM_ID {
            bytes.extend(encode_http2_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
        }
    }
    let mut stream = TcpStream::connect(&node.http_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(&bytes).unwrap();
    send_signal(node.pid, Signal::CONT);

    let mut header = [0; 9];
    while header[3] != HEADERS || header[5..] != LAST_STREAM_ID.to_be_bytes() {
        stream.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        stream.read_exact(&mut payload).unwrap();
        assert_ne!(header[3], GOAWAY, "{}", payload.escape_ascii());
    }
}

/// The ping is the connection's latest packet.
#[test]
fn count_timeout_of_http2_request_from_before_a_later_packet() {
    const DATA: u8 = 0;
    const PING: u8 = 6;
    let cluster = DevCluster::start(3);
    let (node, client) = (&cluster.nodes[0], cluster.connect_http(0));
    let bucket = client.create_bucket();
    let mut stream = TcpStream::connect(&node.http_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let ping = encode_http2_frame(PING, 0, 0, &[0; 8]);
    stream
        .write_all(
            &[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &encode_http2_frame(4, 0, 0, &[])[..], &ping].concat(),
        )
        .unwrap();
    let read_payload = |mut stream: &TcpStream, frame_type: u8| loop {
        let mut header = [0; 9];
        stream.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        stream.read_exact(&mut payload).unwrap();
        if header[3] == frame_type {
            return payload;
        }
    };
    read_payload(&stream, PING);
    send_signal(node.pid, Signal::STOP);
    wait_for_thread_states(node.pid, 'T');
    // `POST`, `http`, and then `:path` and `:authority` as literals of HPACK.
    let headers = [&[0x83, 0x86, 0x04, 14][..], b"/v1/put_object", &[0x01, 9], b"localhost"].concat();
    let body = json!({ "bucket": bucket, "key": "key", "size": 1, "checksum": "00", "locations": [], "timeout_ms": 1000 });
    let frames =
        [encode_http2_frame(1, 4, 1, &headers), encode_http2_frame(DATA, 1, 1, body.to_string().as_bytes())];
    stream.write_all(&frames.concat()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    stream.write_all(&ping).unwrap();
    send_signal(node.pid, Signal::CONT);

    let response = String::from_utf8(read_payload(&stream, DATA)).unwrap();
    assert!(response.contains("at this node; timeout_ms is 1000"), "{response}");
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
}
