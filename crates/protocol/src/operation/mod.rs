//! The operations that applications call, on every interface. Each family has a module with its requests and results.

mod buckets;
mod changes;
mod garbage;
mod listings;
mod objects;
mod partitions;
mod properties;
mod uploads;

use serde::{Deserialize, Serialize};

pub use self::buckets::*;
pub use self::changes::*;
pub use self::garbage::*;
pub use self::listings::*;
pub use self::objects::*;
pub use self::partitions::*;
pub use self::properties::{OperationMemory, ProxyRouting, Target};
use self::properties::{
    define_operation_table, validate_encoded_size, validate_page_size, validate_shard_call,
};
pub use self::uploads::*;
use crate::codec::deserialize_truncated;
use crate::limits::{MAX_BATCH_ITEMS, validate_integer, validate_range};
use crate::{
    Access, BucketId, BucketInfo, BucketOptions, BucketUpdate, ClusterStatus, ControlRequest, Error,
    HoldRequest, Mutation, NodeId, Record, Reply, RequestBody, RequestId, ShardId, ShardRequest,
    ShardVerification, codec,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Returns `Done`.
    CreateBucket { bucket: String, stripe_count: Option<u16>, options: BucketOptions },
    /// Returns `Bucket`.
    GetBucket { bucket: String },
    /// Returns `Done`.
    DeleteBucket { bucket: String },
    /// Returns `Buckets`.
    ListBuckets,
    /// Returns `Written`.
    PutObject(PutObject),
    /// Returns `Record`.
    GetObject { bucket: String, key: String },
    /// Returns `Written`.
    DeleteObject(DeleteObject),
    /// Returns `Page`.
    ListObjects(ListObjects),
    /// Returns `Record`. A delete marker is `no_such_key`.
    GetVersion { bucket: String, key: String, version: u64 },
    /// Returns `Revised` for a new revision, `Imported` for an import, `UploadWritten` for a write that leaves
    /// an upload open or aborts it, and `Written` otherwise.
    Write { target: WriteTarget, mutation: Box<Mutation> },
    /// Returns `Versions`.
    ListVersions(Box<ListVersions>),
    /// Returns `Uploads`.
    ListUploads(Box<ListUploads>),
    /// Returns `Parts`.
    ListParts(ListParts),
    /// Returns `Garbage`.
    ListGarbage(ListGarbage),
    /// Returns `Done`.
    AcknowledgeGarbage {
        bucket: String,
        #[serde(deserialize_with = "deserialize_truncated::<MAX_BATCH_ITEMS, _, _>")]
        garbage_ids: Vec<String>,
    },
    /// Used by nodes: removes a deleted bucket from the catalog if it has no outcomes and no garbage. Returns
    /// `Done` either way.
    PurgeBucket { bucket: String, deleted: Box<BucketInfo> },
    /// Returns `Outcome`.
    GetOutcome { request_id: RequestId },
    /// Returns `Shard`.
    LocateKey { bucket: String, key: String },
    /// Returns `Shard`: the one that starts at the key.
    SplitShard { bucket: String, key: String },
    /// Returns `Status`.
    GetStatus,
    /// Returns `Verification`.
    VerifyShard { shard_id: ShardId },
    /// Used by nodes: completes an unfinished deletion attempt, and never begins one. Returns `Done`.
    ResumeBucketDeletion { bucket: String, bucket_id: BucketId },
    /// Used by nodes and by operator commands: sends one idempotent request to the leader of a shard. Returns
    /// `Reply`.
    CallShard { shard_id: ShardId, request: Box<ShardRequest> },
    /// Used by nodes and by operator commands: sends one request to one node. Returns `Reply`.
    CallNode { node_id: NodeId, body: Box<RequestBody> },
    /// Returns `Reply` once the leader of any shard has answered a read. Also refreshes the map.
    Ping,
    /// Used by operator commands: like `Write`, but fails with `no_such_bucket` unless the name belongs to the bucket
    /// with this [`BucketInfo::creation_token`]. A proxy of 0.2.0 cannot decode it.
    WriteToBucket { creation_token: u64, target: WriteTarget, mutation: Box<Mutation> },
    /// Returns `Bucket`, once no write can follow the previous settings. An empty `update` only finishes a pending one.
    UpdateBucket { bucket: String, update: BucketUpdate },
    /// Returns `GarbageHolds` for a listing, `Done` for a release, and otherwise a `GarbageHold` that is not pending.
    GarbageHold(Box<HoldRequest>),
    /// Returns `Changes`.
    ReadChanges(Box<ReadChanges>),
    /// Returns `Record` or `DeleteMarker`. `version` defaults to the latest.
    GetRecordOrMarker { bucket: String, key: String, version: Option<u64> },
    /// Returns `BucketPage`.
    ListBucketPage(ListBucketPage),
    /// Returns `Partitions`. `bucket` defaults to all buckets.
    ListPartitions { bucket: Option<String>, max_count: u64 },
    /// Returns `Scan`.
    ScanObjects(Box<ScanObjects>),
    /// Returns `Garbage`.
    ListPartitionGarbage(Box<ListPartitionGarbage>),
    /// Returns `Usage`. An empty `prefix` selects the whole bucket, which needs no scan.
    GetUsage { bucket: String, prefix: String },
    /// Used by nodes: compares a bucket's usage with its quota, and tells its shards. Returns `Done`.
    CheckQuota { layout: crate::BucketLayout },
    /// Returns `HotKeys`.
    GetHotKeys,
    /// Used by operator commands. Returns `Partitions`: one for each bucket of the name that the caller may read and that
    /// can have changes from `start_time` or `cursor` on, oldest first. `cursor` can be valid only for the first.
    ListFeedPartitions { bucket: String, start_time: Option<crate::Timestamp>, cursor: Option<String> },
    /// Used by frontends, and never sent: `operation` for a credential that reaches only some buckets of its name.
    #[serde(skip)]
    Bound { binding: std::sync::Arc<crate::BucketBinding>, operation: Box<Operation> },
}

