//! A shard's part in the reconciliation with the catalog. [`zonemeta_protocol::Reconciliation`] has the protocol.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_IMPORTED_COUNTER;
use zonemeta_protocol::{
    BucketId, BucketIdSet, BucketState, CatalogSummary, ControlRequest, DescriptorReport, Position,
    Reconciliation, Reply, STRIPE_PREFIX_BYTES, codec, compute_version_offset,
};
use zonemeta_replication::{MachineContext, ReplyId};

use crate::machine::ObjectMachine;
use crate::pipeline::Sequenced;
use crate::rows::{BUCKET_FAMILY, RowKey, encode_position_key};

/// Follows the shard's start in the row key. No other key of the family has these bytes after its stripe prefix.
const ROW_KEY_SUFFIX: [u8; 2] = [0, 0xFE];

// These complete a recovery that 0.3.0 has started, as its own leaders do. A shard in a recovery epoch ignores the result.
const MAX_LOST_VERSION_COUNT: u64 = 1 << 36;
const ASSUMED_VERSIONS_PER_MS: u64 = 10;
const MAX_ASSUMED_VERSION_COUNT: u64 = (1 << 41) - (1 << 39);
const MAX_SKIPPED_COUNTER: u64 = MAX_IMPORTED_COUNTER - (1 << 42);

/// The latest reconciliation that a shard has accepted.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReconciledState {
    pub shard_era: u64,
    pub catalog: CatalogSummary,
    /// What the counter lacked of [`ASSUMED_VERSIONS_PER_MS`]. Never decreases.
    age_offset: u64,
    /// The part of the first reconciliation's counter above [`MAX_SKIPPED_COUNTER`]. An import at cluster version 5 has
    /// added it already, so a recovery of the shard does not. One of the controller must, for a lost recreation.
    imported_count: u64,
}

impl ReconciledState {
    pub fn encode_row_key(start: &Position) -> RowKey {
        let mut key = encode_position_key(BUCKET_FAMILY, start);
        key.extend(ROW_KEY_SUFFIX);
        key
    }

    pub fn is_own_row(row_key: &[u8]) -> bool {
        row_key.get(1 + STRIPE_PREFIX_BYTES..).is_some_and(|suffix| suffix.ends_with(&ROW_KEY_SUFFIX))
    }

    /// Whether the bucket is purged or lost. A recorded outcome in it is that of a lost write.
    pub fn is_absent(&self, bucket_id: BucketId) -> bool {
        self.is_dead(bucket_id) && !self.catalog.deleted_ids.contains_id(bucket_id)
    }

    /// Whether the bucket is deleted, purged or lost.
    #[inline]
    pub fn is_dead(&self, bucket_id: BucketId) -> bool {
        (BucketId(1)..=self.catalog.last_bucket_id).contains(&bucket_id)
            && !self.catalog.current_ids.contains_id(bucket_id)
    }

    /// Returns what the shard adds to the bucket's `version_base`. A later bucket gets nothing, because each recreation
    /// of its name would add the offset to the base again.
    #[inline]
    pub fn get_version_offset(&self, bucket_id: BucketId) -> u64 {
        let is_later = bucket_id > self.catalog.last_bucket_id;
        let imported_count = if self.catalog.era == 0 { self.imported_count } else { 0 };
        if is_later {
            0
        } else {
            compute_version_offset(self.shard_era, self.catalog.era) + self.age_offset - imported_count
        }
    }

    /// Whether a recovery may have lost the bucket's deletion, which a client's cache can still show.
    pub fn may_be_reopened(&self, bucket_id: BucketId) -> bool {
        self.catalog.era > 0 && self.catalog.current_ids.contains_id(bucket_id)
    }
}

impl ObjectMachine {
    /// Whether the shard may lack a bucket's status or accept a lost bucket, or the controller's map may lack the shard's
    /// recovery.
    #[inline]
    pub(crate) fn needs_reconciliation(&self, context: &MachineContext<'_>) -> bool {
        let reconciled = &self.buckets.reconciled.value;
        reconciled.shard_era < self.descriptor.get_era() || reconciled.catalog.era < context.controller_era
    }

