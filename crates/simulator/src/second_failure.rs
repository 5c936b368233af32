//! The failure of a survivor during a zone outage, once every shard has standbys.

use zonemeta_node::Worker;
use zonemeta_protocol::{Condition, NodeId, ReplicaStatus, ShardId};

use crate::faults::FaultEvent;
use crate::health::Replicas;
use crate::outage::WaitResult;
use crate::phases::MAX_PUT_RETRY_COUNT;
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{Nanos, SECOND};
use crate::waits::ExposedNodes;
use crate::workload::{KEYS, STABLE_BUCKET};
use crate::world::{CheckResult, Event, World, get_node_id, get_node_index};

/// Longer delays would only lengthen the run.
const MAX_STANDBY_DELAY: Nanos = 2 * SECOND;
/// From the start of the wait until every shard has its standbys.
const PROTECTION_TIMEOUT: Nanos = 15 * SECOND;
/// The guaranteed time from the second failure until every shard accepts writes.
const FAILOVER_TIMEOUT: Nanos = 5 * SECOND;

/// Whether both surviving voters of a shard know of standbys on two other survivors.
pub fn has_standbys(replicas: &[(NodeId, ReplicaStatus)], survivors: &[usize]) -> bool {
    let is_survivor = |id| survivors.contains(&get_node_index(id));
    let Some((_, leader)) = replicas.iter().find(|(_, status)| status.is_serving) else { return false };
    let has_rows = |id| leader.voters.contains(&id) && !leader.learners.contains(&id);
    let voters = replicas.iter().filter(|&&(id, _)| has_rows(id) && is_survivor(id));
    // A move within the lost zone cannot proceed, and changes no quorum.
    leader.descriptor.pending_move.is_none_or(|pending| !is_survivor(pending.to))
        && leader.standbys.iter().filter(|&&id| is_survivor(id) && !leader.voters.contains(&id)).count() == 2
        && voters.filter(|(_, status)| status.standbys == leader.standbys).count() == 2
}

impl World {
    fn can_have_standbys(&self, lost_zone: usize) -> bool {
        let count_nodes = |zone| {
            (0..self.machines.len())
                .filter(|&node| get_zone(node) == zone && self.operator.is_active(node))
                .count()
        };
        self.scenario.standby_delay <= MAX_STANDBY_DELAY
            && (0..ZONE_COUNT).all(|zone| zone == lost_zone || count_nodes(zone) > 1)
    }

    /// Powers off a zone for so long that the next random faults meet standbys, and cuts off a survivor meanwhile.
    pub fn lose_zone_and_survivor(&mut self) -> bool {
        let (zone, time) = (self.random.draw_index(ZONE_COUNT), self.get_time());
        let isolation_time =
            time + self.scenario.standby_delay + self.random.draw_uniform(SECOND..=3 * SECOND);
        if !self.can_have_standbys(zone) || isolation_time >= self.faults_end_time {
            return false;
        }
        let [return_time, isolation_end_time] = [(); 2]
            .map(|()| self.faults_end_time.min(isolation_time + self.random.draw_uniform(0..=4 * SECOND)));
        let (lost, survivors): (Vec<usize>, _) =
            (0..self.machines.len()).partition(|&node| get_zone(node) == zone);
        lost.into_iter().for_each(|node| self.kill_process(node, StopKind::PowerLoss, return_time));
        let survivor = self.random.choose_item(&survivors);
        self.isolate_node(survivor, isolation_time, isolation_end_time);
        true
    }

    pub fn iter_standby_nodes(&self, shard_id: ShardId) -> impl Iterator<Item = usize> {
        let has_standby =
            move |worker: &Worker| worker.inspect_standbys().any(|standby| standby.shard_id == shard_id);
        (0..self.machines.len()).filter(move |&node| self.iter_workers(node).any(has_standby))
    }

    fn is_protected(&self, replicas: &Replicas, survivors: &[usize]) -> bool {
        survivors.iter().all(|&node| self.is_node_ready(node))
            && replicas.values().all(|replicas| has_standbys(replicas, survivors))
    }

    fn wait_for_standbys(&mut self, survivors: &[usize]) -> WaitResult {
        let (deadline, mut protected_count) = (self.get_time() + PROTECTION_TIMEOUT, 0);
        // A standby that has just restarted is checked a moment after its node is ready.
        while protected_count < 2 {
            if self.get_time() > deadline {
                return Ok(Err(format!("shards lack standbys: {}", self.describe_unhealthy_state())));
            }
            self.run_until(self.get_time() + SECOND / 2, |_| false)?;
            let is_protected =
                self.workload.outstanding_count == 0 && self.is_protected(&self.list_replicas(), survivors);
            protected_count = if is_protected { protected_count + 1 } else { 0 };
        }
        Ok(Ok(()))
    }

    fn wait_for_failover(&mut self) -> WaitResult {
        let start_time = self.get_time();
        let is_available = |world: &World| world.invariants.available_at > start_time + SECOND;
        if self.run_until(start_time + FAILOVER_TIMEOUT, is_available)? {
            return Ok(Ok(()));
        }
        Ok(Err(format!("no service after the second failure: {}", self.describe_unhealthy_state())))
    }

