//! No proposal grows with the number of a shard's buckets or stripes, because followers refuse a large one.

mod common;

use common::*;
use zonemeta_objects::rows::BUCKET_FAMILY;
use zonemeta_protocol::*;

const MAX_PROPOSAL_BYTES: usize = 1 << 20;

fn submit_rules(
    shard: &mut Shard,
    layout: BucketLayout,
    generation: u64,
    lifecycle_rules: Vec<LifecycleRule>,
) {
    let settings =
        BucketSettings { generation, lifecycle_rules: lifecycle_rules.into(), ..Default::default() };
    let command = BucketCommand::MergeDescriptor(settings.into());
    shard.submit_request(
        BucketRequest { position: shard.descriptor.range.start.clone(), layout, command }.into(),
    );
}

#[track_caller]
fn commit_small_proposals(shard: &mut Shard) {
    shard.take_proposals();
    for size_bytes in shard.proposals.iter().map(|proposal| proposal.batch.0.len()) {
        assert!(size_bytes <= MAX_PROPOSAL_BYTES, "size_bytes is {size_bytes}");
    }
    shard.commit_proposals();
}

#[test]
fn divide_the_lifecycle_progress_of_many_buckets_at_a_split_and_at_its_removal() {
    let mut shard = Shard::new();
    let layouts = Vec::from_iter((1..=3000).map(|id| BucketLayout::new(BucketId(id), 2)));
    for &layout in &layouts {
        submit_rules(
            &mut shard,
            layout,
            1,
            vec![LifecycleRule { expire_after_s: Some(60), ..Default::default() }],
        );
        // A bucket without rows has no progress.
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), layout, "key");
        shard.submit_request(put);
    }
    shard.run_ticks(2);
    let start = Position::new(0, BucketId(0), &[b'k'; 1000]);
    shard.prepare_split(&start);
    commit_small_proposals(&mut shard);
    shard.descriptor.range.start = start;
    shard.change_leader();
    shard.run_ticks(1);
    layouts.iter().for_each(|&layout| submit_rules(&mut shard, layout, 2, Vec::new()));
    shard.run_until_idle();
    let row_count = shard.list_rows(BUCKET_FAMILY).len();
    for _ in 0..10 {
        shard.advance_time(1000);
        shard.send_tick();
        commit_small_proposals(&mut shard);
    }
    assert_eq!(shard.list_rows(BUCKET_FAMILY).len(), row_count - layouts.len());
}

#[test]
fn divide_a_large_descriptor_of_many_stripes_and_complete_it_after_a_leader_change() {
    let layout = BucketLayout::new(BucketId(1), 1024);
    let build_rule = |index| LifecycleRule {
        prefix: format!("{index:080}"),
        expire_after_s: Some(60),
        ..Default::default()
    };
    let mut shard = Shard::new();
    for generation in [1, 2] {
        submit_rules(&mut shard, layout, generation, (0..100).map(build_rule).collect());
        shard.take_proposals();
        shard.write_proposal();
        shard.change_leader();
        shard.submit_request(build_get("key"));
        shard.finish_reads();
        commit_small_proposals(&mut shard);
        let rows = shard.list_rows(BUCKET_FAMILY);
        let is_complete = |value: &&Vec<u8>| {
            BucketDescriptor::decode_row(value)
                .is_ok_and(|(_, stored)| stored.settings.generation == generation)
        };
        assert_eq!(rows.iter().filter(is_complete).count(), 1024);
    }
}
