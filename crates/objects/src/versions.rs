//! The writes that name a version: its deletion, its relocation and its import.
//!
//! Invariant: the newest version of a key is its current record unless it is a delete marker. All other
//! versions and all markers are history rows.

use bytes::Bytes;
use zonemeta_protocol::{ImportedVersion, Record, RecordStamp, Relocation, WriteFailure, WriteOutcome};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, StoredDigest, build_outcome, encode_record};
use crate::related_rows::RelatedRows;
use crate::rows;
use crate::write::Evaluation;

fn decode_row(value: Option<&Bytes>) -> StorageResult<Option<RecordRow<'_>>> {
    value.map(|value| RecordRow::decode(value)).transpose()
}

impl ObjectMachine {
    pub(crate) fn delete_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        version: u64,
    ) -> StorageResult<WriteOutcome> {
        let position = evaluation.position;
        let current = evaluation.record.as_ref().filter(|record| record.packed.stamp.version == version);
        let mut released = Vec::new();
        if let Some(record) = current {
            released = record.packed.decode_locations()?;
            self.record_release(position, evaluation.uuid, record.packed.stamp.modified_at);
            self.move_outcome(position, record, Vec::new())?;
            self.write_record_row(position, None);
        } else if let Some(row) = decode_row(related.version.as_ref())? {
            released = row.packed.decode_locations()?;
            self.record_release(position, evaluation.uuid, row.packed.stamp.modified_at);
            self.pipeline.open_proposal().1.delete_row(&rows::encode_version_key(position, version));
        }
        if current.is_some() || evaluation.record.is_none() {
            self.promote_newest_version(evaluation, related, version)?;
        }
        let version = self.assign_version(evaluation);
        Ok(self.record_outcome(evaluation, WriteOutcome::Committed { version, revision: version }, released))
    }

    /// Restores the invariant for a key without a current record.
    fn promote_newest_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        deleted_version: u64,
    ) -> StorageResult<()> {
        for value in &related.newest_versions {
            let row = RecordRow::decode(value)?;
            if row.packed.stamp.version == deleted_version {
                continue;
            }
            if !row.packed.is_delete_marker() {
                let key = rows::encode_version_key(evaluation.position, row.packed.stamp.version);
                self.pipeline.open_proposal().1.delete_row(&key);
                self.write_record_row(evaluation.position, Some(value.clone()));
            }
            break;
        }
        Ok(())
    }

    pub(crate) fn relocate_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        relocation: &Relocation,
    ) -> StorageResult<WriteOutcome> {
        let is_selected = |row: &&RecordRow<'_>| {
            relocation.version.is_none_or(|version| version == row.packed.stamp.version)
        };
        let current = evaluation.record.as_ref().filter(is_selected);
        let history = decode_row(related.version.as_ref())?.filter(|row| !row.packed.is_delete_marker());
        let Some(row) =
            current.or(history.as_ref()).filter(|row| row.packed.stamp.revision == relocation.if_revision)
        else {
            return Ok(self.record_outcome(evaluation, WriteOutcome::PreconditionFailed, Vec::new()));
        };
        let mut content = row.packed.decode_content()?;
        let mut released = std::mem::replace(&mut content.locations, relocation.locations.clone());
        exclude_retained(&mut released, &content.locations);
        self.record_release(evaluation.position, evaluation.uuid, row.packed.stamp.modified_at);
        let stamp = RecordStamp { revision: self.assign_version(evaluation), ..row.packed.stamp };
        // The digest covers the original locations.
        let digest = StoredDigest::Explicit(row.compute_digest()?);
        let value = encode_record(row.uuid, digest, &stamp, Some(&content));
        match current {
            Some(_) => self.write_record_row(evaluation.position, Some(value)),
            None => self.write_version_row(evaluation.position, stamp.version, &value),
        }
        let outcome = WriteOutcome::Committed { version: stamp.version, revision: stamp.revision };
        Ok(self.record_outcome(evaluation, outcome, released))
    }

    pub(crate) fn import_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        import: &ImportedVersion,
    ) -> StorageResult<WriteOutcome> {
        let Record { version, revision, modified_at, ref content } = import.record;
        let newest_history = decode_row(related.newest_versions.first())?;
        let latest = evaluation.record.as_ref().or(newest_history.as_ref());
        let is_new_latest = latest.is_none_or(|row| row.packed.stamp.version < version);
        let is_accepted = match latest {
            None => !related.has_newer_delete,
            // Versions from one source order its writes. A write to this cluster has an unrelated version.
            Some(row) if is_new_latest => row.is_imported() || row.packed.stamp.modified_at < modified_at,
            Some(row) => {
                evaluation.write.is_versioned
                    && row.packed.stamp.version != version
                    && related.version.is_none()
            }
        };
        if !is_accepted {
            return Ok(self.record_failure(evaluation, WriteFailure::NotImported));
        }
        // Disk format 4 did not record which garbage was acknowledged.
        let is_legacy_version = evaluation.write.bucket_created_at_ms < self.clock.time.wall.upgraded_at_ms
            && version <= evaluation.write.version_base + self.legacy_version_counter;
        let may_be_collected = related.is_released
            || is_legacy_version
            || (evaluation.write.is_recreated && version <= evaluation.write.version_base)
            || self.buckets.collected.may_contain(evaluation.position, &import.record);
        if may_be_collected && !import.restore_deleted && !content.locations.is_empty() {
            return Ok(self.record_failure(evaluation, WriteFailure::MayBeCollected));
        }
        self.version_counter =
            self.version_counter.max(revision.saturating_sub(evaluation.write.version_base));
        let stamp = RecordStamp { version, revision, modified_at };
        let value = evaluation.encode_row(&stamp, (!import.is_delete_marker).then_some(content));
        if is_new_latest {
            self.supersede_record(evaluation, &content.locations)?;
            if !import.is_delete_marker {
                self.write_record_row(evaluation.position, Some(value));
                return Ok(build_outcome(&stamp));
            }
            self.write_record_row(evaluation.position, None);
        }
        self.write_version_row(evaluation.position, version, &value);
        Ok(self.record_outcome(evaluation, build_outcome(&stamp), Vec::new()))
    }
}
