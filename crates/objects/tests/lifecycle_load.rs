//! Lifecycle rules beside many buckets, long histories and keys that are always in use.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_objects::rows::{RECORD_FAMILY, UPLOAD_FAMILY, VERSION_FAMILY};
use zonemeta_protocol::*;

const AGE_S: u64 = 10;

fn build_settings(generation: u64, versioning: bool, rule: LifecycleRule) -> BucketDescriptor {
    let (is_initial, lifecycle_rules) = (generation == 1, vec![rule].into());
    BucketSettings { generation, versioning, is_initial, lifecycle_rules, ..Default::default() }.into()
}

fn build_record_rule() -> LifecycleRule {
    LifecycleRule { expire_after_s: Some(AGE_S), ..Default::default() }
}

fn build_version_rule() -> LifecycleRule {
    LifecycleRule { noncurrent_after_s: Some(AGE_S), ..Default::default() }
}

fn submit_write(
    shard: &mut Shard,
    condition: Condition,
    mutation: Mutation,
) -> zonemeta_replication::ReplyId {
    let write = build_write("key", shard.generate_uuid(), condition, mutation);
    shard.submit_request(write)
}

fn execute_write(shard: &mut Shard, mutation: Mutation) -> Answer {
    let reply_id = submit_write(shard, Condition::None, mutation);
    shard.run_until_idle();
    shard.take_answer(reply_id)
}

fn build_part(upload_id: u64, volume_id: u64) -> Mutation {
    let part = Part {
        part_number: 1,
        size: 1,
        checksum: Default::default(),
        locations: vec![build_location(volume_id)],
    };
    Mutation::PutPart { upload_id, part: Box::new(part) }
}

fn build_metadata_update() -> Mutation {
    let set = [("name".to_owned(), "value".to_owned())].into();
    Mutation::UpdateMetadata(codec::Tagged(MetadataUpdate { set, remove: Vec::new() }))
}

fn build_relocation(version: Option<u64>, if_revision: u64, volume_id: u64) -> Mutation {
    Mutation::Relocate(Relocation { version, if_revision, locations: vec![build_location(volume_id)] })
}

#[test]
fn expire_a_record_at_once_beside_thousands_of_empty_buckets() {
    for (generation, changes_leader) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut shard = Shard::new();
        let layout = BucketLayout::new(BucketId(100_000), 1);
        shard.merge_descriptor(layout, build_settings(1, false, build_record_rule()));
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), layout, "key");
        get_version(shard.execute_request(put));
        shard.run_ticks(AGE_S - 1);
        for id in 1..=5000 {
            shard.merge_descriptor(
                BucketLayout::new(BucketId(id), 16),
                build_settings(generation, false, build_record_rule()),
            );
        }
        if changes_leader {
            shard.change_leader();
        }
        shard.run_ticks(3);
        assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 0, "generation is {generation}");
    }
}

#[test]
fn expire_the_records_of_many_small_buckets_by_the_rate_of_rows() {
    let mut shard = Shard::new();
    for layout in (1..=3000).map(|id| BucketLayout::new(BucketId(id), 1)) {
        shard.merge_descriptor(layout, build_settings(1, false, build_record_rule()));
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), layout, "key");
        get_version(shard.execute_request(put));
    }
    shard.run_ticks(AGE_S);
    assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 3000);
    shard.run_ticks(3);
    assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 0);
}

#[test]
fn find_the_buckets_whose_new_rules_a_leader_has_not_scheduled() {
    let mut shard = Shard::new();
    for layout in (1..=600).map(|id| BucketLayout::new(BucketId(id), 4)) {
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), layout, "key");
        get_version(shard.execute_request(put));
        shard.merge_descriptor(layout, build_settings(2, false, build_record_rule()));
    }
    shard.change_leader();
    shard.run_ticks(AGE_S + 3);
    assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 0);
}

#[test]
fn expire_a_record_that_arrives_while_a_step_finds_its_bucket_empty() {
    let mut shard = Shard::new();
    shard.merge_descriptor(LAYOUT, build_settings(2, false, build_record_rule()));
    shard.advance_time(1000);
    shard.send_tick();
    shard.commit_proposals();
    shard.run_read_job(0);
    submit_write(&mut shard, Condition::None, build_mutation(&[]));
    shard.run_ticks(AGE_S + 2);
    assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 0);
}

