//! Selects the nodes that a node asks for what it lacks.

use std::hash::BuildHasher;

use zonemeta_protocol::NodeId;

/// Each new target costs a connection, so a node cycles through this many, and replaces one after each cycle.
pub(super) const TARGET_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct TargetCycle {
    pub selection_count: usize,
}

impl TargetCycle {
    pub fn select_next_target(&mut self, local_id: NodeId, node_ids: &[NodeId]) -> Option<NodeId> {
        self.selection_count += 1;
        let count = self.selection_count;
        // Nodes choose independently, so news reaches all of them in a logarithmic number of rounds.
        let first_index = rustc_hash::FxBuildHasher.hash_one(local_id) as u32 as usize;
        node_ids
            .get((first_index + count / TARGET_COUNT + count % TARGET_COUNT) % node_ids.len().max(1))
            .copied()
    }
}
