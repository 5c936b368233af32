//! Keeps one bucket from taking all of `max_outstanding_bytes` in a client that serves many callers.

use std::hash::{DefaultHasher, Hash, Hasher};

use zonemeta_protocol::Operation;

/// A bucket may hold this multiple of the free bytes: one bucket 7/8 of the limit, and two 13/14 together.
const FREE_BYTES_FACTOR: usize = 3;

/// The bytes of the operations that started while over half of the limit was in use, by the hash of their bucket's
/// name. Below that, an operation costs nothing here.
pub(crate) struct BucketShares(Box<[usize; 256]>);

impl BucketShares {
    pub fn new() -> BucketShares {
        BucketShares(Box::new([0; 256]))
    }

    /// Returns the index of the share that `operation` counts toward. A bucket's partitions have one of their own, and the other
    /// operations without a bucket have one together.
    pub fn compute_index(operation: &Operation) -> u8 {
        let mut hasher = DefaultHasher::new();
        (operation.get_target().get_bucket(), operation.decode_partition_bucket()).hash(&mut hasher);
        hasher.finish() as u8
    }

    /// Counts `size_bytes` in any case. Returns whether the share had room, given `free_bytes` of the limit.
    pub fn add_bytes(&mut self, index: u8, size_bytes: usize, free_bytes: usize) -> bool {
        let used_bytes = &mut self.0[usize::from(index)];
        std::mem::replace(used_bytes, *used_bytes + size_bytes) <= FREE_BYTES_FACTOR * free_bytes
    }

    pub fn remove_bytes(&mut self, index: u8, size_bytes: usize) {
        self.0[usize::from(index)] -= size_bytes;
    }
}
