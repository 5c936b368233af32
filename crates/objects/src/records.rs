//! Puts, deletes and outcome rows, which every other write of a record builds on.

use zonemeta_protocol::{
    Location, ObjectContent, Position, RecordStamp, Uuid, WriteOutcome, codec, get_uuid_time_ms,
};
use zonemeta_storage::StorageResult;

use crate::digest::is_import;
use crate::imports::encode_import_key;
use crate::key_change::{KeyChange, NewVersion};
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, build_outcome};
use crate::rows::{self, GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, StoredOutcome};
use crate::write::Evaluation;

impl Evaluation<'_> {
    /// Returns a version that holds this write's outcome. A delete marker has no `content`.
    fn build_version<'a>(&self, stamp: RecordStamp, content: Option<&'a ObjectContent>) -> NewVersion<'a> {
        NewVersion { uuid: self.uuid, digest: self.write.build_stored_digest(), stamp, content }
    }
}

impl ObjectMachine {
    fn assign_stamp(&mut self, evaluation: &Evaluation<'_>) -> RecordStamp {
        let version = self.assign_version(evaluation);
        RecordStamp { version, revision: version, modified_at: evaluation.now }
    }

    /// Makes `content` the key's record. The record holds the outcome.
    pub(crate) fn put_record(
        &mut self,
        evaluation: &Evaluation<'_>,
        content: &ObjectContent,
    ) -> StorageResult<WriteOutcome> {
        let stamp = self.assign_stamp(evaluation);
        self.replace_latest_version(evaluation, Some(evaluation.build_version(stamp, Some(content))))?;
        Ok(build_outcome(&stamp))
    }

    pub(crate) fn delete_record(&mut self, evaluation: &Evaluation<'_>) -> StorageResult<WriteOutcome> {
        let stamp = self.assign_stamp(evaluation);
        let marker = evaluation.write.is_versioned.then(|| evaluation.build_version(stamp, None));
        self.replace_latest_version(evaluation, marker)?;
        if marker.is_none() {
            match evaluation.record.as_ref().filter(|_| !rows::is_request_uuid(evaluation.uuid)) {
                Some(expired) => self.record_key_expiry(evaluation.context, evaluation.position, expired),
                None => self.record_key_deletion(evaluation.context, evaluation.position, stamp.version),
            }
        }
        Ok(self.record_outcome(evaluation, build_outcome(&stamp), Vec::new()))
    }

    /// Makes `latest`, which can be a delete marker, the key's newest version. `None` deletes the key in an
    /// unversioned bucket.
    pub(crate) fn replace_latest_version(
        &mut self,
        evaluation: &Evaluation<'_>,
        latest: Option<NewVersion<'_>>,
    ) -> StorageResult<()> {
        let before = evaluation.record.as_ref();
        let change = match latest {
            Some(after) if after.content.is_some() => KeyChange::Put { before, after },
            marker => KeyChange::Delete { before, marker },
        };
        let released = self.apply_key_change(evaluation, change)?;
        before.map_or(Ok(()), |record| self.move_outcome(evaluation.position, record, released))
    }

    /// Keeps the outcome of a record that stops being current.
    pub(crate) fn move_outcome(
        &mut self,
        position: &Position,
        record: &RecordRow<'_>,
        released: Vec<Location>,
    ) -> StorageResult<()> {
        if !released.is_empty() || !self.clock.time.is_expired(record.uuid) {
            self.write_outcome_row(position, record.uuid, record.compute_outcome()?, released);
        }
        Ok(())
    }

    /// Stores the outcome of the write being evaluated, with the locations that it releases.
    pub(crate) fn record_outcome(
        &mut self,
        evaluation: &Evaluation<'_>,
        outcome: WriteOutcome,
        released: Vec<Location>,
    ) -> WriteOutcome {
        let stored = StoredOutcome { outcome, digest: Some(evaluation.write.compute_digest()) };
        self.write_outcome_row(evaluation.position, evaluation.uuid, stored, released);
        outcome
    }

    pub(crate) fn write_outcome_row(
        &mut self,
        position: &Position,
        uuid: Uuid,
        outcome: StoredOutcome,
        released: Vec<Location>,
    ) {
        // Nobody can ask for the outcome of any other UUID, such as that of an expiry.
        let is_request = rows::is_request_uuid(uuid);
        let (family, value) = if released.is_empty() {
            if !is_request {
                return;
            }
            self.sweep.record_row(get_uuid_time_ms(uuid));
            (OUTCOME_FAMILY, codec::encode_stored(&outcome))
        } else {
            let garbage = Garbage { superseded_at_ms: self.clock.time.now_ms, locations: released };
            (GARBAGE_FAMILY, codec::encode_stored(&(outcome, garbage)))
        };
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.put_row(&rows::encode_outcome_key(family, position, uuid), &value);
        if is_request {
            if self.imported_at_ms > 0
                && outcome.digest.is_some_and(is_import)
                && matches!(outcome.outcome, WriteOutcome::Committed { .. })
                && !self.clock.time.is_expired(uuid)
            {
                let value = StoredOutcome { outcome: WriteOutcome::Aborted, digest: None };
                batch.put_row(&encode_import_key(position, uuid), &codec::encode_stored(&value));
                self.sweep.record_row(get_uuid_time_ms(uuid));
            }
            self.in_flight_outcomes.insert_row((position.clone(), uuid), outcome, sequence);
            self.outcome_filter.insert_uuid(uuid);
        }
    }
}
