//! Follows the shards during the schedule: new probe keys after splits, and samples of the leaders and copies.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use zonemeta_client::Options;
use zonemeta_protocol::{ClusterStatus, NodeId, PlacementStatus};

use super::cluster::{Cluster, STATUS_TIMEOUT};
use crate::generator::probes::ProbeTargets;
use crate::probe_keys::ProbeKeys;
use crate::share::Share;

/// The map and the status grow with the cluster, so the interval between requests for them does too.
const INTERVAL_PER_SHARD: Duration = Duration::from_micros(500);
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Where the shards were at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacementSample {
    pub time_s: f64,
    pub shard_count: usize,
    /// By node, for the nodes that answered.
    pub leader_counts: BTreeMap<NodeId, usize>,
    /// The estimates that `zonemeta status` prints.
    pub repair_bytes: u64,
    pub repair_time_s: Option<u64>,
    /// `None` if the controller did not answer.
    pub controller: Option<ControllerSample>,
}

/// What the leaders had reported to the controller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControllerSample {
    pub under_replicated_count: usize,
    pub move_count: usize,
    pub complete_extra_copy_count: usize,
    pub extra_copy_count: usize,
    /// By node: the lookups and writes per second of the shards that it leads.
    pub request_rates: BTreeMap<NodeId, u64>,
}

impl PlacementSample {
    fn new(time_s: f64, status: &ClusterStatus, placement: Option<PlacementStatus>) -> PlacementSample {
        let live_nodes = status.nodes.iter().filter(|node| node.is_live);
        let mut leader_counts: BTreeMap<_, _> = live_nodes.map(|node| (node.id, 0)).collect();
        for leader in status.shards.iter().filter_map(|shard| shard.leader) {
            *leader_counts.entry(leader).or_default() += 1;
        }
        let controller = placement.map(|placement| ControllerSample {
            under_replicated_count: placement.under_replicated_count,
            move_count: placement.move_count,
            complete_extra_copy_count: placement.complete_extra_copy_count,
            extra_copy_count: placement.extra_copy_count,
            request_rates: placement
                .nodes
                .iter()
                .map(|node| (node.id, node.read_rate + node.write_rate))
                .collect(),
        });
        PlacementSample {
            time_s,
            shard_count: status.shards.len(),
            leader_counts,
            repair_bytes: status.shards.iter().map(|shard| shard.repair_bytes).sum(),
            repair_time_s: status.shards.iter().filter_map(|shard| shard.repair_time_s).max(),
            controller,
        }
    }
}

pub struct PlacementObserver<'a> {
    pub cluster: &'a Cluster<'a>,
    pub share: Share,
    pub probe_keys: &'a mut ProbeKeys,
    pub probe_targets: &'a ProbeTargets,
    pub initial_status: &'a ClusterStatus,
}

impl PlacementObserver<'_> {
    /// Returns at `duration_s` after `origin`. Only process 0 takes samples.
    pub async fn observe_shards(self, origin: Instant, duration_s: f64) -> Vec<PlacementSample> {
        let interval = MIN_INTERVAL.max(INTERVAL_PER_SHARD * self.initial_status.shards.len() as u32);
        // The processes take turns, so that one map is sent at a time.
        let offset = interval * self.share.process_index as u32 / self.share.process_count as u32;
        let (mut due_at, mut samples) = (origin + offset, Vec::new());
        // Each process fetches the map from another node, until it fails to answer.
        let mut node_ids: VecDeque<_> = self.initial_status.nodes.iter().map(|node| node.id).collect();
        node_ids.rotate_left(node_ids.len() * self.share.process_index / self.share.process_count);
        while due_at < origin + Duration::from_secs_f64(duration_s) {
            sleep_until(due_at.into()).await;
            let time_s = origin.elapsed().as_secs_f64();
            if self.share.process_index == 0
                && let Ok(status) = self.cluster.fetch_status().await
            {
                let placement = self.cluster.client.get_placement(None).await.ok();
                samples.push(PlacementSample::new(time_s, &status, placement));
            }
            if let Ok(map) = self.cluster.fetch_map(node_ids[0], Options::with_timeout(STATUS_TIMEOUT)).await
            {
                self.probe_keys.follow_map(&map);
                *self.probe_targets.lock().expect("no thread panicked") =
                    self.probe_keys.current.clone().into_iter().collect();
            } else {
                node_ids.rotate_left(1);
            }
            due_at = Instant::now().max(due_at + interval);
        }
        samples
    }
}
