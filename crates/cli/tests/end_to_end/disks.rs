//! Damaged blocks, full disks and large records.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::thread::UnshareFlags;
use serde_json::{Value, json};

use crate::cluster::DevCluster;
use crate::faults::BucketModel;
use crate::http::{HttpClient, get_array};
use crate::process::{run_command, wait_until};

/// About 20 KB that do not compress.
pub fn generate_content() -> Value {
    let generate_location =
        |_| json!({ "volume_id": 1, "blob_id": format!("{:032x}", rand::random::<u128>()) });
    json!({ "locations": Vec::from_iter((0..1000).map(generate_location)) })
}

fn restart_nodes(cluster: &mut DevCluster, prepare_node: impl Fn(&DevCluster, usize)) {
    (0..3).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| prepare_node(cluster, index));
    (0..3).for_each(|index| cluster.restart_node(index));
}

fn wait_until_ready(cluster: &DevCluster) {
    for client in (0..3).map(|index| cluster.connect_http(index)) {
        wait_until(|| client.send_request("GET", "/health", &[], b"")?.check_success());
    }
}

/// Returns a cluster whose nodes flush after every 2 MB.
pub fn start_small_nodes() -> DevCluster {
    let mut cluster = DevCluster::start(3);
    restart_nodes(&mut cluster, |cluster, index| {
        let path = cluster.nodes[index].command.last().unwrap();
        let text = fs::read_to_string(path).unwrap();
        let lines: Vec<_> = text.lines().filter(|line| !line.starts_with("memory_mib")).collect();
        fs::write(path, format!("memory_mib = 128\n{}\n", lines.join("\n"))).unwrap();
    });
    wait_until_ready(&cluster);
    cluster
}

/// A later one may be unfinished, and then the next start removes it.
pub fn find_first_large_table(data_directory: &Path) -> Option<PathBuf> {
    let list_paths =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    list_paths(data_directory.into())
        .flat_map(|path| list_paths(path.join("engine")))
        .filter(|path| path.extension().is_some_and(|extension| extension == "table"))
        .filter(|path| path.metadata().unwrap().len() > 1 << 20)
        .min()
}

/// `compute_offset` takes the file's length.
pub fn flip_bit(path: &Path, compute_offset: impl Fn(usize) -> usize) {
    let contents = fs::read(path).unwrap();
    let (file, offset) =
        (fs::File::options().write(true).open(path).unwrap(), compute_offset(contents.len()));
    file.write_all_at(&[contents[offset] ^ 1], offset as u64).unwrap();
}

#[test]
fn keep_disks_with_damaged_manifests_and_headers_and_report_all_damaged_blocks_at_once() {
    let mut cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    client.call_operation("create_bucket", json!({ "bucket": "photos", "stripe_count": 1 })).expect_success();
    for index in 0..400 {
        client.put_object("photos", &format!("key-{index}"), generate_content()).expect_version();
    }
    restart_nodes(&mut cluster, |cluster, index| {
        let path = find_first_large_table(&cluster.nodes[index].data_dir).unwrap();
        flip_bit(&path.with_file_name("manifest"), |_| 20);
        fs::remove_file(path.with_file_name(if index == 0 { "manifest-copy" } else { "manifest" })).unwrap();
        flip_bit(&cluster.nodes[index].data_dir.join("identity"), |_| 0);
        match index {
            0 => (1..=5).for_each(|number| flip_bit(&path, |length| length * number / 7)),
            // A flush's first block holds the replica headers.
            _ => flip_bit(&path, |_| 20),
        }
    });
    wait_until_ready(&cluster);
    cluster.run_cli(&["admin", "verify"]);
    // Whether it or the scrubber has found the damage, all of it is being repaired.
    for index in 0..3 {
        wait_until(|| {
            let log = cluster.read_node_log(index);
            assert!(!log.contains("the disk is corrupt"), "{log}");
            let is_repairing = log.rfind("repairing their rows") > log.rfind("rows are repaired");
            if is_repairing || index == 0 && !log.contains("rows are repaired") { Err(log) } else { Ok(()) }
        });
    }
    cluster.run_cli(&["admin", "verify"]).expect_success();
}

