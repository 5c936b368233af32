//! The zone outage that follows the random faults, and the waits that docs/guarantees.md allows in it.

use std::collections::BTreeMap;

use zonemeta_node::{ConnectionId, Input};
use zonemeta_protocol::{NodeId, ReplicaInspection, Request, RequestBody, ShardId, ShardRequest};

use crate::health::Replicas;
use crate::process::StopKind;
use crate::scenario::get_zone;
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::waits::{EARLIER_FAILURE_DELAY, ExposedNodes, LINK_RESUMPTION_TIME};
use crate::world::{CheckResult, World, get_node_id, get_node_index};

/// The guaranteed time from the loss of a zone until every shard accepts writes.
const FAILOVER_TIMEOUT: Nanos = 10 * SECOND;
const MAX_TRANSFER_TIME: Nanos = 200 * MILLISECOND;
const PROBE_INTERVAL: Nanos = 100 * MILLISECOND;
const MAX_MESSAGE_DELAY: Nanos = 4 * SECOND;
/// Survivors may restart once the lost zone has been silent for this long.
pub const RESTART_DELAY: Nanos = 5 * SECOND;

/// The inner error is a timeout, which a listed wait may explain. The outer one is any other failed check.
pub type WaitResult = Result<CheckResult, String>;

impl World {
    pub fn run_zone_outage(&mut self) -> CheckResult {
        let Some(zone) = self.scenario.final_outage_zone else { return Ok(()) };
        let is_recovered = !self.damage.is_repaired()
            || self.has_latent_damage()
            || !self.invariants.is_bootstrapped
            || self.random.draw_bool(0.3);
        let (lost, survivors): (Vec<usize>, _) =
            (0..self.machines.len()).partition(|&node| get_zone(node) == zone);
        // Otherwise the outage may overlap a survivor's restart, or the end of its partition.
        let has_crashes = is_recovered && self.random.draw_bool(0.4);
        if is_recovered {
            self.run_until(self.get_time() + LINK_RESUMPTION_TIME, |_| false)?;
            self.wait_for_recovery()?;
            match has_crashes {
                true => _ = self.run_until(self.get_time() + 2 * SECOND, |_| false)?,
                false => self.stop_survivor_before_outage(&survivors)?,
            }
        }
        let mut exposed = self.find_exposed_nodes();
        if has_crashes {
            self.crash_survivors_before_outage(&survivors)?;
        }
        tracing::info!("FAULT final outage of zone {zone}, with {exposed:?}");
        self.faults.add_count("final_zone_outage", 1);
        for &node in &lost {
            self.kill_process(node, StopKind::PowerLoss, self.get_time());
            self.machines[node].conditions.powered_off_until = Nanos::MAX;
        }
        self.wait_for_service_or_waive(zone, &exposed)?;
        // An arbiter that is switched off as a survivor restarts is one more failure.
        if self.operator.is_finished() && self.random.draw_bool(0.6) {
            let rebooted = self.restart_survivors(&survivors)?;
            self.wait_for_service_or_waive(zone, &rebooted)?;
            exposed.links.extend(rebooted.nodes.iter().map(|&node| (node, node)));
        }
        self.run_second_failure(zone, &exposed)?;
        self.machines.iter_mut().for_each(|machine| machine.conditions.powered_off_until = 0);
        Ok(())
    }

    /// Until then, late messages and duplicates make a dead node look alive.
    fn get_last_delivery_time(&self) -> Nanos {
        self.network.delay.end_time.max(self.network.duplication.end_time) + MAX_MESSAGE_DELAY
    }

    fn stop_survivor_before_outage(&mut self, survivors: &[usize]) -> CheckResult {
        if self.has_several_nodes_per_zone() && self.random.draw_bool(0.7) {
            self.run_until(self.get_time().max(self.get_last_delivery_time()), |_| false)?;
            tracing::info!("FAULT power loss before the outage");
            self.faults.add_count("power_loss_before_outage", 1);
            let (node, outage_time) =
                (self.random.choose_item(survivors), self.get_time() + EARLIER_FAILURE_DELAY);
            let restart_time = outage_time + self.random.draw_uniform(MILLISECOND..=2 * SECOND);
            self.kill_process(node, StopKind::PowerLoss, restart_time);
            self.update_wait_causes();
            self.run_until(outage_time, |_| false)?;
        }
        Ok(())
    }

