//! The usage that complete listings imply, and the calls that a quota may reject.

use std::collections::BTreeSet;

use zonemeta_protocol::{ErrorCode, Operation, Usage};

use crate::{BucketContents, RecordedCall};

/// Returns what `get_usage` must return for `prefix`.
pub fn compute_usage(contents: &BucketContents, prefix: &str) -> Usage {
    let mut usage = Usage::default();
    for version in contents.versions.iter().filter(|version| version.key.starts_with(prefix)) {
        let (count, size) = match version {
            _ if version.is_delete_marker => (&mut usage.delete_marker_count, &mut 0),
            _ if version.is_latest => (&mut usage.object_count, &mut usage.object_bytes),
            _ => (&mut usage.noncurrent_count, &mut usage.noncurrent_bytes),
        };
        *count += 1;
        *size += version.record.content.size;
    }
    let uploads = contents.uploads.iter().filter(|(upload, _)| upload.key.starts_with(prefix));
    usage.upload_bytes = uploads.flat_map(|(_, parts)| parts).map(|part| part.size).sum();
    usage
}

/// Checks the calls on an unversioned bucket whose quota is reached with `max_objects` objects. Only a put may get
/// `quota_exceeded`, and only once that many keys can have existed. Returns the number of those puts.
pub fn check_quota_rejections(calls: &[RecordedCall], max_objects: u64) -> Result<u64, String> {
    let is_rejected = |call: &&RecordedCall| {
        call.result.as_ref().is_err_and(|error| error.code == ErrorCode::QuotaExceeded)
    };
    let mut rejected_count = 0;
    for rejected in calls.iter().filter(is_rejected) {
        let earlier_calls =
            calls.iter().filter(|call| call.invoked_at <= rejected.completed_at && !is_rejected(call));
        let keys = BTreeSet::from_iter(earlier_calls.filter_map(|call| match &call.operation {
            Operation::PutObject(put) => Some(&put.key),
            _ => None,
        }));
        if !matches!(rejected.operation, Operation::PutObject(_)) || (keys.len() as u64) < max_objects {
            return Err(format!(
                "{rejected:?} was rejected after puts of {keys:?}, with a quota of {max_objects} objects"
            ));
        }
        rejected_count += 1;
    }
    Ok(rejected_count)
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{DeleteObject, Error, MonotonicTime, Output, PutObject};

    use super::*;

    #[test]
    fn report_a_rejected_delete_and_a_rejection_below_the_quota() {
        let build_call = |key: &str, is_put, time, is_rejected| {
            let (bucket, key, (content, condition, request_id)) =
                ("bucket".into(), key.into(), Default::default());
            let operation = match is_put {
                true => Operation::PutObject(PutObject { bucket, key, content, condition, request_id }),
                false => Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }),
            };
            let result =
                if is_rejected { Err(Error::new(ErrorCode::QuotaExceeded, "")) } else { Ok(Output::Done) };
            RecordedCall {
                operation,
                result,
                invoked_at: MonotonicTime(time),
                completed_at: MonotonicTime(time + 1),
            }
        };
        let check_rejection = |is_put, time| {
            let calls = [
                build_call("a", true, 0, false),
                build_call("b", true, 10, false),
                build_call("c", is_put, time, true),
            ];
            check_quota_rejections(&calls, 2)
        };
        assert_eq!(check_rejection(true, 20), Ok(1));
        assert!(check_rejection(true, 5).is_err() && check_rejection(false, 20).is_err());
    }
}
