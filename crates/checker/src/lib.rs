//! Checks a recorded client history against the guarantees.
//!
//! Record every call with [`Event::from_operation`], including bucket creation and preloading: a key
//! is absent until a recorded put. Then pass the events to [`check_events`], or write them with one
//! [`HistoryWriter`] per thread and call [`check_directory`].
//!
//! [`check_object_model`] covers versions, relocation, import, uploads and garbage, for smaller histories.

mod bucket;
mod check;
mod collector;
mod event;
mod history_file;
mod interval;
mod key;
mod key_range;
mod object_model;
mod page;
mod parallel;
mod partition;
mod report;
mod usage;

pub use check::*;
pub use event::*;
pub use history_file::*;
pub use object_model::*;
pub use report::*;
pub use usage::*;
