//! Starts scans and queries on the read pool, except short scans of objects, which run on the worker. A
//! scan of a stripe is bounded (safety rule 12).

use bytes::Bytes;
use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, MAX_SCAN_CONTENT_BYTES};
use zonemeta_protocol::{
    KeyQuery, ListEntry, ObjectSummary, Position, Reply, ScanKind, ScanRequest, ScanResponse,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{
    BlockReads, NonblockingReader, RowReader, ScanEnd, ScanStep, StorageError, StorageResult,
};

use crate::empty_ranges::find_empty_end;
use crate::garbage::{ExcludedBytes, GarbageForm, GarbageRequest, find_excluded_bytes};
use crate::machine::{
    ObjectMachine, ReadResult, start_request_read, start_resumable_read, start_snapshot_read,
};
use crate::record_row::RecordRow;
use crate::rows::{RECORD_FAMILY, encode_position_key};
use crate::upload_reads::{read_parts, scan_uploads};
use crate::version_reads::{read_record_or_marker, read_version, scan_versions};

/// Counts whole rows, because a listing reads the locations that it does not return.
const MAX_SCANNED_BYTES: usize = 1 << 20;
/// Each seek may read a block from every level of the engine.
const MAX_SEEK_COUNT: usize = 256;
/// The family, slot and bucket ID.
const ROW_KEY_PREFIX_BYTES: usize = 7;
/// Bounds the time for which one scan keeps the worker from other requests.
const MAX_INLINE_ENTRY_COUNT: u32 = 128;

impl ObjectMachine {
    pub(crate) fn start_scan(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        scan: ScanRequest,
    ) {
        let shard_end = self.range.end.clone();
        match scan.kind {
            ScanKind::Objects => self.start_object_scan(context, reply_id, scan),
            ScanKind::Uploads => {
                start_request_read(
                    context,
                    reply_id,
                    self.memory.build_reply_job(reply_id, move |reader| {
                        scan_uploads(reader, &scan, &shard_end).map(Reply::Scan)
                    }),
                );
            }
            ScanKind::Versions { include_content } => start_snapshot_read(
                context,
                reply_id,
                self.memory.build_reply_job(reply_id, move |reader| {
                    scan_versions(reader, &scan, &shard_end, include_content).map(Reply::Scan)
                }),
            ),
            ScanKind::Garbage { min_age_ms } => {
                let ScanRequest { range, max_entries: max_rows, max_content_bytes, .. } = scan;
                let request = GarbageRequest {
                    range,
                    min_age_ms,
                    max_rows,
                    max_content_bytes,
                    form: GarbageForm::Listing,
                };
                self.start_garbage_scan(context, reply_id, request)
            }
            ScanKind::RemainingRows => self.start_remaining_row_scan(context, reply_id, scan),
        }
    }

    fn start_object_scan(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        mut scan: ScanRequest,
    ) {
        let (start, shard_end) = (scan.range.start.clone(), self.range.end.clone());
        let is_short = scan.max_entries <= MAX_INLINE_ENTRY_COUNT;
        if is_short && let Some(response) = self.directories.answer_scan(&scan, &shard_end) {
            return context.effects.responses.push((reply_id, Ok(Reply::Scan(response))));
        }
        self.empty_ranges.skip_empty_start(&mut scan.range);
        let block_reads = BlockReads::default();
        let cached_reader = NonblockingReader { engine: &**context.engine, block_reads: &block_reads };
        // An error other than a cache miss recurs on the read pool, which reports it.
        if is_short && let Ok(response) = scan_objects(&cached_reader, &scan, &shard_end) {
            scan.range.start = start;
            self.directories.store_scan(&self.memory, &scan, &response, self.in_flight_records.iter_keys());
            return context.effects.responses.push((reply_id, Ok(Reply::Scan(response))));
        }
        let watch_id =
            self.empty_ranges.start_watch(&start, &scan.range.end, self.in_flight_records.iter_keys());
        let memory = self.memory.clone();
        start_resumable_read(context, reply_id, block_reads, move |reader| {
            let response = scan_objects(reader, &scan, &shard_end)?;
            let empty_end = find_empty_end(&response).min(shard_end.clone());
            Ok(ReadResult::ObjectScan(
                reply_id,
                memory.reserve_reply(Reply::Scan(response)),
                watch_id,
                empty_end,
            ))
        });
    }

    pub(crate) fn start_query(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        position: Position,
        mut query: KeyQuery,
    ) {
        let is_filter = matches!(query, KeyQuery::FilterGarbage { .. });
        if is_filter && self.may_restore_earlier_garbage(context, crate::validation::get_bucket_id(&position))
        {
            return context.effects.responses.push((reply_id, Ok(Reply::Done)));
        }
        let age_filter = is_filter.then(|| self.build_age_filter(context, &position));
        start_snapshot_read(
            context,
            reply_id,
            self.memory.build_reply_job(reply_id, move |reader| {
                Ok(match query {
                    KeyQuery::Version(version) => Reply::Record(read_version(reader, &position, version)?),
                    KeyQuery::RecordOrMarker(version) => read_record_or_marker(reader, &position, version)?,
                    KeyQuery::Parts { upload_id, start_after_part_number, max_parts } => {
                        Reply::Parts(read_parts(
                            reader,
                            &position,
                            upload_id,
                            start_after_part_number,
                            max_parts as usize,
                        )?)
                    }
                    KeyQuery::FilterGarbage { ref mut locations, min_age_ms } => {
                        let filter = age_filter.expect("the query is FilterGarbage").with_min_age(min_age_ms);
                        let candidates = locations.iter().collect();
                        match find_excluded_bytes(
                            reader,
                            &position,
                            &candidates,
                            filter,
                            |_| true,
                            usize::MAX,
                        )? {
                            Some(ExcludedBytes { extents, end: None, .. }) => {
                                extents.subtract_from(locations);
                                Reply::Locations(std::mem::take(locations))
                            }
                            _ => Reply::Done,
                        }
                    }
                })
            }),
        );
    }
}

fn scan_objects(
    reader: &dyn RowReader,
    request: &ScanRequest,
    shard_end: &Position,
) -> StorageResult<ScanResponse> {
    scan_family(reader, RECORD_FAMILY, request, shard_end, |key, _, value| {
        let record = RecordRow::decode(value)?;
        let (size, checksum) = record.packed.decode_size_and_checksum()?;
        let (version, modified_at) = (record.packed.stamp.version, record.packed.stamp.modified_at);
        Ok(Some(ListEntry::Object(ObjectSummary { key, version, size, checksum, modified_at })))
    })
}

/// `build_entry` receives the object key, the row key and the value of each row outside a common prefix.
pub(crate) fn scan_family(
    reader: &dyn RowReader,
    family: u8,
    request: &ScanRequest,
    shard_end: &Position,
    mut build_entry: impl FnMut(String, &[u8], &[u8]) -> StorageResult<Option<ListEntry>>,
) -> StorageResult<ScanResponse> {
    let start = encode_position_key(family, &request.range.start);
    let end = encode_position_key(family, shard_end.min(&request.range.end));
    let mut scanner = Scanner {
        request,
        entries: Vec::new(),
        reached: Vec::new(),
        size_bytes: 0,
        content: ContentBudget::new(request.max_content_bytes),
        key_buffer: Vec::new(),
        seek_count: 0,
    };
    if start >= end {
        return Ok(ScanResponse {
            entries: Vec::new(),
            reached: request.range.start.clone(),
            is_size_limited: false,
        });
    }
    let mut error = None;
    let scan_end = reader.scan(&start, &end, &mut |key, value| {
        scanner.visit_row(key, value, &mut build_entry).unwrap_or_else(|row_error| {
            error = Some(row_error);
            ScanStep::Stop
        })
    })?;
    if let Some(error) = error {
        return Err(error);
    }
    let reached = match scan_end {
        ScanEnd::Stopped => scanner.reached,
        ScanEnd::Exhausted => scanner.reached.max(end.to_vec()),
        ScanEnd::Incomplete(key) => scanner.reached.max(key.min(end.to_vec())),
    };
    let reached = Position(Bytes::from(reached).slice(1..)).min(request.range.end.clone());
    Ok(ScanResponse { entries: scanner.entries, reached, is_size_limited: scanner.content.is_exceeded })
}

/// Enforces [`ScanRequest::max_content_bytes`].
pub(crate) struct ContentBudget {
    max_bytes: u32,
    used_bytes: usize,
    pub is_exceeded: bool,
}

impl ContentBudget {
    pub fn new(max_bytes: u32) -> ContentBudget {
        ContentBudget { max_bytes: max_bytes.min(MAX_SCAN_CONTENT_BYTES), used_bytes: 0, is_exceeded: false }
    }

    pub fn check_fit(&mut self, size_bytes: usize) -> bool {
        let is_exempt = self.used_bytes == 0 && self.max_bytes == MAX_SCAN_CONTENT_BYTES;
        self.is_exceeded = !is_exempt && self.used_bytes + size_bytes > self.max_bytes as usize;
        !self.is_exceeded
    }

    /// Returns whether an entry of `size_bytes` fits.
    pub fn add_bytes(&mut self, size_bytes: usize) -> bool {
        let is_fitting = self.check_fit(size_bytes);
        self.used_bytes += size_bytes;
        is_fitting
    }
}

struct Scanner<'a> {
    request: &'a ScanRequest,
    entries: Vec<ListEntry>,
    /// The row key of the last seek or of the stop. A seek may pass the end of the shard, because the
    /// common prefix accounts for its keys in the next shard too.
    reached: Vec<u8>,
    size_bytes: usize,
    seek_count: usize,
    key_buffer: Vec<u8>,
    content: ContentBudget,
}

