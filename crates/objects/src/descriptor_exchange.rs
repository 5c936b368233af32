//! A shard's part in the exchange of descriptors. [`DescriptorPage`] has the protocol.

use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketSettings, BucketState, BucketStatus, CatalogSummary, DescriptorPage,
    DescriptorReport, MAX_PAGE_DESCRIPTOR_COUNT, paging,
};

use crate::machine::ObjectMachine;

/// Whether the shard has committed a deletion of a bucket that is current in `catalog`. Only the last page sets `was_deleted`.
fn has_lost_deletion(stored: &BucketDescriptor, catalog: &CatalogSummary) -> bool {
    stored.was_deleted || stored.status.state == BucketState::Deleted && stored.status.get_era() < catalog.era
}

impl ObjectMachine {
    pub(crate) fn merge_page(&mut self, catalog: &CatalogSummary, page: &DescriptorPage) -> DescriptorReport {
        for (layout, descriptor) in &page.descriptors {
            self.merge_descriptor(*layout, descriptor);
        }
        if catalog.era > self.buckets.reconciled.value.catalog.era {
            self.pause_earlier_rules(catalog, page);
        }
        if page.next_id.is_none() {
            self.replace_lost_statuses(catalog, page.is_provisional);
            self.buckets.remove_void_statuses(catalog.era);
            self.buckets.may_differ_from_catalog = self.buckets.has_provisional_fences();
        }
        self.build_descriptor_report(catalog, page)
    }

    /// Pauses the rules from before the controller's recovery. The catalog has paused its own, but the shard's may be newer.
    fn pause_earlier_rules(&mut self, catalog: &CatalogSummary, page: &DescriptorPage) {
        let earlier = (self.iter_page_descriptors(catalog, page))
            .filter(|(_, stored)| stored.settings.get_era() < catalog.era)
            .filter(|(_, stored)| stored.settings.lifecycle_rules.iter().any(|rule| !rule.is_paused))
            .map(|(bucket_id, stored)| (bucket_id, stored.settings.clone()));
        for (bucket_id, mut settings) in Vec::from_iter(earlier) {
            settings.pause_rules();
            self.merge_into_stored_descriptor(bucket_id, &settings.into());
        }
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
        let initial_settings = BucketSettings::default();
        let find_sent_settings = |bucket_id| {
            let index = page.descriptors.binary_search_by_key(&bucket_id, |(layout, _)| layout.bucket_id);
            index.map_or(&initial_settings, |index| &page.descriptors[index].1.settings)
        };
        let mut differing = (self.iter_page_descriptors(catalog, page))
            .filter(|(bucket_id, stored)| stored.settings != *find_sent_settings(*bucket_id))
            .map(|(bucket_id, stored)| {
                let (mut settings, sent) = (stored.settings.clone(), find_sent_settings(bucket_id));
                // The deletion has discarded the rules, and the report must not remove those of the catalog.
                if has_lost_deletion(stored, catalog)
                    && settings.lifecycle_rules.is_empty()
                    && settings.generation > sent.generation
                {
                    settings.lifecycle_rules = sent.lifecycle_rules.clone();
                    settings.pause_rules();
                }
                (bucket_id, settings)
            });
        let newer_settings = paging::take_page(&mut differing, MAX_PAGE_DESCRIPTOR_COUNT);
        let next_id = differing.next().map(|(bucket_id, _)| bucket_id).or(page.next_id);
        let deleted_ids = (self.iter_page_descriptors(catalog, page))
            .filter(|(bucket_id, stored)| {
                has_lost_deletion(stored, catalog) && next_id.is_none_or(|next_id| *bucket_id < next_id)
            })
            .map(|(bucket_id, _)| bucket_id)
            .collect();
        DescriptorReport { next_id, newer_settings, deleted_ids }
    }

    /// Returns the shard's descriptors of the current buckets among the IDs that `page` covers.
    fn iter_page_descriptors(
        &self,
        catalog: &CatalogSummary,
        page: &DescriptorPage,
    ) -> impl Iterator<Item = (BucketId, &BucketDescriptor)> {
        (self.buckets.iter_descriptors(page.first_id))
            .take_while(|(bucket_id, _)| page.next_id.is_none_or(|next_id| *bucket_id < next_id))
            .filter(|(bucket_id, _)| catalog.current_ids.contains_id(*bucket_id))
    }
}
