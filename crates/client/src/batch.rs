//! Batches: independent operations with one deadline and a result each.

use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use zonemeta_memory::{MemoryClass, Reservation};
use zonemeta_protocol::limits::{MAX_BATCH_ITEMS, validate_range};
use zonemeta_protocol::{Error, ErrorCode, Operation, Output};

use crate::client::Client;
use crate::config::Completion;
use crate::errors::build_retry_later;
use crate::options::Options;
use crate::validation::estimate_size_bytes;

/// The size of a record is unknown until it arrives, so few gets run at once.
const MAX_OUTSTANDING_GET_COUNT: usize = 128;
/// Applies while records are likely to exceed the limits below, so that few are fetched in vain.
const MAX_OUTSTANDING_LARGE_GET_COUNT: usize = 2;
/// A write in progress has several decoded copies, here and on its leader. Later ones start as earlier ones end.
const MAX_OUTSTANDING_WRITE_BYTES: usize = 2 << 20;
/// A batch is stalled after its timeout divided by this without a result. Nine stalls let all of its gets start.
const TIMEOUT_PER_STALL: u32 = 16;
/// Once the records of a batch have this size, its remaining gets fail with `retry_later`.
const MAX_RECORD_BYTES: usize = 16 << 20;
/// Smaller records need no reservation.
const MIN_LARGE_RECORD_BYTES: usize = 2 << 10;

impl Client {
    /// Runs up to 1,000 operations concurrently, in no defined order, and returns their results in request
    /// order. A batch is not atomic.
    pub async fn execute_batch(
        &self,
        operations: Vec<Operation>,
        options: Options,
    ) -> Result<Vec<Result<Output, Error>>, Error> {
        validate_range("requests count", operations.len(), 0, MAX_BATCH_ITEMS)?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut batch = Batch {
            receiver,
            results: vec![None; operations.len()],
            outstanding_count: 0,
            stalled_count: 0,
            write_sizes: vec![0; operations.len()],
            outstanding_write_bytes: 0,
            stalled_write_bytes: 0,
            record_bytes: 0,
            reservation: self.memory.get_account(MemoryClass::BatchRecords).reserve_bytes(0),
            large_record_bytes: 0,
        };
        let start_time = Instant::now();
        let mut operations: Vec<_> = operations.into_iter().enumerate().collect();
        operations.sort_by_cached_key(|(_, operation)| is_get(operation));
        for (index, operation) in operations {
            let is_get = is_get(&operation);
            batch.wait_for_capacity(is_get, options.get_request_timeout() / TIMEOUT_PER_STALL).await;
            if !is_get {
                batch.write_sizes[index] = estimate_size_bytes(&operation);
                batch.outstanding_write_bytes += batch.write_sizes[index];
            }
            if is_get && batch.record_bytes >= MAX_RECORD_BYTES {
                batch.results[index] = Some(Err(batch.build_size_error()));
                continue;
            }
            let timeout = options.timeout.saturating_sub(start_time.elapsed());
            self.submit(operation, Options { timeout, ..options }, index as u64, &sender);
            batch.outstanding_count += 1;
        }
        drop(sender);
        while batch.outstanding_count > 0 && batch.receive_result().await {}
        let build_error =
            || Err(Error::new(ErrorCode::OutcomeUnknown, "the client's runtime stopped during the batch"));
        Ok(batch.results.into_iter().map(|result| result.unwrap_or_else(build_error)).collect())
    }
}

struct Batch {
    receiver: mpsc::UnboundedReceiver<Completion>,
    results: Vec<Option<Result<Output, Error>>>,
    outstanding_count: usize,
    /// The operations that are presumed to wait for unavailable shards, and do not count toward the limit of gets.
    stalled_count: usize,
    /// By operation, in bytes.
    write_sizes: Vec<usize>,
    outstanding_write_bytes: usize,
    /// Like `stalled_count`, for the limit of writes.
    stalled_write_bytes: usize,
    record_bytes: usize,
    reservation: Reservation,
    /// The latest record in `reservation`.
    large_record_bytes: usize,
}

fn is_get(operation: &Operation) -> bool {
    matches!(
        operation.get_unbound(),
        Operation::GetObject { .. } | Operation::GetVersion { .. } | Operation::GetRecordOrMarker { .. }
    )
}

impl Batch {
    fn build_size_error(&self) -> Error {
        let message = format!(
            "records reached the limit of {MAX_RECORD_BYTES} bytes in this batch, or {} in all batches",
            self.reservation.get_account().get_limit_bytes()
        );
        build_retry_later(message, None)
    }

    async fn wait_for_capacity(&mut self, is_get: bool, stall_timeout: Duration) {
        while !self.has_capacity(is_get) {
            match tokio::time::timeout(stall_timeout, self.receive_result()).await {
                Ok(true) => {}
                Ok(false) => return,
                // As many of the next operations may be for the same shards.
                Err(_) if is_get => self.stalled_count += self.outstanding_count,
                Err(_) => self.stalled_write_bytes += self.outstanding_write_bytes,
            }
        }
    }

    fn has_capacity(&self, is_get: bool) -> bool {
        match is_get {
            true => self.outstanding_count < self.compute_get_limit() + self.stalled_count,
            false => self.outstanding_write_bytes < MAX_OUTSTANDING_WRITE_BYTES + self.stalled_write_bytes,
        }
    }

    fn compute_get_limit(&self) -> usize {
        let account = self.reservation.get_account();
        let expects_large_records = self.large_record_bytes * MAX_OUTSTANDING_GET_COUNT > MAX_RECORD_BYTES
            || (self.record_bytes == 0 && account.get_used_bytes() > account.get_limit_bytes() / 4);
        if expects_large_records { MAX_OUTSTANDING_LARGE_GET_COUNT } else { MAX_OUTSTANDING_GET_COUNT }
    }

    fn reserve_bytes(&mut self, size_bytes: usize) -> bool {
        let is_full = self.record_bytes >= MAX_RECORD_BYTES;
        self.record_bytes += size_bytes;
        if size_bytes < MIN_LARGE_RECORD_BYTES {
            return true;
        }
        self.large_record_bytes = size_bytes;
        !is_full && self.reservation.try_set_size(self.reservation.get_size_bytes() + size_bytes)
    }

    /// Returns false if no result can arrive any more.
    async fn receive_result(&mut self) -> bool {
        let Some(Completion { tag, mut result, .. }) = self.receiver.recv().await else { return false };
        if let Ok(Output::Record(record)) = &result
            && !self.reserve_bytes(record.content.estimate_size_bytes())
        {
            (result, self.record_bytes) = (Err(self.build_size_error()), MAX_RECORD_BYTES);
        }
        self.results[tag as usize] = Some(result);
        self.outstanding_count -= 1;
        self.outstanding_write_bytes -= self.write_sizes[tag as usize];
        true
    }
}
