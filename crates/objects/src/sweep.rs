//! Purges the outcome rows of expired request IDs (safety rule 10), and discarded tombstones.
//!
//! Outcome rows are ordered by key, not by time, so a pass reads them all. It is paced by the rate at which
//! they are written or purged, and does not start while few can have expired.

use zonemeta_protocol::{DiskFullness, Position, PositionRange, STRIPE_PREFIX_BYTES, get_uuid_time_ms};
use zonemeta_replication::MachineContext;
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use crate::machine::{ObjectMachine, ReadResult, start_read};
use crate::pipeline::Sequence;
use crate::rows::{OUTCOME_FAMILY, decode_outcome_key_uuid, encode_position_key};
use crate::tombstone_retention::Retention;
use crate::tombstones::is_tombstone_key;

/// The sweep keeps up with the writes once one row in this many has expired.
const SCANNED_ROWS_PER_WRITTEN_ROW: usize = 4;
/// Lets a pass finish after writes have stopped.
const SCANNED_ROWS_PER_TICK: usize = 256;
/// Replaces that while a voter's disk refuses puts, which then cannot pace the pass that frees their space.
const FULL_DISK_SCANNED_ROWS_PER_TICK: usize = 16_384;
/// A purged row raises the budget as a written one does, because a burst of writes has ended before its pass starts. This
/// limits that per tick, since all shards of a node may have such a pass.
const MAX_REFUNDED_ROWS_PER_TICK: usize = 4096;
const MAX_ROWS_PER_JOB: usize = 512;
/// What a job costs at least, in rows, when tombstones end its scan early.
const MIN_ROWS_PER_JOB: usize = 32;
/// Bounds the burst after read jobs were delayed.
const MAX_ROW_BUDGET: usize = 1 << 18;
/// A pass starts once a row has been expired for the retention divided by this.
const MAX_PASSES_PER_RETENTION: u64 = 8;

pub(crate) struct Sweep {
    /// No outcome row has a lower UUID time. `None` if no row awaits a pass. Replicated.
    pub oldest_ms: Option<u64>,
    pass: Option<Pass>,
}

struct Pass {
    /// The next row key. `None` while a read job runs.
    cursor: Option<Vec<u8>>,
    end: Vec<u8>,
    /// Scanning waits for this proposal, so that it sees every row written before the pass.
    start_sequence: Sequence,
    /// The lowest UUID time of the rows that the pass has kept, and of those written since it started.
    oldest_ms: Option<u64>,
    row_budget: usize,
    /// What purged rows may still add to `row_budget` before the next tick.
    refundable_row_count: usize,
}

#[derive(Default)]
pub(crate) struct SweepStep {
    horizon_ms: u64,
    expired_keys: Vec<Vec<u8>>,
    tombstone_keys: Vec<Vec<u8>>,
    oldest_kept_ms: Option<u64>,
    unused_row_count: usize,
    /// `None` at the end of the pass.
    cursor: Option<Vec<u8>>,
}

fn lower_bound(bound_ms: &mut Option<u64>, time_ms: u64) {
    *bound_ms = Some(bound_ms.map_or(time_ms, |bound_ms| bound_ms.min(time_ms)));
}

impl Pass {
    fn new(range: &PositionRange, start_sequence: Sequence) -> Pass {
        let [start, end] =
            [&range.start, &range.end].map(|bound| encode_position_key(OUTCOME_FAMILY, bound).to_vec());
        Pass {
            cursor: Some(start),
            end,
            start_sequence,
            oldest_ms: None,
            row_budget: 0,
            refundable_row_count: 0,
        }
    }

    fn raise_budget(&mut self, row_count: usize) {
        self.row_budget = (self.row_budget + row_count).min(MAX_ROW_BUDGET);
    }

    fn start_step(&mut self, context: &mut MachineContext<'_>, horizon_ms: u64) {
        let row_limit = self.row_budget.min(MAX_ROWS_PER_JOB);
        if let Some(start) = self.cursor.take_if(|_| row_limit >= SCANNED_ROWS_PER_TICK) {
            self.row_budget -= row_limit;
            let end = self.end.clone();
            start_read(context, move |reader| {
                match find_expired_rows(reader, &start, &end, horizon_ms, row_limit) {
                    // The step is repeated as the row budget allows, until the block is repaired.
                    Err(StorageError::DamagedRows(_)) => {
                        Ok(SweepStep { horizon_ms, cursor: Some(start), ..SweepStep::default() })
                    }
                    result => result,
                }
                .map(ReadResult::Sweep)
            });
        }
    }
}

