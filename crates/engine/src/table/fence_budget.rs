//! Limits the size of a table's index, which stays in memory, by delaying the end of a block.
//!
//! A fence between two rows of one object key, or of one long directory, has all of that key. The index stores only the
//! bytes that a fence does not share with the previous one, but those would be a ninth of a table with long keys.

use crate::keys::count_common_bytes;

/// The fence bytes that each `block_bytes` of the preceding block allow.
const FENCE_BYTES_PER_BLOCK: usize = 32;
/// Each block that has ended without a delay saves this many bytes, so that an occasional long fence delays no block.
const CREDIT_BYTES_PER_BLOCK: usize = 16;
const MAX_CREDIT_BYTES: usize = 2 << 10;
/// In units of `block_bytes`. A waiting cursor would truncate a larger block, and read it again for each row.
const MAX_DELAYED_BLOCK_SIZE: usize = 15;

#[derive(Default)]
pub struct FenceBudget {
    /// That of the open block.
    fence: Vec<u8>,
    credit_bytes: usize,
    is_delayed: bool,
}

fn slice_fence<'a>(previous_key: &[u8], key: &'a [u8]) -> &'a [u8] {
    key.get(..=count_common_bytes(previous_key, key)).unwrap_or(key)
}

impl FenceBudget {
    pub fn start_block(&mut self, previous_key: &[u8], key: &[u8]) {
        slice_fence(previous_key, key).clone_into(&mut self.fence);
        self.is_delayed = false;
    }

    /// Returns whether a full block of `size_bytes` ends before the row of `key`, which has `row_bytes`.
    pub fn try_end_block(
        &mut self,
        [previous_key, key]: [&[u8]; 2],
        [size_bytes, row_bytes]: [usize; 2],
        block_bytes: usize,
    ) -> bool {
        let fence = slice_fence(previous_key, key);
        let fence_bytes = fence.len() - count_common_bytes(&self.fence, fence);
        let excess_bytes = fence_bytes.saturating_sub(FENCE_BYTES_PER_BLOCK * size_bytes / block_bytes);
        if excess_bytes > self.credit_bytes && size_bytes + row_bytes <= MAX_DELAYED_BLOCK_SIZE * block_bytes
        {
            self.is_delayed = true;
            return false;
        }
        let saved_bytes = if self.is_delayed { 0 } else { CREDIT_BYTES_PER_BLOCK };
        self.credit_bytes =
            (self.credit_bytes.saturating_sub(excess_bytes) + saved_bytes).min(MAX_CREDIT_BYTES);
        true
    }
}
