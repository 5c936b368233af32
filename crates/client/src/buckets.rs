//! The cache of catalog entries, the coalescing of concurrent lookups, and prefetching.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::paging::is_page_full;
use zonemeta_protocol::{CatalogEntry, CatalogQuery, Reply, RequestBody};

use crate::bucket_cache::BucketCache;
use crate::keys::{CallKey, LookupKey, OperationKey, Source};
use crate::listing::repetition::RepetitionCounts;
use crate::poll_schedule::PollSchedule;
use crate::routing::call::{CallRequest, Owner};
use crate::routing::router::Router;

/// A larger catalog is not worth fetching for a client that may use little of it.
const MAX_PREFETCHED_BUCKET_COUNT: usize = 25_000;
/// A pass over the catalog starts after one miss for every this many cached buckets, and after at least two.
const CACHED_BUCKETS_PER_MISS: usize = 16;

pub(crate) struct Lookup {
    call: CallKey,
    /// The operations that the outstanding request serves.
    pub waiters: Vec<OperationKey>,
    /// The operations that arrived after the outstanding controller read was sent, and need the next one.
    pub later_waiters: Vec<OperationKey>,
}

#[derive(Default)]
pub(crate) struct Buckets {
    cache: BucketCache,
    lookups: FxHashMap<LookupKey, Lookup>,
    /// The scans of all listings of many stripes.
    pub scan_count: Arc<std::sync::atomic::AtomicUsize>,
    /// The estimated size of the calls of all outcome searches in deleted buckets.
    pub search_bytes: Arc<std::sync::atomic::AtomicUsize>,
    /// The estimated size of the filter calls of all garbage listings, beyond each listing's own allowance.
    pub filter_bytes: Arc<std::sync::atomic::AtomicUsize>,
    pub repetition_counts: RepetitionCounts,
    pub poll_schedule: PollSchedule,
    /// The lookups that found a bucket since the latest pass over the catalog ended.
    miss_count: usize,
    /// The last name of the current pass so far.
    prefetch_cursor: String,
    is_prefetching: bool,
}

impl Buckets {
    pub fn find_entry(&self, name: &str) -> Option<&Arc<CatalogEntry>> {
        self.cache.find_entry(name)
    }

    pub fn store_entry(&mut self, entry: &Arc<CatalogEntry>) {
        self.cache.store_entry(entry);
    }

    pub fn join_lookup(&mut self, router: &mut Router, key: LookupKey, operation: OperationKey) {
        match self.lookups.get_mut(&key) {
            Some(lookup) if key.source == Source::Node => lookup.waiters.push(operation),
            Some(lookup) => lookup.later_waiters.push(operation),
            None => self.start_lookup(router, key, vec![operation]),
        }
    }

    /// Requires that no lookup of `key` is outstanding.
    pub fn start_lookup(&mut self, router: &mut Router, key: LookupKey, waiters: Vec<OperationKey>) {
        let name = key.name.clone();
        let request = match key.source {
            Source::Node => CallRequest::AnyNode(RequestBody::GetCachedBucket { name }),
            Source::Controller => CatalogQuery::GetBucket { name }.into(),
        };
        let call = router.start_shared_call(request, Owner::BucketLookup(key.clone()));
        self.lookups.insert(key, Lookup { call, waiters, later_waiters: Vec::new() });
    }

    /// Call when an operation that has joined the lookup of `key` ends. A lookup without operations gives up its turn at the
    /// window.
    pub fn leave_lookup(
        &mut self,
        router: &mut Router,
        key: &LookupKey,
        is_running: impl Fn(OperationKey) -> bool,
    ) {
        let Some(lookup) = self.lookups.get(key).filter(|lookup| router.is_call_queued(lookup.call)) else {
            return;
        };
        if !lookup.waiters.iter().chain(&lookup.later_waiters).rev().any(|&waiter| is_running(waiter)) {
            router.cancel_call(self.remove_lookup(key).call);
        }
    }

    /// Call when a lookup has found a bucket. A client that uses several buckets fetches a page of the catalog with
    /// each miss, so that it does not pay a request for every bucket.
    pub fn record_miss(&mut self, router: &mut Router) {
        self.miss_count += 1;
        let is_due = !self.prefetch_cursor.is_empty()
            || self.miss_count >= 2 + self.cache.get_entry_count() / CACHED_BUCKETS_PER_MISS;
        if is_due {
            self.start_prefetch(router);
        }
    }

    /// The call bypasses the window: there is only one, and it replaces up to a page of lookups.
    fn start_prefetch(&mut self, router: &mut Router) {
        if !self.is_prefetching && self.cache.get_entry_count() < MAX_PREFETCHED_BUCKET_COUNT {
            self.is_prefetching = true;
            let body = RequestBody::ListCachedBuckets {
                start_after: self.prefetch_cursor.clone(),
                after_version: 0,
            };
            router.start_shared_call(CallRequest::AnyNode(body), Owner::CatalogPrefetch);
        }
    }

    /// Takes the reply, if any, to the call of [`Owner::CatalogPrefetch`]. The pass continues while lookups wait.
    pub fn finish_prefetch(&mut self, router: &mut Router, reply: Option<Reply>) {
        self.is_prefetching = false;
        let Some(Reply::CachedBuckets(entries)) = reply else { return };
        match entries.last().filter(|_| is_page_full(&entries, MAX_PAGE_ENTRIES as usize)) {
            Some(last) => self.prefetch_cursor.clone_from(&last.name),
            None => (self.prefetch_cursor, self.miss_count) = (String::new(), 0),
        }
        entries.into_iter().for_each(|entry| self.store_entry(&Arc::new(entry)));
        if !self.prefetch_cursor.is_empty() && !self.lookups.is_empty() {
            self.start_prefetch(router);
        }
    }

    pub fn remove_lookup(&mut self, key: &LookupKey) -> Lookup {
        self.lookups.remove(key).expect("every lookup call has a lookup")
    }
}
