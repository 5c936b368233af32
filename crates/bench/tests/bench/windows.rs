use zonemeta_bench::report::FaultReport;
use zonemeta_bench::statistics::{ResultClass, Sample, Statistics};
use zonemeta_bench::target::evaluate_target;
use zonemeta_bench::workload::OperationKind;
use zonemeta_bench::writability::{FailedProbe, Outage, ProbeLog};
use zonemeta_protocol::ShardId;

/// Below 256 µs, percentiles are exact.
const FAST_US: u64 = 100;

fn record_samples(
    statistics: &mut Statistics,
    (second, kind): (usize, OperationKind),
    count: usize,
    result: ResultClass,
    latency_us: u64,
) {
    (0..count)
        .for_each(|_| statistics.record_sample(&Sample { second, group_index: 0, kind, result, latency_us }));
}

fn build_fault_report(at_s: f64, all_shards_writable_s: Option<f64>) -> FaultReport {
    FaultReport {
        fault: toml::from_str(&format!("at_s = {at_s}\nzone = 0\naction = \"kill\"")).unwrap(),
        started_s: at_s,
        reverted_s: None,
        all_shards_writable_s,
        all_shards_writable_after_revert_s: None,
    }
}

#[test]
fn start_one_window_at_every_second() {
    let list_bounds = |second_count| -> Vec<_> {
        Statistics::new(second_count)
            .build_windows()
            .iter()
            .map(|window| (window.start_s, window.end_s))
            .collect()
    };
    assert_eq!(list_bounds(7), [(0, 5), (1, 6), (2, 7)]);
    assert_eq!(list_bounds(3), [(0, 3)]);
}

#[test]
fn take_lowest_success_ratio_among_operation_types() {
    let mut statistics = Statistics::new(6);
    record_samples(&mut statistics, (1, OperationKind::Get), 1000, ResultClass::Succeeded, FAST_US);
    record_samples(&mut statistics, (4, OperationKind::List), 3, ResultClass::Succeeded, FAST_US);
    record_samples(&mut statistics, (0, OperationKind::List), 1, ResultClass::RetryLater, FAST_US);
    let windows = statistics.build_windows();
    assert_eq!((windows[0].success_ratio, windows[1].success_ratio), (0.75, 1.0));
    assert_eq!((windows[0].list_p99_ms, windows[1].list_p99_ms), (None, Some(0.1)));
    assert_eq!((windows[0].lookup_p99_ms, windows[0].write_p99_ms), (Some(0.1), Some(0.0)));
}

#[test]
fn count_failures_as_infinitely_slow() {
    let mut statistics = Statistics::new(1);
    record_samples(&mut statistics, (0, OperationKind::Create), 98, ResultClass::Succeeded, FAST_US);
    record_samples(&mut statistics, (0, OperationKind::Expire), 1, ResultClass::Succeeded, 200);
    record_samples(&mut statistics, (0, OperationKind::Create), 1, ResultClass::TimedOut, 1);
    assert_eq!(statistics.build_windows()[0].write_p99_ms, Some(0.2));
    record_samples(&mut statistics, (0, OperationKind::Create), 1, ResultClass::RetryLater, 1);
    assert_eq!(statistics.build_windows()[0].write_p99_ms, None);
    let row = serde_json::to_value(&statistics.build_rows(&["photos"])[0]).unwrap();
    let expected = serde_json::json!({
        "second": 0, "group": "photos", "operation": "create", "offered": 100, "succeeded": 98,
        "retry_later": 1, "timed_out": 1, "other_errors": 0, "unsent": 0, "p50_ms": 0.1, "p99_ms": null,
    });
    assert_eq!(row, expected);
}

#[test]
fn exempt_only_windows_that_overlap_the_recovery() {
    let faults = [build_fault_report(10.0, Some(0.5))];
    for (slow_second, is_met) in [(9, false), (10, true), (11, true), (12, false)] {
        let mut statistics = Statistics::new(20);
        record_samples(&mut statistics, (slow_second, OperationKind::Get), 1, ResultClass::Succeeded, 50_000);
        assert_eq!(
            evaluate_target(&faults, &statistics.build_windows()).is_met,
            is_met,
            "second {slow_second}"
        );
    }
}

