//! Runs the I/O scheduler against a model of a throttled disk, in steps of 1 ms of virtual time.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;
use zonemeta_storage::{IoScheduler, PACING_PRESSURE, RepairUsage, Urgency, WriteClass};

const MIB: u64 = 1 << 20;
const CHUNK_BYTES: u64 = 256 << 10;
const STEP: Duration = Duration::from_millis(1);
const LOG_BYTES_PER_SECOND: u64 = 6 * MIB;

#[derive(Default)]
struct Model {
    scheduler: IoScheduler,
    now: MonotonicTime,
    disk_bytes_per_second: u64,
    /// Added to every sync, whatever the load.
    sync_delay: Duration,
    /// Limits `sync_delay` to 100 ms of every 500 ms.
    is_delay_uneven: bool,
    /// One sync in each such interval takes 90 ms longer, whatever the load.
    stall_interval_ms: Option<u64>,
    /// Replaces the 50 ms that the disk absorbs by an allowance that it grants once per period.
    throttle_period_ms: Option<u64>,
    /// Bytes submitted and not yet written. The disk absorbs 50 ms of them without a delay.
    queued_bytes: u64,
    /// The completion time and latency of the sync in progress.
    sync: (MonotonicTime, Duration),
    /// Each writer has one request at a time, and the time at which it asks next.
    writers: Vec<(WriteClass, MonotonicTime)>,
    write_bytes: u64,
    is_repairing: bool,
    is_leading: bool,
    /// Whether the write pressure is 0.
    is_engine_current: bool,
    /// Each write needs a read of its size, and cache misses queue behind those.
    read_limit_mib_s: Option<u64>,
    queued_read_bytes: u64,
}

/// Rates are in MiB/s.
#[derive(Debug, Default)]
struct Summary {
    flush_rate: f64,
    compaction_rate: f64,
    repair_rate: f64,
    max_sync_latency: Duration,
}

impl Model {
    fn new(disk_mib_s: u64, classes: &[WriteClass]) -> Model {
        let writers = classes.iter().map(|&class| (class, MonotonicTime::default())).collect();
        Model {
            disk_bytes_per_second: disk_mib_s * MIB,
            writers,
            write_bytes: CHUNK_BYTES,
            ..Model::default()
        }
    }

    fn run_seconds(&mut self, duration_s: u64) -> Summary {
        let mut summary = Summary::default();
        let convert_to_rate = |size_bytes: u64| size_bytes as f64 / (MIB * duration_s) as f64;
        for _ in 0..duration_s * 1000 {
            self.now = self.now + STEP;
            self.queued_bytes += LOG_BYTES_PER_SECOND / 1000;
            let period_ms = self.throttle_period_ms.unwrap_or(1);
            if self.get_time_ms().is_multiple_of(period_ms) {
                self.queued_bytes =
                    self.queued_bytes.saturating_sub(self.disk_bytes_per_second * period_ms / 1000);
            }
            summary.max_sync_latency = summary.max_sync_latency.max(self.advance_log());
            summary.repair_rate += convert_to_rate(self.advance_repair());
            // Like the engine, a writer waits for its previous chunk.
            let queue_delay = self.compute_queue_delay().max(self.advance_reads());
            for (class, request_at) in self.writers.iter_mut().filter(|(_, time)| *time <= self.now) {
                if let Err(delay) = self.scheduler.request_write(self.now, *class, self.write_bytes) {
                    *request_at = self.now + delay;
                    continue;
                }
                *request_at = self.now + queue_delay;
                self.queued_bytes += self.write_bytes;
                self.queued_read_bytes += self.write_bytes;
                *match class {
                    WriteClass::Flush => &mut summary.flush_rate,
                    WriteClass::Compaction | WriteClass::Scrub => &mut summary.compaction_rate,
                } += convert_to_rate(self.write_bytes);
            }
        }
        summary
    }

