//! A shard's part in the exchange of descriptors. [`DescriptorPage`] has the protocol.

use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketSettings, BucketState, BucketStatus, CatalogSummary, DescriptorPage,
    DescriptorReport, MAX_PAGE_DESCRIPTOR_COUNT, MAX_PAGE_RULE_BYTES,
};

use crate::machine::ObjectMachine;

impl ObjectMachine {
    pub(crate) fn merge_page(&mut self, catalog: &CatalogSummary, page: &DescriptorPage) -> DescriptorReport {
        for (layout, descriptor) in &page.descriptors {
            self.merge_descriptor(*layout, descriptor);
        }
        if page.next_id.is_none() {
            self.replace_lost_statuses(catalog, page.is_provisional);
            self.buckets.remove_void_statuses(catalog.era);
            self.buckets.may_differ_from_catalog = self.buckets.has_provisional_fences();
        }
        self.build_descriptor_report(catalog, page)
    }

    /// Fences the buckets whose deletion the controller has lost, or opens them once it has heard from every shard. By
    /// then it has begun a new attempt for each that must be deleted.
    fn replace_lost_statuses(&mut self, catalog: &CatalogSummary, is_provisional: bool) {
        let state = if is_provisional { BucketState::Fenced } else { BucketState::Open };
        let status = BucketStatus::from_era(catalog.era, state);
        let replacements = self.buckets.iter_descriptors(BucketId(0)).filter_map(|(bucket_id, stored)| {
            let is_replaced = if is_provisional {
                stored.status.state != BucketState::Open && catalog.current_ids.contains_id(bucket_id)
            } else {
                stored.status.is_provisional_fence()
            };
            let was_deleted =
                is_provisional && (stored.was_deleted || stored.status.state == BucketState::Deleted);
            is_replaced.then(|| (bucket_id, BucketDescriptor { was_deleted, ..status.into() }))
        });
        for (bucket_id, descriptor) in Vec::from_iter(replacements) {
            self.merge_into_stored_descriptor(bucket_id, &descriptor);
        }
    }

    fn build_descriptor_report(&self, catalog: &CatalogSummary, page: &DescriptorPage) -> DescriptorReport {
        let mut report = DescriptorReport { next_id: page.next_id, ..DescriptorReport::default() };
        let initial_settings = BucketSettings::default();
        let descriptors = (self.buckets.iter_descriptors(page.first_id))
            .take_while(|(bucket_id, _)| page.next_id.is_none_or(|next_id| *bucket_id < next_id))
            .filter(|(bucket_id, _)| catalog.current_ids.contains_id(*bucket_id));
        let mut rule_bytes = 0;
        for (bucket_id, stored) in descriptors {
            if report.newer_settings.len() == MAX_PAGE_DESCRIPTOR_COUNT || rule_bytes > MAX_PAGE_RULE_BYTES {
                report.next_id = Some(bucket_id);
                break;
            }
            let index = page.descriptors.binary_search_by_key(&bucket_id, |(layout, _)| layout.bucket_id);
            if stored.settings
                != *index.map_or(&initial_settings, |index| &page.descriptors[index].1.settings)
            {
                rule_bytes += stored.settings.estimate_rule_bytes();
                report.newer_settings.push((bucket_id, stored.settings.clone()));
            }
            report.deleted_ids.extend(stored.was_deleted.then_some(bucket_id));
        }
        report
    }
}
