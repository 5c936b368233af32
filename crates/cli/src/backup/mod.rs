//! `zonemeta backup`, `restore`, `export` and `import`.

mod capture;
mod export;
mod floors;
mod format;
mod hold;
mod import;
mod location;
mod outcomes;
mod partition_export;
mod processes;
mod progress;
mod range;
mod restorability;
mod restore;
mod retention;
mod retirement;
mod salvage;

use std::time::{Duration, Instant};

use zonemeta_protocol::{Error, ErrorCode, Timestamp};

pub use capture::{BackupArguments, run_backup};
pub use export::{ExportArguments, export_objects};
pub use import::{ImportArguments, import_objects};
pub use range::format_range;
pub use restore::{RESTORE_HOLD_PREFIX, RestoreArguments, run_restore};
pub use retirement::record_retirement;
pub use salvage::{SalvageArguments, salvage_objects};

/// How long a command may make no progress. It outlasts a failover and a burst of overload.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

fn is_transient(error: &Error) -> bool {
    matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown)
}

fn get_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().map(|error: &Error| error.code)
}

/// Repeats an idempotent request after a transient error. The client's retry budget can end an operation long before its
/// timeout.
async fn repeat_request<T, E: Into<anyhow::Error>>(
    timeout: Duration,
    mut send_request: impl AsyncFnMut() -> Result<T, E>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match send_request().await.map_err(Into::into) {
            Err(error) if error.downcast_ref().is_some_and(is_transient) && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

fn read_wall_clock() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_millisecond() as u64)
}
