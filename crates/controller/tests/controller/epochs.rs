//! The bases of versions and the IDs of buckets across recoveries, and across the upgrade from cluster version 6.

use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::*;

use crate::harness::*;
use crate::reconciliation::{build_report, recover_controller, take_reconciliations};

const HIGH_FLOOR: u64 = 1 << 50;

fn call_epochs(controller: &mut Controller, request: EpochRequest) -> EpochStatus {
    let response = controller.execute_request(Epoch(request));
    let Ok(ControlResponse::Epoch(Some(status))) = response else { panic!("response is {response:?}") };
    status
}

fn report_epoch(controller: &mut Controller, shards: &[ShardDescriptor], epoch: RecoveryEpoch) {
    for shard in shards {
        call_epochs(controller, EpochRequest::Report { descriptor: Box::new(shard.clone()), epoch });
    }
}

fn create_bucket(
    controller: &mut Controller,
    name: &str,
    version_floor: u64,
) -> Result<BucketInfo, Rejection> {
    let creation_token = controller.fetch_entry(GetBucket { name: name.into() }).version;
    let options = BucketOptions { version_floor, ..Default::default() };
    let request = CreateBucket { name: name.into(), stripe_count: 1, creation_token, options };
    let ControlResponse::Entry(entry) = controller.execute_request(request)? else { unreachable!() };
    Ok(entry.current.unwrap())
}

/// Returns a controller that has deleted the bucket "deleted".
fn start_controller(cluster_version: u32, version_floor: u64) -> Controller {
    let mut controller = Controller::new(3);
    controller.node_version = cluster_version;
    let bucket_id = create_bucket(&mut controller, "deleted", version_floor).unwrap().layout.bucket_id;
    controller.run_deletion("deleted", bucket_id, true);
    controller
}

fn finish_reconciliation(controller: &mut Controller, era: u64) {
    for shard in &build_map(3).shards {
        controller.execute_request(build_report(shard, Some(era))).unwrap();
    }
}

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(result: Result<T, Rejection>, expected: &str) {
    let is_expected =
        matches!(&result, Err(Rejection::InvalidArgument(message)) if message.contains(expected));
    assert!(is_expected, "result is {result:?}");
}

/// Both survivors have the same state and the same clock reading.
#[test]
fn repeat_no_id_or_version_of_recovery_that_no_running_node_knows() {
    let [lost_values, values] = [1, 2].map(RecoveryEpoch).map(|epoch| {
        let mut controller = start_controller(WIRE_VERSION, 0);
        recover_controller(&mut controller, epoch);
        finish_reconciliation(&mut controller, epoch.get_era());
        let bucket = create_bucket(&mut controller, "deleted", 0).unwrap();
        assert!(epoch.get_versions().contains(&bucket.version_base), "{bucket:?}");
        let ((catalog_version, _, map_version, last_shard_id), _) =
            codec::decode_prefix::<(u64, u32, u64, u64)>(&controller.machine_state).unwrap();
        [bucket.layout.bucket_id.0.into(), bucket.version_base, catalog_version, map_version, last_shard_id]
    });
    assert!(
        (0..5).all(|index| values[index] >= lost_values[index] + (1 << 24)),
        "{values:?} {lost_values:?}"
    );
}

#[test]
fn accept_a_higher_floor_only_in_an_epoch_that_the_next_recovery_exceeds() {
    let mut controller = start_controller(WIRE_VERSION, 0);
    assert_refusal(create_bucket(&mut controller, "deleted", HIGH_FLOOR), "admin advance-epoch");
    let epoch = RecoveryEpoch::from_floor("floor", HIGH_FLOOR).unwrap();
    for requested in [epoch, RecoveryEpoch(1)] {
        assert_eq!(call_epochs(&mut controller, EpochRequest::Advance(requested)).epoch, epoch);
    }
    controller.change_leader(3);
    assert_refusal(
        create_bucket(&mut controller, "deleted", epoch.get_max_floor() + 1),
        "admin advance-epoch",
    );
    let bucket = create_bucket(&mut controller, "deleted", epoch.get_max_floor()).unwrap();
    assert_eq!(bucket.version_base, epoch.get_max_floor());
    assert_refusal(controller.execute_request(Epoch(EpochRequest::Advance(RecoveryEpoch(240)))), "0 to 239");
}

#[test]
fn refuse_buckets_beyond_the_ids_of_the_epoch() {
    let mut controller = start_controller(WIRE_VERSION, 0);
    let last_id = *RecoveryEpoch(0).get_bucket_ids().end();
    let ((version, _), other_fields) = codec::decode_prefix::<(u64, u32)>(&controller.machine_state).unwrap();
    controller.machine_state = [&codec::encode(&(version, last_id - 1)), other_fields].concat().into();
    controller.change_leader(3);
    assert_eq!(controller.create_bucket("last", 1), BucketId(last_id));
    assert_refusal(create_bucket(&mut controller, "next", 0), "admin advance-epoch");
    call_epochs(&mut controller, EpochRequest::Advance(RecoveryEpoch(1)));
    assert!(controller.create_bucket("next", 1) > BucketId(last_id));
}

