//! The read job of one request. It stops at a work limit, so that a long read cannot delay the short ones.
//!
//! No request shows how many rows it will read. A job that exceeds the limit returns to its worker, which repeats it
//! without one, on the few threads that long reads may take (`worker/long_reads.rs`).

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use zonemeta_protocol::{Flow, MonotonicTime, Rejection};
use zonemeta_replication::{ReadOutput, RequestRead};
use zonemeta_storage::{Engine, NonblockingReader, RowReader, RowVisitor, ScanEnd, ScanStep, StorageResult};

use crate::effect::{JobResult, catch_damage};

/// Above a scan of 1,000 ordinary records, and above the largest row.
const MAX_SHORT_READ_BYTES: usize = 2 << 20;
/// The limit while [`LONG_READ_BURST_COUNT`] reads of the shard have exceeded the other and are unfinished. It bounds
/// the work that a burst of long reads wastes.
const MAX_BURST_READ_BYTES: usize = 128 << 10;
const LONG_READ_BURST_COUNT: usize = 4;
const ROW_OVERHEAD_BYTES: usize = 64;
/// The cost of a scan that has skipped as many deleted rows as the engine allows.
const INCOMPLETE_SCAN_BYTES: usize = 256 << 10;
/// A peer's copy of a block arrives within about this time.
const DAMAGE_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

pub(crate) struct RequestJob {
    pub read: RequestRead,
    pub flow: Flow,
    pub service_id: u64,
    pub queue_deadline: MonotonicTime,
    /// The service holds one reference, and so does each `long_read_token`.
    pub long_read_tokens: Weak<()>,
    /// Present once the job has exceeded [`MAX_SHORT_READ_BYTES`].
    pub long_read_token: Option<Arc<()>>,
}

/// The [`ReadOutput`] of a read that has not finished.
pub(crate) struct FailedRead(pub RequestRead, pub Rejection);

impl RequestJob {
    /// Repeats an attempt of the worker, whose work is bounded. Any error but a miss recurs on the read pool.
    pub fn try_read(&mut self, engine: &dyn Engine) -> Option<ReadOutput> {
        let RequestRead { block_reads, function, .. } = &mut self.read;
        block_reads.start_round().then(|| function(&NonblockingReader { engine, block_reads }).ok())?
    }

    /// Returns [`JobResult::WorkLimitExceeded`] or [`JobResult::Read`].
    pub fn run_with_limit(mut self, engine: &dyn RowReader) -> StorageResult<JobResult> {
        let is_burst = self.long_read_tokens.strong_count() > LONG_READ_BURST_COUNT;
        let reader = LimitedReader {
            reader: self.read.snapshot.as_deref().unwrap_or(engine),
            max_bytes: if is_burst { MAX_BURST_READ_BYTES } else { MAX_SHORT_READ_BYTES },
            read_bytes: AtomicUsize::new(0),
            has_stopped: AtomicBool::new(false),
        };
        let result = (self.read.function)(&reader);
        if result.is_err() && reader.has_stopped.into_inner() {
            self.long_read_token = self.long_read_tokens.upgrade().filter(|_| !is_burst);
            return Ok(JobResult::WorkLimitExceeded { job: Box::new(self), permit: None });
        }
        self.finish_read(result)
    }

    /// Returns [`JobResult::Read`].
    pub fn run_without_limit(mut self, engine: &dyn RowReader) -> StorageResult<JobResult> {
        let result = (self.read.function)(self.read.snapshot.as_deref().unwrap_or(engine));
        self.finish_read(result)
    }

    fn finish_read(self, result: StorageResult<ReadOutput>) -> StorageResult<JobResult> {
        Ok(match catch_damage(result)? {
            Some(output) => self.build_result(|_| output),
            None => self.reject_read(DAMAGE_REJECTION),
        })
    }

    pub fn reject_read(self, rejection: Rejection) -> JobResult {
        self.build_result(|read| Box::new(FailedRead(read, rejection)))
    }

    pub fn build_result(self, build_output: impl FnOnce(RequestRead) -> ReadOutput) -> JobResult {
        let (shard_id, service_id, reply_id) =
            (self.flow.shard_id, self.service_id, Some(self.read.reply_id));
        JobResult::Read {
            shard_id,
            service_id,
            reply_id,
            output: Some(build_output(self.read)),
            permit: None,
        }
    }
}

/// Fails the first read or row after `max_bytes`. One thread uses it.
struct LimitedReader<'a> {
    reader: &'a dyn RowReader,
    max_bytes: usize,
    read_bytes: AtomicUsize,
    has_stopped: AtomicBool,
}

impl LimitedReader<'_> {
    fn add_read_bytes(&self, size_bytes: usize) {
        self.read_bytes.store(self.read_bytes.load(Ordering::Relaxed) + size_bytes, Ordering::Relaxed);
    }

    fn check_limit(&self) -> StorageResult<()> {
        if self.read_bytes.load(Ordering::Relaxed) <= self.max_bytes {
            return Ok(());
        }
        self.has_stopped.store(true, Ordering::Relaxed);
        Err(std::io::Error::from(std::io::ErrorKind::Interrupted).into())
    }
}

impl RowReader for LimitedReader<'_> {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.check_limit()?;
        let value = self.reader.get(key)?;
        self.add_read_bytes(ROW_OVERHEAD_BYTES + value.as_ref().map_or(0, Bytes::len));
        Ok(value)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        self.check_limit()?;
        let mut result = Ok(());
        let scan_end = self.reader.scan(start, end, &mut |key, value| {
            result = self.check_limit();
            self.add_read_bytes(ROW_OVERHEAD_BYTES + value.len());
            if result.is_ok() { visitor(key, value) } else { ScanStep::Stop }
        })?;
        if matches!(scan_end, ScanEnd::Incomplete(_)) {
            self.add_read_bytes(INCOMPLETE_SCAN_BYTES);
        }
        result.map(|()| scan_end)
    }
}
