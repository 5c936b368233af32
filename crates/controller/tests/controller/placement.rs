//! The registry, the map and its deltas, and directives.

use zonemeta_protocol::*;
use zonemeta_replication::StateMachine;

use crate::harness::*;

impl Controller {
    fn execute_placement(&mut self, request: PlacementRequest) -> Result<PlacementResponse, Rejection> {
        self.execute_request(request.into()).map(|response| match response {
            ControlResponse::Placement(response) => response,
            response => panic!("response is {response:?}; expected a placement response"),
        })
    }

    fn fetch_status(&mut self, request: PlacementRequest) -> PlacementStatus {
        match self.execute_placement(request) {
            Ok(PlacementResponse::Status(status)) => status,
            result => panic!("result is {result:?}; expected a status"),
        }
    }

    fn list_nodes(&mut self) -> Vec<NodeInfo> {
        let status = self.fetch_status(PlacementRequest::GetStatus { change: None });
        status.nodes.iter().map(NodePlacement::to_info).collect()
    }

    fn send_report(&mut self, node_id: u16, map_version: u64, shards: &[ShardDescriptor]) -> Directives {
        let report = LoadReport {
            node_id: NodeId(node_id),
            node: Some(NodeReport { map_version, worker_count: 1, ..NodeReport::default() }),
            shards: shards.iter().map(|descriptor| (descriptor.clone(), None)).collect(),
            ..LoadReport::default()
        };
        match self.execute_placement(PlacementRequest::Report(report)) {
            Ok(PlacementResponse::Directives(directives)) => directives,
            result => panic!("result is {result:?}; expected directives"),
        }
    }

    /// Requests a split at `key`, and returns the change that the leader of its shard then receives.
    fn direct_split(&mut self, key: &str) -> Reconfiguration {
        let request = PlacementRequest::SplitShard { bucket: "photos".into(), key: key.into() };
        assert_eq!(self.execute_placement(request), Ok(PlacementResponse::Split(SplitProgress::Pending)));
        let shards = build_map(3).shards.clone();
        let [(_, reconfiguration)] = self.send_report(1, 1, &shards).reconfigurations.try_into().unwrap();
        reconfiguration
    }
}

fn build_node(id: u16, zone: &str, address: &str) -> NodeInfo {
    NodeInfo { id: NodeId(id), zone: zone.into(), address: address.into() }
}

fn build_addition(node: NodeInfo) -> ClusterChange {
    ClusterChange::AddNodes(vec![node])
}

#[test]
fn store_reported_failure_domains_and_send_their_changes() {
    let mut controller = Controller::new(3);
    let send_report = |controller: &mut Controller, node_id, name: Option<&str>, failure_domain_version| {
        let node = Some(NodeReport {
            map_version: 1,
            max_version: WIRE_VERSION,
            failure_domain_version,
            ..NodeReport::default()
        });
        let report = LoadReport {
            node_id: NodeId(node_id),
            node,
            failure_domain: name.map(str::to_owned),
            ..LoadReport::default()
        };
        match controller.execute_placement(PlacementRequest::Report(report)) {
            Ok(PlacementResponse::Directives(directives)) => directives.failure_domains,
            result => panic!("result is {result:?}; expected directives"),
        }
    };
    for node_id in 1..=3 {
        assert_eq!(send_report(&mut controller, node_id, Some("before-upgrade"), 0), None);
    }
    controller.change_cluster(ClusterChange::SetVersion(WIRE_VERSION)).unwrap();
    assert_eq!(send_report(&mut controller, 1, Some("rack 1"), 0), None);
    send_report(&mut controller, 1, Some("rack-1"), 0);
    controller.change_leader(3);
    let mut domains = send_report(&mut controller, 2, None, 0).unwrap();
    assert_eq!([1, 2].map(|id| domains.find_name(NodeId(id))), [Some("rack-1"), None]);
    assert_eq!(send_report(&mut controller, 1, Some("rack-1"), domains.version), None);
    domains.merge_changes(send_report(&mut controller, 1, None, domains.version).unwrap());
    assert_eq!(domains.find_name(NodeId(1)), None);
}

#[test]
fn register_more_than_1000_nodes_only_after_the_upgrade() {
    let mut controller = Controller::new(3);
    let build_addition = |ids: std::ops::RangeInclusive<u16>| {
        ClusterChange::AddNodes(ids.map(|id| build_node(id, "1", &format!("added-{id}:1"))).collect())
    };
    assert!(controller.change_cluster(build_addition(4..=1001)).is_err());
    for node_id in (1..=3).map(NodeId) {
        let node = Some(NodeReport { max_version: WIRE_VERSION, ..NodeReport::default() });
        controller
            .execute_placement(PlacementRequest::Report(LoadReport {
                node_id,
                node,
                ..LoadReport::default()
            }))
            .unwrap();
    }
    controller.change_cluster(ClusterChange::SetVersion(WIRE_VERSION)).unwrap();
    controller.change_cluster(build_addition(4..=2000)).unwrap();
    assert!(controller.change_cluster(build_addition(2001..=2001)).is_err());
}

