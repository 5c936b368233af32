//! `get_usage` and quotas.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use serde_json::{Value, json};
use zonemeta_http::proto::GetUsageRequest;
use zonemeta_http::proto::metadata_client::MetadataClient;

use crate::backup::run_line;
use crate::cluster::{DevCluster, get_shared_cluster};
use crate::grpc::connect_channel;
use crate::http::{HttpClient, generate_bucket_name, get_array, merge_fields};
use crate::process::wait_until;
use crate::proxy::Proxy;

/// Stops the writers, also after a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn create_bucket(client: &HttpClient, fields: Value) -> String {
    let bucket = generate_bucket_name();
    client.call_operation("create_bucket", merge_fields(json!({"bucket": bucket}), fields)).expect_success();
    bucket
}

/// Compares `get_usage` with `scan_objects`, and returns it.
pub fn check_usage(client: &HttpClient, bucket: &str, prefix: &str) -> Value {
    let mut expected = json!({"object_count": 0, "object_bytes": 0, "noncurrent_count": 0, "noncurrent_bytes": 0,
        "delete_marker_count": 0, "upload_bytes": 0});
    let listing = client.call_operation("list_partitions", json!({"bucket": bucket, "max_count": 1}));
    let mut request = json!({"partition": listing.expect_success()["partitions"][0]});
    loop {
        let page = client.call_operation("scan_objects", request.clone()).expect_success();
        for entry in get_array(&page["entries"])
            .iter()
            .filter(|entry| entry["key"].as_str().unwrap().starts_with(prefix))
        {
            let size = entry["size"].as_u64().unwrap_or(0);
            let terms: &[_] = match entry {
                _ if entry["upload_id"].is_u64() => &[("upload_bytes", size)],
                _ if entry["is_delete_marker"] == true => &[("delete_marker_count", 1)],
                _ if entry["is_latest"] == true => &[("object_count", 1), ("object_bytes", size)],
                _ => &[("noncurrent_count", 1), ("noncurrent_bytes", size)],
            };
            terms
                .iter()
                .for_each(|(name, term)| expected[name] = json!(expected[name].as_u64().unwrap() + term));
        }
        request["continuation_token"] = page["next_continuation_token"].clone();
        if request["continuation_token"].is_null() {
            break;
        }
    }
    let usage =
        client.call_operation("get_usage", json!({"bucket": bucket, "prefix": prefix})).expect_success();
    assert_eq!(usage, expected, "bucket is {bucket} and prefix is {prefix:?}");
    usage
}

/// Waits until puts of new keys get `quota_exceeded`, or until they succeed.
fn wait_for_verdict(client: &HttpClient, bucket: &str, is_exceeded: bool) {
    for key in (0..20).map(|index| format!("{index}/probe")) {
        wait_until(|| {
            // Its condition fails after the quota is checked, so it changes nothing.
            let response =
                client.put_object(bucket, &key, json!({"size": 1, "if_version": 1})).check_success();
            let expected_code = if is_exceeded { "quota_exceeded" } else { "precondition_failed" };
            response
                .as_ref()
                .is_err_and(|error| error.contains(expected_code))
                .then_some(())
                .ok_or(format!("{response:?}"))
        });
    }
}

#[test]
fn keep_usage_and_quota_across_splits_failovers_and_a_recovery() {
    let mut cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let bucket = create_bucket(&client, json!({"stripe_count": 2, "versioning": true}));
    let upload = client.call_on_key("create_upload", &bucket, "5/upload", json!({})).expect_success();
    let part = json!({"upload_id": upload["upload_id"], "part_number": 1, "size": 77, "checksum": "00", "locations": []});
    client.call_on_key("put_part", &bucket, "5/upload", part).expect_success();
    let (is_stopped, write_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::Relaxed) {
                    let index = write_count.fetch_add(1, Ordering::Relaxed);
                    let key = format!("{}/{}", index % 10, index % 37);
                    let version = client.put_object(&bucket, &key, json!({"size": index})).expect_version();
                    if let Some(fields) = [json!({}), json!({"version": version})].get(index % 7) {
                        client.delete_object(&bucket, &key, fields.clone()).expect_success();
                    }
                }
            });
        }
        let _guard = StopGuard(&is_stopped);
        for (step, node_index) in [1, 2, 1].into_iter().enumerate() {
            for key in [format!("{}/1", 2 + 3 * step), format!("{}/2", 1 + 3 * step)] {
                wait_until(|| client.call_on_key("split_shard", &bucket, &key, json!({})).check_success());
            }
            cluster.kill_node(node_index);
            let target_count = write_count.load(Ordering::Relaxed) + 200;
            wait_until(|| {
                (write_count.load(Ordering::Relaxed) > target_count)
                    .then_some(())
                    .ok_or("few writes".to_owned())
            });
            cluster.restart_node(node_index);
            cluster.wait_until_replicated();
        }
    });
    let proxy = Proxy::start(&cluster);
    let usage = check_usage(&HttpClient::new(&proxy.http_address), &bucket, "");
    assert!(usage.as_object().unwrap().values().all(|value| value != 0), "{usage}");
    assert_eq!(check_usage(&client, &bucket, "5/")["upload_bytes"], 77);
    assert_eq!(run_line(&cluster, &format!("bucket usage {bucket}")).expect_json(), usage);

    let max_objects =
        usage["object_count"].as_u64().unwrap() + usage["noncurrent_count"].as_u64().unwrap() + 1;
    client
        .call_operation("update_bucket", json!({"bucket": bucket, "quota": {"max_objects": max_objects}}))
        .expect_success();
    let version = client.put_object(&bucket, "last", json!({})).expect_version();
    wait_for_verdict(&client, &bucket, true);
    client.call_on_key("split_shard", &bucket, "9/9", json!({})).expect_success();
    cluster.kill_node(1);
    HttpClient::new(&proxy.http_address)
        .put_object(&bucket, "9/9", json!({}))
        .expect_error(409, "quota_exceeded");
    client.delete_object(&bucket, "0/0", json!({})).expect_success();
    client.delete_object(&bucket, "last", json!({"version": version})).expect_success();
    wait_for_verdict(&client, &bucket, false);

    cluster.restart_node(1);
    cluster.wait_until_replicated();
    crate::recovery::wipe_two_zones(&mut cluster);
    crate::recovery::recover_every_shard(&cluster);
    cluster.wait_until_replicated();
    client.put_object(&bucket, "last", json!({})).expect_success();
    // A verdict proves that the counters are complete again.
    wait_for_verdict(&client, &bucket, true);
    check_usage(&client, &bucket, "");
}

