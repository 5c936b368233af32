//! The state of one key at a time, from a scan and the key's changes.
//!
//! The scan is no snapshot, but the changes start before it, and the restored time is after it. A version that no change up
//! to that time touches therefore existed throughout the scan, and for any other the last such change decides.

use std::collections::BTreeMap;

use zonemeta_objects::RelocatedBytes;
use zonemeta_protocol::{
    BucketId, ChangeType, Condition, Error, Location, ObjectContent, Record, RecoveryEpoch, Timestamp,
};

use crate::relocations::map_locations;
use crate::versions::{Versions, apply_change, find_current_record};
use crate::{StoredChange, Version, decode_version};

/// The `committed_at` of a revision that a generation after a gap has. Earlier changes of its key may be missing.
pub const AFTER_GAP: Timestamp = Timestamp(u64::MAX);

#[derive(Debug, Default)]
pub struct KeyHistory {
    /// By version: those of the restored time, with their last known locations.
    pub restored: BTreeMap<u64, Version>,
    /// The key's record after the last change.
    current: Option<Record>,
    /// Replaces the locations of the restored current record in a put, because a relocation has released those.
    relocated_locations: Option<Vec<Location>>,
    /// Of the last write after the restored time. A relocation, and a change of a noncurrent version, is none.
    changed_at: Option<Timestamp>,
    /// The bucket of that write.
    pub changed_bucket_id: Option<BucketId>,
    /// Set if that write has deleted a record, as a lifecycle rule does too.
    deletion: Option<Deletion>,
    /// The highest version that the key is known to have had up to the restored time.
    max_version: u64,
    /// Whether a lookup has found a record from before the restored time.
    is_current_older: bool,
}

#[derive(Clone, Copy, Debug)]
struct Deletion {
    record_age_ms: u64,
    previous_changed_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct UndoOptions {
    pub changed_after: Option<Timestamp>,
    pub changed_before: Option<Timestamp>,
    /// The start of the restore, by the clock of the key's shard. No later write is undone.
    pub started_at: Option<Timestamp>,
    /// The lowest age at which a lifecycle rule can have deleted the key's record.
    pub expiry_age_ms: Option<u64>,
    pub deletes_newer: bool,
    pub deletes_revived: bool,
}

/// What a restore in the source cluster does with a key.
#[derive(Debug, PartialEq, Eq)]
pub enum Undo {
    /// It has the content of the restored time.
    Unchanged,
    /// Its last change is outside the selected times.
    Unselected,
    /// It had no record at the restored time, and stays.
    Newer,
    /// Like `Newer`, but its record is from before that time, so a recovery has lost its delete, or it was imported.
    Revived,
    /// It was written during the restore.
    Conflict,
    /// Like `Unselected` or `Conflict`, unless its last change was the expiry of a record that the restore would replace.
    PossiblyExpired,
    Put(Condition, ObjectContent),
    Delete(Condition),
}

impl UndoOptions {
    fn is_selected(&self, changed_at: Option<Timestamp>) -> bool {
        self.changed_after.is_none_or(|time| changed_at > Some(time))
            && self.changed_before.is_none_or(|time| changed_at < Some(time))
    }

