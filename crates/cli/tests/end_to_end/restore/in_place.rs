//! Restores in the source cluster.

use super::*;
use crate::process::send_signal;

const KEY_COUNT: u64 = 300;

#[test]
fn undo_a_mass_delete_and_overwrite_and_change_nothing_else() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(0), directory.path().display());
    for bucket in ["photos", "history"] {
        client
            .call_operation("create_bucket", json!({"bucket": bucket, "versioning": bucket == "history"}))
            .expect_success();
        (0..KEY_COUNT).for_each(|number| _ = put_volume(&client, bucket, &format!("u1/{number}"), number));
        put_volume(&client, bucket, "u2/0", 1);
    }
    run_line(&cluster, &format!("backup {location}")).expect_success();
    run_line(&cluster, "admin split photos u1/2").expect_success();
    client
        .call_operation("update_bucket", json!({"bucket": "photos", "change_retention_s": 0}))
        .expect_success();
    let as_of = mark_time();
    for bucket in ["photos", "history"] {
        let revision = client.get_object(bucket, "u1/0").expect_success()["revision"].clone();
        let relocation = json!({"if_revision": revision, "locations": build_locations(7000)});
        client.call_on_key("relocate_object", bucket, "u1/0", relocation).expect_success();
        for key in (0..KEY_COUNT).step_by(2).map(|number| format!("u1/{number}")).chain(["u2/0".to_owned()]) {
            client.delete_object(bucket, &key, json!({})).expect_version();
        }
        (1..KEY_COUNT)
            .step_by(2)
            .for_each(|number| _ = put_volume(&client, bucket, &format!("u1/{number}"), 8000));
        put_volume(&client, bucket, "u1/new", 8000);
    }
    let mistake_end = mark_time();
    ["photos", "history"].into_iter().for_each(|bucket| _ = put_volume(&client, bucket, "u1/1", 9000));
    assert_eq!(list_garbage_volumes(&client, "photos"), [0; 0]);

    for bucket in ["photos", "history"] {
        let before = read_contents(&cluster);
        let restore = |options: &str| {
            let line = format!(
                "restore {location} --as-of {as_of} --bucket {bucket} --prefix u1/ --changed-before {mistake_end} {options}"
            );
            let summary = run_line(&cluster, line.trim_end()).expect_json();
            ["restored", "deleted", "unselected", "newer", "conflict"]
                .map(|name| summary[format!("{name}_count")].as_u64().unwrap())
        };
        assert_eq!(restore("--dry-run --delete-newer"), [KEY_COUNT - 1, 1, 1, 0, 0]);
        assert_eq!(
            restore(&format!("--changed-after {}", as_of + jiff::SignedDuration::from_millis(1))),
            [KEY_COUNT - 1, 0, 1, 1, 0]
        );
        for number in 0..KEY_COUNT {
            let expected = [7000, 9000].get(number as usize).copied().unwrap_or(number);
            assert_eq!(get_volume(&client, bucket, &format!("u1/{number}")), Some(expected));
        }
        assert_eq!(client.get_object(bucket, "u1/0").expect_success()["metadata"], json!({"origin": "0"}));
        assert_eq!(restore("--delete-newer"), [0, 1, 1, 0, 0]);
        assert_eq!(get_volume(&client, bucket, "u1/new"), None);
        let select_others = |mut contents: Contents| {
            contents.retain(|(name, key, _), _| name != bucket || !key.starts_with("u1/"));
            contents
        };
        assert_eq!(select_others(read_contents(&cluster)), select_others(before));
    }

    let hold_id = run_line(&cluster, "admin holds list").expect_json()["holds"][0]["hold_id"].clone();
    run_line(&cluster, &format!("admin holds release {hold_id} --accept-data-loss")).expect_success();
    wait_until(|| {
        list_garbage_volumes(&client, "photos").contains(&8000).then_some(()).ok_or("no garbage".to_owned())
    });
    let restore = format!("restore {location} --bucket photos --prefix u2/");
    run_line(&cluster, &restore).expect_failure(4, "was released");
    wait_until(|| {
        let is_confirmed =
            run_line(&cluster, "admin holds list").expect_json()["unconfirmed_shard_count"] == 0;
        is_confirmed.then_some(()).ok_or("a shard has the hold".to_owned())
    });
    run_line(&cluster, &format!("{restore} --assume-bytes-exist --changed-before {mistake_end}"))
        .expect_failure(4, "lacks some changes");
    assert_eq!(
        run_line(&cluster, &format!("{restore} --assume-bytes-exist")).expect_json()["restored_count"],
        1
    );
    assert_eq!(get_volume(&client, "photos", "u2/0"), Some(1));

    // Without the changes, --delete-newer takes its keys from a scan of the cluster.
    run_line(&cluster, "bucket create later").expect_success();
    let other_keys = [("photos", "u3/new"), ("history", "u2/new"), ("later", "u2/new")];
    other_keys.into_iter().for_each(|(bucket, key)| _ = put_volume(&client, bucket, key, 2));
    let expected = read_contents(&cluster);
    put_volume(&client, "photos", "u2/new", 2);
    let summary = run_line(&cluster, &format!("{restore} --assume-bytes-exist --delete-newer")).expect_json();
    assert_eq!([&summary["deleted_count"], &summary["restored_count"]], [1, 0]);
    assert_eq!(read_contents(&cluster), expected);
}

