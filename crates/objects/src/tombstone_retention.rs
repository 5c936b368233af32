//! What a stripe keeps for imports: the bound on the space of its tombstones, and the offset of its versions.
//!
//! A stripe either has a tombstone for everything that was removed from it, or has discarded them for good and refuses
//! every import without `restore_deleted`. Like a bucket's status, that state has a row at the start of each part of a
//! stripe that the shard holds.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::IMPORTED_LOCATIONS_VERSION;
use zonemeta_protocol::{
    BucketId, BucketLayout, BucketState, CatalogSummary, DiskFullness, Position, STRIPE_PREFIX_BYTES,
    Timestamp, codec,
};
use zonemeta_replication::MachineContext;
use zonemeta_storage::StorageResult;

use crate::machine::ObjectMachine;
use crate::memory::estimate_hash_map_bytes;
use crate::rows::{BUCKET_FAMILY, encode_position_key};
use crate::validation::get_bucket_id;
use crate::write::Evaluation;

/// Follows the position in the row key. The key of a bucket's status is a shard boundary, which has no `0x00`
/// after its stripe prefix.
pub(crate) const ROW_KEY_SUFFIX: u8 = 0;
/// A stripe that has written no more tombstones than this keeps them.
const MAX_PERMANENT_TOMBSTONE_BYTES: u64 = 256 << 10;
/// Imports postpone the deadline in steps of the outcome retention divided by this, so few of them write the row.
const DEADLINE_STEPS_PER_RETENTION: u64 = 8;

type StripePrefix = [u8; STRIPE_PREFIX_BYTES];

/// The part of the row that 0.2.0 reads. That release refuses the imports within these bounds, and raises
/// `max_version` whenever it acknowledges garbage, of which it leaves no tombstone.
#[derive(Serialize, Deserialize)]
pub(crate) struct CollectedBounds {
    min_modified_at: Timestamp,
    max_version: u64,
}

impl CollectedBounds {
    const EMPTY: CollectedBounds = CollectedBounds { min_modified_at: Timestamp(u64::MAX), max_version: 0 };
    const ALL: CollectedBounds = CollectedBounds { min_modified_at: Timestamp(0), max_version: u64::MAX };
}

