//! Checks the replicas of all nodes at one instant.

use std::collections::BTreeMap;
use std::sync::Arc;

use zonemeta_protocol::{ClusterMap, NodeId, ReplicaStatus, ShardId};

use crate::time::{MILLISECOND, Nanos};
use crate::world::{CheckResult, Event, World, get_node_id};

const CHECK_INTERVAL: Nanos = 20 * MILLISECOND;

#[derive(Default)]
pub struct Invariants {
    map: Option<Arc<ClusterMap>>,
    leaders: BTreeMap<(ShardId, u64), NodeId>,
    /// The highest term in which each shard has served.
    serving_terms: BTreeMap<ShardId, u64>,
    /// The latest check at which every shard had a serving leader.
    pub available_at: Nanos,
    /// The latest check at which, in addition, every node was ready and every shard had three voters.
    pub healthy_at: Nanos,
}

impl Invariants {
    pub fn list_shard_ids(&self) -> impl Iterator<Item = ShardId> {
        self.map.iter().flat_map(|map| map.iter_groups()).map(|shard| shard.id)
    }

    /// Two leases at one instant need either one term with two leaders, or a lease in an overtaken term.
    fn record_lease(&mut self, node_id: NodeId, status: &ReplicaStatus) -> CheckResult {
        let (shard_id, term) = (status.shard_id, status.term);
        let leader = *self.leaders.entry((shard_id, term)).or_insert(node_id);
        let latest_term = self.serving_terms.entry(shard_id).or_default();
        if leader != node_id {
            return Err(format!("nodes {leader} and {node_id} both led term {term} of shard {shard_id}"));
        } else if term < *latest_term {
            return Err(format!(
                "node {node_id} holds a lease on shard {shard_id} in term {term} after term {latest_term} served"
            ));
        }
        *latest_term = term;
        Ok(())
    }
}

fn is_fully_replicated(status: &ReplicaStatus) -> bool {
    status.voters.len() == 3 && status.learners.is_empty()
}

impl World {
    fn list_replicas(&self, node: usize) -> Vec<ReplicaStatus> {
        let now = self.read_node_time(node);
        let workers = self.machines[node].get_member().into_iter().flat_map(|member| &member.workers);
        workers.flat_map(|thread| thread.worker.list_replicas(now)).collect()
    }

    pub fn check_invariants_periodically(&mut self) -> CheckResult {
        let delay = self.random.draw_uniform(CHECK_INTERVAL / 2..=CHECK_INTERVAL * 3 / 2);
        self.queue.schedule_after(delay, Event::CheckInvariants);
        self.check_maps()?;
        let mut replicas = Vec::new();
        for node in 0..self.machines.len() {
            replicas.extend(self.list_replicas(node).into_iter().map(|status| (get_node_id(node), status)));
        }
        if let Some(map) = &mut self.invariants.map {
            let descriptors = replicas.iter().map(|(_, status)| status.descriptor.clone());
            Arc::make_mut(map).merge_descriptors(descriptors.collect());
        }
        let mut leases: Vec<_> = replicas.iter().filter(|(_, status)| status.is_serving).collect();
        leases.sort_by_key(|(_, status)| std::cmp::Reverse(status.term));
        leases.iter().try_for_each(|(node_id, status)| self.invariants.record_lease(*node_id, status))?;
        self.update_repair_state();
        let shard_count = self.invariants.list_shard_ids().count();
        if shard_count > 0 && leases.len() == shard_count {
            self.invariants.available_at = self.get_time();
            if self.damage.is_repaired()
                && replicas.len() == 3 * shard_count
                && replicas.iter().all(|(_, status)| is_fully_replicated(status))
                && (0..self.machines.len()).all(|node| self.is_node_ready(node))
            {
                self.invariants.healthy_at = self.get_time();
            }
        }
        Ok(())
    }

    fn check_maps(&mut self) -> CheckResult {
        for member in self.machines.iter().filter_map(|machine| machine.get_member()) {
            let cluster_id = self.invariants.map.get_or_insert_with(|| member.map.get_map()).cluster_id;
            if member.map.get_map().cluster_id != cluster_id {
                return Err(format!(
                    "cluster {} bootstrapped after cluster {cluster_id}",
                    member.map.get_map().cluster_id
                ));
            }
        }
        Ok(())
    }

    fn is_node_ready(&self, node: usize) -> bool {
        let member = self.machines[node].get_member();
        member
            .is_some_and(|member| member.workers.iter().all(|thread| thread.worker.get_statistics().is_ready))
    }

    pub fn is_voter_in_all_shards(&self, node: usize) -> bool {
        let (node_id, replicas) = (get_node_id(node), self.list_replicas(node));
        let shards = self.invariants.map.iter().flat_map(|map| map.iter_groups());
        replicas.len() == shards.filter(|shard| shard.nodes.contains(&node_id)).count()
            && replicas.iter().all(is_fully_replicated)
            && self.machines[node].get_member().is_some()
    }

    /// Lists the nodes that are not ready, and the replicas of shards that lack a leader or a voter.
    pub fn describe_unhealthy_state(&self) -> String {
        let nodes = 0..self.machines.len();
        let unready: Vec<u16> =
            nodes.clone().filter(|&node| !self.is_node_ready(node)).map(|node| get_node_id(node).0).collect();
        let mut shards: BTreeMap<ShardId, Vec<(NodeId, ReplicaStatus)>> = BTreeMap::new();
        for node in nodes {
            for status in self.list_replicas(node) {
                shards.entry(status.shard_id).or_default().push((get_node_id(node), status));
            }
        }
        shards.retain(|_, replicas| {
            !replicas.iter().any(|(_, status)| status.is_serving)
                || !replicas.iter().all(|(_, status)| is_fully_replicated(status))
        });
        let lines =
            shards.values().flatten().map(|(node_id, status)| format!("\n  node {node_id}: {status:?}"));
        format!(
            "nodes {unready:?} are not ready; is_repaired={}{}",
            self.damage.is_repaired(),
            lines.collect::<String>()
        )
    }
}
