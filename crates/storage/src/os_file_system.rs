//! The operating system's file system.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::{BLOCK_BYTES, DiskSpace, File, FileSystem};

/// Writes of whole aligned blocks use `O_DIRECT` where the file system supports it. The log then evicts
/// nothing from the page cache, and leaves no clean page that a failed sync did not store (journal/log.md).
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

fn add_path<T>(result: io::Result<T>, action: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot {action} {path:?}: {error}")))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let result = fs::File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = add_path(result, "open", path)?;
        Ok(Box::new(OsFile { file, path: path.into(), is_direct: false, aligned_buffer: Vec::new() }))
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        add_path(fs::read(path), "read", path)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        add_path(fs::rename(from, to), "rename", from)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        add_path(fs::remove_file(path), "remove", path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let parent = get_parent(path);
        if !parent.is_dir() && parent != path {
            self.create_directory(parent)?;
        }
        add_path(fs::create_dir_all(path), "create directory", path)?;
        // Also for an existing directory: the process that created it may have crashed before its sync.
        self.sync_directory(parent)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        match add_path(fs::remove_dir_all(path), "remove directory", path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.sync_directory(get_parent(path))),
        }
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let result = fs::read_dir(path).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        });
        let mut names: Vec<String> = add_path(result, "list", path)?;
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        add_path(fs::File::open(path).and_then(|directory| directory.sync_all()), "sync directory", path)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = add_path(rustix::fs::statvfs(path).map_err(Into::into), "get the free space of", path)?;
        Ok(DiskSpace {
            total_bytes: status.f_blocks * status.f_frsize,
            available_bytes: status.f_bavail * status.f_frsize,
        })
    }
}

struct OsFile {
    file: fs::File,
    path: Box<Path>,
    is_direct: bool,
    aligned_buffer: Vec<u8>,
}

impl OsFile {
    fn set_direct(&mut self, is_direct: bool) -> io::Result<()> {
        if self.is_direct != is_direct {
            rustix::fs::fcntl_setfl(&self.file, if is_direct { OFlags::DIRECT } else { OFlags::empty() })?;
            self.is_direct = is_direct;
        }
        Ok(())
    }

    fn write_direct(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.set_direct(true)?;
        if self.aligned_buffer.len() < bytes.len() + BLOCK_BYTES {
            self.aligned_buffer = vec![0; bytes.len() + BLOCK_BYTES];
        }
        let start = self.aligned_buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let aligned_bytes = &mut self.aligned_buffer[start..start + bytes.len()];
        aligned_bytes.copy_from_slice(bytes);
        self.file.write_all_at(aligned_bytes, offset)
    }

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset.is_multiple_of(BLOCK_BYTES as u64) && bytes.len().is_multiple_of(BLOCK_BYTES) {
            match self.write_direct(offset, bytes) {
                // The file system lacks `O_DIRECT`, or needs a larger alignment.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {}
                result => return result,
            }
        }
        self.set_direct(false)?;
        self.file.write_all_at(bytes, offset)
    }
}

impl File for OsFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_path(self.write_bytes(offset, bytes), "write", &self.path)
    }

    fn set_length(&mut self, length: u64) -> io::Result<()> {
        add_path(self.file.set_len(length), "set the length of", &self.path)
    }

    fn sync(&mut self) -> io::Result<()> {
        add_path(self.file.sync_data(), "sync", &self.path)
    }
}