/// Follows the bounds in the row from cluster version 6 on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StripeUsage {
    /// Stops growing above [`MAX_PERMANENT_TOMBSTONE_BYTES`].
    written_bytes: u64,
    /// Above that limit, the shard time at which the tombstones are discarded.
    deadline_ms: Option<u64>,
    /// Whether the stripe has imported locations from a source whose later versions can exceed the bucket's.
    has_foreign_locations: bool,
    /// Keeps the versions that the stripe assigns above its imports, until the shard enters a recovery epoch.
    version_offset: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct StripeState {
    is_discarded: bool,
    usage: StripeUsage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Retention {
    Permanent,
    /// A later pass of the sweep must check the tombstones again.
    Temporary,
    Discarded,
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct RetentionTable {
    /// Omits the stripes of archived buckets.
    states: FxHashMap<StripePrefix, StripeState>,
    pub has_archived_states: bool,
}

fn get_stripe_prefix(position: &Position) -> StripePrefix {
    *position.0.first_chunk().expect("validation rejects truncated positions")
}

impl RetentionTable {
    pub fn is_own_row(row_key: &[u8]) -> bool {
        row_key.len() > 1 + STRIPE_PREFIX_BYTES && row_key.last() == Some(&ROW_KEY_SUFFIX)
    }

    pub fn load_row(&mut self, value: &[u8]) -> StorageResult<()> {
        let ((stripe, bounds), remainder): ((_, CollectedBounds), _) = codec::decode_prefix(value)?;
        let usage = if remainder.is_empty() { StripeUsage::default() } else { codec::decode(remainder)? };
        // A row that was added for a split that then failed is never updated.
        let state = self.states.entry(stripe).or_default();
        let version_offset = state.usage.version_offset.max(usage.version_offset);
        *state = StripeState { is_discarded: bounds.max_version > 0, usage }.max(*state);
        state.usage.version_offset = version_offset;
        Ok(())
    }

    pub fn insert_states(&mut self, other: RetentionTable) {
        self.states.extend(other.states);
    }

    /// Leaves the rows.
    pub fn remove_states(&mut self, bucket_id: BucketId, slots: &[u16]) {
        for &slot in slots {
            self.has_archived_states |=
                self.states.remove(&get_stripe_prefix(&Position::new(slot, bucket_id, &[]))).is_some();
        }
    }

    pub fn estimate_size_bytes(&self) -> usize {
        estimate_hash_map_bytes(&self.states)
    }

    fn get_state(&self, position: &Position) -> StripeState {
        self.states.get(&get_stripe_prefix(position)).copied().unwrap_or_default()
    }

    pub fn has_state(&self, position: &Position) -> bool {
        self.states.contains_key(&get_stripe_prefix(position))
    }

    fn iter_states(&self, layout: BucketLayout) -> impl Iterator<Item = &StripeState> {
        layout.iter_stripe_ranges().filter_map(|stripe| self.states.get(&get_stripe_prefix(&stripe.start)))
    }

    pub fn is_empty(&self) -> bool {
        self.states.is_empty() && !self.has_archived_states
    }

    pub fn get_version_offset(&self, position: &Position) -> u64 {
        self.get_state(position).usage.version_offset
    }

    pub fn find_max_version_offset(&self, layout: BucketLayout) -> u64 {
        self.iter_states(layout).map(|state| state.usage.version_offset).max().unwrap_or(0)
    }

    /// Returns the least counter that a deletion of the bucket may report. Its tombstones go with it, so its successor
    /// must refuse whatever can share bytes with its imports.
    pub fn compute_min_reported_counter(&self, layout: BucketLayout) -> u64 {
        if self.iter_states(layout).any(|state| state.usage.has_foreign_locations) {
            IMPORTED_LOCATIONS_VERSION
        } else {
            0
        }
    }

    pub fn has_had_tombstones(&self, position: &Position) -> bool {
        let state = self.get_state(position);
        state.is_discarded || state.usage.written_bytes > 0
    }

    /// Whether a version or bytes may have been removed from the stripe of `position` without a remaining tombstone.
    pub fn is_discarded(&self, position: &Position) -> bool {
        self.get_state(position).is_discarded
    }
}

impl ObjectMachine {
    /// Accounts for `added_bytes` of new tombstones in the stripe of `position`, and discards its tombstones if due.
    pub(crate) fn update_retention(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        added_bytes: usize,
    ) -> Retention {
        let StripeState { is_discarded, mut usage } = self.buckets.retention.get_state(position);
        if is_discarded
            || self.buckets.get_status(get_bucket_id(position)).value.state == BucketState::Deleted
        {
            return Retention::Discarded;
        }
        let now_ms = self.clock.time.now_ms;
        if usage.deadline_ms.is_none() {
            usage.written_bytes += added_bytes as u64;
            usage.deadline_ms = (usage.written_bytes > MAX_PERMANENT_TOMBSTONE_BYTES)
                .then(|| now_ms.saturating_add(self.clock.get_retention_ms()));
        }
        let is_discarded = usage.deadline_ms.is_some_and(|deadline_ms| {
            deadline_ms <= now_ms || context.disk_fullness > DiskFullness::Available
        });
        self.set_stripe_state(position, StripeState { is_discarded, usage });
        if is_discarded {
            Retention::Discarded
        } else if usage.deadline_ms.is_some() {
            Retention::Temporary
        } else {
            Retention::Permanent
        }
    }

    /// Keeps the tombstones of a stripe that is receiving imports, however many they are.
    pub(crate) fn extend_retention(&mut self, position: &Position) {
        let (mut state, retention_ms) =
            (self.buckets.retention.get_state(position), self.clock.get_retention_ms());
        let min_deadline_ms = self.clock.time.now_ms.saturating_add(retention_ms);
        if state.usage.deadline_ms.is_some_and(|deadline_ms| deadline_ms < min_deadline_ms) {
            state.usage.deadline_ms =
                Some(min_deadline_ms.saturating_add(retention_ms / DEADLINE_STEPS_PER_RETENTION));
            self.set_stripe_state(position, state);
        }
    }

    pub(crate) fn discard_tombstones(&mut self, position: &Position) {
        let state = StripeState { is_discarded: true, ..self.buckets.retention.get_state(position) };
        self.set_stripe_state(position, state);
    }

    /// Call before a reconciliation with `catalog` deletes or reopens buckets.
    pub(crate) fn reconcile_retention(&mut self, catalog: &CatalogSummary) {
        for prefix in Vec::from_iter(self.buckets.retention.states.keys().copied()) {
            let position = Position(prefix.to_vec().into());
            let bucket_id = get_bucket_id(&position);
            let was_deleted = self.buckets.get_status(bucket_id).value.state == BucketState::Deleted;
            match (was_deleted, catalog.current_ids.contains_id(bucket_id)) {
                // The sweep may have purged the tombstones.
                (true, true) => self.discard_tombstones(&position),
                (false, false) => self.sweep.record_row(0),
                _ => {}
            }
            self.seal_full_proposal();
        }
    }

    pub(crate) fn set_version_offset(&mut self, position: &Position, version_offset: u64) {
        let mut state = self.buckets.retention.get_state(position);
        state.usage.version_offset = version_offset;
        self.set_stripe_state(position, state);
    }

    pub(crate) fn record_imported_locations(&mut self, evaluation: &Evaluation<'_>) {
        if evaluation.write.version_base < IMPORTED_LOCATIONS_VERSION {
            let mut state = self.buckets.retention.get_state(evaluation.position);
            state.usage.has_foreign_locations = true;
            self.set_stripe_state(evaluation.position, state);
        }
    }

    fn set_stripe_state(&mut self, position: &Position, state: StripeState) {
        if self.buckets.retention.states.insert(get_stripe_prefix(position), state).unwrap_or_default()
            != state
        {
            let stripe_start = Position(position.0.slice(..STRIPE_PREFIX_BYTES));
            self.write_retention_row(&stripe_start.max(self.range.start.clone()));
        }
    }

    /// Stores the state of a stripe, if it has any, for the part of it that begins at `start`.
    pub(crate) fn write_retention_row(&mut self, start: &Position) {
        let Some((stripe, state)) = self.buckets.retention.states.get_key_value(&get_stripe_prefix(start))
        else {
            return;
        };
        let bounds = if state.is_discarded { CollectedBounds::ALL } else { CollectedBounds::EMPTY };
        let mut value = codec::encode_stored(&(stripe, bounds));

        codec::encode_stored_into(&state.usage, &mut value);

        let mut key = encode_position_key(BUCKET_FAMILY, start);
        key.push(ROW_KEY_SUFFIX);
        self.pipeline.open_proposal().1.put_row(&key, &value);
    }
}
