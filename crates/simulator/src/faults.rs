//! The kinds of fault, and the schedule that injects them.

use std::fmt;

use zonemeta_storage::FileSystem;
use zonemeta_storage::memory::{EngineFailure, MemoryFileSystem};

use crate::machine::{Conditions, MAX_WORKER_COUNT, Process};
use crate::network::{Link, TimedProbability};
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{Clock, MILLISECOND, Nanos, SECOND};
use crate::world::{Event, World, get_node_id};

/// The error of wall clocks outside the scenario's `wrong_clock_zone`.
pub const MAX_CLOCK_ERROR_MS: u64 = 1_000;
/// The most by which a time daemon can slew a Linux clock.
pub const MAX_RATE_ERROR: u64 = Clock::TRUE_RATE / 10;

/// Of [`ADDITIONAL_FAULTS`].
const MAX_COMPOUND_FAULT_DURATION: Nanos = 9 * SECOND;

/// Each function receives the time at which the fault must end.
enum Injection {
    Network(fn(&mut World, Nanos)),
    /// Applies to each node of a random group.
    Nodes(fn(&mut World, usize, Nanos)),
    /// Returns whether the rules for damage allowed it.
    Damage(fn(&mut World, usize) -> bool),
    /// Chooses its own nodes and duration. Returns whether the cluster's nodes allowed it.
    Cluster(fn(&mut World) -> bool),
}

pub struct Fault {
    name: &'static str,
    injection: Injection,
}

impl fmt::Debug for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

const fn define_fault(name: &'static str, injection: Injection) -> Fault {
    Fault { name, injection }
}

use Injection::{Cluster, Damage, Network, Nodes};

#[rustfmt::skip]
pub static FAULTS: &[Fault] = &[
    define_fault("crash", Nodes(|world, node, end| world.kill_process(node, StopKind::Crash, end))),
    define_fault("power_loss", Nodes(|world, node, end| world.kill_process(node, StopKind::PowerLoss, end))),
    define_fault("graceful_stop", Nodes(World::drain_node)),
    define_fault("process_pause", Nodes(|world, node, end| world.get_conditions(node).process_paused_until = end)),
    define_fault("machine_pause", Nodes(World::pause_machine)),
    define_fault("liveness_pause", Nodes(|world, node, end| world.get_conditions(node).liveness_paused_until = end)),
    define_fault("worker_pause", Nodes(World::pause_worker)),
    define_fault("slow_disk", Nodes(|world, node, end| world.get_conditions(node).disk_slow_until = end)),
    define_fault("slow_network", Nodes(World::limit_packet_rate)),
    define_fault("low_bandwidth", Nodes(World::limit_bandwidth)),
    define_fault("slow_processor", Nodes(World::limit_processor_speed)),
    define_fault("hung_disk", Nodes(|world, node, end| world.get_conditions(node).disk_hung_until = end)),
    define_fault("io_error", Nodes(World::start_io_errors)),
    define_fault("full_disk", Nodes(World::fill_disk)),
    define_fault("write_pressure", Nodes(World::raise_write_pressure)),
    define_fault("wall_clock_jump", Nodes(World::step_wall_clock)),
    define_fault("clock_drift", Nodes(World::change_clock_rate)),
    define_fault("full_partition", Network(World::partition_fully)),
    define_fault("partial_partition", Network(World::partition_partially)),
    define_fault("one_way_partition", Network(World::partition_one_way)),
    define_fault("channel_partition", Network(World::partition_channel)),
    define_fault("swizzled_partition", Network(World::partition_swizzled)),
    define_fault("message_loss", Network(|world, end| world.network.loss = world.draw_probability(end))),
    define_fault("message_duplication", Network(|world, end| world.network.duplication = world.draw_probability(end))),
    define_fault("message_reordering", Network(|world, end| world.network.reordering = world.draw_probability(end))),
    define_fault("long_round_trip", Network(World::lengthen_round_trip)),
    define_fault("node_packet_loss", Nodes(|world, node, end| world.network.host_losses[node] = world.draw_probability(end))),
    define_fault("message_delay", Network(|world, end| world.network.delay = world.draw_probability(end))),
    define_fault("disk_wipe", Damage(World::wipe_disk)),
    define_fault("disk_rollback", Damage(World::roll_back_disk)),
    define_fault("engine_rollback", Damage(World::roll_back_engine)),
    define_fault("file_corruption", Damage(World::corrupt_file)),
    define_fault("engine_corruption", Damage(World::corrupt_engine)),
    define_fault("latent_corruption", Cluster(World::damage_blocks)),
    define_fault("node_loss", Damage(World::lose_node)),
];

