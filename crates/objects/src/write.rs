//! Evaluates a write or an outcome lookup into an answer and row changes (safety rules 7, 8, 10 and 13).

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zonemeta_protocol::limits::{MAX_INTEGER, MAX_REQUEST_ID_SKEW_MS};
use zonemeta_protocol::{
    BucketState, Condition, Location, Mutation, Position, Rejection, Reply, Timestamp, Uuid, WriteOutcome,
    codec, get_uuid_time_ms,
};
use zonemeta_replication::MachineContext;
use zonemeta_storage::StorageResult;

use crate::garbage::exclude_retained;
use crate::lookup::{KeyRequest, KeyRows, KeyWrite};
use crate::machine::ObjectMachine;
use crate::pipeline::{Sequence, Sequenced};
use crate::rows::{
    self, GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, RECORD_FAMILY, RecordRow, RecordStamp, RequestDigest,
    StoredOutcome,
};
use crate::validation::get_bucket_id;

type Answer = Sequenced<Result<WriteOutcome, Rejection>>;

impl ObjectMachine {
    pub(crate) fn serve_key_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: &KeyRequest,
        rows: &KeyRows,
    ) -> StorageResult<()> {
        self.clock.advance_time(context.now.monotonic, context.median_clock);
        let Sequenced { value, sequence } = self.evaluate_request(context, request, rows)?;
        let answer = Sequenced { value: value.map(Reply::Outcome), sequence };
        self.pipeline.respond_when_applied(context.effects, request.ticket, answer);
        self.seal_full_proposal();
        Ok(())
    }

    /// Deduplication precedes every rejection, because a rejection tells the client that nothing happened.
    fn evaluate_request(
        &mut self,
        context: &MachineContext<'_>,
        request: &KeyRequest,
        rows: &KeyRows,
    ) -> StorageResult<Answer> {
        if self.clock.time.is_expired(request.uuid) {
            return Ok(self.answer_expired(request.uuid));
        }
        let record = rows.record.value.as_deref().map(RecordRow::decode).transpose()?;
        let digest = request.write.as_ref().map(|write| self.encode_write(write.condition, &write.mutation));
        let recorded = match record.as_ref().filter(|record| record.uuid == request.uuid) {
            Some(record) => Some(Sequenced { value: record.get_outcome(), sequence: rows.record.sequence }),
            None => rows.outcome,
        };
        if let Some(recorded) = recorded {
            return Ok(answer_duplicate(request.uuid, digest, recorded));
        }
        if let Some(rejection) = self.find_rejection(context, request) {
            return Ok(rejection);
        }
        let outcome = match request.write.as_ref().zip(digest) {
            None => self.record_fence(request),
            Some((write, digest)) if !is_condition_met(write.condition, record.as_ref()) => {
                self.record_outcome(request, WriteOutcome::PreconditionFailed, Some(digest))
            }
            Some((KeyWrite { mutation: Mutation::Put(content), version_base, .. }, digest)) => {
                self.supersede_record(&request.position, record, &content.locations)?;
                self.put_record(request, *version_base, digest, get_modification_time(context))
            }
            Some((KeyWrite { mutation: Mutation::Delete, version_base, .. }, digest)) => {
                self.delete_record(request, *version_base, digest, record)?
            }
        };
        Ok(Sequenced { value: Ok(outcome), sequence: self.pipeline.get_last_sequence() })
    }

    /// Waits until a horizon above `uuid` is committed. Otherwise the next leader could accept the ID.
    fn answer_expired(&mut self, uuid: Uuid) -> Answer {
        let is_committed = self.pipeline.get_applied_time().is_expired(uuid);
        let sequence = if is_committed { Sequence::APPLIED } else { self.pipeline.open_proposal().0 };
        Sequenced { value: Ok(WriteOutcome::Expired), sequence }
    }

    /// Returns the write's digest, and leaves the encoded content of a put in `self.encoded_content`.
    fn encode_write(&mut self, condition: Condition, mutation: &Mutation) -> RequestDigest {
        self.encoded_content.clear();
        codec::encode_into(&condition, &mut self.encoded_content);
        let seed = xxh3_64(&self.encoded_content);
        self.encoded_content.clear();
        if let Mutation::Put(content) = mutation {
            codec::encode_into(content, &mut self.encoded_content);
        }
        xxh3_64_with_seed(&self.encoded_content, seed).to_le_bytes()
    }

    fn find_rejection(&self, context: &MachineContext<'_>, request: &KeyRequest) -> Option<Answer> {
        let bucket = self.buckets.get_status(get_bucket_id(&request.position));
        let lead_ms = get_uuid_time_ms(request.uuid).saturating_sub(context.median_clock.latest_ms);
        let rejection = match (bucket.value.state, &request.write) {
            (BucketState::Deleted, _) => Rejection::BucketDeleted,
            (BucketState::Fenced, Some(_)) => Rejection::BucketFenced,
            _ if lead_ms > MAX_REQUEST_ID_SKEW_MS => Rejection::InvalidArgument(format!(
                "request_id UUID {} is {lead_ms} ms ahead of the cluster's clock; expected at most \
                 {MAX_REQUEST_ID_SKEW_MS} ms",
                request.uuid
            )),
            (_, Some(write)) if write.version_base.saturating_add(self.version_counter) >= MAX_INTEGER => {
                Rejection::InvalidArgument(format!(
                    "version_base is {} and the shard's next counter is {}; expected a sum of at most \
                     {MAX_INTEGER}",
                    write.version_base,
                    self.version_counter + 1
                ))
            }
            (_, Some(KeyWrite { mutation: Mutation::Put(_), .. })) if context.is_disk_full => {
                Rejection::InsufficientStorage
            }
            _ => return None,
        };
        Some(Sequenced { value: Err(rejection), sequence: bucket.sequence })
    }

    fn assign_version(&mut self, version_base: u64) -> u64 {
        self.version_counter += 1;
        version_base + self.version_counter
    }

    fn put_record(
        &mut self,
        request: &KeyRequest,
        version_base: u64,
        digest: RequestDigest,
        modified_at: Timestamp,
    ) -> WriteOutcome {
        let version = self.assign_version(version_base);
        let stamp = RecordStamp { version, revision: version, modified_at };
        let value = rows::encode_record(request.uuid, digest, &stamp, &self.encoded_content);
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.put_row(&rows::encode_position_key(RECORD_FAMILY, &request.position), &value);
        self.in_flight_records.insert_row(request.position.clone(), Some(value), sequence);
        WriteOutcome::Committed { version, revision: version }
    }

    fn delete_record(
        &mut self,
        request: &KeyRequest,
        version_base: u64,
        digest: RequestDigest,
        record: Option<RecordRow<'_>>,
    ) -> StorageResult<WriteOutcome> {
        if record.is_some() {
            let (sequence, batch) = self.pipeline.open_proposal();
            batch.delete_row(&rows::encode_position_key(RECORD_FAMILY, &request.position));
            self.in_flight_records.insert_row(request.position.clone(), None, sequence);
        }
        self.supersede_record(&request.position, record, &[])?;
        let version = self.assign_version(version_base);
        Ok(self.record_outcome(request, WriteOutcome::Committed { version, revision: version }, Some(digest)))
    }

    /// Moves the outcome that `record` holds to a row of its own, with the locations that become garbage.
    fn supersede_record(
        &mut self,
        position: &Position,
        record: Option<RecordRow<'_>>,
        retained_locations: &[Location],
    ) -> StorageResult<()> {
        let Some(record) = record else { return Ok(()) };
        let mut locations = record.decode_locations()?;
        exclude_retained(&mut locations, retained_locations);
        if !locations.is_empty() {
            let garbage = Garbage { superseded_at_ms: self.clock.time.now_ms, locations };
            self.write_outcome_row(position, record.uuid, record.get_outcome(), Some(garbage));
        } else if !self.clock.time.is_expired(record.uuid) {
            self.write_outcome_row(position, record.uuid, record.get_outcome(), None);
        }
        Ok(())
    }

    /// Makes `not_committed` final: a delayed copy of the write finds this outcome.
    fn record_fence(&mut self, request: &KeyRequest) -> WriteOutcome {
        self.record_outcome(request, WriteOutcome::Aborted, None)
    }

    fn record_outcome(
        &mut self,
        request: &KeyRequest,
        outcome: WriteOutcome,
        digest: Option<RequestDigest>,
    ) -> WriteOutcome {
        self.write_outcome_row(&request.position, request.uuid, StoredOutcome { outcome, digest }, None);
        outcome
    }

    fn write_outcome_row(
        &mut self,
        position: &Position,
        uuid: Uuid,
        outcome: StoredOutcome,
        garbage: Option<Garbage>,
    ) {
        let (family, value) = match garbage {
            Some(garbage) => (GARBAGE_FAMILY, codec::encode(&(outcome, garbage))),
            None => {
                self.sweep.record_row(uuid);
                (OUTCOME_FAMILY, codec::encode(&outcome))
            }
        };
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.put_row(&rows::encode_outcome_key(family, position, uuid), &value);
        self.in_flight_outcomes.insert_row((position.clone(), uuid), outcome, sequence);
        self.outcome_filter.insert_uuid(uuid);
    }
}

fn answer_duplicate(uuid: Uuid, digest: Option<RequestDigest>, recorded: Sequenced<StoredOutcome>) -> Answer {
    let value = match digest.zip(recorded.value.digest) {
        Some((digest, recorded_digest)) if digest != recorded_digest => {
            Err(Rejection::InvalidArgument(format!(
                "request_id UUID {uuid} was used for a different write; expected the same content and condition"
            )))
        }
        _ => Ok(recorded.value.outcome),
    };
    Sequenced { value, sequence: recorded.sequence }
}

fn is_condition_met(condition: Condition, record: Option<&RecordRow<'_>>) -> bool {
    match condition {
        Condition::None => true,
        Condition::IfAbsent => record.is_none(),
        Condition::IfVersion(version) => record.is_some_and(|record| record.stamp.version == version),
    }
}

/// The leader's wall clock, limited to the voters' median so that one wrong clock dates no object.
fn get_modification_time(context: &MachineContext<'_>) -> Timestamp {
    Timestamp(context.now.wall_ms.max(context.median_clock.earliest_ms).min(context.median_clock.latest_ms))
}
