//! Named credentials: their limits on every interface, their revocation, and the audit log.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use zonemeta_client::{Client, ClientConfig, ClientTls, Options, TlsFiles};
use zonemeta_protocol::token::{decode_checked, encode_checked};
use zonemeta_protocol::{
    ControlRequest, CredentialRequest, Error, ErrorCode, Hello, NodeId, Operation, Output, Partition,
    Position, ReadChanges, RequestBody, Response, ShardId, ShardRequest,
};
use zonemeta_server::NodeConfig;
use zonemeta_transport::{DialOptions, dial, dial_stream};

use crate::grpc_stream::{CallStream, build_get, expect_error};
use crate::http::{HttpClient, get_array, get_string};
use crate::process::*;
use crate::proxy::Proxy;
use crate::tls::{generate_cluster, run_bootstrap};

/// Has the buckets `own` and `other`, each with the key `key` and one garbage entry, and the credential `web` for `own`.
struct TlsCluster {
    nodes: Vec<ChildGuard>,
    proxy: Option<Proxy>,
    ports: PortRange,
    directory: tempfile::TempDir,
}

impl TlsCluster {
    async fn start() -> TlsCluster {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        generate_cluster(&directory.path().join("cluster"), &ports);
        let mut cluster = TlsCluster { nodes: Vec::new(), proxy: None, ports, directory };
        cluster.start_nodes();
        run_bootstrap(build_command(PROGRAM), &cluster.get_path("")).expect_success();
        cluster.run_admin("add-proxy --output-dir . --role administrator 127.0.0.1").expect_success();
        cluster.start_proxy();
        let administrator = cluster.connect_http("administrator", 0).await;
        for bucket in ["own", "other"] {
            administrator
                .call_operation("create_bucket", json!({ "bucket": bucket, "change_retention_s": 3600 }))
                .expect_success();
            for blob_id in ["01", "02"] {
                let locations = json!([{ "volume_id": 1, "blob_id": blob_id }]);
                administrator.put_object(bucket, "key", json!({ "locations": locations })).expect_success();
            }
        }
        cluster
            .run_admin("credential issue web --output-dir . --role read-write --bucket own,absent")
            .expect_success();
        cluster
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("cluster").join(name)
    }

    fn build_server_command(&self, name: &str) -> Command {
        let log = File::options().create(true).append(true).open(self.directory.path().join(name)).unwrap();
        let mut command = build_command(PROGRAM);
        command.current_dir(self.get_path("")).env_remove("RUST_LOG").stderr(log);
        command
    }

    fn start_nodes(&mut self) {
        self.nodes.clear();
        self.start_named_nodes(&["node-1", "node-2", "node-3"]);
    }

    fn erase_nodes(&self, names: [&str; 2]) {
        for name in names {
            let config = NodeConfig::load(&self.get_path(name).join("node.toml")).unwrap();
            fs::remove_dir_all(config.data_directory).unwrap();
        }
    }

    fn wait_for_replication(&self) {
        wait_until(|| {
            let placement = self.run_admin("plan --json").expect_json();
            let is_replicated =
                placement["under_replicated_count"] == 0 && placement["unreported_count"] == 0;
            if is_replicated { Ok(()) } else { Err(placement.to_string()) }
        });
    }

    fn start_named_nodes(&mut self, names: &[&str]) {
        for &name in names {
            let mut command = self.build_server_command(name);
            let child = command.args(["node", "--config"]).arg(self.get_path(name).join("node.toml")).spawn();
            self.nodes.push(ChildGuard(child.unwrap()));
        }
    }

    fn start_proxy(&mut self) {
        let mut command = self.build_server_command("proxy");
        command.args([
            "--credentials",
            "proxy-administrator@127.0.0.1",
            "--endpoint",
            &self.get_addresses(0).0,
        ]);
        self.proxy = Some(Proxy::spawn_process(command));
    }

    /// Returns the native and the HTTP address of server 0, a node, or of server 1, the proxy.
    fn get_addresses(&self, server_index: usize) -> (String, String) {
        match self.proxy.as_ref().filter(|_| server_index == 1) {
            Some(proxy) => (proxy.address.clone(), proxy.http_address.clone()),
            None => [0, 1].map(|offset| format!("127.0.0.1:{}", self.ports.base_port + offset)).into(),
        }
    }

