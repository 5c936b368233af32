//! Gives raft-rs read access to a [`LogStore`].

use std::cell::RefCell;

use raft::prelude::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::conversion::build_entry;
use crate::ReplicaId;
use crate::log_store::LogStore;

pub(super) struct RaftStorage {
    pub log: LogStore,
    /// Followers whose next entry is no longer retained.
    pub snapshot_requests: RefCell<Vec<ReplicaId>>,
    initial_state: RaftState,
}

impl RaftStorage {
    pub fn new(initial_state: RaftState, log: LogStore) -> RaftStorage {
        RaftStorage { log, snapshot_requests: RefCell::default(), initial_state }
    }
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.log.get_base().index {
            return Err(StorageError::Compacted.into());
        }
        let max_size_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut size_bytes = 0;
        let mut entries = Vec::new();
        for (index, entry) in (low..high).zip(self.log.iter_entries_after(low - 1)) {
            size_bytes += entry.data.len() as u64;
            if size_bytes > max_size_bytes && !entries.is_empty() {
                break;
            }
            entries.push(build_entry(index, entry.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error = if index < self.log.get_base().index {
            StorageError::Compacted
        } else {
            StorageError::Unavailable
        };
        self.log.find_term(index).ok_or_else(|| error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, to: u64) -> raft::Result<Snapshot> {
        self.snapshot_requests.borrow_mut().push(ReplicaId(to));
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
