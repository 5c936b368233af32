//! A phase of some runs: up to three tolerated failures follow each other under load, and none ends until the cluster
//! has served every shard and finished all repair that the healthy nodes allow.

mod impairment;

use std::time::Duration;

use zonemeta_client::Options;
use zonemeta_liveness::DATA_TIMEOUT;
use zonemeta_protocol::{
    ClusterChange, ClusterSettings, Condition, NodeId, Operation, ReplicaStatus, ShardRequest,
};

use crate::clients::Caller;
use crate::machine::MAX_WORKER_COUNT;
use crate::network::{Channel, Link, TimedProbability};
use crate::outage::RESTART_DELAY;
use crate::partitions::{ALL_CHANNELS, list_links, list_two_way_links};
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::second_failure::has_standbys;
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::workload::KEYS;
use crate::world::{CheckResult, Event, World, get_node_id, get_node_index};

const MAX_FAILURE_COUNT: usize = 3;
/// The guaranteed time until every shard accepts writes.
const WRITE_TIMEOUT: Nanos = 10 * SECOND;
/// From a failure until the repair is complete. The repair delays are 1 s.
const REPAIR_TIMEOUT: Nanos = 60 * SECOND;
/// A node that hangs sends healthy heartbeats for up to 4 s, and its outage starts with the last one. Until
/// [`RESTART_DELAY`] later, a restart may wait for it, and the controller may still move a replica to it.
const MIN_FAILURE_INTERVAL: Nanos = 4 * SECOND + RESTART_DELAY;
const MAX_REBOOT_TIME: Nanos = 2 * SECOND;
/// After reboots that need a waiver, the limits for service and repair count from this time on.
const REBOOT_GRACE_PERIOD: Nanos = 4 * SECOND;
/// From the reboots until the operator reads the status. A started node counts a peer whose data links are cut as live
/// for [`DATA_TIMEOUT`], and names no live node.
const STATUS_READ_DELAY: Nanos = MAX_REBOOT_TIME + DATA_TIMEOUT.as_nanos() as Nanos + SECOND;
/// Exceeds the duration of the phase.
const MAX_LOAD_DURATION: Nanos = 1_000 * SECOND;
/// Lowers the load, which bounds the cost of a long phase.
const MIN_OPERATION_INTERVAL: Nanos = 100 * MILLISECOND;
const SAMPLE_INTERVAL: Nanos = SECOND / 2;
/// Its keys are not in the checked history.
const PROBE_BUCKET: &str = "probe";

/// A way in which a node stops taking part in commits.
#[derive(Clone, Copy, Debug)]
enum FailureKind {
    PowerLoss,
    ProcessPause,
    WorkerPause,
    HungDisk,
    /// The engine accepts no write.
    WriteStall,
    Isolation,
    InboundCut,
    OutboundCut,
    ChannelCut(Channel),
}

const FAILURE_KINDS: [(&str, FailureKind); 10] = [
    ("lasting_power_loss", FailureKind::PowerLoss),
    ("lasting_process_pause", FailureKind::ProcessPause),
    ("lasting_worker_pause", FailureKind::WorkerPause),
    ("lasting_hung_disk", FailureKind::HungDisk),
    ("lasting_write_stall", FailureKind::WriteStall),
    ("lasting_isolation", FailureKind::Isolation),
    ("lasting_inbound_cut", FailureKind::InboundCut),
    ("lasting_outbound_cut", FailureKind::OutboundCut),
    ("lasting_heartbeat_cut", FailureKind::ChannelCut(Channel::Heartbeat)),
    ("lasting_data_cut", FailureKind::ChannelCut(Channel::Data)),
];

struct LastingFaults {
    /// The active nodes that have not failed.
    healthy_nodes: Vec<usize>,
    blocked_links: Vec<Link>,
}

impl LastingFaults {
    fn list_zone_nodes(&self, zone: usize) -> Vec<usize> {
        self.healthy_nodes.iter().copied().filter(|&node| get_zone(node) == zone).collect()
    }

