//! Bounds the memory that calls take in the client while they run.
//!
//! The size of a result is unknown until it arrives, so a call reserves an upper bound. One bucket can hold only a
//! part of the budget, and its other calls wait behind it, not in front of other buckets.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;
use zonemeta_memory::{MemoryAccount, Reservation};
use zonemeta_protocol::limits::validate_bucket_name;
use zonemeta_protocol::{Error, ErrorCode, Operation, OperationMemory, Target};

use crate::Call;
use crate::failure::truncate_text;

/// The total budget, as a multiple of one bucket's.
const BUCKET_SHARE_COUNT: usize = 3;
const MIN_REFUSED_BODY_BYTES: usize = 256 << 10;
/// The start of a large body that is searched for the names of overloaded buckets.
const SEARCHED_BODY_BYTES: usize = 4 << 10;
/// Replaces [`MIN_REFUSED_BODY_BYTES`] for the bucket of a connection's latest call, if that found no memory.
const MIN_REFUSED_RETRY_BYTES: usize = 4 << 10;
/// Such a connection has a body parsed again after this many refusals, because the bucket may have memory again.
const MAX_UNPARSED_RETRY_COUNT: u8 = 64;
/// Smaller calls need no reservation. The limit on requests in progress bounds their total.
const MIN_RESERVED_BYTES: usize = 16 << 10;
/// The operation, its request to a shard, and the encoded frame.
pub(crate) const REQUEST_COPY_COUNT: usize = 3;
/// The other classes of the pool wake no call when they free memory.
const POOL_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// No bucket has this name, so no other call waits behind `list_buckets`.
const CATALOG_BUDGET_NAME: &str = "/";
/// Precedes a bucket's name for the calls on its partitions, so that no write waits behind a consumer or a scan.
const PARTITION_BUDGET_PREFIX: &str = "partition/";

pub(crate) struct CallMemory {
    max_bucket_bytes: usize,
    /// The parsed requests that wait for a reservation.
    max_waiting_bytes: usize,
    /// The parsed requests that wait or run. Unlike `running`, it counts a request above a bucket's share in full.
    parsed: MemoryAccount,
    running: MemoryAccount,
    /// Each call that waits for `running` holds a clone, and the oldest holds the lock.
    queue: Arc<tokio::sync::Mutex<()>>,
    call_finished: Notify,
    waiting: Semaphore,
    /// The calls on the partitions of all buckets leave one share to the others.
    partition_budget: Semaphore,
    /// Lets one `get_status` run outside the budgets, which the calls to unavailable shards keep full.
    status_permit: Arc<Semaphore>,
    buckets: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// The bucket of a connection's latest call that found no memory, and how many more of its bodies may be refused from
/// [`MIN_REFUSED_RETRY_BYTES`] on. Parsing each immediate retry of a batch would leave no processor time for the
/// admitted ones.
#[derive(Default)]
pub(crate) struct RetryFilter(Mutex<Option<(String, u8)>>);

impl RetryFilter {
    pub fn record_reservation(&self, body_bytes: usize, call: &Call, is_refused: bool) {
        if body_bytes >= MIN_REFUSED_RETRY_BYTES {
            let operation = is_refused.then(|| call.iter_operations().last()).flatten();
            let bucket = operation.map(|operation| truncate_text(&get_budget_name(operation)).to_string());
            *self.0.lock().unwrap() = bucket.map(|bucket| (bucket, MAX_UNPARSED_RETRY_COUNT));
        }
    }

    fn take_refusal(&self, body: &[u8]) -> bool {
        match &mut *self.0.lock().unwrap() {
            Some((bucket, count @ 1..)) if contains_string(body, bucket) => {
                *count -= 1;
                true
            }
            _ => false,
        }
    }
}

/// Whether `body` has `text` as a whole string: between quotes in JSON, or after its length in Protocol Buffers.
fn contains_string(body: &[u8], text: &str) -> bool {
    body.windows(text.len() + 2).any(|window| {
        let (before, after) = (window[0], window[text.len() + 1]);
        let is_delimited = (before, after) == (b'"', b'"') || usize::from(before) == text.len();
        is_delimited && window[1..].starts_with(text.as_bytes())
    })
}

/// Hold it while the call runs.
#[derive(Debug, Default)]
pub(crate) struct CallReservation<'a> {
    /// The bucket's share, or the permit of `get_status`.
    _permit: Option<OwnedSemaphorePermit>,
    _partition_permit: Option<SemaphorePermit<'a>>,
    _parsed: Option<Reservation<&'a MemoryAccount>>,
    running: Option<(Reservation<&'a MemoryAccount>, &'a Notify)>,
}

