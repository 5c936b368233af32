//! Reads the rows that a write or an outcome lookup needs, one request per key at a time (safety rule 7).
//!
//! While a read job runs, the other requests for its key wait, so nothing new is written to the key. Rows
//! that are already in flight are copied before the job starts. The job therefore reads only rows whose
//! latest value is applied and stays so, whenever it runs. The exception is a purge of an expired outcome,
//! and evaluation checks expiry first.
//!
//! History, upload and part rows are not tracked while in flight. A write that reads them waits for the
//! earlier proposals to be applied instead, so each key commits at most one such write per round trip.
//! The requests that wait for a key are limited in number, and the node rejects each before its timeout.

use std::collections::VecDeque;

use bytes::Bytes;
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::{Condition, Mutation, Position, Rejection, Uuid, get_uuid_time_ms};
use zonemeta_replication::{MachineContext, ReplyId, RequestRead, RequestReadFunction};
use zonemeta_storage::{BlockReads, CachedRead, RowReader, StorageResult};

use crate::digest::{RequestDigest, hash_write};
use crate::imports::has_later_import;
use crate::machine::{ObjectMachine, ReadResult};
use crate::memory::{RequestMemory, Reservation};
use crate::pipeline::{Sequence, Sequenced, Waiter};
use crate::record_row::{RecordRow, StoredDigest, decode_row};
use crate::related_rows::RelatedRows;
use crate::rows::{self, GARBAGE_FAMILY, OUTCOME_FAMILY, RECORD_FAMILY, StoredOutcome};

/// Two full batches. Small requests then hold about a seventh of a worker's budget for writes.
const MAX_KEY_QUEUE_LENGTH: usize = 2048;
pub(crate) const QUEUE_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

/// A request that may change a key's rows.
pub(crate) struct KeyRequest {
    pub reply_id: ReplyId,
    pub position: Position,
    pub uuid: Uuid,
    pub action: KeyAction,
}

pub(crate) enum KeyAction {
    Write(KeyWrite),
    GetOutcome,
    AcknowledgeGarbage,
}

impl KeyRequest {
    pub fn get_write(&self) -> Option<&KeyWrite> {
        match &self.action {
            KeyAction::Write(write) => Some(write),
            KeyAction::GetOutcome | KeyAction::AcknowledgeGarbage => None,
        }
    }

    /// Returns the write if it needs [`RelatedRows`].
    fn find_related_write(&self) -> Option<&KeyWrite> {
        self.get_write().filter(|write| RelatedRows::is_needed(write))
    }
}

pub(crate) struct KeyWrite {
    pub condition: Condition,
    pub mutation: Mutation,
    /// Of a [`Mutation::Restore`], whose `mutation` is a put.
    pub hold_id: Option<u64>,
    /// Whether it had [`Condition::IfNotDeleted`], and its stripe may have had a tombstone at the start of its lookup.
    pub keeps_deletes: bool,
    pub version_base: u64,
    pub is_versioned: bool,
    /// Whether the signature of the request covers its bucket ID, stripes, `version_base` and `is_versioned`.
    pub is_signed: bool,
    /// Whether the position is in the stripe that its key selects.
    pub is_in_stripe: bool,
    pub is_recreated: bool,
    pub bucket_created_at_ms: u64,
}

impl KeyWrite {
    pub fn compute_digest(&self) -> RequestDigest {
        hash_write(self.condition, &self.mutation)
    }

    /// Returns the digest for the record row that this write creates.
    pub fn build_stored_digest(&self) -> StoredDigest {
        match (&self.mutation, self.condition) {
            (Mutation::Put(_), Condition::None) => StoredDigest::Put,
            (Mutation::Put(_), Condition::IfAbsent) => StoredDigest::PutIfAbsent,
            _ => StoredDigest::Explicit(self.compute_digest()),
        }
    }
}

/// The latest values of a request's rows.
pub(crate) struct KeyRows {
    pub record: Sequenced<Option<Bytes>>,
    pub outcome: Option<Sequenced<StoredOutcome>>,
    /// The row that an acknowledgement names.
    pub garbage: Option<Bytes>,
    pub related: Option<Box<RelatedRows>>,
    /// See [`Lookup::needs_import_search`].
    pub has_later_import: bool,
}

impl KeyRows {
    const EMPTY: KeyRows = KeyRows {
        record: Sequenced { value: None, sequence: Sequence::APPLIED },
        outcome: None,
        garbage: None,
        related: None,
        has_later_import: false,
    };

