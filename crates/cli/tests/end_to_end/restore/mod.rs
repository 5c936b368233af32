//! `zonemeta backup` and `zonemeta restore`.

mod concurrent_writes;
// The library that shifts the clocks needs it.
#[cfg(target_arch = "x86_64")]
mod clocks;
mod fake_s3;
mod faults;
mod in_place;
mod migrations;
mod recoveries;
mod refusals;
mod reports;
mod retirement;
mod s3;
mod s3_faults;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::backup::{format_source_option, run_line};
use crate::cluster::DevCluster;
use crate::http::{HttpClient, get_array, get_string, merge_fields};
use crate::process::{ChildGuard, PROGRAM, wait_until};

/// The entries of `scan_objects` by bucket, key and version.
type Contents = BTreeMap<(String, String, u64), Value>;

fn read_contents(cluster: &DevCluster) -> Contents {
    let output = run_line(cluster, "scan").expect_success();
    let pages = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let entries = pages.flat_map(|page| get_array(&page["entries"]).to_vec());
    let index_entry = |entry: Value| {
        Some((
            (get_string(&entry["bucket"]), get_string(&entry["key"]), entry.get("version")?.as_u64()?),
            entry,
        ))
    };
    entries.filter_map(index_entry).collect()
}

fn build_locations(volume_id: u64) -> Value {
    json!([{"volume_id": volume_id, "blob_id": "a1"}])
}

fn put_volume(client: &HttpClient, bucket: &str, key: &str, volume_id: u64) -> u64 {
    let fields =
        json!({"locations": build_locations(volume_id), "metadata": {"origin": volume_id.to_string()}});
    client.put_object(bucket, key, fields).expect_version()
}

fn get_volume(client: &HttpClient, bucket: &str, key: &str) -> Option<u64> {
    let response = client.get_object(bucket, key);
    (response.status != 404).then(|| response.expect_success()["locations"][0]["volume_id"].as_u64().unwrap())
}

fn relocate_key(client: &HttpClient, bucket: &str, key: &str, volume_id: u64) {
    let revision = client.get_object(bucket, key).expect_success()["revision"].take();
    let relocation = json!({"if_revision": revision, "locations": build_locations(volume_id)});
    client.call_on_key("relocate_object", bucket, key, relocation).expect_success();
}

/// Returns once no shard has the hold.
fn release_first_hold(cluster: &DevCluster) {
    let hold_id = run_line(cluster, "admin holds list").expect_json()["holds"][0]["hold_id"].take();
    run_line(cluster, &format!("admin holds release {hold_id} --accept-data-loss")).expect_success();
    wait_until(|| {
        let listing = run_line(cluster, "admin holds list").expect_json();
        (listing["unconfirmed_shard_count"] == 0).then_some(()).ok_or(listing.to_string())
    });
}

/// Returns a time after every finished write, and before every later one.
fn mark_time() -> jiff::Timestamp {
    let delay = std::time::Duration::from_millis(100);
    std::thread::sleep(delay);
    let time = jiff::Timestamp::now();
    std::thread::sleep(delay);
    time
}

fn spawn_backup(cluster: &DevCluster, location: &Path, options: &str) -> ChildGuard {
    let mut command = cluster.build_client_command(PROGRAM);
    command.arg("backup").arg(location).args(options.split_whitespace()).stdout(Stdio::null());
    ChildGuard(command.spawn().unwrap())
}

/// Returns the summary of a dry run, once the backup has reached `time`.
fn wait_for_backup(cluster: &DevCluster, location: &Path, time: jiff::Timestamp) -> Value {
    wait_until(|| {
        let output = run_line(cluster, &format!("restore {} --dry-run", location.display()));
        let summary: Value = serde_json::from_str(&output.stdout).map_err(|_| format!("{output:?}"))?;
        if parse_time(&summary["end_time"]) >= time { Ok(summary) } else { Err(summary.to_string()) }
    })
}

fn wait_for_hold_count(cluster: &DevCluster, hold_count: usize) {
    wait_until(|| {
        let holds = run_line(cluster, "admin holds list").expect_json()["holds"].take();
        (get_array(&holds).len() == hold_count).then_some(()).ok_or(holds.to_string())
    });
}

