//! Checks a recorded client history against the guarantees.
//!
//! Record every call with [`Event::from_operation`], including bucket creation and preloading: a key
//! is absent until a recorded put. Then pass the events to [`check_events`], or write them with one
//! [`HistoryWriter`] per thread and call [`check_directory`].

mod event;
mod history_file;
mod report;

use std::path::Path;

pub use event::*;
pub use history_file::*;
pub use report::*;

/// Checks `events`, in any order, on the calling thread. The report is deterministic.
pub fn check_events(events: &[Event], _options: &CheckOptions) -> Report {
    todo!("check {} events", events.len())
}

/// Checks the history files in `directory` on `thread_count` threads.
pub fn check_directory(
    directory: &Path,
    _options: &CheckOptions,
    _thread_count: usize,
) -> Result<Report, HistoryError> {
    todo!("check {:?}", list_history_files(directory)?)
}
