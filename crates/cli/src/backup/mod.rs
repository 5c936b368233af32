//! `zonemeta export` and `zonemeta import`.

mod export;
mod floors;
mod format;
mod hold;
mod import;
mod progress;
mod range;
mod restorability;
mod retention;
mod salvage;

use std::time::Duration;

use zonemeta_protocol::{Error, ErrorCode, Timestamp};

pub use export::{ExportArguments, export_objects};
pub use import::{ImportArguments, import_objects};
pub use range::format_range;
pub use salvage::{SalvageArguments, salvage_objects};

/// How long a command may make no progress. It outlasts a failover and a burst of overload.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

fn is_transient(error: &Error) -> bool {
    matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown)
}

fn read_wall_clock() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_millisecond() as u64)
}
