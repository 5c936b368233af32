//! The reference model of one key. It takes each assigned version from the write's result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    Condition, ErrorCode, ImportedVersion, ListParts, Location, MonotonicTime, Mutation, ObjectContent,
    ObjectVersion, Part, PartPage, Record, Relocation, Timestamp, UploadCompletion,
};

use super::observation::{Observation, Step, WriteResult};
use super::{BucketContents, BucketHistory};

/// The nodes' monotonic clocks may run faster than the history's clock.
const MIN_AGE_FRACTION: f64 = 0.9;

#[derive(Clone, Debug, Default, Serialize)]
struct Version {
    revision: u64,
    /// `None` for a delete marker.
    content: Option<ObjectContent>,
    imported_time: Option<Timestamp>,
    /// The revision that an import requested, and the one that it committed.
    imported_revisions: Option<(u64, u64)>,
    completion: Option<(Condition, UploadCompletion)>,
    /// What relocations released while this version or its predecessors were current, or from this version. The value
    /// is false if the cluster version may have been too low to record the location.
    relocated: BTreeMap<Location, bool>,
}

#[derive(Clone, Debug, Serialize)]
struct Upload {
    metadata: BTreeMap<String, String>,
    parts: BTreeMap<u32, Part>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct KeyState {
    is_versioned: bool,
    has_unversioned_write: bool,
    start_time: Timestamp,
    upgraded_at: MonotonicTime,
    /// The highest version, revision or upload ID so far.
    max_number: u64,
    versions: BTreeMap<u64, Version>,
    uploads: BTreeMap<u64, Upload>,
    /// The invocation of the write that dropped the last reference to each location.
    released_at: BTreeMap<Location, MonotonicTime>,
}

impl KeyState {
    pub fn new(&BucketHistory { is_versioned, start_time, upgraded_at, .. }: &BucketHistory) -> KeyState {
        KeyState { is_versioned, start_time, upgraded_at, ..KeyState::default() }
    }

    /// Whether `step` can happen in this state without changing it.
    pub fn is_satisfied(&self, step: &Step<'_>) -> bool {
        match step.observation {
            Observation::Write { condition, ref mutation, result, .. } => {
                self.is_unchanged(condition, mutation, result)
            }
            Observation::Get { version, record } => match (self.find_record(version), record) {
                (Some((version, stored)), Some(record)) => {
                    version == record.version && stored.matches_record(record, true)
                }
                (stored, record) => stored.is_none() && record.is_none(),
            },
            Observation::Parts { request, page } => self.list_parts(request).as_ref() == page,
            Observation::Version(listed) => self.has_version(listed),
            Observation::Upload(listed) => {
                self.uploads.get(&listed.upload_id).is_some_and(|upload| upload.metadata == listed.metadata)
            }
            Observation::Garbage { entry, min_age_ms } => {
                let min_age = Duration::from_millis(min_age_ms).mul_f64(MIN_AGE_FRACTION);
                let is_old = |time: &MonotonicTime| step.completed_at - *time >= min_age;
                entry.locations.iter().all(|location| self.released_at.get(location).is_some_and(is_old))
            }
            Observation::BucketDeleted => self.versions.is_empty() && self.uploads.is_empty(),
            Observation::VersioningEnabled => false,
            Observation::Contents { key, contents } => self.has_contents(key, contents),
        }
    }

    /// Returns the state after `step`, if that is an update of the bucket or a committed write that can happen in this state.
    pub fn apply_write(&self, step: &Step<'_>) -> Option<KeyState> {
        if let Observation::VersioningEnabled = step.observation {
            return Some(KeyState { is_versioned: true, ..self.clone() });
        }
        let Observation::Write {
            condition,
            ref mutation,
            result: WriteResult::Committed { version, revision },
            is_marker_deleted,
        } = step.observation
        else {
            return None;
        };
        let deletes_marker = matches!(mutation, Mutation::DeleteVersion { version }
            if self.versions.get(version).is_some_and(|stored| stored.content.is_none()));
        // Cluster version 6 reports no marker.
        if is_marker_deleted == Some(!deletes_marker)
            && (!deletes_marker || step.invoked_at >= self.upgraded_at)
        {
            return None;
        }
        if self.is_repeated_completion(condition, mutation)
            || self.find_failure(condition, mutation).is_some()
            || self.find_relocated_location(mutation) == Some(true)
        {
            return None;
        }
        let mut next = self.clone();
        next.has_unversioned_write |= !self.is_versioned;
        next.change_key(condition, mutation, version, revision)?;
        next.record_relocations(self, step.invoked_at >= self.upgraded_at);
        let referenced = next.collect_locations();
        next.released_at
            .extend(self.collect_locations().into_iter().map(|location| (location, step.invoked_at)));
        next.released_at.retain(|location, _| !referenced.contains(location));
        Some(next)
    }

