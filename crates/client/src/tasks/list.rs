//! One page of a listing.

use zonemeta_protocol::{ListObjects, Output, Reply, ShardRequest};

use super::resolver::{BucketResolver, History};
use super::{Context, Event, Step, build_protocol_error};
use crate::ListingMerge;
use crate::buckets::Source;
use crate::routing::{CallRequest, Failure};

pub(crate) struct ListTask {
    request: ListObjects,
    resolver: BucketResolver,
    merge: Option<ListingMerge>,
    /// Whether a shard or the controller has confirmed that the bucket exists.
    is_bucket_confirmed: bool,
}

impl ListTask {
    pub fn new(request: ListObjects) -> ListTask {
        let resolver = BucketResolver::new(request.bucket.clone(), History::None);
        ListTask { request, resolver, merge: None, is_bucket_confirmed: false }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.merge) {
            (Event::CallFinished { tag, result }, Some(merge))
                if !matches!(result.reply, Err(Failure::BucketDeleted)) =>
            {
                let Reply::Scan(response) = result.reply.map_err(Failure::into_error)? else {
                    return Err(build_protocol_error("Scan"));
                };
                merge.handle_scan(tag as u16, response);
                self.is_bucket_confirmed = true;
            }
            (event, _) => {
                if self.merge.take().is_some() {
                    context.cancel_calls();
                }
                self.is_bucket_confirmed = matches!(event, Event::Catalog { source: Source::Controller, .. });
                let bucket = self.resolver.handle_event(context, event)?;
                self.merge =
                    bucket.map(|bucket| ListingMerge::new(bucket.layout, &self.request)).transpose()?;
            }
        }
        Ok(self.advance_merge(context))
    }

    fn advance_merge(&mut self, context: &mut Context) -> Option<Output> {
        let merge = self.merge.as_mut()?;
        while let Some((stripe_index, scan)) = merge.poll_scan() {
            let request = CallRequest::Positioned(ShardRequest::Scan(scan));
            context.start_call(stripe_index.into(), request);
        }
        let page = merge.take_page()?;
        if !self.is_bucket_confirmed {
            // The page needed no scan, and the cached bucket may have been deleted.
            self.resolver = BucketResolver::new(self.request.bucket.clone(), History::None);
            context.read_catalog(&self.request.bucket, Source::Controller);
            return None;
        }
        Some(Output::Page(page))
    }
}