impl Scanner<'_> {
    fn visit_row(
        &mut self,
        row_key: &[u8],
        value: &[u8],
        build_entry: impl FnOnce(String, &[u8], &[u8]) -> StorageResult<Option<ListEntry>>,
    ) -> StorageResult<ScanStep> {
        let is_full = self.is_full();
        let key = decode_object_key(row_key, &mut self.key_buffer)?;
        let prefix_length = find_common_prefix_length(self.request, key);
        // Stopping at the first excess row reports the highest bound, and finds the end without another scan.
        if is_full {
            self.reached =
                prefix_length.map_or(row_key, |length| &row_key[..ROW_KEY_PREFIX_BYTES + length]).to_vec();
            return Ok(ScanStep::Stop);
        }
        if self.entries.is_empty() {
            self.entries.reserve_exact(self.request.max_entries.min(MAX_INLINE_ENTRY_COUNT) as usize);
        }
        self.size_bytes += row_key.len() + value.len();
        if let Some(prefix_length) = prefix_length {
            self.entries.push(ListEntry::CommonPrefix(key[..prefix_length].into()));
            self.seek_count += 1;
            self.reached.clear();
            self.reached.extend_from_slice(&row_key[..ROW_KEY_PREFIX_BYTES + prefix_length]);
            self.reached.push(0xFF);
            return Ok(ScanStep::Seek(self.reached.clone()));
        }
        // The content of an entry is hardly smaller than its row, so a large row is not decoded in vain.
        let has_content =
            !matches!(self.request.kind, ScanKind::Objects | ScanKind::Versions { include_content: false });
        if (!has_content || self.content.check_fit(value.len() / 2))
            && let Some(entry) = build_entry(key.to_owned(), row_key, value)?
            && self.content.add_bytes(entry.estimate_content_bytes())
        {
            self.entries.push(entry);
        }
        if self.content.is_exceeded {
            self.reached = row_key.to_vec();
            return Ok(ScanStep::Stop);
        }
        Ok(ScanStep::Continue)
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= self.request.max_entries.min(MAX_PAGE_ENTRIES) as usize
            || self.size_bytes >= MAX_SCANNED_BYTES
            || self.seek_count >= MAX_SEEK_COUNT
    }
}

