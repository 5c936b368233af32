//! The cache of catalog entries, and the coalescing of concurrent lookups.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{CatalogEntry, ControlRequest, RequestBody};

use crate::Options;
use crate::client_core::OperationKey;
use crate::routing::{CallRequest, Owner, Router};

const MAX_CACHED_BUCKET_COUNT: usize = 100_000;
/// Long enough for one failover. The controller is asked next.
const NODE_LOOKUP_OPTIONS: Options = Options::with_single_attempt(Duration::from_millis(400));
/// A shared request is restarted while operations wait for it. The short timeout resets its backoff.
pub(crate) const SHARED_CALL_OPTIONS: Options = Options::with_timeout(Duration::from_secs(1));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// Any node's copy of the catalog, which may be stale.
    Node,
    /// A linearizable read that starts after it is requested.
    Controller,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LookupKey {
    pub name: String,
    pub source: Source,
}

#[derive(Default)]
pub(crate) struct Lookup {
    /// The operations that the outstanding request serves.
    pub waiters: Vec<OperationKey>,
    /// The operations that arrived after the outstanding controller read was sent, and need the next one.
    pub later_waiters: Vec<OperationKey>,
}

#[derive(Default)]
pub(crate) struct Buckets {
    /// Only entries with a current bucket. A stale one is safe: its shards answer `BucketDeleted`.
    entries: FxHashMap<String, Arc<CatalogEntry>>,
    lookups: FxHashMap<LookupKey, Lookup>,
}

impl Buckets {
    pub fn find_entry(&self, name: &str) -> Option<&Arc<CatalogEntry>> {
        self.entries.get(name)
    }

    pub fn store_entry(&mut self, entry: &Arc<CatalogEntry>) {
        // Version 0 stands for a name whose entry was purged, and has no order.
        if entry.version > 0
            && self.find_entry(&entry.name).is_some_and(|cached| cached.version > entry.version)
        {
            return;
        }
        if entry.current.is_none() {
            self.entries.remove(&entry.name);
            return;
        }
        if self.entries.len() >= MAX_CACHED_BUCKET_COUNT {
            self.entries.clear();
        }
        self.entries.insert(entry.name.clone(), Arc::clone(entry));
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
        let (request, options) = match key.source {
            Source::Node => {
                (CallRequest::AnyNode(RequestBody::GetCachedBucket { name }), NODE_LOOKUP_OPTIONS)
            }
            Source::Controller => {
                (CallRequest::from_control(ControlRequest::GetBucket { name }), SHARED_CALL_OPTIONS)
            }
        };
        router.start_call(request, options, Owner::BucketLookup(key.clone()));
        self.lookups.insert(key, Lookup { waiters, later_waiters: Vec::new() });
    }

    pub fn remove_lookup(&mut self, key: &LookupKey) -> Lookup {
        self.lookups.remove(key).expect("every lookup call has a lookup")
    }
}