    fn get_time_ms(&self) -> u64 {
        self.now.0 / 1_000_000
    }

    fn compute_queue_delay(&self) -> Duration {
        if let Some(period_ms) = self.throttle_period_ms {
            let period_count = self.queued_bytes * 1000 / (self.disk_bytes_per_second * period_ms);
            return Duration::from_millis(
                (period_count * period_ms).saturating_sub(self.get_time_ms() % period_ms),
            );
        }
        Duration::from_secs_f64(self.queued_bytes as f64 / self.disk_bytes_per_second as f64)
            .saturating_sub(Duration::from_millis(50))
    }

    /// Returns the latency of the latest sync.
    fn advance_log(&mut self) -> Duration {
        if self.sync.0 <= self.now {
            self.scheduler.finish_log_sync(self.now);
            let size_bytes = LOG_BYTES_PER_SECOND * self.sync.1.as_millis() as u64 / 1000;
            self.scheduler.start_log_sync(self.now, size_bytes, 1);
            let is_delayed = !self.is_delay_uneven || self.get_time_ms() % 500 < 100;
            let is_stalled =
                self.stall_interval_ms.is_some_and(|interval_ms| self.get_time_ms() % interval_ms < 50);
            let latency = STEP
                + 90 * STEP * u32::from(is_stalled)
                + self.sync_delay * u32::from(is_delayed)
                + self.compute_queue_delay();
            self.sync = (self.now + latency, latency);
        }
        self.sync.1
    }

    /// Returns the latency of a cache miss.
    fn advance_reads(&mut self) -> Duration {
        let Some(limit_mib_s) = self.read_limit_mib_s else { return Duration::ZERO };
        self.queued_read_bytes = self.queued_read_bytes.saturating_sub(limit_mib_s * MIB / 1000);
        let latency = Duration::from_secs_f64(self.queued_read_bytes as f64 / (limit_mib_s * MIB) as f64)
            .saturating_sub(Duration::from_millis(50));
        self.scheduler.record_read(self.now, latency);
        latency
    }

    fn advance_repair(&mut self) -> u64 {
        // Like the engine, a receiver waits for its previous chunk.
        let is_writing = self.is_repairing && self.compute_queue_delay().is_zero();
        let size_bytes = u64::from(is_writing) * self.scheduler.get_repair_bytes_per_second(self.now) / 1000;
        self.scheduler.record_demand(
            self.now,
            RepairUsage {
                size_bytes,
                is_receiving: self.is_repairing,
                is_leading: self.is_leading,
                is_limited: self.is_repairing,
                uses_budget: self.is_repairing,
                ..RepairUsage::default()
            },
            if self.is_engine_current { Urgency::None } else { Urgency::Behind },
        );
        self.queued_bytes += size_bytes;
        size_bytes
    }

    /// Asserts that flushes get most of the bandwidth that the log leaves, at a small cost to the log.
    fn assert_convergence(&mut self) {
        self.run_seconds(20);
        let summary = self.run_seconds(30);
        let spare_rate = ((self.disk_bytes_per_second - LOG_BYTES_PER_SECOND) / MIB) as f64;
        assert!(summary.flush_rate > 0.75 * spare_rate, "{summary:?}; spare_rate={spare_rate}");
        assert!(summary.max_sync_latency < Duration::from_millis(40), "{summary:?}; spare_rate={spare_rate}");
    }
}

/// Advances `now` by `latency`.
fn run_sync(scheduler: &mut IoScheduler, now: &mut MonotonicTime, latency: Duration, size_bytes: u64) {
    scheduler.start_log_sync(*now, size_bytes, 1);
    *now = *now + latency;
    scheduler.finish_log_sync(*now);
}

#[test]
fn learn_the_limit_of_slow_and_fast_disks() {
    for disk_mib_s in [12, 32, 200] {
        Model::new(disk_mib_s, &[WriteClass::Flush]).assert_convergence();
    }
}

