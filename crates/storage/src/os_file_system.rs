//! The operating system's file system.

use std::io::Read;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::{fs, io};

use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
use rustix::fs::{Advice, OFlags};
use rustix::io::{Errno, ReadWriteFlags};

use crate::{BLOCK_BYTES, DiskSpace, File, FileReader, FileSystem};

/// After this many consecutive hits, a file is read without a check of the page cache.
const UNCHECKED_HIT_COUNT: i32 = 32;
/// After this many consecutive misses, only one read of a file in [`MISS_SAMPLE_INTERVAL`] tries the page cache.
const SAMPLED_MISS_COUNT: i32 = 32;
const MISS_SAMPLE_INTERVAL: i32 = 16;
/// Under a lower `RLIMIT_NOFILE`, a second descriptor for each table could leave none for a new table.
const MIN_DIRECT_DESCRIPTOR_LIMIT: u64 = 16_384;
/// No reader of [`FileSystem::open_reader`] keeps one of this last fraction of the descriptors. The kernel assigns the
/// lowest free one, so that needs no count.
const RESERVED_DESCRIPTOR_DIVISOR: u64 = 2;

/// Writes of whole aligned blocks use `O_DIRECT` where the file system supports it. The log then evicts
/// nothing from the page cache, and leaves no clean page that a failed sync did not store (journal/log.md).
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

fn add_path<T>(result: io::Result<T>, action: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot {action} {path:?}: {error}")))
}

/// Linux reports a bad sector, or a failed checksum of the device or the file system, by these numbers.
fn classify_read_error<T>(result: io::Result<T>, action: &str, path: &Path) -> io::Result<T> {
    let result = result.map_err(|error| match Errno::from_io_error(&error) {
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG | Errno::UCLEAN) => {
            io::Error::new(io::ErrorKind::InvalidData, error)
        }
        _ => error,
    });
    add_path(result, action, path)
}

fn read_descriptor_limit() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns `length` bytes of `allocation` at an address that `O_DIRECT` accepts.
pub(crate) fn align_buffer(allocation: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if allocation.len() < length + BLOCK_BYTES {
        *allocation = vec![0; length + BLOCK_BYTES];
    }
    let start = allocation.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    &mut allocation[start..start + length]
}

fn is_sync_unavailable(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput)
}

impl OsFileSystem {
    /// Makes the name of `path` durable, unless its directory is unreadable or supports no sync.
    pub fn sync_name(&self, path: &Path) -> io::Result<()> {
        match self.sync_directory(get_parent(path)) {
            Err(error) if is_sync_unavailable(&error) => Ok(()),
            result => result,
        }
    }
}

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let result = fs::File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = add_path(result, "open", path)?;
        Ok(Box::new(OsFile { file, path: path.into(), is_direct: false, aligned_buffer: Vec::new() }))
    }

    /// Drops the file's clean pages first. After a failed sync of a buffered write they hold data that the disk
    /// lacks, and no later sync writes them.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let mut contents = Vec::new();
        let result = fs::File::open(path).and_then(|mut file| {
            _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
            file.read_to_end(&mut contents)
        });
        classify_read_error(result, "read", path).map(|_| contents)
    }

    fn open_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let reader = OsReader::open(path)?;
        Ok(if reader.may_keep_descriptor() {
            Box::new(reader)
        } else {
            Box::new(ReopeningReader { length: reader.get_length()?, path: reader.path })
        })
    }

    fn open_direct_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let reader = OsReader::open(path)?;
        Ok(if reader.try_enable_direct() {
            Box::new(DirectReader { reader, block_bytes: BLOCK_BYTES })
        } else {
            Box::new(reader)
        })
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
        let has_existed = path.is_dir();
        add_path(fs::create_dir_all(path), "create directory", path)?;
        // Also for an existing directory: the process that created it may have crashed before its sync.
        // The parent of a mount point or of a prepared directory may be unreadable, or on a read-only image.
        if has_existed { self.sync_name(path) } else { self.sync_directory(parent) }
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

    /// The two syncs overlap, so on a slow disk they take the time of one.
    fn sync_file_and_directory(&self, file: &mut dyn File, directory: &Path) -> io::Result<()> {
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().spawn_scoped(scope, || self.sync_directory(directory));
            file.sync()?;
            match thread {
                Ok(thread) => thread.join().expect("a sync does not panic"),
                Err(_) => self.sync_directory(directory),
            }
        })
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
        let aligned_bytes = align_buffer(&mut self.aligned_buffer, bytes.len());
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

    /// Waits for the writeback of the earlier bytes, so that at most one write is queued at the device.
    fn write_and_submit(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.set_direct(false)?;
        self.file.write_all_at(bytes, offset)?;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: The descriptor is open, and the call takes no pointer.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } {
            0 => Ok(()),
            _ => Some(io::Error::last_os_error())
                .filter(|error| error.kind() != io::ErrorKind::Unsupported)
                .map_or(Ok(()), Err),
        }
    }
}

