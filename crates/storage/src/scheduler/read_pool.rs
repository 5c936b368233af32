//! Limits the processor time of the read pool while the engine is behind.
//!
//! Flushes and merges run at a low priority, which leaves them a quarter of a core beside a saturated worker. Beside eight
//! busy read threads it leaves 2%. Each further run then slows every scan, until write pressure stops all writes.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::{PACING_PRESSURE, WorkClass};

/// Of each core, from [`PACING_PRESSURE`] on.
const MIN_SHARE: f64 = 0.25;
/// A pool that uses less than its share can run for this long without a pause.
const MAX_CREDIT: Duration = Duration::from_millis(30);

/// All threads of the pool divide its share.
#[derive(Default)]
pub struct ReadPoolPacer {
    paused_until: MonotonicTime,
}

impl ReadPoolPacer {
    /// Returns the pause of a thread whose read has taken `cpu_time`. The process may use `core_count` cores.
    pub fn charge_read(
        &mut self,
        now: MonotonicTime,
        cpu_time: Duration,
        write_pressure: f64,
        core_count: usize,
    ) -> Duration {
        let share = 1.0 - (1.0 - MIN_SHARE) * (write_pressure / PACING_PRESSURE).clamp(0.0, 1.0);
        let earliest = MonotonicTime(now.0.saturating_sub(MAX_CREDIT.as_nanos() as u64));
        let cost = cpu_time.div_f64(share * core_count as f64);
        self.paused_until = (earliest.max(self.paused_until) + cost).min(now + WorkClass::MAX_PAUSE);
        now.max(self.paused_until) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage of a core that eight threads use, whose reads take 2 ms of it and wait `wait_ms` for the disk.
    fn measure_share(write_pressure: f64, core_count: usize, wait_ms: u64) -> u64 {
        let (mut pacer, cpu_time) = (ReadPoolPacer::default(), Duration::from_millis(2));
        let (mut times, mut read_count) = ([MonotonicTime(0); 8], 0);
        while let Some(time) = times.iter_mut().min().filter(|time| time.0 < 100_000_000_000) {
            *time = *time
                + pacer.charge_read(*time, cpu_time, write_pressure, core_count)
                + cpu_time
                + Duration::from_millis(wait_ms);
            read_count += 1;
        }
        (2 * read_count + 500) / 1000
    }

    #[test]
    fn reduce_the_share_of_all_threads_as_write_pressure_rises() {
        assert_eq!(
            [0.1, 0.3, 0.5, 1.0].map(|write_pressure| measure_share(write_pressure, 1, 0)),
            [85, 55, 25, 25]
        );
        assert_eq!(measure_share(1.0, 4, 0), 100);
    }

    #[test]
    fn delay_no_reads_that_mostly_wait_for_the_disk() {
        assert_eq!(measure_share(1.0, 1, 78), 20);
    }
}
