//! `read_changes` and `zonemeta changes`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use zonemeta_client::{Client, ClientConfig};
use zonemeta_http::proto::ReadChangesRequest;
use zonemeta_http::proto::metadata_client::MetadataClient;
use zonemeta_protocol::ReadChanges;

use crate::backup::run_line;
use crate::cluster::{DevCluster, get_shared_cluster};
use crate::grpc::connect_channel;
use crate::http::{HttpClient, generate_bucket_name, get_array, get_string};
use crate::process::{ChildGuard, PROGRAM, TIMEOUT, wait_until};
use crate::proxy::Proxy;

/// Returns the name and the only partition of a new bucket.
fn create_bucket(client: &HttpClient, change_retention_s: u64) -> (String, Value) {
    let bucket = generate_bucket_name();
    let request = json!({"bucket": bucket, "stripe_count": 2, "change_retention_s": change_retention_s});
    client.call_operation("create_bucket", request).expect_success();
    let listing = client.call_operation("list_partitions", json!({"bucket": bucket, "max_count": 1}));
    (bucket, listing.expect_success()["partitions"][0].clone())
}

/// Reads one page, and advances the cursor of `request`.
fn read_changes(client: &HttpClient, request: &mut Value) -> Vec<Value> {
    let page = client.call_operation("read_changes", request.clone()).expect_success();
    request["cursor"] = page["cursor"].clone();
    get_array(&page["changes"]).to_vec()
}

#[test]
fn read_each_change_once_across_a_split_and_the_loss_of_a_node() {
    let mut cluster = DevCluster::start(3);
    let (client, proxy) = (cluster.connect_http(0), Proxy::start(&cluster));
    let (bucket, partition) = create_bucket(&client, 3600);
    let mut request = json!({"partition": partition, "max_changes": 1});
    assert!(read_changes(&client, &mut request).is_empty());
    let written = client.put_object(&bucket, "key", json!({})).expect_success();
    client.put_object(&bucket, "key", json!({"request_id": written["request_id"]})).expect_success();
    client.put_object(&bucket, "key", json!({"if_absent": true})).expect_error(412, "precondition_failed");
    let relocation =
        json!({"if_revision": written["version"], "locations": [{"volume_id": 4, "blob_id": "a1"}]});
    client.call_on_key("relocate_object", &bucket, "key", relocation).expect_success();
    run_line(&cluster, &format!("admin split {bucket} key")).expect_success();
    client.call_on_key("update_metadata", &bucket, "key", json!({"set": {"a": "b"}})).expect_success();
    let record = client.get_object(&bucket, "key").expect_success();
    cluster.wait_until_replicated();
    cluster.kill_node(1);
    let version = client.delete_object(&bucket, "key", json!({})).expect_version();

    request["wait_ms"] = json!(30_000);
    let proxy_client = HttpClient::new(&proxy.http_address);
    let changes = Vec::from_iter((0..4).flat_map(|_| read_changes(&proxy_client, &mut request)));
    let types = Vec::from_iter(changes.iter().map(|change| get_string(&change["type"])));
    assert_eq!(types, ["put", "relocate", "update_metadata", "delete"]);
    assert_eq!((&changes[2]["record"], &changes[3]["version"]), (&record, &json!(version)));
    request["wait_ms"] = json!(300);
    assert!(read_changes(&client, &mut request).is_empty());
    let output = cluster.run_cli(&["--endpoint", &proxy.address, "changes", &bucket]).expect_success();
    assert_eq!(Vec::from_iter(output.lines().filter_map(|line| line.split_whitespace().nth(1))), types);
}

