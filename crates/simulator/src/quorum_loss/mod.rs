//! A last phase of some runs: one zone lags, nodes of both other zones are lost, and the operator recovers every shard
//! that has lost its quorum.

mod history;
mod procedure;
mod versioning;

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_node::Input;
use zonemeta_protocol::{Operation, Request, RequestBody, ShardRequest, Uuid};

use crate::disk::VirtualDisk;
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::workload::{KEYS, STABLE_BUCKET, TRANSIENT_BUCKET};
use crate::world::{CheckResult, Event, World};

/// Longer than the timeout of any operation of the workload.
const DRAIN_TIMEOUT: Nanos = 10 * SECOND;

/// The lost nodes that keep their disks, each with the time of its return. That is `Nanos::MAX` for a node without power.
type Absences = BTreeMap<usize, Nanos>;

impl World {
    pub fn run_quorum_loss_phase(&mut self) -> CheckResult {
        if self.scenario.small_disk_bytes.is_some() || !self.random.draw_bool(0.15) {
            return Ok(());
        }
        self.faults.add_count("final_quorum_loss", 1);
        (self.model, self.scenario.transient_bucket_probability) = (Default::default(), 0.6);
        let was_updated = self.update_bucket_before_lag()?;
        let change_read = self.fetch_change_cursor()?;
        let durable_event_count = self.workload.history.len();
        let mut absences = self.lose_quorums()?;
        self.check_history()?;
        let earlier_events = self.workload.history.clone();

        if !self.recover_quorums(&mut absences)? {
            self.activity.add_count("shards_without_survivor", 1);
            return Ok(());
        }
        history::forgive_events(&mut self.workload.history, durable_event_count);
        let forgiven_event_count = self.workload.history.len();
        self.read_recovered_state()?;
        self.check_history().map_err(|error| format!("the recovery lost more than the lag: {error}"))?;

        let reads = &self.workload.history[forgiven_event_count..];
        let (mut initial_events, known_events) =
            (history::build_initial_events(reads), [&earlier_events, reads].concat());
        for uuid in self.list_queued_writes() {
            initial_events.extend(history::list_unresolved_attempts(&known_events, uuid));
        }
        self.workload.restart_history(initial_events);
        for (&node, end_time) in absences.iter_mut().filter(|(_, end_time)| **end_time == Nanos::MAX) {
            *end_time = self.get_time() + self.random.draw_uniform(0..=3 * SECOND);
            self.machines[node].conditions.powered_off_until = *end_time;
        }
        let last_return = absences.into_values().fold(self.get_time() + 3 * SECOND, Nanos::max);
        self.run_workload(last_return + SECOND - self.get_time())?;
        self.wait_for_recovery()?;
        self.durability = Default::default();
        self.check_orphaned_rows()?;
        let result = self.run_final_operations();
        self.check_history().map_err(|error| format!("after the recovery: {error}"))?;
        result.and(history::check_new_versions(&earlier_events, &self.workload.history))?;
        change_read.map_or(Ok(()), |read| self.check_cursor_after_recovery(read))?;
        self.check_versioning(was_updated)?;
        self.check_usage_and_quota()
    }

    /// Returns the writes that a worker has not read yet, except those of a recovered shard.
    fn list_queued_writes(&self) -> BTreeSet<Uuid> {
        let map = self.invariants.map.as_ref().expect("the cluster has bootstrapped");
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let inputs = members.flat_map(|member| &member.workers).flat_map(|thread| &thread.inputs);
        let writes = inputs.filter_map(|input| match input {
            Input::Request {
                request: Request { body: RequestBody::Shard(_, ShardRequest::Write(write)), .. },
                ..
            } => Some(write),
            _ => None,
        });
        writes
            .filter(|write| map.shards[map.find_shard_index(&write.position)].get_era() == 0)
            .map(|write| write.uuid)
            .collect()
    }

    fn run_workload(&mut self, duration: Nanos) -> CheckResult {
        self.faults_end_time = self.get_time() + duration;
        self.queue.schedule_after(0, Event::SubmitOperations);
        self.queue.schedule_after(0, Event::Reconfigure);
        self.run_until(self.faults_end_time, |_| false).map(drop)
    }

    fn lose_quorums(&mut self) -> Result<Absences, String> {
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
        self.update_bucket_during_lag();
        self.run_workload(lag)?;

        self.durability.is_suspended = true;
        self.random.shuffle_items(&mut other_nodes);
        let mut absences = Absences::new();
        for (index, &node) in other_nodes.iter().enumerate() {
            let is_first_of_zone =
                other_nodes[..index].iter().all(|&other| get_zone(other) != get_zone(node));
            if !is_first_of_zone && self.random.draw_bool(0.5) {
                continue;
            }
            // A recovery needs a running node in a second zone.
            if absences.len() + 1 < other_nodes.len() && self.random.draw_bool(0.5) {
                absences.insert(node, self.silence_node(node));
            } else {
                self.replace_lost_node(node);
            }
        }
        tracing::info!("FAULT quorum loss: zone {lagging_zone} lagged; hosts {absences:?} keep their disks");
        self.run_until(self.get_time() + DRAIN_TIMEOUT, |world| world.workload.outstanding_count == 0)?;
        self.workload.clients.extend(idle_client);
        Ok(absences)
    }

    /// Cuts the node's power, or cuts it off, or also pauses it with its clock. Returns the time of its return.
    fn silence_node(&mut self, node: usize) -> Nanos {
        if self.random.draw_bool(0.5) {
            self.kill_process(node, StopKind::PowerLoss, self.get_time() + 100 * MILLISECOND);
            self.machines[node].conditions.powered_off_until = Nanos::MAX;
            return Nanos::MAX;
        }
        self.activity.add_count("former_voters_kept_running", 1);
        let end_time = self.get_time() + self.random.draw_uniform(8 * SECOND..=25 * SECOND);
        self.isolate_node(node, self.get_time(), end_time);
        if self.random.draw_bool(0.5) {
            self.pause_machine(node, end_time);
        }
        end_time
    }

    fn replace_lost_node(&mut self, node: usize) {
        self.kill_process(node, StopKind::PowerLoss, self.get_time() + 100 * MILLISECOND);
        self.machines[node].conditions.powered_off_until = self.get_time();
        self.machines[node].disk = VirtualDisk::new(self.random.draw_seed());
        self.damage.record_switch_off(node);
    }

    /// Replaces each silent node of one zone, or declares it destroyed. Returns the latter. Their power returns with that of
    /// the others, although the operator has promised otherwise.
    fn account_for_one_zone(&mut self, absences: &mut Absences) -> Vec<usize> {
        let mut nodes =
            Vec::from_iter(absences.keys().copied().filter(|node| absences[node] > self.get_time()));
        let zone = nodes.first().copied().map(get_zone);
        nodes.retain(|&node| Some(get_zone(node)) == zone && self.operator.is_active(node));
        nodes.retain(|&node| {
            let has_no_power = absences[&node] == Nanos::MAX;
            let is_destroyed = has_no_power && self.decommission_node(node);
            if !is_destroyed {
                self.replace_lost_node(node);
                absences.retain(|&other, _| other != node || !has_no_power);
            }
            is_destroyed
        });
        nodes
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
