//! A map that changes while the client runs. No test here involves the controller.

use std::sync::Arc;

use crate::harness::*;

fn get_shard_id(sent: &Sent) -> ShardId {
    let RequestBody::Shard(shard_id, _) = sent.request.body else { panic!("unexpected {sent:?}") };
    shard_id
}

/// Returns the shard that `sent` addressed, after a split at the request's position that created shard 9.
fn build_parent(sent: &Sent) -> ShardDescriptor {
    let mut parent = build_map().shards.remove(get_shard_id(sent).0 as usize - 1);
    parent.range.end = sent.get_shard_request().get_position().unwrap().clone();
    ShardDescriptor { generation: 2, next_id: Some(ShardId(9)), ..parent }
}

/// Returns a map in which nodes 4 to 6 have replaced nodes 1 to 3.
fn build_moved_map() -> ClusterMap {
    let mut map = ClusterMap { version: 2, ..build_map() };
    map.nodes
        .iter_mut()
        .for_each(|node| (node.id.0, node.address) = (node.id.0 + 3, format!("new-{}:1", node.id)));
    for shard in map.shards.iter_mut().chain([&mut map.controller]) {
        (shard.generation, shard.nodes) = (5, [4, 5, 6].map(NodeId).into());
    }
    map
}

impl Harness {
    #[track_caller]
    fn answer_map_request(&mut self, page: ClusterMap) {
        let index =
            self.requests.iter().position(|sent| matches!(sent.request.body, RequestBody::GetMap { .. }));
        let sent = self.requests.remove(index.expect("the client asked for no map")).unwrap();
        self.answer(&sent, Ok(Reply::Map(Arc::new(page))));
    }
}

#[test]
fn follow_a_split_within_one_attempt_at_the_parent_leader() {
    let mut harness = Harness::new();
    harness.submit_with_options(build_put(None), build_options(1000, 1, RetryPolicy::Backoff));
    harness.answer_next(1, build_redirect(2));
    let sent = harness.take_request(2);
    harness.answer(&sent, Err(Rejection::WrongShard(vec![build_parent(&sent)])));
    assert_eq!(get_shard_id(&harness.answer_next(2, Ok(COMMITTED))), ShardId(9));
    harness.take_output();
    harness.submit(build_get());
    assert_eq!(get_shard_id(&harness.take_request(2)), ShardId(9));
    harness.assert_idle();
}

#[test]
fn try_the_next_replica_when_a_node_knows_less_than_the_client() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    let sent = harness.take_request(1);
    harness.answer(&sent, Err(Rejection::WrongShard(vec![build_parent(&sent)])));
    harness.answer_next(1, Err(Rejection::WrongShard(build_map().shards)));
    assert_eq!(get_shard_id(&harness.take_request(2)), ShardId(9));
}

#[test]
fn locate_a_key_in_the_child_of_an_unknown_split() {
    let mut harness = Harness::new();
    harness.submit(Operation::LocateKey { bucket: BUCKET.into(), key: KEY.into() });
    let sent = harness.take_request(1);
    harness.answer(&sent, Err(Rejection::WrongShard(vec![build_parent(&sent)])));
    harness.answer_next(1, Ok(Reply::Record(None)));
    assert_eq!(harness.take_output(), Output::Shard(ShardId(9)));
}

#[test]
fn learn_unknown_nodes_and_close_connections_to_removed_ones() {
    let mut harness = Harness::new();
    harness.submit(build_get());
    harness.answer_next(1, build_redirect(4));
    harness.answer_map_request(build_moved_map());
    assert!(harness.connections.values().all(|&node| node > 3), "{:?}", harness.connections);
    harness.take_request(2);
    harness.answer_next(4, Ok(Reply::Record(None)));
    assert_eq!(harness.take_error().code, ErrorCode::NoSuchKey);
}

/// Drops each connection to nodes 1 to 3, and answers map requests, until node 4 receives the request for shard 1.
fn expect_request_on_moved_leader(harness: &mut Harness) {
    assert_eq!(wait_for_request_on_moved_replica(harness).0, 4);
}

