//! Reads one page of `scan_objects` from a snapshot.
//!
//! The scan has one order over all row families: by position, then a key's parts, its versions from the newest, and its
//! garbage. A *bound* is a point in that order: a position, optionally followed by `0x00`, a [`Section`] and the suffix
//! of a row. A version has the same bound whether or not it is current, so no write moves it past a page's end.
//!
//! A reference can move between the rows of its key in either direction. A page therefore ends inside a key only if that
//! key is its first, and has been reported. Every other key is read at one instant.

use bytes::Bytes;
use zonemeta_protocol::limits::MAX_SCAN_CONTENT_BYTES;
use zonemeta_protocol::{
    BulkPage, BulkRow, Location, ObjectFilter, PackedRecord, Position, PositionRange, RowContent,
    STRIPE_PREFIX_BYTES, prepend_relocated_bytes, split_relocated_bytes,
};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use crate::record_row::{RecordRow, slice_record};
use crate::rows::{self, GARBAGE_FAMILY, PART_FAMILY, RECORD_FAMILY, VERSION_FAMILY};
use crate::version_reads::read_latest_row;

/// For each family. About 12,000 ordinary records.
const MAX_SCANNED_BYTES: usize = 4 << 20;
const ROW_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy)]
enum Section {
    Parts,
    Versions,
    Garbage,
}

/// Splits a bound, or a row key without its family, into the position of its key and what follows the `0x00`.
pub(crate) fn split_bound(bound: &[u8]) -> (&[u8], &[u8]) {
    let encoded_key = bound.get(STRIPE_PREFIX_BYTES..).unwrap_or_default();
    match encoded_key.iter().position(|&byte| byte == 0) {
        Some(length) => (&bound[..STRIPE_PREFIX_BYTES + length], &encoded_key[length + 1..]),
        None => (bound, &[]),
    }
}

fn build_bound(position: &[u8], section: Section, suffix: &[u8]) -> Vec<u8> {
    [position, &[0, section as u8], suffix].concat()
}

/// Returns the key that divides the rows of `family` at `bound`. A current record is above it if `bound` is in its key.
fn convert_bound(family: u8, section: Section, bound: &[u8]) -> Vec<u8> {
    let (position, suffix) = split_bound(bound);
    match suffix.split_first().filter(|_| family != RECORD_FAMILY) {
        Some((&index, suffix)) if index == section as u8 => [&[family], position, &[0], suffix].concat(),
        Some((&index, _)) if index > section as u8 => [&[family], position, &[1]].concat(),
        _ => [&[family], position].concat(),
    }
}

struct SelectedRow {
    bound: Vec<u8>,
    content: RowContent,
    /// The memory of the decoded row.
    size_bytes: usize,
}

#[derive(Default)]
struct PageSize {
    row_count: usize,
    size_bytes: usize,
}

impl PageSize {
    fn add_row(&mut self, row: &SelectedRow) {
        self.row_count += 1;
        self.size_bytes += row.size_bytes;
    }

    fn is_full(&self, max_rows: usize) -> bool {
        self.row_count >= max_rows || self.size_bytes >= MAX_SCAN_CONTENT_BYTES as usize
    }
}

struct ObjectScan<'a> {
    reader: &'a dyn RowReader,
    volume_ids: &'a [u64],
    includes_relocated_bytes: bool,
    max_rows: usize,
    start: &'a [u8],
    /// Each family lowers it to the bound that it has reached.
    end: Vec<u8>,
    rows: Vec<SelectedRow>,
    scanned_count: u64,
}

/// `filter.volume_ids` must be sorted, and `range` must be within the shard.
pub(crate) fn read_object_page(
    reader: &dyn RowReader,
    range: &PositionRange,
    filter: &ObjectFilter,
    max_rows: usize,
) -> StorageResult<BulkPage> {
    let (volume_ids, start, end) = (&filter.volume_ids[..], &range.start.0[..], range.end.0.to_vec());
    let mut scan = ObjectScan {
        reader,
        volume_ids,
        includes_relocated_bytes: filter.includes_relocated_bytes,
        max_rows,
        start,
        end,
        rows: Vec::new(),
        scanned_count: 0,
    };
    // The family that is usually densest comes first, so that few rows are read beyond the final `end`.
    scan.scan_family(RECORD_FAMILY, Section::Versions)?;
    scan.scan_family(VERSION_FAMILY, Section::Versions)?;
    if filter.sealed_at.is_some() {
        scan.scan_family(GARBAGE_FAMILY, Section::Garbage)?;
    }
    scan.scan_family(PART_FAMILY, Section::Parts)?;
    scan.build_page()
}

