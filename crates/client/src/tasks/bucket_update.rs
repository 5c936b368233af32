//! Changes a bucket's settings. As in a deletion, the catalog entry alone selects the next step, so clients that update
//! concurrently or resume after a crash converge.

use std::sync::Arc;

use zonemeta_protocol::{
    BucketCommand, BucketId, BucketSettings, BucketUpdate, CatalogEntry, ControlRequest, ErrorCode, Output,
};

use super::broadcast::{BucketBroadcast, FIRST_SHARD_TAG};
use super::catalog::summarize_bucket;
use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::{build_no_such_bucket, build_outcome_unknown};
use crate::routing::call::{CallRequest, CallResult};

const CONTROLLER_TAG: u32 = 0;
const BEGIN_TAG: u32 = 1;

pub(crate) struct BucketUpdateTask {
    name: String,
    update: BucketUpdate,
    /// The bucket that was current when the operation first read the catalog.
    bucket_id: Option<BucketId>,
    /// Whether the controller may have accepted `update`.
    has_begun: bool,
    broadcast: Option<(BucketBroadcast, BucketSettings)>,
}

impl BucketUpdateTask {
    pub fn new(name: String, update: BucketUpdate) -> BucketUpdateTask {
        BucketUpdateTask { name, update, bucket_id: None, has_begun: false, broadcast: None }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Event::CallFinished { tag, result } = event else {
            let request = ControlRequest::GetBucket { name: self.name.clone() };
            context.start_call(CONTROLLER_TAG, CallRequest::from_control(request));
            return Ok(None);
        };
        self.has_begun |= tag == BEGIN_TAG && (result.reply.is_ok() || result.is_ambiguous);
        let step = match tag {
            FIRST_SHARD_TAG.. => self.handle_shard_result(context, tag, result),
            _ => expect_entry(result.reply).and_then(|entry| self.handle_entry(context, entry)),
        };
        step.map_err(|error| {
            let is_unknown = self.has_begun && error.code != ErrorCode::NoSuchBucket;
            if is_unknown { build_outcome_unknown(&error, None) } else { error }
        })
    }

    fn handle_entry(&mut self, context: &mut Context, entry: CatalogEntry) -> Step {
        context.buckets.store_entry(&Arc::new(entry.clone()));
        let layout = (entry.current.as_ref().map(|bucket| bucket.layout))
            .filter(|layout| *self.bucket_id.get_or_insert(layout.bucket_id) == layout.bucket_id)
            .ok_or_else(|| build_no_such_bucket(&self.name))?;
        let settings = entry.get_settings();
        if let Some(pending) = entry.updates.pending {
            let command = BucketCommand::MergeDescriptor(pending.clone().into());
            self.broadcast = Some((BucketBroadcast::start_calls(context, layout, command), pending));
        } else if settings.apply_update(&self.name, &self.update)? == settings {
            return Ok(summarize_bucket(entry).map(Output::Bucket));
        } else {
            let request = ControlRequest::BeginBucketUpdate {
                name: entry.name,
                bucket_id: layout.bucket_id,
                last_generation: settings.generation,
                update: self.update.clone(),
            };
            context.start_call(BEGIN_TAG, CallRequest::from_control(request));
        }
        Ok(None)
    }

    fn handle_shard_result(&mut self, context: &mut Context, tag: u32, result: CallResult) -> Step {
        let (broadcast, settings) = self.broadcast.as_mut().expect("shard calls belong to a broadcast");
        if broadcast.handle_result(context, tag, result)? {
            let request = ControlRequest::FinishBucketUpdate {
                name: self.name.clone(),
                bucket_id: broadcast.layout.bucket_id,
                settings: settings.clone(),
            };
            context.start_call(CONTROLLER_TAG, CallRequest::from_control(request));
        }
        Ok(None)
    }
}
