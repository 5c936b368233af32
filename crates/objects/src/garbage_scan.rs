//! Reads one page of due garbage from a snapshot.
//!
//! A page has a budget for its work, and exceeds it only by the rows of the key at which its range starts. A listing reads
//! ahead in every stripe, so the page ends before any other key with a long history.

use bytes::Bytes;
use zonemeta_protocol::{
    BulkRow, HoldScope, Location, Position, PositionRange, RowContent, Uuid, estimate_location_bytes,
};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use crate::garbage::{AgeFilter, find_excluded_bytes};
use crate::garbage_ages::CHUNK_ROW_COUNT;
use crate::object_scan::split_bound;
use crate::rows::{self, GARBAGE_FAMILY, PART_FAMILY, StoredOutcome, VERSION_FAMILY};
use crate::scan::ContentBudget;
use crate::validation::get_bucket_id;

/// For the garbage rows, and again for the other rows of their keys.
const MAX_READ_BYTES: usize = 768 << 10;
/// A later key may have this many bytes of other rows, or as many as the page's earlier keys together.
const MIN_KEY_READ_BYTES: usize = 16 << 10;

pub(crate) struct GarbageQuery {
    pub start: Position,
    /// All that can have due rows below `end`, in order.
    pub ranges: Vec<PositionRange>,
    pub end: Position,
    /// Has the holds that cover every bucket in `ranges`.
    pub filter: AgeFilter,
    /// The scope and the start of each hold that may cover only some of them.
    pub holds: Vec<(HoldScope, u64)>,
    /// No row that the snapshot lacks has a lower time.
    pub applied_time_ms: u64,
    pub max_rows: usize,
    pub max_content_bytes: u32,
}

impl GarbageQuery {
    fn build_key_filter(&self, position: &Position) -> AgeFilter {
        let holds = self.holds.iter().filter(|(scope, _)| scope.contains_id(get_bucket_id(position)));
        holds.fold(self.filter, |filter, &(_, start_ms)| filter.with_hold(start_ms))
    }
}

#[derive(Default)]
pub(crate) struct DueGarbage {
    pub rows: Vec<BulkRow>,
    pub reached: Position,
    pub is_size_limited: bool,
    pub scanned_count: u64,
    /// The rows of which nothing remains after the subtraction.
    pub empty_rows: Vec<(Position, Uuid)>,
    /// For [`crate::garbage_ages::GarbageAges::record_chunk`].
    pub chunks: Vec<(PositionRange, u64)>,
    /// The page has only its lower part, and ends with that.
    pub divided_row: Option<Box<DividedRow>>,
}

/// A garbage row whose remainder has too many locations for one entry. Its upper part must become a row of its own.
pub(crate) struct DividedRow {
    pub position: Position,
    pub uuid: Uuid,
    pub outcome: StoredOutcome,
    pub superseded_at_ms: u64,
    pub lower: Vec<Location>,
    pub upper: Vec<Location>,
}

/// The due rows of one key.
struct DueKey {
    position: Position,
    rows: Vec<(Uuid, Vec<Location>)>,
    /// False only if the scan has read all of the key's garbage, and all is due.
    may_have_young_rows: bool,
}

struct Scanner<'a> {
    query: &'a GarbageQuery,
    page: DueGarbage,
    keys: Vec<DueKey>,
    due_count: usize,
    read_bytes: usize,
    content: ContentBudget,
    /// The position of the previous row, and whether it has a row that is not due.
    position: Vec<u8>,
    has_young_row: bool,
    chunk_start: Position,
    chunk_row_count: usize,
    chunk_time_ms: u64,
}

fn copy_position(bytes: &[u8]) -> Position {
    Position(Bytes::copy_from_slice(bytes))
}

pub(crate) fn read_due_garbage(reader: &dyn RowReader, query: &GarbageQuery) -> StorageResult<DueGarbage> {
    let mut scanner = Scanner {
        query,
        page: DueGarbage { reached: query.end.clone(), ..DueGarbage::default() },
        keys: Vec::new(),
        due_count: 0,
        read_bytes: 0,
        content: ContentBudget::new(query.max_content_bytes),
        position: Vec::new(),
        has_young_row: false,
        chunk_start: Position::default(),
        chunk_row_count: 0,
        chunk_time_ms: query.applied_time_ms,
    };
    for range in &query.ranges {
        let reached = scanner.scan_range(reader, range)?;
        if reached < range.end {
            (scanner.page.reached, scanner.page.is_size_limited) = (reached, scanner.content.is_exceeded);
            break;
        }
    }
    subtract_references(reader, query, scanner.keys, &mut scanner.page)?;
    Ok(scanner.page)
}