// The columns are the name, the access, the routing through proxies, the target, the memory, and the validation of
// the fields other than the target.
define_operation_table! {
    GetObject { bucket, key } => "get_object", Read, ByKey, Key(bucket, key, None), Memory::NONE, Ok(());
    GetVersion { bucket, key, version } => "get_object", Read, Any, Key(bucket, key, None),
        Memory::NONE, validate_integer("version", *version);
    GetRecordOrMarker { bucket, key, version } => "get_object", Read, Any, Key(bucket, key, None),
        Memory::NONE, validate_integer("version", version.unwrap_or(0));
    PutObject(put) => "put_object", Write, ByKey, Key(&put.bucket, &put.key, put.request_id.as_ref()),
        Memory::from_request(put.content.estimate_size_bytes()),
        put.condition.validate().and_then(|()| put.content.validate());
    DeleteObject(delete) => "delete_object", Write, ByKey,
        Key(&delete.bucket, &delete.key, delete.request_id.as_ref()), Memory::NONE, delete.condition.validate();
    Write { target, mutation } | WriteToBucket { target, mutation, .. } =>
        mutation.get_name(), mutation.get_access(), ByKey,
        Key(&target.bucket, &target.key, target.request_id.as_ref()),
        Memory::from_request(mutation.estimate_size_bytes()), target.validate_write(mutation);
    // An outcome lookup fences the request ID, so it can abort another client's write.
    GetOutcome { request_id } => "get_outcome", Write, Any,
        Key(&request_id.bucket, &request_id.key, Some(request_id)), Memory::NONE, Ok(());

    ListObjects(listing) => "list_objects", Read, Any, Bucket(&listing.bucket),
        listing.estimate_memory(), listing.validate();
    ListVersions(request) => "list_versions", Read, Any, Bucket(&request.listing.bucket),
        request.listing.estimate_history_memory(request.include_content), request.listing.validate();
    ListUploads(request) => "list_uploads", Read, Any, Bucket(&request.listing.bucket),
        request.listing.estimate_history_memory(true), request.listing.validate();
    ReadChanges(request) => "read_changes", Read, Any, Cluster, request.estimate_memory(), request.validate();
    ListParts(request) => "list_parts", Read, Any, Key(&request.bucket, &request.key, None),
        Memory::PART_PAGE, validate_page_size("max_parts", request.max_parts);

    ListPartitions { bucket, max_count } => "list_partitions", Read, Any, bucket.as_deref().map_or(Cluster, Bucket),
        Memory::STATUS, validate_range("max_count", *max_count, 1, crate::limits::MAX_INTEGER);
    ListFeedPartitions { bucket, cursor, .. } => "list_partitions", Read, Any, Bucket(bucket),
        Memory { request_bytes: cursor.as_ref().map_or(0, String::len), ..Memory::STATUS },
        validate_range("cursor length in bytes", cursor.as_ref().map_or(1, String::len), 1, MAX_CURSOR_BYTES);
    ScanObjects(request) => request.get_name(), Read, Any, Cluster,
        Memory { request_bytes: size_of_val(&request.filter.volume_ids[..]), ..Memory::BULK_PAGE }, request.validate();
    ListPartitionGarbage(request) => "list_garbage", Read, Any, Cluster, Memory::BULK_PAGE, request.validate();

    ListGarbage(request) => "list_garbage", Read, Any, Bucket(&request.bucket),
        Memory::CONTENT_PAGE, validate_page_size("max_entries", request.max_entries);
    AcknowledgeGarbage { bucket, garbage_ids } => "acknowledge_garbage", Write, Any, Bucket(bucket),
        garbage::estimate_acknowledgement_memory(garbage_ids), garbage::validate_ids(garbage_ids);
    GarbageHold(request) => request.get_name(), request.get_access(),
        if matches!(**request, HoldRequest::Create(_)) { Unrepeatable } else { Any }, Cluster,
        request.estimate_memory(), request.validate();

    CreateBucket { bucket, stripe_count, options } => "create_bucket", Administer, Unrepeatable, Bucket(bucket),
        Memory::NONE, buckets::validate_creation(*stripe_count, options);
    GetBucket { bucket } => "get_bucket", Read, Any, Bucket(bucket), Memory::NONE, Ok(());
    UpdateBucket { bucket, update } => "update_bucket", Administer, Unrepeatable, Bucket(bucket),
        Memory::STRIPE_CALLS, update.validate();
    DeleteBucket { bucket } => "delete_bucket", Administer, Unrepeatable, Bucket(bucket),
        Memory::STRIPE_CALLS, Ok(());
    ListBuckets {} => "list_buckets", Read, Paged, Catalog, Memory::CATALOG, Ok(());
    ListBucketPage(request) => "list_buckets", Read, Any, Cluster, Memory::BUCKET_PAGE, request.validate();
    GetUsage { bucket, prefix } => "get_usage", Read, Any, Bucket(bucket), Memory::STRIPE_CALLS,
        validate_range("prefix length in bytes", prefix.len(), 0, crate::limits::MAX_KEY_BYTES);
    CheckQuota { layout } => "check_quota", Coordinate, Any, Cluster, Memory::STRIPE_CALLS,
        buckets::validate_stripe_count(layout.stripe_count);
    PurgeBucket { bucket, deleted } => "purge_bucket", Administer, Any, Bucket(bucket),
        Memory::NONE, buckets::validate_stripe_count(deleted.layout.stripe_count);
    ResumeBucketDeletion { bucket, .. } => "resume_bucket_deletion", Administer, Any, Bucket(bucket),
        Memory::NONE, Ok(());

    LocateKey { bucket, key } => "locate_key", Read, Any, Key(bucket, key, None), Memory::NONE, Ok(());
    SplitShard { bucket, key } => "split_shard", Administer, Any, Key(bucket, key, None), Memory::NONE, Ok(());
    GetStatus {} => "get_status", Read, Command, Cluster, Memory::STATUS, Ok(());
    GetHotKeys {} => "get_hot_keys", Inspect, Command, Cluster, Memory::STATUS, Ok(());
    VerifyShard { .. } => "verify_shard", Administer, Any, Cluster, Memory::NONE, Ok(());
    Ping {} => "ping", Read, Any, Cluster, Memory::NONE, Ok(());
    CallShard { request, .. } => "call_shard", request.get_access(), Command, Cluster,
        Memory::from_request(request.estimate_size_bytes(codec::encode(request).len())),
        validate_shard_call(request);
    CallNode { body, .. } => "call_node", body.get_access(), Command, Cluster,
        Memory::from_request(body.estimate_size_bytes(codec::encode(body).len())), validate_encoded_size(body);
    Bound { operation, .. } => operation.get_name(), operation.get_access(), operation.get_proxy_routing(),
        operation.get_target(), operation.estimate_memory(), operation.validate();
}

