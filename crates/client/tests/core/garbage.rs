use crate::harness::*;

#[test]
fn reject_a_position_outside_the_key_space() {
    for bytes in [vec![0xFF; 9], vec![0]] {
        let (mut harness, position) = (Harness::new(), Position(bytes.into()));
        harness.submit(Operation::CallShard {
            shard_id: ShardId(1),
            request: Box::new(ShardRequest::Get { position }),
        });
        assert_eq!(harness.take_error().code, ErrorCode::InvalidArgument);
    }
}

#[test]
fn let_a_node_check_the_role_for_an_empty_acknowledgement() {
    let mut harness = Harness::new();
    harness.submit(Operation::AcknowledgeGarbage { bucket: BUCKET.into(), garbage_ids: Vec::new() });
    harness.answer_get_bucket(build_entry(&[], Some(1)));
    harness.answer_next(1, Err(Rejection::PermissionDenied("role is read-only".into())));
    assert_eq!(harness.take_error().code, ErrorCode::PermissionDenied);
}
