//! Checks the replicas of all nodes at one instant.

use std::collections::BTreeMap;

use zonemeta_protocol::{ClusterMap, NodeId, ReplicaInspection, ReplicaStatus, ShardDescriptor, ShardId};

use crate::epochs::EpochHistory;
use crate::health::Replicas;
use crate::ranges::{check_bounds, check_disjoint_ranges};
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos};
use crate::world::{CheckResult, Event, World, get_node_index};

const CHECK_INTERVAL: Nanos = 20 * MILLISECOND;

#[derive(Default)]
pub struct Invariants {
    /// The merge of every descriptor that a replica has applied.
    pub map: Option<ClusterMap>,
    pub epochs: EpochHistory,
    descriptors: BTreeMap<(ShardId, u64), ShardDescriptor>,
    /// The node, shard and generation of each replica at the previous check.
    placements: Vec<(NodeId, ShardId, u64)>,
    leaders: BTreeMap<(ShardId, u64), NodeId>,
    /// The highest term in which each shard has served.
    serving_terms: BTreeMap<ShardId, u64>,
    /// Whether every initial node has been ready. Until then, some shards have fewer than three copies.
    pub is_bootstrapped: bool,
    /// By shard: the latest check at which it had a serving leader.
    pub served_at: BTreeMap<ShardId, Nanos>,
    /// The latest check at which every shard had a serving leader.
    pub available_at: Nanos,
    /// The latest check at which, in addition, every node was ready and every shard had three voters.
    pub healthy_at: Nanos,
}

impl Invariants {
    pub fn has_recovered_shard(&self) -> bool {
        self.descriptors.values().any(|descriptor| descriptor.get_era() > 0)
    }

    pub fn list_shard_ids(&self) -> impl Iterator<Item = ShardId> {
        self.map.iter().flat_map(|map| map.iter_groups()).map(|shard| shard.id)
    }

    /// A shard's generation determines its range, which [`World::record_descriptor`] checks.
    fn check_changed_ranges(&mut self, replicas: &Replicas) -> CheckResult {
        let statuses = replicas.values().flatten();
        let placements = statuses.map(|(id, status)| (*id, status.shard_id, status.descriptor.generation));
        if placements.clone().eq(self.placements.iter().copied()) {
            return Ok(());
        }
        self.placements = placements.collect();
        check_disjoint_ranges(replicas)
    }

    /// Two leases at one instant need either one term with two leaders, or a lease in an overtaken term.
    fn record_lease(&mut self, node_id: NodeId, status: &ReplicaStatus) -> CheckResult {
        let (shard_id, term) = (status.shard_id, status.term);
        let leader = *self.leaders.entry((shard_id, term)).or_insert(node_id);
        let latest_term = self.serving_terms.entry(shard_id).or_default();
        if leader != node_id {
            return Err(format!("nodes {leader} and {node_id} both led term {term} of shard {shard_id}"));
        } else if status.has_lease && term < *latest_term {
            return Err(format!(
                "node {node_id} holds a lease on shard {shard_id} in term {term} after term {latest_term} served"
            ));
        }
        *latest_term = term.max(*latest_term);
        Ok(())
    }
}

/// No zone then holds a majority, so every commit spans two zones.
fn check_zones(replica: &ReplicaInspection) -> CheckResult {
    for half in &replica.voter_halves {
        let mut voter_counts = [0; ZONE_COUNT];
        half.iter().for_each(|voter| voter_counts[get_zone(get_node_index(voter.node_id))] += 1);
        if voter_counts != [1; ZONE_COUNT] {
            return Err(format!(
                "shard {} has voters {half:?}; expected one per zone",
                replica.descriptor.id
            ));
        }
    }
    Ok(())
}

impl World {
    pub fn check_invariants_periodically(&mut self) -> CheckResult {
        let delay = self.random.draw_uniform(CHECK_INTERVAL / 2..=CHECK_INTERVAL * 3 / 2);
        self.queue.schedule_after(delay, Event::CheckInvariants);
        self.check_maps()?;
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let workers = members.flat_map(|member| &member.workers);
        if workers.clone().any(|thread| thread.worker.has_failed_replica()) {
            return Err("a replica is quarantined, or has a row that the cluster version cannot read".into());
        }
        let mut inspections: Vec<_> = workers.flat_map(|thread| thread.worker.inspect_replicas()).collect();
        inspections
            .extend((0..self.machines.len()).filter_map(|node| self.find_migrating_replica(node).cloned()));
        for replica in &inspections {
            check_zones(replica)?;
            if self.scenario.final_outage_zone.is_some() {
                self.waits.record_configuration(replica, self.queue.get_time());
            }
            self.record_descriptor(&replica.descriptor)?;
        }
        self.check_durability(&inspections)?;
        self.check_unique_ids(&inspections)?;
        let replicas = self.list_replicas();
        self.invariants.check_changed_ranges(&replicas)?;
        let mut leases: Vec<_> =
            replicas.values().flatten().filter(|(_, status)| status.is_serving).collect();
        leases.sort_by_key(|(_, status)| std::cmp::Reverse(status.term));
        leases.iter().try_for_each(|(node_id, status)| self.invariants.record_lease(*node_id, status))?;
        self.measure_change_logs(&leases);
        // The rest checks nothing, and would take a migrating replica for a lost one.
        if self.is_shard_between_workers() {
            return Ok(());
        }
        leases.retain(|(_, status)| status.has_lease);
        self.update_repair_state(&leases, &inspections);
        self.update_health(&replicas);
        self.update_wait_causes();
        self.waive_retired_nodes(&replicas);
        self.run_operator()
    }

    fn check_maps(&mut self) -> CheckResult {
        for map in self.machines.iter().filter_map(|machine| Some(machine.get_member()?.map.get_map())) {
            let cluster_id = self.invariants.map.get_or_insert_with(|| ClusterMap::clone(&map)).cluster_id;
            if map.cluster_id != cluster_id {
                return Err(format!("cluster {} bootstrapped after cluster {cluster_id}", map.cluster_id));
            }
        }
        Ok(())
    }

    /// All replicas apply the same descriptor at each generation.
    fn record_descriptor(&mut self, descriptor: &ShardDescriptor) -> CheckResult {
        let key = (descriptor.id, descriptor.generation);
        if let Some(known) = self.invariants.descriptors.get(&key) {
            return if known == descriptor {
                Ok(())
            } else {
                Err(format!("{descriptor:?} differs from {known:?}"))
            };
        }
        tracing::info!("applied {descriptor:?}");
        self.invariants.descriptors.insert(key, descriptor.clone());
        let map = self.invariants.map.as_mut().expect("a node with a replica has a map");
        if map.get_group_at(descriptor.id, &descriptor.range.start).get_era() > descriptor.get_era() {
            return Ok(());
        }
        let shard_count = map.shards.len();
        let previous = map.find_current_descriptor(descriptor).cloned();
        map.merge_descriptor(descriptor.clone());
        check_bounds(map, descriptor)?;
        self.activity.add_count("splits", map.shards.len().saturating_sub(shard_count) as u64);
        if let Some(previous) =
            previous.filter(|previous| (1..descriptor.generation).contains(&previous.generation))
        {
            let move_count =
                descriptor.nodes.iter().filter(|node_id| !previous.nodes.contains(node_id)).count();
            self.activity.add_count("moves", move_count as u64);
            let is_copy_new = descriptor.extra_copy.is_some() && descriptor.extra_copy != previous.extra_copy;
            self.activity.add_count("extra_copies", is_copy_new.into());
        }
        Ok(())
    }
}
