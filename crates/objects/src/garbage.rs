//! Lists and acknowledges garbage (safety rule 13).
//!
//! A write that drops a reference stores the locations in a garbage row, without reading the key's other rows.
//! A listing subtracts what the key still references or has referenced again, and the locations of a row that is held
//! or within the grace period. Each of those is listed later from a row of its own, so the subtraction leaks nothing.

use zonemeta_protocol::{
    ListEntry, Location, Operation, Position, Reply, ScanRequest, ScanResponse, ShardRequest, Uuid,
    encode_key,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageResult};

use crate::extents::ExtentSet;
use crate::lookup::{KeyRequest, KeyRows};
use crate::machine::{ObjectMachine, ReadResult, Reserved, start_snapshot_read};
use crate::pipeline::Sequenced;
use crate::record_row::RecordRow;
use crate::rows::{self, GARBAGE_FAMILY, OUTCOME_FAMILY, PART_FAMILY, RECORD_FAMILY, VERSION_FAMILY};
use crate::scan::{ContentBudget, scan_family};
use crate::shard_time::{MAX_COMMIT_TIME_MS, ShardTime};
use crate::validation::get_bucket_id;

/// The garbage of a key waits while its references would add more locations than this to it, so that an entry fits
/// in a response. It takes three versions or uploads that reference distinct extents of the same released blobs.
const MAX_EXCLUDED_EXTENT_COUNT: usize = 2 * zonemeta_protocol::limits::MAX_LOCATION_COUNT;

pub(crate) struct GarbageScan {
    reply_id: ReplyId,
    reply: Reserved<Reply>,
    /// The rows of which nothing remains after the subtraction.
    empty_rows: Vec<(Position, Uuid)>,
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

    fn is_listed(self, garbage: &rows::Garbage) -> bool {
        // The row has the time of the write's evaluation, and readers got its locations until the commit.
        let committed_at_ms = garbage.superseded_at_ms.max(self.time.start_ms) + MAX_COMMIT_TIME_MS;
        self.time.now_ms.saturating_sub(committed_at_ms) >= self.min_age_ms
            && garbage.superseded_at_ms < self.hold_start_ms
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
        scan: ScanRequest,
        min_age_ms: Option<u64>,
    ) {
        let filter = self.build_age_filter(context, &scan.range.start).with_min_age(min_age_ms);
        let (shard_end, memory) = (self.range.end.clone(), self.memory.clone());
        start_snapshot_read(context, reply_id, move |reader| {
            let (response, empty_rows) = scan_garbage(reader, &scan, &shard_end, filter)?;
            Ok(ReadResult::Garbage(GarbageScan {
                reply_id,
                reply: memory.reserve_reply(Reply::Scan(response)),
                empty_rows,
            }))
        });
    }

