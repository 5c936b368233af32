//! Checks one bucket's history of versions, relocations, imports, uploads and garbage against a reference
//! model. It searches for a linearization of each key, so it suits thousands of calls, not millions.
//!
//! Every write must carry a request ID, and two locations must be equal or disjoint. Relocations may release at
//! most 256 locations of a key between its deletes, because the model never forgets one.

mod change_feed;
mod garbage;
mod holds;
mod lifecycle;
mod observation;
mod restores;
mod scans;
mod search;
mod state;
mod versioning;

use std::collections::BTreeSet;

use zonemeta_protocol::{
    Error, GarbageEntry, MonotonicTime, ObjectVersion, Operation, Output, Part, Timestamp, UploadSummary,
};

pub use self::change_feed::*;
pub use self::holds::check_garbage_holds;
pub use self::lifecycle::{LifecycleExpectation, check_lifecycle};
pub use self::observation::get_request_id;
use self::observation::{Observation, Step, collect_steps};
pub use self::restores::check_restored_key;
pub use self::scans::{CompletedScan, check_scans};
use self::state::KeyState;

#[derive(Clone, Debug)]
pub struct RecordedCall {
    pub operation: Operation,
    pub result: Result<Output, Error>,
    pub invoked_at: MonotonicTime,
    pub completed_at: MonotonicTime,
}

/// Complete listings, made after every write has finished or been fenced.
#[derive(Clone, Debug, Default)]
pub struct BucketContents {
    /// With their content.
    pub versions: Vec<ObjectVersion>,
    pub uploads: Vec<(UploadSummary, Vec<Part>)>,
    /// Of any age.
    pub garbage: Vec<GarbageEntry>,
}

/// The calls on one bucket name. Either it is deleted and recreated, always with `is_versioned`, or it may be updated.
#[derive(Clone, Debug, Default)]
pub struct BucketHistory {
    pub is_versioned: bool,
    /// No write of the history has an earlier modification time, except an import.
    pub start_time: Timestamp,
    /// The cluster can have had an older version until this time.
    pub upgraded_at: MonotonicTime,
    /// A committed write keeps its outcome for this long after its first call.
    pub min_expiry_age: std::time::Duration,
    pub calls: Vec<RecordedCall>,
    pub final_contents: BucketContents,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ModelReport {
    pub linearized_key_count: u64,
    /// These keys have a write whose outcome was never learned, so only their garbage is checked.
    pub unresolved_key_count: u64,
}

/// Returns a description of the first violation, if there is one.
pub fn check_object_model(history: &BucketHistory) -> Result<ModelReport, String> {
    let mut keys = collect_steps(history)?;
    let update_interval =
        if history.is_versioned { None } else { versioning::find_update_interval(&history.calls)? };
    let contents = &history.final_contents;
    let listed_keys = contents.versions.iter().map(|version| &version.key);
    let listed_keys = listed_keys.chain(contents.uploads.iter().map(|(upload, _)| &upload.key));
    for key in listed_keys.chain(contents.garbage.iter().map(|entry| &entry.key)).collect::<BTreeSet<_>>() {
        keys.entry(key).or_default();
    }
    let mut report = ModelReport::default();
    for (key, mut key_history) in keys {
        let describe_violation = |violation| format!("key {key:?}: {violation}");
        garbage::check_locations(history, key, &key_history.steps).map_err(describe_violation)?;
        if key_history.has_unresolved_write {
            report.unresolved_key_count += 1;
            continue;
        }
        garbage::exempt_deleted_locations(history, &mut key_history.steps);
        let end = MonotonicTime(u64::MAX);
        let final_garbage = contents.garbage.iter().filter(|entry| entry.key == key);
        let observations = final_garbage.map(|entry| Observation::Garbage { entry, min_age_ms: 0 });
        let observations = observations.chain([Observation::Contents { key, contents }]);
        key_history.steps.extend(observations.map(|observation| Step {
            observation,
            invoked_at: end,
            completed_at: end,
        }));
        key_history.steps.extend(update_interval.map(|(invoked_at, completed_at)| Step {
            observation: Observation::VersioningEnabled,
            invoked_at,
            completed_at,
        }));
        let state = KeyState::new(history);
        search::find_linearization(state, key_history.steps).map_err(describe_violation)?;
        report.linearized_key_count += 1;
    }
    Ok(report)
}
