//! The layout of the engine's key space. The first byte of a row key names its family.

use std::ops::RangeInclusive;

use zonemeta_protocol::{ShardDescriptor, ShardId};

/// Each replica's own state, keyed by shard ID. It is not replicated.
pub const REPLICA_FAMILY: u8 = 0;
/// Replicated rows that belong to a shard as a whole, keyed by shard ID and a suffix.
pub const SHARD_FAMILY: u8 = 1;
/// Replicated rows that belong to an object key, keyed by its position and optionally `0x00` and a suffix.
/// They contain no shard ID, so a split moves no row.
pub const POSITION_FAMILIES: RangeInclusive<u8> = 2..=7;

/// Returns the key of a row in [`SHARD_FAMILY`].
pub fn encode_shard_key(shard_id: ShardId, suffix: &[u8]) -> Vec<u8> {
    [&[SHARD_FAMILY][..], &shard_id.0.to_be_bytes(), suffix].concat()
}

/// Returns the start and end keys of all replicated rows of a shard, in key order.
pub fn list_spans(descriptor: &ShardDescriptor) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut spans =
        vec![(encode_shard_key(descriptor.id, &[]), encode_shard_key(ShardId(descriptor.id.0 + 1), &[]))];
    let range = &descriptor.range;
    if range.start < range.end {
        spans.extend(POSITION_FAMILIES.map(|family| {
            ([&[family][..], &range.start.0].concat(), [&[family][..], &range.end.0].concat())
        }));
    }
    spans
}
