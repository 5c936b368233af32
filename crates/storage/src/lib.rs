//! The shared log and the file system and engine traits.

mod engine;
mod error;
mod file_system;
mod write_batch;

pub use engine::*;
pub use error::*;
pub use file_system::*;
pub use write_batch::*;
