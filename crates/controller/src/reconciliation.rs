//! The controller's part in the reconciliation of shards with the catalog. [`Reconciliation`] has the protocol.

use std::collections::BTreeSet;

use zonemeta_protocol::{
    BucketId, BucketInfo, CatalogSummary, DescriptorReport, Error, Feature, MAX_PAGE_DESCRIPTOR_COUNT,
    Operation, Reconciliation, ShardDescriptor, ShardId, ShardRequest,
};
use zonemeta_replication::MachineContext;

use crate::catalog::Catalog;
use crate::descriptor_exchange::{CatalogDescriptors, has_stripe_in};
use crate::machine::ControlMachine;
use crate::planning::validate_descriptor;
use crate::rows;
use crate::topology::MapChange;

const MAX_REQUESTS_PER_TICK: usize = 1024;
const MAX_REQUEST_BYTES_PER_TICK: usize = 4 << 20;
/// What a descriptor counts toward that limit even if the shard does not get it.
const BYTES_PER_EXAMINED_DESCRIPTOR: usize = 4;

#[derive(Default)]
pub(crate) struct ReconciliationProgress {
    /// The latest era of the catalog that every shard has committed.
    pub completed_era: u64,
    /// The shards that have reported the catalog's era to this leader.
    confirmed_ids: BTreeSet<ShardId>,
    /// The buckets whose lost deletion one of them has committed.
    deleted_ids: BTreeSet<BucketId>,
    /// The index in the map at which the next tick continues, so that unavailable shards do not starve others.
    next_shard_index: usize,
    /// The requests since the last tick.
    request_count: usize,
    request_bytes: usize,
    template: Option<RequestTemplate>,
}

/// The fields that the requests to all shards share.
struct RequestTemplate {
    catalog_version: u64,
    summary: CatalogSummary,
    descriptors: CatalogDescriptors,
}

impl RequestTemplate {
    fn new(catalog: &Catalog) -> RequestTemplate {
        let get_id = |bucket: &BucketInfo| bucket.layout.bucket_id;
        let current = || catalog.iter_entries().filter_map(|entry| entry.current.as_ref());
        let summary = CatalogSummary {
            era: catalog.era,
            last_bucket_id: BucketId(catalog.counters.last_bucket_id),
            current_ids: current().map(get_id).collect(),
            deleted_ids: catalog.iter_entries().flat_map(|entry| &entry.deleted).map(get_id).collect(),
        };
        let descriptors = CatalogDescriptors::new(catalog);
        RequestTemplate { catalog_version: catalog.counters.catalog_version, summary, descriptors }
    }
}

impl ControlMachine {
    /// Whether a shard may still follow a catalog that a recovery has lost.
    pub(crate) fn is_reconciling(&self) -> bool {
        self.reconciliation.completed_era < self.catalog.era
    }

    /// After a recovery, moves every entry to the new era. The next leader repeats that if it is interrupted.
    pub(crate) fn start_reconciliation(&mut self, context: &MachineContext<'_>) {
        let era = self.catalog.counters.get_era();
        if era <= self.catalog.era {
            return;
        }
        self.catalog.era = era;
        // An unfinished recovery by an earlier release may precede cluster version 7.
        if zonemeta_protocol::RecoveryEpoch::from_era(era).is_some() {
            self.catalog.recovered_at_ms = self.catalog.recovered_at_ms.max(context.median_clock.earliest_ms);
            self.write_row(rows::encode_recovery_time(self.catalog.recovered_at_ms));
        }
        for name in Vec::from_iter(self.catalog.iter_entries().map(|entry| entry.name.clone())) {
            let entry = self.catalog.recover_entry(&name);
            self.store_entry(context.now.monotonic, entry);
        }
        self.write_row(rows::encode_eras(era, self.reconciliation.completed_era));
    }

    pub(crate) fn tick_reconciliation(&mut self, context: &mut MachineContext<'_>) {
        (self.reconciliation.request_count, self.reconciliation.request_bytes) = (0, 0);
        self.start_reconciliation(context);
        if !self.is_reconciling() {
            return;
        }
        let map = self.topology.get_map().clone();
        let shards = map.shards.iter().enumerate().cycle().skip(self.reconciliation.next_shard_index);
        for (index, shard) in shards.take(map.shards.len()) {
            if !self.reconciliation.confirmed_ids.contains(&shard.id) && !self.send_catalog(context, shard) {
                self.reconciliation.next_shard_index = index;
                break;
            }
        }
        self.finish_reconciliation(context);
    }

