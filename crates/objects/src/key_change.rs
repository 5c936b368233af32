//! The only writer of record, history and part rows.
//!
//! Invariant: the newest version of a key is its current record unless it is a delete marker. All other
//! versions and all markers are history rows.

use bytes::Bytes;
use zonemeta_protocol::{Feature, Location, ObjectContent, Part, Position, RecordStamp, Uuid, codec};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, StoredDigest, encode_record, replace_relocated_bytes};
use crate::relocated_bytes::RelocatedBytes;
use crate::rows::{self, RECORD_FAMILY};
use crate::write::Evaluation;

/// More parts are removed by one range deletion, which bounds the entry. Range deletions slow the engine's
/// reads, so small uploads use none.
const MAX_SINGLY_DELETED_BYTES: usize = 256 << 10;

/// A version or a delete marker that a key has.
#[derive(Clone, Copy)]
pub(crate) struct StoredVersion<'a> {
    pub row: &'a RecordRow<'a>,
    /// False for a history row.
    pub is_current: bool,
}

/// A version or a delete marker to store.
#[derive(Clone, Copy)]
pub(crate) struct NewVersion<'a> {
    /// Of the request that created the version, like `digest`.
    pub uuid: Uuid,
    pub digest: StoredDigest,
    pub stamp: RecordStamp,
    /// `None` for a delete marker.
    pub content: Option<&'a ObjectContent>,
}

impl NewVersion<'_> {
    fn encode_row(&self) -> Bytes {
        encode_record(self.uuid, self.digest, &self.stamp, self.content)
    }

    fn encode_extended_row(&self, relocated: Option<RelocatedBytes>) -> StorageResult<Bytes> {
        let value = self.encode_row();
        match relocated {
            Some(relocated) => replace_relocated_bytes(&value, &relocated),
            None => Ok(value),
        }
    }

    fn get_locations(&self) -> &[Location] {
        self.content.map_or(&[], |content| &content.locations)
    }
}

