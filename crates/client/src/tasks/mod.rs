//! One state machine per kind of operation. A task starts calls and catalog lookups, and consumes their
//! results until it has an output.

mod call;
mod catalog;
mod context;
mod deletion;
mod forward;
mod garbage;
mod list;
mod locate;
mod object;
mod purge;
mod resolver;
mod split;
mod status;
mod survey;
mod verification;
mod write_result;

use std::sync::Arc;

use rand::RngExt;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    CatalogEntry, ControlResponse, DeleteObject, Error, ErrorCode, KeyQuery, KeySuffix, ListParts,
    ListUploads, ListVersions, Mutation, Operation, Output, PutObject, Reply, RequestId, ScanKind,
    WriteTarget,
};

use self::call::CallTask;
use self::catalog::CatalogTask;
pub(crate) use self::context::{Context, Progress, Wait};
use self::deletion::DeletionTask;
pub(crate) use self::garbage::validate_garbage_listing;
use self::garbage::{AcknowledgeTask, ListGarbageTask};
use self::list::ListTask;
use self::locate::LocateTask;
use self::object::ObjectTask;
use self::purge::PurgeTask;
use self::split::SplitTask;
use self::status::StatusTask;
use self::verification::VerificationTask;
use crate::buckets::Source;
use crate::effects::Environment;
use crate::routing::{CallResult, Failure, Router, build_retry_later};

pub(crate) enum Event {
    /// The first event. The map is known.
    Start,
    Catalog {
        entry: Arc<CatalogEntry>,
        source: Source,
    },
    CallFinished {
        tag: u32,
        result: CallResult,
    },
    DelayElapsed,
}

/// `Ok(None)` while the task continues.
pub(crate) type Step = Result<Option<Output>, Error>;

pub(crate) enum Task {
    /// For a proxy. Before the first answer of an endpoint, it may still become any other task.
    Forward(Box<Operation>),
    Object(ObjectTask),
    List(Box<ListTask>),
    ListGarbage(Box<ListGarbageTask>),
    Acknowledge(AcknowledgeTask),
    Purge(Box<PurgeTask>),
    Locate(LocateTask),
    Call(CallTask),
    Catalog(CatalogTask),
    Deletion(DeletionTask),
    Split(SplitTask),
    Status(StatusTask),
    Verification(VerificationTask),
}

impl Task {
    pub fn new(operation: Operation, router: &mut Router) -> Task {
        if router.get_map().is_none() || router.is_proxied() {
            return Task::Forward(Box::new(operation));
        }
        Task::new_direct(operation, &mut router.environment)
    }

