//! Judges the work that nodes defer: merges and repair. A rate at which it accumulates does not last.

use crate::report::FaultReport;
use crate::run::MetricSample;

/// A shorter series shows no trend.
const MIN_SAMPLE_COUNT: usize = 20;
/// The engine's merge policy itself allows this many runs in a partition.
const MAX_PLANNED_RUN_COUNT: u64 = 20;
/// From the end of the last fault.
const MAX_REPAIR_S: usize = 60;

/// Returns the values of metric `name` of one node, without the seconds in which it did not answer.
fn list_values(samples: &[MetricSample], node_index: usize, name: &str) -> Vec<u64> {
    samples.iter().filter_map(|sample| sample.nodes[node_index].get(name).copied()).collect()
}

/// Both metrics rise with each flush and fall with each merge. They grow if their last quarter lies wholly above both
/// their first quarter and `allowance`, and ends no lower than it began.
fn is_growing(values: &[u64], allowance: u64) -> bool {
    let quarter_length = values.len() / 4;
    let (first, last) = (&values[..quarter_length], &values[values.len() - quarter_length..]);
    values.len() >= MIN_SAMPLE_COUNT
        && last.iter().min() > first.iter().chain([&allowance]).max()
        && last.last() >= last.first()
}

/// Returns the fewest under-replicated shards of the five seconds up to the repair's deadline, if the run reaches it.
fn count_unrepaired_shards(samples: &[MetricSample], faults_end_s: f64) -> Option<u64> {
    let deadline_s = faults_end_s.round() as usize + MAX_REPAIR_S;
    let sum_shards = |sample: &MetricSample| {
        sample.nodes.iter().filter_map(|metrics| metrics.get("under_replicated_shards")).sum()
    };
    samples.get(deadline_s - 5..deadline_s)?.iter().map(sum_shards).min()
}

/// Returns one message for each backlog that misses the target. `samples` has one entry per second.
pub fn list_backlog_misses(samples: &[MetricSample], faults: &[FaultReport]) -> Vec<String> {
    let mut misses = Vec::new();
    let end_times_s: Option<Vec<f64>> = faults.iter().map(|fault| fault.reverted_s).collect();
    if let Some(end_s) = end_times_s.and_then(|times_s| times_s.into_iter().reduce(f64::max))
        && let Some(shard_count @ 1..) = count_unrepaired_shards(samples, end_s)
    {
        misses.push(format!(
            "{shard_count} shards are under-replicated {MAX_REPAIR_S} s after the last fault; expected 0"
        ));
    }
    for node_index in 0..samples.first().map_or(0, |sample| sample.nodes.len()) {
        for (name, allowance) in [("max_partition_runs", MAX_PLANNED_RUN_COUNT), ("compaction_debt_bytes", 0)]
        {
            let values = list_values(samples, node_index, name);
            if is_growing(&values, allowance) {
                let (node_id, first, last) = (node_index + 1, values[0], values[values.len() - 1]);
                misses.push(format!(
                    "node {node_id}: {name} grew from {first} to {last}; expected it to level off"
                ));
            }
        }
    }
    misses
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_samples(name: &'static str, compute_value: fn(u64) -> u64) -> Vec<MetricSample> {
        let build_sample =
            |second| MetricSample { unix_time_s: 0.0, nodes: vec![[(name, compute_value(second))].into()] };
        (0..100).map(build_sample).collect()
    }

    #[test]
    fn report_only_backlog_that_keeps_growing() {
        let count_misses =
            |name, compute_value| list_backlog_misses(&build_samples(name, compute_value), &[]).len();
        assert_eq!(count_misses("max_partition_runs", |second| 12 + second / 5), 1);
        assert_eq!(count_misses("max_partition_runs", |second| 8 + second / 10), 0);
        assert_eq!(count_misses("compaction_debt_bytes", |second| second), 1);
        assert_eq!(count_misses("compaction_debt_bytes", |second| second % 15), 0);
        assert_eq!(
            count_misses("compaction_debt_bytes", |second| if second < 50 { 0 } else { 200 - second }),
            0
        );
    }

    #[test]
    fn count_shards_at_repair_deadline() {
        let samples = build_samples("under_replicated_shards", |second| 80u64.saturating_sub(second));
        let counts = [10.0, 30.0, 50.0].map(|end_s| count_unrepaired_shards(&samples, end_s));
        assert_eq!(counts, [Some(11), Some(0), None]);
    }
}
