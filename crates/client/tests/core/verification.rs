use crate::harness::*;

#[test]
fn report_earlier_digests_when_restart_of_verification_times_out() {
    let digest = Some(ReplicaDigest { log_index: 1, row_count: 1, digest: 2, damaged_range_count: 0 });
    let mut harness = Harness::new();
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    harness.answer_next(1, Ok(Reply::VerificationStarted { log_index: 1, nodes: [1, 2].map(NodeId).into() }));
    let mut has_restarted = false;
    while let Some(sent) = harness.wait_for_request() {
        if let RequestBody::GetReplicas { .. } = sent.request.body {
            let replica = ReplicaStatus { shard_id: ShardId(1), verification: digest, ..Default::default() };
            let replicas = Vec::from_iter((sent.node == 1).then_some(replica));
            harness.answer(&sent, Ok(Reply::Replicas { peers: Box::default(), worker_count: 1, replicas }));
        } else {
            has_restarted = true;
        }
    }
    assert!(has_restarted);
    let replicas = vec![(NodeId(1), digest), (NodeId(2), None)];
    let expected = ShardVerification { shard_id: ShardId(1), replicas };
    assert_eq!(harness.take_output(), Output::Verification(expected));
}

/// Node 2 reaches the first verification's entry only in the third query, by a snapshot.
#[test]
fn restart_verification_once_a_replica_has_skipped_its_entry() {
    let build_digest =
        |log_index| Some(ReplicaDigest { log_index, row_count: 1, digest: 2, damaged_range_count: 0 });
    let (mut harness, mut log_index, mut query_count) = (Harness::new(), 0, 0);
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    while let Some(sent) = harness.wait_for_request() {
        let reply = if let RequestBody::GetReplicas { .. } = sent.request.body {
            query_count += u32::from(sent.node == 2);
            let (applied_index, verification) = match (sent.node, query_count) {
                (2, ..3) => (log_index - 1, Some(ReplicaDigest::NOT_STARTED)),
                (2, _) if log_index == 10 => (log_index, Some(ReplicaDigest::NOT_STARTED)),
                // Its scan for the second verification is running.
                (2, ..8) => (log_index, None),
                _ => (log_index, build_digest(log_index)),
            };
            let replica =
                ReplicaStatus { shard_id: ShardId(1), applied_index, verification, ..Default::default() };
            Reply::Replicas { peers: Box::default(), worker_count: 1, replicas: vec![replica] }
        } else {
            log_index += 10;
            Reply::VerificationStarted { log_index, nodes: [1, 2].map(NodeId).into() }
        };
        harness.answer(&sent, Ok(reply));
    }
    let replicas = vec![(NodeId(1), build_digest(20)), (NodeId(2), build_digest(20))];
    assert_eq!(
        harness.take_output(),
        Output::Verification(ShardVerification { shard_id: ShardId(1), replicas })
    );
}
