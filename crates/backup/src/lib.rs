//! The files of a backup, and the planning of backups and restores. It performs no I/O, so the simulator runs it too.
//!
//! A backup is a sequence of *generations*. Each has a garbage hold, one scan of all buckets that is no snapshot, and the
//! changes from before that scan until the next generation's. Its partitions are divided into *shares*, and one process
//! writes each share. docs/operations/backup.md has the guarantees.

mod buckets;
mod capture;
mod data_files;
mod expiry;
mod join;
mod manifest;
mod relocations;
mod replay;
mod timeline;
mod versions;

use zonemeta_protocol::{Error, ErrorCode};

pub use buckets::{BucketRecord, ChangeTimes, RestoredBucket, add_change_time, resolve_buckets};
pub use capture::{FeedProgress, MAX_CLOCK_LEAD_MS, ScanProgress, limit_controller_time};
pub use data_files::*;
pub use join::{JoinedKey, KeyJoin, KeySelection};
pub use manifest::*;
pub use replay::{AFTER_GAP, KeyHistory, Undo, UndoOptions};
pub use timeline::{Backup, Generation, Interval};
pub use versions::{Version, decode_version};

pub fn describe_damage(file_name: &str, reason: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::PreconditionFailed, format!("the backup is damaged: {file_name}: {reason:.300}"))
}