impl File for OsFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_path(self.write_bytes(offset, bytes), "write", &self.path)
    }

    fn write_through_cache(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_path(self.write_and_submit(offset, bytes), "write", &self.path)
    }

    fn set_length(&mut self, length: u64) -> io::Result<()> {
        add_path(self.file.set_len(length), "set the length of", &self.path)
    }

    fn sync(&mut self) -> io::Result<()> {
        add_path(self.file.sync_data(), "sync", &self.path)
    }
}

struct OsReader {
    /// Opened when `is_direct` is first set.
    direct_file: OnceLock<Option<fs::File>>,
    is_direct: AtomicBool,
    /// The consecutive hits of [`FileReader::try_read_at`], or minus its misses. Threads may lose each other's updates.
    hit_streak: AtomicI32,
    file: fs::File,
    path: Box<Path>,
}

impl FileReader for OsReader {
    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(self.file.metadata(), "get the length of", &self.path)?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        classify_read_error(self.file.read_exact_at(buffer, offset), "read", &self.path)
    }

    /// An error, like a file system without `RWF_NOWAIT`, is left to the blocking read that follows.
    ///
    /// On recent kernels a miss also starts the read. That would escape admission control, and block when the
    /// device's queue is full. While a file has misses, a second system call therefore checks the page cache first.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let (length, streak) = (buffer.len(), self.hit_streak.load(Ordering::Relaxed));
        if streak <= -SAMPLED_MISS_COUNT && streak % MISS_SAMPLE_INTERVAL != 0 {
            self.hit_streak.store(streak - 1, Ordering::Relaxed);
            return false;
        }
        let buffers = &mut [io::IoSliceMut::new(buffer)];
        let is_read = (streak == UNCHECKED_HIT_COUNT || self.may_be_cached(offset, length as u64))
            && rustix::io::preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(length);
        match is_read {
            true if streak == UNCHECKED_HIT_COUNT => {}
            true => self.hit_streak.store(streak.max(0) + 1, Ordering::Relaxed),
            false => self.hit_streak.store(streak.clamp(-SAMPLED_MISS_COUNT, 0) - 1, Ordering::Relaxed),
        }
        is_read
    }

    fn set_direct_reads(&self, is_direct: bool) {
        let open_file = || {
            (read_descriptor_limit() >= MIN_DIRECT_DESCRIPTOR_LIMIT).then_some(())?;
            Some(
                OsReader::open(&self.path)
                    .ok()
                    .filter(|reader| reader.may_keep_descriptor() && reader.try_enable_direct())?
                    .file,
            )
        };
        let is_direct = is_direct && self.direct_file.get_or_init(open_file).is_some();
        self.is_direct.store(is_direct, Ordering::Release);
    }

    fn get_ring_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.get_direct_file().unwrap_or(&self.file).as_fd())
    }

    /// Any error is left to the read through the page cache.
    fn read_once_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.get_direct_file().map(|file| read_aligned_blocks(file, BLOCK_BYTES, offset, buffer)) {
            Some(Ok(())) => Ok(()),
            _ => self.read_at(offset, buffer),
        }
    }

    fn start_read(&self, offset: u64, length: usize) {
        if let Some(length) = NonZeroU64::new(length as u64) {
            _ = rustix::fs::fadvise(&self.file, offset, Some(length), Advice::WillNeed);
        }
    }
}

/// A reader that has a descriptor only during a read. After the file's removal, reads fail with
/// [`io::ErrorKind::NotFound`].
struct ReopeningReader {
    path: Box<Path>,
    length: u64,
}

impl FileReader for ReopeningReader {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        OsReader::open(&self.path)?.read_at(offset, buffer)
    }

    /// Opening a file can wait for the disk.
    fn try_read_at(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
}

/// Fills `buffer` by one read whose offset and length are extended to multiples of `block_bytes`.
fn read_aligned_blocks(
    file: &fs::File,
    block_bytes: usize,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    let (skipped_bytes, mut allocation) = (offset as usize % block_bytes, Vec::new());
    let blocks = align_buffer(&mut allocation, (skipped_bytes + buffer.len()).next_multiple_of(block_bytes));
    let length = file.read_at(blocks, offset - skipped_bytes as u64)?;
    let bytes = blocks[..length].get(skipped_bytes..skipped_bytes + buffer.len());
    buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
    Ok(())
}

/// A reader with `O_DIRECT`.
struct DirectReader {
    reader: OsReader,
    /// Offsets and lengths are extended to multiples of this.
    block_bytes: usize,
}

