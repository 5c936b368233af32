//! A file that holds disk space, so that a node can run after another program has filled its disk.
//!
//! That program would take whatever is free. The file therefore shrinks by one write at a time, just before that write.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::fs::FallocateFlags;
use zonemeta_storage::{BLOCK_BYTES, DiskSpace, File, FileReader, FileSystem, OsFileSystem};

const FILE_NAME: &str = "reserve";
/// An idle worker logs this much in an hour.
const MAX_RESERVE_BYTES: u64 = 16 << 20;
const DISK_SIZE_DIVISOR: u64 = 32;
const BTRFS_MAGIC: u32 = 0x9123_683E;
/// The file is created only if this multiple of its size is free, so a start on a nearly full disk does not fill it.
const MIN_FREE_FACTOR: u64 = 4;

fn compute_reserve_bytes(space: DiskSpace) -> u64 {
    MAX_RESERVE_BYTES.min(space.total_bytes / DISK_SIZE_DIVISOR)
}

pub(crate) fn create_reserve_file(directory: &Path) -> io::Result<()> {
    let space = OsFileSystem.get_space(directory)?;
    if space.available_bytes >= MIN_FREE_FACTOR * compute_reserve_bytes(space) {
        let file = std::fs::File::options().append(true).create(true).open(directory.join(FILE_NAME))?;
        let size_bytes = compute_reserve_bytes(space);
        let mut extent_bytes = size_bytes.max(1);
        // btrfs frees an extent only as a whole, and makes one for each `fallocate`. Release 0.3.0 has made only one.
        if rustix::fs::fstatfs(&file)?.f_type as u32 == BTRFS_MAGIC {
            file.set_len(0)?;
            extent_bytes = BLOCK_BYTES as u64;
        }
        // A file system without `fallocate` has no reserve.
        _ = (0..size_bytes).step_by(extent_bytes as usize).try_for_each(|offset| {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), offset, extent_bytes)
        });
    }
    Ok(())
}

pub(crate) fn has_reserve_file(directory: &Path) -> bool {
    directory.join(FILE_NAME).exists()
}

fn is_out_of_space<T>(result: &io::Result<T>) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    result.as_ref().is_err_and(|error| matches!(error.kind(), StorageFull | QuotaExceeded))
}

/// Gives the log, the manifest and the files of the data directory the space of the reserve file. Tables get none.
#[derive(Clone)]
pub(crate) struct ReserveFileSystem {
    reserve_path: Arc<Mutex<PathBuf>>,
}

impl ReserveFileSystem {
    pub fn new(directory: &Path) -> ReserveFileSystem {
        ReserveFileSystem { reserve_path: Arc::new(directory.join(FILE_NAME).into()) }
    }

    /// Removes the reserve file if it has at most `size_bytes`. Fails if it is missing.
    fn release_bytes(&self, size_bytes: u64) -> io::Result<()> {
        let path = self.reserve_path.lock().unwrap();
        let file = std::fs::File::options().write(true).open(&*path)?;
        let remaining_bytes = file.metadata()?.len().saturating_sub(size_bytes);
        if remaining_bytes > 0 && file.set_len(remaining_bytes).is_ok() {
            return Ok(());
        }
        tracing::error!(path = ?*path, "the disk is full, and the reserve file is used up");
        std::fs::remove_file(&*path)
    }

    /// `operation` needs about `size_bytes`, and must be safe to repeat.
    fn run_with_reserve<T>(
        &self,
        size_bytes: usize,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let step_bytes = size_bytes.next_multiple_of(BLOCK_BYTES).max(BLOCK_BYTES) as u64;
        loop {
            let result = operation();
            if !is_out_of_space(&result) || self.release_bytes(step_bytes).is_err() {
                return result;
            }
        }
    }

    /// A failed sync may have dropped its pages, so it is never repeated. The next process gets the space.
    fn check_sync(&self, result: io::Result<()>) -> io::Result<()> {
        if is_out_of_space(&result) {
            _ = self.release_bytes(MAX_RESERVE_BYTES / 4);
        }
        result
    }
}

