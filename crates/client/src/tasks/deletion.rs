//! Bucket deletion. Every controller reply holds the catalog entry, and the entry alone selects the next
//! step, so clients that delete concurrently or resume after a crash converge.

use std::sync::Arc;

use zonemeta_protocol::{
    BucketCommand, BucketId, BucketInfo, CatalogEntry, ControlRequest, DeletionPhase, ERA_SHIFT, Error,
    ErrorCode, Output,
};

use super::broadcast::{BucketBroadcast, FIRST_SHARD_TAG};
use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::{build_no_such_bucket, build_outcome_unknown};
use crate::routing::call::{CallRequest, CallResult};

const CONTROLLER_TAG: u32 = 0;
const BEGIN_TAG: u32 = 1;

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
    /// With the bucket as the catalog had it at the broadcast's start.
    broadcast: Option<Box<(BucketBroadcast, BucketInfo)>>,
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
            _ => self.start_broadcast(context, bucket),
        }
        Ok(None)
    }

    fn start_broadcast(&mut self, context: &mut Context, bucket: &BucketInfo) {
        let mut command = BucketCommand::ProbeEmptiness;
        if let Some(phase) = bucket.deletion_phase {
            if phase == DeletionPhase::Fencing {
                self.joined_attempt = Some(bucket.deletion_attempt);
            }
            self.has_begun |= phase != DeletionPhase::Aborting;
            self.is_aborted = phase == DeletionPhase::Aborting && self.joined_attempt.is_some();
            command = BucketCommand::MergeDescriptor(bucket.get_status().into());
        }
        let broadcast = BucketBroadcast::start_calls(context, bucket.layout, command);
        self.broadcast = Some(Box::new((broadcast, bucket.clone())));
    }

    /// A shard is past the requested state only after the attempt was decided. The controller then ignores
    /// the decision that this broadcast sends, so the state in a reply needs no check.
    fn handle_shard_result(&mut self, context: &mut Context, tag: u32, result: CallResult) -> Step {
        let (broadcast, bucket) = self.broadcast.as_deref_mut().expect("shard calls belong to a broadcast");
        let is_complete = broadcast.handle_result(context, tag, result)?;
        let BucketBroadcast { is_empty, max_version_counter, .. } = *broadcast;
        if !is_empty && matches!(bucket.deletion_phase, None | Some(DeletionPhase::Fencing)) {
            // One object decides the attempt, even if another shard is unavailable.
            context.cancel_calls();
        } else if !is_complete {
            return Ok(None);
        }
        let (name, bucket_id, attempt) =
            (self.name.clone(), bucket.layout.bucket_id, bucket.deletion_attempt);
        match bucket.deletion_phase {
            None if !is_empty => return Err(self.build_not_empty()),
            None => {
                // Whoever begins the next attempt does so after this task has read the entry, and no copy of the
                // request can begin another.
                self.joined_attempt = Some(attempt + 1);
                let request = ControlRequest::BeginDeletion { name, bucket_id, last_attempt: attempt };
                context.start_call(BEGIN_TAG, CallRequest::from_control(request));
            }
            Some(DeletionPhase::Fencing) => send_control(
                context,
                ControlRequest::DecideDeletion { name, bucket_id, attempt, is_empty, max_version_counter },
            ),
            Some(DeletionPhase::Committing | DeletionPhase::Aborting) => {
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
