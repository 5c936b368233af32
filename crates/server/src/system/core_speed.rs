//! Measures the speed of the cores that this process may use, for the planner.
//!
//! The node's own work cannot show it, because batching makes an operation cheaper the busier the node is. A fixed
//! computation shows the processor's generation, its frequency and a busy sibling thread. Steal time shows what a
//! hypervisor gives to other guests. journal/core-speed.md has the alternatives.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;
use rustix::thread::{CpuSet, sched_getaffinity};
use zonemeta_node::CoreSpeedEstimator;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The median of this many runs excludes cold caches and preemption.
const RUN_COUNT: usize = 7;
/// One run sorts this many keys, in about 10 µs.
const KEY_COUNT: usize = 256;

/// Records a sample every second, in runs of the fixed computation per second.
pub(crate) async fn sample_core_speed(estimator: CoreSpeedEstimator) {
    let mut previous_ticks = read_core_ticks();
    for sample_index in 0_u64.. {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let ticks = read_core_ticks();
        let steal_fraction = ticks.compute_steal_fraction(std::mem::replace(&mut previous_ticks, ticks));
        let mut durations: [_; RUN_COUNT] = std::array::from_fn(|index| time_sort((sample_index, index)));
        durations.sort_unstable();
        let previous_speed = estimator.get_speed();
        estimator.record_sample(((1.0 - steal_fraction) / durations[RUN_COUNT / 2].as_secs_f64()) as u32);
        if estimator.get_speed() != previous_speed {
            tracing::info!(core_speed = estimator.get_speed(), "measured the speed of the cores");
        }
    }
}

/// Each `seed` gives other keys, so that the branch predictor cannot learn them.
fn time_sort(seed: (u64, usize)) -> Duration {
    let mut keys: [_; KEY_COUNT] =
        std::array::from_fn(|index| FxBuildHasher.hash_one((index, seed, index * index)).to_le_bytes());
    let start_time = Instant::now();
    black_box(&mut keys).sort_unstable_by(|a, b| black_box(&a[..]).cmp(&b[..]));
    start_time.elapsed().max(Duration::from_micros(1))
}

/// Counters of `/proc/stat`, summed over cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CoreTicks {
    total_count: u64,
    steal_count: u64,
}

impl CoreTicks {
    fn compute_steal_fraction(self, previous: CoreTicks) -> f64 {
        let total_count = self.total_count.saturating_sub(previous.total_count);
        let steal_count = self.steal_count.saturating_sub(previous.steal_count);
        steal_count.min(total_count) as f64 / total_count.max(1) as f64
    }
}

/// Returns zeros where the counters are unavailable.
fn read_core_ticks() -> CoreTicks {
    match (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None)) {
        (Ok(statistics), Ok(cores)) => sum_core_ticks(&statistics, &cores),
        _ => CoreTicks::default(),
    }
}

fn sum_core_ticks(statistics: &str, cores: &CpuSet) -> CoreTicks {
    /// Later columns repeat parts of the earlier ones.
    const STEAL_COLUMN: usize = 7;
    let mut ticks = CoreTicks::default();
    for line in statistics.lines().map_while(|line| line.strip_prefix("cpu")) {
        let mut fields = line.split(' ');
        let core_index = fields.next().and_then(|field| field.parse().ok());
        if core_index.is_some_and(|index| index < CpuSet::MAX_CPU && cores.is_set(index)) {
            let counts = fields.map_while(|field| field.parse::<u64>().ok());
            ticks.steal_count += counts.clone().nth(STEAL_COLUMN).unwrap_or(0);
            ticks.total_count += counts.take(STEAL_COLUMN + 1).sum::<u64>();
        }
    }
    ticks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_steal_time_only_on_permitted_cores() {
        let statistics = "cpu  130 0 20 20 0 0 0 30 5 0\ncpu0 90 0 10 0 0 0 0 0 0 0\n\
                          cpu1 40 0 10 20 0 0 0 30 5 0\nintr 1 2 3\n";
        let mut cores = CpuSet::new();
        cores.set(1);
        let ticks = sum_core_ticks(statistics, &cores);
        assert_eq!(ticks, CoreTicks { total_count: 100, steal_count: 30 });
        assert_eq!(ticks.compute_steal_fraction(CoreTicks::default()), 0.3);
        assert_eq!(CoreTicks::default().compute_steal_fraction(ticks), 0.0);
    }
}
