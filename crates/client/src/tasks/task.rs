//! Selects the state machine of an operation.

use rand::RngExt;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    DeleteObject, Error, KeyQuery, KeySuffix, ListParts, ListUploads, ListVersions, Mutation, Operation,
    ProxyRouting, PutObject, ScanKind, WriteTarget,
};

use super::bucket_list::BucketListTask;
use super::bucket_summary::BucketSummaryTask;
use super::bucket_update::BucketUpdateTask;
use super::call::CallTask;
use super::catalog::CreationTask;
use super::changes::ReadChangesTask;
use super::context::Context;
use super::deletion::DeletionTask;
use super::event::{Event, Step};
use super::feed_partitions::FeedPartitionsTask;
use super::forward::forward_operation;
use super::garbage::{AcknowledgeTask, ListGarbageTask};
use super::holds::HoldTask;
use super::hot_keys::HotKeysTask;
use super::list::ListTask;
use super::locate::LocateTask;
use super::object::ObjectTask;
use super::object_scan::ObjectScanTask;
use super::partition_garbage::PartitionGarbageTask;
use super::partitions::ListPartitionsTask;
use super::ping::PingTask;
use super::purge::PurgeTask;
use super::quota_check::QuotaCheckTask;
use super::split::SplitTask;
use super::status::StatusTask;
use super::usage::UsageTask;
use super::verification::VerificationTask;
use crate::effects::CoreContext;
use crate::routing::router::Router;

pub(crate) enum Task {
    /// For a proxy. Before the first answer of an endpoint, it may still become any other task.
    Forward(Box<Operation>),
    /// A task is also built for an operation that has failed its validation.
    Invalid(Box<Error>),
    Object(ObjectTask),
    List(Box<ListTask>),
    ListPartitions(ListPartitionsTask),
    FeedPartitions(FeedPartitionsTask),
    ObjectScan(Box<ObjectScanTask>),
    PartitionGarbage(Box<PartitionGarbageTask>),
    ListGarbage(Box<ListGarbageTask>),
    Acknowledge(AcknowledgeTask),
    Hold(HoldTask),
    ReadChanges(Box<ReadChangesTask>),
    Purge(Box<PurgeTask>),
    Locate(LocateTask),
    Ping(PingTask),
    BucketSummary(BucketSummaryTask),
    BucketUpdate(Box<BucketUpdateTask>),
    Usage(Box<UsageTask>),
    QuotaCheck(Box<QuotaCheckTask>),
    Call(CallTask),
    Creation(CreationTask),
    BucketList(BucketListTask),
    Deletion(DeletionTask),
    Split(SplitTask),
    Status(StatusTask),
    HotKeys(Box<HotKeysTask>),
    Verification(VerificationTask),
}

impl Task {
    pub fn new(operation: Operation, router: &mut Router) -> Task {
        if router.get_map().is_none() || router.is_proxied() {
            return Task::Forward(Box::new(operation));
        }
        Task::new_direct(operation, &mut router.core_context)
    }

    fn from_error(error: Error) -> Task {
        Task::Invalid(Box::new(error))
    }