/// Merges get 85% of the spare bandwidth, or three times the log's rate if that is less.
#[test]
fn rarely_probe_a_known_limit_while_the_engine_is_not_behind() {
    for (disk_mib_s, min_rate) in [(22, 0.85 * 16.0), (32, 0.99 * 18.0)] {
        let mut model =
            Model { is_engine_current: true, ..Model::new(disk_mib_s, &[WriteClass::Compaction]) };
        model.run_seconds(30);
        let summaries: Vec<_> = (0..120).map(|_| model.run_seconds(1)).collect();
        let stall_count = summaries.iter().filter(|summary| summary.max_sync_latency > 8 * STEP).count();
        let compaction_rate = summaries.iter().map(|summary| summary.compaction_rate).sum::<f64>() / 120.0;
        assert!(
            stall_count <= 8 && compaction_rate > min_rate,
            "{stall_count} stalls at {compaction_rate} MiB/s; disk_mib_s={disk_mib_s}"
        );
    }
}

#[test]
fn pass_an_outdated_limit_that_starves_merges() {
    let mut model = Model { is_engine_current: true, ..Model::new(14, &[WriteClass::Compaction]) };
    model.run_seconds(30);
    model.disk_bytes_per_second = 32 * MIB;
    model.run_seconds(12);
    let summary = model.run_seconds(3);
    assert!(summary.compaction_rate > 1.7 * (LOG_BYTES_PER_SECOND / MIB) as f64, "{summary:?}");
}

#[test]
fn exceed_three_times_the_rate_of_the_log_only_for_merges_with_a_backlog() {
    let rates = [false, true].map(|has_backlog| {
        let mut model = Model { is_engine_current: true, ..Model::new(128, &[WriteClass::Compaction]) };
        model.scheduler.record_merge_backlog(has_backlog);
        model.run_seconds(30);
        model.run_seconds(10).compaction_rate
    });
    assert!(rates[0] < 19.0 && rates[1] > 36.0, "rates={rates:?}");
}

#[test]
fn follow_a_limit_that_changes() {
    let mut model = Model::new(0, &[WriteClass::Flush]);
    for disk_mib_s in [32, 128, 16, 64] {
        model.disk_bytes_per_second = disk_mib_s * MIB;
        model.assert_convergence();
    }
}

#[test]
fn keep_flushing_when_syncs_are_slow_for_another_reason() {
    for delay_ms in [20, 300] {
        let mut model = Model::new(32, &[WriteClass::Flush]);
        model.run_seconds(10);
        model.sync_delay = Duration::from_millis(delay_ms);
        model.run_seconds(10);
        let summary = model.run_seconds(20);
        assert!(summary.flush_rate > 13.0, "{summary:?}; delay_ms={delay_ms}");
        model.sync_delay = Duration::ZERO;
        model.assert_convergence();
    }
}

#[test]
fn repair_at_most_of_the_spare_bandwidth_whatever_the_period_of_a_throttle() {
    for (disk_mib_s, period_ms) in [(32, 10), (32, 100), (128, 30), (128, 100), (128, 250), (1000, 100)] {
        let mut model =
            Model { is_repairing: true, throttle_period_ms: Some(period_ms), ..Model::new(disk_mib_s, &[]) };
        model.run_seconds(10);
        let summary = model.run_seconds(30);
        assert!(
            summary.repair_rate > 0.8 * (disk_mib_s - 6) as f64 && summary.max_sync_latency < 60 * STEP,
            "{summary:?}; disk_mib_s={disk_mib_s} period_ms={period_ms}"
        );
    }
}

#[test]
fn keep_repairing_when_syncs_are_uneven() {
    let mut model =
        Model { is_repairing: true, sync_delay: 50 * STEP, is_delay_uneven: true, ..Model::new(128, &[]) };
    let summary = model.run_seconds(60);
    assert!(summary.repair_rate > 0.7 * 122.0, "{summary:?}");
}

