//! The events of a client history, and their construction from protocol operations.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zonemeta_protocol::{
    Condition, Error, ErrorCode, HexBytes, ListObjects, MonotonicTime, ObjectContent, Operation, Outcome,
    Output, Page, RequestId, Uuid, codec, limits,
};

/// One call and its result. A call may be one attempt, or all attempts that a client made for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// No later than the first transmission. All events of a history use one clock.
    pub invoked_at: MonotonicTime,
    /// No earlier than the arrival of the result. Events with equal times count as concurrent.
    pub completed_at: MonotonicTime,
    /// Empty for [`Call::ListBuckets`].
    pub bucket: String,
    pub call: Call,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Object { key: String, call: ObjectCall },
    ListObjects(Box<ListCall>),
    CreateBucket(Result<(), Failure>),
    DeleteBucket(Result<(), Failure>),
    ListBuckets(Result<Vec<String>, Failure>),
}

/// A call that concerns one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectCall {
    /// `uuid` is absent if the caller never learned the request ID. The result is the version.
    Write {
        uuid: Option<Uuid>,
        request: WritePayload,
        result: Result<u64, Failure>,
    },
    Get {
        result: Result<ReadRecord, Failure>,
    },
    GetOutcome {
        uuid: Uuid,
        result: Result<RecordedOutcome, Failure>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritePayload {
    /// Absent for a delete.
    pub content: Option<ContentDigest>,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRecord {
    pub version: u64,
    pub content: ContentDigest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordedOutcome {
    Committed { version: u64 },
    NotCommitted,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Record a client-side timeout or connection error as [`ErrorCode::OutcomeUnknown`].
    Error(ErrorCode),
    /// The call never completed, which is a violation.
    NoResult,
    /// The output does not belong to the operation, which is a violation.
    UnexpectedOutput,
}

impl Failure {
    /// Whether a write with this failure may still take effect.
    pub fn is_outcome_unknown(self) -> bool {
        !matches!(self, Failure::Error(code) if code != ErrorCode::OutcomeUnknown)
    }
}

/// Identifies the content of a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest {
    /// Covers the size and the checksum, which listings also return. It should differ between the
    /// puts of a key: the checker ignores the version of a read that several puts could explain.
    pub summary: u64,
    /// Covers all of the content.
    pub complete: u32,
}

impl ContentDigest {
    pub fn from_content(content: &ObjectContent) -> ContentDigest {
        ContentDigest {
            summary: compute_summary_digest(content.size, &content.checksum),
            complete: xxh3_64(&codec::encode(content)) as u32,
        }
    }
}

fn compute_summary_digest(size: u64, checksum: &HexBytes) -> u64 {
    xxh3_64_with_seed(&checksum.0, size)
}

/// One page of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListCall {
    pub prefix: String,
    pub delimiter: String,
    pub start_after: String,
    pub max_keys: u32,
    pub token_digest: Option<u64>,
    pub result: Result<RecordedPage, Failure>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedPage {
    pub objects: Vec<ListedObject>,
    pub common_prefixes: Vec<String>,
    pub next_token_digest: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedObject {
    pub key: String,
    pub version: u64,
    /// See [`ContentDigest::summary`].
    pub summary_digest: u64,
}

type CallResult<'a> = Result<&'a Output, Failure>;

impl Event {
    /// Records a completed operation. Returns `None` for one that reads and changes no bucket or
    /// object, such as `GetStatus`.
    ///
    /// A write that is attempted in several events needs its `request_id` set in each.
    pub fn from_operation(
        operation: &Operation,
        result: &Result<Output, Error>,
        invoked_at: MonotonicTime,
        completed_at: MonotonicTime,
    ) -> Option<Event> {
        let returned_id = match result {
            Ok(Output::Written(written)) => Some(&written.request_id),
            Ok(_) => None,
            Err(error) => error.request_id.as_ref(),
        };
        let result = result.as_ref().map_err(|error| Failure::Error(error.code));
        let (bucket, call) = build_call(operation, result, returned_id)?;
        Some(Event { invoked_at, completed_at, bucket: bucket.to_owned(), call })
    }

    /// Records an operation that should have completed and did not. The checker reports it.
    pub fn from_unfinished_operation(operation: &Operation, invoked_at: MonotonicTime) -> Option<Event> {
        let (bucket, call) = build_call(operation, Err(Failure::NoResult), None)?;
        Some(Event { invoked_at, completed_at: invoked_at, bucket: bucket.to_owned(), call })
    }

    /// Returns the failure that the call ended with, if any.
    pub fn get_failure(&self) -> Option<Failure> {
        match &self.call {
            Call::Object { call, .. } => call.get_failure(),
            Call::ListObjects(call) => call.result.as_ref().err().copied(),
            Call::CreateBucket(result) | Call::DeleteBucket(result) => result.err(),
            Call::ListBuckets(result) => result.as_ref().err().copied(),
        }
    }
}

impl ObjectCall {
    pub fn get_failure(&self) -> Option<Failure> {
        match self {
            ObjectCall::Write { result, .. } => result.err(),
            ObjectCall::Get { result } => result.err(),
            ObjectCall::GetOutcome { result, .. } => result.err(),
        }
    }
}

impl fmt::Display for ObjectCall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ObjectCall::Write { uuid, request, result } => {
                match request.content {
                    Some(content) => write!(formatter, "put_object content={:016x}", content.summary)?,
                    None => write!(formatter, "delete_object")?,
                }
                write!(formatter, " condition={:?} uuid={uuid:?}: {result:?}", request.condition)
            }
            ObjectCall::Get { result: Ok(ReadRecord { version, content }) } => {
                write!(formatter, "get_object: version={version} content={:016x}", content.summary)
            }
            ObjectCall::Get { result } => write!(formatter, "get_object: {result:?}"),
            ObjectCall::GetOutcome { uuid, result } => {
                write!(formatter, "get_outcome uuid={uuid}: {result:?}")
            }
        }
    }
}

