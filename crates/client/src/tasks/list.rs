//! One page of a listing.

use zonemeta_protocol::{KeySuffix, ListObjects, ScanKind};

use super::context::Context;
use super::event::{Event, Step};
use super::resolver::{BucketResolver, History};
use super::scan_sender::ScanSender;
use crate::keys::Source;
use crate::listing::ListingMerge;
use crate::listing::repetition::DirectoryLevel;
use crate::routing::call::Failure;

pub(crate) struct ListTask {
    request: ListObjects,
    kind: ScanKind,
    start_after_suffix: Option<KeySuffix>,
    resolver: BucketResolver,
    merge: Option<ListingMerge>,
    level: Option<DirectoryLevel>,
    scans: ScanSender,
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
            scans: ScanSender::default(),
            is_bucket_confirmed: false,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.merge) {
            (Event::CallFinished { tag, result }, Some(merge))
                if !matches!(result.reply, Err(Failure::BucketDeleted)) =>
            {
                self.is_bucket_confirmed |= result.reply.is_ok();
                self.scans.handle_result(merge, tag, result)?;
            }
            (Event::DelayElapsed, Some(_)) => {}
            (event, _) => {
                if self.merge.take().is_some() {
                    context.cancel_calls();
                    self.scans = ScanSender::default();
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
        self.scans.start_scans(context, merge)?;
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