#[test]
fn keep_a_minimum_rate_when_the_log_nearly_saturates_the_disk() {
    let summary = Model::new(7, &[WriteClass::Flush]).run_seconds(60);
    assert!(summary.flush_rate > 1.0, "{summary:?}");
}

#[test]
fn serve_flushes_before_compactions() {
    let mut model = Model::new(32, &[WriteClass::Compaction, WriteClass::Flush]);
    let summary = model.run_seconds(20);
    assert!(summary.flush_rate > 15.0 && summary.compaction_rate < 0.1, "{summary:?}");
    model.writers.pop();
    let summary = model.run_seconds(20);
    assert!(summary.compaction_rate > 15.0, "{summary:?}");
}

#[test]
fn give_repair_half_of_the_budget_or_all_that_is_unused() {
    let mut model = Model { is_repairing: true, ..Model::new(32, &[WriteClass::Flush]) };
    let summary = model.run_seconds(20);
    assert!(summary.repair_rate > 9.0 && summary.flush_rate > 9.0, "{summary:?}");
    model.writers.clear();
    let summary = model.run_seconds(20);
    assert!(
        summary.repair_rate > 19.0 && summary.max_sync_latency < Duration::from_millis(100),
        "{summary:?}"
    );
}

#[test]
fn limit_the_count_of_small_writes() {
    let mut model = Model { write_bytes: 4096, ..Model::new(32, &[WriteClass::Flush]) };
    let write_count = model.run_seconds(1).flush_rate * 256.0;
    assert!((150.0..250.0).contains(&write_count), "write_count={write_count}");
}

#[test]
fn forget_a_budget_that_is_not_used() {
    let mut model = Model::new(200, &[WriteClass::Flush]);
    model.assert_convergence();
    model.writers.clear();
    model.run_seconds(90);
    assert_eq!(model.scheduler.get_bytes_per_second(), IoScheduler::default().get_bytes_per_second());
}

#[test]
fn raise_write_pressure_only_while_a_flush_is_slower_than_the_log() {
    for (disk_mib_s, is_starved) in [(32, false), (7, true)] {
        let mut model = Model::new(disk_mib_s, &[WriteClass::Flush]);
        model.run_seconds(5);
        let pressure = model.scheduler.get_flush_pressure();
        assert_eq!(pressure > PACING_PRESSURE, is_starved, "disk_mib_s={disk_mib_s} pressure={pressure}");
        model.writers.clear();
        model.run_seconds(2);
        assert_eq!(model.scheduler.get_flush_pressure(), 0.0);
    }
}

/// Returns the pressure after two pauses of a flush, while the log writes 32 MiB/s.
fn measure_pressure_after_pauses(pause_ms: u64, is_finished: bool) -> f64 {
    let (mut scheduler, mut now) = (IoScheduler::default(), MonotonicTime::default());
    for duration_ms in [3000, pause_ms, pause_ms] {
        for _ in 0..duration_ms {
            run_sync(&mut scheduler, &mut now, STEP, 32 * MIB / 1000);
        }
        scheduler.request_write(now, WriteClass::Flush, CHUNK_BYTES).unwrap();
        if is_finished {
            scheduler.finish_flush();
        }
    }
    scheduler.get_flush_pressure()
}

#[test]
fn raise_no_write_pressure_between_flushes_or_for_short_stalls_of_a_flush() {
    assert_eq!(measure_pressure_after_pauses(400, true), 0.0);
    assert_eq!(measure_pressure_after_pauses(200, false), 0.0);
    assert!(measure_pressure_after_pauses(400, false) > PACING_PRESSURE);
}

