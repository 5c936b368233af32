//! Applies the relocation of one version to the locations of another, which shares some of its bytes.

use std::collections::HashSet;

use zonemeta_protocol::Location;

/// Returns `locations` with the replacements of a relocation from `before` to `after`, or `None` if none applies.
///
/// A relocation does not state which new location has the bytes of which old one. The locations that it keeps divide both
/// lists into corresponding runs, and so do equal lengths. Only a whole run is replaced.
pub(crate) fn map_locations(
    locations: &[Location],
    before: &[Location],
    after: &[Location],
) -> Option<Vec<Location>> {
    if locations == before {
        return (!before.is_empty()).then(|| after.to_vec());
    }
    let [old_locations, new_locations] = [before, after].map(HashSet::<&Location>::from_iter);
    let is_kept = |location: &Location| old_locations.contains(location) && new_locations.contains(location);
    if !before
        .iter()
        .filter(|location| is_kept(location))
        .eq(after.iter().filter(|location| is_kept(location)))
    {
        return None;
    }
    let mut replacements = std::collections::HashMap::new();
    for (old_run, new_run) in before.split(is_kept).zip(after.split(is_kept)) {
        let has_equal_lengths = old_run.len() == new_run.len()
            && old_run.iter().zip(new_run).all(|(old, new)| old.length.is_some() && old.length == new.length);
        if has_equal_lengths {
            replacements
                .extend(old_run.chunks(1).zip(new_run.chunks(1)).map(|(old, new)| (&old[0], (old, new))));
        } else if !old_run.is_empty() && !new_run.is_empty() {
            replacements.insert(&old_run[0], (old_run, new_run));
        }
    }
    let (mut mapped, mut remainder) = (Vec::with_capacity(locations.len()), locations);
    while let Some(first) = remainder.first() {
        let replacement = replacements.get(first).filter(|(old_run, _)| remainder.starts_with(old_run));
        let (old_run, new_run) = replacement.copied().unwrap_or((&remainder[..1], &remainder[..1]));
        mapped.extend_from_slice(new_run);
        remainder = &remainder[old_run.len()..];
    }
    (mapped != locations).then_some(mapped)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replace_only_the_runs_whose_bytes_are_known_to_correspond() {
        let map_volumes = |lists: [&[u64]; 3], length: Option<u64>| {
            let build_location = |&volume_id: &u64| Location { volume_id, length, ..Location::default() };
            let [locations, before, after] = lists.map(|ids| Vec::from_iter(ids.iter().map(build_location)));
            let mapped = map_locations(&locations, &before, &after)?;
            Some(Vec::from_iter(mapped.iter().map(|location| location.volume_id)))
        };
        assert_eq!(map_volumes([&[1, 2], &[1, 2], &[3]], None), Some(vec![3]));
        assert_eq!(map_volumes([&[1], &[1, 2], &[3, 4, 2]], None), Some(vec![3, 4]));
        assert_eq!(map_volumes([&[1, 2], &[1, 2, 3], &[4, 2, 5]], None), Some(vec![4, 2]));
        assert_eq!(map_volumes([&[1, 2, 3], &[1, 2], &[4]], None), Some(vec![4, 3]));
        assert_eq!(map_volumes([&[1], &[1, 2], &[3, 4]], Some(9)), Some(vec![3]));
        for after in [&[3][..], &[3, 4], &[2, 3], &[2], &[2, 1], &[1, 3]] {
            assert_eq!(map_volumes([&[1], &[1, 2], after], None), None, "after is {after:?}");
        }
    }
}
