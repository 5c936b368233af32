//! `zonemeta proxy`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{Condition, ErrorCode, ObjectContent, PutObject};

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::faults::BucketModel;
use crate::http::{HttpClient, get_string};
use crate::process::*;
use crate::tls::{CURL_CREDENTIALS, generate_cluster, run_bootstrap};

pub struct Proxy {
    pub process: ChildGuard,
    pub address: String,
    pub http_address: String,
    _ports: PortRange,
}

impl Proxy {
    /// `command` names the endpoints.
    pub fn spawn_process(mut command: Command) -> Proxy {
        let ports = PortRange::reserve();
        let [address, http_address] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.base_port + offset));
        command.args([
            "proxy",
            "--threads",
            "2",
            "--listen-address",
            &address,
            "--http-address",
            &http_address,
        ]);
        Proxy { process: ChildGuard(command.spawn().unwrap()), address, http_address, _ports: ports }
    }

    pub fn start(cluster: &DevCluster) -> Proxy {
        let proxy = Proxy::spawn_process(cluster.build_client_command(PROGRAM));
        proxy.wait_for_health(200);
        proxy
    }

    pub fn wait_for_health(&self, expected_status: u16) {
        wait_until(|| {
            let status = HttpClient::new(&self.http_address).send_request("GET", "/health", &[], b"")?.status;
            if status == expected_status { Ok(()) } else { Err(format!("/health has status {status}")) }
        });
    }
}

#[test]
fn return_same_output_as_node_to_native_caller() {
    let cluster = get_shared_cluster();
    let (proxy, direct) = (Proxy::start(&cluster), cluster.connect_http(0));
    let bucket = direct.create_bucket();
    let run_cli = |arguments: &[&str]| {
        cluster.run_cli(&[&["--endpoint", &proxy.address, "--timeout", "60s"], arguments].concat())
    };
    let call = |name, body: &serde_json::Value| {
        let input = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&input, body.to_string()).unwrap();
        let arguments = ["--endpoint", &proxy.address, "--timeout", "60s", "call", name];
        run_command(build_command(PROGRAM).args(arguments).stdin(input.reopen().unwrap())).expect_json()
    };
    let put_object = |key| {
        let locations =
            json!([{ "volume_id": 1, "blob_id": format!("{:08x}", rand::random::<u32>()), "length": 5 }]);
        call(
            "put_object",
            &json!({ "bucket": bucket, "key": key, "size": 5, "checksum": "aa", "locations": locations }),
        )
    };
    let [_, _, written] = ["a/1", "b", "b"].map(put_object);
    let upload = call("create_upload", &json!({ "bucket": bucket, "key": "c" }));
    for (name, body) in [
        ("get_bucket", json!({ "bucket": bucket })),
        ("get_object", json!({ "bucket": bucket, "key": "b" })),
        ("get_outcome", json!({ "request_id": written["request_id"] })),
        ("list_objects", json!({ "bucket": bucket, "delimiter": "/" })),
        ("list_objects", json!({ "bucket": bucket, "max_keys": 1 })),
        ("list_versions", json!({ "bucket": bucket })),
        ("list_uploads", json!({ "bucket": bucket })),
        ("list_parts", json!({ "bucket": bucket, "key": "c", "upload_id": upload["upload_id"] })),
        ("list_garbage", json!({ "bucket": bucket, "min_age_ms": 0 })),
    ] {
        assert_eq!(call(name, &body), direct.call_operation(name, body).expect_success(), "{name}");
    }
    assert!(run_cli(&["get", &bucket, "absent"]).stderr.contains("no_such_key"));
    assert!(run_cli(&["status"]).expect_success().contains("3 of 3 nodes are live"));
    assert!(run_cli(&["admin", "plan"]).expect_success().contains("LEADERS"));
}

#[tokio::test]
async fn apply_each_write_once_while_proxies_hang_and_die() {
    let cluster = get_shared_cluster();
    let proxies = [(); 3].map(|()| Proxy::start(&cluster));
    let bucket = cluster.connect_http(0).create_bucket();
    let config = ClientConfig::new(proxies.iter().map(|proxy| proxy.address.clone()).collect());
    let client = Client::new(config).unwrap().with_timeout(TIMEOUT);
    let mut condition = Condition::IfAbsent;
    // The first proxy resumes with a copy of a write that another one has executed.
    for (index, signal) in
        [(0, Signal::CONT), (0, Signal::STOP), (1, Signal::KILL), (0, Signal::CONT), (2, Signal::TERM)]
    {
        send_signal(proxies[index].process.0.id(), signal);
        for _ in 0..20 {
            let (bucket, key, content) = (bucket.clone(), "key".to_owned(), ObjectContent::default());
            let written =
                client.put_object(PutObject { bucket, key, content, condition, request_id: None }).await;
            condition = Condition::IfVersion(written.unwrap().version);
        }
    }
    assert_eq!(Condition::IfVersion(client.get_object(&bucket, "key").await.unwrap().version), condition);
}

