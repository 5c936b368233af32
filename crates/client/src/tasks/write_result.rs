//! Converts the recorded outcome of a write into its result.

use zonemeta_protocol::limits::{MAX_INTEGER, MAX_LOCATION_COUNT};
use zonemeta_protocol::{
    Condition, Error, ErrorCode, Imported, Mutation, Output, Relocated, RequestId, UploadWritten,
    WriteFailure, WriteOutcome, Written,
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
        WriteOutcome::Failed(WriteFailure::NotImported) => {
            return Ok(Output::Imported(Imported { is_imported: false, request_id }));
        }
        WriteOutcome::Failed(WriteFailure::MayBeCollected) => (
            ErrorCode::PreconditionFailed,
            format!(
                "this version of key {key:?} may have been deleted and its bytes collected; set restore_deleted \
                 if its locations hold their bytes. Release 0.2.0 recorded no deletes, so every import needs \
                 that, except into a bucket that is created after `zonemeta admin upgrade`"
            ),
        ),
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
        WriteOutcome::Failed(WriteFailure::NoSuchUpload) => {
            return Err(build_no_such_upload(key, get_upload_id(mutation)));
        }
        WriteOutcome::Failed(WriteFailure::InvalidPart { part_number }) => (
            ErrorCode::InvalidPart,
            format!("part_number is {part_number}, but that part is absent or has another checksum"),
        ),
        WriteOutcome::Failed(WriteFailure::TooManyLocations { location_count }) => (
            ErrorCode::InvalidPart,
            format!(
                "the upload would have {location_count} locations; expected at most {MAX_LOCATION_COUNT}"
            ),
        ),
        WriteOutcome::Failed(WriteFailure::TooLarge { size }) => (
            ErrorCode::InvalidPart,
            format!("the upload would have size {size}; expected at most {MAX_INTEGER}"),
        ),
    };
    Err(Error::new(code, message))
}

pub(super) fn build_no_such_upload(key: &str, upload_id: u64) -> Error {
    Error::new(
        ErrorCode::NoSuchUpload,
        format!("upload_id is {upload_id}, but key {key:?} has no such open upload"),
    )
}

fn get_upload_id(mutation: &Mutation) -> u64 {
    match mutation {
        Mutation::PutPart { upload_id, .. } | Mutation::AbortUpload { upload_id } => *upload_id,
        Mutation::CompleteUpload(completion) => completion.upload_id,
        _ => 0,
    }
}

fn build_output(mutation: &Mutation, version: u64, revision: u64, request_id: RequestId) -> Output {
    match mutation {
        Mutation::Put(_)
        | Mutation::Delete
        | Mutation::DeleteVersion { .. }
        | Mutation::CompleteUpload(_) => Output::Written(Written { version, request_id }),
        Mutation::Relocate(_) => Output::Relocated(Relocated { version, revision, request_id }),
        Mutation::Import(_) => Output::Imported(Imported { is_imported: true, request_id }),
        Mutation::CreateUpload { .. } | Mutation::PutPart { .. } | Mutation::AbortUpload { .. } => {
            Output::UploadWritten(UploadWritten { upload_id: version, request_id })
        }
    }
}

fn describe_failed_condition(condition: Condition, mutation: &Mutation, key: &str) -> String {
    match (condition, mutation) {
        (_, Mutation::Relocate(relocation)) => {
            format!(
                "if_revision is {}, but key {key:?} is absent or has another revision",
                relocation.if_revision
            )
        }
        (Condition::IfVersion(version), _) => {
            format!("if_version is {version}, but key {key:?} is absent or has another version")
        }
        _ => format!("if_absent is set, but key {key:?} exists"),
    }
}
