//! The writes of multipart uploads. An upload's rows belong to its key, so a completion is one log entry.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::{MAX_INTEGER, MAX_LOCATION_COUNT};
use zonemeta_protocol::{
    Location, ObjectContent, Part, Position, UploadCompletion, WriteFailure, WriteOutcome, codec,
};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::key_change::{KeyChange, collect_locations};
use crate::machine::ObjectMachine;
use crate::related_rows::RelatedRows;
use crate::rows::{self, StoredOutcome, UploadRow};
use crate::write::Evaluation;

fn build_outcome(upload_id: u64) -> WriteOutcome {
    WriteOutcome::Committed { version: upload_id, revision: 0 }
}

impl ObjectMachine {
    pub(crate) fn create_upload(
        &mut self,
        evaluation: &Evaluation<'_>,
        metadata: &BTreeMap<String, String>,
    ) -> WriteOutcome {
        let (upload_id, created_at) = (self.assign_version(evaluation), evaluation.now);
        let (version_base, metadata) = (evaluation.write.version_base, metadata.clone());
        let upload = UploadRow { upload_id, version_base, created_at, metadata, location_count: 0, size: 0 };
        self.write_upload_row(evaluation.position, &upload);
        self.schedule_expiry(evaluation, created_at, |ages| ages.upload_ms);
        self.record_outcome(evaluation, build_outcome(upload_id), Vec::new())
    }

    pub(crate) fn put_part(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        part: &Part,
    ) -> StorageResult<WriteOutcome> {
        let Some(upload) = &related.upload else {
            return Ok(self.record_failure(evaluation, WriteFailure::NoSuchUpload));
        };
        let (upload_id, before) = (upload.upload_id, related.parts.first());
        let location_count = upload.location_count + part.locations.len() as u64
            - before.map_or(0, |replaced| replaced.locations.len() as u64);
        let size = upload.size + part.size - before.map_or(0, |replaced| replaced.size);
        if location_count > MAX_LOCATION_COUNT as u64 {
            return Ok(self.record_failure(evaluation, WriteFailure::TooManyLocations { location_count }));
        } else if size > MAX_INTEGER {
            return Ok(self.record_failure(evaluation, WriteFailure::TooLarge { size }));
        }
        self.write_upload_row(evaluation.position, &UploadRow { location_count, size, ..upload.clone() });
        let released =
            self.apply_key_change(evaluation, KeyChange::PutPart { upload_id, before, after: part })?;
        Ok(self.record_outcome(evaluation, build_outcome(upload_id), released))
    }

    pub(crate) fn complete_upload(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        completion: &UploadCompletion,
    ) -> StorageResult<WriteOutcome> {
        let Some(upload) = &related.upload else {
            return Ok(self.record_failure(evaluation, WriteFailure::NoSuchUpload));
        };
        let selected = match select_parts(&related.parts, completion) {
            Ok(parts) => parts,
            Err(failure) => return Ok(self.record_failure(evaluation, failure)),
        };
        let content = ObjectContent {
            size: selected.iter().map(|part| part.size).sum(),
            checksum: completion.checksum.clone(),
            locations: collect_locations(selected),
            metadata: upload.metadata.clone(),
        };
        if evaluation.may_undo_relocation(&content.locations)? {
            return Ok(self.record_failed_condition(evaluation));
        }
        let mut released = self.delete_upload(evaluation, upload.upload_id, &related.parts)?;
        let outcome = self.put_record(evaluation, &content)?;
        exclude_retained(&mut released, &content.locations);
        if !released.is_empty() {
            // The row of the request's own UUID takes the record's locations once that is superseded.
            let uuid = rows::derive_garbage_uuid(evaluation.uuid);
            self.write_outcome_row(
                evaluation.position,
                uuid,
                StoredOutcome { outcome, digest: None },
                released,
            );
        }
        Ok(outcome)
    }

    pub(crate) fn abort_upload(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
    ) -> StorageResult<WriteOutcome> {
        let Some(upload) = &related.upload else {
            return Ok(self.record_failure(evaluation, WriteFailure::NoSuchUpload));
        };
        let released = self.delete_upload(evaluation, upload.upload_id, &related.parts)?;
        Ok(self.record_outcome(evaluation, build_outcome(upload.upload_id), released))
    }

    fn write_upload_row(&mut self, position: &Position, upload: &UploadRow) {
        let key = rows::encode_upload_key(position, upload.upload_id);
        self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(upload));
    }

    /// Returns the locations of `parts`.
    fn delete_upload(
        &mut self,
        evaluation: &Evaluation<'_>,
        upload_id: u64,
        parts: &[Part],
    ) -> StorageResult<Vec<Location>> {
        self.pipeline.open_proposal().1.delete_row(&rows::encode_upload_key(evaluation.position, upload_id));
        self.apply_key_change(evaluation, KeyChange::DeleteParts { upload_id, before: parts })
    }
}

/// Returns the parts that `completion` names. Both inputs are ordered by part number.
fn select_parts<'a>(parts: &'a [Part], completion: &UploadCompletion) -> Result<Vec<&'a Part>, WriteFailure> {
    let mut references = completion.parts.iter().peekable();
    let selected = parts
        .iter()
        .filter(|part| {
            references
                .next_if(|reference| {
                    reference.part_number == part.part_number && reference.checksum == part.checksum
                })
                .is_some()
        })
        .collect();
    references.next().map_or(Ok(selected), |reference| {
        Err(WriteFailure::InvalidPart { part_number: reference.part_number })
    })
}
