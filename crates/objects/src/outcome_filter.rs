//! Proves that a request ID has no outcome row, which spares a fresh write two of its three lookups.

use std::collections::BTreeSet;

use zonemeta_protocol::{Uuid, get_uuid_time_ms};

/// A write needs lookups only if this many outcome rows have IDs newer than its own.
const MAX_UUID_COUNT: usize = 1024;

/// Invariant: `newest_uuids` holds the UUID of every outcome or garbage row with a time above `floor_ms`.
pub(crate) struct OutcomeFilter {
    floor_ms: u64,
    newest_uuids: BTreeSet<Uuid>,
}

impl OutcomeFilter {
    /// No existing row has a UUID time above `newest_ms`.
    pub fn new(newest_ms: u64) -> OutcomeFilter {
        OutcomeFilter { floor_ms: newest_ms, newest_uuids: BTreeSet::new() }
    }

    pub fn insert_uuid(&mut self, uuid: Uuid) {
        if get_uuid_time_ms(uuid) > self.floor_ms {
            self.newest_uuids.insert(uuid);
        }
        if self.newest_uuids.len() > MAX_UUID_COUNT {
            self.floor_ms = self.newest_uuids.pop_first().map_or(self.floor_ms, get_uuid_time_ms);
        }
    }

    pub fn may_contain(&self, uuid: Uuid) -> bool {
        get_uuid_time_ms(uuid) <= self.floor_ms || self.newest_uuids.contains(&uuid)
    }

    pub fn get_newest_ms(&self) -> u64 {
        self.newest_uuids.last().copied().map_or(self.floor_ms, get_uuid_time_ms)
    }
}