impl FileSystem for ReserveFileSystem {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let file = self.run_with_reserve(0, || OsFileSystem.open_file(path))?;
        Ok(Box::new(ReserveBackedFile { file, fs: self.clone() }))
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        OsFileSystem.read_file(path)
    }

    fn open_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        OsFileSystem.open_reader(path)
    }

    fn open_direct_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        OsFileSystem.open_direct_reader(path)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.run_with_reserve(0, || OsFileSystem.rename_file(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.run_with_reserve(0, || OsFileSystem.create_directory(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.check_sync(OsFileSystem.sync_directory(path))
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        OsFileSystem.get_space(path)
    }

    fn sync_file_and_directory(&self, file: &mut dyn File, directory: &Path) -> io::Result<()> {
        OsFileSystem.sync_file_and_directory(file, directory)
    }
}

struct ReserveBackedFile {
    file: Box<dyn File>,
    fs: ReserveFileSystem,
}

impl File for ReserveBackedFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.fs.run_with_reserve(bytes.len(), || self.file.write_at(offset, bytes))
    }

    fn write_through_cache(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_through_cache(offset, bytes)
    }

    fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.fs.check_sync(self.file.sync())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::thread::UnshareFlags;
    use zonemeta_engine::{EngineOptions, TieredEngine};

    use super::*;

    fn run_command(command: &mut Command) {
        assert!(command.status().unwrap().success(), "{command:?} failed");
    }

    #[test]
    fn rewrite_a_damaged_manifest_on_a_full_disk() {
        // SAFETY: The flags leave the table of file descriptors shared.
        if unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.is_err() {
            return eprintln!("skipped: mounting a tmpfs needs root");
        }
        let directory = tempfile::tempdir().unwrap();
        let (path, engine_path) = (directory.path(), directory.path().join("engine"));
        run_command(Command::new("mount").args(["--make-rprivate", "/"]));
        run_command(Command::new("mount").args(["-t", "tmpfs", "-o", "size=4m", "none"]).arg(path));
        create_reserve_file(path).unwrap();
        let fs = Arc::new(ReserveFileSystem::new(path));
        fs.create_directory(&engine_path).unwrap();
        let engine = TieredEngine::open(fs, &engine_path, EngineOptions::create_for_tests(0)).unwrap();
        let manifest_path = engine_path.join("manifest");
        let expected = std::fs::read(&manifest_path).unwrap();
        std::fs::write(&manifest_path, vec![0; expected.len()]).unwrap();
        std::fs::write(path.join("filler"), vec![1; 4 << 20]).unwrap_err();

        while engine.run_scrub(&mut |_| Ok(())).unwrap() {}
        assert!(std::fs::read(&manifest_path).unwrap() == expected, "the manifest is still damaged");
        run_command(Command::new("umount").arg("--lazy").arg(path));
    }

    #[test]
    fn free_part_of_the_reserve_on_btrfs() {
        // SAFETY: The flags leave the table of file descriptors shared.
        if unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.is_err() {
            return eprintln!("skipped: mounting needs root");
        }
        let (image, directory) = (tempfile::NamedTempFile::new().unwrap(), tempfile::tempdir().unwrap());
        let path = directory.path();
        image.as_file().set_len(256 << 20).unwrap();
        run_command(Command::new("mount").args(["--make-rprivate", "/"]));
        let is_successful =
            |command: &mut Command| command.output().is_ok_and(|output| output.status.success());
        if !is_successful(Command::new("mkfs.btrfs").arg(image.path()))
            || !is_successful(Command::new("mount").args(["-o", "loop"]).args([image.path(), path]))
        {
            return eprintln!("skipped: mkfs.btrfs, btrfs or loop devices are missing");
        }
        let measure_available_bytes = || {
            rustix::fs::syncfs(std::fs::File::open(path).unwrap()).unwrap();
            OsFileSystem.get_space(path).unwrap().available_bytes
        };
        create_reserve_file(path).unwrap();
        let initial_bytes = measure_available_bytes();
        ReserveFileSystem::new(path).release_bytes(1 << 20).unwrap();
        let freed_bytes = measure_available_bytes() - initial_bytes;
        run_command(Command::new("umount").arg("--lazy").arg(path));
        assert_eq!(freed_bytes, 1 << 20);
    }
}