/// Lowers the end of `parent` to `start`, and returns the child.
fn split_descriptor(parent: &mut ShardDescriptor, id: u64, start: Position) -> ShardDescriptor {
    parent.generation += 1;
    let mut child = ShardDescriptor { id: ShardId(id), ..parent.clone() };
    (child.range.start, parent.range.end, parent.next_id) = (start.clone(), start, Some(child.id));
    child
}

/// Returns the shards after `split_count` splits, and every descriptor that existed meanwhile.
fn build_split_history(split_count: u64) -> (Vec<ShardDescriptor>, Vec<ShardDescriptor>) {
    let (mut map, mut history) = (ClusterMap::clone(&build_map(3)), Vec::new());
    for number in 1..=split_count {
        let start = Position::new((number * 7919 % 3000) as u16, BucketId(number as u32), b"key");
        let index = map.find_shard_index(&start);
        let child = split_descriptor(&mut map.shards[index], 100 + number, start);
        history.extend([map.shards[index].clone(), child.clone()]);
        map.shards.insert(index + 1, child);
    }
    (map.shards, history)
}

#[test]
fn raise_cluster_version_for_good_once_every_node_supports_it() {
    let (mut controller, next_version) = (Controller::new(3), MIN_WIRE_VERSION + 1);
    for (node_id, max_version) in
        [(1, next_version), (2, next_version), (3, MIN_WIRE_VERSION), (3, next_version)]
    {
        assert!(
            controller.change_cluster(ClusterChange::SetVersion(next_version)).is_err(),
            "before node {node_id}"
        );
        let node = Some(NodeReport { max_version, ..NodeReport::default() });
        let report = LoadReport { node_id: NodeId(node_id), node, ..LoadReport::default() };
        controller.execute_placement(PlacementRequest::Report(report)).unwrap();
    }
    let dry_run = PlacementRequest::GetStatus { change: Some(ClusterChange::SetVersion(next_version)) };
    assert_eq!(controller.fetch_status(dry_run).cluster_version, MIN_WIRE_VERSION);
    assert_eq!(
        controller.change_cluster(ClusterChange::SetVersion(next_version)).unwrap().cluster_version,
        next_version
    );
    controller.change_leader(3);
    assert_eq!(controller.send_report(1, 1, &[]).cluster_version, next_version);
    assert!(controller.change_cluster(ClusterChange::SetVersion(MIN_WIRE_VERSION)).is_err());
}

#[test]
fn postpone_upgrade_until_each_node_has_reported_or_is_down() {
    let mut controller = Controller::new(3);
    let request = controller.build_change(ClusterChange::SetVersion(MIN_WIRE_VERSION + 1));
    controller.run_ticks(1);
    let result = controller.execute_placement(request.clone());
    assert!(matches!(result, Err(Rejection::Overloaded { .. })), "result is {result:?}");
    controller.run_ticks(5);
    let result = controller.execute_placement(request);
    let Err(Rejection::InvalidArgument(message)) = result else { panic!("result is {result:?}") };
    assert!(message.starts_with("node 1 is down"), "{message}");
}

#[test]
fn assume_that_a_bucket_from_before_the_upgrade_has_imported_locations() {
    let mut controller = Controller::new(3);
    let [deleted_id, purged_id, current_id] =
        ["deleted", "purged", "current"].map(|name| controller.create_bucket(name, 1));
    let purge_bucket = |controller: &mut Controller, name: &str, bucket_id| {
        controller.run_deletion(name, bucket_id, true);
        controller.now.wall_ms += 1;
        let (name, horizon_ms, used_times) = (name.to_owned(), controller.now.wall_ms, Box::default());
        let request = ControlRequest::PurgeBucket { name, bucket_id, horizon_ms, used_end_ms: 1, used_times };
        assert_eq!(controller.fetch_entry(request).deleted, []);
    };
    controller.run_deletion("deleted", deleted_id, true);
    purge_bucket(&mut controller, "purged", purged_id);
    // Only the first migrated leader stores the counters.
    controller.change_leader(3);
    controller.machine.mark_migrated();
    controller.list_nodes();
    controller.change_leader(3);
    purge_bucket(&mut controller, "current", current_id);
    let later_id = controller.create_bucket("later", 1);
    controller.change_leader(3);
    controller.machine.mark_migrated();
    purge_bucket(&mut controller, "later", later_id);
    let max_versions = ["deleted", "purged", "current", "later", "unused"]
        .map(|name| controller.fetch_entry(build_create(name, 2)).get_max_deleted_version());
    let legacy_version = zonemeta_protocol::limits::IMPORTED_LOCATIONS_VERSION;
    assert_eq!(max_versions, [legacy_version, legacy_version, legacy_version, VERSION_COUNTER, 0]);
}

