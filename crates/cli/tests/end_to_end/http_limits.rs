//! Limits, malformed requests and the origin checks of the HTTP API.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::cluster::get_shared_cluster;
use crate::http::{generate_bucket_name, get_array};

const MAX_INTEGER: u64 = (1 << 53) - 1;
const MAX_BODY_BYTES: usize = 4 << 20;

fn build_locations(location_count: usize, blob_id_bytes: usize) -> Value {
    let location = json!({
        "volume_id": MAX_INTEGER, "blob_id": "ab".repeat(blob_id_bytes), "offset": MAX_INTEGER, "length": MAX_INTEGER,
    });
    vec![location; location_count].into()
}

#[test]
fn store_record_at_every_limit() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = format!("{:a<63}", generate_bucket_name());
    client
        .call_operation("create_bucket", json!({ "bucket": bucket, "stripe_count": 1024 }))
        .expect_success();
    let key = "é".repeat(512);
    let content = json!({
        "size": MAX_INTEGER,
        "checksum": "cd".repeat(64),
        "locations": build_locations(10_000, 64),
        "metadata": { "name": "v".repeat(8192 - 4) },
    });
    // The second put supersedes the first, which makes the largest log entry.
    for _ in 0..2 {
        client.put_object(&bucket, &key, content.clone()).expect_success();
    }
    let record = cluster.connect_http(1).get_object(&bucket, &key).expect_success();
    for (field, expected) in content.as_object().unwrap() {
        assert!(record[field] == *expected, "{field} differs");
    }
    assert_eq!(client.list_all(&bucket, json!({ "prefix": key })).0, [key]);
}

#[test]
fn name_invalid_put_parameter() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let cases: [(Value, &[&str]); 17] = [
        (json!({ "key": "" }), &["key", "1024"]),
        (json!({ "key": "é".repeat(513) }), &["key", "1026", "1024"]),
        (json!({ "size": MAX_INTEGER + 1 }), &["size", "9007199254740992", "9007199254740991"]),
        (json!({ "size": -1 }), &["size", "-1"]),
        (json!({ "size": 1.5 }), &["size", "1.5"]),
        (json!({ "size": "1" }), &["size", "string"]),
        (json!({ "checksum": "xyz0" }), &["checksum", "hexadecimal"]),
        (json!({ "checksum": "00".repeat(65) }), &["checksum", "65", "64"]),
        (json!({ "locations": build_locations(1, 65) }), &["blob_id", "65", "64"]),
        (json!({ "locations": build_locations(10_001, 1) }), &["locations", "10001", "10000"]),
        (json!({ "locations": [{ "volume_id": 1, "blob_id": "00", "disk": 1 }] }), &["locations[0]", "disk"]),
        (json!({ "metadata": { "name": "v".repeat(8189) } }), &["metadata", "8193", "8192"]),
        (json!({ "metadata": { "width": 640 } }), &["metadata.width", "640"]),
        (json!({ "if_version": 1, "if_absent": true }), &["if_version", "if_absent"]),
        (json!({ "if_version": MAX_INTEGER + 1 }), &["if_version", "9007199254740991"]),
        (json!({ "request_id": "42" }), &["request_id", "42", "UUIDv7"]),
        (json!({ "if_match": 1 }), &["if_match", "unknown field"]),
    ];
    for (fields, message_parts) in cases {
        client.put_object(&bucket, "key", fields).expect_invalid_argument(message_parts);
    }
    assert!(client.list_all(&bucket, json!({})).0.is_empty());
}

