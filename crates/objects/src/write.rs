//! Evaluates a write or an outcome lookup into an answer and row changes (safety rules 7, 8 and 10).

use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{
    BucketState, DiskFullness, Feature, Mutation, Position, Rejection, Reply, Timestamp, Uuid, WriteFailure,
    WriteOutcome, check_write_version, get_uuid_time_ms,
};
use zonemeta_replication::{MachineContext, MedianClock};
use zonemeta_storage::StorageResult;

use crate::digest::RequestDigest;
use crate::lookup::{KeyAction, KeyRequest, KeyRows, KeyWrite};
use crate::machine::ObjectMachine;
use crate::pipeline::{Sequence, Sequenced};
use crate::record_row::{RecordRow, StoredDigest, build_outcome};
use crate::related_rows::RelatedRows;
use crate::rows::StoredOutcome;
use crate::validation::{get_bucket_id, validate_import};

/// How far the `modified_at` of an imported record can be behind the request ID of its write in the source.
const MAX_IMPORTED_DATE_LAG_MS: u64 = 500;

/// The hint is the interval between two grants.
const SPACE_GRANT_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 50 };

type Answer = Sequenced<Result<WriteOutcome, Rejection>>;

/// A write that is neither a duplicate nor rejected, so it records an outcome.
pub(crate) struct Evaluation<'a> {
    pub context: &'a MachineContext<'a>,
    pub position: &'a Position,
    pub uuid: Uuid,
    pub write: &'a KeyWrite,
    /// The key's current record.
    pub record: Option<RecordRow<'a>>,
    pub now: Timestamp,
}

