//! Bucket deletion. Every controller reply holds the catalog entry, and the entry alone selects the next
//! step, so clients that delete concurrently or resume after a crash converge.

use std::collections::BTreeMap;
use std::sync::Arc;

use zonemeta_protocol::{
    BucketId, BucketInfo, BucketLayout, BucketState, CatalogEntry, ClusterMap, ControlRequest, DeletionPhase,
    ERA_SHIFT, Error, ErrorCode, Output, PROBE_ATTEMPT, Position, PositionRange, Reply, SLOT_COUNT,
    ShardRequest,
};

use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::{build_no_such_bucket, build_outcome_unknown, build_protocol_error};
use crate::routing::call::{CallRequest, CallResult, Failure};

const CONTROLLER_TAG: u32 = 0;
const BEGIN_TAG: u32 = 1;
/// Each call to a shard has its own tag, from this one.
const FIRST_SHARD_TAG: u32 = 2;

/// Setting one state in every shard of the bucket.
struct Broadcast {
    layout: BucketLayout,
    attempt: u64,
    state: BucketState,
    /// By tag, the end of the range that each outstanding call is expected to cover.
    unanswered: BTreeMap<u32, Position>,
    is_empty: bool,
    max_version_counter: u64,
    /// For a probe, the bucket's latest attempt.
    last_attempt: Option<u64>,
}

impl Broadcast {
    /// Calls each shard that the map has for the bucket's positions in `range`.
    fn start_calls(&mut self, context: &mut Context, range: &PositionRange) {
        let Broadcast { layout, attempt, state, .. } = *self;
        for part in divide_among_shards(&context.get_map(), layout, range) {
            let tag = self.unanswered.last_key_value().map_or(FIRST_SHARD_TAG, |(tag, _)| tag + 1);
            self.unanswered.insert(tag, part.end);
            let request = ShardRequest::SetBucketState { position: part.start, layout, attempt, state };
            context.start_call(tag, CallRequest::Positioned(request));
        }
    }
}

#[derive(Default)]
pub(crate) struct DeletionTask {
    name: String,
    /// Whether the task only completes an unfinished attempt.
    is_resuming: bool,
    /// The bucket that was current when the operation first read the catalog.
    bucket_id: Option<BucketId>,
    /// An attempt that was undecided during this operation. Only its abort proves that the bucket held an
    /// object during the operation.
    joined_attempt: Option<u64>,
    /// Whether `joined_attempt` is known to be aborted.
    is_aborted: bool,
    /// Whether an attempt that can delete the bucket may have begun.
    has_begun: bool,
    broadcast: Option<Broadcast>,
}

impl DeletionTask {
    pub fn new(name: String, resumed_bucket_id: Option<BucketId>) -> DeletionTask {
        let is_resuming = resumed_bucket_id.is_some();
        DeletionTask { name, is_resuming, bucket_id: resumed_bucket_id, ..DeletionTask::default() }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Event::CallFinished { tag, result } = event else {
            send_control(context, ControlRequest::GetBucket { name: self.name.clone() });
            return Ok(None);
        };
        if tag == BEGIN_TAG {
            self.has_begun |= result.reply.is_ok() || result.is_ambiguous;
        }
        let step = match tag {
            FIRST_SHARD_TAG.. => self.handle_shard_result(context, tag, result),
            _ => expect_entry(result.reply).and_then(|entry| self.handle_entry(context, Arc::new(entry))),
        };
        step.map_err(|error| self.classify_error(error))
    }

    fn classify_error(&self, error: Error) -> Error {
        if self.has_begun && !self.is_aborted {
            build_outcome_unknown(&error, None)
        } else if self.is_aborted && !self.is_resuming {
            self.build_not_empty()
        } else {
            error
        }
    }

    fn handle_entry(&mut self, context: &mut Context, entry: Arc<CatalogEntry>) -> Step {
        context.buckets.store_entry(&entry);
        self.bucket_id = self.bucket_id.or(entry.current.as_ref().map(|bucket| bucket.layout.bucket_id));
        let bucket_id = self.bucket_id.ok_or_else(|| build_no_such_bucket(&self.name))?;
        let Some(bucket) = entry.current.as_ref().filter(|bucket| bucket.layout.bucket_id == bucket_id)
        else {
            return Ok(Some(Output::Done));
        };
        // A recovery of the controller ends an attempt whether or not the bucket is empty.
        self.joined_attempt.take_if(|attempt| *attempt >> ERA_SHIFT < bucket.deletion_attempt >> ERA_SHIFT);
        let is_joined_attempt_over = self
            .joined_attempt
            .is_some_and(|attempt| attempt < bucket.deletion_attempt || bucket.deletion_phase.is_none());
        match bucket.deletion_phase {
            _ if is_joined_attempt_over && self.is_resuming => return Ok(Some(Output::Done)),
            _ if is_joined_attempt_over => {
                self.is_aborted = true;
                return Err(self.build_not_empty());
            }
            None if self.is_resuming => return Ok(Some(Output::Done)),
            None => {
                let last_attempt = Some(bucket.deletion_attempt);
                self.call_shards(context, bucket.layout, PROBE_ATTEMPT, BucketState::Fenced, last_attempt)
            }
            Some(phase) => self.start_broadcast(context, bucket, phase),
        }
        Ok(None)
    }