#[test]
fn name_invalid_parameter_of_other_operations() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let cases: [(&str, Value, &[&str]); 12] = [
        ("create_bucket", json!({}), &["missing field", "bucket"]),
        ("create_bucket", json!({ "bucket": "new", "stripe_count": 0 }), &["stripe_count", "1024"]),
        (
            "create_bucket",
            json!({ "bucket": "new", "stripe_count": 65537 }),
            &["stripe_count", "65537", "1024"],
        ),
        ("create_bucket", json!({ "bucket": "new", "version_floor": 1_u64 << 53 }), &["version_floor"]),
        (
            "get_object",
            json!({ "bucket": bucket, "key": "key", "version": 1_u64 << 53 }),
            &["version is 9007199254740992"],
        ),
        (
            "delete_object",
            json!({ "bucket": bucket, "key": "key", "version": 1_u64 << 53 }),
            &["version is 9007199254740992"],
        ),
        ("list_objects", json!({ "bucket": bucket, "max_keys": 1001 }), &["max_keys", "1001", "1000"]),
        ("list_objects", json!({ "bucket": bucket, "continuation_token": "?" }), &["continuation_token"]),
        ("list_buckets", json!({ "bucket": bucket }), &["unknown field", "bucket"]),
        ("get_status", json!({ "timeout_ms": 0 }), &["timeout_ms", "600000"]),
        ("get_status", json!({ "timeout_ms": u64::MAX }), &["timeout_ms", "600000"]),
        ("copy_object", json!({}), &["operation", "copy_object", "put_object"]),
    ];
    for (operation, request, message_parts) in cases {
        client.call_operation(operation, request).expect_invalid_argument(message_parts);
    }
    for name in ["ab", &"a".repeat(64), "Photos", "my_bucket", "-photos", "a..b", "192.0.2.1"] {
        client
            .call_operation("create_bucket", json!({ "bucket": name }))
            .expect_invalid_argument(&["bucket"]);
    }
}

#[test]
fn answer_malformed_requests_with_json_errors() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let deep_nesting = format!(r#"{{"bucket": {}"#, "[".repeat(100_000));
    let bodies: [&[u8]; 5] =
        [b"{", b"[]", b"bucket=photos", b"{\"bucket\": \"\xff\"}", deep_nesting.as_bytes()];
    for body in bodies {
        client.post_bytes("list_objects", body).expect_error(400, "invalid_argument");
    }
    let response = client.send_request("GET", "/v1/get_status", &[], b"").unwrap();
    response.expect_error(405, "invalid_argument");
    assert_eq!(response.headers["allow"], "POST");
    client.send_request("POST", "/v2/get_status", &[], b"").unwrap().expect_error(404, "invalid_argument");
}

#[test]
fn limit_body_size() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let post_padded_body = |size_bytes: usize| {
        let mut body = b"{}".to_vec();
        body.resize(size_bytes, b' ');
        client.post_bytes("list_buckets", &body)
    };
    post_padded_body(MAX_BODY_BYTES + 1).expect_error(413, "invalid_argument");
    post_padded_body(4 * MAX_BODY_BYTES).expect_error(413, "invalid_argument");
    assert!(post_padded_body(MAX_BODY_BYTES).expect_success()["buckets"].is_array());
}

#[test]
fn serve_large_request_while_other_uploads_stall() {
    let cluster = get_shared_cluster();
    let header = format!(
        "POST /v1/put_object HTTP/1.1\r\nHost: localhost\r\nContent-Length: {MAX_BODY_BYTES}\r\n\r\n"
    );
    let start_upload = |_| {
        let mut stream = TcpStream::connect(&cluster.nodes[2].http_address).unwrap();
        stream.write_all(header.as_bytes()).unwrap();
        stream
    };
    let _stalled_uploads: Vec<TcpStream> = (0..32).map(start_upload).collect();
    let client = cluster.connect_http(2);
    let bucket = client.create_bucket();
    client.put_object(&bucket, "key", json!({ "locations": build_locations(1000, 64) })).expect_success();
    assert_eq!(get_array(&client.get_object(&bucket, "key").expect_success()["locations"]).len(), 1000);
}

#[test]
fn refuse_requests_of_foreign_web_pages() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let body = json!({ "bucket": generate_bucket_name() }).to_string();
    let create_bucket = |headers: &[(&str, &str)]| {
        client.send_request("POST", "/v1/create_bucket", headers, body.as_bytes()).unwrap()
    };
    create_bucket(&[("origin", "https://page.example")]).expect_error(403, "permission_denied");
    create_bucket(&[("origin", "null")]).expect_error(403, "permission_denied");
    create_bucket(&[("origin", "http://page.example"), ("host", "page.example")])
        .expect_error(403, "permission_denied");
    // This succeeds only if none of the refused requests created the bucket.
    create_bucket(&[("origin", &format!("http://{}", cluster.nodes[0].http_address))]).expect_success();
}
