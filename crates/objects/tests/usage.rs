//! The usage counters of a shard, and its part in quotas.

mod common;

use common::*;
use rand::{RngExt, SeedableRng};
use zonemeta_protocol::*;

fn send_command(shard: &mut Shard, command: BucketCommand) -> Answer {
    let position = shard.descriptor.range.start.clone();
    shard.execute_request(BucketRequest { position, layout: LAYOUT, command }.into())
}

fn fetch_shard_usage(shard: &mut Shard) -> ShardUsage {
    match send_command(shard, BucketCommand::GetUsage { min_count_era: 0 }) {
        Ok(Reply::ShardUsage(usage)) => *usage,
        answer => panic!("answer is {answer:?}; expected usage"),
    }
}

fn list_usage(shard: &mut Shard) -> UsageCounters {
    let versions = list_all_versions(shard, LAYOUT, ListObjects::default(), None).versions;
    let count_version = |version: ObjectVersion| match version.is_delete_marker {
        true => UsageCounters::DELETE_MARKER,
        false => UsageCounters::from_version(version.record.content.size, version.is_latest),
    };
    versions.into_iter().map(count_version).sum()
}

/// 500 such records fill a page of a count.
fn build_large_put(shard: &mut Shard, key: &str, size: u64) -> ShardRequest {
    let metadata = [("padding".into(), "-".repeat(8000))].into();
    let content = ObjectContent { size, metadata, ..ObjectContent::default() };
    build_write(key, shard.generate_uuid(), Condition::None, Mutation::Put(content))
}

fn put_sized_object(shard: &mut Shard, key: &str, size: u64) -> Answer {
    let request = build_large_put(shard, key, size);
    shard.execute_request(request)
}

#[test]
fn count_the_rows_of_the_previous_release_beside_writes_and_leader_changes() {
    for seed in 0..6 {
        let (mut random, is_versioned) = (rand::rngs::SmallRng::seed_from_u64(seed), seed % 2 == 0);
        let mut shard = Shard::with_range(Shard::new().descriptor.range, seed);
        let submit_write = |shard: &mut Shard, random: &mut rand::rngs::SmallRng| {
            let key = format!("key-{}", random.random_range(0..2000));
            let request = match random.random_bool(0.8) {
                true => build_large_put(shard, &key, random.random_range(0..1 << 50)),
                false => build_delete(&key, shard.generate_uuid()),
            };
            shard.submit_request(set_bucket_properties(request, 0, is_versioned));
        };
        shard.cluster_version = MIN_WIRE_VERSION;
        for _ in 0..4000 {
            submit_write(&mut shard, &mut random);
            shard.run_until_idle();
        }
        assert_invalid(
            send_command(&mut shard, BucketCommand::GetUsage { min_count_era: 0 }),
            "admin upgrade",
        );
        shard.cluster_version = WIRE_VERSION;
        assert_eq!(fetch_shard_usage(&mut shard).counters, None);
        for _ in 0..3000 {
            match random.random_range(0..400) {
                0 => shard.change_leader(),
                1..5 if !shard.read_jobs.is_empty() => shard.run_read_job(0),
                5..9 if !shard.read_outputs.is_empty() => shard.deliver_read_output(0),
                9..20 => shard.send_tick(),
                20..40 => shard.take_proposals(),
                40..60 if !shard.proposals.is_empty() => {
                    shard.write_proposal();
                    shard.report_applied();
                }
                300.. => submit_write(&mut shard, &mut random),
                _ => {}
            }
        }
        shard.run_ticks(3);
        let expected = Some(list_usage(&mut shard));
        assert_eq!(fetch_shard_usage(&mut shard).counters, expected, "seed is {seed}");
        shard.change_leader();
        assert_eq!(fetch_shard_usage(&mut shard).counters, expected, "seed is {seed}");
    }
}

#[test]
fn leave_the_counters_of_a_divided_stripe_with_the_parent_until_a_count_is_requested() {
    let mut shard = Shard::new();
    let keys = (0..).map(|index| format!("key-{index:03}"));
    let last_slot = (0..LAYOUT.stripe_count).map(|index| LAYOUT.get_slot(index)).max();
    let keys = Vec::from_iter(
        keys.filter(|key| LAYOUT.locate_key(key).split().map(|fields| fields.0) == last_slot).take(3),
    );
    keys.iter().for_each(|key| _ = get_version(put_sized_object(&mut shard, key, 10)));
    shard.become_child(LAYOUT.locate_key(&keys[1]));
    let uuid = shard.generate_uuid();
    get_version(shard.execute_request(build_delete(&keys[1], uuid)));
    let usage = fetch_shard_usage(&mut shard);
    assert_eq!(
        (usage.counters, usage.divided_slots),
        (Some(UsageCounters([-1, -10, 0, 0, 0, 0])), Vec::from_iter(last_slot))
    );

    let epoch = RecoveryEpoch::from_version(3 << 45);
    for has_entered_epoch in [false, true] {
        if has_entered_epoch {
            shard
                .execute_request(ShardRequest::EnterEpoch { position: LAYOUT.locate_key(&keys[1]), epoch })
                .unwrap();
        }
        send_command(&mut shard, BucketCommand::GetUsage { min_count_era: epoch.get_era() }).unwrap();
        shard.run_ticks(2);
        assert_eq!(fetch_shard_usage(&mut shard).count_era == epoch.get_era(), has_entered_epoch);
    }
    assert_eq!(fetch_shard_usage(&mut shard).counters, Some(UsageCounters::from_version(10, true)));
}

