//! Lists and acknowledges garbage (safety rule 13).
//!
//! A write that drops a reference stores the locations in a garbage row, without reading the key's other rows.
//! A listing subtracts what the key still references or has referenced again, and the locations of a row that is held
//! or within the grace period. Each of those is listed later from a row of its own, so the subtraction leaks nothing.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BucketId, BulkPage, BulkRow, Location, Operation, Position, PositionRange, Reply, ScanRequest,
    ScanResponse, ShardRequest, Uuid, codec,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use crate::extents::{ByteBound, ExtentSet};
use crate::garbage_scan::{DividedRow, DueGarbage, GarbageQuery, read_due_garbage};
use crate::lookup::{KeyRequest, KeyRows};
use crate::machine::{ObjectMachine, ReadResult, Reserved, start_snapshot_read};
use crate::pipeline::{Sequence, Sequenced};
use crate::record_row::RecordRow;
use crate::rows::{
    self, GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, PART_FAMILY, RECORD_FAMILY, VERSION_FAMILY,
};
use crate::shard_time::{MAX_COMMIT_TIME_MS, ShardTime};
use crate::validation::get_bucket_id;

/// A listing divides a garbage row if the key's references would add more locations than this to it, so that an entry fits
/// in a response. It takes three versions or uploads that reference distinct extents of the same released blobs.
const MAX_EXCLUDED_EXTENT_COUNT: usize = 2 * zonemeta_protocol::limits::MAX_LOCATION_COUNT;

pub(crate) struct GarbageRequest {
    pub range: PositionRange,
    pub min_age_ms: Option<u64>,
    pub max_rows: u32,
    pub max_content_bytes: u32,
    pub form: GarbageForm,
}

/// Selects the type of the reply.
#[derive(Clone, Copy)]
pub(crate) enum GarbageForm {
    Listing,
    /// Has the bucket of a [`zonemeta_protocol::BulkScan`] for a single one.
    Bulk(Option<BucketId>),
}

pub(crate) struct GarbageScan {
    reply_id: ReplyId,
    reply: Reserved<Reply>,
    /// See [`DueGarbage`].
    empty_rows: Vec<(Position, Uuid)>,
    chunks: Vec<(PositionRange, u64)>,
    divided_row: Option<Box<DividedRow>>,
}

/// Tells whether a garbage row is old enough to be listed, and older than every hold.
#[derive(Clone, Copy)]
pub(crate) struct AgeFilter {
    time: ShardTime,
    min_age_ms: u64,
    hold_start_ms: u64,
}

impl AgeFilter {
    pub fn with_min_age(self, min_age_ms: Option<u64>) -> AgeFilter {
        AgeFilter { min_age_ms: min_age_ms.unwrap_or(self.min_age_ms), ..self }
    }

    pub fn with_hold(self, start_ms: u64) -> AgeFilter {
        AgeFilter { hold_start_ms: self.hold_start_ms.min(start_ms), ..self }
    }

    /// Once false, it is false for every later `superseded_at_ms`.
    pub fn is_due(self, superseded_at_ms: u64) -> bool {
        // The row has the time of the write's evaluation, and readers got its locations until the commit.
        let committed_at_ms = superseded_at_ms.max(self.time.start_ms) + MAX_COMMIT_TIME_MS;
        self.time.now_ms.saturating_sub(committed_at_ms) >= self.min_age_ms
            && superseded_at_ms < self.hold_start_ms
    }
}

impl ObjectMachine {
    /// Returns the filter of the grace period, for the bucket of `position`.
    pub(crate) fn build_age_filter(
        &mut self,
        context: &MachineContext<'_>,
        position: &Position,
    ) -> AgeFilter {
        self.advance_clock(context);
        let hold_start_ms = self.find_hold_start_ms(context, get_bucket_id(position));
        AgeFilter { time: self.clock.time, min_age_ms: self.garbage_grace_period_ms, hold_start_ms }
    }

    pub(crate) fn start_garbage_scan(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: GarbageRequest,
    ) {
        let GarbageRequest { mut range, min_age_ms, max_rows, max_content_bytes, form } = request;
        // No bucket has the ID 0, so its filter has only the holds on all buckets.
        let (filter_position, holds) = match form {
            GarbageForm::Bulk(None) => (Position::from_slot(0), self.list_hold_starts()),
            _ => (range.start.clone(), Vec::new()),
        };
        let filter = self.build_age_filter(context, &filter_position).with_min_age(min_age_ms);
        range.end = range.end.min(self.range.end.clone());
        let (ranges, end) = self.garbage_ages.find_due_ranges(&range, |time_ms| filter.is_due(time_ms));
        let (applied_time_ms, max_rows) =
            (self.pipeline.get_applied_time().now_ms, max_rows.min(MAX_PAGE_ENTRIES) as usize);
        let query = GarbageQuery {
            start: range.start,
            ranges,
            end,
            filter,
            holds,
            applied_time_ms,
            max_rows,
            max_content_bytes,
        };
        let memory = self.memory.clone();
        start_snapshot_read(context, reply_id, move |reader| {
            let mut page = read_due_garbage(reader, &query)?;
            let reply = memory.reserve_reply(take_reply(&mut page, form)?);
            Ok(ReadResult::Garbage(GarbageScan {
                reply_id,
                reply,
                empty_rows: page.empty_rows,
                chunks: page.chunks,
                divided_row: page.divided_row,
            }))
        });
    }

