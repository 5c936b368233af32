//! Checks what a restore gives a key against the key's changes since the creation of its bucket.

use std::collections::BTreeMap;

use zonemeta_protocol::{Change, ChangeType, Location, Record, Timestamp};

/// `restored` has each version, with `None` for a delete marker.
pub fn check_restored_key(
    changes: &[&Change],
    as_of: Timestamp,
    restored: &BTreeMap<u64, Option<&Record>>,
) -> Result<(), String> {
    let (earlier, later) = changes.split_at(changes.partition_point(|change| change.committed_at <= as_of));
    let mut expected = BTreeMap::new();
    for change in earlier {
        expected.retain(|&version, _| !is_removed_by(version, change));
        if change.change_type != ChangeType::DeleteVersion
            && (change.record.is_some() || change.is_delete_marker)
        {
            expected.insert(change.version, change.record.as_ref());
        }
    }
    let is_equal = |(expected, restored): (&Option<&Record>, &Option<&Record>)| match (expected, restored) {
        (Some(expected), Some(restored)) => is_record_restored(expected, restored, changes, later),
        _ => expected == restored,
    };
    if expected.keys().eq(restored.keys()) && expected.values().zip(restored.values()).all(is_equal) {
        return Ok(());
    }
    Err(format!(
        "the restore as of {as_of} has {restored:?}; expected {expected:?}, before the changes {later:?}"
    ))
}

fn is_removed_by(version: u64, change: &Change) -> bool {
    change.replaced_version == Some(version)
        || (change.change_type, change.version) == (ChangeType::DeleteVersion, version)
}

/// The locations are those of the version's last relocation. Once it is removed, the bytes that it shares with another
/// version can move with that.
fn is_record_restored(expected: &Record, restored: &Record, changes: &[&Change], later: &[&Change]) -> bool {
    fn find_relocation<'a>(change: &&'a Change) -> Option<&'a Vec<Location>> {
        change
            .record
            .as_ref()
            .filter(|_| change.change_type == ChangeType::Relocate)
            .map(|record| &record.content.locations)
    }
    let (while_present, after_removal) = later.split_at(
        later.iter().position(|change| is_removed_by(expected.version, change)).unwrap_or(later.len()),
    );
    let own_changes = while_present.iter().filter(|change| change.version == expected.version);
    let last_locations =
        own_changes.filter_map(find_relocation).next_back().unwrap_or(&expected.content.locations);
    let mut normalized = Record { revision: expected.revision, ..restored.clone() };
    let locations = std::mem::replace(&mut normalized.content.locations, expected.content.locations.clone());
    // What the relocations have released and added, if they have released one of this version's locations.
    let (mut released, mut added) = (Vec::new(), Vec::new());
    for (index, change) in changes.iter().enumerate().skip(changes.len() - after_removal.len()) {
        let mut own_changes =
            changes[..index].iter().rev().filter(|earlier| earlier.version == change.version);
        let before = own_changes.find_map(|earlier| Some(&earlier.record.as_ref()?.content.locations));
        let Some((before, after)) = before.zip(find_relocation(change)) else { continue };
        let removed = before.iter().filter(|location| !after.contains(location));
        if removed.clone().any(|location| last_locations.contains(location) || added.contains(&location)) {
            released.extend(removed);
            added.extend(after.iter().filter(|location| !before.contains(location)));
        }
    }
    let is_partly_moved = locations.iter().any(|location| added.contains(&location))
        && locations.iter().all(|location| last_locations.contains(location) || added.contains(&location))
        && last_locations.iter().all(|location| locations.contains(location) || released.contains(&location));
    normalized == *expected
        && restored.revision >= expected.revision
        && (is_partly_moved
            || after_removal
                .iter()
                .filter_map(find_relocation)
                .chain([last_locations])
                .any(|allowed| *allowed == locations))
}
