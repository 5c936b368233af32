//! Checks what the consumers of a change feed have read: by itself, against each other, and against a bucket's history.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketId, Change, ChangePage, ChangeType, MonotonicTime, Mutation, ObjectVersion, Record, Timestamp,
};

use super::BucketHistory;
use super::observation::{Observation, Step, WriteResult, collect_steps};

/// The changes of each bucket name, key and bucket ID, in the order in which they were read.
pub type ChangesByKey<'a> = BTreeMap<(&'a str, &'a str, BucketId), Vec<&'a Change>>;

/// Checks the times in consecutive pages of one partition.
pub fn check_change_pages(pages: &[ChangePage]) -> Result<(), String> {
    for pair in pages.windows(2) {
        let resolved_time = pair[0].resolved_time;
        if pair[1].resolved_time < resolved_time {
            return Err(format!("resolved_time decreases from {resolved_time} to {}", pair[1].resolved_time));
        }
        if let Some(change) = pair[1].changes.iter().find(|change| change.committed_at <= resolved_time) {
            return Err(format!("{change:?} follows the resolved_time {resolved_time}"));
        }
    }
    let changes = group_changes(pages);
    let mut pairs = changes.values().flat_map(|changes| changes.windows(2));
    pairs
        .find(|pair| pair[1].committed_at < pair[0].committed_at)
        .map_or(Ok(()), |pair| Err(format!("committed_at decreases in {pair:?}")))
}

pub fn group_changes<'a>(pages: impl IntoIterator<Item = &'a ChangePage>) -> ChangesByKey<'a> {
    let mut changes = ChangesByKey::new();
    for change in pages.into_iter().flat_map(|page| &page.changes) {
        changes.entry((&change.bucket, &change.key, change.bucket_id)).or_default().push(change);
    }
    changes
}

/// Requires that `changes` has each committed change of `bucket` once and nothing else, in an order that the history
/// permits, and that replaying them gives the final contents. The bucket must have had a feed since its creation.
pub fn check_change_feed(
    bucket: &str,
    history: &BucketHistory,
    changes: &ChangesByKey<'_>,
) -> Result<(), String> {
    let mut keys = collect_steps(history)?;
    for &(_, key, _) in changes.keys().filter(|(name, ..)| *name == bucket) {
        keys.entry(key).or_default();
    }
    for (key, key_history) in keys {
        let groups = changes.iter().filter(|(id, _)| (id.0, id.1) == (bucket, key));
        let changes = &Vec::from_iter(groups.flat_map(|(_, changes)| changes).copied());
        let versions = history.final_contents.versions.iter().filter(|version| version.key == key);
        match_writes(changes, &key_history.steps, key_history.has_unresolved_write)
            .and_then(|()| check_replay(changes, versions))
            .map_err(|violation| format!("change feed of key {key:?}: {violation}"))?;
    }
    Ok(())
}

/// Requires that each change with a record is dated within the call of a write that can have caused it. `origin_ms` is the true Unix time
/// at which the history's monotonic time is 0.
pub fn check_commit_times(
    bucket: &str,
    history: &BucketHistory,
    changes: &ChangesByKey<'_>,
    origin_ms: u64,
    max_clock_error_ms: u64,
) -> Result<(), String> {
    let keys = collect_steps(history)?;
    for (&(_, key, _), changes) in changes.iter().filter(|(id, _)| id.0 == bucket) {
        let Some(key_history) = keys.get(key).filter(|history| !history.has_unresolved_write) else {
            continue;
        };
        // A lifecycle rule can cause the same deletion as a later write that finds nothing.
        for change in changes.iter().filter(|change| change.record.is_some()) {
            let causes = Vec::from_iter(key_history.steps.iter().filter(|step| is_caused_by(change, step)));
            let includes_change = |step: &&Step<'_>| {
                let [invoked_ms, completed_ms] =
                    [step.invoked_at, step.completed_at].map(|time| origin_ms + time.0 / 1_000_000);
                (invoked_ms - max_clock_error_ms..=completed_ms + max_clock_error_ms)
                    .contains(&change.committed_at.0)
            };
            if !causes.is_empty() && !causes.iter().any(includes_change) {
                return Err(format!("committed_at of {change:?} is outside the calls of {causes:?}"));
            }
        }
    }
    Ok(())
}

