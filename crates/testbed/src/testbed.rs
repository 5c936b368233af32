//! The public handle of a running cluster.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Result, ensure};

use crate::cgroup::DiskLimits;
use crate::cluster::Cluster;
use crate::lock_mutex;
use crate::namespaces::Namespaces;
use crate::node::{Node, NodeDescription, NodeStatistics, UnexpectedExit};
use crate::node_config::write_configs;
use crate::schedule::{FaultEvent, FaultLog, Schedule, Transition, run_transition};
use crate::settings::{Environment, TestbedSettings};
use crate::setup::{Setup, Unenforced};

/// A running cluster. Dropping it, or the termination of this process by any signal, kills the
/// nodes and removes everything except their logs and configuration files.
pub struct Testbed {
    cluster: Arc<Cluster>,
    nodes: Vec<NodeDescription>,
    generator_cores: Vec<usize>,
    unenforced: Vec<Unenforced>,
    environment: Environment,
    schedule: Mutex<Option<Schedule>>,
    fault_log: Arc<Mutex<FaultLog>>,
}

impl Testbed {
    /// Starts the nodes on cores from the calling thread's affinity mask, with every limit except
    /// the disk and packet limits in force. Does not wait until they are ready.
    pub fn start(namespaces: Namespaces, settings: TestbedSettings) -> Result<Self> {
        settings.validate()?;
        let mut setup = Setup { namespaces, settings: &settings, unenforced: Vec::new() };
        let (cluster, generator_cores) = setup.create_cluster()?;
        let nodes: Vec<_> = cluster.nodes.iter().map(|node| node.description.clone()).collect();
        let initial_count = settings.node_count - settings.spare_node_count;
        write_configs(&nodes, initial_count, &settings)?;
        cluster.nodes[..initial_count].iter().try_for_each(Node::start_process)?;
        Ok(Self {
            cluster: Arc::new(cluster),
            nodes,
            generator_cores,
            unenforced: setup.unenforced,
            environment: settings.environment.clone(),
            schedule: Mutex::default(),
            fault_log: Arc::default(),
        })
    }

    pub fn get_nodes(&self) -> &[NodeDescription] {
        &self.nodes
    }

    /// Call once per spare node. `index` is into [`Self::get_nodes`].
    pub fn start_spare_node(&self, index: usize) -> Result<()> {
        self.cluster.nodes[index].start_process()
    }

    /// Kills a node that has left the cluster.
    pub fn stop_node(&self, index: usize) {
        self.cluster.nodes[index].supervisor.kill_process();
    }

    /// Returns the cores that no node uses, or all cores if `cores_per_node` is unenforced.
    pub fn get_generator_cores(&self) -> &[usize] {
        &self.generator_cores
    }

    pub fn get_unenforced(&self) -> &[Unenforced] {
        &self.unenforced
    }

    /// Keeps the disk images as small as their files, until [`Self::apply_limits`].
    pub fn start_discards(&self) -> Result<()> {
        self.cluster.nodes.iter().try_for_each(|node| node.disk.start_discards())
    }

    /// Applies the disk and packet limits. Also ends discards, because each blocks the writes to its image.
    pub fn apply_limits(&self) -> Result<()> {
        self.cluster.nodes.iter().try_for_each(|node| node.disk.stop_discards())?;
        self.set_limits(&self.environment)
    }

    pub fn remove_limits(&self) -> Result<()> {
        self.set_limits(&Environment::default())
    }

    fn set_limits(&self, environment: &Environment) -> Result<()> {
        if let (Some(firewall), Some(_)) = (&self.cluster.firewall, self.environment.get_packet_limit()) {
            firewall.set_packet_limits(environment)?;
        }
        self.cluster.set_disk_limits(DiskLimits::from(environment))
    }

    /// Removes a fault from the schedule. Has no effect on a fault that has already started.
    pub fn skip_fault(&self, fault_index: usize) {
        lock_mutex(&self.fault_log).skipped_faults.insert(fault_index);
    }

    /// Starts the fault schedule in the background, with `at_s` counted from `origin`.
    pub fn start_faults(&self, origin: Instant) -> Result<()> {
        let mut schedule = lock_mutex(&self.schedule);
        ensure!(
            schedule.is_none() && self.cluster.get_active_faults().is_empty(),
            "faults are scheduled or active; call restore_nodes before start_faults"
        );
        *schedule = Some(Schedule::start(self.cluster.clone(), self.fault_log.clone(), origin)?);
        Ok(())
    }

    /// Cancels the part of the schedule that is not due yet; active faults stay in force.
    /// Returns the error that ended the schedule, if any.
    pub fn stop_faults(&self) -> Result<()> {
        lock_mutex(&self.schedule).take().map_or(Ok(()), Schedule::stop)
    }

    /// Stops the schedule, removes the limits and reverts the active faults.
    pub fn restore_nodes(&self) -> Result<()> {
        self.stop_faults()?;
        self.remove_limits()?;
        run_transition(&self.cluster, &self.fault_log, Transition::Revert, self.cluster.get_active_faults())
    }

    pub fn get_fault_events(&self) -> Vec<FaultEvent> {
        lock_mutex(&self.fault_log).events.clone()
    }

    /// Returns one entry per node, in the order of [`Self::get_nodes`].
    pub fn get_statistics(&self) -> Vec<NodeStatistics> {
        self.cluster.nodes.iter().map(Node::get_statistics).collect()
    }

    /// Returns the exits that no fault caused. The testbed does not restart such a node.
    pub fn get_unexpected_exits(&self) -> Vec<UnexpectedExit> {
        self.cluster.nodes.iter().flat_map(Node::get_unexpected_exits).collect()
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        let _ = self.stop_faults();
        let _ = self.remove_limits();
    }
}
