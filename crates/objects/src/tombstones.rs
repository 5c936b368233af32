//! Rows that record what was removed from a key, so that an import does not restore it unasked.
//!
//! They follow the key's outcomes in [`OUTCOME_FAMILY`], whose sweep purges them once their stripe has discarded them.
//! 0.2.0 reads each as the outcome of an aborted request, and purges it as such.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::{HexBytes, Location, Position, Timestamp, Uuid, WriteOutcome, codec};
use zonemeta_replication::MachineContext;
use zonemeta_storage::{RowReader, StorageResult};

use crate::machine::ObjectMachine;
use crate::record_row::RecordRow;
use crate::rows::{self, OUTCOME_FAMILY, StoredOutcome};
use crate::tombstone_retention::Retention;

/// Follows the position in the row key, and precedes an ID. No request ID starts with `0xFF`.
const KEY_SEPARATOR: [u8; 2] = [0, 0xFF];
/// The tombstone of a garbage row with more locations stands for all bytes of its key.
const MAX_FINGERPRINT_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum ImportTombstone {
    /// The latest delete of the key in an unversioned bucket, with the version that it returned. After an expiry, the
    /// version and the time of what has expired.
    Key { version: u64, deleted_at: Timestamp },
    /// A delete has named this version, which need not have existed.
    Version(u64),
    /// An acknowledged garbage row. `fingerprints` is `None` beyond [`MAX_FINGERPRINT_COUNT`].
    Garbage { fingerprints: Option<Vec<Location>> },
}

/// Returns the same extent of a blob that is named by a hash. A collision only refuses an import of the same key.
pub(crate) fn compute_fingerprint(location: &Location) -> Location {
    let volume_id = xxh3_64_with_seed(&location.blob_id.0, location.volume_id);
    Location { volume_id, blob_id: HexBytes::default(), ..*location }
}

/// Tells a tombstone from an outcome, given the key of a row in [`OUTCOME_FAMILY`].
pub fn is_tombstone_key(row_key: &[u8]) -> bool {
    row_key[..row_key.len().saturating_sub(size_of::<u128>())].ends_with(&KEY_SEPARATOR)
}

pub(crate) fn visit_tombstones(
    reader: &dyn RowReader,
    position: &Position,
    mut visit_tombstone: impl FnMut(ImportTombstone),
) -> StorageResult<()> {
    let key = rows::encode_position_key(OUTCOME_FAMILY, position);
    let [start, end] = [&KEY_SEPARATOR[..], &[1]].map(|suffix| [&key, suffix].concat());
    rows::visit_rows(reader, &start, &end, |_, value| {
        visit_tombstone(codec::decode::<(StoredOutcome, ImportTombstone)>(value)?.1);
        Ok(true)
    })
}

impl ObjectMachine {
    /// `version` is the one that the delete returns.
    pub(crate) fn record_key_deletion(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        version: u64,
    ) {
        self.write_tombstone(
            context,
            position,
            0,
            ImportTombstone::Key { version, deleted_at: context.get_timestamp() },
        );
    }

    /// For a record or a delete marker that a lifecycle rule removes. It still supersedes the older versions, and no others.
    pub(crate) fn record_key_expiry(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        row: &RecordRow<'_>,
    ) {
        let tombstone = match rows::find_expired_version(row.uuid) {
            Some(version) => ImportTombstone::Key { version, deleted_at: Timestamp(0) },
            None => ImportTombstone::Key {
                version: row.packed.stamp.version,
                deleted_at: row.packed.stamp.modified_at,
            },
        };
        self.write_tombstone(context, position, 0, tombstone);
    }

    pub(crate) fn record_version_deletion(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        version: u64,
    ) {
        self.write_tombstone(context, position, u128::from(version) + 1, ImportTombstone::Version(version));
    }

    /// `uuid` and `locations` are those of the acknowledged garbage row.
    pub(crate) fn record_collection(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        uuid: Uuid,
        locations: &[Location],
    ) {
        let fingerprints = (locations.len() <= MAX_FINGERPRINT_COUNT)
            .then(|| locations.iter().map(compute_fingerprint).collect());
        self.write_tombstone(context, position, uuid.as_u128(), ImportTombstone::Garbage { fingerprints });
    }

    /// Replaces the key's tombstone with the same `id`.
    fn write_tombstone(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
        id: u128,
        tombstone: ImportTombstone,
    ) {
        let mut key = rows::encode_position_key(OUTCOME_FAMILY, position);
        key.extend(KEY_SEPARATOR.into_iter().chain(id.to_be_bytes()));
        let value = codec::encode_stored(&(
            StoredOutcome { outcome: WriteOutcome::Aborted, digest: None },
            tombstone,
        ));
        if self.update_retention(context, position, key.len() + value.len()) != Retention::Discarded {
            self.pipeline.open_proposal().1.put_row(&key, &value);
            self.sweep.record_row(self.clock.time.horizon_ms.saturating_add(self.clock.get_retention_ms()));
        }
    }
}