#[test]
fn merge_descriptors_in_any_order() {
    let (expected, history) = build_split_history(50);
    for stride in [1, 3, 7, 49, 99] {
        let shuffled: Vec<_> =
            (0..history.len()).map(|index| history[index * stride % 100].clone()).collect();
        let [mut singly, mut in_bulk] = [(); 2].map(|()| ClusterMap::clone(&build_map(3)));
        for descriptor in &shuffled {
            singly.merge_descriptor(descriptor.clone());
            let is_linked = |pair: &[ShardDescriptor]| {
                pair[0].range.end == pair[1].range.start && pair[0].next_id == Some(pair[1].id)
            };
            assert!(singly.shards.windows(2).all(is_linked));
        }
        in_bulk.merge_descriptors(shuffled);
        assert_eq!((&singly.shards, &in_bulk.shards), (&expected, &expected));
    }
}

#[test]
fn follow_the_map_by_pages_across_a_failover() {
    let (expected, history) = build_split_history(1500);
    let mut controller = Controller::new(3);
    history.chunks(100).for_each(|shards| _ = controller.send_report(1, u64::MAX, shards));
    controller.change_leader(3);
    let (mut copy, mut page_count) = (ClusterMap::clone(&build_map(3)), 0);
    while let Some(delta) = controller.send_report(2, copy.version, &[]).map_delta {
        copy.apply_delta(delta);
        page_count += 1;
        controller.now.monotonic = controller.now.monotonic + std::time::Duration::from_secs(1);
    }
    let size_bytes: usize = expected.iter().map(codec::measure_tagged_bytes).sum();
    assert!(
        (size_bytes / MAP_PAGE_BYTES..=size_bytes / MAP_PAGE_BYTES + 2).contains(&page_count),
        "page_count is {page_count}"
    );
    assert_eq!(
        copy,
        ClusterMap { version: copy.version, shards: expected, ..ClusterMap::clone(&build_map(3)) }
    );
}

#[test]
fn use_no_child_id_twice_across_a_failover() {
    let mut controller = Controller::new(3);
    controller.create_bucket("photos", 1);
    let first = controller.direct_split("a");
    controller.change_leader(3);
    let second = controller.direct_split("a");
    let ids = [first, second].map(|directive| match directive.change {
        ShardChange::Split { child_id, .. } => child_id,
        change => panic!("change is {change:?}; expected a split"),
    });
    assert_eq!(ids, [ShardId(49), ShardId(50)]);
}

#[test]
fn withhold_a_directive_until_its_child_id_commits() {
    let mut controller = Controller::new(3);
    controller.create_bucket("photos", 1);
    let shards = build_map(3).shards.iter().cloned().map(|shard| (shard, None)).collect();
    controller
        .submit_request(PlacementRequest::SplitShard { bucket: "photos".into(), key: "a".into() }.into());
    controller
        .submit_request(PlacementRequest::Report(LoadReport { shards, ..LoadReport::default() }).into());
    assert!(controller.effects.responses.is_empty());
    assert!(controller.commit_proposal());
    assert_eq!(controller.effects.responses.len(), 2);
}

#[test]
fn validate_added_nodes() {
    let mut controller = Controller::new(3);
    for _ in 0..2 {
        assert_eq!(
            controller.change_cluster(build_addition(build_node(4, "0", "node4:7400"))).unwrap().nodes.len(),
            4
        );
    }
    for (node, expected) in [
        (build_node(4, "1", "node4:7400"), "conflicts with node 4"),
        (build_node(5, "0", "node1:7400"), "conflicts with node 1"),
        (build_node(5, "3", "node5:7400"), "zone is \"3\""),
        (build_node(5, "0", "node5\n:7400"), "nodes.address"),
        (build_node(0, "0", "node5:7400"), "nodes.id"),
    ] {
        let Err(Rejection::InvalidArgument(message)) = controller.change_cluster(build_addition(node)) else {
            panic!("expected an error with {expected:?}")
        };
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(controller.list_nodes().len(), 4);
}

#[test]
fn change_nothing_in_a_dry_run() {
    let mut controller = Controller::new(3);
    let before = controller.fetch_status(PlacementRequest::GetStatus { change: None });
    let settings = ClusterSettings { is_repair_paused: Some(true), ..ClusterSettings::default() };
    for change in [
        ClusterChange::AddNodes(vec![build_node(4, "0", "node4:7400")]),
        ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode: NodeMode::Drained },
        ClusterChange::Configure(settings),
    ] {
        assert_ne!(controller.fetch_status(PlacementRequest::GetStatus { change: Some(change) }), before);
        assert_eq!(controller.fetch_status(PlacementRequest::GetStatus { change: None }), before);
    }
}

