//! `zonemeta export` and `zonemeta import`.

mod export;
mod format;
mod import;
mod progress;

pub use export::{ExportArguments, export_objects};
pub use import::{ImportArguments, import_objects};

/// Outlasts a failover and a burst of overload.
const DEFAULT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);
