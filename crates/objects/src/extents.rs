//! Subtracts referenced bytes from released locations (safety rule 13).

use std::collections::BTreeMap;

use zonemeta_protocol::limits::MAX_INTEGER;
use zonemeta_protocol::{HexBytes, Location};

/// Up to this many pairs of locations, comparing all is cheaper than building a set.
const MAX_COMPARED_PAIR_COUNT: usize = 256;
/// The end of a location without a length, which extends to the end of its blob.
const BLOB_END: u64 = u64::MAX;
/// An empty location takes the first unit of a byte. It overlaps its copy and any location with that byte, but its
/// subtraction leaves the byte.
const UNITS_PER_BYTE: u64 = 2;

/// Returns the start and the exclusive end, in units. No location can start above [`MAX_INTEGER`], so one that ends
/// there extends to the end of its blob.
fn get_bounds(location: &Location) -> (u64, u64) {
    let offset = location.offset.unwrap_or(0).min(MAX_INTEGER);
    let (start, length) =
        (offset * UNITS_PER_BYTE, location.length.filter(|&length| length <= MAX_INTEGER - offset));
    (start, length.map_or(BLOB_END, |length| start + (length * UNITS_PER_BYTE).max(1)))
}

fn is_same_blob(left: &Location, right: &Location) -> bool {
    left.volume_id == right.volume_id && left.blob_id == right.blob_id
}

/// The volume ID and the blob ID.
type Blob = (u64, HexBytes);

/// Returns the key of the extent that starts at `start` in the blob of `location`.
fn build_key(location: &Location, start: u64) -> (Blob, u64) {
    ((location.volume_id, location.blob_id.clone()), start)
}

/// Divides all bytes into those below it and the others, in the order of volume IDs, blob IDs and offsets.
pub(crate) struct ByteBound(Blob, u64);

impl ByteBound {
    pub fn is_above_start(&self, location: &Location) -> bool {
        let ByteBound((volume_id, blob_id), start) = self;
        (location.volume_id, &location.blob_id, get_bounds(location).0) < (*volume_id, blob_id, *start)
    }

    /// Leaves the bytes below this bound in `locations`, and returns the others.
    pub fn split_locations(&self, locations: &mut Vec<Location>) -> Vec<Location> {
        let ByteBound((volume_id, blob_id), start) = self;
        let mut upper = Vec::from_iter(locations.extract_if(.., |location| !self.is_above_start(location)));
        for location in locations {
            if (location.volume_id, &location.blob_id) == (*volume_id, blob_id)
                && get_bounds(location).1 > *start
            {
                let (offset, upper_offset) = (location.offset.unwrap_or(0), start / UNITS_PER_BYTE);
                let length = location.length.map(|length| length - (upper_offset - offset));
                upper.push(Location { offset: Some(upper_offset), length, ..location.clone() });
                (location.offset, location.length) = (Some(offset), Some(upper_offset - offset));
            }
        }
        upper
    }
}

/// A set of bytes. It maps the blob and the start of each extent to its end. Extents are disjoint.
#[derive(Default)]
pub(crate) struct ExtentSet(BTreeMap<(Blob, u64), u64>);

impl<'a> FromIterator<&'a Location> for ExtentSet {
    fn from_iter<I: IntoIterator<Item = &'a Location>>(locations: I) -> ExtentSet {
        let mut set = ExtentSet::default();
        locations.into_iter().for_each(|location| set.insert_location(location));
        set
    }
}