#[test]
fn tell_only_a_drained_node_that_it_is_drained() {
    let mut controller = Controller::new(3);
    for (mode, expected) in [(NodeMode::Drained, [true, false]), (NodeMode::Active, [false, false])] {
        let change = ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode };
        controller.change_cluster(change).unwrap();
        assert_eq!([1, 2].map(|node_id| controller.send_report(node_id, 1, &[]).is_drained), expected);
        let expected_ids = Vec::from_iter(expected[0].then_some(NodeId(1)));
        assert_eq!(controller.send_report(2, 1, &[]).drained_nodes, expected_ids);
    }
}

#[test]
fn keep_settings_across_changes_and_a_failover() {
    let mut controller = Controller::new(3);
    let limit = ClusterSettings { max_repair_mib_s: Some(3), ..ClusterSettings::default() };
    let delay = ClusterSettings { zone_repair_delay_s: Some(7), ..ClusterSettings::default() };
    for settings in [limit, delay] {
        controller.change_cluster(ClusterChange::Configure(settings)).unwrap();
    }
    controller.change_leader(3);
    let settings = controller.fetch_status(PlacementRequest::GetStatus { change: None }).settings;
    assert_eq!((settings.zone_repair_delay_s, settings.node_repair_delay_s), (Some(7), Some(300)));
    assert_eq!(controller.send_report(1, 1, &[]).max_repair_bytes_per_second, Some(3 << 20));
    let no_limit = ClusterSettings { max_repair_mib_s: Some(0), ..ClusterSettings::default() };
    controller.change_cluster(ClusterChange::Configure(no_limit)).unwrap();
    assert_eq!(controller.send_report(1, 1, &[]).max_repair_bytes_per_second, None);
}

#[test]
fn remove_only_decommissioned_nodes_without_replicas() {
    let mut controller = Controller::new(3);
    controller.change_cluster(build_addition(build_node(4, "0", "node4:7400"))).unwrap();
    let change =
        ClusterChange::SetNodeMode { node_ids: vec![NodeId(1), NodeId(4)], mode: NodeMode::Decommissioning };
    controller.change_cluster(change).unwrap();
    assert_eq!([1, 4].map(|node_id| controller.send_report(node_id, 1, &[]).is_drained), [false, true]);
    let groups: Vec<_> = build_map(3).iter_groups().cloned().collect();
    controller.run_ticks(10);
    assert_eq!(controller.send_report(2, 1, &groups[..groups.len() - 1]).emptied_nodes, [NodeId(4)]);
    controller.run_ticks(1);
    assert_eq!(controller.list_nodes().len(), 4, "the unreported shard may have moved to node 4");
    controller.send_report(2, 1, &groups);
    controller.run_ticks(1);
    while controller.commit_proposal() {}
    controller.change_leader(3);
    assert_eq!(controller.list_nodes(), build_map(3).nodes);
    assert_eq!(controller.fetch_status(PlacementRequest::GetStatus { change: None }).last_node_id, NodeId(4));
    let result = controller.change_cluster(build_addition(build_node(4, "0", "node4:7400")));
    assert_eq!(
        result,
        Err(Rejection::InvalidArgument("node 4 was decommissioned; expected a new ID".into()))
    );
}

#[test]
fn remove_no_node_whose_copy_a_leader_retains() {
    let mut controller = Controller::new(3);
    controller.change_cluster(build_addition(build_node(4, "0", "node4:7400"))).unwrap();
    let change = ClusterChange::SetNodeMode { node_ids: vec![NodeId(4)], mode: NodeMode::Decommissioning };
    controller.change_cluster(change).unwrap();
    for (retained_copy, expected_count) in [(Some(NodeId(4)), 4), (None, 3)] {
        let load = Some(ShardLoad { retained_copy, ..ShardLoad::default() });
        let shards = Vec::from_iter(build_map(3).iter_groups().map(|group| (group.clone(), load)));
        for _ in 0..12 {
            let report = LoadReport { node_id: NodeId(2), shards: shards.clone(), ..LoadReport::default() };
            controller.execute_placement(PlacementRequest::Report(report)).unwrap();
            controller.run_ticks(1);
        }
        while controller.commit_proposal() {}
        assert_eq!(controller.list_nodes().len(), expected_count);
    }
}