impl FileReader for DirectReader {
    fn get_length(&self) -> io::Result<u64> {
        self.reader.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let DirectReader { ref reader, block_bytes } = *self;
        match read_aligned_blocks(&reader.file, block_bytes, offset, buffer) {
            // The device or the file system needs a larger alignment.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                rustix::fs::fcntl_setfl(
                    &reader.file,
                    rustix::fs::fcntl_getfl(&reader.file)? - OFlags::DIRECT,
                )?;
                reader.read_at(offset, buffer)
            }
            result => classify_read_error(result, "read", &reader.path),
        }
    }

    fn try_read_at(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
}

impl OsReader {
    fn open(path: &Path) -> io::Result<OsReader> {
        // Access times would cost journal writes. `O_NOATIME` is refused for a file of another user.
        let file = classify_read_error(fs::File::open(path), "open", path)?;
        _ = rustix::fs::fcntl_setfl(&file, OFlags::NOATIME);
        _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        Ok(OsReader {
            direct_file: OnceLock::new(),
            is_direct: false.into(),
            hit_streak: 0.into(),
            file,
            path: path.into(),
        })
    }

    fn get_direct_file(&self) -> Option<&fs::File> {
        self.is_direct.load(Ordering::Acquire).then(|| self.direct_file.get()?.as_ref())?
    }

    fn may_keep_descriptor(&self) -> bool {
        let limit = read_descriptor_limit();
        (self.file.as_raw_fd() as u64) < limit - limit / RESERVED_DESCRIPTOR_DIVISOR
    }

    fn try_enable_direct(&self) -> bool {
        let flags = rustix::fs::fcntl_getfl(&self.file);
        flags.and_then(|flags| rustix::fs::fcntl_setfl(&self.file, flags | OFlags::DIRECT)).is_ok()
    }

    /// Also true if the kernel lacks or refuses `cachestat`.
    fn may_be_cached(&self, offset: u64, length: u64) -> bool {
        let range = cachestat_range { off: offset, len: length };
        let mut status =
            cachestat { nr_cache: 0, nr_dirty: 0, nr_writeback: 0, nr_evicted: 0, nr_recently_evicted: 0 };
        // SAFETY: The descriptor is open, and both pointers are valid for the call.
        let result = unsafe {
            libc::syscall(__NR_cachestat.into(), self.file.as_raw_fd(), &raw const range, &raw mut status, 0)
        };
        let page_bytes = rustix::param::page_size() as u64;
        result != 0 || status.nr_cache >= (offset + length).div_ceil(page_bytes) - offset / page_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No device has blocks of 8 bytes, so the kernel refuses the direct read as it does on a device with large ones.
    #[test]
    fn read_through_cache_when_device_needs_larger_alignment() {
        let path = std::env::current_exe().unwrap();
        let (reader, mut expected, mut actual) = (OsReader::open(&path).unwrap(), [0; 20], [0; 20]);
        reader.read_at(9, &mut expected).unwrap();
        _ = rustix::fs::fcntl_setfl(&reader.file, OFlags::DIRECT);
        DirectReader { reader, block_bytes: 8 }.read_at(9, &mut actual).unwrap();
        assert_eq!(actual, expected);
    }

    #[test]
    fn read_the_same_bytes_with_and_without_the_page_cache() {
        let reader = OsReader::open(&std::env::current_exe().unwrap()).unwrap();
        reader.set_direct_reads(true);
        let (last_offset, mut expected, mut actual) =
            (reader.get_length().unwrap() - 9000, [0; 9000], [0; 9000]);
        for offset in [0, 4095, last_offset] {
            reader.read_at(offset, &mut expected).and(reader.read_once_at(offset, &mut actual)).unwrap();
            assert_eq!(actual, expected, "offset={offset}");
        }
        let error = reader.read_once_at(last_offset + 1, &mut actual).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn find_cached_bytes_again_after_a_streak_of_misses() {
        let reader = OsReader::open(&std::env::current_exe().unwrap()).unwrap();
        reader.read_at(0, &mut [0; 8]).unwrap();
        if !reader.try_read_at(0, &mut [0; 8]) {
            return eprintln!("skipped: the file system lacks RWF_NOWAIT");
        }
        assert!((0..1000).all(|_| !reader.try_read_at(1 << 40, &mut [0; 8])));
        let hits = Vec::from_iter((0..1000).map(|_| reader.try_read_at(0, &mut [0; 8])));
        assert!(!hits[0] && hits[MISS_SAMPLE_INTERVAL as usize..].iter().all(|&is_hit| is_hit));
    }

    /// Like squashfs and erofs, procfs answers `fsync` with `EINVAL`.
    #[test]
    fn accept_existing_directory_whose_parent_cannot_be_synced() {
        OsFileSystem.sync_directory(Path::new("/proc")).unwrap_err();
        OsFileSystem.create_directory(Path::new("/proc/self")).unwrap();
    }
}
