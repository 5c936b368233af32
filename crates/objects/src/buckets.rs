//! Serves the requests about a whole bucket, and applies its descriptor to reads and writes (safety rule 11).

use zonemeta_protocol::{
    BucketCommand, BucketId, BucketLayout, BucketSettings, BucketState, BucketStatus, Feature, PositionRange,
    Rejection, Reply, Stripes,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, ScanStep, StorageResult};

use crate::lookup::{KeyAction, KeyRequest};
use crate::machine::{ObjectMachine, ReadResult, start_request_read};
use crate::pipeline::Waiter;
use crate::rows::{RECORD_FAMILY, UPLOAD_FAMILY, VERSION_FAMILY, encode_position_key};
use crate::validation::get_bucket_id;

/// The controller has raised the cluster version, and this node learns of that within a heartbeat.
const UPGRADE_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 100 };

/// The creator of the bucket, or else the controller, is sending its initial settings to the shards.
pub(crate) const INITIALIZATION_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 25 };

pub(crate) struct EmptinessCheck {
    reply_id: ReplyId,
    layout: BucketLayout,
    /// The status that was applied when the check started.
    status: BucketStatus,
    is_empty: bool,
}

impl ObjectMachine {
    /// Reads ignore a tombstone that is still in flight: the bucket is empty and still exists. A reconciliation in flight
    /// counts, because the catalog has committed its deletions. Their names may have other buckets, and a recovered shard
    /// may have records whose deletes it has lost.
    pub(crate) fn is_deletion_applied(&self, bucket_id: BucketId) -> bool {
        let status = self.buckets.get_status(bucket_id);
        status.value.state == BucketState::Deleted
            && status.sequence <= self.pipeline.get_applied_sequence().max(self.buckets.reconciled.sequence)
    }

    /// A recovered shard serves no read during a deletion. The attempt may have found the shard empty before the recovery
    /// lost the delete of a record, and can still be decided on that result. That applies only once the shard is
    /// reconciled, because nothing else removes a fence whose end the recovery has lost.
    pub(crate) fn find_read_rejection(&self, bucket_id: BucketId) -> Option<Rejection> {
        if self.is_deletion_applied(bucket_id) {
            return Some(Rejection::BucketDeleted);
        }
        (self.buckets.reconciled.value.shard_era > 0
            && self.buckets.get_status(bucket_id).value.state != BucketState::Open)
            .then_some(Rejection::BucketFenced)
    }

    /// Whether a bucket that was created with an update is still without any settings here.
    pub(crate) fn lacks_initial_settings(&self, bucket_id: BucketId) -> bool {
        self.buckets.find_descriptor(bucket_id).is_none_or(|descriptor| descriptor.settings.generation == 0)
            && self.buckets.get_status(bucket_id).value.state != BucketState::Deleted
    }

    /// Replaces the stale settings of a write. Call before its rows are read, and before it is evaluated.
    #[inline]
    pub(crate) fn override_settings(&self, request: &mut KeyRequest) {
        if let KeyAction::Write(write) = &mut request.action
            && let Some(descriptor) = self.buckets.find_descriptor(get_bucket_id(&request.position))
        {
            write.is_versioned |= descriptor.settings.versioning;
        }
    }

    /// Call for a signed write with versioning. The catalog signs settings only after every shard has them, so the write
    /// adds nothing unless recoveries of both have lost the update. No update precedes [`Feature::BucketSettings`].
    pub(crate) fn merge_signed_versioning(
        &mut self,
        cluster_version: u32,
        bucket_id: BucketId,
        stripes: Stripes,
    ) {
        let reconciled = &self.buckets.reconciled.value;
        if reconciled.shard_era > 0
            && Feature::BucketSettings.is_enabled(cluster_version)
            && reconciled.may_be_reopened(bucket_id)
            && self
                .buckets
                .find_descriptor(bucket_id)
                .is_none_or(|descriptor| !descriptor.settings.versioning)
        {
            let layout = BucketLayout { bucket_id, stripe_count: stripes.count, stripe_depth: stripes.depth };
            self.merge_descriptor(layout, &BucketSettings { versioning: true, ..Default::default() }.into());
        }
    }

