//! Runs one check of a quota. [`QuotaVerdict`] has the protocol.

use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{
    BucketCommand, BucketLayout, Output, PositionRange, QuotaCheckId, QuotaVerdict, Reply,
};

use super::context::Context;
use super::event::{Event, Step};
use super::usage_counters::{CounterReads, build_shard_call};
use crate::routing::call::{CallRequest, Failure};

/// The check decides by the shards that have answered once no other has for this long.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

enum Phase {
    Unstarted,
    Reading(Box<CounterReads>),
    Sending {
        check_id: QuotaCheckId,
        unanswered_count: usize,
        /// For the shards that need the check.
        last_calls: Vec<CallRequest>,
    },
    /// Has the number of unanswered calls.
    SendingPartialVerdict(usize),
}

pub(crate) struct QuotaCheckTask {
    layout: BucketLayout,
    phase: Phase,
}

impl QuotaCheckTask {
    pub fn new(layout: BucketLayout) -> QuotaCheckTask {
        QuotaCheckTask { layout, phase: Phase::Unstarted }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (&mut self.phase, event) {
            (Phase::Reading(reads), Event::CallFinished { tag, result }) => {
                let is_complete = reads.handle_result(context, tag, result);
                if is_complete == Ok(false) {
                    context.start_delay(ANSWER_TIMEOUT);
                    return Ok(None);
                }
                let phase = match is_complete.is_ok() && reads.sum_counters().is_some() {
                    true => start_verdict_calls(context, self.layout, reads),
                    false => start_partial_verdict_calls(context, self.layout, reads),
                };
                match phase {
                    Some(phase) => self.phase = phase,
                    None => return is_complete.map(|_| Some(Output::Done)),
                }
            }
            (Phase::Reading(reads), Event::DelayElapsed) => {
                if let Some(phase) = start_partial_verdict_calls(context, self.layout, reads) {
                    self.phase = phase;
                }
            }
            (Phase::SendingPartialVerdict(unanswered_count), Event::CallFinished { .. }) => {
                *unanswered_count -= 1;
                return Ok((*unanswered_count == 0).then_some(Output::Done));
            }
            (Phase::Sending { check_id, unanswered_count, .. }, Event::CallFinished { result, .. }) => {
                // Another check or an update has intervened. The shards that need a check request the next.
                if !matches!(result.reply.map_err(Failure::into_error)?, Reply::ShardUsage(usage)
                    if usage.quota.as_ref().is_some_and(|quota| quota.last_check_id == *check_id))
                {
                    return Ok(Some(Output::Done));
                }
                *unanswered_count -= 1;
            }
            _ => self.phase = Phase::Reading(Box::new(CounterReads::start_calls(context, self.layout, true))),
        }
        let Phase::Sending { unanswered_count: unanswered_count @ 0, last_calls, .. } = &mut self.phase
        else {
            return Ok(None);
        };
        *unanswered_count = last_calls.len();
        last_calls.drain(..).for_each(|call| context.start_call(0, call));
        Ok((*unanswered_count == 0).then_some(Output::Done))
    }
}

/// Returns `None` if the usage is unknown, or unless all shards have the same quota. One that an update has not reached
/// would miss the verdict.
fn start_verdict_calls(context: &mut Context, layout: BucketLayout, reads: &CounterReads) -> Option<Phase> {
    let total_amounts = reads.sum_counters()?.get_quota_amounts();
    let quotas: Vec<_> = reads.shards.iter().map(|shard| shard.quota.as_ref()).collect::<Option<_>>()?;
    let quota = quotas.first().filter(|first| quotas.iter().all(|other| other.quota == first.quota))?.quota.0;
    let last_number = quotas.iter().map(|quota| quota.last_check_id.0).max()?;
    let check_id = (last_number + 1, context.router.core_context.random.random());
    let (mut unanswered_count, mut last_calls) = (0, Vec::new());
    for (shard, shard_quota) in reads.shards.iter().zip(quotas) {
        let verdict = QuotaVerdict {
            check_id,
            quota,
            total_amounts,
            shard_count: reads.shards.len() as u32,
            shard_generation: shard_quota.generation,
            shard_amounts: shard.counters?.get_quota_amounts(),
            shard_range: shard.range.clone(),
        };
        let call = build_shard_call(layout, shard, BucketCommand::StoreQuotaVerdict(Box::new(verdict)));
        if shard_quota.needs_check {
            last_calls.push(call);
        } else {
            unanswered_count += 1;
            context.start_call(0, call);
        }
    }
    Some(Phase::Sending { check_id, unanswered_count, last_calls })
}

/// Returns `None` unless the known part of the usage has reached a limit.
fn start_partial_verdict_calls(
    context: &mut Context,
    layout: BucketLayout,
    reads: &CounterReads,
) -> Option<Phase> {
    let total_amounts = reads.sum_known_counters()?.get_quota_amounts();
    let shards = Vec::from_iter(reads.shards.iter().filter_map(|shard| Some((shard, shard.quota.as_ref()?))));
    let quota = shards.iter().map(|(_, quota)| quota).max_by_key(|quota| quota.generation)?.quota.0;
    if !quota
        .get_limits()
        .into_iter()
        .zip(total_amounts)
        .any(|(limit, total)| limit.is_some_and(|limit| total >= limit))
    {
        return None;
    }
    let last_number = shards.iter().map(|(_, quota)| quota.last_check_id.0).max()?;
    let check_id = (last_number + 1, context.router.core_context.random.random());
    context.cancel_calls();
    let mut call_count = 0;
    for (shard, shard_quota) in shards.into_iter().filter(|(_, shard_quota)| shard_quota.quota.0 == quota) {
        let verdict = QuotaVerdict {
            check_id,
            quota,
            total_amounts,
            shard_generation: shard_quota.generation,
            // No shard has this range, so each gets no share, and requests checks until one has read all shards.
            shard_range: PositionRange::default(),
            ..QuotaVerdict::default()
        };
        context.start_call(
            0,
            build_shard_call(layout, shard, BucketCommand::StoreQuotaVerdict(Box::new(verdict))),
        );
        call_count += 1;
    }
    Some(Phase::SendingPartialVerdict(call_count))
}