#[test]
fn undo_the_deletion_and_the_recreation_of_buckets_that_are_newer_than_the_scan() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let client = cluster.connect_http(0);
    let proxy = crate::proxy::Proxy::start(&cluster);
    let _backup = spawn_backup(&cluster, directory.path(), &format!("--follow --endpoint {}", proxy.address));
    wait_for_backup(&cluster, directory.path(), mark_time());
    let keys = Vec::from_iter((0..20).map(|number| format!("key-{number}")));
    for bucket in ["deleted", "recreated"] {
        run_line(&cluster, &format!("bucket create {bucket}")).expect_success();
        keys.iter().for_each(|key| _ = put_volume(&client, bucket, key, 1));
    }
    let as_of = mark_time();
    for bucket in ["deleted", "recreated"] {
        keys.iter().for_each(|key| _ = client.delete_object(bucket, key, json!({})).expect_version());
        run_line(&cluster, &format!("bucket delete {bucket}")).expect_success();
    }
    run_line(&cluster, "bucket create recreated").expect_success();
    ["key-0", "key-1", "newer"].into_iter().for_each(|key| _ = put_volume(&client, "recreated", key, 2));
    let restore = format!(
        "restore {} --as-of {as_of} --delete-newer --endpoint {}",
        directory.path().display(),
        proxy.address
    );
    let other_tenant_contents = read_contents(&cluster);
    run_line(&cluster, &format!("{restore} --bucket recreated"))
        .expect_failure(4, "pass --restore-bucket recreated");
    assert_eq!(read_contents(&cluster), other_tenant_contents);
    let restore = format!("{restore} --restore-bucket recreated");
    for index in 0..2 {
        run_line(&cluster, &format!("{restore} --process-count 2 --process-index {index}")).expect_success();
    }
    let contents = read_contents(&cluster);
    assert_eq!(contents.len(), 2 * keys.len());
    assert!(contents.values().all(|entry| entry["locations"] == build_locations(1)), "{contents:?}");
    assert_eq!(run_line(&cluster, &restore).expect_json()["restored_count"], 0);
}

#[test]
fn replace_no_write_that_arrives_during_a_restore() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, keys) =
        (cluster.connect_http(0), Vec::from_iter((0..20_000).map(|number| format!("{number:05}"))));
    let write_keys = |operation, fields: Value| {
        for keys in keys.chunks(1000) {
            let requests =
                keys.iter().map(|key| merge_fields(json!({"bucket": "photos", "key": key}), fields.clone()));
            let request = json!({"requests": Vec::from_iter(requests)});
            wait_until(|| {
                let results =
                    client.call_operation(operation, request.clone()).check_success()?["results"].take();
                get_array(&results)
                    .iter()
                    .find(|result| result.get("error").is_some())
                    .map_or(Ok(()), |result| Err(result.to_string()))
            });
        }
    };
    run_line(&cluster, "bucket create photos --stripe-count 1").expect_success();
    write_keys("batch_put_objects", json!({"size": 1, "checksum": "00", "locations": build_locations(1)}));
    run_line(&cluster, &format!("backup {}", directory.path().display())).expect_success();
    write_keys("batch_delete_objects", json!({}));

    // The partition's changes are read before its first put.
    let mut command = cluster.build_client_command(PROGRAM);
    let restore =
        command.args(["restore", "--json"]).arg(directory.path()).stdout(Stdio::piped()).spawn().unwrap();
    wait_until(|| client.get_object("photos", &keys[0]).check_success());
    send_signal(restore.id(), rustix::process::Signal::STOP);
    let put_key = |key: &&String| {
        client.put_object("photos", key, json!({"if_absent": true, "locations": build_locations(2)})).status
            == 200
    };
    let written_keys = Vec::from_iter(keys.iter().rev().take(10).filter(put_key));
    send_signal(restore.id(), rustix::process::Signal::CONT);
    let summary: Value = serde_json::from_slice(&restore.wait_with_output().unwrap().stdout).unwrap();
    eprintln!("{summary}");
    assert_eq!(
        [&summary["conflict_count"], &summary["restored_count"]],
        [written_keys.len(), keys.len() - written_keys.len()]
    );
    assert!(written_keys.iter().all(|key| get_volume(&client, "photos", key) == Some(2)));
}

