//! A limit on background I/O that follows the [`DiskState`].
//!
//! The budget grows while background work exhausts it, slowly near the throughput of the latest stall and faster
//! away from it. A stall lowers it below the measured throughput. journal/io-scheduler.md has the measurements.

use super::estimator::{DECAY_FACTOR, DiskState};

/// The budget at a start and after a long time without demand. Slow cache misses lower it only
/// to this, because they last longer while merges and repair are unfinished.
pub(super) const INITIAL_BYTES_PER_SECOND: f64 = (12 << 20) as f64;
/// Background work finishes at this rate even if every sync suffers from it.
pub(super) const MIN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
const DECREASE_FACTOR: f64 = 0.85;

/// What waits for background work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// Flushes, merges or the snapshots to send are behind, and all writes are still admitted.
    Behind,
    /// The node receives repair and leads no shard. Other replicas commit without it, so a stall costs little.
    Repairing,
    /// Admission control rejects writes, or is about to.
    RejectingWrites,
}

impl Urgency {
    /// Returns the growth per interval near the latest stall, and far from it. A disk hides an overload for a few
    /// intervals, so the stall that reveals it grows with this step.
    fn get_growth_limits(self) -> (f64, f64) {
        match self {
            Urgency::None => (0.0002, 0.005),
            Urgency::Behind => (0.003, 0.05),
            Urgency::Repairing => (0.02, 0.2),
            Urgency::RejectingWrites => (0.1, 0.1),
        }
    }
}

/// The demand on one budget in one control interval.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    pub size_bytes: u64,
    /// Whether background work waited for the budget.
    pub is_limited: bool,
    pub urgency: Urgency,
}

/// The bytes per second of the latest intervals, newest first.
#[derive(Default)]
pub(super) struct Throughput([f64; 3]);

impl Throughput {
    pub fn push_sample(&mut self, bytes_per_second: f64) {
        self.0 = [bytes_per_second, self.0[0], self.0[1]];
    }

    pub fn find_peak(&self) -> f64 {
        self.0.into_iter().fold(0.0, f64::max)
    }

    fn find_sustained(&self) -> f64 {
        self.0.into_iter().fold(f64::INFINITY, f64::min)
    }
}

pub(super) struct Budget {
    bytes_per_second: f64,
    /// The throughput at the latest stall, or 0 if no limit is known.
    stall_bytes_per_second: f64,
    /// That at the first stall of the estimator's backoff period.
    first_stall_bytes_per_second: f64,
    throughput: Throughput,
    has_just_decreased: bool,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            stall_bytes_per_second: 0.0,
            first_stall_bytes_per_second: 0.0,
            throughput: Throughput::default(),
            has_just_decreased: false,
        }
    }
}

impl Budget {
    pub fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    pub fn record_interval(&mut self, duration_s: f64, demand: Demand, state: DiskState) {
        self.throughput.push_sample(demand.size_bytes as f64 / duration_s);
        let has_just_decreased = std::mem::take(&mut self.has_just_decreased);
        match state {
            _ if self.throughput.find_peak() == 0.0 => self.decay_budget(),
            DiskState::Saturated { is_first, is_at_limit } => {
                self.decrease_budget(MIN_BYTES_PER_SECOND, is_at_limit);
                if is_first {
                    self.first_stall_bytes_per_second = self.bytes_per_second / DECREASE_FACTOR;
                }
            }
            // While writes are rejected, the other cause is the log, which needs the bandwidth.
            DiskState::Unaffected if demand.urgency == Urgency::RejectingWrites => {}
            DiskState::Unaffected => {
                self.bytes_per_second =
                    self.bytes_per_second.max(std::mem::take(&mut self.first_stall_bytes_per_second));
                self.stall_bytes_per_second = 0.0;
            }
            DiskState::ReadsDelayed if self.bytes_per_second > INITIAL_BYTES_PER_SECOND => {
                // The interval after a decrease still has the queue that caused it.
                if !has_just_decreased {
                    self.decrease_budget(INITIAL_BYTES_PER_SECOND, true);
                }
            }
            _ if !demand.is_limited => self.decay_budget(),
            DiskState::Uncertain => {}
            DiskState::Fast | DiskState::ReadsDelayed => self.increase_budget(demand.urgency),
        }
    }

    fn increase_budget(&mut self, urgency: Urgency) {
        if self.throughput.find_peak() < self.bytes_per_second / 2.0 {
            return;
        }
        // A flush at the rate of a fast log exceeds the budget, and shows that the disk allows more.
        self.bytes_per_second = self.bytes_per_second.max(self.throughput.find_sustained() * DECREASE_FACTOR);
        let distance = self.bytes_per_second / self.stall_bytes_per_second - DECREASE_FACTOR.midpoint(1.0);
        let (min_growth, max_growth) = urgency.get_growth_limits();
        self.bytes_per_second *= 1.0 + (distance * distance / 4.0).clamp(min_growth, max_growth);
    }

    fn decay_budget(&mut self) {
        let floor = INITIAL_BYTES_PER_SECOND.max(self.throughput.find_peak()).min(self.bytes_per_second);
        self.bytes_per_second = (self.bytes_per_second * DECAY_FACTOR).max(floor);
    }

    fn decrease_budget(&mut self, min_bytes_per_second: f64, is_at_limit: bool) {
        let throughput =
            self.throughput.find_peak().clamp(self.bytes_per_second / 2.0, self.bytes_per_second);
        if is_at_limit {
            self.stall_bytes_per_second = throughput;
        }
        self.bytes_per_second = (throughput * DECREASE_FACTOR).max(min_bytes_per_second);
        self.has_just_decreased = true;
    }
}
