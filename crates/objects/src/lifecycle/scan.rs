//! Reads one step of a pass from a snapshot, and finds what is due.
//!
//! A pass visits the records, then the history rows, then the uploads, and only those under the rules' prefixes. Its cursor
//! is a row key, so it stays valid in both parts of a split.

use bytes::Bytes;
use zonemeta_protocol::limits::MAX_PART_COUNT;
use zonemeta_protocol::{
    BucketId, LifecycleAges, LifecycleRule, PackedRecord, Position, PositionRange, STRIPE_PREFIX_BYTES,
    SharedRules, codec, encode_key,
};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use super::early_dates::EarlyDates;
use crate::object_scan::split_bound;
use crate::record_row::{RecordRow, replace_relocated_bytes};
use crate::related_rows::{RelatedRows, read_preceding_version};
use crate::rows::{
    RECORD_FAMILY, UPLOAD_FAMILY, UploadRow, VERSION_FAMILY, encode_position_key, encode_upload_key,
};
use crate::upload_reads::read_parts;

pub(super) const FAMILIES: [u8; 3] = [RECORD_FAMILY, VERSION_FAMILY, UPLOAD_FAMILY];
pub(super) const MAX_STEP_ROW_COUNT: u64 = 2048;
const MAX_STEP_EXPIRY_BYTES: usize = 256 << 10;
/// A larger row counts as several.
const ROW_COST_BYTES: usize = 512;
/// What a seek or a lookup costs, in rows.
pub(super) const SEEK_ROW_COUNT: u64 = 4;
/// What a scan costs that ends at the engine's limit on deleted rows.
pub(super) const INCOMPLETE_SCAN_ROW_COUNT: u64 = 256;
const MAX_CHUNK_BYTES: usize = 32 << 10;

pub(super) enum DueRow {
    Record(Bytes),
    /// Has the history row as the expiry of its successor leaves it, the row that inherits its fingerprints, and the
    /// [`KeyHistory::cursor`] above it.
    Noncurrent(Box<RelatedRows>, Vec<u8>),
    /// Has a delete marker that is the only version, once the earlier entries of its key have expired.
    LoneMarker(Box<RelatedRows>),
    /// Has the upload and its parts.
    Upload(Box<RelatedRows>),
}

impl DueRow {
    /// Returns the row key from which a scan of the key at `position` finds this row again.
    pub fn build_rescan_start(&self, position: &Position) -> Vec<u8> {
        match self {
            DueRow::Record(_) => encode_position_key(RECORD_FAMILY, position).to_vec(),
            DueRow::Noncurrent(_, cursor) => cursor.clone(),
            DueRow::LoneMarker(_) => encode_position_key(VERSION_FAMILY, position).to_vec(),
            DueRow::Upload(related) => {
                encode_upload_key(position, related.upload.as_ref().map_or(0, |upload| upload.upload_id))
                    .to_vec()
            }
        }
    }
}

/// One bucket's part of a step.
pub(super) struct StepRequest {
    pub bucket_id: BucketId,
    pub slots: Vec<u16>,
    pub shard_range: PositionRange,
    pub rules: SharedRules,
    pub cursor: Bytes,
    pub now_ms: u64,
    pub early_dates: EarlyDates,
    pub max_expiry_count: usize,
}

pub(crate) struct StepResult {
    /// Each with the time since which it is due.
    pub(super) due_rows: Vec<(Position, u64, DueRow)>,
    /// The earliest time at which another of the visited rows is due.
    pub(super) due_ms: u64,
    pub(super) row_count: u64,
    /// `None` at the end of the pass.
    pub(super) cursor: Option<Vec<u8>>,
    /// Whether the shard has no row of the bucket, under any prefix.
    pub(super) is_bucket_empty: bool,
}

impl StepResult {
    pub(super) const EMPTY: StepResult = StepResult {
        due_rows: Vec::new(),
        due_ms: u64::MAX,
        row_count: 0,
        cursor: None,
        is_bucket_empty: false,
    };

