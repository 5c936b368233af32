//! Converts the recorded outcome of a write into its result.

use zonemeta_protocol::{
    Condition, Error, ErrorCode, Imported, Mutation, Output, RequestId, Revised, UploadWritten, WriteFailure,
    WriteOutcome, WriteOutputKind, Written,
};

pub(super) fn convert_outcome(
    outcome: WriteOutcome,
    condition: Condition,
    mutation: &Mutation,
    request_id: RequestId,
) -> Result<Output, Error> {
    let RequestId { uuid, key, .. } = &request_id;
    let (code, message) = match outcome {
        WriteOutcome::Committed { version, revision } => {
            return Ok(build_output(mutation, version, revision, request_id));
        }
        WriteOutcome::MarkerDeleted { version } => {
            return Ok(Output::Written(Written { version, request_id, is_marker_deleted: true }));
        }
        WriteOutcome::Failed(WriteFailure::NotImported) => {
            return Ok(Output::Imported(Imported { is_imported: false, request_id }));
        }
        WriteOutcome::PreconditionFailed => {
            (ErrorCode::PreconditionFailed, describe_failed_condition(condition, mutation, key))
        }
        WriteOutcome::Aborted => (
            ErrorCode::RequestAborted,
            format!("an outcome lookup fenced request {uuid} before the write arrived"),
        ),
        WriteOutcome::Expired => {
            (ErrorCode::RequestExpired, format!("request {uuid} is older than the outcome retention period"))
        }
        WriteOutcome::Failed(failure) => return Err(failure.build_error(key, get_upload_id(mutation))),
    };
    Err(Error::new(code, message))
}

fn get_upload_id(mutation: &Mutation) -> u64 {
    match mutation {
        Mutation::PutPart { upload_id, .. } | Mutation::AbortUpload { upload_id } => *upload_id,
        Mutation::CompleteUpload(completion) => completion.upload_id,
        _ => 0,
    }
}

fn build_output(mutation: &Mutation, version: u64, revision: u64, request_id: RequestId) -> Output {
    match mutation.get_output_kind() {
        WriteOutputKind::Written => {
            Output::Written(Written { version, request_id, is_marker_deleted: false })
        }
        WriteOutputKind::Revised => Output::Revised(Revised { version, revision, request_id }),
        WriteOutputKind::Imported => Output::Imported(Imported { is_imported: true, request_id }),
        WriteOutputKind::UploadWritten => {
            Output::UploadWritten(UploadWritten { upload_id: version, request_id })
        }
    }
}

fn describe_failed_condition(condition: Condition, mutation: &Mutation, key: &str) -> String {
    // The outcome does not tell the causes apart, because a client of version 6 could not decode a new one.
    const RELOCATION_CAUSE: &str = "locations may name bytes that a relocation released; get the record \
        again, and put its locations or new ones with if_revision";
    let condition = match mutation {
        Mutation::Relocate(relocation) => {
            Condition::IfRevision { revision: relocation.if_revision, version: None }
        }
        _ => condition,
    };
    let is_put = matches!(mutation, Mutation::Put(_) | Mutation::CompleteUpload(_));
    let state = match condition {
        Condition::None if is_put => return format!("key {key:?} was relocated, and {RELOCATION_CAUSE}"),
        Condition::IfAbsent => return format!("if_absent is set, but key {key:?} exists"),
        Condition::None | Condition::IfVersion(_) => "is absent or has another version",
        Condition::IfRevision { .. } | Condition::IfUnchanged { .. } => "is absent or has another revision",
        Condition::IfNotDeleted => "may have lost it",
        Condition::IfLatestVersion(_) => "has no version or another latest one",
    };
    let message = format!("{condition}, but key {key:?} {state}");
    if is_put { format!("{message}, or {RELOCATION_CAUSE}") } else { message }
}