fn decode_object_key<'a>(row_key: &[u8], buffer: &'a mut Vec<u8>) -> StorageResult<&'a str> {
    let mut encoded_key = row_key.get(ROW_KEY_PREFIX_BYTES..).unwrap_or_default();
    if row_key.first() != Some(&RECORD_FAMILY) {
        encoded_key = encoded_key.split(|&byte| byte == 0).next().unwrap_or_default();
    }
    buffer.clear();
    buffer.extend(encoded_key.iter().map(|byte| byte.wrapping_sub(1)));
    str::from_utf8(buffer)
        .map_err(|_| StorageError::Undecodable(format!("row key {row_key:?} does not hold a UTF-8 key")))
}

pub(crate) fn find_common_prefix_length(request: &ScanRequest, key: &str) -> Option<usize> {
    let delimiter = request.delimiter.as_str();
    if delimiter.is_empty() || delimiter.len() > key.len() {
        return None;
    }
    let prefix_length = usize::from(request.prefix_length);
    let remainder = key.get(prefix_length..)?;
    let offset = match delimiter.as_bytes() {
        // Preparing a substring search costs more than this one.
        &[byte] => remainder.find(char::from(byte)),
        _ => remainder.find(delimiter),
    };
    Some(prefix_length + offset? + delimiter.len())
}
