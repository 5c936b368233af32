//! What a task can do: start calls, read the catalog and wait.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use zonemeta_protocol::{BucketBinding, BucketId, CatalogEntry, ClusterMap, MonotonicTime};

use crate::buckets::Buckets;
use crate::effects::Timer;
use crate::keys::{CallKey, LookupKey, OperationKey, Source};
use crate::options::{AttemptCounts, Options};
use crate::routing::call::{CallRequest, Owner};
use crate::routing::router::Router;
use crate::timer_wheel::TimerKey;

/// What an operation without an outstanding call waits for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Wait {
    Map,
    Catalog,
    SharedRead,
    Delay(Duration),
}

/// The state that all kinds of operations have. Calls enforce the deadline, so only a wait needs a timer.
pub(crate) struct Progress {
    pub options: Options,
    binding: Option<Arc<BucketBinding>>,
    pub attempts: AttemptCounts,
    /// The latest wait.
    pub wait: Wait,
    deadline: MonotonicTime,
    /// The start of the first wait since the latest call.
    waiting_since: Option<MonotonicTime>,
    timer: TimerKey,
    /// May include finished calls.
    calls: SmallVec<[CallKey; 2]>,
    /// The latest lookup that the operation has joined.
    pub lookup: Option<Box<LookupKey>>,
}

impl Progress {
    pub fn new(options: Options, binding: Option<Arc<BucketBinding>>, now: MonotonicTime) -> Progress {
        Progress {
            options,
            binding,
            attempts: AttemptCounts::default(),
            wait: Wait::Map,
            deadline: now + options.timeout,
            waiting_since: None,
            timer: TimerKey::default(),
            calls: SmallVec::new(),
            lookup: None,
        }
    }

    /// Consecutive waits for shared requests last as long as the attempts of one request could.
    pub fn start_wait(&mut self, router: &mut Router, key: OperationKey, wait: Wait) {
        let now = router.get_time();
        let deadline = self.deadline.min(match wait {
            Wait::Delay(duration) => now + duration,
            Wait::Map | Wait::Catalog | Wait::SharedRead => {
                *self.waiting_since.get_or_insert(now) + self.options.get_request_timeout()
            }
        });
        self.wait = wait;
        self.timer = router.core_context.timers.insert_timer(deadline, Timer::Operation(key));
    }

    pub fn end_wait(&mut self, router: &mut Router) {
        router.core_context.timers.remove_timer(self.timer);
    }

    pub fn cancel_calls(&mut self, router: &mut Router) {
        self.calls.drain(..).for_each(|call| router.cancel_call(call));
    }
}

pub(crate) struct Context<'a> {
    pub key: OperationKey,
    pub progress: &'a mut Progress,
    pub router: &'a mut Router,
    pub buckets: &'a mut Buckets,
}

impl Context<'_> {
    pub fn get_map(&self) -> Arc<ClusterMap> {
        Arc::clone(self.router.get_map().expect("tasks start after the map is known"))
    }

    /// Whether the caller may use this bucket of `entry`. See [`zonemeta_protocol::Operation::Bound`].
    #[inline]
    pub fn may_access_bucket(&self, entry: &CatalogEntry, bucket_id: BucketId) -> bool {
        self.progress.binding.as_ref().is_none_or(|binding| binding.contains_id(entry, bucket_id))
    }

    /// Whether the caller could use a bucket that has left `entry`.
    pub fn may_access_purged_bucket(&self, entry: &CatalogEntry) -> bool {
        let is_purged = |&bucket_id: &BucketId| entry.iter_bucket_ids().all(|id| id != bucket_id);
        self.progress.binding.as_ref().is_none_or(|binding| binding.bucket_ids.iter().any(is_purged))
    }

    /// Whether `entry` has a current bucket that the caller may not use.
    pub fn is_current_bucket_denied(&self, entry: &CatalogEntry) -> bool {
        entry.current.as_ref().is_some_and(|bucket| !self.may_access_bucket(entry, bucket.layout.bucket_id))
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.progress.deadline - self.router.get_time()
    }

    /// The result arrives as [`super::event::Event::CallFinished`] with `tag`.
    pub fn start_call(&mut self, tag: u32, request: CallRequest) {
        self.start_call_with_options(tag, request, self.progress.options);
    }

    pub fn start_call_with_options(&mut self, tag: u32, request: CallRequest, mut options: Options) {
        options.timeout = options.timeout.min(self.get_remaining_time());
        let owner = Owner::Operation { key: self.key, tag, is_first_call: self.progress.calls.is_empty() };
        let call = self.router.start_call(request, options, owner);
        self.progress.calls.push(call);
        self.progress.waiting_since = None;
    }

    /// Like [`Context::start_call`], but a node's rejection for overload returns the request to the task.
    pub fn start_returned_call(&mut self, tag: u32, request: CallRequest) {
        self.start_call(tag, request);
        self.router.return_rejected_request(*self.progress.calls.last().expect("a call has started"));
    }

    /// Makes the latest call fail instead of sending a copy after one that may be executed.
    pub fn forbid_repetition(&mut self) {
        self.router.forbid_repetition(*self.progress.calls.last().expect("a call has started"));
    }

    pub fn cancel_calls(&mut self) {
        self.progress.cancel_calls(self.router);
        let own_key = self.key;
        self.router
            .finished_calls
            .retain(|(owner, _)| !matches!(owner, Owner::Operation { key, .. } if *key == own_key));
    }

    /// The entry arrives as [`super::event::Event::Catalog`]; on failure the operation ends with that error.
    /// Requires that the task has no outstanding call, and no write that can still commit.
    pub fn read_catalog(&mut self, name: &str, source: Source) {
        self.progress.start_wait(self.router, self.key, Wait::Catalog);
        let key = LookupKey { name: name.to_owned(), source };
        self.progress.lookup = Some(Box::new(key.clone()));
        self.buckets.join_lookup(self.router, key, self.key);
    }

    /// [`super::event::Event::DelayElapsed`] arrives after `delay`, or at the operation's deadline.
    pub fn start_delay(&mut self, delay: Duration) {
        self.progress.start_wait(self.router, self.key, Wait::Delay(delay));
    }
}