/// Every run injects these, each with its probability, whenever it injects one of its subset of [`FAULTS`].
static ADDITIONAL_FAULTS: &[(f64, Fault)] = &[
    (0.075, define_fault("node_addition", Cluster(World::add_node))),
    (0.075, define_fault("decommission", Cluster(World::decommission_random_node))),
    (0.02, define_fault("isolation_with_restart", Cluster(World::isolate_node_and_restart_followers))),
    (0.005, define_fault("isolation_with_waiver", Cluster(World::isolate_node_and_waive_it))),
    (0.1, define_fault("zone_and_survivor_loss", Cluster(World::lose_zone_and_survivor))),
    (0.03, define_fault("unwitnessed_rollback", Damage(World::prepare_unwitnessed_rollback))),
    (0.08, define_fault("zone_rollback", Cluster(|world| world.start_zone_rollback(false)))),
    (0.04, define_fault("directory_move", Cluster(|world| world.start_zone_rollback(true)))),
    (0.2, define_fault("duplicate_process", Damage(World::start_duplicate_process))),
    (0.02, define_fault("isolation_without_lease", Cluster(World::isolate_node_without_lease))),
    (0.04, define_fault("isolation_with_drift", Cluster(World::isolate_node_with_slow_clock))),
    (0.04, define_fault("isolation_with_stopped_clock", Cluster(World::isolate_node_with_stopped_clock))),
];

#[derive(Debug)]
pub enum FaultEvent {
    InjectNext,
    BlockLinks(Vec<Link>),
    UnblockLinks(Vec<Link>),
    StopIfDrained { node: usize, process_number: u32 },
    RollBackUnwitnessed { node: usize, partner_zone: usize },
    CopyZone,
    RollBackZone,
    PauseOriginal { node: usize, downtime: Nanos },
    ReturnToOriginal,
    EndIoErrors { node: usize },
    RestoreCapacity { node: usize },
    EndWritePressure { node: usize },
    CorrectWallClock { node: usize },
}

impl World {
    /// No fault event happens after `faults_end_time`.
    pub fn schedule_fault_event(&mut self, time: Nanos, event: FaultEvent) {
        self.queue.schedule_at(time.min(self.faults_end_time), Event::Fault(event));
    }

    pub fn handle_fault_event(&mut self, event: FaultEvent) {
        match event {
            FaultEvent::InjectNext => self.inject_next_fault(),
            FaultEvent::BlockLinks(links) => self.network.block_links(&links),
            FaultEvent::UnblockLinks(links) => self.network.unblock_links(&links),
            FaultEvent::StopIfDrained { node, process_number } => self.stop_if_drained(node, process_number),
            FaultEvent::RollBackUnwitnessed { node, partner_zone } => {
                self.roll_back_unwitnessed(node, partner_zone)
            }
            FaultEvent::CopyZone => self.copy_zone(),
            FaultEvent::RollBackZone => self.roll_back_zone(),
            FaultEvent::PauseOriginal { node, downtime } => self.pause_original(node, downtime),
            FaultEvent::ReturnToOriginal => self.return_to_original(),
            FaultEvent::EndIoErrors { node } => self.end_io_errors(node),
            FaultEvent::RestoreCapacity { node } => {
                self.machines[node].disk.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
            }
            FaultEvent::EndWritePressure { node } => {
                self.machines[node].disk.update_engine_faults(|faults| faults.write_pressure = 0.0);
            }
            FaultEvent::CorrectWallClock { node } => self.machines[node].clock.wall_offset_ms = 0,
        }
    }

