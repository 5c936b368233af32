//! In-memory storage with seeded faults, for tests and the simulator.

mod engine;
mod file_system;
mod inode;
mod names;
mod row_transfer;

pub use engine::{EngineFailure, EngineFaults, MemoryEngine, StagingSpace};
pub use file_system::MemoryFileSystem;