#[test]
fn repair_a_flipped_bit_on_every_node_without_any_read() {
    let mut cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    let (bucket, keys) =
        (client.create_bucket(), Vec::from_iter((0..400).map(|index| format!("key-{index}"))));
    let put_key = |key: &String| client.put_object(&bucket, key, generate_content()).expect_version();
    let versions: Vec<u64> = keys.iter().map(put_key).collect();
    restart_nodes(&mut cluster, |cluster, index| {
        let path = find_first_large_table(&cluster.nodes[index].data_dir).unwrap();
        flip_bit(&path, |length| length * (index + 1) / 4);
    });
    for index in 0..3 {
        wait_until(|| {
            let log = cluster.read_node_log(index);
            assert!(!log.contains("abandoning"), "{log}");
            if log.contains("the damaged rows are repaired") { Ok(()) } else { Err(log) }
        });
    }
    cluster.wait_until_replicated();
    for (key, version) in keys.iter().zip(versions) {
        assert_eq!(cluster.connect_http(0).get_object(&bucket, key).expect_version(), version, "{key}");
    }
}

#[test]
fn abandon_unreadable_disk_only_after_it_has_repaired_two_damaged_voters() {
    let mut cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    client.call_operation("create_bucket", json!({ "bucket": "photos", "stripe_count": 1 })).expect_success();
    for index in 0..400 {
        client.put_object("photos", &format!("key-{index}"), generate_content()).expect_version();
    }
    let directory = PathBuf::from(&cluster.nodes[2].data_dir);
    let make_unreadable = |name: &str| {
        fs::rename(directory.join(name), directory.join(format!("{name}.saved"))).unwrap();
        // A read of this file at offset 0 fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", directory.join(name)).unwrap();
    };
    restart_nodes(&mut cluster, |cluster, index| {
        if index == 2 {
            return ["identity", "identity-copy", "cluster-version"].into_iter().for_each(make_unreadable);
        }
        let path = find_first_large_table(&cluster.nodes[index].data_dir).unwrap();
        let length = path.metadata().unwrap().len();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; length as usize * 3 / 4], length / 8).unwrap();
    });
    let has_abandoned_disk = |log: &str| {
        log.lines().any(|line| line.contains("replacing an unreadable file") && line.contains("identity"))
    };
    wait_until(|| {
        // The other voters have restarted without this node, and elect no leader before a waiver.
        cluster.run_cli(&["admin", "waive", "3", "--accept-data-loss"]);
        let log = cluster.read_node_log(2);
        assert!(!has_abandoned_disk(&log), "the node has abandoned the last intact copy: {log}");
        if log.contains("keeping the unreadable disk") { Ok(()) } else { Err(log) }
    });
    // The damage must not keep the node from replacing `cluster-version`, whose error does not pass.
    fs::rename(directory.join("identity.saved"), directory.join("identity")).unwrap();
    cluster.wait_until_replicated();

    cluster.kill_node(2);
    ["identity", "identity-copy"].into_iter().for_each(make_unreadable);
    cluster.restart_node(2);
    cluster.wait_until_replicated();
    assert!(has_abandoned_disk(&cluster.read_node_log(2)));
    assert_eq!(cluster.connect_http(2).list_all("photos", json!({})).0.len(), 400);
}

#[test]
fn recover_every_row_after_a_read_error_that_outlasts_the_commands() {
    let mut cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    client.call_operation("create_bucket", json!({ "bucket": "photos", "stripe_count": 1 })).expect_success();
    for index in 0..400 {
        client.put_object("photos", &format!("key-{index}"), generate_content()).expect_version();
    }
    cluster.wait_until_replicated();
    let data_directory = cluster.nodes[0].data_dir.clone();
    (0..3).for_each(|index| cluster.kill_node(index));
    let path = find_first_large_table(&data_directory).unwrap();
    // A merge may unlink the table, but the node keeps reading this inode.
    let link = cluster.get_directory().join("damaged.table");
    fs::hard_link(path, &link).unwrap();
    flip_bit(&link, |length| length / 2);
    (1..3).for_each(|index| fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap());
    (0..3).for_each(|index| cluster.restart_node(index));
    let run_recovery = || cluster.run_cli(&["admin", "recover", "--accept-data-loss"]);
    for expected in ["blocked by damaged rows", "cannot read some rows"] {
        wait_until(|| {
            let output = run_recovery();
            assert_ne!(output.exit_code, Some(0), "{output:?}");
            if output.stdout.contains(expected) { Ok(()) } else { Err(format!("{output:?}")) }
        });
    }
    flip_bit(&link, |length| length / 2);
    cluster.wait_until_replicated();
    assert_eq!(cluster.connect_http(1).list_all("photos", json!({})).0.len(), 400);
}

