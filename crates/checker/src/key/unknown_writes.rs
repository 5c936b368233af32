//! The writes that may have taken effect without any event revealing their version.

use rustc_hash::FxHashMap;
use zonemeta_protocol::Condition;

use super::model::KeyModel;
use crate::interval::INFINITY;

/// The earliest times at which unknown writes can make a key present and absent.
#[derive(Clone, Copy)]
pub struct EarliestChanges {
    pub put_at: u64,
    pub delete_at: u64,
}

impl EarliestChanges {
    pub const NONE: EarliestChanges = EarliestChanges { put_at: INFINITY, delete_at: INFINITY };

    fn add_write(&mut self, is_put: bool, start: u64) {
        let earliest = if is_put { &mut self.put_at } else { &mut self.delete_at };
        *earliest = start.min(*earliest);
    }
}

pub struct UnknownWrites {
    unconditional: EarliestChanges,
    if_absent_put_at: u64,
    if_version: FxHashMap<u64, EarliestChanges>,
    /// The sorted invocation times of the deletes that may follow an unknown put.
    pub general_delete_starts: Vec<u64>,
}

impl UnknownWrites {
    pub fn new(model: &KeyModel) -> UnknownWrites {
        let mut writes = UnknownWrites {
            unconditional: EarliestChanges::NONE,
            if_absent_put_at: INFINITY,
            if_version: FxHashMap::default(),
            general_delete_starts: Vec::new(),
        };
        for &(start, payload) in &model.unknown_writes {
            let is_put = payload.content.is_some();
            let may_follow_unknown_put = match payload.condition {
                Condition::None
                | Condition::IfRevision { .. }
                | Condition::IfLatestVersion(_)
                | Condition::IfUnchanged { .. }
                | Condition::IfNotDeleted => {
                    writes.unconditional.add_write(is_put, start);
                    true
                }
                Condition::IfAbsent => {
                    if is_put {
                        writes.if_absent_put_at = writes.if_absent_put_at.min(start);
                    }
                    false
                }
                Condition::IfVersion(version) => {
                    writes
                        .if_version
                        .entry(version)
                        .or_insert(EarliestChanges::NONE)
                        .add_write(is_put, start);
                    model.writes.binary_search_by_key(&version, |write| write.version).is_err()
                }
            };
            if may_follow_unknown_put && !is_put {
                writes.general_delete_starts.push(start);
            }
        }
        writes.general_delete_starts.sort_unstable();
        writes
    }

    /// Returns the changes that sequences of unknown writes can make to a key with `present_version`.
    pub fn find_changes(&self, present_version: Option<u64>) -> EarliestChanges {
        let (put_at, delete_at) = match present_version {
            None => (self.unconditional.put_at.min(self.if_absent_put_at), INFINITY),
            Some(version) => {
                let conditional = self.get_conditional_changes(version);
                let delete_at = self.unconditional.delete_at.min(conditional.delete_at);
                let recreate_at = delete_at.max(self.if_absent_put_at);
                (self.unconditional.put_at.min(conditional.put_at).min(recreate_at), delete_at)
            }
        };
        let general_delete_at = self.general_delete_starts.first().copied().unwrap_or(INFINITY);
        EarliestChanges { put_at, delete_at: delete_at.min(put_at.max(general_delete_at)) }
    }

    /// Considers only the writes with `if_version` equal to `version`.
    pub fn get_conditional_changes(&self, version: u64) -> EarliestChanges {
        self.if_version.get(&version).copied().unwrap_or(EarliestChanges::NONE)
    }
}
