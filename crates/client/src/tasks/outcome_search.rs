//! Asks many deleted buckets of a name at once whether they hold the outcome of a request ID.
//!
//! A deleted bucket executes no write and fences no ID, so the order of the calls is free. A write sends copies of
//! itself, which lack the signature of these buckets: a lookup would fence its ID in one that a recovery has reopened.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use zonemeta_protocol::{BucketInfo, ShardRequest};

use super::context::Context;
use crate::routing::call::{CallRequest, CallResult, Failure};

/// Each call has its own tag, from this one.
pub(super) const FIRST_SEARCH_TAG: u32 = 2;
/// Fewer buckets are asked in turn.
const MIN_BUCKET_COUNT: usize = 4;
const MAX_BUCKET_COUNT: usize = 512;
/// Limits the calls of all searches of one client. Beyond it, each search has one call at a time.
const MAX_SEARCH_BYTES: usize = 4 << 20;
/// The state of a call, its timer and its position.
pub(super) const CALL_OVERHEAD_BYTES: usize = 2 << 10;

pub(super) struct OutcomeSearch {
    /// Oldest first. It ends at the oldest bucket that has not answered `BucketDeleted`.
    buckets: Vec<BucketInfo>,
    is_found: bool,
    unanswered_count: usize,
    /// The part of `total_bytes` that this search holds until it is dropped.
    reserved_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl OutcomeSearch {
    /// Returns `None` if `deleted` is too short for a search, or [`MAX_SEARCH_BYTES`] admits no concurrent calls.
    pub fn start_calls(
        context: &mut Context,
        deleted: &[BucketInfo],
        build_request: impl Fn(&BucketInfo) -> ShardRequest,
    ) -> Option<Box<OutcomeSearch>> {
        if deleted.len() < MIN_BUCKET_COUNT {
            return None;
        }
        let total_bytes = Arc::clone(&context.buckets.search_bytes);
        let call_bytes = CALL_OVERHEAD_BYTES + build_request(&deleted[0]).estimate_size_bytes(0);
        let call_count = (MAX_SEARCH_BYTES - total_bytes.load(Ordering::Relaxed)) / call_bytes;
        if call_count <= 1 {
            return None;
        }
        let buckets: Vec<_> = deleted.iter().take(call_count.min(MAX_BUCKET_COUNT)).cloned().collect();
        let (unanswered_count, reserved_bytes) = (buckets.len(), buckets.len() * call_bytes);
        total_bytes.fetch_add(reserved_bytes, Ordering::Relaxed);
        for (tag, bucket) in (FIRST_SEARCH_TAG..).zip(&buckets) {
            context.start_call(tag, CallRequest::Positioned(build_request(bucket)));
        }
        Some(Box::new(OutcomeSearch {
            buckets,
            is_found: false,
            unanswered_count,
            reserved_bytes,
            total_bytes,
        }))
    }

    /// After the last result, returns a bucket and whether it may hold the outcome. No older one does.
    pub fn handle_result(&mut self, tag: u32, result: &CallResult) -> Option<(BucketInfo, bool)> {
        if !matches!(result.reply, Err(Failure::BucketDeleted)) {
            self.buckets.truncate((tag - FIRST_SEARCH_TAG) as usize + 1);
            self.is_found = true;
        }
        self.unanswered_count -= 1;
        Some((self.buckets.pop_if(|_| self.unanswered_count == 0)?, self.is_found))
    }
}

impl Drop for OutcomeSearch {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.reserved_bytes, Ordering::Relaxed);
    }
}
