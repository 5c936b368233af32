//! The node's copy of the bucket catalog, from which clients resolve names without the controller.
//!
//! It follows the controller and is stored, so that it survives a restart. While the controller is silent, other nodes
//! supply the entries that it lacks.

mod sync;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zonemeta_controller::{CatalogCache, compute_max_name_count};
use zonemeta_memory::{MemoryClass, Reservation};
use zonemeta_protocol::{CatalogEntry, ControlRequest, MonotonicTime, NodeId, Operation, RequestBody};

pub(crate) use self::sync::HeldQuery;
use self::sync::SyncState;
use crate::Exchange;
use crate::worker::{NodeContext, WorkerHandle};

/// The whole catalog is written after a change, so this limits the writes to about 500 KB/s, or 2.5 MB/s of rules.
const WRITE_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(200);
/// The bytes of lifecycle rules that count as one more entry.
const RULE_BYTES_PER_ENTRY: usize = 1000;

#[derive(Default)]
pub(crate) struct CatalogCopy {
    cache: CatalogCache,
    sync: SyncState,
    /// The last name of the latest page from another node.
    peer_cursor: String,
    has_unstored_changes: bool,
    write_at: MonotonicTime,
    is_writing: Arc<AtomicBool>,
    exceeds_limit: bool,
    reservation: Option<Reservation>,
}

impl CatalogCopy {
    /// Blocks.
    pub fn load_stored(node: &NodeContext) -> CatalogCopy {
        let (version, entries) =
            node.disk.read_catalog(node.initial_cluster.map.cluster_id).unwrap_or_default();
        CatalogCopy { cache: CatalogCache::new(version, entries), ..CatalogCopy::default() }
    }

    pub fn get_cache(&self) -> &CatalogCache {
        &self.cache
    }

    /// Call with each measurement. Below half of the limit, an idle cluster sends nothing.
    pub fn build_limit_report(&mut self, worker: &WorkerHandle) -> Option<ControlRequest> {
        let (name_count, memory) = (self.cache.get_name_count(), self.cache.get_memory());
        let (size_bytes, max_bytes) =
            (memory.compute_max_bytes(worker.context.map.nodes.len()), worker.node.settings.catalog_bytes);
        let account = worker.node.settings.memory.get_account(MemoryClass::Catalog);
        let reservation = self.reservation.get_or_insert_with(|| account.reserve_bytes(0));
        reservation.set_size(memory.copy_bytes);
        let max_name_count = compute_max_name_count(max_bytes);
        if size_bytes > max_bytes && !std::mem::replace(&mut self.exceeds_limit, true) {
            tracing::warn!(
                name_count,
                max_name_count,
                size_bytes,
                "the bucket catalog exceeds its share of memory_mib; raise that"
            );
        }
        memory.is_near_limit(worker.context.map.nodes.len(), max_bytes).then_some(
            ControlRequest::ReportCatalogLimit {
                node_id: worker.context.node_id,
                max_name_count: max_name_count as u64,
            },
        )
    }

    /// While the controller is silent, requests the entries of `node_id` that are later than the copy's version.
    pub fn request_page(&mut self, worker: &mut WorkerHandle, node_id: NodeId) {
        if worker.is_controller_silent() && worker.can_start_exchange(Exchange::CatalogPage(node_id)) {
            let body = Box::new(RequestBody::ListCachedBuckets {
                start_after: self.peer_cursor.clone(),
                after_version: self.cache.get_version(),
            });
            worker.run_exchange(Exchange::CatalogPage(node_id), Operation::CallNode { node_id, body });
        }
    }

    pub fn handle_page(&mut self, entries: Vec<CatalogEntry>) {
        let last = entries.last().filter(|_| zonemeta_controller::is_page_full(&entries));
        self.peer_cursor = last.map(|entry| entry.name.clone()).unwrap_or_default();
        self.has_unstored_changes |= self.cache.merge_entries(entries);
    }

    /// Call about once a second.
    pub fn store_changes(&mut self, worker: &mut WorkerHandle) {
        let now = worker.context.now.monotonic;
        if !self.has_unstored_changes || now < self.write_at || self.is_writing.swap(true, Ordering::AcqRel) {
            return;
        }
        let (version, entries) = (self.cache.get_version(), self.cache.share_entries());
        let entry_count = entries.len() + self.cache.get_memory().rule_bytes / RULE_BYTES_PER_ENTRY;
        (self.has_unstored_changes, self.write_at) =
            (false, now + WRITE_INTERVAL_PER_ENTRY * entry_count as u32);
        let is_writing = self.is_writing.clone();
        worker.run_job(move |node| {
            let entries = entries.iter().map(Arc::as_ref).collect();
            // A large catalog may not fit on a disk that can still serve.
            if let Err(error) = node.disk.write_catalog(node.initial_cluster.map.cluster_id, version, entries)
            {
                tracing::warn!(%error, "cannot store the copy of the bucket catalog");
            }
            is_writing.store(false, Ordering::Release);
            Ok(())
        });
    }
}
