//! A table's index: per block, its stored size and its *fence*, the shortest prefix of its first key that is
//! above the previous block's keys. Every sixteenth fence is stored in full and starts a group.

use std::ops::Range;

use super::entries::{Entry, MalformedError, encode_entry, search_entries};
use crate::keys::{count_heads_up_to, find_floor_below, get_head};

const GROUP_BLOCK_COUNT: usize = 16;
const SECTION_GROUP_COUNT: usize = 16;
const VALIDATED: &str = "the index was validated when it was loaded";

#[derive(Default)]
pub struct IndexBuilder {
    pub list: Vec<u8>,
    previous_fence: Vec<u8>,
    pub block_count: usize,
}

impl IndexBuilder {
    pub fn add_block(&mut self, fence: &[u8], size_bytes: usize) {
        if self.block_count.is_multiple_of(GROUP_BLOCK_COUNT) {
            self.previous_fence.clear();
        }
        encode_entry(&mut self.list, &self.previous_fence, fence, Some(size_bytes));
        fence.clone_into(&mut self.previous_fence);
        self.block_count += 1;
    }
}

struct Group {
    list_offset: usize,
    file_offset: usize,
}

pub struct BlockIndex {
    list: Box<[u8]>,
    heads: Vec<u128>,
    /// The first head of each *section* of groups. These are few enough to stay in the processor's cache.
    section_heads: Vec<u128>,
    /// Has one more element than `heads`, for the end.
    groups: Vec<Group>,
    block_count: usize,
    pub max_block_bytes: usize,
}

impl BlockIndex {
    pub fn parse(list: &[u8]) -> Result<BlockIndex, MalformedError> {
        let (mut heads, mut groups, mut block_count) = (Vec::new(), Vec::new(), 0_usize);
        let (mut previous, mut max_block_bytes) = (Entry::default(), 0);
        while let Some(entry) = previous.decode_next(list)? {
            if block_count.is_multiple_of(GROUP_BLOCK_COUNT) {
                heads.push(get_head(&list[entry.suffix.clone()]));
                groups.push(Group { list_offset: previous.suffix.end, file_offset: entry.payload.start });
            }
            max_block_bytes = entry.payload.len().max(max_block_bytes);
            previous = entry;
            block_count += 1;
        }
        groups.push(Group { list_offset: list.len(), file_offset: previous.payload.end });
        heads.shrink_to_fit();
        groups.shrink_to_fit();
        let section_heads = heads.iter().copied().step_by(SECTION_GROUP_COUNT).collect();
        (block_count > 0)
            .then(|| BlockIndex {
                list: list.into(),
                heads,
                section_heads,
                groups,
                block_count,
                max_block_bytes,
            })
            .ok_or(MalformedError)
    }

    pub fn get_list(&self) -> &[u8] {
        &self.list
    }

    pub fn get_block_count(&self) -> usize {
        self.block_count
    }

    pub fn get_data_bytes(&self) -> usize {
        self.groups[self.heads.len()].file_offset
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.list.len()
            + size_of_val(&self.heads[..])
            + size_of_val(&self.section_heads[..])
            + size_of_val(&self.groups[..])
    }

    #[inline]
    fn get_group_list(&self, group_index: usize) -> &[u8] {
        &self.list[self.groups[group_index].list_offset..self.groups[group_index + 1].list_offset]
    }

    /// Returns the fence of the first block of the group that holds `block_index`.
    pub fn get_group_fence(&self, block_index: usize) -> &[u8] {
        let list = self.get_group_list(block_index / GROUP_BLOCK_COUNT);
        &list[Entry::default().decode_next(list).ok().flatten().expect(VALIDATED).suffix]
    }

    pub fn decode_fence(&self, block_index: usize) -> Vec<u8> {
        let list = self.get_group_list(block_index / GROUP_BLOCK_COUNT);
        let (mut entry, mut fence) = (Entry::default(), Vec::new());
        for _ in 0..=block_index % GROUP_BLOCK_COUNT {
            entry = entry.decode_next(list).ok().flatten().expect(VALIDATED);
            fence.truncate(entry.shared_length);
            fence.extend_from_slice(&list[entry.suffix.clone()]);
        }
        fence
    }

    /// Returns the number of blocks whose fence is below `key`, and whether the next fence equals `key`.
    #[inline]
    pub fn count_lower_blocks(&self, key: &[u8]) -> (usize, bool) {
        let head = get_head(key);
        let start = count_heads_up_to(&self.section_heads, head).saturating_sub(1) * SECTION_GROUP_COUNT;
        let end = self.heads.len().min(start + SECTION_GROUP_COUNT);
        crate::prefetch_bytes(&self.heads[start..end]);
        crate::prefetch_bytes(&self.groups[start..=end]);
        let head_count = start + count_heads_up_to(&self.heads[start..end], head);
        let group_index = find_floor_below(&self.heads, head_count, key, |index| {
            self.get_group_fence(index * GROUP_BLOCK_COUNT)
        });
        let list = self.get_group_list(group_index);
        crate::prefetch_bytes(list);
        let result = search_entries(list, key).expect(VALIDATED);
        (group_index * GROUP_BLOCK_COUNT + result.lower_count, result.is_equal)
    }

    /// Returns the only block that can hold `key`.
    #[inline]
    pub fn find_block(&self, key: &[u8]) -> usize {
        let (lower_count, is_equal) = self.count_lower_blocks(key);
        (lower_count + usize::from(is_equal)).saturating_sub(1)
    }

    /// Returns the file offsets of a block.
    #[inline]
    pub fn get_extent(&self, block_index: usize) -> Range<usize> {
        let group_index = block_index / GROUP_BLOCK_COUNT;
        let (list, offset) = (self.get_group_list(group_index), self.groups[group_index].file_offset);
        let mut entry = Entry { payload: offset..offset, ..Entry::default() };
        for _ in 0..=block_index % GROUP_BLOCK_COUNT {
            entry = entry.decode_next(list).ok().flatten().expect(VALIDATED);
        }
        entry.payload
    }
}