    fn is_concurrent(&self, changed_at: Option<Timestamp>) -> bool {
        self.started_at.is_some_and(|time| changed_at > Some(time))
    }
}

/// Whether `later` results from every change that has led to `earlier`. A recovery can have lost a revision of an earlier epoch.
fn is_later_revision(later: &Record, earlier: &Record) -> bool {
    (later.version, RecoveryEpoch::from_version(later.revision))
        == (earlier.version, RecoveryEpoch::from_version(earlier.revision))
        && later.revision > earlier.revision
}

impl KeyHistory {
    /// `scanned` has packed records. `earlier` has the changes up to the restored time, and `later` the others.
    pub fn replay_changes(
        scanned: &[impl AsRef<[u8]>],
        earlier: &[StoredChange],
        later: &[StoredChange],
    ) -> Result<KeyHistory, Error> {
        let mut restored = Versions::new();
        for record in scanned {
            let version = decode_version(record.as_ref())?;
            restored.insert(version.record.version, version);
        }
        earlier.iter().try_for_each(|change| apply_change(&mut restored, change))?;
        let removed_versions = earlier.iter().filter_map(|change| change.removed_version);
        let max_version = removed_versions.chain(restored.keys().next_back().copied()).max().unwrap_or(0);
        let mut history = KeyHistory { restored, max_version, ..KeyHistory::default() };
        if later.is_empty() {
            return Ok(KeyHistory { current: find_current_record(&history.restored).cloned(), ..history });
        }
        let mut present = history.restored.clone();
        for change in later {
            if change.change_type == ChangeType::Relocate {
                history.replay_relocation(&mut present, change)?;
                continue;
            }
            let find_stamp = |versions: &Versions| {
                find_current_record(versions)
                    .map(|record| (record.version, record.revision, record.modified_at))
            };
            let before = find_stamp(&present);
            apply_change(&mut present, change)?;
            let is_delete = change.change_type == ChangeType::Delete;
            // A delete also counts if it only adds a marker above another.
            if find_stamp(&present) != before || (is_delete && before.is_none()) {
                history.deletion = before.filter(|_| is_delete).map(|(.., modified_at)| Deletion {
                    record_age_ms: change.committed_at.0.saturating_sub(modified_at.0),
                    previous_changed_at: history.changed_at,
                });
                (history.changed_at, history.changed_bucket_id) =
                    (Some(change.committed_at), Some(change.bucket_id));
            }
        }
        Ok(KeyHistory { current: find_current_record(&present).cloned(), ..history })
    }

    fn replay_relocation(&mut self, present: &mut Versions, change: &StoredChange) -> Result<(), Error> {
        let relocated = decode_version(&change.record)?.record;
        let previous = present.get(&relocated.version).map(|version| &version.record);
        if change.committed_at == AFTER_GAP
            && !previous.is_some_and(|previous| {
                is_later_revision(&relocated, previous)
                    && relocated.content.locations != previous.content.locations
            })
        {
            return Ok(());
        }
        if let Some(previous) = previous {
            self.follow_relocation(previous, &relocated);
            move_restored_versions(&mut self.restored, present, previous, &relocated);
        }
        apply_change(present, change)
    }

    /// Updates the locations of the put. A later version can share some of the restored one's.
    fn follow_relocation(&mut self, previous: &Record, relocated: &Record) {
        let record = find_current_record(&self.restored).filter(|record| record.version <= relocated.version);
        let Some(record) = record else { return };
        let locations = self.relocated_locations.as_ref().unwrap_or(&record.content.locations);
        let mapped = match record.version == relocated.version {
            true => Some(relocated.content.locations.clone()),
            false => map_locations(locations, &previous.content.locations, &relocated.content.locations),
        };
        self.relocated_locations = mapped.or(self.relocated_locations.take());
    }

    /// Takes the result of a lookup, if changes are missing. A later revision of the restored version has its latest locations.
    /// The backup has every change since `started_at`, which precedes the restored time.
    pub fn set_current_record(&mut self, current: Option<Record>, started_at: Timestamp) {
        self.is_current_older = current
            .as_ref()
            .is_some_and(|record| record.version <= self.max_version || record.modified_at < started_at);
        if let Some((current, restored)) = current.as_ref().zip(find_current_record(&self.restored))
            && is_later_revision(current, restored)
        {
            self.relocated_locations = Some(current.content.locations.clone());
        }
        (self.changed_at, self.deletion) = (current.as_ref().map(|record| record.modified_at), None);
        self.current = current;
    }

    /// Returns the key's record after the last known change.
    pub fn get_current_record(&self) -> Option<&Record> {
        self.current.as_ref()
    }

