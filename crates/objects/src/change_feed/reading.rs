//! Serves a page of the log, or reports why there is none.

use zonemeta_protocol::{
    AncestorRead, ChangeEncoder, ChangeGap, ChangeLogPage, ChangeLogReply, ChangeLogRequest, CommitStamp,
    Feature, LoggedChange, Rejection, Reply, STRIPE_PREFIX_BYTES, ShardId, UNNAMED_BUCKET,
    iter_logged_changes,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, StorageResult};

use super::encode_log_key;
use super::trimming::compute_expiry_age_ms;
use crate::machine::{ObjectMachine, start_snapshot_read};
use crate::pipeline::Waiter;
use crate::rows::visit_rows;

/// A read first commits the clock if the applied stamp is older than this. A shard without readers commits nothing.
const MAX_RESOLVED_LAG_MS: u64 = 250;
/// Bounds the work of a read that selects few of the log's entries.
const MAX_SCANNED_BYTES: usize = 2 << 20;

/// The applied entries of this shard's log that a read must examine.
struct LogScan {
    shard_id: ShardId,
    request: ChangeLogRequest,
    /// A selected change below this stamp has expired.
    expiry_stamp: CommitStamp,
    /// The result if no change is selected.
    empty_page: ChangeLogPage,
}

enum ReadPlan {
    Reply(ChangeLogReply),
    Scan(LogScan),
}

impl ObjectMachine {
    /// Waits until a recent stamp is applied, and all state that decides where the reader starts.
    pub(crate) fn start_log_read(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: Box<ChangeLogRequest>,
    ) {
        if let Err(error) = Feature::ChangeFeed.check_enabled(context.cluster_version, "read_changes") {
            return context
                .effects
                .responses
                .push((reply_id, Err(Rejection::InvalidArgument(error.message))));
        }
        self.advance_clock(context);
        if self.pipeline.get_applied_stamp()
            >= self.commit_clock.get_reading().subtract_ms(MAX_RESOLVED_LAG_MS)
        {
            return self.serve_log_read(context, reply_id, request);
        }
        self.commit_clock.assign_stamp();
        let sequence = self.pipeline.open_proposal().0;
        let waiters = self.pipeline.find_waiters(sequence).expect("the proposal is open");
        waiters.push(Waiter::LogRead(reply_id, request));
    }

    pub(crate) fn serve_log_read(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: Box<ChangeLogRequest>,
    ) {
        let bucket_sequence = request.bucket_id.map(|bucket_id| self.buckets.get_change_sequence(bucket_id));
        let mut sequence = bucket_sequence
            .unwrap_or_default()
            .max(self.buckets.reconciled.sequence)
            .max(self.policy.sequence);
        // A first page that skips this gap must end above it.
        if self.buckets.log_state.interruption_end > self.pipeline.get_applied_stamp() {
            sequence = self.pipeline.get_last_sequence();
        }
        if let Some(waiters) = self.pipeline.find_waiters(sequence) {
            return waiters.push(Waiter::LogRead(reply_id, request));
        }
        let wrap_reply = |reply| Reply::ChangeLog(Box::new(reply));
        match self
            .plan_log_read(context, *request)
            .unwrap_or_else(|gap| ReadPlan::Reply(ChangeLogReply::Gap(gap)))
        {
            ReadPlan::Reply(reply) => context.effects.responses.push((reply_id, Ok(wrap_reply(reply)))),
            ReadPlan::Scan(scan) => {
                let job = self
                    .memory
                    .build_reply_job(reply_id, move |reader| scan.read_page(reader).map(wrap_reply));
                // The latest rows could lack entries that were trimmed after the plan.
                start_snapshot_read(context, reply_id, job);
            }
        }
    }

    fn plan_log_read(
        &self,
        context: &MachineContext<'_>,
        mut request: ChangeLogRequest,
    ) -> Result<ReadPlan, ChangeGap> {
        let (state, era) = (&self.buckets.log_state, self.get_log_era());
        let mut page = ChangeLogPage::default();
        let (expiry_stamp, selected_end);
        if let Some(ancestor) = &request.ancestor {
            (page.end, selected_end, expiry_stamp) =
                (ancestor.log.end, ancestor.log.end, ancestor.expiry_stamp);
            if ancestor.log.era != era {
                skip_gap(&mut request, page.end, ChangeGap::Recovered)?;
            }
        } else {
            if *request.era.get_or_insert(era) != era {
                return Err(ChangeGap::Recovered);
            }
            request.range.end = request.range.end.min(self.range.end.clone());
            (page.end, page.is_caught_up) = (self.pipeline.get_applied_stamp(), true);
            page.is_finished = request.bucket_id.is_some_and(|bucket_id| self.is_deletion_applied(bucket_id));
            expiry_stamp = match request.hold_id {
                Some(hold_id) => {
                    (page.applied_end, page.latest_request_time) =
                        (Some(page.end), self.get_latest_request_time(context));
                    self.apply_backup_hold(context, hold_id, &mut request).map(|()| CommitStamp::default())?
                }
                None => self.apply_feed_settings(&mut request)?,
            };
            selected_end = request.bucket_id.map_or(self.log_tail.end, |id| self.compute_bucket_log_end(id));
        }
        let log_start = if request.hold_id.is_some() { state.get_first_retained() } else { state.start };
        skip_gap(&mut request, log_start, ChangeGap::Removed(log_start))?;
        (page.range_end, page.era) = (request.range.end.clone(), request.era.unwrap_or_default());
        Ok(match &state.parent {
            _ if request.start >= page.end.min(selected_end) => ReadPlan::Reply(ChangeLogReply::Page(page)),
            Some(parent) if request.start < parent.end => {
                request.ancestor = Some(AncestorRead { log: parent.clone(), expiry_stamp });
                ReadPlan::Reply(ChangeLogReply::Redirect(request))
            }
            _ => ReadPlan::Scan(LogScan { shard_id: self.shard_id, request, expiry_stamp, empty_page: page }),
        })
    }

