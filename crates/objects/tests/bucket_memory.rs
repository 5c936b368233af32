//! The heap that a leader needs for its buckets, as the allocator counts it.

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use common::*;
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::*;

const BUCKET_COUNT: usize = 2000;

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: Both methods pass their arguments to `System`, and the counter does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn iter_layouts(stripe_count: u16) -> impl Iterator<Item = BucketLayout> {
    (1..=BUCKET_COUNT as u32).map(move |id| BucketLayout::new(BucketId(id), stripe_count))
}

/// Replaces the leader. Returns the bytes for each bucket that it has freed, and those that it had reserved.
fn measure_leader_bytes(shard: &mut Shard) -> [usize; 2] {
    shard.run_ticks(3);
    let reserved_bytes = shard.settings.memory.0.get_account(MemoryClass::Catalog).get_used_bytes();
    let initial_bytes = ALLOCATED_BYTES.get();
    shard.change_leader();
    [(initial_bytes - ALLOCATED_BYTES.get()) as usize, reserved_bytes]
        .map(|size_bytes| size_bytes / BUCKET_COUNT)
}

#[test]
fn share_the_settings_of_a_bucket_among_shards_and_reserve_the_remainder() {
    for (retention_s, max_bytes) in [(None, 48), (Some(60), 160)] {
        let [mut shard, _other_shard] = [(); 2].map(|()| {
            let mut shard = Shard::new();
            for layout in iter_layouts(1) {
                let build_rule = |index| LifecycleRule {
                    prefix: format!("{:070}/{index}", layout.bucket_id.0),
                    expire_after_s: Some(60),
                    ..Default::default()
                };
                let settings = BucketSettings {
                    generation: 1,
                    is_initial: true,
                    lifecycle_rules: (0..10).map(build_rule).collect(),
                    feed: retention_s
                        .map(|retention_s| FeedSettings { bucket: "photos".into(), retention_s }),
                    ..Default::default()
                };
                shard.merge_descriptor(layout, settings.into());
            }
            shard
        });
        // The second leader loads the rows.
        for _ in 0..2 {
            let [freed_bytes, reserved_bytes] = measure_leader_bytes(&mut shard);
            assert!(freed_bytes <= max_bytes, "freed_bytes is {freed_bytes}");
            assert!(
                freed_bytes.abs_diff(reserved_bytes) <= freed_bytes / 3,
                "{reserved_bytes} of {freed_bytes} bytes are reserved"
            );
        }
    }
}

#[test]
fn keep_a_few_bits_for_each_deleted_bucket() {
    let mut shard = Shard::new();
    for layout in iter_layouts(4) {
        if layout.bucket_id.0 % 2 == 0 {
            let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: 10 });
            shard.merge_descriptor(
                layout,
                BucketSettings { generation: 1, feed, ..Default::default() }.into(),
            );
        }
        let delete = build_delete("key", shard.generate_uuid());
        get_version(shard.execute_request(move_write(delete, layout, "key")));
        shard.merge_descriptor(layout, BucketStatus { attempt: 1, state: BucketState::Deleted }.into());
        shard.run_ticks(u64::from(layout.bucket_id.0 % 4 == 0));
    }
    shard.run_ticks(20);
    for _ in 0..2 {
        // The outcomes of the deletes take most of it.
        let [freed_bytes, reserved_bytes] = measure_leader_bytes(&mut shard);
        assert!(
            freed_bytes <= 24 && reserved_bytes <= 8,
            "{reserved_bytes} of {freed_bytes} bytes are reserved"
        );
    }
    for layout in iter_layouts(4) {
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), layout, "key");
        assert_eq!(shard.execute_request(put), Err(Rejection::BucketDeleted));
    }
}

#[test]
fn discard_the_rules_of_a_deleted_bucket_whose_feed_remains() {
    let mut shard = Shard::new();
    let rule = LifecycleRule { prefix: "p".repeat(1000), expire_after_s: Some(60), ..Default::default() };
    let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: 60 });
    let settings =
        BucketSettings { generation: 1, feed, lifecycle_rules: vec![rule].into(), ..Default::default() };
    shard.merge_descriptor(LAYOUT, settings.clone().into());
    shard.merge_descriptor(LAYOUT, BucketStatus { attempt: 1, state: BucketState::Deleted }.into());
    shard.merge_descriptor(LAYOUT, settings.into());
    assert!(shard.list_rows(zonemeta_objects::rows::BUCKET_FAMILY).iter().all(|value| value.len() < 1000));
}
