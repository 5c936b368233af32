//! A run of its own: a zone returns or is wiped, no snapshot makes progress, and the nodes of another zone then fail one
//! after another, while shards split and move. Every shard must accept writes within 10 s, also after survivors restart.

use zonemeta_protocol::ClusterSettings;

use crate::process::StopKind;
use crate::random::Random;
use crate::scenario::{Scenario, ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, World, get_node_id};

/// From the failure of a zone's first node to that of its last.
const MAX_STAGGER_DURATION: Nanos = 3 * SECOND;
/// From a zone's return until its rollback checks are complete, and the replacements of wiped voters vote.
const RETURN_DURATION: Nanos = 6 * SECOND;
const MAX_CRASH_DELAY: Nanos = 10 * SECOND;

impl World {
    pub fn create_for_catch_up(seed: u64) -> World {
        let mut random = Random::new(seed);
        let node_count = random.choose_item(&[3, 6, 6, 9]);
        let scenario = Scenario {
            upgrade_time: None,
            node_count,
            initial_node_count: node_count,
            faults_start_time: 0,
            faults_duration: 0,
            reconfiguration_interval: Some(random.draw_log_uniform(50 * MILLISECOND..=2 * SECOND)),
            cluster_settings: ClusterSettings::default(),
            final_outage_zone: None,
            ..Scenario::generate(&mut random)
        };
        World::from_scenario(scenario, random)
    }

    pub fn run_catch_up(&mut self) -> CheckResult {
        tracing::info!("{:?}", self.scenario);
        self.schedule_first_events();
        self.wait_for_recovery()?;
        self.run_under_load(World::lose_zone_during_catch_up)
    }

    fn lose_zone_during_catch_up(&mut self) -> CheckResult {
        let returning_zone = self.random.draw_index(ZONE_COUNT);
        let lost_zone = (returning_zone + 1 + self.random.draw_index(ZONE_COUNT - 1)) % ZONE_COUNT;
        self.run_for_random_duration(2 * SECOND, 3 * SECOND)?;
        let is_wiped = self.random.draw_bool(0.25);
        self.fail_zone_gradually(returning_zone, is_wiped)?;
        self.run_for_random_duration(SECOND, self.scenario.standby_delay + 5 * SECOND)?;

        tracing::info!("FAULT stalled_snapshots");
        self.set_snapshot_stall(true);
        self.machines.iter_mut().for_each(|machine| machine.conditions.powered_off_until = 0);
        self.run_for_random_duration(RETURN_DURATION, 2 * RETURN_DURATION)?;

        self.fail_zone_gradually(lost_zone, false)?;
        if self.random.draw_bool(0.5) {
            self.crash_survivors_beside_tails(ZONE_COUNT - returning_zone - lost_zone)?;
        }

        self.set_snapshot_stall(false);
        self.machines.iter_mut().for_each(|machine| machine.conditions.powered_off_until = 0);
        Ok(())
    }

    /// Returns once every shard has accepted a write after the last failure.
    fn fail_zone_gradually(&mut self, zone: usize, is_wiped: bool) -> CheckResult {
        let mut nodes = self.list_nodes_of_zone(zone);
        self.random.shuffle_items(&mut nodes);
        let max_delay =
            self.random.choose_item(&[0, 1, 1]) * MAX_STAGGER_DURATION / (nodes.len().max(2) as u64 - 1);
        self.faults.add_count(if is_wiped { "staggered_zone_wipe" } else { "staggered_zone_loss" }, 1);
        for node in nodes {
            self.run_for_random_duration(0, max_delay)?;
            tracing::info!("FAULT staggered_zone_loss of node {}", get_node_id(node));
            if is_wiped {
                self.wipe_disk(node);
                self.machines[node].conditions.powered_off_until = Nanos::MAX;
            } else {
                self.keep_node_stopped(node, StopKind::PowerLoss);
            }
        }
        self.write_to_every_shard()
    }

    /// Restarts one process of `zone`, or all of them.
    fn crash_survivors_beside_tails(&mut self, zone: usize) -> CheckResult {
        let mut nodes = self.list_nodes_of_zone(zone);
        if self.random.draw_bool(0.5) {
            nodes = vec![self.random.choose_item(&nodes)];
        }
        self.run_for_random_duration(0, MAX_CRASH_DELAY)?;
        // No start is interrupted, because a power loss would erase the boot marker.
        let faults_start_time = std::mem::replace(&mut self.scenario.faults_start_time, Nanos::MAX);
        for node in nodes {
            tracing::info!("FAULT crash_beside_tail of node {}", get_node_id(node));
            self.faults.add_count("crash_beside_tail", 1);
            let restart_time = self.get_time() + self.random.draw_log_uniform(MILLISECOND..=2 * SECOND);
            self.kill_process(node, StopKind::Crash, restart_time);
        }
        self.write_to_every_shard()?;
        self.scenario.faults_start_time = faults_start_time;
        Ok(())
    }

    fn list_nodes_of_zone(&self, zone: usize) -> Vec<usize> {
        (0..self.machines.len()).filter(|&node| get_zone(node) == zone).collect()
    }

    fn run_for_random_duration(&mut self, min_duration: Nanos, max_duration: Nanos) -> CheckResult {
        let duration = self.random.draw_uniform(min_duration..=max_duration);
        self.run_until(self.get_time() + duration, |_| false).map(drop)
    }

    fn set_snapshot_stall(&mut self, is_stalled: bool) {
        self.machines.iter().for_each(|machine| machine.disk.set_export_stall(is_stalled));
    }
}
