//! Decides whether a write is `precondition_failed`.

use zonemeta_protocol::{Condition, Location, Mutation};
use zonemeta_storage::StorageResult;

use crate::record_row::decode_row;
use crate::related_rows::RelatedRows;
use crate::versions::select_version;
use crate::write::Evaluation;

impl Evaluation<'_> {
    /// `related` is present if [`RelatedRows::is_needed`].
    pub(crate) fn is_condition_met(&self, related: Option<&RelatedRows>) -> StorageResult<bool> {
        let record = self.record.as_ref();
        Ok(match self.write.condition {
            Condition::None => true,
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
                record.or(marker.as_ref()).is_some_and(|row| row.packed.stamp.version == version)
            }
        })
    }

    /// Whether a new record with `locations` may name bytes that a relocation has released.
    pub(crate) fn may_undo_relocation(&self, locations: &[Location]) -> StorageResult<bool> {
        self.record.as_ref().map_or(Ok(false), |row| row.may_undo_relocation(locations, self.write.condition))
    }
}