    fn inject_next_fault(&mut self) {
        if !self.is_injecting_faults() {
            return;
        }
        self.save_disk_image();
        for (probability, fault) in ADDITIONAL_FAULTS {
            if self.random.draw_bool(*probability) && self.inject_fault(fault, self.faults_end_time) {
                self.waits
                    .record_fault(self.faults_end_time.min(self.get_time() + MAX_COMPOUND_FAULT_DURATION));
                self.faults.add_count(fault.name, 1);
            }
        }
        let fault = self.random.choose_item(&self.scenario.faults);
        let (low, high) =
            self.random.choose_item(&[(20 * MILLISECOND, SECOND), (500 * MILLISECOND, 5 * SECOND)]);
        let end_time = self.faults_end_time.min(self.get_time() + self.random.draw_log_uniform(low..=high));
        if self.inject_fault(fault, end_time) {
            self.waits.record_fault(end_time);
            self.faults.add_count(fault.name, 1);
        }
        // A fault soon after another interrupts the reaction to the first.
        let delay = match self.random.draw_bool(0.3) {
            true => self.random.draw_log_uniform(MILLISECOND..=SECOND),
            false => self.random.draw_uniform(0..=2 * self.scenario.fault_interval),
        };
        self.schedule_fault_event(self.get_time() + delay, FaultEvent::InjectNext);
    }

    fn inject_fault(&mut self, fault: &Fault, end_time: Nanos) -> bool {
        match fault.injection {
            Network(inject) => {
                tracing::info!("FAULT {fault:?} until {end_time} ns");
                inject(self, end_time);
                true
            }
            Nodes(inject) => {
                let nodes = self.choose_node_group();
                for &node in &nodes {
                    tracing::info!("FAULT {fault:?} on node {} until {end_time} ns", get_node_id(node));
                    inject(self, node, end_time);
                }
                !nodes.is_empty()
            }
            Cluster(inject) => {
                let is_injected = inject(self);
                tracing::info!(is_injected, "FAULT {fault:?}");
                is_injected
            }
            Damage(inject) => self.choose_damage_target().is_some_and(|node| {
                let is_injected = inject(self, node);
                tracing::info!(is_injected, "FAULT {fault:?} on node {}", get_node_id(node));
                is_injected
            }),
        }
    }

    /// Returns one node, one zone, a random subset or all nodes.
    pub fn choose_node_group(&mut self) -> Vec<usize> {
        let (nodes, zone) = (0..self.machines.len(), self.random.draw_index(ZONE_COUNT));
        match self.random.draw_index(12) {
            0 => nodes.collect(),
            1 => nodes.filter(|_| self.random.draw_bool(0.5)).collect(),
            2..6 => nodes.filter(|&node| get_zone(node) == zone).collect(),
            _ => vec![self.random.draw_index(nodes.end)],
        }
    }

    fn draw_probability(&mut self, end_time: Nanos) -> TimedProbability {
        TimedProbability { probability: self.random.choose_item(&[0.02, 0.1, 0.3, 0.6]), end_time }
    }

    fn get_conditions(&mut self, node: usize) -> &mut Conditions {
        &mut self.machines[node].conditions
    }

    pub fn kill_process(&mut self, node: usize, kind: StopKind, end_time: Nanos) {
        if !matches!(self.machines[node].process, Process::Stopped) {
            self.stop_process(node, kind, end_time - self.get_time());
        }
    }

    /// The process stops once it is drained, or at `end_time`.
    fn drain_node(&mut self, node: usize, end_time: Nanos) {
        let Some(member) = self.machines[node].get_member_mut() else { return };
        member.liveness.liveness.start_drain();
        self.wake_liveness(node, self.get_time());
        self.get_conditions(node).draining_until = end_time;
        self.stop_if_drained(node, self.machines[node].process_number);
    }

