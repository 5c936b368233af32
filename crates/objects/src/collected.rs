//! Bounds on the versions whose bytes may have been collected, which an import must not restore unasked.
//!
//! Until its acknowledgement, a garbage row shows exactly what was released. A tombstone for each version would
//! then grow without limit, so only two bounds for each stripe remain. Like a bucket's status, they have a row at
//! the start of each part of a stripe that the shard holds.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{Position, Record, STRIPE_PREFIX_BYTES, Timestamp, Uuid, codec, get_uuid_time_ms};
use zonemeta_storage::StorageResult;

use crate::machine::ObjectMachine;
use crate::rows::{BUCKET_FAMILY, encode_position_key};

/// Follows the position in the row key. The key of a bucket's status is a shard boundary, which has no `0x00`
/// after its stripe prefix.
const ROW_KEY_SUFFIX: u8 = 0;

type StripePrefix = [u8; STRIPE_PREFIX_BYTES];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CollectedBounds {
    /// At most the modification time of every record whose released locations were acknowledged.
    min_modified_at: Timestamp,
    /// At least the version of every such record.
    max_version: u64,
}

impl CollectedBounds {
    const EMPTY: CollectedBounds = CollectedBounds { min_modified_at: Timestamp(u64::MAX), max_version: 0 };
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct CollectedTable(FxHashMap<StripePrefix, CollectedBounds>);

fn get_stripe_prefix(position: &Position) -> StripePrefix {
    *position.0.first_chunk().expect("validation rejects truncated positions")
}

fn compute_min_modified_at(uuid: Uuid) -> Timestamp {
    Timestamp(get_uuid_time_ms(uuid).saturating_sub(MAX_REQUEST_ID_SKEW_MS))
}

impl CollectedTable {
    pub fn is_own_row(row_key: &[u8]) -> bool {
        row_key.len() > 1 + STRIPE_PREFIX_BYTES && row_key.last() == Some(&ROW_KEY_SUFFIX)
    }

    pub fn load_row(&mut self, value: &[u8]) -> StorageResult<()> {
        let (stripe, bounds) = codec::decode(value)?;
        self.widen_bounds(stripe, bounds);
        Ok(())
    }

    pub fn may_contain(&self, position: &Position, record: &Record) -> bool {
        self.0.get(&get_stripe_prefix(position)).is_some_and(|bounds| {
            record.version <= bounds.max_version && record.modified_at >= bounds.min_modified_at
        })
    }

    /// Returns whether the bounds have changed.
    fn widen_bounds(&mut self, stripe: StripePrefix, other: CollectedBounds) -> bool {
        let bounds = self.0.entry(stripe).or_insert(CollectedBounds::EMPTY);
        let previous = *bounds;
        bounds.min_modified_at = bounds.min_modified_at.min(other.min_modified_at);
        bounds.max_version = bounds.max_version.max(other.max_version);
        *bounds != previous
    }
}

impl ObjectMachine {
    /// `uuid` is that of the garbage row. For an overwrite of a put it implies the bound, so no row is written.
    pub(crate) fn record_release(&mut self, position: &Position, uuid: Uuid, modified_at: Timestamp) {
        if modified_at >= compute_min_modified_at(uuid) {
            return;
        }
        self.widen_collected_bounds(
            position,
            CollectedBounds { min_modified_at: modified_at, ..CollectedBounds::EMPTY },
        );
    }

    pub(crate) fn record_collection(&mut self, position: &Position, uuid: Uuid, max_version: u64) {
        self.widen_collected_bounds(
            position,
            CollectedBounds { max_version, min_modified_at: compute_min_modified_at(uuid) },
        );
    }

    fn widen_collected_bounds(&mut self, position: &Position, bounds: CollectedBounds) {
        if self.buckets.collected.widen_bounds(get_stripe_prefix(position), bounds) {
            let stripe_start = Position(position.0.slice(..STRIPE_PREFIX_BYTES));
            self.write_collected_bounds(&stripe_start.max(self.range.start.clone()));
        }
    }

    /// Stores the bounds of a stripe, if it has any, for the part of it that begins at `start`.
    pub(crate) fn write_collected_bounds(&mut self, start: &Position) {
        if let Some(row) = self.buckets.collected.0.get_key_value(&get_stripe_prefix(start)) {
            let mut key = encode_position_key(BUCKET_FAMILY, start);
            key.push(ROW_KEY_SUFFIX);
            self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(&row));
        }
    }
}
