//! Partitions events by bucket and key, and applies the rules that concern one event alone.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use rustc_hash::{FxBuildHasher, FxHashMap};
use zonemeta_protocol::{Condition, ErrorCode};

use crate::bucket::{BucketEvent, BucketResult};
use crate::collector::{Collector, Conflict, summarize_event};
use crate::interval::Interval;
use crate::key::{KeyCall, KeyEvent, KeyLog};
use crate::page::PageSummary;
use crate::{Call, Event, Failure, ListCall, ObjectCall, ViolationKind};

#[derive(Default)]
pub struct BucketHistory {
    /// In no particular order.
    pub keys: Vec<(String, KeyLog)>,
    pub pages: Vec<PageSummary>,
    pub events: Vec<BucketEvent>,
}

/// Key logs by bucket name, then by key.
type KeyShard = FxHashMap<String, FxHashMap<String, KeyLog>>;

/// Accepts events from several threads.
pub struct Partitioner<'a> {
    collector: &'a Collector,
    key_shards: Vec<Mutex<KeyShard>>,
    /// Without their keys.
    buckets: Mutex<BTreeMap<String, BucketHistory>>,
    /// The sorted names of each successful `list_buckets`.
    bucket_listings: Mutex<Vec<(Interval, Vec<String>)>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a checker thread panicked")
}

