//! Decides whether a write is `precondition_failed`.

use zonemeta_protocol::{Condition, Location, Mutation, Position, WriteOutcome};
use zonemeta_storage::{RowReader, StorageResult};

use crate::extents::exclude_retained;
use crate::record_row::{RecordRow, decode_row};
use crate::related_rows::RelatedRows;
use crate::rows::{self, GARBAGE_FAMILY, OUTCOME_FAMILY};
use crate::versions::select_version;
use crate::write::Evaluation;

/// Whether a write with a revision above `last_revision` has updated the metadata of `record`, or without one, has written
/// the key. Only outcomes show a delete without versioning, and tell an update from a relocation.
pub(crate) fn has_later_outcome(
    reader: &dyn RowReader,
    position: &Position,
    record: Option<RecordRow<'_>>,
    last_revision: u64,
) -> StorageResult<bool> {
    let stamp = record.map(|row| row.packed.stamp);
    if stamp.is_some_and(|stamp| stamp.revision <= last_revision) {
        return Ok(false);
    }
    let has_outcome = |family| {
        let mut is_found = false;
        rows::visit_key_rows(reader, family, position, |_, value| {
            is_found = matches!(rows::decode_outcome(value)?.outcome, WriteOutcome::Committed { version, revision }
                if revision > last_revision && stamp.is_none_or(|stamp| stamp.version == version));
            Ok(!is_found)
        })
        .map(|_| is_found)
    };
    // The outcome of a relocation is in its garbage row, so a revision without one is an update whose outcome has expired.
    Ok(has_outcome(OUTCOME_FAMILY)? || has_outcome(GARBAGE_FAMILY)? == stamp.is_none())
}

/// Whether a request has been assigned a version above `last_revision`. With versioning, only its outcome shows the deletion
/// of a version.
pub(crate) fn has_later_version(
    reader: &dyn RowReader,
    position: &Position,
    last_revision: u64,
) -> StorageResult<bool> {
    let mut is_found = false;
    for family in [OUTCOME_FAMILY, GARBAGE_FAMILY] {
        rows::visit_key_rows(reader, family, position, |key, value| {
            is_found |= matches!(rows::decode_outcome(value)?.outcome,
                WriteOutcome::Committed { version, .. } | WriteOutcome::MarkerDeleted { version } if version > last_revision)
                && rows::is_request_uuid(rows::decode_outcome_key_uuid(key)?);
            Ok(!is_found)
        })?;
    }
    Ok(is_found)
}

impl Evaluation<'_> {
    /// `related` is present if [`RelatedRows::is_needed`].
    pub(crate) fn is_condition_met(&self, related: Option<&RelatedRows>) -> StorageResult<bool> {
        let record = self.record.as_ref();
        Ok(match self.write.condition {
            Condition::None | Condition::IfNotDeleted => true,
            Condition::IfAbsent => record.is_none(),
            Condition::IfVersion(version) => record.is_some_and(|row| row.packed.stamp.version == version),
            Condition::IfRevision { revision, version } => {
                let deleted_version = match self.write.mutation {
                    Mutation::DeleteVersion { version } => Some(version),
                    _ => None,
                };
                let history =
                    decode_row(deleted_version.and(related).and_then(|rows| rows.version.as_ref()))?
                        .filter(|row| !row.packed.is_delete_marker());
                select_version(self, history.as_ref(), deleted_version)
                    .is_some_and(|selected| selected.row.packed.stamp.revision == revision)
                    && (version.is_none() || version == record.map(|row| row.packed.stamp.version))
            }
            Condition::IfLatestVersion(version) => {
                let marker = decode_row(related.and_then(|rows| rows.newest_versions.first()))?;
                let marker = marker.filter(|row| row.packed.is_delete_marker());
                record.or(marker.as_ref()).is_some_and(|row| row.packed.stamp.version == version)
            }
            Condition::IfUnchanged { revision, .. } => {
                record.map_or(0, |row| row.packed.stamp.revision) == revision
            }
        })
    }

    /// Whether the write must fail with [`zonemeta_protocol::WriteFailure::WrittenSince`].
    pub(crate) fn is_written_since(&self, related: Option<&RelatedRows>) -> StorageResult<bool> {
        let (Condition::IfUnchanged { last_revision, .. }, Some(related)) = (self.write.condition, related)
        else {
            return Ok(false);
        };
        let marker = decode_row(related.newest_versions.first())?;
        Ok(related.has_later_outcome
            || self
                .record
                .as_ref()
                .or(marker.as_ref())
                .is_some_and(|row| row.packed.stamp.version > last_revision))
    }

    /// Like [`Evaluation::may_undo_relocation`], except for the bytes of the condition's `copied_version`.
    pub(crate) fn may_put_undo_relocation(
        &self,
        locations: &[Location],
        related: Option<&RelatedRows>,
    ) -> StorageResult<bool> {
        let Some(copied) = decode_row(related.and_then(|rows| rows.version.as_ref()))? else {
            return self.may_undo_relocation(locations);
        };
        let mut added = locations.to_vec();
        exclude_retained(&mut added, &copied.packed.decode_locations()?);
        self.may_undo_relocation(&added)
    }

    /// Whether a new record with `locations` may name bytes that a relocation has released.
    pub(crate) fn may_undo_relocation(&self, locations: &[Location]) -> StorageResult<bool> {
        self.record.as_ref().map_or(Ok(false), |row| row.may_undo_relocation(locations, self.write.condition))
    }
}