    /// No collector sees an empty row, so the node acknowledges it.
    pub(crate) fn handle_garbage_scan(&mut self, context: &mut MachineContext<'_>, scan: GarbageScan) {
        let mut reply = scan.reply.map(|(reply, _)| reply);
        if let Ok(Reply::BulkPage(page)) = &mut reply {
            // A bucket that is open now was open at the snapshot.
            page.deleted_bucket_ids.retain(|&bucket_id| self.find_read_rejection(bucket_id).is_some());
        }
        for (range, min_time_ms) in scan.chunks {
            self.garbage_ages.record_chunk(range, min_time_ms);
        }
        // An earlier acknowledgement of the lower part would delete the whole row.
        let sequence =
            scan.divided_row.map_or(Sequence::APPLIED, |row| self.write_divided_row(context, *row));
        self.pipeline.respond_when_applied(
            context.effects,
            scan.reply_id,
            Sequenced { value: reply, sequence },
        );
        for (position, uuid) in scan.empty_rows {
            let request = Box::new(ShardRequest::AcknowledgeGarbage { position, uuid });
            self.pipeline.run_when_applied(
                context.effects,
                sequence,
                Operation::CallShard { shard_id: self.shard_id, request },
            );
        }
    }

    /// The row may have been acknowledged or divided since the snapshot. Its bytes are then listed once more.
    fn write_divided_row(&mut self, context: &mut MachineContext<'_>, row: DividedRow) -> Sequence {
        let DividedRow { position, uuid, outcome, superseded_at_ms, lower, upper } = row;
        self.advance_clock(context);
        let upper_uuid = rows::derive_following_uuid(uuid, &(self.clock.time.now_ms, &upper));
        let (sequence, batch) = self.pipeline.open_proposal();
        for (uuid, locations) in [(uuid, lower), (upper_uuid, upper)] {
            let value = codec::encode_stored(&(outcome, Garbage { superseded_at_ms, locations }));
            batch.put_row(&rows::encode_outcome_key(GARBAGE_FAMILY, &position, uuid), &value);
            context.written_bytes += value.len();
        }
        self.garbage_ages.record_row(&position, superseded_at_ms);
        self.seal_full_proposal();
        sequence
    }

    /// An unexpired outcome moves from the garbage row to a row of its own.
    pub(crate) fn acknowledge_garbage(
        &mut self,
        context: &MachineContext<'_>,
        request: &KeyRequest,
        rows: &KeyRows,
    ) -> StorageResult<Sequenced<Reply>> {
        let Some(value) = &rows.garbage else { return Ok(Sequenced::from_applied(Reply::Done)) };
        let (KeyRequest { position, uuid, .. }, outcome) = (request, rows::decode_outcome(value)?);
        self.record_collection(context, position, *uuid, &rows::decode_garbage(value)?.locations);
        let (sequence, batch) = self.pipeline.open_proposal();
        batch.delete_row(&rows::encode_outcome_key(GARBAGE_FAMILY, position, *uuid));
        if rows::is_request_uuid(*uuid) && !self.clock.time.is_expired(*uuid) {
            self.write_outcome_row(position, *uuid, outcome, Vec::new());
        }
        Ok(Sequenced { value: Reply::Done, sequence })
    }

