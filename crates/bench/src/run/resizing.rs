//! Adds and decommissions nodes during the schedule, as an operator would.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tokio::time::{sleep, sleep_until, timeout_at};
use zonemeta_protocol::{ClusterChange, NodeId, NodeInfo, NodeMode, PlacementStatus};
use zonemeta_testbed::{NodeDescription, Testbed};

use super::cluster::Cluster;
use crate::arguments::RunPlan;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The planner waits for new measurements between its steps, for less than this.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct ResizeReport {
    pub at_s: f64,
    pub node_count: usize,
    /// When the new nodes had replicas and the last move had ended, or the old nodes had left the registry.
    /// `None` if that was not before the next resize or the end of the schedule.
    pub completed_s: Option<f64>,
}

impl std::fmt::Display for ResizeReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "to {} nodes at {} s; ", self.node_count, self.at_s)?;
        match self.completed_s {
            Some(completed_s) => write!(formatter, "complete at {completed_s:.1} s"),
            None => write!(formatter, "incomplete"),
        }
    }
}

pub async fn execute_resizes(
    cluster: &Cluster<'_>,
    plan: &RunPlan,
    origin: Instant,
) -> Result<Vec<ResizeReport>> {
    let Some(testbed) = cluster.testbed else { return Ok(Vec::new()) };
    let convert_time = |time_s| (origin + Duration::from_secs_f64(time_s)).into();
    let (mut reports, mut members, mut next_index) =
        (Vec::new(), Vec::from_iter(0..plan.node_count), plan.node_count);
    for (index, resize) in plan.workload.resizes.iter().enumerate() {
        sleep_until(convert_time(resize.at_s)).await;
        let node_count = resize.count_nodes(plan.node_count);
        let end_s = plan.workload.resizes.get(index + 1).map_or(plan.workload.duration_s, |next| next.at_s);
        let completion = if node_count > members.len() {
            let added = next_index..next_index + node_count - members.len();
            next_index = added.end;
            members.extend(added.clone());
            add_nodes(cluster, testbed, added).await?;
            timeout_at(convert_time(end_s), wait_for_moves(cluster)).await
        } else {
            let removed = members.split_off(node_count);
            let node_ids =
                removed.iter().map(|&index| describe_node(&testbed.get_nodes()[index]).id).collect();
            cluster
                .client
                .change_cluster(ClusterChange::SetNodeMode { node_ids, mode: NodeMode::Decommissioning })
                .await?;
            timeout_at(convert_time(end_s), stop_removed_nodes(cluster, testbed, removed)).await
        };
        let completed_s = completion.ok().map(|instant| (instant - origin).as_secs_f64());
        reports.push(ResizeReport { at_s: resize.at_s, node_count, completed_s });
    }
    Ok(reports)
}

fn describe_node(node: &NodeDescription) -> NodeInfo {
    NodeInfo { id: NodeId(node.id as u16), zone: node.zone_name.clone(), address: node.address.to_string() }
}

async fn add_nodes(cluster: &Cluster<'_>, testbed: &Testbed, mut indexes: Range<usize>) -> Result<()> {
    let nodes = testbed.get_nodes()[indexes.clone()].iter().map(describe_node).collect();
    cluster.client.change_cluster(ClusterChange::AddNodes(nodes)).await?;
    indexes.try_for_each(|index| testbed.start_spare_node(index))
}

async fn poll_placement(cluster: &Cluster<'_>) -> PlacementStatus {
    loop {
        sleep(POLL_INTERVAL).await;
        if let Ok(status) = cluster.client.get_placement(None).await {
            return status;
        }
    }
}

/// Returns the start of the first [`SETTLING_TIME`] in which every node has a replica and none moves.
async fn wait_for_moves(cluster: &Cluster<'_>) -> Instant {
    let mut moved_at = Instant::now();
    while moved_at.elapsed() < SETTLING_TIME {
        let status = poll_placement(cluster).await;
        if status.move_count > 0 || status.nodes.iter().any(|node| node.replica_count == 0) {
            moved_at = Instant::now();
        }
    }
    moved_at
}

/// Stops each node of `indexes` once it has left the registry, and returns when the last one had.
async fn stop_removed_nodes(cluster: &Cluster<'_>, testbed: &Testbed, mut indexes: Vec<usize>) -> Instant {
    while !indexes.is_empty() {
        let status = poll_placement(cluster).await;
        let is_removed = |index: &mut usize| {
            let node_id = describe_node(&testbed.get_nodes()[*index]).id;
            status.nodes.iter().all(|node| node.id != node_id)
        };
        indexes.extract_if(.., is_removed).for_each(|index| testbed.stop_node(index));
    }
    Instant::now()
}
