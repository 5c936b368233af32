//! One page of a listing.

use zonemeta_protocol::{Error, KeySuffix, ListObjects, Reply, ScanKind, ScanResponse, ShardRequest};

use super::context::Context;
use super::event::{Event, Step};
use super::resolver::{BucketResolver, History};
use super::scan_limit::ScanPermit;
use crate::errors::build_protocol_error;
use crate::keys::Source;
use crate::listing::ListingMerge;
use crate::listing::repetition::DirectoryLevel;
use crate::routing::call::{CallRequest, CallResult, Failure};

pub(crate) struct ListTask {
    request: ListObjects,
    kind: ScanKind,
    start_after_suffix: Option<KeySuffix>,
    resolver: BucketResolver,
    merge: Option<ListingMerge>,
    level: Option<DirectoryLevel>,
    permit: ScanPermit,
    /// Whether a shard or the controller has confirmed that the bucket exists.
    is_bucket_confirmed: bool,
}

impl ListTask {
    pub fn new(request: ListObjects, kind: ScanKind, start_after_suffix: Option<KeySuffix>) -> ListTask {
        let resolver = BucketResolver::new(request.bucket.clone(), History::None);
        ListTask {
            request,
            kind,
            start_after_suffix,
            resolver,
            merge: None,
            level: None,
            permit: ScanPermit::default(),
            is_bucket_confirmed: false,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.merge) {
            (Event::CallFinished { tag, result }, Some(merge))
                if !matches!(result.reply, Err(Failure::BucketDeleted)) =>
            {
                merge.handle_scan(tag as u16, expect_scan(result)?);
                self.is_bucket_confirmed = true;
            }
            (Event::DelayElapsed, Some(_)) => {}
            (event, _) => {
                if self.merge.take().is_some() {
                    context.cancel_calls();
                }
                self.is_bucket_confirmed = matches!(event, Event::Catalog { source: Source::Controller, .. });
                if let Some(bucket) = self.resolver.handle_event(context, event)? {
                    let mut merge = ListingMerge::with_kind(
                        bucket.layout,
                        &self.request,
                        self.kind,
                        self.start_after_suffix,
                    )?;
                    self.level = DirectoryLevel::new(bucket.layout.bucket_id, &self.request);
                    merge.expect_repetition(
                        self.level.map_or(1, |level| context.buckets.repetition_counts.get_count(level)),
                    );
                    self.merge = Some(merge);
                }
            }
        }
        self.advance_merge(context)
    }

    fn advance_merge(&mut self, context: &mut Context) -> Step {
        let Some(merge) = &mut self.merge else { return Ok(None) };
        start_scans(context, merge, &mut self.permit)?;
        let Some(output) = merge.take_output() else { return Ok(None) };
        if let Some((level, count)) = self.level.zip(merge.repetition_count) {
            context.buckets.repetition_counts.record_count(level, count);
        }
        if !self.is_bucket_confirmed {
            // The page needed no scan, and the cached bucket may have been deleted.
            self.resolver = BucketResolver::new(self.request.bucket.clone(), History::None);
            context.read_catalog(&self.request.bucket, Source::Controller);
            return Ok(None);
        }
        Ok(Some(output))
    }
}

/// The tag of each call is its stripe index.
pub(super) fn start_scans(
    context: &mut Context,
    merge: &mut ListingMerge,
    permit: &mut ScanPermit,
) -> Result<(), Error> {
    if !permit.acquire_scans(context, merge.count_unsent_scans())? {
        return Ok(());
    }
    while let Some((stripe_index, scan)) = merge.poll_scan() {
        context.start_call(stripe_index.into(), CallRequest::Positioned(ShardRequest::Scan(scan)));
    }
    Ok(())
}

pub(super) fn expect_scan(result: CallResult) -> Result<ScanResponse, Error> {
    match result.reply.map_err(Failure::into_error)? {
        Reply::Scan(response) => Ok(response),
        _ => Err(build_protocol_error("Scan")),
    }
}
