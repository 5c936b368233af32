//! The writes of multipart uploads. An upload's rows belong to its key, so a completion is one log entry.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::{MAX_INTEGER, MAX_LOCATION_COUNT};
use zonemeta_protocol::{
    Location, ObjectContent, Part, Position, UploadCompletion, WriteFailure, WriteOutcome, codec,
};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::related_rows::RelatedRows;
use crate::rows::{self, StoredOutcome, UploadRow};
use crate::write::Evaluation;

/// More parts are removed by one range deletion, which bounds the entry. Range deletions slow the engine's
/// reads, so small uploads use none.
const MAX_SINGLY_DELETED_BYTES: usize = 256 << 10;

fn build_outcome(upload_id: u64) -> WriteOutcome {
    WriteOutcome::Committed { version: upload_id, revision: 0 }
}

fn collect_locations<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Vec<Location> {
    parts.into_iter().flat_map(|part| part.locations.iter().cloned()).collect()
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
        self.record_outcome(evaluation, build_outcome(upload_id), Vec::new())
    }

    pub(crate) fn put_part(
        &mut self,
        evaluation: &Evaluation<'_>,
        related: &RelatedRows,
        part: &Part,
    ) -> WriteOutcome {
        let Some(upload) = &related.upload else {
            return self.record_failure(evaluation, WriteFailure::NoSuchUpload);
        };
        let mut released = collect_locations(&related.parts);
        let location_count = upload.location_count + part.locations.len() as u64 - released.len() as u64;
        let size = upload.size + part.size - related.parts.first().map_or(0, |replaced| replaced.size);
        if location_count > MAX_LOCATION_COUNT as u64 {
            return self.record_failure(evaluation, WriteFailure::TooManyLocations { location_count });
        } else if size > MAX_INTEGER {
            return self.record_failure(evaluation, WriteFailure::TooLarge { size });
        }
        self.write_upload_row(evaluation.position, &UploadRow { location_count, size, ..upload.clone() });
        let key = rows::encode_part_key(evaluation.position, upload.upload_id, part.part_number);
        self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(part));
        exclude_retained(&mut released, &part.locations);
        self.record_outcome(evaluation, build_outcome(upload.upload_id), released)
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
        let (selected, unused) = match select_parts(&related.parts, completion) {
            Ok(parts) => parts,
            Err(failure) => return Ok(self.record_failure(evaluation, failure)),
        };
        let content = ObjectContent {
            size: selected.iter().map(|part| part.size).sum(),
            checksum: completion.checksum.clone(),
            locations: collect_locations(selected),
            metadata: upload.metadata.clone(),
        };
        self.delete_upload_rows(evaluation.position, upload.upload_id, &related.parts);
        let outcome = self.put_record(evaluation, &content)?;
        let mut released = collect_locations(unused);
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
    ) -> WriteOutcome {
        let Some(upload) = &related.upload else {
            return self.record_failure(evaluation, WriteFailure::NoSuchUpload);
        };
        self.delete_upload_rows(evaluation.position, upload.upload_id, &related.parts);
        self.record_outcome(evaluation, build_outcome(upload.upload_id), collect_locations(&related.parts))
    }

    fn write_upload_row(&mut self, position: &Position, upload: &UploadRow) {
        let key = rows::encode_upload_key(position, upload.upload_id);
        self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(upload));
    }

    fn delete_upload_rows(&mut self, position: &Position, upload_id: u64, parts: &[Part]) {
        let build_key = |part_number| rows::encode_part_key(position, upload_id, part_number);
        let (_, batch) = self.pipeline.open_proposal();
        batch.delete_row(&rows::encode_upload_key(position, upload_id));
        if parts.len() * build_key(0).len() > MAX_SINGLY_DELETED_BYTES {
            batch.delete_range(&build_key(0), &build_key(u32::MAX));
        } else {
            parts.iter().for_each(|part| batch.delete_row(&build_key(part.part_number)));
        }
    }
}

/// Returns the parts that `completion` names, and the others. Both inputs are ordered by part number.
fn select_parts<'a>(
    parts: &'a [Part],
    completion: &UploadCompletion,
) -> Result<(Vec<&'a Part>, Vec<&'a Part>), WriteFailure> {
    let mut references = completion.parts.iter().peekable();
    let partition = parts.iter().partition(|part| {
        references
            .next_if(|reference| {
                reference.part_number == part.part_number && reference.checksum == part.checksum
            })
            .is_some()
    });
    references.next().map_or(Ok(partition), |reference| {
        Err(WriteFailure::InvalidPart { part_number: reference.part_number })
    })
}
