use crate::harness::*;

fn build_replica(shard_id: u64, term: u64, is_serving: bool, voters: &[u16]) -> ReplicaStatus {
    ReplicaStatus {
        shard_id: ShardId(shard_id),
        descriptor: build_map().shards.remove(shard_id as usize - 1),
        term,
        is_serving,
        has_lease: is_serving,
        applied_index: 10 * term,
        voters: voters.iter().copied().map(NodeId).collect(),
        learners: Vec::new(),
        standbys: Vec::new(),
        awaited_nodes: Vec::new(),
        repair_bytes: 0,
        repair_time_s: None,
        verification: None,
    }
}

#[test]
fn merge_status_of_all_workers_while_node_is_silent() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(Operation::GetStatus);
    harness.take_request(1);
    let replicas = vec![build_replica(1, 4, true, &[1, 2, 3]), build_replica(2, 4, false, &[1, 2, 3])];
    harness.answer_next(2, Ok(Reply::Replicas { peers: Box::default(), worker_count: 1, replicas }));
    harness.answer_next(
        3,
        Ok(Reply::Replicas {
            peers: Box::default(),
            worker_count: 2,
            replicas: vec![build_replica(1, 5, true, &[2, 3])],
        }),
    );
    assert!(matches!(harness.take_any_request().request.body, RequestBody::GetMap { .. }));
    let replicas = vec![build_replica(2, 5, false, &[2, 3])];
    let sent =
        harness.answer_next(3, Ok(Reply::Replicas { peers: Box::default(), worker_count: 2, replicas }));
    assert_eq!(sent.request.body, RequestBody::GetReplicas { worker_index: 1 });
    while harness.wait_for_request().is_some() {}

    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    assert_eq!(status.nodes.iter().map(|node| node.is_live).collect::<Vec<_>>(), [false, true, true]);
    assert_eq!(status.shards.iter().map(|shard| shard.leader).collect::<Vec<_>>(), [Some(NodeId(3)), None]);
    assert!(status.shards.iter().all(|shard| shard.voters == [NodeId(2), NodeId(3)]));
    harness.assert_idle();
}

#[test]
fn report_repair_of_elected_leader_that_does_not_serve() {
    let mut harness = Harness::new();
    harness.submit(Operation::GetStatus);
    while let Some(sent) = harness.wait_for_request() {
        let repair_bytes = if sent.node == 1 { 4096 } else { 0 };
        let replicas = vec![ReplicaStatus { repair_bytes, ..build_replica(1, 4, false, &[1, 2, 3]) }];
        harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }));
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    assert_eq!((status.shards[0].leader, status.shards[0].repair_bytes), (None, 4096));
}

/// Node 1 was elected, and node 3 is down. The replica on node 2 is a member only if `member_id` is 2.
#[test]
fn report_no_repair_while_its_receiver_awaits_a_node() {
    for (member_id, expected_bytes) in [(2, 0), (4, 4096)] {
        let mut harness = Harness::new();
        harness.submit(Operation::GetStatus);
        while let Some(sent) = harness.wait_for_request() {
            let replica = ReplicaStatus {
                repair_bytes: if sent.node == 1 { 4096 } else { 0 },
                awaited_nodes: vec![NodeId(3)],
                ..build_replica(1, 4, false, &[1, member_id, 3])
            };
            let replicas = if sent.node == 3 { Vec::new() } else { vec![replica] };
            harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }));
        }
        let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
        let shard = &status.shards[0];
        assert_eq!((shard.repair_bytes, &shard.awaited_nodes[..]), (expected_bytes, &[NodeId(3)][..]));
    }
}

/// Node 1 was elected, and node 3 is down. The learner on node 2 is a wiped voter only if the descriptor lists it.
#[test]
fn report_repair_while_only_an_extra_copy_awaits_a_node() {
    for (voter_id, expected_bytes) in [(2, 0), (4, 4096)] {
        let mut harness = Harness::new();
        harness.submit(Operation::GetStatus);
        while let Some(sent) = harness.wait_for_request() {
            let mut replica = ReplicaStatus {
                repair_bytes: if sent.node == 1 { 4096 } else { 0 },
                awaited_nodes: vec![NodeId(3)],
                learners: vec![NodeId(2)],
                ..build_replica(1, 4, false, &[1, 3])
            };
            replica.descriptor.nodes = [1, voter_id, 3].map(NodeId).into();
            let replicas = if sent.node == 3 { Vec::new() } else { vec![replica] };
            harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }));
        }
        let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
        assert_eq!(status.shards[0].repair_bytes, expected_bytes, "voter_id={voter_id}");
    }
}

