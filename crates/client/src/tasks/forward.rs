//! Sends a whole operation to a proxy, and to the next one if that fails.

use std::hash::BuildHasher;

use rand::RngExt;
use rustc_hash::FxBuildHasher;
use zonemeta_protocol::{
    EncodedOperation, Error, ErrorCode, Operation, Output, ProxyRouting, Reply, RequestBody, RequestId,
    Target, build_uuid,
};

use super::context::Context;
use super::event::{Event, Step};
use super::object::unpack_record;
use crate::effects::CoreContext;
use crate::errors::{build_no_such_key, build_outcome_unknown, build_protocol_error};
use crate::options::Options;
use crate::routing::call::{CallRequest, CallResult, Failure};

pub(super) fn forward_operation(operation: &mut Operation, context: &mut Context, event: Event) -> Step {
    if let Event::CallFinished { result, .. } = event {
        return convert_result(operation, result).map(Some);
    }
    assign_request_id(operation, &mut context.router.core_context);
    // The proxy makes the attempts at the nodes. Pings detect a proxy that hangs.
    let options = context.progress.options;
    // Without the lower `timeout`, the call could wait `max_attempts` times as long for the window.
    let timeout = options.get_request_timeout();
    let options = Options { timeout, attempt_timeout: timeout, ..options };
    let body = RequestBody::Execute(EncodedOperation::new(operation));
    context.start_call_with_options(0, CallRequest::Forwarded(hash_key(operation), body), options);
    if operation.get_proxy_routing() == ProxyRouting::Unrepeatable {
        context.forbid_repetition();
    }
    Ok(None)
}

/// Returns 0 for an operation that is not routed by its key.
fn hash_key(operation: &Operation) -> u32 {
    match (operation.get_proxy_routing(), operation.get_target()) {
        (ProxyRouting::ByKey, Target::Key(bucket, key, _)) => FxBuildHasher.hash_one((bucket, key)) as u32,
        _ => 0,
    }
}

/// Returns the bucket, the key and the request ID of a write to an object.
fn find_write_target(operation: &mut Operation) -> Option<(&str, &str, &mut Option<RequestId>)> {
    match operation {
        Operation::PutObject(put) => Some((&put.bucket, &put.key, &mut put.request_id)),
        Operation::DeleteObject(delete) => Some((&delete.bucket, &delete.key, &mut delete.request_id)),
        Operation::Write { target, .. } | Operation::WriteToBucket { target, .. } => {
            Some((&target.bucket, &target.key, &mut target.request_id))
        }
        _ => None,
    }
}

pub(crate) fn take_request_id(operation: &mut Operation) -> Option<RequestId> {
    find_write_target(operation).and_then(|(.., request_id)| request_id.take())
}

/// Every proxy that receives a write must execute it under the same ID.
fn assign_request_id(operation: &mut Operation, core_context: &mut CoreContext) {
    if let Some((bucket, key, request_id @ None)) = find_write_target(operation) {
        let uuid = build_uuid(core_context.now.wall_ms, core_context.random.random());
        *request_id = Some(RequestId { uuid, bucket: bucket.to_owned(), key: key.to_owned() });
    }
}

fn convert_result(operation: &mut Operation, result: CallResult) -> Result<Output, Error> {
    if let (Operation::GetObject { bucket, key }, Ok(Reply::Record(record))) = (&operation, &result.reply) {
        return unpack_record(record.as_ref().ok_or_else(|| build_no_such_key(bucket, key))?);
    }
    let (answer, has_other_copy) = match result.reply {
        Ok(Reply::Executed(answer)) => (*answer, result.is_ambiguous),
        Ok(_) => (Err(build_protocol_error("Executed")), true),
        Err(failure) => (Err(convert_failure(operation, failure)), result.is_ambiguous),
    };
    if !has_other_copy || operation.is_read() || matches!(operation, Operation::GetOutcome { .. }) {
        return answer;
    }
    let cause = match answer {
        Err(error) if !is_valid_for_every_copy(error.code) => error,
        answer => return answer,
    };
    Err(build_outcome_unknown(&cause, take_request_id(operation)))
}

/// A proxy reports an operation's own errors in `Reply::Executed`, so `failure` concerns the proxy, such as its release.
fn convert_failure(operation: &Operation, failure: Failure) -> Error {
    match failure.into_error() {
        Error { code: ErrorCode::InvalidArgument, message, .. } => Error::invalid_argument(format!(
            "cannot send {} through a proxy, which may need an upgrade: {message}",
            operation.get_name()
        )),
        error => error,
    }
}

/// Apart from the unknown one, these outcomes are recorded under the request ID.
fn is_valid_for_every_copy(code: ErrorCode) -> bool {
    use ErrorCode::{InvalidPart, NoSuchUpload, OutcomeUnknown, PreconditionFailed, RequestAborted};
    matches!(code, InvalidPart | NoSuchUpload | OutcomeUnknown | PreconditionFailed | RequestAborted)
}
