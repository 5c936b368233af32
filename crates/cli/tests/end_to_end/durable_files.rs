//! A command that succeeds has synced its files and their names.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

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
