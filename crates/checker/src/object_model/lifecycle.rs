//! Checks the history of a bucket with lifecycle rules against its change feed.
//!
//! A change that no request has caused is an expiry. It must be due, by the versions that the earlier changes leave.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    Change, ChangeType, ErrorCode, LifecycleRule, Mutation, ObjectVersion, Operation, Output, Timestamp,
};

use super::change_feed::is_caused_by;
use super::observation::{Observation, Step, WriteResult, collect_steps};
use super::{BucketHistory, ChangesByKey, RecordedCall, check_replay, garbage};

pub struct LifecycleExpectation<'a> {
    /// The bucket has had them since its creation, until it was listed.
    pub rules: &'a [LifecycleRule],
    /// The true Unix time at which the history's monotonic time is 0.
    pub origin_ms: u64,
    /// The most by which two correct clocks differ.
    pub max_clock_error_ms: u64,
    /// Whether a clock has exceeded that error. A version can then be dated later than its request.
    pub has_wrong_clock: bool,
    /// Whatever was due at this time must be missing from the final contents.
    pub expired_until: Timestamp,
}

/// The time of each version of a key, and whether it is a delete marker.
type Versions = BTreeMap<u64, (Timestamp, bool)>;

impl LifecycleExpectation<'_> {
    fn find_due_ms(
        &self,
        key: &str,
        start_ms: u64,
        get_age_s: impl Fn(&LifecycleRule) -> Option<u64>,
    ) -> Option<u64> {
        let rules = self.rules.iter().filter(|rule| !rule.is_paused && key.starts_with(&rule.prefix));
        rules.filter_map(get_age_s).min().map(|age_s| start_ms + age_s * 1000)
    }

    fn is_version_due(&self, key: &str, versions: &Versions, version: u64, time: Timestamp) -> bool {
        let (modified_at, is_marker) = versions[&version];
        let due_ms = match versions.range(version + 1..).next() {
            Some((_, (successor_time, _))) => {
                self.find_due_ms(key, modified_at.max(*successor_time).0, |rule| rule.noncurrent_after_s)
            }
            None if !is_marker => self.find_due_ms(key, modified_at.0, |rule| rule.expire_after_s),
            None if versions.len() > 1 => None,
            None => self.find_due_ms(key, modified_at.0, |rule| {
                rule.expire_after_s.into_iter().chain(rule.noncurrent_after_s).min()
            }),
        };
        due_ms.is_some_and(|due_ms| due_ms <= time.0)
    }

    /// Returns the number of expiries among the `changes` of `key`.
    fn check_changes(&self, key: &str, changes: &[&Change], steps: &[Step<'_>]) -> Result<u64, String> {
        let (mut versions, mut previous_versions, mut expiry_count) = (Versions::new(), Vec::new(), 0);
        // The marker of the latest expiry, and the version that it has expired.
        let mut expiry_marker = None;
        for (index, change) in changes.iter().enumerate() {
            let latest_version = versions.keys().next_back().copied();
            // An import can reuse the version of an earlier write.
            let request = steps
                .iter()
                .filter(|step| is_caused_by(change, step))
                .max_by_key(|step| self.is_dated_correctly(change, step));
            let is_due = |version| match change.change_type {
                // An import can give a version a successor with a later time, just after a scan has found it due.
                ChangeType::DeleteVersion if Some(version) != latest_version => {
                    (previous_versions.iter().chain([&versions]).rev())
                        .take_while(|versions: &&Versions| versions.contains_key(&version))
                        .any(|versions| {
                            versions.keys().next_back() != Some(&version)
                                && self.is_version_due(key, versions, version, change.committed_at)
                        })
                }
                _ => {
                    versions[&version].1 == (change.change_type == ChangeType::DeleteVersion)
                        && self.is_version_due(key, &versions, version, change.committed_at)
                }
            };
            // The import of a newer version removes that marker in its own log entry.
            let is_replaced_by_import = expiry_marker.is_some_and(|(marker, expired)| {
                (change.version, latest_version) == (marker, Some(marker))
                    && changes.get(index + 1).is_some_and(|next| {
                        next.version > expired
                            && !(next.is_delete_marker && next.version == marker)
                            && steps.iter().any(|step| {
                                is_caused_by(next, step)
                                    && matches!(
                                        step.observation,
                                        Observation::Write { mutation: Mutation::Import(_), .. }
                                    )
                            })
                    })
            });
            let is_valid = match (request, change.change_type) {
                (Some(step), _) => self.is_dated_correctly(change, step),
                (None, ChangeType::Delete) => latest_version.is_some_and(is_due),
                (None, ChangeType::DeleteVersion) => is_replaced_by_import || is_due(change.version),
                (None, _) => false,
            };
            if !is_valid {
                return Err(format!(
                    "{change:?} is early, is misdated or has no cause, after the versions {versions:?}"
                ));
            }
            if request.is_none() && change.change_type == ChangeType::Delete {
                expiry_marker = latest_version.map(|expired| (change.version, expired));
            }
            expiry_count += u64::from(request.is_none());
            previous_versions.push(versions.clone());
            change.replaced_version.inspect(|version| _ = versions.remove(version));
            match change.change_type {
                ChangeType::DeleteVersion => versions.remove(&change.version),
                ChangeType::Delete if !change.is_delete_marker => None,
                _ => versions.insert(change.version, (change.modified_at, change.is_delete_marker)),
            };
        }
        Ok(expiry_count)
    }

    /// Whether a version that `step` has created is dated within the time of its request.
    fn is_dated_correctly(&self, change: &Change, step: &Step<'_>) -> bool {
        let [invoked_ms, completed_ms] =
            [step.invoked_at, step.completed_at].map(|time| self.origin_ms + time.0 / 1_000_000);
        let max_ms = if self.has_wrong_clock { u64::MAX } else { completed_ms + self.max_clock_error_ms };
        !matches!(step.observation, Observation::Write { mutation: Mutation::Put(_) | Mutation::Delete, .. })
            || (invoked_ms - self.max_clock_error_ms..=max_ms).contains(&change.modified_at.0)
    }

    /// Requires that an upload is missing only after a request to end it, or once it is due.
    fn check_uploads(&self, calls: &[RecordedCall]) -> Result<(), String> {
        let mut creations = BTreeMap::new();
        for call in calls {
            if let (Operation::Write { target, mutation }, Ok(Output::UploadWritten(written))) =
                (&call.operation, &call.result)
                && matches!(**mutation, Mutation::CreateUpload { .. })
            {
                // A retry returns the upload of an earlier attempt.
                let attempts = calls.iter().filter(|attempt| attempt.operation == call.operation);
                let invoked_at = attempts.map(|attempt| attempt.invoked_at).min().unwrap_or(call.invoked_at);
                creations.entry((&target.key, written.upload_id)).or_insert((invoked_at, call.completed_at));
            }
        }
        let mut lookups = Vec::new();
        for call in calls {
            match &call.operation {
                Operation::ListParts(request) => lookups.push((&request.key, request.upload_id, call)),
                Operation::Write { target, mutation } => match &**mutation {
                    Mutation::PutPart { upload_id, .. } => lookups.push((&target.key, *upload_id, call)),
                    Mutation::AbortUpload { upload_id } => _ = creations.remove(&(&target.key, *upload_id)),
                    Mutation::CompleteUpload(end) => _ = creations.remove(&(&target.key, end.upload_id)),
                    _ => {}
                },
                _ => {}
            }
        }
        for (key, upload_id, call) in lookups {
            if call.result.as_ref().is_err_and(|error| error.code == ErrorCode::NoSuchUpload)
                && let Some((invoked_at, completed_at)) = creations.get(&(key, upload_id))
                && *completed_at < call.invoked_at
                && self
                    .find_due_ms(key, invoked_at.0 / 1_000_000, |rule| rule.abort_uploads_after_s)
                    .is_none_or(|due_ms| call.completed_at.0 / 1_000_000 + self.max_clock_error_ms < due_ms)
            {
                return Err(format!("upload {upload_id} of {key:?} was aborted early: {call:?}"));
            }
        }
        Ok(())
    }

    fn check_remaining_versions(&self, key: &str, remaining: &[&ObjectVersion]) -> Result<(), String> {
        let versions = Versions::from_iter(
            remaining
                .iter()
                .map(|entry| (entry.record.version, (entry.record.modified_at, entry.is_delete_marker))),
        );
        match versions
            .keys()
            .find(|&&version| self.is_version_due(key, &versions, version, self.expired_until))
        {
            Some(version) => {
                Err(format!("version {version} of {versions:?} was due at {}", self.expired_until))
            }
            None => Ok(()),
        }
    }
}