fn parse_time(value: &Value) -> jiff::Timestamp {
    get_string(value).parse().unwrap()
}

fn list_garbage_volumes(client: &HttpClient, bucket: &str) -> Vec<u64> {
    let page =
        client.call_operation("list_garbage", json!({"bucket": bucket, "min_age_ms": 0})).expect_success();
    get_array(&page["entries"])
        .iter()
        .map(|entry| entry["locations"][0]["volume_id"].as_u64().unwrap())
        .collect()
}

#[test]
fn restore_versions_and_settings_into_an_empty_cluster_with_two_processes_that_run_in_turn() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(0), directory.path().join("backup").display().to_string());
    let mut settings = json!({
        "bucket": "history", "versioning": true, "stripe_count": 3, "change_retention_s": 60,
        "lifecycle_rules": [{"prefix": "tmp/", "expire_after_s": 86400}],
    });
    client.call_operation("create_bucket", settings.clone()).expect_success();
    for line in
        ["bucket create photos", "bucket create unused", "bucket create deleted", "bucket delete deleted"]
    {
        run_line(&source, line).expect_success();
    }
    for number in 0..200 {
        put_volume(&client, "photos", &format!("猫\n{number}"), number);
        put_volume(&client, "history", &format!("key-{}", number % 20), number);
    }
    client.delete_object("history", "key-0", json!({})).expect_version();
    client
        .call_operation("update_bucket", json!({"bucket": "history", "quota": {"max_objects": 1}}))
        .expect_success();
    let restore = format!("restore {}", format_source_option(&source));
    let run_process = |cluster, command: &str, index| {
        run_line(cluster, &format!("{command} {location} --process-count 2 --process-index {index}"))
    };
    assert_eq!(run_process(&source, "backup", 0).expect_json()["is_complete"], false);
    run_line(&target, &format!("restore {location}")).expect_failure(4, "incomplete");
    put_volume(&client, "photos", "between", 1);
    assert_eq!(run_process(&source, "backup", 1).expect_json()["is_complete"], true);
    let expected = read_contents(&source);
    let later_version = put_volume(&client, "photos", "later", 1);

    assert_eq!(
        run_line(&target, &format!("restore {location} --dry-run")).expect_json()["restored_count"],
        402
    );
    assert_eq!(run_line(&target, "bucket list").expect_json()["buckets"], json!([]));
    run_process(&target, &restore, 0).expect_success();
    // The second process must repeat the imports that a quota refuses.
    let target_client = target.connect_http(0);
    target_client
        .call_operation("update_bucket", json!({"bucket": "photos", "quota": {"max_objects": 1}}))
        .expect_success();
    wait_until(|| {
        let result = target_client.put_object("photos", "absent", json!({"if_version": 1})).check_success();
        result
            .err()
            .filter(|error| error.contains("quota_exceeded"))
            .ok_or("the quota is not in force".to_owned())
    });
    run_process(&target, &restore, 1).expect_success();
    assert_eq!(read_contents(&target), expected);
    assert_eq!(run_line(&target, &format!("{restore} {location}")).expect_json()["unchanged_count"], 402);
    let buckets = run_line(&target, "bucket list").expect_json();
    assert_eq!(
        Vec::from_iter(get_array(&buckets["buckets"]).iter().map(|bucket| &bucket["name"])),
        ["history", "photos", "unused"]
    );
    settings["lifecycle_rules"][0]["is_paused"] = json!(true);
    settings["quota"] = json!({"max_objects": 1});
    let restored = run_line(&target, "bucket get history").expect_json();
    for name in ["versioning", "stripe_count", "change_retention_s", "lifecycle_rules", "quota"] {
        assert_eq!(restored[name], settings[name], "{name}");
    }

    assert!(put_volume(&target_client, "photos", "between", 2) > later_version);
    assert_eq!(list_garbage_volumes(&target_client, "photos"), [0; 0]);
    run_line(&target, "admin holds create restore-drill --duration 1h --bucket unused").expect_success();
    run_line(&target, "admin holds retire-source").expect_success();
    let holds = run_line(&target, "admin holds list").expect_json()["holds"].take();
    assert_eq!([&holds[0]["state"], &holds[1]["state"]], ["released", "active"]);
    wait_until(|| {
        (list_garbage_volumes(&target_client, "photos") == [1]).then_some(()).ok_or("no garbage".to_owned())
    });

    run_line(&target, "delete photos between").expect_success();
    run_line(&target, &format!("{restore} {location}"))
        .expect_failure(4, "since `admin holds retire-source`");
    assert_eq!(get_volume(&target_client, "photos", "between"), None);

    // A second run appends the changes since the first, but no restore can rely on its hold.
    run_line(&source, &format!("backup {location}")).expect_failure(4, "has retired");
    run_line(&target, &format!("{restore} {location} --assume-bytes-exist"))
        .expect_failure(4, "restore into an empty cluster");
    run_line(&target, &format!("backup {location}")).expect_failure(2, "has a backup of cluster");
}

