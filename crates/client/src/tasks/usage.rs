//! Sums the usage of a bucket: from the counters of its shards, or with a prefix or without usable counters by a scan.

use std::collections::{BTreeMap, VecDeque};

use zonemeta_protocol::{
    BucketLayout, BulkScan, BulkScanKind, Error, ErrorCode, Output, Position, PositionRange, Reply,
    ShardRequest, UsageCounters, encode_key,
};

use super::context::Context;
use super::event::{Event, Step};
use super::resolver::{BucketResolver, History};
use super::usage_counters::CounterReads;
use crate::errors::build_protocol_error;
use crate::routing::call::{CallRequest, CallResult, Failure};

/// A worker queues 64 pages of all bulk jobs.
const MAX_CONCURRENT_SCANS: usize = 16;

enum Phase {
    Resolving,
    ReadingCounters(BucketLayout, CounterReads),
    Scanning(UsageScan),
}

pub(crate) struct UsageTask {
    resolver: BucketResolver,
    prefix: String,
    phase: Phase,
}

impl UsageTask {
    pub fn new(bucket: String, prefix: String) -> UsageTask {
        UsageTask { resolver: BucketResolver::new(bucket, History::None), prefix, phase: Phase::Resolving }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let counters = match (&mut self.phase, event) {
            (Phase::ReadingCounters(layout, reads), Event::CallFinished { tag, result })
                if !matches!(result.reply, Err(Failure::BucketDeleted)) =>
            {
                if !reads.handle_result(context, tag, result)? {
                    return Ok(None);
                }
                let counters = reads.sum_counters();
                if counters.is_none() {
                    self.phase = Phase::Scanning(UsageScan::start_calls(context, *layout, ""));
                }
                counters
            }
            (Phase::Scanning(scan), Event::CallFinished { tag, result })
                if !matches!(result.reply, Err(Failure::BucketDeleted)) =>
            {
                scan.handle_result(context, tag, result).map_err(|error| self.describe_scan_error(error))?
            }
            (_, event) => {
                context.cancel_calls();
                self.phase = match self.resolver.handle_event(context, event)?.map(|bucket| bucket.layout) {
                    None => Phase::Resolving,
                    Some(layout) if self.prefix.is_empty() => {
                        Phase::ReadingCounters(layout, CounterReads::start_calls(context, layout, false))
                    }
                    Some(layout) => Phase::Scanning(UsageScan::start_calls(context, layout, &self.prefix)),
                };
                None
            }
        };
        Ok(counters.map(|counters| Output::Usage(counters.into())))
    }

    fn describe_scan_error(&self, mut error: Error) -> Error {
        if error.code == ErrorCode::RetryLater {
            error.message += match self.prefix.is_empty() {
                true => {
                    "; get_usage scans the bucket until its shards have counted their rows, and may need a higher timeout"
                }
                false => "; get_usage scans the keys with prefix, and may need a higher timeout",
            };
        }
        error
    }
}

struct UsageScan {
    unstarted: VecDeque<PositionRange>,
    /// By tag.
    running: BTreeMap<u32, PositionRange>,
    sum: UsageCounters,
}

impl UsageScan {
    fn start_calls(context: &mut Context, layout: BucketLayout, prefix: &str) -> UsageScan {
        let stripe_indexes =
            layout.find_directory_stripe(prefix).map_or(0..layout.stripe_count, |index| index..index + 1);
        let (map, start_key, mut unstarted) = (context.get_map(), encode_key(prefix), VecDeque::new());
        let end_key =
            start_key.split_last().map_or(vec![0xFF], |(last, others)| [others, &[last + 1]].concat());
        for slot in stripe_indexes.map(|index| layout.get_slot(index)) {
            let [start, end] = [&start_key, &end_key].map(|key| Position::new(slot, layout.bucket_id, key));
            let (shards, range) = (&map.shards[map.find_shard_index(&start)..], PositionRange { start, end });
            unstarted.extend(shards.iter().map_while(|shard| shard.range.intersect(&range)));
        }
        let mut scan = UsageScan { unstarted, running: BTreeMap::new(), sum: UsageCounters::default() };
        (0..MAX_CONCURRENT_SCANS as u32).for_each(|tag| scan.start_next_call(context, tag));
        scan
    }

    fn start_next_call(&mut self, context: &mut Context, tag: u32) {
        let Some(range) = self.unstarted.pop_front() else { return };
        self.running.insert(tag, range.clone());
        let scan = BulkScan { range, is_single_bucket: true, max_rows: 1, kind: BulkScanKind::Usage };
        context.start_call(tag, CallRequest::Positioned(ShardRequest::BulkScan(Box::new(scan))));
    }

    /// Returns the sum after the last page.
    fn handle_result(
        &mut self,
        context: &mut Context,
        tag: u32,
        result: CallResult,
    ) -> Result<Option<UsageCounters>, Error> {
        let range = self.running.remove(&tag).expect("a call finishes once");
        let page = match result.reply.map_err(Failure::into_error)? {
            Reply::UsagePage(page) if page.reached > range.start => page,
            _ => return Err(build_protocol_error("UsagePage")),
        };
        self.sum += page.counters;
        if page.reached < range.end {
            self.unstarted.push_back(PositionRange { start: page.reached, end: range.end });
        }
        self.start_next_call(context, tag);
        Ok(self.running.is_empty().then_some(self.sum))
    }
}