    pub(crate) fn serve_bucket_command(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
        command: BucketCommand,
    ) {
        match command {
            BucketCommand::MergeDescriptor(descriptor) => {
                if !descriptor.has_only_status()
                    && !Feature::BucketSettings.is_enabled(context.cluster_version)
                {
                    return context.effects.responses.push((reply_id, Err(UPGRADE_REJECTION)));
                }
                self.advance_commit_clock(context);
                self.merge_descriptor(layout, &descriptor);
                self.report_bucket(context, reply_id, layout);
            }
            BucketCommand::GetSettings => {
                let settings =
                    self.buckets.find_descriptor(layout.bucket_id).map(|stored| stored.settings.clone());
                let reply = Reply::BucketSettings(Box::new(settings.unwrap_or_default()));
                let result = self.find_read_rejection(layout.bucket_id).map_or(Ok(reply), Err);
                context.effects.responses.push((reply_id, result));
            }
            BucketCommand::GetUsage { min_count_era } | BucketCommand::GetQuotaUsage { min_count_era } => {
                self.report_usage(context, reply_id, layout, min_count_era)
            }
            BucketCommand::StartQuotaCheck => self.coordinate_quota_check(context, reply_id, layout),
            BucketCommand::StoreQuotaVerdict(verdict) => {
                self.store_quota_verdict(context, reply_id, layout.bucket_id, *verdict)
            }
            BucketCommand::ProbeEmptiness => self.probe_bucket(context, reply_id, layout),
            BucketCommand::ExtendRetention => {
                self.advance_clock(context);
                for stripe in layout.iter_stripe_ranges() {
                    self.extend_retention(&stripe.start);
                }
                self.seal_full_proposal();
                self.report_bucket(context, reply_id, layout);
            }
        }
    }

    fn build_bucket_reply(
        &self,
        layout: BucketLayout,
        BucketStatus { attempt, state }: BucketStatus,
        is_empty: bool,
    ) -> Reply {
        let version_counter = self.compute_reported_counter(layout);
        let shard_end = self.range.end.clone();
        Reply::BucketState { attempt, state, is_empty, version_counter, shard_end }
    }

    /// Answers with the bucket's status once its descriptor is applied. Every write that a fence did not reject is
    /// applied by then, so the emptiness check sees it and the version counter includes it.
    pub(crate) fn report_bucket(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
    ) {
        let status = self.buckets.get_status(layout.bucket_id).value;
        if let Some(waiters) = self.pipeline.find_waiters(self.buckets.get_change_sequence(layout.bucket_id))
        {
            waiters.push(Waiter::BucketReport(reply_id, layout));
        } else if status.state == BucketState::Open {
            context.effects.responses.push((reply_id, Ok(self.build_bucket_reply(layout, status, false))));
        } else {
            let range = self.range.clone();
            start_request_read(context, reply_id, move |reader| {
                let is_empty = is_bucket_empty(reader, layout, &range)?;
                Ok(ReadResult::Emptiness(EmptinessCheck { reply_id, layout, status, is_empty }))
            });
        }
    }

    /// Checks the applied rows without a fence, so only a row that it finds proves anything.
    fn probe_bucket(&self, context: &mut MachineContext<'_>, reply_id: ReplyId, layout: BucketLayout) {
        let range = self.range.clone();
        let job = self.memory.build_reply_job(reply_id, move |reader| {
            let (state, is_empty) = (BucketState::Fenced, is_bucket_empty(reader, layout, &range)?);
            Ok(Reply::BucketState {
                attempt: 0,
                state,
                is_empty,
                version_counter: 0,
                shard_end: range.end.clone(),
            })
        });
        start_request_read(context, reply_id, job);
    }

    pub(crate) fn handle_emptiness(&mut self, context: &mut MachineContext<'_>, check: EmptinessCheck) {
        if self.buckets.get_status(check.layout.bucket_id).value == check.status {
            let reply = self.build_bucket_reply(check.layout, check.status, check.is_empty);
            context.effects.responses.push((check.reply_id, Ok(reply)));
        } else {
            // The bucket may have accepted writes during the check.
            self.report_bucket(context, check.reply_id, check.layout);
        }
    }
}

/// Old versions, delete markers and open uploads count. Garbage does not: it outlives the bucket.
fn is_bucket_empty(
    reader: &dyn RowReader,
    layout: BucketLayout,
    shard_range: &PositionRange,
) -> StorageResult<bool> {
    for range in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(shard_range)) {
        for family in [RECORD_FAMILY, VERSION_FAMILY, UPLOAD_FAMILY] {
            let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(family, bound));
            if !reader.scan_fully(&start, &end, &mut |_, _| ScanStep::Stop)? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
