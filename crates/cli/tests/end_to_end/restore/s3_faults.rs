//! Backups to an S3 server that fails, delays and repeats requests.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, RwLock};

use super::fake_s3::{FakeS3, Fault, LOCATION};
use super::*;
use crate::process::run_command;

fn run_backup(server: &FakeS3, cluster: &DevCluster) -> Value {
    run_command(&mut server.build_command(cluster, &format!("backup {LOCATION}"))).expect_json()
}

/// Returns the number of keys that the restore puts.
fn restore_time(server: &FakeS3, cluster: &DevCluster, time: &Value, options: &str) -> Value {
    let line = format!("restore {LOCATION} --as-of {}{options}", get_string(time));
    run_command(&mut server.build_command(cluster, &line)).expect_json()["restored_count"].take()
}

#[test]
fn keep_the_reported_times_of_a_job_that_overtakes_another() {
    let (cluster, gate, is_blocked) =
        (DevCluster::start(3), Arc::new(RwLock::new(())), Arc::new(AtomicBool::new(false)));
    let client = cluster.connect_http(0);
    run_line(&cluster, "bucket create photos --stripe-count 4").expect_success();
    (0..40).for_each(|number| _ = put_volume(&client, "photos", &format!("key-{number}"), number));
    let (server_gate, server_flag) = (gate.clone(), is_blocked.clone());
    let server = FakeS3::start(move |request| {
        if request.method == "PUT"
            && request.key.contains("/scan/")
            && !server_flag.swap(true, Ordering::SeqCst)
        {
            drop(server_gate.read());
        }
        Fault::None
    });
    let gate_guard = gate.write().unwrap();
    let mut command = server.build_command(&cluster, &format!("backup {LOCATION} --concurrency 1"));
    let mut slow_job = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    wait_until(|| is_blocked.load(Ordering::SeqCst).then_some(()).ok_or("no scan file".to_owned()));
    let summary = run_backup(&server, &cluster);
    mark_time();
    (0..40).for_each(|number| {
        _ = client.delete_object("photos", &format!("key-{number}"), json!({})).expect_version()
    });
    drop(gate_guard);
    assert!(slow_job.0.wait().unwrap().success());
    assert_eq!(restore_time(&server, &cluster, &summary["start_time"], " --dry-run"), 40);
    assert_eq!(restore_time(&server, &cluster, &summary["end_time"], ""), 40);
}

#[test]
fn restore_what_concurrent_jobs_reported_despite_failed_and_repeated_requests() {
    const ROUND_COUNT: u64 = 4;
    let (source, target, request_count) = (DevCluster::start(3), DevCluster::start(3), AtomicU64::new(0));
    let server = FakeS3::start(move |_| match request_count.fetch_add(1, Ordering::Relaxed) % 13 {
        3 => Fault::Reject(503),
        8 => Fault::LoseResponse,
        _ => Fault::None,
    });
    let (client, mut reports) = (source.connect_http(0), Vec::new());
    run_line(&source, "bucket create photos --stripe-count 4").expect_success();
    for round in 1..=ROUND_COUNT {
        (0..10)
            .for_each(|number| _ = put_volume(&client, "photos", &format!("key-{round}-{number}"), number));
        std::thread::scope(|scope| {
            let jobs = [(); 2].map(|()| scope.spawn(|| run_backup(&server, &source)));
            reports.extend(jobs.map(|job| (job.join().unwrap(), 10 * round)));
        });
        server.repeat_requests();
        mark_time();
    }
    for (summary, key_count) in &reports {
        assert_eq!(restore_time(&server, &target, &summary["start_time"], " --dry-run"), 10);
        assert_eq!(restore_time(&server, &target, &summary["end_time"], " --dry-run"), *key_count);
    }
    let restore = format!("restore {LOCATION} {}", format_source_option(&source));
    run_command(&mut server.build_command(&target, &restore)).expect_success();
    assert_eq!(read_contents(&target), read_contents(&source));
}

#[test]
fn accept_a_directory_marker_and_refuse_a_server_that_ignores_conditions() {
    let (cluster, server) = (DevCluster::start(3), FakeS3::start(|_| Fault::None));
    server.state.lock().unwrap().objects.insert("photos/".into(), Vec::new());
    assert_eq!(run_backup(&server, &cluster)["is_complete"], true);
    let server = FakeS3::start(|_| Fault::IgnoreCondition);
    run_command(&mut server.build_command(&cluster, &format!("backup {LOCATION}")))
        .expect_failure(2, "If-None-Match");
}

