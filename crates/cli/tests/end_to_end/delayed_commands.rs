//! Copies of an operator's command that arrive after the first copy was executed.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use zonemeta_transport::FrameReader;

use crate::cluster::DevCluster;
use crate::process::{PROGRAM, build_command, run_command, wait_until};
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

/// Records the connections to a proxy.
struct Recorder {
    runtime: Runtime,
    address: String,
    proxy_address: String,
    recordings: mpsc::UnboundedReceiver<JoinHandle<Vec<u8>>>,
}

impl Recorder {
    fn start(proxy: &Proxy) -> Recorder {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, proxy_address) = (listener.local_addr().unwrap().to_string(), proxy.address.clone());
        let (sender, recordings) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                sender.send(tokio::spawn(record_connection(client, proxy_address.clone()))).unwrap();
            }
        });
        Recorder { runtime, address, proxy_address: proxy.address.clone(), recordings }
    }

    fn replay_connections(&mut self) {
        while let Ok(recording) = self.recordings.try_recv() {
            let replay = async { replay_connection(&self.proxy_address, &recording.await.unwrap()).await };
            self.runtime.block_on(replay);
        }
    }
}

/// Runs `admin configure` with `options`, and returns `is_repair_paused`.
fn configure_repair(cluster: &DevCluster, endpoint: &str, options: &[&str]) -> bool {
    let arguments = ["--endpoint", endpoint, "--timeout", "60s", "--json", "admin", "configure"];
    cluster.run_cli(&[&arguments, options].concat()).expect_json()["is_repair_paused"] == true
}

#[test]
fn keep_later_setting_when_a_proxy_executes_a_delayed_command() {
    let cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    let mut recorder = Recorder::start(&proxy);
    assert!(configure_repair(&cluster, &recorder.address, &["--pause-repair"]));
    assert!(!configure_repair(&cluster, &proxy.address, &["--resume-repair"]));
    recorder.replay_connections();
    assert!(
        !configure_repair(&cluster, &proxy.address, &[]),
        "a delayed --pause-repair has undone --resume-repair"
    );
}

#[test]
fn keep_later_setting_when_a_running_command_loses_its_response() {
    let cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let relay_address = listener.local_addr().unwrap().to_string();
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &relay_address, "--timeout", "100s", "admin", "configure", "--pause-repair"]);
    let command = std::thread::spawn(move || run_command(&mut command));
    listener.set_nonblocking(true).unwrap();
    let mut has_resumed = false;
    while !command.is_finished() {
        let Ok((mut client, _)) = listener.accept() else {
            std::thread::sleep(Duration::from_millis(10));
            continue;
        };
        let mut server = std::net::TcpStream::connect(&proxy.address).unwrap();
        let (mut reader, mut writer) = (client.try_clone().unwrap(), server.try_clone().unwrap());
        std::thread::spawn(move || {
            (std::io::copy(&mut reader, &mut writer), writer.shutdown(Shutdown::Both))
        });
        let mut buffer = [0; 1 << 16];
        while let Ok(size_bytes @ 1..) = server.read(&mut buffer) {
            if !has_resumed && configure_repair(&cluster, &proxy.address, &[]) {
                assert!(!configure_repair(&cluster, &proxy.address, &["--resume-repair"]));
                has_resumed = true;
                break;
            }
            _ = client.write_all(&buffer[..size_bytes]);
        }
        _ = client.shutdown(Shutdown::Both);
    }
    command.join().unwrap().expect_success();
    assert!(has_resumed);
    assert!(!configure_repair(&cluster, &proxy.address, &[]), "--pause-repair was applied twice");
}

#[test]
fn ignore_delayed_waiver_in_next_outage() {
    let mut cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    let mut recorder = Recorder::start(&proxy);
    let waive_node = |cluster: &DevCluster, endpoint: &str| {
        wait_until(|| {
            let output =
                cluster.run_cli(&["--endpoint", endpoint, "admin", "waive", "3", "--accept-data-loss"]);
            if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
        })
    };
    let count_waivers = |cluster: &DevCluster| {
        [0, 1].map(|index| cluster.read_node_log(index).matches("an operator has waived").count())
    };
    cluster.kill_node(2);
    waive_node(&cluster, &recorder.address);
    cluster.restart_node(2);
    cluster.wait_until_replicated();
    let expected_counts = count_waivers(&cluster);
    assert_ne!(expected_counts, [0, 0]);

    cluster.kill_node(2);
    // A node rejects any waiver of a peer that it has heard from in the last 500 ms.
    std::thread::sleep(Duration::from_secs(2));
    recorder.replay_connections();
    assert_eq!(count_waivers(&cluster), expected_counts);
    waive_node(&cluster, &proxy.address);
}