#[test]
fn recreate_no_bucket_after_the_upgrade_until_every_shard_has_entered_the_first_epoch() {
    let mut controller = start_controller(6, 0);
    let bucket_id = create_bucket(&mut controller, "photos", HIGH_FLOOR).unwrap().layout.bucket_id;
    assert_eq!(controller.execute_request(Epoch(EpochRequest::Get)), Ok(ControlResponse::Epoch(None)));
    controller.node_version = WIRE_VERSION;
    let epoch = call_epochs(&mut controller, EpochRequest::Get).epoch;
    // The shards report what they have added to the base.
    let max_version = controller.run_deletion("photos", bucket_id, true).get_max_deleted_version();
    assert!(max_version > HIGH_FLOOR + VERSION_COUNTER && epoch.get_versions().contains(&max_version));
    controller.create_bucket("new", 1);

    // The map lacks a split of the first shard.
    let mut shards = build_map(3).shards.clone();
    let mut child = ShardDescriptor { id: ShardId(900), ..shards[0].clone() };
    (shards[0].generation, shards[0].next_id) = (2, Some(child.id));
    (shards[0].range.end, child.range.start) = (Position::from_slot(1), Position::from_slot(1));
    report_epoch(&mut controller, &shards, epoch);
    report_epoch(&mut controller, &[child.clone()], RecoveryEpoch(0));
    assert_eq!(create_bucket(&mut controller, "photos", 0), Err(Rejection::RECONCILING));
    let request = Box::new(ShardRequest::EnterEpoch { position: child.range.start.clone(), epoch });
    assert!(controller.run_ticks(1).contains(&Operation::CallShard { shard_id: child.id, request }));
    report_epoch(&mut controller, &[child], epoch);
    controller.change_leader(3);
    assert_eq!(create_bucket(&mut controller, "photos", 0).unwrap().version_base, max_version);
}

/// No node's copy of the catalog had the bucket, so the recovery has taken too early an epoch.
#[test]
fn exceed_the_versions_of_the_catalog_after_a_recovery_from_cluster_version_6() {
    let mut controller = start_controller(6, HIGH_FLOOR);
    recover_controller(&mut controller, RecoveryEpoch(3));
    controller.execute_request(build_report(&build_map(3).shards[0], None)).unwrap();
    let epoch = take_reconciliations(&mut controller)[0].epoch.unwrap();
    assert!(*epoch.get_versions().start() > HIGH_FLOOR + (1 << 46), "epoch is {epoch}");
}

#[test]
fn enter_the_epoch_of_a_recovered_shard() {
    let (mut controller, epoch) = (start_controller(WIRE_VERSION, 0), RecoveryEpoch(5));
    let recovered =
        ShardDescriptor { generation: epoch.get_era() << ERA_SHIFT, ..build_map(3).shards[0].clone() };
    controller.execute_request(build_report(&recovered, None)).unwrap();
    create_bucket(&mut controller, "photos", epoch.get_max_floor()).unwrap();
}

#[test]
fn raise_the_cluster_version_after_the_recovery_of_a_shard() {
    let mut controller = start_controller(6, 0);
    controller.node_version = 7;
    let recovered = ShardDescriptor {
        generation: RecoveryEpoch(5).get_era() << ERA_SHIFT,
        ..build_map(3).shards[0].clone()
    };
    controller.execute_request(build_report(&recovered, None)).unwrap();
    controller.call_machine(zonemeta_replication::StateMachine::handle_tick).unwrap();
    let status = controller.change_cluster(zonemeta_protocol::ClusterChange::Configure(Default::default()));
    assert_eq!(status.unwrap().cluster_version, 7);
}

#[test]
fn skip_versions_after_a_recovery_by_the_previous_release_as_it_does() {
    let mut controller = start_controller(6, HIGH_FLOOR);
    let counter = CONTROLLER_COUNTS_PER_ERA + 100;
    controller.machine_state = codec::encode(&(counter, 1_u32 << 25, counter, counter)).into();
    controller.change_leader(3);
    finish_reconciliation(&mut controller, 1);
    for (name, version_floor, lost_base) in [
        ("unknown", 0, 0),
        ("repeated", HIGH_FLOOR, HIGH_FLOOR),
        ("deleted", 0, HIGH_FLOOR + VERSION_COUNTER),
    ] {
        let version_base = create_bucket(&mut controller, name, version_floor).unwrap().version_base;
        assert!(version_base >= lost_base + (3 << 43) + (1 << 38), "{name} has the base {version_base}");
    }
}