#[test]
fn report_gaps_and_refuse_bad_cursors() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, partition) = create_bucket(&client, 0);
    let call_read = |request: &Value| client.call_operation("read_changes", request.clone());
    let set_retention = |retention_s: u64| {
        client.call_operation("update_bucket", json!({"bucket": bucket, "change_retention_s": retention_s}))
    };
    let mut request = json!({"partition": partition});
    call_read(&request).expect_invalid_argument(&["change_retention_s"]);
    set_retention(1 << 40).expect_invalid_argument(&["change_retention_s"]);
    assert_eq!(set_retention(3600).expect_success()["change_retention_s"], 3600);
    call_read(&json!({"partition": partition, "start_time": "2020-01-01T00:00:00Z"}))
        .expect_error(410, "cursor_expired");
    read_changes(&client, &mut request);
    let truncated_cursor = &get_string(&request["cursor"])[4..];
    call_read(&json!({"partition": partition, "cursor": truncated_cursor}))
        .expect_invalid_argument(&["cursor is"]);
    let other_partition = create_bucket(&client, 3600).1;
    call_read(&json!({"partition": other_partition, "cursor": request["cursor"]}))
        .expect_invalid_argument(&["cursor is"]);
    for retention_s in [0, 1] {
        set_retention(retention_s).expect_success();
        call_read(&request).expect_error(410, "cursor_expired");
    }

    request["cursor"] = Value::Null;
    read_changes(&client, &mut request);
    client.put_object(&bucket, "key", json!({})).expect_version();
    let error = wait_until(|| match call_read(&request).check_success() {
        Ok(page) => {
            assert_eq!(get_array(&page["changes"]).len(), 1);
            Err("the change has not expired".to_owned())
        }
        Err(error) => Ok(error),
    });
    assert!(error.contains("cursor_expired"), "{error}");
}

#[tokio::test]
async fn read_changes_from_a_start_time_over_grpc() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, partition) = create_bucket(&client, 3600);
    let version = client.put_object(&bucket, "key", json!({})).expect_version();
    let request = ReadChangesRequest {
        partition: get_string(&partition),
        start_time: Some(Default::default()),
        wait_ms: Some(30_000),
        ..Default::default()
    };
    let page = MetadataClient::new(connect_channel(&cluster).await)
        .read_changes(request)
        .await
        .unwrap()
        .into_inner();
    let changes = Vec::from_iter(
        page.changes.into_iter().map(|change| (change.r#type, change.record.unwrap().version)),
    );
    assert_eq!(changes, [("put".to_owned(), version)]);
}

#[tokio::test]
async fn follow_later_changes_with_the_command_line_and_with_a_stream() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, partition) = create_bucket(&client, 3600);
    let mut command = cluster.build_client_command(PROGRAM);
    let mut follower =
        ChildGuard(command.args(["changes", &bucket, "--follow"]).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(follower.0.stdout.take().unwrap()).lines();
    let mut config = ClientConfig::new(vec![cluster.nodes[0].address.clone()]);
    config.options.timeout = TIMEOUT;
    let request = ReadChanges { partition: get_string(&partition), ..ReadChanges::default() };
    let mut changes = std::pin::pin!(Client::new(config).unwrap().follow_changes(request).into_stream());
    for key in ["first", "second"] {
        let version = client.put_object(&bucket, key, json!({})).expect_version();
        assert!(lines.next().unwrap().unwrap().ends_with(&format!("{version}  {bucket}  {key}")));
        let change = changes.next().await.unwrap().unwrap();
        assert_eq!((&change.key[..], change.version), (key, version));
        assert!(tokio::time::timeout(Duration::from_millis(1200), changes.next()).await.is_err());
    }
}

#[test]
fn return_the_changes_of_a_recreated_bucket_after_those_of_its_predecessor() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let (bucket, keys) =
        (generate_bucket_name(), Vec::from_iter((0..60).map(|index| format!("key-{index}"))));
    for stripe_count in [1, 16, 2] {
        let request = json!({"bucket": bucket, "stripe_count": stripe_count, "change_retention_s": 3600});
        client.call_operation("create_bucket", request).expect_success();
        for key in &keys {
            client.put_object(&bucket, key, json!({})).expect_version();
            client.delete_object(&bucket, key, json!({})).expect_version();
        }
        client.call_operation("delete_bucket", json!({"bucket": bucket})).expect_success();
    }
    let listing = client.call_operation("list_partitions", json!({"max_count": 1})).expect_success();
    for max_changes in [1, 16, 1000] {
        let mut request =
            json!({"partition": listing["partitions"][0], "max_changes": max_changes, "wait_ms": 30_000});
        let mut bucket_ids = Vec::new();
        while bucket_ids.len() < 6 * keys.len() {
            let changes = read_changes(&client, &mut request);
            assert!(!changes.is_empty(), "the page after {} changes is empty", bucket_ids.len());
            bucket_ids.extend(changes.iter().map(|change| change["bucket_id"].as_u64().unwrap()));
        }
        assert!(bucket_ids.is_sorted(), "max_changes is {max_changes}, and bucket_ids is {bucket_ids:?}");
    }
    assert_eq!(cluster.run_cli(&["changes"]).expect_success().lines().count(), 6 * keys.len());
}

