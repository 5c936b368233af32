//! Each node's load under the preference orders: now, and after the loss of each zone.

use super::cluster::{Cluster, Shard};
use super::{compute_penalty, divide_or_zero};
use crate::{Voters, ZONE_COUNT};

/// A node's metrics, by index: its work after the loss of each zone, its work now, and the number of shards
/// that it takes over after the loss of each zone.
type Metrics = [f64; 2 * ZONE_COUNT + 1];
const CURRENT_WORK: usize = ZONE_COUNT;
const FIRST_TAKEOVER_COUNT: usize = ZONE_COUNT + 1;

/// Deviations from the mean. Rebalancing starts outside the tolerated range and continues to the target
/// range. The gap between the two absorbs measurement noise.
const TOLERATED_RANGE: (f64, f64) = (-0.25, 0.10);
const TARGET_RANGE: (f64, f64) = (-0.10, 0.02);
/// Widens the tolerated range of an idle cluster, so that a pause in traffic does not undo its placement.
const IDLE_TOLERANCE: f64 = 0.3;
/// A takeover count 40% above the mean is as bad as work 10% above it.
const TAKEOVER_WEIGHT: f64 = 0.25;
/// With fewer takeovers per node, a single shard would exceed the tolerance.
const MIN_MEAN_TAKEOVER_COUNT: f64 = 6.0;
/// A reordering must narrow a difference of at least this much, plus this share of the shard's own work.
const MIN_DIFFERENCE: f64 = 0.02;
const MIN_DIFFERENCE_PER_SHARD_WORK: f64 = 0.25;

pub struct LeaderLoads<'a> {
    cluster: &'a Cluster<'a>,
    metrics: Vec<Metrics>,
    /// By node: what the metrics would be if they were even, and the factors that normalize a difference.
    shares: Vec<Metrics>,
    scales: Vec<Metrics>,
}

impl<'a> LeaderLoads<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let zeros = vec![Metrics::default(); cluster.nodes.len()];
        let mut loads = LeaderLoads { cluster, metrics: zeros.clone(), shares: zeros.clone(), scales: zeros };
        for shard in &cluster.shards {
            for node in shard.future_voters {
                loads.metrics[node][..=CURRENT_WORK].iter_mut().for_each(|work| *work += shard.replica_work);
            }
            loads.add_leadership(shard, shard.future_voters, 1.0);
        }
        loads.update_shares();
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

    fn add_leadership(&mut self, shard: &Shard, order: Voters, sign: f64) {
        for (node, metric, amount) in self.list_contributions(shard, order) {
            self.metrics[node][metric] += sign * amount;
        }
    }

    pub fn reorder_voters(&mut self, shard: &Shard, old_order: Voters, new_order: Voters) {
        self.add_leadership(shard, old_order, -1.0);
        self.add_leadership(shard, new_order, 1.0);
    }

    /// Divides the total of each metric among the active survivors, by core count.
    pub fn update_shares(&mut self) {
        let nodes = &self.cluster.nodes;
        for metric in 0..Metrics::default().len() {
            let lost_zone = metric % FIRST_TAKEOVER_COUNT;
            let survivors =
                (0..nodes.len()).filter(|&node| nodes[node].is_active() && nodes[node].zone != lost_zone);
            let total: f64 = survivors.clone().map(|node| self.metrics[node][metric]).sum();
            let cores: f64 = survivors.clone().map(|node| nodes[node].cores).sum();
            for node in survivors {
                let share = total * nodes[node].cores / cores;
                self.shares[node][metric] = share;
                self.scales[node][metric] = match metric {
                    ..=CURRENT_WORK => divide_or_zero(1.0, share),
                    _ => TAKEOVER_WEIGHT / share.max(MIN_MEAN_TAKEOVER_COUNT),
                };
            }
        }
    }

    fn get_deviation(&self, node: usize, metric: usize) -> f64 {
        (self.metrics[node][metric] - self.shares[node][metric]) * self.scales[node][metric]
    }

    fn get_tolerated_range(&self) -> (f64, f64) {
        let margin = IDLE_TOLERANCE * self.cluster.padding_share;
        (TOLERATED_RANGE.0 - margin, TOLERATED_RANGE.1 + margin)
    }

    /// Returns how far the node's worst metric is outside the tolerated range, or a value up to 0.
    pub fn compute_violation(&self, node: usize) -> f64 {
        let (low, high) = self.get_tolerated_range();
        let deviations = (0..Metrics::default().len()).map(|metric| self.get_deviation(node, metric));
        deviations.map(|deviation| (deviation - high).max(low - deviation)).fold(f64::MIN, f64::max)
    }

    /// Whether the node has too much work, now or after a zone loss, and that is not merely padding.
    pub fn is_too_busy(&self, node: usize) -> bool {
        let (cluster, (_, high)) = (self.cluster, self.get_tolerated_range());
        let min_work = f64::from(cluster.settings.min_balanced_load) * cluster.nodes[node].cores;
        let padding = cluster.padding_share * self.shares[node][CURRENT_WORK];
        self.metrics[node][CURRENT_WORK] - padding >= min_work
            && (0..=CURRENT_WORK).any(|metric| self.get_deviation(node, metric) > high)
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
                let (deviation, step) =
                    (self.get_deviation(node, metric), amount * self.scales[node][metric]);
                gain += compute_penalty(deviation, TARGET_RANGE.0, TARGET_RANGE.1)
                    - compute_penalty(deviation + sign * step, TARGET_RANGE.0, TARGET_RANGE.1);
                max_step = max_step.max(step);
            }
        }
        gain - 2.0 * max_step * (MIN_DIFFERENCE + MIN_DIFFERENCE_PER_SHARD_WORK * max_step)
    }
}
