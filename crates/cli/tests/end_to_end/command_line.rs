//! The client commands, and the examples in the README.

use std::path::Path;

use serde_json::json;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::http::{generate_bucket_name, get_array, get_string};
use crate::process::{CommandOutput, PROGRAM, PortRange, build_command, run_command, wait_until};

/// Splits `line` at spaces.
fn run_line(cluster: &DevCluster, line: &str) -> CommandOutput {
    cluster.run_cli(&line.split(' ').chain(["--timeout", "60s"]).collect::<Vec<_>>())
}

#[test]
fn run_readme_examples() {
    let cluster = get_shared_cluster();
    let program_directory = Path::new(PROGRAM).parent().unwrap().to_str().unwrap();
    let blocks = include_str!("../../../../README.md").split("```sh\n").skip(1);
    let examples: Vec<&str> = blocks
        .map(|block| block.split("```").next().unwrap())
        .filter(|block| block.contains("cat.jpg"))
        .collect();
    assert_eq!(examples.len(), 2);
    for example in examples {
        let script = example
            .replace("$PWD/target/release", program_directory)
            .replace("127.0.0.1:7401", &cluster.nodes[0].http_address)
            .replace("zonemeta ", "zonemeta --timeout 60s ")
            .replace("-d '{", r#"-d '{"timeout_ms": 60000, "#)
            .replace("-d \"{", r#"-d "{\"timeout_ms\": 60000, "#);
        let mut command = cluster.build_client_command("bash");
        let output = run_command(command.args(["-e", "-o", "pipefail", "-c", &script])).expect_success();
        assert!(!output.contains("error") && !output.contains("not_committed"), "{output}");
        assert!(output.contains("committed") && output.matches("52133").count() == 2, "{output}");
    }
}

#[test]
fn print_json_of_http_api() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = generate_bucket_name();
    let run_json = |line: &str| run_line(&cluster, &format!("{line} --json")).expect_json();
    assert_eq!(run_json(&format!("bucket create {bucket} --stripe-count 2")), json!({}));
    let buckets = run_json("bucket list");
    assert!(
        get_array(&buckets["buckets"])
            .iter()
            .any(|entry| entry["name"] == bucket && entry["stripe_count"] == 2)
    );

    let written =
        run_json(&format!("put {bucket} key --size 7 --checksum 0A --location 4:a1:0:7 --metadata a=b=c"));
    let record = run_json(&format!("get {bucket} key"));
    assert_eq!(record, client.get_object(&bucket, "key").expect_success());
    assert_eq!(record["version"], written["version"]);
    assert_eq!(record["locations"], json!([{ "volume_id": 4, "blob_id": "a1", "offset": 0, "length": 7 }]));
    assert_eq!(record["metadata"], json!({ "a": "b=c" }));
    let request_id = &written["request_id"];
    assert_eq!(run_json(&format!("outcome {}", get_string(request_id))), client.get_outcome(request_id));
    let location = client.call_on_key("locate_key", &bucket, "key", json!({})).expect_success();
    assert_eq!(run_json(&format!("locate {bucket} key")), location);
    let page = client.call_operation("list_objects", json!({ "bucket": bucket })).expect_success();
    assert_eq!(run_json(&format!("list {bucket}")), page);

    assert!(run_json(&format!("delete {bucket} key"))["version"].as_u64() > written["version"].as_u64());
    assert_eq!(run_json(&format!("list {bucket}")), json!({ "objects": [], "common_prefixes": [] }));
    let failure = run_line(&cluster, &format!("get {bucket} key --json"));
    assert_eq!(serde_json::from_str(&failure.stderr).ok(), Some(client.get_object(&bucket, "key").body));
    assert_eq!(run_json(&format!("bucket delete {bucket}")), json!({}));
}

#[test]
fn exit_with_code_of_error_class() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let put = format!("put {bucket} key --size 1 --checksum 00");
    run_line(&cluster, &put).expect_success();
    for (line, exit_code, message_part) in [
        ("bucket create Photos".to_owned(), 2, "Photos"),
        (format!("{put} --location 4"), 2, "--location"),
        (format!("{put} --metadata a=1 --metadata a=2"), 2, "--metadata"),
        ("outcome 42".to_owned(), 2, "UUIDv7"),
        ("admin verify --shard 9999".to_owned(), 2, "9999"),
        (format!("get {bucket} absent"), 3, "no_such_key"),
        ("list absent-bucket".to_owned(), 3, "no_such_bucket"),
        (format!("{put} --if-absent"), 4, "precondition_failed"),
        (format!("delete {bucket} key --if-version 0"), 4, "precondition_failed"),
        (format!("bucket delete {bucket}"), 4, "bucket_not_empty"),
    ] {
        run_line(&cluster, &line).expect_failure(exit_code, message_part);
    }
}

