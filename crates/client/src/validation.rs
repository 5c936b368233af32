//! Checks of an operation before anything is sent.

use zonemeta_protocol::limits::{self, validate_bucket_name, validate_key, validate_range};
use zonemeta_protocol::{Condition, Error, ListObjects, Operation, Position, RequestId, SLOT_COUNT, codec};

use crate::listing::validate_listing;
use crate::options::Options;
use crate::tasks::garbage::validate_garbage_listing;

/// The state of an operation, its call and its copy.
const OPERATION_OVERHEAD_BYTES: usize = 1024;
const LIST_ENTRY_BYTES: usize = 128;
/// A frame's limit, less room for a request's header and a position. A receiver closes the connection on a larger frame.
pub(crate) const MAX_REQUEST_CONTENT_BYTES: usize = limits::MAX_REQUEST_BYTES - (4 << 10);

pub(crate) fn validate_operation(operation: &Operation, options: &Options) -> Result<(), Error> {
    validate_range("max_attempts", options.max_attempts, 1, u32::MAX)?;
    match operation {
        Operation::CreateBucket { bucket, stripe_count, options } => {
            validate_bucket_name(bucket)?;
            validate_range("version_floor", options.version_floor, 0, limits::MAX_RESTORED_VERSION_FLOOR)?;
            validate_range("stripe_count", stripe_count.unwrap_or(1), 1, limits::MAX_STRIPE_COUNT)
        }
        Operation::DeleteBucket { bucket }
        | Operation::GetBucket { bucket }
        | Operation::ResumeBucketDeletion { bucket, .. } => validate_bucket_name(bucket),
        Operation::AcknowledgeGarbage { bucket, garbage_ids } => {
            validate_bucket_name(bucket)?;
            validate_range("garbage_ids count", garbage_ids.len(), 0, limits::MAX_BATCH_ITEMS)?;
            validate_request_size(codec::encode(garbage_ids).len())
        }
        Operation::PurgeBucket { bucket, deleted } => {
            validate_bucket_name(bucket)?;
            validate_range("stripe_count", deleted.layout.stripe_count, 1, limits::MAX_STRIPE_COUNT)
        }
        Operation::PutObject(put) => {
            validate_write(&put.bucket, &put.key, put.condition, put.request_id.as_ref())?;
            put.content.validate()
        }
        Operation::DeleteObject(delete) => {
            validate_write(&delete.bucket, &delete.key, delete.condition, delete.request_id.as_ref())
        }
        Operation::GetObject { bucket, key }
        | Operation::LocateKey { bucket, key }
        | Operation::SplitShard { bucket, key } => validate_path(bucket, key),
        Operation::GetOutcome { request_id } => validate_request_id(request_id),
        Operation::Write { target, mutation } | Operation::WriteToBucket { target, mutation, .. } => {
            validate_write(&target.bucket, &target.key, target.condition, target.request_id.as_ref())?;
            mutation.validate()
        }
        Operation::GetVersion { bucket, key, version } => {
            validate_path(bucket, key)?;
            validate_range("version", *version, 0, limits::MAX_INTEGER)
        }
        Operation::ListParts(request) => {
            validate_path(&request.bucket, &request.key)?;
            validate_range("max_parts", request.max_parts.unwrap_or(1), 1, limits::MAX_PAGE_ENTRIES)
        }
        Operation::ListObjects(request) => validate_bucket_listing(request),
        Operation::ListVersions(request) => validate_bucket_listing(&request.listing),
        Operation::ListUploads(request) => validate_bucket_listing(&request.listing),
        Operation::ListGarbage(request) => validate_garbage_listing(request),
        Operation::ListBuckets | Operation::Ping | Operation::GetStatus | Operation::VerifyShard { .. } => {
            Ok(())
        }
        Operation::CallNode { body, .. } => validate_request_size(codec::encode(body).len()),
        Operation::CallShard { request, .. } => {
            validate_request_size(codec::encode(request).len())?;
            request.get_position().map_or(Ok(()), validate_position)
        }
    }
}

fn validate_request_size(size_bytes: usize) -> Result<(), Error> {
    validate_range("encoded request size in bytes", size_bytes, 0, MAX_REQUEST_CONTENT_BYTES)
}

