//! The layout of the engine's key space. The first byte of a row key names its family.
//!
//! Cluster version 7 reserves these keys:
//!
//! | Family | First byte of the suffix | For |
//! |---|---|---|
//! | [`SHARD_FAMILY`] of an object shard | 1 | Garbage holds |
//! | | 2 | Recovery epochs |
//! | | 3 | Cluster settings |
//! | | 6 | The log of changes, by stamp |
//! | [`SHARD_FAMILY`] of the controller | 32 to 35 | Bucket settings |
//! | | 36 to 39 | Garbage holds and cluster settings |
//! | | 40 to 43 | Recovery epochs |
//! | | 44 to 47 | Retired nodes and failure domains |
//! | | 48 to 51 | Credentials |

use std::ops::RangeInclusive;

use zonemeta_protocol::{Position, PositionRange, ShardDescriptor, ShardId};
use zonemeta_storage::WriteBatchBuilder;

/// Each replica's own state, keyed by shard ID. It is not replicated.
pub const REPLICA_FAMILY: u8 = zonemeta_storage::LOCAL_ROW_PREFIX;
/// Replicated rows that belong to a shard as a whole, keyed by shard ID and a suffix. A split leaves them
/// with the parent.
pub const SHARD_FAMILY: u8 = 1;
pub const CHANGE_LOG_SUFFIX: u8 = 6;
/// Replicated rows that belong to an object key, keyed by its position and optionally `0x00` and a suffix.
/// They contain no shard ID, so a split moves no row.
pub const POSITION_FAMILIES: RangeInclusive<u8> = 2..=8;
/// The archived entries of standbys and of tails, keyed by shard ID, replica ID and index. They are not
/// replicated.
pub const STANDBY_ARCHIVE_FAMILY: u8 = 64;
pub const TAIL_ARCHIVE_FAMILY: u8 = 65;

/// Returns the key of a row in [`SHARD_FAMILY`].
pub fn encode_shard_key(shard_id: ShardId, suffix: &[u8]) -> Vec<u8> {
    [&[SHARD_FAMILY][..], &shard_id.0.to_be_bytes(), suffix].concat()
}

/// Returns the keys of a shard in a family that is keyed by shard ID.
pub(crate) fn build_shard_span(family: u8, shard_id: ShardId) -> zonemeta_storage::KeySpan {
    [shard_id.0, shard_id.0 + 1].map(|id| [&[family][..], &id.to_be_bytes()].concat()).into()
}

/// Returns the start and end keys of all replicated rows of a shard, in key order.
pub fn list_spans(descriptor: &ShardDescriptor) -> Vec<(Vec<u8>, Vec<u8>)> {
    let own = build_shard_span(SHARD_FAMILY, descriptor.id);
    std::iter::once(own).chain(iter_position_spans(&descriptor.range)).collect()
}

/// Iterates over the start and end keys of the rows of the positions in `range`, in key order.
pub fn iter_position_spans(range: &PositionRange) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let encode_key = |family, position: &Position| [&[family][..], &position.0].concat();
    POSITION_FAMILIES
        .filter(|_| range.start < range.end)
        .map(move |family| (encode_key(family, &range.start), encode_key(family, &range.end)))
}

pub(crate) fn erase_position_rows(range: &PositionRange, builder: &mut WriteBatchBuilder) {
    iter_position_spans(range).for_each(|(start, end)| builder.delete_range(&start, &end));
}
