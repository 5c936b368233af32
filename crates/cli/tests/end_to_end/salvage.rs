//! `zonemeta admin salvage`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::cluster::DevCluster;
use crate::disks::{find_first_large_table, flip_bit, generate_content, start_small_nodes};
use crate::process::*;

/// Returns the sorted `object` lines.
fn list_object_lines(export: &str) -> Vec<String> {
    let mut lines =
        Vec::from_iter(export.lines().filter(|line| line.starts_with(r#"{"object""#)).map(String::from));
    lines.sort();
    lines
}

fn export_objects(cluster: &DevCluster) -> Vec<String> {
    list_object_lines(&cluster.run_cli(&["export", "-", "--timeout", "100s"]).expect_success())
}

fn run_salvage(source: &Path, path: &Path, flags: &[&str]) -> CommandOutput {
    _ = fs::remove_file(path);
    run_command(build_command(PROGRAM).args(["admin", "salvage", "--json"]).args([source, path]).args(flags))
}

fn salvage_objects(source: &Path, path: &Path, flags: &[&str]) -> (Value, Vec<String>) {
    let output = run_salvage(source, path, flags);
    let report: Value = serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(output.exit_code, Some(i32::from(report["unlisted_table_count"] != 0)), "{output:?}");
    (report, list_object_lines(&fs::read_to_string(path).unwrap()))
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[test]
fn salvage_abandoned_and_damaged_disks_without_changing_them() {
    let mut cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    let bucket = json!({ "bucket": "photos", "stripe_count": 1, "versioning": true });
    client.call_operation("create_bucket", bucket).expect_success();
    for index in 0..400 {
        client.put_object("photos", &format!("key-{}", index % 300), generate_content()).expect_version();
    }
    client.call_operation("delete_object", json!({ "bucket": "photos", "key": "key-7" })).expect_success();
    let (expected, data_directory) = (export_objects(&cluster), cluster.nodes[2].data_dir.clone());
    assert_eq!(expected.len(), 401);
    // Its entry records the commit of the writes.
    cluster.wait_until_replicated();
    wait_until(|| {
        let catalog = fs::read(data_directory.join("catalog")).map_err(|error| error.to_string())?;
        String::from_utf8_lossy(&catalog)
            .contains("photos")
            .then_some(())
            .ok_or("the catalog lacks the bucket".into())
    });
    let path = cluster.get_directory().join("salvage.jsonl");
    run_salvage(&data_directory, &path, &[]).expect_failure(1, "stop the node first");
    (0..3).for_each(|index| cluster.kill_node(index));
    let (report, objects) = salvage_objects(&data_directory, &path, &[]);
    assert!(objects == expected && report["problems"] == json!([]), "{report}");

    // Without its identity and its peers, the node abandons the disk and keeps the directory.
    let disk = list_paths(&data_directory).into_iter().find(|path| path.join("engine").exists()).unwrap();
    ["identity", "identity-copy"].iter().for_each(|name| flip_bit(&data_directory.join(name), |_| 0));
    cluster.restart_node(2);
    wait_until(|| {
        Some(cluster.read_node_log(2))
            .filter(|log| !log.contains("replacing the identity"))
            .map_or(Ok(()), Err)
    });
    cluster.kill_node(2);
    fs::remove_file(disk.join("engine/manifest")).unwrap();
    let list_files = || {
        run_command(Command::new("ls").args(["-liR", "--full-time"]).arg(&data_directory)).expect_success()
    };
    let files = list_files();
    let (report, objects) = salvage_objects(&disk, &path, &[]);
    assert!(objects == expected && report["problems"].to_string().contains("after a rollback"), "{report}");
    assert_eq!(list_files(), files);
    // As if release 0.3.0 had flushed it, which leaves the manifest's copy outdated.
    let newer_table = disk.join("engine/0000099999.table");
    fs::copy(find_first_large_table(&data_directory).unwrap(), &newer_table).unwrap();
    let table_count = salvage_objects(&disk, &path, &[]).0["unlisted_table_count"].as_u64();
    assert_eq!(table_count, report["unlisted_table_count"].as_u64().map(|count| count + 1));
    fs::remove_file(newer_table).unwrap();

    let target = DevCluster::start(3);
    let arguments = [
        "import",
        path.to_str().unwrap(),
        "--assume-bytes-exist",
        "--accept-outdated",
        "--without-source-inventory",
    ];
    target.run_cli(&arguments[..3]).expect_failure(4, "--accept-outdated");
    target.run_cli(&arguments).expect_success();
    assert!(export_objects(&target) == expected);

    let salvage_subset = || {
        let (report, objects) = salvage_objects(&disk, &path, &[]);
        assert!(
            objects.iter().all(|line| expected.binary_search(line).is_ok()),
            "a salvaged record was never written"
        );
        (report, objects.len())
    };
    flip_bit(&find_first_large_table(&data_directory).unwrap(), |length| length / 2);
    let (report, object_count) = salvage_subset();
    assert!(report["damaged_range_count"] == 1 && (380..401).contains(&object_count), "{report}");
    fs::remove_file(disk.join("engine/manifest-copy")).unwrap();
    let (report, logged_count) = salvage_subset();
    assert!(report["problems"].to_string().contains("only the log") && logged_count > 20, "{report}");
    assert_ne!(report["unlisted_table_count"], 0);
    flip_bit(&list_paths(&disk.join("log"))[0], |_| 50);
    let (report, object_count) = salvage_subset();
    assert!(report["log_gap_count"] == 1 && object_count + 2 >= logged_count, "{report}");
}
