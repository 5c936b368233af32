//! Bounds the memory that requests turn out to need once their rows are read.
//!
//! Admission control knows only the size of a request. A get of 50 bytes can return a megabyte, and a delete can
//! propose one. Such a request reserves its real size here, or is rejected before it has any effect.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
pub(crate) use zonemeta_memory::Reservation;
use zonemeta_memory::{MemoryClass, MemoryPool};
use zonemeta_protocol::Rejection;

/// Smaller amounts are not counted. The limits on the number of requests bound their total.
const MIN_RESERVED_BYTES: usize = 4 << 10;
/// A larger amount may fill only half of its class, so that the largest records do not displace ordinary pages.
const MAX_ORDINARY_BYTES: usize = 256 << 10;
pub(crate) const MEMORY_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 50 };

/// The node's pool, as its shards use it.
#[derive(Clone, Debug, Default)]
pub struct RequestMemory(pub MemoryPool);

impl RequestMemory {
    /// Below the limit of `class`, it admits an amount of any size. Returns `None` for one that needs no reservation.
    pub(crate) fn reserve_bytes(
        &self,
        class: MemoryClass,
        size_bytes: usize,
    ) -> Result<Option<Reservation>, Rejection> {
        if size_bytes < MIN_RESERVED_BYTES {
            return Ok(None);
        }
        let account = self.0.get_account(class);
        let divisor = if size_bytes <= MAX_ORDINARY_BYTES { 1 } else { 2 };
        let has_capacity = account.get_used_bytes() < account.get_limit_bytes() / divisor;
        if has_capacity { Ok(Some(account.reserve_bytes(size_bytes))) } else { Err(MEMORY_REJECTION) }
    }
}

/// The nodes of a B-tree are about half full.
pub(crate) fn estimate_tree_bytes<K, V>(tree: &BTreeMap<K, V>) -> usize {
    2 * tree.len() * (size_of::<K>() + size_of::<V>())
}

pub(crate) fn estimate_hash_map_bytes<K, V>(map: &FxHashMap<K, V>) -> usize {
    map.capacity() * (size_of::<(K, V)>() + 1) * 8 / 7
}
