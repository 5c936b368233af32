//! Cuts the power of a zone, and measures which nodes then lead.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_placement::{compute_leader_work, compute_replica_work};
use zonemeta_protocol::{Operation, ShardId};

use super::traffic::{build_load, select_key_rates};
use super::{LargeCluster, STEP_TIMEOUT};
use crate::process::StopKind;
use crate::scenario::get_zone;
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, get_node_index};

/// Leaders are counted this long after the loss.
const MEASUREMENT_DELAY: Nanos = SECOND;
/// The controller is unreachable from this long before the loss.
const CONTROLLER_OUTAGE_LEAD: Nanos = SECOND;

/// The busiest live node over the mean.
#[derive(Clone, Copy, Debug)]
pub struct LoadBalance {
    /// The operations that it leads.
    pub leader_ratio: f64,
    /// Its work as leader and follower, in the planner's cost model.
    pub work_ratio: f64,
}

#[derive(Clone, Debug)]
pub struct FailoverReport {
    pub zone: usize,
    pub is_controller_reachable: bool,
    /// Until every shard had acknowledged a write that was submitted after the loss.
    pub writable_after: Duration,
    pub balance: LoadBalance,
    pub orphaned_count: usize,
    /// The share of the orphaned shards on the top 5% of survivors, or on the top one if that is more.
    pub takeover_share: f64,
}

/// The node that serves each shard.
type Leaders = BTreeMap<ShardId, usize>;

impl LargeCluster {
    pub(super) fn measure_failover(
        &mut self,
        zone: usize,
        is_controller_reachable: bool,
    ) -> Result<FailoverReport, String> {
        self.is_controller_reachable = is_controller_reachable;
        self.run_for(CONTROLLER_OUTAGE_LEAD)?;
        let (old_leaders, probes, loss_time) =
            (self.find_leaders(None), self.build_probes()?, self.world.get_time());
        self.set_zone_power(zone, false);
        let probe_count = probes.len();
        self.start_operations(probes);
        self.run_for(MEASUREMENT_DELAY)?;
        let leaders = self.find_leaders(Some(zone));
        let balance = self.measure_balance(&leaders, Some(zone));
        let finish_times = self.finish_operations(probe_count)?.into_iter().map(|(time, _)| time);
        let writable_after = Duration::from_nanos(finish_times.max().unwrap_or(loss_time) - loss_time);

        let (orphaned_count, takeover_share) = self.measure_takeover(zone, &old_leaders, &leaders);
        Ok(FailoverReport {
            zone,
            is_controller_reachable,
            writable_after,
            balance,
            orphaned_count,
            takeover_share,
        })
    }

    /// Returns [`FailoverReport::orphaned_count`] and [`FailoverReport::takeover_share`].
    pub(super) fn measure_takeover(
        &self,
        zone: usize,
        old_leaders: &Leaders,
        leaders: &Leaders,
    ) -> (usize, f64) {
        let orphans =
            old_leaders.iter().filter(|&(_, &node)| get_zone(node) == zone).map(|(shard_id, _)| shard_id);
        let mut takeover_counts = vec![0.0; self.world.machines.len()];
        orphans
            .clone()
            .filter_map(|shard_id| leaders.get(shard_id))
            .for_each(|&node| takeover_counts[node] += 1.0);
        let takeover_counts = select_survivors(takeover_counts, Some(zone));
        let takeover_share = compute_top_share(&takeover_counts, (takeover_counts.len() / 20).max(1));
        (orphans.count(), takeover_share)
    }

    pub(super) fn restore_zone(&mut self, zone: usize) -> CheckResult {
        self.set_zone_power(zone, true);
        self.is_controller_reachable = true;
        self.wait_for_preferred_leaders()
    }

    fn set_zone_power(&mut self, zone: usize, is_on: bool) {
        for node in (0..self.world.machines.len()).filter(|&node| get_zone(node) == zone) {
            self.world.machines[node].conditions.powered_off_until = if is_on { 0 } else { Nanos::MAX };
            if !is_on {
                self.world.kill_process(node, StopKind::PowerLoss, self.world.get_time());
            }
        }
    }