impl Drop for CallReservation<'_> {
    fn drop(&mut self) {
        if let Some((reservation, call_finished)) = self.running.take() {
            drop(reservation);
            call_finished.notify_one();
        }
    }
}

impl CallMemory {
    pub fn new(running: MemoryAccount, parsed: MemoryAccount) -> CallMemory {
        let max_bucket_bytes = running.get_max_bytes() / BUCKET_SHARE_COUNT;
        let max_waiting_bytes = max_bucket_bytes / 2;
        CallMemory {
            max_bucket_bytes,
            max_waiting_bytes,
            parsed,
            running,
            queue: Arc::default(),
            call_finished: Notify::new(),
            waiting: Semaphore::new(max_waiting_bytes),
            partition_budget: Semaphore::new((BUCKET_SHARE_COUNT - 1) * max_bucket_bytes),
            status_permit: Arc::new(Semaphore::new(1)),
            buckets: Mutex::default(),
        }
    }

    /// Refuses a large body before the time and the memory are spent to parse it, if its call could likely not wait.
    pub fn check_body_size(&self, body: &[u8], retries: &RetryFilter) -> Result<(), Error> {
        let is_full = self.is_request_limit_reached();
        let is_refused = body.len() >= MIN_REFUSED_RETRY_BYTES
            && (self.waiting.available_permits() < self.max_waiting_bytes / 2 || is_full)
            && ((body.len() >= MIN_REFUSED_BODY_BYTES
                && (is_full || self.names_overloaded_bucket(&body[..SEARCHED_BODY_BYTES])))
                || retries.take_refusal(body));
        if is_refused { Err(self.build_limit_error()) } else { Ok(()) }
    }

    fn is_request_limit_reached(&self) -> bool {
        self.parsed.get_available_bytes() == 0
    }

    fn has_queued_call(&self) -> bool {
        Arc::strong_count(&self.queue) > 1
    }

    /// Whether `body` names a bucket that has calls in progress, and whose next one would wait. A semaphore with a waiter
    /// has no available permit.
    fn names_overloaded_bucket(&self, body: &[u8]) -> bool {
        let total_count = if self.has_queued_call() { 0 } else { self.running.get_available_bytes() };
        self.buckets.lock().unwrap().iter().any(|(bucket, budget)| {
            budget.upgrade().is_some_and(|budget| budget.available_permits().min(total_count) == 0)
                && validate_bucket_name(bucket).is_ok()
                && contains_string(body, bucket)
        })
    }