/// Returns two proxies, and a client that is connected to the first, which is paused.
async fn connect_through_paused_proxy(cluster: &DevCluster) -> ([Proxy; 2], Client) {
    let proxies = [(); 2].map(|()| Proxy::start(cluster));
    let config = ClientConfig::new(proxies.iter().map(|proxy| proxy.address.clone()).collect());
    let client =
        Client::new(config.with_cluster_id(cluster.read_cluster_id())).unwrap().with_timeout(TIMEOUT);
    let [first_pid, second_pid] = proxies.each_ref().map(|proxy| proxy.process.0.id());
    send_signal(second_pid, Signal::STOP);
    client.list_buckets().await.unwrap();
    send_signal(second_pid, Signal::CONT);
    send_signal(first_pid, Signal::STOP);
    wait_for_thread_states(first_pid, 'T');
    (proxies, client)
}

#[tokio::test]
async fn report_unknown_outcome_of_bucket_deletion_that_hung_proxy_may_repeat() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let (_proxies, client) = connect_through_paused_proxy(&cluster).await;
    assert_eq!(client.delete_bucket(&bucket).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn serve_http_through_hung_zone_and_become_unready_without_nodes() {
    let mut cluster = DevCluster::start(3);
    let mut proxy = Proxy::start(&cluster);
    let client = HttpClient::new(&proxy.http_address);
    let mut model = BucketModel::create(&client);
    send_signal(cluster.nodes[0].pid, Signal::STOP);
    model.overwrite_keys(&client);
    model.check_keys(&client);
    (0..2).for_each(|index| cluster.kill_node(index));
    proxy.wait_for_health(503);
    cluster.kill_node(2);
    proxy.wait_for_health(503);
    assert_eq!(proxy.process.stop_with_signal(Signal::TERM).code(), Some(0));
}

/// A node stops with the same code.
#[test]
fn answer_started_request_and_send_goaway_before_exit() {
    const GOAWAY: u8 = 7;
    const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
    let cluster = get_shared_cluster();
    let mut proxy = Proxy::start(&cluster);
    let connect_stream = || TcpStream::connect(&proxy.http_address);
    let (mut http1, mut http2) = (connect_stream().unwrap(), connect_stream().unwrap());
    let headers = "Host: localhost\r\nExpect: 100-continue\r\nContent-Length: 2";
    write!(http1, "POST /v1/put_object HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    http1.read_exact(&mut [0; CONTINUE.len()]).unwrap();
    http2.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").unwrap();
    let mut read_frame_type = || {
        let mut header = [0; 9];
        http2.read_exact(&mut header).expect("GOAWAY precedes the end of the stream");
        http2.read_exact(&mut vec![0; usize::from(u16::from_be_bytes([header[1], header[2]]))]).unwrap();
        header[3]
    };
    read_frame_type();

    send_signal(proxy.process.0.id(), Signal::TERM);
    while read_frame_type() != GOAWAY {}
    // The answer to an invalid body does not depend on the speed of the cluster.
    http1.write_all(b"{}").unwrap();
    let mut response = String::new();
    http1.read_to_string(&mut response).unwrap();
    assert!(response.contains("invalid_argument"), "{response}");
    // `http2` stays open, and does not keep the process.
    assert!(wait_until(|| proxy.process.0.try_wait().unwrap().ok_or("still running".into())).success());
}

#[test]
fn serve_operator_commands_while_no_shard_has_leader() {
    let mut cluster = DevCluster::start(3);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster));
    (1..3).for_each(|index| cluster.kill_node(index));
    proxies.iter().for_each(|proxy| proxy.wait_for_health(503));
    for endpoints in [proxies[0].address.clone(), format!("{},{}", proxies[0].address, proxies[1].address)] {
        let run_cli = |arguments: &[&str]| {
            cluster.run_cli(&[&["--endpoint", &endpoints, "--timeout", "20s"], arguments].concat())
        };
        assert!(run_cli(&["status"]).expect_success().contains("1 of 3 nodes are live"));
        run_cli(&["admin", "waive", "3", "--accept-data-loss"]).expect_success();
    }
}

