//! Each node's load under the preference orders: now, and after the loss of each zone.

use super::cluster::{Cluster, Shard};
use super::replicas::Move;
use super::{compute_penalty, divide_or_zero};
use crate::{Voters, ZONE_COUNT};

/// A node's metrics, by index: the work that it leads after the loss of each zone, the work that it leads now,
/// and the number of shards that it takes over after the loss of each zone.
type Metrics = [f64; METRIC_COUNT];
const METRIC_COUNT: usize = 2 * ZONE_COUNT + 1;
const CURRENT_WORK: usize = ZONE_COUNT;
const FIRST_TAKEOVER_COUNT: usize = ZONE_COUNT + 1;

/// Deviations from the mean. Rebalancing starts outside the tolerated range and continues to the target
/// range. The gap between the two absorbs measurement noise.
const TOLERATED_RANGE: (f64, f64) = (-0.25, 0.10);
const TARGET_RANGE: (f64, f64) = (-0.10, 0.02);
/// A takeover count 40% above the mean is as bad as work 10% above it.
const TAKEOVER_WEIGHT: f64 = 0.25;
/// With fewer takeovers per node, a single shard would exceed the tolerance.
const MIN_MEAN_TAKEOVER_COUNT: f64 = 6.0;
/// A reordering must narrow a difference of at least this much, plus this share of the shard's own work.
const MIN_DIFFERENCE: f64 = 0.03;
const MIN_DIFFERENCE_PER_SHARD_WORK: f64 = 0.25;

pub struct LeaderLoads<'a> {
    cluster: &'a Cluster<'a>,
    metrics: Vec<Metrics>,
    replica_work: Vec<f64>,
    /// By node and metric. Work has two criteria: with and without the node's work as a replica. The
    /// second keeps the balance from depending on the exact cost of a write.
    criteria: Vec<[[Criterion; 2]; METRIC_COUNT]>,
}

/// Converts a metric to a relative deviation from the value that it has in an even cluster.
#[derive(Clone, Copy, Default)]
struct Criterion {
    even_value: f64,
    scale: f64,
}

impl Criterion {
    fn compute_deviation(self, value: f64) -> f64 {
        (value - self.even_value) * self.scale
    }
}