    /// Returns one put for each shard.
    pub(super) fn build_probes(&self) -> Result<Vec<Operation>, String> {
        let mut probes = BTreeMap::new();
        for flow in &self.traffic.flows {
            for (key, position, _) in self.traffic.iter_keys(flow) {
                probes.entry(self.map.find_shard_index(&position)).or_insert_with(|| flow.build_put(key));
            }
        }
        if probes.len() < self.map.shards.len() {
            return Err(format!("only {} of {} shards have a key", probes.len(), self.map.shards.len()));
        }
        Ok(probes.into_values().collect())
    }

    /// Returns the surviving node that serves each shard, and merges those nodes' descriptors into `map`.
    pub(super) fn find_leaders(&mut self, lost_zone: Option<usize>) -> Leaders {
        let (mut leaders, mut descriptors) = (Leaders::new(), Vec::new());
        for (node, machine) in
            self.world.machines.iter().enumerate().filter(|&(node, _)| Some(get_zone(node)) != lost_zone)
        {
            let now = self.world.read_node_time(node);
            let workers = machine.get_member().into_iter().flat_map(|member| &member.workers);
            for status in workers.flat_map(|thread| thread.worker.list_replicas(now)) {
                if status.is_serving && status.shard_id != ShardId::CONTROLLER {
                    leaders.insert(status.shard_id, node);
                    descriptors.push(status.descriptor);
                }
            }
        }
        self.map.merge_descriptors(descriptors);
        leaders
    }

    pub(super) fn wait_for_preferred_leaders(&mut self) -> CheckResult {
        let deadline = self.world.get_time() + STEP_TIMEOUT;
        loop {
            self.run_for(250 * MILLISECOND)?;
            let leaders = self.find_leaders(None);
            let mut shards = self.map.shards.iter();
            let Some(shard) =
                shards.find(|shard| leaders.get(&shard.id) != Some(&get_node_index(shard.nodes[0])))
            else {
                return Ok(());
            };
            if self.world.get_time() >= deadline {
                return Err(format!("the preferred node does not lead {shard:?}"));
            }
        }
    }

    /// Uses the offered rates. A shard that is between two leaders counts for its first surviving voter.
    pub(super) fn measure_balance(&self, leaders: &Leaders, lost_zone: Option<usize>) -> LoadBalance {
        let mut leader_rates = vec![0.0; self.world.machines.len()];
        let mut work = leader_rates.clone();
        for shard in &self.map.shards {
            let load = build_load(select_key_rates(&self.key_rates, &shard.range));
            let mut voters = shard.nodes.iter().map(|&node_id| get_node_index(node_id));
            voters.clone().for_each(|node| work[node] += compute_replica_work(&load));
            if let Some(leader) =
                leaders.get(&shard.id).copied().or(voters.find(|&node| Some(get_zone(node)) != lost_zone))
            {
                leader_rates[leader] += f64::from(load.read_rate + load.write_rate);
                work[leader] += compute_leader_work(&load);
            }
        }
        let [leader_ratio, work_ratio] =
            [leader_rates, work].map(|values| compute_imbalance(values, lost_zone));
        LoadBalance { leader_ratio, work_ratio }
    }
}

/// Returns the highest value of a surviving node over their mean.
pub(super) fn compute_imbalance(values: Vec<f64>, lost_zone: Option<usize>) -> f64 {
    let values = select_survivors(values, lost_zone);
    compute_top_share(&values, 1) * values.len() as f64
}

/// Returns the values of the surviving nodes, highest first.
fn select_survivors(values: Vec<f64>, lost_zone: Option<usize>) -> Vec<f64> {
    let survivors = values.into_iter().enumerate().filter(|&(node, _)| Some(get_zone(node)) != lost_zone);
    let mut values: Vec<f64> = survivors.map(|(_, value)| value).collect();
    values.sort_by(|a, b| b.total_cmp(a));
    values
}

fn compute_top_share(sorted_values: &[f64], count: usize) -> f64 {
    sorted_values[..count].iter().sum::<f64>() / sorted_values.iter().sum::<f64>()
}
