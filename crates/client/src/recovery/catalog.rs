//! Collects the changes to the catalog that the controller's survivor lacks. Every node has a copy of committed entries.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_protocol::{
    BucketIdSet, CONTROLLER_COUNTS_PER_ERA, CatalogEntry, Error, NodeId, Reply, RequestBody,
};

use super::{MAX_CONCURRENT_NODE_COUNT, RecoveryPlanner, describe_failure};

impl<C: AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>> RecoveryPlanner<C> {
    /// Returns the latest entry of each name that any answering node has above `survivor_version`. The copy with the highest
    /// version does not suffice: it can lack a name that has changed again since, and another can have entries from a peer.
    pub(super) async fn fetch_later_entries(
        &self,
        survivor_version: u64,
    ) -> Result<Vec<CatalogEntry>, String> {
        // A copy keeps the entries that an earlier recovery has lost. That recovery moved all others to its era.
        let era = self.map.controller.get_era().min(self.max_catalog_version / CONTROLLER_COUNTS_PER_ERA);
        let after_version = survivor_version.max(era * CONTROLLER_COUNTS_PER_ERA);
        let entries = RefCell::new(BTreeMap::<String, CatalogEntry>::new());
        let merge_copy = async |node_id| {
            let mut start_after = String::new();
            loop {
                let body = RequestBody::ListCachedBuckets { start_after, after_version };
                let page = match (self.call_node)(node_id, body).await {
                    Ok(Reply::CachedBuckets(page)) => page,
                    result => return Err(describe_failure(node_id, result)),
                };
                let Some(last) = page.last() else { return Ok(()) };
                start_after = last.name.clone();
                let mut entries = entries.borrow_mut();
                for entry in page {
                    if entry.version > entries.get(&entry.name).map_or(after_version, |known| known.version) {
                        entries.insert(entry.name.clone(), entry);
                    }
                }
            }
        };
        let merges = stream::iter(self.node_ids.iter().copied()).map(merge_copy);
        merges.buffer_unordered(MAX_CONCURRENT_NODE_COUNT).try_collect::<()>().await?;
        Ok(entries.into_inner().into_values().collect())
    }

    /// Returns the buckets whose versioning any answering replica has applied. The reconciliation would report them only after
    /// the recovered shards that lack the update have started to replace versions.
    pub(super) async fn fetch_versioned_bucket_ids(&self) -> Result<BucketIdSet, String> {
        // An earlier release cannot decode the request, and `build_fence` refuses the plan.
        let answering_ids =
            BTreeSet::from_iter(self.node_ids.iter().filter(|id| !self.outdated_ids.contains(id)));
        let requests = self.map.shards.iter().flat_map(|shard| {
            let node_ids = shard.iter_replica_nodes().filter(|id| answering_ids.contains(id));
            node_ids
                .map(|node_id| (node_id, RequestBody::ListVersionedBuckets(Box::new(shard.range.clone()))))
        });
        let fetch_ids = async |(node_id, body)| match (self.call_node)(node_id, body).await {
            Ok(Reply::BucketIds(bucket_ids)) => Ok(bucket_ids),
            result => Err(describe_failure(node_id, result)),
        };
        let mut replies =
            stream::iter(Vec::from_iter(requests)).map(fetch_ids).buffer_unordered(MAX_CONCURRENT_NODE_COUNT);
        let mut bucket_ids = BTreeSet::new();
        while let Some(reply) = replies.try_next().await? {
            bucket_ids.extend(reply);
        }
        Ok(bucket_ids.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn merge_the_copies_of_all_nodes() {
        let build_entry =
            |(name, version): (&str, u64)| CatalogEntry { name: name.into(), version, ..Default::default() };
        let copies = [vec![("a", 2), ("b", 6), ("c", 9)], vec![("b", 12)], vec![("c", 7), ("d", 8)]];
        let call_node = async |NodeId(id), body| {
            let RequestBody::ListCachedBuckets { start_after, .. } = body else { panic!("body is {body:?}") };
            let next = copies[usize::from(id)].iter().copied().find(|(name, _)| **name > *start_after);
            Ok(Reply::CachedBuckets(Vec::from_iter(next.map(build_entry))))
        };
        let planner = RecoveryPlanner::new(call_node, [0, 1, 2].map(NodeId).into());
        let entries = planner.fetch_later_entries(5).now_or_never().unwrap().unwrap();
        assert_eq!(entries, [("b", 12), ("c", 9), ("d", 8)].map(build_entry));
    }
}