#[test]
fn paginate_listing() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let keys: Vec<String> = (0..1200).map(|index| format!("{}/{index:04}", index / 400)).collect();
    std::thread::scope(|scope| {
        for keys in keys.chunks(30) {
            let (client, bucket) = (cluster.connect_http(0), &bucket);
            scope.spawn(move || {
                keys.iter().for_each(|key| drop(client.put_object(bucket, key, json!({})).expect_success()))
            });
        }
    });
    let list_last_column = |flags: &str| -> Vec<String> {
        let output = run_line(&cluster, &format!("list {bucket}{flags}")).expect_success();
        output.lines().map(|line| line.rsplit(' ').next().unwrap().to_owned()).collect()
    };
    assert_eq!(list_last_column(""), keys);
    assert_eq!(list_last_column(" --delimiter /"), ["0/", "1/", "2/"]);
    assert_eq!(list_last_column(" --prefix 1/ --start-after 1/0797"), ["1/0798", "1/0799"]);

    let listing = run_line(&cluster, &format!("list {bucket} --max-keys 1100 --json")).expect_json();
    let listed_keys: Vec<String> =
        get_array(&listing["objects"]).iter().map(|object| get_string(&object["key"])).collect();
    assert_eq!(listed_keys, keys[..1100]);
    let token = get_string(&listing["next_continuation_token"]);
    assert_eq!(list_last_column(&format!(" --continuation-token {token}")), keys[1100..]);
}

#[test]
fn escape_control_characters() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let key = "a\u{1b}[2J\r\u{9b}/b";
    let metadata = format!("{key}={key}");
    for arguments in [
        &["get", &bucket, key][..],
        &["put", &bucket, key, "--size", "1", "--checksum", "00", "--metadata", &metadata],
        &["get", &bucket, key],
        &["list", &bucket],
        &["list", &bucket, "--delimiter", "/"],
    ] {
        let output = cluster.run_cli(&[arguments, &["--timeout", "60s"]].concat());
        let text = output.stdout + &output.stderr;
        assert!(text.contains(r"a\u{1b}[2J\r\u{9b}/"), "{arguments:?}: {text:?}");
        assert!(text.chars().all(|character| character == '\n' || !character.is_control()), "{text:?}");
    }
}

#[test]
fn exit_silently_on_closed_pipe() {
    let cluster = get_shared_cluster();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = run_command(cluster.build_client_command(PROGRAM).arg("status").stdout(writer));
    assert_eq!((output.exit_code, &*output.stderr), (Some(141), ""));
}

#[test]
fn suggest_dev_when_no_node_is_reachable() {
    let ports = PortRange::reserve();
    let endpoint = format!("127.0.0.1:{}", ports.base_port);
    let output = run_command(build_command(PROGRAM).args(["status", "--endpoint", &endpoint]));
    output.expect_failure(5, &endpoint);
    output.expect_failure(5, "zonemeta dev");
}

#[test]
fn print_status_and_verify_replicas() {
    let cluster = get_shared_cluster();
    wait_until(|| {
        let status = run_line(&cluster, "status --shards").expect_success();
        assert!(status.contains("0 (controller)"), "{status}");
        if status.contains("3 of 3 nodes are live") { Ok(()) } else { Err(status) }
    });
    assert_eq!(run_line(&cluster, "admin verify").expect_success(), "49 of 49 shards are consistent\n");

    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    client.put_object(&bucket, "key", json!({})).expect_success();
    let shard_id = &client.call_on_key("locate_key", &bucket, "key", json!({})).expect_success()["shard_id"];
    let report = run_line(&cluster, &format!("admin verify --shard {shard_id} --json")).expect_json();
    let [shard] = get_array(&report["shards"]) else { panic!("expected one shard: {report}") };
    assert!(shard["shard_id"] == *shard_id && shard["result"] == "consistent", "{shard}");
    let replicas = get_array(&shard["replicas"]);
    assert!(
        replicas.len() == 3 && replicas.iter().all(|replica| replica["row_count"].as_u64() > Some(0)),
        "{shard}"
    );
}
