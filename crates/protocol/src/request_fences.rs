//! The request IDs that outcome lookups fenced while their bucket did not exist.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Uuid;

/// A bounded superset of the inserted UUIDs. It is exact up to [`RequestFences::MAX_UUID_COUNT`] of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFences {
    /// Every UUID up to this one is fenced.
    floor: Option<Uuid>,
    uuids: BTreeSet<Uuid>,
}

impl RequestFences {
    pub const MAX_UUID_COUNT: usize = 1024;

    pub fn contains(&self, uuid: Uuid) -> bool {
        Some(uuid) <= self.floor || self.uuids.contains(&uuid)
    }

    pub fn get_uuid_count(&self) -> usize {
        self.uuids.len()
    }

    pub fn get_newest_uuid(&self) -> Option<Uuid> {
        self.floor.max(self.uuids.last().copied())
    }

    pub fn insert_uuid(&mut self, uuid: Uuid) {
        self.uuids.insert(uuid);
        if self.uuids.len() > RequestFences::MAX_UUID_COUNT {
            self.floor = self.floor.max(self.uuids.pop_first());
        }
    }

    pub fn raise_floor(&mut self, floor: Option<Uuid>) {
        self.floor = self.floor.max(floor);
        self.uuids.retain(|&uuid| Some(uuid) > floor);
    }

    pub fn merge_fences(&mut self, other: RequestFences) {
        self.raise_floor(other.floor);
        other.uuids.into_iter().for_each(|uuid| self.insert_uuid(uuid));
    }
}
