//! Buckets and cluster status over HTTP.

use std::collections::BTreeSet;

use serde_json::json;

use crate::cluster::get_shared_cluster;
use crate::http::{HttpClient, generate_bucket_name, get_array, get_string};
use crate::http_objects::build_request_id;
use crate::process::wait_until;

fn is_bucket_listed(client: &HttpClient, bucket: &str) -> bool {
    let listing = client.call_operation("list_buckets", json!({})).expect_success();
    get_array(&listing["buckets"]).iter().any(|entry| entry["name"] == bucket)
}

#[test]
fn report_missing_bucket_from_every_operation() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = generate_bucket_name();
    client.put_object(&bucket, "key", json!({})).expect_error(404, "no_such_bucket");
    for operation in ["get_object", "delete_object", "locate_key"] {
        client.call_on_key(operation, &bucket, "key", json!({})).expect_error(404, "no_such_bucket");
    }
    for operation in ["list_objects", "delete_bucket"] {
        client.call_operation(operation, json!({ "bucket": bucket })).expect_error(404, "no_such_bucket");
    }
}

#[test]
fn delete_only_empty_bucket() {
    let cluster = get_shared_cluster();
    let (client, other_client) = (cluster.connect_http(0), cluster.connect_http(1));
    let bucket = generate_bucket_name();
    let request = json!({ "bucket": bucket });
    let creation = client.call_operation("create_bucket", json!({ "bucket": bucket, "versioning": false }));
    assert_eq!(creation.expect_success(), json!({}));
    assert!(is_bucket_listed(&other_client, &bucket));
    other_client.call_operation("create_bucket", request.clone()).expect_error(409, "bucket_exists");

    other_client.put_object(&bucket, "key", json!({})).expect_success();
    client.call_operation("delete_bucket", request.clone()).expect_error(409, "bucket_not_empty");
    other_client.delete_object(&bucket, "key", json!({})).expect_success();
    assert_eq!(client.call_operation("delete_bucket", request.clone()).expect_success(), json!({}));

    assert!(!is_bucket_listed(&other_client, &bucket));
    other_client.get_object(&bucket, "key").expect_error(404, "no_such_bucket");
    other_client.put_object(&bucket, "key", json!({})).expect_error(404, "no_such_bucket");
    other_client.call_operation("list_objects", request).expect_error(404, "no_such_bucket");
}

#[test]
fn increase_version_across_bucket_recreation() {
    let cluster = get_shared_cluster();
    let bucket = generate_bucket_name();
    let mut versions: Vec<u64> = Vec::new();
    // Each bucket has fewer writes than the one before, and its key is usually in another shard.
    for (index, stripe_count) in [1, 16, 3, 1, 5, 2].into_iter().enumerate() {
        let (client, writer) = (cluster.connect_http(0), cluster.connect_http(index % 3));
        let creation = json!({ "bucket": bucket, "stripe_count": stripe_count });
        client.call_operation("create_bucket", creation).expect_success();
        let stale_versions = versions.clone();
        for _ in index..6 {
            let written = writer.put_object(&bucket, "key", json!({})).expect_success();
            versions.push(written["version"].as_u64().unwrap());
        }
        for version in stale_versions {
            writer
                .put_object(&bucket, "key", json!({ "if_version": version }))
                .expect_error(412, "precondition_failed");
        }
        let deleted = writer.delete_object(&bucket, "key", json!({})).expect_success();
        versions.push(deleted["version"].as_u64().unwrap());
        client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_success();
    }
    assert!(versions.is_sorted_by(|left, right| left < right), "versions are {versions:?}");
}

#[test]
fn keep_outcomes_across_bucket_recreation() {
    let cluster = get_shared_cluster();
    let (client, stale_client) = (cluster.connect_http(0), cluster.connect_http(2));
    let bucket = client.create_bucket();
    let put = json!({ "request_id": build_request_id(&bucket, "key", 0) });
    let written = stale_client.put_object(&bucket, "key", put.clone()).expect_success();
    client.delete_object(&bucket, "key", json!({})).expect_success();
    client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_success();
    assert_eq!(client.get_outcome(&put["request_id"])["version"], written["version"]);

    client.call_operation("create_bucket", json!({ "bucket": bucket, "stripe_count": 3 })).expect_success();
    client.put_object(&bucket, "new", json!({})).expect_success();
    for client in [&stale_client, &client] {
        assert_eq!(client.list_all(&bucket, json!({})).0, ["new"]);
        assert_eq!(client.put_object(&bucket, "key", put.clone()).expect_success(), written);
        assert_eq!(client.get_outcome(&put["request_id"])["version"], written["version"]);
        client.get_object(&bucket, "key").expect_error(404, "no_such_key");
    }
}