#[test]
fn decommission_removed_node_again_if_recovery_gives_it_a_voter() {
    let mut controller = Controller::new(3);
    let mut groups: Vec<_> = build_map(3).iter_groups().cloned().collect();
    let node = build_node(4, &build_map(3).find_node(groups[1].nodes[0]).unwrap().zone, "node4:7400");
    let list_modes_after_reports = |controller: &mut Controller, groups: &[ShardDescriptor]| {
        for _ in 0..12 {
            controller.send_report(2, 1, groups);
            controller.run_ticks(1);
        }
        while controller.commit_proposal() {}
        controller.change_leader(3);
        let status = controller.fetch_status(PlacementRequest::GetStatus { change: None });
        Vec::from_iter(status.nodes.iter().filter(|other| other.id == node.id).map(|other| other.mode))
    };
    controller.change_cluster(build_addition(node.clone())).unwrap();
    let change = ClusterChange::SetNodeMode { node_ids: vec![node.id], mode: NodeMode::Decommissioning };
    controller.change_cluster(change).unwrap();
    assert_eq!(list_modes_after_reports(&mut controller, &groups), []);

    let replaced_id = std::mem::replace(&mut groups[1].nodes[0], node.id);
    groups[1].generation += 1;
    controller.send_report(2, 1, &groups);
    controller.change_cluster(build_addition(node.clone())).unwrap();
    assert_eq!(list_modes_after_reports(&mut controller, &groups), [NodeMode::Decommissioning]);

    (groups[1].nodes[0], groups[1].generation) = (replaced_id, groups[1].generation + 1);
    assert_eq!(list_modes_after_reports(&mut controller, &groups), []);
    assert!(controller.change_cluster(build_addition(node)).is_err());
}

#[test]
fn store_addresses_of_removed_nodes() {
    let mut controller = Controller::new(3);
    let groups: Vec<_> = build_map(3).iter_groups().cloned().collect();
    let remove_node = |controller: &mut Controller, id| {
        let changes = [
            ClusterChange::AddNodes(vec![build_node(id, "0", &format!("node{id}:7400"))]),
            ClusterChange::SetNodeMode { node_ids: vec![NodeId(id)], mode: NodeMode::Decommissioning },
        ];
        for change in changes {
            controller.change_cluster(change).unwrap();
        }
        for _ in 0..12 {
            controller.send_report(2, 1, &groups);
            controller.run_ticks(1);
        }
        while controller.commit_proposal() {}
        controller.change_leader(3);
        assert_eq!(controller.list_nodes(), build_map(3).nodes);
    };
    remove_node(&mut controller, 4);
    remove_node(&mut controller, 5);
    assert_eq!(
        controller.execute_placement(PlacementRequest::ListRemovedAddresses),
        Ok(PlacementResponse::RemovedAddresses(vec!["node4:7400".into(), "node5:7400".into()]))
    );
}

/// Node 4 is decommissioned. Each second, node 2 reports it as an arbiter while `is_needed(time_s)` is `Some(true)`, and
/// reports no arbiter while it is `Some(false)`. Returns the time of the removal.
fn measure_arbiter_removal_s(is_arbiter_live: bool, is_needed: impl Fn(u32) -> Option<bool>) -> u32 {
    let mut controller = Controller::new(3);
    let (node_id, arbiter_id) = (NodeId(2), NodeId(4));
    controller.change_cluster(build_addition(build_node(4, "0", "node4:7400"))).unwrap();
    let change = ClusterChange::SetNodeMode { node_ids: vec![arbiter_id], mode: NodeMode::Decommissioning };
    controller.change_cluster(change).unwrap();
    let groups: Vec<_> = build_map(3).iter_groups().cloned().collect();
    for time_s in 1..100 {
        controller.send_report(1, 1, &groups);
        if is_arbiter_live {
            controller.send_report(4, 100, &[]);
        }
        controller.run_ticks(1);
        if controller.list_nodes().len() == 3 {
            return time_s;
        }
        let Some(is_needed) = is_needed(time_s) else { continue };
        let arbiter_ids = Vec::from_iter(is_needed.then_some(arbiter_id));
        let result = controller.execute_placement(PlacementRequest::ReportArbiters { node_id, arbiter_ids });
        let Ok(PlacementResponse::Decommissions(decommissions)) = result else { panic!("{result:?}") };
        assert_eq!((decommissions.is_any_pending, decommissions.leaving_ids), (true, vec![arbiter_id]));
        if is_arbiter_live {
            let needs = Vec::from_iter(is_needed.then_some(ArbiterNeed { arbiter_id, node_id }));
            let result = controller.execute_placement(PlacementRequest::ListArbiterNeeds);
            assert_eq!(result, Ok(PlacementResponse::ArbiterNeeds(needs)));
        }
    }
    panic!("node 4 is still registered");
}

#[test]
fn remove_live_arbiter_only_once_no_running_node_needs_it() {
    assert_eq!(measure_arbiter_removal_s(true, |_| Some(false)), 6);
    assert_eq!(measure_arbiter_removal_s(true, |time_s| Some(time_s < 40)), 41);
    assert_eq!(measure_arbiter_removal_s(true, |time_s| (time_s <= 20).then_some(true)), 30);
    assert_eq!(measure_arbiter_removal_s(false, |_| Some(true)), 6);
}