/// Returns the node that receives the request for shard 1, and the node that has sent the map.
fn wait_for_request_on_moved_replica(harness: &mut Harness) -> (u16, u16) {
    let mut map_sender = 0;
    while let Some(sent) = harness.wait_for_request() {
        match sent.request.body {
            _ if sent.node <= 3 => harness.disconnect(sent.connection, Disconnect::Lost),
            RequestBody::GetMap { .. } => {
                map_sender = sent.node;
                harness.answer(&sent, Ok(Reply::Map(Arc::new(build_moved_map()))));
            }
            _ => {
                assert_eq!(get_shard_id(&sent), ShardId(1));
                return (sent.node, map_sender);
            }
        }
    }
    panic!("the operation ended with {:?}", harness.results);
}

#[test]
fn ask_any_node_when_every_known_replica_is_unreachable() {
    let mut map = build_map();
    map.nodes.extend(build_moved_map().nodes);
    let mut harness = Harness::new_cold(build_settings());
    harness.silent_nodes.extend([1, 2, 3]);
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    harness.answer_map_request(map);
    expect_request_on_moved_leader(&mut harness);
}

#[test]
fn fetch_moved_shards_together_when_the_only_reachable_replica_names_no_leader() {
    let mut map = build_map();
    map.nodes.extend(build_moved_map().nodes);
    let moved_map = Arc::new(ClusterMap { nodes: map.nodes.clone(), ..build_moved_map() });
    let mut harness = Harness::new_cold(build_settings());
    harness.silent_nodes.extend([2, 3]);
    for shard_id in [1, 2] {
        harness.submit(Operation::VerifyShard { shard_id: ShardId(shard_id) });
    }
    harness.answer_map_request(map.clone());
    loop {
        let sent = harness.wait_for_request().expect("the operations ended before reaching a moved replica");
        match &sent.request.body {
            _ if (2..=3).contains(&sent.node) => harness.disconnect(sent.connection, Disconnect::Lost),
            RequestBody::GetMap { .. } => harness.answer(&sent, Ok(Reply::Map(Arc::new(map.clone())))),
            RequestBody::GetShards { positions } => {
                assert_eq!(positions.len(), 2);
                harness.answer(&sent, Ok(Reply::Map(moved_map.clone())));
            }
            _ if sent.node == 1 => harness.answer(&sent, Err(Rejection::NotLeader { leader: None })),
            _ => return,
        }
    }
}

#[test]
fn return_to_the_endpoints_when_every_known_node_is_gone() {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([1, 2, 3]);
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    while let Some(sent) = harness.wait_for_request() {
        match sent.node {
            0 => harness.answer(&sent, Ok(Reply::Map(Arc::new(build_moved_map())))),
            1..=3 => harness.disconnect(sent.connection, Disconnect::Lost),
            _ => return assert_eq!((sent.node, get_shard_id(&sent)), (4, ShardId(1))),
        }
    }
    panic!("the operation ended with {:?}", harness.results);
}

#[test]
fn probe_suspect_nodes_when_every_known_replica_is_unreachable() {
    let mut map = build_map();
    map.nodes.extend(build_moved_map().nodes);
    let mut harness = Harness::new_cold(build_settings());
    harness.silent_nodes.extend(0..=6);
    harness.submit(Operation::GetStatus);
    harness.answer_map_request(map);
    while let Some(sent) = harness.wait_for_request() {
        harness.disconnect(sent.connection, Disconnect::Lost);
    }
    harness.take_output();
    harness.advance_time(5000);
    harness.silent_nodes.retain(|&node| node <= 3);
    harness.submit(Operation::VerifyShard { shard_id: ShardId(1) });
    // Every node but the random one that has sent the map is still suspect.
    let (receiver, map_sender) = wait_for_request_on_moved_replica(&mut harness);
    assert_eq!(receiver, map_sender);
}

