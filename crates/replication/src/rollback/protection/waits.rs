//! Which nodes the protection waits for, and what ends a wait: a waiver, a decommission or a recovery.

use std::collections::BTreeSet;

use zonemeta_liveness::KEEPALIVE_INTERVAL;
use zonemeta_protocol::{NodeId, Rejection};

use super::{NodeState, RollbackProtection, lock_node};
use crate::ReplicaContext;

impl RollbackProtection {
    /// Whether the peers are prepared for this node to stop.
    pub fn has_departed(&self, context: &ReplicaContext) -> bool {
        context.rollback.suspensions.has_departed
    }

    /// Iterates over the arbiters whose revocation a link of this node waits for, each after that link's peer.
    pub fn iter_awaited_arbiters<'a>(
        &self,
        context: &'a ReplicaContext,
    ) -> impl Iterator<Item = (NodeId, NodeId)> + use<'a> {
        context.rollback.suspensions.links.iter().flat_map(|link| {
            link.awaited_arbiters.iter().map(|&arbiter_id| (link.suspension.key.peer_id, arbiter_id))
        })
    }

    /// Returns the arbiters that must confirm or revoke a suspension, or `None` if no link has or seeks any.
    pub fn list_needed_arbiters(&self) -> Option<BTreeSet<NodeId>> {
        lock_node(&self.node).suspensions.list_needed_arbiters()
    }

    /// Makes the links replace the arbiters among `leaving_ids`, whose decommission waits for that.
    pub fn set_leaving_nodes(&self, leaving_ids: Vec<NodeId>) {
        lock_node(&self.node).suspensions.set_leaving_nodes(leaving_ids);
    }

    /// Ends the waits for the arbiters that a fence of `context` declares destroyed.
    pub fn retire_destroyed_arbiters(&self, context: &ReplicaContext) {
        let destroyed_ids = context.recovery.fences.iter_destroyed_nodes().collect();
        lock_node(&self.node).suspensions.set_destroyed_nodes(destroyed_ids);
    }

    /// Changes with each event that ends a waiver of `node_id`: a contact, or this node's restart.
    pub fn get_outage_id(&self, node_id: NodeId) -> u64 {
        self.compute_outage_id(&lock_node(&self.node), node_id)
    }

    fn compute_outage_id(&self, node: &NodeState, node_id: NodeId) -> u64 {
        self.incarnation.nonce.wrapping_add(node.contact_counts.get(&node_id).copied().unwrap_or_default())
    }

    /// Stops waiting for `node_id` until its next contact, if its outage is still that of `outage_id`.
    pub fn waive_node(
        &self,
        context: &ReplicaContext,
        node_id: NodeId,
        outage_id: u64,
    ) -> Result<(), Rejection> {
        let mut node = lock_node(&self.node);
        if outage_id != self.compute_outage_id(&node, node_id) {
            return Err(Rejection::InvalidArgument(format!(
                "node_id is {node_id}, which is live or was live during the command, or node {} has restarted; \
                 expected a node that is down",
                context.node_id
            )));
        }
        if node_id == context.node_id || !node.suspensions.waive_node(context.now.monotonic, node_id) {
            // A new peer has not had the time to answer.
            if context.view.find_peer(node_id).is_some_and(|peer| peer.incarnation.is_none()) {
                return Err(Rejection::Overloaded {
                    retry_after_ms: 2 * KEEPALIVE_INTERVAL.as_millis() as u32,
                });
            }
            let message = format!("node_id is {node_id}, which is live; expected a node that is down");
            return Err(Rejection::InvalidArgument(message));
        }
        tracing::warn!(node_id = node_id.0, "an operator has waived the wait for a node");
        Ok(())
    }
}
