//! The node's copy of the bucket catalog, from which clients resolve names without the controller.
//!
//! It follows the controller and is stored, so that it survives a restart. While the controller is silent, other nodes
//! supply the entries that it lacks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zonemeta_controller::{CatalogCache, compute_max_name_count};
use zonemeta_protocol::{
    BucketId, CatalogEntry, ControlRequest, MonotonicTime, NodeId, Operation, RequestBody,
};

use super::catalog_sync::SyncState;
use super::{NodeContext, Worker};
use crate::effect::JobResult;
use crate::{Effect, Job};

/// The whole catalog is written after a change, so this limits the writes to about 500 KB/s.
const WRITE_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct CatalogCopy {
    pub cache: CatalogCache,
    pub sync: SyncState,
    /// The last name of the latest page from another node.
    peer_cursor: String,
    pub has_unstored_changes: bool,
    write_at: MonotonicTime,
    is_writing: Arc<AtomicBool>,
    exceeds_limit: bool,
}

impl CatalogCopy {
    /// Blocks. Only worker 0 has the entries.
    pub fn load_stored(node: &NodeContext, worker_index: usize) -> CatalogCopy {
        let stored = (worker_index == 0).then(|| node.disk.read_catalog(node.initial_cluster.map.cluster_id));
        let (version, entries) = stored.flatten().unwrap_or_default();
        CatalogCopy { cache: CatalogCache::new(version, entries), ..CatalogCopy::default() }
    }
}

impl Worker {
    pub fn iter_cached_entries(&self) -> impl Iterator<Item = &CatalogEntry> {
        self.catalog.cache.iter_entries("")
    }

    /// Only worker 0 has the names.
    pub fn find_bucket_name(&self, bucket_id: BucketId) -> Option<String> {
        self.catalog.cache.find_names(&[bucket_id], Default::default()).pop().map(|(_, name)| name)
    }

    /// Call on worker 0 with each measurement. Below half of the limit, an idle cluster sends nothing.
    pub(super) fn report_catalog_limit(&mut self) {
        let name_count = self.catalog.cache.get_name_count();
        let max_name_count = compute_max_name_count(self.node.settings.catalog_bytes);
        if name_count > max_name_count && !std::mem::replace(&mut self.catalog.exceeds_limit, true) {
            tracing::warn!(
                name_count,
                max_name_count,
                "the bucket catalog exceeds its share of memory_mib; raise that"
            );
        }
        if name_count >= max_name_count / 2 {
            let (node_id, max_name_count) = (self.context.node_id, max_name_count as u64);
            let request = ControlRequest::ReportCatalogLimit { node_id, max_name_count };
            self.effect_buffer.effects.push(Effect::RunOperation(request.into()));
        }
    }

    pub(super) fn request_catalog_page(&mut self, node_id: NodeId) {
        let body = Box::new(RequestBody::ListCachedBuckets { start_after: self.catalog.peer_cursor.clone() });
        self.effect_buffer.effects.push(Effect::RunOperation(Operation::CallNode { node_id, body }));
    }

    pub(super) fn handle_catalog_page(&mut self, entries: Vec<CatalogEntry>) {
        let last = entries.last().filter(|_| zonemeta_controller::is_page_full(&entries));
        self.catalog.peer_cursor = last.map(|entry| entry.name.clone()).unwrap_or_default();
        self.catalog.has_unstored_changes |= self.catalog.cache.merge_entries(entries);
    }

    /// Call on worker 0, about once a second.
    pub(super) fn store_catalog(&mut self) {
        let (now, copy) = (self.context.now.monotonic, &mut self.catalog);
        if !copy.has_unstored_changes || now < copy.write_at || copy.is_writing.swap(true, Ordering::AcqRel) {
            return;
        }
        let (version, entries) = (copy.cache.get_version(), copy.cache.share_entries());
        (copy.has_unstored_changes, copy.write_at) =
            (false, now + WRITE_INTERVAL_PER_ENTRY * entries.len() as u32);
        let (node, is_writing) = (self.node.clone(), copy.is_writing.clone());
        self.effect_buffer.effects.push(Effect::Run(Job::new(false, move |_| {
            let entries = entries.iter().map(Arc::as_ref).collect();
            // A large catalog may not fit on a disk that can still serve.
            if let Err(error) = node.disk.write_catalog(node.initial_cluster.map.cluster_id, version, entries)
            {
                tracing::warn!(%error, "cannot store the copy of the bucket catalog");
            }
            is_writing.store(false, Ordering::Release);
            Ok(JobResult::Done)
        })));
    }
}