#[test]
fn keep_accepting_writes_after_a_batch_delete_of_large_records() {
    let cluster = start_small_nodes();
    let client = cluster.connect_http(0);
    let (bucket, content) = (client.create_bucket(), generate_content());
    let keys = Vec::from_iter((0..1000).map(|index| format!("key-{index}")));
    keys.iter().for_each(|key| _ = client.put_object(&bucket, key, content.clone()).expect_version());
    let requests = Vec::from_iter(keys.iter().map(|key| json!({ "bucket": bucket, "key": key })));
    wait_until(|| {
        client.call_operation("batch_delete_objects", json!({ "requests": requests })).check_success()?;
        let key_count = client.list_all(&bucket, json!({})).0.len();
        if key_count == 0 { Ok(()) } else { Err(format!("{key_count} keys remain")) }
    });
    BucketModel::create(&client).check_keys(&client);
}

/// A tmpfs on each node's data directory, which only the current thread and its child processes see.
struct SmallDisks(Vec<PathBuf>);

impl SmallDisks {
    /// Returns `None` without the privilege to mount.
    fn mount_in(directory: &Path, node_count: usize) -> Option<SmallDisks> {
        // SAFETY: The flags leave the table of file descriptors shared.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.ok()?;
        run_command(Command::new("mount").args(["--make-rprivate", "/"])).expect_success();
        let paths = Vec::from_iter((1..=node_count).map(|id| directory.join(format!("node-{id}/data"))));
        for path in &paths {
            fs::create_dir_all(path).unwrap();
            run_command(Command::new("mount").args(["-t", "tmpfs", "-o", "size=96m", "none"]).arg(path))
                .expect_success();
        }
        Some(SmallDisks(paths))
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        run_command(Command::new("umount").arg("--lazy").args(&self.0));
    }
}

fn acknowledge_garbage(client: &HttpClient, bucket: &str) {
    let mut token = Value::Null;
    loop {
        let request = json!({ "bucket": bucket, "min_age_ms": 0, "continuation_token": token });
        let page = client.call_operation("list_garbage", request).expect_success();
        let ids = Vec::from_iter(get_array(&page["entries"]).iter().map(|entry| &entry["garbage_id"]));
        if !ids.is_empty() {
            client
                .call_operation("acknowledge_garbage", json!({ "bucket": bucket, "garbage_ids": ids }))
                .expect_success();
        }
        token = page["next_continuation_token"].clone();
        if token.is_null() {
            return;
        }
    }
}

#[test]
fn serve_reads_restart_and_regain_space_on_full_disks() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disks) = SmallDisks::mount_in(directory.path(), 3) else {
        return eprintln!("skipped: mounting a tmpfs needs root");
    };
    let (mut cluster, disks) = (DevCluster::start_in_directory(directory, 3), disks);
    let (client, content) = (cluster.connect_http(0), generate_content());
    let bucket = client.create_bucket();
    let put_key = |index: usize| client.put_object(&bucket, &format!("key-{index}"), content.clone());
    // A merge in progress may cause a brief refusal before the disks are full.
    (0..2000).for_each(|index| _ = wait_until(|| put_key(index).check_success()));
    let key_count = (2000..10_000).find(|&index| put_key(index).status == 507).unwrap();

    let (mut revision, mut refusal_count) =
        (client.get_object(&bucket, "key-0").expect_success()["revision"].clone(), 0);
    while refusal_count < 500 {
        let fields = json!({ "if_revision": revision, "locations": generate_content()["locations"] });
        match client.call_on_key("relocate_object", &bucket, "key-0", fields) {
            response if response.status == 507 => refusal_count += 1,
            response => revision = response.expect_success()["revision"].clone(),
        }
    }

    restart_nodes(&mut cluster, |_, index| {
        _ = fs::write(disks.0[index].join("filler"), vec![1; 96 << 20]).unwrap_err()
    });
    wait_until_ready(&cluster);
    let client = cluster.connect_http(0);
    assert_eq!(client.get_object(&bucket, "key-0").expect_success()["revision"], revision);
    disks.0.iter().for_each(|path| fs::remove_file(path.join("filler")).unwrap());

    for key in (0..key_count / 4).map(|index| format!("key-{index}")) {
        wait_until(|| {
            client
                .delete_object(&bucket, &key, json!({}))
                .check_success()
                .inspect_err(|_| acknowledge_garbage(&client, &bucket))
        });
    }
    acknowledge_garbage(&client, &bucket);
    for key in (0..key_count / 8).map(|index| format!("new-{index}")) {
        wait_until(|| client.put_object(&bucket, &key, content.clone()).check_success());
    }
    cluster.wait_until_replicated();
}

/// Appends to a file in each of `directories` until its disk is full.
fn fill_disks(directories: &[PathBuf]) {
    for directory in directories {
        let mut file = fs::File::options().append(true).create(true).open(directory.join("filler")).unwrap();
        while file.write_all(&[1; 64 << 10]).is_ok() {}
    }
}

