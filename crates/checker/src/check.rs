//! The stages of a check: partition the events, then check each bucket's ranges and keys.

use std::path::Path;

use crate::bucket::{BucketResult, BucketTimeline};
use crate::collector::Collector;
use crate::key::{KeyChecker, KeyLog};
use crate::key_range::{KeyRangeIndex, resolve_cursors};
use crate::page::PageSummary;
use crate::parallel::map_parallel;
use crate::partition::{BucketHistory, Partitioner};
use crate::{CheckOptions, Event, HistoryError, HistoryReader, Report, list_history_files};

/// Amortizes the synchronization of the work queue.
const KEYS_PER_TASK: usize = 512;

/// Checks `events`, in any order, on the calling thread. The report is deterministic.
pub fn check_events(events: &[Event], options: &CheckOptions) -> Report {
    let collector = Collector::new(options.max_violation_count);
    let partitioner = Partitioner::new(&collector, 1);
    events.iter().for_each(|event| partitioner.add_event(event));
    let key_count = Checker { options, collector: &collector, thread_count: 1 }.check_buckets(partitioner);
    collector.into_report(events.len() as u64, key_count)
}

/// Checks the history files in `directory` on up to `thread_count` threads.
pub fn check_directory(
    directory: &Path,
    options: &CheckOptions,
    thread_count: usize,
) -> Result<Report, HistoryError> {
    let collector = Collector::new(options.max_violation_count);
    let partitioner = Partitioner::new(&collector, thread_count);
    let paths = list_history_files(directory)?;
    let event_counts = map_parallel(paths.iter(), thread_count, |path| load_file(path, &partitioner));
    let event_count = event_counts.into_iter().sum::<Result<u64, _>>()?;
    let key_count = Checker { options, collector: &collector, thread_count }.check_buckets(partitioner);
    Ok(collector.into_report(event_count, key_count))
}

/// Returns the number of events.
fn load_file(path: &Path, partitioner: &Partitioner) -> Result<u64, HistoryError> {
    let mut reader = HistoryReader::open(path)?;
    let mut event_count = 0;
    while let Some(events) = reader.read_block()? {
        events.iter().for_each(|event| partitioner.add_event(event));
        event_count += events.len() as u64;
    }
    Ok(event_count)
}

struct Checker<'a> {
    options: &'a CheckOptions,
    collector: &'a Collector,
    thread_count: usize,
}

impl Checker<'_> {
    /// Returns the number of keys.
    fn check_buckets(&self, partitioner: Partitioner) -> u64 {
        let mut buckets = partitioner.into_buckets();
        map_parallel(buckets.values_mut(), self.thread_count, |bucket| {
            bucket.keys.sort_unstable_by(|left, right| left.0.cmp(&right.0));
            bucket.pages.sort_unstable();
        });
        let key_count = buckets.values().map(|bucket| bucket.keys.len() as u64).sum();
        for (name, bucket) in buckets {
            self.check_bucket(&name, bucket);
        }
        key_count
    }

    fn check_bucket(&self, name: &str, BucketHistory { mut keys, pages, events }: BucketHistory) {
        let timeline = BucketTimeline::new(events);
        let check_page =
            |page: &PageSummary| timeline.check_existence(page.interval, || page.build_summary());
        if let Err(conflict) = timeline.check_events().and_then(|()| pages.iter().try_for_each(check_page)) {
            self.collector.add_conflict(name, "", conflict);
        }
        let key_checker = KeyChecker { options: self.options, timeline: &timeline };
        let has_emptiness_results = timeline.may_have_been_deleted()
            || timeline.events.iter().any(|event| event.result == BucketResult::BucketNotEmpty);
        if has_emptiness_results || !pages.is_empty() {
            self.check_ranges(name, &mut keys, &pages, &key_checker);
        }
        map_parallel(keys.chunks_mut(KEYS_PER_TASK), self.thread_count, |chunk| {
            // Taking the keys frees them on this thread.
            for (key, log) in chunk.iter_mut().map(std::mem::take) {
                if let Err(conflict) = key_checker.check_key(&log) {
                    self.collector.add_conflict(name, &key, conflict);
                }
            }
        });
    }

    /// Checks listings and emptiness, and appends the absent reads that they imply to `keys`.
    fn check_ranges(
        &self,
        name: &str,
        keys: &mut [(String, KeyLog)],
        pages: &[PageSummary],
        key_checker: &KeyChecker,
    ) {
        let presence = map_parallel(keys.chunks(KEYS_PER_TASK), self.thread_count, |chunk| {
            chunk.iter().map(|(_, log)| key_checker.compute_presence(log)).collect::<Vec<_>>()
        });
        let index = KeyRangeIndex::new(keys, presence.into_iter().flatten().collect());
        let tasks = pages.iter().zip(resolve_cursors(pages));
        let mut all_findings =
            map_parallel(tasks, self.thread_count, |(page, cursor)| index.check_page(page, cursor));
        let timeline = key_checker.timeline;
        all_findings.extend(timeline.events.iter().map(|event| index.check_bucket_event(event, timeline)));
        for findings in all_findings {
            for (key_index, event) in findings.absent_reads {
                keys[key_index].1.append_event(&event);
            }
            for (key, conflict) in findings.conflicts {
                self.collector.add_conflict(name, &key, conflict);
            }
        }
    }
}