#[test]
fn refuse_only_the_writes_that_add_to_a_reached_quota() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = create_bucket(&client, json!({"quota": {"max_bytes": 100}}));
    let upload_id =
        client.call_on_key("create_upload", &bucket, "upload", json!({})).expect_success()["upload_id"]
            .clone();
    let put_part = |size: u64| {
        let part = json!({"upload_id": upload_id, "part_number": 1, "size": size, "checksum": "00", "locations": []});
        client.call_on_key("put_part", &bucket, "upload", part)
    };
    put_part(40).expect_success();
    let written = client.put_object(&bucket, "key", json!({"size": 60})).expect_success();
    wait_for_verdict(&client, &bucket, true);
    put_part(41).expect_error(409, "quota_exceeded");
    client.put_object(&bucket, "key", json!({"size": 61})).expect_error(409, "quota_exceeded");
    run_line(&cluster, &format!("put {bucket} other --size 1 --checksum 00"))
        .expect_failure(4, "quota.max_bytes is 100");
    let repeated =
        client.put_object(&bucket, "key", json!({"size": 60, "request_id": written["request_id"]}));
    assert_eq!(repeated.expect_success(), written);
    client.put_object(&bucket, "key", json!({"size": 60})).expect_success();
    client.call_on_key("update_metadata", &bucket, "key", json!({"set": {"a": "b"}})).expect_success();
    let completion =
        json!({"upload_id": upload_id, "checksum": "00", "parts": [{"part_number": 1, "checksum": "00"}]});
    client.call_on_key("complete_upload", &bucket, "upload", completion).expect_success();
    assert_eq!(check_usage(&client, &bucket, "")["object_bytes"], 100);
    client.call_operation("update_bucket", json!({"bucket": bucket, "quota": {}})).expect_success();
    client.put_object(&bucket, "other", json!({"size": 1})).expect_success();
}

#[tokio::test]
async fn sum_the_largest_sizes_and_refuse_bad_requests() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, size, key) =
        (create_bucket(&client, json!({"stripe_depth": 1})), (1u64 << 53) - 1, "k".repeat(1024));
    for key in ["a/1", "a/2", "b", &key] {
        client.put_object(&bucket, key, json!({"size": size})).expect_success();
    }
    let mut grpc_client = MetadataClient::new(connect_channel(&cluster).await);
    for (prefix, count) in [("", 4), ("a/", 2), ("a/1", 1), ("c", 0), (&key, 1)] {
        let request =
            GetUsageRequest { bucket: bucket.clone(), prefix: Some(prefix.into()), timeout_ms: Some(60_000) };
        let usage = grpc_client.get_usage(request).await.unwrap().into_inner();
        assert_eq!((usage.object_count, usage.object_bytes), (count, count * size), "prefix is {prefix:?}");
    }
    client
        .call_operation("get_usage", json!({"bucket": bucket, "prefix": key + "k"}))
        .expect_invalid_argument(&["prefix"]);
    let empty_bucket = client.create_bucket();
    check_usage(&client, &empty_bucket, "");
    client.call_operation("delete_bucket", json!({"bucket": empty_bucket})).expect_success();
    for prefix in ["", "a"] {
        client
            .call_operation("get_usage", json!({"bucket": empty_bucket, "prefix": prefix}))
            .expect_error(404, "no_such_bucket");
    }
}