#[test]
fn restart_and_serve_reads_while_another_program_keeps_filling_the_disks() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disks) = SmallDisks::mount_in(directory.path(), 3) else {
        return eprintln!("skipped: mounting a tmpfs needs root");
    };
    let (mut cluster, disks) = (DevCluster::start_in_directory(directory, 3), disks);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let version = client.put_object(&bucket, "key", json!({})).expect_version();
    for _ in 0..3 {
        restart_nodes(&mut cluster, |_, _| fill_disks(&disks.0));
        wait_until(|| {
            fill_disks(&disks.0);
            let client = cluster.connect_http(0);
            client.send_request("GET", "/health", &[], b"")?.check_success()?;
            client.get_object(&bucket, "key").check_success()
        });
        assert_eq!(cluster.connect_http(0).get_object(&bucket, "key").expect_version(), version);
    }
}

#[test]
fn rebuild_an_abandoned_disk_whose_data_leaves_no_space_for_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let Some(_disks) = SmallDisks::mount_in(directory.path(), 3) else {
        return eprintln!("skipped: mounting a tmpfs needs root");
    };
    let mut cluster = DevCluster::start_in_directory(directory, 3);
    let (client, content) = (cluster.connect_http(0), generate_content());
    let bucket = client.create_bucket();
    let put_key = |index: usize| client.put_object(&bucket, &format!("key-{index}"), content.clone());
    (0..2600).for_each(|index| _ = wait_until(|| put_key(index).check_success()));
    cluster.kill_node(2);
    for name in ["identity", "identity-copy"] {
        flip_bit(&cluster.nodes[2].data_dir.join(name), |_| 0);
    }
    cluster.restart_node(2);
    wait_until_ready(&cluster);
    wait_until(|| put_key(2600).check_success());
    cluster.run_cli(&["admin", "verify"]).expect_success();
}

/// Each zone has room for about 6,000 records, and repair would add half of the data to each surviving one.
#[test]
fn keep_accepting_puts_when_a_zone_is_lost_and_its_repair_does_not_fit() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disks) = SmallDisks::mount_in(directory.path(), 6) else {
        return eprintln!("skipped: mounting a tmpfs needs root");
    };
    let (mut cluster, _disks) = (DevCluster::start_in_directory(directory, 6), disks);
    let (client, content) = (cluster.connect_http(0), generate_content());
    client
        .call_operation("create_bucket", json!({ "bucket": "photos", "stripe_count": 384 }))
        .expect_success();
    let put_key = |index: usize| client.put_object("photos", &format!("key-{index}"), content.clone());
    (0..4300).for_each(|index| _ = wait_until(|| put_key(index).check_success()));

    cluster.run_admin("configure --zone-repair-delay-s 1 --max-copies-per-node 16").expect_success();
    let lost = Vec::from_iter((0..6).filter(|&index| cluster.nodes[index].zone == "c"));
    lost.iter().for_each(|&index| cluster.kill_node(index));
    let plan = cluster.wait_for_plan(|plan| {
        for key in (0..20).map(|index| format!("small-{index}")) {
            assert_ne!(client.put_object("photos", &key, json!({})).status, 507, "{plan}");
        }
        plan["nodes"][lost[0]]["down_for_s"].as_u64() >= Some(20) && plan["extra_copy_count"] != 0
    });
    assert!(plan["extra_copy_count"].as_u64() < Some(97), "every copy fits: {plan}");
    // The copies give their space back.
    (4300..5400).for_each(|index| _ = wait_until(|| put_key(index).check_success()));
}

#[test]
fn keep_descriptors_for_the_log_while_handshakes_stall() {
    let mut cluster = start_small_nodes();
    cluster.kill_node(0);
    cluster.nodes[0].command.splice(..0, ["prlimit", "--nofile=256"].map(String::from));
    cluster.restart_node(0);
    wait_until_ready(&cluster);
    let client = cluster.connect_http(1);
    client.call_operation("create_bucket", json!({ "bucket": "photos" })).expect_success();
    // Each round fills a write buffer, whose flush opens a file.
    for round in 0..3 {
        let connect = |_| std::net::TcpStream::connect(&cluster.nodes[0].address);
        let _sockets: Vec<_> = (0..300).map(connect).collect::<Result<_, _>>().expect("the node has stopped");
        for index in 0..200 {
            client.put_object("photos", &format!("key-{round}-{index}"), generate_content()).expect_version();
        }
    }
    assert!(!cluster.read_node_log(0).contains("Too many open files"));
    wait_until_ready(&cluster);
}