impl ExtentSet {
    pub fn insert_location(&mut self, location: &Location) {
        let (mut start, mut end) = get_bounds(location);
        while let Some((other_start, other_end)) = self.find_last_extent(location, end)
            && other_end > start
        {
            self.0.remove(&build_key(location, other_start));
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        self.0.insert(build_key(location, start), end);
    }

    pub fn count_extents(&self) -> usize {
        self.0.len()
    }

    /// Removes the last extent, and returns its start.
    pub fn pop_extent(&mut self) -> Option<ByteBound> {
        self.0.pop_last().map(|((blob, start), _)| ByteBound(blob, start))
    }

    pub fn overlaps_location(&self, location: &Location) -> bool {
        let (start, end) = get_bounds(location);
        self.find_last_extent(location, end).is_some_and(|(_, end)| end > start)
    }

    /// Returns the last extent that starts below `bound` in the blob of `location`.
    fn find_last_extent(&self, location: &Location, bound: u64) -> Option<(u64, u64)> {
        let key = build_key(location, bound);
        let ((blob, start), end) = self.0.range(..&key).next_back()?;
        (*blob == key.0).then_some((*start, *end))
    }

    /// Removes the bytes of this set from `locations`. A location that shares none is unchanged. The others
    /// are merged first, so the result has at most one more location for each extent of this set.
    pub fn subtract_from(&self, locations: &mut Vec<Location>) {
        let mut overlapping = ExtentSet::default();
        for location in locations.extract_if(.., |location| self.overlaps_location(location)) {
            overlapping.insert_location(&location);
        }
        for (((volume_id, blob_id), start), end) in overlapping.0 {
            let blob = Location { volume_id, blob_id, offset: None, length: None };
            for (start, end) in self.list_gaps(&blob, start, end) {
                let offset = start / UNITS_PER_BYTE;
                let length = (end != BLOB_END).then(|| end / UNITS_PER_BYTE - offset);
                locations.push(Location { offset: Some(offset), length, ..blob.clone() });
            }
        }
    }

    /// Returns the parts of `start..end` in the blob of `location` that no extent covers.
    fn list_gaps(&self, location: &Location, start: u64, end: u64) -> Vec<(u64, u64)> {
        let mut gaps = Vec::new();
        let mut cursor = self.find_last_extent(location, start).map_or(start, |(_, end)| end.max(start));
        for (&(_, extent_start), &extent_end) in
            self.0.range(build_key(location, start)..build_key(location, end))
        {
            gaps.extend((cursor < extent_start).then_some((cursor, extent_start)));
            cursor = extent_end;
        }
        gaps.extend((cursor < end).then_some((cursor, end)));
        gaps
    }
}

/// Removes the bytes of `retained` from `released`.
pub(crate) fn exclude_retained(released: &mut Vec<Location>, retained: &[Location]) {
    let is_disjoint = released.len() * retained.len() <= MAX_COMPARED_PAIR_COUNT
        && !released.iter().any(|left| retained.iter().any(|right| is_same_blob(left, right)));
    if !is_disjoint {
        ExtentSet::from_iter(retained).subtract_from(released);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Above every offset of the test.
    const BLOB_BYTES: u64 = 40;

    fn draw_locations(random: &mut SmallRng) -> Vec<Location> {
        let draw_location = |random: &mut SmallRng| Location {
            volume_id: random.random_range(0..2),
            blob_id: HexBytes::default(),
            offset: random.random_bool(0.9).then(|| random.random_range(0..20)),
            length: random.random_bool(0.9).then(|| random.random_range(0..10)),
        };
        (0..random.random_range(0..6)).map(|_| draw_location(random)).collect()
    }

    fn list_bytes(locations: &[Location]) -> BTreeSet<(u64, u64)> {
        let bytes = locations.iter().flat_map(|&Location { volume_id, offset, length, .. }| {
            let start = offset.unwrap_or(0);
            (start..length.map_or(BLOB_BYTES, |length| start + length)).map(move |byte| (volume_id, byte))
        });
        bytes.collect()
    }

    #[test]
    fn release_no_integer_above_the_limit() {
        let build_extent =
            |(offset, length)| Location { offset: Some(offset), length, ..Location::default() };
        let limit = Some(MAX_INTEGER);
        for (released, retained, expected) in [
            (vec![(0, None)], (2, limit), (0, Some(2))),
            (vec![(0, None)], (0, limit), (MAX_INTEGER, None)),
            (vec![(0, limit), (2, limit)], (0, Some(3)), (3, None)),
        ] {
            let mut garbage = released.into_iter().map(build_extent).collect();
            exclude_retained(&mut garbage, &[build_extent(retained)]);
            assert_eq!(garbage, [build_extent(expected)]);
        }
    }

    #[test]
    fn keep_every_byte_on_its_side_of_a_split() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (locations, volume_id, offset) =
                (draw_locations(&mut random), random.random_range(0..2), random.random_range(0..30));
            let mut lower = locations.clone();
            let upper = ByteBound((volume_id, HexBytes::default()), offset * UNITS_PER_BYTE)
                .split_locations(&mut lower);
            let expected: (BTreeSet<_>, _) =
                list_bytes(&locations).into_iter().partition(|&byte| byte < (volume_id, offset));
            assert_eq!((list_bytes(&lower), list_bytes(&upper)), expected, "locations={locations:?}");
        }
    }

    #[test]
    fn release_exactly_the_bytes_that_are_not_retained() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (released, retained) = (draw_locations(&mut random), draw_locations(&mut random));
            let mut garbage = released.clone();
            exclude_retained(&mut garbage, &retained);
            let expected = &list_bytes(&released) - &list_bytes(&retained);
            assert_eq!(list_bytes(&garbage), expected, "released={released:?} retained={retained:?}");
            assert!(garbage.len() <= released.len() + retained.len());
        }
    }
}
