//! Creates a bucket.

use std::sync::Arc;

use zonemeta_protocol::limits::DEFAULT_STRIPE_COUNT;
use zonemeta_protocol::{
    BucketOptions, BucketSummary, CatalogEntry, ControlRequest, Error, ErrorCode, Output,
};

use super::bucket_update::BucketUpdateTask;
use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_entry;
use crate::errors::build_outcome_unknown;
use crate::routing::call::CallRequest;

pub(crate) struct CreationTask {
    pub bucket: String,
    pub stripe_count: Option<u16>,
    pub creation_token: u64,
    pub options: BucketOptions,
    /// Sends the initial settings of the created bucket to its shards.
    pub initialization: Option<Box<BucketUpdateTask>>,
}

impl CreationTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        if let Some(task) = &mut self.initialization {
            return match task.handle_event(context, event) {
                Ok(None) => Ok(None),
                Err(error) if error.code != ErrorCode::NoSuchBucket => {
                    Err(build_outcome_unknown(&error, None))
                }
                _ => Ok(Some(Output::Done)),
            };
        }
        let Event::CallFinished { result, .. } = event else {
            let request = ControlRequest::CreateBucket {
                name: self.bucket.clone(),
                stripe_count: self.stripe_count.unwrap_or(DEFAULT_STRIPE_COUNT),
                creation_token: self.creation_token,
                options: self.options.clone(),
            };
            context.start_call(0, CallRequest::from_control(request));
            return Ok(None);
        };
        // Even after `bucket_exists`, a delayed copy can create the bucket once the name is free.
        check_creation(context, expect_entry(result.reply), self.creation_token)
            .map_err(|error| if result.is_ambiguous { build_outcome_unknown(&error, None) } else { error })?;
        if self.options.get_initial_update().is_none() {
            return Ok(Some(Output::Done));
        }
        self.initialization = Some(Box::new(BucketUpdateTask::new(self.bucket.clone(), Default::default())));
        self.handle_event(context, Event::Start)
    }
}

fn check_creation(
    context: &mut Context,
    entry: Result<CatalogEntry, Error>,
    creation_token: u64,
) -> Result<(), Error> {
    let entry = Arc::new(entry?);
    context.buckets.store_entry(&entry);
    if entry.deleted.iter().chain(&entry.current).any(|bucket| bucket.creation_token == creation_token) {
        return Ok(());
    }
    Err(Error::new(ErrorCode::BucketExists, format!("bucket {:?} already exists", entry.name)))
}

pub(super) fn summarize_bucket(entry: CatalogEntry) -> Option<BucketSummary> {
    let change_retention_s = entry.updates.published.feed.map_or(0, |feed| feed.retention_s);
    let info = entry.current?;
    Some(BucketSummary {
        name: entry.name,
        stripe_count: info.layout.stripe_count,
        stripe_depth: info.layout.stripe_depth,
        versioning: info.is_versioned,
        version_floor: info.version_base,
        created_at: info.created_at,
        change_retention_s,
        lifecycle_rules: entry.updates.published.lifecycle_rules.to_vec(),
        quota: entry.updates.published.quota,
        is_versioning_added: entry.updates.is_versioning_added,
    })
}