    /// Returns a result that repeats the step.
    fn from_failure(request: &StepRequest) -> StepResult {
        StepResult {
            row_count: 4 * MAX_STEP_ROW_COUNT,
            cursor: Some(request.cursor.to_vec()),
            ..StepResult::EMPTY
        }
    }
}

/// Returns the ages that `rules` set for the key at `position`.
pub(super) fn find_ages(rules: &[LifecycleRule], position: &[u8]) -> LifecycleAges {
    LifecycleAges::from_encoded_key(rules, &position[STRIPE_PREFIX_BYTES..])
}

/// The history rows of one key, as far as they are visited.
struct KeyHistory {
    position: Position,
    ages: LifecycleAges,
    /// The `modified_at` of the previous version. `None` before the newest version and the row at which a step resumes.
    successor_ms: Option<u64>,
    /// The newest version and its time, if it is a delete marker and no older version is kept so far.
    marker: Option<(Bytes, u64)>,
    /// The last kept noncurrent row, or the key's start. A step that resumes here knows the successor of every later row.
    cursor: Vec<u8>,
    /// The value of the next row, if the expiry of the previous one changes it.
    rewritten_value: Option<Bytes>,
}

/// Rows with their keys, and the key at which the next chunk starts.
type Chunk = (Vec<(Vec<u8>, Bytes)>, Option<Vec<u8>>);

struct Step<'a> {
    reader: &'a dyn RowReader,
    request: &'a StepRequest,
    result: StepResult,
    due_bytes: usize,
    /// Of the step's earlier buckets.
    earlier_row_count: u64,
    earlier_expiry_count: usize,
}

/// Returns the results of the first `requests`, which share the limits of one step.
pub(super) fn read_step(reader: &dyn RowReader, requests: &[StepRequest]) -> StorageResult<Vec<StepResult>> {
    let (mut results, mut step) = (Vec::new(), Step::new(reader, &requests[0]));
    for request in requests {
        step.request = request;
        match step.scan_bucket() {
            // The bucket's step is repeated until the block is repaired.
            Err(StorageError::DamagedRows(_)) => step.result = StepResult::from_failure(request),
            result => result?,
        }
        step.earlier_row_count += step.result.row_count;
        step.earlier_expiry_count += step.result.due_rows.len();
        results.push(std::mem::replace(&mut step.result, StepResult::EMPTY));
        if step.is_full() {
            break;
        }
    }
    Ok(results)
}

/// Finds the due rows of the key at `position`, from each of the row keys `starts` to the key's end in that family.
pub(super) fn read_key_rows(
    reader: &dyn RowReader,
    request: &StepRequest,
    position: &Position,
    starts: &[Vec<u8>],
) -> StorageResult<StepResult> {
    let mut step = Step::new(reader, request);
    for start in starts {
        match step.scan_range(start, &[&start[..1], &position.0, &[1]].concat()) {
            Err(StorageError::DamagedRows(_)) => return Ok(StepResult::from_failure(request)),
            result => _ = result?,
        }
    }
    Ok(step.result)
}

impl StepRequest {
    /// Returns the encoded prefixes that the pass visits in `family`, in order. None starts with another.
    fn list_prefixes(&self, family: u8) -> Vec<Vec<u8>> {
        let rules = self.rules.iter().filter(|rule| {
            let age_s = match family {
                RECORD_FAMILY => rule.expire_after_s,
                VERSION_FAMILY => rule.expire_after_s.or(rule.noncurrent_after_s),
                _ => rule.abort_uploads_after_s,
            };
            age_s.is_some() && !rule.is_paused
        });
        let mut prefixes = Vec::from_iter(rules.map(|rule| encode_key(&rule.prefix)));
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier));
        prefixes
    }

    /// Returns the start and end keys of `prefix` in a stripe, unless the pass has visited them or the shard lacks them.
    fn find_row_range(&self, family: u8, slot: u16, prefix: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let [start, end] =
            [&[][..], &[0xFF]].map(|suffix| Position::new(slot, self.bucket_id, &[prefix, suffix].concat()));
        let range = PositionRange { start, end }.intersect(&self.shard_range)?;
        let [start, end] = [range.start, range.end].map(|bound| encode_position_key(family, &bound));
        let start = start.as_slice().max(&self.cursor[..]);
        (*start < *end).then(|| (start.to_vec(), end.to_vec()))
    }
}