/// Whether the committed write `step` can have caused `change`.
pub(super) fn is_caused_by(change: &Change, step: &Step<'_>) -> bool {
    let Observation::Write { mutation, result: WriteResult::Committed { version, revision }, .. } =
        &step.observation
    else {
        return false;
    };
    let record = change.record.as_ref();
    let has_result = change.version == *version && record.is_none_or(|record| record.revision == *revision);
    match (mutation, change.change_type, record) {
        (Mutation::Put(content), ChangeType::Put, Some(record)) => has_result && record.content == *content,
        (Mutation::Relocate(relocation), ChangeType::Relocate, Some(record)) => {
            has_result && record.content.locations == relocation.locations
        }
        (Mutation::CompleteUpload(_), ChangeType::Put, Some(_))
        | (Mutation::UpdateMetadata(_), ChangeType::UpdateMetadata, Some(_))
        | (Mutation::Delete, ChangeType::Delete, None) => has_result,
        (Mutation::DeleteVersion { version }, ChangeType::DeleteVersion, None) => change.version == *version,
        (Mutation::Import(import), ChangeType::Put | ChangeType::Relocate | ChangeType::Delete, _) => {
            let content = (!import.is_delete_marker).then_some(&import.record.content);
            (change.version, change.modified_at) == (import.record.version, import.record.modified_at)
                && record.map(|record| &record.content) == content
                && (has_result || *revision == 0)
        }
        _ => false,
    }
}