impl ObjectScan<'_> {
    /// Returns the highest bound up to `bound` at which the page may end. `has_rows` is true if it has one below `bound`.
    fn find_page_end(&self, bound: &[u8], has_rows: bool) -> Option<Vec<u8>> {
        let (position, _) = split_bound(bound);
        if position > self.start {
            return Some(position.to_vec());
        }
        let is_key_reported = has_rows || position < self.start;
        (is_key_reported && bound > self.start).then(|| bound.to_vec())
    }

    fn scan_family(&mut self, family: u8, section: Section) -> StorageResult<()> {
        let [mut start_key, end_key] =
            [self.start, &self.end].map(|bound| convert_bound(family, section, bound));
        let (reader, mut size, mut scanned_bytes, mut page_end) = (self.reader, PageSize::default(), 0, None);
        let find_page_end = |scan: &ObjectScan<'_>, row_key: &[u8], size: &PageSize| {
            let (position, suffix) = split_bound(&row_key[1..]);
            scan.find_page_end(&build_bound(position, section, suffix), size.row_count > 0)
        };
        while page_end.is_none() && start_key < end_key {
            let mut result = Ok(());
            let scan_end = reader.scan(&start_key, &end_key, &mut |row_key, value| {
                if scanned_bytes >= MAX_SCANNED_BYTES || size.is_full(self.max_rows) {
                    page_end = find_page_end(self, row_key, &size);
                    if page_end.is_some() {
                        return ScanStep::Stop;
                    }
                }
                scanned_bytes += ROW_OVERHEAD_BYTES + row_key.len() + value.len();
                self.scanned_count += 1;
                result = self
                    .select_row(section, &row_key[1..], value)
                    .map(|row| self.rows.extend(row.inspect(|row| size.add_row(row))));
                if result.is_ok() { ScanStep::Continue } else { ScanStep::Stop }
            })?;
            result?;
            let ScanEnd::Incomplete(row_key) = scan_end else { break };
            page_end = find_page_end(self, &row_key, &size);
            start_key = row_key;
        }
        if let Some(bound) = page_end.filter(|bound| *bound < self.end) {
            self.end = bound;
        }
        Ok(())
    }

    /// `row_key` lacks its family.
    fn select_row(
        &self,
        section: Section,
        row_key: &[u8],
        value: &[u8],
    ) -> StorageResult<Option<SelectedRow>> {
        let (mut is_selected, mut location_count) = (self.volume_ids.is_empty(), 0);
        let mut visit_volume = |volume_id: u64| {
            is_selected |= self.volume_ids.binary_search(&volume_id).is_ok();
            location_count += 1;
        };
        let (position, suffix) = split_bound(row_key);
        let (content, version) = match section {
            Section::Versions => {
                // The fields of the row follow those of its record.
                let record = PackedRecord::parse_bytes(value)?;
                record.visit_volume_ids(visit_volume)?;
                if !is_selected {
                    return Ok(None);
                }
                let mut bytes = slice_record(Bytes::copy_from_slice(value))?;
                if self.includes_relocated_bytes
                    && let relocated_bytes @ [_, ..] = RecordRow::decode(value)?.relocated_bytes
                {
                    bytes = prepend_relocated_bytes(relocated_bytes, &bytes).into();
                }
                (
                    RowContent::Version { is_latest: suffix.is_empty(), record: bytes },
                    Some(record.stamp.version),
                )
            }
            Section::Parts => {
                let part = rows::decode_part(value)?;
                part.locations.iter().for_each(|location| visit_volume(location.volume_id));
                let upload_id = suffix.first_chunk().ok_or_else(|| {
                    StorageError::Undecodable(format!("part row key {row_key:?} has no upload ID"))
                })?;
                (RowContent::Part { upload_id: u64::from_be_bytes(*upload_id), part }, None)
            }
            Section::Garbage => {
                let locations = rows::decode_garbage(value)?.locations;
                locations.iter().for_each(|location| visit_volume(location.volume_id));
                (RowContent::Garbage { uuid: rows::decode_outcome_key_uuid(row_key)?, locations }, None)
            }
        };
        let bound = match version {
            Some(version) => build_bound(position, section, &(!version).to_be_bytes()),
            None => build_bound(position, section, suffix),
        };
        let size_bytes = row_key.len() + value.len() + location_count * size_of::<Location>();
        Ok((is_selected && &bound[..] >= self.start).then_some(SelectedRow { bound, content, size_bytes }))
    }

    fn build_page(mut self) -> StorageResult<BulkPage> {
        let mut selected = std::mem::take(&mut self.rows);
        selected.sort_by(|left, right| left.bound.cmp(&right.bound));
        let mut size = PageSize::default();
        for row in &selected {
            if size.is_full(self.max_rows) {
                let bound = self.find_page_end(&row.bound, true).expect("an earlier row is within the range");
                self.end = bound.min(self.end);
                break;
            }
            size.add_row(row);
        }
        selected.retain(|row| row.bound < self.end);
        let mut rows: Vec<BulkRow> = Vec::with_capacity(selected.len());
        for SelectedRow { mut bound, mut content, .. } in selected {
            bound.truncate(split_bound(&bound).0.len());
            let position = Position(bound.into());
            // Only a delete marker can be the latest version without being current, and no filter selects one.
            if let RowContent::Version { is_latest: is_latest @ false, record } = &mut content
                && self.volume_ids.is_empty()
                && !rows.last().is_some_and(|previous| {
                    previous.position == position && matches!(previous.content, RowContent::Version { .. })
                })
            {
                let (_, record) = split_relocated_bytes(record)?;
                *is_latest = PackedRecord::parse_bytes(record)?.is_delete_marker()
                    && (&position.0[..] >= self.start
                        || read_latest_row(self.reader, &position)?
                            .is_some_and(|row| row.starts_with(record)));
            }
            rows.push(BulkRow { position, content });
        }
        let (reached, scanned_count) = (Position(self.end.into()), self.scanned_count);
        Ok(BulkPage { rows, reached, scanned_count, ..BulkPage::default() })
    }
}
