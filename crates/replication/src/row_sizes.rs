//! Estimates the stored size of a range of positions, and finds the position that divides it.

use zonemeta_protocol::{Position, PositionRange, STRIPE_PREFIX_BYTES};
use zonemeta_storage::{Engine, RowReader, ScanStep};

use crate::row_keys::iter_position_spans;

/// The search ends at a position that leaves each side this percentage of the bytes.
const BALANCED_PERCENT: u64 = 45;
/// A boundary between stripes adds no scan to a listing, so it is accepted from this percentage.
const STRIPE_BOUNDARY_PERCENT: u64 = 30;
/// Below this percentage, one key holds most of the bytes and a split gains nothing.
const MIN_PERCENT: u64 = 10;
/// An estimate counts every block that a range touches, so it can be large for an empty range. Each side must
/// therefore have this many bytes of actual rows, which is more than a split itself writes.
const MIN_SIDE_BYTES: u64 = 4 << 10;

pub fn estimate_range_bytes(engine: &dyn Engine, range: &PositionRange) -> u64 {
    iter_position_spans(range).map(|(start, end)| engine.estimate_size_bytes(&start, &end)).sum()
}

/// Returns false after a read error, which the engine has recorded.
fn has_row_bytes(reader: &dyn RowReader, range: &PositionRange, min_bytes: u64) -> bool {
    let mut size_bytes = 0;
    let mut add_row = |key: &[u8], value: &[u8]| {
        size_bytes += (key.len() + value.len()) as u64;
        if size_bytes < min_bytes { ScanStep::Continue } else { ScanStep::Stop }
    };
    iter_position_spans(range)
        .any(|(start, end)| matches!(reader.scan_fully(&start, &end, &mut add_row), Ok(false)))
}

/// Builds the median byte by byte, with eight estimates for each. Long common prefixes make that take
/// milliseconds, so it does not run on a worker.
pub fn find_size_median(engine: &dyn Engine, range: &PositionRange) -> Option<Position> {
    find_estimated_median(engine, range, |range| estimate_range_bytes(engine, range))
}

fn find_estimated_median(
    reader: &dyn RowReader,
    range: &PositionRange,
    estimate_bytes: impl Fn(&PositionRange) -> u64,
) -> Option<Position> {
    let total_bytes = Some(estimate_bytes(range)).filter(|&size_bytes| size_bytes > 0)?;
    let divides_rows = |boundary: &Position| {
        [(&range.start, boundary), (boundary, &range.end)].into_iter().all(|(start, end)| {
            let side = PositionRange { start: start.clone(), end: end.clone() };
            has_row_bytes(reader, &side, MIN_SIDE_BYTES.min(total_bytes / 100))
        })
    };
    let compute_lower_percent = |bytes: &[u8]| {
        let end = Position(bytes.to_vec().into()).min(range.end.clone());
        estimate_bytes(&PositionRange { start: range.start.clone(), end }) * 100 / total_bytes
    };
    let (mut prefix, mut best_percent, mut best) = (Vec::new(), MIN_PERCENT, None);
    while prefix.len() < Position::MAX_BOUNDARY_BYTES {
        let is_below_median = |&byte: &u8| compute_lower_percent(&[&prefix[..], &[byte]].concat()) <= 50;
        let byte =
            std::array::from_fn::<u8, 255, _>(|index| index as u8 + 1).partition_point(is_below_median) as u8;
        // The median is between these two.
        for byte in [byte, byte.saturating_add(1)] {
            let candidate = Position([&prefix[..], &[byte]].concat().into());
            let lower_percent = compute_lower_percent(&candidate.0).min(100);
            let percent = lower_percent.min(100 - lower_percent);
            if percent > best_percent && candidate.is_valid_boundary() && divides_rows(&candidate) {
                (best_percent, best) = (percent, Some(candidate));
            }
        }
        prefix.push(byte);
        // No key continues with either byte.
        if matches!(byte, 0 | u8::MAX) && prefix.len() > STRIPE_PREFIX_BYTES {
            break;
        }
        let is_stripe_start = best.as_ref().is_some_and(Position::is_stripe_start);
        if best_percent >= if is_stripe_start { STRIPE_BOUNDARY_PERCENT } else { BALANCED_PERCENT } {
            break;
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{BucketId, BucketLayout, SLOT_COUNT};
    use zonemeta_storage::WriteBatchBuilder;
    use zonemeta_storage::memory::MemoryEngine;

    use super::*;

    /// Returns the median, and the number of keys below it.
    fn divide_keys(stripe_count: u16, keys: impl Iterator<Item = String>) -> Option<(Position, usize)> {
        let layout = BucketLayout::new(BucketId(1), stripe_count);
        let positions: Vec<_> = keys.map(|key| layout.locate_key(&key)).collect();
        let (engine, mut builder) = (MemoryEngine::new(0), WriteBatchBuilder::default());
        positions.iter().for_each(|position| builder.put_row(&[&[2], &position.0[..]].concat(), &[0; 100]));
        engine.write(&[builder.take_batch()]).unwrap();
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        let median = find_size_median(&engine, &range)?;
        let lower_count = positions.iter().filter(|&position| *position < median).count();
        Some((median, lower_count))
    }

    #[test]
    fn divide_between_stripes_or_within_one() {
        let list_keys = || (0..1000).map(|index| format!("a/long/common/prefix/{:03}", index * 7 % 1000));
        let (median, lower_count) = divide_keys(16, list_keys()).unwrap();
        assert!(median.is_stripe_start() && (400..600).contains(&lower_count), "{median:?} {lower_count}");
        let (median, lower_count) = divide_keys(1, list_keys()).unwrap();
        assert!(!median.is_stripe_start() && (450..=550).contains(&lower_count), "{median:?} {lower_count}");
    }

    #[test]
    fn split_no_empty_range_off_a_key_whose_blocks_it_touches() {
        let [start, key, end] =
            ["a", "key", "z"].map(|key| BucketLayout::new(BucketId(1), 1).locate_key(key));
        let (engine, mut builder) = (MemoryEngine::new(0), WriteBatchBuilder::default());
        builder.put_row(&[&[2], &key.0[..]].concat(), &vec![0; 1 << 20]);
        // A split stores the state of the bucket at the start of its child.
        builder.put_row(&[&[5], &start.0[..]].concat(), &[0; 30]);
        engine.write(&[builder.take_batch()]).unwrap();
        let estimate_bytes = |range: &PositionRange| {
            estimate_range_bytes(&engine, range) + u64::from(range.start < range.end) * 500_000
        };
        assert_eq!(find_estimated_median(&engine, &PositionRange { start, end }, estimate_bytes), None);
    }

    #[test]
    fn find_no_median_without_two_keys() {
        assert_eq!(divide_keys(16, std::iter::empty()), None);
        assert_eq!(divide_keys(16, std::iter::once("key".into())), None);
    }
}