impl ObjectMachine {
    pub(crate) fn serve_key_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: &KeyRequest,
        rows: &KeyRows,
    ) -> StorageResult<()> {
        self.advance_clock(context);
        self.enter_initial_epoch(context);
        let initial_bytes = self.pipeline.get_open_size_bytes();
        let answer = if let KeyAction::AcknowledgeGarbage = request.action {
            self.acknowledge_garbage(context, request, rows)?.map(Ok)
        } else {
            self.evaluate_request(context, request, rows)?.map(|answer| answer.map(Reply::Outcome))
        };
        context.written_bytes += self.pipeline.get_open_size_bytes().saturating_sub(initial_bytes);
        self.pipeline.respond_when_applied(context.effects, request.reply_id, answer);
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
        let &KeyRequest { ref position, uuid, .. } = request;
        if self.clock.time.is_expired(uuid) {
            return Ok(self.answer_expired(uuid));
        }
        let Sequenced { value: reconciled, sequence } = &self.buckets.reconciled;
        if reconciled.is_absent(get_bucket_id(position)) {
            return Ok(Sequenced { value: Err(Rejection::BucketDeleted), sequence: *sequence });
        }
        let record = rows.record.value.as_deref().map(RecordRow::decode).transpose()?;
        let recorded = match record.as_ref().filter(|record| record.uuid == uuid) {
            Some(record) => {
                Some(Sequenced { value: record.compute_outcome()?, sequence: rows.record.sequence })
            }
            None => rows.outcome,
        };
        // An imported record replaces no outcome that this cluster has stored.
        let undecided_record = record.as_ref().filter(|_| recorded.is_none());
        if let Some(sequence) =
            self.find_restore_expiry(context, request, undecided_record, rows.record.sequence)
            && !recorded.is_some_and(|recorded| {
                matches!(
                    recorded.value.outcome,
                    WriteOutcome::Committed { .. } | WriteOutcome::MarkerDeleted { .. }
                )
            })
        {
            return Ok(Sequenced { value: Ok(WriteOutcome::Expired), sequence });
        }
        let is_early_lookup = request.get_write().is_none() && !context.median_clock.has_reached_id(uuid);
        if let Some(recorded) = recorded {
            if is_early_lookup
                && matches!(
                    recorded.value.outcome,
                    WriteOutcome::PreconditionFailed | WriteOutcome::Failed(_)
                )
            {
                return Ok(Sequenced::from_applied(Err(MedianClock::RETRY_REJECTION)));
            }
            return Ok(answer_duplicate(uuid, request.get_write().map(KeyWrite::compute_digest), recorded));
        }
        if let Some(rejection) = self.find_rejection(context, request) {
            return Ok(rejection);
        } else if rows.has_later_import {
            return Ok(Sequenced::from_applied(Ok(WriteOutcome::Expired)));
        }
        if let Some(write) = request.get_write()
            && let Some(rejection) =
                self.find_quota_rejection(context, position, write, rows, record.as_ref())?
        {
            return Ok(Sequenced { value: Err(rejection), sequence: rows.record.sequence });
        }
        if is_early_lookup || request.get_write().is_some() && !self.prepare_commit_time(context, request) {
            return Ok(Sequenced::from_applied(Err(MedianClock::RETRY_REJECTION)));
        }
        self.clock.time.wall.used_times.insert_time(get_uuid_time_ms(uuid));
        let outcome = match request.get_write() {
            None => self.record_fence(request),
            Some(write) => {
                let now = self.assign_write_time(context, position, get_uuid_time_ms(uuid));
                if Feature::SafeRestores.is_enabled(context.cluster_version)
                    && !matches!(write.mutation, Mutation::Import(_))
                {
                    self.latest_request_ms = self.latest_request_ms.max(get_uuid_time_ms(uuid));
                }
                self.lifecycle.record_write(position, &write.mutation);
                self.execute_write(&Evaluation { context, position, uuid, write, record, now }, rows)?
            }
        };
        Ok(Sequenced { value: Ok(outcome), sequence: self.pipeline.get_last_sequence() })
    }

    /// Returns false if the write could be dated before its request.
    fn prepare_commit_time(&mut self, context: &MachineContext<'_>, request: &KeyRequest) -> bool {
        let (bounds, request_ms) = (self.compute_date_bounds(context), get_uuid_time_ms(request.uuid));
        bounds.earliest_ms == bounds.latest_ms
            || !self.is_bucket_logged(get_bucket_id(&request.position))
            || self.commit_clock.follow_request(bounds, request_ms)
    }

    fn execute_write(&mut self, evaluation: &Evaluation<'_>, rows: &KeyRows) -> StorageResult<WriteOutcome> {
        let mutation = &evaluation.write.mutation;
        let record = evaluation.record.as_ref();
        // The digest covers the upload ID, so an equal one proves that the record is this completion's.
        if let (Mutation::CompleteUpload(_), Some(record)) = (mutation, record)
            && record.digest == StoredDigest::Explicit(evaluation.write.compute_digest())
        {
            return Ok(self.record_outcome(evaluation, build_outcome(&record.packed.stamp), Vec::new()));
        }
        let get_related =
            || rows.related.as_deref().expect("the lookup reads the related rows of a new write");
        // `NoSuchUpload` takes precedence, because a failed condition means that the upload stays open.
        let lacks_upload = matches!(mutation, Mutation::CompleteUpload(_)) && get_related().upload.is_none();
        if !lacks_upload && !evaluation.is_condition_met(rows.related.as_deref())? {
            return Ok(self.record_failed_condition(evaluation));
        }
        if evaluation.write.hold_id.is_some_and(|hold_id| !self.has_hold(evaluation.context, hold_id)) {
            return Ok(self.record_failure(evaluation, WriteFailure::HoldEnded));
        } else if evaluation.is_written_since(rows.related.as_deref())? {
            return Ok(self.record_failure(evaluation, WriteFailure::WrittenSince));
        }
        match mutation {
            Mutation::Restore { .. } => unreachable!("dispatch_request converts it into a put"),
            Mutation::Put(content)
                if evaluation.may_put_undo_relocation(&content.locations, rows.related.as_deref())? =>
            {
                Ok(self.record_failed_condition(evaluation))
            }
            Mutation::Put(content) => self.put_record(evaluation, content),
            Mutation::Delete => self.delete_record(evaluation),
            Mutation::DeleteVersion { version } => self.delete_version(evaluation, get_related(), *version),
            Mutation::Relocate(relocation) => self.relocate_version(evaluation, get_related(), relocation),
            Mutation::UpdateMetadata(update) => self.update_metadata(evaluation, &update.0),
            Mutation::Import(import) => self.import_version(
                evaluation,
                rows.related.as_deref().unwrap_or(&RelatedRows::default()),
                import,
            ),
            Mutation::CreateUpload { metadata } => Ok(self.create_upload(evaluation, metadata)),
            Mutation::PutPart { part, .. } => self.put_part(evaluation, get_related(), part),
            Mutation::CompleteUpload(completion) => {
                self.complete_upload(evaluation, get_related(), completion)
            }
            Mutation::AbortUpload { .. } => self.abort_upload(evaluation, get_related()),
        }
    }

    /// Returns the proposal that has stored [`zonemeta_protocol::BucketDescriptor::restored_at`] or an imported `record`, if
    /// `request` is earlier, so that another cluster can have committed it.
    /// An import needs no outcome to take effect only once.
    #[inline]
    fn find_restore_expiry(
        &self,
        context: &MachineContext<'_>,
        request: &KeyRequest,
        record: Option<&RecordRow<'_>>,
        record_sequence: Sequence,
    ) -> Option<Sequence> {
        let (bucket_id, request_ms) = (get_bucket_id(&request.position), get_uuid_time_ms(request.uuid));
        if request.get_write().is_some_and(|write| matches!(write.mutation, Mutation::Import(_))) {
            return None;
        }
        // A record that is dated in the present or the future must not block the key's writes.
        let times_ms = request_ms..context.median_clock.latest_ms;
        if record.is_some_and(|row| {
            times_ms.contains(&row.packed.stamp.modified_at.0.saturating_add(MAX_IMPORTED_DATE_LAG_MS))
                && row.is_imported()
        }) {
            return Some(record_sequence);
        }
        let restored_at = self.buckets.find_descriptor(bucket_id)?.restored_at?;
        (request_ms < restored_at.0).then(|| self.buckets.get_change_sequence(bucket_id))
    }

    /// Waits until a horizon above `uuid` is committed. Otherwise the next leader could accept the ID.
    fn answer_expired(&mut self, uuid: Uuid) -> Answer {
        let is_committed = self.pipeline.get_applied_time().is_expired(uuid);
        let sequence = if is_committed { Sequence::APPLIED } else { self.pipeline.open_proposal().0 };
        Sequenced { value: Ok(WriteOutcome::Expired), sequence }
    }

    fn find_rejection(&self, context: &MachineContext<'_>, request: &KeyRequest) -> Option<Answer> {
        let bucket_id = get_bucket_id(&request.position);
        let bucket = self.buckets.get_status(bucket_id);
        let lead_ms = get_uuid_time_ms(request.uuid).saturating_sub(context.median_clock.latest_ms);
        let rejection = match (bucket.value.state, request.get_write()) {
            (BucketState::Deleted, _) => Rejection::BucketDeleted,
            (BucketState::Fenced, Some(_)) => Rejection::BucketFenced,
            _ if context.median_clock.is_outdated => MedianClock::RETRY_REJECTION,
            _ if lead_ms > MAX_REQUEST_ID_SKEW_MS => Rejection::InvalidArgument(format!(
                "request_id UUID {} is {lead_ms} ms ahead of the cluster's clock; expected at most \
                 {MAX_REQUEST_ID_SKEW_MS} ms",
                request.uuid
            )),
            // A client that takes the bucket for deleted has no signature for it. This makes it read the catalog.
            (_, Some(write))
                if !write.is_signed && self.buckets.reconciled.value.may_be_reopened(bucket_id) =>
            {
                Rejection::BucketDeleted
            }
            (_, Some(write)) if !write.is_signed => Rejection::InvalidArgument(format!(
                "version_base is {} and is_versioned is {}; expected the values and the signature of the \
                 bucket's catalog entry",
                write.version_base, write.is_versioned
            )),
            (_, Some(write)) if !write.is_in_stripe => Rejection::InvalidArgument(format!(
                "position is {:?}; expected the slot of the stripe that its key selects",
                request.position.0
            )),
            (_, Some(write))
                if let Err(error) =
                    validate_import(write).and_then(|()| self.validate_version(&request.position, write)) =>
            {
                Rejection::InvalidArgument(error.message)
            }
            (_, Some(write))
                if let Err(error) =
                    check_write_version(write.condition, &write.mutation, context.cluster_version) =>
            {
                Rejection::InvalidArgument(error.message)
            }
            (_, Some(write)) if !context.disk_fullness.has_room_for(&write.mutation, write.is_versioned) => {
                Rejection::InsufficientStorage
            }
            (_, None) if context.disk_fullness == DiskFullness::Exhausted => Rejection::InsufficientStorage,
            (_, Some(_)) if context.written_bytes >= context.granted_bytes => SPACE_GRANT_REJECTION,
            _ => return None,
        };
        Some(Sequenced { value: Err(rejection), sequence: bucket.sequence })
    }

    /// Makes `not_committed` final: a delayed copy of the write finds this outcome.
    fn record_fence(&mut self, request: &KeyRequest) -> WriteOutcome {
        let fence = StoredOutcome { outcome: WriteOutcome::Aborted, digest: None };
        self.write_outcome_row(&request.position, request.uuid, fence, Vec::new());
        fence.outcome
    }

    pub(crate) fn record_failed_condition(&mut self, evaluation: &Evaluation<'_>) -> WriteOutcome {
        self.record_outcome(evaluation, WriteOutcome::PreconditionFailed, Vec::new())
    }

    pub(crate) fn record_failure(
        &mut self,
        evaluation: &Evaluation<'_>,
        failure: WriteFailure,
    ) -> WriteOutcome {
        self.record_outcome(evaluation, WriteOutcome::Failed(failure), Vec::new())
    }
}

fn answer_duplicate(uuid: Uuid, digest: Option<RequestDigest>, recorded: Sequenced<StoredOutcome>) -> Answer {
    let value = match digest.zip(recorded.value.digest) {
        Some((digest, recorded_digest)) if digest != recorded_digest => {
            Err(Rejection::InvalidArgument(format!(
                "request_id UUID {uuid} was used for a different write; expected the same content and condition"
            )))
        }
        // A lookup needs no cause, and a client of version 6 cannot decode these.
        None if let WriteOutcome::Failed(
            WriteFailure::NoSuchKey
            | WriteFailure::MetadataTooLarge
            | WriteFailure::HoldEnded
            | WriteFailure::WrittenSince,
        ) = recorded.value.outcome =>
        {
            Ok(WriteOutcome::PreconditionFailed)
        }
        _ => Ok(recorded.value.outcome),
    };
    Sequenced { value, sequence: recorded.sequence }
}
