//! One node stays slow, lossy or drained through the loss of another zone, and through the failure after that.

use zonemeta_liveness::HEARTBEAT_INTERVAL;
use zonemeta_protocol::{ClusterChange, NodeMode};

use super::{LastingFaults, MIN_FAILURE_INTERVAL, REPAIR_TIMEOUT, SAMPLE_INTERVAL};
use crate::faults::FaultEvent;
use crate::network::Channel;
use crate::partitions::list_two_way_links;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::second_failure::has_standbys;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, Event, World, get_node_id};

/// Covers both failures, if the standbys come in time.
const LOSS_DURATION: Nanos = 25 * SECOND;
const LOSS_PROBABILITY: f64 = 0.2;

#[derive(Clone, Copy)]
enum Impairment {
    SlowDisk,
    Drain,
    /// TCP would repeat the frames that the same loss hits.
    HeartbeatLoss,
}

const IMPAIRMENTS: [(&str, Impairment); 3] = [
    ("outage_with_slow_disk", Impairment::SlowDisk),
    ("outage_with_drained_node", Impairment::Drain),
    ("outage_with_lossy_node", Impairment::HeartbeatLoss),
];

impl World {
    /// Requires two healthy nodes in each zone.
    pub(super) fn run_impaired_outage(&mut self, faults: &mut LastingFaults) -> CheckResult {
        let node = self.random.choose_item(&faults.healthy_nodes);
        let (name, impairment) = self.random.choose_item(&IMPAIRMENTS);
        tracing::info!("FAULT {name} {}", get_node_id(node));
        self.faults.add_count(name, 1);
        let loss_end_time = self.get_time() + LOSS_DURATION;
        self.set_impairment(node, impairment, true);
        let delay = self.random.draw_uniform(0..=5 * SECOND);
        self.run_until(self.get_time() + delay, |_| false)?;
        let zone = (get_zone(node) + 1 + self.random.draw_index(ZONE_COUNT - 1)) % ZONE_COUNT;
        self.fail_nodes(&faults.list_zone_nodes(zone), faults);
        self.wait_for_protection(faults)?;
        let failing_node = self.random.choose_item(&faults.healthy_nodes);
        self.fail_nodes(&[failing_node], faults);
        self.write_to_every_shard()?;
        self.set_impairment(node, impairment, false);
        if matches!(impairment, Impairment::HeartbeatLoss) {
            self.run_until(loss_end_time, |_| false)?;
        }
        Ok(())
    }

    fn set_impairment(&mut self, node: usize, impairment: Impairment, is_active: bool) {
        let end_time = if is_active { Nanos::MAX / 2 } else { self.get_time() };
        match impairment {
            Impairment::SlowDisk => self.machines[node].conditions.disk_slow_until = end_time,
            Impairment::Drain => {
                // Release 0.3.0 drops `drained_nodes`, without which a drained node must refuse standbys.
                self.excludes_old_programs = is_active;
                self.operator.request_change(ClusterChange::SetNodeMode {
                    node_ids: vec![get_node_id(node)],
                    mode: if is_active { NodeMode::Drained } else { NodeMode::Active },
                })
            }
            Impairment::HeartbeatLoss if is_active => self.schedule_heartbeat_losses(node),
            Impairment::HeartbeatLoss => {}
        }
    }

    /// Cuts the heartbeats of `node` during random intervals.
    fn schedule_heartbeat_losses(&mut self, node: usize) {
        let others = Vec::from_iter((0..self.machines.len()).filter(|&other| other != node));
        let links = list_two_way_links(&[Channel::Heartbeat], &[node], &others);
        let interval = HEARTBEAT_INTERVAL.as_nanos() as Nanos;
        for delay in (0..LOSS_DURATION).step_by(interval as usize) {
            if self.random.draw_bool(LOSS_PROBABILITY) {
                self.queue.schedule_after(delay, Event::Fault(FaultEvent::BlockLinks(links.clone())));
                self.queue
                    .schedule_after(delay + interval, Event::Fault(FaultEvent::UnblockLinks(links.clone())));
            }
        }
    }

    /// Waits until every shard has had standbys for several samples. Every shard is written meanwhile.
    fn wait_for_protection(&mut self, faults: &LastingFaults) -> CheckResult {
        let (start_time, mut protected_count) = (self.get_time(), 0);
        while protected_count < 3 || self.get_time() < start_time + MIN_FAILURE_INTERVAL {
            self.write_to_every_shard()?;
            self.run_until(self.get_time() + SAMPLE_INTERVAL, |_| false)?;
            let is_protected =
                self.list_replicas().values().all(|replicas| has_standbys(replicas, &faults.healthy_nodes));
            if !is_protected && self.get_time() > start_time + REPAIR_TIMEOUT {
                return Err(format!(
                    "shards lack standbys beside an impaired node: {}",
                    self.describe_unhealthy_state()
                ));
            }
            protected_count = if is_protected { protected_count + 1 } else { 0 };
        }
        Ok(())
    }
}