#[test]
fn start_a_flush_gradually_only_while_syncs_are_slow() {
    let [fast_rates, slow_rates] = [0, 100].map(|delay_ms| {
        let mut model = Model { sync_delay: Duration::from_millis(delay_ms), ..Model::new(32, &[]) };
        model.run_seconds(10);
        model.writers.push((WriteClass::Flush, model.now));
        [0, 1, 2].map(|_| model.run_seconds(1).flush_rate)
    });
    assert!(
        fast_rates[0] > 11.0 && slow_rates[0] < 6.0 && slow_rates[2] > 11.0,
        "{fast_rates:?} {slow_rates:?}"
    );
}

#[test]
fn lower_the_budget_until_reads_are_fast() {
    // Reads have their own limit, so compactions delay them and no sync.
    let mut model = Model { read_limit_mib_s: Some(24), ..Model::new(200, &[WriteClass::Compaction]) };
    model.run_seconds(10);
    let summary = model.run_seconds(20);
    assert!((15.0..27.0).contains(&summary.compaction_rate), "{summary:?}");
}

/// Returns the write and read budgets after a minute in which snapshots use all of the latter.
fn send_snapshots(compute_read_latency: impl Fn(u64) -> Duration) -> [u64; 2] {
    let (mut scheduler, mut now, mut read_rate) = (IoScheduler::default(), MonotonicTime::default(), 0);
    for step_index in 0..60_000 {
        run_sync(&mut scheduler, &mut now, STEP, 4096);
        scheduler.record_read(now, compute_read_latency(step_index));
        _ = scheduler.request_write(now, WriteClass::Compaction, CHUNK_BYTES);
        let usage =
            RepairUsage { read_bytes: read_rate / 1000, is_read_limited: true, ..RepairUsage::default() };
        scheduler.record_demand(now, usage, Urgency::None);
        read_rate = scheduler.assign_repair_share(now, 0, usage).read_bytes_per_second;
    }
    [scheduler.get_bytes_per_second(), read_rate]
}

#[test]
fn keep_a_share_for_merges_and_snapshots_whatever_the_latency_of_reads() {
    let budgets = send_snapshots(|step_index| if step_index % 700 == 0 { 200 * STEP } else { STEP });
    assert!(budgets.iter().all(|budget| (12 * MIB..16 * MIB).contains(budget)), "{budgets:?}");
}

#[test]
fn raise_the_budget_of_snapshots_while_reads_are_fast() {
    let [_, read_budget] = send_snapshots(|_| STEP);
    assert!(read_budget > 100 * MIB, "read_budget={read_budget}");
}

#[test]
fn react_to_stalls_that_are_shorter_than_an_outdated_baseline() {
    let mut model = Model { sync_delay: Duration::from_millis(200), ..Model::new(32, &[]) };
    model.run_seconds(20);
    let (mut scheduler, mut now) = (model.scheduler, model.now);
    let initial_rate = scheduler.get_bytes_per_second();
    // A throttle lets syncs pass until the period's allowance is used, and then holds one until the next.
    for stall_count in [5, 10] {
        for latency_ms in [[1; 40].as_slice(), &[60]].concat().repeat(stall_count) {
            run_sync(&mut scheduler, &mut now, Duration::from_millis(latency_ms), 4096);
            _ = scheduler.request_write(now, WriteClass::Compaction, CHUNK_BYTES);
        }
        assert!(scheduler.get_bytes_per_second() < initial_rate * 3 / 4, "after {stall_count} more stalls");
    }
}

#[test]
fn share_the_repair_budget_only_among_repairing_workers() {
    let (mut scheduler, now) = (IoScheduler::default(), MonotonicTime::default());
    let (idle, active) =
        (RepairUsage::default(), RepairUsage { uses_budget: true, ..RepairUsage::default() });
    let budget = scheduler.get_repair_bytes_per_second(now);
    assert_eq!(scheduler.assign_repair_share(now, 7, idle).write_bytes_per_second, budget);
    assert_eq!(scheduler.assign_repair_share(now, 0, active).write_bytes_per_second, budget);
    assert_eq!(scheduler.assign_repair_share(now, 1, active).write_bytes_per_second, budget / 2);
    assert_eq!(scheduler.assign_repair_share(now, 0, idle).write_bytes_per_second, budget / 2);
    assert_eq!(
        scheduler.assign_repair_share(now + Duration::from_secs(1), 0, active).write_bytes_per_second,
        budget
    );
}

