//! A loop device with direct I/O over a sparse image.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, bail};
use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LO_FLAGS_DIRECT_IO, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config,
};
use serde::Serialize;

use crate::check_errno;

const IMAGE_SIZE_BYTES: u64 = 16 << 30;
/// Equal to the ext4 block size, which satisfies the direct I/O alignment of any backing device.
const BLOCK_SIZE_BYTES: u32 = 4096;
const SECTOR_SIZE_BYTES: u64 = 512;
/// Another process can claim a free device between its allocation and its configuration.
const MAX_ATTACH_ATTEMPTS: usize = 1000;

/// Requests that the device completed. As in `/proc/diskstats`, adjacent requests may be merged
/// and `write_count` includes the empty writes that carry a flush.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct DiskStatistics {
    pub read_bytes: u64,
    pub write_bytes: u64,
    pub read_count: u64,
    pub write_count: u64,
    pub flush_count: u64,
}

impl DiskStatistics {
    pub(crate) fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            read_bytes: combine(self.read_bytes, other.read_bytes),
            write_bytes: combine(self.write_bytes, other.write_bytes),
            read_count: combine(self.read_count, other.read_count),
            write_count: combine(self.write_count, other.write_count),
            flush_count: combine(self.flush_count, other.flush_count),
        }
    }
}

/// The kernel detaches the device and frees the image when its last user closes it.
pub(crate) struct LoopDevice {
    pub path: String,
    /// `MAJOR:MINOR`.
    pub number: String,
    /// Read-only, because some kernels refuse to mount a device that is open for writing.
    pub file: File,
}

impl LoopDevice {
    pub fn create(image: &File) -> Result<Self> {
        image.set_len(IMAGE_SIZE_BYTES).context("cannot extend the disk image")?;
        let control = File::open("/dev/loop-control").context("cannot open /dev/loop-control")?;
        for _ in 0..MAX_ATTACH_ATTEMPTS {
            match Self::attach_image(&control, image) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
                result => return result.context("cannot attach a loop device"),
            }
        }
        bail!("no loop device was free in {MAX_ATTACH_ATTEMPTS} attempts")
    }

    fn attach_image(control: &File, image: &File) -> io::Result<Self> {
        // SAFETY: LOOP_CTL_GET_FREE takes no argument.
        let index = check_errno(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) })?;
        let path = format!("/dev/loop{index}");
        let device = File::options().read(true).write(true).open(&path)?;
        // SAFETY: all-zero bytes are a valid `loop_config`.
        let mut config: loop_config = unsafe { std::mem::zeroed() };
        config.fd = image.as_raw_fd() as u32;
        config.block_size = BLOCK_SIZE_BYTES;
        config.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32 | LO_FLAGS_DIRECT_IO as u32;
        // SAFETY: LOOP_CONFIGURE reads one `loop_config`.
        check_errno(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) })?;
        let number = device.metadata()?.rdev();
        let number = format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number));
        Ok(Self { file: File::open(&path)?, path, number })
    }

    /// The counters include the requests of the device's previous users.
    pub fn read_statistics(&self) -> DiskStatistics {
        let text = fs::read_to_string(format!("/sys/dev/block/{}/stat", self.number)).unwrap_or_default();
        let get_field = |index| text.split_whitespace().nth(index).and_then(|field| field.parse().ok());
        let [read_count, read_sectors, write_count, write_sectors, flush_count] =
            [0, 2, 4, 6, 15].map(|index| get_field(index).unwrap_or(0));
        DiskStatistics {
            read_bytes: read_sectors * SECTOR_SIZE_BYTES,
            write_bytes: write_sectors * SECTOR_SIZE_BYTES,
            read_count,
            write_count,
            flush_count,
        }
    }
}
