//! The sans-I/O client: admits operations, and runs their tasks on the router.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use slotmap::Key;
use zonemeta_protocol::{
    CatalogEntry, ClusterMap, Error, ErrorCode, MonotonicTime, Now, Operation, Output, Reply, Response,
};

use crate::buckets::Buckets;
use crate::effects::{ConnectionId, Disconnect, Effect, OperationId, Timer};
use crate::errors::{build_outcome_unknown, build_retry_later};
use crate::keys::{LookupKey, OperationKey, Source};
use crate::operation_memory::{Charge, MemoryCounter, estimate_kept_bytes};
use crate::options::{CoreSettings, Options, RetryPolicy};
use crate::prefetch::{PrefetchingMap, prefetch_value};
use crate::routing::call::{CallResult, Failure, Owner};
use crate::routing::router::Router;
use crate::shared_reads::{SharedRead, SharedReads};
use crate::tasks::context::{Context, Progress, Wait};
use crate::tasks::event::Event;
use crate::tasks::forward::take_request_id;
use crate::tasks::replies::expect_entry;
use crate::tasks::task::Task;
use crate::validation::validate_operation;

struct RunningOperation {
    task: Task,
    progress: Progress,
    charge: Charge,
    is_read: bool,
    shared_read: Option<SharedRead>,
}

/// The client's routing, retry and listing logic, without I/O, clocks or unseeded randomness.
///
/// After each input or group of inputs, drain [`ClientCore::poll_effect`] and read
/// [`ClientCore::get_deadline`]. `now.monotonic` must not decrease between calls.
pub struct ClientCore {
    router: Router,
    buckets: Buckets,
    operations: PrefetchingMap<OperationKey, RunningOperation>,
    /// The operations that were submitted before the map was known.
    map_waiters: Vec<OperationKey>,
    shared_reads: SharedReads,
    memory: MemoryCounter,
    is_stopped: bool,
}

impl ClientCore {
    /// `seed` determines request IDs, so it must differ between clients.
    pub fn new(settings: CoreSettings, seed: u64) -> ClientCore {
        ClientCore {
            router: Router::new(&settings, seed),
            buckets: Buckets::default(),
            operations: PrefetchingMap::default(),
            map_waiters: Vec::new(),
            shared_reads: SharedReads::default(),
            memory: MemoryCounter::new(&settings),
            is_stopped: false,
        }
    }

    /// Starts `operation`. Its result, a validation error included, arrives as [`Effect::Finished`].
    pub fn submit(&mut self, now: Now, operation: Operation, options: Options) -> OperationId {
        self.start_operation(now, operation, options, false)
    }

    /// With `is_forwarded`, the output of `GetObject` may be the reply of the node.
    pub(crate) fn start_operation(
        &mut self,
        now: Now,
        operation: Operation,
        options: Options,
        is_forwarded: bool,
    ) -> OperationId {
        self.router.set_time(now);
        self.router.record_attempt_timeout(options.attempt_timeout);
        let (operation, binding) = match operation {
            Operation::Bound { binding, operation } => (*operation, Some(binding)),
            operation => (operation, None),
        };
        let validation =
            if self.is_stopped { Err(build_stop_error()) } else { validate_operation(&operation, &options) };
        let is_read = operation.is_read();
        let (charge, has_room) = self.memory.charge_operation(&operation, is_forwarded);
        let shared_read = SharedRead::from_operation(&operation).filter(|_| self.get_map().is_some());
        let mut task = Task::new(operation, &mut self.router);
        if is_forwarded && let Task::Object(task) = &mut task {
            task.keep_record_packed();
        }
        let progress = Progress::new(options, binding, now.monotonic);
        let key = self.operations.insert(RunningOperation { task, progress, charge, is_read, shared_read });
        match validation.and_then(|()| self.admit_operation(key, has_room)) {
            Err(error) => self.finish_operation(key, Err(error)),
            Ok(()) if shared_read.is_some_and(|read| !self.shared_reads.start_or_wait(read, key)) => {
                self.operations[key].progress.start_wait(&mut self.router, key, Wait::SharedRead)
            }
            Ok(()) if self.get_map().is_some() => self.deliver_event(key, Event::Start),
            Ok(()) => {
                self.operations[key].progress.start_wait(&mut self.router, key, Wait::Map);
                self.map_waiters.push(key);
            }
        }
        self.dispatch_results();
        OperationId(key.data().as_ffi())
    }