    fn is_healthy(&self, node_id: NodeId) -> bool {
        self.healthy_nodes.contains(&get_node_index(node_id))
    }

    fn is_zone_lost(&self, zone: usize) -> bool {
        self.list_zone_nodes(zone).is_empty()
    }

    fn has_lost_zone(&self) -> bool {
        (0..ZONE_COUNT).any(|zone| self.is_zone_lost(zone))
    }

    fn are_standbys_expected(&self) -> bool {
        self.has_lost_zone() && (0..ZONE_COUNT).all(|zone| self.list_zone_nodes(zone).len() != 1)
    }

    /// Whether the target of a move has got its vote and failed, so that the move cannot end.
    fn has_failed_promotion(&self, replicas: &[(NodeId, ReplicaStatus)]) -> bool {
        replicas.iter().filter(|(id, status)| status.is_serving && self.is_healthy(*id)).any(|(_, leader)| {
            let target = leader.descriptor.pending_move.map(|pending| pending.to);
            target.is_some_and(|id| leader.voters.contains(&id) && !self.is_healthy(id))
        })
    }

    /// Whether a shard has a complete voter in each zone with a healthy node, and its third copy if a zone has none.
    fn is_shard_repaired(&self, replicas: &[(NodeId, ReplicaStatus)]) -> bool {
        let is_leader = |(id, status): &&(NodeId, ReplicaStatus)| status.is_serving && self.is_healthy(*id);
        let Some((_, leader)) = replicas.iter().find(is_leader) else { return false };
        let find_status = |node_id| replicas.iter().find(|(id, _)| *id == node_id).map(|(_, status)| status);
        let is_current = |node_id| {
            self.is_healthy(node_id)
                && find_status(node_id).is_some_and(|status| status.descriptor == leader.descriptor)
        };
        let is_voter_repaired = |&node_id: &NodeId| {
            self.is_zone_lost(get_zone(get_node_index(node_id)))
                || is_current(node_id)
                    && leader.voters.contains(&node_id)
                    && !leader.learners.contains(&node_id)
                    && find_status(node_id).is_some_and(|status| status.voters.contains(&node_id))
        };
        leader.descriptor.nodes.iter().all(is_voter_repaired)
            && match self.has_lost_zone() {
                true => self.healthy_nodes.len() == 2 || leader.descriptor.extra_copy.is_some_and(is_current),
                false => leader.standbys.is_empty(),
            }
    }
}

impl World {
    /// Call on a recovered cluster.
    pub fn run_lasting_fault_phase(&mut self) -> CheckResult {
        let healthy_nodes: Vec<usize> =
            (0..self.machines.len()).filter(|&node| self.operator.is_active(node)).collect();
        if !self.random.draw_bool(if healthy_nodes.len() > 5 { 0.5 } else { 0.1 }) {
            return Ok(());
        }
        self.faults.add_count("final_lasting_faults", 1);
        self.operator.request_change(ClusterChange::Configure(ClusterSettings {
            node_repair_delay_s: Some(1),
            zone_repair_delay_s: Some(1),
            ..ClusterSettings::default()
        }));
        self.run_under_load(|world| {
            let mut faults = LastingFaults { healthy_nodes, blocked_links: Vec::new() };
            world.run_failures(&mut faults)?;
            world.end_lasting_faults(&faults);
            Ok(())
        })
    }

    /// Runs the random workload during `inject_faults`, and then checks the recovery and the history.
    pub fn run_under_load(&mut self, inject_faults: impl FnOnce(&mut World) -> CheckResult) -> CheckResult {
        let creation = self.generate_bucket_creation(PROBE_BUCKET);
        let _exists = self.execute_operation(creation)?;
        self.wait_for_recovery()?;

        self.model = Default::default();
        self.scenario.operation_interval = self.scenario.operation_interval.max(MIN_OPERATION_INTERVAL);
        // Lost requests would otherwise fail a write whatever the cluster does.
        self.clients.has_retransmissions = true;
        self.faults_end_time = self.get_time() + MAX_LOAD_DURATION;
        self.queue.schedule_after(0, Event::SubmitOperations);
        self.queue.schedule_after(0, Event::Reconfigure);
        let reconfiguration_interval = self.scenario.reconfiguration_interval;
        inject_faults(self)?;

        (self.faults_end_time, self.clients.has_retransmissions) = (self.get_time(), false);
        self.scenario.reconfiguration_interval = reconfiguration_interval;
        self.wait_for_recovery()?;
        self.check_orphaned_rows()?;
        let result = self.run_final_operations();
        self.check_history().and(result)
    }

