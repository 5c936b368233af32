//! Garbage holds, the exports that rely on them, and the retention periods.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::backup::{export_file, import_text, run_line};
use crate::cluster::{DevCluster, get_shared_cluster};
use crate::http::get_array;
use crate::process::{PROGRAM, run_command, wait_until};
use crate::proxy::Proxy;

fn put_volume(cluster: &DevCluster, bucket: &str, volume_id: u64) {
    let fields = json!({"locations": [{"volume_id": volume_id, "blob_id": "a1"}]});
    cluster.connect_http(2).put_object(bucket, "key", fields).expect_version();
}

fn list_garbage_volumes(cluster: &DevCluster, bucket: &str, min_age_ms: Option<u64>) -> Vec<u64> {
    let (mut request, mut volume_ids) = (json!({"bucket": bucket, "min_age_ms": min_age_ms}), Vec::new());
    loop {
        let page = cluster.connect_http(2).call_operation("list_garbage", request.clone()).expect_success();
        let entries = get_array(&page["entries"]).iter();
        volume_ids.extend(entries.map(|entry| entry["locations"][0]["volume_id"].as_u64().unwrap()));
        request["continuation_token"] = page["next_continuation_token"].clone();
        if request["continuation_token"].is_null() {
            volume_ids.sort_unstable();
            volume_ids.dedup();
            return volume_ids;
        }
    }
}

fn wait_for_garbage(cluster: &DevCluster, bucket: &str, expected: &[u64]) {
    wait_until(|| {
        let volume_ids = list_garbage_volumes(cluster, bucket, Some(0));
        if volume_ids == expected { Ok(()) } else { Err(format!("the garbage is on volumes {volume_ids:?}")) }
    });
}

fn parse_hold_id(export: &str) -> Value {
    serde_json::from_str::<Value>(export.lines().next().unwrap()).unwrap()["header"]["hold"]["hold_id"]
        .clone()
}

#[test]
fn keep_the_bytes_of_an_export_across_a_split_and_a_restore_until_its_release() {
    let (cluster, bucket) = (DevCluster::start(3), "photos");
    let proxy = Proxy::start(&cluster);
    run_line(&cluster, "bucket create photos").expect_success();
    (1..=2).for_each(|volume_id| put_volume(&cluster, bucket, volume_id));
    let mut command = cluster.build_client_command(PROGRAM);
    command.env("ZONEMETA_ENDPOINT", &proxy.address).args(["export", "-", "--bucket", bucket]);
    let export = run_command(&mut command).expect_success();
    run_line(&cluster, "admin split photos key").expect_success();
    for _ in 0..2 {
        run_line(&cluster, "delete photos key").expect_success();
        run_line(&cluster, "bucket delete photos").expect_success();
        assert_eq!(list_garbage_volumes(&cluster, bucket, Some(0)), [1]);
        assert_eq!(import_text(&cluster, &export, "--restore-deleted").expect_json()["imported_count"], 1);
    }
    run_line(&cluster, "delete photos key").expect_success();
    assert_eq!(run_line(&cluster, "admin holds list").expect_json()["holds"][0]["state"], "finished");

    let release = format!("admin holds release {}", parse_hold_id(&export));
    run_line(&cluster, &release).expect_failure(2, "--accept-data-loss");
    run_line(&cluster, &format!("{release} --accept-data-loss")).expect_success();
    wait_for_garbage(&cluster, bucket, &[1, 2]);
    import_text(&cluster, &export, "--restore-deleted").expect_failure(4, "was released");
}