    fn run_cli(&self, credentials: &str, server_index: usize, line: &str) -> CommandOutput {
        let mut command = build_command(PROGRAM);
        command.current_dir(self.get_path("")).args(line.split(' '));
        let endpoint = self.get_addresses(server_index).0;
        run_until_decided(command.args([
            "--timeout",
            "60s",
            "--credentials",
            credentials,
            "--endpoint",
            &endpoint,
        ]))
    }

    fn run_admin(&self, line: &str) -> CommandOutput {
        self.run_cli("administrator", 0, &format!("admin {line}"))
    }

    fn load_tls(&self, credentials: &str) -> Option<ClientTls> {
        Some(ClientTls::load(&TlsFiles::from_directory(&self.get_path(credentials))).unwrap())
    }

    fn connect_native(&self, credentials: &str, server_index: usize) -> Client {
        let config = ClientConfig::new(vec![self.get_addresses(server_index).0]);
        Client::new(ClientConfig { tls: self.load_tls(credentials), ..config }).unwrap().with_timeout(TIMEOUT)
    }

    /// Returns a plain address that has one TLS connection to the server's HTTP address for each of its own.
    async fn open_tunnel(&self, credentials: &str, server_index: usize) -> String {
        let options =
            DialOptions { tls: self.load_tls(credentials), handshake_timeout: TIMEOUT, ..Default::default() };
        let (listener, target) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.get_addresses(server_index).1);
        wait_until(|| std::net::TcpStream::connect(&target).map_err(|error| error.to_string()));
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let stream = dial_stream(&target, &options).await.unwrap();
                let mut stream = tokio::io::join(stream.read_half, stream.write_half);
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut socket, &mut stream).await });
            }
        });
        address
    }

    async fn connect_http(&self, credentials: &str, server_index: usize) -> HttpClient {
        HttpClient::new(&self.open_tunnel(credentials, server_index).await)
    }

    fn has_audit_line(&self, log_names: &[&str], parts: &[&str]) -> bool {
        let logs = log_names.iter().map(|name| fs::read_to_string(self.directory.path().join(name)).unwrap());
        logs.collect::<String>()
            .lines()
            .any(|line| line.contains("audit") && parts.iter().all(|part| line.contains(part)))
    }
}

fn list_partition(client: &HttpClient, bucket: Value) -> String {
    let body = client.call_operation("list_partitions", json!({ "bucket": bucket, "max_count": 1 }));
    get_string(&body.expect_success()["partitions"][0])
}

fn list_garbage_ids(client: &HttpClient, bucket: &str) -> Vec<String> {
    let page =
        client.call_operation("list_garbage", json!({ "bucket": bucket, "min_age_ms": 0 })).expect_success();
    get_array(&page["entries"]).iter().map(|entry| get_string(&entry["garbage_id"])).collect()
}

