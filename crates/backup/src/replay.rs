//! The state of one key at a time, from a scan and the key's changes.
//!
//! The scan is no snapshot, but the changes start before it, and the restored time is after it. A version that no change up
//! to that time touches therefore existed throughout the scan, and for any other the last such change decides.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    ChangeType, Condition, Error, Location, ObjectContent, PackedRecord, Record, RecordStamp, Timestamp,
};

use crate::{StoredChange, describe_damage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub record: Record,
    pub is_delete_marker: bool,
}

#[derive(Debug, Default)]
pub struct KeyHistory {
    /// By version: those of the restored time, with their last known locations.
    pub restored: BTreeMap<u64, Version>,
    /// The key's record after the last change.
    current: Option<Record>,
    /// Replaces the locations of the restored current record in a put, because a relocation has released those.
    relocated_locations: Option<Vec<Location>>,
    /// Of the last change after the restored time, other than a relocation.
    changed_at: Option<Timestamp>,
    /// The highest version that the key is known to have had up to the restored time.
    max_version: u64,
    /// Whether a lookup has found a record from before the restored time.
    is_current_older: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct UndoOptions {
    pub changed_after: Option<Timestamp>,
    pub changed_before: Option<Timestamp>,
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
    Put(Condition, ObjectContent),
    Delete(Condition),
}

pub fn decode_version(bytes: &[u8]) -> Result<Version, Error> {
    let describe_error = |error| describe_damage("a record", error);
    let packed = PackedRecord::parse_bytes(bytes).map_err(describe_error)?;
    let RecordStamp { version, revision, modified_at } = packed.stamp;
    let record =
        Record { version, revision, modified_at, content: packed.decode_content().map_err(describe_error)? };
    Ok(Version { record, is_delete_marker: packed.is_delete_marker() })
}

fn insert_version(versions: &mut BTreeMap<u64, Version>, bytes: &[u8]) -> Result<(), Error> {
    let version = decode_version(bytes)?;
    versions.insert(version.record.version, version);
    Ok(())
}

fn apply_change(versions: &mut BTreeMap<u64, Version>, change: &StoredChange) -> Result<(), Error> {
    change.removed_version.and_then(|version| versions.remove(&version));
    if !change.record.is_empty() {
        insert_version(versions, &change.record)?;
    }
    Ok(())
}

fn find_current_record(versions: &BTreeMap<u64, Version>) -> Option<&Record> {
    versions.values().next_back().filter(|version| !version.is_delete_marker).map(|version| &version.record)
}

impl KeyHistory {
    /// `scanned` has packed records. `earlier` has the changes up to the restored time, and `later` the others.
    pub fn replay_changes(
        scanned: &[impl AsRef<[u8]>],
        earlier: &[StoredChange],
        later: &[StoredChange],
    ) -> Result<KeyHistory, Error> {
        let mut restored = BTreeMap::new();
        scanned.iter().try_for_each(|record| insert_version(&mut restored, record.as_ref()))?;
        earlier.iter().try_for_each(|change| apply_change(&mut restored, change))?;
        let removed_versions = earlier.iter().filter_map(|change| change.removed_version);
        let max_version = removed_versions.chain(restored.keys().next_back().copied()).max().unwrap_or(0);
        if later.is_empty() {
            return Ok(KeyHistory {
                current: find_current_record(&restored).cloned(),
                restored,
                max_version,
                ..KeyHistory::default()
            });
        }
        let (mut present, mut changed_at) = (restored.clone(), None);
        let mut relocated_locations = None;
        for change in later {
            if change.change_type == ChangeType::Relocate {
                let relocated = decode_version(&change.record)?.record;
                follow_relocation(&mut restored, &present, &relocated);
                if let Some((record, previous)) =
                    find_current_record(&restored).zip(present.get(&relocated.version))
                {
                    // A later version can share the locations of the restored one.
                    let locations = relocated_locations.as_ref().unwrap_or(&record.content.locations);
                    if record.version == relocated.version
                        || (!locations.is_empty() && *locations == previous.record.content.locations)
                    {
                        relocated_locations = Some(relocated.content.locations);
                    }
                }
            } else {
                changed_at = Some(change.committed_at);
            }
            apply_change(&mut present, change)?;
        }
        Ok(KeyHistory {
            restored,
            current: find_current_record(&present).cloned(),
            relocated_locations,
            changed_at,
            max_version,
            is_current_older: false,
        })
    }

    /// Takes the result of a lookup, if changes are missing. A later revision of the restored version has its latest locations.
    /// The backup has every change since `started_at`, which precedes the restored time.
    pub fn set_current_record(&mut self, current: Option<Record>, started_at: Timestamp) {
        self.is_current_older = current
            .as_ref()
            .is_some_and(|record| record.version <= self.max_version || record.modified_at < started_at);
        if let Some((current, restored)) = current.as_ref().zip(find_current_record(&self.restored))
            && current.version == restored.version
            && current.revision > restored.revision
        {
            self.relocated_locations = Some(current.content.locations.clone());
        }
        self.current = current;
    }

    /// Whether only a bucket with versioning can hold the restored versions.
    pub fn needs_versioning(&self) -> bool {
        self.restored.len() > 1 || self.restored.values().any(|version| version.is_delete_marker)
    }

    pub fn plan_undo(self, options: &UndoOptions) -> Undo {
        let mut content = find_current_record(&self.restored).map(|record| record.content.clone());
        if let Some((content, locations)) = content.as_mut().zip(self.relocated_locations) {
            content.locations = locations;
        }
        let is_selected = options.changed_after.is_none_or(|time| self.changed_at > Some(time))
            && options.changed_before.is_none_or(|time| self.changed_at < Some(time));
        let condition = self.current.as_ref().map_or(Condition::IfAbsent, |record| Condition::IfRevision {
            revision: record.revision,
            version: Some(record.version),
        });
        match content {
            _ if content.as_ref() == self.current.as_ref().map(|record| &record.content) => Undo::Unchanged,
            _ if !is_selected => Undo::Unselected,
            Some(content) => Undo::Put(condition, content),
            None if options.deletes_newer || (options.deletes_revived && self.is_current_older) => {
                Undo::Delete(condition)
            }
            None if self.is_current_older => Undo::Revived,
            None => Undo::Newer,
        }
    }
}

/// Also moves a removed version whose locations a later put has kept, because the relocation releases its bytes too.
fn follow_relocation(
    restored: &mut BTreeMap<u64, Version>,
    present: &BTreeMap<u64, Version>,
    relocated: &Record,
) {
    let Some(previous) = present.get(&relocated.version).map(|version| &version.record.content.locations)
    else {
        return;
    };
    for Version { record, .. } in
        restored.values_mut().filter(|version| version.record.content.locations == *previous)
    {
        if record.version == relocated.version {
            record.revision = relocated.revision;
        } else if previous.is_empty() || present.contains_key(&record.version) {
            continue;
        }
        record.content.locations.clone_from(&relocated.content.locations);
    }
}
