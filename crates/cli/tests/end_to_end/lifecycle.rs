//! Lifecycle rules on real processes.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use zonemeta_http::proto::metadata_client::MetadataClient;
use zonemeta_http::proto::{LifecycleRule, LifecycleRules, UpdateBucketRequest};
use zonemeta_protocol::Timestamp;

use crate::backup::run_line;
use crate::cluster::{DevCluster, get_shared_cluster};
use crate::grpc::connect_channel;
use crate::http::{HttpClient, generate_bucket_name, get_array, get_string};
use crate::process::wait_until;
use crate::proxy::Proxy;

const KEY_COUNT: u64 = 300;
const AGE_S: u64 = 3;

/// Follows the continuation tokens of `operation`, and returns the items of `field`.
fn list_items(client: &HttpClient, operation: &str, mut request: Value, field: &str) -> Vec<Value> {
    let mut items = Vec::new();
    loop {
        let page = wait_until(|| client.call_operation(operation, request.clone()).check_success());
        items.extend_from_slice(get_array(&page[field]));
        request["continuation_token"] = page["next_continuation_token"].clone();
        if request["continuation_token"].is_null() {
            return items;
        }
    }
}

fn read_all_changes(client: &HttpClient, bucket: &str, change_count: usize) -> Vec<Value> {
    let listing = client.call_operation("list_partitions", json!({"bucket": bucket, "max_count": 1}));
    let (mut request, mut changes) =
        (json!({"partition": listing.expect_success()["partitions"][0]}), Vec::new());
    wait_until(|| {
        let page = client.call_operation("read_changes", request.clone()).check_success()?;
        request["cursor"] = page["cursor"].clone();
        changes.extend_from_slice(get_array(&page["changes"]));
        if changes.len() < change_count {
            Err(format!("the feed has {} changes", changes.len()))
        } else {
            Ok(())
        }
    });
    changes
}

fn parse_time_ms(value: &Value) -> u64 {
    serde_json::from_value::<Timestamp>(value.clone()).unwrap().0
}

#[test]
fn expire_each_version_once_and_never_early_across_splits_and_crashes() {
    let mut cluster = DevCluster::start(3);
    let (client, bucket) = (cluster.connect_http(0), generate_bucket_name());
    let rule = json!({"prefix": "tmp/", "expire_after_s": AGE_S, "noncurrent_after_s": AGE_S});
    let settings = json!({
        "bucket": bucket, "versioning": true, "version_floor": 1000, "change_retention_s": 3600,
        "lifecycle_rules": [rule],
    });
    client.call_operation("create_bucket", settings).expect_success();
    client.put_object(&bucket, "kept", json!({})).expect_version();
    for volume_id in 0..KEY_COUNT {
        let (key, locations) =
            (format!("tmp/{volume_id}"), json!([{"volume_id": volume_id, "blob_id": "aa"}]));
        client.put_object(&bucket, &key, json!({"locations": locations})).expect_version();
        if volume_id % 100 == 50 {
            run_line(&cluster, &format!("admin split {bucket} {key}")).expect_success();
        }
    }
    let list_versions = || list_items(&client, "list_versions", json!({"bucket": bucket}), "versions");
    // One node crashes before the records are due, and another once the first has a marker.
    cluster.wait_until_replicated();
    cluster.kill_node(1);
    let is_expiring = |versions: Vec<Value>| {
        versions.len() as u64 <= KEY_COUNT
            || versions.iter().any(|version| version["is_delete_marker"] == true)
    };
    wait_until(|| is_expiring(list_versions()).then_some(()).ok_or_else(|| "nothing has expired".to_owned()));
    cluster.restart_node(1);
    cluster.wait_until_replicated();
    cluster.kill_node(2);
    wait_until(|| match &list_versions()[..] {
        [version] if version["key"] == "kept" => Ok(()),
        versions => Err(format!("{} versions remain", versions.len())),
    });

    let garbage = list_items(&client, "list_garbage", json!({"bucket": bucket, "min_age_ms": 0}), "entries");
    let volume_ids = garbage.iter().map(|entry| entry["locations"][0]["volume_id"].as_u64().unwrap());
    assert_eq!(
        (garbage.len() as u64, BTreeSet::from_iter(volume_ids)),
        (KEY_COUNT, (0..KEY_COUNT).collect())
    );
    let garbage_ids = Vec::from_iter(garbage.iter().map(|entry| &entry["garbage_id"]));
    client
        .call_operation("acknowledge_garbage", json!({"bucket": bucket, "garbage_ids": garbage_ids}))
        .expect_success();
    assert!(
        list_items(&client, "list_garbage", json!({"bucket": bucket, "min_age_ms": 0}), "entries").is_empty()
    );

    let mut changes_by_key = BTreeMap::<_, Vec<_>>::new();
    for change in read_all_changes(&client, &bucket, 1 + 4 * KEY_COUNT as usize) {
        changes_by_key.entry(get_string(&change["key"])).or_default().push(change);
    }
    assert_eq!(changes_by_key.remove("kept").unwrap().len(), 1);
    for changes in changes_by_key.values() {
        let types = Vec::from_iter(changes.iter().map(|change| get_string(&change["type"])));
        assert_eq!(types, ["put", "delete", "delete_version", "delete_version"]);
        assert!(changes[1]["version"].as_u64() > changes[0]["version"].as_u64(), "{changes:?}");
        for pair in changes[..3].windows(2) {
            let age_ms = parse_time_ms(&pair[1]["committed_at"]) - parse_time_ms(&pair[0]["modified_at"]);
            assert!(age_ms >= AGE_S * 1000, "{pair:?}");
        }
    }
}

