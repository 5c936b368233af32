//! A node's data disk: ext4 on a loop device, or a plain directory without privileges.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};

use crate::command::{CleanupGuard, run_program};
use crate::loop_device::{DiskStatistics, LoopDevice};
use crate::namespaces::Namespaces;
use crate::{check_errno, lock_mutex};

const EXT4_IOC_SHUTDOWN: rustix::ioctl::Opcode = rustix::ioctl::opcode::read::<u32>(b'X', 125);
/// Its argument is the start, the length and the shortest extent to discard.
const FITRIM: rustix::ioctl::Opcode = rustix::ioctl::opcode::read_write::<[u64; 3]>(b'X', 121);
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
/// Lazy initialization would write in the background during the measurement. Discarding a large image would stall
/// the file system that holds the images of the other nodes.
const FORMAT_OPTIONS: &str =
    "-q -F -b 4096 -m 0 -N 65536 -J size=64 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard";
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Disk {
    directory: PathBuf,
    _guard: CleanupGuard,
    device: Option<LoopDevice>,
    /// Device requests that the node did not cause: those of formatting and of previous users.
    excluded_statistics: Mutex<DiskStatistics>,
}

impl Disk {
    /// Creates a plain directory with a unique name in `node_directory`.
    pub fn create(node_directory: &Path) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("disk-").tempdir_in(node_directory)?;
        // The node may still be writing when the first attempt runs.
        let script = r#"umount -l "$1"; rm -rf "$1" || { sleep 1; rm -rf "$1"; }"#;
        let guard = CleanupGuard::spawn(script, &[directory.path().as_os_str()])?;
        let excluded_statistics = Mutex::default();
        Ok(Self { directory: directory.keep(), _guard: guard, device: None, excluded_statistics })
    }

    /// Mounts the file system of `image_path`, or of an unlinked image, over the directory. An empty image is
    /// formatted. On failure the plain directory stays usable.
    pub fn attach_device(&mut self, namespaces: Namespaces, image_path: Option<&Path>) -> Result<()> {
        namespaces.check_private()?;
        let image = match image_path {
            Some(path) => File::options().read(true).write(true).create(true).truncate(false).open(path),
            None => tempfile::tempfile_in(&self.directory),
        };
        let image = image.context("cannot create a disk image")?;
        image.try_lock().context("another testbed uses the disk image")?;
        let is_empty = image.metadata()?.len() == 0;
        let device = LoopDevice::create(&image)?;
        if is_empty {
            format_device(&device)?;
        }
        self.mount_device(&device)?;
        self.excluded_statistics = Mutex::new(device.read_statistics());
        self.device = Some(device);
        Ok(())
    }

    /// Returns the free blocks to the file system that holds the image, and keeps doing so until [`Self::stop_discards`].
    pub fn start_discards(&self) -> Result<()> {
        if self.device.is_some() {
            let (directory, mut range) = (File::open(&self.directory)?, [0, u64::MAX, 0]);
            // SAFETY: FITRIM reads and writes three `u64`.
            check_errno(unsafe { libc::ioctl(directory.as_raw_fd(), FITRIM as _, &mut range) })
                .with_context(|| format!("cannot discard the free blocks at {:?}", self.directory))?;
            mount_remount(&self.directory, MountFlags::NOATIME, c"discard")?;
        }
        Ok(())
    }

    pub fn stop_discards(&self) -> Result<()> {
        if self.device.is_some() {
            mount_remount(&self.directory, MountFlags::NOATIME, c"nodiscard")?;
        }
        Ok(())
    }

    pub fn get_device(&self) -> Option<&LoopDevice> {
        self.device.as_ref()
    }

    /// A subdirectory, so that the node does not see `lost+found`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Stops the file system without writing its dirty pages or committing its journal.
    pub fn shut_down(&self) -> Result<()> {
        if self.device.is_some() {
            let directory = File::open(&self.directory)?;
            let flags = EXT4_GOING_FLAGS_NOLOGFLUSH;
            // SAFETY: EXT4_IOC_SHUTDOWN reads one `u32`.
            check_errno(unsafe { libc::ioctl(directory.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &flags) })
                .with_context(|| format!("cannot shut down the file system at {:?}", self.directory))?;
        }
        Ok(())
    }

    /// Drops the page cache and replays the journal. The node must have exited.
    pub fn remount(&self) -> Result<()> {
        let Some(device) = &self.device else { return Ok(()) };
        self.unmount_device()?;
        self.mount_device(device)
    }

    /// Replaces the file system by an empty one. The node must have exited.
    pub fn erase(&self) -> Result<()> {
        let Some(device) = &self.device else {
            return fs::remove_dir_all(self.get_data_directory()).context("cannot erase the data directory");
        };
        self.unmount_device()?;
        let mut excluded = lock_mutex(&self.excluded_statistics);
        let retained = device.read_statistics().combine_fields(*excluded, u64::saturating_sub);
        format_device(device)?;
        *excluded = device.read_statistics().combine_fields(retained, u64::saturating_sub);
        self.mount_device(device)
    }

    pub fn get_statistics(&self) -> Option<DiskStatistics> {
        let excluded = lock_mutex(&self.excluded_statistics);
        Some(self.device.as_ref()?.read_statistics().combine_fields(*excluded, u64::saturating_sub))
    }

    fn mount_device(&self, device: &LoopDevice) -> Result<()> {
        mount(&device.path, &self.directory, "ext4", MountFlags::NOATIME, c"noinit_itable")
            .with_context(|| format!("cannot mount {} at {:?}", device.path, self.directory))
    }

    /// Retries because a child that another thread is spawning holds copies of our descriptors.
    fn unmount_device(&self) -> Result<()> {
        let deadline = Instant::now() + UNMOUNT_TIMEOUT;
        loop {
            match unmount(&self.directory, UnmountFlags::empty()) {
                Err(Errno::BUSY) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(5)),
                result => return result.with_context(|| format!("cannot unmount {:?}", self.directory)),
            }
        }
    }
}

fn format_device(device: &LoopDevice) -> Result<()> {
    let arguments: Vec<_> = FORMAT_OPTIONS.split(' ').chain([device.path.as_str()]).collect();
    run_program("mkfs.ext4", &arguments, "").map(drop)
}
