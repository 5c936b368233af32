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

/// Copies a relocated record with `import_object`, without `omitted_fields`, and puts its former locations.
fn check_copy_of_relocated_record(omitted_fields: &[&str]) {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    for name in ["photos", "copy"] {
        run_line(&cluster, &format!("bucket create {name}")).expect_success();
    }
    put_volume(&client, "photos", "key", 1);
    relocate_key(&client, "photos", "key", 2);
    let listing = json!({"bucket": "photos", "include_content": true});
    let mut version = client.call_operation("list_versions", listing).expect_success()["versions"][0].take();
    version.as_object_mut().unwrap().retain(|name, _| !omitted_fields.contains(&name.as_str()));
    client.call_on_key("import_object", "copy", "key", version).expect_success();
    assert_stale_put_is_refused(&client, "copy", "key", 1);
    put_volume(&client, "copy", "key", 3);
}

#[test]
fn keep_relocations_in_a_copy_by_import_object() {
    check_copy_of_relocated_record(&[]);
}

/// journal/bugs/import-object-forgets-relocation.md has the cause.
#[test]
#[should_panic(expected = "copy/key on volume 1")]
fn known_issue_forget_relocations_in_a_copy_without_relocated_bytes() {
    check_copy_of_relocated_record(&["relocated_bytes"]);
}

#[test]
fn copy_no_other_cluster_into_one_that_can_run_an_earlier_release() {
    let (source, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (target, path) = (crate::compatibility::start_migrated_cluster(), directory.path().display());
    run_line(&source, "bucket create photos").expect_success();
    let put = commit_put(&source.connect_http(0), "key");
    run_line(&source, &format!("export {path}/export")).expect_success();
    let import = format!("import {path}/export --restore-deleted {}", format_source_option(&source));
    target.wait_until_replicated();
    run_line(&target, &import).expect_failure(2, "admin upgrade");
    run_line(&target, "bucket create photos").expect_success();
    run_line(&target, &format!("{import} --start-line 3")).expect_failure(2, "admin upgrade");
    assert_eq!(target.connect_http(0).get_object("photos", "key").status, 404);

    run_line(&target, &format!("export {path}/own --bucket photos")).expect_success();
    run_line(&target, &format!("import {path}/own --assume-bytes-exist")).expect_success();
    crate::compatibility::upgrade_cluster(&target);
    run_line(&target, &import).expect_success();
    assert_put_is_expired(&target.connect_http(0), "key", &put);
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

#[test]
fn expire_the_cursors_of_the_source_and_refuse_its_backup_after_its_retirement() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, path) = (source.connect_http(0), directory.path().display());
    run_line(&source, "bucket create photos --change-retention-s 600").expect_success();
    put_volume(&client, "photos", "key", 1);
    run_line(&source, &format!("backup {path}/backup")).expect_success();
    run_line(&source, &format!("export {path}/export")).expect_success();
    put_volume(&client, "photos", "key", 2);
    let partition = run_line(&source, "partitions --max-count 1").expect_json()["partitions"][0].take();
    let cursor =
        client.call_operation("read_changes", json!({"partition": partition})).expect_success()["cursor"]
            .take();
    let commands = [format!("restore {path}/backup"), format!("import {path}/export")]
        .map(|command| format!("{command} {}", format_source_option(&source)));
    run_line(&target, &commands[0]).expect_success();
    let request = json!({"partition": partition, "cursor": cursor});
    assert_eq!(target.connect_http(0).call_operation("read_changes", request.clone()).status, 410);
    source.connect_http(1).call_operation("read_changes", request).expect_success();

    run_line(&target, "admin holds retire-source").expect_success();
    drop(target);
    // The retirement of another source does not make this cluster the successor.
    let (other_source, other_target) = (DevCluster::start(3), DevCluster::start(3));
    run_line(&other_source, "bucket create albums").expect_success();
    run_line(&other_source, &format!("backup {path}/other")).expect_success();
    run_line(&other_target, &format!("restore {path}/other {}", format_source_option(&other_source)))
        .expect_success();
    run_line(&other_target, "admin holds retire-source").expect_success();
    for cluster in [&source, &other_target] {
        for command in &commands {
            run_line(cluster, command).expect_failure(4, "has retired");
        }
        run_line(cluster, &format!("{} --assume-bytes-exist", commands[0])).expect_success();
    }
}

#[test]
fn expire_no_request_id_in_a_continued_import_of_the_exported_bucket() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, path) = (cluster.connect_http(0), directory.path().display());
    run_line(&cluster, "bucket create photos").expect_success();
    let request_id = get_string(&commit_put(&client, "key")["request_id"]).replace("/key", "/delayed");
    run_line(&cluster, &format!("export {path}/export")).expect_success();
    run_line(&cluster, &format!("import {path}/export --start-line 3")).expect_success();
    client.put_object("photos", "delayed", json!({"request_id": request_id})).expect_version();
}