fn set_quota(shard: &mut Shard, generation: u64, quota: Quota) {
    let settings = BucketSettings { generation, quota: Some(quota), ..BucketSettings::default() };
    send_command(shard, BucketCommand::MergeDescriptor(settings.into())).unwrap();
}

/// Returns whether the shard requests a check within a tick.
fn requests_check(shard: &mut Shard) -> bool {
    shard.operations.clear();
    shard.run_ticks(2);
    shard.operations.iter().any(|operation| format!("{operation:?}").contains("StartQuotaCheck"))
}

/// Runs a check of a bucket that has only this shard.
fn run_check(shard: &mut Shard) {
    let verdict = build_verdict(shard);
    send_command(shard, BucketCommand::StoreQuotaVerdict(Box::new(verdict))).unwrap();
}

fn build_verdict(shard: &mut Shard) -> QuotaVerdict {
    let usage = fetch_shard_usage(shard);
    let (ShardQuota { quota, last_check_id, generation, .. }, amounts) =
        (usage.quota.unwrap(), usage.counters.unwrap().get_quota_amounts());
    QuotaVerdict {
        check_id: (last_check_id.0 + 1, 0),
        quota: quota.0,
        total_amounts: amounts,
        shard_count: 1,
        shard_generation: generation,
        shard_amounts: amounts,
        shard_range: usage.range,
    }
}

fn is_quota_exceeded(answer: Answer) -> bool {
    matches!(answer, Err(Rejection::QuotaExceeded(message)) if message.contains("quota.max_bytes is"))
}

#[test]
fn request_checks_only_near_the_limit_and_across_leader_changes() {
    let mut shard = Shard::new();
    set_quota(&mut shard, 1, Quota { max_objects: None, max_bytes: Some(1000) });
    get_version(put_sized_object(&mut shard, "a", 200));
    assert!(!requests_check(&mut shard));
    let first_put = build_large_put(&mut shard, "b", 800);
    let version = get_version(shard.execute_request(first_put.clone()));
    shard.change_leader();
    assert!(requests_check(&mut shard));
    run_check(&mut shard);
    shard.change_leader();
    assert!(!requests_check(&mut shard));

    assert!(is_quota_exceeded(put_sized_object(&mut shard, "c", 1)));
    assert!(is_quota_exceeded(put_sized_object(&mut shard, "a", 201)));
    assert_eq!(get_version(shard.execute_request(first_put)), version);
    get_version(put_sized_object(&mut shard, "a", 200));
    get_version(put_sized_object(&mut shard, "empty", 0));
    run_check(&mut shard);
    assert!(!requests_check(&mut shard));
    get_version(put_sized_object(&mut shard, "a", 199));
    assert!(requests_check(&mut shard));
    run_check(&mut shard);
    get_version(put_sized_object(&mut shard, "c", 1));
}

#[test]
fn accept_writes_once_the_quota_is_raised_or_the_usage_is_unknown() {
    let mut shard = Shard::new();
    get_version(put_sized_object(&mut shard, "a", 100));
    for (generation, max_bytes, is_exceeded) in
        [(1, 50, true), (2, 40, true), (3, 50, true), (4, 100, false), (5, 1000, false), (6, 10, false)]
    {
        set_quota(&mut shard, generation, Quota { max_objects: None, max_bytes: Some(max_bytes) });
        if generation % 2 == 1 {
            run_check(&mut shard);
        }
        assert_eq!(
            is_quota_exceeded(put_sized_object(&mut shard, "b", 1)),
            is_exceeded,
            "max_bytes is {max_bytes}"
        );
    }
    run_check(&mut shard);
    shard.run_ticks(60);
    assert!(is_quota_exceeded(put_sized_object(&mut shard, "c", 1)));
    shard.run_ticks(10);
    get_version(put_sized_object(&mut shard, "c", 1));
    run_check(&mut shard);
    assert!(is_quota_exceeded(put_sized_object(&mut shard, "d", 1)));
}

/// The other shards of the bucket may have stored that verdict.
#[test]
fn request_a_check_after_ignoring_the_newest_verdict() {
    for (has_share, changes_leader) in [(true, false), (true, true), (false, true)] {
        let (mut shard, quota) = (Shard::new(), Quota { max_objects: None, max_bytes: Some(1000) });
        set_quota(&mut shard, 1, quota);
        if has_share {
            run_check(&mut shard);
        }
        let verdict = build_verdict(&mut shard);
        set_quota(&mut shard, 2, quota);
        assert!(!requests_check(&mut shard));
        send_command(&mut shard, BucketCommand::StoreQuotaVerdict(Box::new(verdict))).unwrap();
        if changes_leader {
            shard.change_leader();
            fetch_shard_usage(&mut shard);
        }
        assert!(requests_check(&mut shard), "has_share is {has_share}, changes_leader is {changes_leader}");
        run_check(&mut shard);
        assert!(!requests_check(&mut shard));
    }
}

#[test]
fn request_a_check_after_a_new_count_and_a_leader_change() {
    let mut shard = Shard::new();
    set_quota(&mut shard, 1, Quota { max_objects: None, max_bytes: Some(1000) });
    run_check(&mut shard);
    let epoch = RecoveryEpoch::from_version(3 << 45);
    shard.execute_request(ShardRequest::EnterEpoch { position: LAYOUT.locate_key("a"), epoch }).unwrap();
    send_command(&mut shard, BucketCommand::GetUsage { min_count_era: epoch.get_era() }).unwrap();
    shard.run_ticks(2);
    shard.change_leader();
    assert_eq!(fetch_shard_usage(&mut shard).count_era, epoch.get_era());
    assert!(requests_check(&mut shard));
    run_check(&mut shard);
    assert!(!requests_check(&mut shard));
}
