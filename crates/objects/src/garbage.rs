//! Decides which locations of a superseded record are garbage (safety rule 13).

use smallvec::SmallVec;
use zonemeta_protocol::Location;

/// The bytes that a location covers. Without a length, it extends to the end of its blob.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Extent<'a> {
    blob: (u64, &'a [u8]),
    start: u64,
    end: u64,
}

impl<'a> From<&'a Location> for Extent<'a> {
    fn from(location: &'a Location) -> Extent<'a> {
        let start = location.offset.unwrap_or(0);
        // An empty location counts as one byte, so that it overlaps its own copy.
        let end = location.length.map_or(u64::MAX, |length| start.saturating_add(length.max(1)));
        Extent { blob: (location.volume_id, &location.blob_id.0), start, end }
    }
}

/// Removes from `superseded` each location that shares a byte with one in `retained`. A partial overlap
/// leaks the remainder, where collecting it whole would destroy referenced bytes.
pub(crate) fn exclude_retained(superseded: &mut Vec<Location>, retained: &[Location]) {
    let mut extents: SmallVec<[Extent<'_>; 8]> = retained.iter().map(Extent::from).collect();
    extents.sort_unstable();
    // With each end raised to the highest so far in its blob, one predecessor decides an overlap.
    for index in 1..extents.len() {
        if extents[index].blob == extents[index - 1].blob {
            extents[index].end = extents[index].end.max(extents[index - 1].end);
        }
    }
    superseded.retain(|location| {
        let Extent { blob, start, end } = Extent::from(location);
        let index = extents.partition_point(|extent| (extent.blob, extent.start) < (blob, end));
        !extents[..index].last().is_some_and(|extent| extent.blob == blob && extent.end > start)
    });
}
