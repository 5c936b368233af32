//! Performs the [`BlockReads`] of one worker's requests with io_uring. No call waits for the device.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Instant;

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use crate::block_reads::BlockRead;
use crate::os_file_system::align_buffer;
use crate::{BLOCK_BYTES, BlockReads, MAX_EXTENT_BYTES};

/// The reads in flight. Each has a slot, so the buffers take 2 MiB.
const SLOT_COUNT: usize = 128;
/// Holds an extent that is extended to whole pages.
const SLOT_BYTES: usize = MAX_EXTENT_BYTES + BLOCK_BYTES;
/// On recent kernels, a call that does not wait posts no more.
const MAX_COMPLETIONS_PER_CALL: usize = 20;

/// A request that waits for its [`BlockReads`].
pub trait RingTask {
    fn get_block_reads(&self) -> &BlockReads;
}

struct StartedTask<T> {
    task: T,
    /// The reads that have not ended, and those that still have a slot.
    unfinished_count: usize,
    uncopied_count: usize,
    started_at: Instant,
}

/// Only the thread that has created it may use it.
pub struct ReadRing<T> {
    ring: IoUring,
    /// Never freed, because the kernel may still write to it when the ring is dropped.
    buffers: *mut u8,
    are_buffers_registered: bool,
    /// By slot: the index in `started_tasks`, and the index of the task's read.
    slots: [(usize, usize); SLOT_COUNT],
    free_slots: Vec<usize>,
    /// A task has at least one slot, and keeps the files of its reads open.
    started_tasks: Vec<Option<StartedTask<T>>>,
    free_task_indexes: Vec<usize>,
    queued_tasks: VecDeque<T>,
    /// The slot and the length of each read that has ended.
    finished_reads: VecDeque<(usize, usize)>,
}

impl<T: RingTask> ReadRing<T> {
    /// The kernel signals the eventfd `waker` when reads end. Many containers refuse io_uring.
    pub fn new(waker: BorrowedFd<'_>) -> io::Result<ReadRing<T>> {
        // From Linux 6.1 on, these flags keep completions from interrupting the thread.
        let ring = (IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag())
            .build(SLOT_COUNT as u32)
            .or_else(|_| IoUring::new(SLOT_COUNT as u32))?;
        ring.submitter().register_eventfd(waker.as_raw_fd())?;
        let buffers = align_buffer(Box::leak(Box::default()), SLOT_COUNT * SLOT_BYTES).as_mut_ptr();
        let vector = libc::iovec { iov_base: buffers.cast(), iov_len: SLOT_COUNT * SLOT_BYTES };
        // Saves pinning the pages for each read. `RLIMIT_MEMLOCK` may refuse it.
        // SAFETY: The memory is never freed.
        let are_buffers_registered = unsafe { ring.submitter().register_buffers(&[vector]) }.is_ok();
        Ok(ReadRing {
            ring,
            buffers,
            are_buffers_registered,
            slots: [(0, 0); SLOT_COUNT],
            free_slots: (0..SLOT_COUNT).collect(),
            started_tasks: (0..SLOT_COUNT).map(|_| None).collect(),
            free_task_indexes: (0..SLOT_COUNT).collect(),
            queued_tasks: VecDeque::new(),
            finished_reads: VecDeque::new(),
        })
    }

    /// Returns `task` unless the ring can perform all its pending reads. A task that has waited before `goes_first`, so
    /// that few hold blocks.
    pub fn queue_task(&mut self, task: T, goes_first: bool) -> Result<(), T> {
        let is_supported = |(index, read): (usize, &mut BlockRead)| {
            index < SLOT_COUNT && read.source.get_reader().get_ring_descriptor().is_some()
        };
        let reads = task.get_block_reads();
        if !(reads.is_resumable() && reads.lock_state().iter_pending_reads().all(is_supported)) {
            return Err(task);
        }
        self.queued_tasks.insert(if goes_first { 0 } else { self.queued_tasks.len() }, task);
        Ok(())
    }

