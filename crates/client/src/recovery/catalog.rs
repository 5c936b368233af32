//! Collects the changes to the catalog that the controller's survivor lacks. Every node has a copy of committed entries.

use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{CONTROLLER_COUNTS_PER_ERA, CatalogEntry, Error, NodeId, Reply, RequestBody, codec};

use super::{RecoveryPlanner, describe_failure};

/// Leaves room for the rest of the order.
const MAX_ENTRY_BYTES: usize = MAX_REQUEST_BYTES - (64 << 10);

impl<C: AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>> RecoveryPlanner<C> {
    /// Returns the entries after `survivor_version` from the newest copy, oldest first, as far as they fit in an order.
    pub(super) async fn fetch_later_entries(
        &self,
        survivor_version: u64,
    ) -> Result<Vec<CatalogEntry>, String> {
        let (version, node_id) = self.newest_catalog;
        if version <= survivor_version {
            return Ok(Vec::new());
        }
        // A copy keeps the entries that an earlier recovery has lost. That recovery moved all others to its era.
        let era = self.map.controller.get_era().min(version / CONTROLLER_COUNTS_PER_ERA);
        let known_version = survivor_version.max(era * CONTROLLER_COUNTS_PER_ERA);
        let (mut entries, mut start_after) = (Vec::new(), String::new());
        loop {
            let page = match (self.call_node)(node_id, RequestBody::ListCachedBuckets { start_after }).await {
                Ok(Reply::CachedBuckets(page)) => page,
                result => return Err(describe_failure(node_id, result)),
            };
            let Some(last) = page.last() else { break };
            start_after = last.name.clone();
            entries.extend(page.into_iter().filter(|entry| entry.version > known_version));
        }
        entries.sort_unstable_by_key(|entry| entry.version);
        let mut size_bytes = 0;
        entries.retain(|entry| {
            size_bytes += codec::encode(&codec::Tagged(entry)).len();
            size_bytes <= MAX_ENTRY_BYTES
        });
        Ok(entries)
    }
}