    /// Updates `Version::relocated` for the write that led from `previous` to this state.
    fn record_relocations(&mut self, previous: &KeyState, is_upgraded: bool) {
        let current = self.find_record(None).map(|(version, _)| version);
        let mut released = Vec::new();
        let newest = self.versions.keys().next_back().copied();
        for (version, stored) in &mut self.versions {
            if let Some(old) = previous.versions.get(version) {
                let dropped = old.get_locations().iter().filter(|old| !stored.get_locations().contains(old));
                let dropped: Vec<_> = dropped.collect();
                stored.relocated.clone_from(&old.relocated);
                released.extend(dropped.iter().copied());
                for &location in if newest == Some(*version) { &released } else { &dropped } {
                    *stored.relocated.entry(location.clone()).or_default() |= is_upgraded;
                }
            }
            if let Some((_, old)) = previous.find_record(None).filter(|_| current == Some(*version)) {
                for (location, is_recorded) in &old.relocated {
                    *stored.relocated.entry(location.clone()).or_default() |= is_recorded;
                }
            }
        }
        for (version, deleted) in &previous.versions {
            if !self.versions.contains_key(version)
                && let Some((_, preceding)) = self.versions.range_mut(..version).next_back()
            {
                for (location, is_recorded) in &deleted.relocated {
                    *preceding.relocated.entry(location.clone()).or_default() |= is_recorded;
                }
            }
        }
    }

    /// Returns the highest value in `Version::relocated` of the locations that a put or a completion names.
    fn find_relocated_location(&self, mutation: &Mutation) -> Option<bool> {
        let locations = match mutation {
            Mutation::Put(content) => content.locations.clone(),
            Mutation::CompleteUpload(completion) => {
                self.uploads.get(&completion.upload_id)?.build_content(completion)?.locations
            }
            _ => return None,
        };
        let (_, current) = self.find_record(None)?;
        locations
            .iter()
            .filter_map(|location| {
                current
                    .relocated
                    .get(location)
                    .copied()
                    .filter(|_| !current.get_locations().contains(location))
            })
            .max()
    }

    /// Whether `step` is a write that needs a new number, and the key is past that number.
    pub fn precludes_write(&self, step: &Step<'_>) -> bool {
        let Observation::Write { ref mutation, result: WriteResult::Committed { version, revision }, .. } =
            step.observation
        else {
            return false;
        };
        match mutation {
            Mutation::Import(_) | Mutation::PutPart { .. } | Mutation::AbortUpload { .. } => false,
            Mutation::CompleteUpload(_) if self.versions.contains_key(&version) => false,
            _ => version.max(revision) <= self.max_number,
        }
    }

    fn change_key(
        &mut self,
        condition: Condition,
        mutation: &Mutation,
        version: u64,
        revision: u64,
    ) -> Option<()> {
        match mutation {
            Mutation::Import(import) => return self.import_version(import, revision),
            Mutation::PutPart { upload_id, .. } | Mutation::AbortUpload { upload_id } => {
                (version == *upload_id).then_some(())?
            }
            _ => {
                let number = version.max(revision);
                (number > std::mem::replace(&mut self.max_number, number)).then_some(())?;
            }
        }
        let build_version = |content| Version { revision, content, ..Version::default() };
        match mutation {
            Mutation::Put(content) => self.insert_version(version, build_version(Some(content.clone()))),
            Mutation::Restore { content, .. } => {
                self.insert_version(version, build_version(Some((**content).clone())))
            }
            Mutation::Delete => self.insert_version(version, build_version(None)),
            Mutation::DeleteVersion { version } => drop(self.versions.remove(version)),
            Mutation::Relocate(relocation) => {
                (self.find_record(relocation.version)?.0 == version).then_some(())?;
                let stored = self.versions.get_mut(&version)?;
                stored.revision = revision;
                stored.content.as_mut()?.locations.clone_from(&relocation.locations);
            }
            Mutation::UpdateMetadata(Tagged(update)) => {
                (self.find_record(None)?.0 == version).then_some(())?;
                let stored = self.versions.get_mut(&version)?;
                stored.revision = revision;
                let metadata = &mut stored.content.as_mut()?.metadata;
                metadata.retain(|name, _| !update.remove.contains(name));
                metadata.extend(update.set.clone());
            }
            Mutation::CreateUpload { metadata } => {
                self.uploads.insert(version, Upload { metadata: metadata.clone(), parts: BTreeMap::new() });
            }
            Mutation::PutPart { upload_id, part } => {
                drop(self.uploads.get_mut(upload_id)?.parts.insert(part.part_number, Part::clone(part)))
            }
            Mutation::CompleteUpload(completion) => {
                let content = self.uploads.remove(&completion.upload_id)?.build_content(completion)?;
                let completion = Some((condition, UploadCompletion::clone(completion)));
                self.insert_version(version, Version { completion, ..build_version(Some(content)) });
            }
            Mutation::AbortUpload { upload_id } => drop(self.uploads.remove(upload_id)),
            Mutation::Import(_) => unreachable!("an import returns above"),
        }
        Some(())
    }