impl<'a> LeaderLoads<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let node_count = cluster.nodes.len();
        let mut loads = LeaderLoads {
            cluster,
            metrics: vec![Metrics::default(); node_count],
            replica_work: vec![0.0; node_count],
            criteria: vec![Default::default(); node_count],
        };
        cluster.shards.iter().for_each(|shard| loads.add_shard(shard, shard.future_voters, 1.0));
        loads.update_criteria();
        loads
    }

    /// Returns the node, the metric and the amount of everything that `order` adds to the metrics.
    fn list_contributions(&self, shard: &Shard, order: Voters) -> [(usize, usize, f64); ZONE_COUNT + 2] {
        let [leader, successor, _] = order;
        let [leader_zone, second_zone, third_zone] = order.map(|node| self.cluster.nodes[node].zone);
        [
            (leader, CURRENT_WORK, shard.leader_work),
            (leader, second_zone, shard.leader_work),
            (leader, third_zone, shard.leader_work),
            (successor, leader_zone, shard.leader_work),
            (successor, FIRST_TAKEOVER_COUNT + leader_zone, 1.0),
        ]
    }

    fn add_shard(&mut self, shard: &Shard, order: Voters, sign: f64) {
        order.into_iter().for_each(|node| self.replica_work[node] += sign * shard.replica_work);
        for (node, metric, amount) in self.list_contributions(shard, order) {
            self.metrics[node][metric] += sign * amount;
        }
    }

    pub fn replace_voters(&mut self, shard: &Shard, old_order: Voters, new_order: Voters) {
        self.add_shard(shard, old_order, -1.0);
        self.add_shard(shard, new_order, 1.0);
    }

    pub fn move_replicas(&mut self, moves: &[Move]) {
        for &Move { shard_index, source, target } in moves {
            let shard = &self.cluster.shards[shard_index];
            let voters = shard.voters.map(|voter| if voter == source { target } else { voter });
            self.replace_voters(shard, shard.voters, voters);
        }
        self.update_criteria();
    }

    /// Divides the total of each metric among the active survivors, by core count.
    pub fn update_criteria(&mut self) {
        let nodes = &self.cluster.nodes;
        let sum_zones = |get_value: &dyn Fn(usize) -> f64| -> [f64; ZONE_COUNT] {
            let zones = &self.cluster.zones;
            std::array::from_fn(|zone| {
                zones[zone].iter().filter(|&&node| nodes[node].is_active()).map(|&node| get_value(node)).sum()
            })
        };
        let (cores, replica_work) =
            (sum_zones(&|node| nodes[node].cores), sum_zones(&|node| self.replica_work[node]));
        for metric in 0..METRIC_COUNT {
            let lost_zone = metric % FIRST_TAKEOVER_COUNT;
            let sum_survivors = |values: [f64; ZONE_COUNT]| {
                (0..ZONE_COUNT).filter(|&zone| zone != lost_zone).map(|zone| values[zone]).sum::<f64>()
            };
            let total = sum_survivors(sum_zones(&|node| self.metrics[node][metric]));
            for (index, node) in
                nodes.iter().enumerate().filter(|(_, node)| node.is_active() && node.zone != lost_zone)
            {
                let fraction = node.cores / sum_survivors(cores);
                let (share, work_share) =
                    (fraction * total, fraction * (total + sum_survivors(replica_work)));
                let even_replica_work = replica_work[node.zone] * node.cores / cores[node.zone];
                self.criteria[index][metric] = if metric <= CURRENT_WORK {
                    let leader_scale = divide_or_zero(1.0, share);
                    [
                        Criterion {
                            even_value: work_share - self.replica_work[index],
                            scale: divide_or_zero(1.0, work_share),
                        },
                        Criterion {
                            even_value: (work_share - even_replica_work).max(0.0),
                            scale: leader_scale,
                        },
                    ]
                } else {
                    let scale = TAKEOVER_WEIGHT / share.max(MIN_MEAN_TAKEOVER_COUNT);
                    [Criterion { even_value: share, scale }, Criterion::default()]
                };
            }
        }
    }

    fn iter_deviations(&self, node: usize, metric_count: usize) -> impl Iterator<Item = f64> {
        let metrics = self.metrics[node].iter().zip(&self.criteria[node]).take(metric_count);
        metrics.flat_map(|(&value, criteria)| criteria.map(|criterion| criterion.compute_deviation(value)))
    }

    fn widen_range(&self, node: usize, (low, high): (f64, f64)) -> (f64, f64) {
        let margin = self.cluster.compute_extra_tolerance(node);
        (low - margin, high + margin)
    }

    /// Returns how far the node's worst metric is outside the tolerated range, or a value up to 0.
    pub fn compute_violation(&self, node: usize) -> f64 {
        let (low, high) = self.widen_range(node, TOLERATED_RANGE);
        let deviations = self.iter_deviations(node, METRIC_COUNT);
        deviations.map(|deviation| (deviation - high).max(low - deviation)).fold(f64::MIN, f64::max)
    }

    /// Whether the node has too much work, now or after a zone loss, and that is not merely padding.
    pub fn is_too_busy(&self, node: usize) -> bool {
        let (cluster, (_, high)) = (self.cluster, self.widen_range(node, TOLERATED_RANGE));
        let min_work = f64::from(cluster.settings.min_balanced_load) * cluster.nodes[node].cores;
        let padding = cluster.padding_share * cluster.mean_node_work;
        self.metrics[node][CURRENT_WORK] + self.replica_work[node] - padding >= min_work
            && self.iter_deviations(node, CURRENT_WORK + 1).any(|deviation| deviation > high)
    }

    /// Returns the decrease in the total penalty, less the margin that a reordering must exceed.
    pub fn compute_gain(&self, shard: &Shard, old_order: Voters, new_order: Voters) -> f64 {
        let removed = self.list_contributions(shard, old_order);
        let added = self.list_contributions(shard, new_order);
        let (mut gain, mut max_step) = (0.0, 0.0_f64);
        for (contributions, others, sign) in [(&removed, &added, -1.0), (&added, &removed, 1.0)] {
            for &(node, metric, amount) in contributions {
                if others.iter().any(|other| (other.0, other.1) == (node, metric)) {
                    continue;
                }
                let (low, high) = self.widen_range(node, TARGET_RANGE);
                for criterion in self.criteria[node][metric] {
                    let deviation = criterion.compute_deviation(self.metrics[node][metric]);
                    let step = amount * criterion.scale;
                    gain += compute_penalty(deviation, low, high)
                        - compute_penalty(deviation + sign * step, low, high);
                    max_step = max_step.max(step);
                }
            }
        }
        gain - 2.0 * max_step * (MIN_DIFFERENCE + MIN_DIFFERENCE_PER_SHARD_WORK * max_step)
    }
}