#[test]
fn count_down_time_from_the_last_report() {
    let mut controller = Controller::new(3);
    controller.run_ticks(2);
    for _ in 0..10 {
        controller.run_ticks(1);
        controller.send_report(1, 1, &[]);
    }
    controller.send_report(2, 1, &[]);
    controller.run_ticks(3);
    controller.send_report(1, 1, &[]);
    controller.run_ticks(2);
    let nodes = controller.fetch_status(PlacementRequest::GetStatus { change: None }).nodes;
    let states: Vec<_> = nodes.iter().map(|node| (node.is_live, node.down_for_s)).collect();
    assert_eq!(states, [(true, 0), (false, 5), (false, 15)]);
}

#[test]
fn report_rarely_only_while_a_large_cluster_is_idle() {
    let mut controller = Controller::new(120);
    let mut delay_ms = 0;
    for _ in 0..20 {
        controller.run_ticks(1);
        delay_ms = controller.send_report(1, 1, &[]).report_delay_ms;
    }
    assert_eq!(delay_ms, 5000);
    controller.run_ticks(5);
    assert!(controller.fetch_status(PlacementRequest::GetStatus { change: None }).nodes[0].is_live);
    let load = ShardLoad { read_rate: 1, ..ShardLoad::default() };
    let shards = vec![(build_map(120).shards[0].clone(), Some(load))];
    controller
        .execute_placement(PlacementRequest::Report(LoadReport { shards, ..LoadReport::default() }))
        .unwrap();
    assert_eq!(controller.send_report(1, 1, &[]).report_delay_ms, 0);
}

#[test]
fn end_idle_delays_when_an_added_node_starts() {
    let mut controller = Controller::new(120);
    controller.change_cluster(build_addition(build_node(121, "1", "node121:7400"))).unwrap();
    controller.run_ticks(25);
    assert_eq!(controller.send_report(1, 1, &[]).report_delay_ms, 5050);
    assert_eq!(controller.send_report(121, 1, &[]).report_delay_ms, 0);
    assert_eq!(controller.send_report(1, 1, &[]).report_delay_ms, 0);
}

fn drain_node(controller: &mut Controller, node_id: NodeId) {
    let change = ClusterChange::SetNodeMode { node_ids: vec![node_id], mode: NodeMode::Drained };
    controller.change_cluster(change).unwrap();
}

#[test]
fn show_earlier_failure_within_the_drain_window_of_an_idle_cluster() {
    let mut controller = Controller::new(600);
    let run_second = |controller: &mut Controller| {
        controller.run_ticks(1);
        controller.send_report(1, 1, &[]);
        controller.fetch_status(PlacementRequest::GetStatus { change: None })
    };
    (0..40).for_each(|_| _ = run_second(&mut controller));
    // Node 2 fails after this report.
    assert_eq!(controller.send_report(2, 1, &[]).report_delay_ms, 29_000);
    drain_node(&mut controller, NodeId(1));
    let statuses = Vec::from_iter((0..40).map(|_| run_second(&mut controller)));
    let window = statuses.windows(6).find(|window| window.iter().all(|status| !status.is_awaiting_reports));
    assert!(!window.expect("the wait for reports ends")[5].nodes[1].is_live, "node 2 counts as live");
}

#[test]
fn block_drain_only_while_another_voter_reports_damage() {
    let (mut controller, map) = (Controller::new(3), build_map(3));
    drain_node(&mut controller, NodeId(1));
    let load = Some(ShardLoad { are_voters_caught_up: true, ..ShardLoad::default() });
    let shard_id = map.shards[0].id;
    for (damaged_id, tick_count, is_blocked) in [(1, 1, false), (3, 1, true), (3, 4, false), (1, 1, false)] {
        let request = ControlRequest::ReportDamage { node_id: NodeId(damaged_id), shard_ids: vec![shard_id] };
        controller.execute_request(request).unwrap();
        controller.run_ticks(tick_count);
        (1..=3).for_each(|node_id| _ = controller.send_report(node_id, 2, &[]));
        let shards = map.iter_groups().map(|shard| (shard.clone(), load)).collect();
        let report = LoadReport { node_id: NodeId(2), shards, ..LoadReport::default() };
        controller.execute_placement(PlacementRequest::Report(report)).unwrap();
        let blocker =
            Blocker { node_id: NodeId(1), cause: BlockerCause::NeededForQuorum, shard_count: 1, shard_id };
        let status = controller.fetch_status(PlacementRequest::GetStatus { change: None });
        assert_eq!(status.blockers, Vec::from_iter(is_blocked.then_some(blocker)), "node {damaged_id}");
    }
}

