//! Builders for operations, results and histories.

use std::ops::Range;

use zonemeta_checker::{CheckOptions, Event, ViolationKind, check_events};
use zonemeta_protocol::*;

pub const BUCKET: &str = "photos";

pub type CallResult = Result<Output, Error>;

/// `id` determines both the request ID and the content of a write.
pub fn build_request_id(key: &str, id: u64) -> RequestId {
    RequestId { uuid: Uuid::from_u128(id.into()), bucket: BUCKET.into(), key: key.into() }
}

pub fn build_content(id: u64) -> ObjectContent {
    ObjectContent { size: id, checksum: id.to_le_bytes().as_slice().into(), ..ObjectContent::default() }
}

pub fn put_object_if(key: &str, id: u64, condition: Condition) -> Operation {
    let (content, request_id) = (build_content(id), Some(build_request_id(key, id)));
    Operation::PutObject(PutObject { bucket: BUCKET.into(), key: key.into(), content, condition, request_id })
}

pub fn put_object(key: &str, id: u64) -> Operation {
    put_object_if(key, id, Condition::None)
}

pub fn delete_object_if(key: &str, id: u64, condition: Condition) -> Operation {
    let request_id = Some(build_request_id(key, id));
    Operation::DeleteObject(DeleteObject { bucket: BUCKET.into(), key: key.into(), condition, request_id })
}

pub fn delete_object(key: &str, id: u64) -> Operation {
    delete_object_if(key, id, Condition::None)
}

pub fn get_object(key: &str) -> Operation {
    Operation::GetObject { bucket: BUCKET.into(), key: key.into() }
}

pub fn get_outcome(key: &str, id: u64) -> Operation {
    Operation::GetOutcome { request_id: build_request_id(key, id) }
}

pub fn create_bucket() -> Operation {
    Operation::CreateBucket { bucket: BUCKET.into(), stripe_count: None, options: Default::default() }
}

pub fn delete_bucket() -> Operation {
    Operation::DeleteBucket { bucket: BUCKET.into() }
}

pub fn return_version(version: u64) -> CallResult {
    // The operation's own request ID takes precedence in the event.
    Ok(Output::Written(Written {
        version,
        request_id: build_request_id("unused", 0),
        is_marker_deleted: false,
    }))
}

pub fn return_record(id: u64, version: u64) -> CallResult {
    Ok(Output::Record(Record { version, revision: version, content: build_content(id), ..Record::default() }))
}

pub fn return_committed(version: u64) -> CallResult {
    Ok(Output::Outcome(Outcome::Committed { version, revision: version }))
}

pub fn return_error(code: ErrorCode) -> CallResult {
    Err(Error::new(code, ""))
}

pub fn build_object_summary(key: &str, id: u64, version: u64) -> ObjectSummary {
    let ObjectContent { size, checksum, .. } = build_content(id);
    ObjectSummary { key: key.into(), version, size, checksum, modified_at: Timestamp(0) }
}

pub fn build_event(times: Range<u64>, operation: &Operation, result: &CallResult) -> Event {
    Event::from_operation(operation, result, MonotonicTime(times.start), MonotonicTime(times.end)).unwrap()
}

#[derive(Clone)]
pub struct History(pub Vec<Event>);

impl History {
    /// Starts with the creation of [`BUCKET`] at time 1.
    pub fn new() -> History {
        History(vec![build_event(1..1, &create_bucket(), &Ok(Output::Done))])
    }

    pub fn add_at(&self, times: Range<u64>, operation: Operation, result: CallResult) -> History {
        let mut history = self.clone();
        history.0.push(build_event(times, &operation, &result));
        history
    }

    /// Adds a call that is invoked after all others have completed.
    pub fn add_next(&self, operation: Operation, result: CallResult) -> History {
        let start = self.0.iter().map(|event| event.completed_at.0).max().unwrap_or(0) + 10;
        self.add_at(start..start + 10, operation, result)
    }

    #[track_caller]
    pub fn assert_valid(&self) {
        let report = check_events(&self.0, &CheckOptions::default());
        assert_eq!(report.violations, []);
    }

    #[track_caller]
    pub fn assert_violation(&self, kind: ViolationKind, key: &str) {
        let violations = check_events(&self.0, &CheckOptions::default()).violations;
        let actual: Vec<_> =
            violations.iter().map(|violation| (violation.kind, violation.key.as_str())).collect();
        assert_eq!(actual, [(kind, key)], "{violations:#?}");
        assert!(!violations[0].events.is_empty());
    }
}