    /// These crashes permit no wait. Returns at any time from their instant until the processes have started again.
    fn crash_survivors_before_outage(&mut self, survivors: &[usize]) -> CheckResult {
        let mut nodes = survivors.to_vec();
        let (downtime, delay) = if self.has_several_nodes_per_zone() && self.random.draw_bool(0.7) {
            nodes = vec![self.random.choose_item(survivors)];
            let downtime = self.random.draw_uniform(MILLISECOND..=3 * SECOND);
            (downtime, self.random.draw_uniform(0..=downtime + SECOND))
        } else {
            // No link between survivors gets an arbiter in the lost zone.
            nodes.retain(|_| self.random.draw_bool(0.6));
            (
                self.random.draw_log_uniform(MILLISECOND..=3 * SECOND),
                self.random.draw_uniform(0..=500 * MILLISECOND),
            )
        };
        nodes.retain(|&node| self.has_boot_marker(node));
        tracing::info!("FAULT crash before the outage");
        self.faults.add_count("crash_before_outage", nodes.len() as u64);
        nodes
            .into_iter()
            .for_each(|node| self.kill_process(node, StopKind::Crash, self.get_time() + downtime));
        self.update_wait_causes();
        self.run_until(self.get_time() + delay, |_| false).map(drop)
    }

    /// Only nodes that reboot together may wait, because one can be the arbiter of another. Before the upgrade, any may.
    fn restart_survivors(&mut self, survivors: &[usize]) -> Result<ExposedNodes, String> {
        let silent_since = (self.service_confirmed_at - SECOND).max(self.get_last_delivery_time());
        self.run_until(silent_since + RESTART_DELAY, |_| false)?;
        let mut nodes = Vec::from_iter(survivors.iter().copied().filter(|_| self.random.draw_bool(0.6)));
        let (name, kind) = match self.random.draw_index(3) {
            0 => ("crash_during_outage", StopKind::Crash),
            1 => ("power_loss_during_outage", StopKind::PowerLoss),
            _ => {
                nodes = vec![self.random.choose_item(survivors)];
                ("reboot_during_outage", StopKind::PowerLoss)
            }
        };
        tracing::info!("FAULT {name}");
        self.faults.add_count(name, 1);
        let is_exempt = nodes.len() == 1 && self.is_upgraded();
        for &node in &nodes {
            let restart_time = self.get_time() + self.random.draw_log_uniform(MILLISECOND..=4 * SECOND);
            self.kill_process(node, kind, restart_time);
        }
        nodes.retain(|&node| !is_exempt && !self.has_boot_marker(node));
        Ok(ExposedNodes { nodes, links: Vec::new() })
    }

    /// Waits until every shard has a serving leader at least a second later, and then until each has committed an entry
    /// that no running replica has now. On a slow network, a leader can serve for longer on the support of a lost voter.
    ///
    /// Returns `None` if the first wait times out, and otherwise the shards without a commit at the same deadline.
    fn wait_for_commits(&mut self) -> Result<Option<Vec<ShardId>>, String> {
        let (start_time, deadline) = (self.get_time(), self.get_time() + FAILOVER_TIMEOUT);
        let mut last_indexes = BTreeMap::from_iter(self.invariants.list_shard_ids().map(|id| (id, 0)));
        for (.., replica) in self.list_worker_replicas() {
            let entry = last_indexes.entry(replica.descriptor.id);
            entry.and_modify(|index| *index = replica.last_entry.1.max(*index));
        }
        if !self.run_until(deadline, |world| world.invariants.available_at > start_time + SECOND)? {
            return Ok(None);
        }
        self.service_confirmed_at = self.get_time();
        loop {
            let replicas = self.list_worker_replicas();
            last_indexes.retain(|&id, &mut index| {
                !replicas
                    .iter()
                    .any(|(.., replica)| replica.descriptor.id == id && replica.commit_index > index)
            });
            if last_indexes.is_empty() || self.get_time() >= deadline {
                return Ok(Some(last_indexes.into_keys().collect()));
            }
            for (node, worker_index, replica) in replicas {
                let shard_id = replica.descriptor.id;
                if replica.is_serving
                    && last_indexes.get(&shard_id).is_some_and(|&index| replica.last_entry.1 <= index)
                {
                    self.send_commit_probe(node, worker_index, shard_id);
                }
            }
            self.run_until(deadline.min(self.get_time() + PROBE_INTERVAL), |_| false)?;
        }
    }

    /// Returns the replicas of all running nodes, each with the indexes of its node and its worker.
    fn list_worker_replicas(&self) -> Vec<(usize, usize, ReplicaInspection)> {
        let mut replicas = Vec::new();
        for node in 0..self.machines.len() {
            for (worker_index, worker) in self.iter_workers(node).enumerate() {
                replicas.extend(worker.inspect_replicas().map(|replica| (node, worker_index, replica)));
            }
        }
        replicas
    }

