//! Turns calls into the facts that each key's state must satisfy at some instant of an interval.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{
    Condition, Error, ErrorCode, GarbageEntry, ListParts, MonotonicTime, Mutation, ObjectVersion, Operation,
    Outcome, Output, PartPage, Record, RequestId, UploadSummary, Uuid,
};

use super::{BucketContents, BucketHistory, RecordedCall};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteResult {
    /// `revision` is 0 for an import whose outcome was not looked up, since its response has none.
    Committed {
        version: u64,
        revision: u64,
    },
    /// The state of the key prevented the write.
    Failed(ErrorCode),
    NotImported,
    /// Failed or fenced, as an outcome lookup reports it.
    NotCommitted,
}

#[derive(Debug)]
pub(super) enum Observation<'a> {
    Write {
        condition: Condition,
        mutation: Mutation,
        result: WriteResult,
        /// `None` if only an outcome lookup has reported the result.
        is_marker_deleted: Option<bool>,
    },
    Get {
        version: Option<u64>,
        record: Option<&'a Record>,
    },
    Parts {
        request: &'a ListParts,
        page: Option<&'a PartPage>,
    },
    /// A page is not a snapshot, so each of its entries is a fact of its own.
    Version(&'a ObjectVersion),
    Upload(&'a UploadSummary),
    Garbage {
        entry: &'a GarbageEntry,
        min_age_ms: u64,
    },
    BucketDeleted,
    VersioningEnabled,
    Contents {
        key: &'a str,
        contents: &'a BucketContents,
    },
}

#[derive(Debug)]
pub(super) struct Step<'a> {
    pub observation: Observation<'a>,
    pub invoked_at: MonotonicTime,
    pub completed_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct KeyHistory<'a> {
    pub steps: Vec<Step<'a>>,
    pub has_unresolved_write: bool,
}

pub(super) fn collect_steps(history: &BucketHistory) -> Result<BTreeMap<&str, KeyHistory<'_>>, String> {
    let calls = &history.calls;
    let mut keys: BTreeMap<&str, KeyHistory<'_>> = BTreeMap::new();
    let mut requests: BTreeMap<(&str, Uuid), Vec<&RecordedCall>> = BTreeMap::new();
    for call in calls {
        if let Some(request_id) = get_request_id(&call.operation) {
            requests.entry((&request_id.key, request_id.uuid)).or_default().push(call);
        }
        for (key, observation) in list_read_observations(call) {
            keys.entry(key).or_default().steps.push(build_step(call, observation));
        }
    }
    for ((key, uuid), calls) in requests {
        keys.entry(key)
            .or_default()
            .add_request(&calls, history.min_expiry_age)
            .map_err(|violation| format!("key {key:?}, request {uuid}: {violation}"))?;
    }
    for call in calls
        .iter()
        .filter(|call| matches!((&call.operation, &call.result), (Operation::DeleteBucket { .. }, Ok(_))))
    {
        keys.values_mut()
            .for_each(|history| history.steps.push(build_step(call, Observation::BucketDeleted)));
    }
    Ok(keys)
}

fn build_step<'a>(call: &RecordedCall, observation: Observation<'a>) -> Step<'a> {
    Step { observation, invoked_at: call.invoked_at, completed_at: call.completed_at }
}