    /// Other kinds of operation continue: an interrupted `DeleteBucket`, for example, would leave its bucket fenced.
    pub(crate) fn cancel_operation(&mut self, key: OperationKey) {
        if self.operations.get(key).is_some_and(|operation| {
            (operation.is_read && operation.shared_read.is_none())
                || matches!(operation.task, Task::Forward(_) | Task::Object(_) | Task::Acknowledge(_))
        }) {
            self.finish_operation(
                key,
                Err(Error::new(ErrorCode::OutcomeUnknown, "the operation was cancelled")),
            );
            self.dispatch_results();
        }
    }

    /// Ends every operation as its timeout would, and refuses all later ones. For a process that is about to exit.
    pub fn stop_operations(&mut self, now: Now) {
        self.router.set_time(now);
        self.is_stopped = true;
        let has_map = self.get_map().is_some();
        for key in Vec::from_iter(self.operations.keys()) {
            let Some(RunningOperation { task, is_read, .. }) = self.operations.get_mut(key) else { continue };
            let error = match task {
                _ if *is_read || !has_map => build_stop_error(),
                Task::Object(task) => task.convert_interruption(build_stop_error()),
                Task::Forward(operation) => {
                    build_outcome_unknown(&build_stop_error(), take_request_id(operation))
                }
                _ => build_outcome_unknown(&build_stop_error(), None),
            };
            self.finish_operation(key, Err(error));
        }
        self.dispatch_results();
    }

    /// Reports how long an input waited for the host's processor. Such delay does not count as congestion, because
    /// rejecting operations would hardly shorten it.
    pub fn record_scheduling_delay(&mut self, delay: Duration) {
        let recent_delay = &mut self.router.core_context.scheduling_delay;
        *recent_delay = delay.max(*recent_delay - *recent_delay / 8);
    }

    pub fn handle_response(&mut self, now: Now, connection: ConnectionId, response: Response) {
        self.router.set_time(now);
        self.router.handle_response(connection, response);
        self.dispatch_results();
    }

    /// Returns the operations that `responses` are for.
    pub(crate) fn prefetch_operations(
        &self,
        responses: &[Response],
    ) -> impl IntoIterator<Item = OperationKey> + use<> {
        let keys = self.router.prefetch_calls(responses);
        let operations = keys.iter().filter_map(|&key| self.operations.get(key));
        operations.clone().for_each(prefetch_value);
        for operation in operations {
            if let Task::Object(task) = &operation.task {
                task.prefetch_fields();
            }
        }
        keys
    }

    pub fn handle_disconnect(&mut self, now: Now, connection: ConnectionId, disconnect: Disconnect) {
        self.router.set_time(now);
        self.router.handle_disconnect(connection, disconnect);
        self.dispatch_results();
    }

    /// Takes the result of [`Effect::Resolve`], in the resolver's order.
    pub fn handle_resolution(&mut self, now: Now, endpoint: &str, addresses: &[SocketAddr]) {
        self.router.set_time(now);
        self.router.handle_resolution(endpoint, addresses);
        self.dispatch_results();
    }

    pub(crate) fn find_host_name(&self, connection: ConnectionId) -> Option<&str> {
        self.router.find_host_name(connection)
    }

    /// Runs the timers that have expired at `now`, if any.
    pub fn handle_timers(&mut self, now: Now) {
        self.router.set_time(now);
        while let Some(timer) = self.router.core_context.timers.pop_expired(now.monotonic) {
            match timer {
                Timer::Call(key) => self.router.handle_call_timer(key),
                Timer::Peer(peer) => self.router.handle_peer_timer(peer),
                Timer::Window => {}
                Timer::Operation(key) => self.handle_operation_timer(key),
            }
            self.dispatch_results();
        }
    }

