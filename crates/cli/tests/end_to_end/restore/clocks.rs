//! Restores after a node's wall clock was wrong.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use super::*;
use crate::process::{CommandOutput, build_command, run_command};

const OFFSET_NS: i64 = 3_600_000_000_000;

/// Kills `killed_count` nodes, and starts the first two with clocks that their files offset.
fn restart_with_offset_clocks(
    cluster: &mut DevCluster,
    directory: &Path,
    killed_count: usize,
) -> [(ChildGuard, tempfile::NamedTempFile); 2] {
    let library = directory.join("clock.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/promise_check/clock_offset.c");
    run_command(Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library))
        .expect_success();
    (0..killed_count).for_each(|index| cluster.kill_node(index));
    [0, 1].map(|index| {
        let offset_file = tempfile::NamedTempFile::new().unwrap();
        offset_file.as_file().set_len(16).unwrap();
        let arguments = &cluster.nodes[index].command;
        let mut command = build_command(&arguments[0]);
        command
            .args(&arguments[1..])
            .env("LD_PRELOAD", &library)
            .env("CLOCK_OFFSET_FILE", offset_file.path());
        (ChildGuard(command.stderr(Stdio::null()).spawn().unwrap()), offset_file)
    })
}

/// Puts `key_count` keys of `photos`, and returns the latest `modified_at`.
fn put_keys(client: &HttpClient, key_count: usize, volume_id: u64) -> jiff::Timestamp {
    let build_put = |index| json!({"bucket": "photos", "key": format!("key-{index}"), "size": 1, "checksum": "", "locations": build_locations(volume_id)});
    for requests in Vec::from_iter((0..key_count).map(build_put)).chunks(1000) {
        wait_until(|| {
            let body =
                client.call_operation("batch_put_objects", json!({"requests": requests})).check_success()?;
            get_array(&body["results"])
                .iter()
                .find_map(|result| result.get("error"))
                .map_or(Ok(()), |error| Err(error.to_string()))
        });
    }
    let page =
        wait_until(|| client.call_operation("list_objects", json!({"bucket": "photos"})).check_success());
    get_array(&page["objects"]).iter().map(|object| parse_time(&object["modified_at"])).max().unwrap()
}

/// Steps two clocks forward and back, puts `key_count` keys, and checks a restore of the backup that follows. Returns the
/// result of a dry run in the source.
fn restore_after_clock_correction(node_count: usize, stripe_count: u16, key_count: usize) -> CommandOutput {
    let (mut source, directory) = (DevCluster::start(node_count), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(2), directory.path().join("backup").display().to_string());
    run_line(&source, &format!("bucket create photos --stripe-count {stripe_count}")).expect_success();
    run_line(&source, &format!("backup {location}")).expect_success();
    source.wait_until_replicated();
    let nodes = restart_with_offset_clocks(&mut source, directory.path(), 2);
    source.wait_until_replicated();
    for offset_ns in [OFFSET_NS, 0] {
        nodes.iter().for_each(|(_, file)| file.as_file().write_all_at(&offset_ns.to_ne_bytes(), 0).unwrap());
        wait_until(|| {
            let lead = put_keys(&client, 500, 1).duration_since(jiff::Timestamp::now());
            ((lead.as_secs() > 60) == (offset_ns > 0)).then_some(()).ok_or(format!("the lead is {lead:?}"))
        });
    }
    put_keys(&client, key_count, 2);
    run_line(&source, &format!("backup {location}")).expect_success();
    let target = DevCluster::start(3);
    run_line(&target, &format!("restore {location} {}", format_source_option(&source))).expect_success();
    let is_current = |entry: &Value| entry["locations"][0]["volume_id"] == 2;
    assert_eq!(read_contents(&target).into_values().filter(is_current).count(), key_count);
    run_line(&source, &format!("restore {location} --dry-run"))
}

#[test]
fn back_up_many_pages_of_changes_from_a_shard_whose_clock_was_ahead() {
    restore_after_clock_correction(3, 1, 6000);
}

#[test]
fn restore_the_latest_writes_although_only_some_shards_clocks_were_ahead() {
    restore_after_clock_correction(6, 256, 500).expect_failure(4, "--by-commit-clock");
}

#[test]
fn keep_the_earlier_writes_of_a_future_dated_bucket_that_is_newer_than_the_backup() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let location = directory.path().join("backup");
    run_line(&cluster, &format!("backup {}", location.display())).expect_success();
    cluster.wait_until_replicated();

    // A leader that has never heard the third voter dates a bucket by its own clock.
    let nodes = restart_with_offset_clocks(&mut cluster, directory.path(), 3);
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