fn list_read_observations(call: &RecordedCall) -> Vec<(&str, Observation<'_>)> {
    let result = call.result.as_ref().map_err(|error| error.code);
    let record = match result {
        Ok(Output::Record(record)) => Some(Some(record)),
        _ => (result == Err(ErrorCode::NoSuchKey)).then_some(None),
    };
    match (&call.operation, result, record) {
        (Operation::GetObject { key, .. }, _, Some(record)) => {
            vec![(key, Observation::Get { version: None, record })]
        }
        (Operation::GetRecordOrMarker { key, version, .. }, _, Some(record)) => {
            vec![(key, Observation::Get { version: *version, record })]
        }
        (_, Ok(Output::DeleteMarker(marker)), _) => vec![(&marker.key, Observation::Version(marker))],
        (Operation::GetVersion { key, version, .. }, _, Some(record)) => {
            vec![(key, Observation::Get { version: Some(*version), record })]
        }
        (Operation::ListParts(request), Ok(Output::Parts(page)), _) => {
            vec![(&request.key, Observation::Parts { request, page: Some(page) })]
        }
        (Operation::ListParts(request), Err(ErrorCode::NoSuchUpload), _) => {
            vec![(&request.key, Observation::Parts { request, page: None })]
        }
        (_, Ok(Output::Versions(page)), _) => {
            page.versions.iter().map(|version| (&version.key[..], Observation::Version(version))).collect()
        }
        (_, Ok(Output::Uploads(page)), _) => {
            page.uploads.iter().map(|upload| (&upload.key[..], Observation::Upload(upload))).collect()
        }
        (Operation::ListGarbage(request), Ok(Output::Garbage(page)), _) => {
            let min_age_ms = request.min_age_ms.unwrap_or(0);
            page.entries
                .iter()
                .map(|entry| (&entry.key[..], Observation::Garbage { entry, min_age_ms }))
                .collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the request ID that a write or an outcome lookup carries.
pub fn get_request_id(operation: &Operation) -> Option<&RequestId> {
    match operation {
        Operation::PutObject(put) => put.request_id.as_ref(),
        Operation::DeleteObject(delete) => delete.request_id.as_ref(),
        Operation::Write { target, .. } => target.request_id.as_ref(),
        Operation::GetOutcome { request_id } => Some(request_id),
        _ => None,
    }
}

fn get_write(operation: &Operation) -> Option<(Condition, Mutation)> {
    match operation {
        Operation::PutObject(put) => Some((put.condition, Mutation::Put(put.content.clone()))),
        Operation::DeleteObject(delete) => Some((delete.condition, Mutation::Delete)),
        Operation::Write { target, mutation } => Some((target.condition, Mutation::clone(mutation))),
        _ => None,
    }
}

/// Returns `None` for a result that concerns only its own attempt.
fn convert_result(call: &RecordedCall) -> Option<WriteResult> {
    let (version, revision) = match (&call.result, get_write(&call.operation)) {
        (Ok(Output::Written(written)), _) => (written.version, written.version),
        (Ok(Output::Revised(relocated)), _) => (relocated.version, relocated.revision),
        (Ok(Output::UploadWritten(written)), _) => (written.upload_id, 0),
        (Ok(Output::Imported(imported)), Some((_, Mutation::Import(import)))) if imported.is_imported => {
            (import.record.version, 0)
        }
        (Ok(Output::Outcome(Outcome::Committed { version, revision })), _) => (*version, *revision),
        (Ok(Output::Imported(_)), _) => return Some(WriteResult::NotImported),
        (
            Ok(Output::Outcome(Outcome::NotCommitted)) | Err(Error { code: ErrorCode::RequestAborted, .. }),
            _,
        ) => {
            return Some(WriteResult::NotCommitted);
        }
        (Err(error), _) => {
            let codes = [
                ErrorCode::PreconditionFailed,
                ErrorCode::NoSuchKey,
                ErrorCode::NoSuchUpload,
                ErrorCode::InvalidPart,
            ];
            return codes.contains(&error.code).then_some(WriteResult::Failed(error.code));
        }
        (Ok(_), _) => return None,
    };
    Some(WriteResult::Committed { version, revision })
}

impl KeyHistory<'_> {
    /// The attempts and lookups of one request ID make one step, from the first attempt to the first result.
    fn add_request(&mut self, calls: &[&RecordedCall], min_expiry_age: Duration) -> Result<(), String> {
        let mut results: Vec<_> =
            calls.iter().filter_map(|call| Some((convert_result(call)?, call.completed_at))).collect();
        let reported_revision = results.iter().find_map(|(result, _)| match *result {
            WriteResult::Committed { revision: revision @ 1.., .. } => Some(revision),
            _ => None,
        });
        if calls.iter().any(|call| matches!(call.result, Ok(Output::Imported(_)))) {
            for (result, _) in &mut results {
                if let WriteResult::Committed { revision: revision @ 0, .. } = result {
                    *revision = reported_revision.unwrap_or(0);
                }
            }
        }
        results.sort_by_key(|&(result, completed_at)| (result == WriteResult::NotCommitted, completed_at));
        let Some(&(result, completed_at)) = results.first() else {
            // An import of the key expires an earlier request ID only if that has no outcome.
            let deadline = calls.iter().map(|call| call.invoked_at + min_expiry_age).min();
            let is_expired_by_import = calls.iter().any(|call| {
                Some(call.completed_at) < deadline
                    && matches!(
                        call.result,
                        Ok(Output::Outcome(Outcome::Expired))
                            | Err(Error { code: ErrorCode::RequestExpired, .. })
                    )
            });
            self.has_unresolved_write |= !is_expired_by_import
                && calls.iter().any(|call| {
                    call.result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown)
                });
            return Ok(());
        };
        let is_committed = matches!(result, WriteResult::Committed { .. });
        if results
            .iter()
            .any(|&(other, _)| other != result && (is_committed || other != WriteResult::NotCommitted))
        {
            return Err(format!("its results differ: {results:?}"));
        }
        let mut marker_flags = calls.iter().filter_map(|call| match &call.result {
            Ok(Output::Written(written)) => Some(written.is_marker_deleted),
            _ => None,
        });
        let is_marker_deleted = marker_flags.next();
        if marker_flags.any(|flag| Some(flag) != is_marker_deleted) {
            return Err("its results differ in is_marker_deleted".to_owned());
        }
        let attempts = calls.iter().filter_map(|call| Some((call.invoked_at, get_write(&call.operation)?)));
        match attempts.min_by_key(|(invoked_at, _)| *invoked_at) {
            _ if result == WriteResult::NotCommitted => {}
            Some((invoked_at, (condition, mutation))) if invoked_at <= completed_at => {
                self.steps.push(Step {
                    observation: Observation::Write { condition, mutation, result, is_marker_deleted },
                    invoked_at,
                    completed_at,
                });
            }
            _ => return Err(format!("it has the result {result:?} before any attempt")),
        }
        Ok(())
    }
}
