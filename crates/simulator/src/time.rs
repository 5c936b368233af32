//! Virtual time: the event queue, and the clocks that machines read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use zonemeta_protocol::{MonotonicTime, Now};

/// Nanoseconds of true time: an instant since the start of the run, or a duration.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;
/// The true Unix time at the start of every run.
pub const ORIGIN_WALL_MS: u64 = 1_800_000_000_000;

/// Events with equal times run in the order in which they were scheduled.
pub struct EventQueue<E> {
    now: Nanos,
    /// The time, the scheduling order and the index in `events`.
    heap: BinaryHeap<Reverse<(Nanos, u32, u32)>>,
    events: Vec<Option<E>>,
    free_indexes: Vec<u32>,
    scheduled_count: u32,
}

impl<E> EventQueue<E> {
    pub fn new() -> EventQueue<E> {
        let heap = BinaryHeap::new();
        EventQueue { now: 0, heap, events: Vec::new(), free_indexes: Vec::new(), scheduled_count: 0 }
    }

    pub fn get_time(&self) -> Nanos {
        self.now
    }

    pub fn schedule_at(&mut self, time: Nanos, event: E) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[index as usize] = Some(event);
        self.scheduled_count += 1;
        self.heap.push(Reverse((time.max(self.now), self.scheduled_count, index)));
    }

    pub fn schedule_after(&mut self, delay: Nanos, event: E) {
        self.schedule_at(self.now + delay, event);
    }

    /// Advances time to the next event.
    pub fn pop_event(&mut self) -> Option<E> {
        let Reverse((time, _, index)) = self.heap.pop()?;
        self.now = time;
        self.free_indexes.push(index);
        self.events[index as usize].take()
    }
}

/// The pending wakeups of one thread, latest first. A wakeup is added only before all others, because the
/// thread computes its next deadline whenever it runs.
#[derive(Default)]
pub struct Wakeups(Vec<Nanos>);

impl Wakeups {
    /// Returns whether the caller must schedule an event at `time`.
    pub fn add_wakeup(&mut self, time: Nanos) -> bool {
        let is_earliest = self.0.last().is_none_or(|&earliest| time < earliest);
        self.0.extend(is_earliest.then_some(time));
        is_earliest
    }

    pub fn remove_earliest(&mut self) {
        self.0.pop();
    }
}

/// A machine's monotonic clock, which drifts and stops, and its wall clock, which jumps.
#[derive(Clone, Copy)]
pub struct Clock {
    /// The monotonic clock is stopped until then.
    base_time: Nanos,
    base_reading: u64,
    /// Monotonic nanoseconds per [`Clock::TRUE_RATE`] true ones.
    rate: u64,
    pub wall_offset_ms: i64,
    /// The end of the latest stop.
    pub stopped_until: Option<Nanos>,
}

impl Clock {
    pub const TRUE_RATE: u64 = 1024;

    pub fn new(time: Nanos, reading: u64) -> Clock {
        Clock {
            base_time: time,
            base_reading: reading,
            rate: Clock::TRUE_RATE,
            wall_offset_ms: 0,
            stopped_until: None,
        }
    }

    pub fn read_time(&self, time: Nanos) -> Now {
        Now {
            monotonic: MonotonicTime(
                self.base_reading + time.saturating_sub(self.base_time) * self.rate / Clock::TRUE_RATE,
            ),
            wall_ms: (ORIGIN_WALL_MS + time / MILLISECOND).saturating_add_signed(self.wall_offset_ms),
        }
    }

    /// Returns the true time at which the monotonic clock reaches `deadline` at its current rate.
    pub fn convert_deadline(&self, deadline: MonotonicTime) -> Nanos {
        let elapsed = deadline.0.saturating_sub(self.base_reading);
        self.base_time + elapsed.saturating_mul(Clock::TRUE_RATE).div_ceil(self.rate)
    }

    pub fn set_rate(&mut self, time: Nanos, rate: u64) {
        self.set_reading(time.max(self.base_time), self.read_time(time).monotonic.0);
        self.rate = rate;
    }

    /// Stops the monotonic clock from `time` to `end_time`. A guest agent corrects the wall clock.
    pub fn stop_clock(&mut self, time: Nanos, end_time: Nanos) {
        self.set_reading(end_time.max(time).max(self.base_time), self.read_time(time).monotonic.0);
        self.stopped_until = Some(self.base_time);
    }

    pub fn set_reading(&mut self, time: Nanos, reading: u64) {
        (self.base_time, self.base_reading) = (time, reading);
    }
}
