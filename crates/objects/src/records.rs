//! The row changes of puts and deletes, which every other write of a record builds on.

use bytes::Bytes;
use zonemeta_protocol::{Location, Position, Uuid, WriteOutcome, codec};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::rows::{
    self, GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, RECORD_FAMILY, RecordRow, RecordStamp, StoredOutcome,
};
use crate::write::Evaluation;

impl ObjectMachine {
    pub(crate) fn assign_version(&mut self, evaluation: &Evaluation<'_>) -> u64 {
        self.version_counter += 1;
        evaluation.write.version_base + self.version_counter
    }

    fn assign_stamp(&mut self, evaluation: &Evaluation<'_>) -> RecordStamp {
        let version = self.assign_version(evaluation);
        RecordStamp { version, revision: version, modified_at: evaluation.now }
    }

    /// Makes `self.encoded_content`, which holds `locations`, the key's record. The record holds the outcome.
    pub(crate) fn put_record(
        &mut self,
        evaluation: &Evaluation<'_>,
        locations: &[Location],
    ) -> StorageResult<WriteOutcome> {
        self.supersede_record(evaluation, locations)?;
        let stamp = self.assign_stamp(evaluation);
        let value = rows::encode_record(evaluation.uuid, evaluation.digest, &stamp, &self.encoded_content);
        self.write_record_row(evaluation.position, Some(value));
        Ok(stamp.get_outcome())
    }

    pub(crate) fn delete_record(&mut self, evaluation: &Evaluation<'_>) -> StorageResult<WriteOutcome> {
        if evaluation.record.is_some() {
            self.write_record_row(evaluation.position, None);
        }
        self.supersede_record(evaluation, &[])?;
        let stamp = self.assign_stamp(evaluation);
        if evaluation.write.is_versioned {
            let marker = rows::encode_record(evaluation.uuid, evaluation.digest, &stamp, &[]);
            self.write_version_row(evaluation.position, stamp.version, &marker);
        }
        Ok(self.record_outcome(evaluation, stamp.get_outcome(), Vec::new()))
    }

    /// Moves the current record to the history, or its locations to the garbage, and its outcome to a row of
    /// its own. The caller replaces or deletes the record row.
    pub(crate) fn supersede_record(
        &mut self,
        evaluation: &Evaluation<'_>,
        retained_locations: &[Location],
    ) -> StorageResult<()> {
        let Some(record) = &evaluation.record else { return Ok(()) };
        let mut released = Vec::new();
        if evaluation.write.is_versioned {
            self.write_version_row(evaluation.position, record.stamp.version, record.value);
        } else {
            released = record.decode_locations()?;
            exclude_retained(&mut released, retained_locations);
        }
        self.move_outcome(evaluation.position, record, released);
        Ok(())
    }

    /// Keeps the outcome of a record that stops being current.
    pub(crate) fn move_outcome(
        &mut self,
        position: &Position,
        record: &RecordRow<'_>,
        released: Vec<Location>,
    ) {
        if !released.is_empty() || !self.clock.time.is_expired(record.uuid) {
            self.write_outcome_row(position, record.uuid, record.get_outcome(), released);
        }
    }

    /// `None` deletes the row.
    pub(crate) fn write_record_row(&mut self, position: &Position, value: Option<Bytes>) {
        let key = rows::encode_position_key(RECORD_FAMILY, position);
        let (sequence, batch) = self.pipeline.open_proposal();
        match &value {
            Some(value) => batch.put_row(&key, value),
            None => batch.delete_row(&key),
        }
        self.in_flight_records.insert_row(position.clone(), value, sequence);
    }

    pub(crate) fn write_version_row(&mut self, position: &Position, version: u64, value: &[u8]) {
        self.pipeline.open_proposal().1.put_row(&rows::encode_version_key(position, version), value);
    }

    /// Stores the outcome of the write being evaluated, with the locations that it releases.
    pub(crate) fn record_outcome(
        &mut self,
        evaluation: &Evaluation<'_>,
        outcome: WriteOutcome,
        released: Vec<Location>,
    ) -> WriteOutcome {
        let stored = StoredOutcome { outcome, digest: Some(evaluation.digest) };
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
        let (family, value) = if released.is_empty() {
            self.sweep.record_row(uuid);
            (OUTCOME_FAMILY, codec::encode(&outcome))
        } else {
            let garbage = Garbage { superseded_at_ms: self.clock.time.now_ms, locations: released };
            (GARBAGE_FAMILY, codec::encode(&(outcome, garbage)))
        };
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.put_row(&rows::encode_outcome_key(family, position, uuid), &value);
        self.in_flight_outcomes.insert_row((position.clone(), uuid), outcome, sequence);
        self.outcome_filter.insert_uuid(uuid);
    }
}