    fn stop_if_drained(&mut self, node: usize, process_number: u32) {
        let (machine, time) = (&self.machines[node], self.get_time());
        let Some(member) = machine.get_member().filter(|_| machine.process_number == process_number) else {
            return;
        };
        let end_time = machine.conditions.draining_until;
        if time >= end_time || member.workers.iter().all(|thread| thread.worker.get_statistics().is_drained) {
            self.kill_process(node, StopKind::Crash, end_time.max(time));
        } else {
            self.schedule_fault_event(
                end_time.min(time + 20 * MILLISECOND),
                FaultEvent::StopIfDrained { node, process_number },
            );
        }
    }

    /// Pauses the process and stops its clock, as a hypervisor does.
    pub fn pause_machine(&mut self, node: usize, end_time: Nanos) {
        self.get_conditions(node).process_paused_until = end_time;
        self.machines[node].clock.stop_clock(self.queue.get_time(), end_time);
    }

    fn pause_worker(&mut self, node: usize, end_time: Nanos) {
        let worker = self.random.draw_index(MAX_WORKER_COUNT);
        self.get_conditions(node).workers_paused_until[worker] = end_time;
    }

    fn expect_io_errors(&mut self, node: usize, end_time: Nanos) {
        let failing_until = &mut self.get_conditions(node).disk_failing_until;
        *failing_until = end_time.max(*failing_until);
    }

    fn start_io_errors(&mut self, node: usize, end_time: Nanos) {
        let disk = &self.machines[node].disk;
        if self.random.draw_bool(0.7) {
            disk.fs.fail_after(Some(self.random.draw_log_uniform(1..=64) - 1));
        } else {
            disk.update_engine_faults(|faults| faults.failure = faults.failure.or(Some(EngineFailure::Io)));
        }
        self.expect_io_errors(node, end_time);
        self.schedule_fault_event(end_time, FaultEvent::EndIoErrors { node });
    }

    fn fill_disk(&mut self, node: usize, end_time: Nanos) {
        let fs = &self.machines[node].disk.fs;
        let Ok(space) = fs.get_space(crate::disk::DATA_DIRECTORY.as_ref()) else { return };
        fs.set_capacity(
            space.total_bytes - space.available_bytes + self.random.choose_item(&[0, 1 << 16, 1 << 22]),
        );
        self.expect_io_errors(node, end_time);
        self.record_full_disk(end_time);
        self.schedule_fault_event(end_time, FaultEvent::RestoreCapacity { node });
    }

    fn raise_write_pressure(&mut self, node: usize, end_time: Nanos) {
        let write_pressure = self.random.choose_item(&[0.3, 0.7, 1.5]);
        self.machines[node].disk.update_engine_faults(|faults| faults.write_pressure = write_pressure);
        self.schedule_fault_event(end_time, FaultEvent::EndWritePressure { node });
    }

    fn step_wall_clock(&mut self, node: usize, end_time: Nanos) {
        let is_unbounded = get_zone(node) == self.scenario.wrong_clock_zone;
        let error_ms =
            self.random.draw_log_uniform(100..=if is_unbounded { 1 << 36 } else { MAX_CLOCK_ERROR_MS });
        self.machines[node].clock.wall_offset_ms = error_ms as i64 * self.random.choose_item(&[-1, 1]);
        self.schedule_fault_event(end_time, FaultEvent::CorrectWallClock { node });
    }

    /// Bounded drift is normal operation, so it does not end.
    fn change_clock_rate(&mut self, node: usize, _end_time: Nanos) {
        let rate = Clock::TRUE_RATE - MAX_RATE_ERROR + self.random.choose_item(&[0, 2]) * MAX_RATE_ERROR;
        self.machines[node].clock.set_rate(self.queue.get_time(), rate);
    }
}
