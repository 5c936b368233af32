//! Reads a bucket's settings: from the client's entry if one shard confirms that, and otherwise with a catalog query. While
//! the controller is unavailable, any shard may confirm the client's or a node's entry.
//!
//! Settings are published only after all shards of the bucket have them, and its name is free only after all have deleted
//! it. A copy is therefore current if any of those shards still serves the ID, and has no other settings.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{
    BucketCommand, BucketLayout, BucketRequest, BucketSettings, CatalogEntry, CatalogQuery, ErrorCode,
    Output, Position, Reply, RequestBody, ShardRequest,
};

use super::catalog::summarize_bucket;
use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::{build_binding_denial, build_no_such_bucket};
use crate::options::Options;
use crate::routing::call::CallRequest;

/// The first shard and the first query each get this time, or half of what the operation has left.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_STRIPE_READ_COUNT: usize = 16;

const FIRST_QUERY_TAG: u32 = 0;
const LAST_QUERY_TAG: u32 = 1;
const NODE_TAG: u32 = 2;
/// Plus the index in `entries`.
const STRIPE_TAG: u32 = 3;

pub(crate) struct BucketSummaryTask {
    name: String,
    /// The client's and a node's. Either may be the newer.
    entries: Vec<Arc<CatalogEntry>>,
    has_queried_catalog: bool,
    /// Whether a node runs 0.3.0. Then no settings have changed, and a get confirms the bucket.
    has_previous_release: bool,
}

impl BucketSummaryTask {
    pub fn new(name: String) -> BucketSummaryTask {
        BucketSummaryTask {
            name,
            entries: Vec::new(),
            has_queried_catalog: false,
            has_previous_release: false,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Event::CallFinished { tag, result } = event else {
            self.start_first_call(context);
            return Ok(None);
        };
        let entry = match (tag, result.reply) {
            (FIRST_QUERY_TAG | LAST_QUERY_TAG, reply) => match expect_entry(reply) {
                Err(error) if tag == FIRST_QUERY_TAG && error.code == ErrorCode::RetryLater => {
                    context.start_call(LAST_QUERY_TAG, self.build_query());
                    let body = RequestBody::GetCachedBucket { name: self.name.clone() };
                    context.start_call(NODE_TAG, CallRequest::AnyNode(body));
                    (0..self.entries.len()).for_each(|index| self.read_stripes(context, index));
                    return Ok(None);
                }
                result => Arc::new(result?),
            },
            (NODE_TAG, Ok(Reply::CachedBucket(Some(entry)))) => {
                self.confirm_entry(context, entry.into());
                return Ok(None);
            }
            (STRIPE_TAG.., Ok(reply)) if is_confirmed(&self.entries[(tag - STRIPE_TAG) as usize], &reply) => {
                self.entries.swap_remove((tag - STRIPE_TAG) as usize)
            }
            (STRIPE_TAG.., _) if !self.has_queried_catalog => {
                self.start_first_query(context);
                return Ok(None);
            }
            (STRIPE_TAG.., Err(failure)) if !self.has_previous_release => {
                if failure.into_error().code == ErrorCode::InvalidArgument {
                    self.has_previous_release = true;
                    (0..self.entries.len()).for_each(|index| self.read_stripes(context, index));
                }
                return Ok(None);
            }
            _ => return Ok(None),
        };
        context.buckets.store_entry(&entry);
        if context.is_current_bucket_denied(&entry) {
            return Err(build_binding_denial(&self.name));
        }
        let summary = summarize_bucket(Arc::unwrap_or_clone(entry));
        Ok(Some(Output::Bucket(summary.ok_or_else(|| build_no_such_bucket(&self.name))?)))
    }

    fn start_first_call(&mut self, context: &mut Context) {
        self.entries.extend(context.buckets.find_entry(&self.name).cloned());
        let Some(layout) = self.entries.first().and_then(|entry| Some(entry.current.as_ref()?.layout)) else {
            return self.start_first_query(context);
        };
        let stripe_index = context.router.core_context.random.random_range(0..layout.stripe_count);
        start_short_call(context, STRIPE_TAG, self.build_stripe_read(layout, stripe_index));
    }

    fn start_first_query(&mut self, context: &mut Context) {
        self.has_queried_catalog = true;
        start_short_call(context, FIRST_QUERY_TAG, self.build_query());
    }

    fn build_query(&self) -> CallRequest {
        CatalogQuery::GetBucket { name: self.name.clone() }.into()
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
            context.start_call(STRIPE_TAG + entry_index as u32, self.build_stripe_read(layout, stripe_index));
        }
    }

    fn build_stripe_read(&self, layout: BucketLayout, stripe_index: u16) -> CallRequest {
        let position = Position::new(layout.get_slot(stripe_index), layout.bucket_id, b"key");
        CallRequest::Positioned(match self.has_previous_release {
            true => ShardRequest::Get { position },
            false => BucketRequest { position, layout, command: BucketCommand::GetSettings }.into(),
        })
    }
}

fn start_short_call(context: &mut Context, tag: u32, request: CallRequest) {
    let timeout = FIRST_CALL_TIMEOUT.min(context.get_remaining_time() / 2);
    context.start_call_with_options(tag, request, Options { timeout, ..context.progress.options });
}

/// `reply` is from a shard of the bucket of `entry`. Equal values in a later generation prove nothing: they can be pending
/// while different ones are published. A shard stores no settings for a bucket that was never updated.
fn is_confirmed(entry: &CatalogEntry, reply: &Reply) -> bool {
    let Reply::BucketSettings(settings) = reply else { return true };
    let cached = entry.get_settings();
    **settings == cached || (cached.generation == 0 && **settings == BucketSettings::default())
}