#[test]
fn restore_no_deleted_key_whose_marker_has_expired_before_its_version_was_imported() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, path) = (cluster.connect_http(0), directory.path().join("export"));
    let settings =
        json!({"bucket": "history", "versioning": true, "lifecycle_rules": [{"noncurrent_after_s": 1}]});
    client.call_operation("create_bucket", settings).expect_success();
    let format_line = |version: u64, is_delete_marker: bool| {
        let object = json!({"bucket": "history", "key": "key", "version": version, "is_delete_marker": is_delete_marker,
            "modified_at": "2020-01-01T00:00:00Z", "size": 0, "checksum": "", "locations": []});
        format!("{}\n", json!({"object": object}))
    };
    let import = format!("import {} --restore-deleted", path.display());
    std::fs::write(&path, format_line(2, true)).unwrap();
    run_line(&cluster, &import).expect_success();
    wait_until(|| read_contents(&cluster).is_empty().then_some(()).ok_or("the marker exists".to_owned()));
    std::fs::write(&path, format_line(2, true) + &format_line(1, false)).unwrap();
    assert_eq!(run_line(&cluster, &format!("{import} --start-line 2")).expect_json()["imported_count"], 1);
    assert_eq!(client.get_object("history", "key").status, 404);
}

/// Copies `put_count` versions of a key with `import_object`. Returns the target and the first put.
fn import_single_versions(put_count: usize) -> (DevCluster, Value) {
    let clusters = [DevCluster::start(3), DevCluster::start(3)];
    clusters
        .iter()
        .for_each(|cluster| _ = run_line(cluster, "bucket create photos --versioning").expect_success());
    let [source_client, client] = clusters.each_ref().map(|cluster| cluster.connect_http(0));
    let mut puts = Vec::from_iter((0..put_count).map(|_| commit_put(&source_client, "key")));
    // The request IDs up to 0.5 s after `modified_at` expire once that time has passed.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let listing = json!({"bucket": "photos", "include_content": true});
    for version in
        get_array(&source_client.call_operation("list_versions", listing).expect_success()["versions"])
    {
        client.call_on_key("import_object", "photos", "key", version.clone()).expect_success();
    }
    let [_, target] = clusters;
    (target, puts.remove(0))
}

#[test]
fn expire_the_request_ids_up_to_the_time_of_an_imported_record() {
    let (target, put) = import_single_versions(2);
    let client = target.connect_http(0);
    assert_put_is_expired(&client, "key", &put);
    assert_eq!(get_outcome(&client, &commit_put(&client, "key")), "committed");
}

#[test]
fn expire_the_put_of_an_imported_version_that_is_no_longer_current() {
    let (target, put) = import_single_versions(1);
    let client = target.connect_http(0);
    commit_put(&client, "key");
    assert_put_is_expired(&client, "key", &put);
}

/// Commits a put whose request ID is 10 s ahead. Returns it, and the time of that ID.
fn commit_early_put(client: &HttpClient) -> (Value, jiff::Timestamp) {
    let time = jiff::Timestamp::now() + std::time::Duration::from_secs(10);
    let uuid = zonemeta_protocol::Uuid::from_u64_pair((time.as_millisecond() as u64) << 16 | 0x7000, 1 << 63);
    let put = json!({"locations": build_locations(1), "request_id": format!("{uuid}:photos/key")});
    client.put_object("photos", "key", put.clone()).expect_version();
    (put, time)
}

/// A lookup gets `retry_later` until the clocks have reached its request ID.
fn sleep_past(time: jiff::Timestamp) {
    std::thread::sleep(time.duration_since(jiff::Timestamp::now()).try_into().unwrap_or_default());
}

#[test]
fn expire_a_request_id_of_the_source_that_is_ahead_of_the_clocks() {
    let ([source, targets @ ..], directory) = ([3; 3].map(DevCluster::start), tempfile::tempdir().unwrap());
    let path = directory.path().display();
    run_line(&source, "bucket create photos").expect_success();
    let (put, time) = commit_early_put(&source.connect_http(0));
    std::thread::scope(|scope| {
        for (target, (copy, load)) in targets.iter().zip([("backup", "restore"), ("export", "import")]) {
            run_line(&source, &format!("{copy} {path}/{copy}")).expect_success();
            let line = format!("{load} {path}/{copy} {}", format_source_option(&source));
            scope.spawn(move || run_line(target, &line).expect_success());
        }
    });
    sleep_past(time);
    targets.iter().for_each(|target| assert_put_is_expired(&target.connect_http(0), "key", &put));
}

#[test]
fn undo_no_delete_when_a_restore_is_repeated() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (target.connect_http(0), directory.path().display());
    run_line(&source, "bucket create photos --stripe-count 1").expect_success();
    let keys = ["a", "b", "c", "d"];
    keys.iter().for_each(|key| _ = put_volume(&source.connect_http(0), "photos", key, 1));
    run_line(&source, &format!("backup {location}")).expect_success();
    let restore = format!("restore {location} {}", format_source_option(&source));
    run_line(&target, &restore).expect_success();
    keys[..2].iter().for_each(|key| _ = client.delete_object("photos", key, json!({})).expect_version());
    run_line(&target, &restore).expect_success();
    assert_eq!(keys.map(|key| get_volume(&client, "photos", key)), [None, None, Some(1), Some(1)]);
}
