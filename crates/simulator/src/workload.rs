//! Open-loop application traffic on few keys, and its history.

mod object_model;
mod usage;

use std::collections::BTreeSet;
use std::time::Duration;

use zonemeta_checker::{Event as HistoryEvent, RecordedCall};
use zonemeta_client::{Options, RetryPolicy};
use zonemeta_protocol::{
    BucketId, BucketOptions, Condition, DeleteObject, Error, ListObjects, Location, MonotonicTime,
    ObjectContent, Operation, Output, PutObject, RequestId, build_uuid,
};

pub use self::object_model::ModelWorkload;
pub use self::usage::QuotaWorkload;
use crate::clients::Caller;
use crate::time::{MILLISECOND, Nanos, ORIGIN_WALL_MS};
use crate::world::{Event, World};

/// Never deleted.
pub const STABLE_BUCKET: &str = "stable";
/// Has one key, so that it is often empty, and is deleted and recreated.
pub const TRANSIENT_BUCKET: &str = "transient";
pub const KEYS: [&str; 12] = ["a", "a/1", "b/1", "a/2", "c", "a/2/x", "b/2", "é", "a0", "b//", "d/1", "d/2"];
const MAX_OUTSTANDING_COUNT: usize = 48;
/// Conditions, replays and lookups refer to this many of the latest writes.
const RECENT_COUNT: usize = 12;

pub struct Submission {
    operation: Operation,
    invoked_at: Nanos,
    /// Set for a read of the change feed that no history records.
    consumer_index: Option<usize>,
}

#[derive(Default)]
pub struct Workload {
    pub history: Vec<HistoryEvent>,
    /// The indexes of the application clients.
    pub clients: Vec<usize>,
    pub outstanding_count: usize,
    pub has_stable_bucket: bool,
    /// The slot and bucket of each write that has reached a node.
    pub stripes: BTreeSet<(u16, BucketId)>,
    /// If set, collects the results of operations.
    pub results: Option<Vec<(Operation, Result<Output, Error>)>>,
    /// The request IDs of writes whose outcome is unknown.
    pub unresolved_ids: Vec<RequestId>,
    pub quota: QuotaWorkload,
    /// Writes with known request IDs: finished, in progress or not yet submitted.
    writes: Vec<Operation>,
    versions: Vec<(RequestId, u64)>,
    next_pages: Vec<ListObjects>,
    put_count: u64,
}

fn get_request_id(write: &mut Operation) -> &mut Option<RequestId> {
    match write {
        Operation::PutObject(put) => &mut put.request_id,
        Operation::DeleteObject(delete) => &mut delete.request_id,
        _ => unreachable!("{write:?} is not a write"),
    }
}

fn get_recent<T>(items: &[T]) -> &[T] {
    &items[items.len().saturating_sub(RECENT_COUNT)..]
}

impl World {
    pub fn submit_random_operations(&mut self) {
        if self.get_time() >= self.faults_end_time {
            return;
        }
        let burst_count = if self.random.draw_bool(0.1) { self.random.draw_uniform(2..=8) } else { 1 };
        for _ in 0..burst_count {
            if self.workload.outstanding_count < MAX_OUTSTANDING_COUNT {
                let (operation, options) = (self.generate_operation(), self.generate_options());
                self.submit_application_operation(operation, options);
            }
            if self.model.is_enabled() && self.workload.outstanding_count < MAX_OUTSTANDING_COUNT {
                let (wall_ms, options) = (self.get_wall_ms(), self.generate_options());
                let operation = self.model.generate_operation(&mut self.random, wall_ms);
                self.submit_application_operation(operation, options);
            }
        }
        if self.workload.outstanding_count < MAX_OUTSTANDING_COUNT
            && let Some(operation) = self.workload.quota.generate_operation(&mut self.random)
        {
            let options = self.generate_options();
            self.submit_application_operation(operation, options);
        }
        if let Some(operation) = self.model.continue_pass(&mut self.random) {
            let options = self.generate_options();
            self.submit_application_operation(operation, options);
        }
        self.poll_change_feeds();
        self.poll_backup();
        let delay = self.random.draw_uniform(0..=2 * self.scenario.operation_interval);
        self.queue.schedule_after(delay, Event::SubmitOperations);
    }