#[test]
fn flush_at_the_rate_of_the_log_only_until_its_burst_ends() {
    let (mut scheduler, mut now) = (IoScheduler::default(), MonotonicTime::default());
    let mut run_phase = |step_count, log_mib_s: u64, is_flushing: bool| {
        let mut flushed_bytes = 0;
        for _ in 0..step_count {
            run_sync(&mut scheduler, &mut now, STEP, log_mib_s * MIB / 1000);
            if is_flushing && scheduler.request_write(now, WriteClass::Flush, CHUNK_BYTES).is_ok() {
                flushed_bytes += CHUNK_BYTES;
            }
        }
        flushed_bytes * 1000 / step_count / MIB
    };
    run_phase(5000, 60, false);
    assert!(run_phase(100, 60, true) >= 55);
    run_phase(200, 2, false);
    assert!(run_phase(500, 2, true) <= 14);
}

#[test]
fn use_a_large_budget_only_while_the_engine_is_behind() {
    let mut model = Model::new(200, &[WriteClass::Flush]);
    model.assert_convergence();
    model.is_engine_current = true;
    model.writers.push((WriteClass::Compaction, model.now));
    model.run_seconds(1);
    model.disk_bytes_per_second = 32 * MIB;
    let summary = model.run_seconds(10);
    assert!((11.5..12.5).contains(&summary.flush_rate), "{summary:?}");
    assert!((5.5..6.5).contains(&summary.compaction_rate) && summary.max_sync_latency == STEP, "{summary:?}");
}

#[test]
fn take_nothing_from_repair_for_scrubbing() {
    let [alone, scrubbed] = [&[][..], &[WriteClass::Scrub]]
        .map(|classes| Model { is_repairing: true, ..Model::new(32, classes) }.run_seconds(30).repair_rate);
    assert!(scrubbed > 0.95 * alone, "alone={alone} scrubbed={scrubbed}");
}

#[test]
fn report_no_slow_disk_for_stalls_of_background_work_whatever_the_period_of_a_throttle() {
    for period_ms in [10, 100, 250, 1000] {
        let mut model =
            Model { throttle_period_ms: Some(period_ms), ..Model::new(200, &[WriteClass::Flush]) };
        for second in 0..40 {
            model.disk_bytes_per_second = if second < 20 { 200 * MIB } else { 16 * MIB };
            model.run_seconds(1);
            assert!(!model.scheduler.get_estimator().is_disk_slow(model.now), "period_ms={period_ms}");
        }
    }
}

#[test]
fn report_a_slow_disk_only_after_several_slow_syncs() {
    let cases: [(&[u32], u64, bool); 9] = [
        (&[900, 1, 900, 1, 900, 1, 900, 1, 900], 4096, true),
        (&[900, 1, 900, 1, 900, 1, 900, 140, 140, 140, 140, 500], 4096, false),
        (&[5000, 1, 5000, 1], 4096, false),
        (&[300, 300], 4096, false),
        (&[300, 300, 300], 4096, true),
        (&[140; 20], 4096, false),
        (&[300; 20], MIB, false),
        (&[750], MIB, false),
        (&[750, 750], MIB, true),
    ];
    for (latencies_ms, size_bytes, expected) in cases {
        let (mut scheduler, mut now) = (IoScheduler::default(), MonotonicTime::default());
        latencies_ms.iter().for_each(|&count| run_sync(&mut scheduler, &mut now, count * STEP, size_bytes));
        assert_eq!(scheduler.get_estimator().is_disk_slow(now), expected, "{latencies_ms:?}");
    }
}