impl Scanner<'_> {
    /// Returns the position up to which it has read `range`.
    fn scan_range(&mut self, reader: &dyn RowReader, range: &PositionRange) -> StorageResult<Position> {
        let [start, end] =
            [&range.start, &range.end].map(|bound| rows::encode_position_key(GARBAGE_FAMILY, bound));
        let (mut reached, mut result) = (range.end.clone(), Ok(true));
        self.chunk_start = copy_position(&range.start.0);
        self.handle_range_bound(&range.start);
        let scan_end = reader.scan(&start, &end, &mut |row_key, value| {
            result = self.visit_row(&row_key[1..], value);
            if matches!(result, Ok(true)) {
                return ScanStep::Continue;
            }
            reached = copy_position(&row_key[1..]);
            ScanStep::Stop
        })?;
        result?;
        if let ScanEnd::Incomplete(row_key) = scan_end {
            reached = reached.min(copy_position(&row_key[1..]));
        }
        self.finish_chunk(&reached.0);
        self.handle_range_bound(&reached);
        Ok(reached)
    }

    /// The rows on the other side of a bound inside a key are unknown.
    fn handle_range_bound(&mut self, bound: &Position) {
        let (position, _) = split_bound(&bound.0);
        if position.len() < bound.0.len() {
            position.clone_into(&mut self.position);
            self.record_young_row();
        }
    }

    fn record_young_row(&mut self) {
        self.has_young_row = true;
        if let Some(key) = self.keys.last_mut().filter(|key| key.position.0 == self.position) {
            key.may_have_young_rows = true;
        }
    }

    fn finish_chunk(&mut self, end: &[u8]) {
        let end = copy_position(end);
        let start = std::mem::replace(&mut self.chunk_start, end.clone());
        if start < end {
            self.page.chunks.push((PositionRange { start, end }, self.chunk_time_ms));
        }
        (self.chunk_row_count, self.chunk_time_ms) = (0, self.query.applied_time_ms);
    }

    /// Returns false if the row belongs to the next page. `row_key` lacks its family.
    fn visit_row(&mut self, row_key: &[u8], value: &[u8]) -> StorageResult<bool> {
        if self.due_count >= self.query.max_rows || self.read_bytes >= MAX_READ_BYTES {
            return Ok(false);
        }
        let (position, _) = split_bound(row_key);
        if position != self.position {
            if self.chunk_row_count >= CHUNK_ROW_COUNT {
                self.finish_chunk(position);
            }
            position.clone_into(&mut self.position);
            self.has_young_row = false;
        }
        let time_ms = rows::decode_garbage_time_ms(value)?;
        if self.query.filter.is_due(time_ms)
            && self.query.build_key_filter(&copy_position(position)).is_due(time_ms)
        {
            // The locations are hardly smaller than their row, so a large row is not decoded in vain.
            if !self.content.check_fit(value.len() / 2) {
                return Ok(false);
            }
            let row = (rows::decode_outcome_key_uuid(row_key)?, rows::decode_garbage(value)?.locations);
            if !self.content.add_bytes(estimate_location_bytes(&row.1)) {
                return Ok(false);
            }
            self.due_count += 1;
            match self.keys.last_mut().filter(|key| key.position.0 == position) {
                Some(key) => key.rows.push(row),
                None => self.keys.push(DueKey {
                    position: copy_position(position),
                    rows: vec![row],
                    may_have_young_rows: self.has_young_row,
                }),
            }
        } else {
            self.record_young_row();
        }
        self.page.scanned_count += 1;
        self.read_bytes += row_key.len() + value.len();
        self.chunk_row_count += 1;
        self.chunk_time_ms = self.chunk_time_ms.min(time_ms);
        Ok(true)
    }
}

