//! Expires the rows of a key that is in use during every step.
//!
//! A step leaves the due rows of a key that was written, or that a lookup blocks. The key then gets a *rescan*, which blocks
//! it as a lookup does, waits until its earlier writes are applied, and reads those rows again. No write can make that stale.

use std::collections::VecDeque;

use bytes::Bytes;
use zonemeta_protocol::Position;
use zonemeta_replication::MachineContext;
use zonemeta_storage::StorageResult;

use super::LifecycleRead;
use super::scan::{DueRow, StepResult, read_key_rows};
use crate::machine::{ObjectMachine, ReadResult, start_read};
use crate::pipeline::Waiter;
use crate::validation::get_bucket_id;

/// Each can hold the rows of a whole step. Further keys wait for the next pass.
const MAX_RESCAN_COUNT: usize = 32;

pub(super) struct KeyRescan {
    /// Of the settings under which the rows were due.
    generation: u64,
    /// The row key at which to start, for each family with a due row.
    starts: Vec<Vec<u8>>,
    /// False while it waits for the lookup that blocks the key.
    is_started: bool,
}

impl ObjectMachine {
    /// `rows` are in the order of their scan.
    pub(super) fn request_rescans(
        &mut self,
        context: &mut MachineContext<'_>,
        generation: u64,
        rows: &[(&Position, &DueRow)],
    ) {
        let (rescans, mut new_positions) = (&mut self.lifecycle.rescans, Vec::new());
        for &(position, row) in rows {
            if rescans.len() < MAX_RESCAN_COUNT && !rescans.contains_key(position) {
                rescans.insert(
                    position.clone(),
                    KeyRescan { generation, starts: Vec::new(), is_started: false },
                );
                new_positions.push(position);
            }
            if let Some(rescan) = rescans.get_mut(position).filter(|_| new_positions.contains(&position)) {
                rescan.starts.push(row.build_rescan_start(position));
                rescan.starts.dedup_by_key(|start| start[0]);
            }
        }
        for position in new_positions {
            if !self.blocked_keys.contains_key(position) {
                self.blocked_keys.insert(position.clone(), VecDeque::new());
                self.start_waiting_rescan(context, position);
            }
        }
    }

    /// Call when the key at `position` is blocked without a lookup. Returns whether a rescan keeps it blocked.
    #[inline]
    pub(crate) fn start_waiting_rescan(
        &mut self,
        context: &mut MachineContext<'_>,
        position: &Position,
    ) -> bool {
        let Some(rescan) = self.lifecycle.rescans.get_mut(position) else { return false };
        assert!(!std::mem::replace(&mut rescan.is_started, true), "no lookup runs beside a rescan");
        match self.pipeline.find_waiters(self.pipeline.get_last_sequence()) {
            Some(waiters) => waiters.push(Waiter::KeyRescan(position.clone())),
            None => self.start_rescan_read(context, position.clone()),
        }
        true
    }

    /// The key's requests wait for this read, so it is no bulk read.
    pub(crate) fn start_rescan_read(&mut self, context: &mut MachineContext<'_>, position: Position) {
        let KeyRescan { generation, ref starts, .. } = self.lifecycle.rescans[&position];
        let request = self.build_step_request(context, get_bucket_id(&position), generation, Bytes::new());
        let starts = starts.clone();
        start_read(context, move |reader| {
            let result =
                request.map(|request| read_key_rows(reader, &request, &position, &starts)).transpose()?;
            Ok(ReadResult::Lifecycle(LifecycleRead::Rescan(position, result.unwrap_or(StepResult::EMPTY))))
        });
    }

    /// The step has left the key's rows to the next pass, so the progress does not change.
    pub(super) fn finish_rescan(
        &mut self,
        context: &mut MachineContext<'_>,
        position: &Position,
        result: &StepResult,
    ) -> StorageResult<()> {
        let rescan = self.lifecycle.rescans.remove(position).expect("a result belongs to a rescan");
        let settings = (self.find_expiry_settings(context, get_bucket_id(position), rescan.generation))
            .filter(|_| context.written_bytes < context.granted_bytes)
            .cloned();
        let expiry_count = match settings {
            Some(settings) => self.expire_rows(context, &settings, None, &result.due_rows)?.expiry_count,
            None => 0,
        };
        self.lifecycle.pacer.charge_step(context.now.monotonic, result.row_count, expiry_count);
        self.unblock_key(context, position)
    }
}
