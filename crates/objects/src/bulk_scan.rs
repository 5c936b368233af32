//! Checks and starts the scans of bulk jobs.

use zonemeta_protocol::limits::MAX_SCAN_CONTENT_BYTES;
use zonemeta_protocol::{BulkPage, BulkScan, BulkScanKind, Feature, Rejection, Reply, Timestamp, UsagePage};
use zonemeta_replication::{MachineContext, ReplyId};

use crate::garbage::{GarbageForm, GarbageRequest};
use crate::machine::{ObjectMachine, start_snapshot_read};
use crate::object_scan::read_object_page;
use crate::pipeline::Sequenced;
use crate::usage::{StripeSums, sum_rows};
use crate::validation::get_bucket_id;

/// The hint is the time of a commit.
const HORIZON_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 10 };

impl ObjectMachine {
    pub(crate) fn start_bulk_scan(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        scan: BulkScan,
    ) {
        if let Err(rejection) = self.check_bulk_scan(context, &scan) {
            return context.effects.responses.push((reply_id, Err(rejection)));
        }
        let BulkScan { mut range, is_single_bucket, max_rows, kind } = scan;
        match kind {
            BulkScanKind::Objects(mut filter) => {
                range.end = range.end.min(self.range.end.clone());
                filter.includes_relocated_bytes &= Feature::SafeRestores.is_enabled(context.cluster_version);
                let stamp = self.commit_clock.get_next_stamp();
                let is_deleted = if is_single_bucket { None } else { self.build_deleted_bucket_filter() };
                let job = self.memory.build_reply_job(reply_id, move |reader| {
                    filter.volume_ids.sort_unstable();
                    let mut page = read_object_page(reader, &range, &filter, max_rows as usize)?;
                    if let Some(is_deleted) = &is_deleted {
                        page.rows.retain(|row| !is_deleted(row.get_bucket_id()));
                    }
                    Ok(Reply::BulkPage(Box::new(BulkPage { stamp, ..page })))
                });
                start_snapshot_read(context, reply_id, job);
            }
            BulkScanKind::Watermark => {
                let page = BulkPage {
                    reached: range.end.min(self.range.end.clone()),
                    stamp: self.commit_clock.get_next_stamp(),
                    last_revision: (self.epoch.is_some() || self.version_counter == 0)
                        .then_some(self.version_counter),
                    latest_request_time: self.get_latest_request_time(context),
                    ..BulkPage::default()
                };
                // Another leader would reuse the counters of unapplied writes.
                let sequence = self.pipeline.get_last_sequence();
                let value = Ok(Reply::BulkPage(Box::new(page)));
                self.pipeline.respond_when_applied(context.effects, reply_id, Sequenced { value, sequence });
            }
            BulkScanKind::Usage => {
                range.end = range.end.min(self.range.end.clone());
                let job = self.memory.build_reply_job(reply_id, move |reader| {
                    let StripeSums { stripes, reached } = sum_rows(reader, &range)?;
                    let counters = stripes.into_iter().map(|(_, counters)| counters).sum();
                    Ok(Reply::UsagePage(Box::new(UsagePage { counters, reached })))
                });
                start_snapshot_read(context, reply_id, job);
            }
            BulkScanKind::Garbage { min_age_ms } => {
                let form = GarbageForm::Bulk(is_single_bucket.then(|| get_bucket_id(&range.start)));
                let request = GarbageRequest {
                    range,
                    min_age_ms,
                    max_rows,
                    max_content_bytes: MAX_SCAN_CONTENT_BYTES,
                    form,
                };
                self.start_garbage_scan(context, reply_id, request);
            }
        }
    }

    fn check_bulk_scan(&mut self, context: &MachineContext<'_>, scan: &BulkScan) -> Result<(), Rejection> {
        Feature::BulkScans
            .check_enabled(
                context.cluster_version,
                if scan.kind == BulkScanKind::Usage { "get_usage" } else { "partition" },
            )
            .map_err(|error| Rejection::InvalidArgument(error.message))?;
        match &scan.kind {
            BulkScanKind::Garbage { .. } if self.needs_policy(context) => Err(Rejection::RECONCILING),
            BulkScanKind::Garbage { .. } => Ok(()),
            BulkScanKind::Objects(_) | BulkScanKind::Usage
                if scan.is_single_bucket
                    && let Some(rejection) = self.find_read_rejection(get_bucket_id(&scan.range.start)) =>
            {
                Err(rejection)
            }
            BulkScanKind::Usage | BulkScanKind::Watermark => Ok(()),
            BulkScanKind::Objects(filter) => {
                filter.sealed_at.map_or(Ok(()), |time| self.check_expiry(context, time))
            }
        }
    }

    /// Succeeds once the applied horizon is above `sealed_at`. Every write with an ID up to that time then is applied or
    /// will be refused, by any later leader too.
    fn check_expiry(&mut self, context: &MachineContext<'_>, sealed_at: Timestamp) -> Result<(), Rejection> {
        self.advance_clock(context);
        let horizon_ms = self.clock.time.horizon_ms;
        if sealed_at.0 >= horizon_ms {
            return Err(Rejection::InvalidArgument(format!(
                "sealed_at is {sealed_at}; expected a time before {}, because a write with a later request ID can \
                 still commit. Repeat the request in {} s",
                Timestamp(horizon_ms),
                (sealed_at.0 - horizon_ms) / 1000 + 1
            )));
        }
        if sealed_at.0 >= self.pipeline.get_applied_time().horizon_ms {
            self.pipeline.open_proposal();
            return Err(HORIZON_REJECTION);
        }
        Ok(())
    }
}