impl Operation {
    /// Returns the operation within [`Operation::Bound`], or else this one.
    #[inline]
    pub fn get_unbound(&self) -> &Operation {
        if let Operation::Bound { operation, .. } = self { operation } else { self }
    }

    /// Returns the encoded partition that the operation reads.
    pub fn get_partition(&self) -> Option<&str> {
        match self.get_unbound() {
            Operation::ReadChanges(request) => Some(&request.partition),
            Operation::ScanObjects(request) => Some(&request.partition),
            Operation::ListPartitionGarbage(request) => Some(&request.partition),
            _ => None,
        }
    }

    /// Returns `None` unless the operation reads a valid partition of one bucket.
    pub fn decode_partition_bucket(&self) -> Option<String> {
        Some(crate::Partition::decode(self.get_partition()?).ok()?.bucket?.name)
    }

    pub fn from_mutation(target: WriteTarget, mutation: Mutation) -> Operation {
        Operation::Write { target, mutation: Box::new(mutation) }
    }
}

impl From<ControlRequest> for Operation {
    fn from(request: ControlRequest) -> Operation {
        Operation::CallShard {
            shard_id: ShardId::CONTROLLER,
            request: Box::new(ShardRequest::Control(request)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    Done,
    Buckets(Vec<BucketSummary>),
    Written(Written),
    Record(Record),
    Page(#[serde(with = "crate::forwarding::BinaryPage")] Page),
    Bucket(BucketSummary),
    Revised(Revised),
    Imported(Imported),
    UploadWritten(UploadWritten),
    Versions(VersionPage),
    Uploads(#[serde(with = "crate::forwarding::BinaryUploadPage")] UploadPage),
    Parts(PartPage),
    Garbage(#[serde(with = "crate::forwarding::BinaryGarbagePage")] GarbagePage),
    Outcome(#[serde(with = "crate::forwarding::BinaryOutcome")] Outcome),
    Shard(ShardId),
    Status(ClusterStatus),
    Verification(ShardVerification),
    Reply(Box<Reply>),
    GarbageHold(crate::GarbageHold),
    GarbageHolds(crate::GarbageHolds),
    Changes(ChangePage),
    DeleteMarker(Box<crate::ObjectVersion>),
    BucketPage(BucketPage),
    Partitions(Vec<String>),
    Scan(ScanPage),
    Usage(crate::Usage),
    HotKeys(Box<crate::HotKeys>),
}