    /// Reserves the memory of `call`, and subtracts the wait for it from `timeout`. A batch
    /// counts toward the bucket of its last operation.
    pub async fn reserve_memory(
        &self,
        call: &Call,
        timeout: &mut Duration,
    ) -> Result<CallReservation<'_>, Error> {
        let (mut request_bytes, mut size_bytes) = (0, 0);
        for operation in call.iter_operations() {
            let memory = operation.estimate_memory();
            request_bytes += size_of::<Operation>() + memory.request_bytes;
            size_bytes += OperationMemory::MAX_OVERHEAD_BYTES
                + REQUEST_COPY_COUNT * memory.request_bytes
                + memory.max_result_bytes;
        }
        if size_bytes < MIN_RESERVED_BYTES {
            return Ok(CallReservation::default());
        }
        if matches!(call.iter_operations().next(), Some(Operation::GetStatus))
            && let Ok(permit) = self.status_permit.clone().try_acquire_owned()
        {
            return Ok(CallReservation {
                _permit: Some(permit),
                _partition_permit: None,
                _parsed: None,
                running: None,
            });
        }
        // Boxed, so that the futures of small calls stay small.
        Box::pin(self.acquire_permits(call, request_bytes, size_bytes, timeout)).await
    }

    async fn acquire_permits(
        &self,
        call: &Call,
        request_bytes: usize,
        size_bytes: usize,
        timeout: &mut Duration,
    ) -> Result<CallReservation<'_>, Error> {
        let (start_time, size_bytes) = (Instant::now(), size_bytes.min(self.max_bucket_bytes));
        let [mut parsed, mut running] = [&self.parsed, &self.running].map(Reservation::new);
        parsed.set_size(request_bytes);
        let operation = call.iter_operations().last().expect("a call without operations needs no memory");
        let bucket_budget = self.get_bucket_budget(&get_budget_name(operation));
        let partition_bytes = if operation.get_partition().is_some() { size_bytes as u32 } else { 0 };
        // The calls of other buckets may keep `waiting` full.
        let is_only_call = Arc::strong_count(&bucket_budget) == 1;
        let mut permit = bucket_budget.clone().try_acquire_many_owned(size_bytes as u32).ok();
        let mut partition_permit =
            permit.as_ref().and_then(|_| self.partition_budget.try_acquire_many(partition_bytes).ok());
        if partition_permit.is_none() || self.has_queued_call() || !running.try_set_size(size_bytes) {
            // A request above `max_waiting_bytes` can wait while no other does.
            let waiting = self.waiting.try_acquire_many(request_bytes.min(self.max_waiting_bytes) as u32);
            if waiting.is_err() && (!is_only_call || self.is_request_limit_reached()) {
                return Err(self.build_limit_error());
            }
            let wait = async {
                if permit.is_none() {
                    permit = bucket_budget.acquire_many_owned(size_bytes as u32).await.ok();
                }
                if partition_permit.is_none() {
                    partition_permit = self.partition_budget.acquire_many(partition_bytes).await.ok();
                }
                let _turn = self.queue.clone().lock_owned().await;
                while !running.try_set_size(size_bytes) {
                    _ = tokio::time::timeout(POOL_POLL_INTERVAL, self.call_finished.notified()).await;
                }
            };
            // A call that starts later would likely time out after its work is done.
            tokio::time::timeout_at(start_time + *timeout / 2, wait)
                .await
                .map_err(|_| self.build_limit_error())?;
        }
        *timeout = timeout.saturating_sub(start_time.elapsed());
        Ok(CallReservation {
            _permit: permit,
            _partition_permit: partition_permit,
            _parsed: Some(parsed),
            running: Some((running, &self.call_finished)),
        })
    }

    fn get_bucket_budget(&self, bucket: &str) -> Arc<Semaphore> {
        let mut buckets = self.buckets.lock().unwrap();
        buckets.get(bucket).and_then(Weak::upgrade).unwrap_or_else(|| {
            if buckets.len() == buckets.capacity() {
                buckets.retain(|_, budget| budget.strong_count() > 0);
            }
            let budget = Arc::new(Semaphore::new(self.max_bucket_bytes));
            buckets.insert(truncate_text(bucket).to_string(), Arc::downgrade(&budget));
            budget
        })
    }

    fn build_limit_error(&self) -> Error {
        let (bucket_bytes, total_bytes) = (self.max_bucket_bytes, self.running.get_limit_bytes());
        let message =
            format!("calls in progress reached {bucket_bytes} bytes per bucket or {total_bytes} in total");
        Error::new(ErrorCode::RetryLater, message)
    }
}

