//! Bounds the time at which each key of an updated bucket starts to keep its versions.

use zonemeta_protocol::{ErrorCode, MonotonicTime, Operation, Output};

use super::RecordedCall;

/// Returns the first and the last instant at which a key can change, or `None` if no update can have taken effect.
pub(super) fn find_update_interval(
    calls: &[RecordedCall],
) -> Result<Option<(MonotonicTime, MonotonicTime)>, String> {
    let iter_reports = |versioning| {
        calls.iter().filter(
            move |call| matches!(&call.result, Ok(Output::Bucket(bucket)) if bucket.versioning == versioning),
        )
    };
    let updates = calls.iter().filter(|call| {
        matches!(&call.operation, Operation::UpdateBucket { update, .. } if update.versioning == Some(true))
            && call.result.as_ref().err().is_none_or(|error| error.code == ErrorCode::OutcomeUnknown)
    });
    let start = updates.map(|call| call.invoked_at).min();
    let Some(end) = iter_reports(true).map(|call| call.completed_at).min() else {
        return Ok(start.zip(Some(MonotonicTime(u64::MAX))));
    };
    if start.is_none_or(|start| start > end) {
        return Err(format!("the bucket has versioning at {end:?}, before any update"));
    } else if let Some(call) = iter_reports(false).find(|call| call.invoked_at > end) {
        return Err(format!("the bucket has versioning at {end:?}, but not in {call:?}"));
    }
    Ok(start.zip(Some(end)))
}
