//! Sums the usage of one page of rows.

use zonemeta_protocol::{PackedRecord, Position, PositionRange, UsageCounters, codec};
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageResult};

use super::{StripeId, count_version};
use crate::object_scan::split_bound;
use crate::rows::{RECORD_FAMILY, UPLOAD_FAMILY, UploadRow, VERSION_FAMILY, encode_position_key};

/// For each family. About 12,000 ordinary records. A page has all rows of its first key, whatever their size.
const MAX_SCANNED_BYTES: usize = 4 << 20;
const ROW_OVERHEAD_BYTES: usize = 128;
/// The cost of a scan that has skipped as many deleted rows as the engine allows.
const INCOMPLETE_SCAN_BYTES: usize = 256 << 10;

pub(crate) struct StripeSums {
    /// A stripe can have several terms.
    pub stripes: Vec<(StripeId, UsageCounters)>,
    /// Above the start of the range, and between two keys.
    pub reached: Position,
}

/// `reader` must be a snapshot.
pub(crate) fn sum_rows(reader: &dyn RowReader, range: &PositionRange) -> StorageResult<StripeSums> {
    let mut sums = StripeSums { stripes: Vec::new(), reached: range.end.clone() };
    // The family that is usually densest comes first. If a later one ends the page earlier, the others are read again.
    let families = [RECORD_FAMILY, VERSION_FAMILY, UPLOAD_FAMILY];
    let mut index = 0;
    while let Some(&family) = families.get(index) {
        index += 1;
        if let Some(page_end) = sum_family(reader, family, &range.start, &mut sums)? {
            sums.reached = page_end;
            if index > 1 {
                (index, sums.stripes) = (0, Vec::new());
            }
        }
    }
    Ok(sums)
}

/// Adds the rows from `start` to `sums.reached`. Returns the position at which it has stopped, if that is earlier.
fn sum_family(
    reader: &dyn RowReader,
    family: u8,
    start: &Position,
    sums: &mut StripeSums,
) -> StorageResult<Option<Position>> {
    let [start_key, end_key] = [start, &sums.reached].map(|bound| encode_position_key(family, bound));
    let (mut next_key, mut scanned_bytes, mut page_end) = (start_key.to_vec(), 0, None);
    // The key of the row at which the limit was reached. The page includes its other rows.
    let mut last_position: Option<Vec<u8>> = None;
    loop {
        let mut result = Ok(());
        let scan_end = reader.scan(&next_key, &end_key, &mut |key, value| {
            scanned_bytes += ROW_OVERHEAD_BYTES + key.len() + value.len();
            if scanned_bytes > MAX_SCANNED_BYTES {
                let (position, _) = split_bound(&key[1..]);
                if last_position.get_or_insert_with(|| position.to_vec()) != position {
                    page_end = Some(Position(position.to_vec().into()));
                    return ScanStep::Stop;
                }
            }
            result = count_row(family, value).map(|counters| {
                let stripe_id = StripeId::from_position(&key[1..]);
                match sums.stripes.last_mut() {
                    Some((last_id, sum)) if *last_id == stripe_id => *sum += counters,
                    _ => sums.stripes.push((stripe_id, counters)),
                }
            });
            if result.is_ok() { ScanStep::Continue } else { ScanStep::Stop }
        })?;
        result?;
        let ScanEnd::Incomplete(key) = scan_end else { return Ok(page_end) };
        scanned_bytes += INCOMPLETE_SCAN_BYTES;
        let position = Position(key[1..].to_vec().into());
        if scanned_bytes > MAX_SCANNED_BYTES && family == RECORD_FAMILY && position.is_valid_boundary() {
            return Ok((position < sums.reached).then_some(position));
        }
        next_key = key;
    }
}

#[inline]
fn count_row(family: u8, value: &[u8]) -> StorageResult<UsageCounters> {
    match family {
        UPLOAD_FAMILY => Ok(UsageCounters::from_part(codec::decode::<UploadRow>(value)?.size)),
        // The fields of the row follow those of its record.
        _ => count_version(&PackedRecord::parse_bytes(value)?, family == RECORD_FAMILY),
    }
}
