//! The controller's part in the reconciliation of shards with the catalog. [`Reconciliation`] has the protocol.

use std::collections::BTreeSet;

use zonemeta_protocol::{
    BucketId, BucketInfo, CatalogSummary, ERA_SHIFT, Error, Operation, Position, Reconciliation,
    ShardDescriptor, ShardId, ShardRequest,
};
use zonemeta_replication::MachineContext;

use crate::catalog::Catalog;
use crate::machine::ControlMachine;
use crate::planning::validate_descriptor;
use crate::rows;
use crate::topology::MapChange;

const MAX_REQUESTS_PER_TICK: usize = 1024;
const MAX_REQUEST_BYTES_PER_TICK: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct ReconciliationProgress {
    /// The latest era of the catalog that every shard has committed.
    pub completed_era: u64,
    /// The shards that have reported the catalog's era to this leader.
    confirmed_ids: BTreeSet<ShardId>,
    /// The index in the map at which the next tick continues, so that unavailable shards do not starve others.
    next_shard_index: usize,
    /// The requests since the last tick.
    request_count: usize,
    template: Option<RequestTemplate>,
}

/// The fields that the requests to all shards share.
struct RequestTemplate {
    catalog_version: u64,
    request: Reconciliation,
    size_bytes: usize,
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
        let deletions = current()
            .filter(|bucket| bucket.deletion_attempt > catalog.era << ERA_SHIFT)
            .map(|bucket| (bucket.layout, bucket.deletion_attempt, bucket.get_shard_state()))
            .collect();
        let request = Reconciliation {
            position: Position::default(),
            shard_era: 0,
            epoch: None,
            catalog: summary,
            deletions,
        };
        let size_bytes = request.measure_encoded_bytes();
        RequestTemplate { catalog_version: catalog.counters.catalog_version, request, size_bytes }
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
        for name in Vec::from_iter(self.catalog.iter_entries().map(|entry| entry.name.clone())) {
            let entry = self.catalog.recover_entry(&name);
            self.write_row(rows::encode_entry(&entry));
            self.insert_entry(context.now.monotonic, entry);
        }
        self.write_row(rows::encode_eras(era, self.reconciliation.completed_era));
    }

    pub(crate) fn tick_reconciliation(&mut self, context: &mut MachineContext<'_>) {
        self.reconciliation.request_count = 0;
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
        self.finish_reconciliation();
    }

    pub(crate) fn handle_reconciliation_report(
        &mut self,
        context: &mut MachineContext<'_>,
        descriptor: &ShardDescriptor,
        catalog_era: Option<u64>,
    ) -> Result<(), Error> {
        validate_descriptor(descriptor)?;
        // This also adds the child of a split that the map lacks.
        if self.topology.is_newer(descriptor) {
            self.change_map(vec![MapChange::Shard(descriptor.clone())]);
            self.follow_epoch(context);
        }
        let mapped = self.topology.get_map().get_group_at(descriptor.id, &descriptor.range.start);
        if mapped.get_era() != descriptor.get_era() {
            return Ok(());
        }
        if catalog_era != Some(self.catalog.era) {
            self.send_catalog(context, descriptor);
        } else if self.is_reconciling() {
            self.reconciliation.confirmed_ids.insert(descriptor.id);
            self.finish_reconciliation();
        }
        Ok(())
    }

    fn finish_reconciliation(&mut self) {
        let (shards, confirmed_ids) = (&self.topology.get_map().shards, &self.reconciliation.confirmed_ids);
        if confirmed_ids.len() >= shards.len() && shards.iter().all(|shard| confirmed_ids.contains(&shard.id))
        {
            let era = self.catalog.era;
            self.reconciliation = ReconciliationProgress { completed_era: era, ..Default::default() };
            self.write_row(rows::encode_eras(era, era));
        }
    }

    /// Returns false if the request must wait for another tick.
    fn send_catalog(&mut self, context: &mut MachineContext<'_>, shard: &ShardDescriptor) -> bool {
        let ReconciliationProgress { template, request_count, .. } = &mut self.reconciliation;
        if *request_count >= MAX_REQUESTS_PER_TICK {
            return false;
        }
        template.take_if(|template| template.catalog_version != self.catalog.counters.catalog_version);
        let template = template.get_or_insert_with(|| RequestTemplate::new(&self.catalog));
        if *request_count * template.size_bytes >= MAX_REQUEST_BYTES_PER_TICK {
            return false;
        }
        *request_count += 1;
        let (position, shard_era) = (shard.range.start.clone(), shard.get_era());
        let epoch = self.catalog.counters.find_epoch();
        let request = Reconciliation { position, shard_era, epoch, ..template.request.clone() };
        let request = Box::new(ShardRequest::Reconcile(Box::new(request)));
        self.run_when_applied(context, Operation::CallShard { shard_id: shard.id, request });
        true
    }
}
