//! Cuts the power of one survivor after another during a zone's outage.

use std::time::Duration;

use super::LargeCluster;
use crate::process::StopKind;
use crate::time::{Nanos, SECOND};
use crate::world::{get_node_id, get_node_index};

/// From the zone's loss to the first failure, and between two failures.
const FAILURE_INTERVAL: Nanos = 30 * SECOND;

#[derive(Clone, Debug)]
pub struct SurvivorFailureReport {
    pub node_id: u16,
    pub has_controller_voter: bool,
    /// Until every shard had acknowledged a write that was submitted after the failure.
    pub writable_after: Duration,
}

impl LargeCluster {
    fn is_running(&self, node: usize) -> bool {
        self.world.machines[node].get_member().is_some()
    }

    /// The first victim holds a voter of the controller. Each later one shared a shard with `previous_victim`, so it
    /// is needed until the repair has ended.
    fn choose_victim(&mut self, previous_victim: Option<usize>) -> Result<usize, String> {
        let shards = self.map.iter_groups().filter(|shard| match previous_victim {
            Some(node) => shard.nodes.contains(&get_node_id(node)) && shard.id != self.map.controller.id,
            None => shard.id == self.map.controller.id,
        });
        let nodes = shards.flat_map(|shard| &shard.nodes).map(|&node_id| get_node_index(node_id));
        let nodes: Vec<usize> = nodes.filter(|&node| self.is_running(node)).collect();
        if nodes.is_empty() {
            return Err(format!("node {previous_victim:?} has no running peer"));
        }
        Ok(self.world.random.choose_item(&nodes))
    }

    /// Call directly after a zone's failover.
    pub(super) fn measure_survivor_failures(
        &mut self,
        failure_count: usize,
        mut report: impl FnMut(SurvivorFailureReport),
    ) -> Result<(), String> {
        let (mut previous_victim, mut failure_time) = (None, self.world.get_time() - SECOND);
        for _ in 0..failure_count {
            let node = self.choose_victim(previous_victim)?;
            (previous_victim, failure_time) =
                (Some(node), self.world.get_time().max(failure_time + FAILURE_INTERVAL));
            self.run_for(failure_time - self.world.get_time())?;
            self.find_leaders(None);
            let (probes, node_id) = (self.build_probes()?, get_node_id(node));
            let has_controller_voter =
                self.world.get_member(node).map.get_map().controller.nodes.contains(&node_id);
            self.world.machines[node].conditions.powered_off_until = Nanos::MAX;
            self.world.kill_process(node, StopKind::PowerLoss, failure_time);
            let finish_time = self
                .run_operations(probes)?
                .into_iter()
                .fold(failure_time, |latest, (time, _)| latest.max(time));
            let writable_after = Duration::from_nanos(finish_time - failure_time);
            report(SurvivorFailureReport { node_id: node_id.0, has_controller_voter, writable_after });
        }
        Ok(())
    }
}