    /// Returns when [`ClientCore::handle_timers`] is due, never before the `now` of the latest input.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.router.core_context.timers.get_deadline().map(|deadline| deadline.max(self.router.get_time()))
    }

    /// Whether the host should keep only one unacknowledged packet per connection, as Nagle's algorithm does. That bounds
    /// the network's queue even if callers bypass the window, and drops no request.
    pub fn should_coalesce_packets(&self) -> bool {
        self.router.core_context.window.is_delay_excessive(self.router.get_time())
    }

    /// Returns the mean queueing delay to which the window reacts.
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        self.router.core_context.window.estimator.mean.queueing_delay
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.router.core_context.effects.pop_front()
    }

    pub fn get_map(&self) -> Option<&Arc<ClusterMap>> {
        self.router.get_map()
    }

    /// Merges the whole map of another client of the same cluster.
    pub fn merge_map(&mut self, now: Now, map: ClusterMap) {
        self.router.set_time(now);
        self.router.merge_page(map);
        self.dispatch_results();
    }

    /// A single operation is always admitted, whatever its size.
    fn admit_operation(&mut self, key: OperationKey, has_room: bool) -> Result<(), Error> {
        let is_full = !has_room && self.operations.len() > 1;
        let progress = &mut self.operations[key].progress;
        if !is_full || progress.options.retry == RetryPolicy::Immediate {
            return Ok(());
        }
        progress.attempts.record_unsent_attempt(false);
        Err(self.memory.build_limit_error())
    }

    /// A listing whose entries exceed the limits fails, so that the others can finish.
    fn deliver_result(&mut self, key: OperationKey, tag: u32, result: CallResult) {
        let kept_bytes = result.reply.as_ref().map_or(0, estimate_kept_bytes);
        self.deliver_event(key, Event::CallFinished { tag, result });
        if kept_bytes > 0
            && let Some(operation) = self.operations.get_mut(key)
            && operation.task.is_charged_for_replies()
            && let has_room = self.memory.charge_reply(&mut operation.charge, kept_bytes)
            && let Err(error) = self.admit_operation(key, has_room)
        {
            self.finish_operation(key, Err(error));
        }
    }

    fn deliver_event(&mut self, key: OperationKey, event: Event) {
        let Some(RunningOperation { task, progress, .. }) = self.operations.get_mut(key) else { return };
        progress.end_wait(&mut self.router);
        let mut context = Context { key, progress, router: &mut self.router, buckets: &mut self.buckets };
        if let Some(result) = task.handle_event(&mut context, event).transpose() {
            self.finish_operation(key, result);
        }
    }

    fn finish_operation(&mut self, key: OperationKey, result: Result<Output, Error>) {
        let Some(RunningOperation { mut progress, charge, shared_read, .. }) = self.operations.remove(key)
        else {
            return;
        };
        self.memory.release_charge(charge);
        progress.end_wait(&mut self.router);
        progress.cancel_calls(&mut self.router);
        if let Some(lookup) = &progress.lookup {
            self.buckets
                .leave_lookup(&mut self.router, lookup, |waiter| self.operations.contains_key(waiter));
        }
        let (served_keys, next_key) = shared_read
            .map(|read| self.shared_reads.remove_operation(read, key, result.is_ok()))
            .unwrap_or_default();
        let served = Vec::from_iter(served_keys.into_iter().map(|served_key| (served_key, result.clone())));
        // The driver mirrors `operations`, so the effects must have the order of the removals.
        let (operation, attempts) = (OperationId(key.data().as_ffi()), progress.attempts);
        self.router.core_context.effects.push_back(Effect::Finished { operation, result, attempts });
        served.into_iter().for_each(|(served_key, result)| self.finish_operation(served_key, result));
        next_key.into_iter().for_each(|next_key| self.deliver_event(next_key, Event::Start));
    }

    /// No task waits for the map or the catalog while a write of its own can still commit, so such a
    /// timeout is `retry_later`.
    fn handle_operation_timer(&mut self, key: OperationKey) {
        let progress = &mut self.operations[key].progress;
        let message = match progress.wait {
            Wait::Delay(_) => return self.deliver_event(key, Event::DelayElapsed),
            Wait::Map => format!("timed out fetching the cluster map: {}", self.router.describe_seeds()),
            Wait::SharedRead => "timed out reading the status for all callers of this client".to_owned(),
            Wait::Catalog => "timed out reading the bucket catalog".to_owned(),
        };
        // Under congestion, the shared call was most likely waiting for the window.
        progress.attempts.record_unsent_attempt(!self.router.core_context.window.is_congested());
        self.finish_operation(key, Err(build_retry_later(message, None)));
    }

    fn dispatch_results(&mut self) {
        loop {
            self.router.grant_tokens();
            self.router.dispatch_resumed_calls();
            self.router.dispatch_window_waiters();
            if self.operations.is_empty() {
                self.router.stop_retries();
            } else {
                self.router.fetch_map_if_needed(!self.map_waiters.is_empty());
            }
            let Some((owner, result)) = self.router.finished_calls.pop_front() else { return };
            match owner {
                Owner::Operation { key, tag, .. } => {
                    if let Some(operation) = self.operations.get_mut(key) {
                        operation.progress.attempts.add_counts(result.attempts);
                        self.deliver_result(key, tag, result);
                    }
                }
                Owner::BucketLookup(key) => self.handle_lookup_result(key, result),
                Owner::CatalogPrefetch => self.buckets.finish_prefetch(&mut self.router, result.reply.ok()),
                Owner::MapFetch => self.handle_map_result(result),
            }
        }
    }

    fn handle_map_result(&mut self, result: CallResult) {
        let error = self.router.finish_map_fetch(result).err();
        for key in std::mem::take(&mut self.map_waiters) {
            match &error {
                _ if !self.operations.contains_key(key) => {}
                _ if self.get_map().is_some() => self.deliver_event(key, Event::Start),
                Some(error) if error.code != ErrorCode::RetryLater => {
                    self.finish_operation(key, Err(error.clone()));
                }
                _ => self.map_waiters.push(key),
            }
        }
    }

    fn handle_lookup_result(&mut self, key: LookupKey, result: CallResult) {
        let mut lookup = self.buckets.remove_lookup(&key);
        let (source, is_new_bucket) = (key.source, self.buckets.find_entry(&key.name).is_none());
        let entry = parse_lookup_reply(source, result.reply).map(Arc::new);
        if entry.as_ref().is_err_and(|error| error.code == ErrorCode::RetryLater) {
            lookup.later_waiters.append(&mut lookup.waiters);
        }
        lookup.later_waiters.retain(|&waiter| self.operations.contains_key(waiter));
        if !lookup.later_waiters.is_empty() {
            self.buckets.start_lookup(&mut self.router, key, lookup.later_waiters);
        }
        if let Ok(entry) = &entry {
            self.buckets.store_entry(entry);
        }
        for waiter in lookup.waiters {
            match &entry {
                Ok(entry) => self.deliver_event(waiter, Event::Catalog { entry: Arc::clone(entry), source }),
                Err(error) => self.finish_operation(waiter, Err(error.clone())),
            }
        }
        if (source == Source::Node || is_new_bucket) && entry.is_ok_and(|entry| entry.current.is_some()) {
            self.buckets.record_miss(&mut self.router);
        }
    }
}

fn build_stop_error() -> Error {
    build_retry_later("this server is stopping".into(), None)
}

fn parse_lookup_reply(source: Source, reply: Result<Reply, Failure>) -> Result<CatalogEntry, Error> {
    match (source, reply) {
        (Source::Node, Ok(Reply::CachedBucket(Some(entry)))) => Ok(*entry),
        (Source::Node, reply) => reply.map(|_| CatalogEntry::default()).map_err(Failure::into_error),
        (Source::Controller, reply) => expect_entry(reply),
    }
}
