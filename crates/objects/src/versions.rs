//! The writes that name a version: its deletion and its relocation.
//!
//! Invariant: the newest version of a key is its current record unless it is a delete marker. All other
//! versions and all markers are history rows.

use zonemeta_protocol::{RecordStamp, Relocation, WriteOutcome};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, StoredDigest, decode_row, encode_record};
use crate::related_rows::RelatedRows;
use crate::rows;
use crate::write::Evaluation;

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
            self.move_outcome(position, record, Vec::new())?;
            self.write_record_row(position, None);
        } else if let Some(row) = decode_row(related.version.as_ref())? {
            released = row.packed.decode_locations()?;
            self.pipeline.open_proposal().1.delete_row(&rows::encode_version_key(position, version));
        }
        if current.is_some() || evaluation.record.is_none() {
            self.promote_newest_version(evaluation, related, version)?;
        }
        self.record_version_deletion(evaluation.context, position, version);
        let version = self.assign_version(evaluation);
        if current.is_some() && !evaluation.write.is_versioned {
            self.record_key_deletion(evaluation.context, position, version);
        }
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
        let stamp = RecordStamp { revision: self.assign_version(evaluation), ..row.packed.stamp };
        // The digest covers the original locations.
        let digest = match row.digest {
            StoredDigest::Put | StoredDigest::PutIfAbsent => StoredDigest::Explicit(row.compute_digest()?),
            digest => digest,
        };
        let value = encode_record(row.uuid, digest, &stamp, Some(&content));
        match current {
            Some(_) => self.write_record_row(evaluation.position, Some(value)),
            None => self.write_version_row(evaluation.position, stamp.version, &value),
        }
        let outcome = WriteOutcome::Committed { version: stamp.version, revision: stamp.revision };
        Ok(self.record_outcome(evaluation, outcome, released))
    }
}