    /// A bucket whose tombstone is applied gets no new outcome or garbage, so an empty range stays empty.
    pub(crate) fn start_remaining_row_scan(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        scan: ScanRequest,
    ) {
        self.advance_clock(context);
        let bucket_id = get_bucket_id(&scan.range.start);
        // A consumer needs the catalog entry to list its partition, and a named credential to read it.
        let is_unused = self.is_deletion_applied(bucket_id) && !self.has_retained_changes(bucket_id);
        let (time, end) = (self.clock.time, scan.range.end.min(self.range.end.clone()));
        let (horizon_ms, used_end_ms) = (time.horizon_ms, time.find_used_end_ms());
        start_snapshot_read(context, reply_id, move |reader| {
            // The catalog stores one bound, so only this shard can expire purged IDs above `horizon_ms`.
            let (mut has_rows, mut reached) = (!is_unused || time.has_purged_above_horizon(), end.clone());
            for family in [GARBAGE_FAMILY, OUTCOME_FAMILY] {
                let [start, end] =
                    [&scan.range.start, &reached].map(|bound| rows::encode_position_key(family, bound));
                match reader.scan(&start, &end, &mut |_, _| ScanStep::Stop)? {
                    ScanEnd::Exhausted => {}
                    ScanEnd::Stopped => has_rows = true,
                    ScanEnd::Incomplete(key) => reached = reached.min(Position(key[1..].to_vec().into())),
                }
            }
            let reply = Reply::RemainingRows {
                has_rows,
                reached,
                horizon_ms,
                used_end_ms,
                used_times: time.wall.used_times.into(),
            };
            Ok(ReadResult::Reply(reply_id, Ok((reply, None))))
        });
    }
}

/// The `deleted_bucket_ids` of the result are all its buckets.
fn take_reply(page: &mut DueGarbage, form: GarbageForm) -> StorageResult<Reply> {
    let (rows, reached) = (std::mem::take(&mut page.rows), std::mem::take(&mut page.reached));
    if let GarbageForm::Bulk(bucket_id) = form {
        let mut deleted_bucket_ids = Vec::from_iter(rows.iter().map(BulkRow::get_bucket_id).chain(bucket_id));
        deleted_bucket_ids.dedup();
        let page = BulkPage {
            rows,
            reached,
            scanned_count: page.scanned_count,
            deleted_bucket_ids,
            ..BulkPage::default()
        };
        return Ok(Reply::BulkPage(Box::new(page)));
    }
    let entries = rows.into_iter().map(|row| {
        let position = row.position.clone();
        row.into_garbage_entry().ok_or_else(|| {
            StorageError::Undecodable(format!("garbage row {position:?} does not hold a UTF-8 key"))
        })
    });
    Ok(Reply::Scan(ScanResponse {
        entries: entries.collect::<Result<_, _>>()?,
        reached,
        is_size_limited: page.is_size_limited,
    }))
}

/// The bytes that a key may not list.
#[derive(Default)]
pub(crate) struct ExcludedBytes {
    pub extents: ExtentSet,
    /// `extents` is complete only below this bound, because of [`MAX_EXCLUDED_EXTENT_COUNT`].
    pub end: Option<ByteBound>,
    pub read_bytes: usize,
}

/// Reads the key's record and its rows in each family that `needs_family` selects, and keeps only the locations that
/// overlap `candidates`. Returns `None` if the rows of those families exceed `max_read_bytes`.
pub(crate) fn find_excluded_bytes(
    reader: &dyn RowReader,
    position: &Position,
    candidates: &ExtentSet,
    filter: AgeFilter,
    needs_family: impl Fn(u8) -> bool,
    max_read_bytes: usize,
) -> StorageResult<Option<ExcludedBytes>> {
    let (mut extents, mut end, mut read_bytes) = (ExtentSet::default(), None::<ByteBound>, 0);
    let max_extent_count = candidates.count_extents() + MAX_EXCLUDED_EXTENT_COUNT;
    let mut exclude_locations = |locations: Vec<Location>| {
        for location in &locations {
            if end.as_ref().is_none_or(|end| end.is_above_start(location))
                && candidates.overlaps_location(location)
            {
                extents.insert_location(location);
                if extents.count_extents() > max_extent_count {
                    end = extents.pop_extent();
                }
            }
        }
    };
    for family in
        [VERSION_FAMILY, PART_FAMILY, GARBAGE_FAMILY].into_iter().filter(|&family| needs_family(family))
    {
        rows::visit_key_rows(reader, family, position, |row_key, value| {
            read_bytes += row_key.len() + value.len();
            match family {
                _ if read_bytes > max_read_bytes => return Ok(false),
                VERSION_FAMILY => exclude_locations(RecordRow::decode(value)?.packed.decode_locations()?),
                PART_FAMILY => exclude_locations(rows::decode_part(value)?.locations),
                _ if filter.is_due(rows::decode_garbage_time_ms(value)?) => {}
                _ => exclude_locations(rows::decode_garbage(value)?.locations),
            }
            Ok(true)
        })?;
        if read_bytes > max_read_bytes {
            return Ok(None);
        }
    }
    if let Some(value) = reader.get(&rows::encode_position_key(RECORD_FAMILY, position))? {
        read_bytes += value.len();
        exclude_locations(RecordRow::decode(&value)?.packed.decode_locations()?);
    }
    Ok(Some(ExcludedBytes { extents, end, read_bytes }))
}
