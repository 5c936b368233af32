//! Reads a bucket's settings from the controller, or while that is unavailable from a copy of the catalog.
//!
//! Settings are published only after all shards of the bucket have them, and its name is free only after all have deleted
//! it. A copy is therefore current if any of those shards still serves the ID, and has no other settings.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{
    BucketCommand, BucketRequest, BucketSettings, CatalogEntry, ControlRequest, ErrorCode, Output, Position,
    Reply, RequestBody, ShardRequest,
};

use super::catalog::summarize_bucket;
use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::build_no_such_bucket;
use crate::options::Options;
use crate::routing::call::CallRequest;

/// The copy is used after this time, or after half of the operation's timeout.
const CONTROLLER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_STRIPE_READ_COUNT: usize = 16;

const FIRST_CONTROLLER_TAG: u32 = 0;
const LAST_CONTROLLER_TAG: u32 = 1;
const NODE_TAG: u32 = 2;
/// Plus the index in `entries`.
const STRIPE_TAG: u32 = 3;

pub(crate) struct BucketSummaryTask {
    name: String,
    /// The client's and a node's. Either may be the newer.
    entries: Vec<Arc<CatalogEntry>>,
    /// Whether a node runs 0.3.0. Then no settings have changed, and a get confirms the bucket.
    has_previous_release: bool,
}

impl BucketSummaryTask {
    pub fn new(name: String) -> BucketSummaryTask {
        BucketSummaryTask { name, entries: Vec::new(), has_previous_release: false }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let request = CallRequest::from_control(ControlRequest::GetBucket { name: self.name.clone() });
        let Event::CallFinished { tag, result } = event else {
            let timeout = CONTROLLER_TIMEOUT.min(context.get_remaining_time() / 2);
            let options = Options { timeout, ..context.progress.options };
            context.start_call_with_options(FIRST_CONTROLLER_TAG, request, options);
            return Ok(None);
        };
        let entry = match (tag, result.reply) {
            (FIRST_CONTROLLER_TAG | LAST_CONTROLLER_TAG, reply) => match expect_entry(reply) {
                Err(error) if tag == FIRST_CONTROLLER_TAG && error.code == ErrorCode::RetryLater => {
                    context.start_call(LAST_CONTROLLER_TAG, request);
                    let body = RequestBody::GetCachedBucket { name: self.name.clone() };
                    context.start_call(NODE_TAG, CallRequest::AnyNode(body));
                    if let Some(entry) = context.buckets.find_entry(&self.name).cloned() {
                        self.confirm_entry(context, entry);
                    }
                    return Ok(None);
                }
                result => result?,
            },
            (NODE_TAG, Ok(Reply::CachedBucket(Some(entry)))) => {
                self.confirm_entry(context, entry.into());
                return Ok(None);
            }
            (STRIPE_TAG.., Err(failure)) if !self.has_previous_release => {
                if failure.into_error().code == ErrorCode::InvalidArgument {
                    self.has_previous_release = true;
                    (0..self.entries.len()).for_each(|index| self.read_stripes(context, index));
                }
                return Ok(None);
            }
            (STRIPE_TAG.., Ok(reply)) => {
                let entry = &self.entries[(tag - STRIPE_TAG) as usize];
                if let Reply::BucketSettings(settings) = reply
                    && *settings != BucketSettings::default()
                    && !settings.has_same_values(&entry.get_settings())
                {
                    return Ok(None);
                }
                context.buckets.store_entry(entry);
                CatalogEntry::clone(entry)
            }
            _ => return Ok(None),
        };
        Ok(Some(Output::Bucket(summarize_bucket(entry).ok_or_else(|| build_no_such_bucket(&self.name))?)))
    }

    fn confirm_entry(&mut self, context: &mut Context, entry: Arc<CatalogEntry>) {
        if !self.entries.contains(&entry) {
            self.entries.push(entry);
            self.read_stripes(context, self.entries.len() - 1);
        }
    }

    fn read_stripes(&self, context: &mut Context, entry_index: usize) {
        let Some(layout) = self.entries[entry_index].current.as_ref().map(|bucket| bucket.layout) else {
            return;
        };
        let step = usize::from(layout.stripe_count).div_ceil(MAX_STRIPE_READ_COUNT);
        for stripe_index in (0..layout.stripe_count).step_by(step) {
            let position = Position::new(layout.get_slot(stripe_index), layout.bucket_id, b"key");
            let request = match self.has_previous_release {
                true => ShardRequest::Get { position },
                false => BucketRequest { position, layout, command: BucketCommand::GetSettings }.into(),
            };
            context.start_call(STRIPE_TAG + entry_index as u32, CallRequest::Positioned(request));
        }
    }
}