/// Requires that nothing has expired early, that whatever is due has expired, and that each expiry has its change and its
/// garbage. `changes` must have the whole feed of `bucket`. Returns the number of expiries that it has checked.
pub fn check_lifecycle(
    bucket: &str,
    history: &BucketHistory,
    changes: &ChangesByKey<'_>,
    expectation: &LifecycleExpectation<'_>,
) -> Result<u64, String> {
    expectation.check_uploads(&history.calls)?;
    for (upload, _) in &history.final_contents.uploads {
        let due_ms =
            expectation.find_due_ms(&upload.key, upload.created_at.0, |rule| rule.abort_uploads_after_s);
        if due_ms.is_some_and(|due_ms| due_ms <= expectation.expired_until.0) {
            return Err(format!("{upload:?} was due at {}", expectation.expired_until));
        }
    }
    let mut expiry_count = 0;
    for (key, key_history) in collect_steps(history)? {
        let groups = changes.iter().filter(|(id, _)| (id.0, id.1) == (bucket, key));
        let changes = Vec::from_iter(groups.flat_map(|(_, changes)| changes).copied());
        let remaining =
            Vec::from_iter(history.final_contents.versions.iter().filter(|entry| entry.key == key));
        let steps = &key_history.steps;
        expiry_count += garbage::check_locations(history, key, steps)
            .and_then(|()| check_replay(&changes, remaining.iter().copied()))
            .and_then(|()| check_puts(&changes, steps))
            .and_then(|()| expectation.check_remaining_versions(key, &remaining))
            .and_then(|()| match key_history.has_unresolved_write {
                true => Ok(0),
                false => expectation.check_changes(key, &changes, steps),
            })
            .map_err(|violation| format!("key {key:?}: {violation}"))?;
    }
    Ok(expiry_count)
}

fn check_puts(changes: &[&Change], steps: &[Step<'_>]) -> Result<(), String> {
    let lacks_change = |step: &&Step<'_>| {
        matches!(
            step.observation,
            Observation::Write { mutation: Mutation::Put(_), result: WriteResult::Committed { .. }, .. }
        ) && !changes.iter().any(|change| is_caused_by(change, step))
    };
    steps.iter().find(lacks_change).map_or(Ok(()), |step| Err(format!("{step:?} has no change")))
}