#[track_caller]
fn expect_code<T: std::fmt::Debug>(result: Result<T, Error>, expected: ErrorCode) {
    assert!(result.as_ref().is_err_and(|error| error.code == expected), "{result:?}; expected {expected:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn limit_a_credential_to_its_buckets_on_nodes_and_proxies() {
    let cluster = TlsCluster::start().await;
    let administrator = cluster.connect_http("administrator", 0).await;
    let [own_partition, other_partition, whole_partition] =
        [json!("own"), json!("other"), Value::Null].map(|bucket| list_partition(&administrator, bucket));
    let mut forged_partition = Partition::decode(&other_partition).unwrap();
    forged_partition.bucket.as_mut().unwrap().name = "own".into();
    let forged_partition = forged_partition.encode();
    let other_garbage_ids = list_garbage_ids(&administrator, "other");
    let forged_garbage_id = encode_checked(&decode_checked(&other_garbage_ids[0], "other").unwrap(), "own");
    let other_request_id =
        administrator.put_object("other", "second", json!({})).expect_success()["request_id"].clone();

    for server_index in [0, 1] {
        let tenant = cluster.connect_http("credential-web", server_index).await;
        let written = tenant.put_object("own", "second", json!({})).expect_success();
        assert_eq!(tenant.get_outcome(&written["request_id"])["version"], written["version"]);
        assert_eq!(tenant.list_all("own", json!({ "max_keys": 1 })).0, ["key", "second"]);
        let buckets = tenant.call_operation("list_buckets", json!({})).expect_success();
        assert_eq!(
            Vec::from_iter(get_array(&buckets["buckets"]).iter().map(|bucket| &bucket["name"])),
            ["own"]
        );
        for (name, field) in [("scan_objects", "entries"), ("read_changes", "changes")] {
            let page = tenant.call_operation(name, json!({ "partition": own_partition })).expect_success();
            assert!(!get_array(&page[field]).is_empty(), "{page}");
            tenant
                .call_operation(name, json!({ "partition": forged_partition }))
                .expect_error(404, "no_such_bucket");
        }
        let page =
            tenant.call_operation("list_garbage", json!({ "partition": forged_partition, "min_age_ms": 0 }));
        let page = page.expect_success();
        assert!(
            get_array(&page["entries"]).iter().all(|entry| entry["garbage_id"] != forged_garbage_id),
            "{page}"
        );
        let garbage_ids = [list_garbage_ids(&tenant, "own"), vec![forged_garbage_id.clone()]].concat();
        tenant
            .call_operation("acknowledge_garbage", json!({ "bucket": "own", "garbage_ids": garbage_ids }))
            .expect_success();
        assert_eq!(
            (list_garbage_ids(&tenant, "own").len(), list_garbage_ids(&administrator, "other")),
            (0, other_garbage_ids.clone())
        );

        let keys = ["own", "other"].map(|bucket| json!({ "bucket": bucket, "key": "key" }));
        let mut denied_calls = vec![
            ("batch_delete_objects", json!({ "requests": keys })),
            ("get_outcome", json!({ "request_id": other_request_id })),
            ("acknowledge_garbage", json!({ "bucket": "other", "garbage_ids": other_garbage_ids })),
            ("create_garbage_hold", json!({ "name": "hold", "duration_s": 60, "buckets": ["own"] })),
            ("update_bucket", json!({ "bucket": "own", "versioning": true })),
            ("list_partitions", json!({ "max_count": 1 })),
        ];
        denied_calls
            .extend(["get_object", "delete_object", "locate_key"].map(|name| (name, keys[1].clone())));
        denied_calls
            .extend(["get_status", "get_placement", "list_garbage_holds"].map(|name| (name, json!({}))));
        for name in
            ["get_bucket", "get_usage", "list_objects", "list_versions", "list_uploads", "list_garbage"]
        {
            denied_calls.push((name, json!({ "bucket": "other" })));
        }
        for name in ["scan_objects", "read_changes", "list_garbage"] {
            denied_calls.extend(
                [&other_partition, &whole_partition]
                    .map(|partition| (name, json!({ "partition": partition }))),
            );
        }
        for (name, body) in denied_calls {
            let response = tenant.call_operation(name, body.clone());
            assert_eq!(response.body["error"]["code"], "permission_denied", "{name} {body}: {response:?}");
        }
        tenant.get_object("own", "key").expect_success();
        for path in ["/metrics", "/", "/dashboard.js"] {
            tenant.send_request("GET", path, &[], b"").unwrap().expect_error(403, "permission_denied");
        }

        let native = cluster.connect_native("credential-web", server_index);
        native.get_object("own", "key").await.unwrap();
        assert_eq!(
            Vec::from_iter(native.list_buckets().await.unwrap().into_iter().map(|bucket| bucket.name)),
            ["own"]
        );
        let position = Position::from_slot(0);
        let read_changes = |partition: &String, hold_id| {
            Operation::ReadChanges(Box::new(ReadChanges {
                partition: partition.clone(),
                hold_id,
                ..Default::default()
            }))
        };
        for operation in [
            Operation::GetObject { bucket: "other".into(), key: "key".into() },
            Operation::CallShard { shard_id: ShardId(1), request: Box::new(ShardRequest::Get { position }) },
            Operation::CallNode {
                node_id: NodeId(1),
                body: Box::new(RequestBody::ListCachedBuckets {
                    start_after: String::new(),
                    after_version: 0,
                }),
            },
            ControlRequest::from(CredentialRequest::ListChanges { after_version: 0 }).into(),
            read_changes(&own_partition, Some(1)),
        ] {
            expect_code(
                native.execute(operation, Options::with_timeout(TIMEOUT)).await,
                ErrorCode::PermissionDenied,
            );
        }
        let result =
            native.execute(read_changes(&forged_partition, None), Options::with_timeout(TIMEOUT)).await;
        expect_code(result, ErrorCode::NoSuchBucket);

        let mut stream = CallStream::open(&cluster.open_tunnel("credential-web", server_index).await).await;
        expect_error(stream.execute_call(build_get("own", "absent")).await, "no_such_key");
        expect_error(stream.execute_call(build_get("other", "key")).await, "permission_denied");
    }

    cluster
        .run_admin("credential issue web --output-dir . --bucket other")
        .expect_failure(4, "exists with other settings");
    cluster.run_admin("credential revoke wbe").expect_failure(2, "wbe");
    cluster
        .run_cli("credential-web", 0, "admin credential update web --all-buckets")
        .expect_failure(7, "permission_denied");
    cluster
        .run_admin("credential issue alice --output-dir . --role administrator --all-buckets")
        .expect_success();
    cluster.run_cli("credential-alice", 1, "admin credential update web --role read-only").expect_success();
    cluster.run_cli("credential-alice", 0, "bucket create third").expect_success();
    cluster.run_admin("renew .").expect_success();
    wait_until(|| {
        let output = cluster.run_cli("credential-web", 0, "delete own second");
        if output.exit_code == Some(7) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    cluster.run_cli("credential-web", 0, "get own key").expect_success();
    let node_names = ["node-1", "node-2", "node-3"];
    assert!(
        cluster.has_audit_line(&node_names, &["caller=administrator", "action=issue_credential", "\"web\""])
    );
    assert!(
        cluster
            .has_audit_line(&["node-1"], &["caller=credential-alice", "action=create_bucket", "\"third\""])
    );
    assert!(cluster.has_audit_line(
        &["proxy"],
        &["caller=credential-alice", "address=127.0.0.1", "action=update_credential"]
    ));
    assert!(!cluster.has_audit_line(&node_names, &["caller=credential-web"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_a_revoked_credential_on_open_connections_and_after_restarts() {
    let mut cluster = TlsCluster::start().await;
    cluster.run_admin("credential issue kept --output-dir . --bucket own").expect_success();
    let partition = list_partition(&cluster.connect_http("administrator", 0).await, json!("own"));
    let mut connections = Vec::new();
    for server_index in [0, 1] {
        let native = cluster.connect_native("credential-web", server_index);
        let mut stream = CallStream::open(&cluster.open_tunnel("credential-web", server_index).await).await;
        expect_error(stream.execute_call(build_get("own", "absent")).await, "no_such_key");
        let read = ReadChanges { partition: partition.clone(), ..Default::default() };
        let execute_read = |read| {
            let (native, operation) = (native.clone(), Operation::ReadChanges(Box::new(read)));
            tokio::spawn(async move { native.execute(operation, Options::with_timeout(TIMEOUT)).await })
        };
        let Ok(Output::Changes(page)) = execute_read(read.clone()).await.unwrap() else {
            panic!("expected changes")
        };
        let waiting_read = execute_read(ReadChanges { cursor: Some(page.cursor), wait_ms: 60_000, ..read });
        connections.push((native, stream, waiting_read));
    }

    cluster.run_admin("credential revoke web").expect_success();
    let deadline = Instant::now() + Duration::from_secs(10);
    for (native, stream, _) in &mut connections {
        loop {
            let started_at = Instant::now();
            match native.get_object("own", "key").await {
                Ok(_) => {
                    assert!(started_at < deadline, "the credential is served after its revocation timeout")
                }
                result => break expect_code(result, ErrorCode::PermissionDenied),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        while let Some(response) = stream.try_call(build_get("own", "key")).await {
            assert!(expect_error(response, "permission_denied").contains("revoked"));
            assert!(Instant::now() < deadline + TIMEOUT, "the stream of a revoked credential stays open");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    cluster.run_cli("read-write", 0, "put own later --size 1 --checksum 00").expect_success();
    for (_, _, waiting_read) in connections {
        expect_code(waiting_read.await.unwrap(), ErrorCode::PermissionDenied);
    }
    cluster.run_admin("credential issue web --output-dir . --bucket own").expect_failure(4, "is revoked");

    // A proxy that starts without a controller knows no credential.
    cluster.nodes.iter().for_each(|node| send_signal(node.0.id(), Signal::STOP));
    cluster.start_proxy();
    let response = cluster
        .connect_http("credential-web", 1)
        .await
        .post_bytes("get_object", br#"{"bucket": "own", "key": "key"}"#);
    response.expect_error(503, "retry_later");
    assert!(get_string(&response.body["error"]["message"]).contains("is revoked"), "{response:?}");
    cluster.start_nodes();
    for server_index in [0, 1] {
        cluster.connect_http("credential-kept", server_index).await.get_object("own", "key").expect_success();
        cluster.run_cli("credential-web", server_index, "get own key").expect_failure(7, "is revoked");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn close_idle_connections_of_a_revoked_credential() {
    let cluster = TlsCluster::start().await;
    let options = DialOptions {
        tls: cluster.load_tls("credential-web"),
        handshake_timeout: TIMEOUT,
        ..Default::default()
    };
    let open_connections = async || {
        let mut waits = Vec::new();
        for server_index in [0, 1] {
            let (native_address, http_address) = cluster.get_addresses(server_index);
            let mut native = dial(&native_address, &Hello::new(None, None), &options).await.unwrap();
            waits.push(tokio::spawn(async move { _ = native.reader.read_message::<Response>().await }));
            let mut http = dial_stream(&http_address, &options).await.unwrap();
            // The client never answers the ping of a graceful shutdown, and HTTP/2 has no timeout for headers.
            http.write_half.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
            http.write_half.flush().await.unwrap();
            waits.push(tokio::spawn(async move {
                _ = http.read_half.read_to_end(&mut Vec::new()).await;
                drop(http);
            }));
        }
        waits
    };
    cluster.run_cli("credential-web", 1, "get own key").expect_success();
    let earlier = open_connections().await;
    cluster.run_admin("credential revoke web").expect_success();
    for wait in earlier.into_iter().chain(open_connections().await) {
        tokio::time::timeout(TIMEOUT, wait).await.expect("the connection stays open").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn separate_the_tenants_of_a_reused_bucket_name() {
    let cluster = TlsCluster::start().await;
    let administrator = cluster.connect_http("administrator", 0).await;
    let first = cluster.connect_http("credential-web", 0).await;
    let (first_partition, first_garbage_ids) =
        (list_partition(&first, json!("own")), list_garbage_ids(&first, "own"));
    let first_request_id =
        first.delete_object("own", "key", json!({})).expect_success()["request_id"].clone();
    administrator.call_operation("delete_bucket", json!({ "bucket": "own" })).expect_success();
    administrator
        .call_operation("create_bucket", json!({ "bucket": "own", "change_retention_s": 3600 }))
        .expect_success();
    cluster
        .run_admin("credential issue second --output-dir . --role read-write --bucket own")
        .expect_success();

    for server_index in [0, 1] {
        let [first, second] = [
            cluster.connect_http("credential-web", server_index).await,
            cluster.connect_http("credential-second", server_index).await,
        ];
        let locations = json!([{ "volume_id": 2, "blob_id": format!("1{server_index}") }]);
        second.put_object("own", "new", json!({ "locations": locations })).expect_success();
        second.put_object("own", "new", json!({})).expect_success();
        let second_partition = list_partition(&second, json!("own"));
        second
            .call_operation(
                "acknowledge_garbage",
                json!({ "bucket": "own", "garbage_ids": first_garbage_ids }),
            )
            .expect_success();
        for (tenant, foreign_partition, expected_keys) in [
            (&first, &second_partition, vec!["key"; 2]),
            (&second, &first_partition, vec!["new"; server_index + 1]),
        ] {
            for name in ["read_changes", "scan_objects"] {
                tenant
                    .call_operation(name, json!({ "partition": foreign_partition }))
                    .expect_error(404, "no_such_bucket");
            }
            for mut fields in [
                json!({ "bucket": "own" }),
                json!({ "partition": first_partition }),
                json!({ "partition": second_partition }),
            ] {
                fields["min_age_ms"] = json!(0);
                let mut keys = Vec::new();
                while fields.get("continuation_token").is_none_or(|token| !token.is_null()) {
                    let page = tenant.call_operation("list_garbage", fields.clone()).expect_success();
                    keys.extend(get_array(&page["entries"]).iter().map(|entry| get_string(&entry["key"])));
                    fields["continuation_token"] = page["next_continuation_token"].clone();
                }
                assert_eq!(keys, expected_keys, "{fields}");
            }
            let mut fields = json!({
                "partition": list_partition(tenant, json!("own")), "volume_ids": [1, 2], "sealed_at": "2020-01-01T00:00:00Z"
            });
            let mut keys = std::collections::BTreeSet::new();
            while fields.get("continuation_token").is_none_or(|token| !token.is_null()) {
                let page = tenant.call_operation("find_volume_references", fields.clone()).expect_success();
                keys.extend(get_array(&page["entries"]).iter().map(|entry| get_string(&entry["key"])));
                fields["continuation_token"] = page["next_continuation_token"].clone();
            }
            assert_eq!(Vec::from_iter(keys), expected_keys[..1], "{fields}");
        }
        for name in ["get_object", "delete_object", "locate_key"] {
            first
                .call_operation(name, json!({ "bucket": "own", "key": "new" }))
                .expect_error(403, "permission_denied");
        }
        for name in ["get_bucket", "get_usage", "list_objects"] {
            first.call_operation(name, json!({ "bucket": "own" })).expect_error(403, "permission_denied");
        }
        let batch = first
            .call_operation("batch_get_objects", json!({ "requests": [{ "bucket": "own", "key": "new" }] }));
        assert_eq!(batch.expect_success()["results"][0]["error"]["code"], "permission_denied");
        let native = cluster.connect_native("credential-web", server_index);
        expect_code(native.get_object("own", "new").await, ErrorCode::PermissionDenied);
        assert_eq!(native.list_buckets().await.unwrap(), []);
        second
            .call_operation("get_outcome", json!({ "request_id": first_request_id }))
            .expect_error(403, "permission_denied");
        assert_eq!(first.get_outcome(&first_request_id)["outcome"], "committed");
        first
            .call_operation("read_changes", json!({ "partition": list_partition(&first, json!("own")) }))
            .expect_success();
    }
    cluster.run_admin("credential update web --bucket own").expect_success();
    wait_until(|| first.get_object("own", "new").check_success());
}

/// Calls `change_credentials` while node 3 is stopped, erases the other nodes, and recovers the cluster.
async fn recover_after_missed_change(change_credentials: impl FnOnce(&TlsCluster)) -> TlsCluster {
    let mut cluster = TlsCluster::start().await;
    // The survivor must have every shard.
    cluster.wait_for_replication();
    cluster.nodes.pop();
    change_credentials(&cluster);
    cluster.nodes.clear();
    cluster.erase_nodes(["node-1", "node-2"]);
    cluster.start_nodes();
    wait_until(|| {
        let output = cluster.run_admin("recover --dry-run");
        if output.stdout.contains("in the controller") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    wait_until(|| {
        let output = cluster.run_admin("recover --accept-data-loss");
        if output.stdout.contains("every shard has a leader") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    cluster
}

/// The surviving node has had no named caller before the outage.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recover_with_a_named_administrator_within_its_revocation_timeout() {
    let mut cluster = TlsCluster::start().await;
    cluster
        .run_admin(
            "credential issue alice --output-dir . --role administrator --all-buckets --revocation-timeout-s 3600",
        )
        .expect_success();
    cluster.wait_for_replication();
    wait_until(|| {
        let log = fs::read_to_string(cluster.directory.path().join("node-1")).unwrap();
        if log.contains("named credentials credential_count=2") { Ok(()) } else { Err(log) }
    });
    cluster.nodes.truncate(1);
    let status = cluster.run_cli("credential-alice", 0, "status");
    assert!(status.stdout.contains("controller"), "{status:?}");
    cluster.erase_nodes(["node-2", "node-3"]);
    cluster.start_named_nodes(&["node-2", "node-3"]);
    wait_until(|| {
        let output = cluster.run_cli("credential-alice", 0, "admin recover --accept-data-loss");
        if output.stdout.contains("every shard has a leader") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    cluster.run_cli("credential-alice", 0, "get own key").expect_success();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn undo_no_revocation_at_a_recovery() {
    let cluster = recover_after_missed_change(|cluster| {
        cluster.run_admin("credential revoke web").expect_success();
        cluster.run_admin("credential issue later --output-dir . --bucket own").expect_success();
    })
    .await;
    cluster.run_cli("credential-web", 0, "get own key").expect_failure(7, "is revoked");
    cluster
        .run_admin("credential issue later --output-dir . --bucket other")
        .expect_failure(4, "exists with other settings");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledge_no_change_of_a_credential_that_the_inventory_lacks() {
    let cluster = recover_after_missed_change(|cluster| {
        let [path, hidden_path] = ["inventory.toml", "hidden.toml"].map(|name| cluster.get_path(name));
        fs::rename(&path, &hidden_path).unwrap();
        let list_credentials = || cluster.run_admin("credential list").expect_success();
        let expected = list_credentials();
        for line in
            ["credential update web --role read-only", "credential issue later --output-dir . --bucket own"]
        {
            cluster.run_admin(line).expect_failure(2, "set --inventory");
        }
        assert_eq!(list_credentials(), expected);
        cluster.run_admin("credential revoke web").expect_failure(1, "until the command is repeated");
        assert!(list_credentials().contains("revoked"));
        cluster.run_admin("credential revoke web --inventory hidden.toml").expect_success();
        fs::rename(&hidden_path, &path).unwrap();
    })
    .await;
    cluster.run_cli("credential-web", 0, "get own key").expect_failure(7, "is revoked");
}

/// The command line of 0.4.0 records nothing either. journal/bugs/recovery-undoes-revocation.md has the cause.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the recovery has undone the revocation")]
async fn known_issue_undo_revocation_that_no_command_has_recorded() {
    let cluster = recover_after_missed_change(|cluster| {
        cluster.run_admin("credential revoke web --inventory missing.toml").expect_failure(1, "has changed");
    })
    .await;
    let output = cluster.run_cli("credential-web", 0, "get own key");
    assert_eq!(output.exit_code, Some(7), "the recovery has undone the revocation: {output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_nothing_in_a_denied_command() {
    let cluster = TlsCluster::start().await;
    let hold = cluster.run_admin("holds create nightly --duration 1h --json").expect_json();
    let read_inventory = || fs::read_to_string(cluster.get_path("inventory.toml")).unwrap();
    let expected = read_inventory();
    for line in [
        &format!("admin holds release {} --accept-data-loss", hold["hold_id"]),
        "admin advance-epoch --version-floor 4503599627370496",
        "admin recover --accept-data-loss",
        "admin credential revoke web",
        "bucket update own --change-retention-s 3600",
    ] {
        for server_index in [0, 1] {
            cluster.run_cli("read-write", server_index, line).expect_failure(7, "permission_denied");
        }
    }
    assert_eq!(read_inventory(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn print_the_changes_of_every_granted_bucket_of_a_name() {
    let cluster = TlsCluster::start().await;
    let administrator = cluster.connect_http("administrator", 0).await;
    administrator.delete_object("own", "key", json!({})).expect_success();
    administrator.call_operation("delete_bucket", json!({"bucket": "own"})).expect_success();
    let request = json!({"bucket": "own", "change_retention_s": 3600});
    administrator.call_operation("create_bucket", request).expect_success();
    administrator.put_object("own", "key", json!({})).expect_success();
    cluster.run_admin("credential update web --bucket own").expect_success();
    cluster.run_admin("credential issue later --output-dir . --bucket own").expect_success();
    for server_index in [0, 1] {
        let output = cluster.run_cli("administrator", server_index, "changes own");
        assert_eq!((output.exit_code, output.stdout.lines().count()), (Some(0), 4), "{output:?}");
        for (credentials, expected_count) in [("credential-web", 4), ("credential-later", 1)] {
            // A change of a credential takes up to 2 s to reach the server.
            wait_until(|| {
                let output = cluster.run_cli(credentials, server_index, "changes own");
                let is_complete =
                    output.exit_code == Some(0) && output.stdout.lines().count() == expected_count;
                if is_complete { Ok(()) } else { Err(format!("{output:?}")) }
            });
        }
    }
}
