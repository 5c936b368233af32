//! A command that succeeds has synced its files and their names.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use rustix::thread::UnshareFlags;

use crate::cluster::get_shared_cluster;
use crate::process::*;

/// Asserts that `log`, which `sync_recorder.c` has written, covers everything under `directory`.
fn assert_synced_entries(directory: &Path, log: &str) {
    let has_line = |expected: String| log.lines().any(|line| line == expected);
    let parent_inode = directory.metadata().unwrap().ino();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, name, inode) = (entry.path(), entry.file_name(), entry.metadata().unwrap().ino());
        assert!(has_line(inode.to_string()), "{path:?} was not synced");
        assert!(
            has_line(format!("{parent_inode} {} {inode}", name.display())),
            "the name {path:?} was not synced"
        );
        if path.is_dir() {
            assert_synced_entries(&path, log);
        }
    }
}

/// Runs each of `command_lines` in one new directory, and checks that directory after each.
fn check_commands(build_program: impl Fn() -> Command, command_lines: &[&str]) {
    let directory = tempfile::tempdir().unwrap();
    let [library, log_path, output_directory] =
        ["recorder.so", "syncs.log", "output"].map(|name| directory.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/sync_recorder.c");
    run_command(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).expect_success();
    fs::create_dir(&output_directory).unwrap();
    for command_line in command_lines {
        let mut command = build_program();
        command.current_dir(&output_directory).env("LD_PRELOAD", &library).env("SYNC_LOG", &log_path);
        run_command(command.args(command_line.split(' '))).expect_success();
        assert_synced_entries(&output_directory, &fs::read_to_string(&log_path).unwrap());
    }
}

#[test]
fn sync_generated_and_renewed_credentials() {
    let command_lines = [
        "admin init --output-dir parent/cluster a=db1.test b=db2.test c=db3.test",
        "admin add-proxy --output-dir parent/cluster localhost",
        "admin renew parent/cluster",
        "admin renew parent/cluster --new-ca replacement",
    ];
    check_commands(|| build_command(PROGRAM), &command_lines);
}

#[test]
fn sync_the_name_of_an_export() {
    let cluster = get_shared_cluster();
    run_until_decided(cluster.build_client_command(PROGRAM).args(["bucket", "create", "synced-export"]));
    check_commands(|| cluster.build_client_command(PROGRAM), &["export backup.jsonl --bucket synced-export"]);
}

/// A failed sync leaves clean pages whose data the disk lacks. The test gets that state by changing the disk's image.
#[test]
fn resume_no_export_from_cached_pages_that_the_disk_lacks() {
    let (cluster, directory) = (get_shared_cluster(), tempfile::tempdir().unwrap());
    let bucket = cluster.connect_http(0).create_bucket();
    let [image_path, mount_point] = ["image", "output"].map(|name| directory.path().join(name));
    fs::create_dir(&mount_point).unwrap();
    // SAFETY: the flags do not unshare the file descriptors.
    if unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.is_err() {
        return eprintln!("skipped: mounting an image needs root");
    }
    run_command(Command::new("mount").args(["--make-rprivate", "/"])).expect_success();
    run_command(Command::new("/sbin/mkfs.ext4").arg("-q").arg(&image_path).arg("16M")).expect_success();
    run_command(Command::new("mount").args(["-o", "loop"]).args([&image_path, &mount_point]))
        .expect_success();

    let path = mount_point.join("backup.jsonl").display().to_string();
    cluster.run_cli(&["export", &path, "--bucket", &bucket]).expect_success();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 5).and_then(|()| file.sync_all()).unwrap();
    let (cached, image) = (fs::read(&path).unwrap(), fs::read(&image_path).unwrap());
    let offset = image.windows(cached.len()).position(|bytes| bytes == cached).unwrap();
    let image_file = fs::File::options().write(true).open(&image_path).unwrap();
    image_file.write_all_at(&[0; 16], offset as u64).unwrap();

    let output = cluster.run_cli(&["export", &path, "--resume"]);
    run_command(Command::new("umount").arg("--lazy").arg(&mount_point)).expect_success();
    output.expect_failure(1, "line 1 is invalid");
}