    /// Returns the version that was current at the restored time.
    pub fn find_restored_version(&self) -> Option<u64> {
        find_current_record(&self.restored).map(|record| record.version)
    }

    /// Takes a lookup after a failed condition. Returns false unless `record` is the known one after relocations.
    pub fn adopt_relocation(&mut self, record: Record) -> bool {
        let Some(previous) = self.current.take_if(|previous| {
            let (old, new) = (&previous.content, &record.content);
            previous.version == record.version
                && old.metadata == new.metadata
                && old.locations != new.locations
        }) else {
            return false;
        };
        self.follow_relocation(&previous, &record);
        self.current = Some(record);
        true
    }

    /// Takes a lookup of the restored version, after the shard has refused the put because a relocation has released its
    /// locations. That proves that the cluster has not lost those locations. Returns false if `record` is outdated.
    pub fn adopt_stored_version(&mut self, record: Record) -> bool {
        let is_known =
            find_current_record(&self.restored).is_some_and(|restored| restored.revision <= record.revision);
        if is_known {
            self.relocated_locations = Some(record.content.locations);
        }
        is_known
    }

    /// Whether only a bucket with versioning can hold the restored versions.
    pub fn needs_versioning(&self) -> bool {
        self.restored.len() > 1 || self.restored.values().any(|version| version.is_delete_marker)
    }

    pub fn plan_undo(&self, options: &UndoOptions) -> Undo {
        let mut content = find_current_record(&self.restored).map(|record| record.content.clone());
        if let Some((content, locations)) = content.as_mut().zip(self.relocated_locations.as_ref()) {
            content.locations.clone_from(locations);
        }
        let (is_selected, is_concurrent) =
            (options.is_selected(self.changed_at), options.is_concurrent(self.changed_at));
        let may_be_expired = self.deletion.is_some_and(|Deletion { record_age_ms, previous_changed_at }| {
            options.expiry_age_ms.is_some_and(|age_ms| record_age_ms >= age_ms)
                && previous_changed_at.is_some()
                && options.is_selected(previous_changed_at)
                && !options.is_concurrent(previous_changed_at)
        });
        let condition = self.current.as_ref().map_or(Condition::IfAbsent, |record| Condition::IfRevision {
            revision: record.revision,
            version: Some(record.version),
        });
        let is_deleted = options.deletes_newer || (options.deletes_revived && self.is_current_older);
        match content {
            _ if content.as_ref() == self.current.as_ref().map(|record| &record.content) => Undo::Unchanged,
            _ if may_be_expired && (!is_selected || is_concurrent) => Undo::PossiblyExpired,
            _ if !is_selected => Undo::Unselected,
            None if !is_deleted && self.is_current_older => Undo::Revived,
            None if !is_deleted => Undo::Newer,
            _ if is_concurrent => Undo::Conflict,
            Some(content) => Undo::Put(condition, content),
            None => Undo::Delete(condition),
        }
    }
}

/// Also moves a removed version whose locations a later put has kept, because the relocation releases its bytes too.
fn move_restored_versions(
    restored: &mut Versions,
    present: &Versions,
    previous: &Record,
    relocated: &Record,
) {
    let (before, after) = (&previous.content.locations, &relocated.content.locations);
    let mut all_released = None;
    for version in restored.values_mut() {
        let record = &mut version.record;
        let locations = if record.version == relocated.version {
            record.revision = relocated.revision;
            after.clone()
        } else if !present.contains_key(&record.version)
            && let Some(locations) = map_locations(&record.content.locations, before, after)
        {
            locations
        } else {
            continue;
        };
        let released = RelocatedBytes::from_relocation(&record.content.locations, &locations);
        record.content.locations = locations;
        version.add_relocated_bytes(released.clone());
        all_released = RelocatedBytes::merge_bytes(all_released, released);
    }
    restored
        .values_mut()
        .next_back()
        .into_iter()
        .for_each(|newest| newest.add_relocated_bytes(all_released.take()));
}
