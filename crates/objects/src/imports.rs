//! The import of a version: whether it is skipped, refused or executed, and its row changes.

use std::cell::LazyCell;

use zonemeta_protocol::{
    Feature, ImportedVersion, Location, Mutation, Position, Record, RecordStamp, Timestamp, Uuid,
    WriteFailure, WriteOutcome, get_uuid_time_ms,
};
use zonemeta_storage::{RowReader, StorageResult};

use crate::extents::ExtentSet;
use crate::key_change::{KeyChange, NewVersion, StoredVersion};
use crate::machine::ObjectMachine;
use crate::record_row::{ImportRevisions, RecordRow, StoredDigest, decode_row, replace_relocated_bytes};
use crate::related_rows::RelatedRows;
use crate::relocated_bytes::RelocatedBytes;
use crate::rows::{self, GARBAGE_FAMILY, OUTCOME_FAMILY, RECORD_FAMILY};
use crate::tombstones::{ImportTombstone, compute_fingerprint, visit_tombstones};
use crate::write::Evaluation;

/// Follows the position in the key of an import's row. No request ID starts with `0xFE`.
const IMPORT_KEY_SEPARATOR: [u8; 2] = [0, 0xFE];

/// What the rows of a key show of the deletes and releases that an import would undo.
#[derive(Clone, Copy, Default)]
pub(crate) struct Removals {
    /// The time of a delete that left the key absent, if that is newer than the record by version or by time.
    newer_delete_at: Option<Timestamp>,
    /// Whether a delete named the record's version, or one without a tombstone may be newer than the record.
    is_version_deleted: bool,
    /// Whether bytes of the record are or were in a garbage row. A collector deletes them before it acknowledges it.
    is_released: bool,
}

impl Removals {
    /// `is_absent` is true for a key without any version. Its bucket may have had no versioning when it was deleted.
    pub fn read_rows(
        reader: &dyn RowReader,
        position: &Position,
        record: &Record,
        is_absent: bool,
    ) -> StorageResult<Removals> {
        let extents = LazyCell::new(|| {
            ExtentSet::from_iter(&Vec::from_iter(record.content.locations.iter().map(compute_fingerprint)))
        });
        let shares_bytes = |fingerprint: &Location| extents.overlaps_location(fingerprint);
        let is_newer = |version, time| version >= record.version || time >= record.modified_at;
        let (mut removals, mut has_delete_tombstone) = (Removals::default(), false);
        visit_tombstones(reader, position, |tombstone| {
            has_delete_tombstone |= !matches!(tombstone, ImportTombstone::Garbage { .. });
            match tombstone {
                ImportTombstone::Key { version, deleted_at } => {
                    removals.newer_delete_at = is_newer(version, deleted_at).then_some(deleted_at)
                }
                ImportTombstone::Version(version) => removals.is_version_deleted |= version == record.version,
                ImportTombstone::Garbage { fingerprints: Some(fingerprints) } => {
                    removals.is_released |= fingerprints.iter().any(shares_bytes)
                }
                ImportTombstone::Garbage { fingerprints: None } => {
                    removals.is_released |= !record.content.locations.is_empty()
                }
            }
        })?;
        rows::visit_key_rows(reader, GARBAGE_FAMILY, position, |_, value| {
            let locations = rows::decode_garbage(value)?.locations;
            removals.is_released |=
                locations.iter().any(|location| shares_bytes(&compute_fingerprint(location)));
            Ok(!removals.is_released)
        })?;
        if is_absent && !has_delete_tombstone {
            // A delete that 0.2.0 executed has left only its outcome, which looks like that of any other write.
            for family in [OUTCOME_FAMILY, GARBAGE_FAMILY] {
                rows::visit_key_rows(reader, family, position, |key, value| {
                    let time = Timestamp(get_uuid_time_ms(rows::decode_outcome_key_uuid(key)?));
                    removals.is_version_deleted |= matches!(rows::decode_outcome(value)?.outcome,
                        WriteOutcome::Committed { version, revision: 1.. } | WriteOutcome::MarkerDeleted { version }
                        if is_newer(version, time));
                    Ok(!removals.is_version_deleted)
                })?;
            }
        }
        Ok(removals)
    }
}

/// Returns the key of the row that shows the committed import `uuid` once its outcome has left the record. A search among the
/// outcomes would read every later write of the key. The sweep purges it like an outcome.
pub(crate) fn encode_import_key(position: &Position, uuid: Uuid) -> Vec<u8> {
    [&[OUTCOME_FAMILY], &position.0[..], &IMPORT_KEY_SEPARATOR, uuid.as_bytes()].concat()
}

