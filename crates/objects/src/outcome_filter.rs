//! Proves that a request ID has no outcome row, which spares a fresh write two of its three lookups.

use std::collections::VecDeque;

use zonemeta_protocol::{Uuid, get_uuid_time_ms};

/// A write needs lookups only if this many outcome rows have IDs newer than its own.
const MAX_UUID_COUNT: usize = 1024;
/// The UUID of a fresh write is among this many of the newest, which are searched first.
const RECENT_UUID_COUNT: usize = 16;

/// Invariant: `newest_uuids` holds the UUID of every outcome or garbage row with a time above `floor_ms`.
pub(crate) struct OutcomeFilter {
    floor_ms: u64,
    /// Sorted, without duplicates.
    newest_uuids: VecDeque<Uuid>,
}

impl OutcomeFilter {
    /// No existing row has a UUID time above `newest_ms`.
    pub fn new(newest_ms: u64) -> OutcomeFilter {
        OutcomeFilter { floor_ms: newest_ms, newest_uuids: VecDeque::new() }
    }

    /// Like [`VecDeque::binary_search`].
    fn search_uuid(&self, uuid: Uuid) -> Result<usize, usize> {
        let mut recent_uuids = self.newest_uuids.iter().enumerate().rev().take(RECENT_UUID_COUNT);
        match recent_uuids.find(|(_, other)| other.as_u128() <= uuid.as_u128()) {
            Some((index, &other)) if other == uuid => Ok(index),
            Some((index, _)) => Err(index + 1),
            None => self.newest_uuids.binary_search(&uuid),
        }
    }

    pub fn insert_uuid(&mut self, uuid: Uuid) {
        if get_uuid_time_ms(uuid) > self.floor_ms
            && let Err(index) = self.search_uuid(uuid)
        {
            self.newest_uuids.insert(index, uuid);
        }
        if self.newest_uuids.len() >= MAX_UUID_COUNT {
            self.floor_ms = self.newest_uuids.pop_front().map_or(self.floor_ms, get_uuid_time_ms);
        }
    }

    pub fn may_contain(&self, uuid: Uuid) -> bool {
        get_uuid_time_ms(uuid) <= self.floor_ms || self.search_uuid(uuid).is_ok()
    }

    pub fn get_newest_ms(&self) -> u64 {
        self.newest_uuids.back().copied().map_or(self.floor_ms, get_uuid_time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_uuid(time_ms: u64, suffix: u64) -> Uuid {
        Uuid::from_u64_pair(time_ms << 16 | 0x7000, suffix)
    }

    #[test]
    fn contain_every_inserted_uuid_and_no_other_recent_one() {
        let (mut filter, mut inserted_uuids) = (OutcomeFilter::new(0), Vec::new());
        for index in 0..4 * MAX_UUID_COUNT as u64 {
            // Every third UUID is up to 100 ms old, and some repeat.
            let time_ms = 1000 + index - if index % 3 == 0 { index * 7919 % 100 } else { 0 };
            let uuid = build_uuid(time_ms, index % 2);
            assert_eq!(filter.may_contain(uuid), inserted_uuids.contains(&uuid), "index={index}");
            filter.insert_uuid(uuid);
            inserted_uuids.push(uuid);
        }
        assert!(inserted_uuids.iter().all(|&uuid| filter.may_contain(uuid)));
        assert_eq!(Some(filter.get_newest_ms()), inserted_uuids.into_iter().map(get_uuid_time_ms).max());
    }
}