#[test]
fn require_failover_within_one_second() {
    for (delay_s, is_met) in [(Some(1.0), true), (Some(1.01), false), (None, false)] {
        assert_eq!(evaluate_target(&[build_fault_report(10.0, delay_s)], &[]).is_met, is_met);
    }
}

const SHARD_IDS: [ShardId; 2] = [ShardId(1), ShardId(2)];

#[test]
fn ignore_probes_sent_before_the_fault() {
    let mut log = ProbeLog::default();
    log.set_probed_shards(SHARD_IDS.into_iter(), 0.0);
    log.record_acknowledgement(SHARD_IDS[0], 10.1, 10.2);
    log.record_acknowledgement(SHARD_IDS[1], 9.9, 10.3);
    assert_eq!(log.find_writable_time_s(10.0), None);
    log.record_acknowledgement(SHARD_IDS[1], 10.1, 11.5);
    log.record_acknowledgement(SHARD_IDS[1], 10.6, 10.7);
    assert_eq!(log.find_writable_time_s(10.0), Some(10.7));
}

#[test]
fn find_longest_outage_without_fault_times() {
    let mut log = ProbeLog::default();
    log.set_probed_shards(SHARD_IDS.into_iter(), 0.0);
    for (sent_s, acknowledged_s) in [(0.5, 1.0), (1.0, 1.5), (3.5, 4.0), (1.5, 4.5)] {
        log.record_acknowledgement(SHARD_IDS[0], sent_s, acknowledged_s);
    }
    log.record_acknowledgement(SHARD_IDS[1], 2.0, 2.5);
    let find_longest = |end_s| Outage::find_longest(log.list_longest_outages(end_s));
    assert_eq!(find_longest(4.5), Outage { start_s: 1.0, length_s: 3.0 });
    assert_eq!(find_longest(9.0), Outage { start_s: 2.0, length_s: 7.0 });
}

#[test]
fn count_the_outage_of_a_child_from_its_first_probe() {
    let mut log = ProbeLog::default();
    log.set_probed_shards([SHARD_IDS[0]].into_iter(), 0.0);
    log.record_acknowledgement(SHARD_IDS[0], 1.5, 2.0);
    log.set_probed_shards(SHARD_IDS.into_iter(), 3.0);
    log.record_acknowledgement(SHARD_IDS[1], 3.5, 4.0);
    assert_eq!(log.find_writable_time_s(1.0), Some(2.0));
    assert_eq!(log.list_longest_outages(4.0)[3], Outage { start_s: 3.0, length_s: 1.0 });
}

#[test]
fn attribute_an_outage_to_its_shard_and_errors() {
    let mut log = ProbeLog::default();
    log.set_probed_shards(SHARD_IDS.into_iter(), 0.0);
    log.record_acknowledgement(SHARD_IDS[0], 2.0, 2.5);
    log.record_acknowledgement(SHARD_IDS[1], 1.0, 1.5);
    for (sent_s, error) in [(0.5, "earlier"), (2.0, "timeout"), (3.0, "timeout")] {
        log.record_failure(SHARD_IDS[1], FailedProbe { sent_s, error: error.to_owned(), is_unsent: false });
    }
    let longest = log.list_shard_outages(4.0).remove(0);
    assert_eq!((longest.shard_id, longest.outage), (SHARD_IDS[1], Outage { start_s: 1.0, length_s: 3.0 }));
    assert_eq!(longest.error_counts, [("timeout".to_owned(), 2)].into());
}

#[test]
fn separate_unsent_probes_from_an_unwritable_shard() {
    let mut log = ProbeLog::default();
    log.set_probed_shards(SHARD_IDS.into_iter(), 0.0);
    for (shard_id, failure_count, is_unsent) in [(SHARD_IDS[0], 4, true), (SHARD_IDS[1], 2, false)] {
        for sent_s in (1..=failure_count).rev().map(f64::from) {
            log.record_failure(shard_id, FailedProbe { sent_s, error: String::new(), is_unsent });
        }
    }
    log.record_acknowledgement(SHARD_IDS[1], 3.0, 3.0);
    let longest = log.list_shard_outages(5.0).remove(0);
    assert_eq!((longest.shard_id, longest.outage.length_s, longest.unsent_s), (SHARD_IDS[0], 5.0, 4.0));
    assert_eq!(log.find_longest_sent_outage_s(5.0), 3.0);
}
