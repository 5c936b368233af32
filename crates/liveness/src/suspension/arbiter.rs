//! An arbiter holds the suspensions of other nodes, and tells anyone whether it still does.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_protocol::NodeId;

use super::SuspensionKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Action {
    Query,
    /// Has no effect unless `token` is the arbiter's current one, so a delayed copy cannot undo a revocation.
    Hold {
        token: u64,
    },
    Revoke,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Held,
    NotHeld { token: u64 },
    Revoked,
}

pub(super) struct Arbiter {
    /// At most two per ordered pair of nodes: a suspension and its successor.
    pub held_keys: BTreeSet<SuspensionKey>,
    /// Random at each start.
    initial_token: u64,
    /// Every revocation changes the token of its link.
    tokens: BTreeMap<(NodeId, NodeId), u64>,
}

impl Arbiter {
    pub fn new(held_keys: BTreeSet<SuspensionKey>, initial_token: u64) -> Arbiter {
        Arbiter { held_keys, initial_token, tokens: BTreeMap::new() }
    }

    /// The verdict may be sent only once `held_keys` is durable.
    pub fn handle_action(&mut self, key: SuspensionKey, action: Action) -> Verdict {
        let current_token = self.tokens.entry((key.node_id, key.peer_id)).or_insert(self.initial_token);
        match action {
            Action::Hold { token } if token == *current_token => {
                self.held_keys.retain(|held| held.get_slot() != key.get_slot());
                self.held_keys.insert(key);
            }
            Action::Revoke => {
                self.held_keys.remove(&key);
                *current_token = current_token.wrapping_add(1);
                return Verdict::Revoked;
            }
            Action::Query | Action::Hold { .. } => {}
        }
        if self.held_keys.contains(&key) { Verdict::Held } else { Verdict::NotHeld { token: *current_token } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_suspension_while_another_link_is_revoked() {
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 };
        let mut arbiter = Arbiter::new(BTreeSet::new(), 40);
        arbiter.handle_action(SuspensionKey { peer_id: NodeId(3), ..key }, Action::Revoke);
        assert_eq!(arbiter.handle_action(key, Action::Hold { token: 40 }), Verdict::Held);
    }

    #[test]
    fn hold_suspension_with_its_successor_only() {
        let keys = [7, 8, 11].map(|id| SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id });
        let mut arbiter = Arbiter::new(BTreeSet::new(), 40);
        keys.into_iter().for_each(|key| _ = arbiter.handle_action(key, Action::Hold { token: 40 }));
        assert_eq!(Vec::from_iter(arbiter.held_keys), keys[1..]);
    }

    #[test]
    fn ignore_hold_that_arrives_after_revocation() {
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 };
        let mut arbiter = Arbiter::new(BTreeSet::new(), 40);
        assert_eq!(arbiter.handle_action(key, Action::Query), Verdict::NotHeld { token: 40 });
        assert_eq!(arbiter.handle_action(key, Action::Hold { token: 40 }), Verdict::Held);
        assert_eq!(arbiter.handle_action(key, Action::Revoke), Verdict::Revoked);
        assert_eq!(arbiter.handle_action(key, Action::Hold { token: 40 }), Verdict::NotHeld { token: 41 });
    }
}
