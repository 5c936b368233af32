//! The rows beyond the record and the outcome that a write needs. Ordinary puts and deletes need none, and neither do
//! the imports of a restore without versioning.

use bytes::Bytes;
use zonemeta_protocol::limits::MAX_PART_COUNT;
use zonemeta_protocol::{Condition, Mutation, Part, Position, Relocation, codec, estimate_location_bytes};
use zonemeta_storage::{RowReader, StorageResult};

use crate::conditions::{has_later_outcome, has_later_version};
use crate::imports::Removals;
use crate::lookup::KeyWrite;
use crate::record_row::decode_row;
use crate::rows::{self, UploadRow};
use crate::upload_reads::read_parts;

#[derive(Default)]
pub(crate) struct RelatedRows {
    /// The history row of the version that the write names.
    pub version: Option<Bytes>,
    /// Up to two history rows, newest first.
    pub newest_versions: Vec<Bytes>,
    /// The newest history row below the version that the write deletes, if that row inherits fingerprints.
    pub preceding_version: Option<Bytes>,
    /// The upload that the write names.
    pub upload: Option<UploadRow>,
    /// By part number: the part that the write replaces, or all parts if it ends the upload.
    pub parts: Vec<Part>,
    /// Only for an import without `restore_deleted`, or with [`KeyWrite::keeps_deletes`].
    pub removals: Removals,
    /// For [`Condition::IfUnchanged`]: whether an outcome shows a later write that the key's versions do not show.
    pub has_later_outcome: bool,
}

impl RelatedRows {
    pub fn is_needed(write: &KeyWrite) -> bool {
        use Mutation::{AbortUpload, CompleteUpload, DeleteVersion, Import, PutPart, Relocate};
        matches!(write.mutation, DeleteVersion { .. } | Relocate(_))
            || matches!(&write.mutation, Import(import) if write.is_versioned || write.keeps_deletes || !import.restore_deleted)
            || matches!(write.mutation, PutPart { .. } | CompleteUpload(_) | AbortUpload { .. })
            || matches!(write.condition, Condition::IfLatestVersion(_) | Condition::IfUnchanged { .. })
    }

    pub fn estimate_size_bytes(&self) -> usize {
        let parts =
            self.parts.iter().map(|part| size_of_val(part) + estimate_location_bytes(&part.locations));
        let versions = self.version.iter().chain(&self.newest_versions).chain(&self.preceding_version);
        versions.map(Bytes::len).chain(parts).sum()
    }

    /// Requires that the key has no unapplied write.
    pub fn read_rows(
        reader: &dyn RowReader,
        position: &Position,
        write: &KeyWrite,
        record: Option<&Bytes>,
    ) -> StorageResult<RelatedRows> {
        let (mut related, has_record) = (RelatedRows::default(), record.is_some());
        match &write.mutation {
            Mutation::DeleteVersion { version } if write.is_versioned => {
                related.version = reader.get(&rows::encode_version_key(position, *version))?;
                related.newest_versions = rows::read_newest_versions(reader, position, 2)?;
                if decode_row(related.version.as_ref())?.is_some_and(|row| row.has_relocated_bytes()) {
                    related.preceding_version = read_preceding_version(reader, position, *version)?;
                }
            }
            Mutation::Relocate(Relocation { version: Some(version), .. }) if write.is_versioned => {
                related.version = reader.get(&rows::encode_version_key(position, *version))?;
                related.newest_versions =
                    rows::read_newest_versions(reader, position, usize::from(!has_record))?;
            }
            Mutation::Import(import) if write.is_versioned => {
                related.version = reader.get(&rows::encode_version_key(position, import.record.version))?;
                related.newest_versions =
                    rows::read_newest_versions(reader, position, 2 * usize::from(!has_record))?;
            }
            Mutation::PutPart { upload_id, part } => {
                related.upload = read_upload(reader, position, *upload_id)?;
                let replaced = reader.get(&rows::encode_part_key(position, *upload_id, part.part_number))?;
                related.parts.extend(replaced.as_deref().map(rows::decode_part).transpose()?);
            }
            Mutation::CompleteUpload(completion) => {
                related.read_whole_upload(reader, position, completion.upload_id)?
            }
            Mutation::AbortUpload { upload_id } => related.read_whole_upload(reader, position, *upload_id)?,
            _ => {}
        }
        if matches!(write.condition, Condition::IfLatestVersion(_))
            && !has_record
            && related.newest_versions.is_empty()
        {
            related.newest_versions = rows::read_newest_versions(reader, position, 1)?;
        }
        if let (
            Condition::IfUnchanged { last_revision, copied_version, .. },
            Mutation::Put(_) | Mutation::Delete,
        ) = (write.condition, &write.mutation)
        {
            if write.is_versioned && copied_version > 0 {
                related.version = reader.get(&rows::encode_version_key(position, copied_version))?;
            }
            if write.is_versioned && !has_record {
                related.newest_versions = rows::read_newest_versions(reader, position, 1)?;
            } else {
                related.has_later_outcome =
                    has_later_outcome(reader, position, decode_row(record)?, last_revision)?;
            }
            related.has_later_outcome |=
                write.is_versioned && has_later_version(reader, position, last_revision)?;
        }
        if let Mutation::Import(import) = &write.mutation
            && (write.keeps_deletes || !import.restore_deleted)
        {
            let is_absent = !has_record && related.newest_versions.is_empty();
            related.removals = Removals::read_rows(reader, position, &import.record, is_absent)?;
        }
        Ok(related)
    }

    fn read_whole_upload(
        &mut self,
        reader: &dyn RowReader,
        position: &Position,
        upload_id: u64,
    ) -> StorageResult<()> {
        self.upload = read_upload(reader, position, upload_id)?;
        self.parts =
            read_parts(reader, position, upload_id, 0, MAX_PART_COUNT as usize)?.unwrap_or_default().parts;
        Ok(())
    }
}

pub(crate) fn read_preceding_version(
    reader: &dyn RowReader,
    position: &Position,
    version: u64,
) -> StorageResult<Option<Bytes>> {
    // History rows are newest first, and no version is 0.
    let [start, end] =
        [version.saturating_sub(1), 0].map(|version| rows::encode_version_key(position, version));
    let mut preceding = None;
    rows::visit_rows(reader, &start, &end, |_, value| {
        preceding = Some(Bytes::copy_from_slice(value));
        Ok(false)
    })?;
    Ok(preceding)
}

fn read_upload(
    reader: &dyn RowReader,
    position: &Position,
    upload_id: u64,
) -> StorageResult<Option<UploadRow>> {
    let value = reader.get(&rows::encode_upload_key(position, upload_id))?;
    Ok(value.as_deref().map(codec::decode).transpose()?)
}