#[test]
fn capture_while_deletes_fail_and_delete_while_puts_fail() {
    let (cluster, is_full) = (DevCluster::start(3), Arc::new(AtomicBool::new(false)));
    let server_flag = is_full.clone();
    let server = FakeS3::start(move |request| {
        let denied_method = if server_flag.load(Ordering::SeqCst) { "PUT" } else { "POST" };
        if request.method == denied_method { Fault::Reject(403) } else { Fault::None }
    });
    let run_job =
        |hold| run_command(&mut server.build_command(&cluster, &format!("backup {LOCATION} --hold {hold}")));
    // Its result does not matter, so the hold may expire while it runs.
    run_job("2s");
    run_job("1h").expect_success();
    wait_for_hold_count(&cluster, 1);
    let output = run_job("1h");
    assert!(output.stderr.contains("cannot delete the expired files"), "{output:?}");
    restore_time(&server, &cluster, &output.expect_json()["end_time"], " --dry-run");

    is_full.store(true, Ordering::SeqCst);
    run_job("1h").expect_failure(1, "cannot create");
    assert!(server.state.lock().unwrap().objects.keys().all(|key| !key.contains("/00000001/")));
}

#[test]
fn read_the_manifests_of_other_processes_only_in_process_0() {
    let (cluster, server) = (DevCluster::start(3), FakeS3::start(|_| Fault::None));
    let format_line = |index| format!("backup {LOCATION} --process-count 2 --process-index {index}");
    for index in 0..2 {
        run_command(&mut server.build_command(&cluster, &format_line(index))).expect_success();
    }
    server.state.lock().unwrap().requests.clear();
    let _follower =
        ChildGuard(server.build_command(&cluster, &(format_line(1) + " --follow")).spawn().unwrap());
    let count_requests = |part: &str| {
        server.state.lock().unwrap().requests.iter().filter(|request| request.key.contains(part)).count()
    };
    wait_until(|| (count_requests("/progress/1/") > 4).then_some(()).ok_or("no manifests".to_owned()));
    assert_eq!(count_requests("/progress/0/") + count_requests("/manifest-0"), 0);
}

#[test]
fn store_each_scan_file_once_although_the_destination_is_full_meanwhile() {
    let (cluster, scan_count, rejection_count) = (DevCluster::start(3), AtomicU64::new(0), AtomicU64::new(0));
    let client = cluster.connect_http(0);
    run_line(&cluster, "bucket create photos --stripe-count 4").expect_success();
    (0..40).for_each(|number| _ = put_volume(&client, "photos", &format!("key-{number}"), number));
    let server = FakeS3::start(move |request| {
        let is_put = request.method == "PUT";
        let previous_count =
            scan_count.fetch_add(u64::from(is_put && request.key.contains("/scan/")), Ordering::SeqCst);
        let is_full = is_put && previous_count >= 2 && rejection_count.fetch_add(1, Ordering::SeqCst) < 8;
        if is_full { Fault::Reject(403) } else { Fault::None }
    });
    let _follower =
        ChildGuard(server.build_command(&cluster, &format!("backup {LOCATION} --follow")).spawn().unwrap());
    wait_until(|| {
        let output =
            run_command(&mut server.build_command(&cluster, &format!("restore {LOCATION} --dry-run")));
        (output.exit_code == Some(0)).then_some(()).ok_or(output.stderr)
    });
    assert_eq!(server.state.lock().unwrap().objects.keys().filter(|key| key.contains("/scan/")).count(), 4);
}

#[test]
fn join_a_generation_that_starts_during_the_last_requests_of_a_job() {
    let (source, target, gate) = (DevCluster::start(3), DevCluster::start(3), Arc::new(RwLock::new(())));
    let (server_gate, read_count) = (gate.clone(), Arc::new(AtomicU64::new(0)));
    let (server_count, is_writing) = (read_count.clone(), AtomicBool::new(false));
    run_line(&source, "bucket create photos").expect_success();
    let server = FakeS3::start(move |request| {
        // A writer reads its plan for the verification, and again after its flushes have last polled for the next plan.
        let has_manifest = is_writing.fetch_or(request.key.contains("/progress/"), Ordering::SeqCst);
        if has_manifest
            && request.key.ends_with("00000001/plan.json")
            && server_count.fetch_add(1, Ordering::SeqCst) == 1
        {
            drop(server_gate.read());
        }
        Fault::None
    });
    let gate_guard = gate.write().unwrap();
    std::thread::scope(|scope| {
        let delayed_job = scope.spawn(|| run_backup(&server, &source));
        wait_until(|| (read_count.load(Ordering::SeqCst) > 1).then_some(()).ok_or("no delay".to_owned()));
        run_command(&mut server.build_command(&source, &format!("backup {LOCATION} --hold 2d")))
            .expect_success();
        mark_time();
        put_volume(&source.connect_http(0), "photos", "key", 1);
        mark_time();
        drop(gate_guard);
        let summary = delayed_job.join().unwrap();
        let restore = format!("restore {LOCATION} --dry-run");
        let latest = run_command(&mut server.build_command(&target, &restore)).expect_json();
        assert_eq!((&latest["end_time"], &latest["restored_count"]), (&summary["end_time"], &json!(1)));
    });
}