    /// Also adds the child of a split that the map lacks. Returns false if a recovery has superseded `descriptor`.
    pub(crate) fn merge_reported_descriptor(&mut self, descriptor: &ShardDescriptor) -> Result<bool, Error> {
        validate_descriptor(descriptor)?;
        if self.topology.is_newer(descriptor) {
            self.change_map(vec![MapChange::Shard(descriptor.clone())]);
        }
        let mapped = self.topology.get_map().get_group_at(descriptor.id, &descriptor.range.start);
        Ok(mapped.get_era() == descriptor.get_era())
    }

    pub(crate) fn handle_reconciliation_report(
        &mut self,
        context: &mut MachineContext<'_>,
        descriptor: &ShardDescriptor,
        catalog_era: Option<u64>,
        report: &DescriptorReport,
    ) -> Result<(), Error> {
        if !self.merge_reported_descriptor(descriptor)? {
            return Ok(());
        }
        if catalog_era != Some(self.catalog.era) {
            // The request must carry an epoch that is at least that of the shard's recovery.
            self.follow_epoch(context);
            self.send_catalog(context, descriptor);
            return Ok(());
        }
        self.adopt_settings(context, &report.newer_settings);
        if self.is_reconciling() {
            self.reconciliation.deleted_ids.extend(&report.deleted_ids);
        }
        if let Some(first_id) = report.next_id {
            // A shard that waited for the next tick would start again, so only first pages are limited.
            self.send_page(context, descriptor, first_id);
        } else if self.is_reconciling() {
            self.reconciliation.confirmed_ids.insert(descriptor.id);
            self.finish_reconciliation(context);
        }
        Ok(())
    }

    fn finish_reconciliation(&mut self, context: &mut MachineContext<'_>) {
        let (shards, confirmed_ids) = (&self.topology.get_map().shards, &self.reconciliation.confirmed_ids);
        if confirmed_ids.len() >= shards.len() && shards.iter().all(|shard| confirmed_ids.contains(&shard.id))
        {
            let (era, deleted_ids) = (self.catalog.era, std::mem::take(&mut self.reconciliation.deleted_ids));
            self.restart_deletions(context, &deleted_ids);
            self.reconciliation = ReconciliationProgress { completed_era: era, ..Default::default() };
            self.write_row(rows::encode_eras(era, era));
        }
    }

    /// Returns false if the request must wait for another tick.
    fn send_catalog(&mut self, context: &mut MachineContext<'_>, shard: &ShardDescriptor) -> bool {
        let has_capacity = self.reconciliation.request_count < MAX_REQUESTS_PER_TICK
            && self.reconciliation.request_bytes < MAX_REQUEST_BYTES_PER_TICK;
        if has_capacity {
            self.send_page(context, shard, BucketId(0));
        }
        has_capacity
    }

    fn send_page(&mut self, context: &mut MachineContext<'_>, shard: &ShardDescriptor, first_id: BucketId) {
        let is_provisional = self.is_reconciling();
        let ReconciliationProgress { template, request_count, request_bytes, .. } = &mut self.reconciliation;
        template.take_if(|template| template.catalog_version != self.catalog.counters.catalog_version);
        let RequestTemplate { summary, descriptors, .. } =
            template.get_or_insert_with(|| RequestTemplate::new(&self.catalog));
        let (position, shard_era) = (shard.range.start.clone(), shard.get_era());
        let epoch = self.catalog.counters.find_epoch();
        let mut request =
            Reconciliation { position, shard_era, epoch, catalog: summary.clone(), ..Default::default() };
        if Feature::BucketSettings.is_enabled(self.cluster_version.max(context.cluster_version)) {
            request.page = descriptors.build_page(&shard.range, first_id, is_provisional);
        } else {
            request.set_deletions(
                descriptors.0.iter().filter(|(layout, _)| has_stripe_in(layout, &shard.range)),
            );
        }
        *request_count += 1;
        *request_bytes += request.measure_encoded_bytes()
            + descriptors.0.len().min(MAX_PAGE_DESCRIPTOR_COUNT) * BYTES_PER_EXAMINED_DESCRIPTOR;
        let request = Box::new(ShardRequest::Reconcile(Box::new(request)));
        self.run_when_applied(context, Operation::CallShard { shard_id: shard.id, request });
    }
}
