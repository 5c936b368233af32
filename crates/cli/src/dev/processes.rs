//! Starts, reaps and stops the node processes of a local cluster.

use std::fs::File;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use super::directory::LocalNode;

/// How long a node may take to exit after SIGTERM before it gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Holds only children that are not yet reaped, so no signal goes to a reused process ID.
#[derive(Default)]
pub struct NodeProcesses {
    children: Vec<(LocalNode, Child)>,
}

impl NodeProcesses {
    /// Returns the process ID. The kernel kills the node when the calling *thread* ends, so that no node
    /// outlives a `zonemeta dev` that was itself killed.
    pub fn start_node(&mut self, node: &LocalNode) -> Result<u32> {
        let log = File::options().create(true).append(true).open(&node.log_path);
        let log = log.with_context(|| format!("cannot open {:?}", node.log_path))?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn().with_context(|| format!("cannot start {:?}", node.command))?;
        let pid = child.id().expect("a new child is not reaped");
        self.children.push((node.clone(), child));
        Ok(pid)
    }

    /// Reaps the next node that exits. Waits forever if none is running. Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> (LocalNode, ExitStatus) {
        if self.children.is_empty() {
            return std::future::pending().await;
        }
        let (status, index, _) =
            select_all(self.children.iter_mut().map(|(_, child)| Box::pin(child.wait()))).await;
        (self.children.swap_remove(index).0, status.expect("this process is the node's parent"))
    }

    pub async fn stop_nodes(mut self) {
        join_all(self.children.iter_mut().map(|(_, child)| stop_child(child))).await;
    }
}

/// Errors are ignored: they mean that the child has already exited.
async fn stop_child(child: &mut Child) {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        let _ = kill_process(pid, Signal::TERM);
        // A stopped process handles SIGTERM only after it resumes.
        let _ = kill_process(pid, Signal::CONT);
    }
    if tokio::time::timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}