    fn run_failures(&mut self, faults: &mut LastingFaults) -> CheckResult {
        for _ in 0..=self.random.draw_index(MAX_FAILURE_COUNT + 1).min(MAX_FAILURE_COUNT - 1) {
            if faults.has_lost_zone() && !faults.are_standbys_expected() {
                break;
            }
            let delay = self.random.draw_uniform(SECOND..=3 * SECOND);
            self.run_until(self.get_time() + delay, |_| false)?;
            // The failure meets the splits and moves that are in progress.
            self.scenario.reconfiguration_interval = None;
            if self.random.draw_bool(0.25) {
                return self.run_degradation(faults);
            }
            if (0..ZONE_COUNT).all(|zone| faults.list_zone_nodes(zone).len() > 1)
                && self.random.draw_bool(0.3)
            {
                return self.run_impaired_outage(faults);
            }
            let node = self.random.choose_item(&faults.healthy_nodes);
            let is_zone_failing = !faults.has_lost_zone() && self.random.draw_bool(0.6);
            let nodes = if is_zone_failing { faults.list_zone_nodes(get_zone(node)) } else { vec![node] };
            self.fail_nodes(&nodes, faults);
            self.wait_for_repair(faults, self.get_time())?;
            if self.random.draw_bool(0.3) {
                let start_time = self.restart_healthy_nodes(faults)?;
                self.wait_for_repair(faults, start_time)?;
            }
        }
        Ok(())
    }

    /// After the upgrade, only nodes that lose power together get a waiver, and only of the failed nodes that a status names.
    /// Returns the time from which the limits for service and repair count.
    fn restart_healthy_nodes(&mut self, faults: &LastingFaults) -> Result<Nanos, String> {
        tracing::info!("FAULT lasting_fault_with_restart");
        self.faults.add_count("lasting_fault_with_restart", 1);
        let (mut reboot_count, max_count_without_waiver) = (0, usize::from(self.is_upgraded()));
        let reboot_time = self.get_time();
        for &node in &faults.healthy_nodes {
            if self.random.draw_bool(0.5) {
                let restart_time = reboot_time + self.random.draw_log_uniform(MILLISECOND..=MAX_REBOOT_TIME);
                self.kill_process(node, StopKind::PowerLoss, restart_time);
                reboot_count += 1;
            }
        }
        if reboot_count <= max_count_without_waiver {
            return Ok(reboot_time);
        }
        self.run_until(reboot_time + STATUS_READ_DELAY, |_| false)?;
        let replicas = self.list_replicas().into_values().flatten().filter(|(id, _)| faults.is_healthy(*id));
        let awaited_ids =
            std::collections::BTreeSet::from_iter(replicas.flat_map(|(_, status)| status.awaited_nodes));
        let mut start_time = reboot_time;
        for node_id in awaited_ids.into_iter().filter(|&id| !faults.is_healthy(id)) {
            self.activity.add_count("waivers_after_lasting_fault", 1);
            self.waive_node(get_node_index(node_id));
            start_time = reboot_time + REBOOT_GRACE_PERIOD;
        }
        Ok(start_time)
    }