    fn start_broadcast(&mut self, context: &mut Context, bucket: &BucketInfo, phase: DeletionPhase) {
        let (layout, attempt) = (bucket.layout, bucket.deletion_attempt);
        let state = bucket.get_shard_state();
        if phase == DeletionPhase::Fencing {
            self.joined_attempt = Some(attempt);
        }
        self.has_begun |= phase != DeletionPhase::Aborting;
        self.is_aborted = phase == DeletionPhase::Aborting && self.joined_attempt.is_some();
        self.call_shards(context, layout, attempt, state, None);
    }

    fn call_shards(
        &mut self,
        context: &mut Context,
        layout: BucketLayout,
        attempt: u64,
        state: BucketState,
        last_attempt: Option<u64>,
    ) {
        let unanswered = BTreeMap::new();
        let broadcast = Broadcast {
            layout,
            attempt,
            state,
            unanswered,
            is_empty: true,
            max_version_counter: 0,
            last_attempt,
        };
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        self.broadcast.insert(broadcast).start_calls(context, &range);
    }

    /// A shard is past the requested state only after the attempt was decided. The controller then ignores
    /// the decision that this broadcast sends, so the state in a reply needs no check.
    fn handle_shard_result(&mut self, context: &mut Context, tag: u32, result: CallResult) -> Step {
        let Reply::BucketState { is_empty, version_counter, shard_end, .. } =
            result.reply.map_err(Failure::into_error)?
        else {
            return Err(build_protocol_error("BucketState"));
        };
        let broadcast = self.broadcast.as_mut().expect("shard calls belong to a broadcast");
        broadcast.is_empty &= is_empty;
        broadcast.max_version_counter = broadcast.max_version_counter.max(version_counter);
        // The shard ends earlier than expected if it has split.
        let end = broadcast.unanswered.remove(&tag).expect("a call finishes once");
        if broadcast.state == BucketState::Fenced && !broadcast.is_empty {
            // One object decides the attempt, even if another shard is unavailable.
            context.cancel_calls();
        } else {
            broadcast.start_calls(context, &PositionRange { start: shard_end, end });
            if !broadcast.unanswered.is_empty() {
                return Ok(None);
            }
        }
        let Broadcast { layout, attempt, state, is_empty, max_version_counter, last_attempt, .. } =
            *broadcast;
        let (name, bucket_id) = (self.name.clone(), layout.bucket_id);
        match (last_attempt, state) {
            (Some(_), _) if !is_empty => return Err(self.build_not_empty()),
            (Some(last_attempt), _) => {
                // Whoever begins the next attempt does so after this task has read the entry, and no copy of the
                // request can begin another.
                self.joined_attempt = Some(last_attempt + 1);
                let request = ControlRequest::BeginDeletion { name, bucket_id, last_attempt };
                context.start_call(BEGIN_TAG, CallRequest::from_control(request));
            }
            (None, BucketState::Fenced) => send_control(
                context,
                ControlRequest::DecideDeletion { name, bucket_id, attempt, is_empty, max_version_counter },
            ),
            (None, BucketState::Open | BucketState::Deleted) => {
                send_control(context, ControlRequest::FinishDeletion { name, bucket_id, attempt })
            }
        }
        Ok(None)
    }

    fn build_not_empty(&self) -> Error {
        Error::new(ErrorCode::BucketNotEmpty, format!("bucket {:?} is not empty", self.name))
    }
}

fn send_control(context: &mut Context, request: ControlRequest) {
    context.start_call(CONTROLLER_TAG, CallRequest::from_control(request));
}

/// Returns, for each shard, the smallest range that includes its part of the bucket's positions in `range`.
fn divide_among_shards(map: &ClusterMap, layout: BucketLayout, range: &PositionRange) -> Vec<PositionRange> {
    let mut parts = BTreeMap::new();
    for stripe in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(range)) {
        for shard in &map.shards[map.find_shard_index(&stripe.start)..] {
            let Some(part) = shard.range.intersect(&stripe) else { break };
            let hull = parts.entry(shard.id).or_insert_with(|| part.clone());
            hull.start = part.start.min(hull.start.clone());
            hull.end = part.end.max(hull.end.clone());
        }
    }
    parts.into_values().collect()
}