    /// Checks that the shard has logged all buckets since the start of `request`. A backup skips no gap.
    fn apply_backup_hold(
        &self,
        context: &MachineContext<'_>,
        hold_id: u64,
        request: &mut ChangeLogRequest,
    ) -> Result<(), ChangeGap> {
        let starts = self.find_backup_start(context, hold_id).zip(self.policy.value.complete_log_start);
        let (hold_start, log_start) = starts.ok_or(ChangeGap::HoldEnded)?;
        if std::mem::take(&mut request.skips_gaps) {
            request.start = hold_start;
        }
        skip_gap(request, log_start, ChangeGap::Interrupted(log_start))
    }

    /// Checks that the selected feeds have been on since the start of `request`. Returns the stamp below which the
    /// changes have expired.
    fn apply_feed_settings(&self, request: &mut ChangeLogRequest) -> Result<CommitStamp, ChangeGap> {
        let Some(bucket_id) = request.bucket_id else {
            let end = self.buckets.log_state.interruption_end;
            skip_gap(request, end, ChangeGap::Interrupted(end))?;
            if request.skips_gaps {
                self.skip_old_changes(request, self.compute_log_retention_s());
            }
            return Ok(CommitStamp::default());
        };
        if let Some(end) = self.buckets.archive.find_feed_end(bucket_id) {
            return skip_gap(request, end, ChangeGap::Removed(end)).map(|()| end);
        }
        let descriptor = self.buckets.find_descriptor(bucket_id).ok_or(ChangeGap::Disabled)?;
        let retention_s = descriptor.settings.feed.as_ref().ok_or(ChangeGap::Disabled)?.retention_s;
        let feed_start = self.buckets.stored.get_feed_stamps(bucket_id).start;
        if feed_start.is_creation {
            request.start = request.start.max(feed_start.stamp);
        }
        skip_gap(request, feed_start.stamp, ChangeGap::Interrupted(feed_start.stamp))?;
        if request.skips_gaps {
            self.skip_old_changes(request, retention_s);
        }
        Ok(self.subtract_age(self.pipeline.get_applied_stamp(), compute_expiry_age_ms(retention_s)))
    }

    fn skip_old_changes(&self, request: &mut ChangeLogRequest, retention_s: u64) {
        let retention_ms = retention_s.saturating_mul(1000);
        request.start = request.start.max(self.subtract_age(self.pipeline.get_applied_stamp(), retention_ms));
    }
}

/// Fails if `request` needs changes below `gap_end`.
fn skip_gap(request: &mut ChangeLogRequest, gap_end: CommitStamp, gap: ChangeGap) -> Result<(), ChangeGap> {
    if request.start < gap_end && !request.skips_gaps {
        return Err(gap);
    }
    request.start = request.start.max(gap_end);
    Ok(())
}

impl LogScan {
    fn is_selected(&self, change: &LoggedChange<'_>) -> bool {
        let ChangeLogRequest { range, bucket_id, start, hold_id, .. } = &self.request;
        change.stamp >= *start
            && (hold_id.is_some() || change.bucket != UNNAMED_BUCKET)
            && bucket_id
                .is_none_or(|id| change.position.get(2..STRIPE_PREFIX_BYTES) == Some(&id.0.to_be_bytes()))
            && (&range.start.0[..]..&range.end.0[..]).contains(&change.position)
    }

    fn read_page(&self, reader: &dyn RowReader) -> StorageResult<ChangeLogReply> {
        let (request, mut page) = (&self.request, self.empty_page.clone());
        let (mut encoder, mut has_expired) = (ChangeEncoder::default(), false);
        let (mut change_count, mut decoded_bytes, mut scanned_bytes) = (0, 0, 0);
        // Both an applied stamp and a split are between proposals, so no row spans `page.end`.
        let [start_key, end_key] =
            [request.start, page.end].map(|stamp| encode_log_key(self.shard_id, stamp));
        visit_rows(reader, &start_key, &end_key, |_, value| {
            for change in iter_logged_changes(value) {
                let change = change?;
                let mut is_page_full = scanned_bytes > MAX_SCANNED_BYTES;
                if self.is_selected(&change) {
                    has_expired = change.stamp < self.expiry_stamp;
                    decoded_bytes += change.estimate_decoded_bytes()?;
                    let has_room = decoded_bytes <= request.max_bytes as usize
                        || (change_count == 0 && request.allows_large_change);
                    is_page_full |= has_expired || change_count == request.max_changes || !has_room;
                    if !is_page_full {
                        encoder.append_change(change);
                        change_count += 1;
                    }
                }
                if is_page_full {
                    (page.end, page.is_caught_up, page.is_finished) = (change.stamp, false, false);
                    return Ok(false);
                }
            }
            scanned_bytes += value.len();
            Ok(true)
        })?;
        Ok(if has_expired {
            ChangeLogReply::Gap(ChangeGap::Removed(self.expiry_stamp))
        } else {
            ChangeLogReply::Page(ChangeLogPage { changes: encoder.into_bytes(), ..page })
        })
    }
}