    fn new_direct(operation: Operation, core_context: &mut CoreContext) -> Task {
        match operation {
            Operation::Bound { .. } => {
                Task::from_error(Error::invalid_argument("the operation is bound twice"))
            }
            Operation::Ping => Task::Ping(PingTask::default()),
            Operation::GetObject { bucket, key } => Task::Object(ObjectTask::new_get(bucket, key)),
            Operation::PutObject(PutObject { bucket, key, content, condition, request_id }) => {
                let mutation = Mutation::Put(content);
                Task::Object(ObjectTask::new_write(
                    bucket,
                    key,
                    request_id,
                    condition,
                    mutation,
                    core_context,
                ))
            }
            Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }) => {
                let mutation = Mutation::Delete;
                Task::Object(ObjectTask::new_write(
                    bucket,
                    key,
                    request_id,
                    condition,
                    mutation,
                    core_context,
                ))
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
                    core_context,
                ))
            }
            Operation::WriteToBucket { creation_token, target, mutation } => {
                let WriteTarget { bucket, key, condition, request_id } = target;
                let task = ObjectTask::new_write(bucket, key, request_id, condition, *mutation, core_context);
                Task::Object(task.with_creation_token(creation_token))
            }
            Operation::GetRecordOrMarker { bucket, key, version } => {
                Task::Object(ObjectTask::new_query(bucket, key, KeyQuery::RecordOrMarker(version)))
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
            Operation::ListPartitions { bucket, max_count } => {
                Task::ListPartitions(ListPartitionsTask { bucket, max_count })
            }
            Operation::ListFeedPartitions { bucket, start_time, cursor } => {
                Task::FeedPartitions(FeedPartitionsTask { bucket, start_time, cursor })
            }
            Operation::ScanObjects(request) => {
                ObjectScanTask::new(request).map(Box::new).map_or_else(Task::from_error, Task::ObjectScan)
            }
            Operation::ListPartitionGarbage(request) => PartitionGarbageTask::new(request)
                .map(Box::new)
                .map_or_else(Task::from_error, Task::PartitionGarbage),
            Operation::ListUploads(request) => {
                let ListUploads { listing, start_after_upload_id } = *request;
                let suffix = start_after_upload_id.map(KeySuffix::Integer);
                Task::List(Box::new(ListTask::new(listing, ScanKind::Uploads, suffix)))
            }
            Operation::ListGarbage(request) => Task::ListGarbage(Box::new(ListGarbageTask::new(request))),
            Operation::AcknowledgeGarbage { bucket, garbage_ids } => {
                Task::Acknowledge(AcknowledgeTask::new(bucket, garbage_ids))
            }
            Operation::ReadChanges(request) => Task::ReadChanges(Box::new(ReadChangesTask::new(*request))),
            Operation::GarbageHold(request) => Task::Hold(HoldTask::new(request)),
            Operation::PurgeBucket { bucket, deleted } => {
                Task::Purge(Box::new(PurgeTask::new(bucket, *deleted)))
            }
            Operation::GetBucket { bucket } => Task::BucketSummary(BucketSummaryTask::new(bucket)),
            Operation::UpdateBucket { bucket, update } => {
                Task::BucketUpdate(Box::new(BucketUpdateTask::new(bucket, update)))
            }
            Operation::GetUsage { bucket, prefix } => Task::Usage(Box::new(UsageTask::new(bucket, prefix))),
            Operation::CheckQuota { layout } => Task::QuotaCheck(Box::new(QuotaCheckTask::new(layout))),
            Operation::CreateBucket { bucket, stripe_count, options } => {
                let creation_token = core_context.random.random();
                Task::Creation(CreationTask {
                    bucket,
                    stripe_count,
                    creation_token,
                    options,
                    initialization: None,
                })
            }
            Operation::ListBuckets => Task::BucketList(BucketListTask::default()),
            Operation::ListBucketPage(request) => Task::BucketList(BucketListTask::new_page(request)),
            Operation::CallNode { node_id, body } => Task::Call(CallTask::new_node_call(node_id, *body)),
            Operation::CallShard { shard_id, request } => Task::Call(CallTask::new(shard_id, *request)),
            Operation::LocateKey { bucket, key } => Task::Locate(LocateTask::new(bucket, key)),
            Operation::DeleteBucket { bucket } => Task::Deletion(DeletionTask::new(bucket, None)),
            Operation::ResumeBucketDeletion { bucket, bucket_id } => {
                Task::Deletion(DeletionTask::new(bucket, Some(bucket_id)))
            }
            Operation::SplitShard { bucket, key } => Task::Split(SplitTask::new(bucket, key)),
            Operation::GetStatus => Task::Status(StatusTask::default()),
            Operation::GetHotKeys => Task::HotKeys(Box::default()),
            Operation::VerifyShard { shard_id } => Task::Verification(VerificationTask::new(shard_id)),
        }
    }

    /// Whether the task keeps replies that its operation's estimated memory omits.
    pub fn is_charged_for_replies(&self) -> bool {
        match self {
            Task::List(_) | Task::ListGarbage(_) | Task::PartitionGarbage(_) => true,
            Task::ReadChanges(task) => task.has_wait(),
            _ => false,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match self {
            Task::Forward(operation)
                if context.router.is_proxied() && operation.get_proxy_routing() != ProxyRouting::Paged =>
            {
                forward_operation(operation, context, event)
            }
            Task::Forward(operation) => {
                let operation = std::mem::replace(&mut **operation, Operation::Ping);
                *self = Task::new_direct(operation, &mut context.router.core_context);
                self.handle_event(context, event)
            }
            Task::Invalid(error) => Err(Error::clone(error)),
            Task::Object(task) => task.handle_event(context, event),
            Task::List(task) => task.handle_event(context, event),
            Task::ListPartitions(task) => task.handle_event(context, event),
            Task::FeedPartitions(task) => task.handle_event(context, event),
            Task::ObjectScan(task) => task.handle_event(context, event),
            Task::PartitionGarbage(task) => task.handle_event(context, event),
            Task::ListGarbage(task) => task.handle_event(context, event),
            Task::Acknowledge(task) => task.handle_event(context, event),
            Task::Hold(task) => task.handle_event(context, event),
            Task::ReadChanges(task) => task.handle_event(context, event),
            Task::Purge(task) => task.handle_event(context, event),
            Task::Locate(task) => task.handle_event(context, event),
            Task::Ping(task) => task.handle_event(context, event),
            Task::BucketSummary(task) => task.handle_event(context, event),
            Task::BucketUpdate(task) => task.handle_event(context, event),
            Task::Usage(task) => task.handle_event(context, event),
            Task::QuotaCheck(task) => task.handle_event(context, event),
            Task::Call(task) => task.handle_event(context, event),
            Task::BucketList(task) => task.handle_event(context, event),
            Task::Creation(task) => task.handle_event(context, event),
            Task::Deletion(task) => task.handle_event(context, event),
            Task::Split(task) => task.handle_event(context, event),
            Task::Status(task) => task.handle_event(context, event),
            Task::HotKeys(task) => task.handle_event(context, event),
            Task::Verification(task) => task.handle_event(context, event),
        }
    }
}