#[test]
fn give_caller_the_lower_of_its_own_role_and_that_of_proxy() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let start_node = |path: String| {
        ChildGuard(
            build_command(PROGRAM)
                .args(["node", "--config", &path])
                .env("RUST_LOG", "error")
                .spawn()
                .unwrap(),
        )
    };
    let _nodes: Vec<_> = generate_cluster(directory.path(), &ports).into_iter().map(start_node).collect();
    run_bootstrap(build_command(PROGRAM), directory.path()).expect_success();
    let node_address = format!("127.0.0.1:{}", ports.base_port);
    let build_cli = |endpoint: &str, credentials: &str, line: &str| {
        let mut command = build_command(PROGRAM);
        command.current_dir(&directory).args(["--timeout", "60s", "--endpoint", endpoint]);
        command.args(["--credentials", credentials]).args(line.split_whitespace());
        command
    };
    let run_cli =
        |endpoint, credentials, line| run_until_decided(&mut build_cli(endpoint, credentials, line));
    wait_until(|| {
        let output = run_cli(&node_address, "administrator", "bucket create photos");
        if output.exit_code == Some(0) { Ok(()) } else { Err(output.stderr) }
    });
    run_cli(&node_address, "read-write", "proxy").expect_failure(1, "admin add-proxy");
    let added = run_cli(&node_address, "administrator", "admin add-proxy --json --output-dir . 127.0.0.1")
        .expect_json();
    assert_eq!(
        run_cli(&node_address, "administrator", "admin renew --json .").expect_json()["certificate_count"],
        7
    );
    let proxy = Proxy::spawn_process(build_cli(&node_address, &get_string(&added["directory"]), ""));
    wait_until(|| std::net::TcpStream::connect(&proxy.http_address).map_err(|error| error.to_string()));

    run_cli(&proxy.address, "read-write", "delete photos key").expect_success();
    run_cli(&proxy.address, "read-only", "list photos").expect_success();
    for (credentials, line, expected_text) in [
        ("read-only", "delete photos key", "permission_denied: the certificate's role is read-only"),
        ("administrator", "bucket create videos", "permission_denied: the proxy's role is read-write"),
    ] {
        let output = run_cli(&proxy.address, credentials, line);
        assert!(output.stderr.contains(expected_text), "{output:?}");
    }
    // The deletion of a missing bucket needs only a read from the nodes, which the proxy's role permits.
    run_cli(&proxy.address, "administrator", "bucket delete videos").expect_failure(7, "permission_denied");
    let mut command = build_command("curl");
    command.current_dir(directory.path().join("administrator")).args(CURL_CREDENTIALS);
    command.args(["--silent", "--noproxy", "*", "--data", r#"{"bucket": "videos"}"#]);
    let body =
        run_command(command.arg(format!("https://{}/v1/delete_bucket", proxy.http_address))).expect_json();
    assert_eq!(body["error"]["code"], "permission_denied", "{body}");
    for (credentials, expected_code) in
        [("read-only", json!("permission_denied")), ("read-write", json!(null))]
    {
        let mut command = build_command("curl");
        command.current_dir(directory.path().join(credentials)).args(CURL_CREDENTIALS);
        command.args(["--silent", "--noproxy", "*", "--data", r#"{"bucket": "photos", "key": "key"}"#]);
        let body = run_command(command.arg(format!("https://{}/v1/delete_object", proxy.http_address)))
            .expect_json();
        assert_eq!(body["error"]["code"], expected_code, "{body}");

        // One `CallRequest` with `delete_object`.
        let message_path = directory.path().join("message");
        std::fs::write(&message_path, b"\0\0\0\0\x0f\x2a\x0d\x0a\x06photos\x12\x03key").unwrap();
        let mut command = build_command("curl");
        command.current_dir(directory.path().join(credentials)).args(CURL_CREDENTIALS);
        command.args(["--silent", "--noproxy", "*", "--http2", "--data-binary", "@../message"]);
        let output =
            command.arg(format!("https://{}/zonemeta.v1.Metadata/StreamCalls", proxy.http_address)).output();
        let response = String::from_utf8_lossy(&output.unwrap().stdout).into_owned();
        assert!(response.contains(expected_code.as_str().unwrap_or(":photos/key")), "{response:?}");
    }
}

#[test]
fn refuse_to_listen_beyond_loopback_without_credentials() {
    let mut command = build_command(PROGRAM);
    command.args(["proxy", "--endpoint", "unused.invalid:1", "--listen-address", "0.0.0.0:1"]);
    run_command(&mut command).expect_failure(1, "expected a loopback address");
}

#[test]
fn serve_and_stop_while_standard_error_is_blocked() {
    let cluster = get_shared_cluster();
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = cluster.build_client_command(PROGRAM);
    command.stderr(OwnedFd::from(writer));
    let mut proxy = Proxy::spawn_process(command);
    proxy.wait_for_health(200);
    assert!(proxy.process.stop_with_signal(Signal::TERM).success());
}

#[test]
fn list_buckets_in_pages() {
    let cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    let run_json = |arguments: &str| {
        let mut command = build_command(PROGRAM);
        run_command(
            command.args(["--json", "--endpoint", &proxy.address, "bucket"]).args(arguments.split(' ')),
        )
        .expect_json()
    };
    ["aaa", "bbb", "ccc"].into_iter().for_each(|name| _ = run_json(&format!("create {name}")));
    let buckets = run_json("list")["buckets"].as_array().unwrap().clone();
    let first_page = run_json("list --max-buckets 2");
    assert_eq!(first_page["buckets"], json!(buckets[..2]));
    let client = cluster.connect_http(0);
    let request = json!({ "continuation_token": first_page["next_continuation_token"] });
    assert_eq!(
        client.call_operation("list_buckets", request).expect_success(),
        json!({ "buckets": [buckets[2]] })
    );
    for request in [json!({ "max_buckets": 0 }), json!({ "continuation_token": "?" })] {
        client.call_operation("list_buckets", request).expect_error(400, "invalid_argument");
    }
}