/// Returns the bucket name and the call.
fn build_call<'a>(
    operation: &'a Operation,
    result: CallResult,
    returned_id: Option<&RequestId>,
) -> Option<(&'a str, Call)> {
    let build_write = |key: &str, request_id: &Option<RequestId>, content, condition| {
        let uuid = request_id.as_ref().or(returned_id).map(|request_id| request_id.uuid);
        let request = WritePayload { content, condition };
        let call = ObjectCall::Write { uuid, request, result: convert_written(result) };
        Call::Object { key: key.to_owned(), call }
    };
    Some(match operation {
        Operation::PutObject(put) => {
            let content = Some(ContentDigest::from_content(&put.content));
            (&put.bucket, build_write(&put.key, &put.request_id, content, put.condition))
        }
        Operation::DeleteObject(delete) => {
            (&delete.bucket, build_write(&delete.key, &delete.request_id, None, delete.condition))
        }
        Operation::GetObject { bucket, key } => {
            let call = ObjectCall::Get { result: convert_record(result) };
            (bucket, Call::Object { key: key.clone(), call })
        }
        Operation::GetOutcome { request_id } => {
            let call = ObjectCall::GetOutcome { uuid: request_id.uuid, result: convert_outcome(result) };
            (&request_id.bucket, Call::Object { key: request_id.key.clone(), call })
        }
        Operation::ListObjects(list) => (&list.bucket, Call::ListObjects(build_list_call(list, result))),
        Operation::CreateBucket { bucket, .. } => (bucket, Call::CreateBucket(convert_done(result))),
        Operation::DeleteBucket { bucket } => (bucket, Call::DeleteBucket(convert_done(result))),
        Operation::ListBuckets => ("", Call::ListBuckets(convert_buckets(result))),
        _ => return None,
    })
}

fn build_list_call(list: &ListObjects, result: CallResult) -> Box<ListCall> {
    Box::new(ListCall {
        prefix: list.prefix.clone(),
        delimiter: list.delimiter.clone(),
        start_after: list.start_after.clone(),
        max_keys: list.max_keys.unwrap_or(limits::MAX_PAGE_ENTRIES),
        token_digest: compute_token_digest(&list.continuation_token),
        result: result.and_then(|output| match output {
            Output::Page(page) => Ok(convert_page(page)),
            _ => Err(Failure::UnexpectedOutput),
        }),
    })
}

fn compute_token_digest(token: &Option<String>) -> Option<u64> {
    token.as_ref().map(|token| xxh3_64(token.as_bytes()))
}

fn convert_page(page: &Page) -> RecordedPage {
    let objects = page.objects.iter().map(|object| ListedObject {
        key: object.key.clone(),
        version: object.version,
        summary_digest: compute_summary_digest(object.size, &object.checksum),
    });
    RecordedPage {
        objects: objects.collect(),
        common_prefixes: page.common_prefixes.clone(),
        next_token_digest: compute_token_digest(&page.next_continuation_token),
    }
}

fn convert_written(result: CallResult) -> Result<u64, Failure> {
    let Output::Written(written) = result? else { return Err(Failure::UnexpectedOutput) };
    Ok(written.version)
}

fn convert_record(result: CallResult) -> Result<ReadRecord, Failure> {
    let Output::Record(record) = result? else { return Err(Failure::UnexpectedOutput) };
    Ok(ReadRecord { version: record.version, content: ContentDigest::from_content(&record.content) })
}

fn convert_outcome(result: CallResult) -> Result<RecordedOutcome, Failure> {
    let Output::Outcome(outcome) = result? else { return Err(Failure::UnexpectedOutput) };
    Ok(match *outcome {
        Outcome::Committed { version, .. } => RecordedOutcome::Committed { version },
        Outcome::NotCommitted => RecordedOutcome::NotCommitted,
        Outcome::Expired => RecordedOutcome::Expired,
    })
}

fn convert_done(result: CallResult) -> Result<(), Failure> {
    let Output::Done = result? else { return Err(Failure::UnexpectedOutput) };
    Ok(())
}

fn convert_buckets(result: CallResult) -> Result<Vec<String>, Failure> {
    let Output::Buckets(buckets) = result? else { return Err(Failure::UnexpectedOutput) };
    Ok(buckets.iter().map(|bucket| bucket.name.clone()).collect())
}
