//! Decides whether a recovery may start, and stops its shards on every node of two zones.

use std::collections::BTreeSet;

use futures_util::future;
use zonemeta_protocol::{
    ClusterMap, Error, NodeId, NodeInfo, RecoveryEpoch, RecoveryFence, Reply, RequestBody, ShardId,
};

use super::{RecoveryDecision, RecoveryPlanner, ShardDecision, describe_failure, format_node_ids};

/// What the operator knows. No node's disk can replace it, because the survivors may have missed any change.
#[derive(Default)]
pub struct RecoveryInventory {
    /// The latest epoch that any command has taken.
    pub epoch: RecoveryEpoch,
    /// Every node that was ever added.
    pub nodes: Vec<NodeInfo>,
    /// The nodes that are decommissioned or declared destroyed.
    pub retired_ids: BTreeSet<NodeId>,
    /// Those of `retired_ids` that this command or an earlier one has declared destroyed.
    pub destroyed_ids: BTreeSet<NodeId>,
}

fn has_empty_restart(decisions: &[ShardDecision]) -> bool {
    decisions
        .iter()
        .any(|(_, decision)| matches!(decision, Ok(RecoveryDecision::Recover(plan)) if plan.is_empty))
}

impl<C: AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>> RecoveryPlanner<C> {
    /// Returns the nodes that have not answered, and that may have replicas.
    pub fn list_silent_nodes<'a>(&'a self, inventory: &'a RecoveryInventory) -> BTreeSet<(&'a str, NodeId)> {
        let is_silent = |id| {
            !self.node_ids.contains(&id)
                && !inventory.retired_ids.contains(&id)
                && !self.fences.is_retired(id)
        };
        let nodes = inventory.nodes.iter().chain(&self.map.nodes).filter(|node| is_silent(node.id));
        nodes.map(|node| (node.zone.as_str(), node.id)).collect()
    }

    /// Whether the controller may have lost a `version_floor` that no epoch bounds, as cluster version 6 accepts any.
    pub fn needs_floor_bound(&self, inventory: &RecoveryInventory) -> bool {
        inventory.epoch == RecoveryEpoch::default()
            && !zonemeta_protocol::Feature::RecoveryEpochs.is_enabled(self.cluster_version)
            && !self.is_served(&self.map.controller)
    }

    /// Raises the epoch of the next fence above the versions of an unknown bucket whose floor is at most `max_floor`.
    pub fn exceed_floor(&mut self, max_floor: u64) {
        if max_floor > 0 {
            self.epoch = add_floor_to_epoch(self.epoch, &self.map, max_floor);
        }
    }

    /// Returns the fence for the shards that `decisions` recover, or `None` if there are none. Fails if silent nodes may
    /// form a quorum, or have the rows of a shard that restarts empty. `command_id` must be random.
    pub fn build_fence(
        &self,
        inventory: &RecoveryInventory,
        decisions: &[ShardDecision],
        command_id: u64,
    ) -> Result<Option<RecoveryFence>, String> {
        if let Some(id) = self.node_ids.iter().find(|id| inventory.retired_ids.contains(id)) {
            return Err(format!(
                "--destroyed-node is {id}, which answers; expected a node that never runs again"
            ));
        }
        let shard_ids = BTreeSet::from_iter(decisions.iter().flat_map(|(_, decision)| match decision {
            Ok(RecoveryDecision::Recover(plan)) => plan.list_shard_ids(),
            _ => Vec::new(),
        }));
        if shard_ids.is_empty() {
            return Ok(None);
        }
        // They would neither pause lifecycle rules, nor take all of the catalog and the credentials.
        if shard_ids.contains(&ShardId::CONTROLLER) && !self.outdated_ids.is_empty() {
            return Err(format!(
                "nodes {}, or the proxy if --endpoint is one, run an earlier release; expected this release for a recovery of \
                 the controller. Restart them with it, and repeat the command",
                format_node_ids(self.outdated_ids.iter().copied())
            ));
        }
        let silent_nodes = Vec::from_iter(self.list_silent_nodes(inventory));
        let zones = Vec::from_iter(silent_nodes.chunk_by(|left, right| left.0 == right.0).map(|nodes| {
            format!("{} of zone {:?}", format_node_ids(nodes.iter().map(|&(_, id)| id)), nodes[0].0)
        }));
        if zones.len() > 1 {
            return Err(format!(
                "nodes {} do not answer, and may still form a quorum; expected an answer from every node of two zones. \
                 Start them, replace them by empty nodes at the same addresses, or name those that will never run again \
                 with --destroyed-node. If an empty node waits to be admitted, use --announce-node",
                zones.join(" and ")
            ));
        }
        if !zones.is_empty() && has_empty_restart(decisions) {
            return Err(format!(
                "nodes {} do not answer, and may have the shard's only rows; a restart without objects needs every node. \
                 Start them, with empty disks if necessary, or name those that will never run again with --destroyed-node",
                zones[0]
            ));
        }
        let used_epoch = RecoveryEpoch::find_latest_recovery(&self.map).unwrap_or_default();
        let epoch =
            inventory.epoch.max(self.epoch).max(used_epoch).compute_next().map_err(|error| error.message)?;
        let (destroyed_nodes, retired_nodes) =
            (inventory.destroyed_ids.clone(), inventory.retired_ids.clone());
        let mut fence =
            RecoveryFence { epoch, command_id, destroyed_nodes, retired_nodes, ..RecoveryFence::default() };
        // A silent node may have recovered a shard that appears stopped, with a range that includes one of `shard_ids`.
        self.map
            .iter_groups()
            .filter(|shard| shard_ids.contains(&shard.id) || self.fences.is_stopped(shard))
            .for_each(|shard| fence.add_shard(shard));
        Ok(Some(fence))
    }

    /// Call once the inventory durably has the epoch and the destroyed nodes of `fence`. Plans its shards again, because
    /// only the state of a stopped replica is final. `decisions` and `shard_ids` are those of [`Self::plan_shards`].
    pub async fn store_fence(
        &self,
        fence: &RecoveryFence,
        mut decisions: Vec<ShardDecision>,
        shard_ids: &[ShardId],
    ) -> Result<Vec<ShardDecision>, String> {
        let body = RequestBody::StoreRecoveryFence(Box::new(fence.clone()));
        let results =
            future::join_all(self.node_ids.iter().map(|&id| (self.call_node)(id, body.clone()))).await;
        if let Some((&id, result)) =
            self.node_ids.iter().zip(results).find(|(_, result)| *result != Ok(Reply::Done))
        {
            return Err(describe_failure(id, result));
        }
        let mut planner = RecoveryPlanner::new(&self.call_node, self.node_ids.clone());
        planner.merge_maps().await?;
        planner.epoch = fence.epoch;
        // The fence of the controller makes every other shard elect a leader again.
        let (stopped, others): (Vec<_>, Vec<_>) =
            planner.map.iter_groups().partition(|shard| fence.covers_shard(shard.id, &shard.range.start));
        let stopped_ids = BTreeSet::from_iter(stopped.iter().map(|shard| shard.id));
        planner.served_shards.extend(others.iter().map(|shard| (shard.id, shard.get_era())));
        let final_decisions = planner.plan_shards(shard_ids).await;
        if has_empty_restart(&final_decisions) && !has_empty_restart(&decisions) {
            return Err("the shard's survivor has lost its rows since the first inspection".into());
        }
        decisions.retain(|(id, _)| !stopped_ids.contains(id));
        decisions.splice(..0, final_decisions);
        Ok(decisions)
    }
}

/// `epoch` can include the same floor already, so the floor is added to the bound of a bucket without one.
fn add_floor_to_epoch(epoch: RecoveryEpoch, map: &ClusterMap, max_floor: u64) -> RecoveryEpoch {
    let first = RecoveryEpoch::find_first(map, []).map_or(u8::MAX, |first| first.0);
    epoch.max(RecoveryEpoch(first.saturating_add(RecoveryEpoch::from_version(max_floor).0).saturating_add(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_floor_once_whether_or_not_the_nodes_know_it() {
        for known_epoch in [2, 130] {
            let epoch = add_floor_to_epoch(RecoveryEpoch(known_epoch), &ClusterMap::default(), 1 << 52);
            assert_eq!(epoch, RecoveryEpoch(131), "known_epoch={known_epoch}");
        }
    }
}
