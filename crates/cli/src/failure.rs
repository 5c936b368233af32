//! Reports a failed command on standard error and chooses its exit code.

use std::io::ErrorKind;
use std::process::ExitCode;

use zonemeta_http::ErrorBody;
use zonemeta_protocol::{Error, ErrorCode};

use crate::output::{OutputError, escape_lines, escape_message, format_json, print_notice, quote_shell_word};

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success
  1  other failure, including a failed verification
  2  invalid argument
  3  no such key, bucket or upload
  4  failed condition or other conflict
  5  cluster unavailable, overloaded or full; the operation was not executed
  6  outcome unknown; the write may still commit
  7  unauthenticated or permission denied";

/// What a shell reports for a process that SIGPIPE terminated.
const CLOSED_PIPE_EXIT_CODE: u8 = 141;

pub fn report_failure(error: &anyhow::Error, is_json: bool) -> ExitCode {
    if error.downcast_ref().is_some_and(|OutputError(cause)| cause.kind() == ErrorKind::BrokenPipe) {
        return CLOSED_PIPE_EXIT_CODE.into();
    }
    let Some(error) = error.downcast_ref::<Error>() else {
        // Local errors can span lines, as those of a configuration file do.
        print_notice(escape_lines(&format!("error: {error:#}")));
        return ExitCode::FAILURE;
    };
    if is_json {
        print_notice(format_json(&ErrorBody::from(error.clone())));
    } else {
        print_notice(format_args!("error: {}", escape_message(&error.to_string())));
        if let Some(request_id) = &error.request_id {
            let argument = quote_shell_word(&request_id.to_string());
            print_notice(format_args!("To look up whether the write committed: zonemeta outcome {argument}"));
        }
    }
    get_exit_code(error.code).into()
}

fn get_exit_code(code: ErrorCode) -> u8 {
    match code {
        ErrorCode::InvalidArgument => 2,
        ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket | ErrorCode::NoSuchUpload => 3,
        ErrorCode::BucketExists
        | ErrorCode::BucketNotEmpty
        | ErrorCode::InvalidPart
        | ErrorCode::QuotaExceeded
        | ErrorCode::CursorExpired
        | ErrorCode::RequestAborted
        | ErrorCode::RequestExpired
        | ErrorCode::PreconditionFailed => 4,
        ErrorCode::RetryLater | ErrorCode::InsufficientStorage => 5,
        ErrorCode::OutcomeUnknown => 6,
        ErrorCode::Unauthenticated | ErrorCode::PermissionDenied => 7,
    }
}
