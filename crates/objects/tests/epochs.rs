//! A shard's versions across recoveries, and across the upgrade from cluster version 6.

mod common;

use common::*;
use zonemeta_protocol::limits::MAX_IMPORTED_COUNTER;
use zonemeta_protocol::*;

fn write_key(shard: &mut Shard, version_base: u64, mutation: Mutation) -> Answer {
    let request = build_write("key", shard.generate_uuid(), Condition::None, mutation);
    shard.execute_request(set_bucket_properties(request, version_base, false))
}

fn put_key(shard: &mut Shard, version_base: u64) -> u64 {
    get_version(write_key(shard, version_base, build_mutation(&[])))
}

fn import_key(shard: &mut Shard, version_base: u64, version: u64) -> Answer {
    let content = ObjectContent { locations: vec![build_location(1)], ..Default::default() };
    let record = Record { version, revision: version, modified_at: Timestamp(2 * START_MS), content };
    let import = ImportedVersion { record, restore_deleted: true, ..Default::default() };
    write_key(shard, version_base, Mutation::Import(import.into()))
}

fn fetch_reported_counter(shard: &mut Shard) -> u64 {
    let report = shard.execute_request(build_state_change(1, BucketState::Open));
    let Ok(Reply::BucketState { version_counter, .. }) = report else { panic!("report is {report:?}") };
    version_counter
}

fn build_entry_request(epoch: RecoveryEpoch) -> ShardRequest {
    ShardRequest::EnterEpoch { position: Position::from_slot(0), epoch }
}

/// Recovers the shard and the controller into these eras, and reconciles them.
fn recover_groups(shard: &mut Shard, [shard_era, era]: [u64; 2], epoch: Option<RecoveryEpoch>) {
    shard.descriptor.generation = shard_era << ERA_SHIFT;
    shard.change_leader();
    let current_ids = BucketIdSet::from_iter([LAYOUT.bucket_id]);
    let catalog = CatalogSummary { era, last_bucket_id: BucketId(100), current_ids, ..Default::default() };
    let request =
        Reconciliation { position: Position::from_slot(0), shard_era, catalog, epoch, ..Default::default() };
    assert_eq!(shard.execute_request(ShardRequest::Reconcile(Box::new(request))), Ok(Reply::Done));
    shard.change_leader();
}

fn start_shard_at_version_6() -> Shard {
    let mut shard = Shard::new();
    shard.cluster_version = 6;
    assert_eq!(put_key(&mut shard, 0), 1);
    shard
}

/// As an import under 0.2.0 or a recovery by 0.3.0 does.
fn add_to_stored_counter(shard: &mut Shard, increment: u64) {
    let (counter, other_fields) = codec::decode_prefix::<u64>(&shard.machine_state).unwrap();
    shard.machine_state = [&codec::encode(&(counter + increment)), other_fields].concat().into();
    shard.change_leader();
}

#[test]
fn use_no_versions_for_recreations() {
    let (mut shard, mut version_base) = (Shard::new(), 1000);
    for expected_version in 1001..1100 {
        assert_eq!(put_key(&mut shard, version_base), expected_version);
        version_base = fetch_reported_counter(&mut shard);
    }
}

#[test]
fn exceed_versions_of_lost_recreation_that_imported() {
    let mut lost_shard = Shard::new();
    get_version(import_key(&mut lost_shard, 0, MAX_IMPORTED_COUNTER));
    let lost_base = fetch_reported_counter(&mut lost_shard);
    let answer = import_key(&mut lost_shard, lost_base, lost_base + MAX_IMPORTED_COUNTER);
    assert_invalid(answer, "admin advance-epoch");
    lost_shard.execute_request(build_entry_request(RecoveryEpoch(1))).unwrap();
    get_version(import_key(&mut lost_shard, lost_base, lost_base + MAX_IMPORTED_COUNTER));
    let lost_version = put_key(&mut lost_shard, lost_base);
    assert_eq!(lost_version, lost_base + MAX_IMPORTED_COUNTER + 1);

    let era = RecoveryEpoch(2).get_era();
    for eras in [[era, 0], [0, era]] {
        let mut shard = Shard::new();
        recover_groups(&mut shard, eras, None);
        let version = put_key(&mut shard, 0);
        assert!(version > lost_version, "version is {version} and lost_version is {lost_version}");
        assert_eq!(version, RecoveryEpoch(2).get_versions().start() + 1);
    }
}

