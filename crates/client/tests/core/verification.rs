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