    /// A verification appends an entry in any shard. It bypasses the clients, whose routes may be outdated.
    fn send_commit_probe(&mut self, node: usize, worker_index: usize, shard_id: ShardId) {
        let body = RequestBody::Shard(shard_id, ShardRequest::StartVerification);
        let (connection, request) = (ConnectionId::LOCAL, Request { id: 0, timeout_ms: 1000, body });
        let received_at = self.read_node_time(node).monotonic;
        self.send_to_worker(
            node,
            worker_index,
            Input::Request { connection, request, size_bytes: 16, received_at },
        );
    }

    /// Like [`World::wait_for_commits`], but a timeout has a description, and the shards that served without a commit.
    fn wait_for_service(&mut self, lost_zone: usize) -> Result<Result<(), (String, Vec<ShardId>)>, String> {
        Ok(match self.wait_for_commits()? {
            Some(shard_ids) if shard_ids.is_empty() => Ok(()),
            shard_ids => {
                let failure =
                    format!("no service without zone {lost_zone}: {}", self.describe_unhealthy_state());
                Err((failure, shard_ids.unwrap_or_default()))
            }
        })
    }

    /// If a node or its arbiter was absent at that arbiter's decommission, the link waits, also while every shard serves.
    /// No other link gets a waiver of a removed arbiter. Any other wait for a retired node, such as that of a node that has
    /// missed the decommission, gets one only while a shard is unavailable.
    pub fn waive_retired_nodes(&mut self, replicas: &Replicas) {
        if self.get_time() < self.faults_end_time {
            return;
        }
        let is_unavailable =
            self.get_time() >= self.faults_end_time.max(self.invariants.available_at) + FAILOVER_TIMEOUT / 2;
        let is_removed_arbiter = |observer_id, id| {
            let observer = self.machines[get_node_index(observer_id)].get_member();
            observer.is_some_and(|member| {
                let mut arbiters =
                    member.workers.iter().flat_map(|thread| thread.worker.iter_awaited_arbiters());
                member.map.get_map().find_node(id).is_none() && arbiters.any(|arbiter| arbiter == id)
            })
        };
        // `status` also names the arbiters that keep a node from receiving a replica.
        let missing_replica_waits = self.machines.iter().enumerate().flat_map(|(node, machine)| {
            let threads = machine.get_member().into_iter().flat_map(|member| &member.workers);
            let statuses = threads.flat_map(|thread| thread.worker.list_waiting_replicas());
            statuses.flat_map(|status| status.awaited_nodes).map(move |id| (get_node_id(node), id))
        });
        let mut awaited = replicas
            .values()
            .flatten()
            .flat_map(|(observer_id, status)| status.awaited_nodes.iter().map(|&id| (*observer_id, id)))
            .chain(missing_replica_waits.filter(|&(observer_id, id)| is_removed_arbiter(observer_id, id)))
            .filter(|&(observer_id, id)| match is_removed_arbiter(observer_id, id) {
                true => {
                    self.waits.may_wait_for_removed_arbiter(get_node_index(observer_id), get_node_index(id))
                }
                false => is_unavailable,
            })
            .map(|(_, id)| get_node_index(id));
        let retired_node = awaited.find(|&node| self.machines[node].conditions.is_switched_off);
        drop(awaited);
        if let Some(node) = retired_node {
            self.activity.add_count("waivers_of_retired_nodes", 1);
            self.waive_node(node);
        }
    }

    /// While another shard waits, `shard_ids` may be in a transfer of leadership at the deadline. Each must have served
    /// within [`MAX_TRANSFER_TIME`] before it, and serve again within that time after it, without a waiver.
    fn wait_for_transfers(&mut self, shard_ids: &[ShardId]) -> CheckResult {
        let deadline = self.get_time();
        let check_service_after = |world: &World, time: Nanos| {
            let has_served =
                |id| world.invariants.served_at.get(id).is_some_and(|&served_at| served_at > time);
            match shard_ids.iter().find(|id| !has_served(*id)) {
                Some(shard_id) => Err(format!("shard {shard_id} may not wait")),
                None => Ok(()),
            }
        };
        check_service_after(self, deadline.saturating_sub(MAX_TRANSFER_TIME))?;
        if !shard_ids.is_empty() {
            self.activity.add_count("transfers_at_deadline", shard_ids.len() as u64);
            self.run_until(deadline + MAX_TRANSFER_TIME, |world| {
                check_service_after(world, deadline).is_ok()
            })?;
        }
        check_service_after(self, deadline)
    }

