//! A shard's part in garbage holds and the retention periods.

use super::*;

fn build_hold(hold_id: u64) -> ShardHold {
    ShardHold { hold_id, scope: HoldScope::ALL, is_recovery: false, is_backup: false, last_bucket_id: None }
}

fn build_request(shard: &Shard, policy: RetentionPolicy) -> ShardRequest {
    let (position, shard_era) = (shard.descriptor.range.start.clone(), shard.descriptor.get_era());
    ShardRequest::SetRetention(Box::new(SetRetention { position, shard_era, policy }))
}

fn set_holds(shard: &mut Shard, version: u64, holds: &[ShardHold]) {
    let policy = RetentionPolicy { version, holds: holds.to_vec(), ..RetentionPolicy::default() };
    assert_eq!(shard.execute_request(build_request(shard, policy)), Ok(Reply::Done));
}

fn take_reported_versions(shard: &mut Shard) -> Vec<Option<u64>> {
    let versions = shard.operations.drain(..).filter_map(|operation| {
        let Operation::CallShard { request, .. } = operation else { return None };
        let ShardRequest::Control(ControlRequest::ReportRetention { version, .. }) = *request else {
            return None;
        };
        Some(version)
    });
    versions.collect()
}

/// Volume 1 is released before hold 1 starts, and volume 2 afterwards.
fn build_held_shard() -> Shard {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    shard.advance_time(1);
    set_holds(&mut shard, 1, &[build_hold(1)]);
    put_volumes(&mut shard, &[3]);
    shard.advance_time(1);
    shard
}

#[test]
fn list_no_garbage_from_after_the_start_of_a_hold_until_the_controller_ends_it() {
    let mut shard = build_held_shard();
    set_holds(&mut shard, 3, &[build_hold(1), build_hold(3)]);
    set_holds(&mut shard, 2, &[]);
    shard.change_leader();
    shard.run_ticks(1);
    shard.advance_time(1000 * LISTED_AGE_MS);
    assert_eq!([None, Some(0)].map(|min_age_ms| list_volume_ids(&mut shard, min_age_ms)), [[1], [1]]);
    shard.become_child(LAYOUT.locate_key(KEY));
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1]);
    set_holds(&mut shard, 4, &[build_hold(3)]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1, 2]);
}

#[test]
fn withhold_old_garbage_that_is_released_again_under_a_hold() {
    let mut shard = build_held_shard();
    let query = KeyQuery::FilterGarbage { locations: [1, 2].map(build_location).into(), min_age_ms: Some(0) };
    let answer = shard.execute_request(ShardRequest::Query { position: LAYOUT.locate_key(KEY), query });
    assert_eq!(answer, Ok(Reply::Locations(vec![build_location(1)])));
    put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), []);
}

#[test]
fn hold_no_garbage_of_another_bucket() {
    let mut shard = build_held_shard();
    let scope = HoldScope { ids: vec![BucketId(6)], min_id: Some(BucketId(8)) };
    set_holds(&mut shard, 2, &[ShardHold { scope, ..build_hold(1) }]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1, 2]);
}

#[test]
fn confirm_a_policy_only_once_it_is_applied() {
    let mut shard = Shard::new();
    for _ in 0..2 {
        shard.submit_request(build_request(
            &shard,
            RetentionPolicy { version: 5, ..RetentionPolicy::default() },
        ));
    }
    assert_eq!(take_reported_versions(&mut shard), []);
    shard.run_until_idle();
    assert_eq!(take_reported_versions(&mut shard), [Some(5); 2]);
}

#[test]
fn continue_a_lost_hold_in_the_hold_of_a_recovered_controller() {
    let mut shard = build_held_shard();
    set_holds(&mut shard, 9, &[ShardHold { is_recovery: true, ..build_hold(8) }]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1]);
}

