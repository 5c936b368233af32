//! Outcome lookups and replays, which let the checker test the promises about request IDs.

use anyhow::Result;
use zonemeta_protocol::{Error, ErrorCode, Operation, Output, RequestId};

use super::WorkerState;
use super::session::execute_operations;

/// One in this many scheduled writes is sampled.
const SAMPLE_PERIOD: u64 = 256;

/// The writes of one worker that are examined after the schedule.
#[derive(Default)]
pub struct Audit {
    unknown_writes: Vec<RequestId>,
    sampled_writes: Vec<Operation>,
}

fn get_request_id(operation: &Operation) -> Option<&RequestId> {
    match operation {
        Operation::PutObject(put) => put.request_id.as_ref(),
        Operation::DeleteObject(delete) => delete.request_id.as_ref(),
        _ => None,
    }
}

impl Audit {
    pub fn track_unknown_write(&mut self, operation: &Operation, result: &Result<Output, Error>) {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown) {
            self.unknown_writes.extend(get_request_id(operation).cloned());
        }
    }

    /// If the finished `operation` is a write that `random_bits` select, keeps it and returns its lookup or its
    /// replay. The caller sends that at once, so that it races with delayed copies of the write.
    pub fn sample_write(&mut self, operation: Operation, random_bits: u64) -> Option<Operation> {
        if !random_bits.is_multiple_of(SAMPLE_PERIOD) {
            return None;
        }
        let request_id = get_request_id(&operation)?.clone();
        self.sampled_writes.push(operation.clone());
        let is_replay = (random_bits / SAMPLE_PERIOD).is_multiple_of(2);
        Some(if is_replay { operation } else { Operation::GetOutcome { request_id } })
    }
}

/// Looks up every unknown and every sampled write, then replays the sampled ones. Afterwards none of the
/// worker's writes can still commit. Returns the number of operations.
pub async fn resolve_writes(worker: &mut WorkerState, max_pending_count: usize) -> Result<u64> {
    let Audit { unknown_writes, sampled_writes } = std::mem::take(&mut worker.audit);
    let request_ids =
        unknown_writes.into_iter().chain(sampled_writes.iter().filter_map(get_request_id).cloned());
    let lookups = request_ids.map(|request_id| Operation::GetOutcome { request_id });
    let lookup_count = execute_operations(worker, 0, max_pending_count, lookups).await?;
    Ok(lookup_count + execute_operations(worker, 0, max_pending_count, sampled_writes.into_iter()).await?)
}
