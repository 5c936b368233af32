//! Checks of an operation before anything is sent.

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{Error, Operation, OperationMemory};

use crate::listing::validate_listing_token;
use crate::options::Options;
use crate::tasks::garbage::validate_garbage_token;
use crate::tasks::object_scan::validate_scan_token;
use crate::tasks::partition_garbage::validate_partition_garbage_token;

pub(crate) fn validate_operation(operation: &Operation, options: &Options) -> Result<(), Error> {
    validate_range("max_attempts", options.max_attempts, 1, u32::MAX)?;
    operation.validate()?;
    match operation {
        Operation::ListObjects(listing) => validate_listing_token(listing),
        Operation::ScanObjects(request) => validate_scan_token(request),
        Operation::ListPartitionGarbage(request) => validate_partition_garbage_token(request),
        Operation::ListVersions(request) => validate_listing_token(&request.listing),
        Operation::ListUploads(request) => validate_listing_token(&request.listing),
        Operation::ListGarbage(request) => validate_garbage_token(request),
        _ => Ok(()),
    }
}

/// Estimates the memory that `operation` occupies while it runs.
pub(crate) fn estimate_size_bytes(operation: &Operation) -> usize {
    let memory = operation.estimate_memory();
    OperationMemory::TYPICAL_OVERHEAD_BYTES + memory.request_bytes + memory.typical_result_bytes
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