/// Returns the index of a write in `steps`, which are sorted by `invoked_at`, that can have caused `change` at or after
/// `commit_time`. The choice among several can only decide whether a valid assignment is found.
fn choose_cause(
    change: &Change,
    later_changes: &[&Change],
    steps: &[&Step<'_>],
    commit_time: MonotonicTime,
) -> Option<usize> {
    let mut candidates = (0..steps.len())
        .filter(|&index| steps[index].completed_at >= commit_time && is_caused_by(change, steps[index]))
        .peekable();
    let first_index = *candidates.peek()?;
    if !later_changes.iter().any(|later| is_caused_by(later, steps[first_index])) {
        return Some(first_index);
    }
    // An imported version is deleted again. The later change needs the write that completes later.
    let find_latest_commit = |later: &&Change| {
        steps.iter().filter(|step| is_caused_by(later, step)).map(|step| step.completed_at).max()
    };
    let deadline = later_changes.iter().filter_map(find_latest_commit).min();
    candidates
        .filter(|&index| Some(steps[index].invoked_at) <= deadline)
        .min_by_key(|&index| steps[index].completed_at)
        .or(Some(first_index))
}

/// Assigns a write of its own to each change. A delete of what is absent, and a repeated completion, cause no change.
fn match_writes(changes: &[&Change], steps: &[Step<'_>], has_unresolved_write: bool) -> Result<(), String> {
    let mut unmatched = Vec::from_iter(steps);
    unmatched.sort_by_key(|step| step.invoked_at);
    // The latest change so far was committed after this time.
    let mut commit_time = MonotonicTime(0);
    for (change_index, change) in changes.iter().enumerate() {
        match choose_cause(change, &changes[change_index + 1..], &unmatched, commit_time) {
            // The unresolved write may have caused it instead, so the time of this one proves nothing.
            Some(index) if has_unresolved_write => drop(unmatched.remove(index)),
            Some(index) => commit_time = commit_time.max(unmatched.remove(index).invoked_at),
            None if has_unresolved_write => {}
            None => return Err(format!("{change:?} is repeated, out of order or was never committed")),
        }
        // A repeated completion must not take the change of a later import of its version.
        unmatched.retain(|step| {
            !(matches!(step.observation, Observation::Write { mutation: Mutation::CompleteUpload(_), .. })
                && is_caused_by(change, step))
        });
    }
    let lacks_change = |step: &&&Step<'_>| match &step.observation {
        Observation::Write { mutation, result: WriteResult::Committed { .. }, .. } => match mutation {
            Mutation::Put(_) | Mutation::Relocate(_) | Mutation::UpdateMetadata(_) | Mutation::Import(_) => {
                true
            }
            Mutation::CompleteUpload(_) => !changes.iter().any(|change| is_caused_by(change, step)),
            _ => false,
        },
        _ => false,
    };
    unmatched.iter().find(lacks_change).map_or(Ok(()), |step| Err(format!("{step:?} has no change")))?;
    if has_unresolved_write { Ok(()) } else { check_omitted_deletes(changes, &unmatched) }
}

/// Requires that each delete without a change found no record. Its version orders it among the other writes of the key.
fn check_omitted_deletes(changes: &[&Change], unmatched: &[&Step<'_>]) -> Result<(), String> {
    for step in unmatched {
        let Observation::Write {
            mutation: Mutation::Delete,
            result: WriteResult::Committed { version, .. },
            ..
        } = step.observation
        else {
            continue;
        };
        // An import brings its own numbers and `modified_at`.
        let get_put_version = |change: &Change| {
            let is_assigned = change.modified_at.0.abs_diff(change.committed_at.0) < 1000;
            (change.change_type == ChangeType::Put && is_assigned).then_some(change.version)
        };
        let encloses_delete = |pair: &&[&Change]| {
            get_put_version(pair[0])
                .zip(get_put_version(pair[1]))
                .is_some_and(|(before, after)| (before..after).contains(&version))
        };
        if let Some(pair) = changes.windows(2).find(encloses_delete) {
            return Err(format!("{step:?} has no change between {pair:?}"));
        }
    }
    Ok(())
}

/// Requires that each change of a key applies to the result of the earlier ones, and that all give `expected_versions`,
/// which are newest first.
pub fn check_replay<'a>(
    changes: &[&Change],
    expected_versions: impl Iterator<Item = &'a ObjectVersion>,
) -> Result<(), String> {
    let mut versions: BTreeMap<u64, (Timestamp, Option<&Record>)> = BTreeMap::new();
    for change in changes {
        let find_current = |versions: &BTreeMap<_, (_, Option<_>)>| {
            versions.values().next_back().and_then(|stored| stored.1)
        };
        let (previous_current, stored) =
            (find_current(&versions), (change.modified_at, change.record.as_ref()));
        let is_replacement_valid = change.replaced_version.is_none_or(|version| {
            versions.remove(&version).is_some_and(|(_, record)| record == previous_current)
        });
        let is_applicable = match change.change_type {
            ChangeType::Delete if !change.is_delete_marker => change.replaced_version.is_some(),
            ChangeType::Put | ChangeType::Delete => versions.insert(change.version, stored).is_none(),
            ChangeType::Relocate | ChangeType::UpdateMetadata => {
                versions.insert(change.version, stored).is_some()
            }
            ChangeType::DeleteVersion => {
                versions
                    .remove(&change.version)
                    .is_some_and(|(_, record)| record.is_none() == change.is_delete_marker)
                    && change.promoted_record.as_deref()
                        == find_current(&versions).filter(|&record| Some(record) != previous_current)
            }
        };
        let is_latest = change.change_type != ChangeType::DeleteVersion
            && versions.keys().next_back().is_none_or(|&latest| latest == change.version);
        if !is_replacement_valid || !is_applicable || change.is_latest != is_latest {
            return Err(format!("{change:?} is inconsistent with the versions {:?}", versions.keys()));
        }
    }
    let expected =
        Vec::from_iter(expected_versions.map(|ObjectVersion { record, is_delete_marker, .. }| {
            (record.version, (record.modified_at, (!is_delete_marker).then_some(record)))
        }));
    let replayed = Vec::from_iter(versions.into_iter().rev());
    if replayed == expected {
        Ok(())
    } else {
        Err(format!("its replay gives {replayed:?}; expected {expected:?}"))
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{Condition, ImportedVersion};

    use super::*;

    fn build_write(mutation: &Mutation, [invoked_at, completed_at]: [u64; 2]) -> Step<'static> {
        let observation = Observation::Write {
            condition: Condition::None,
            mutation: mutation.clone(),
            result: WriteResult::Committed { version: 0, revision: 0 },
            is_marker_deleted: None,
        };
        Step { observation, invoked_at: MonotonicTime(invoked_at), completed_at: MonotonicTime(completed_at) }
    }

    #[test]
    fn match_two_deletes_of_one_version_in_any_order_that_their_times_permit() {
        let changes = [ChangeType::DeleteVersion, ChangeType::Delete].map(|change_type| Change {
            bucket: "bucket".into(),
            bucket_id: BucketId(1),
            key: "key".into(),
            change_type,
            version: 0,
            committed_at: Timestamp(0),
            record: None,
            modified_at: Timestamp(0),
            revision: 0,
            is_latest: false,
            is_delete_marker: true,
            replaced_version: None,
            promoted_record: None,
        });
        let import =
            Mutation::Import(ImportedVersion { is_delete_marker: true, ..Default::default() }.into());
        let is_accepted = |delete_times: [[u64; 2]; 2]| {
            let [first, second] =
                delete_times.map(|times| build_write(&Mutation::DeleteVersion { version: 0 }, times));
            let steps = [first, second, build_write(&import, [40, 50])];
            match_writes(&[&changes[0], &changes[1], &changes[0]], &steps, false).is_ok()
        };
        assert!(is_accepted([[10, 90], [20, 30]]));
        assert!(is_accepted([[10, 90], [60, 70]]));
        assert!(!is_accepted([[10, 35], [20, 30]]), "both deletes precede the import");
        assert!(!is_accepted([[55, 90], [60, 70]]), "both deletes follow the import");
    }
}
