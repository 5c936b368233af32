//! Creates the resources of a cluster and records the settings that they cannot enforce.

use std::fmt;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow};
use serde::Serialize;

use crate::affinity::{assign_cores, get_thread_affinity};
use crate::cgroup::Cgroups;
use crate::cluster::Cluster;
use crate::command::CleanupGuard;
use crate::disk::Disk;
use crate::namespaces::Namespaces;
use crate::network::{Firewall, Subnet, get_user_id};
use crate::node::{Node, NodeDescription, RuntimeDirectory};
use crate::settings::{Action, Fault, TestbedSettings, ZONE_COUNT, ZONE_NAMES};
use crate::sync_delay::SyncDelay;

const DEFAULT_BASE_PORT: u16 = 7400;

/// A setting that the testbed applies only in part or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unenforced {
    /// The workload field, such as `environment.disk_iops` or `faults[0].action`.
    pub field: String,
    pub reason: String,
}

impl fmt::Display for Unenforced {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.field, self.reason)
    }
}

pub(crate) struct Setup<'a> {
    pub namespaces: Namespaces,
    pub settings: &'a TestbedSettings,
    pub unenforced: Vec<Unenforced>,
}

impl Setup<'_> {
    /// Returns the cluster, whose nodes are not started yet, and the generator's cores.
    pub fn create_cluster(&mut self) -> Result<(Cluster, Vec<usize>)> {
        let TestbedSettings { node_count, cores_per_node, .. } = *self.settings;
        let cores = get_thread_affinity()?;
        let assignment = assign_cores(&cores, node_count, cores_per_node);
        if !assignment.is_exclusive {
            let (required, available) = (node_count * cores_per_node + 1, cores.len());
            let error = anyhow!("the nodes and the generator require {required} cores and share {available}");
            self.record_field("cores_per_node", &error);
        }
        let subnet = Subnet::reserve()?;
        let firewall = self.create_firewall(&subnet);
        // The nodes join the guard's process group.
        let process_guard = CleanupGuard::spawn("kill -s KILL 0", &[])?;
        let mut nodes = Vec::new();
        for (index, cores) in assignment.node_cores.into_iter().enumerate() {
            let (description, disk) = self.create_files(index, &subnet, cores)?;
            nodes.push(Node {
                description,
                program: std::path::absolute(&self.settings.program)?,
                process_group: process_guard.get_process_group(),
                user_id: firewall.is_some().then(|| get_user_id(index)),
                sync_delay: self.create_sync_delay(index),
                supervisor: Arc::default(),
                runtime_directory: RuntimeDirectory::create()?,
                cgroups: self.create_cgroups(&disk),
                disk,
            });
        }
        self.unenforced.sort_by(|left, right| left.field.cmp(&right.field));
        let faults = self.settings.faults.clone();
        let (namespaces, state) = (self.namespaces, Default::default());
        let cluster = Cluster {
            _process_guard: process_guard,
            nodes,
            faults,
            firewall,
            namespaces,
            state,
            _subnet: subnet,
        };
        Ok((cluster, assignment.generator_cores))
    }

    fn create_firewall(&mut self, subnet: &Subnet) -> Option<Firewall> {
        let addresses = (0..self.settings.node_count).map(|index| subnet.get_address(index)).collect();
        let is_affected = |fault: &Fault| fault.action.is_dropping_packets();
        let result = Firewall::create(self.namespaces, addresses).context("packets are not dropped");
        if let (Err(error), Some((field, _))) = (&result, self.settings.environment.get_packet_limit()) {
            self.record_field(field, error);
        }
        result.inspect_err(|error| self.record_faults(is_affected, error)).ok()
    }

    fn create_files(
        &mut self,
        index: usize,
        subnet: &Subnet,
        cores: Vec<usize>,
    ) -> Result<(NodeDescription, Disk)> {
        let (id, zone) = (index as u32 + 1, index % ZONE_COUNT);
        let directory = std::path::absolute(&self.settings.output_directory)?.join(format!("node-{id}"));
        let log_path = directory.join("node.log");
        fs::create_dir_all(&directory)
            .and_then(|()| File::create(&log_path))
            .with_context(|| format!("cannot create {log_path:?}"))?;
        let mut disk = Disk::create(&directory)?;
        if let Some(image_directory) = &self.settings.image_directory {
            let image_path = image_directory.join(format!("node-{id}.img"));
            fs::create_dir_all(image_directory)
                .map_err(Error::from)
                .and_then(|()| disk.attach_device(self.namespaces, Some(&image_path)))
                .with_context(|| format!("cannot use the disk image {image_path:?}"))?;
        } else if let Err(error) = disk.attach_device(self.namespaces, None) {
            self.record_disk_limits(&error);
            self.record_faults(
                |fault| fault.action == Action::Kill,
                &error.context("unsynced writes survive"),
            );
        }
        let port = self.settings.base_port.unwrap_or(DEFAULT_BASE_PORT);
        let description = NodeDescription {
            id,
            zone,
            zone_name: ZONE_NAMES[zone].to_owned(),
            address: SocketAddr::from((subnet.get_address(index), port)),
            http_address: SocketAddr::from((subnet.get_address(index), port + 1)),
            cores,
            data_directory: disk.get_data_directory(),
            log_path,
        };
        Ok((description, disk))
    }

    fn create_cgroups(&mut self, disk: &Disk) -> Cgroups {
        let environment = &self.settings.environment;
        let mut cgroups = Cgroups::default();
        if let Some(memory_mib) = environment.memory_mib
            && let Err(error) = cgroups.limit_memory(memory_mib)
        {
            self.record_field("environment.memory_mib", &error);
        }
        if (environment.disk_mib_s.is_some() || environment.disk_iops.is_some())
            && let Some(device) = disk.get_device()
            && let Err(error) = cgroups.prepare_throttle(device)
        {
            self.record_disk_limits(&error);
        }
        cgroups
    }

    /// The filter adds two context switches to every sync, so only slowed nodes get it.
    fn create_sync_delay(&mut self, index: usize) -> Option<SyncDelay> {
        let node_count = self.settings.node_count;
        let is_affected = |fault: &Fault| {
            fault.action == Action::SlowDisk && fault.get_targets(node_count).contains(&index)
        };
        let result = self.settings.faults.iter().any(is_affected).then(SyncDelay::create)?;
        result.inspect_err(|error| self.record_faults(is_affected, error)).ok()
    }

    fn record_disk_limits(&mut self, error: &Error) {
        if self.settings.environment.disk_mib_s.is_some() {
            self.record_field("environment.disk_mib_s", error);
        }
        if self.settings.environment.disk_iops.is_some() {
            self.record_field("environment.disk_iops", error);
        }
    }

    fn record_faults(&mut self, is_affected: impl Fn(&Fault) -> bool, error: &Error) {
        for (index, _) in self.settings.faults.iter().enumerate().filter(|(_, fault)| is_affected(fault)) {
            self.record_field(&format!("faults[{index}].action"), error);
        }
    }

    /// Keeps one entry per field, with each distinct reason once.
    fn record_field(&mut self, field: &str, error: &Error) {
        let reason = format!("{error:#}");
        match self.unenforced.iter_mut().find(|entry| entry.field == field) {
            Some(entry) if entry.reason.contains(&reason) => {}
            Some(entry) => entry.reason += &format!("; {reason}"),
            None => self.unenforced.push(Unenforced { field: field.to_owned(), reason }),
        }
    }
}
