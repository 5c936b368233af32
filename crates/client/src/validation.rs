//! Checks of an operation before anything is sent.

use zonemeta_protocol::limits::{self, validate_bucket_name, validate_key, validate_range};
use zonemeta_protocol::{Condition, Error, Location, Operation, RequestId};

use crate::Options;
use crate::listing::validate_listing;

/// The state of an operation, its call and its copy.
const OPERATION_OVERHEAD_BYTES: usize = 1024;
const LIST_ENTRY_BYTES: usize = 128;

pub(crate) fn validate_operation(operation: &Operation, options: &Options) -> Result<(), Error> {
    validate_range("max_attempts", options.max_attempts, 1, u32::MAX)?;
    match operation {
        Operation::CreateBucket { bucket, stripe_count } => {
            validate_bucket_name(bucket)?;
            validate_range("stripe_count", stripe_count.unwrap_or(1), 1, limits::MAX_STRIPE_COUNT)
        }
        Operation::DeleteBucket { bucket } | Operation::ResumeBucketDeletion { bucket, .. } => {
            validate_bucket_name(bucket)
        }
        Operation::PutObject(put) => {
            validate_write(&put.bucket, &put.key, put.condition, put.request_id.as_ref())?;
            put.content.validate()
        }
        Operation::DeleteObject(delete) => {
            validate_write(&delete.bucket, &delete.key, delete.condition, delete.request_id.as_ref())
        }
        Operation::GetObject { bucket, key } | Operation::LocateKey { bucket, key } => {
            validate_path(bucket, key)
        }
        Operation::GetOutcome { request_id } => validate_request_id(request_id),
        Operation::ListObjects(request) => {
            validate_bucket_name(&request.bucket)?;
            validate_listing(request)
        }
        Operation::ListBuckets
        | Operation::GetStatus
        | Operation::VerifyShard { .. }
        | Operation::CallShard { .. } => Ok(()),
    }
}

/// Estimates the memory that `operation` occupies while it runs.
pub(crate) fn estimate_size_bytes(operation: &Operation) -> usize {
    let variable_bytes = match operation {
        Operation::PutObject(put) => {
            let metadata_bytes: usize =
                put.content.metadata.iter().map(|(name, value)| name.len() + value.len()).sum();
            put.key.len() + put.content.locations.len() * size_of::<Location>() + metadata_bytes
        }
        Operation::DeleteObject(delete) => delete.key.len(),
        Operation::GetObject { key, .. } | Operation::LocateKey { key, .. } => key.len(),
        Operation::GetOutcome { request_id } => request_id.key.len(),
        Operation::ListObjects(request) => {
            request.max_keys.unwrap_or(limits::MAX_PAGE_ENTRIES) as usize * LIST_ENTRY_BYTES
        }
        _ => 0,
    };
    OPERATION_OVERHEAD_BYTES + variable_bytes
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
