//! The incarnations to which an arbiter has confirmed a suspension.
//!
//! Such an incarnation passes its rollback check without the link's other node, which therefore has no witness of it. An
//! earlier process may still run on another copy of the disk, so each revocation reports them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::NodeId;

use super::SuspensionKey;
use crate::Incarnation;

const MAX_CONFIRMATION_COUNT: usize = 4096;
/// Those of one suspension must fit a [`crate::WitnessList`] together.
const MAX_REPORTED_COUNT: usize = 8;

/// It is in the arbiter's log before the incarnation gets its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub(super) key: SuspensionKey,
    pub(super) node_id: NodeId,
    pub(super) incarnation: Incarnation,
}

/// They outlast a revocation, because both processes of a node can have the suspension.
#[derive(Default)]
pub struct Confirmations {
    /// Oldest first.
    entries: VecDeque<Confirmation>,
    unlogged: Vec<Confirmation>,
}

impl Confirmations {
    /// Adds a confirmation from the log. Returns whether it is new.
    pub fn restore_confirmation(&mut self, confirmation: Confirmation) -> bool {
        let is_new = !self.entries.contains(&confirmation);
        if is_new {
            self.entries.push_back(confirmation);
            self.entries.drain(..self.entries.len().saturating_sub(MAX_CONFIRMATION_COUNT));
        }
        is_new
    }

    pub(super) fn record_confirmation(&mut self, confirmation: Confirmation) {
        if self.restore_confirmation(confirmation) {
            self.unlogged.push(confirmation);
        }
    }

    /// The result must be durable before [`super::Suspensions::take_messages`] is called.
    pub fn take_unlogged(&mut self) -> Vec<Confirmation> {
        std::mem::take(&mut self.unlogged)
    }

    pub fn list_confirmations(&self) -> Vec<Confirmation> {
        self.entries.iter().copied().collect()
    }

    /// Returns the latest ones.
    pub(super) fn list_incarnations(&self, key: SuspensionKey) -> Vec<(NodeId, Incarnation)> {
        let entries = self.entries.iter().rev().filter(|entry| entry.key == key);
        entries.take(MAX_REPORTED_COUNT).map(|entry| (entry.node_id, entry.incarnation)).collect()
    }
}