/// Whether an import of the key with a request ID after `uuid` is applied. Its version can be the result of `uuid` in its source.
///
/// The entry that replaces an imported record writes its [row](encode_import_key), so reads in this order meet one of them.
pub(crate) fn has_later_import(
    reader: &dyn RowReader,
    position: &Position,
    uuid: Uuid,
) -> StorageResult<bool> {
    let is_later = |other| get_uuid_time_ms(other) > get_uuid_time_ms(uuid);
    let record = reader.get(&rows::encode_position_key(RECORD_FAMILY, position))?;
    let mut is_found =
        decode_row(record.as_ref())?.is_some_and(|row| row.is_imported() && is_later(row.uuid));
    let [start, end] = [uuid, Uuid::max()].map(|bound| encode_import_key(position, bound));
    rows::visit_rows(reader, &start, &end, |key, _| {
        is_found |= is_later(rows::decode_outcome_key_uuid(key)?);
        Ok(!is_found)
    })?;
    Ok(is_found)
}

/// Whether `record` is the version in `row` after a relocation or a metadata update in its source, and this cluster
/// has done neither.
fn is_later_revision(record: &Record, row: &RecordRow<'_>) -> StorageResult<bool> {
    let (stamp, revisions) = (&row.packed.stamp, row.find_import_revisions()?);
    if record.revision <= revisions.source
        || stamp.revision != revisions.committed
        || row.packed.is_delete_marker()
    {
        return Ok(false);
    }
    let (size, checksum) = row.packed.decode_size_and_checksum()?;
    Ok(stamp.modified_at == record.modified_at
        && size == record.content.size
        && checksum == record.content.checksum)
}

/// Whether `record` is newer than `row`, whose version is lower. Versions from one source order its writes. A write to this
/// cluster has an unrelated version.
fn is_superseded(row: &RecordRow<'_>, record: &Record) -> bool {
    row.is_imported() || row.packed.stamp.modified_at < record.modified_at
}

impl Evaluation<'_> {
    /// Returns the fingerprints that an import brings from its source. Validation has decoded them once.
    #[inline]
    pub(crate) fn decode_imported_bytes(&self) -> Option<RelocatedBytes> {
        let Mutation::Import(import) = &self.write.mutation else { return None };
        let relocated = RelocatedBytes::decode_field(&import.relocated_bytes).ok().flatten();
        relocated.filter(|_| Feature::SafeEdits.is_enabled(self.context.cluster_version))
    }
}