/// Runs two passes after the age has passed, with a write between the run of each read and its result.
fn run_passes_beside_writes(shard: &mut Shard, mut build_write: impl FnMut() -> (Condition, Mutation)) {
    shard.advance_time(1000 * AGE_S);
    for round in 0..20 {
        let (condition, mutation) = build_write();
        submit_write(shard, condition, mutation);
        if round % 10 == 0 {
            shard.advance_time(1000);
            shard.send_tick();
        }
        while !shard.read_outputs.is_empty() {
            shard.deliver_read_output(0);
        }
        shard.commit_proposals();
        while !shard.read_jobs.is_empty() {
            shard.run_read_job(0);
        }
    }
}

#[test]
fn expire_a_record_that_gets_failed_writes_or_revisions_during_every_step() {
    let writes = [
        (Condition::IfVersion(u32::MAX.into()), build_mutation(&[])),
        (Condition::None, build_metadata_update()),
        (Condition::None, build_relocation(None, u32::MAX.into(), 2)),
    ];
    for write in writes {
        let mut shard = Shard::new();
        shard.merge_descriptor(LAYOUT, build_settings(1, false, build_record_rule()));
        shard.put_object("key", &[build_location(1)]);
        run_passes_beside_writes(&mut shard, || write.clone());
        assert_eq!(shard.list_rows(RECORD_FAMILY).len(), 0, "write is {write:?}");
        assert_eq!(shard.list_garbage(), [build_location(1)]);
    }
}

#[test]
fn abort_an_upload_and_expire_a_version_of_a_key_that_lookups_always_block() {
    let mut shard = Shard::new();
    let rule = LifecycleRule { abort_uploads_after_s: Some(AGE_S), ..build_version_rule() };
    shard.merge_descriptor(LAYOUT, build_settings(1, true, rule));
    shard.put_object("key", &[build_location(1)]);
    shard.put_object("key", &[]);
    let upload_id =
        get_version(execute_write(&mut shard, Mutation::CreateUpload { metadata: Default::default() }));
    shard.responses.clear();
    let mut volume_ids = 2..;
    run_passes_beside_writes(&mut shard, || {
        (Condition::None, build_part(upload_id, volume_ids.next().unwrap()))
    });
    assert_eq!([VERSION_FAMILY, UPLOAD_FAMILY].map(|family| shard.list_rows(family).len()), [0, 0]);
    let is_committed =
        |answer: &&Answer| matches!(answer, Ok(Reply::Outcome(WriteOutcome::Committed { .. })));
    let part_count = shard.responses.values().filter(is_committed).count() as u64;
    assert_eq!(shard.list_garbage(), Vec::from_iter((1..=1 + part_count).map(build_location)));
}

#[test]
fn expire_the_versions_of_a_relocated_key_in_full_steps() {
    // Each relocation gives the later versions a fingerprint that the earlier ones lack.
    for relocation_interval in [1000, 7] {
        let mut shard = Shard::new();
        shard.merge_descriptor(LAYOUT, build_settings(1, true, build_version_rule()));
        for volume_id in 0..1000 {
            let (_, version) = shard.put_object("key", &[build_location(volume_id)]);
            if volume_id % relocation_interval == 0 {
                get_version(execute_write(&mut shard, build_relocation(None, version, 1000 + volume_id)));
            }
        }
        shard.run_ticks(AGE_S + 2);
        assert_eq!(shard.list_rows(VERSION_FAMILY).len(), 0);
        assert_eq!(shard.list_garbage().len() as u64, 999 + 1000_u64.div_ceil(relocation_interval));
    }
}

#[test]
fn pass_the_fingerprints_of_expired_versions_to_the_version_that_a_step_leaves() {
    let mut shard = Shard::new();
    shard.merge_descriptor(LAYOUT, build_settings(1, true, build_version_rule()));
    // A step expires the newest 192 noncurrent versions, of which only the first has a fingerprint.
    (0..200).for_each(|_| _ = shard.put_object("key", &[]));
    let (_, version) = shard.put_object("key", &[build_location(1)]);
    get_version(execute_write(&mut shard, build_relocation(None, version, 2)));
    let (_, version) = shard.put_object("key", &[]);
    shard.advance_time(1000 * (AGE_S + 1));
    shard.send_tick();
    shard.commit_proposals();
    shard.run_read_job(0);
    shard.deliver_read_output(0);
    shard.commit_proposals();
    assert_eq!(shard.list_rows(VERSION_FAMILY).len(), 201 - 192);
    shard.change_leader();
    get_version(execute_write(&mut shard, Mutation::DeleteVersion { version }));
    let answer = execute_write(&mut shard, build_mutation(&[build_location(1)]));
    assert_eq!(answer, build_answer(WriteOutcome::PreconditionFailed));
}

