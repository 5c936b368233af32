//! Records, conditions, listings and request IDs over HTTP.

use serde_json::{Value, json};
use zonemeta_protocol::{Timestamp, build_uuid};

use crate::cluster::get_shared_cluster;
use crate::http::get_string;

const HOUR_MS: i64 = 3_600_000;

/// Returns a request ID whose timestamp is `offset_ms` after the current time.
pub fn build_request_id(bucket: &str, key: &str, offset_ms: i64) -> Value {
    let uuid = build_uuid((jiff::Timestamp::now().as_millisecond() + offset_ms) as u64, rand::random());
    format!("{uuid}:{bucket}/{key}").into()
}

#[test]
fn read_written_record_from_every_node() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let content = json!({
        "size": 52133,
        "checksum": "9f86d0",
        "locations": [
            { "volume_id": 4, "blob_id": "a1b2", "offset": 0, "length": 52133 },
            { "volume_id": 5, "blob_id": "c3" },
        ],
        "metadata": { "content-type": "image/jpeg" },
    });
    let written = client.put_object(&bucket, "u1/cat.jpg", content.clone()).expect_success();
    assert!(get_string(&written["request_id"]).ends_with(&format!(":{bucket}/u1/cat.jpg")));

    for index in 0..cluster.nodes.len() {
        let client = cluster.connect_http(index);
        let record = client.get_object(&bucket, "u1/cat.jpg").expect_success();
        let mut expected = content.clone();
        expected["key"] = "u1/cat.jpg".into();
        expected["version"] = written["version"].clone();
        expected["revision"] = record["revision"].as_u64().unwrap().into();
        expected["modified_at"] = record["modified_at"].clone();
        assert_eq!(record, expected);

        let modified_at: Timestamp = serde_json::from_value(record["modified_at"].clone()).unwrap();
        assert!((jiff::Timestamp::now().as_millisecond() - modified_at.0 as i64).abs() < HOUR_MS);
        let expected =
            json!({ "outcome": "committed", "version": record["version"], "revision": record["revision"] });
        assert_eq!(client.get_outcome(&written["request_id"]), expected);

        let page = client.call_operation("list_objects", json!({ "bucket": bucket })).expect_success();
        for field in ["key", "version", "size", "checksum", "modified_at"] {
            assert_eq!(page["objects"][0][field], record[field], "{field}");
        }
    }
}

#[test]
fn increase_version_across_overwrite_delete_and_recreation() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(1);
    let bucket = client.create_bucket();
    let mut versions = vec![client.delete_object(&bucket, "key", json!({})).expect_version()];
    for _ in 0..2 {
        versions.push(client.put_object(&bucket, "key", json!({})).expect_version());
        versions.push(client.put_object(&bucket, "key", json!({})).expect_version());
        versions.push(client.delete_object(&bucket, "key", json!({})).expect_version());
        client.get_object(&bucket, "key").expect_error(404, "no_such_key");
    }
    assert!(versions.is_sorted_by(|earlier, later| earlier < later), "{versions:?}");
}

#[test]
fn enforce_write_conditions() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(2);
    let bucket = client.create_bucket();
    let expect_failed_condition = |version: u64| {
        client
            .put_object(&bucket, "key", json!({ "if_version": version }))
            .expect_error(412, "precondition_failed");
        client
            .delete_object(&bucket, "key", json!({ "if_version": version }))
            .expect_error(412, "precondition_failed");
    };
    expect_failed_condition(0);
    let first_version = client.put_object(&bucket, "key", json!({ "if_absent": true })).expect_version();
    client.put_object(&bucket, "key", json!({ "if_absent": true })).expect_error(412, "precondition_failed");
    let second_version =
        client.put_object(&bucket, "key", json!({ "if_version": first_version })).expect_version();
    expect_failed_condition(first_version);
    assert_eq!(client.get_object(&bucket, "key").expect_version(), second_version);
    let delete_version =
        client.delete_object(&bucket, "key", json!({ "if_version": second_version })).expect_version();
    expect_failed_condition(delete_version);
    client.put_object(&bucket, "key", json!({ "if_absent": true })).expect_success();
}