#[test]
fn verify_the_change_files_that_follow_the_first_verification() {
    let (cluster, is_armed) = (DevCluster::start(3), Arc::new(AtomicBool::new(false)));
    let (server_flag, copy_count) = (is_armed.clone(), AtomicU64::new(0));
    run_line(&cluster, "bucket create photos").expect_success();
    let client = cluster.connect_http(0);
    let server = FakeS3::start(move |request| {
        if request.method != "PUT" || !server_flag.load(Ordering::SeqCst) {
            return Fault::None;
        }
        // The second copy of a run follows the first verification.
        let is_copy = request.key.ends_with("00000001/manifest-0.json");
        let previous_count = copy_count.fetch_add(u64::from(is_copy), Ordering::SeqCst);
        if is_copy && previous_count == 1 {
            put_volume(&client, "photos", "key", 1);
            mark_time();
        }
        if previous_count > 1 && request.key.contains("00000001/changes/") {
            Fault::TruncateBody
        } else {
            Fault::None
        }
    });
    run_backup(&server, &cluster);
    is_armed.store(true, Ordering::SeqCst);
    let summary = run_backup(&server, &cluster);
    restore_time(&server, &cluster, &summary["end_time"], " --dry-run");
}

/// Runs 20 processes of `command` in the order of `indexes`, each after the previous one has ended. Returns the number of
/// processes that have read the manifest of share 18 besides its own, and the last summary.
fn count_manifest_readers(
    server: &FakeS3,
    cluster: &DevCluster,
    command: &str,
    indexes: impl Iterator<Item = usize>,
) -> (usize, Value) {
    let (mut reader_count, mut summary) = (0, Value::Null);
    for index in indexes {
        server.state.lock().unwrap().requests.clear();
        let line = format!("{command} {LOCATION} --process-count 20 --process-index {index}");
        summary = run_command(&mut server.build_command(cluster, &line)).expect_json();
        let has_read = server
            .state
            .lock()
            .unwrap()
            .requests
            .iter()
            .any(|request| request.key.ends_with("/manifest-18.json"));
        reader_count += usize::from(has_read && index != 18);
    }
    (reader_count, summary)
}

#[test]
fn read_all_manifests_in_at_most_three_of_many_processes() {
    let (cluster, server) = (DevCluster::start(3), FakeS3::start(|_| Fault::None));
    run_line(&cluster, "bucket create photos").expect_success();
    let client = cluster.connect_http(0);
    (0..40).for_each(|number| _ = put_volume(&client, "photos", &format!("key-{number}"), number));
    // Neither the first index nor the last is the one that completes the generation.
    let (reader_count, summary) = count_manifest_readers(&server, &cluster, "backup", (6..20).chain(0..6));
    assert_eq!(
        (reader_count, &summary["is_complete"], &summary["version_count"]),
        (3, &json!(true), &json!(40))
    );
    put_volume(&client, "photos", "key-0", 100);
    let time = mark_time();
    let (reader_count, summary) = count_manifest_readers(&server, &cluster, "backup", 0..20);
    assert_eq!((reader_count, parse_time(&summary["end_time"]) >= time), (3, true), "{summary}");
}

/// journal/backup-processes.md has the cause.
#[test]
#[should_panic(expected = "every process has read the manifest")]
fn known_issue_read_all_manifests_in_every_process_of_a_restore() {
    let (cluster, server) = (DevCluster::start(3), FakeS3::start(|_| Fault::None));
    count_manifest_readers(&server, &cluster, "backup", 0..20);
    let (reader_count, _) =
        count_manifest_readers(&server, &cluster, "restore --dry-run --verify-own-files", 1..5);
    assert!(reader_count < 4, "every process has read the manifest");
}