#[test]
fn release_old_scans_and_their_garbage_while_following() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let client = cluster.connect_http(0);
    run_line(&cluster, "bucket create photos").expect_success();
    put_volume(&client, "photos", "key", 1);
    let mut backup = spawn_backup(&cluster, directory.path(), "--follow --hold 6s --scan-interval 2s");
    let first_time = wait_for_backup(&cluster, directory.path(), mark_time())["end_time"].clone();
    put_volume(&client, "photos", "key", 2);
    assert_eq!(list_garbage_volumes(&client, "photos"), [0; 0]);
    wait_until(|| {
        (list_garbage_volumes(&client, "photos") == [1]).then_some(()).ok_or("no garbage".to_owned())
    });
    let restore = format!("restore {} --as-of {}", directory.path().display(), get_string(&first_time));
    assert_ne!(run_line(&cluster, &restore).exit_code, Some(0));
    wait_until(|| {
        if directory.path().join("00000001").exists() {
            Err("the first scan remains".to_owned())
        } else {
            Ok(())
        }
    });
    assert!(backup.stop_with_signal(rustix::process::Signal::TERM).success());
    let holds = run_line(&cluster, "admin holds list").expect_json();
    assert!(get_array(&holds["holds"]).iter().all(|hold| hold["state"] == "finished"), "{holds}");
}

#[test]
fn merge_small_change_files_and_start_a_new_scan_after_a_gap() {
    let (source, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(0), directory.path().display());
    let run_backup = || run_line(&source, &format!("backup {location}")).expect_json();
    run_line(&source, "bucket create history --versioning").expect_success();
    let mut states = Vec::new();
    for number in 0..34 {
        put_volume(&client, "history", &format!("key-{}", number % 3), number);
        let end_time = run_backup()["end_time"].clone();
        states.extend((number % 30 == 3).then(|| (end_time, read_contents(&source))));
    }
    let manifest = std::fs::read_to_string(directory.path().join("00000001/manifest-0.json")).unwrap();
    assert_eq!(manifest.matches(r#""level":1"#).count(), 1, "{manifest}");

    let hold_id = run_line(&source, "admin holds list").expect_json()["holds"][0]["hold_id"].clone();
    run_line(&source, &format!("admin holds release {hold_id} --accept-data-loss")).expect_success();
    put_volume(&client, "history", "key-0", 100);
    let gap_time = mark_time();
    states.push((run_backup()["end_time"].clone(), read_contents(&source)));
    for ((time, expected), is_released) in states.into_iter().zip([true, true, false]) {
        let target = DevCluster::start(3);
        run_line(&target, &format!("restore {location} --as-of {gap_time}")).expect_failure(2, ", or from");
        let mut restore =
            format!("restore {location} --as-of {} {}", get_string(&time), format_source_option(&source));
        if is_released {
            run_line(&target, &restore).expect_failure(4, "was released");
            restore += " --assume-bytes-exist";
        }
        run_line(&target, &restore).expect_success();
        assert_eq!(read_contents(&target), expected);
    }
}
