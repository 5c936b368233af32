//! The table of docs/guarantees.md that says when a shard may wait for a lost zone. It is evaluated on the injected
//! faults, the stops of processes and the heartbeats, never on the state of the protocol that causes the wait.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use zonemeta_protocol::{Feature, Position, ReplicaInspection, ShardId, VoterIdentity};

use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{World, get_node_index};

/// A node may suspend its link to a peer that it has not heard for this long.
const MIN_SILENCE: Duration = Duration::from_millis(700);
/// Without any fault, suspended links resume within this time.
pub const LINK_RESUMPTION_TIME: Nanos = 500 * MILLISECOND;
/// A node that failed this long before an outage may return during it, if each zone has several nodes.
pub const EARLIER_FAILURE_DELAY: Nanos = 3 * SECOND;
/// A node's log covers a changed shard after this time.
const RECONFIGURATION_DELAY: Nanos = SECOND;

/// The controller may count a node as down, or lack its report, for this long after a fault.
const REPORT_DELAY: Nanos = 5 * SECOND;

/// A replica's voters and the end of its range.
type Configuration = ([Vec<VoterIdentity>; 2], Position);

#[derive(Default)]
pub struct WaitCauses {
    fault_end_times: Vec<Nanos>,
    /// The latest time at which a fault was active or a node was not ready.
    disturbed_at: Nanos,
    /// Per node: from its latest stop while ready until it was ready again.
    downtimes: BTreeMap<usize, Range<Nanos>>,
    /// Per node: since when it has been ready with its present boot marker.
    marked_since: BTreeMap<usize, Nanos>,
    /// Per node: the latest process that was ready.
    ready_process_numbers: BTreeMap<usize, u32>,
    /// The pairs of nodes that have not heard each other, since the cluster was last undisturbed.
    silent_links: Vec<(usize, usize)>,
    /// All that each replica has had, by shard and replica ID. A restart passes through earlier ones again.
    configurations: BTreeMap<(ShardId, u64), Vec<Configuration>>,
    /// Per shard: when a replica last had a new one.
    reconfigured_at: BTreeMap<ShardId, Nanos>,
    /// Per switched-off node: the nodes that may have been down or cut off then, which can include itself.
    absent_at_removal: BTreeMap<usize, Vec<usize>>,
}

/// The survivors with which a shard may wait.
#[derive(Debug, Default)]
pub struct ExposedNodes {
    pub nodes: Vec<usize>,
    pub links: Vec<(usize, usize)>,
}

impl WaitCauses {
    pub fn record_fault(&mut self, end_time: Nanos) {
        self.fault_end_times.push(end_time);
        self.disturbed_at = self.disturbed_at.max(end_time);
    }

    pub fn record_reboot(&mut self, node: usize) {
        self.marked_since.remove(&node);
    }

    pub fn record_configuration(&mut self, replica: &ReplicaInspection, time: Nanos) {
        let (key, end) = ((replica.descriptor.id, replica.replica_id), &replica.descriptor.range.end);
        let known = self.configurations.entry(key).or_default();
        if !known.iter().rev().any(|known| (&known.0, &known.1) == (&replica.voter_halves, end)) {
            known.push((replica.voter_halves.clone(), end.clone()));
            self.reconfigured_at.insert(key.0, time);
        }
    }

    /// A decommission waits only for the links between live nodes and a live arbiter.
    pub fn may_wait_for_removed_arbiter(&self, node: usize, arbiter: usize) -> bool {
        self.absent_at_removal
            .get(&arbiter)
            .is_some_and(|nodes| nodes.contains(&node) || nodes.contains(&arbiter))
    }

    fn record_removal(&mut self, removed: usize, time: Nanos) {
        let is_recent = |end_time: Nanos| end_time.saturating_add(REPORT_DELAY) > time;
        self.absent_at_removal.entry(removed).or_insert_with(|| {
            let has_fault = self.fault_end_times.iter().copied().any(is_recent);
            let downtimes =
                self.downtimes.iter().filter(|(_, downtime)| has_fault || is_recent(downtime.end));
            downtimes.map(|(&node, _)| node).collect()
        });
    }

    /// `nodes` are those of the shard's surviving members.
    pub fn may_wait(&self, exposed: &ExposedNodes, shard_id: ShardId, nodes: &[usize]) -> bool {
        let has_missed_change = |node| {
            self.downtimes.get(node).is_some_and(|downtime| {
                let is_recent = |time| time + RECONFIGURATION_DELAY >= downtime.start;
                downtime.end == Nanos::MAX && self.reconfigured_at.get(&shard_id).is_some_and(is_recent)
            })
        };
        nodes.iter().any(|node| exposed.nodes.contains(node) || has_missed_change(node))
            || exposed.links.iter().any(|(node, peer)| nodes.contains(node) && nodes.contains(peer))
    }
}