fn get_budget_name(operation: &Operation) -> Cow<'_, str> {
    match operation.get_target() {
        Target::Catalog => CATALOG_BUDGET_NAME.into(),
        _ if operation.get_partition().is_some() => {
            format!("{PARTITION_BUDGET_PREFIX}{}", operation.decode_partition_bucket().unwrap_or_default())
                .into()
        }
        target => target.get_bucket().unwrap_or_default().into(),
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use zonemeta_memory::{MemoryClass, MemoryPool};
    use zonemeta_protocol::{BucketId, BucketLayout, ListGarbage, Partition, PartitionBucket, ReadChanges};

    use super::*;

    fn build_memory(max_bucket_bytes: usize) -> CallMemory {
        let [running, parsed] =
            [3 * max_bucket_bytes, max_bucket_bytes * 3 / 2].map(MemoryAccount::with_limit);
        CallMemory::new(running, parsed)
    }

    #[tokio::test(start_paused = true)]
    async fn run_one_call_in_an_exhausted_pool_and_the_next_once_another_class_frees_memory() {
        let pool = MemoryPool::new(271 << 20, 448 << 20);
        let [running, parsed] = [MemoryClass::RunningCalls, MemoryClass::ParsedCalls]
            .map(|class| pool.get_account(class).clone());
        let (memory, catalog) = (
            CallMemory::new(running, parsed),
            pool.get_account(MemoryClass::Catalog).reserve_bytes(271 << 20),
        );
        let reserve_page = async || {
            let call =
                Operation::ListGarbage(ListGarbage { bucket: "bucket".into(), ..Default::default() }).into();
            memory.reserve_memory(&call, &mut Duration::from_secs(2)).await
        };
        let _first = reserve_page().await.unwrap();
        assert_eq!(reserve_page().await.unwrap_err().code, ErrorCode::RetryLater);
        tokio::join!(biased; reserve_page(), async { drop(catalog) }).0.unwrap();
    }

    #[tokio::test]
    async fn run_one_listing_of_buckets_at_a_time() {
        let memory = build_memory(64 << 20);
        let reserve_memory = async |operation: Operation| {
            memory.reserve_memory(&operation.into(), &mut Duration::from_millis(2)).await
        };
        let first = reserve_memory(Operation::ListBuckets).await.unwrap();
        assert_eq!(reserve_memory(Operation::ListBuckets).await.unwrap_err().code, ErrorCode::RetryLater);
        assert!(reserve_memory(Operation::GetStatus).await.is_ok());
        drop(first);
        assert!(reserve_memory(Operation::ListBuckets).await.is_ok());
    }

    #[tokio::test]
    async fn run_one_status_while_other_calls_hold_all_memory() {
        let memory = build_memory(4 << 20);
        let _all_permits = memory.running.reserve_bytes(memory.running.get_available_bytes());
        let reserve_status =
            async || memory.reserve_memory(&Operation::GetStatus.into(), &mut Duration::from_millis(2)).await;
        let first = reserve_status().await.unwrap();
        assert_eq!(reserve_status().await.unwrap_err().code, ErrorCode::RetryLater);
        drop(first);
        assert!(reserve_status().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn admit_other_partitions_and_all_batches_beside_the_consumers_of_a_bucket() {
        let memory = build_memory(20 << 20);
        let reserve_page = async |name: &str| {
            let layout = BucketLayout::new(BucketId(1), 1);
            let partition = Partition::new(Some(PartitionBucket { name: name.into(), layout })).encode();
            let call =
                Operation::ReadChanges(Box::new(ReadChanges { partition, ..Default::default() })).into();
            memory.reserve_memory(&call, &mut Duration::from_secs(1)).await
        };
        let mut reservations = Vec::new();
        for (bucket, is_admitted) in
            [("first", true), ("first", false), ("second", true), ("third", true), ("fourth", false)]
        {
            reservations.push(reserve_page(bucket).await);
            assert_eq!(reservations.last().unwrap().is_ok(), is_admitted, "bucket={bucket}");
        }
        let get = Operation::GetObject { bucket: "first".into(), key: "key".into() };
        memory.reserve_memory(&Call::Batch(vec![Ok(get); 1000]), &mut Duration::from_secs(1)).await.unwrap();
    }

    /// Returns the bucket's field in JSON and in Protocol Buffers, each padded to the size of a batch.
    fn build_bodies(bucket: &str) -> [Vec<u8>; 2] {
        let fields =
            [format!(r#"{{"bucket":"{bucket}""#), format!("\n{}{bucket}", bucket.len() as u8 as char)];
        fields.map(|field| [field.as_bytes(), &[b' '; 45 << 10]].concat())
    }

    fn build_retry_filter(refused_bucket: &str) -> RetryFilter {
        let call = Operation::GetObject { bucket: refused_bucket.into(), key: "key".into() }.into();
        let retries = RetryFilter::default();
        retries.record_reservation(45 << 10, &call, true);
        retries
    }

    #[test]
    fn refuse_retried_batches_unparsed_while_calls_wait() {
        for body in build_bodies("flooded") {
            let (memory, retries) = (build_memory(64 << 20), build_retry_filter("flooded"));
            assert!(memory.check_body_size(&body, &retries).is_ok());

            let _waiting = memory.waiting.try_acquire_many(memory.max_waiting_bytes as u32).unwrap();
            assert!(memory.check_body_size(&body, &RetryFilter::default()).is_ok());
            assert!(memory.check_body_size(&body[..100], &retries).is_ok());
            for _ in 0..MAX_UNPARSED_RETRY_COUNT {
                assert_eq!(memory.check_body_size(&body, &retries).unwrap_err().code, ErrorCode::RetryLater);
            }
            assert!(memory.check_body_size(&body, &retries).is_ok());
        }
    }

    #[test]
    fn parse_bodies_of_other_buckets_on_a_connection_with_retries() {
        let (memory, retries) = (build_memory(64 << 20), build_retry_filter("flooded"));
        let _waiting = memory.waiting.try_acquire_many(memory.max_waiting_bytes as u32).unwrap();
        for body in ["other", "flooded-2", "not-flooded"].into_iter().flat_map(build_bodies) {
            assert!(memory.check_body_size(&body, &retries).is_ok());
        }
    }

    #[tokio::test]
    async fn admit_large_body_of_idle_bucket_while_other_buckets_fill_the_queue() {
        for flooded_count in [1, 3, 5] {
            let memory = build_memory(8 << 20);
            let reserve_memory = async |bucket: String| {
                let garbage_ids = vec!["0".repeat(100); 1000];
                let call = Operation::AcknowledgeGarbage { bucket, garbage_ids }.into();
                memory.reserve_memory(&call, &mut Duration::from_secs(600)).await
            };
            // Without `unconstrained`, tokio would make a call yield before it has joined a queue.
            let start_call = |bucket| Box::pin(tokio::task::unconstrained(reserve_memory(bucket)));
            let (mut reservations, mut waiters) = (Vec::new(), Vec::new());
            for index in 0..100 {
                let mut call = start_call(format!("flooded-{}", index % flooded_count));
                match call.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Ready(result) => reservations.push(result),
                    Poll::Pending => waiters.push(call),
                }
            }
            assert!(reservations.last().unwrap().is_err(), "the queue is not full");
            for (bucket, is_parsed) in [("flooded-0", false), ("other", true)] {
                for mut body in build_bodies(bucket) {
                    body.resize(MIN_REFUSED_BODY_BYTES, b' ');
                    let result = memory.check_body_size(&body, &RetryFilter::default());
                    assert_eq!(result.is_ok(), is_parsed, "bucket={bucket}, flooded_count={flooded_count}");
                }
            }
            let release_memory = async { drop((waiters, reservations)) };
            tokio::join!(biased; reserve_memory("other".into()), release_memory).0.unwrap();
        }
    }

    #[tokio::test]
    async fn admit_other_buckets_while_one_has_exhausted_its_share() {
        const MAX_BUCKET_BYTES: usize = 64 << 20;
        const CONTENT_PAGE_BYTES: usize = 10 << 20;
        let memory = build_memory(MAX_BUCKET_BYTES);
        let reserve_page = async |bucket: &str| {
            let call =
                Operation::ListGarbage(ListGarbage { bucket: bucket.into(), ..Default::default() }).into();
            memory.reserve_memory(&call, &mut Duration::from_millis(2)).await
        };
        let mut permits = Vec::new();
        for _ in 0..MAX_BUCKET_BYTES / CONTENT_PAGE_BYTES {
            permits.push(reserve_page("flooded").await.unwrap());
        }
        assert_eq!(reserve_page("flooded").await.unwrap_err().code, ErrorCode::RetryLater);
        assert!(reserve_page("other").await.is_ok());
        permits.pop();
        assert!(reserve_page("flooded").await.is_ok());
    }
}
