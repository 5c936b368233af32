//! Counts and latency percentiles per second of scheduled time, and the 5 s windows over them.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::traffic::TrafficRatios;
use crate::workload::{OperationClass, OperationKind};

pub const WINDOW_LENGTH_S: usize = 5;

/// The final result of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultClass {
    Succeeded,
    RetryLater,
    TimedOut,
    /// `TimedOut` or `RetryLater`, but the client has sent the shard no request.
    Unsent {
        is_timed_out: bool,
    },
    /// An error that no operation of a workload should get, such as `invalid_argument`.
    OtherError,
}

/// One finished operation of the schedule.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub second: usize,
    pub group_index: u8,
    pub kind: OperationKind,
    pub result: ResultClass,
    pub latency_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultCounts {
    pub offered: u64,
    pub succeeded: u64,
    pub retry_later: u64,
    pub timed_out: u64,
    pub other_errors: u64,
    /// Those of `retry_later` and `timed_out` that the client has not sent.
    pub unsent: u64,
}

/// Durations in microseconds. A percentile is rounded up by less than 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub struct DurationHistogram(Histogram<u64>);

/// The results and latencies of a set of operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub counts: ResultCounts,
    /// Of the operations that succeeded.
    latencies: DurationHistogram,
}

#[derive(Clone, Debug, Serialize)]
pub struct SecondRow {
    pub second: usize,
    pub group: String,
    pub operation: OperationKind,
    #[serde(flatten)]
    pub counts: ResultCounts,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Window {
    pub start_s: usize,
    pub end_s: usize,
    pub success_ratio: f64,
    pub write_p99_ms: Option<f64>,
    pub lookup_p99_ms: Option<f64>,
    pub list_p99_ms: Option<f64>,
    #[serde(flatten)]
    pub traffic: TrafficRatios,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Statistics {
    /// By second, then by group index and operation.
    seconds: Vec<BTreeMap<(u8, OperationKind), Summary>>,
}

impl Default for DurationHistogram {
    fn default() -> DurationHistogram {
        DurationHistogram(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

/// Each recorded duration as its difference from the previous one, with its count.
impl From<DurationHistogram> for Vec<(u64, u64)> {
    fn from(histogram: DurationHistogram) -> Vec<(u64, u64)> {
        let mut previous_us = 0;
        let steps = histogram.0.iter_recorded().map(|step| {
            let duration_us = step.value_iterated_to();
            (duration_us - std::mem::replace(&mut previous_us, duration_us), step.count_at_value())
        });
        steps.collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for DurationHistogram {
    type Error = hdrhistogram::RecordError;

    fn try_from(steps: Vec<(u64, u64)>) -> Result<DurationHistogram, Self::Error> {
        let (mut histogram, mut duration_us) = (DurationHistogram::default(), 0u64);
        for (difference_us, count) in steps {
            duration_us = duration_us.saturating_add(difference_us);
            histogram.0.record_n(duration_us, count)?;
        }
        Ok(histogram)
    }
}

impl DurationHistogram {
    pub fn record_duration(&mut self, duration_us: u64) {
        self.0.record(duration_us).expect("the histogram resizes itself");
    }

    pub fn add_histogram(&mut self, other: &DurationHistogram) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the nearest-rank percentile of the recorded durations and `infinite_count` infinite ones: `None`
    /// if it is infinite, and 0 if there are no durations.
    pub fn get_percentile_ms(&self, permille: u64, infinite_count: u64) -> Option<f64> {
        let rank = ((self.0.len() + infinite_count) * permille).div_ceil(1000);
        if rank == 0 {
            return Some(0.0);
        }
        let mut cumulative_count = 0;
        self.0.iter_recorded().find_map(|step| {
            cumulative_count += step.count_at_value();
            (cumulative_count >= rank).then(|| step.value_iterated_to() as f64 / 1000.0)
        })
    }
}

impl Summary {
    fn record_sample(&mut self, sample: &Sample) {
        self.counts.offered += 1;
        match sample.result {
            ResultClass::Succeeded => {
                self.counts.succeeded += 1;
                self.latencies.record_duration(sample.latency_us);
            }
            ResultClass::RetryLater => self.counts.retry_later += 1,
            ResultClass::TimedOut => self.counts.timed_out += 1,
            ResultClass::Unsent { is_timed_out } => {
                self.counts.unsent += 1;
                self.counts.timed_out += u64::from(is_timed_out);
                self.counts.retry_later += u64::from(!is_timed_out);
            }
            ResultClass::OtherError => self.counts.other_errors += 1,
        }
    }

    fn add_summary(&mut self, other: &Summary) {
        self.counts.offered += other.counts.offered;
        self.counts.succeeded += other.counts.succeeded;
        self.counts.retry_later += other.counts.retry_later;
        self.counts.timed_out += other.counts.timed_out;
        self.counts.other_errors += other.counts.other_errors;
        self.counts.unsent += other.counts.unsent;
        self.latencies.add_histogram(&other.latencies);
    }

    /// A failed operation counts as infinitely slow.
    pub fn get_percentile_ms(&self, permille: u64) -> Option<f64> {
        self.latencies.get_percentile_ms(permille, self.counts.offered - self.counts.succeeded)
    }
}

impl Statistics {
    pub fn new(second_count: usize) -> Statistics {
        Statistics { seconds: vec![BTreeMap::new(); second_count] }
    }

    pub fn count_seconds(&self) -> usize {
        self.seconds.len()
    }

    pub fn count_groups(&self) -> usize {
        self.seconds
            .iter()
            .flatten()
            .map(|((group_index, _), _)| usize::from(*group_index) + 1)
            .max()
            .unwrap_or(0)
    }

    pub fn add_statistics(&mut self, other: &Statistics) {
        for (summaries, other_summaries) in self.seconds.iter_mut().zip(&other.seconds) {
            for (key, summary) in other_summaries {
                summaries.entry(*key).or_default().add_summary(summary);
            }
        }
    }

    pub fn record_sample(&mut self, sample: &Sample) {
        self.seconds[sample.second]
            .entry((sample.group_index, sample.kind))
            .or_default()
            .record_sample(sample);
    }

    /// Merges the operations of `seconds` whose kind satisfies `is_included`.
    pub fn summarize_seconds(
        &self,
        seconds: std::ops::Range<usize>,
        is_included: impl Fn(OperationKind) -> bool,
    ) -> Summary {
        let mut total = Summary::default();
        for ((_, kind), summary) in self.seconds[seconds].iter().flatten() {
            if is_included(*kind) {
                total.add_summary(summary);
            }
        }
        total
    }

    pub fn summarize_class(&self, seconds: std::ops::Range<usize>, class: OperationClass) -> Summary {
        self.summarize_seconds(seconds, |kind| kind.get_class() == class)
    }

    pub fn build_rows(&self, group_names: &[&str]) -> Vec<SecondRow> {
        let mut rows = Vec::new();
        for (second, summaries) in self.seconds.iter().enumerate() {
            rows.extend(summaries.iter().map(|(&(group_index, operation), summary)| SecondRow {
                second,
                group: group_names[usize::from(group_index)].to_owned(),
                operation,
                counts: summary.counts,
                p50_ms: summary.get_percentile_ms(500),
                p99_ms: summary.get_percentile_ms(990),
            }));
        }
        rows
    }

    /// Returns every window that lies within the schedule, or one shorter window if none does.
    pub fn build_windows(&self) -> Vec<Window> {
        let last_start_s = self.seconds.len().saturating_sub(WINDOW_LENGTH_S);
        (0..=last_start_s).map(|start_s| self.build_window(start_s)).collect()
    }

    fn build_window(&self, start_s: usize) -> Window {
        let end_s = (start_s + WINDOW_LENGTH_S).min(self.seconds.len());
        let success_ratio = OperationKind::ALL
            .into_iter()
            .map(|kind| self.summarize_seconds(start_s..end_s, |other| other == kind).counts)
            .filter(|counts| counts.offered > 0)
            .map(|counts| counts.succeeded as f64 / counts.offered as f64)
            .fold(1.0, f64::min);
        let get_p99_ms = |class| self.summarize_class(start_s..end_s, class).get_percentile_ms(990);
        Window {
            start_s,
            end_s,
            success_ratio,
            write_p99_ms: get_p99_ms(OperationClass::Write),
            lookup_p99_ms: get_p99_ms(OperationClass::Lookup),
            list_p99_ms: get_p99_ms(OperationClass::List),
            traffic: TrafficRatios::default(),
        }
    }
}

/// Formats a percentile for people.
pub fn format_latency(latency_ms: Option<f64>) -> String {
    latency_ms.map_or("infinite".to_owned(), |latency_ms| format!("{latency_ms:.1} ms"))
}

impl std::fmt::Display for ResultCounts {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ResultCounts { succeeded, retry_later, timed_out, other_errors, unsent, .. } = self;
        write!(formatter, "{succeeded} succeeded, {retry_later} retry_later, {timed_out} timed_out")?;
        if *unsent > 0 {
            write!(formatter, " ({unsent} unsent)")?;
        }
        if *other_errors > 0 {
            write!(formatter, ", {other_errors} other errors")?;
        }
        Ok(())
    }
}