/// Estimates the memory that `operation` occupies while it runs.
pub(crate) fn estimate_size_bytes(operation: &Operation) -> usize {
    let variable_bytes = match operation {
        Operation::PutObject(put) => put.key.len() + put.content.estimate_size_bytes(),
        Operation::Write { target, mutation } | Operation::WriteToBucket { target, mutation, .. } => {
            target.key.len() + mutation.estimate_size_bytes()
        }
        Operation::AcknowledgeGarbage { garbage_ids, .. } => {
            garbage_ids.iter().map(|garbage_id| garbage_id.len() + OPERATION_OVERHEAD_BYTES).sum()
        }
        Operation::ListVersions(_)
        | Operation::ListUploads(_)
        | Operation::ListParts(_)
        | Operation::ListGarbage(_) => limits::MAX_PAGE_ENTRIES as usize * 4 * LIST_ENTRY_BYTES,
        Operation::DeleteObject(delete) => delete.key.len(),
        Operation::GetObject { key, .. } | Operation::LocateKey { key, .. } => key.len(),
        Operation::GetOutcome { request_id } => request_id.key.len(),
        Operation::ListObjects(request) => {
            request.max_keys.unwrap_or(limits::MAX_PAGE_ENTRIES) as usize * LIST_ENTRY_BYTES
        }
        Operation::CallShard { request, .. } => request.estimate_size_bytes(codec::encode(request).len()),
        Operation::CallNode { body, .. } => body.estimate_size_bytes(codec::encode(body).len()),
        _ => 0,
    };
    OPERATION_OVERHEAD_BYTES + variable_bytes
}

fn validate_bucket_listing(request: &ListObjects) -> Result<(), Error> {
    validate_bucket_name(&request.bucket)?;
    validate_listing(request)
}

/// No shard would ever accept a position outside the key space.
fn validate_position(position: &Position) -> Result<(), Error> {
    if !(Position::from_slot(0)..Position::from_slot(SLOT_COUNT)).contains(position) {
        let start = &position.0[..position.0.len().min(16)];
        return Err(Error::invalid_argument(format!(
            "position starts with {start:?}; expected one within the key space"
        )));
    }
    Ok(())
}

fn validate_path(bucket: &str, key: &str) -> Result<(), Error> {
    validate_bucket_name(bucket)?;
    validate_key(key)
}

fn validate_request_id(request_id: &RequestId) -> Result<(), Error> {
    validate_path(&request_id.bucket, &request_id.key)?;
    validate_range("UUID version of request_id", request_id.uuid.get_version_num(), 7, 7)
}

fn validate_write(
    bucket: &str,
    key: &str,
    condition: Condition,
    request_id: Option<&RequestId>,
) -> Result<(), Error> {
    validate_path(bucket, key)?;
    if let Condition::IfVersion(version) = condition {
        validate_range("if_version", version, 0, limits::MAX_INTEGER)?;
    }
    let Some(request_id) = request_id else { return Ok(()) };
    validate_request_id(request_id)?;
    if request_id.bucket != bucket || request_id.key != key {
        return Err(Error::invalid_argument(format!(
            "request_id names bucket {:?} and key {:?}; expected bucket {bucket:?} and key {key:?}",
            request_id.bucket, request_id.key
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::*;

    use super::estimate_size_bytes;

    fn build_calls(request: ShardRequest) -> [Operation; 3] {
        let build_node_call = |body| Operation::CallNode { node_id: NodeId(1), body: Box::new(body) };
        [
            build_node_call(RequestBody::Shard(ShardId(1), request.clone())),
            build_node_call(RequestBody::Relay(ShardId(1), Box::new(request.clone()))),
            Operation::CallShard { shard_id: ShardId(1), request: Box::new(request) },
        ]
    }

    #[test]
    fn charge_read_calls_their_encoded_size() {
        for call in build_calls(ShardRequest::Get { position: Position(vec![1; 100_000].into()) }) {
            assert!(call.is_read());
            assert!(estimate_size_bytes(&call) > 100_000);
        }
    }

    #[test]
    fn charge_write_calls_their_decoded_size() {
        let location = Location { volume_id: 1, blob_id: b"b"[..].into(), offset: None, length: None };
        let write = WriteRequest {
            position: Position::from_slot(0),
            uuid: Uuid::nil(),
            condition: Condition::None,
            mutation: Mutation::Put(ObjectContent { locations: vec![location; 1000], ..Default::default() }),
            version_base: 0,
            is_versioned: false,
            signature: Default::default(),
            is_recreated: false,
            bucket_created_at_s: 0,
        };
        for call in build_calls(ShardRequest::Write(write)) {
            assert!(!call.is_read());
            assert!(estimate_size_bytes(&call) > 1000 * size_of::<Location>());
        }
    }
}
