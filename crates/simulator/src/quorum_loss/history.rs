//! Adapts a history with a recovery to the checker, which accepts no lost write.
//!
//! The history up to the first reads after the recovery is checked with the writes of the lag forgiven. The later one is
//! checked strictly, from the state that those reads returned, and with the writes that still wait in a paused node.

use std::collections::BTreeMap;

use zonemeta_checker::{Call, Event, Failure, ObjectCall, WritePayload};
use zonemeta_protocol::{Condition, ErrorCode, MonotonicTime, Uuid};

use crate::workload::TRANSIENT_BUCKET;
use crate::world::CheckResult;

const UNKNOWN: Failure = Failure::Error(ErrorCode::OutcomeUnknown);

/// From `start_index` on, gives each change an unknown outcome, and removes each read.
pub fn forgive_events(events: &mut Vec<Event>, start_index: usize) {
    for mut event in events.split_off(start_index) {
        match &mut event.call {
            Call::Object { call: ObjectCall::Write { result, .. }, .. } => *result = Err(UNKNOWN),
            Call::CreateBucket(result) | Call::DeleteBucket(result) => *result = Err(UNKNOWN),
            _ => continue,
        }
        events.push(event);
    }
}

/// Returns a history that ends in the state that `reads` have seen.
pub fn build_initial_events(reads: &[Event]) -> Vec<Event> {
    let build_event = |time, bucket: &str, call| Event {
        invoked_at: MonotonicTime(time),
        completed_at: MonotonicTime(time),
        bucket: bucket.into(),
        call,
    };
    let mut events = Vec::new();
    for read in reads {
        let Call::Object { key, call: ObjectCall::Get { result } } = &read.call else { continue };
        let creation = build_event(0, &read.bucket, Call::CreateBucket(Ok(())));
        if *result != Err(Failure::Error(ErrorCode::NoSuchBucket)) && !events.contains(&creation) {
            events.push(creation);
        }
        if let Ok(record) = result {
            let request = WritePayload { content: Some(record.content), condition: Condition::None };
            let call = ObjectCall::Write { uuid: None, request, result: Ok(record.version) };
            events.push(build_event(1, &read.bucket, Call::Object { key: key.clone(), call }));
        }
    }
    // The controller resumes a deletion that the loss has interrupted.
    events.push(build_event(2, TRANSIENT_BUCKET, Call::DeleteBucket(Err(UNKNOWN))));
    events
}

/// Returns the attempts of the write `uuid`, unless `events` show its outcome or its content.
pub fn list_unresolved_attempts(events: &[Event], uuid: Uuid) -> Vec<Event> {
    let calls = || {
        events.iter().filter_map(|event| match event.call {
            Call::Object { call, .. } => Some((event, call)),
            _ => None,
        })
    };
    let (mut attempts, mut content) = (Vec::new(), None);
    for (event, call) in calls() {
        match call {
            ObjectCall::Write { uuid: Some(id), request, result } if id == uuid => match result {
                Ok(_) => return Vec::new(),
                Err(failure) if failure.is_outcome_unknown() => {
                    content = request.content;
                    attempts.push(event.clone());
                }
                Err(_) => {}
            },
            ObjectCall::GetOutcome { uuid: id, result: Ok(_) } if id == uuid => return Vec::new(),
            _ => {}
        }
    }
    let is_read =
        |call| matches!(call, ObjectCall::Get { result: Ok(record) } if Some(record.content) == content);
    if calls().any(|(_, call)| is_read(call)) { Vec::new() } else { attempts }
}

/// Each write that began after `earlier_events` must have a version above all that they show for its key.
pub fn check_new_versions(earlier_events: &[Event], later_events: &[Event]) -> CheckResult {
    let mut max_versions = BTreeMap::new();
    for (key, version) in earlier_events.iter().filter_map(find_written_version) {
        let max_version = max_versions.entry(key).or_default();
        *max_version = version.max(*max_version);
    }
    let end_time = earlier_events.last().map(|event| event.completed_at);
    let new_events = later_events.iter().filter(|event| Some(event.invoked_at) > end_time);
    for (key, version) in new_events.filter_map(find_written_version) {
        if let Some(max_version) = max_versions.get(&key).filter(|&&max_version| version <= max_version) {
            return Err(format!(
                "{key:?} got version {version} after the recovery; expected more than {max_version}"
            ));
        }
    }
    Ok(())
}

/// Returns the bucket, the key and the version of an acknowledged write.
fn find_written_version(event: &Event) -> Option<((&str, &str), u64)> {
    let Call::Object { key, call: ObjectCall::Write { result, .. } } = &event.call else { return None };
    Some(((&event.bucket, key), result.ok()?))
}
