//! Checks that no location which a client read under a garbage hold is listed as garbage before that hold ends.

use std::ops::Range;
use std::time::Duration;

use zonemeta_protocol::{HoldRequest, Location, MonotonicTime, Operation, Output};

use super::observation::{Observation, Step, collect_steps};
use super::{BucketHistory, RecordedCall};

/// The share of a hold's duration that must pass, however fast a monotonic clock is.
const MIN_DURATION_RATIO: f64 = 0.9;

/// `hold_calls` has the calls on all holds, each of which must be created by one call. Returns the number of locations that
/// were read under a hold.
pub fn check_garbage_holds(
    hold_calls: &[RecordedCall],
    bucket: &str,
    history: &BucketHistory,
) -> Result<u64, String> {
    let intervals =
        Vec::from_iter(hold_calls.iter().filter_map(|call| find_held_interval(hold_calls, call, bucket)));
    let mut location_count = 0;
    for (key, key_history) in collect_steps(history)? {
        for read in &key_history.steps {
            let covering = intervals.iter().filter(|interval| interval.contains(&read.invoked_at));
            let Some(held_until) = covering.map(|interval| interval.end).max() else { continue };
            for location in list_read_locations(read) {
                location_count += 1;
                let is_violation = |step: &&Step<'_>| {
                    matches!(step.observation, Observation::Garbage { entry, .. } if entry.locations.contains(location))
                        && read.completed_at < step.invoked_at
                        && step.completed_at < held_until
                };
                if let Some(listing) = key_history.steps.iter().find(is_violation) {
                    return Err(format!(
                        "key {key:?}: {location:?} is listed as garbage at {:?}, although it was read at {:?} under \
                         a hold that lasts until {held_until:?}",
                        listing.completed_at, read.invoked_at
                    ));
                }
            }
        }
    }
    Ok(location_count)
}

/// Returns when the hold was certainly in force, if `creation` has created one that covers `bucket`.
fn find_held_interval(
    calls: &[RecordedCall],
    creation: &RecordedCall,
    bucket: &str,
) -> Option<Range<MonotonicTime>> {
    let (HoldRequest::Create(request), Ok(Output::GarbageHold(hold))) =
        (get_request(creation)?, &creation.result)
    else {
        return None;
    };
    if !request.buckets.is_empty() && !request.buckets.iter().any(|name| name == bucket) {
        return None;
    }
    let (mut renewed_at, mut released_at) = (creation.invoked_at, MonotonicTime(u64::MAX));
    for call in calls {
        match get_request(call) {
            Some(&HoldRequest::Renew { hold_id, .. }) if hold_id == hold.hold_id && call.result.is_ok() => {
                renewed_at = renewed_at.max(call.invoked_at)
            }
            Some(&HoldRequest::Release { hold_id, .. }) if hold_id == hold.hold_id => {
                released_at = released_at.min(call.invoked_at)
            }
            _ => {}
        }
    }
    let expires_at = renewed_at + Duration::from_secs(request.duration_s).mul_f64(MIN_DURATION_RATIO);
    // A renewal also proves that no release had taken effect.
    Some(creation.completed_at..expires_at.min(released_at.max(renewed_at)))
}

fn get_request(call: &RecordedCall) -> Option<&HoldRequest> {
    let Operation::GarbageHold(request) = &call.operation else { return None };
    Some(request)
}

fn list_read_locations<'a>(step: &Step<'a>) -> Vec<&'a Location> {
    match step.observation {
        Observation::Get { record: Some(record), .. } => record.content.locations.iter().collect(),
        Observation::Version(version) => version.record.content.locations.iter().collect(),
        Observation::Parts { page: Some(page), .. } => {
            page.parts.iter().flat_map(|part| &part.locations).collect()
        }
        _ => Vec::new(),
    }
}
