use std::sync::Arc;

use crate::harness::*;

/// Each worker has one read of its own key, and ten times its node's ID of the key `viral`.
fn build_reply(node: u16, worker_count: u32, worker_index: u32) -> Reply {
    let (bucket_id, node_id, read_count) = (BucketId(1), NodeId(node), 10 * u64::from(node));
    let build_key = |key, read_count| HotKey { bucket_id, key, node_id, read_count, ..HotKey::default() };
    let mut keys = vec![build_key(format!("{node}-{worker_index}"), 1)];
    keys.extend((node <= 2 && worker_index == 0).then(|| build_key("viral".into(), read_count)));
    let buckets = vec![HotBucket { bucket_id, write_count: 3, ..HotBucket::default() }];
    Reply::HotKeys { worker_count, hot_keys: Box::new(HotKeys { keys, buckets, ..HotKeys::default() }) }
}

fn take_hot_keys(harness: &mut Harness) -> HotKeys {
    let Output::HotKeys(hot_keys) = harness.take_output() else { panic!("expected HotKeys") };
    *hot_keys
}

#[test]
fn sum_600_nodes_within_the_timeout_while_a_zone_is_silent() {
    let (mut harness, map) = (Harness::new_cold(build_settings()), Arc::new(build_large_map(600)));
    let silent_nodes = Vec::from_iter((3..=600).step_by(3));
    harness.silent_nodes.extend(&silent_nodes);
    let started_at_ms = harness.now_ms;
    harness.submit(Operation::GetHotKeys);
    while let Some(sent) = harness.wait_for_request() {
        let reply = match sent.request.body {
            _ if sent.node != 0 && sent.node % 3 == 0 => continue,
            RequestBody::GetMap { .. } => Reply::Map(map.clone()),
            RequestBody::GetHotKeys { worker_index } => build_reply(sent.node, 2, worker_index),
            RequestBody::QueryCatalog(_) => {
                Reply::Control(Box::new(ControlResponse::Names(vec![(BucketId(1), BUCKET.into())])))
            }
            _ => panic!("unexpected {sent:?}"),
        };
        harness.answer(&sent, Ok(reply));
    }
    let HotKeys { keys, buckets, missing_nodes, .. } = take_hot_keys(&mut harness);
    assert!(harness.now_ms - started_at_ms < 3000, "it took {} ms", harness.now_ms - started_at_ms);
    assert_eq!(Vec::from_iter(missing_nodes.iter().map(|id| id.0)), silent_nodes);
    assert_eq!((buckets[0].bucket.as_deref(), buckets[0].write_count), (Some(BUCKET), 3 * 800));
    assert_eq!((&*keys[0].key, keys[0].read_count, keys[0].node_id), ("viral", 30, NodeId(2)));
    assert_eq!(keys.len(), MAX_HOT_ENTRY_COUNT);
}

#[test]
fn return_bucket_ids_without_names_and_report_a_node_with_a_silent_worker() {
    let mut harness = Harness::new();
    harness.submit(Operation::GetHotKeys);
    while let Some(sent) = harness.wait_for_request() {
        if let RequestBody::GetHotKeys { worker_index: 0 } = sent.request.body {
            harness.answer(&sent, Ok(build_reply(sent.node, if sent.node == 2 { 2 } else { 1 }, 0)));
        }
    }
    let HotKeys { buckets, missing_nodes, .. } = take_hot_keys(&mut harness);
    assert_eq!((&buckets[0].bucket, buckets[0].write_count, missing_nodes), (&None, 9, vec![NodeId(2)]));
}

#[test]
fn return_the_refusal_of_a_cluster_that_is_not_upgraded() {
    let mut harness = Harness::new();
    harness.submit(Operation::GetHotKeys);
    while let Some(sent) = harness.wait_for_request() {
        if sent.node == 2 && matches!(sent.request.body, RequestBody::GetHotKeys { .. }) {
            harness.answer(&sent, Err(Rejection::InvalidArgument("cluster_version is 6".into())));
        }
    }
    assert_eq!(harness.take_error().message, "cluster_version is 6");
}