#[test]
fn use_the_periods_of_the_cluster_under_a_leader_with_shorter_ones() {
    let mut shard = Shard::new();
    let policy = RetentionPolicy { version: 1, periods: RetentionPeriods::DEFAULT, holds: Vec::new() };
    shard.execute_request(build_request(&shard, policy)).unwrap();
    let (uuid, version) = put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    shard.run_ticks(200);
    (shard.settings.garbage_grace_period, shard.settings.outcome_retention) = Default::default();
    shard.change_leader();
    shard.run_ticks(5);
    assert_eq!(list_volume_ids(&mut shard, None), []);
    let lookup = ShardRequest::GetOutcome { position: LAYOUT.locate_key(KEY), uuid };
    assert_eq!(get_version(shard.execute_request(lookup)), version);
}

#[test]
fn hold_all_garbage_of_a_recovered_shard_that_has_lost_the_start() {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1]);
    put_volumes(&mut shard, &[2]);
    let delayed_request = build_request(&shard, RetentionPolicy::default());
    shard.descriptor.generation += 1 << ERA_SHIFT;
    shard.change_leader();
    let reconciliation = Reconciliation { shard_era: 1, ..Reconciliation::default() };
    shard.execute_request(ShardRequest::Reconcile(Box::new(reconciliation))).unwrap();
    shard.run_ticks(2);
    assert_eq!(take_reported_versions(&mut shard), [None; 2]);
    shard.execute_request(delayed_request).unwrap();
    let scan = build_scan(ScanKind::Garbage { min_age_ms: Some(0) });
    assert_eq!(shard.execute_request(scan), Err(Rejection::RECONCILING));
    set_holds(&mut shard, 1, &[build_hold(1)]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), []);
    set_holds(&mut shard, 2, &[]);
    assert_eq!(list_volume_ids(&mut shard, Some(0)), [1]);
}

#[test]
fn list_no_location_that_an_unapplied_restore_references_when_its_hold_ends() {
    let mut shard = Shard::new();
    put_volumes(&mut shard, &[1]);
    set_holds(&mut shard, 1, &[ShardHold { is_backup: true, ..build_hold(1) }]);
    put_volumes(&mut shard, &[]);
    shard.advance_time(1);
    let build_restore = |shard: &mut Shard| {
        let content =
            Box::new(ObjectContent { locations: vec![build_location(1)], ..ObjectContent::default() });
        build_write(KEY, shard.generate_uuid(), Condition::None, Mutation::Restore { hold_id: 1, content })
    };
    let (restore, late_restore) = (build_restore(&mut shard), build_restore(&mut shard));
    let restore_id = shard.submit_request(restore);
    shard.finish_reads();
    shard.submit_request(build_request(&shard, RetentionPolicy { version: 2, ..RetentionPolicy::default() }));
    let scan_id = shard.submit_request(build_scan(ScanKind::Garbage { min_age_ms: Some(0) }));
    shard.finish_reads();
    assert!(matches!(shard.take_answer(scan_id), Ok(Reply::Scan(page)) if page.entries.is_empty()));
    shard.run_until_idle();
    assert!(get_version(shard.take_answer(restore_id)) > 0);
    assert_eq!(
        shard.execute_request(late_restore),
        build_answer(WriteOutcome::Failed(WriteFailure::HoldEnded))
    );
}

#[test]
fn withhold_the_garbage_of_an_earlier_bucket_while_a_restore_can_put_it() {
    let mut shard = Shard::new();
    let ShardRequest::Get { position } = build_get(KEY) else { panic!("expected a get") };
    let bucket_id = position.split().unwrap().1;
    let query = KeyQuery::FilterGarbage { locations: vec![build_location(1)], min_age_ms: Some(0) };
    let filter = ShardRequest::Query { position, query };
    let listed = Ok(Reply::Locations(vec![build_location(1)]));
    let build_backup = |hold_id, last_id| ShardHold {
        is_backup: true,
        last_bucket_id: Some(BucketId(last_id)),
        ..build_hold(hold_id)
    };
    set_holds(&mut shard, 1, &[build_backup(1, bucket_id.0 - 1)]);
    shard.change_leader();
    assert_eq!(shard.execute_request(filter.clone()), Ok(Reply::Done));
    // A backup that starts after the bucket's creation has no earlier bucket of its name.
    set_holds(&mut shard, 2, &[build_backup(2, bucket_id.0)]);
    assert_eq!(shard.execute_request(filter), listed);
}