impl ObjectMachine {
    pub(crate) fn import_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        import: &ImportedVersion,
    ) -> StorageResult<WriteOutcome> {
        let (&Evaluation { context, position, write, .. }, record) = (evaluation, &import.record);
        self.extend_retention(position);
        let (history, newest_history) =
            (decode_row(related.version.as_ref())?, decode_row(related.newest_versions.first())?);
        if let (None, Some(marker)) = (&evaluation.record, &newest_history)
            && rows::find_expired_version(marker.uuid).is_some_and(|version| version < record.version)
            // The bucket's own export has that marker itself.
            && !(import.is_delete_marker && marker.packed.stamp.version == record.version)
            && let preceding = decode_row(related.newest_versions.get(1))?
            && preceding
                .as_ref()
                .is_none_or(|row| row.packed.stamp.version < record.version && is_superseded(row, record))
        {
            return self.import_above_expiry(evaluation, related, import, marker, preceding);
        }
        let latest = evaluation.record.as_ref().or(newest_history.as_ref());
        let existing = latest.filter(|row| row.packed.stamp.version == record.version).or(history.as_ref());
        let is_latest = latest.is_none_or(|row| row.packed.stamp.version <= record.version);
        let is_accepted = match (existing, latest) {
            (Some(row), _) => !import.is_delete_marker && is_later_revision(record, row)?,
            // Once the delete's outcome has expired, released bytes are reported, as in a versioned bucket.
            (None, None) => related.removals.newer_delete_at.is_none_or(|deleted_at| {
                deleted_at.0 < self.clock.time.horizon_ms && related.removals.is_released
            }),
            (None, Some(row)) if is_latest => is_superseded(row, record),
            (None, Some(_)) => write.is_versioned,
        };
        // A delete without versioning or an expiry has removed this version, so it must not return as a noncurrent one either.
        let is_deleted = existing.is_none() && !is_latest && related.removals.newer_delete_at.is_some();
        let Removals { newer_delete_at, is_version_deleted, is_released } = related.removals;
        if !is_accepted
            || write.keeps_deletes && (newer_delete_at.is_some() || is_version_deleted || is_released)
        {
            return Ok(self.record_failure(evaluation, WriteFailure::NotImported));
        } else if !import.restore_deleted
            && (is_deleted || self.may_be_removed(evaluation, &related.removals, import))
            || write.keeps_deletes && self.buckets.retention.is_discarded(position)
        {
            return Ok(self.record_failure(evaluation, WriteFailure::MayBeCollected));
        }

        let mut stamp = RecordStamp {
            version: record.version,
            revision: record.revision,
            modified_at: record.modified_at,
        };
        // A stale `if_revision` must not match the new row. In a versioned bucket, the source itself can have
        // relocated an old version to a higher revision than that of its successor.
        if let Some(replaced) = existing.or(latest.filter(|_| is_latest))
            && (!write.is_versioned
                || replaced.packed.stamp.revision != replaced.find_import_revisions()?.source)
        {
            stamp.revision = stamp.revision.max(replaced.packed.stamp.revision + 1);
        }
        self.raise_version_counter(evaluation, stamp.revision);
        let digest = if stamp.revision != stamp.version {
            let revisions = ImportRevisions { source: record.revision, committed: stamp.revision };
            StoredDigest::Import(write.compute_digest(), revisions)
        } else {
            write.build_stored_digest()
        };
        let content = (!import.is_delete_marker).then_some(&record.content);
        let after = NewVersion { uuid: evaluation.uuid, digest, stamp, content };

        if Feature::SafeRestores.is_enabled(context.cluster_version) {
            // An importer whose clock is ahead must not block the key's writes.
            let time_ms = get_uuid_time_ms(evaluation.uuid).min(context.median_clock.latest_ms);
            self.imported_at_ms = self.imported_at_ms.max(time_ms);
        }
        if !record.content.locations.is_empty() {
            self.record_imported_locations(evaluation);
        }
        if let Some(row) = existing {
            let before = StoredVersion { row, is_current: is_latest };
            let change = KeyChange::Revise { before, after, marker: newest_history.as_ref() };
            let released = self.apply_key_change(evaluation, change)?;
            self.move_outcome(position, row, released)?;
        } else if is_latest {
            self.replace_latest_version(evaluation, Some(after))?;
        } else {
            self.apply_key_change(evaluation, KeyChange::ImportNoncurrent { after })?;
        }
        let outcome = WriteOutcome::Committed { version: stamp.version, revision: stamp.revision };
        if is_latest && !import.is_delete_marker {
            return Ok(outcome);
        }
        Ok(self.record_outcome(evaluation, outcome, Vec::new()))
    }

    /// Removes the `marker` with which a lifecycle rule has expired an older version, and then executes the import. The rule
    /// would not have added it if the import had come first. `preceding` is the newest history row below it.
    fn import_above_expiry(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        import: &ImportedVersion,
        marker: &RecordRow<'_>,
        preceding: Option<RecordRow<'_>>,
    ) -> StorageResult<WriteOutcome> {
        if !import.restore_deleted && self.may_be_removed(evaluation, &related.removals, import) {
            return Ok(self.record_failure(evaluation, WriteFailure::MayBeCollected));
        }
        let before = StoredVersion { row: marker, is_current: false };
        let promoted = preceding.as_ref().filter(|row| !row.packed.is_delete_marker());
        // The marker can hold the fingerprints of older versions.
        let mut value = related.newest_versions.get(1).cloned();
        if let Some(row) = &preceding
            && let Some(relocated) = marker.find_promoted_bytes(row)?
        {
            value = Some(replace_relocated_bytes(row.value, &relocated)?);
        }
        self.apply_key_change(
            evaluation,
            KeyChange::DeleteVersion { before, promoted, preceding: preceding.as_ref() },
        )?;
        let (record, newest_marker) = if promoted.is_some() { (value, None) } else { (None, value) };
        let related = RelatedRows {
            newest_versions: Vec::from_iter(newest_marker),
            removals: related.removals,
            ..RelatedRows::default()
        };
        self.import_version(
            &Evaluation { record: decode_row(record.as_ref())?, ..*evaluation },
            &related,
            import,
        )
    }

    /// Whether this cluster may have deleted the version of `import`, or collected bytes of it.
    fn may_be_removed(
        &self,
        evaluation: &Evaluation<'_>,
        removals: &Removals,
        import: &ImportedVersion,
    ) -> bool {
        let (write, version) = (evaluation.write, import.record.version);
        // Disk format 4 did not record which garbage was acknowledged.
        let is_legacy_version = write.bucket_created_at_ms < self.clock.time.wall.upgraded_at_ms
            && version <= write.version_base + self.legacy_version_counter;
        // 0.2.0 left no trace of a delete, nor of the bytes that a deleted bucket had imported.
        let lacks_tombstones =
            self.tombstones_since_ms.is_none_or(|time_ms| write.bucket_created_at_ms < time_ms);
        removals.is_released
            || lacks_tombstones
            || removals.is_version_deleted
            || is_legacy_version
            || (write.is_recreated && import.may_overlap_deleted_bucket(write.version_base))
            || self.buckets.retention.is_discarded(evaluation.position)
    }
}
