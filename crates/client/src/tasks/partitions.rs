//! Lists partitions, and moves a cursor through one.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::token::{decode_checked, encode_checked};
use zonemeta_protocol::{
    BucketId, BucketLayout, BulkPage, BulkScan, BulkScanKind, CatalogEntry, Error, ErrorCode,
    MAX_PARTITION_COUNT, Output, Partition, PartitionBucket, Position, Reply, ShardRequest, codec,
};

use super::context::Context;
use super::event::{Event, Step};
use crate::errors::{build_no_such_bucket, build_protocol_error};
use crate::keys::Source;
use crate::listing::token::describe_invalid_token;
use crate::routing::call::{CallRequest, Failure};

/// An empty page continues with the next range while it has read fewer rows and made fewer calls than this.
const MAX_EMPTY_PAGE_ROW_COUNT: u64 = 4000;
const MAX_EMPTY_PAGE_CALL_COUNT: usize = 16;

pub(crate) struct ListPartitionsTask {
    pub bucket: Option<String>,
    pub max_count: u64,
}

impl ListPartitionsTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let bucket = match (&self.bucket, event) {
            (None, _) => None,
            (Some(name), Event::Catalog { entry, .. }) => {
                let mut buckets = entry.deleted.iter().chain(&entry.current);
                let bucket =
                    buckets.rfind(|bucket| context.may_access_bucket(&entry, bucket.layout.bucket_id));
                let layout = bucket.ok_or_else(|| build_no_such_bucket(name))?.layout;
                Some(PartitionBucket { name: name.clone(), layout })
            }
            (Some(name), _) => {
                context.read_catalog(name, Source::Controller);
                return Ok(None);
            }
        };
        // A stale map lacks boundaries, which makes the partitions fewer or less even, but not incomplete.
        let (whole, map) = (Partition::new(bucket), context.get_map());
        let mut max_count = self.max_count.min(MAX_PARTITION_COUNT as u64) as usize;
        loop {
            let partitions =
                Vec::from_iter(whole.divide_by_shards(&map, max_count).iter().map(Partition::encode));
            if partitions.iter().map(String::len).sum::<usize>() <= MAX_REQUEST_BYTES / 2 {
                return Ok(Some(Output::Partitions(partitions)));
            }
            max_count = partitions.len() / 2;
        }
    }
}

/// Returns a catalog entry of the name that has `bucket`, or else the controller's. Returns `None` after starting to read one.
///
/// A stored partition can be from another cluster, such as the source of a restore, and a shard takes an unknown ID for an empty bucket.
pub(super) fn resolve_partition_bucket(
    context: &mut Context,
    bucket: &PartitionBucket,
    event: Event,
) -> Option<Arc<CatalogEntry>> {
    let (entry, source) = match event {
        Event::Catalog { entry, source } => (Some(entry), Some(source)),
        _ => (context.buckets.find_entry(&bucket.name).cloned(), None),
    };
    let entry = entry.filter(|entry| source == Some(Source::Controller) || has_layout(entry, bucket.layout));
    if entry.is_none() {
        context.read_catalog(&bucket.name, source.map_or(Source::Node, |_| Source::Controller));
    }
    entry
}

pub(super) fn has_layout(entry: &CatalogEntry, layout: BucketLayout) -> bool {
    entry.current.iter().chain(&entry.deleted).any(|bucket| bucket.layout == layout)
}

pub(super) fn build_unknown_partition_error(name: &str) -> Error {
    let message = format!(
        "the bucket {name:?} of the partition does not exist in this cluster; after a recreation or a restore, call list_partitions again"
    );
    Error::new(ErrorCode::NoSuchBucket, message)
}

/// The progress through a partition.
pub(super) struct PartitionCursor {
    pub partition: Partition,
    /// The bucket of the partition's name that `position` refers to. 0 before the first page, and for all buckets.
    pub bucket_id: BucketId,
    pub position: Position,
    /// Ties a token to its operation and partition.
    token_domain: String,
    pub scanned_count: u64,
    call_count: usize,
    min_remaining_time: Option<Duration>,
}

impl PartitionCursor {
    pub fn decode(
        operation_name: &str,
        partition: &str,
        token: Option<&str>,
    ) -> Result<PartitionCursor, Error> {
        let (token_domain, partition) =
            (format!("{operation_name} {partition}"), Partition::decode(partition)?);
        let (bucket_id, position) = token.map_or(Ok(Default::default()), |token| {
            let payload = decode_checked(token, &token_domain);
            payload
                .and_then(|payload| codec::decode(&payload).ok())
                .ok_or_else(|| describe_invalid_token(token))
        })?;
        Ok(PartitionCursor {
            partition,
            bucket_id,
            position,
            token_domain,
            scanned_count: 0,
            call_count: 0,
            min_remaining_time: None,
        })
    }

    /// Continues in another bucket of the partition's name.
    pub fn enter_bucket(&mut self, layout: BucketLayout) {
        if layout.bucket_id != self.bucket_id {
            (self.bucket_id, self.position) = (layout.bucket_id, Position::default());
        }
        self.partition.bucket.as_mut().expect("the partition has a bucket").layout = layout;
    }

    pub fn is_exhausted(&self) -> bool {
        self.partition.find_next_range(&self.position).is_none()
    }

    pub fn encode_token(&self) -> Option<String> {
        let payload = codec::encode(&(self.bucket_id, &self.position));
        (!self.is_exhausted()).then(|| encode_checked(&payload, &self.token_domain))
    }

    /// Requests the next page from its shard. Returns false at the end of the partition.
    pub fn start_scan(&mut self, context: &mut Context, kind: BulkScanKind, max_rows: u32) -> bool {
        let Some(range) = self.partition.find_next_range(&self.position) else { return false };
        let remaining_time = context.get_remaining_time();
        self.min_remaining_time.get_or_insert(remaining_time - remaining_time / 4);
        self.call_count += 1;
        // A shard rejects the scan of a single bucket that is deleted, but its garbage still references volumes.
        let is_single_bucket = self.partition.bucket.is_some()
            && !matches!(&kind, BulkScanKind::Objects(filter) if filter.sealed_at.is_some());
        let scan = BulkScan { range, is_single_bucket, max_rows, kind };
        context.start_call(0, CallRequest::Positioned(ShardRequest::BulkScan(Box::new(scan))));
        true
    }

    /// Moves the cursor past the page in `reply`.
    pub fn accept_page(&mut self, reply: Result<Reply, Failure>) -> Result<BulkPage, Error> {
        match (reply, &self.partition.bucket) {
            (Ok(Reply::BulkPage(page)), _) if page.reached > self.position => {
                self.position = page.reached.clone();
                self.scanned_count += page.scanned_count;
                Ok(*page)
            }
            (Ok(_), _) => Err(build_protocol_error("BulkPage")),
            (Err(Failure::BucketDeleted), Some(bucket)) => Err(build_no_such_bucket(&bucket.name)),
            (Err(failure), _) => Err(failure.into_error()),
        }
    }

    /// Whether a page that has made progress may take another step. That must not risk the operation's timeout.
    pub fn may_continue(&self, context: &Context) -> bool {
        self.scanned_count < MAX_EMPTY_PAGE_ROW_COUNT
            && self.call_count < MAX_EMPTY_PAGE_CALL_COUNT
            && Some(context.get_remaining_time()) > self.min_remaining_time
    }
}