    fn estimate_size_bytes(&self) -> usize {
        self.record.value.iter().chain(&self.garbage).map(Bytes::len).sum::<usize>()
            + self.related.as_ref().map_or(0, |related| related.estimate_size_bytes())
    }
}

pub(crate) struct Lookup {
    request: KeyRequest,
    rows: KeyRows,
    is_record_unread: bool,
    /// Whether the request is no import, and its ID is earlier than the shard's latest one.
    precedes_import: bool,
    /// The families that may still hold the request's outcome.
    unread_families: &'static [u8],
    /// For `rows`, which are discarded after a rejection.
    reservation: Result<Option<Reservation>, Rejection>,
}

impl Lookup {
    /// Reads the remaining rows until `read_row` would block. Returns whether all are read.
    fn read_rows(&mut self, read_row: impl Fn(&[u8]) -> StorageResult<CachedRead>) -> StorageResult<bool> {
        let KeyRequest { position, uuid, .. } = &self.request;
        if self.is_record_unread {
            let key = rows::encode_position_key(RECORD_FAMILY, position);
            let CachedRead::Ready(value) = read_row(&key)? else { return Ok(false) };
            self.rows.record = Sequenced::from_applied(value);
            self.is_record_unread = false;
        }
        // The record of a put that has not been superseded holds its outcome.
        if let (Some(value), [_, ..]) = (&self.rows.record.value, self.unread_families)
            && RecordRow::decode(value)?.uuid == *uuid
        {
            return Ok(true);
        }
        while let (None, [family, other_families @ ..]) = (self.rows.outcome, self.unread_families) {
            let key = rows::encode_outcome_key(*family, position, *uuid);
            let CachedRead::Ready(value) = read_row(&key)? else { return Ok(false) };
            self.rows.outcome =
                value.as_deref().map(rows::decode_outcome).transpose()?.map(Sequenced::from_applied);
            self.rows.garbage =
                value.filter(|_| matches!(self.request.action, KeyAction::AcknowledgeGarbage));
            self.unread_families = other_families;
        }
        Ok(true)
    }

    /// Whether the source of an import of the key may have committed the request. Call after [`Lookup::read_rows`].
    #[inline]
    fn needs_import_search(&self) -> StorageResult<bool> {
        Ok(self.precedes_import
            && self.rows.outcome.is_none()
            && decode_row(self.rows.record.value.as_ref())?.is_none_or(|row| row.uuid != self.request.uuid))
    }

    /// Can be repeated after an error.
    fn read_all_rows(&mut self, reader: &dyn RowReader, memory: &RequestMemory) -> StorageResult<()> {
        self.read_rows(|key| reader.get(key).map(CachedRead::Ready))?;
        if let Some(write) = self.request.find_related_write() {
            let record = self.rows.record.value.as_ref();
            let related = RelatedRows::read_rows(reader, &self.request.position, write, record)?;
            self.rows.related = Some(Box::new(related));
        }
        if self.needs_import_search()? {
            self.rows.has_later_import = has_later_import(reader, &self.request.position, self.request.uuid)?;
        }
        self.reservation = memory.reserve_bytes(MemoryClass::ReadResults, self.rows.estimate_size_bytes());
        if self.reservation.is_err() {
            self.rows = KeyRows::EMPTY;
        }
        Ok(())
    }

    pub fn start_job(self, context: &mut MachineContext<'_>, memory: RequestMemory, block_reads: BlockReads) {
        let (reply_id, blocked_key) = (self.request.reply_id, Some(self.request.position.clone()));
        let mut unfinished = Some(self);
        let function: RequestReadFunction = Box::new(move |reader| {
            let mut lookup = unfinished.take().expect("only a failed read is repeated");
            if let Err(error) = lookup.read_all_rows(reader, &memory) {
                unfinished = Some(lookup);
                return Err(error);
            }
            Ok(Box::new(ReadResult::Lookup(lookup)))
        });
        context.effects.request_reads.push(RequestRead {
            reply_id,
            snapshot: None,
            blocked_key,
            block_reads,
            function,
        });
    }
}

