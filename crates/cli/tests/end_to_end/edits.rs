//! Edits and purges that race with relocations and restores, on each interface.

use serde_json::{Value, json};

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::object_model::{build_locations, collect_garbage, create_versioned_bucket};
use crate::process::CommandOutput;
use crate::proxy::Proxy;

fn run_line(cluster: &DevCluster, line: &str) -> CommandOutput {
    cluster.run_cli(&Vec::from_iter(line.split(' ').chain(["--json", "--timeout", "60s"])))
}

#[test]
fn refuse_an_edit_that_would_undo_a_relocation() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let put_locations = |volume_id, name: &str, value: &Value| {
        client.put_object(&bucket, "key", json!({ "locations": build_locations(volume_id), name: value }))
    };
    let version = json!(put_locations(4, "if_absent", &json!(true)).expect_version());
    let request = json!({ "if_revision": version, "locations": build_locations(9) });
    let relocated = client.call_on_key("relocate_object", &bucket, "key", request).expect_success();
    for expected_garbage in [vec![4], vec![]] {
        put_locations(4, "if_version", &version).expect_error(412, "precondition_failed");
        assert_eq!(collect_garbage(&client, &bucket), expected_garbage);
    }
    put_locations(9, "if_revision", &version).expect_error(412, "precondition_failed");
    client
        .delete_object(&bucket, "key", json!({ "if_revision": version }))
        .expect_error(412, "precondition_failed");
    let version = put_locations(9, "if_revision", &relocated["revision"]).expect_version();
    assert_eq!(collect_garbage(&client, &bucket), [0; 0]);
    client
        .put_object(&bucket, "key", json!({ "if_revision": version, "if_absent": true }))
        .expect_error(400, "invalid_argument");
    client
        .delete_object(&bucket, "key", json!({ "if_version": version, "if_revision": version }))
        .expect_success();
}

#[test]
fn purge_a_version_only_while_its_delete_marker_is_the_latest() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(1);
    let bucket = create_versioned_bucket(&client);
    let version =
        client.put_object(&bucket, "key", json!({ "locations": build_locations(1) })).expect_version();
    let marker = client.delete_object(&bucket, "key", json!({})).expect_version();
    client.delete_object(&bucket, "key", json!({ "version": marker })).expect_success();
    let purge = json!({ "bucket": bucket, "key": "key", "version": version, "if_latest_version": marker });
    let batch =
        client.call_operation("batch_delete_objects", json!({ "requests": [purge] })).expect_success();
    assert_eq!(batch["results"][0]["error"]["code"], "precondition_failed");
    assert_eq!(client.get_object(&bucket, "key").expect_version(), version);

    let new_marker = client.delete_object(&bucket, "key", json!({})).expect_version();
    client.call_operation("delete_object", purge).expect_error(412, "precondition_failed");
    for version in [version, new_marker] {
        run_line(
            &cluster,
            &format!("delete {bucket} key --version {version} --if-latest-version {new_marker}"),
        )
        .expect_success();
    }
    assert_eq!(collect_garbage(&client, &bucket), [1]);
    client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_success();
}

#[test]
fn update_metadata_through_a_proxy_and_in_a_batch() {
    let cluster = get_shared_cluster();
    let (proxy, client) = (Proxy::start(&cluster), cluster.connect_http(2));
    let bucket = create_versioned_bucket(&client);
    let version =
        client.put_object(&bucket, "key", json!({ "metadata": { "a": "1", "b": "2" } })).expect_version();
    let mut expected = client.get_object(&bucket, "key").expect_success();
    let arguments = format!("{bucket} key --if-revision {version} --endpoint {}", proxy.address);
    let updated =
        run_line(&cluster, &format!("update-metadata {arguments} --set c=3 --remove a")).expect_json();
    assert_eq!(updated["version"], version);
    assert_eq!(client.get_outcome(&updated["request_id"])["revision"], updated["revision"]);
    for command in ["update-metadata", "delete", "put --size 0 --checksum 00"] {
        let output = run_line(&cluster, &format!("{command} {arguments}"));
        assert!((output.stdout + &output.stderr).contains("precondition_failed"), "{command}");
    }

    let requests = [("key", "4".to_owned()), ("absent", String::new()), ("key", "x".repeat(8191))]
        .map(|(key, value)| json!({ "bucket": bucket, "key": key, "set": { "d": value } }));
    let batch =
        client.call_operation("batch_update_metadata", json!({ "requests": requests })).expect_success();
    assert_eq!(batch["results"][1]["error"]["code"], "no_such_key");
    assert_eq!(batch["results"][2]["error"]["code"], "invalid_argument");
    expected["revision"] = batch["results"][0]["revision"].clone();
    expected["metadata"] = json!({ "b": "2", "c": "3", "d": "4" });
    assert_eq!(client.get_object(&bucket, "key").expect_success(), expected);
}