fn get_row_position(row_key: &[u8]) -> Position {
    Position(Bytes::copy_from_slice(split_bound(&row_key[1..]).0))
}

impl<'a> Step<'a> {
    fn new(reader: &'a dyn RowReader, request: &'a StepRequest) -> Step<'a> {
        let result = StepResult::EMPTY;
        Step { reader, request, result, due_bytes: 0, earlier_row_count: 0, earlier_expiry_count: 0 }
    }

    fn scan_bucket(&mut self) -> StorageResult<()> {
        let request = self.request;
        if request.cursor.is_empty() && !self.has_bucket_rows()? {
            self.result.is_bucket_empty = true;
            return Ok(());
        }
        for family in FAMILIES {
            let prefixes = request.list_prefixes(family);
            for &slot in &request.slots {
                let Some((_, stripe_end)) = request.find_row_range(family, slot, &[]) else { continue };
                // One seek skips all prefixes below the next row.
                let mut next_key = Vec::new();
                for (start, end) in
                    prefixes.iter().filter_map(|prefix| request.find_row_range(family, slot, prefix))
                {
                    if prefixes.len() > 1 && next_key < start && !self.is_full() {
                        next_key = self.find_next_key(&start, &stripe_end)?;
                    }
                    if next_key < end {
                        self.result.cursor = self.scan_range(&start, &end)?;
                    }
                    if self.result.cursor.is_some() {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    fn has_bucket_rows(&mut self) -> StorageResult<bool> {
        let request = self.request;
        for family in FAMILIES {
            for (start, end) in
                request.slots.iter().filter_map(|&slot| request.find_row_range(family, slot, &[]))
            {
                if self.find_next_key(&start, &end)? < end {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns a key below which `start..end` has no row.
    fn find_next_key(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Vec<u8>> {
        Ok(self.visit_rows(start, end, |_, _, _| Ok(false))?.unwrap_or_else(|| end.to_vec()))
    }

    /// Returns the cursor if the step ends before `end`, here and below.
    fn scan_range(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        match start[0] {
            _ if self.is_full() => Ok(Some(start.to_vec())),
            RECORD_FAMILY => self.scan_records(start, end),
            VERSION_FAMILY => self.scan_history(start, end),
            _ => self.scan_uploads(start, end),
        }
    }

    fn is_full(&self) -> bool {
        self.earlier_row_count + self.result.row_count >= MAX_STEP_ROW_COUNT
            || self.earlier_expiry_count + self.result.due_rows.len() >= self.request.max_expiry_count
            || self.due_bytes >= MAX_STEP_EXPIRY_BYTES
    }

    fn count_row(&mut self, key: &[u8], value: &[u8]) {
        self.result.row_count += 1 + ((key.len() + value.len()) / ROW_COST_BYTES) as u64;
    }

    /// Returns the time `age_ms` after `start_ms` if it has passed. Otherwise leaves it to a later pass.
    fn check_due(&mut self, start_ms: u64, age_ms: u64) -> Option<u64> {
        let due_ms = self.request.early_dates.compute_age_start_ms(start_ms).saturating_add(age_ms);
        if due_ms > self.request.now_ms {
            self.result.due_ms = self.result.due_ms.min(due_ms);
        }
        (due_ms <= self.request.now_ms).then_some(due_ms)
    }

    fn add_due_row(&mut self, position: Position, due_ms: u64, row: DueRow) {
        self.due_bytes += match &row {
            DueRow::Record(value) => value.len(),
            DueRow::Noncurrent(rows, _) | DueRow::LoneMarker(rows) | DueRow::Upload(rows) => {
                rows.estimate_size_bytes()
            }
        };
        self.result.due_rows.push((position, due_ms, row));
    }

    /// Visits rows until `visit_row` refuses one. Returns the key at which to continue, unless `end` is reached.
    fn visit_rows(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit_row: impl FnMut(&mut Self, &[u8], &[u8]) -> StorageResult<bool>,
    ) -> StorageResult<Option<Vec<u8>>> {
        self.result.row_count += SEEK_ROW_COUNT;
        let (reader, mut cursor) = (self.reader, Ok(None));
        let scan_end = reader.scan(start, end, &mut |key, value| match visit_row(self, key, value) {
            Ok(true) => ScanStep::Continue,
            result => {
                cursor = result.map(|_| Some(key.to_vec()));
                ScanStep::Stop
            }
        })?;
        let ScanEnd::Incomplete(key) = scan_end else { return cursor };
        self.result.row_count += INCOMPLETE_SCAN_ROW_COUNT;
        Ok(Some(key))
    }

    /// Copies rows whose evaluation needs further reads.
    fn read_chunk(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Chunk> {
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        let cursor = self.visit_rows(start, end, |_, key, value| {
            let has_room = size_bytes < MAX_CHUNK_BYTES;
            size_bytes += key.len() + value.len();
            rows.extend(has_room.then(|| (key.to_vec(), Bytes::copy_from_slice(value))));
            Ok(has_room)
        })?;
        Ok((rows, cursor))
    }

    fn scan_records(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.visit_rows(start, end, |step, key, value| {
            if step.is_full() {
                return Ok(false);
            }
            step.count_row(key, value);
            // The fields of the row follow those of its record.
            let modified_at = PackedRecord::parse_bytes(value)?.stamp.modified_at;
            if let Some(due_ms) =
                step.check_due(modified_at.0, find_ages(&step.request.rules, &key[1..]).record_ms)
            {
                step.add_due_row(
                    get_row_position(key),
                    due_ms,
                    DueRow::Record(Bytes::copy_from_slice(value)),
                );
            }
            Ok(true)
        })
    }

    fn scan_uploads(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        let (rows, cursor) = self.read_chunk(start, end)?;
        for (key, value) in rows {
            if self.is_full() {
                return Ok(Some(key));
            }
            self.count_row(&key, &value);
            let (position, upload) = (get_row_position(&key), codec::decode::<UploadRow>(&value)?);
            if let Some(due_ms) =
                self.check_due(upload.created_at.0, find_ages(&self.request.rules, &position.0).upload_ms)
            {
                let page = read_parts(self.reader, &position, upload.upload_id, 0, MAX_PART_COUNT as usize)?;
                let (upload, parts) = (Some(upload), page.unwrap_or_default().parts);
                self.result.row_count += SEEK_ROW_COUNT + parts.len() as u64;
                let related = RelatedRows { upload, parts, ..RelatedRows::default() };
                self.add_due_row(position, due_ms, DueRow::Upload(Box::new(related)));
            }
        }
        Ok(cursor)
    }

    fn scan_history(&mut self, start: &[u8], end: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        let (mut history, mut chunk_start) = (None::<KeyHistory>, start.to_vec());
        loop {
            let (rows, cursor) = self.read_chunk(&chunk_start, end)?;
            let mut rows = rows.into_iter().peekable();
            while let Some((key, value)) = rows.next() {
                let position = get_row_position(&key);
                self.finish_key(history.take_if(|history| history.position != position));
                let history = match &mut history {
                    Some(history) => history,
                    None => history.insert(self.begin_key(position, start)?),
                };
                // A full step continues until it has changed a row or the cursor.
                if self.is_full() && (*history.cursor > *start || !self.result.due_rows.is_empty()) {
                    return Ok(Some(history.cursor.clone()));
                }
                self.count_row(&key, &value);
                self.visit_version(history, key, value, rows.peek())?;
            }
            let Some(cursor) = cursor else {
                self.finish_key(history);
                return Ok(None);
            };
            let position = get_row_position(&cursor);
            self.finish_key(history.take_if(|history| history.position != position));
            let key_start = encode_position_key(VERSION_FAMILY, &position);
            if history.is_none() && self.is_full() && *key_start > *start {
                return Ok(Some(key_start.to_vec()));
            }
            chunk_start = cursor;
        }
    }

    /// `start` is the first row key of the scan, which can be among the key's rows.
    fn begin_key(&mut self, position: Position, start: &[u8]) -> StorageResult<KeyHistory> {
        let cursor = encode_position_key(VERSION_FAMILY, &position).as_slice().max(start).to_vec();
        let mut successor_ms = None;
        if cursor.len() == 1 + position.0.len() {
            self.result.row_count += SEEK_ROW_COUNT;
            if let Some(value) = self.reader.get(&encode_position_key(RECORD_FAMILY, &position))? {
                successor_ms = Some(PackedRecord::parse_bytes(&value)?.stamp.modified_at.0);
            }
        }
        let ages = find_ages(&self.request.rules, &position.0);
        Ok(KeyHistory { position, ages, successor_ms, marker: None, cursor, rewritten_value: None })
    }

    /// `next_row` is the following row of the scan, if that is read already.
    fn visit_version(
        &mut self,
        history: &mut KeyHistory,
        key: Vec<u8>,
        value: Bytes,
        next_row: Option<&(Vec<u8>, Bytes)>,
    ) -> StorageResult<()> {
        let value = history.rewritten_value.take().unwrap_or(value);
        let row = RecordRow::decode(&value)?;
        let modified_ms = row.packed.stamp.modified_at.0;
        let Some(successor_ms) = history.successor_ms.replace(modified_ms) else {
            if history.cursor.len() == 1 + history.position.0.len() {
                history.marker = row.packed.is_delete_marker().then(|| (value.clone(), modified_ms));
            } else if key != history.cursor {
                // The row at the cursor was deleted meanwhile, so the next pass decides about this one.
                self.result.due_ms = self.request.now_ms;
            }
            return Ok(());
        };
        let Some(due_ms) = self.check_due(successor_ms.max(modified_ms), history.ages.noncurrent_ms) else {
            (history.marker, history.cursor) = (None, key);
            return Ok(());
        };
        let mut related = RelatedRows { version: Some(value.clone()), ..RelatedRows::default() };
        let preceding = match next_row {
            _ if !row.has_relocated_bytes() => None,
            Some((key, value)) => (*split_bound(&key[1..]).0 == *history.position.0).then(|| value.clone()),
            None => read_preceding_version(self.reader, &history.position, row.packed.stamp.version)?,
        };
        if let Some(preceding) = preceding
            && let Some(relocated) = row.find_promoted_bytes(&RecordRow::decode(&preceding)?)?
            && let rewritten = replace_relocated_bytes(&preceding, &relocated)?
            && rewritten != preceding
        {
            (related.preceding_version, history.rewritten_value) = (Some(preceding), Some(rewritten));
        }
        let row = DueRow::Noncurrent(Box::new(related), history.cursor.clone());
        self.add_due_row(history.position.clone(), due_ms, row);
        Ok(())
    }

    fn finish_key(&mut self, history: Option<KeyHistory>) {
        if let Some(KeyHistory { position, ages, marker: Some((value, modified_ms)), .. }) = history
            && let Some(due_ms) = self.check_due(modified_ms, ages.get_marker_ms())
        {
            let related = RelatedRows { version: Some(value), ..RelatedRows::default() };
            self.add_due_row(position, due_ms, DueRow::LoneMarker(Box::new(related)));
        }
    }
}