#[test]
fn refuse_writes_at_the_end_of_an_epoch_until_the_next_is_committed() {
    let (mut shard, last_version) = (Shard::new(), *RecoveryEpoch(0).get_versions().end());
    assert_eq!(put_key(&mut shard, last_version - 1), last_version);
    assert_invalid(write_key(&mut shard, 0, Mutation::Delete), "admin advance-epoch");

    let (descriptor, epoch) = (Box::new(shard.descriptor.clone()), RecoveryEpoch(1));
    let report = ControlRequest::Epoch(EpochRequest::Report { descriptor, epoch }).into();
    shard.submit_request(build_entry_request(epoch));
    assert!(!shard.operations.contains(&report));
    shard.run_until_idle();
    assert!(shard.operations.contains(&report));
    shard.change_leader();
    shard.execute_request(build_entry_request(RecoveryEpoch(0))).unwrap();
    assert_eq!(put_key(&mut shard, 0), last_version + 2);
}

/// Each step adds the most that it can. An export's floor is beyond the first epoch.
#[test]
fn keep_every_version_of_cluster_version_6_below_the_first_epoch() {
    for (version_base, last_era) in [(0, 0), (1000, 1), ((1 << 50) - 1, 2), (1 << 52, 40)] {
        let mut shard = start_shard_at_version_6();
        add_to_stored_counter(&mut shard, MAX_IMPORTED_COUNTER + (1 << 42));
        let mut last_version = put_key(&mut shard, version_base);
        for era in 1..=last_era {
            add_to_stored_counter(&mut shard, 1 << 36);
            recover_groups(&mut shard, [era, era], None);
            let previous_version = std::mem::replace(&mut last_version, put_key(&mut shard, version_base));
            assert!(last_version > previous_version + (1 << 41), "version is {last_version} in era {era}");
        }
        shard.cluster_version = WIRE_VERSION;
        assert_eq!(put_key(&mut shard, version_base), last_version + 1);

        let current = Some(BucketInfo { version_base, ..BucketInfo::new(LAYOUT, Timestamp(0), 1) });
        let map = ClusterMap { shards: vec![shard.descriptor.clone()], ..Default::default() };
        let epoch =
            RecoveryEpoch::find_first(&map, [&CatalogEntry { current, ..Default::default() }]).unwrap();
        shard.execute_request(build_entry_request(epoch)).unwrap();
        // This leader's node has missed the upgrade.
        shard.cluster_version = 6;
        shard.change_leader();
        let version = put_key(&mut shard, version_base);
        assert!(version > last_version + 1, "version is {version} and last_version is {last_version}");
        assert_eq!(version, epoch.get_versions().start() + 1);
    }
}

#[test]
fn stay_above_imports_of_cluster_version_6_before_the_first_epoch() {
    let mut shard = Shard::new();
    shard.cluster_version = 6;
    get_version(import_key(&mut shard, 0, 5000));
    shard.cluster_version = WIRE_VERSION;
    shard.change_leader();
    assert_eq!(put_key(&mut shard, 0), 5001);
}

#[test]
fn enter_the_epoch_of_the_controller_if_the_recovery_took_an_earlier_one() {
    let mut shard = start_shard_at_version_6();
    put_key(&mut shard, 1 << 50);
    recover_groups(&mut shard, [RecoveryEpoch(3).get_era(); 2], Some(RecoveryEpoch(35)));
    // Version 6 cannot store the epoch, so the shard waits for the controller's repetition.
    assert!(write_key(&mut shard, 1 << 50, Mutation::Delete).is_err());
    shard.cluster_version = WIRE_VERSION;
    recover_groups(&mut shard, [RecoveryEpoch(3).get_era(); 2], Some(RecoveryEpoch(35)));
    assert_eq!(put_key(&mut shard, 1 << 50), RecoveryEpoch(35).get_versions().start() + 1);
}

/// The second survivor lacks writes that the first had, and no node tells it of the first recovery.
#[test]
fn order_two_recoveries_by_the_previous_release_as_it_does() {
    let [lost_version, version] = [(1000, 60_000), (0, 65_000)].map(|(write_count, age_ms)| {
        let mut shard = start_shard_at_version_6();
        (0..write_count).for_each(|_| _ = put_key(&mut shard, 0));
        shard.advance_time(age_ms);
        add_to_stored_counter(&mut shard, 1 << 36);
        recover_groups(&mut shard, [1, 0], None);
        put_key(&mut shard, 0)
    });
    assert_eq!(version, lost_version + 5 * 10_000);
}