#[test]
fn neither_import_nor_resume_an_export_whose_hold_has_expired() {
    let (cluster, directory) = (get_shared_cluster(), tempfile::tempdir().unwrap());
    let (bucket, path) = (cluster.connect_http(0).create_bucket(), directory.path().join("export.jsonl"));
    put_volume(&cluster, &bucket, 1);
    let export = export_file(&cluster, &path, &format!("--bucket {bucket} --hold 8s"));
    put_volume(&cluster, &bucket, 2);

    let (mut command, target) = (cluster.build_client_command(PROGRAM), crate::http::generate_bucket_name());
    let mut import =
        command.args(["import", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    import.stdin.as_mut().unwrap().write_all(export.replace(&bucket, &target).as_bytes()).unwrap();
    wait_for_garbage(&cluster, &bucket, &[1]);
    let output = import.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("Imported 1 objects, but"), "{output:?}");

    let (target, interrupted) = (crate::http::generate_bucket_name(), &export[..export.len() - 5]);
    fs::write(&path, interrupted).unwrap();
    run_line(&cluster, &format!("export {} --resume", path.display())).expect_failure(4, "has expired");
    let export = export.replace(&bucket, &target);
    for options in ["", "--start-line 2", "--restore-deleted"] {
        import_text(&cluster, &export, options).expect_failure(4, "was restorable until");
    }
    run_line(&cluster, &format!("bucket get {target}")).expect_failure(3, "no_such_bucket");
    assert_eq!(import_text(&cluster, &export, "--assume-bytes-exist").expect_json()["imported_count"], 1);
    let (first_lines, _) = export.rsplit_once("restorable_until").unwrap();
    import_text(&cluster, format!("{first_lines}restorable_until\":\"9000-01-01T00:00:00Z\"}}}}\r\n"), "")
        .expect_success();
}

#[test]
fn import_an_export_without_a_hold_only_on_request() {
    let cluster = get_shared_cluster();
    let output = run_line(
        &cluster,
        &format!("export - --no-hold --bucket {}", cluster.connect_http(0).create_bucket()),
    );
    assert!(output.stderr.contains("--assume-bytes-exist"), "{output:?}");
    import_text(&cluster, &output.stdout, "").expect_failure(4, "has no garbage hold");
    import_text(&cluster, &output.stdout, "--assume-bytes-exist").expect_success();
}

#[test]
fn keep_the_bytes_of_an_export_that_the_survivor_of_a_recovery_never_saw() {
    let (mut cluster, bucket) = (DevCluster::start(3), "photos");
    run_line(&cluster, "bucket create photos").expect_success();
    put_volume(&cluster, bucket, 1);
    cluster.wait_until_replicated();
    cluster.kill_node(2);
    run_line(&cluster, "export -").expect_success();
    (0..2).for_each(|index| cluster.kill_node(index));
    (0..2).for_each(|index| fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap());
    (0..3).for_each(|index| cluster.restart_node(index));
    wait_until(|| {
        let output = cluster.run_admin("recover --accept-data-loss");
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    put_volume(&cluster, bucket, 2);
    assert_eq!(list_garbage_volumes(&cluster, bucket, Some(0)), [0; 0]);
    let listing = run_line(&cluster, "admin holds list").expect_json();
    assert_eq!(listing["holds"][0]["state"], "recovery");
    run_line(&cluster, &format!("admin holds release {} --accept-data-loss", listing["holds"][0]["hold_id"]))
        .expect_success();
    wait_for_garbage(&cluster, bucket, &[1]);
}

#[test]
fn apply_a_configured_grace_period_in_every_shard_before_returning() {
    let (cluster, bucket) = (DevCluster::start(3), "photos");
    run_line(&cluster, "bucket create photos").expect_success();
    (1..=2).for_each(|volume_id| put_volume(&cluster, bucket, volume_id));
    for (period_s, expected) in [(0, &[1][..]), (60, &[])] {
        let settings =
            run_line(&cluster, &format!("admin configure --garbage-grace-period-s {period_s}")).expect_json();
        assert_eq!(settings["garbage_grace_period_s"], period_s);
        assert_eq!(list_garbage_volumes(&cluster, bucket, None), expected);
    }
    run_line(&cluster, "admin configure --outcome-retention-s 0").expect_failure(2, "outcome_retention_s");
}