#[test]
fn count_what_new_rules_would_expire_before_setting_them() {
    let cluster = get_shared_cluster();
    let (client, proxy, bucket) = (cluster.connect_http(0), Proxy::start(&cluster), generate_bucket_name());
    client.call_operation("create_bucket", json!({"bucket": bucket, "versioning": true})).expect_success();
    for key in ["kept", "tmp/a", "tmp/a", "tmp/b"] {
        client.put_object(&bucket, key, json!({"size": 10})).expect_version();
    }
    client.call_on_key("create_upload", &bucket, "tmp/c", json!({})).expect_success();
    let rules =
        json!([{"prefix": "tmp/", "expire_after_s": 1, "noncurrent_after_s": 1, "abort_uploads_after_s": 1}]);
    let run_update = |options: &[&str]| {
        let command = ["--endpoint", &proxy.address, "bucket", "update", &bucket, "--lifecycle-rules"];
        cluster.run_cli(&[&command[..], &[&rules.to_string()], options].concat())
    };
    let expected = json!({"object_count": 2, "object_bytes": 20, "noncurrent_count": 1, "noncurrent_bytes": 10, "upload_count": 1});
    wait_until(|| {
        let preview = run_update(&["--dry-run", "--json"]).expect_json();
        (preview == expected).then_some(()).ok_or_else(|| preview.to_string())
    });
    run_update(&[]).expect_failure(1, "2 current records");
    assert!(
        client.call_operation("get_bucket", json!({"bucket": bucket})).expect_success()["lifecycle_rules"]
            .is_null()
    );

    assert_eq!(run_update(&["--expire-existing", "--json"]).expect_json()["lifecycle_rules"], rules);
    wait_until(|| {
        let counts = [("list_versions", "versions"), ("list_uploads", "uploads")]
            .map(|(operation, field)| list_items(&client, operation, json!({"bucket": bucket}), field).len());
        (counts == [1, 0]).then_some(()).ok_or_else(|| format!("{counts:?} remain"))
    });
    client.get_object(&bucket, "kept").expect_success();
}

#[tokio::test]
async fn refuse_invalid_rules_and_replace_rules_over_grpc() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let (bucket, valid) = (client.create_bucket(), json!({"expire_after_s": 60}));
    for (rules, message_part) in [
        (json!([valid, {"expire_after_s": 0}]), "lifecycle_rules[1].expire_after_s is 0"),
        (json!([{"noncurrent_after_s": -1}]), "lifecycle_rules[0].noncurrent_after_s"),
        (json!([{"prefix": "a"}]), "lifecycle_rules[0] has no age"),
        (json!([{"prefx": "a", "expire_after_s": 1}]), "prefx"),
        (json!([{"prefix": "a".repeat(1025), "expire_after_s": 1}]), "lifecycle_rules[0].prefix"),
        (json!(vec![&valid; 500]), "lifecycle_rules"),
    ] {
        for (operation, bucket) in [("update_bucket", &bucket), ("create_bucket", &generate_bucket_name())] {
            let request = json!({"bucket": bucket, "versioning": true, "lifecycle_rules": rules});
            client.call_operation(operation, request).expect_invalid_argument(&[message_part]);
        }
    }
    let mut grpc = MetadataClient::new(connect_channel(&cluster).await);
    let rule = LifecycleRule { id: "old".into(), noncurrent_after_s: Some(60), ..Default::default() };
    for (rules, expected) in
        [(Some(vec![rule.clone()]), vec![rule.clone()]), (None, vec![rule]), (Some(vec![]), vec![])]
    {
        let lifecycle_rules = rules.map(|rules| LifecycleRules { rules });
        let request = UpdateBucketRequest { bucket: bucket.clone(), lifecycle_rules, ..Default::default() };
        let updated = grpc.update_bucket(request).await.unwrap().into_inner();
        assert_eq!((updated.lifecycle_rules, updated.versioning), (expected, false));
    }
}