#[test]
fn never_delete_bucket_with_acknowledged_object() {
    let cluster = get_shared_cluster();
    let (client, other_client) = (cluster.connect_http(0), cluster.connect_http(1));
    for _ in 0..20 {
        let bucket = client.create_bucket();
        let (put, deletion) = std::thread::scope(|scope| {
            let put = scope.spawn(|| other_client.put_object(&bucket, "key", json!({})));
            let deletion = client.call_operation("delete_bucket", json!({ "bucket": bucket }));
            (put.join().unwrap(), deletion)
        });
        if put.status == 200 {
            deletion.expect_error(409, "bucket_not_empty");
            assert_eq!(client.get_object(&bucket, "key").expect_version(), put.expect_version());
        } else {
            put.expect_error(404, "no_such_bucket");
            deletion.expect_success();
        }
    }
}

#[test]
fn locate_keys_in_shards_of_status() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    // A query omits a node that answers late, and leadership can move at any time.
    let status = wait_until(|| {
        let status = client.post_bytes("get_status", b"").check_success()?;
        let is_complete = get_array(&status["nodes"]).iter().all(|node| node["is_live"] == true)
            && get_array(&status["shards"]).iter().all(|shard| shard["leader"].is_u64());
        if is_complete { Ok(status) } else { Err(status.to_string()) }
    });
    let expected_nodes = cluster
        .nodes
        .iter()
        .map(|node| json!({ "id": node.id, "zone": node.zone, "address": node.address, "is_live": true }));
    assert_eq!(get_array(&status["nodes"]), expected_nodes.collect::<Vec<_>>());
    let shards = get_array(&status["shards"]);
    assert_eq!(shards.len(), 16 * cluster.nodes.len());
    for shard in shards {
        let voters = get_array(&shard["voters"]);
        assert!(voters.len() == 3 && voters.contains(&shard["successor"]), "{shard}");
        assert!(shard["leader"] != shard["successor"] && shard["learners"] == json!([]), "{shard}");
    }

    let bucket = client.create_bucket();
    let locate_key = |index: u32| {
        let location = client.call_on_key("locate_key", &bucket, &format!("key-{index}"), json!({}));
        location.expect_success()["shard_id"].as_u64().unwrap()
    };
    let shard_ids: BTreeSet<u64> = (0..100).map(locate_key).collect();
    assert!((2..=16).contains(&shard_ids.len()), "{shard_ids:?}");
    assert!(shard_ids.iter().all(|&shard_id| shards.iter().any(|shard| shard["id"] == shard_id)));
}

#[test]
fn serve_health_and_metrics() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    client.send_request("GET", "/health", &[], b"").unwrap().expect_success();
    let metrics = get_string(&client.send_request("GET", "/metrics", &[], b"").unwrap().expect_success());
    assert!(metrics.lines().any(|line| line.starts_with("zonemeta_elections_total")), "{metrics}");
}

#[test]
fn abort_delayed_write_whose_lookup_preceded_the_creation_of_its_bucket() {
    let cluster = get_shared_cluster();
    let (client, bucket) = (cluster.connect_http(0), generate_bucket_name());
    let [fenced_id, older_id] =
        [0, -1000].map(|offset_ms| json!({ "request_id": build_request_id(&bucket, "key", offset_ms) }));
    client.call_operation("get_outcome", fenced_id.clone()).expect_error(404, "no_such_bucket");
    client.call_operation("create_bucket", json!({ "bucket": bucket })).expect_success();
    cluster.connect_http(1).put_object(&bucket, "key", fenced_id).expect_error(409, "request_aborted");
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
    client.put_object(&bucket, "key", older_id).expect_success();
}

#[test]
fn keep_versions_of_clients_that_cached_the_bucket_before_its_update() {
    let cluster = get_shared_cluster();
    let proxy = crate::proxy::Proxy::start(&cluster);
    let clients = [0, 1, 2].map(|index| cluster.connect_http(index));
    let bucket = clients[0].create_bucket();
    let put_through_each_node = || {
        for client in &clients {
            client.put_object(&bucket, "key", json!({})).expect_version();
        }
    };
    let update_bucket = |name: &str, value| {
        clients[0].call_operation("update_bucket", json!({ "bucket": bucket, name: value }))
    };
    assert_eq!(update_bucket("versioning", json!(false)).expect_success()["versioning"], false);
    put_through_each_node();

    let arguments = ["bucket", "update", &bucket, "--versioning", "--json", "--endpoint", &proxy.address];
    let updated = cluster.run_cli(&arguments).expect_json();
    put_through_each_node();
    let listing = clients[0].call_operation("list_versions", json!({ "bucket": bucket })).expect_success();
    assert_eq!(listing["versions"].as_array().unwrap().len(), 4);
    assert_eq!(
        clients[1].call_operation("get_bucket", json!({ "bucket": bucket })).expect_success(),
        updated
    );
    assert_eq!(update_bucket("versioning", json!(true)).expect_success(), updated);
    update_bucket("versioning", json!(false)).expect_invalid_argument(&["versioning", "not off"]);
    update_bucket("stripe_count", json!(4)).expect_invalid_argument(&["stripe_count"]);
    let request = json!({ "bucket": "absent", "versioning": true });
    clients[0].call_operation("update_bucket", request).expect_error(404, "no_such_bucket");
}