    fn new_direct(operation: Operation, environment: &mut Environment) -> Task {
        match operation {
            Operation::Ping => Task::Call(CallTask::new_ping()),
            Operation::GetObject { bucket, key } => Task::Object(ObjectTask::new_get(bucket, key)),
            Operation::PutObject(PutObject { bucket, key, content, condition, request_id }) => {
                let mutation = Mutation::Put(content);
                Task::Object(ObjectTask::new_write(bucket, key, request_id, condition, mutation, environment))
            }
            Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }) => {
                let mutation = Mutation::Delete;
                Task::Object(ObjectTask::new_write(bucket, key, request_id, condition, mutation, environment))
            }
            Operation::GetOutcome { request_id } => Task::Object(ObjectTask::new_outcome_lookup(request_id)),
            Operation::ListObjects(request) => {
                Task::List(Box::new(ListTask::new(request, ScanKind::Objects, None)))
            }
            Operation::Write { target: WriteTarget { bucket, key, condition, request_id }, mutation } => {
                Task::Object(ObjectTask::new_write(
                    bucket,
                    key,
                    request_id,
                    condition,
                    *mutation,
                    environment,
                ))
            }
            Operation::GetVersion { bucket, key, version } => {
                Task::Object(ObjectTask::new_query(bucket, key, KeyQuery::Version(version)))
            }
            Operation::ListParts(ListParts {
                bucket,
                key,
                upload_id,
                start_after_part_number,
                max_parts,
            }) => {
                let max_parts = max_parts.unwrap_or(MAX_PAGE_ENTRIES);
                let query = KeyQuery::Parts { upload_id, start_after_part_number, max_parts };
                Task::Object(ObjectTask::new_query(bucket, key, query))
            }
            Operation::ListVersions(request) => {
                let ListVersions { listing, start_after_version, include_content } = *request;
                let suffix = start_after_version.map(KeySuffix::from_version);
                Task::List(Box::new(ListTask::new(listing, ScanKind::Versions { include_content }, suffix)))
            }
            Operation::ListUploads(request) => {
                let ListUploads { listing, start_after_upload_id } = *request;
                let suffix = start_after_upload_id.map(KeySuffix::Integer);
                Task::List(Box::new(ListTask::new(listing, ScanKind::Uploads, suffix)))
            }
            Operation::ListGarbage(request) => Task::ListGarbage(Box::new(ListGarbageTask::new(request))),
            Operation::AcknowledgeGarbage { bucket, garbage_ids } => {
                Task::Acknowledge(AcknowledgeTask::new(bucket, garbage_ids))
            }
            Operation::PurgeBucket { bucket, deleted } => {
                Task::Purge(Box::new(PurgeTask::new(bucket, *deleted)))
            }
            Operation::GetBucket { bucket } => Task::Catalog(CatalogTask::GetBucket { bucket }),
            Operation::CreateBucket { bucket, stripe_count, options } => {
                let creation_token = environment.random.random();
                Task::Catalog(CatalogTask::CreateBucket { bucket, stripe_count, creation_token, options })
            }
            Operation::ListBuckets => Task::Catalog(CatalogTask::ListBuckets(Vec::new())),
            Operation::CallNode { node_id, body } => Task::Call(CallTask::new_node_call(node_id, *body)),
            Operation::CallShard { shard_id, request } => Task::Call(CallTask::new(shard_id, *request)),
            Operation::LocateKey { bucket, key } => Task::Locate(LocateTask::new(bucket, key)),
            Operation::DeleteBucket { bucket } => Task::Deletion(DeletionTask::new(bucket, None)),
            Operation::ResumeBucketDeletion { bucket, bucket_id } => {
                Task::Deletion(DeletionTask::new(bucket, Some(bucket_id)))
            }
            Operation::SplitShard { bucket, key } => Task::Split(SplitTask::new(bucket, key)),
            Operation::GetStatus => Task::Status(StatusTask::default()),
            Operation::VerifyShard { shard_id } => Task::Verification(VerificationTask::new(shard_id)),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match self {
            Task::Forward(operation) if context.router.is_proxied() => {
                forward::forward_operation(operation, context, event)
            }
            Task::Forward(operation) => {
                let operation = std::mem::replace(&mut **operation, Operation::Ping);
                *self = Task::new_direct(operation, &mut context.router.environment);
                self.handle_event(context, event)
            }
            Task::Object(task) => task.handle_event(context, event),
            Task::List(task) => task.handle_event(context, event),
            Task::ListGarbage(task) => task.handle_event(context, event),
            Task::Acknowledge(task) => task.handle_event(context, event),
            Task::Purge(task) => task.handle_event(context, event),
            Task::Locate(task) => task.handle_event(context, event),
            Task::Call(task) => task.handle_event(context, event),
            Task::Catalog(task) => task.handle_event(context, event),
            Task::Deletion(task) => task.handle_event(context, event),
            Task::Split(task) => task.handle_event(context, event),
            Task::Status(task) => task.handle_event(context, event),
            Task::Verification(task) => task.handle_event(context, event),
        }
    }
}

pub(crate) fn expect_control_response(reply: Result<Reply, Failure>) -> Result<ControlResponse, Error> {
    match reply.map_err(Failure::into_error)? {
        Reply::Control(response) => Ok(*response),
        _ => Err(build_protocol_error("Control")),
    }
}

pub(crate) fn expect_entry(reply: Result<Reply, Failure>) -> Result<CatalogEntry, Error> {
    match expect_control_response(reply)? {
        ControlResponse::Entry(entry) => Ok(entry),
        _ => Err(build_protocol_error("Entry")),
    }
}

pub(crate) fn build_protocol_error(expected_type: &str) -> Error {
    build_retry_later(format!("a node sent a malformed reply; expected {expected_type}"), None)
}

fn build_no_such_bucket(name: &str) -> Error {
    Error::new(ErrorCode::NoSuchBucket, format!("bucket {name:?} does not exist"))
}

/// Replaces `cause`, which claims that nothing was executed, for a mutation that may still take effect.
fn build_outcome_unknown(cause: &Error, request_id: Option<RequestId>) -> Error {
    let advice = match request_id {
        Some(_) => "the write may still commit; look up its outcome or repeat it with the same request_id",
        None => "the operation may still take effect",
    };
    Error { request_id, ..Error::new(ErrorCode::OutcomeUnknown, format!("{}; {advice}", cause.message)) }
}
