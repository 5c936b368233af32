//! Applies and reverts faults and disk limits.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use crate::cgroup::DiskLimits;
use crate::command::CleanupGuard;
use crate::lock_mutex;
use crate::namespaces::Namespaces;
use crate::network::{Firewall, Subnet};
use crate::node::Node;
use crate::settings::{Action, Fault};

#[derive(Default)]
pub(crate) struct ClusterState {
    active_faults: BTreeSet<usize>,
    disk_limits: DiskLimits,
}

/// Fields are dropped in order: processes, their cgroups and disks, then the network.
pub(crate) struct Cluster {
    pub _process_guard: CleanupGuard,
    pub nodes: Vec<Node>,
    pub faults: Vec<Fault>,
    pub firewall: Option<Firewall>,
    pub namespaces: Namespaces,
    /// Locked for the whole of each change, which serializes them.
    pub state: Mutex<ClusterState>,
    pub _subnet: Subnet,
}

type Target<'a> = (&'a Fault, &'a Node);

impl Cluster {
    pub fn set_disk_limits(&self, limits: DiskLimits) -> Result<()> {
        let mut state = lock_mutex(&self.state);
        state.disk_limits = limits;
        self.nodes.iter().try_for_each(|node| node.cgroups.set_disk_limits(limits))
    }

    pub fn get_active_faults(&self) -> Vec<usize> {
        lock_mutex(&self.state).active_faults.iter().copied().collect()
    }

    /// Applies the faults to all their targets simultaneously.
    ///
    /// A power loss begins with SIGSTOP, which takes microseconds and sends no packet. The slower
    /// file system shutdown and firewall update follow, and only then SIGKILL closes the sockets.
    pub fn apply_faults(&self, fault_indexes: &[usize]) -> Result<()> {
        let mut state = lock_mutex(&self.state);
        let targets = self.get_targets(fault_indexes);
        targets.iter().for_each(|&(fault, node)| begin_fault(fault, node));
        let lasting_faults =
            fault_indexes.iter().filter(|&&index| self.faults[index].action != Action::Restart);
        state.active_faults.extend(lasting_faults);
        let state = &*state;
        run_concurrently(&targets, complete_fault, || self.update_firewall(state, &targets))?;
        for (_, node) in targets.iter().filter(|(fault, _)| fault.action.is_power_loss()) {
            node.supervisor.kill_process();
        }
        Ok(())
    }

    /// Reverts the faults. Nodes that lost power stay silent until their disks are mounted.
    pub fn revert_faults(&self, fault_indexes: &[usize]) -> Result<()> {
        if self.namespaces.is_private() {
            self.namespaces.check_private()?;
        }
        let mut state = lock_mutex(&self.state);
        let targets = self.get_targets(fault_indexes);
        let limits = state.disk_limits;
        run_concurrently(&targets, |fault, node| end_fault(fault, node, limits), || Ok(()))?;
        state.active_faults.retain(|index| !fault_indexes.contains(index));
        self.update_firewall(&state, &targets)?;
        let mut stopped_targets = targets.iter().filter(|(fault, _)| fault.action.is_power_loss());
        stopped_targets.try_for_each(|(_, node)| node.start_process())
    }

    fn get_targets(&self, fault_indexes: &[usize]) -> Vec<Target<'_>> {
        let mut targets = Vec::new();
        for fault in fault_indexes.iter().map(|&index| &self.faults[index]) {
            let node_indexes = fault.get_targets(self.nodes.len());
            targets.extend(node_indexes.into_iter().map(|index| (fault, &self.nodes[index])));
        }
        targets
    }

    fn update_firewall(&self, state: &ClusterState, changed_targets: &[Target]) -> Result<()> {
        match &self.firewall {
            Some(firewall) if changed_targets.iter().any(|(fault, _)| fault.action.is_dropping_packets()) => {
                let faults: Vec<_> = state.active_faults.iter().map(|&index| &self.faults[index]).collect();
                firewall.set_faults(&faults)
            }
            _ => Ok(()),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // A process cannot exit while it waits for throttled I/O.
        let _ = self.set_disk_limits(DiskLimits::default());
        self.nodes.iter().for_each(|node| node.supervisor.kill_process());
        for node in &self.nodes {
            node.supervisor.wait_for_exit();
            // Otherwise the unmount would write the dirty pages to an image that is discarded.
            let _ = node.disk.shut_down();
        }
    }
}

/// The part of a fault that does not block.
fn begin_fault(fault: &Fault, node: &Node) {
    match fault.action {
        Action::Kill | Action::Wipe | Action::Pause => node.supervisor.send_signal(Signal::STOP),
        Action::Restart => node.supervisor.kill_process(),
        Action::Stop => {
            node.supervisor.expect_exit();
            node.supervisor.send_signal(Signal::TERM);
        }
        Action::SlowDisk => set_sync_delay(node, fault.fsync_delay_ms.unwrap_or(0.0)),
        Action::Partition | Action::PacketLoss => {}
    }
}

fn complete_fault(fault: &Fault, node: &Node) -> Result<()> {
    match fault.action {
        Action::Kill | Action::Wipe => {
            // A thread that has not stopped yet may exit on an I/O error.
            node.supervisor.expect_exit();
            node.disk.shut_down()
        }
        Action::Restart => {
            node.supervisor.wait_for_exit();
            node.start_process()
        }
        Action::Stop | Action::Pause | Action::Partition | Action::SlowDisk | Action::PacketLoss => Ok(()),
    }
}

fn end_fault(fault: &Fault, node: &Node, limits: DiskLimits) -> Result<()> {
    match fault.action {
        Action::Kill | Action::Wipe => {
            // Formatting and journal replay are not part of the workload.
            node.cgroups.set_disk_limits(DiskLimits::default())?;
            node.supervisor.kill_process();
            node.supervisor.wait_for_exit();
            node.runtime_directory.erase()?;
            if fault.action == Action::Wipe { node.disk.erase() } else { node.disk.remount() }?;
            node.cgroups.set_disk_limits(limits)?;
        }
        Action::Stop => {
            node.supervisor.kill_process();
            node.supervisor.wait_for_exit();
            node.start_process()?;
        }
        Action::Pause => node.supervisor.send_signal(Signal::CONT),
        Action::SlowDisk => set_sync_delay(node, 0.0),
        Action::Restart | Action::Partition | Action::PacketLoss => {}
    }
    Ok(())
}

fn set_sync_delay(node: &Node, delay_ms: f64) {
    if let Some(sync_delay) = &node.sync_delay {
        sync_delay.set_delay(Duration::from_secs_f64(delay_ms / 1e3));
    }
}

/// Runs `run_target` on one thread per target, and `run_local` on the calling thread meanwhile.
fn run_concurrently(
    targets: &[Target],
    run_target: impl Fn(&Fault, &Node) -> Result<()> + Sync,
    run_local: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let run_target = &run_target;
    thread::scope(|scope| {
        let threads: Vec<_> =
            targets.iter().map(|&(fault, node)| scope.spawn(move || run_target(fault, node))).collect();
        run_local()?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("a fault thread panicked"))
    })
}