    fn fail_nodes(&mut self, nodes: &[usize], faults: &mut LastingFaults) {
        let (name, kind) = self.random.choose_item(&FAILURE_KINDS);
        let node_ids: Vec<u16> = nodes.iter().map(|&node| get_node_id(node).0).collect();
        tracing::info!("FAULT {name} of nodes {node_ids:?}");
        self.faults.add_count(name, 1);
        faults.healthy_nodes.retain(|node| !nodes.contains(node));
        // Clients reach the nodes in half of the cuts.
        let host_count = self.random.choose_item(&[self.machines.len(), self.network.get_host_count()]);
        let others: Vec<usize> = (0..host_count).filter(|host| !nodes.contains(host)).collect();
        let links = match kind {
            FailureKind::Isolation => list_two_way_links(&ALL_CHANNELS, nodes, &others),
            FailureKind::InboundCut => list_links(&ALL_CHANNELS, &others, nodes),
            FailureKind::OutboundCut => list_links(&ALL_CHANNELS, nodes, &others),
            FailureKind::ChannelCut(channel) => list_two_way_links(&[channel], nodes, &others),
            _ => Vec::new(),
        };
        self.network.block_links(&links);
        faults.blocked_links.extend(links);
        for &node in nodes {
            let worker_count = self.machines[node].get_member().map_or(MAX_WORKER_COUNT, |m| m.workers.len());
            let machine = &mut self.machines[node];
            match kind {
                FailureKind::PowerLoss => {
                    machine.conditions.powered_off_until = Nanos::MAX;
                    self.kill_process(node, StopKind::PowerLoss, self.get_time());
                }
                FailureKind::ProcessPause => machine.conditions.process_paused_until = Nanos::MAX,
                FailureKind::WorkerPause => {
                    machine.conditions.workers_paused_until[self.random.draw_index(worker_count)] = Nanos::MAX
                }
                FailureKind::HungDisk => machine.conditions.disk_hung_until = Nanos::MAX,
                FailureKind::WriteStall => {
                    machine.disk.update_engine_faults(|faults| faults.write_pressure = 1.5)
                }
                _ => {}
            }
        }
    }

    /// No node is down for all its peers, so only service is required.
    fn run_degradation(&mut self, faults: &mut LastingFaults) -> CheckResult {
        let end_time = self.get_time() + self.random.draw_uniform(5 * SECOND..=25 * SECOND);
        let node = self.random.choose_item(&faults.healthy_nodes);
        match self.random.draw_index(4) {
            0 => {
                let probability = self.random.choose_item(&[0.1, 0.3, 0.6]);
                tracing::info!("FAULT lasting_packet_loss of {probability} at node {}", get_node_id(node));
                self.faults.add_count("lasting_packet_loss", 1);
                self.network.host_losses[node] = TimedProbability { probability, end_time };
            }
            1 => {
                tracing::info!("FAULT lasting_slow_disk of node {}", get_node_id(node));
                self.faults.add_count("lasting_slow_disk", 1);
                self.machines[node].conditions.disk_slow_until = end_time;
            }
            _ => self.cut_partially(node, faults),
        }
        while self.get_time() < end_time {
            self.write_to_every_shard()?;
            self.run_until(self.get_time() + 4 * SAMPLE_INTERVAL, |_| false)?;
        }
        Ok(())
    }

    /// Cuts `node` from a node of another zone, or its zone from another one if all three are healthy.
    fn cut_partially(&mut self, node: usize, faults: &mut LastingFaults) {
        let mut peers = faults.healthy_nodes.clone();
        peers.retain(|&peer| get_zone(peer) != get_zone(node));
        let ends = [node, self.random.choose_item(&peers)];
        let [left, right] = match !faults.has_lost_zone() && self.random.draw_bool(0.5) {
            true => ends.map(|node| faults.list_zone_nodes(get_zone(node))),
            false => ends.map(|node| vec![node]),
        };
        let channels = self.random.choose_item(&[&ALL_CHANNELS[..], &ALL_CHANNELS[..1], &ALL_CHANNELS[1..]]);
        let links = match self.random.draw_bool(0.7) {
            true => list_two_way_links(channels, &left, &right),
            false => list_links(channels, &left, &right),
        };
        let link_count = links.len();
        tracing::info!(
            "FAULT lasting_partial_cut of {link_count} links, {channels:?}, from hosts {left:?} to {right:?}"
        );
        self.faults.add_count("lasting_partial_cut", 1);
        self.network.block_links(&links);
        faults.blocked_links.extend(links);
    }

