//! Compound faults that let a node's followers elect a new leader as early as possible after its last heartbeat.
//!
//! Independent faults rarely coincide within the 20 to 500 ms in which a premature election overlaps a lease.

use zonemeta_liveness::SUPPORT_DURATION;

use crate::faults::MAX_RATE_ERROR;
use crate::process::StopKind;
use crate::scenario::get_zone;
use crate::time::{Clock, MILLISECOND, Nanos};
use crate::world::World;

/// Exceeds the support duration plus an election.
const ISOLATION_DURATION: Nanos = 800 * MILLISECOND;
const MAX_RESTART_DELAY: Nanos = 100 * MILLISECOND;

impl World {
    /// Isolates a random node, and returns it with the nodes of the other zones, which hold its followers.
    fn isolate_random_node(&mut self) -> (usize, Vec<usize>) {
        let (node, time) = (self.random.draw_index(self.machines.len()), self.get_time());
        self.isolate_node(node, time, time + ISOLATION_DURATION);
        (node, (0..self.machines.len()).filter(|&other| get_zone(other) != get_zone(node)).collect())
    }

    /// The restarted followers have forgotten the support on which the isolated node's leases rest.
    pub fn isolate_node_and_restart_followers(&mut self) -> bool {
        let (_, followers) = self.isolate_random_node();
        self.restart_followers(followers)
    }

    /// The restarted followers would first wait for the isolated node's answer to their rollback check. An operator has
    /// waived that, so only the wait at every start protects the leases.
    pub fn isolate_node_and_waive_it(&mut self) -> bool {
        if !self.damage.is_repaired() {
            return false;
        }
        let (node, followers) = self.isolate_random_node();
        self.damage.waiver = Some((node, self.get_time() + MAX_RESTART_DELAY));
        self.restart_followers(followers)
    }

    fn restart_followers(&mut self, followers: Vec<usize>) -> bool {
        for node in followers {
            let delay = self.random.draw_log_uniform(MILLISECOND..=MAX_RESTART_DELAY);
            self.kill_process(node, StopKind::Crash, self.faults_end_time.min(self.get_time() + delay));
        }
        true
    }

    /// Above 150 ms each way, no leader has a lease.
    pub fn lengthen_round_trip(&mut self, end_time: Nanos) {
        self.network.added_latency = self.random.draw_uniform(100 * MILLISECOND..=400 * MILLISECOND);
        self.network.added_latency_end_time = end_time;
    }

    /// The isolated node's workers take their followers for live, so only confirmation rounds prevent stale answers.
    pub fn isolate_node_without_lease(&mut self) -> bool {
        let (node, time) = (self.random.draw_index(self.machines.len()), self.get_time());
        let end_time = self.faults_end_time.min(time + 2 * ISOLATION_DURATION);
        self.isolate_node(node, time, end_time);
        self.machines[node].conditions.liveness_paused_until = end_time;
        true
    }

    /// The node resumes with leases that are valid by its clock, and serves clients before it hears of its successors.
    pub fn isolate_node_with_stopped_clock(&mut self) -> bool {
        let (node, time) = (self.random.draw_index(self.machines.len()), self.get_time());
        self.pause_machine(node, self.faults_end_time.min(time + 2 * ISOLATION_DURATION));
        self.isolate_node(node, time, time + 3 * ISOLATION_DURATION);
        true
    }

    /// Whether the node may hold a lease from before its clock stopped.
    pub fn may_have_stale_lease(&self, node: usize) -> bool {
        let stopped_until = self.machines[node].clock.stopped_until;
        stopped_until.is_some_and(|time| self.get_time() < time + SUPPORT_DURATION.as_nanos() as Nanos)
    }

    /// The isolated node's leases expire as late, and its followers' support as early, as the drift bound allows.
    pub fn isolate_node_with_slow_clock(&mut self) -> bool {
        let ((node, followers), time) = (self.isolate_random_node(), self.get_time());
        self.machines[node].clock.set_rate(time, Clock::TRUE_RATE - MAX_RATE_ERROR);
        for follower in followers {
            self.machines[follower].clock.set_rate(time, Clock::TRUE_RATE + MAX_RATE_ERROR);
        }
        true
    }
}
