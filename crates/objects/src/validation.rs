//! Checks of untrusted requests that need no stored state.

use zonemeta_protocol::limits::{
    MAX_FILTERED_LOCATION_COUNT, MAX_KEY_BYTES, MAX_PAGE_ENTRIES, MAX_STRIPE_COUNT, validate_range,
};
use zonemeta_protocol::{
    BucketCommand, BucketId, BulkScan, BulkScanKind, Error, KeyQuery, LifecycleRule, Mutation, Position,
    Rejection, ScanKind, ScanRequest, ShardRequest, Uuid, decode_key,
};

use crate::lookup::KeyWrite;

/// A scan bound is a key or prefix, plus a suffix that selects a position among or after its rows.
const MAX_BOUND_BYTES: usize = MAX_KEY_BYTES + 24;

/// The node has checked that the request's position is in the shard's range.
pub(crate) fn validate_request(request: &ShardRequest) -> Result<(), Rejection> {
    validate_fields(request).map_err(|error| Rejection::InvalidArgument(error.message))
}

/// Returns the bucket of a position that has passed validation.
pub(crate) fn get_bucket_id(position: &Position) -> BucketId {
    position.split().expect("validation rejects truncated positions").1
}

fn validate_fields(request: &ShardRequest) -> Result<(), Error> {
    let position = match request {
        ShardRequest::Get { position } | ShardRequest::AcknowledgeGarbage { position, .. } => position,
        ShardRequest::Query { position, query } => {
            if let KeyQuery::Parts { max_parts, .. } = query {
                validate_range("max_parts", *max_parts, 1, MAX_PAGE_ENTRIES)?;
            } else if let KeyQuery::FilterGarbage { locations, .. } = query {
                validate_range("locations count", locations.len(), 0, MAX_FILTERED_LOCATION_COUNT)?;
            }
            position
        }
        ShardRequest::GetOutcome { position, uuid } => {
            validate_uuid(*uuid)?;
            position
        }
        ShardRequest::Write(write) => {
            validate_uuid(write.uuid)?;
            write.mutation.validate()?;
            &write.position
        }
        ShardRequest::EnterEpoch { .. } => return Ok(()),
        ShardRequest::SetRetention(request) => return request.policy.periods.validate(),
        ShardRequest::Scan(scan) => return validate_scan(scan),
        ShardRequest::ReadChangeLog(request) => return request.validate(),
        ShardRequest::BulkScan(scan) => return validate_bulk_scan(scan),
        ShardRequest::SetBucketState { layout, .. } => {
            return validate_range("stripe_count", layout.stripe_count, 1, MAX_STRIPE_COUNT);
        }
        ShardRequest::Bucket(request) => {
            if let BucketCommand::MergeDescriptor(descriptor) = &request.command {
                LifecycleRule::validate_rules(&descriptor.settings.lifecycle_rules)?;
            }
            return validate_range("stripe_count", request.layout.stripe_count, 1, MAX_STRIPE_COUNT);
        }
        ShardRequest::Reconcile(request) => {
            validate_range("catalog.era", request.catalog.era, 0, u16::MAX.into())?;
            let mut stripe_counts = (request.deletions.iter().map(|(layout, ..)| layout.stripe_count))
                .chain(request.page.descriptors.iter().map(|(layout, _)| layout.stripe_count));
            return stripe_counts
                .try_for_each(|count| validate_range("stripe_count", count, 1, MAX_STRIPE_COUNT));
        }
        ShardRequest::Control(_) | ShardRequest::StartVerification | ShardRequest::Reconfigure(_) => {
            return Err(Error::invalid_argument("request is a control request; expected an object request"));
        }
    };
    validate_key_position(position)
}

/// Checks an import against its bucket's options. A deleted bucket must answer first, since the client then continues
/// with a bucket that may have other options.
pub(crate) fn validate_import(write: &KeyWrite) -> Result<(), Error> {
    let Mutation::Import(import) = &write.mutation else { return Ok(()) };
    if import.is_delete_marker && !write.is_versioned {
        return Err(Error::invalid_argument("is_delete_marker is true; expected a bucket with versioning"));
    }
    crate::RelocatedBytes::decode_field(&import.relocated_bytes).map(drop)
}

fn validate_uuid(uuid: Uuid) -> Result<(), Error> {
    match uuid.get_version_num() {
        7 => Ok(()),
        version => {
            Err(Error::invalid_argument(format!("request_id UUID {uuid} has version {version}; expected 7")))
        }
    }
}

fn split_position<'a>(parameter: &str, position: &'a Position) -> Result<(u16, BucketId, &'a [u8]), Error> {
    position.split().ok_or_else(|| {
        Error::invalid_argument(format!("{parameter} is {:?}; expected a slot and a bucket ID", position.0))
    })
}

fn validate_key_position(position: &Position) -> Result<(), Error> {
    let (_, _, encoded_key) = split_position("position", position)?;
    validate_range("key length in bytes", encoded_key.len(), 1, MAX_KEY_BYTES)?;
    // Decoding allocates, and most keys are ASCII.
    let is_ascii = encoded_key.iter().fold(0, |bits, byte| bits | byte.wrapping_sub(1)).is_ascii();
    if !is_ascii && decode_key(encoded_key).is_none() {
        return Err(Error::invalid_argument(format!("position is {:?}; expected a UTF-8 key", position.0)));
    }
    Ok(())
}

fn validate_scan(scan: &ScanRequest) -> Result<(), Error> {
    validate_range("max_entries", scan.max_entries, 1, u32::MAX)?;
    if matches!(scan.kind, ScanKind::Garbage { .. }) {
        validate_range("delimiter length in bytes", scan.delimiter.len(), 0, 0)?;
    }
    let (start_slot, start_bucket_id, start_key) = split_position("range.start", &scan.range.start)?;
    let (end_slot, end_bucket_id, end_key) = split_position("range.end", &scan.range.end)?;
    validate_range("range.start key length in bytes", start_key.len(), 0, MAX_BOUND_BYTES)?;
    validate_range("range.end key length in bytes", end_key.len(), 0, MAX_BOUND_BYTES)?;
    if (start_slot, start_bucket_id) != (end_slot, end_bucket_id) || start_key >= end_key {
        let message = format!("range is {:?}; expected a nonempty range within one stripe", scan.range);
        return Err(Error::invalid_argument(message));
    }
    Ok(())
}

fn validate_bulk_scan(scan: &BulkScan) -> Result<(), Error> {
    validate_range("max_rows", scan.max_rows, 1, MAX_PAGE_ENTRIES)?;
    if let BulkScanKind::Objects(filter) = &scan.kind {
        filter.validate()?;
    }
    let (_, _, start_key) = split_position("range.start", &scan.range.start)?;
    validate_range("range.start key length in bytes", start_key.len(), 0, MAX_BOUND_BYTES)?;
    if scan.kind == BulkScanKind::Usage && !scan.range.start.is_valid_boundary() {
        return Err(Error::invalid_argument("range.start is invalid; expected a boundary"));
    }
    if !scan.range.end.is_valid_boundary() || scan.range.start >= scan.range.end {
        return Err(Error::invalid_argument("range.end is invalid; expected a boundary above range.start"));
    }
    Ok(())
}