#[tokio::test]
async fn reach_the_end_cursor_only_after_the_last_change() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, partition) = create_bucket(&client, 3600);
    for key in ["a", "b", "c"] {
        client.put_object(&bucket, key, json!({})).expect_version();
    }
    let mut config = ClientConfig::new(vec![cluster.nodes[0].address.clone()]);
    config.options.timeout = TIMEOUT;
    let client = Client::new(config).unwrap();
    // With 0, every page is empty, as behind the backlog of another bucket.
    for (max_changes, expected) in [(0, [false; 3]), (1, [false, false, true])] {
        let (partition, max_changes) = (get_string(&partition), Some(max_changes));
        let mut reader =
            client.follow_changes(ReadChanges { partition, max_changes, ..ReadChanges::default() });
        let end_cursor = reader.fetch_end_cursor().await.unwrap();
        for is_reached in expected {
            reader.fetch_page().await.unwrap();
            assert_eq!(reader.has_reached_cursor(&end_cursor), is_reached, "max_changes is {max_changes:?}");
        }
    }
}

#[test]
fn print_the_changes_of_every_bucket_of_a_name_in_order() {
    let cluster = get_shared_cluster();
    let (client, bucket) = (cluster.connect_http(0), generate_bucket_name());
    let run_command = |options: &str| {
        let output = run_line(&cluster, format!("changes {bucket} {options}").trim_end()).expect_success();
        let pages = Vec::from_iter(output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        let changes = pages.iter().flat_map(|page| get_array(&page["changes"]));
        let keys = String::from_iter(changes.map(|change| get_string(&change["key"])));
        (keys, get_string(&pages.last().unwrap()["cursor"]))
    };
    let (mut start_time, mut cursor) = (String::new(), String::new());
    for (key, change_retention_s) in [("a", 0), ("b", 3600), ("c", 3600), ("d", 3600)] {
        let request = json!({"bucket": bucket, "stripe_count": 2, "change_retention_s": change_retention_s});
        client.call_operation("create_bucket", request).expect_success();
        client.put_object(&bucket, key, json!({})).expect_version();
        if key == "a" {
            start_time = get_string(&client.get_object(&bucket, key).expect_success()["modified_at"]);
        } else if key == "b" {
            cursor = run_command("").1;
        }
        client.delete_object(&bucket, key, json!({})).expect_version();
        if key != "d" {
            client.call_operation("delete_bucket", json!({"bucket": bucket})).expect_success();
        }
    }
    let (keys, last_cursor) = run_command("");
    assert_eq!(keys, "bbccdd");
    assert_eq!(run_command(&format!("--start-time {start_time}")).0, "bbccdd");
    assert_eq!(run_command(&format!("--cursor {cursor}")).0, "bccdd");
    assert_eq!(run_command(&format!("--cursor {last_cursor}")).0, "");
}

/// Their reservations would exceed the largest share of a bucket.
#[tokio::test]
async fn read_partitions_beside_hundreds_of_idle_consumers() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let [idle_partition, partition] = [(); 2].map(|()| create_bucket(&client, 3600).1);
    let mut grpc_client = MetadataClient::new(connect_channel(&cluster).await);
    let request = ReadChangesRequest { partition: get_string(&idle_partition), ..Default::default() };
    let waiting_request = ReadChangesRequest { wait_ms: Some(60_000), ..request.clone() };
    let mut consumers = FuturesUnordered::from_iter((0..300).map(|_| {
        let (mut grpc_client, request) = (grpc_client.clone(), waiting_request.clone());
        async move { grpc_client.read_changes(request).await }
    }));
    let read_pages = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        for partition in [get_string(&partition), get_string(&idle_partition)] {
            let request = ReadChangesRequest { partition, timeout_ms: Some(40_000), ..request.clone() };
            grpc_client.read_changes(request).await.unwrap();
        }
    };
    tokio::select! {
        () = read_pages => {}
        result = consumers.next() => panic!("a consumer has stopped waiting: {result:?}"),
    }
}