#[test]
fn commit_one_of_concurrent_conditional_puts() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let put_if_absent = |index: usize| {
        cluster
            .connect_http(index % 3)
            .put_object(&bucket, "key", json!({ "if_absent": true, "size": index }))
            .status
    };
    let statuses: Vec<u16> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..12).map(|index| scope.spawn(move || put_if_absent(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(statuses.iter().filter(|&&status| status == 412).count(), 11, "{statuses:?}");
    let committed_index = statuses.iter().position(|&status| status == 200).unwrap();
    assert_eq!(cluster.connect_http(0).get_object(&bucket, "key").expect_success()["size"], committed_index);
}

#[test]
fn list_in_byte_order_at_every_page_size() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let keys =
        ["\0", " ", "A", "a", "a--b--c", "a/", "a/1", "a/2/x", "b/1", "e\u{301}", "é", "\u{ffff}", "😀"];
    for key in keys.iter().rev().chain(&["deleted/key"]) {
        client.put_object(&bucket, key, json!({})).expect_success();
    }
    client.delete_object(&bucket, "deleted/key", json!({})).expect_success();

    let cases: [(Value, &[&str], &[&str]); 6] = [
        (json!({}), &keys, &[]),
        (json!({ "start_after": "b/1" }), &keys[9..], &[]),
        (json!({ "prefix": "a/", "delimiter": "/" }), &["a/", "a/1"], &["a/2/"]),
        (json!({ "prefix": "a-", "delimiter": "--" }), &[], &["a--b--"]),
        (json!({ "start_after": "a--b--c", "delimiter": "/" }), &keys[9..], &["a/", "b/"]),
        (json!({ "prefix": "missing" }), &[], &[]),
    ];
    for (mut request, expected_keys, expected_prefixes) in cases {
        for max_keys in [1, 2, 1000] {
            request["max_keys"] = max_keys.into();
            let (keys, prefixes) = client.list_all(&bucket, request.clone());
            assert_eq!(keys, expected_keys, "{request}");
            assert_eq!(prefixes, expected_prefixes, "{request}");
        }
    }
    let page = client.call_operation("list_objects", json!({ "bucket": bucket, "max_keys": 0 }));
    assert_eq!(page.expect_success(), json!({ "objects": [], "common_prefixes": [] }));
}

#[test]
fn apply_repeated_request_id_once() {
    let cluster = get_shared_cluster();
    let (client, other_client) = (cluster.connect_http(0), cluster.connect_http(1));
    let bucket = client.create_bucket();
    let put = json!({ "request_id": build_request_id(&bucket, "key", 0) });
    let delete = json!({ "request_id": build_request_id(&bucket, "key", 0) });

    let put_result = client.put_object(&bucket, "key", put.clone()).expect_success();
    assert_eq!(put_result["request_id"], put["request_id"]);
    assert_eq!(other_client.put_object(&bucket, "key", put.clone()).expect_success(), put_result);
    let delete_result = client.delete_object(&bucket, "key", delete.clone()).expect_success();
    let latest_version = client.put_object(&bucket, "key", json!({})).expect_version();

    assert_eq!(other_client.put_object(&bucket, "key", put.clone()).expect_success(), put_result);
    assert_eq!(other_client.delete_object(&bucket, "key", delete.clone()).expect_success(), delete_result);
    assert_eq!(client.get_outcome(&delete["request_id"])["version"], delete_result["version"]);
    let changed_put = json!({ "request_id": put["request_id"], "size": 2 });
    client.put_object(&bucket, "key", changed_put).expect_invalid_argument(&["request"]);
    client.delete_object(&bucket, "key", put.clone()).expect_invalid_argument(&["request"]);
    client.put_object(&bucket, "other", put).expect_invalid_argument(&["request_id", "other"]);
    assert_eq!(client.get_object(&bucket, "key").expect_version(), latest_version);
}

#[test]
fn abort_write_after_outcome_lookup() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let request_id = build_request_id(&bucket, "key", 0);
    for _ in 0..2 {
        assert_eq!(client.get_outcome(&request_id), json!({ "outcome": "not_committed" }));
        client
            .put_object(&bucket, "key", json!({ "request_id": request_id }))
            .expect_error(409, "request_aborted");
    }
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
}

#[test]
fn repeat_failed_condition_after_it_becomes_true() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let put = json!({ "request_id": build_request_id(&bucket, "key", 0), "if_absent": true });
    client.put_object(&bucket, "key", json!({})).expect_success();
    client.put_object(&bucket, "key", put.clone()).expect_error(412, "precondition_failed");
    client.delete_object(&bucket, "key", json!({})).expect_success();
    assert_eq!(client.get_outcome(&put["request_id"]), json!({ "outcome": "not_committed" }));
    client.put_object(&bucket, "key", put).expect_error(412, "precondition_failed");
}

#[test]
fn reject_request_ids_outside_retention_period() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let old_id = build_request_id(&bucket, "key", -24 * HOUR_MS);
    assert_eq!(client.get_outcome(&old_id), json!({ "outcome": "expired" }));
    client.put_object(&bucket, "key", json!({ "request_id": old_id })).expect_error(409, "request_expired");
    let future_id = build_request_id(&bucket, "key", HOUR_MS);
    client
        .put_object(&bucket, "key", json!({ "request_id": future_id }))
        .expect_invalid_argument(&["request"]);
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
    let retained_id = build_request_id(&bucket, "key", -HOUR_MS / 2);
    client.put_object(&bucket, "key", json!({ "request_id": retained_id })).expect_success();
}
