//! Garbage holds and the retention periods.

use std::time::Duration;

use zonemeta_protocol::*;

use crate::harness::*;

const NODE_COUNT: u16 = 3;
const DURATION_S: u64 = 100;

impl Controller {
    fn call_holds(&mut self, request: HoldRequest) -> HoldResponse {
        match self.execute_request(ControlRequest::Hold(Box::new(request))) {
            Ok(ControlResponse::Hold(response)) => response,
            result => panic!("result is {result:?}; expected a HoldResponse"),
        }
    }

    fn request_hold(&mut self, buckets: &[&str]) -> GarbageHold {
        let buckets = buckets.iter().map(|&name| name.to_owned()).collect();
        let request = CreateGarbageHold {
            name: "backup".into(),
            duration_s: DURATION_S,
            buckets,
            ..Default::default()
        };
        match self.call_holds(HoldRequest::Create(request)) {
            HoldResponse::Hold(hold) => hold,
            response => panic!("response is {response:?}; expected a hold"),
        }
    }

    fn start_hold(&mut self, buckets: &[&str]) -> u64 {
        self.request_hold(buckets);
        self.confirm_policy();
        let hold = self.request_hold(buckets);
        assert_eq!(hold.state, HoldState::Active);
        hold.hold_id
    }

    fn try_renewal(&mut self, hold_id: u64) -> bool {
        matches!(self.call_holds(HoldRequest::Renew { hold_id, is_final: false }), HoldResponse::Hold(_))
    }

    fn list_hold_states(&mut self) -> Vec<HoldState> {
        let HoldResponse::Holds(listing) = self.call_holds(HoldRequest::List) else {
            panic!("expected Holds")
        };
        listing.holds.iter().map(|hold| hold.state).collect()
    }

    fn report_policy(&mut self, descriptor: &ShardDescriptor, version: Option<u64>) {
        let descriptor = Box::new(descriptor.clone());
        self.execute_request(ControlRequest::ReportRetention { descriptor, version }).unwrap();
    }

    /// Returns the requests of the next tick.
    fn take_policies(&mut self) -> Vec<SetRetention> {
        self.effects.operations.clear();
        let mut operations = self.run_ticks(1);
        while self.commit_proposal() {}
        operations.append(&mut self.effects.operations);
        let requests = operations.into_iter().filter_map(|operation| {
            let Operation::CallShard { request, .. } = operation else { return None };
            let ShardRequest::SetRetention(request) = *request else { return None };
            Some(*request)
        });
        requests.collect()
    }

    fn confirm_policy(&mut self) -> RetentionPolicy {
        let policy = self.take_policies().pop().expect("a shard lacks the policy").policy;
        build_map(NODE_COUNT).shards.iter().for_each(|shard| self.report_policy(shard, Some(policy.version)));
        policy
    }

    fn advance_clocks(&mut self, monotonic_s: u64, wall_s: u64) {
        self.now.monotonic = self.now.monotonic + Duration::from_secs(monotonic_s);
        self.now.wall_ms += wall_s * 1000;
    }

    /// Reports one grace period for each node. Returns the cluster's.
    fn report_grace_periods(&mut self, periods_s: &[u64]) -> Option<u64> {
        for (id, &period_s) in (1..).zip(periods_s) {
            let retention_periods =
                RetentionPeriods { garbage_grace_period_s: Some(period_s), ..RetentionPeriods::DEFAULT };
            let node = Some(NodeReport { retention_periods, ..NodeReport::default() });
            let report = LoadReport { node_id: NodeId(id), node, ..LoadReport::default() };
            self.execute_request(PlacementRequest::Report(report).into()).unwrap();
        }
        self.take_policies().pop()?.policy.periods.garbage_grace_period_s
    }
}

#[test]
fn start_a_hold_only_once_the_child_of_an_unreported_split_has_it() {
    let mut controller = Controller::new(NODE_COUNT);
    let version = Some(controller.request_hold(&[]).hold_id);
    let mut shards = build_map(NODE_COUNT).shards.clone();
    let mut child = ShardDescriptor { id: ShardId(1000), ..shards[0].clone() };
    child.range.start = Position::from_slot(1);
    (shards[0].range.end, shards[0].next_id) = (child.range.start.clone(), Some(child.id));
    shards[0].generation += 1;
    shards.iter().for_each(|shard| controller.report_policy(shard, version));
    assert_eq!(controller.list_hold_states(), [HoldState::Pending]);
    let positions = Vec::from_iter(controller.take_policies().into_iter().map(|request| request.position));
    assert_eq!(positions, [child.range.start.clone()]);
    controller.report_policy(&child, version);
    assert_eq!(controller.list_hold_states(), [HoldState::Active]);
    controller.change_leader(NODE_COUNT);
    assert_eq!(controller.list_hold_states(), [HoldState::Active]);
    assert_eq!(controller.take_policies(), []);
}

