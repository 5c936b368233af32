//! Reads a batch of extents past the page cache, with one system call (journal/uncached-reads.md).

use std::cell::RefCell;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use crate::BLOCK_BYTES;
use crate::os_file_system::align_buffer;

/// The reads of one system call. With the next limit, it bounds a thread's buffer to 1.25 MiB.
const QUEUE_DEPTH: usize = 64;
pub const MAX_DIRECT_READ_BYTES: usize = 16 << 10;

/// A descriptor with `O_DIRECT`, and the offsets of at most [`MAX_DIRECT_READ_BYTES`].
pub type DirectRead<'a> = (BorrowedFd<'a>, Range<usize>);

struct ReadRing {
    ring: IoUring,
    allocation: Vec<u8>,
}

/// Blocks until all `reads` have ended, and visits the index and the bytes of each that succeeded. None does if
/// the kernel refuses io_uring, as it does in many containers.
pub fn read_directly(reads: &[DirectRead<'_>], mut visit: impl FnMut(usize, &[u8])) {
    thread_local!(static RING: RefCell<Option<ReadRing>> = RefCell::new(ReadRing::create()));
    RING.with_borrow_mut(|ring| {
        let Some(ring) = ring else { return };
        for (batch_index, batch) in reads.chunks(QUEUE_DEPTH).enumerate() {
            ring.read_batch(batch, |index, bytes| visit(batch_index * QUEUE_DEPTH + index, bytes));
        }
    })
}

fn align_extent(extent: &Range<usize>) -> Range<usize> {
    extent.start / BLOCK_BYTES * BLOCK_BYTES..extent.end.next_multiple_of(BLOCK_BYTES)
}

impl ReadRing {
    fn create() -> Option<ReadRing> {
        // From Linux 6.1 on, these flags wake the thread once per batch instead of once per read.
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(QUEUE_DEPTH as u32);
        Some(ReadRing {
            ring: ring.or_else(|_| IoUring::new(QUEUE_DEPTH as u32)).ok()?,
            allocation: Vec::new(),
        })
    }

    fn read_batch(&mut self, reads: &[DirectRead<'_>], mut visit: impl FnMut(usize, &[u8])) {
        let mut offsets = [0; QUEUE_DEPTH + 1];
        for (index, (_, extent)) in reads.iter().enumerate() {
            offsets[index + 1] = offsets[index] + align_extent(extent).len();
        }
        let buffer = align_buffer(&mut self.allocation, offsets[reads.len()]);
        let address = buffer.as_mut_ptr();
        for (index, (descriptor, extent)) in reads.iter().enumerate() {
            let (descriptor, aligned) = (types::Fd(descriptor.as_raw_fd()), align_extent(extent));
            let read =
                opcode::Read::new(descriptor, address.wrapping_add(offsets[index]), aligned.len() as u32);
            let entry = read.offset(aligned.start as u64).build().user_data(index as u64);
            // SAFETY: The reads have disjoint parts of `buffer`, which is not used again until all have completed.
            unsafe { self.ring.submission().push(&entry) }.expect("a batch fits the queue");
        }
        while self.ring.completion().len() < reads.len() {
            if let Err(error) = self.ring.submit_and_wait(reads.len()) {
                let is_transient =
                    matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN | Errno::NOMEM));
                assert!(is_transient, "cannot submit {} reads: {error}", reads.len());
            }
        }
        for completion in self.ring.completion() {
            let index = completion.user_data() as usize;
            let (extent, bytes) =
                (&reads[index].1, &buffer[offsets[index]..][..completion.result().max(0) as usize]);
            let skipped_bytes = extent.start % BLOCK_BYTES;
            if let Some(bytes) = bytes.get(skipped_bytes..skipped_bytes + extent.len()) {
                visit(index, bytes);
            }
        }
    }
}
