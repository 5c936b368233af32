//! Restores after a node's wall clock was wrong.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use super::*;
use crate::process::{build_command, run_command};

const OFFSET_NS: i64 = 3_600_000_000_000;

#[test]
fn keep_the_earlier_writes_of_a_future_dated_bucket_that_is_newer_than_the_backup() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let [library, location] = ["clock.so", "backup"].map(|name| directory.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/promise_check/clock_offset.c");
    run_command(Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library))
        .expect_success();
    run_line(&cluster, &format!("backup {}", location.display())).expect_success();
    cluster.wait_until_replicated();

    // A leader that has never heard the third voter dates a bucket by its own clock.
    (0..3).for_each(|index| cluster.kill_node(index));
    let nodes = [0, 1].map(|index| {
        let offset_file = tempfile::NamedTempFile::new().unwrap();
        offset_file.as_file().set_len(16).unwrap();
        let arguments = &cluster.nodes[index].command;
        let mut command = build_command(&arguments[0]);
        command
            .args(&arguments[1..])
            .env("LD_PRELOAD", &library)
            .env("CLOCK_OFFSET_FILE", offset_file.path());
        (ChildGuard(command.stderr(Stdio::null()).spawn().unwrap()), offset_file)
    });
    let leader_index = wait_until(|| {
        let status = serde_json::from_str::<Value>(&run_line(&cluster, "status").stdout).unwrap_or_default();
        let leader_id = status["controller"]["leader"].as_u64().filter(|&id| id < 3);
        leader_id.map(|id| id as usize - 1).ok_or(status.to_string())
    });
    let set_offset =
        |offset_ns: i64| nodes[leader_index].1.as_file().write_all_at(&offset_ns.to_ne_bytes(), 0).unwrap();
    set_offset(OFFSET_NS);
    std::thread::sleep(Duration::from_secs(3));
    run_line(&cluster, "bucket create photos").expect_success();
    set_offset(0);
    cluster.restart_node(2);
    cluster.wait_until_replicated();

    let client = cluster.connect_http(leader_index);
    put_volume(&client, "photos", "earlier", 1);
    let as_of = mark_time();
    put_volume(&client, "photos", "later", 2);
    mark_time();
    let restore = format!("restore {} --as-of {as_of} --delete-newer", location.display());
    let summary = run_line(&cluster, &restore).expect_json();
    assert_eq!([&summary["deleted_count"], &summary["conflict_count"]], [1, 0], "{summary}");
    assert_eq!(["earlier", "later"].map(|key| get_volume(&client, "photos", key)), [Some(1), None]);
}