/// Standbys have no rows, so with one voter down and one damaged, the drained node has the only intact live copy.
#[test]
fn block_drain_despite_standbys_while_another_voter_reports_damage() {
    let (mut controller, map) = (Controller::new(6), build_map(6));
    let shard = &map.shards[0];
    let [drained_id, other_id, down_id] = shard.nodes[..].try_into().unwrap();
    let standby_nodes = Some([drained_id, other_id].map(|id: NodeId| NodeId((id.0 + 2) % 6 + 1)));
    let load = Some(ShardLoad { standby_nodes, ..ShardLoad::default() });
    let shards = Vec::from_iter(map.iter_groups().map(|shard| (shard.clone(), load)));
    drain_node(&mut controller, drained_id);
    for (damaged_id, down_ids, is_blocked) in [
        (None, &[down_id][..], false),
        (Some(other_id), &[down_id], true),
        (Some(drained_id), &[down_id], false),
        (Some(other_id), &[down_id, drained_id], false),
    ] {
        for _ in 0..5 {
            controller.run_ticks(1);
            for node_id in (1..=6).filter(|&id| !down_ids.contains(&NodeId(id))) {
                controller.send_report(node_id, 2, &[]);
            }
            let report = LoadReport { node_id: other_id, shards: shards.clone(), ..LoadReport::default() };
            controller.execute_placement(PlacementRequest::Report(report)).unwrap();
            if let Some(node_id) = damaged_id {
                let request = ControlRequest::ReportDamage { node_id, shard_ids: vec![shard.id] };
                controller.execute_request(request).unwrap();
            }
        }
        let status = controller.fetch_status(PlacementRequest::GetStatus { change: None });
        let blocked_count: usize = status.blockers.iter().map(|blocker| blocker.shard_count).sum();
        assert_eq!(
            blocked_count,
            usize::from(is_blocked),
            "damaged_id is {damaged_id:?}: {:?}",
            status.blockers
        );
    }
}

#[test]
fn count_no_load_for_the_controller_itself() {
    let (mut controller, map) = (Controller::new(3), build_map(3));
    let load = Some(ShardLoad { read_rate: 600, ..ShardLoad::default() });
    let shards = vec![(map.controller.clone(), load), (map.shards[0].clone(), load)];
    let report = LoadReport { node_id: NodeId(1), shards, ..LoadReport::default() };
    controller.execute_placement(PlacementRequest::Report(report)).unwrap();
    assert_eq!(controller.fetch_status(PlacementRequest::GetStatus { change: None }).nodes[0].read_rate, 600);
}

#[test]
fn count_missing_reports_as_fault_only_after_new_leader_has_waited_for_them() {
    let mut controller = Controller::new(3);
    for (tick_count, is_awaiting_reports) in [(1, true), (10, false)] {
        controller.run_ticks(tick_count);
        let status = controller.fetch_status(PlacementRequest::GetStatus { change: None });
        assert_eq!(status.is_awaiting_reports, is_awaiting_reports);
    }
}

#[test]
fn register_address_of_unreachable_process_only_while_node_is_down() {
    let mut controller = Controller::new(3);
    controller.send_report(1, 1, &[]);
    let address = Some("moved:1".to_owned());
    let report = LoadReport { node_id: NodeId(1), address, is_unreachable: true, ..LoadReport::default() };
    for (tick_count, is_registered) in [(1, false), (10, true)] {
        controller.run_ticks(tick_count);
        controller.execute_placement(PlacementRequest::Report(report.clone())).unwrap();
        assert_eq!(controller.list_nodes()[0].address == "moved:1", is_registered);
    }
    let mut map = ClusterMap::clone(&build_map(3));
    map.apply_delta(controller.send_report(2, 1, &[]).map_delta.unwrap());
    assert_eq!(map.nodes[0].address, "moved:1");
}

#[test]
fn ignore_process_until_it_has_applied_its_registration() {
    let mut controller = Controller::new(3);
    controller.change_cluster(build_addition(build_node(4, "0", "node4:7400"))).unwrap();
    let current_version = controller.send_report(1, 1, &[]).map_version;
    for (map_version, is_accepted) in [(None, false), (Some(1), false), (Some(current_version), true)] {
        let node = map_version.map(|map_version| NodeReport { map_version, ..NodeReport::default() });
        let report =
            LoadReport { node_id: NodeId(4), node, address: Some("other:1".into()), ..LoadReport::default() };
        controller.execute_placement(PlacementRequest::Report(report)).unwrap();
        let node = &controller.fetch_status(PlacementRequest::GetStatus { change: None }).nodes[3];
        assert_eq!([node.is_live, node.address == "other:1"], [is_accepted; 2], "{map_version:?}");
    }
}

#[test]
fn refuse_to_register_voter_in_zone_of_another_voter() {
    let (mut controller, map) = (Controller::new(3), build_map(3));
    let shard =
        ShardDescriptor { generation: 3, nodes: [1, 2, 4].map(NodeId).into(), ..map.shards[0].clone() };
    controller.send_report(1, 1, &[shard]);
    for (node, is_accepted) in map.nodes.iter().zip([false, false, true]) {
        let result = controller.change_cluster(build_addition(build_node(4, &node.zone, "node4:7400")));
        assert_eq!(result.is_ok(), is_accepted, "zone {}", node.zone);
    }
}