/// Node 1 never answers. Returns whether it is reported as live, and the leader of shard 1.
fn query_without_first_node(is_heard_by_peers: bool) -> (bool, Option<NodeId>) {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(Operation::GetStatus);
    let peers = Box::new(PeerObservations {
        liveness: vec![(NodeId(1), is_heard_by_peers)],
        followed_leaders: Vec::from_iter(is_heard_by_peers.then_some((ShardId(1), NodeId(1)))),
    });
    let reply =
        Reply::Replicas { worker_count: 1, replicas: vec![build_replica(1, 4, false, &[1, 2, 3])], peers };
    while let Some(sent) = harness.wait_for_request() {
        if sent.node != 1 {
            harness.answer(&sent, Ok(reply.clone()));
        }
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    (status.nodes[0].is_live, status.shards[0].leader)
}

#[test]
fn report_answering_node_as_down_only_if_it_and_its_peers_agree() {
    for (reporting_nodes, expected) in [(&[1][..], true), (&[2, 3], true), (&[1, 2], false)] {
        let mut harness = Harness::new();
        harness.submit(Operation::GetStatus);
        while let Some(sent) = harness.wait_for_request() {
            let liveness = Vec::from_iter(reporting_nodes.contains(&sent.node).then_some((NodeId(1), false)));
            let peers = Box::new(PeerObservations { liveness, followed_leaders: Vec::new() });
            harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers }));
        }
        let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
        assert_eq!(status.nodes[0].is_live, expected, "reporting_nodes={reporting_nodes:?}");
    }
}

#[test]
fn take_state_of_unreachable_node_from_its_peers() {
    assert_eq!(query_without_first_node(true), (true, Some(NodeId(1))));
    assert_eq!(query_without_first_node(false), (false, None));
}

#[test]
fn fail_status_that_timeout_leaves_incomplete() {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([1, 2, 3]);
    harness.submit_with_options(
        Operation::GetStatus,
        Options::with_timeout(std::time::Duration::from_millis(100)),
    );
    while harness.wait_for_request().is_some() {}
    assert!(harness.take_error().message.contains("3 of 3 nodes were not queried"));
}

