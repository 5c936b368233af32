//! A last phase of some runs: one zone lags, nodes of both other zones are lost, and the operator recovers every shard
//! that has lost its quorum.

mod history;
mod procedure;

use zonemeta_protocol::Operation;

use crate::disk::VirtualDisk;
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::workload::{KEYS, STABLE_BUCKET, TRANSIENT_BUCKET};
use crate::world::{CheckResult, Event, World};

/// Longer than the timeout of any operation of the workload.
const DRAIN_TIMEOUT: Nanos = 10 * SECOND;

impl World {
    pub fn run_quorum_loss_phase(&mut self) -> CheckResult {
        if self.scenario.small_disk_bytes.is_some() || !self.random.draw_bool(0.15) {
            return Ok(());
        }
        self.faults.add_count("final_quorum_loss", 1);
        (self.model, self.scenario.transient_bucket_probability) = (Default::default(), 0.6);
        let durable_event_count = self.workload.history.len();
        let stopped_nodes = self.lose_quorums()?;
        self.check_history()?;
        let earlier_events = self.workload.history.clone();

        if !self.recover_quorums()? {
            self.activity.add_count("shards_without_survivor", 1);
            return Ok(());
        }
        history::forgive_events(&mut self.workload.history, durable_event_count);
        let forgiven_event_count = self.workload.history.len();
        self.read_recovered_state()?;
        self.check_history().map_err(|error| format!("the recovery lost more than the lag: {error}"))?;

        let initial_events = history::build_initial_events(&self.workload.history[forgiven_event_count..]);
        self.workload.restart_history(initial_events);
        for node in stopped_nodes {
            self.machines[node].conditions.powered_off_until =
                self.get_time() + self.random.draw_uniform(0..=3 * SECOND);
        }
        self.run_workload(4 * SECOND)?;
        self.wait_for_recovery()?;
        self.durability = Default::default();
        self.check_orphaned_rows()?;
        let result = self.run_final_operations();
        self.check_history().map_err(|error| format!("after the recovery: {error}"))?;
        result.and(history::check_new_versions(&earlier_events, &self.workload.history))
    }

    fn run_workload(&mut self, duration: Nanos) -> CheckResult {
        self.faults_end_time = self.get_time() + duration;
        self.queue.schedule_after(0, Event::SubmitOperations);
        self.queue.schedule_after(0, Event::Reconfigure);
        self.run_until(self.faults_end_time, |_| false).map(drop)
    }

    /// Returns the lost nodes that keep their disks. They stay stopped.
    fn lose_quorums(&mut self) -> Result<Vec<usize>, String> {
        let lagging_zone = self.random.draw_index(ZONE_COUNT);
        let active_nodes = (0..self.machines.len()).filter(|&node| self.operator.is_active(node));
        let (lagging_nodes, mut other_nodes): (Vec<_>, Vec<_>) =
            active_nodes.partition(|&node| get_zone(node) == lagging_zone);
        let (lag, is_stopped) =
            (self.random.draw_uniform(100 * MILLISECOND..=5 * SECOND), self.random.draw_bool(0.5));
        self.faults_end_time = self.get_time() + lag;
        for node in lagging_nodes {
            match is_stopped {
                true => self.kill_process(node, StopKind::PowerLoss, self.faults_end_time),
                false => self.isolate_node(node, self.get_time(), self.faults_end_time),
            }
        }
        // This client's cache keeps the buckets from before the lag, and the others get those that may be lost.
        let idle_client = self.workload.clients.pop();
        self.run_workload(lag)?;

        self.durability.is_suspended = true;
        self.random.shuffle_items(&mut other_nodes);
        let mut stopped_nodes = Vec::new();
        for (index, &node) in other_nodes.iter().enumerate() {
            let is_first_of_zone =
                other_nodes[..index].iter().all(|&other| get_zone(other) != get_zone(node));
            if !is_first_of_zone && self.random.draw_bool(0.5) {
                continue;
            }
            self.kill_process(node, StopKind::PowerLoss, self.get_time() + 100 * MILLISECOND);
            // A recovery needs a running node in a second zone.
            if stopped_nodes.len() + 1 < other_nodes.len() && self.random.draw_bool(0.5) {
                self.machines[node].conditions.powered_off_until = Nanos::MAX;
                stopped_nodes.push(node);
            } else {
                self.machines[node].disk = VirtualDisk::new(self.random.draw_seed());
                self.damage.record_switch_off(node);
            }
        }
        tracing::info!(
            "FAULT quorum loss: zone {lagging_zone} lagged; hosts {stopped_nodes:?} keep their disks"
        );
        self.run_until(self.get_time() + DRAIN_TIMEOUT, |world| world.workload.outstanding_count == 0)?;
        self.workload.clients.extend(idle_client);
        Ok(stopped_nodes)
    }

    /// Reads every key through a client without a cache.
    fn read_recovered_state(&mut self) -> CheckResult {
        let new_client = self.add_client(self.machines.len());
        let clients = std::mem::replace(&mut self.workload.clients, vec![new_client]);
        let keys = KEYS.map(|key| (STABLE_BUCKET, key)).into_iter().chain([(TRANSIENT_BUCKET, KEYS[0])]);
        let reads = keys.map(|(bucket, key)| Operation::GetObject { bucket: bucket.into(), key: key.into() });
        let result = self.run_operations(reads.collect(), 0);
        self.workload.clients = clients;
        result
    }
}