    fn insert_version(&mut self, version: u64, stored: Version) {
        if !self.is_versioned {
            self.versions.clear();
        }
        if self.is_versioned || stored.content.is_some() {
            self.versions.insert(version, stored);
        }
    }

    fn import_version(&mut self, import: &ImportedVersion, reported_revision: u64) -> Option<()> {
        let Record { version, revision: source_revision, modified_at, content } = import.record.clone();
        let latest = self.versions.last_key_value();
        let is_permitted = match latest {
            None => true,
            Some((&latest, stored)) if latest < version => {
                stored.imported_time.is_some() || modified_at >= self.start_time
            }
            Some(_) => !self.may_skip_import(import),
        };
        let replaced =
            self.versions.get_key_value(&version).or(latest.filter(|(latest, _)| **latest < version));
        let revision = replaced
            .filter(|&(&version, stored)| {
                !self.is_versioned
                    || stored.revision != stored.imported_revisions.map_or(version, |(source, _)| source)
            })
            .map_or(source_revision, |(_, stored)| source_revision.max(stored.revision + 1));
        self.max_number = self.max_number.max(revision);
        let stored = Version {
            revision,
            content: (!import.is_delete_marker).then_some(content),
            imported_time: Some(modified_at),
            imported_revisions: Some((source_revision, revision)),
            ..Version::default()
        };
        (is_permitted && [0, revision].contains(&reported_revision))
            .then(|| self.insert_version(version, stored))
    }

    /// Whether the same record, a newer write or an earlier delete can explain a skipped import.
    fn may_skip_import(&self, import: &ImportedVersion) -> bool {
        let version = import.record.version;
        match self.versions.last_key_value() {
            None => !import.restore_deleted && self.has_unversioned_write,
            Some((&latest, stored)) if latest < version => stored.imported_time.is_none(),
            Some(_) => {
                self.versions.get(&version).map_or(!self.is_versioned, |stored| !stored.is_revised_by(import))
            }
        }
    }

    fn is_unchanged(&self, condition: Condition, mutation: &Mutation, result: WriteResult) -> bool {
        match (result, mutation) {
            (WriteResult::Committed { version, .. }, _) => {
                self.is_repeated_completion(condition, mutation)
                    && self.find_record(None).is_some_and(|(current, _)| current == version)
            }
            (WriteResult::Failed(code), _) => {
                let refusal = self.find_relocated_location(mutation).map(|_| ErrorCode::PreconditionFailed);
                !self.is_repeated_completion(condition, mutation)
                    && self.find_failure(condition, mutation).or(refusal) == Some(code)
            }
            (WriteResult::NotImported, Mutation::Import(import)) => self.may_skip_import(import),
            (WriteResult::NotImported | WriteResult::NotCommitted, _) => false,
        }
    }

    fn is_repeated_completion(&self, condition: Condition, mutation: &Mutation) -> bool {
        let stored = self.find_record(None).and_then(|(_, stored)| stored.completion.as_ref());
        matches!((stored, mutation), (Some(stored), Mutation::CompleteUpload(completion)) if stored.0 == condition && stored.1 == **completion)
    }

    fn is_condition_met(&self, condition: Condition, mutation: &Mutation) -> bool {
        let current = self.find_record(None).map(|(version, _)| version);
        match condition {
            Condition::None => true,
            Condition::IfAbsent => current.is_none(),
            Condition::IfVersion(version) => current == Some(version),
            Condition::IfRevision { revision, version } => {
                let named =
                    if let Mutation::DeleteVersion { version } = *mutation { Some(version) } else { None };
                self.find_record(named).is_some_and(|(_, stored)| stored.revision == revision)
                    && version.is_none_or(|version| current == Some(version))
            }
            Condition::IfLatestVersion(version) => self.versions.keys().next_back() == Some(&version),
            Condition::IfUnchanged { .. } | Condition::IfNotDeleted => {
                unreachable!("no checked workload restores a backup")
            }
        }
    }