impl World {
    /// Call at each check of the invariants.
    pub fn update_wait_causes(&mut self) {
        let time = self.get_time();
        for node in 0..self.machines.len() {
            let (machine, now) = (&self.machines[node], self.read_node_time(node).monotonic);
            if machine.conditions.is_switched_off {
                self.waits.record_removal(node, time);
            }
            if self.waits.ready_process_numbers.get(&node) != Some(&machine.process_number) {
                let is_ready = self.is_node_ready(node);
                let downtime = self.waits.downtimes.entry(node).or_default();
                if downtime.end != Nanos::MAX {
                    *downtime = time..Nanos::MAX;
                }
                if is_ready {
                    downtime.end = time;
                    self.waits.marked_since.entry(node).or_insert(time);
                    self.waits.ready_process_numbers.insert(node, machine.process_number);
                } else if self.operator.is_active(node) {
                    self.waits.disturbed_at = self.waits.disturbed_at.max(time);
                }
            }
            let Some(member) = machine.get_member().filter(|_| self.scenario.final_outage_zone.is_some())
            else {
                continue;
            };
            let view = member.liveness.liveness.get_view();
            for peer in
                view.peers.iter().filter(|peer| now - peer.heard_at >= MIN_SILENCE || peer.is_draining)
            {
                let link = (node, get_node_index(peer.node_id));
                if !self.waits.silent_links.contains(&link) {
                    self.waits.silent_links.push(link);
                }
            }
        }
        if time >= self.waits.disturbed_at + LINK_RESUMPTION_TIME {
            self.waits.silent_links.clear();
        }
    }

    /// Call at the instant at which a zone fails.
    pub fn find_exposed_nodes(&mut self) -> ExposedNodes {
        self.update_wait_causes();
        let WaitCauses { fault_end_times, downtimes, silent_links, .. } = &self.waits;
        let is_exposed = |&(&node, downtime): &(&usize, &Range<Nanos>)| {
            let overlaps = |end_time: Nanos| end_time.saturating_add(LINK_RESUMPTION_TIME) > downtime.start;
            // One of the faults has stopped the node.
            let has_further_failure = fault_end_times.iter().filter(|&&time| overlaps(time)).count() > 1
                || downtimes.iter().any(|(&other, downtime)| {
                    other != node && self.operator.is_active(other) && overlaps(downtime.end)
                });
            let needs_lost_zone = self.get_time() < downtime.start + EARLIER_FAILURE_DELAY
                || self.machines[node].get_member().is_some()
                || !self.has_several_nodes_per_zone();
            downtime.end == Nanos::MAX
                && (needs_lost_zone && !self.has_boot_marker(node) || has_further_failure)
        };
        let mut nodes: Vec<_> = downtimes.iter().filter(is_exposed).map(|(&node, _)| node).collect();
        // A drain that reaches its deadline in this instant stops the process after the zone.
        nodes.extend((0..self.machines.len()).filter(|&node| {
            let machine = &self.machines[node];
            machine.conditions.draining_until == self.get_time()
                && machine.get_member().is_some()
                && !self.has_boot_marker(node)
        }));
        ExposedNodes { nodes, links: silent_links.clone() }
    }

    /// Whether every running node has a cluster version with boot markers.
    pub fn is_upgraded(&self) -> bool {
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let min_version = members.map(|member| member.map.get_cluster_version()).min();
        min_version
            .map_or(self.scenario.upgrade_time.is_none(), |version| Feature::BootMarker.is_enabled(version))
    }

    /// Whether `node` has been ready since its latest reboot, for long enough that a restart of its process needs no wait.
    pub fn has_boot_marker(&self, node: usize) -> bool {
        self.is_upgraded()
            && self
                .waits
                .marked_since
                .get(&node)
                .is_some_and(|time| time + RECONFIGURATION_DELAY <= self.get_time())
    }

    pub fn has_several_nodes_per_zone(&self) -> bool {
        let active_nodes = || (0..self.machines.len()).filter(|&node| self.operator.is_active(node));
        (0..ZONE_COUNT).all(|zone| active_nodes().filter(|&node| get_zone(node) == zone).count() > 1)
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::random::Random;
    use crate::scenario::Scenario;

    /// Returns six ready nodes without faults or load.
    pub fn start_cluster(final_outage_zone: Option<usize>) -> World {
        let mut random = Random::new(0);
        let scenario = Scenario {
            upgrade_time: None,
            node_count: 6,
            initial_node_count: 6,
            faults_start_time: 0,
            faults_duration: 0,
            final_outage_zone,
            ..Scenario::generate(&mut random)
        };
        let mut world = World::from_scenario(scenario, random);
        world.schedule_first_events();
        world.wait_for_recovery().unwrap();
        world
    }

    #[test]
    fn allow_wait_for_removed_arbiter_only_after_a_fault_also_without_an_outage() {
        for has_fault in [false, true] {
            let mut world = start_cluster(None);
            world.run_until(world.get_time() + REPORT_DELAY + SECOND, |_| false).unwrap();
            if has_fault {
                world.waits.record_fault(world.get_time());
            }
            world.switch_off_node(5);
            world.run_until(world.get_time() + SECOND, |_| false).unwrap();
            assert_eq!(world.waits.may_wait_for_removed_arbiter(0, 5), has_fault);
        }
    }

    #[test]
    fn expose_only_node_whose_drain_ends_with_the_outage() {
        let mut world = start_cluster(Some(2));
        world.machines[0].conditions.draining_until = world.get_time() - 1;
        world.machines[1].conditions.draining_until = world.get_time();
        assert_eq!(world.find_exposed_nodes().nodes, [1]);
    }
}