#[test]
fn follow_the_relocation_of_a_later_version_and_fail_for_a_key_that_cannot_be_restored() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(0), directory.path().display());
    for options in ["photos", "history --versioning"] {
        run_line(&cluster, &format!("bucket create {options}")).expect_success();
    }
    let keys = [("history", "merged"), ("history", "copied"), ("photos", "merged"), ("photos", "appended")];
    for (bucket, key) in keys.into_iter().chain([("history", "relocated")]) {
        put_volume(&client, bucket, key, 1);
    }
    run_line(&cluster, &format!("backup {location}")).expect_success();
    let build_list =
        |volume_ids: &[u64]| Value::from_iter(volume_ids.iter().map(|&id| build_locations(id)[0].take()));
    for (bucket, key) in keys {
        let (put_ids, relocated_ids): (&[u64], &[u64]) = match key {
            "merged" => (&[1, 2], &[3]),
            "appended" => (&[1, 2], &[3, 2]),
            _ => (&[1], &[3]),
        };
        let version =
            client.put_object(bucket, key, json!({"locations": build_list(put_ids)})).expect_version();
        let relocation = json!({"if_revision": version, "locations": build_list(relocated_ids)});
        client.call_on_key("relocate_object", bucket, key, relocation).expect_success();
    }
    run_line(&cluster, &format!("restore {location} --bucket photos"))
        .expect_failure(4, "Cannot restore \"merged\"");
    let restore = format!("restore {location} --bucket history");
    assert_eq!(run_line(&cluster, &restore).expect_json()["restored_count"], 2);
    // The first version of "merged" in "history" still references volume 1.
    for ((bucket, key), (volume_id, is_restored)) in
        keys.into_iter().zip([(1, true), (3, true), (3, false), (3, true)])
    {
        let record = client.get_object(bucket, key).expect_success();
        assert_eq!(record["locations"], build_locations(volume_id), "{bucket}/{key}");
        assert_eq!(record["metadata"] == json!({"origin": "1"}), is_restored, "{bucket}/{key}");
    }

    // Without the hold, only a lookup finds this relocation.
    relocate_key(&client, "history", "relocated", 3);
    release_first_hold(&cluster);
    for is_epoch_later in [false, true] {
        if is_epoch_later {
            run_line(&cluster, "admin advance-epoch").expect_success();
            relocate_key(&client, "history", "relocated", 4);
        }
        let output = run_line(&cluster, &format!("{restore} --prefix relocated --assume-bytes-exist"));
        assert!(output.stderr.contains("Looking up every key"), "{output:?}");
        assert_eq!(output.expect_json()["unchanged_count"], 1);
    }
}

#[test]
fn keep_the_settings_of_a_bucket_that_an_earlier_restore_has_recreated() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(0), directory.path().display());
    let rules = json!([{"prefix": "tmp/", "expire_after_s": 86400}]);
    let settings = json!({"bucket": "photos", "change_retention_s": 60, "lifecycle_rules": rules, "quota": {"max_objects": 9}});
    client.call_operation("create_bucket", settings).expect_success();
    ["u1", "u2"].into_iter().for_each(|key| _ = put_volume(&client, "photos", key, 1));
    run_line(&cluster, &format!("backup {location}")).expect_success();
    for line in ["delete photos u1", "delete photos u2", "bucket delete photos"] {
        run_line(&cluster, line).expect_success();
    }
    let restore_key = |key| {
        assert_eq!(
            run_line(&cluster, &format!("restore {location} --bucket photos --prefix {key}")).expect_json()["restored_count"],
            1
        );
        run_line(&cluster, "bucket get photos").expect_json()
    };
    assert_eq!(restore_key("u1")["change_retention_s"], 60);
    let update =
        json!({"bucket": "photos", "change_retention_s": 600, "lifecycle_rules": rules, "quota": {}});
    client.call_operation("update_bucket", update).expect_success();
    let expected = run_line(&cluster, "bucket get photos").expect_json();
    assert_eq!(restore_key("u2"), expected);
}