    fn find_failure(&self, condition: Condition, mutation: &Mutation) -> Option<ErrorCode> {
        match (condition, mutation) {
            (_, Mutation::CompleteUpload(completion))
                if !self.uploads.contains_key(&completion.upload_id) =>
            {
                Some(ErrorCode::NoSuchUpload)
            }
            _ if !self.is_condition_met(condition, mutation) => Some(ErrorCode::PreconditionFailed),
            (_, Mutation::UpdateMetadata(_)) => {
                self.find_record(None).is_none().then_some(ErrorCode::NoSuchKey)
            }
            (_, Mutation::Relocate(Relocation { version, if_revision, .. })) => {
                let revision = self.find_record(*version).map(|(_, stored)| stored.revision);
                (revision != Some(*if_revision)).then_some(ErrorCode::PreconditionFailed)
            }
            (_, Mutation::PutPart { upload_id, .. } | Mutation::AbortUpload { upload_id }) => {
                (!self.uploads.contains_key(upload_id)).then_some(ErrorCode::NoSuchUpload)
            }
            (_, Mutation::CompleteUpload(completion)) => self.uploads[&completion.upload_id]
                .build_content(completion)
                .is_none()
                .then_some(ErrorCode::InvalidPart),
            _ => None,
        }
    }

    /// Returns the given version or the latest one, unless it is a delete marker.
    fn find_record(&self, version: Option<u64>) -> Option<(u64, &Version)> {
        let entry =
            version.map_or(self.versions.last_key_value(), |version| self.versions.get_key_value(&version));
        entry.filter(|(_, stored)| stored.content.is_some()).map(|(&version, stored)| (version, stored))
    }

    fn has_version(&self, listed: &ObjectVersion) -> bool {
        self.versions.get(&listed.record.version).is_some_and(|stored| {
            listed.is_latest == (self.versions.keys().next_back() == Some(&listed.record.version))
                && listed.is_delete_marker == stored.content.is_none()
                && stored.matches_record(&listed.record, listed.has_content)
        })
    }

    fn list_parts(&self, request: &ListParts) -> Option<PartPage> {
        let mut parts = self
            .uploads
            .get(&request.upload_id)?
            .parts
            .values()
            .filter(|part| part.part_number > request.start_after_part_number)
            .cloned();
        let page = parts.by_ref().take(request.max_parts.unwrap_or(MAX_PAGE_ENTRIES) as usize).collect();
        Some(PartPage { parts: page, is_truncated: parts.next().is_some() })
    }

    fn has_contents(&self, key: &str, contents: &BucketContents) -> bool {
        let mut versions = contents.versions.iter().filter(|version| version.key == key);
        let uploads = contents.uploads.iter().filter(|(upload, _)| upload.key == key);
        let stored_uploads =
            self.uploads.iter().map(|(&id, upload)| (id, upload.parts.values().cloned().collect::<Vec<_>>()));
        versions.clone().map(|version| &version.record.version).eq(self.versions.keys().rev())
            && versions.all(|version| self.has_version(version))
            && uploads.map(|(upload, parts)| (upload.upload_id, parts.clone())).eq(stored_uploads)
    }

    fn collect_locations(&self) -> BTreeSet<Location> {
        let contents = self.versions.values().filter_map(|version| version.content.as_ref());
        let parts = self.uploads.values().flat_map(|upload| upload.parts.values());
        contents
            .flat_map(|content| &content.locations)
            .chain(parts.flat_map(|part| &part.locations))
            .cloned()
            .collect()
    }
}

impl Version {
    fn get_locations(&self) -> &[Location] {
        self.content.as_ref().map_or(&[], |content| &content.locations)
    }

    fn is_revised_by(&self, ImportedVersion { record, is_delete_marker, .. }: &ImportedVersion) -> bool {
        let ObjectContent { locations, metadata, .. } = record.content.clone();
        let revised = self.content.clone().map(|content| ObjectContent { locations, metadata, ..content });
        self.imported_revisions
            .is_some_and(|(source, committed)| source < record.revision && committed == self.revision)
            && self.imported_time == Some(record.modified_at)
            && !is_delete_marker
            && revised.as_ref() == Some(&record.content)
    }

    fn matches_record(&self, record: &Record, has_content: bool) -> bool {
        let mut content = self.content.clone().unwrap_or_default();
        if !has_content {
            content =
                ObjectContent { size: content.size, checksum: content.checksum, ..ObjectContent::default() };
        }
        record.revision == self.revision
            && record.content == content
            && self.imported_time.is_none_or(|time| time == record.modified_at)
    }
}

impl Upload {
    fn build_content(&self, completion: &UploadCompletion) -> Option<ObjectContent> {
        let mut content = ObjectContent {
            checksum: completion.checksum.clone(),
            metadata: self.metadata.clone(),
            ..ObjectContent::default()
        };
        for reference in &completion.parts {
            let part =
                self.parts.get(&reference.part_number).filter(|part| part.checksum == reference.checksum)?;
            content.size += part.size;
            content.locations.extend_from_slice(&part.locations);
        }
        Some(content)
    }
}
