//! Measures a model's placement from its true loads.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_placement::{compute_leader_work, compute_replica_work};
use zonemeta_protocol::*;

use super::{Model, ZONES};

/// Each figure is the worst of the current state and the three zone losses.
#[derive(Debug, Default)]
pub struct Balance {
    /// The busiest active node's work per core, over the mean.
    pub work_ratio: f64,
    /// The same for the operations that it leads.
    pub leader_ratio: f64,
    /// The share of orphaned shards that the top 5% of survivors take.
    pub takeover_share: f64,
}

impl Model {
    pub fn measure_balance(&self) -> Balance {
        let mut balance = Balance::default();
        for lost_zone in ZONES.into_iter().chain(["none"]) {
            let mut totals = vec![[0.0; 3]; self.input.map.nodes.len() + 1];
            for shard in &self.input.map.shards {
                let rate = self.shards[shard.id.0 as usize].operation_rate;
                let load = self.build_load(rate);
                shard.nodes.iter().for_each(|id| totals[usize::from(id.0)][0] += compute_replica_work(&load));
                let leader = shard.nodes.iter().find(|&&id| self.get_zone(id) != lost_zone).unwrap();
                let [work, leader_rate, takeover_count] = &mut totals[usize::from(leader.0)];
                *work += compute_leader_work(&load);
                *leader_rate += rate;
                *takeover_count += f64::from(*leader != shard.nodes[0]);
            }
            let survivors = self.list_active_nodes().into_iter().filter(|&id| self.get_zone(id) != lost_zone);
            let [work, leader_rates, takeover_counts] = [0, 1, 2].map(|index| {
                let get_value = |id: NodeId| {
                    totals[usize::from(id.0)][index] / f64::from(self.input.nodes[&id].core_count)
                };
                survivors.clone().map(get_value).collect::<Vec<f64>>()
            });
            let count = work.len();
            balance.work_ratio = balance.work_ratio.max(compute_top_share(work, 1) * count as f64);
            balance.leader_ratio =
                balance.leader_ratio.max(compute_top_share(leader_rates, 1) * count as f64);
            balance.takeover_share =
                balance.takeover_share.max(compute_top_share(takeover_counts, count / 20));
        }
        balance
    }

    pub fn list_active_nodes(&self) -> Vec<NodeId> {
        let node_ids = self.input.map.nodes.iter().map(|node| node.id);
        node_ids.filter(|&id| self.is_live(id) && self.input.nodes[&id].mode == NodeMode::Active).collect()
    }

    /// Returns the mean and the highest number of peers, over the nodes that hold a replica.
    pub fn count_peers(&self) -> (f64, usize) {
        let mut neighbors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for shard in self.input.map.iter_groups() {
            shard
                .iter_replica_nodes()
                .for_each(|id| neighbors.entry(id).or_default().extend(shard.iter_replica_nodes()));
        }
        let counts = neighbors.values().map(|nodes| nodes.len() - 1);
        (counts.clone().sum::<usize>() as f64 / neighbors.len() as f64, counts.max().unwrap())
    }

    #[track_caller]
    pub fn assert_few_peers(&self) {
        let (mean_count, max_count) = self.count_peers();
        assert!(
            mean_count <= 10.0 && max_count <= 14,
            "nodes have {mean_count:.1} peers, at most {max_count}"
        );
    }

    pub fn iter_replicas(&self, node_id: NodeId) -> impl Iterator<Item = &ShardDescriptor> {
        self.input.map.iter_groups().filter(move |shard| shard.iter_replica_nodes().any(|id| id == node_id))
    }

    /// Counts the copies that are complete.
    pub fn sum_bytes(&self, node_id: NodeId) -> u64 {
        let is_complete = |shard: &&ShardDescriptor| {
            shard.nodes.contains(&node_id)
                || shard.extra_copy == Some(node_id)
                    && self.round >= self.shards[shard.id.0 as usize].extra_copy_done_at
        };
        self.iter_replicas(node_id)
            .filter(is_complete)
            .map(|shard| self.shards[shard.id.0 as usize].size_bytes)
            .sum()
    }

    /// Returns the lowest and the highest number of replicas on an active node.
    pub fn count_replicas(&self) -> (usize, usize) {
        let counts: Vec<usize> =
            self.list_active_nodes().into_iter().map(|id| self.iter_replicas(id).count()).collect();
        (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
    }

    pub fn print_figures(&self, label: &str, round_count: u64) {
        let (Balance { work_ratio, leader_ratio, takeover_share }, (mean_peers, max_peers)) =
            (self.measure_balance(), self.count_peers());
        println!(
            "{label}: {round_count} rounds, work {work_ratio:.3}, led {leader_ratio:.3}, takeovers {:.1}%, peers \
             {mean_peers:.1} to {max_peers}, replicas {:?}, {} shards, {:?}",
            100.0 * takeover_share,
            self.count_replicas(),
            self.input.map.shards.len(),
            self.change_counts,
        );
    }
}

/// Returns the share of the total that the `count` highest values have.
fn compute_top_share(mut values: Vec<f64>, count: usize) -> f64 {
    values.sort_by(|a, b| b.total_cmp(a));
    values[..count].iter().sum::<f64>() / values.iter().sum::<f64>().max(f64::MIN_POSITIVE)
}
