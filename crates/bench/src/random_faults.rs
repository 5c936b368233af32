//! Seeded fault schedules for `--random-faults`.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use zonemeta_testbed::{Action, Fault};

use crate::dataset::{Random, derive_seed};
use crate::workload::ZONE_COUNT;

const ACTIONS: [Action; 6] =
    [Action::Kill, Action::Wipe, Action::Restart, Action::Pause, Action::Partition, Action::SlowDisk];
/// Spans faults that end before failure detection and faults that outlast many retries.
const DURATION_RANGE_S: (f64, f64) = (0.2, 20.0);
const FSYNC_DELAY_RANGE_MS: (f64, f64) = (10.0, 2000.0);
/// The share of power losses that hit all zones at once.
const FULL_POWER_LOSS_PROBABILITY: f64 = 0.15;
/// The minimum time between two faults of one node, in which it starts.
const NODE_GAP_S: f64 = 0.5;
/// Every fault is reverted this long before the end, so that probes observe the recovery.
const FINAL_GAP_S: f64 = 5.0;

/// Returns faults with Poisson arrivals, in order of time. Faults on different nodes may overlap.
pub fn draw_faults(seed: u64, mean_gap_s: f64, duration_s: f64, node_count: usize) -> Vec<Fault> {
    let random = &mut Random::seed_from_u64(derive_seed(seed, "faults"));
    let mut available_at_s = vec![0.0; node_count];
    let mut faults = Vec::new();
    let mut at_s = 0.0;
    while at_s < duration_s {
        at_s = round_to_milliseconds(at_s + mean_gap_s * random.sample::<f64, _>(Exp1));
        for fault in draw_simultaneous_faults(at_s, node_count, random) {
            let targets = fault.get_targets(node_count);
            let end_s = at_s + fault.duration_s.unwrap_or(0.0);
            if end_s + FINAL_GAP_S <= duration_s && targets.iter().all(|&index| available_at_s[index] <= at_s)
            {
                targets.iter().for_each(|&index| available_at_s[index] = end_s + NODE_GAP_S);
                faults.push(fault);
            }
        }
    }
    faults
}

fn draw_simultaneous_faults(at_s: f64, node_count: usize, random: &mut Random) -> Vec<Fault> {
    let action = *ACTIONS.choose(random).expect("ACTIONS is not empty");
    let zone = random.random_range(0..ZONE_COUNT);
    let is_single_node = action == Action::Wipe || random.random_bool(0.5);
    let is_partition = action == Action::Partition;
    let fault = Fault {
        at_s,
        zone,
        action,
        nodes: is_single_node.then(|| vec![random.random_range(0..node_count / ZONE_COUNT)]),
        duration_s: (action != Action::Restart).then(|| draw_log_uniform(DURATION_RANGE_S, random)),
        peer_zone: (is_partition && random.random_bool(0.5))
            .then(|| (zone + random.random_range(1..ZONE_COUNT)) % ZONE_COUNT),
        one_way: is_partition.then(|| random.random_bool(0.5)),
        fsync_delay_ms: (action == Action::SlowDisk)
            .then(|| draw_log_uniform(FSYNC_DELAY_RANGE_MS, random).round()),
        loss_percent: None,
    };
    if action == Action::Kill && random.random_bool(FULL_POWER_LOSS_PROBABILITY) {
        return (0..ZONE_COUNT).map(|zone| Fault { zone, nodes: None, ..fault.clone() }).collect();
    }
    vec![fault]
}

fn draw_log_uniform((minimum, maximum): (f64, f64), random: &mut Random) -> f64 {
    round_to_milliseconds(minimum * (maximum / minimum).powf(random.random()))
}

fn round_to_milliseconds(time_s: f64) -> f64 {
    (time_s * 1000.0).round() / 1000.0
}