impl Sweep {
    pub fn new(oldest_ms: Option<u64>) -> Sweep {
        Sweep { oldest_ms, pass: None }
    }

    /// Accounts for a new row that a pass must visit once `time_ms` has expired.
    pub fn record_row(&mut self, time_ms: u64) {
        lower_bound(&mut self.oldest_ms, time_ms);
        if let Some(pass) = &mut self.pass {
            lower_bound(&mut pass.oldest_ms, time_ms);
            pass.raise_budget(SCANNED_ROWS_PER_WRITTEN_ROW);
        }
    }
}

impl ObjectMachine {
    pub(crate) fn advance_sweep(&mut self, context: &mut MachineContext<'_>) {
        let horizon_ms = self.clock.time.horizon_ms;
        let delay_ms = self.clock.get_retention_ms() / MAX_PASSES_PER_RETENTION;
        let is_due = self.sweep.oldest_ms.is_some_and(|oldest_ms| oldest_ms + delay_ms < horizon_ms);
        // The bucket table decides which tombstones a pass purges.
        if is_due && self.sweep.pass.is_none() && self.start_loading(context) {
            self.sweep.pass = Some(Pass::new(&self.range, self.pipeline.get_last_sequence()));
        }
        let applied = self.pipeline.get_applied_sequence();
        if let Some(pass) = self.sweep.pass.as_mut().filter(|pass| pass.start_sequence <= applied) {
            pass.refundable_row_count = MAX_REFUNDED_ROWS_PER_TICK;
            pass.raise_budget(match context.disk_fullness {
                DiskFullness::Available => SCANNED_ROWS_PER_TICK,
                _ => FULL_DISK_SCANNED_ROWS_PER_TICK,
            });
            pass.start_step(context, horizon_ms);
        }
    }

    /// The proposal that deletes the rows also carries a horizon above them.
    pub(crate) fn handle_sweep_step(&mut self, context: &mut MachineContext<'_>, mut step: SweepStep) {
        if step.horizon_ms > self.clock.time.horizon_ms {
            // The horizon has moved back, so the step may have found new rows.
            self.sweep.pass = None;
            return;
        }
        for key in step.tombstone_keys {
            let stripe_start = Position(key[1..=STRIPE_PREFIX_BYTES].to_vec().into());
            match self.update_retention(context, &stripe_start, 0) {
                Retention::Permanent => {}
                Retention::Temporary => lower_bound(&mut step.oldest_kept_ms, step.horizon_ms),
                Retention::Discarded => step.expired_keys.push(key),
            }
        }
        for key in &step.expired_keys {
            self.pipeline.open_proposal().1.delete_row(key);
            self.seal_full_proposal();
        }
        let mut pass = self.sweep.pass.take().expect("a sweep step belongs to a pass");
        if let Some(time_ms) = step.oldest_kept_ms {
            lower_bound(&mut pass.oldest_ms, time_ms);
        }
        let refunded_count =
            (SCANNED_ROWS_PER_WRITTEN_ROW * step.expired_keys.len()).min(pass.refundable_row_count);
        pass.refundable_row_count -= refunded_count;
        pass.raise_budget(step.unused_row_count + refunded_count);
        pass.cursor = step.cursor;
        if pass.cursor.is_some() {
            pass.start_step(context, self.clock.time.horizon_ms);
            self.sweep.pass = Some(pass);
        } else {
            self.sweep.oldest_ms = pass.oldest_ms;
        }
    }
}

fn find_expired_rows(
    reader: &dyn RowReader,
    start: &[u8],
    end: &[u8],
    horizon_ms: u64,
    row_limit: usize,
) -> StorageResult<SweepStep> {
    let mut keys = Vec::new();
    let scan_end = reader.scan(start, end, &mut |key, _| {
        keys.push(key.to_vec());
        if keys.len() > row_limit { ScanStep::Stop } else { ScanStep::Continue }
    })?;
    let cursor = match scan_end {
        ScanEnd::Exhausted => None,
        ScanEnd::Stopped => keys.pop(),
        ScanEnd::Incomplete(key) => Some(key),
    };
    let unused_row_count = row_limit.saturating_sub(keys.len().max(MIN_ROWS_PER_JOB));
    let mut step = SweepStep { horizon_ms, cursor, unused_row_count, ..SweepStep::default() };
    for key in keys {
        let time_ms = get_uuid_time_ms(decode_outcome_key_uuid(&key)?);
        if is_tombstone_key(&key) {
            step.tombstone_keys.push(key);
        } else if time_ms < horizon_ms {
            step.expired_keys.push(key);
        } else {
            lower_bound(&mut step.oldest_kept_ms, time_ms);
        }
    }
    Ok(step)
}