#[test]
fn expire_a_hold_only_when_both_clocks_agree_and_never_renew_it_then() {
    for (monotonic_s, wall_s, expected) in [(1000, 0, HoldState::Stalled), (0, 1000, HoldState::Active)] {
        let mut controller = Controller::new(NODE_COUNT);
        let hold_id = controller.start_hold(&[]);
        for _ in 0..3 {
            controller.advance_clocks(DURATION_S - 5, DURATION_S - 5);
            assert!(controller.try_renewal(hold_id));
        }
        controller.advance_clocks(monotonic_s, wall_s);
        assert_eq!(controller.list_hold_states(), [expected]);
        controller.advance_clocks(wall_s, monotonic_s);
        assert!(!controller.try_renewal(hold_id));
        assert_eq!(controller.confirm_policy().holds, []);
        assert!(controller.start_hold(&[]) > hold_id && !controller.try_renewal(hold_id));
    }
}

#[test]
fn cover_the_holds_and_renewals_that_a_recovery_may_have_lost() {
    let mut controller = Controller::new(NODE_COUNT);
    let hold_id = controller.start_hold(&[]);
    controller.advance_clocks(DURATION_S - 5, DURATION_S - 5);
    controller.take_policies();
    controller.change_leader(NODE_COUNT);
    controller.machine.set_descriptor_era(1);
    assert!(!controller.try_renewal(hold_id));
    controller.advance_clocks(DURATION_S - 5, DURATION_S - 5);
    assert_eq!(controller.list_hold_states(), [HoldState::Stalled, HoldState::Recovery]);
    controller.advance_clocks(MAX_HOLD_DURATION_S, MAX_HOLD_DURATION_S);
    assert_eq!(controller.list_hold_states(), []);
}

#[test]
fn recreate_a_held_name_only_once_every_shard_holds_the_new_bucket() {
    let mut controller = Controller::new(NODE_COUNT);
    let first_id = controller.create_bucket("photos", 1);
    controller.start_hold(&["photos"]);
    controller.run_deletion("photos", first_id, true);
    assert_eq!(controller.execute_request(build_create("photos", 2)), Err(Rejection::RECONCILING));
    controller.create_bucket("other", 3);
    let widened_scope = controller.confirm_policy().holds.remove(0).scope;
    let second_id = controller.create_bucket("photos", 2);
    assert!(widened_scope.contains_id(second_id));
    assert_eq!(
        controller.confirm_policy().holds[0].scope,
        HoldScope { ids: vec![first_id, second_id], min_id: None }
    );
}

#[test]
fn shorten_the_grace_period_only_for_the_operator_or_all_nodes() {
    let mut controller = Controller::new(NODE_COUNT);
    assert_eq!(controller.report_grace_periods(&[5, 5]), None);
    assert_eq!(controller.report_grace_periods(&[5, 5, 9000]), Some(9000));
    assert_eq!(controller.report_grace_periods(&[5, 5, RetentionPeriods::DEFAULT_S]), Some(9000));
    controller.change_leader(NODE_COUNT);
    assert_eq!(controller.report_grace_periods(&[5, 5]), Some(9000));
    assert_eq!(controller.report_grace_periods(&[5, 5, 7]), Some(7));
    let settings = ClusterSettings { garbage_grace_period_s: Some(60), ..ClusterSettings::default() };
    let change = ClusterChange::Configure(settings);
    controller
        .execute_request(PlacementRequest::ChangeClusterOnce { change_count: 0, token: 1, change }.into())
        .unwrap();
    assert_eq!(controller.report_grace_periods(&[5, 5, 5]), Some(60));
}

#[test]
fn report_the_default_periods_before_every_node_has_reported_to_a_new_leader() {
    let mut controller = Controller::new(NODE_COUNT);
    controller.report_grace_periods(&[RetentionPeriods::DEFAULT_S; NODE_COUNT as usize]);
    controller.change_leader(NODE_COUNT);
    let status = controller.change_cluster(ClusterChange::Configure(ClusterSettings::default())).unwrap();
    assert_eq!(status.settings.get_periods(), RetentionPeriods::DEFAULT);
}