    /// Starts the reads of as many queued tasks as have slots, with one system call.
    pub fn submit_reads(&mut self) {
        while let Some(task) = self.queued_tasks.pop_front_if(|task| {
            task.get_block_reads().lock_state().iter_pending_reads().count() <= self.free_slots.len()
        }) {
            self.start_task(task);
        }
        if !self.ring.submission().is_empty() {
            self.enter_kernel();
        }
    }

    fn start_task(&mut self, task: T) {
        let task_index = self.free_task_indexes.pop().expect("fewer tasks than slots are started");
        let mut unfinished_count = 0;
        for (read_index, read) in task.get_block_reads().lock_state().iter_pending_reads() {
            let slot = self.free_slots.pop().expect("the caller has counted the slots");
            self.slots[slot] = (task_index, read_index);
            let descriptor = read.source.get_reader().get_ring_descriptor().expect("a descriptor stays open");
            let descriptor = types::Fd(descriptor.as_raw_fd());
            let offset = read.extent.start / BLOCK_BYTES * BLOCK_BYTES;
            let length = read.extent.end.next_multiple_of(BLOCK_BYTES) - offset;
            assert!(length <= SLOT_BYTES, "extent {:?} exceeds a slot", read.extent);
            let (address, length) = (self.buffers.wrapping_add(slot * SLOT_BYTES), length as u32);
            let entry = match self.are_buffers_registered {
                true => opcode::ReadFixed::new(descriptor, address, length, 0).offset(offset as u64).build(),
                false => opcode::Read::new(descriptor, address, length).offset(offset as u64).build(),
            };
            // SAFETY: Nothing else uses the slot until the read has completed, and the task keeps the descriptor open.
            unsafe { self.ring.submission().push(&entry.user_data(slot as u64)) }
                .expect("the queue has an entry for each slot");
            unfinished_count += 1;
        }
        self.started_tasks[task_index] = Some(StartedTask {
            task,
            unfinished_count,
            uncopied_count: unfinished_count,
            started_at: Instant::now(),
        });
    }

