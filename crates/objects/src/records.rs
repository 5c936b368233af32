//! The row changes of puts and deletes, which every other write of a record builds on.

use bytes::Bytes;
use zonemeta_protocol::{
    Location, ObjectContent, Position, RecordStamp, Uuid, WriteOutcome, codec, get_uuid_time_ms,
};
use zonemeta_storage::StorageResult;

use crate::extents::exclude_retained;
use crate::machine::ObjectMachine;
use crate::record_row::{RecordRow, build_outcome, encode_record};
use crate::rows::{self, GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, RECORD_FAMILY, StoredOutcome};
use crate::write::Evaluation;

impl Evaluation<'_> {
    /// Returns a row that holds this write's outcome. A delete marker has no `content`.
    fn encode_row(&self, stamp: &RecordStamp, content: Option<&ObjectContent>) -> Bytes {
        encode_record(self.uuid, self.write.build_stored_digest(), stamp, content)
    }
}

impl ObjectMachine {
    pub(crate) fn assign_version(&mut self, evaluation: &Evaluation<'_>) -> u64 {
        self.version_counter += 1;
        evaluation.write.version_base + self.compute_stripe_counter(evaluation.position)
    }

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
        self.supersede_record(evaluation, &content.locations)?;
        let stamp = self.assign_stamp(evaluation);
        let value = evaluation.encode_row(&stamp, Some(content));
        self.write_record_row(evaluation.position, Some(value));
        Ok(build_outcome(&stamp))
    }

    pub(crate) fn delete_record(&mut self, evaluation: &Evaluation<'_>) -> StorageResult<WriteOutcome> {
        if evaluation.record.is_some() {
            self.write_record_row(evaluation.position, None);
        }
        self.supersede_record(evaluation, &[])?;
        let stamp = self.assign_stamp(evaluation);
        if evaluation.write.is_versioned {
            let marker = evaluation.encode_row(&stamp, None);
            self.write_version_row(evaluation.position, stamp.version, &marker);
        } else {
            self.record_key_deletion(evaluation.context, evaluation.position, stamp.version);
        }
        Ok(self.record_outcome(evaluation, build_outcome(&stamp), Vec::new()))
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
            self.write_version_row(evaluation.position, record.packed.stamp.version, record.value);
        } else {
            released = record.packed.decode_locations()?;
            exclude_retained(&mut released, retained_locations);
        }
        self.move_outcome(evaluation.position, record, released)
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

    /// `None` deletes the row.
    pub(crate) fn write_record_row(&mut self, position: &Position, value: Option<Bytes>) {
        let key = rows::encode_position_key(RECORD_FAMILY, position);
        let (sequence, batch) = self.pipeline.open_proposal();
        match &value {
            Some(value) => batch.put_row(&key, value),
            None => batch.delete_row(&key),
        }
        if value.is_some() {
            self.empty_ranges.record_put(position);
        }
        self.directories.record_write(position, value.is_some());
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
        let (family, value) = if released.is_empty() {
            self.sweep.record_row(get_uuid_time_ms(uuid));
            (OUTCOME_FAMILY, codec::encode_stored(&outcome))
        } else {
            let garbage = Garbage { superseded_at_ms: self.clock.time.now_ms, locations: released };
            (GARBAGE_FAMILY, codec::encode_stored(&(outcome, garbage)))
        };
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.put_row(&rows::encode_outcome_key(family, position, uuid), &value);
        self.in_flight_outcomes.insert_row((position.clone(), uuid), outcome, sequence);
        self.outcome_filter.insert_uuid(uuid);
    }
}