    pub fn submit_application_operation(&mut self, operation: Operation, options: Options) {
        let client = self.random.choose_item(&self.workload.clients);
        tracing::debug!("client {client} submits {operation:?}");
        self.workload.outstanding_count += 1;
        let submission =
            Submission { operation: operation.clone(), invoked_at: self.get_time(), consumer_index: None };
        self.submit_operation(client, operation, options, Caller::Application(Box::new(submission)));
    }

    pub fn record_result(&mut self, submission: Submission, result: Result<Output, Error>) {
        let Submission { operation, invoked_at, consumer_index } = submission;
        if let Some(index) = consumer_index {
            return self.record_change_page(index, result);
        }
        tracing::debug!("{operation:?} from {invoked_at} ns returns {result:?}");
        self.activity.add_count(result.as_ref().map_or_else(|error| error.code.as_str(), |_| "succeeded"), 1);
        let (invoked_at, completed_at) = (MonotonicTime(invoked_at), MonotonicTime(self.get_time()));
        let workload = &mut self.workload;
        workload.outstanding_count -= 1;
        if let Some(results) = &mut workload.results {
            results.push((operation.clone(), result.clone()));
        }
        let call = self.model.record_call(RecordedCall { operation, result, invoked_at, completed_at });
        if let Some(RecordedCall { operation, result, .. }) =
            call.and_then(|call| workload.quota.record_call(call))
        {
            workload.history.extend(HistoryEvent::from_operation(
                &operation,
                &result,
                invoked_at,
                completed_at,
            ));
            workload.learn_from_result(&operation, &result);
        }
    }

    fn get_wall_ms(&self) -> u64 {
        ORIGIN_WALL_MS + self.get_time() / MILLISECOND
    }

    fn generate_options(&mut self) -> Options {
        Options {
            timeout: Duration::from_millis(self.random.choose_item(&[20, 300, 1_000, 3_000])),
            attempt_timeout: Duration::from_millis(self.random.choose_item(&[50, 400, 1_000])),
            max_attempts: self.random.choose_item(&[1, 4, 100]),
            retry: if self.random.draw_bool(0.1) { RetryPolicy::Immediate } else { RetryPolicy::Backoff },
        }
    }

    fn generate_operation(&mut self) -> Operation {
        if !self.workload.has_stable_bucket {
            return self.generate_bucket_creation(STABLE_BUCKET);
        }
        let is_transient = self.random.draw_bool(self.scenario.transient_bucket_probability);
        let (bucket, key) = match is_transient {
            true => (TRANSIENT_BUCKET, KEYS[0]),
            false => (STABLE_BUCKET, self.random.choose_item(&KEYS[..self.scenario.key_count])),
        };
        match self.random.draw_index(100) {
            0..15 if is_transient => self.generate_bucket_creation(bucket),
            15..28 if is_transient => Operation::DeleteBucket { bucket: bucket.into() },
            28..32 if is_transient => Operation::ListBuckets,
            0..40 => Operation::GetObject { bucket: bucket.into(), key: key.into() },
            40..47 => Operation::ListObjects(self.generate_listing(bucket)),
            47..54 if !self.workload.writes.is_empty() => self.choose_recent_write(),
            54..61 if !self.workload.writes.is_empty() => {
                let request_id = get_request_id(&mut self.choose_recent_write()).take();
                Operation::GetOutcome { request_id: request_id.expect("a remembered write has an ID") }
            }
            _ => self.generate_write(bucket, key, if is_transient { 0.6 } else { 0.25 }),
        }
    }

    pub fn generate_bucket_creation(&mut self, bucket: &str) -> Operation {
        Operation::CreateBucket {
            bucket: bucket.into(),
            stripe_count: Some(self.random.choose_item(&[1, 2, 5, 16])),
            options: BucketOptions { version_floor: self.draw_version_floor(), ..Default::default() },
        }
    }

    /// Sometimes chooses an old write, whose request ID may have expired.
    fn choose_recent_write(&mut self) -> Operation {
        let writes = &self.workload.writes;
        let candidates = if self.random.draw_bool(0.2) { writes } else { get_recent(writes) };
        self.random.choose_item(candidates)
    }