impl ObjectMachine {
    pub(crate) fn handle_key_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: KeyRequest,
    ) -> StorageResult<()> {
        if let Some(queue) = self.blocked_keys.get_mut(&request.position) {
            if queue.len() < MAX_KEY_QUEUE_LENGTH {
                queue.push_back(request);
            } else {
                context.effects.responses.push((request.reply_id, Err(QUEUE_REJECTION)));
            }
        } else if let Some(position) = self.start_lookup(context, request)? {
            self.blocked_keys.insert(position, VecDeque::new());
        }
        Ok(())
    }

    pub(crate) fn handle_lookup(
        &mut self,
        context: &mut MachineContext<'_>,
        mut lookup: Lookup,
    ) -> StorageResult<()> {
        // The rows stay complete: a key has no history before its first versioned write, and this lookup blocks that.
        self.override_settings(&mut lookup.request);
        self.finish_lookup(context, &lookup)?;
        self.unblock_key(context, &lookup.request.position)
    }

    /// Serves the requests that wait for the key at `position`, until one needs a read job.
    pub(crate) fn unblock_key(
        &mut self,
        context: &mut MachineContext<'_>,
        position: &Position,
    ) -> StorageResult<()> {
        if self.start_waiting_rescan(context, position) {
            return Ok(());
        }
        let mut queue = self.blocked_keys.remove(position).expect("a lookup blocks its key");
        while let Some(request) = queue.pop_front() {
            if let Some(position) = self.start_lookup(context, request)? {
                self.blocked_keys.insert(position, queue);
                break;
            }
        }
        Ok(())
    }

    fn finish_lookup(&mut self, context: &mut MachineContext<'_>, lookup: &Lookup) -> StorageResult<()> {
        let Lookup { request, rows, .. } = lookup;
        let reservation = match &lookup.reservation {
            Ok(_) => self.memory.reserve_bytes(
                MemoryClass::ReplacedRows,
                request.get_write().map_or(0, |_| rows.estimate_size_bytes()),
            ),
            Err(rejection) => Err(rejection.clone()),
        };
        match reservation {
            Ok(reservation) => {
                self.serve_key_request(context, request, rows)?;
                if let Some(reservation) = reservation
                    && let Some(waiters) = self.pipeline.find_waiters(self.pipeline.get_last_sequence())
                {
                    waiters.push(Waiter::Memory(reservation));
                }
            }
            Err(rejection) => context.effects.responses.push((request.reply_id, Err(rejection))),
        }
        Ok(())
    }

    /// Serves `request` if its rows are in memory. Otherwise starts a read job and returns the key to block.
    fn start_lookup(
        &mut self,
        context: &mut MachineContext<'_>,
        mut request: KeyRequest,
    ) -> StorageResult<Option<Position>> {
        self.override_settings(&mut request);
        if let KeyAction::Write(write) = &mut request.action
            && write.keeps_deletes
        {
            write.keeps_deletes = self.buckets.retention.has_had_tombstones(&request.position);
        }
        let mut lookup = self.copy_in_flight_rows(request);
        let needs_related_rows = lookup.request.find_related_write().is_some()
            && !self.check_absent_history(context, &lookup.request);
        let block_reads = BlockReads::default();
        if !needs_related_rows
            && lookup.read_rows(|key| context.engine.get_cached(key, &block_reads))?
            && !lookup.needs_import_search()?
        {
            self.finish_lookup(context, &lookup)?;
            return Ok(None);
        }
        let position = lookup.request.position.clone();
        match self.pipeline.find_waiters(self.pipeline.get_last_sequence()) {
            Some(waiters) if needs_related_rows => waiters.push(Waiter::Lookup(Box::new(lookup))),
            _ => lookup.start_job(context, self.memory.clone(), block_reads),
        }
        Ok(Some(position))
    }

    fn copy_in_flight_rows(&self, request: KeyRequest) -> Lookup {
        // Only an applied garbage row can have been listed, and deleting it twice is harmless.
        if let KeyAction::AcknowledgeGarbage = request.action {
            let rows = KeyRows::EMPTY;
            return Lookup {
                request,
                rows,
                is_record_unread: false,
                precedes_import: false,
                unread_families: &[GARBAGE_FAMILY],
                reservation: Ok(None),
            };
        }
        let record = self.in_flight_records.get_row(&request.position);
        let (outcome, unread_families) = if self.outcome_filter.may_contain(request.uuid) {
            let outcome = self.in_flight_outcomes.get_row(&(request.position.clone(), request.uuid));
            (outcome, &[OUTCOME_FAMILY, GARBAGE_FAMILY][..])
        } else {
            (None, &[][..])
        };
        let is_record_unread = record.is_none();
        let rows =
            KeyRows { record: record.unwrap_or(Sequenced::from_applied(None)), outcome, ..KeyRows::EMPTY };
        let precedes_import = get_uuid_time_ms(request.uuid) < self.imported_at_ms
            && !request.get_write().is_some_and(|write| matches!(write.mutation, Mutation::Import(_)));
        Lookup { request, rows, is_record_unread, precedes_import, unread_families, reservation: Ok(None) }
    }
}
