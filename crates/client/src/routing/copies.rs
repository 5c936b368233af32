//! The unanswered copies of requests, by key and by peer.

use std::ops::Index;

use rustc_hash::FxHashMap;
use zonemeta_protocol::MonotonicTime;

use crate::keys::{CallKey, CopyKey, PeerIndex};
use crate::prefetch::{PrefetchingMap, prefetch_value};

#[derive(Clone, Copy)]
pub(super) struct RequestCopy {
    pub call: CallKey,
    pub peer: PeerIndex,
    pub sent_at: MonotonicTime,
    pub attempt_index: u32,
    pub is_relayed: bool,
    /// Whether a lookup of the same key was sent in place of the call's write, to find the leader.
    pub is_probe: bool,
    /// Until then, a follower may wait for an election or for the leader's answer, and another copy would be useless.
    pub held_until: MonotonicTime,
}

/// An event of one peer costs time in proportion to that peer's copies only. A scan of all copies for each of
/// hundreds of silent peers would keep a busy client from reading their answers.
#[derive(Default)]
pub(super) struct Copies {
    /// Each with its index in `keys_by_peer`.
    copies: PrefetchingMap<CopyKey, (RequestCopy, usize)>,
    keys_by_peer: FxHashMap<PeerIndex, Vec<CopyKey>>,
}

impl Index<CopyKey> for Copies {
    type Output = RequestCopy;

    fn index(&self, key: CopyKey) -> &RequestCopy {
        &self.copies[key].0
    }
}

impl Copies {
    pub fn insert_copy(&mut self, copy: RequestCopy) -> CopyKey {
        let keys = self.keys_by_peer.entry(copy.peer).or_default();
        let key = self.copies.insert((copy, keys.len()));
        keys.push(key);
        key
    }

    pub fn find_copy(&self, key: CopyKey) -> Option<RequestCopy> {
        self.copies.get(key).map(|&(copy, _)| copy)
    }

    /// Prepares the removal of a copy, and returns its call.
    pub fn prefetch_copy(&self, key: CopyKey) -> Option<CallKey> {
        let (copy, index) = self.copies.get(key)?;
        prefetch_value(&self.keys_by_peer[&copy.peer][*index]);
        Some(copy.call)
    }

    pub fn remove_copy(&mut self, key: CopyKey) -> RequestCopy {
        let (copy, index) = self.copies.remove(key).expect("a copy is removed once");
        let keys = self.keys_by_peer.get_mut(&copy.peer).expect("a copy is listed under its peer");
        keys.swap_remove(index);
        if let Some(&moved_key) = keys.get(index) {
            self.copies[moved_key].1 = index;
        }
        copy
    }

    pub fn list_peer_copies(&self, peer: PeerIndex) -> Vec<(CopyKey, RequestCopy)> {
        self.iter_peer_copies(peer).collect()
    }

    pub fn iter_peer_copies(&self, peer: PeerIndex) -> impl Iterator<Item = (CopyKey, RequestCopy)> {
        self.keys_by_peer.get(&peer).into_iter().flatten().map(|&key| (key, self[key]))
    }
}
