//! An arbiter holds the suspensions of other nodes, and tells anyone whether it still does. It holds them only in memory,
//! because a restored disk would undo a revocation.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_protocol::NodeId;

use super::SuspensionKey;

/// A suspension that more incarnations have asked about gets no audit.
const MAX_ASKER_COUNT: usize = 32;

/// The incarnations to which an arbiter has confirmed a suspension, each as its node and nonce. One stands for its ancestors.
pub(super) type Askers = BTreeSet<(NodeId, u64)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Action {
    Query,
    /// Has no effect unless `token` is the arbiter's current one, so a delayed copy cannot undo a revocation.
    Hold {
        token: u64,
    },
    Revoke,
    /// Like `Hold`, and no earlier process of the arbiter can have held the suspension. Requires
    /// [`zonemeta_protocol::Feature::BootMarker`].
    FirstHold {
        token: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Held,
    NotHeld { token: u64 },
    Revoked,
}

/// The latest suspension of a slot.
struct Holding {
    key: SuspensionKey,
    is_revoked: bool,
    /// `None` if some may be missing.
    askers: Option<Askers>,
}

pub(super) struct Arbiter {
    /// At most two per ordered pair of nodes: a suspension and its successor.
    holdings: BTreeMap<(NodeId, NodeId, u64), Holding>,
    /// Random at each start.
    initial_token: u64,
    /// The end of each suspension changes the token of its link.
    tokens: BTreeMap<(NodeId, NodeId), u64>,
}

impl Arbiter {
    pub fn new(initial_token: u64) -> Arbiter {
        Arbiter { holdings: BTreeMap::new(), initial_token, tokens: BTreeMap::new() }
    }

    /// `asker` is the sender's node and nonce.
    pub fn handle_action(&mut self, asker: (NodeId, u64), key: SuspensionKey, action: Action) -> Verdict {
        let current_token = self.tokens.entry((key.node_id, key.peer_id)).or_insert(self.initial_token);
        let held_key =
            self.holdings.get(&key.get_slot()).filter(|held| !held.is_revoked).map(|held| held.key);
        if let Action::Hold { token } | Action::FirstHold { token } = action
            && token == *current_token
            && held_key != Some(key)
        {
            let askers = matches!(action, Action::FirstHold { .. }).then(Askers::new);
            self.holdings.insert(key.get_slot(), Holding { key, is_revoked: false, askers });
            *current_token = current_token.wrapping_add(held_key.is_some().into());
        }
        let holding =
            self.holdings.get_mut(&key.get_slot()).filter(|held| held.key == key && !held.is_revoked);
        match holding {
            _ if action == Action::Revoke => {
                holding.into_iter().for_each(|holding| holding.is_revoked = true);
                *current_token = current_token.wrapping_add(1);
                Verdict::Revoked
            }
            Some(holding) => {
                holding.askers.take_if(|askers| askers.insert(asker) && askers.len() > MAX_ASKER_COUNT);
                Verdict::Held
            }
            None => Verdict::NotHeld { token: *current_token },
        }
    }

    /// Answers a query. The asker replaces its ancestors in the audit, because a disk that records it records them too.
    pub fn confirm_suspension(
        &mut self,
        asker: (NodeId, u64),
        key: SuspensionKey,
        ancestor_nonces: &[u64],
    ) -> Verdict {
        let holding =
            self.holdings.get_mut(&key.get_slot()).filter(|held| held.key == key && !held.is_revoked);
        if let Some(askers) = holding.and_then(|holding| holding.askers.as_mut()) {
            askers.retain(|(node_id, nonce)| *node_id != asker.0 || !ancestor_nonces.contains(nonce));
        }
        self.handle_action(asker, key, Action::Query)
    }

    /// Revokes the suspension. Returns `None` unless this process knows all to whom this node has confirmed it.
    pub fn audit_suspension(&mut self, asker: (NodeId, u64), key: SuspensionKey) -> Option<Askers> {
        let holding = self.holdings.get(&key.get_slot()).filter(|held| held.key == key)?;
        let askers = holding.askers.clone();
        if !holding.is_revoked {
            self.handle_action(asker, key, Action::Revoke);
        }
        askers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASKER: (NodeId, u64) = (NodeId(1), 5);

    #[test]
    fn hold_suspension_while_another_link_is_revoked() {
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 };
        let mut arbiter = Arbiter::new(40);
        arbiter.handle_action(ASKER, SuspensionKey { peer_id: NodeId(3), ..key }, Action::Revoke);
        assert_eq!(arbiter.handle_action(ASKER, key, Action::Hold { token: 40 }), Verdict::Held);
    }

    #[test]
    fn hold_suspension_with_its_successor_only() {
        let keys = [7, 8, 11].map(|id| SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id });
        let mut arbiter = Arbiter::new(40);
        keys.into_iter().for_each(|key| _ = arbiter.handle_action(ASKER, key, Action::Hold { token: 40 }));
        let are_held = keys.map(|key| arbiter.handle_action(ASKER, key, Action::Query) == Verdict::Held);
        assert_eq!(are_held, [false, true, true]);
    }

    #[test]
    fn ignore_hold_that_arrives_after_revocation() {
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 };
        let mut arbiter = Arbiter::new(40);
        assert_eq!(arbiter.handle_action(ASKER, key, Action::Query), Verdict::NotHeld { token: 40 });
        assert_eq!(arbiter.handle_action(ASKER, key, Action::Hold { token: 40 }), Verdict::Held);
        assert_eq!(arbiter.handle_action(ASKER, key, Action::Revoke), Verdict::Revoked);
        assert_eq!(
            arbiter.handle_action(ASKER, key, Action::Hold { token: 40 }),
            Verdict::NotHeld { token: 41 }
        );
    }

    #[test]
    fn replace_only_ancestors_of_a_confirmed_asker() {
        let key = SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 };
        let (copy, peer) = ((NodeId(1), 1000), (NodeId(2), 5));
        let mut arbiter = Arbiter::new(40);
        arbiter.handle_action(ASKER, key, Action::FirstHold { token: 40 });
        arbiter.confirm_suspension(peer, key, &[]);
        arbiter.confirm_suspension(copy, key, &[ASKER.1]);
        for nonce in 6..=100 {
            assert_eq!(arbiter.confirm_suspension((NodeId(1), nonce), key, &[nonce - 1]), Verdict::Held);
        }
        let expected = Some([(NodeId(1), 100), copy, peer].into());
        assert_eq!(arbiter.audit_suspension(ASKER, key), expected);
        assert_ne!(arbiter.confirm_suspension((NodeId(1), 1001), key, &[copy.1]), Verdict::Held);
        assert_eq!(arbiter.audit_suspension(ASKER, key), expected);
    }

    #[test]
    fn report_askers_only_after_the_first_hold() {
        let (key, peer) = (SuspensionKey { node_id: NodeId(1), peer_id: NodeId(2), id: 7 }, (NodeId(2), 6));
        for (action, expected) in [
            (Action::FirstHold { token: 40 }, Some([ASKER, peer].into())),
            (Action::Hold { token: 40 }, None),
        ] {
            let mut arbiter = Arbiter::new(40);
            arbiter.handle_action(ASKER, key, action);
            arbiter.handle_action(peer, key, Action::Query);
            arbiter.handle_action(ASKER, key, action);
            assert_eq!(arbiter.audit_suspension(ASKER, key), expected);
            assert_eq!(arbiter.handle_action(ASKER, key, action), Verdict::NotHeld { token: 41 });
        }
    }
}