/// Returns a position below which `family` has no row of the keys from `first` through `last`, or `None` if it has none.
pub(crate) fn find_first_position(
    reader: &dyn RowReader,
    family: u8,
    first: &Position,
    last: &Position,
) -> StorageResult<Option<Position>> {
    let (start, end) = (rows::encode_position_key(family, first), [&[family], &last.0[..], &[1]].concat());
    let (mut position, get_position) =
        (None, |row_key: &[u8]| Some(copy_position(split_bound(&row_key[1..]).0)));
    let scan_end = reader.scan(&start, &end, &mut |row_key, _| {
        position = get_position(row_key);
        ScanStep::Stop
    })?;
    Ok(if let ScanEnd::Incomplete(row_key) = scan_end { get_position(&row_key) } else { position })
}

/// Adds the rows of `keys` to `page`, without the bytes that they may not list yet. May lower `page.reached`.
fn subtract_references(
    reader: &dyn RowReader,
    query: &GarbageQuery,
    keys: Vec<DueKey>,
    page: &mut DueGarbage,
) -> StorageResult<()> {
    let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(()) };
    // A bucket without history or parts needs one seek for each, and not one per key.
    let first_version = find_first_position(reader, VERSION_FAMILY, &first.position, &last.position)?;
    let first_part = find_first_position(reader, PART_FAMILY, &first.position, &last.position)?;
    let (mut read_bytes, mut content) = (0, ContentBudget::new(query.max_content_bytes));
    for DueKey { position, mut rows, may_have_young_rows } in keys {
        let build_bound =
            |uuid| copy_position(&rows::encode_outcome_key(GARBAGE_FAMILY, &position, uuid)[1..]);
        let has_rows = |first: &Option<Position>| first.as_ref().is_some_and(|first| *first <= position);
        let needs_family = |family| match family {
            VERSION_FAMILY => has_rows(&first_version),
            PART_FAMILY => has_rows(&first_part),
            _ => may_have_young_rows,
        };
        let is_first_key = position <= query.start;
        let max_read_bytes = if is_first_key { usize::MAX } else { read_bytes.max(MIN_KEY_READ_BYTES) };
        let read_excluded_bytes = |rows: &[(Uuid, Vec<Location>)]| {
            let (candidates, filter) = (
                rows.iter().flat_map(|(_, locations)| locations).collect(),
                query.build_key_filter(&position),
            );
            find_excluded_bytes(reader, &position, &candidates, filter, needs_family, max_read_bytes)
        };
        let mut excluded = if read_bytes < MAX_READ_BYTES { read_excluded_bytes(&rows)? } else { None };
        let is_fragmented = excluded.as_ref().is_some_and(|excluded| excluded.end.is_some());
        if is_fragmented && rows.len() > 1 {
            rows.truncate(1);
            excluded = read_excluded_bytes(&rows)?;
        }
        let Some(excluded) = excluded else {
            (page.reached, page.is_size_limited) = (position, false);
            break;
        };
        read_bytes += excluded.read_bytes;
        for (uuid, mut locations) in rows {
            let parts =
                excluded.end.as_ref().map(|end| (end.split_locations(&mut locations), locations.clone()));
            // The subtraction can divide one location into as many as `excluded` has extents.
            excluded.extents.subtract_from(&mut locations);
            if locations.is_empty() {
                page.empty_rows.push((position.clone(), uuid));
            } else if content.add_bytes(estimate_location_bytes(&locations)) {
                page.rows.push(BulkRow {
                    position: position.clone(),
                    content: RowContent::Garbage { uuid, locations },
                });
            } else {
                (page.reached, page.is_size_limited) = (build_bound(uuid), true);
                return Ok(());
            }
            if let Some((upper, lower)) = parts {
                let key = rows::encode_outcome_key(GARBAGE_FAMILY, &position, uuid);
                let value = reader.get(&key)?.ok_or_else(|| {
                    StorageError::Undecodable(format!("garbage row {key:?} has left its snapshot"))
                })?;
                let (outcome, superseded_at_ms) =
                    (rows::decode_outcome(&value)?, rows::decode_garbage_time_ms(&value)?);
                let row =
                    DividedRow { position: position.clone(), uuid, outcome, superseded_at_ms, lower, upper };
                page.divided_row = Some(Box::new(row));
            }
            if is_fragmented {
                (page.reached, page.is_size_limited) =
                    (build_bound(Uuid::from_u128(uuid.as_u128() + 1)), false);
                return Ok(());
            }
        }
    }
    Ok(())
}