/// A change of a key's versions or parts, with the rows that it replaces and those that it stores.
#[derive(Clone, Copy)]
pub(crate) enum KeyChange<'a> {
    /// `after` becomes the current record. In a versioned bucket, `before` becomes a history row.
    Put { before: Option<&'a RecordRow<'a>>, after: NewVersion<'a> },
    /// Leaves no current record. In a versioned bucket, `before` and `marker` become history rows.
    Delete { before: Option<&'a RecordRow<'a>>, marker: Option<NewVersion<'a>> },
    /// Removes `before`. The history row `promoted` becomes the current record. Without one, the history row
    /// `preceding` inherits the fingerprints of `before`.
    DeleteVersion {
        before: StoredVersion<'a>,
        promoted: Option<&'a RecordRow<'a>>,
        preceding: Option<&'a RecordRow<'a>>,
    },
    /// `after` is the version `before` with a higher revision. `marker` is the newest version of a key without a record.
    Revise { before: StoredVersion<'a>, after: NewVersion<'a>, marker: Option<&'a RecordRow<'a>> },
    /// Adds a version or a marker below the newest one.
    ImportNoncurrent { after: NewVersion<'a> },
    /// `before` is the part with the number of `after`.
    PutPart { upload_id: u64, before: Option<&'a Part>, after: &'a Part },
    /// `before` has all parts of an upload that is completed or aborted.
    DeleteParts { upload_id: u64, before: &'a [Part] },
}

impl ObjectMachine {
    /// Adds the row changes of `change` to the open proposal. Returns the locations that the replaced rows reference
    /// and the stored rows do not, which the caller must store as garbage or in a record.
    pub(crate) fn apply_key_change(
        &mut self,
        evaluation: &Evaluation<'_>,
        change: KeyChange<'_>,
    ) -> StorageResult<Vec<Location>> {
        self.schedule_change(evaluation, change);
        self.record_change(evaluation, change)?;
        self.count_change(evaluation, change)?;
        let position = evaluation.position;
        match change {
            KeyChange::Put { before, after } => {
                let inherited =
                    before.map_or(Ok(None), |row| row.find_inherited_bytes(after.get_locations()))?;
                let relocated = RelocatedBytes::merge_bytes(inherited, evaluation.decode_imported_bytes());
                self.write_record_row(position, Some(after.encode_extended_row(relocated)?));
                self.supersede_record(evaluation, before, after.get_locations())
            }
            KeyChange::Delete { before, marker } => {
                if before.is_some() {
                    self.write_record_row(position, None);
                }
                if let Some(marker) = marker {
                    let value = marker.encode_extended_row(evaluation.decode_imported_bytes())?;
                    self.write_history_row(position, marker.stamp.version, Some(&value));
                }
                self.supersede_record(evaluation, before, &[])
            }
            KeyChange::DeleteVersion { before, promoted, preceding } => {
                self.replace_version(position, before, None);
                if let Some(row) = promoted {
                    self.write_history_row(position, row.packed.stamp.version, None);
                    let value = match before.row.find_promoted_bytes(row)? {
                        Some(relocated) => replace_relocated_bytes(row.value, &relocated)?,
                        None => Bytes::copy_from_slice(row.value),
                    };
                    self.write_record_row(position, Some(value));
                } else if let Some(row) = preceding
                    && let Some(relocated) = before.row.find_promoted_bytes(row)?
                {
                    let value = replace_relocated_bytes(row.value, &relocated)?;
                    self.write_history_row(position, row.packed.stamp.version, Some(&value));
                }
                list_released(before.row, &[])
            }
            KeyChange::Revise { before, after, marker } => {
                self.revise_version(evaluation, before, after, marker)
            }
            KeyChange::ImportNoncurrent { after } => {
                let value = after.encode_extended_row(evaluation.decode_imported_bytes())?;
                self.write_history_row(position, after.stamp.version, Some(&value));
                Ok(Vec::new())
            }
            KeyChange::PutPart { upload_id, before, after } => {
                let key = rows::encode_part_key(position, upload_id, after.part_number);
                self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(after));
                let mut released = collect_locations(before);
                exclude_retained(&mut released, &after.locations);
                Ok(released)
            }
            KeyChange::DeleteParts { upload_id, before } => {
                self.delete_part_rows(position, upload_id, before);
                Ok(collect_locations(before))
            }
        }
    }

    /// Returns the released locations, and records them in the version and in the key's newest version. Deletions pass them
    /// to older versions, so whichever of these is current later has them.
    fn revise_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        before: StoredVersion<'_>,
        after: NewVersion<'_>,
        marker: Option<&RecordRow<'_>>,
    ) -> StorageResult<Vec<Location>> {
        let released = list_released(before.row, after.get_locations())?;
        let mut added = evaluation.decode_imported_bytes();
        if !released.is_empty() && Feature::SafeEdits.is_enabled(evaluation.context.cluster_version) {
            added =
                RelocatedBytes::merge_bytes(added, Some(RelocatedBytes::default().add_locations(&released)));
        }
        if let Some(row) =
            evaluation.record.as_ref().or(marker).filter(|_| !before.is_current && added.is_some())
            && let Some(relocated) = RelocatedBytes::merge_bytes(row.decode_relocated_bytes()?, added.clone())
        {
            let value = replace_relocated_bytes(row.value, &relocated)?;
            let newest = StoredVersion { row, is_current: evaluation.record.is_some() };
            self.replace_version(evaluation.position, newest, Some(value));
        }
        let value = after
            .encode_extended_row(RelocatedBytes::merge_bytes(before.row.decode_relocated_bytes()?, added))?;
        self.replace_version(evaluation.position, before, Some(value));
        Ok(released)
    }

    /// Moves `record` to the history of a versioned bucket. Otherwise returns the locations that it releases.
    fn supersede_record(
        &mut self,
        evaluation: &Evaluation<'_>,
        record: Option<&RecordRow<'_>>,
        retained: &[Location],
    ) -> StorageResult<Vec<Location>> {
        let Some(record) = record else { return Ok(Vec::new()) };
        if !evaluation.write.is_versioned {
            return list_released(record, retained);
        }
        self.write_history_row(evaluation.position, record.packed.stamp.version, Some(record.value));
        Ok(Vec::new())
    }

    /// `None` deletes the row, here and below.
    fn replace_version(&mut self, position: &Position, version: StoredVersion<'_>, value: Option<Bytes>) {
        if version.is_current {
            self.write_record_row(position, value);
        } else {
            self.write_history_row(position, version.row.packed.stamp.version, value.as_deref());
        }
    }

    fn write_record_row(&mut self, position: &Position, value: Option<Bytes>) {
        let key = rows::encode_position_key(RECORD_FAMILY, position);
        let (sequence, batch) = self.pipeline.open_proposal();
        match &value {
            Some(value) => batch.put_row(&key, value),
            None => batch.delete_row(&key),
        }
        if value.is_some() {
            self.empty_ranges.record_put(position);
        }
        self.directories.record_write(position, value.is_some());
        // A clone would allocate a reference count too, and release it after it has left the cache.
        self.in_flight_records.insert_row(Position(Bytes::copy_from_slice(&position.0)), value, sequence);
    }

    fn write_history_row(&mut self, position: &Position, version: u64, value: Option<&[u8]>) {
        self.history_free_ranges.record_write(position);
        let (key, (_, batch)) = (rows::encode_version_key(position, version), self.pipeline.open_proposal());
        match value {
            Some(value) => batch.put_row(&key, value),
            None => batch.delete_row(&key),
        }
    }

    fn delete_part_rows(&mut self, position: &Position, upload_id: u64, parts: &[Part]) {
        let build_key = |part_number| rows::encode_part_key(position, upload_id, part_number);
        let (_, batch) = self.pipeline.open_proposal();
        if parts.len() * build_key(0).len() > MAX_SINGLY_DELETED_BYTES {
            batch.delete_range(&build_key(0), &build_key(u32::MAX));
        } else {
            parts.iter().for_each(|part| batch.delete_row(&build_key(part.part_number)));
        }
    }
}

fn list_released(row: &RecordRow<'_>, retained: &[Location]) -> StorageResult<Vec<Location>> {
    let mut released = row.packed.decode_locations()?;
    exclude_retained(&mut released, retained);
    Ok(released)
}

pub(crate) fn collect_locations<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Vec<Location> {
    parts.into_iter().flat_map(|part| part.locations.iter().cloned()).collect()
}
