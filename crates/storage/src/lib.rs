//! The shared log and the file system and engine traits.

mod engine;
mod error;
mod file_system;
mod log;
pub mod memory;
mod os_file_system;
mod write_batch;

pub use engine::*;
pub use error::*;
pub use file_system::*;
pub use log::{LogOptions, LogPosition, SharedLog};
pub use os_file_system::OsFileSystem;
pub use write_batch::*;
