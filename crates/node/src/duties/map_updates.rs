//! Changes the node's map in the background, and stores what a restart needs of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zonemeta_protocol::{ClusterMap, MonotonicTime, NodeId};

use crate::worker::{NodeContext, WorkerHandle, is_recovered_since};

/// Changes to shards are stored at most this often, because the whole map is written. A restart fetches the rest.
const MAP_WRITE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct MapUpdater {
    write_at: MonotonicTime,
    is_updating: Arc<AtomicBool>,
}

/// Whether the map file may be later than `map`. It may then have the only addresses of the controller's voters.
pub(super) fn may_have_later_map_file(node: &NodeContext, map: &ClusterMap) -> bool {
    node.was_map_unreadable && map.version == node.initial_cluster.map.version
}

/// A restarted node must reach its peers and the controller, and notice which of its voters are missing. One that
/// abandons its disk must know which recoveries preceded that.
fn is_restart_affected(previous: &ClusterMap, map: &ClusterMap, node_id: NodeId) -> bool {
    let [previous_ids, shard_ids] = [previous, map]
        .map(|map| map.iter_groups().filter(|group| group.nodes.contains(&node_id)).map(|group| group.id));
    map.nodes != previous.nodes
        || map.controller != previous.controller
        || shard_ids.ne(previous_ids)
        || map.shards.iter().any(|shard| is_recovered_since(previous, shard))
}

impl MapUpdater {
    pub fn is_updating(&self) -> bool {
        self.is_updating.load(Ordering::Acquire)
    }

    /// Drops `update` while another is being applied. The next exchange repeats it.
    pub fn update_map(
        &mut self,
        worker: &mut WorkerHandle,
        update: impl FnOnce(&mut ClusterMap) + Send + 'static,
    ) {
        let (now, is_updating) = (worker.context.now.monotonic, self.is_updating.clone());
        if is_updating.swap(true, Ordering::AcqRel) {
            return;
        }
        let is_write_due = now >= self.write_at;
        if is_write_due {
            self.write_at = now + MAP_WRITE_INTERVAL;
        }
        worker.run_job(move |node| {
            let previous = node.map.get_map();
            let map = node.map.update_map(update);
            if (is_write_due || is_restart_affected(&previous, &map, node.settings.node_id))
                && !may_have_later_map_file(node, &map)
            {
                node.disk.write_map(&map)?;
            }
            is_updating.store(false, Ordering::Release);
            Ok(())
        });
    }
}