    /// Returns a test for the deleted buckets whose objects the shard may still have, because a recovery has lost their
    /// removal. Returns `None` unless the shard has been reconciled.
    pub(crate) fn build_deleted_bucket_filter(&self) -> Option<impl Fn(BucketId) -> bool + Send + use<>> {
        let catalog = &self.buckets.reconciled.value.catalog;
        if catalog.last_bucket_id == BucketId(0) {
            return None;
        }
        let reconciled = ReconciledState { catalog: catalog.clone(), ..ReconciledState::default() };
        let descriptors = self.buckets.iter_descriptors(BucketId(0));
        let deleted = descriptors.filter(|(_, descriptor)| descriptor.status.state == BucketState::Deleted);
        let deleted_ids = BucketIdSet::from_iter(deleted.map(|(bucket_id, _)| bucket_id));
        let archived_ids = self.buckets.archive.ids.clone();
        Some(move |bucket_id| {
            reconciled.is_dead(bucket_id)
                || deleted_ids.contains_id(bucket_id)
                || archived_ids.contains(bucket_id.0)
        })
    }

    pub(crate) fn reconcile_buckets(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: Reconciliation,
    ) {
        context.effects.responses.push((reply_id, Ok(Reply::Done)));
        self.apply_reconciliation(context, request);
    }

    pub(crate) fn apply_reconciliation(
        &mut self,
        context: &mut MachineContext<'_>,
        mut request: Reconciliation,
    ) {
        if request.catalog.era > self.buckets.reconciled.value.catalog.era {
            let state = ReconciledState { catalog: request.catalog.clone(), ..ReconciledState::default() };
            let archived_ids = self.buckets.archive.ids.iter();
            let revived_ids =
                RoaringBitmap::from_iter(archived_ids.filter(|&id| !state.is_dead(BucketId(id))));
            if !revived_ids.is_empty() {
                return self.load_archived_buckets(context, revived_ids, Some(request));
            }
        }
        let page = request.take_page();
        let Reconciliation { shard_era, catalog, epoch, .. } = request;
        let previous = &self.buckets.reconciled.value;
        let order = (catalog.era, shard_era).cmp(&(previous.catalog.era, previous.shard_era));
        if shard_era != self.descriptor.get_era() || order.is_lt() {
            return self.report_reconciliation(context, None);
        } else if order.is_gt() {
            self.reconcile_retention(&catalog);
        }
        self.advance_commit_clock(context);
        let report = (catalog.era, self.merge_page(&catalog, &page));
        // Those changes can take several proposals, so the row that ends the reconciliation follows them.
        if order.is_gt() && page.next_id.is_none() {
            let previous = &self.buckets.reconciled.value;
            let age_offset = previous.age_offset.max(self.compute_age_offset(context));
            let imported_count = if previous.shard_era > 0 {
                previous.imported_count
            } else {
                let counter = self.version_counter.saturating_sub(shard_era * MAX_LOST_VERSION_COUNT);
                counter.min(MAX_IMPORTED_COUNTER).saturating_sub(MAX_SKIPPED_COUNTER)
            };
            self.clock.time.expire_lost_ids(context.median_clock);
            self.enter_recovery_epoch(shard_era.max(catalog.era), epoch);
            let sequence = self.pipeline.open_proposal().0;
            self.buckets.reconciled = Sequenced {
                value: ReconciledState { shard_era, catalog, age_offset, imported_count },
                sequence,
            };
            self.buckets.compute_totals();
            self.schedule_all_buckets();
            self.write_reconciled_state(&self.range.start.clone());
            self.discard_log(context);
            self.seal_full_proposal();
        }
        self.report_reconciliation(context, Some(report));
    }

    fn compute_age_offset(&self, context: &MachineContext<'_>) -> u64 {
        let start_ms = self.clock.time.start_ms;
        let age_ms = if start_ms == 0 { 0 } else { context.get_timestamp().0.saturating_sub(start_ms) };
        let assumed_count = age_ms.saturating_mul(ASSUMED_VERSIONS_PER_MS).min(MAX_ASSUMED_VERSION_COUNT);
        (self.descriptor.get_era() * MAX_LOST_VERSION_COUNT + assumed_count)
            .saturating_sub(self.version_counter)
    }

    /// Stores the state, if there is one, for the shard that begins at `start`.
    pub(crate) fn write_reconciled_state(&mut self, start: &Position) {
        let state = &self.buckets.reconciled.value;
        if state.shard_era > 0 || state.catalog.era > 0 {
            let key = ReconciledState::encode_row_key(start);
            self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(state));
        }
    }

    /// Sends the `result` of a page and its catalog era once that is applied. `None` asks for the first page.
    pub(crate) fn report_reconciliation(
        &mut self,
        context: &mut MachineContext<'_>,
        result: Option<(u64, DescriptorReport)>,
    ) {
        let (descriptor, (catalog_era, report)) = (Box::new(self.descriptor.clone()), result.unzip());
        let request = ControlRequest::ReportReconciliation {
            descriptor,
            catalog_era,
            report: report.unwrap_or_default(),
        };
        self.pipeline.run_when_applied(context.effects, self.pipeline.get_last_sequence(), request.into());
    }
}
