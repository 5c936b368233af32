//! An arbiter holds the suspensions of other nodes, and tells anyone whether it still does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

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
    /// At most one per ordered pair of nodes.
    pub held_keys: BTreeSet<SuspensionKey>,
    /// Random at each start. Every revocation changes it.
    token: u64,
}

impl Arbiter {
    pub fn new(held_keys: BTreeSet<SuspensionKey>, token: u64) -> Arbiter {
        Arbiter { held_keys, token }
    }

    /// The verdict may be sent only once `held_keys` is durable.
    pub fn handle_action(&mut self, key: SuspensionKey, action: Action) -> Verdict {
        match action {
            Action::Hold { token } if token == self.token => {
                self.held_keys.retain(|held| (held.node_id, held.peer_id) != (key.node_id, key.peer_id));
                self.held_keys.insert(key);
            }
            Action::Revoke => {
                self.held_keys.remove(&key);
                self.token = self.token.wrapping_add(1);
                return Verdict::Revoked;
            }
            Action::Query | Action::Hold { .. } => {}
        }
        if self.held_keys.contains(&key) { Verdict::Held } else { Verdict::NotHeld { token: self.token } }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::NodeId;

    use super::*;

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
