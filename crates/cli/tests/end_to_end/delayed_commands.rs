//! Copies of an operator's command that arrive after the command has ended.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use zonemeta_transport::FrameReader;

use crate::cluster::DevCluster;
use crate::proxy::Proxy;

const MAX_FRAME_BYTES: usize = 1 << 20;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

/// Forwards `client` to `address` until it closes, and returns the bytes that it has sent.
async fn record_connection(mut client: TcpStream, address: String) -> Vec<u8> {
    let mut server = TcpStream::connect(address).await.unwrap();
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let mut recording = Vec::new();
    let forward_requests = async {
        while let Ok(size_bytes @ 1..) = client_reader.read_buf(&mut recording).await {
            server_writer.write_all(&recording[recording.len() - size_bytes..]).await.unwrap();
        }
    };
    tokio::select! {
        () = forward_requests => {}
        _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
    }
    recording
}

/// Sends `recording` on a new connection, and waits for the response to each of its frames.
async fn replay_connection(address: &str, recording: &[u8]) {
    let mut server = TcpStream::connect(address).await.unwrap();
    server.write_all(recording).await.unwrap();
    let mut requests = FrameReader::new(recording, MAX_FRAME_BYTES);
    let mut responses = FrameReader::new(server, MAX_FRAME_BYTES);
    while requests.read_frame().await.is_ok() {
        tokio::time::timeout(RESPONSE_TIMEOUT, responses.read_frame()).await.unwrap().unwrap();
    }
}

#[test]
fn keep_later_setting_when_a_proxy_executes_a_delayed_command() {
    let cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (recorder_address, proxy_address) =
        (listener.local_addr().unwrap().to_string(), proxy.address.clone());
    let (sender, mut recordings) = mpsc::unbounded_channel();
    runtime.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            sender.send(tokio::spawn(record_connection(client, proxy_address.clone()))).unwrap();
        }
    });
    let is_repair_paused_after = |endpoint: &str, options: &[&str]| {
        let arguments = ["--endpoint", endpoint, "--timeout", "60s", "--json", "admin", "configure"];
        cluster.run_cli(&[&arguments, options].concat()).expect_json()["is_repair_paused"] == true
    };

    assert!(is_repair_paused_after(&recorder_address, &["--pause-repair"]));
    assert!(!is_repair_paused_after(&proxy.address, &["--resume-repair"]));
    while let Ok(recording) = recordings.try_recv() {
        runtime.block_on(async { replay_connection(&proxy.address, &recording.await.unwrap()).await });
    }
    assert!(
        !is_repair_paused_after(&proxy.address, &[]),
        "a delayed --pause-repair has undone --resume-repair"
    );
}