/// Counts the plans of 20 s, during which no change has an effect. `request` precedes each tick.
fn count_plans(mut controller: Controller, request: PlacementRequest) -> usize {
    let groups: Vec<_> = build_map(3).iter_groups().cloned().collect();
    let run_second = |_| {
        controller.execute_placement(request.clone()).unwrap();
        (1..=3).for_each(|node_id| _ = controller.send_report(node_id, u64::MAX, &groups));
        controller.now.monotonic = controller.now.monotonic + std::time::Duration::from_secs(1);
        controller.call_machine(|machine, context| machine.handle_tick(context)).unwrap();
        let plan_count = controller.effects.reads.len();
        controller.finish_reads();
        plan_count
    };
    (0..20).map(run_second).sum()
}

#[test]
fn plan_at_every_tick_while_requested_split_waits() {
    let mut controller = Controller::new(3);
    controller.create_bucket("photos", 1);
    assert_eq!(
        count_plans(controller, PlacementRequest::SplitShard { bucket: "photos".into(), key: "a".into() }),
        20
    );
}

#[test]
fn wait_only_once_for_planned_change_without_effect() {
    let change = ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode: NodeMode::Drained };
    let plan_count = count_plans(
        Controller::new(3),
        PlacementRequest::ChangeClusterOnce { change_count: 0, token: 0, change },
    );
    assert_eq!(plan_count, 18);
}

#[test]
fn end_the_plan_for_an_indivisible_shard_and_try_its_split_once_a_minute() {
    let (mut controller, map) = (Controller::new(3), build_map(3));
    let build_entry = |descriptor: &ShardDescriptor| {
        let size_bytes = u64::from(descriptor.id == map.shards[0].id) << 40;
        (
            descriptor.clone(),
            Some(ShardLoad { size_bytes, are_voters_caught_up: true, ..ShardLoad::default() }),
        )
    };
    let is_split_directed = |_: &u32| {
        controller.run_ticks(1);
        (1..=3).for_each(|node_id| _ = controller.send_report(node_id, map.version, &[]));
        let shards = map.iter_groups().map(build_entry).collect();
        let report = LoadReport { node_id: NodeId(1), shards, ..LoadReport::default() };
        let response = controller.execute_placement(PlacementRequest::Report(report));
        let Ok(PlacementResponse::Directives(directives)) = response else { panic!("got {response:?}") };
        directives.reconfigurations.iter().any(|(_, order)| matches!(order.change, ShardChange::Split { .. }))
    };
    let seconds: Vec<_> = (0..120).filter(is_split_directed).collect();
    // Each directive is repeated for up to 3 s.
    let late_count = seconds.iter().filter(|&&second| second >= 30).count();
    assert!(seconds[0] < 20 && (1..=3).contains(&late_count), "{seconds:?}");
}

#[test]
fn ignore_a_change_with_an_earlier_change_count() {
    let mut controller = Controller::new(3);
    let mut tokens = 0..;
    let mut build_request = |change_count, mode| PlacementRequest::ChangeClusterOnce {
        change_count,
        token: tokens.next().unwrap(),
        change: ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode },
    };
    // The second change has no effect, and still counts.
    for (change_count, mode) in (0..).zip([NodeMode::Drained, NodeMode::Drained, NodeMode::Active]) {
        assert_eq!(controller.fetch_status(build_request(change_count, mode)).nodes[0].mode, mode);
    }
    controller.change_leader(3);
    for request in [build_request(0, NodeMode::Drained), PlacementRequest::GetChangeCount] {
        assert_eq!(controller.execute_placement(request), Ok(PlacementResponse::ChangeCount(3)));
    }
    let status = controller.fetch_status(PlacementRequest::GetStatus { change: None });
    assert_eq!(status.nodes[0].mode, NodeMode::Active);
}

#[test]
fn report_outcome_of_repeated_change_without_applying_it() {
    let mut controller = Controller::new(3);
    let build_request = |change_count, mode| PlacementRequest::ChangeClusterOnce {
        change_count,
        token: change_count + 1000,
        change: ClusterChange::SetNodeMode { node_ids: vec![NodeId(1)], mode },
    };
    controller.fetch_status(build_request(0, NodeMode::Drained));
    for change_count in 1..256 {
        controller.fetch_status(build_request(change_count, NodeMode::Active));
    }
    controller.change_leader(3);
    assert_eq!(controller.fetch_status(build_request(0, NodeMode::Drained)).nodes[0].mode, NodeMode::Active);
    controller.fetch_status(build_request(256, NodeMode::Active));
    let response = controller.execute_placement(build_request(0, NodeMode::Drained));
    assert_eq!(response, Ok(PlacementResponse::ChangeExpired));
}