impl<'a> Partitioner<'a> {
    pub fn new(collector: &'a Collector, thread_count: usize) -> Partitioner<'a> {
        // Enough shards that threads rarely contend.
        let shard_count = if thread_count > 1 { 251 } else { 1 };
        Partitioner {
            collector,
            key_shards: (0..shard_count).map(|_| Mutex::default()).collect(),
            buckets: Mutex::default(),
            bucket_listings: Mutex::default(),
        }
    }

    pub fn add_event(&self, event: &Event) {
        let (start, end) = (event.invoked_at.0, event.completed_at.0);
        let interval = Interval { start, end: end.max(start) };
        if let Err((kind, message)) = validate_result(event) {
            let key = if let Call::Object { key, .. } = &event.call { key } else { "" };
            let summary = summarize_event(Interval { start, end }, describe_call(&event.call));
            self.collector.add_conflict(&event.bucket, key, Conflict::new(kind, message, [summary]));
        }
        if let Some(result) = BucketResult::from_event(event) {
            self.update_bucket(&event.bucket, |bucket| bucket.events.push(BucketEvent { interval, result }));
        }
        match &event.call {
            Call::Object { key, call } => {
                self.add_key_event(&event.bucket, key, KeyEvent { interval, call: KeyCall::Object(*call) });
            }
            Call::ListObjects(call) => self.add_page(&event.bucket, interval, call),
            Call::ListBuckets(Ok(names)) => self.add_bucket_listing(interval, names),
            _ => {}
        }
    }

    fn update_bucket(&self, name: &str, update: impl FnOnce(&mut BucketHistory)) {
        update(lock_mutex(&self.buckets).entry(name.to_owned()).or_default());
    }

    fn add_key_event(&self, bucket: &str, key: &str, event: KeyEvent) {
        let shard_index = FxBuildHasher.hash_one((bucket, key)) as usize % self.key_shards.len();
        let mut shard = lock_mutex(&self.key_shards[shard_index]);
        update_entry(&mut shard, bucket, |keys| update_entry(keys, key, |log| log.append_event(&event)));
    }

    fn add_page(&self, bucket: &str, interval: Interval, call: &ListCall) {
        let Ok(page) = &call.result else { return };
        for object in &page.objects {
            let call = KeyCall::Listed { version: object.version, summary_digest: object.summary_digest };
            self.add_key_event(bucket, &object.key, KeyEvent { interval, call });
        }
        match PageSummary::from_page(interval, call, page) {
            Ok(summary) => self.update_bucket(bucket, |bucket| bucket.pages.push(summary)),
            Err((key, conflict)) => self.collector.add_conflict(bucket, key, conflict),
        }
    }

    fn add_bucket_listing(&self, interval: Interval, names: &[String]) {
        if let Some(pair) = names.windows(2).find(|pair| pair[0] >= pair[1]) {
            let message = format!("list_buckets returned {:?} before {:?}", pair[0], pair[1]);
            let events = [summarize_event(interval, "list_buckets")];
            let conflict = Conflict::new(ViolationKind::ListingOrder, message, events);
            return self.collector.add_conflict(&pair[1], "", conflict);
        }
        lock_mutex(&self.bucket_listings).push((interval, names.to_vec()));
    }

    pub fn into_buckets(self) -> BTreeMap<String, BucketHistory> {
        let mut buckets = std::mem::take(&mut *lock_mutex(&self.buckets));
        for shard in &self.key_shards {
            for (name, keys) in std::mem::take(&mut *lock_mutex(shard)) {
                buckets.entry(name).or_default().keys.extend(keys);
            }
        }
        for (interval, names) in lock_mutex(&self.bucket_listings).iter() {
            for (name, bucket) in &mut buckets {
                let is_listed = names.binary_search(name).is_ok();
                let result = if is_listed { BucketResult::Listed } else { BucketResult::Unlisted };
                bucket.events.push(BucketEvent { interval: *interval, result });
            }
        }
        buckets
    }
}

/// Unlike `HashMap::entry`, copies `name` only to insert it.
fn update_entry<V: Default>(map: &mut FxHashMap<String, V>, name: &str, update: impl FnOnce(&mut V)) {
    match map.get_mut(name) {
        Some(value) => update(value),
        None => update(map.entry(name.to_owned()).or_default()),
    }
}

fn validate_result(event: &Event) -> Result<(), (ViolationKind, &'static str)> {
    if event.completed_at < event.invoked_at {
        return Err((ViolationKind::InvalidResult, "completed_at is before invoked_at"));
    }
    match event.get_failure() {
        Some(Failure::NoResult) => Err((ViolationKind::MissingResult, "the operation never completed")),
        Some(Failure::UnexpectedOutput) => {
            Err((ViolationKind::InvalidResult, "the output belongs to a different operation"))
        }
        Some(Failure::Error(code)) if !can_return_error(&event.call, code) => {
            Err((ViolationKind::InvalidResult, "the operation cannot return this error code"))
        }
        _ => Ok(()),
    }
}

fn can_return_error(call: &Call, code: ErrorCode) -> bool {
    let write = match call {
        Call::Object { call: ObjectCall::Write { request, .. }, .. } => Some(request),
        _ => None,
    };
    match code {
        ErrorCode::NoSuchKey => matches!(call, Call::Object { call: ObjectCall::Get { .. }, .. }),
        ErrorCode::NoSuchBucket => !matches!(call, Call::CreateBucket(_) | Call::ListBuckets(_)),
        ErrorCode::BucketExists => matches!(call, Call::CreateBucket(_)),
        ErrorCode::BucketNotEmpty => matches!(call, Call::DeleteBucket(_)),
        ErrorCode::RequestAborted | ErrorCode::RequestExpired => write.is_some(),
        ErrorCode::PreconditionFailed => write.is_some_and(|write| write.condition != Condition::None),
        _ => true,
    }
}

/// Omits the entries of a listing, which are unbounded.
fn describe_call(call: &Call) -> String {
    match call {
        Call::Object { call, .. } => call.to_string(),
        Call::ListObjects(call) => {
            format!("list_objects prefix={:?}: {:?}", call.prefix, call.result.as_ref().err())
        }
        Call::CreateBucket(result) => format!("create_bucket: {result:?}"),
        Call::DeleteBucket(result) => format!("delete_bucket: {result:?}"),
        Call::ListBuckets(result) => format!("list_buckets: {:?}", result.as_ref().err()),
    }
}