    /// Returns the shards for which the loss of `failing_node` is a third failure. They serve only through their standbys,
    /// because the link between their two remaining voters waits for an arbiter in `lost_zone` in a listed case.
    /// Either voter has a quorum with both standbys, so `failing_node` must have a standby.
    fn list_shards_with_waiting_voter(
        &self,
        lost_zone: usize,
        exposed: &ExposedNodes,
        failing_node: usize,
    ) -> Vec<ShardId> {
        let is_lost = |&node_id: &NodeId| get_zone(get_node_index(node_id)) == lost_zone;
        let is_waiting = |(node_id, status): &(NodeId, ReplicaStatus)| {
            let is_link_exposed = |&peer_id: &NodeId| {
                let (node, peer) = (get_node_index(*node_id), get_node_index(peer_id));
                exposed.links.contains(&(node, peer)) || exposed.links.contains(&(peer, node))
            };
            let mut arbiters =
                self.iter_workers(get_node_index(*node_id)).flat_map(Worker::iter_awaited_arbiters);
            status.voters.contains(node_id)
                && arbiters.any(|id| is_lost(&id) && status.awaited_nodes.contains(&id))
                && status.voters.iter().filter(|id| !is_lost(id)).any(is_link_exposed)
                && status.standbys.contains(&get_node_id(failing_node))
        };
        let shards = self.list_replicas().into_iter();
        shards.filter(|(_, replicas)| replicas.iter().any(is_waiting)).map(|(shard_id, _)| shard_id).collect()
    }

    /// Whether some replica names an awaited node, and each one that does is on a node that was down while the shard's
    /// voters changed. That is a listed case, in which a shard can still serve through its standbys.
    fn is_each_wait_after_missed_change(&self) -> bool {
        let replicas = self.list_replicas();
        let mut waiting =
            replicas.values().flatten().filter(|(_, status)| !status.awaited_nodes.is_empty()).peekable();
        waiting.peek().is_some()
            && waiting.all(|(node_id, status)| {
                self.waits.may_wait(&ExposedNodes::default(), status.shard_id, &[get_node_index(*node_id)])
            })
    }

    /// Call while every shard is served without `lost_zone`.
    pub fn run_second_failure(&mut self, lost_zone: usize, exposed: &ExposedNodes) -> CheckResult {
        if !self.can_have_standbys(lost_zone) || !self.operator.is_finished() {
            return Ok(());
        }
        let is_survivor = |&node: &usize| get_zone(node) != lost_zone && self.operator.is_active(node);
        let survivors: Vec<usize> = (0..self.machines.len()).filter(is_survivor).collect();
        if let Err(failure) = self.wait_for_standbys(&survivors)? {
            // A standby's link waits like any other if its arbiters are lost with the zone.
            if !exposed.links.iter().any(|(node, peer)| survivors.contains(node) && survivors.contains(peer))
                && !self.is_each_wait_after_missed_change()
            {
                return Err(failure);
            }
            self.activity.add_count("standbys_with_waiver", 1);
            self.waive_zone(lost_zone);
            self.wait_for_standbys(&survivors)??;
        }
        let (node, start_time) = (self.random.choose_item(&survivors), self.get_time());
        let waiting_shards = self.list_shards_with_waiting_voter(lost_zone, exposed, node);
        self.fail_survivor(node);
        if let Err(failure) = self.wait_for_failover()? {
            let has_failed_over = |shard_id| {
                self.invariants.served_at.get(&shard_id).is_some_and(|&time| time > start_time + SECOND)
            };
            let mut shard_ids =
                self.invariants.list_shard_ids().filter(|&id| !has_failed_over(id)).peekable();
            if shard_ids.peek().is_none() || !shard_ids.all(|id| waiting_shards.contains(&id)) {
                return Err(failure);
            }
            drop(shard_ids);
            self.activity.add_count("second_failures_with_waiver", 1);
            self.waive_zone(lost_zone);
            self.wait_for_failover()??;
        }
        let keys = &KEYS[..self.scenario.key_count];
        let puts = keys.iter().map(|key| self.generate_put(STABLE_BUCKET, key, Condition::None)).collect();
        self.run_operations(puts, MAX_PUT_RETRY_COUNT)?;
        // Some runs last until the planner has rebuilt the node's replicas.
        let duration =
            self.random.choose_item(&[0, 0, 1]) * self.random.draw_uniform(9 * SECOND..=15 * SECOND);
        self.run_until(start_time + duration, |_| false).map(drop)
    }

    fn fail_survivor(&mut self, node: usize) {
        let (time, kind) = (self.get_time(), self.random.draw_index(3));
        let name =
            ["second_failure_by_power_loss", "second_failure_by_isolation", "second_failure_by_wipe"][kind];
        tracing::info!("FAULT {name} of node {}", get_node_id(node));
        self.faults.add_count(name, 1);
        match kind {
            0 => {
                self.kill_process(node, StopKind::PowerLoss, time);
                self.machines[node].conditions.powered_off_until = Nanos::MAX;
            }
            1 => {
                let links = self.list_peer_links(node);
                self.network.block_links(&links);
                self.queue
                    .schedule_after(FAILOVER_TIMEOUT + SECOND, Event::Fault(FaultEvent::UnblockLinks(links)));
            }
            _ => _ = self.wipe_disk(node),
        }
    }
}
