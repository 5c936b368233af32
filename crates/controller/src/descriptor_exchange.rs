//! The controller's part in the exchange of descriptors. [`DescriptorPage`] has the protocol.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketLayout, BucketSettings, DescriptorPage, ERA_SHIFT,
    MAX_PAGE_DESCRIPTOR_COUNT, Operation, PositionRange, paging,
};
use zonemeta_replication::MachineContext;

use crate::catalog::Catalog;
use crate::machine::ControlMachine;

/// The descriptors that shards must store, by bucket ID.
pub(crate) struct CatalogDescriptors(pub Vec<(BucketLayout, BucketDescriptor)>);

impl CatalogDescriptors {
    pub fn new(catalog: &Catalog) -> CatalogDescriptors {
        let mut descriptors = Vec::from_iter(catalog.iter_entries().filter_map(|entry| {
            let bucket = entry.current.as_ref()?;
            let settings = entry.updates.pending.as_ref().unwrap_or(&entry.updates.published);
            let mut descriptor = BucketDescriptor::from(settings.clone());
            if bucket.deletion_attempt > catalog.era << ERA_SHIFT {
                descriptor.status = bucket.get_status();
            }
            (descriptor != BucketDescriptor::default()).then_some((bucket.layout, descriptor))
        }));
        descriptors.sort_unstable_by_key(|(layout, _)| layout.bucket_id);
        CatalogDescriptors(descriptors)
    }

    pub fn build_page(
        &self,
        range: &PositionRange,
        first_id: BucketId,
        is_provisional: bool,
    ) -> DescriptorPage {
        let remainder = &self.0[self.0.partition_point(|(layout, _)| layout.bucket_id < first_id)..];
        let (examined, unexamined) = remainder.split_at(remainder.len().min(MAX_PAGE_DESCRIPTOR_COUNT));
        let mut selected = examined.iter().filter(|(layout, _)| has_stripe_in(layout, range));
        let descriptors = paging::take_page(&mut selected, usize::MAX).into_iter().cloned().collect();
        let next_id = selected.next().or(unexamined.first()).map(|(layout, _)| layout.bucket_id);
        DescriptorPage { first_id, next_id, descriptors, is_provisional }
    }
}

pub(crate) fn has_stripe_in(layout: &BucketLayout, range: &PositionRange) -> bool {
    layout.iter_slots_in(range).next().is_some()
}

impl ControlMachine {
    /// Spreads the settings that a shard has, and a recovery of the controller has lost.
    pub(crate) fn adopt_settings(
        &mut self,
        context: &mut MachineContext<'_>,
        reported: &[(BucketId, BucketSettings)],
    ) {
        let reported = BTreeMap::from_iter(reported.iter().cloned());
        for (bucket, bucket_id) in self.find_bucket_names(&reported.keys().copied().collect()) {
            if let Some(entry) = self.catalog.adopt_settings(&bucket, &reported[&bucket_id]) {
                self.store_entry(context.now.monotonic, entry);
                self.run_when_applied(
                    context,
                    Operation::UpdateBucket { bucket, update: Default::default() },
                );
            }
        }
    }

    /// Begins a new attempt for each bucket whose deletion a shard has committed, and a recovery has lost. It checks the
    /// emptiness again, because a shard that has lost its own fence may have acknowledged writes since.
    pub(crate) fn restart_deletions(
        &mut self,
        context: &mut MachineContext<'_>,
        bucket_ids: &BTreeSet<BucketId>,
    ) {
        for (bucket, bucket_id) in self.find_bucket_names(bucket_ids) {
            if let Some(entry) =
                self.catalog.begin_deletion(&bucket, bucket_id, self.catalog.era << ERA_SHIFT)
            {
                self.store_entry(context.now.monotonic, entry);
                self.run_when_applied(context, Operation::ResumeBucketDeletion { bucket, bucket_id });
            }
        }
    }

    /// Returns the current buckets among `bucket_ids`.
    fn find_bucket_names(&self, bucket_ids: &BTreeSet<BucketId>) -> Vec<(String, BucketId)> {
        let buckets = self.catalog.iter_entries().filter_map(|entry| {
            let bucket_id = entry.current.as_ref()?.layout.bucket_id;
            bucket_ids.contains(&bucket_id).then(|| (entry.name.clone(), bucket_id))
        });
        buckets.take(bucket_ids.len()).collect()
    }
}
