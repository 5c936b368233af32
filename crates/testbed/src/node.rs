//! One node: its launch command and the resources that outlive its processes.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::cgroup::Cgroups;
use crate::command::{CleanupGuard, create_shell_command, find_program};
use crate::disk::Disk;
use crate::loop_device::DiskStatistics;
use crate::process::Supervisor;
use crate::sync_delay::SyncDelay;

const JOIN_CGROUP_SCRIPT: &str = r#"[ -z "$1" ] || echo $$ > "$1" || exit; shift; exec "$@""#;
/// The capability lets a node's user ID access the program and the output directory.
const SETPRIV_OPTIONS: [&str; 3] = ["--inh-caps=+dac_override", "--ambient-caps=+dac_override", "--"];

#[derive(Clone, Debug, Serialize)]
pub struct NodeDescription {
    /// The node's index plus 1.
    pub id: u32,
    /// The node's index modulo 3.
    pub zone: usize,
    pub zone_name: String,
    pub address: SocketAddr,
    pub http_address: SocketAddr,
    pub cores: Vec<usize>,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
}

impl NodeDescription {
    pub fn get_config_path(&self) -> PathBuf {
        self.log_path.with_extension("toml")
    }
}

/// Totals over all processes of a node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeStatistics {
    pub is_running: bool,
    pub cpu_time_s: f64,
    pub peak_rss_bytes: u64,
    /// `None` if the node has no loop device.
    pub disk: Option<DiskStatistics>,
}

#[derive(Clone, Debug)]
pub struct UnexpectedExit {
    pub node_id: u32,
    pub detected_at: Instant,
    pub status: String,
}

/// Stands for the memory of the node's host, which holds its boot marker.
pub(crate) struct RuntimeDirectory {
    path: PathBuf,
    _guard: CleanupGuard,
}

impl RuntimeDirectory {
    pub fn create() -> Result<RuntimeDirectory> {
        let path = tempfile::TempDir::with_prefix_in("zonemeta-testbed-", "/dev/shm")?.keep();
        Ok(RuntimeDirectory { _guard: CleanupGuard::spawn(r#"rm -rf "$1""#, &[path.as_os_str()])?, path })
    }

    pub fn erase(&self) -> Result<()> {
        Ok(fs::read_dir(&self.path)?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))?)
    }
}

pub(crate) struct Node {
    pub description: NodeDescription,
    pub program: PathBuf,
    pub process_group: i32,
    /// Present if routing rules identify the node by user ID.
    pub user_id: Option<u32>,
    /// Present if a fault slows the node's disk.
    pub sync_delay: Option<SyncDelay>,
    pub supervisor: Arc<Supervisor>,
    pub runtime_directory: RuntimeDirectory,
    /// Dropped before `disk`, so that disk limits do not delay the unmount.
    pub cgroups: Cgroups,
    pub disk: Disk,
}

impl Node {
    pub fn start_process(&self) -> Result<()> {
        let cores = self.description.cores.clone();
        self.create_data_directory()
            .and_then(|()| self.create_command())
            .and_then(|command| self.supervisor.start_process(command, cores, self.sync_delay.as_ref()))
            .with_context(|| format!("cannot start node {}", self.description.id))
    }

    pub fn get_statistics(&self) -> NodeStatistics {
        let state = self.supervisor.sample_state();
        NodeStatistics {
            is_running: state.pid.is_some(),
            cpu_time_s: state.get_cpu_time_s(),
            peak_rss_bytes: state.peak_rss_bytes,
            disk: self.disk.get_statistics(),
        }
    }

    pub fn get_unexpected_exits(&self) -> impl Iterator<Item = UnexpectedExit> {
        let node_id = self.description.id;
        let exits = self.supervisor.sample_state().unexpected_exits.into_iter();
        exits.map(move |(detected_at, status)| UnexpectedExit { node_id, detected_at, status })
    }

    fn create_data_directory(&self) -> Result<()> {
        let directory = &self.description.data_directory;
        if !directory.exists() {
            fs::create_dir(directory)?;
            std::os::unix::fs::chown(directory, self.user_id, None)?;
            File::open(directory)?.sync_all()?;
        }
        Ok(())
    }

    /// Each stage calls `exec`, so the node keeps the child's process ID.
    fn create_command(&self) -> Result<Command> {
        let mut command = create_shell_command(JOIN_CGROUP_SCRIPT);
        command.arg(self.cgroups.get_process_list_path().unwrap_or_default());
        if let Some(user_id) = self.user_id {
            command.arg(find_program("setpriv")?).arg(format!("--reuid={user_id}")).args(SETPRIV_OPTIONS);
        }
        command.arg(&self.program).args(["node", "--config"]).arg(self.description.get_config_path());
        command.env("RUNTIME_DIRECTORY", &self.runtime_directory.path);
        let log = File::options().append(true).open(&self.description.log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(self.process_group);
        Ok(command)
    }
}