#[test]
fn deduct_from_the_base_latency_what_large_batches_add() {
    for (small_ms, large_ms, expected_ms) in [(100, 200, 0), (250, 500, 0), (300, 310, 290), (300, 20, 20)] {
        let (mut scheduler, mut now) = (IoScheduler::default(), MonotonicTime::default());
        run_sync(&mut scheduler, &mut now, small_ms * STEP, 4096);
        run_sync(&mut scheduler, &mut now, large_ms * STEP, 2 * MIB);
        assert_eq!(scheduler.get_estimator().estimate_base_latency(now), expected_ms * STEP);
    }
}

#[test]
fn take_only_a_small_batch_in_progress_for_the_base_latency() {
    for (size_bytes, worker_count, expected_ms) in [(96 << 10, 1, 200), (97 << 10, 1, 1), (MIB, 16, 200)] {
        let (mut scheduler, mut now) = (IoScheduler::default(), MonotonicTime::default());
        run_sync(&mut scheduler, &mut now, STEP, 4096);
        scheduler.start_log_sync(now, size_bytes, worker_count);
        assert_eq!(scheduler.get_estimator().estimate_base_latency(now + 200 * STEP), expected_ms * STEP);
    }
}

#[test]
fn keep_repairing_when_another_cause_stalls_a_sync_every_few_seconds() {
    for gap_s in [1, 2, 3, 5] {
        let mut model = Model { is_repairing: true, ..Model::new(128, &[]) };
        model.stall_interval_ms = Some(1000 * gap_s + 170);
        model.run_seconds(30);
        let summary = model.run_seconds(60);
        assert!(summary.repair_rate > 0.55 * 122.0, "{summary:?}; gap_s={gap_s}");
    }
}

#[test]
fn keep_sending_snapshots_when_another_cause_stalls_a_sync_every_few_seconds() {
    for gap_ms in [1200, 2000, 3000, 5000, 12_000] {
        let (mut scheduler, mut now, mut read_bytes) = (IoScheduler::default(), MonotonicTime::default(), 0);
        assert!(scheduler.request_read(now, CHUNK_BYTES).is_err(), "the log is still being replayed");
        for step_index in 1..=120_000 {
            run_sync(&mut scheduler, &mut now, if step_index % gap_ms == 0 { 90 * STEP } else { STEP }, 4096);
            read_bytes += CHUNK_BYTES * u64::from(scheduler.request_read(now, CHUNK_BYTES).is_ok());
        }
        assert!(read_bytes / 120 > 80 * MIB, "{} MiB/s; gap_ms={gap_ms}", read_bytes / 120 / MIB);
    }
}

#[test]
fn stall_less_and_merge_no_faster_for_repair_that_a_leader_receives() {
    let [follower, leader] = [false, true].map(|is_leading| {
        let mut model =
            Model { is_repairing: true, is_engine_current: true, is_leading, ..Model::new(128, &[]) };
        model.throttle_period_ms = Some(100);
        model.run_seconds(10);
        let summaries: Vec<_> = (0..60).map(|_| model.run_seconds(1)).collect();
        let repair_rate = summaries.iter().map(|summary| summary.repair_rate).sum::<f64>() / 60.0;
        assert!(repair_rate > 0.8 * 122.0, "repair_rate={repair_rate} is_leading={is_leading}");
        model.writers.push((WriteClass::Compaction, model.now));
        let stall_count = summaries.iter().filter(|summary| summary.max_sync_latency > 8 * STEP).count();
        (stall_count, model.run_seconds(10).compaction_rate)
    });
    assert!(leader.0 < follower.0 / 2, "stalls and merge rates: {leader:?}; without leaders {follower:?}");
    assert!((6.0..18.5).contains(&leader.1) && follower.1 > 30.0, "{leader:?}; without leaders {follower:?}");
}
