//! The file that keeps a replica or a standby after a recovery has superseded it. It may hold the only copy of
//! acknowledged writes, so only the operator removes it.
//!
//! After [`FILE_HEADER`] come write batches, each after its length and its CRC-32: the rows, and then the changes of the
//! log entries.

use std::io;
use std::path::{Path, PathBuf};

use zonemeta_replication::SupersededData;
use zonemeta_storage::{FileSystem, StorageError, StorageResult, WriteBatch};

/// In the data directory.
pub const SUPERSEDED_DIRECTORY_NAME: &str = "superseded";
/// That of complete files.
pub const SUPERSEDED_FILE_EXTENSION: &str = "rows";
const FILE_HEADER: &[u8] = b"zonemeta superseded replica 1\n";
/// A file leaves this fraction of the disk free, or [`MAX_RESERVED_BYTES`], so that the node's log never finds it full.
const RESERVE_DIVISOR: u64 = 20;
const MAX_RESERVED_BYTES: u64 = 1 << 30;

/// Returns the path of the durable file. Blocks.
pub(crate) fn write_superseded_file(
    fs: &dyn FileSystem,
    data_directory: &Path,
    worker_index: usize,
    data: &SupersededData,
) -> StorageResult<PathBuf> {
    let directory = data_directory.join(SUPERSEDED_DIRECTORY_NAME);
    fs.create_directory(&directory)?;
    let path = directory.join(data.format_name()).with_extension(SUPERSEDED_FILE_EXTENSION);
    // The replica can migrate to another worker during this call.
    let temporary_path = path.with_extension(format!("tmp{worker_index}"));
    if let Err(error) = write_batches(fs, &temporary_path, data) {
        _ = fs.remove_file(&temporary_path);
        return Err(error);
    }
    fs.rename_file(&temporary_path, &path)?;
    fs.sync_directory(&directory)?;
    Ok(path)
}

fn write_batches(fs: &dyn FileSystem, path: &Path, data: &SupersededData) -> StorageResult<()> {
    let (mut file, mut offset) = (fs.open_file(path)?, FILE_HEADER.len() as u64);
    file.set_length(0)?;
    file.write_at(0, FILE_HEADER)?;
    data.visit_batches(&mut |batch| {
        let space = fs.get_space(path)?;
        let needed_bytes = (space.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVED_BYTES) + batch.len() as u64;
        if space.available_bytes < needed_bytes {
            let message =
                format!("the disk has {} free bytes; expected {needed_bytes}", space.available_bytes);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message).into());
        }
        let prefix = [batch.len() as u32, crc32fast::hash(batch)].map(u32::to_le_bytes);
        let frame = [prefix.as_flattened(), batch].concat();
        file.write_at(offset, &frame)?;
        offset += frame.len() as u64;
        Ok(())
    })?;
    Ok(file.sync()?)
}

/// Visits the batches of the file at `path` in the order in which they apply. The last ones may never have committed.
pub fn read_superseded_file(
    fs: &dyn FileSystem,
    path: &Path,
    mut visit_batch: impl FnMut(WriteBatch) -> StorageResult<()>,
) -> StorageResult<()> {
    let contents = bytes::Bytes::from(fs.read_file(path)?);
    let build_error = |remainder: &[u8]| {
        let offset = contents.len() - remainder.len();
        StorageError::Corruption(format!("{} is corrupt at offset {offset}", path.display()))
    };
    let mut remainder = contents.strip_prefix(FILE_HEADER).ok_or_else(|| build_error(&contents))?;
    while !remainder.is_empty() {
        let batch;
        (batch, remainder) = split_batch(remainder).ok_or_else(|| build_error(remainder))?;
        visit_batch(WriteBatch(contents.slice_ref(batch)))?;
    }
    Ok(())
}

/// Returns the first batch of `bytes` and the remainder, unless that batch is truncated or fails its checksum.
fn split_batch(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let parts = bytes.split_at_checked(u32::from_le_bytes(*length) as usize);
    parts.filter(|(batch, _)| crc32fast::hash(batch) == u32::from_le_bytes(*checksum))
}
