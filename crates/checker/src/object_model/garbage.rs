//! Checks that every location ever committed ends up referenced or listed as garbage, and never both.

use std::collections::BTreeSet;

use zonemeta_protocol::{Location, Mutation, Operation};

use super::BucketHistory;
use super::observation::{Observation, Step, WriteResult};

pub(super) fn check_locations(history: &BucketHistory, key: &str, steps: &[Step<'_>]) -> Result<(), String> {
    let contents = &history.final_contents;
    let versions = contents.versions.iter().filter(|version| version.key == key);
    let parts = contents.uploads.iter().filter(|(upload, _)| upload.key == key).flat_map(|(_, parts)| parts);
    let referenced: BTreeSet<&Location> = versions
        .flat_map(|version| &version.record.content.locations)
        .chain(parts.flat_map(|part| &part.locations))
        .collect();
    let garbage: BTreeSet<&Location> =
        contents.garbage.iter().filter(|entry| entry.key == key).flat_map(|entry| &entry.locations).collect();
    if let Some(location) = referenced.intersection(&garbage).next() {
        return Err(format!("{location:?} is both referenced and listed as garbage"));
    }
    let acknowledged_ids = collect_acknowledged_ids(history);
    for write in steps {
        // A listing from before the write concerns an earlier use of the location.
        let is_collected = |location: &Location| {
            steps.iter().filter(|step| step.completed_at >= write.invoked_at).any(|step| {
                matches!(step.observation, Observation::Garbage { entry, .. }
                    if entry.locations.contains(location) && acknowledged_ids.contains(&entry.garbage_id))
            })
        };
        let is_leaked = |location: &&Location| {
            !referenced.contains(location) && !garbage.contains(location) && !is_collected(location)
        };
        if let Some(location) = get_committed_locations(write).iter().find(is_leaked) {
            return Err(format!("{location:?} is neither referenced nor listed as garbage after {write:?}"));
        }
    }
    Ok(())
}

/// Removes the minimum age of each entry with a location that another entry has had deleted. That one may hold
/// the location's latest release, of which its acknowledgement leaves no trace.
pub(super) fn exempt_deleted_locations(history: &BucketHistory, steps: &mut [Step<'_>]) {
    let acknowledged_ids = collect_acknowledged_ids(history);
    let deleted: Vec<_> = steps
        .iter()
        .filter_map(|step| match step.observation {
            Observation::Garbage { entry, .. } if acknowledged_ids.contains(&entry.garbage_id) => {
                Some((entry, step.completed_at))
            }
            _ => None,
        })
        .collect();
    for step in steps {
        if let Observation::Garbage { entry, min_age_ms } = &mut step.observation
            && deleted.iter().any(|(other, listed_at)| {
                other.garbage_id != entry.garbage_id
                    && *listed_at < step.completed_at
                    && other.locations.iter().any(|location| entry.locations.contains(location))
            })
        {
            *min_age_ms = 0;
        }
    }
}

/// Includes failed acknowledgements, because a collector deletes the bytes first.
fn collect_acknowledged_ids(history: &BucketHistory) -> BTreeSet<&String> {
    let ids = history.calls.iter().flat_map(|call| match &call.operation {
        Operation::AcknowledgeGarbage { garbage_ids, .. } => &garbage_ids[..],
        _ => &[],
    });
    ids.collect()
}

fn get_committed_locations<'a>(step: &'a Step<'_>) -> &'a [Location] {
    let Observation::Write { mutation, result: WriteResult::Committed { .. }, .. } = &step.observation else {
        return &[];
    };
    match mutation {
        Mutation::Put(content) => &content.locations,
        Mutation::Relocate(relocation) => &relocation.locations,
        Mutation::Import(import) => &import.record.content.locations,
        Mutation::PutPart { part, .. } => &part.locations,
        _ => &[],
    }
}
