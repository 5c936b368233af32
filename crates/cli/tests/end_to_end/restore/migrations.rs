//! What a restored or an imported bucket knows of its source: relocations, and the request IDs that may have committed.

use super::*;

fn assert_stale_put_is_refused(client: &HttpClient, bucket: &str, key: &str, volume_id: u64) {
    let version = client.get_object(bucket, key).expect_success()["version"].clone();
    let fields = json!({"if_version": version, "locations": build_locations(volume_id)});
    assert_eq!(client.put_object(bucket, key, fields).status, 412, "{bucket}/{key} on volume {volume_id}");
}

/// Returns the request with its ID.
fn commit_put(client: &HttpClient, key: &str) -> Value {
    let fields = json!({"locations": build_locations(1)});
    let request_id = client.put_object("photos", key, fields.clone()).expect_success()["request_id"].take();
    merge_fields(fields, json!({"request_id": request_id}))
}

fn get_outcome(client: &HttpClient, put: &Value) -> Value {
    client.call_operation("get_outcome", json!({"request_id": put["request_id"]})).expect_success()["outcome"]
        .take()
}

fn assert_put_is_expired(client: &HttpClient, key: &str, put: &Value) {
    assert_eq!(get_outcome(client, put), "expired");
    let error = client.put_object("photos", key, put.clone()).check_success().unwrap_err();
    assert!(error.contains("request_expired"), "{error}");
}

#[test]
fn keep_relocations_and_expire_the_request_ids_of_the_source() {
    let (source, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, path) = (source.connect_http(0), directory.path().display());
    for options in ["photos", "history --versioning"] {
        run_line(&source, &format!("bucket create {options}")).expect_success();
    }
    let put = commit_put(&client, "committed");
    let buckets = ["photos", "history"];
    let change_keys = |key| {
        for bucket in buckets {
            put_volume(&client, bucket, key, 1);
            [2, 3].into_iter().for_each(|volume_id| relocate_key(&client, bucket, key, volume_id));
            put_volume(&client, bucket, key, 4);
        }
    };
    change_keys("scanned");
    run_line(&source, &format!("backup {path}/backup")).expect_success();
    change_keys("logged");
    let as_of = mark_time();
    buckets.into_iter().for_each(|bucket| relocate_key(&client, bucket, "logged", 5));
    run_line(&source, &format!("backup {path}/backup")).expect_success();
    run_line(&source, &format!("export {path}/export")).expect_success();
    let partition = get_string(&run_line(&source, "partitions --max-count 1").expect_json()["partitions"][0]);
    run_line(&source, &format!("export {path}/partition --partition {partition}")).expect_success();

    for command in [
        format!("restore {path}/backup --as-of {as_of}"),
        format!("import {path}/export"),
        format!("import {path}/partition"),
    ] {
        let target = DevCluster::start(3);
        run_line(&target, &format!("{command} {}", format_source_option(&source))).expect_success();
        let client = target.connect_http(0);
        for (key, volume_id) in [("scanned", 1), ("scanned", 2), ("logged", 1), ("logged", 2), ("logged", 4)]
        {
            buckets
                .into_iter()
                .for_each(|bucket| assert_stale_put_is_refused(&client, bucket, key, volume_id));
        }
        assert_put_is_expired(&client, "committed", &put);
        assert_eq!(get_outcome(&client, &commit_put(&client, "later")), "committed");
    }
}

#[test]
fn expire_the_request_ids_of_the_source_in_an_existing_bucket_and_keep_its_own_outcomes() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let [source_client, client] = [&source, &target].map(|cluster| cluster.connect_http(0));
    [&source, &target]
        .into_iter()
        .for_each(|cluster| _ = run_line(cluster, "bucket create photos").expect_success());
    let own_put = commit_put(&client, "own");
    for key in ["first", "second"] {
        let (put, path) = (commit_put(&source_client, key), directory.path().join(key));
        assert_eq!(get_outcome(&client, &put), "not_committed");
        run_line(&source, &format!("export {}", path.display())).expect_success();
        run_line(&target, &format!("import {} {}", path.display(), format_source_option(&source)))
            .expect_success();
        assert_put_is_expired(&client, key, &put);
    }
    assert_eq!(get_outcome(&client, &own_put), "committed");
}

#[test]
fn follow_relocations_that_only_a_generation_after_a_gap_has() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(0), directory.path().display());
    let run_backup =
        || get_string(&run_line(&source, &format!("backup {location}")).expect_json()["end_time"]);
    let keys = ["in-gap", "after-gap", "overwritten"];
    run_line(&source, "bucket create photos").expect_success();
    keys.iter().for_each(|key| _ = put_volume(&client, "photos", key, 1));
    let as_of = run_backup();
    release_first_hold(&source);
    relocate_key(&client, "photos", "in-gap", 2);
    put_volume(&client, "photos", "overwritten", 8);
    relocate_key(&client, "photos", "overwritten", 9);
    run_backup();
    relocate_key(&client, "photos", "after-gap", 3);
    run_backup();
    let source_option = format_source_option(&source);
    run_line(&target, &format!("restore {location} --as-of {as_of} --assume-bytes-exist {source_option}"))
        .expect_success();
    assert_eq!(keys.map(|key| get_volume(&target.connect_http(0), "photos", key)), [2, 3, 1].map(Some));
}

#[test]
fn import_partitions_from_before_and_after_versioning_in_any_order() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, path) = (source.connect_http(0), directory.path().display());
    run_line(&source, "bucket create photos").expect_success();
    let partition = get_string(&run_line(&source, "partitions --max-count 1").expect_json()["partitions"][0]);
    run_line(&source, &format!("export {path}/before --partition {partition}")).expect_success();
    client.call_operation("update_bucket", json!({"bucket": "photos", "versioning": true})).expect_success();
    [1, 2].into_iter().for_each(|volume_id| _ = put_volume(&client, "photos", "key", volume_id));
    run_line(&source, &format!("export {path}/after --partition {partition}")).expect_success();
    for name in ["before", "after"] {
        run_line(&target, &format!("import {path}/{name} {}", format_source_option(&source)))
            .expect_success();
    }
    assert_eq!(read_contents(&target), read_contents(&source));
}