    /// A shard may wait only in a listed case, and its status must name a node of `zone`.
    fn wait_for_service_or_waive(&mut self, zone: usize, exposed: &ExposedNodes) -> CheckResult {
        let Err((failure, uncommitted_shards)) = self.wait_for_service(zone)? else { return Ok(()) };
        let is_in_zone = |&node_id: &NodeId| get_zone(get_node_index(node_id)) == zone;
        let mut leaderless_shards = Vec::new();
        for (shard_id, replicas) in self.list_replicas() {
            let statuses = || replicas.iter().map(|(_, status)| status);
            let members = statuses().flat_map(|status| status.voters.iter().chain(&status.learners));
            let nodes: Vec<_> = members
                .filter(|id| !is_in_zone(id))
                .map(|&id| get_node_index(id))
                .chain(self.iter_standby_nodes(shard_id))
                .collect();
            // A child that one survivor lacks waits with its parent.
            let voter_count = replicas.iter().filter(|(id, status)| status.voters.contains(id)).count();
            let may_wait = self.waits.may_wait(exposed, shard_id, &nodes)
                && (voter_count < 2 || statuses().any(|status| status.awaited_nodes.iter().any(is_in_zone)));
            if !may_wait && uncommitted_shards.contains(&shard_id) {
                return Err(format!("shard {shard_id} may not wait, and has committed nothing: {failure}"));
            } else if !may_wait && !statuses().any(|status| status.is_serving) {
                leaderless_shards.push(shard_id);
            }
        }
        self.wait_for_transfers(&leaderless_shards).map_err(|error| format!("{error}: {failure}"))?;
        self.activity.add_count("outages_with_waiver", 1);
        self.waive_zone(zone);
        self.wait_for_service(zone)?.map_err(|(failure, _)| failure)
    }

    pub fn waive_zone(&mut self, zone: usize) {
        (0..self.machines.len())
            .filter(|&node| get_zone(node) == zone)
            .for_each(|node| self.waive_node(node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::waits::tests::start_cluster;

    /// The operator's failure is reported only once, like that of most checks.
    #[test]
    fn report_failed_check_during_wait_for_service() {
        let mut world = start_cluster(Some(2));
        world.operator.handle_result(Err(zonemeta_protocol::Error::invalid_argument("injected".to_owned())));
        let result = world.wait_for_service_or_waive(2, &ExposedNodes::default());
        assert!(result.is_err_and(|error| error.contains("injected")));
    }

    #[test]
    fn reject_service_without_a_commit() {
        for has_quorum in [true, false] {
            let mut world = start_cluster(Some(2));
            let (start_time, shard_count) = (world.get_time(), world.invariants.list_shard_ids().count());
            if !has_quorum {
                let links =
                    Vec::from_iter((0..world.machines.len()).flat_map(|node| world.list_peer_links(node)));
                world.network.block_links(&links);
                // As on a slow network, the leaders count as serving after the first second.
                world.run_until(start_time + 2 * SECOND, |_| false).unwrap();
                world.invariants.available_at = Nanos::MAX / 2;
            }
            let uncommitted_count = world.wait_for_commits().unwrap().unwrap().len();
            assert_eq!(uncommitted_count, if has_quorum { 0 } else { shard_count });
        }
    }

    #[test]
    fn restart_survivors_without_a_delay_by_the_commit_probes() {
        let mut world = start_cluster(Some(2));
        world.run_until(world.get_last_delivery_time(), |_| false).unwrap();
        let start_time = world.get_time();
        assert_eq!(world.wait_for_commits(), Ok(Some(Vec::new())));
        world.restart_survivors(&[0]).unwrap();
        let delay = world.get_time() - start_time;
        assert!((RESTART_DELAY..RESTART_DELAY + PROBE_INTERVAL).contains(&delay), "delay={delay}");
    }

    #[test]
    fn accept_transfer_at_deadline_only_if_shard_serves_again() {
        for has_quorum in [true, false] {
            let mut world = start_cluster(Some(2));
            let shard_ids: Vec<_> = world.invariants.list_shard_ids().collect();
            for node in (0..world.machines.len()).filter(|_| !has_quorum) {
                world.kill_process(node, StopKind::PowerLoss, world.get_time() + SECOND);
            }
            assert_eq!(world.wait_for_transfers(&shard_ids).is_ok(), has_quorum);
        }
    }

    #[test]
    fn reject_outage_that_ends_during_the_wait_for_another_shard() {
        let mut world = start_cluster(Some(2));
        let shard_ids: Vec<_> = world.invariants.list_shard_ids().collect();
        world.invariants.served_at.remove(shard_ids.last().unwrap());
        assert!(world.wait_for_transfers(&shard_ids).is_err());
    }
}
