//! The rules that every plan must obey.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::*;

use super::Model;

impl Model {
    pub(super) fn check_plan(&self, plan: &[PlannedChange]) {
        let shard_ids: BTreeSet<ShardId> = plan.iter().map(|change| change.shard_id).collect();
        assert_eq!(shard_ids.len(), plan.len(), "a shard has two changes");
        assert!(plan.len() <= self.input.settings.max_changes_per_round);
        let copies: Vec<_> =
            plan.iter().filter_map(|change| Some((change.shard_id, self.check_change(change)?))).collect();
        self.check_copy_limits(&copies);
    }

    /// Returns the target of a change that starts a copy.
    fn check_change(&self, change: &PlannedChange) -> Option<NodeId> {
        let shard = self.get_descriptor(change.shard_id);
        assert_eq!(change.generation, shard.generation);
        let target = match &change.action {
            PlannedAction::Split(_) => {
                assert!(shard.id != ShardId::CONTROLLER && shard.pending_move.is_none(), "{change:?}");
                return None;
            }
            PlannedAction::Change(ShardChange::SetPreference(nodes)) => {
                assert!(nodes.len() == 3 && shard.nodes.iter().all(|id| nodes.contains(id)), "{change:?}");
                return None;
            }
            PlannedAction::Change(ShardChange::StartMove(ReplicaMove { from, to })) => {
                assert!(shard.nodes.contains(from) && shard.pending_move.is_none(), "{change:?}");
                assert_eq!(self.get_zone(*from), self.get_zone(*to), "a zone would hold a majority");
                *to
            }
            PlannedAction::Change(ShardChange::SetExtraCopy(node_id)) => (*node_id)?,
            PlannedAction::Change(_) => return None,
        };
        assert!(!shard.nodes.contains(&target), "{change:?} on {shard:?}");
        assert!(self.is_live(target) && self.input.nodes[&target].mode == NodeMode::Active, "{change:?}");
        assert!(self.has_quorum(shard), "{change:?} has no quorum");
        Some(target)
    }

    fn check_copy_limits(&self, new_copies: &[(ShardId, NodeId)]) {
        let shards = self.input.map.iter_groups().filter(|shard| self.has_quorum(shard));
        let old_copies = shards.flat_map(|shard| {
            let extra_copy =
                shard.extra_copy.filter(|_| self.round < self.shards[shard.id.0 as usize].extra_copy_done_at);
            shard
                .pending_move
                .map(|pending| pending.to)
                .into_iter()
                .chain(extra_copy)
                .map(|to| (shard.id, to))
        });
        let list_ends = |(shard_id, target): (ShardId, NodeId)| {
            let leader = self.get_descriptor(shard_id).nodes.iter().find(|&&id| self.is_live(id));
            [("sends", *leader.unwrap()), ("receives", target)]
        };
        let mut counts = BTreeMap::new();
        old_copies.flat_map(list_ends).for_each(|end| *counts.entry(end).or_insert(0) += 1);
        for end in new_copies.iter().copied().flat_map(list_ends) {
            let count = counts.entry(end).or_insert(0);
            *count += 1;
            assert!(*count <= self.input.settings.max_copies_per_node, "{end:?} {count} copies");
        }
    }
}
