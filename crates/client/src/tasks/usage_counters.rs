//! Reads the usage counters of a bucket from all its shards.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketCommand, BucketLayout, BucketRequest, Error, Position, Reply, ShardUsage, UsageCounters,
};

use super::broadcast::BucketBroadcast;
use super::context::Context;
use crate::errors::{build_protocol_error, build_retry_later};
use crate::routing::call::{CallRequest, CallResult, Failure};

/// No call of a broadcast has it.
const COUNT_REQUEST_TAG: u32 = 0;

pub(super) struct CounterReads {
    broadcast: BucketBroadcast,
    is_quota_check: bool,
    pub shards: Vec<ShardUsage>,
    /// Whether the shards of a divided stripe differ in their `count_era`.
    has_outdated_count: bool,
    unanswered_request_count: usize,
}

fn build_command(is_quota_check: bool, min_count_era: u64) -> BucketCommand {
    if is_quota_check {
        BucketCommand::GetQuotaUsage { min_count_era }
    } else {
        BucketCommand::GetUsage { min_count_era }
    }
}

impl CounterReads {
    pub fn start_calls(context: &mut Context, layout: BucketLayout, is_quota_check: bool) -> CounterReads {
        let broadcast = BucketBroadcast::start_calls(context, layout, build_command(is_quota_check, 0));
        CounterReads {
            broadcast,
            is_quota_check,
            shards: Vec::new(),
            has_outdated_count: false,
            unanswered_request_count: 0,
        }
    }

    /// Returns whether all calls have finished.
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        tag: u32,
        result: CallResult,
    ) -> Result<bool, Error> {
        let Reply::ShardUsage(usage) = result.reply.map_err(Failure::into_error)? else {
            return Err(build_protocol_error("ShardUsage"));
        };
        if tag == COUNT_REQUEST_TAG {
            self.unanswered_request_count -= 1;
            return Ok(self.unanswered_request_count == 0);
        }
        let is_complete = self.broadcast.finish_call(context, tag, usage.range.end.clone());
        self.shards.push(*usage);
        if !is_complete {
            return Ok(false);
        }
        self.shards.sort_unstable_by(|left, right| left.range.start.cmp(&right.range.start));
        // A recovery can undo a split that the map has.
        self.shards.dedup_by(|left, right| left.range == right.range);
        if self.shards.windows(2).any(|pair| pair[0].range.end > pair[1].range.start) {
            return Err(build_retry_later(
                "the shards of the bucket have changed during the read".to_owned(),
                None,
            ));
        }
        self.request_outdated_counts(context);
        Ok(self.unanswered_request_count == 0)
    }

    /// Asks each shard that shares a stripe with one that was recovered later to count its rows again.
    fn request_outdated_counts(&mut self, context: &mut Context) {
        let mut max_eras = BTreeMap::new();
        for shard in &self.shards {
            for slot in &shard.divided_slots {
                let max_era = max_eras.entry(slot).or_default();
                *max_era = shard.count_era.max(*max_era);
            }
        }
        for shard in self.shards.iter().filter(|shard| shard.counters.is_some()) {
            let min_count_era = shard.divided_slots.iter().map(|slot| max_eras[slot]).max().unwrap_or(0);
            if shard.count_era < min_count_era {
                self.has_outdated_count = true;
                self.unanswered_request_count += 1;
                let command = build_command(self.is_quota_check, min_count_era);
                context
                    .start_call(COUNT_REQUEST_TAG, build_shard_call(self.broadcast.layout, shard, command));
            }
        }
    }

    /// Returns a lower bound on the usage, from the shards that have answered so far. The counters of a divided stripe mean
    /// nothing unless all its shards count, so it omits each run of shards that shares one with a missing shard.
    pub fn sum_known_counters(&self) -> Option<UsageCounters> {
        let mut shards = Vec::from_iter(self.shards.iter().filter(|shard| shard.counters.is_some()));
        shards.sort_unstable_by(|left, right| left.range.start.cmp(&right.range.start));
        shards.dedup_by(|left, right| left.range == right.range);
        if shards.windows(2).any(|pair| pair[0].range.end > pair[1].range.start) {
            return None;
        }
        let divides_stripe = |bound: &Position| {
            bound.split().is_some_and(|(_, bucket_id, key)| {
                bucket_id == self.broadcast.layout.bucket_id && !key.is_empty()
            })
        };
        let runs = shards.chunk_by(|left, right| {
            left.range.end == right.range.start
                && divides_stripe(&left.range.end)
                && left.count_era == right.count_era
        });
        let complete_runs = runs.filter(|run| {
            !divides_stripe(&run[0].range.start) && !divides_stripe(&run[run.len() - 1].range.end)
        });
        complete_runs.flatten().map(|shard| shard.counters).sum()
    }

    /// Returns `None` while a shard must count its rows.
    pub fn sum_counters(&self) -> Option<UsageCounters> {
        self.shards.iter().map(|shard| shard.counters.filter(|_| !self.has_outdated_count)).sum()
    }
}

/// Returns a call to the shard that has reported `usage`, or after a split to one with a stripe of it.
pub(super) fn build_shard_call(
    layout: BucketLayout,
    usage: &ShardUsage,
    command: BucketCommand,
) -> CallRequest {
    let stripe_start =
        layout.iter_slots_in(&usage.range).next().map(|slot| Position::new(slot, layout.bucket_id, &[]));
    let position = stripe_start.unwrap_or_default().max(usage.range.start.clone());
    CallRequest::Positioned(BucketRequest { position, layout, command }.into())
}
