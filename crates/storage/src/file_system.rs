//! The file system operations that a node needs. All but [`FileReader::try_read_at`] and
//! [`FileReader::get_ring_descriptor`] block.

use std::io;
use std::path::Path;

/// The unit of damage: a write that a power loss interrupts affects only the aligned blocks that it overlaps.
pub const BLOCK_BYTES: usize = 4096;

/// A file's contents are durable after [`File::sync`], and its name after [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Opens `path` for reading and writing, and creates it if it is missing.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>>;
    /// Fails with [`io::ErrorKind::NotFound`] if `path` is missing.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>>;
    /// Opens `path` for random reads. Fails with [`io::ErrorKind::NotFound`] if `path` is missing.
    fn open_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>>;
    /// Like [`FileSystem::open_reader`], but reads bypass the page cache where the file system allows it.
    fn open_direct_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        self.open_reader(path)
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Creates `path` and its missing ancestors, durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Removes `path` with its contents, durably but not atomically. Succeeds if `path` is missing.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in `path`, sorted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn get_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Makes the contents of `file` and the names in `directory` durable, in either order.
    fn sync_file_and_directory(&self, file: &mut dyn File, directory: &Path) -> io::Result<()> {
        file.sync()?;
        self.sync_directory(directory)
    }

    /// Replaces the contents of `path` atomically and durably.
    fn replace_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        self.replace_file_without_directory_sync(path, contents)?;
        self.sync_directory(path.parent().unwrap_or(Path::new(".")))
    }

    /// Until the directory is synced, a power loss leaves either the old or the new contents.
    fn replace_file_without_directory_sync(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_extension("tmp");
        let mut file = self.open_file(&temporary_path)?;
        file.set_length(0)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename_file(&temporary_path, path)
    }
}

pub trait File: Send {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Like [`File::write_at`], but leaves `bytes` in the page cache, and sends them to the device at once, so
    /// that a later sync causes no burst.
    fn write_through_cache(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }
    fn set_length(&mut self, length: u64) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

pub trait FileReader: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer`. Fails with [`io::ErrorKind::UnexpectedEof`] if the file ends first, and with
    /// [`io::ErrorKind::InvalidData`] if the device or the file system cannot return the bytes.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills `buffer` only if that needs no wait for the disk, and returns whether it did.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> bool;
    /// Like [`FileReader::read_at`], for bytes that no request needs. It bypasses the page cache if a [`crate::ReadRing`] does.
    fn read_once_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }
    /// Starts loading bytes that [`FileReader::read_at`] will soon ask for.
    fn start_read(&self, _offset: u64, _length: usize) {}
    /// Chooses whether a [`crate::ReadRing`] bypasses the page cache, where the file allows it.
    fn set_direct_reads(&self, _is_direct: bool) {}
    /// Returns a descriptor for a [`crate::ReadRing`], if the file keeps one. It stays open as long as the reader.
    fn get_ring_descriptor(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
}
