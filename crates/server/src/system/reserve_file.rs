//! A file that holds disk space, so that a node can restart after another program has filled its disk.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::FallocateFlags;
use zonemeta_storage::{DiskSpace, FileSystem, OsFileSystem};

const FILE_NAME: &str = "reserve";
/// An idle worker logs this much in an hour.
const MAX_RESERVE_BYTES: u64 = 16 << 20;
const DISK_SIZE_DIVISOR: u64 = 32;
/// The file is created only if this multiple of its size is free, so the start after a release does not undo it.
const MIN_FREE_FACTOR: u64 = 4;

fn compute_reserve_bytes(space: DiskSpace) -> u64 {
    MAX_RESERVE_BYTES.min(space.total_bytes / DISK_SIZE_DIVISOR)
}

pub(crate) fn create_reserve_file(directory: &Path) -> io::Result<()> {
    let space = OsFileSystem.get_space(directory)?;
    if space.available_bytes >= MIN_FREE_FACTOR * compute_reserve_bytes(space) {
        let file = File::options().append(true).create(true).open(directory.join(FILE_NAME))?;
        // A file system without `fallocate` has no reserve.
        _ = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, compute_reserve_bytes(space));
    }
    Ok(())
}

pub(crate) fn release_reserve_if_full(directory: &Path) -> io::Result<()> {
    let space = OsFileSystem.get_space(directory)?;
    if space.available_bytes < compute_reserve_bytes(space) {
        release_reserve_file(directory);
    }
    Ok(())
}

/// Returns whether the file existed.
pub(crate) fn release_reserve_file(directory: &Path) -> bool {
    let result = std::fs::remove_file(directory.join(FILE_NAME));
    result.inspect(|()| tracing::error!(?directory, "the disk is full; released the reserve file")).is_ok()
}
