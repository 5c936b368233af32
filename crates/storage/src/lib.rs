//! The shared log, the I/O scheduler, and the file system and engine traits.

mod block_reads;
mod engine;
mod error;
mod file_system;
mod frozen_file_system;
mod log;
pub mod memory;
mod os_file_system;
mod read_ring;
mod row_transfer;
mod scheduler;
mod spans;
mod write_batch;

pub use block_reads::{BlockReads, BlockSource, MAX_EXTENT_BYTES, NonblockingReader};
pub use engine::*;
pub use error::*;
pub use file_system::*;
pub use frozen_file_system::FrozenFileSystem;
pub use log::{LogOptions, LogPosition, SharedLog, salvage_log};
pub use os_file_system::OsFileSystem;
pub use read_ring::{ReadRing, RingTask};
pub use row_transfer::*;
pub use scheduler::{
    DiskEstimator, IoScheduler, PACING_PRESSURE, RepairShare, RepairUsage, SnapshotPriority, Urgency,
    WorkClass, WriteClass,
};
pub use spans::*;
pub use write_batch::*;
