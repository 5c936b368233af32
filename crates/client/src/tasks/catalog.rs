//! Operations that only the controller serves.

use std::sync::Arc;

use zonemeta_protocol::limits::DEFAULT_STRIPE_COUNT;
use zonemeta_protocol::{
    BucketOptions, BucketSummary, CatalogEntry, ControlRequest, ControlResponse, Error, ErrorCode, Output,
    Reply,
};

use super::context::Context;
use super::event::{Event, Step};
use super::forward::forward_operation;
use super::replies::{expect_control_response, expect_entry};
use crate::errors::{build_outcome_unknown, build_protocol_error};
use crate::routing::call::{CallRequest, CallResult};

pub(crate) enum CatalogTask {
    CreateBucket {
        bucket: String,
        stripe_count: Option<u16>,
        creation_token: u64,
        options: BucketOptions,
    },
    /// Holds the buckets of the pages so far. Only this task also runs in the client of a proxy.
    ListBuckets(Vec<BucketSummary>),
}

impl CatalogTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        if let Event::CallFinished { result, .. } = event
            && let Some(output) = self.handle_result(context, result)?
        {
            return Ok(Some(output));
        }
        if context.router.is_proxied() {
            return forward_operation(&mut self.build_request().into(), context, Event::Start);
        }
        context.start_call(0, CallRequest::from_control(self.build_request()));
        Ok(None)
    }

    fn build_request(&self) -> ControlRequest {
        match self {
            CatalogTask::CreateBucket { bucket, stripe_count, creation_token, options } => {
                ControlRequest::CreateBucket {
                    name: bucket.clone(),
                    stripe_count: stripe_count.unwrap_or(DEFAULT_STRIPE_COUNT),
                    creation_token: *creation_token,
                    options: *options,
                }
            }
            CatalogTask::ListBuckets(buckets) => ControlRequest::ListBuckets {
                start_after: buckets.last().map(|bucket| bucket.name.clone()).unwrap_or_default(),
            },
        }
    }

    fn handle_result(&mut self, context: &mut Context, result: CallResult) -> Step {
        let output = match self {
            CatalogTask::CreateBucket { creation_token, .. } => {
                // Even after `bucket_exists`, a delayed copy can create the bucket once the name is free.
                check_creation(context, expect_entry(result.reply), *creation_token).map_err(|error| {
                    if result.is_ambiguous { build_outcome_unknown(&error, None) } else { error }
                })?;
                Output::Done
            }
            CatalogTask::ListBuckets(buckets) => {
                let previous_count = buckets.len();
                buckets.extend(expect_entries(result)?.into_iter().filter_map(summarize_bucket));
                if buckets.len() > previous_count {
                    return Ok(None);
                }
                Output::Buckets(std::mem::take(buckets))
            }
        };
        Ok(Some(output))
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

/// Accepts the answer of the controller or of a proxy.
fn expect_entries(result: CallResult) -> Result<Vec<CatalogEntry>, Error> {
    let reply = match result.reply {
        Ok(Reply::Executed(answer)) => match (*answer)? {
            Output::Reply(reply) => Ok(*reply),
            _ => return Err(build_protocol_error("Reply")),
        },
        reply => reply,
    };
    match expect_control_response(reply)? {
        ControlResponse::Entries(entries) => Ok(entries),
        _ => Err(build_protocol_error("Entries")),
    }
}

pub(super) fn summarize_bucket(entry: CatalogEntry) -> Option<BucketSummary> {
    let info = entry.current?;
    Some(BucketSummary {
        name: entry.name,
        stripe_count: info.layout.stripe_count,
        stripe_depth: info.layout.stripe_depth,
        versioning: info.is_versioned,
        version_floor: info.version_base,
        created_at: info.created_at,
    })
}
