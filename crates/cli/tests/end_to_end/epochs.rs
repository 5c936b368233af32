//! Versions across recoveries, restores and the upgrade.

use std::fs;

use serde_json::json;

use crate::backup::{format_source_option, import_text, run_line};
use crate::cluster::DevCluster;
use crate::compatibility::start_migrated_cluster;
use crate::process::{PROGRAM, wait_until};

const HIGH_FLOOR: u64 = 1 << 50;

fn delete_key(cluster: &DevCluster) -> u64 {
    run_line(cluster, "delete albums key").expect_json()["version"].as_u64().unwrap()
}

/// Returns a version of the new bucket.
fn recreate_with_floor(cluster: &DevCluster, floor: u64) -> u64 {
    let creation = format!("bucket create albums --version-floor {floor}");
    let advance = format!("admin advance-epoch --version-floor {floor}");
    run_line(cluster, "bucket delete albums").expect_success();
    run_line(cluster, &creation).expect_failure(2, &advance);
    run_line(cluster, &advance).expect_success();
    run_line(cluster, &creation).expect_success();
    delete_key(cluster)
}

/// Node 0 must be down.
fn lose_other_nodes(cluster: &mut DevCluster) {
    for index in [1, 2] {
        cluster.kill_node(index);
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    (0..3).for_each(|index| cluster.restart_node(index));
}

fn run_until_success(cluster: &DevCluster, line: &str) {
    wait_until(|| {
        let output = run_line(cluster, line);
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    })
}

#[test]
fn exceed_versions_of_lost_recreation_with_higher_floor() {
    let mut cluster = DevCluster::start(3);
    run_line(&cluster, "bucket create albums").expect_success();
    run_line(&cluster, "admin verify").expect_success();
    cluster.kill_node(0);
    let lost_version = recreate_with_floor(&cluster, HIGH_FLOOR);
    lose_other_nodes(&mut cluster);
    run_until_success(&cluster, "admin recover --accept-data-loss");
    let version = delete_key(&cluster);
    assert!(version > lost_version, "version is {version} and lost_version is {lost_version}");
}

#[test]
fn require_a_bound_for_lost_floors_of_cluster_version_6() {
    let mut cluster = start_migrated_cluster();
    run_until_success(&cluster, "admin update-inventory");
    run_until_success(&cluster, "admin verify");
    cluster.kill_node(0);
    run_line(&cluster, &format!("bucket create albums --version-floor {HIGH_FLOOR}")).expect_success();
    let lost_version = delete_key(&cluster);
    lose_other_nodes(&mut cluster);
    wait_until(|| {
        let output = run_line(&cluster, "admin recover --accept-data-loss");
        assert_ne!(output.exit_code, Some(0), "{output:?}");
        output.stderr.contains("--max-version-floor is required").then_some(()).ok_or(format!("{output:?}"))
    });
    run_until_success(
        &cluster,
        &format!("admin recover --accept-data-loss --max-version-floor {HIGH_FLOOR}"),
    );
    run_until_success(&cluster, "bucket create albums");
    let version = delete_key(&cluster);
    assert!(version > lost_version, "version is {version} and lost_version is {lost_version}");
}

#[test]
fn restore_above_the_versions_that_the_source_assigned_after_the_export() {
    let (source, target) = (DevCluster::start(3), DevCluster::start(3));
    run_line(&source, "bucket create albums").expect_success();
    let export = run_line(&source, "export -").expect_success();
    let check_restore = |source_version: u64, export: &str, options: &str| {
        import_text(&target, export, options).expect_success();
        let version = delete_key(&target);
        assert!(version > source_version, "version is {version} and source_version is {source_version}");
    };
    let moved_export = export.replace("inventory.toml", "missing.toml");
    import_text(&target, &moved_export, "").expect_failure(2, "--source-inventory is required");
    assert_ne!(run_line(&target, "delete albums key").exit_code, Some(0));
    check_restore(
        recreate_with_floor(&source, (7 << 45) + 1000),
        &moved_export,
        "--without-source-inventory",
    );
    let [inventory_path, stale_path] =
        ["inventory.toml", "stale.toml"].map(|name| source.get_directory().join(name));
    fs::copy(inventory_path, stale_path).unwrap();
    let source_version = recreate_with_floor(&source, HIGH_FLOOR);
    import_text(&target, export.replace("inventory.toml", "stale.toml"), "").expect_failure(2, "stale.toml");
    check_restore(source_version, &export, "--without-source-inventory");

    let [source_option, target_option] = [&source, &target].map(format_source_option);
    import_text(&target, &export, &target_option).expect_failure(1, "which the file was exported from");
    check_restore(recreate_with_floor(&source, 2 * HIGH_FLOOR), &moved_export, &source_option);

    run_line(&source, &format!("admin advance-epoch --version-floor {}", 239_u64 << 45)).expect_success();
    import_text(&target, &export, &source_option).expect_failure(2, "version_floor");
}

#[test]
fn take_an_epoch_without_the_inventory_only_if_every_node_stores_it() {
    let mut cluster = DevCluster::start(3);
    let advance_epoch = |cluster: &DevCluster| {
        let mut command = cluster.build_client_command(PROGRAM);
        command.env_remove("ZONEMETA_INVENTORY").args(["admin", "advance-epoch"]).output().unwrap()
    };
    assert!(advance_epoch(&cluster).status.success());
    cluster.kill_node(2);
    let output = advance_epoch(&cluster);
    assert!(String::from_utf8_lossy(&output.stderr).contains("node 3 has not stored"), "{output:?}");
    assert_eq!(run_line(&cluster, "admin update-inventory").expect_json()["epoch"], 3);
}

#[test]
fn continue_above_the_versions_of_cluster_version_6() {
    let cluster = start_migrated_cluster();
    run_line(&cluster, "admin advance-epoch").expect_failure(2, "admin upgrade");
    run_line(&cluster, &format!("bucket create albums --version-floor {HIGH_FLOOR}")).expect_success();
    let previous_version = delete_key(&cluster);
    for line in ["admin update-inventory", "admin upgrade"] {
        wait_until(|| {
            Some(run_line(&cluster, line)).filter(|output| output.exit_code == Some(0)).ok_or(line.to_owned())
        });
    }
    assert!(delete_key(&cluster) > previous_version);
    let inventory = fs::read_to_string(cluster.get_directory().join("inventory.toml")).unwrap();
    assert!(inventory.contains("epoch = 34"), "{inventory}");
    assert_eq!(run_line(&cluster, "admin advance-epoch").expect_json()["epoch"], json!(35));
}

#[test]
fn record_the_epoch_for_a_floor_that_only_the_recovered_controller_knows() {
    let mut cluster = start_migrated_cluster();
    run_line(&cluster, &format!("bucket create albums --version-floor {HIGH_FLOOR}")).expect_success();
    let previous_version = delete_key(&cluster);
    run_until_success(&cluster, "admin update-inventory");
    run_until_success(&cluster, "admin verify");
    (0..3).for_each(|index| cluster.kill_node(index));
    // The node ignores a corrupt copy of the catalog.
    fs::write(cluster.nodes[0].data_dir.join("catalog"), []).unwrap();
    (1..3).for_each(|index| fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap());
    (0..3).for_each(|index| cluster.restart_node(index));
    run_until_success(&cluster, "admin recover --accept-data-loss --max-version-floor 0");
    let version = delete_key(&cluster);
    assert!(version > previous_version, "version is {version} and previous_version is {previous_version}");
    let inventory = fs::read_to_string(cluster.get_directory().join("inventory.toml")).unwrap();
    assert!(inventory.contains(&format!("epoch = {}\n", version >> 45)), "version is {version}: {inventory}");
}

/// Imports what 0.3.0 exports from a cluster in a later epoch, and returns a new version.
fn import_export_of_previous_release(exported_version: u64) -> u64 {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let time = "2027-01-01T00:00:00Z";
    let lines = [
        json!({"header": {"format_version": 2, "started_at": time, "buckets": []}}),
        json!({"bucket": {"name": "albums", "version_floor": 1u64 << 45}}),
        json!({"object": {
            "bucket": "albums", "key": "kept", "version": exported_version, "modified_at": time, "size": 0, "checksum": "", "locations": [],
        }}),
        json!({"end": {"object_count": 1}}),
    ];
    let path = directory.path().join("export.jsonl");
    fs::write(&path, lines.map(|line| format!("{line}\n")).concat()).unwrap();
    run_line(&cluster, &format!("import {} --assume-bytes-exist --without-source-inventory", path.display()))
        .expect_success();
    delete_key(&cluster)
}

#[test]
fn exceed_the_epoch_of_the_revisions_in_an_export_without_a_source() {
    assert!(import_export_of_previous_release((20 << 45) + 1) > 28 << 45);
}

#[test]
#[should_panic(expected = "the source has had higher versions")]
fn known_issue_repeat_versions_after_an_export_that_shows_no_epoch() {
    assert!(import_export_of_previous_release(1) > 21 << 45, "the source has had higher versions");
}
