//! Lists all buckets, or one page of them.
//!
//! All buckets can exceed the size limit of a response, so that listing also runs in the client of a proxy.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BucketPage, BucketSummary, CatalogQuery, ControlRequest, ControlResponse, Error, ErrorCode,
    ListBucketPage, Operation, Output, paging,
};

use super::catalog::summarize_bucket;
use super::context::Context;
use super::event::{Event, Step};
use super::forward::forward_operation;
use super::replies::expect_control_response;
use crate::errors::build_protocol_error;
use crate::routing::call::Failure;

#[derive(Default)]
pub(crate) struct BucketListTask {
    /// `None` for all buckets.
    max_count: Option<usize>,
    start_after: String,
    buckets: Vec<BucketSummary>,
    /// Whether a proxy runs 0.3.0, which has no pages of its own.
    has_previous_release: bool,
}

impl BucketListTask {
    pub fn new_page(request: ListBucketPage) -> BucketListTask {
        BucketListTask {
            max_count: Some(request.max_buckets.unwrap_or(MAX_PAGE_ENTRIES) as usize),
            start_after: request.continuation_token.unwrap_or_default(),
            ..BucketListTask::default()
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match self.fetch_page(context, event) {
            Ok(None) => return Ok(None),
            Ok(Some(page)) => {
                if !self.add_page(page)? || self.count_page_buckets() < self.buckets.len() {
                    return Ok(Some(self.take_output()));
                }
            }
            Err(Error { code: ErrorCode::InvalidArgument, .. })
                if context.router.is_proxied() && !self.has_previous_release =>
            {
                self.has_previous_release = true
            }
            Err(error) => return Err(error),
        }
        self.fetch_page(context, Event::Start)
    }

    /// Requests the buckets after `start_after`, or returns the result that `event` has for that.
    fn fetch_page(&self, context: &mut Context, event: Event) -> Step {
        let start_after = self.start_after.clone();
        if context.router.is_proxied() {
            let mut operation = if self.has_previous_release {
                ControlRequest::ListBuckets { start_after }.into()
            } else {
                let continuation_token = Some(start_after).filter(|name| !name.is_empty());
                Operation::ListBucketPage(ListBucketPage { continuation_token, max_buckets: None })
            };
            return forward_operation(&mut operation, context, event);
        }
        if let Event::CallFinished { result, .. } = event {
            return Ok(Some(Output::Reply(Box::new(result.reply.map_err(Failure::into_error)?))));
        }
        // One more bucket shows that the page needs a token.
        let max_count =
            self.max_count.map_or(MAX_PAGE_ENTRIES, |count| (count + 1 - self.buckets.len()) as u32);
        context.start_call(0, CatalogQuery::ListBuckets { start_after, max_count }.into());
        Ok(None)
    }

    /// Returns whether more buckets may follow.
    fn add_page(&mut self, page: Output) -> Result<bool, Error> {
        let last_name = match page {
            Output::BucketPage(page) => {
                self.buckets.extend(page.buckets);
                page.next_continuation_token
            }
            Output::Reply(reply) => {
                let ControlResponse::Entries(entries) = expect_control_response(Ok(*reply))? else {
                    return Err(build_protocol_error("Entries"));
                };
                let last_name = entries.last().map(|entry| entry.name.clone());
                self.buckets.extend(entries.into_iter().filter_map(summarize_bucket));
                last_name
            }
            _ => return Err(build_protocol_error("BucketPage")),
        };
        Ok(last_name.map(|name| self.start_after = name).is_some())
    }

    /// Returns how many of `buckets` fit in the output.
    fn count_page_buckets(&self) -> usize {
        self.max_count
            .map_or(self.buckets.len(), |max_count| paging::take_page(&self.buckets, max_count).len())
    }

    fn take_output(&mut self) -> Output {
        let (page_count, mut buckets) = (self.count_page_buckets(), std::mem::take(&mut self.buckets));
        if self.max_count.is_none() {
            return Output::Buckets(buckets);
        }
        let has_more = buckets.len() > page_count;
        buckets.truncate(page_count);
        let next_continuation_token = buckets.last().filter(|_| has_more).map(|bucket| bucket.name.clone());
        Output::BucketPage(BucketPage { buckets, next_continuation_token })
    }
}