#[test]
fn keep_a_bucket_that_is_deleted_during_a_backup_and_never_expire_the_hold_of_a_restore() {
    let mut controller = Controller::new(NODE_COUNT);
    controller.now.wall_ms = 1000;
    let buckets = ["earlier", "later"].map(|name| (name, controller.create_bucket(name, 1)));
    controller.run_deletion("earlier", buckets[0].1, true);
    for (name, kind) in [("backup", HoldKind::Backup), ("restore", HoldKind::Restore)] {
        let request =
            CreateGarbageHold { name: name.into(), duration_s: DURATION_S, kind, ..Default::default() };
        controller.call_holds(HoldRequest::Create(request));
    }
    controller.run_deletion("later", buckets[1].1, true);
    controller.change_leader(NODE_COUNT);
    let purge_buckets = |controller: &mut Controller| {
        controller.now.wall_ms += 5000;
        buckets.map(|(name, bucket_id)| {
            let (name, used_times) = (name.to_owned(), UsedTimes::UNKNOWN.into());
            let request =
                ControlRequest::PurgeBucket { name, bucket_id, horizon_ms: 5000, used_end_ms: 0, used_times };
            controller.fetch_entry(request).deleted.is_empty()
        })
    };
    assert_eq!(purge_buckets(&mut controller), [true, false]);
    controller.call_holds(HoldRequest::List);
    controller.now.wall_ms += 2 * DURATION_S * 1000;
    controller.now.monotonic = controller.now.monotonic + Duration::from_secs(2 * DURATION_S);
    let HoldResponse::Holds(listing) = controller.call_holds(HoldRequest::List) else {
        panic!("expected Holds")
    };
    assert_eq!(Vec::from_iter(listing.holds.iter().map(|hold| &hold.name)), ["restore"]);
    assert_eq!(purge_buckets(&mut controller), [true, true]);
}

#[test]
fn create_no_hold_again_for_a_copy_that_arrives_after_its_end() {
    let mut controller = Controller::new(NODE_COUNT);
    let create_hold = |controller: &mut Controller, min_hold_id| {
        let (name, min_hold_id) = ("nightly".into(), Some(min_hold_id));
        let request = CreateGarbageHold { name, duration_s: DURATION_S, min_hold_id, ..Default::default() };
        controller.call_holds(HoldRequest::Create(request))
    };
    let HoldResponse::NextHoldId(min_hold_id) = create_hold(&mut controller, 0) else {
        panic!("expected an ID")
    };
    let HoldResponse::Hold(hold) = create_hold(&mut controller, min_hold_id) else {
        panic!("expected a hold")
    };
    assert_eq!(create_hold(&mut controller, min_hold_id), HoldResponse::Hold(hold.clone()));
    controller.call_holds(HoldRequest::Release { hold_id: hold.hold_id, is_recorded: false });
    assert!(matches!(create_hold(&mut controller, min_hold_id), HoldResponse::NextHoldId(_)));

    controller.now.wall_ms += 2000 * DURATION_S;
    controller.run_ticks(2 * DURATION_S as usize);
    assert_eq!(controller.list_hold_states(), []);
    assert!(matches!(create_hold(&mut controller, min_hold_id), HoldResponse::NextHoldId(_)));
    controller.change_leader(NODE_COUNT);
    let HoldResponse::NextHoldId(next_id) = create_hold(&mut controller, min_hold_id) else {
        panic!("expected an ID")
    };
    assert!(matches!(create_hold(&mut controller, next_id), HoldResponse::Hold(_)));
}

#[test]
fn cover_a_recreated_bucket_that_a_recovery_takes_from_a_copy_of_the_catalog() {
    let [mut lost, mut survivor] = [(); 2].map(|()| Controller::new(NODE_COUNT));
    let [first_id, _] = [&mut lost, &mut survivor].map(|controller| {
        let bucket_id = controller.create_bucket("photos", 1);
        controller.start_hold(&["photos"]);
        bucket_id
    });
    lost.run_deletion("photos", first_id, true);
    assert_eq!(lost.execute_request(build_create("photos", 2)), Err(Rejection::RECONCILING));
    lost.confirm_policy();
    let entry = lost.fetch_entry(build_create("photos", 2));

    let mut builder = zonemeta_storage::WriteBatchBuilder::default();
    zonemeta_controller::write_later_entries(&survivor.machine_state, [&entry].into_iter(), &mut builder);
    survivor.engine.write(&[builder.take_batch()]).unwrap();
    crate::reconciliation::recover_controller(&mut survivor, RecoveryEpoch(3));
    survivor.machine.set_descriptor_era(RecoveryEpoch(3).get_era());
    survivor.list_hold_states();
    let expected = HoldScope { ids: entry.iter_bucket_ids().collect(), min_id: None };
    assert_eq!(survivor.take_policies().pop().unwrap().policy.holds[0].scope, expected);
}