    fn generate_write(&mut self, bucket: &str, key: &str, delete_probability: f64) -> Operation {
        let condition = self.generate_condition(bucket, key);
        let mut write = if self.random.draw_bool(delete_probability) {
            let condition = if condition == Condition::IfAbsent { Condition::None } else { condition };
            Operation::DeleteObject(DeleteObject {
                bucket: bucket.into(),
                key: key.into(),
                condition,
                request_id: None,
            })
        } else {
            self.generate_put(bucket, key, condition)
        };
        if self.random.draw_bool(0.5) {
            return write;
        }
        let random_bytes = std::array::from_fn(|_| self.random.draw_seed() as u8);
        let uuid = build_uuid(self.get_wall_ms(), random_bytes);
        let request_id = RequestId { uuid, bucket: bucket.into(), key: key.into() };
        *get_request_id(&mut write) = Some(request_id.clone());
        self.workload.writes.push(write.clone());
        // The lookup fences the ID, and a later replay is then the write's first copy.
        if self.random.draw_bool(0.1) { Operation::GetOutcome { request_id } } else { write }
    }

    /// Each put has a distinct size, which identifies it to the checker.
    pub fn generate_put(&mut self, bucket: &str, key: &str, condition: Condition) -> Operation {
        self.workload.put_count += 1;
        let size = self.workload.put_count;
        let location = Location { volume_id: size, ..Location::default() };
        let mut content = ObjectContent { size, locations: vec![location], ..ObjectContent::default() };
        if self.random.draw_bool(0.02) {
            content.metadata.insert("padding".into(), "x".repeat(self.random.draw_index(6_000)));
        }
        // One such record can exceed `checkpoint_bytes`, and its deletion logs its locations again.
        if self.random.draw_bool(0.005) {
            let size_bytes = self.random.draw_log_uniform(4 << 10..=128 << 10);
            content.locations.extend(self.generate_large_locations(size_bytes as usize));
        }
        Operation::PutObject(PutObject {
            bucket: bucket.into(),
            key: key.into(),
            content,
            condition,
            request_id: None,
        })
    }

    fn generate_condition(&mut self, bucket: &str, key: &str) -> Condition {
        let mut versions = get_recent(&self.workload.versions).iter().rev();
        match (self.random.draw_index(8), versions.find(|(id, _)| id.bucket == bucket && id.key == key)) {
            (0, _) => Condition::IfAbsent,
            (1 | 2, Some(&(_, version))) => Condition::IfVersion(version),
            _ => Condition::None,
        }
    }

    fn generate_listing(&mut self, bucket: &str) -> ListObjects {
        self.workload.next_pages.pop().unwrap_or_else(|| ListObjects {
            bucket: bucket.into(),
            prefix: self.random.choose_item(&["", "", "a", "a/", "b/"]).into(),
            delimiter: self.random.choose_item(&["", "/"]).into(),
            start_after: self.random.choose_item(&["", "", "", "a/1"]).into(),
            max_keys: self.random.choose_item(&[None, Some(1), Some(3)]),
            continuation_token: None,
        })
    }
}

impl Workload {
    /// Continues from `history`, and never refers to an earlier request or page.
    pub fn restart_history(&mut self, history: Vec<HistoryEvent>) {
        self.history = history;
        (self.unresolved_ids, self.writes, self.next_pages) = Default::default();
    }

    fn learn_from_result(&mut self, operation: &Operation, result: &Result<Output, Error>) {
        match (operation, result) {
            (Operation::CreateBucket { bucket, .. }, _) if bucket == STABLE_BUCKET => {
                let code = result.as_ref().err().map(|error| error.code);
                self.has_stable_bucket |=
                    matches!(code, None | Some(zonemeta_protocol::ErrorCode::BucketExists));
            }
            (Operation::ListObjects(list), Ok(Output::Page(page)))
                if page.next_continuation_token.is_some() =>
            {
                let continuation_token = page.next_continuation_token.clone();
                self.next_pages.push(ListObjects { continuation_token, ..list.clone() });
            }
            (_, Ok(Output::Written(written))) => {
                self.versions.push((written.request_id.clone(), written.version));
                self.remember_write(operation, &written.request_id);
            }
            (
                Operation::PutObject(_) | Operation::DeleteObject(_),
                Err(Error { request_id: Some(request_id), .. }),
            ) => {
                self.unresolved_ids.push(request_id.clone());
                self.remember_write(operation, request_id);
            }
            _ => {}
        }
    }

    fn remember_write(&mut self, write: &Operation, request_id: &RequestId) {
        let mut write = write.clone();
        if get_request_id(&mut write).replace(request_id.clone()).is_none() {
            self.writes.push(write);
        }
    }
}
