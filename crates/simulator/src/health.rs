//! Decides whether the cluster serves every shard, and whether it has recovered.

use std::collections::BTreeMap;

use zonemeta_protocol::{NodeId, ReplicaStatus, ShardDescriptor, ShardId};

use crate::world::{World, get_node_id};

/// The replicas of all running nodes at one instant.
pub type Replicas = BTreeMap<ShardId, Vec<(NodeId, ReplicaStatus)>>;

fn is_fully_replicated(status: &ReplicaStatus) -> bool {
    status.voters.len() == 3 && status.learners.is_empty() && status.standbys.is_empty()
}

fn has_leader(replicas: &[(NodeId, ReplicaStatus)]) -> bool {
    replicas.iter().any(|(_, status)| status.is_serving)
}

/// No other node has a replica either, and no voter still holds the range of a child.
fn has_three_voters(shard: &ShardDescriptor, replicas: &[(NodeId, ReplicaStatus)]) -> bool {
    let is_voter = |(node_id, status): &(NodeId, ReplicaStatus)| {
        shard.nodes.contains(node_id) && is_fully_replicated(status) && status.descriptor.range == shard.range
    };
    replicas.len() == 3 && shard.iter_replica_nodes().count() == 3 && replicas.iter().all(is_voter)
}

impl World {
    pub fn list_replicas(&self) -> Replicas {
        let mut replicas = Replicas::new();
        for (node, machine) in self.machines.iter().enumerate() {
            for thread in machine.get_member().into_iter().flat_map(|member| &member.workers) {
                for mut status in thread.worker.list_replicas(self.read_node_time(node)) {
                    status.has_lease &= !self.may_have_stale_lease(node);
                    // A wait for a snapshot also names nodes, but justifies neither a waiver nor its further timeout.
                    status
                        .awaited_nodes
                        .retain(|id| thread.worker.list_waivable_nodes(status.shard_id).contains(id));
                    replicas.entry(status.shard_id).or_default().push((get_node_id(node), status));
                }
            }
        }
        replicas
    }

    fn iter_shards<'a>(
        &'a self,
        replicas: &'a Replicas,
    ) -> impl Iterator<Item = (&'a ShardDescriptor, &'a [(NodeId, ReplicaStatus)])> {
        let shards = self.invariants.map.iter().flat_map(|map| map.iter_groups());
        shards.map(|shard| (shard, replicas.get(&shard.id).map_or(&[][..], Vec::as_slice)))
    }

    pub fn update_health(&mut self, replicas: &Replicas) {
        let served_shards = replicas.iter().filter(|(_, replicas)| has_leader(replicas));
        self.invariants
            .served_at
            .extend(served_shards.map(|(&shard_id, _)| (shard_id, self.queue.get_time())));
        if self.invariants.map.is_none()
            || !self.iter_shards(replicas).all(|(_, replicas)| has_leader(replicas))
        {
            return;
        }
        self.invariants.available_at = self.get_time();
        self.invariants.is_bootstrapped = self.invariants.is_bootstrapped
            || (0..self.scenario.initial_node_count).all(|node| self.is_node_ready(node));
        if self.damage.is_repaired()
            && !self.has_latent_damage()
            && self.operator.is_finished()
            && !(0..self.machines.len())
                .any(|node| self.iter_workers(node).any(|worker| worker.has_old_rows()))
            && self.iter_shards(replicas).all(|(shard, replicas)| has_three_voters(shard, replicas))
            && self.iter_unready_nodes().next().is_none()
        {
            self.invariants.healthy_at = self.get_time();
        }
    }

    pub fn is_node_ready(&self, node: usize) -> bool {
        let member = self.machines[node].get_member();
        member
            .is_some_and(|member| member.workers.iter().all(|thread| thread.worker.get_statistics().is_ready))
    }

    fn iter_unready_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = 0..self.machines.len();
        nodes.filter(|&node| self.operator.is_active(node) && !self.is_node_ready(node)).map(get_node_id)
    }

    /// Lists the nodes that are not ready, and the replicas of shards that lack a leader or a voter.
    pub fn describe_unhealthy_state(&self) -> String {
        let unready: Vec<u16> = self.iter_unready_nodes().map(|node_id| node_id.0).collect();
        let (is_repaired, operator) = (self.damage.is_repaired(), self.operator.describe_state());
        let mut lines =
            vec![format!("nodes {unready:?} are not ready; is_repaired={is_repaired}; {operator}")];
        for (shard, replicas) in self.iter_shards(&self.list_replicas()) {
            if !has_leader(replicas) || !has_three_voters(shard, replicas) {
                lines.push(format!("{shard:?}"));
                lines.extend(replicas.iter().map(|(node_id, status)| {
                    let ReplicaStatus {
                        descriptor,
                        term,
                        is_serving,
                        applied_index,
                        voters,
                        learners,
                        standbys,
                        awaited_nodes,
                        ..
                    } = status;
                    format!(
                        "  node {node_id}: generation={} term={term} is_serving={is_serving} \
                         applied_index={applied_index} voters={voters:?} learners={learners:?} \
                         standbys={standbys:?} awaited_nodes={awaited_nodes:?}",
                        descriptor.generation
                    )
                }));
            }
        }
        lines.join("\n  ")
    }
}