    fn list_unrepaired_shards(&self, faults: &LastingFaults) -> Vec<u64> {
        let replicas = self.list_replicas();
        let is_repaired = |shard_id: &_| {
            replicas.get(shard_id).is_some_and(|replicas| {
                faults.is_shard_repaired(replicas)
                    && (!faults.are_standbys_expected() || has_standbys(replicas, &faults.healthy_nodes))
                    // That repair needs `Feature::LearnerDuringPromotion`.
                    || !self.is_upgraded() && faults.has_lost_zone() && faults.has_failed_promotion(replicas)
            })
        };
        self.invariants.list_shard_ids().filter(|shard_id| !is_repaired(shard_id)).map(|id| id.0).collect()
    }

    /// Every shard must accept writes meanwhile.
    fn wait_for_repair(&mut self, faults: &LastingFaults, start_time: Nanos) -> CheckResult {
        let mut repaired_count = 0;
        self.write_to_every_shard_before(start_time + WRITE_TIMEOUT)?;
        while repaired_count < 3 || self.get_time() < start_time + MIN_FAILURE_INTERVAL {
            self.run_until(self.get_time() + SAMPLE_INTERVAL, |_| false)?;
            // Constant writes would hide what an idle shard fails to do.
            if self.random.draw_bool(0.15) {
                self.write_to_every_shard()?;
            }
            let shard_ids = self.list_unrepaired_shards(faults);
            if !shard_ids.is_empty() && self.get_time() > start_time + REPAIR_TIMEOUT {
                let state = self.describe_unhealthy_state();
                return Err(format!("no repair of shards {shard_ids:?} under lasting faults: {state}"));
            }
            repaired_count = if shard_ids.is_empty() { repaired_count + 1 } else { 0 };
        }
        self.write_to_every_shard()
    }

    pub fn write_to_every_shard(&mut self) -> CheckResult {
        self.write_to_every_shard_before(self.get_time() + WRITE_TIMEOUT)
    }

    /// A verification commits an entry in any shard, and the puts also pass the admission of writes.
    fn write_to_every_shard_before(&mut self, deadline: Nanos) -> CheckResult {
        loop {
            let request = Box::new(ShardRequest::StartVerification);
            let mut probes: Vec<_> = (self.invariants.list_shard_ids())
                .map(|shard_id| Operation::CallShard { shard_id, request: request.clone() })
                .collect();
            probes.extend(KEYS.map(|key| self.generate_put(PROBE_BUCKET, key, Condition::None)));
            let (probe_count, client) = (probes.len(), self.random.choose_item(&self.workload.clients));
            let options = Options::with_timeout(Duration::from_nanos(deadline - self.get_time()));
            probes.into_iter().for_each(|probe| self.submit_operation(client, probe, options, Caller::Probe));
            self.run_until(Nanos::MAX, |world| world.clients.probe_results.len() == probe_count)?;
            let results = std::mem::take(&mut self.clients.probe_results);
            let Some(error) = results.into_iter().find_map(|(_, result)| result.err()) else { return Ok(()) };
            self.run_until(self.get_time() + 100 * MILLISECOND, |_| false)?;
            if self.get_time() >= deadline {
                let state = self.describe_unhealthy_state();
                return Err(format!("no service under lasting faults: a write returned {error}: {state}"));
            }
        }
    }

    fn end_lasting_faults(&mut self, faults: &LastingFaults) {
        self.network.unblock_links(&faults.blocked_links);
        for node in 0..self.machines.len() {
            self.machines[node].conditions.powered_off_until = 0;
            self.machines[node].disk.update_engine_faults(|faults| faults.write_pressure = 0.0);
            self.resume_threads(node);
        }
    }
}