    /// No collector sees an empty row, so the node acknowledges it.
    pub(crate) fn handle_garbage_scan(&mut self, context: &mut MachineContext<'_>, scan: GarbageScan) {
        context.effects.responses.push((scan.reply_id, scan.reply.map(|(reply, _)| reply)));
        context.effects.operations.extend(scan.empty_rows.into_iter().map(|(position, uuid)| {
            let request = Box::new(ShardRequest::AcknowledgeGarbage { position, uuid });
            Operation::CallShard { shard_id: self.shard_id, request }
        }));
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
        let is_deleted = self.is_deletion_applied(get_bucket_id(&scan.range.start));
        let (time, end) = (self.clock.time, scan.range.end.min(self.range.end.clone()));
        let (horizon_ms, used_end_ms) = (time.horizon_ms, time.find_used_end_ms());
        start_snapshot_read(context, reply_id, move |reader| {
            // The catalog stores one bound, so only this shard can expire purged IDs above `horizon_ms`.
            let (mut has_rows, mut reached) = (!is_deleted || time.has_purged_above_horizon(), end.clone());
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

fn scan_garbage(
    reader: &dyn RowReader,
    request: &ScanRequest,
    shard_end: &Position,
    filter: AgeFilter,
) -> StorageResult<(ScanResponse, Vec<(Position, Uuid)>)> {
    let mut response = scan_family(reader, GARBAGE_FAMILY, request, shard_end, |key, row_key, value| {
        let (garbage, uuid) = (rows::decode_garbage(value)?, rows::decode_outcome_key_uuid(row_key)?);
        Ok(filter.is_listed(&garbage).then(|| ListEntry::Garbage { key, uuid, locations: garbage.locations }))
    })?;
    let (slot, bucket_id, _) = request.range.start.split().expect("validation rejects truncated positions");
    let (mut empty_rows, mut content) = (Vec::new(), ContentBudget::new(request));
    let mut rows = std::mem::take(&mut response.entries);
    for key_rows in rows.chunk_by_mut(|left, right| left.get_key() == right.get_key()) {
        let position = Position::new(slot, bucket_id, &encode_key(key_rows[0].get_key()));
        let candidates = key_rows.iter().flat_map(get_locations).collect();
        let Some(excluded) = find_excluded_bytes(reader, &position, &candidates, filter)? else { continue };
        for row in key_rows {
            let ListEntry::Garbage { key, uuid, locations } = row else { continue };
            // The subtraction can divide one location into as many as `excluded` has extents.
            excluded.subtract_from(locations);
            if locations.is_empty() {
                empty_rows.push((position.clone(), *uuid));
                continue;
            }
            let entry = ListEntry::Garbage {
                key: std::mem::take(key),
                uuid: *uuid,
                locations: std::mem::take(locations),
            };
            if !content.add_entry(&entry) {
                response.reached = Position::new(slot, bucket_id, &entry.build_start());
                response.is_size_limited = true;
                return Ok((response, empty_rows));
            }
            response.entries.push(entry);
        }
    }
    Ok((response, empty_rows))
}

fn get_locations(entry: &ListEntry) -> &[Location] {
    match entry {
        ListEntry::Garbage { locations, .. } => locations,
        _ => &[],
    }
}

/// Reads every row of the key, and keeps only the locations that overlap `candidates`. Returns `None` beyond
/// [`MAX_EXCLUDED_EXTENT_COUNT`].
pub(crate) fn find_excluded_bytes(
    reader: &dyn RowReader,
    position: &Position,
    candidates: &ExtentSet,
    filter: AgeFilter,
) -> StorageResult<Option<ExtentSet>> {
    let (mut excluded, mut is_within_limit) = (ExtentSet::default(), true);
    let max_extent_count = candidates.count_extents() + MAX_EXCLUDED_EXTENT_COUNT;
    let mut exclude_locations = |locations: Vec<Location>| {
        let overlapping = locations.iter().filter(|location| candidates.overlaps_location(location));
        let inserted_count = overlapping.inspect(|location| excluded.insert_location(location)).count();
        is_within_limit &= inserted_count == 0 || excluded.count_extents() <= max_extent_count;
        Ok(is_within_limit)
    };
    if let Some(value) = reader.get(&rows::encode_position_key(RECORD_FAMILY, position))? {
        exclude_locations(RecordRow::decode(&value)?.packed.decode_locations()?)?;
    }
    rows::visit_key_rows(reader, VERSION_FAMILY, position, |_, value| {
        exclude_locations(RecordRow::decode(value)?.packed.decode_locations()?)
    })?;
    rows::visit_key_rows(reader, PART_FAMILY, position, |_, value| {
        exclude_locations(rows::decode_part(value)?.locations)
    })?;
    rows::visit_key_rows(reader, GARBAGE_FAMILY, position, |_, value| {
        let garbage = rows::decode_garbage(value)?;
        if filter.is_listed(&garbage) { Ok(true) } else { exclude_locations(garbage.locations) }
    })?;
    Ok(is_within_limit.then_some(excluded))
}