#[test]
fn find_an_unknown_shard_through_any_node() {
    let mut harness = Harness::new();
    harness.submit(Operation::VerifyShard { shard_id: ShardId(9) });
    let stale_node = harness.take_any_request();
    harness.answer(&stale_node, Err(Rejection::WrongShard(Vec::new())));
    let mut child = ShardDescriptor { id: ShardId(9), generation: 2, ..build_map().shards.remove(1) };
    child.range.start = Position::from_slot(SLOT_COUNT - 1);
    child.nodes.reverse();
    let sent = harness.wait_for_request().unwrap();
    harness.answer(&sent, Err(Rejection::WrongShard(vec![child])));
    assert_eq!(get_shard_id(&harness.take_request(3)), ShardId(9));
}

#[test]
fn assemble_100_000_shards_from_overlapping_pages() {
    let build_bound = |index: u32| match index {
        100_000 => Position::from_slot(SLOT_COUNT),
        _ => Position::new((index / 2) as u16, BucketId(index % 2), &[]),
    };
    let build_shard = |index: u32| ShardDescriptor {
        id: ShardId(u64::from(index) + 1),
        generation: 1,
        range: PositionRange { start: build_bound(index), end: build_bound(index + 1) },
        next_id: (index < 99_999).then_some(ShardId(u64::from(index) + 2)),
        nodes: [1, 2, 3].map(NodeId).into(),
        ..ShardDescriptor::default()
    };
    let map = ClusterMap { shards: (0..100_000).map(build_shard).collect(), ..build_map() };
    let mut harness = Harness::new_cold(build_settings());
    harness.submit(build_get());
    while harness.core.get_map().is_none() {
        let RequestBody::GetMap { start, .. } = &harness.requests[0].request.body else {
            panic!("expected GetMap")
        };
        let shards =
            map.shards[map.find_shard_index(start).saturating_sub(1)..].iter().take(7000).cloned().collect();
        harness.answer_map_request(ClusterMap { shards, ..build_map() });
    }
    assert!(**harness.core.get_map().unwrap() == map);
}

#[test]
fn follow_the_redirect_of_an_unknown_shard_after_waiting_for_the_budget() {
    let mut harness = Harness::new();
    harness.submit_with_options(
        Operation::VerifyShard { shard_id: ShardId(9) },
        build_options(60_000, 1, RetryPolicy::Backoff),
    );
    let mut sent = harness.take_any_request();
    for _ in 0..8 {
        // Each rejected read takes what the budget has left.
        (0..20).for_each(|_| {
            harness.submit_with_options(build_get(), build_options(1, 2, RetryPolicy::Backoff))
        });
        while let Some(read) = harness.requests.pop_front() {
            harness.answer(&read, Err(OVERLOADED));
        }
        harness.advance_time(60);
        harness.requests.clear();
        harness.results.clear();
        let leader = sent.node % 3 + 1;
        harness.answer(&sent, build_redirect(leader));
        sent = harness.wait_for_request().unwrap();
        assert_eq!(sent.node, leader);
    }
}

#[test]
fn spread_the_map_pages_of_many_clients_over_the_seeds_and_the_nodes() {
    let (mut seeds, mut nodes) = (std::collections::BTreeSet::new(), std::collections::BTreeSet::new());
    let mut first_page = build_large_map(30);
    first_page.shards.truncate(1);
    first_page.shards[0].next_id = Some(ShardId(2));
    for seed in 0..100 {
        let settings = CoreSettings::new((101..=109).map(|port| format!("endpoint:{port}")).collect());
        let mut harness =
            Harness { core: ClientCore::new(settings.clone(), seed), ..Harness::new_cold(settings) };
        harness.submit(build_get());
        let sent = harness.take_any_request();
        seeds.insert(sent.node);
        if seed % 4 == 0 {
            harness.answer(&sent, Ok(Reply::Proxy));
            harness.take_request(101);
        } else {
            harness.answer(&sent, Ok(Reply::Map(first_page.clone().into())));
            nodes.insert(harness.take_any_request().node);
        }
    }
    assert!(seeds.len() == 9 && nodes.len() > 20, "{seeds:?} {nodes:?}");
}
