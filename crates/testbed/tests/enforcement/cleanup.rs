use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::fixture::{STAND_IN, create_directory, wait_until};

/// Returns the loop devices whose image is in `directory`.
fn list_loop_devices(directory: &Path) -> Vec<PathBuf> {
    let devices = fs::read_dir("/sys/block").into_iter().flatten().map(|entry| entry.unwrap().path());
    let read_image_path = |device: &PathBuf| fs::read_to_string(device.join("loop/backing_file"));
    devices
        .filter(|device| read_image_path(device).is_ok_and(|path| Path::new(&path).starts_with(directory)))
        .collect()
}

fn list_node_cgroups(pid: &str) -> Vec<PathBuf> {
    let memberships = fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap();
    let lines = memberships.lines().filter(|line| line.contains("zonemeta-testbed-"));
    lines
        .map(|line| format!("/sys/fs/cgroup/{}", line.split_once(':').unwrap().1.replace(':', "")).into())
        .collect()
}

fn is_running(pid: &str) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|status| !status.contains(") Z "))
}

fn list_file_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Terminates a testbed with one paused node by `signal`, or by dropping it.
fn check_cleanup(signal: Option<Signal>) {
    let directory = create_directory();
    // A limit unique to this call identifies its entries among the cgroup v1 throttle rules.
    let disk_iops = (std::process::id() * 100 + signal.map_or(0, Signal::as_raw) as u32).to_string();
    let mut command = Command::new(STAND_IN);
    command.arg("host").arg(directory.path()).arg(&disk_iops);
    let mut host = command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
    assert_eq!(BufReader::new(host.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "ready");
    let node_directories = [1, 2, 3].map(|id| directory.path().join(format!("node-{id}")));
    let read_pid = |path: &PathBuf| fs::read_to_string(path.join("node.log")).unwrap().trim().to_owned();
    let pids = node_directories.each_ref().map(read_pid);
    let cgroups: Vec<_> = pids.iter().flat_map(|pid| list_node_cgroups(pid)).collect();
    assert!(pids.iter().all(|pid| is_running(pid)) && cgroups.iter().all(|path| path.exists()));
    if std::env::var_os("ZONEMETA_REQUIRE_ENFORCEMENT").is_some() {
        assert_eq!((list_loop_devices(directory.path()).len(), cgroups.len()), (3, 3));
    }

    if let Some(signal) = signal {
        kill_process_group(Pid::from_child(&host), signal).unwrap();
    }
    assert_eq!(host.wait().unwrap().success(), signal.is_none());
    wait_until("the nodes have exited", || !pids.iter().any(|pid| is_running(pid)));
    wait_until("the cgroups are removed", || !cgroups.iter().any(|path| path.exists()));
    wait_until("the loop devices are detached", || list_loop_devices(directory.path()).is_empty());
    for path in &node_directories {
        wait_until("the disks are removed", || list_file_names(path) == ["node.log", "node.toml"]);
    }
    let rules =
        fs::read_to_string("/sys/fs/cgroup/blkio/blkio.throttle.write_iops_device").unwrap_or_default();
    assert!(!rules.split_whitespace().any(|word| word == disk_iops), "{rules}");
}

#[test]
fn remove_everything_on_drop() {
    check_cleanup(None);
}

#[test]
fn remove_everything_on_sigint() {
    check_cleanup(Some(Signal::INT));
}

#[test]
fn remove_everything_on_sigterm() {
    check_cleanup(Some(Signal::TERM));
}

#[test]
fn remove_everything_on_sigkill() {
    check_cleanup(Some(Signal::KILL));
}
