//! The writes to an existing version: its deletion, its relocation and the update of its metadata.

use zonemeta_protocol::{
    Feature, MetadataUpdate, ObjectContent, RecordStamp, Relocation, WriteFailure, WriteOutcome,
};
use zonemeta_storage::StorageResult;

use crate::key_change::{KeyChange, NewVersion, StoredVersion};
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, StoredDigest, decode_row};
use crate::related_rows::RelatedRows;
use crate::write::Evaluation;

impl ObjectMachine {
    pub(crate) fn delete_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        version: u64,
    ) -> StorageResult<WriteOutcome> {
        let position = evaluation.position;
        let history = decode_row(related.version.as_ref())?;
        let deleted = select_version(evaluation, history.as_ref(), Some(version));
        let mut released = Vec::new();
        if let Some(before) = deleted {
            if before.is_current {
                self.move_outcome(position, before.row, Vec::new())?;
            }
            let keeps_record = evaluation.record.is_some() && !before.is_current;
            let promoted = if keeps_record { None } else { find_promoted_row(related, version)? };
            // A marker below the current record is not promoted, but must inherit its fingerprints too.
            let preceding = decode_row(if before.is_current {
                related.newest_versions.first()
            } else {
                related.preceding_version.as_ref()
            })?;
            let change = KeyChange::DeleteVersion {
                before,
                promoted: promoted.as_ref(),
                preceding: preceding.as_ref(),
            };
            released = self.apply_key_change(evaluation, change)?;
            if before.row.packed.is_delete_marker() && !crate::rows::is_request_uuid(evaluation.uuid) {
                self.record_key_expiry(evaluation.context, position, before.row);
            }
        }
        self.record_version_deletion(evaluation.context, position, version);
        let version = self.assign_version(evaluation);
        if deleted.is_some_and(|deleted| deleted.is_current) && !evaluation.write.is_versioned {
            self.record_key_deletion(evaluation.context, position, version);
        }
        let is_marker_reported = deleted.is_some_and(|deleted| deleted.row.packed.is_delete_marker())
            && Feature::MarkerOutcomes.is_enabled(evaluation.context.cluster_version);
        let outcome = WriteOutcome::MarkerDeleted { version };
        let outcome = if is_marker_reported { outcome } else { outcome.omit_marker() };
        Ok(self.record_outcome(evaluation, outcome, released))
    }

    pub(crate) fn relocate_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        relocation: &Relocation,
    ) -> StorageResult<WriteOutcome> {
        let history = decode_row(related.version.as_ref())?.filter(|row| !row.packed.is_delete_marker());
        let Some(before) = select_version(evaluation, history.as_ref(), relocation.version)
            .filter(|version| version.row.packed.stamp.revision == relocation.if_revision)
        else {
            return Ok(self.record_failed_condition(evaluation));
        };
        let content =
            ObjectContent { locations: relocation.locations.clone(), ..before.row.packed.decode_content()? };
        self.store_revision(
            evaluation,
            before,
            &content,
            decode_row(related.newest_versions.first())?.as_ref(),
        )
    }

    pub(crate) fn update_metadata(
        &mut self,
        evaluation: &Evaluation<'_>,
        update: &MetadataUpdate,
    ) -> StorageResult<WriteOutcome> {
        let Some(row) = &evaluation.record else {
            return Ok(self.record_failure(evaluation, WriteFailure::NoSuchKey));
        };
        match update.apply_to(row.packed.decode_content()?) {
            Ok(content) => {
                self.store_revision(evaluation, StoredVersion { row, is_current: true }, &content, None)
            }
            Err(failure) => Ok(self.record_failure(evaluation, failure)),
        }
    }

    fn store_revision(
        &mut self,
        evaluation: &Evaluation<'_>,
        before: StoredVersion<'_>,
        content: &ObjectContent,
        marker: Option<&RecordRow<'_>>,
    ) -> StorageResult<WriteOutcome> {
        let after = self.build_revision(evaluation, before.row, content)?;
        let released = self.apply_key_change(evaluation, KeyChange::Revise { before, after, marker })?;
        let RecordStamp { version, revision, .. } = after.stamp;
        Ok(self.record_outcome(evaluation, WriteOutcome::Committed { version, revision }, released))
    }

    /// Returns the version in `row` with `content` and a new revision. It keeps the outcome that `row` holds.
    fn build_revision<'a>(
        &mut self,
        evaluation: &Evaluation<'_>,
        row: &RecordRow<'_>,
        content: &'a ObjectContent,
    ) -> StorageResult<NewVersion<'a>> {
        let stamp = RecordStamp { revision: self.assign_version(evaluation), ..row.packed.stamp };
        // The digest covers the original content.
        let digest = match row.digest {
            StoredDigest::Put | StoredDigest::PutIfAbsent => StoredDigest::Explicit(row.compute_digest()?),
            digest => digest,
        };
        Ok(NewVersion { uuid: row.uuid, digest, stamp, content: Some(content) })
    }
}

/// `history` is the history row of `version`, which defaults to that of the current record.
pub(crate) fn select_version<'a>(
    evaluation: &'a Evaluation<'_>,
    history: Option<&'a RecordRow<'a>>,
    version: Option<u64>,
) -> Option<StoredVersion<'a>> {
    let current = evaluation
        .record
        .as_ref()
        .filter(|row| version.is_none_or(|version| version == row.packed.stamp.version));
    current.or(history).map(|row| StoredVersion { row, is_current: current.is_some() })
}

/// Returns the newest history row other than `deleted_version`, unless it is a delete marker.
fn find_promoted_row(related: &RelatedRows, deleted_version: u64) -> StorageResult<Option<RecordRow<'_>>> {
    for value in &related.newest_versions {
        let row = RecordRow::decode(value)?;
        if row.packed.stamp.version != deleted_version {
            return Ok((!row.packed.is_delete_marker()).then_some(row));
        }
    }
    Ok(None)
}