#[test]
fn report_nodes_and_shards_that_the_map_lacks() {
    let mut harness = Harness::new();
    harness.submit(Operation::GetStatus);
    let mut registry = ClusterMap { version: 2, shards: Vec::new(), ..build_map() };
    registry.nodes.push(NodeInfo { id: NodeId(4), zone: "zone-1".into(), address: "node-4:1".into() });
    let mut child = build_replica(2, 2, true, &[2, 3, 4]);
    (child.shard_id, child.descriptor.id) = (ShardId(9), ShardId(9));
    child.descriptor.range.start = Position::from_slot(SLOT_COUNT - 1);
    while let Some(sent) = harness.wait_for_request() {
        let reply = match sent.request.body {
            RequestBody::GetMap { .. } => Reply::Map(registry.clone().into()),
            _ => Reply::Replicas {
                peers: Box::default(),
                worker_count: 1,
                replicas: Vec::from_iter((sent.node == 4).then(|| child.clone())),
            },
        };
        harness.answer(&sent, Ok(reply));
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    assert_eq!(status.nodes.iter().filter(|node| node.is_live).count(), 4);
    let shards: Vec<_> = status.shards.iter().map(|shard| (shard.id.0, shard.leader)).collect();
    assert_eq!(shards, [(1, None), (2, None), (9, Some(NodeId(4)))]);
}

/// The replicas report digests of log index 9.
fn check_verification(started_index: u64) {
    let mut harness = Harness::new();
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    let start = harness.answer_next(
        1,
        Ok(Reply::VerificationStarted { log_index: started_index, nodes: [1, 2, 3].map(NodeId).into() }),
    );
    let build_digest =
        |log_index| Some(ReplicaDigest { log_index, row_count: 1, digest: 2, damaged_range_count: 0 });
    while let Some(sent) = harness.wait_for_request() {
        let is_done = sent.node == 1 || (sent.node == 2 && sent.sent_at_ms > start.sent_at_ms + 200);
        let verification = build_digest(if is_done { 9 } else { 4 });
        let replicas = vec![ReplicaStatus { verification, ..build_replica(1, 1, false, &[]) }];
        harness.answer(&sent, Ok(Reply::Replicas { peers: Box::default(), worker_count: 1, replicas }));
    }
    let replicas = vec![(NodeId(1), build_digest(9)), (NodeId(2), build_digest(9)), (NodeId(3), None)];
    assert_eq!(
        harness.take_output(),
        Output::Verification(ShardVerification { shard_id: ShardId(1), replicas })
    );
}

#[test]
fn collect_only_digests_of_started_verification() {
    check_verification(9);
}

#[test]
fn adopt_digests_of_later_verification() {
    check_verification(7);
}

#[test]
fn restart_verification_a_limited_number_of_times_while_a_node_has_no_replica() {
    let build_digest =
        |log_index| Some(ReplicaDigest { log_index, row_count: 1, digest: 2, damaged_range_count: 0 });
    for (has_moved, expected_replicas) in [
        (true, [(NodeId(1), build_digest(2)), (NodeId(3), build_digest(2))]),
        (false, [(NodeId(1), build_digest(5)), (NodeId(2), None)]),
    ] {
        let (mut harness, mut log_index) = (Harness::new(), 0);
        harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
        while let Some(sent) = harness.wait_for_request() {
            let reply = if let RequestBody::GetReplicas { .. } = sent.request.body {
                let replica = ReplicaStatus {
                    verification: build_digest(log_index),
                    ..build_replica(1, 1, false, &[])
                };
                let replicas = Vec::from_iter((sent.node != 2).then_some(replica));
                Reply::Replicas { peers: Box::default(), worker_count: 1, replicas }
            } else {
                log_index += 1;
                let nodes = [1, if has_moved && log_index > 1 { 3 } else { 2 }].map(NodeId).into();
                Reply::VerificationStarted { log_index, nodes }
            };
            harness.answer(&sent, Ok(reply));
        }
        let expected = ShardVerification { shard_id: ShardId(1), replicas: expected_replicas.into() };
        assert_eq!(harness.take_output(), Output::Verification(expected));
    }
}

#[test]
fn reject_verification_of_unknown_shard() {
    let mut harness = Harness::new();
    harness.submit(Operation::VerifyShard { shard_id: ShardId(99) });
    while let Some(sent) = harness.wait_for_request() {
        harness.answer(&sent, Err(Rejection::WrongShard(Vec::new())));
    }
    assert_eq!(harness.take_error().code, ErrorCode::InvalidArgument);
}

#[test]
fn report_leader_that_migrates_to_a_queried_worker() {
    let mut harness = Harness::new();
    harness.submit(Operation::GetStatus);
    let mut owner_index = 1;
    while let Some(sent) = harness.wait_for_request() {
        let RequestBody::GetReplicas { worker_index } = sent.request.body else { continue };
        let has_replica = worker_index == if sent.node == 1 { owner_index } else { 0 };
        let replicas = Vec::from_iter(has_replica.then(|| build_replica(1, 4, sent.node == 1, &[1, 2, 3])));
        harness.answer(&sent, Ok(Reply::Replicas { peers: Box::default(), worker_count: 2, replicas }));
        if sent.node == 1 {
            owner_index = 0;
        }
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    assert_eq!(status.shards.iter().map(|shard| shard.leader).collect::<Vec<_>>(), [Some(NodeId(1)), None]);
    assert_eq!(status.shards[0].voters, [1, 2, 3].map(NodeId));
}

#[test]
fn name_waits_of_led_shards_and_of_missed_children() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    harness.submit(Operation::GetStatus);
    let mut stale_parent = build_replica(1, 3, false, &[1, 2, 3]);
    stale_parent.descriptor.range.end = build_map().shards[1].range.end.clone();
    stale_parent.awaited_nodes = vec![NodeId(1)];
    while let Some(sent) = harness.wait_for_request() {
        let replicas = match sent.node {
            1 => continue,
            2 => vec![stale_parent.clone()],
            _ => vec![build_replica(1, 4, true, &[1, 2, 3]), build_replica(2, 4, false, &[1, 2, 3])],
        };
        harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }));
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    let waits = Vec::from_iter(status.shards.into_iter().map(|shard| (shard.leader, shard.awaited_nodes)));
    assert_eq!(waits, [(Some(NodeId(3)), vec![NodeId(1)]), (None, vec![NodeId(1)])]);
}

/// The promise check accepts a shard without a leader if it names a lost node.
#[test]
fn name_no_wait_of_parent_on_node_without_the_child() {
    let mut harness = Harness::new();
    let mut map = build_map();
    (map.version, map.shards[1].generation, map.shards[1].nodes) = (2, 2, [1, 3].map(NodeId).into());
    harness.core.merge_map(harness.get_now(), map);
    harness.silent_nodes.insert(1);
    harness.submit(Operation::GetStatus);
    let mut stale_parent = build_replica(1, 3, false, &[1, 2, 3]);
    stale_parent.descriptor.range.end = build_map().shards[1].range.end.clone();
    stale_parent.awaited_nodes = vec![NodeId(1)];
    while let Some(sent) = harness.wait_for_request() {
        let replicas = match sent.node {
            1 => continue,
            2 => vec![stale_parent.clone()],
            _ => vec![build_replica(1, 4, true, &[1, 2, 3]), build_replica(2, 4, false, &[1, 3])],
        };
        harness.answer(&sent, Ok(Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }));
    }
    let Output::Status(status) = harness.take_output() else { panic!("expected Status") };
    assert_eq!((status.shards[1].leader, &status.shards[1].awaited_nodes[..]), (None, &[][..]));
}