/// Returns every version with its locations.
fn list_versions(shard: &Shard) -> BTreeMap<u64, (Timestamp, Vec<Location>)> {
    let rows = [RECORD_FAMILY, VERSION_FAMILY].into_iter().flat_map(|family| shard.list_rows(family));
    let decode_row = |value: Vec<u8>| {
        let packed = PackedRecord::parse_bytes(&value).unwrap();
        (packed.stamp.version, (packed.stamp.modified_at, packed.decode_locations().unwrap()))
    };
    rows.map(decode_row).collect()
}

#[test]
fn release_each_location_once_and_none_early_under_random_writes_to_one_key() {
    for seed in 0..200 {
        let (mut shard, mut random, is_versioned) =
            (Shard::new(), SmallRng::seed_from_u64(seed), seed % 4 > 0);
        let rule = LifecycleRule { noncurrent_after_s: Some(AGE_S), ..build_record_rule() };
        shard.merge_descriptor(LAYOUT, build_settings(1, is_versioned, rule));
        shard.set_miss_probability(f64::from(seed as u32 % 3) / 2.0);
        let (mut written_volumes, mut named_versions) = (BTreeMap::new(), BTreeSet::new());
        let mut versions = BTreeMap::new();
        for volume_id in 0..1500 {
            let version = versions.keys().nth(random.random_range(0..=versions.len())).copied().unwrap_or(1);
            let mutation = match random.random_range(0..100) {
                0..2 => Some(build_mutation(&[build_location(volume_id)])),
                2..8 => Some(build_metadata_update()),
                8..12 => Some(build_relocation(Some(version), version, volume_id)),
                12 if named_versions.insert(version) => Some(Mutation::DeleteVersion { version }),
                13..16 => {
                    shard.advance_time(2000);
                    shard.send_tick();
                    None
                }
                16..40 if !shard.read_jobs.is_empty() => {
                    shard.run_read_job(random.random_range(0..shard.read_jobs.len()));
                    None
                }
                40..64 if !shard.read_outputs.is_empty() => {
                    shard.deliver_read_output(random.random_range(0..shard.read_outputs.len()));
                    None
                }
                64..80 => {
                    shard.take_proposals();
                    None
                }
                80.. if !shard.proposals.is_empty() => {
                    shard.write_proposal();
                    shard.report_applied();
                    let previous = std::mem::replace(&mut versions, list_versions(&shard));
                    let is_expired =
                        |version: &u64| !versions.contains_key(version) && !named_versions.contains(version);
                    for (version, (modified_at, locations)) in
                        previous.iter().filter(|(version, _)| is_expired(version))
                    {
                        // Only a lone marker, and a record without versioning, expire by their own age.
                        let start = match previous.range(version + 1..).next() {
                            Some((_, (successor_time, _))) => successor_time,
                            None if locations.is_empty() || !is_versioned => modified_at,
                            None => panic!("seed {seed}: the current version {version} is gone"),
                        };
                        let is_replaced =
                            !is_versioned && (!versions.is_empty() || named_versions.last() > Some(version));
                        assert!(
                            is_replaced || start.0 + 1000 * AGE_S <= shard.now.wall_ms,
                            "seed {seed}: version {version}"
                        );
                    }
                    None
                }
                _ => None,
            };
            if let Some(mutation) = mutation {
                let has_location = matches!(mutation, Mutation::Put(_) | Mutation::Relocate(_));
                let reply_id = submit_write(&mut shard, Condition::None, mutation);
                written_volumes.extend(has_location.then_some((reply_id, volume_id)));
            }
        }
        shard.run_ticks(3 * AGE_S);
        assert_eq!(list_versions(&shard), BTreeMap::new(), "seed is {seed}");
        written_volumes.retain(|reply_id, _| {
            matches!(shard.responses[reply_id], Ok(Reply::Outcome(WriteOutcome::Committed { .. })))
        });
        assert_eq!(
            shard.list_garbage(),
            Vec::from_iter(written_volumes.into_values().map(build_location)),
            "seed is {seed}"
        );
        let command = BucketCommand::GetUsage { min_count_era: 0 };
        let answer = shard.execute_request(
            BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command }.into(),
        );
        assert!(
            matches!(answer, Ok(Reply::ShardUsage(usage)) if usage.counters == Some(UsageCounters::default())),
            "seed is {seed}"
        );
    }
}
