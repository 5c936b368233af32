//! Changes a bucket's settings. As in a deletion, the catalog entry alone selects the next step, so clients that update
//! concurrently or resume after a crash converge.
//!
//! The update takes effect at most once: all copies of one `BeginBucketUpdate` begin at most one update, and the task sends
//! another only if no copy of the previous one can have done so.

use std::sync::Arc;

use zonemeta_protocol::{
    BucketCommand, BucketId, BucketSettings, BucketUpdate, CatalogEntry, ControlRequest, Error, ErrorCode,
    Output,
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
    /// The latest entry whose pending settings include `update`, whoever has begun them.
    accepted: Option<CatalogEntry>,
    broadcast: Option<(BucketBroadcast, BucketSettings)>,
}

impl BucketUpdateTask {
    pub fn new(name: String, update: BucketUpdate) -> BucketUpdateTask {
        BucketUpdateTask { name, update, bucket_id: None, has_begun: false, accepted: None, broadcast: None }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Event::CallFinished { tag, result } = event else {
            // No bucket has ID 0, so this only reads the entry. Unlike `GetBucket`, it needs the role that an update needs.
            self.start_finish_call(context, BucketId(0), BucketSettings::default());
            return Ok(None);
        };
        self.has_begun |= tag == BEGIN_TAG && result.is_ambiguous;
        let step = match tag {
            FIRST_SHARD_TAG.. => self.handle_shard_result(context, tag, result),
            _ => expect_entry(result.reply).and_then(|entry| self.handle_entry(context, entry, tag)),
        };
        step.map_err(|error| {
            let is_unknown = self.has_begun && error.code != ErrorCode::NoSuchBucket;
            if is_unknown { build_outcome_unknown(&error, None) } else { error }
        })
    }

    fn handle_entry(&mut self, context: &mut Context, entry: CatalogEntry, tag: u32) -> Step {
        context.buckets.store_entry(&Arc::new(entry.clone()));
        let layout = (entry.current.as_ref().map(|bucket| bucket.layout))
            .filter(|layout| *self.bucket_id.get_or_insert(layout.bucket_id) == layout.bucket_id)
            .ok_or_else(|| build_no_such_bucket(&self.name))?;
        let settings = entry.get_settings();
        if let Some(accepted) = self.accepted.take()
            && let Some(published) = publish_if_finished(accepted, &entry)
        {
            return Ok(summarize_bucket(published).map(Output::Bucket));
        }
        let latest = entry.updates.pending.as_ref().unwrap_or(&settings);
        let is_included =
            latest.apply_update(&self.name, &self.update).is_ok_and(|updated| updated == *latest);
        self.has_begun |= tag == BEGIN_TAG && is_included;
        if self.has_begun && !is_included {
            return Err(Error::new(
                ErrorCode::OutcomeUnknown,
                "another update or a recovery has changed the settings, and may have replaced this update",
            ));
        }
        if let Some(pending) = entry.updates.pending.clone() {
            let command = BucketCommand::MergeDescriptor(pending.clone().into());
            self.broadcast = Some((BucketBroadcast::start_calls(context, layout, command), pending));
            self.accepted = is_included.then_some(entry);
        } else if is_included {
            return Ok(summarize_bucket(entry).map(Output::Bucket));
        } else {
            settings.apply_update(&self.name, &self.update)?;
            // `last_generation` ensures that the other limit is still current.
            let quota = self.update.compute_quota(settings.quota);
            let request = ControlRequest::BeginBucketUpdate {
                name: entry.name,
                bucket_id: layout.bucket_id,
                last_generation: settings.generation,
                update: BucketUpdate { quota, quota_limit: None, ..self.update.clone() },
            };
            context.start_call(BEGIN_TAG, CallRequest::from_control(request));
        }
        Ok(None)
    }

    fn handle_shard_result(&mut self, context: &mut Context, tag: u32, result: CallResult) -> Step {
        let (broadcast, settings) = self.broadcast.as_mut().expect("shard calls belong to a broadcast");
        if broadcast.handle_result(context, tag, result)? {
            let (bucket_id, settings) = (broadcast.layout.bucket_id, settings.clone());
            self.start_finish_call(context, bucket_id, settings);
        }
        Ok(None)
    }

    fn start_finish_call(&self, context: &mut Context, bucket_id: BucketId, settings: BucketSettings) {
        let request = ControlRequest::FinishBucketUpdate { name: self.name.clone(), bucket_id, settings };
        context.start_call(CONTROLLER_TAG, CallRequest::from_control(request));
    }
}

/// Returns `accepted` with its pending settings as the published ones, if the `later` entry proves their publication.
fn publish_if_finished(mut accepted: CatalogEntry, later: &CatalogEntry) -> Option<CatalogEntry> {
    let settings = accepted.updates.pending.take()?;
    // A recovery can lose the settings, and assigns higher generations.
    if later.get_era() != accepted.get_era() || later.updates.published.generation < settings.generation {
        return None;
    }
    accepted.current.as_mut()?.is_versioned = settings.versioning;
    accepted.updates.published = settings;
    Some(accepted)
}
