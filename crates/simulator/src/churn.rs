//! A run of its own: one node at a time fails under load, each after the repair of the previous one, and a zone is lost
//! during each failure or its repair. Every shard must then accept writes within 10 s, without an operator.
//!
//! docs/guarantees.md exempts a node that fails shortly before or after the zone, so no run has one.

use zonemeta_protocol::ClusterSettings;

use crate::process::StopKind;
use crate::random::Random;
use crate::scenario::{Scenario, ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, Event, World, get_node_id};

const NODE_FAILURE_COUNT: usize = 3;
/// From a node's failure until its shards tolerate the loss of a zone again. A graceful stop has no such interval.
const EXPOSURE_TIME: Nanos = 5 * SECOND;
/// As in the server.
const STOP_TIMEOUT: Nanos = 8 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum NodeFailure {
    Crash,
    GracefulStop,
    Reboot,
    Wipe,
}

const NODE_FAILURES: [(&str, NodeFailure); 4] = [
    ("churn_crash", NodeFailure::Crash),
    ("churn_graceful_stop", NodeFailure::GracefulStop),
    ("churn_reboot", NodeFailure::Reboot),
    ("churn_wipe", NodeFailure::Wipe),
];

impl World {
    pub fn create_for_churn(seed: u64) -> World {
        let mut random = Random::new(seed);
        let node_count = random.choose_item(&[9, 9, 10, 12]);
        let cluster_settings = ClusterSettings {
            node_repair_delay_s: Some(random.choose_item(&[1, 3, 300, 300])),
            zone_repair_delay_s: Some(random.choose_item(&[1, 900])),
            ..ClusterSettings::default()
        };
        let scenario = Scenario {
            upgrade_time: None,
            node_count,
            initial_node_count: node_count,
            standby_delay: 15 * SECOND,
            faults_start_time: 0,
            faults_duration: 0,
            cluster_settings,
            final_outage_zone: None,
            ..Scenario::generate(&mut random)
        };
        World::from_scenario(scenario, random)
    }

    pub fn run_churn(&mut self) -> CheckResult {
        tracing::info!("{:?}", self.scenario);
        self.schedule_first_events();
        self.wait_for_recovery()?;
        self.run_under_load(|world| (0..NODE_FAILURE_COUNT).try_for_each(|_| world.run_churn_step()))
    }

    fn run_churn_step(&mut self) -> CheckResult {
        let delay = self.random.draw_log_uniform(MILLISECOND..=3 * SECOND);
        self.run_until(self.get_time() + delay, |_| false)?;
        let node = self.random.draw_index(self.machines.len());
        let protected_at = self.fail_churn_node(node)?;
        let loss_time =
            protected_at + self.random.choose_item(&[0, 1, 1]) * self.random.draw_uniform(0..=5 * SECOND);
        // The node returns shortly before the loss, so that it meets each step of the start, or stays down beyond the deadline.
        self.machines[node].conditions.powered_off_until = match self.random.draw_bool(0.6) {
            true => (loss_time + 500 * MILLISECOND).saturating_sub(self.random.draw_uniform(0..=3 * SECOND)),
            false => Nanos::MAX,
        };
        self.run_until(loss_time, |_| false)?;

        let zone = (get_zone(node) + self.random.choose_item(&[0, 1, 1, 1, 2, 2, 2])) % ZONE_COUNT;
        tracing::info!("FAULT churn_zone_loss of zone {zone}");
        self.faults.add_count("churn_zone_loss", 1);
        for lost in (0..self.machines.len()).filter(|&other| get_zone(other) == zone) {
            self.keep_node_stopped(lost, StopKind::PowerLoss);
        }
        self.write_to_every_shard()?;
        let outage_duration = self.random.draw_log_uniform(100 * MILLISECOND..=20 * SECOND);
        self.run_until(self.get_time() + outage_duration, |_| false)?;
        self.write_to_every_shard()?;

        self.machines.iter_mut().for_each(|machine| machine.conditions.powered_off_until = 0);
        // The cluster counts as recovered only while no shard moves.
        let reconfiguration_interval = self.scenario.reconfiguration_interval.take();
        self.wait_for_recovery()?;
        self.scenario.reconfiguration_interval = reconfiguration_interval;
        self.queue.schedule_after(0, Event::Reconfigure);
        Ok(())
    }

    /// Returns once the node is down, with the time from which a zone may be lost.
    fn fail_churn_node(&mut self, node: usize) -> Result<Nanos, String> {
        let (name, failure) = self.random.choose_item(&NODE_FAILURES);
        tracing::info!("FAULT {name} of node {}", get_node_id(node));
        self.faults.add_count(name, 1);
        match failure {
            NodeFailure::Crash | NodeFailure::Reboot => {}
            NodeFailure::Wipe => _ = self.wipe_disk(node),
            NodeFailure::GracefulStop => {
                self.get_member(node).liveness.liveness.start_drain();
                self.wake_liveness(node, self.get_time());
                self.run_until(self.get_time() + STOP_TIMEOUT, |world| {
                    world.iter_workers(node).all(|worker| worker.get_statistics().is_drained)
                })?;
            }
        }
        let is_host_stopping = failure == NodeFailure::Reboot
            || failure == NodeFailure::GracefulStop && self.random.draw_bool(0.5);
        self.keep_node_stopped(node, if is_host_stopping { StopKind::PowerLoss } else { StopKind::Crash });
        Ok(self.get_time() + if failure == NodeFailure::GracefulStop { 0 } else { EXPOSURE_TIME })
    }

    pub fn keep_node_stopped(&mut self, node: usize, kind: StopKind) {
        self.kill_process(node, kind, self.get_time());
        self.machines[node].conditions.powered_off_until = Nanos::MAX;
    }
}
