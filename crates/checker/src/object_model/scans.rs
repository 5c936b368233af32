//! Checks that a scan has returned, exactly once, every version and part that existed throughout it.

use std::collections::BTreeSet;

use zonemeta_protocol::{Location, MonotonicTime, Mutation, Operation, ScanEntry, ScanItem};

use super::BucketHistory;
use super::observation::{Observation, Step, WriteResult, collect_steps};

/// A scan of all partitions from one `list_partitions`, as far as it concerns one bucket.
#[derive(Clone, Debug, Default)]
pub struct CompletedScan {
    pub volume_ids: Vec<u64>,
    pub entries: Vec<ScanEntry>,
    pub invoked_at: MonotonicTime,
    pub completed_at: MonotonicTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ItemId {
    Version(u64),
    Part { upload_id: u64, part_number: u32 },
}

/// Returns how many entries the history requires of `scans`.
pub fn check_scans(history: &BucketHistory, scans: &[CompletedScan]) -> Result<u64, String> {
    let (keys, mut required_count) = (collect_steps(history)?, 0);
    for scan in scans {
        // A scan of all buckets can meet one name twice, and an import can give the second bucket the same version.
        let has_recreation = history.calls.iter().any(|call| {
            matches!((&call.operation, &call.result), (Operation::DeleteBucket { .. }, Ok(_)))
                && call.invoked_at <= scan.completed_at
                && call.completed_at >= scan.invoked_at
        });
        let mut returned = BTreeSet::new();
        if let Some(entry) = scan.entries.iter().find(|&entry| {
            !returned.insert((&entry.key[..], get_item_id(entry)))
                && (!has_recreation || scan.entries.iter().filter(|&other| other == entry).count() > 1)
        }) {
            return Err(format!("a scan has returned {entry:?} twice"));
        }
        for (&key, key_history) in keys.iter().filter(|(_, history)| !history.has_unresolved_write) {
            for step in key_history.steps.iter().filter(|step| step.completed_at < scan.invoked_at) {
                let Some((id, locations)) = find_created_item(step, history.is_versioned) else { continue };
                let is_filtered = !scan.volume_ids.is_empty();
                let is_selected = !is_filtered
                    || locations.iter().any(|location| scan.volume_ids.contains(&location.volume_id));
                let mut later_steps = key_history.steps.iter().filter(|&other| {
                    !std::ptr::eq(other, step)
                        && other.completed_at >= step.invoked_at
                        && other.invoked_at <= scan.completed_at
                });
                if !is_selected
                    || later_steps.any(|other| may_remove_item(other, id, history.is_versioned, is_filtered))
                {
                    continue;
                }
                required_count += 1;
                if !returned.contains(&(key, id)) {
                    return Err(format!("key {key:?}: {id:?} is missing in {scan:?}"));
                }
            }
        }
    }
    Ok(required_count)
}

fn get_item_id(entry: &ScanEntry) -> ItemId {
    match &entry.item {
        ScanItem::Version { record, .. } => ItemId::Version(record.version),
        ScanItem::Part { upload_id, part } => {
            ItemId::Part { upload_id: *upload_id, part_number: part.part_number }
        }
        ScanItem::Garbage { .. } => panic!("scan_objects has returned the garbage {entry:?}"),
    }
}

fn get_committed_write<'a>(step: &'a Step<'_>) -> Option<(&'a Mutation, u64)> {
    let Observation::Write { mutation, result: WriteResult::Committed { version, .. }, .. } =
        &step.observation
    else {
        return None;
    };
    Some((mutation, *version))
}

/// The locations of a completed upload are omitted.
fn find_created_item<'a>(step: &'a Step<'_>, is_versioned: bool) -> Option<(ItemId, &'a [Location])> {
    match get_committed_write(step)? {
        (Mutation::Put(content), version) => Some((ItemId::Version(version), &content.locations)),
        (Mutation::CompleteUpload(_), version) => Some((ItemId::Version(version), &[])),
        (Mutation::Delete, version) if is_versioned => Some((ItemId::Version(version), &[])),
        (Mutation::PutPart { part, .. }, upload_id) => {
            Some((ItemId::Part { upload_id, part_number: part.part_number }, &part.locations))
        }
        _ => None,
    }
}

fn may_remove_item(step: &Step<'_>, id: ItemId, is_versioned: bool, is_filtered: bool) -> bool {
    let Some((mutation, number)) = get_committed_write(step) else { return false };
    match (id, mutation) {
        (ItemId::Version(id), Mutation::DeleteVersion { version }) => id == *version,
        (ItemId::Version(id), Mutation::Relocate(_)) => is_filtered && id == number,
        (ItemId::Version(id), Mutation::Import(_)) => !is_versioned || is_filtered && id == number,
        (ItemId::Version(_), Mutation::Put(_) | Mutation::Delete | Mutation::CompleteUpload(_)) => {
            !is_versioned
        }
        (ItemId::Part { upload_id, .. }, Mutation::CompleteUpload(completion)) => {
            upload_id == completion.upload_id
        }
        (ItemId::Part { upload_id, .. }, Mutation::AbortUpload { .. }) => upload_id == number,
        (ItemId::Part { upload_id, .. }, Mutation::PutPart { .. }) => is_filtered && upload_id == number,
        _ => false,
    }
}