    /// After a transient error, the entries stay queued for the next call.
    fn enter_kernel(&mut self) {
        if let Err(error) = self.ring.submit() {
            let is_transient =
                matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN | Errno::NOMEM));
            assert!(is_transient, "cannot submit reads: {error}");
        }
    }

    /// Finds the reads that have ended. Call [`ReadRing::take_finished_task`] afterwards, until it returns `None`.
    pub fn collect_reads(&mut self) {
        // The remaining completions of a call cause no further signal. The flag can be set although none remains.
        for _ in 0..(SLOT_COUNT - self.free_slots.len()).div_ceil(MAX_COMPLETIONS_PER_CALL) {
            if self.ring.submission().taskrun() {
                self.enter_kernel();
            }
        }
        for completion in self.ring.completion() {
            let slot = completion.user_data() as usize;
            self.started_tasks[self.slots[slot].0]
                .as_mut()
                .expect("a read belongs to a task")
                .unfinished_count -= 1;
            self.finished_reads.push_back((slot, completion.result().max(0) as usize));
        }
    }

    /// Returns a task whose reads have all ended. Its bytes are copied only now, so that they are in the processor's cache.
    pub fn take_finished_task(&mut self) -> Option<T> {
        loop {
            let (slot, length) = self.finished_reads.pop_front()?;
            let (task_index, read_index) = self.slots[slot];
            let started = self.started_tasks[task_index].as_mut().expect("a read belongs to a task");
            // SAFETY: The read has completed, and has written at most the slot.
            let bytes = unsafe { std::slice::from_raw_parts(self.buffers.add(slot * SLOT_BYTES), length) };
            let mut state = started.task.get_block_reads().lock_state();
            let read = &mut state.reads[read_index];
            let skipped_bytes = read.extent.start % BLOCK_BYTES;
            read.bytes = bytes.get(skipped_bytes..skipped_bytes + read.extent.len()).map(Box::from);
            state.needs_blocking_read |= read.bytes.is_none();
            drop(state);
            self.free_slots.push(slot);
            started.uncopied_count -= 1;
            if let Some(started) = self.started_tasks[task_index].take_if(|task| task.uncopied_count == 0) {
                self.free_task_indexes.push(task_index);
                return Some(started.task);
            }
        }
    }

    /// Returns the start of the oldest unfinished read.
    pub fn find_oldest_start(&self) -> Option<Instant> {
        (self.free_slots.len() < SLOT_COUNT).then_some(())?;
        self.started_tasks
            .iter()
            .flatten()
            .filter(|started| started.unfinished_count > 0)
            .map(|started| started.started_at)
            .min()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::os::fd::AsFd;
    use std::sync::Arc;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use rustix::event::{EventfdFlags, eventfd};

    use super::*;
    use crate::{BlockSource, FileReader, FileSystem, OsFileSystem};

    const FILE_BYTES: usize = 100_001;

    struct TestFile(Box<dyn FileReader>, Vec<u8>);

    impl BlockSource for TestFile {
        fn get_reader(&self) -> &dyn FileReader {
            &*self.0
        }
    }

    struct TestTask(BlockReads, Vec<(Arc<TestFile>, Range<usize>)>);

    impl RingTask for TestTask {
        fn get_block_reads(&self) -> &BlockReads {
            &self.0
        }
    }

    fn build_task(extents: Vec<(Arc<TestFile>, Range<usize>)>) -> TestTask {
        let reads = BlockReads::default();
        extents.iter().for_each(|(file, extent)| reads.add_read(file.clone(), extent.clone()));
        TestTask(reads, extents)
    }

    /// The thread sleeps on the eventfd, so a lost signal makes the test hang.
    #[test]
    fn return_the_bytes_of_each_task_when_reads_outnumber_slots() {
        let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
        let files = [false, true].map(|is_direct| {
            let path = directory.path().join(is_direct.to_string());
            let contents: Vec<u8> = (0..FILE_BYTES).map(|_| random.random()).collect();
            std::fs::write(&path, &contents).unwrap();
            let reader = OsFileSystem.open_reader(&path).unwrap();
            reader.set_direct_reads(is_direct);
            Arc::new(TestFile(reader, contents))
        });
        let waker = eventfd(0, EventfdFlags::empty()).unwrap();
        let Ok(mut ring) = ReadRing::new(waker.as_fd()) else { return eprintln!("skipped: no io_uring") };
        for extents in [vec![], vec![(files[0].clone(), 0..MAX_EXTENT_BYTES + 1)]] {
            assert!(ring.queue_task(build_task(extents), false).is_err());
        }
        let task_count = 500;
        for _ in 0..task_count {
            let extents = (0..random.random_range(1..8)).map(|_| {
                let start = random.random_range(0..FILE_BYTES);
                let extent = start..start + random.random_range(1..=MAX_EXTENT_BYTES);
                (files[random.random_range(0..2)].clone(), extent)
            });
            assert!(ring.queue_task(build_task(extents.collect()), random.random()).is_ok());
        }
        let mut finished_tasks = Vec::new();
        while finished_tasks.len() < task_count {
            ring.submit_reads();
            assert!(ring.find_oldest_start().is_some());
            rustix::io::retry_on_intr(|| rustix::io::read(&waker, &mut [0; 8])).unwrap();
            ring.collect_reads();
            finished_tasks.extend(std::iter::from_fn(|| ring.take_finished_task()));
        }
        assert_eq!(ring.find_oldest_start(), None);
        for TestTask(reads, extents) in finished_tasks {
            assert_eq!(reads.start_round(), extents.iter().all(|(_, extent)| extent.end <= FILE_BYTES));
            for (file, extent) in extents.into_iter().filter(|(_, extent)| extent.end <= FILE_BYTES) {
                let mut buffer = vec![0; extent.len()];
                let is_copied = reads.copy_bytes(&*file, extent.start, &mut buffer);
                // A read past the end of the file may have covered this extent, and has failed.
                assert!(if is_copied { buffer == file.1[extent] } else { !reads.start_round() });
            }
        }
    }
}
