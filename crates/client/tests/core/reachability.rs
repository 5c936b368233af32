//! Pings, and the requests for any node, after restarts, partitions and replaced nodes.

use std::sync::Arc;
use std::time::Duration;

use crate::harness::*;

/// Answers requests until an operation finishes. `answer_read` returns `None` for no answer.
fn run_operation(
    harness: &mut Harness,
    operation: Operation,
    map: &ClusterMap,
    answer_read: impl Fn(u16, ShardId) -> Option<Result<Reply, Rejection>>,
) -> Result<Output, Error> {
    harness.submit(operation);
    while let Some(sent) = harness.wait_for_request() {
        let result = match sent.request.body {
            _ if harness.silent_nodes.contains(&sent.node) => None,
            RequestBody::Shard(shard_id, _) => answer_read(sent.node, shard_id),
            _ => Some(Ok(Reply::Map(Arc::new(map.clone())))),
        };
        result.into_iter().for_each(|result| harness.answer(&sent, result));
    }
    harness.results.pop_front().unwrap().0
}

#[test]
fn fail_ping_unless_any_leader_answers() {
    let run_ping = |results: [Result<Reply, Rejection>; 2]| {
        let answer_read = |_, shard_id: ShardId| Some(results[shard_id.0 as usize - 1].clone());
        run_operation(&mut Harness::new(), Operation::Ping, &build_map(), answer_read)
    };
    const NO_LEADER: Result<Reply, Rejection> = Err(Rejection::NotLeader { leader: None });
    assert_eq!(run_ping([NO_LEADER; 2]).unwrap_err().code, ErrorCode::RetryLater);
    run_ping([NO_LEADER, Ok(Reply::Record(None))]).unwrap();
    run_ping([Ok(Reply::Record(None)), NO_LEADER]).unwrap();
    run_ping([Err(OVERLOADED), Err(OVERLOADED)]).unwrap();
}

/// Nodes 4 and 5 have replaced nodes 2 and 3.
fn build_map_after_replacement(version: u64) -> ClusterMap {
    let mut map = ClusterMap { version, nodes: build_large_map(5).nodes, ..build_map() };
    for shard in map.shards.iter_mut().chain([&mut map.controller]) {
        (shard.nodes, shard.generation) = ([1, 4, 5].map(NodeId).into(), 2);
    }
    map
}

#[test]
fn learn_of_replaced_followers_through_pings_and_pass_them_to_idle_client() {
    let (mut harness, mut idle, map) = (Harness::new(), Harness::new(), build_map_after_replacement(2));
    run_operation(&mut harness, Operation::Ping, &map, |_, _| Some(Ok(Reply::Record(None)))).unwrap();
    idle.core.merge_map(idle.get_now(), ClusterMap::clone(harness.core.get_map().unwrap()));
    for harness in [&mut harness, &mut idle] {
        harness.silent_nodes = (0..=3).collect();
        run_operation(harness, build_slot_read(0), &map, |_, _| Some(Ok(Reply::Record(None)))).unwrap();
    }
}

#[test]
fn adopt_voters_of_controller_from_page_that_is_not_newer() {
    for version in [0, 1] {
        let mut harness = Harness::new();
        harness.silent_nodes = [0, 2, 3].into();
        let answer_read = |node, _| Some(if node == 4 { Ok(Reply::Done) } else { build_redirect(4) });
        let operation = ControlRequest::GetBucket { name: BUCKET.into() }.into();
        run_operation(&mut harness, operation, &build_map_after_replacement(version), answer_read).unwrap();
    }
}

#[test]
fn take_changed_address_from_page_of_same_version_only_if_old_one_is_unreachable() {
    for (is_disconnected, expected_address) in [(false, "node-1:1"), (true, "moved:1")] {
        let (mut harness, mut map) = (Harness::new(), build_map());
        map.nodes[0].address = "moved:1".into();
        if is_disconnected {
            harness.disconnect_node(1);
        }
        harness.core.merge_map(harness.get_now(), map);
        harness.drain_effects();
        harness.disconnect_node(1);
        let ping = Operation::CallNode { node_id: NodeId(1), body: Box::new(RequestBody::Ping) };
        harness.core.submit(harness.get_now(), ping, Options::default());
        match harness.core.poll_effect() {
            Some(Effect::Connect { address, .. }) => assert_eq!(address, expected_address),
            effect => panic!("effect is {effect:?}; expected a dial"),
        }
    }
}

#[test]
fn look_up_bucket_while_zone_hangs_after_all_nodes_have_restarted() {
    let mut map = build_large_map(30);
    map.nodes.iter_mut().for_each(|node| node.zone = format!("zone-{}", (node.id.0 - 1) / 10));
    for zone_index in 0..3 {
        let mut harness = Harness::new_cold(build_settings());
        for node in &map.nodes {
            let ping = Operation::CallNode { node_id: node.id, body: Box::new(RequestBody::Ping) };
            run_operation(&mut harness, ping, &map, |_, _| None).unwrap();
        }
        (1..=30).for_each(|node| harness.disconnect_node(node));
        harness.advance_time(60_000);
        harness.silent_nodes = (0..=30).filter(|&node| node == 0 || (node - 1) / 10 == zone_index).collect();
        harness.submit(build_get());
        let lookup = harness.wait_for_request().unwrap();
        assert!(!harness.silent_nodes.contains(&lookup.node), "{lookup:?}");
    }
}

#[test]
fn suspect_leader_promptly_after_partition_has_delayed_its_only_answer() {
    let mut harness = Harness::new_cold(build_settings());
    harness.silent_nodes.insert(1);
    harness.submit(build_slot_read(0));
    harness.answer_next(0, Ok(Reply::Map(Arc::new(build_large_map(3)))));
    let delayed = harness.take_request(1);
    harness.advance_time(4000);
    harness.answer(&delayed, Ok(Reply::Record(None)));
    harness.take_output();
    harness.requests.clear();
    for _ in 0..10 {
        harness.advance_time(200);
        let ping = Operation::CallNode { node_id: NodeId(2), body: Box::new(RequestBody::Ping) };
        run_operation(&mut harness, ping, &build_large_map(3), |_, _| None).unwrap();
    }
    let answer_read = |_, _| Some(Ok(Reply::Record(None)));
    run_operation(&mut harness, build_slot_read(0), &build_large_map(3), answer_read).unwrap();
}

#[test]
fn get_bucket_without_controller_only_if_shard_confirms_it() {
    // The client has cached ID 1. Without `shard_settings`, the nodes run 0.3.0.
    let get_bucket = |current_id, shard_settings: Option<BucketSettings>| {
        let mut harness = Harness::new();
        let mut entry = build_entry(&[1], Some(2));
        entry.current.as_mut().unwrap().is_versioned = true;
        entry.updates.published = shard_settings.clone().unwrap_or_default();
        harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
        while let Some(sent) = harness.wait_for_request() {
            let result = match sent.request.body {
                RequestBody::Shard(ShardId(0 | 1), _) => Err(Rejection::NotLeader { leader: None }),
                RequestBody::QueryCatalog(_) => Err(OVERLOADED),
                RequestBody::Shard(_, ShardRequest::Bucket(_)) if shard_settings.is_none() => {
                    Err(Rejection::InvalidArgument(String::new()))
                }
                RequestBody::Shard(..) if sent.get_bucket_id() == current_id => Ok(shard_settings
                    .clone()
                    .map(Box::new)
                    .map_or(Reply::Record(None), Reply::BucketSettings)),
                RequestBody::Shard(..) => Err(Rejection::BucketDeleted),
                _ => Ok(Reply::CachedBucket(Some(Box::new(entry.clone())))),
            };
            harness.answer(&sent, result);
        }
        harness.results.pop_front().unwrap().0
    };
    for settings in [None, Some(BucketSettings::default())] {
        assert!(matches!(get_bucket(1, settings.clone()), Ok(Output::Bucket(bucket)) if !bucket.versioning));
        assert!(matches!(get_bucket(2, settings.clone()), Ok(Output::Bucket(bucket)) if bucket.versioning));
        assert_eq!(get_bucket(3, settings).unwrap_err().code, ErrorCode::RetryLater);
    }
    let updated = Some(BucketSettings { generation: 5, versioning: true, ..Default::default() });
    assert_eq!(get_bucket(1, updated.clone()).unwrap_err().code, ErrorCode::RetryLater);
    assert!(matches!(get_bucket(2, updated), Ok(Output::Bucket(bucket)) if bucket.versioning));
}

/// Only the leader, on its standbys, serves the shard. Both other voters are cut off from it.
#[test]
fn probe_leader_suspected_earlier_when_both_followers_name_no_leader() {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    let answer_get = |leader| {
        move |node, _| {
            Some(if node == leader {
                Ok(Reply::Record(None))
            } else {
                Err(Rejection::NotLeader { leader: None })
            })
        }
    };
    let error = run_operation(&mut harness, build_get(), &build_map(), answer_get(2)).unwrap_err();
    assert_eq!(error.code, ErrorCode::NoSuchKey);
    harness.silent_nodes.clear();
    let error = run_operation(&mut harness, build_get(), &build_map(), answer_get(1)).unwrap_err();
    assert_eq!(error.code, ErrorCode::NoSuchKey, "{error}");
}

/// Each new call renews the backoff for silence in several zones.
#[test]
fn reach_third_voter_under_steady_load_while_both_others_are_silent() {
    for interval_ms in [50, 150, 400] {
        let mut harness = Harness::new();
        for node in [1, 2, 3] {
            if node == 1 {
                harness.submit(build_get());
            }
            let result = if node < 3 { build_redirect(node + 1) } else { build_redirect(1) };
            let sent = harness.wait_for_request().unwrap();
            harness.answer(&sent, result);
        }
        let sent = harness.wait_for_request().unwrap();
        harness.answer(&sent, Ok(Reply::Record(None)));
        harness.silent_nodes.extend([1, 2]);
        let has_reached_node = (0..10_000 / interval_ms).any(|_| {
            harness.submit_with_options(build_get(), Options::with_timeout(Duration::from_secs(10)));
            harness.advance_time(interval_ms);
            harness.requests.drain(..).any(|sent| sent.node == 3)
        });
        assert!(has_reached_node, "no request reached node 3 with interval_ms={interval_ms}");
    }
}

/// Node 1 is cut off from the leader, and still names the former one, whose replica has moved away.
#[test]
fn leave_cycle_between_follower_and_former_leader() {
    let map = build_map_after_replacement(2);
    let mut harness = Harness::new();
    let answer_get = |node, shard_id: ShardId| {
        Some(match node {
            1 => build_redirect(2),
            2 => Err(Rejection::WrongShard(vec![map.shards[shard_id.0 as usize - 1].clone()])),
            _ => Ok(Reply::Record(None)),
        })
    };
    let error = run_operation(&mut harness, build_get(), &map, answer_get).unwrap_err();
    assert_eq!(error.code, ErrorCode::NoSuchKey, "{error}");
}

/// Node 1 is down, and the other members name no leader after `hold_ms`. Each call has one attempt, like a load report.
fn is_map_refreshed_by_single_attempts(hold_ms: u64) -> bool {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    run_operation(&mut harness, build_slot_read(0), &build_map(), |_, _| Some(Ok(Reply::Record(None))))
        .unwrap();
    for _ in 0..30 {
        harness.submit_with_options(build_slot_read(0), Options { max_attempts: 1, ..Options::default() });
        while let Some(sent) = harness.wait_for_request() {
            match sent.request.body {
                RequestBody::GetMap { .. } | RequestBody::GetShards { .. } => return true,
                _ if sent.node == 1 => {}
                _ => {
                    harness.advance_time(hold_ms);
                    harness.answer(&sent, Err(Rejection::NotLeader { leader: None }));
                }
            }
        }
        harness.results.clear();
    }
    false
}

#[test]
fn refresh_map_when_each_single_attempt_ends_within_two_hops() {
    assert!(is_map_refreshed_by_single_attempts(0));
    assert!(is_map_refreshed_by_single_attempts(450), "the client keeps its stale map");
}

/// The follower answers pings, but the worker of the shard is stuck.
#[test]
fn leave_relaying_follower_that_answers_only_later_requests() {
    let mut harness = Harness::new();
    harness.congested_node = Some(NodeId(1));
    run_operation(&mut harness, build_slot_read(0), &build_map(), |_, _| Some(Ok(Reply::Record(None))))
        .unwrap();
    harness.congested_node = None;
    harness.submit_with_options(build_put(None), Options::with_timeout(Duration::from_secs(10)));
    let relayed = harness.take_any_request();
    assert!(relayed.is_relayed, "{relayed:?}");
    let has_left_follower = (0..40).any(|_| {
        harness.advance_time(100);
        let node_id = NodeId(relayed.node);
        harness.submit(Operation::CallNode { node_id, body: Box::new(RequestBody::Ping) });
        harness.requests.drain(..).any(|sent| sent.node != relayed.node)
    });
    assert!(has_left_follower, "the put waits only for node {}", relayed.node);
}

/// Node 1 has failed. Node 2 answers pings, but the worker of the shard is stuck. Starts a read every 100 ms.
fn assert_third_voter_is_asked(read_count: usize, timeout: Duration) {
    let mut harness = Harness::new();
    harness.silent_nodes.insert(1);
    let has_asked_third_voter = (0..read_count).any(|_| {
        harness.submit_with_options(build_slot_read(0), Options::with_timeout(timeout));
        harness.submit(Operation::CallNode { node_id: NodeId(2), body: Box::new(RequestBody::Ping) });
        harness.advance_time(100);
        harness
            .requests
            .drain(..)
            .any(|sent| sent.node == 3 && matches!(sent.request.body, RequestBody::Shard(..)))
    });
    assert!(has_asked_third_voter, "every call waits for node 2; timeout is {timeout:?}");
}

#[test]
fn leave_stuck_successor_while_new_calls_keep_arriving() {
    for timeout_ms in [400, 1_000, 10_000] {
        assert_third_voter_is_asked(40, Duration::from_millis(timeout_ms));
    }
}

#[test]
fn leave_stuck_successor_with_short_timeouts() {
    for timeout_ms in [50, 100, 200, 300] {
        assert_third_voter_is_asked(20, Duration::from_millis(timeout_ms));
    }
}

/// Each answer ends the series of timeouts.
#[test]
fn stay_at_leader_that_rejects_calls_between_short_timeouts() {
    let mut harness = Harness::new();
    for _ in 0..20 {
        harness.submit_with_options(build_slot_read(0), Options::with_timeout(Duration::from_millis(100)));
        harness.take_request(1);
        harness.advance_time(50);
        harness.submit(Operation::CallNode { node_id: NodeId(1), body: Box::new(RequestBody::Ping) });
        harness.advance_time(60);
        harness.submit_with_options(build_slot_read(0), build_options(100, 1, RetryPolicy::Backoff));
        harness.answer_next(1, Err(OVERLOADED));
    }
}

/// Node 1 answers only pings. Nodes 2 and 3 are suspect, and `serving_node` leads according to `map`.
fn assert_stuck_leader_is_left(map: &ClusterMap, serving_node: u16) {
    let mut harness = Harness::new();
    harness.silent_nodes.extend([2, 3]);
    for node in [2, 3, 1] {
        let ping = Operation::CallNode { node_id: NodeId(node), body: Box::new(RequestBody::Ping) };
        harness.submit_with_options(ping, build_options(100, 1, RetryPolicy::Backoff));
        harness.advance_time(5_000);
    }
    harness.submit(build_slot_read(0));
    harness.silent_nodes.remove(&serving_node);
    for _ in 0..45 {
        harness.submit(Operation::CallNode { node_id: NodeId(1), body: Box::new(RequestBody::Ping) });
        harness.advance_time(100);
        while let Some(sent) = harness.requests.pop_front() {
            match sent.request.body {
                RequestBody::Shard(..) if sent.node == serving_node => return,
                RequestBody::Shard(..) => {}
                _ => harness.answer(&sent, Ok(Reply::Map(Arc::new(map.clone())))),
            }
        }
    }
    panic!("no read has reached serving_node={serving_node}");
}

#[test]
fn refresh_map_when_stuck_leader_has_only_suspect_followers() {
    assert_stuck_leader_is_left(&build_map_after_replacement(2), 4);
}

#[test]
fn probe_suspect_followers_of_stuck_leader() {
    assert_stuck_leader_is_left(&build_map(), 3);
}

/// The calls use up the budget during an election. Their attempts end together, and with them the search.
#[test]
fn resume_redirected_calls_without_tokens_once_leader_serves_their_shard() {
    let mut harness = Harness::new();
    (0..16).for_each(|_| harness.submit(build_slot_read(0)));
    while harness.now_ms < 2_001 {
        harness.answer_in_rounds(|_| Err(Rejection::NotLeader { leader: None }));
        harness.advance_time(1);
    }
    harness.submit(build_slot_read(0));
    let mut redirect_count = 0;
    for _ in 0..300 {
        harness.answer_in_rounds(|sent| {
            redirect_count += usize::from(sent.node != 1);
            if sent.node == 1 { Ok(Reply::Record(None)) } else { build_redirect(1) }
        });
        harness.advance_time(1);
    }
    assert_eq!(harness.results.len(), 17);
    assert!(redirect_count <= 1, "redirect_count is {redirect_count}; expected at most 1");
}

/// The call uses the route for any node.
#[test]
fn leave_stuck_node_for_shard_that_the_map_lacks() {
    let mut harness = Harness::new();
    let operation =
        Operation::CallShard { shard_id: ShardId(9), request: ShardRequest::StartVerification.into() };
    harness.submit_with_options(operation, Options::with_timeout(Duration::from_secs(10)));
    let stuck = harness.take_any_request().node;
    let has_left_node = (0..40).any(|_| {
        harness.advance_time(100);
        harness.submit(Operation::CallNode { node_id: NodeId(stuck), body: Box::new(RequestBody::Ping) });
        harness
            .requests
            .drain(..)
            .any(|sent| sent.node != stuck && matches!(sent.request.body, RequestBody::Shard(..)))
    });
    assert!(has_left_node, "the call waits only for node {stuck}");
}

/// No call has a second attempt.
#[test]
fn leave_stuck_leader_with_single_attempts() {
    let mut harness = Harness::new();
    let has_left_leader = (0..20).any(|_| {
        harness.submit_with_options(build_slot_read(0), Options::with_timeout(Duration::from_millis(300)));
        harness.advance_time(50);
        harness.submit(Operation::CallNode { node_id: NodeId(1), body: Box::new(RequestBody::Ping) });
        harness.advance_time(50);
        harness
            .requests
            .drain(..)
            .any(|sent| sent.node != 1 && matches!(sent.request.body, RequestBody::Shard(..)))
    });
    assert!(has_left_leader, "every call waits for node 1");
}

/// The three former voters are cut off from their peers, but answer the client, so none is suspect.
#[test]
fn refresh_map_when_every_member_answers_without_leader() {
    let mut map = ClusterMap { version: 2, nodes: build_large_map(6).nodes, ..build_map() };
    (map.shards[0].nodes, map.shards[0].generation) = ([4, 5, 6].map(NodeId).into(), 2);
    let answer_read = |node, _| {
        Some(if node == 4 { Ok(Reply::Record(None)) } else { Err(Rejection::NotLeader { leader: None }) })
    };
    run_operation(&mut Harness::new(), build_slot_read(0), &map, answer_read).unwrap();
}

/// Nodes 1 and 2 have exchanged their addresses, so the follower at the leader's former address names that leader.
#[test]
fn refresh_map_when_address_redirects_to_itself() {
    let mut harness = Harness::new();
    harness.submit(build_slot_read(0));
    harness.answer_next(1, Err(Rejection::NotLeader { leader: Some(NodeId(1)) }));
    let is_refresh = |body: &RequestBody| matches!(body, RequestBody::GetMap { .. });
    assert!(harness.requests.iter().any(|sent| is_refresh(&sent.request.body)), "{:?}", harness.requests);
}

/// Returns a new client that has begun a get. Its seeds are nodes 1 and 2 of `map`.
fn start_first_get(seed: u64, map: &mut ClusterMap, silent_nodes: impl IntoIterator<Item = u16>) -> Harness {
    map.nodes.iter_mut().for_each(|node| node.address = format!("endpoint:{}", node.id.0));
    let settings = CoreSettings::new(vec!["endpoint:1".into(), "endpoint:2".into()]);
    let mut harness =
        Harness { core: ClientCore::new(settings.clone(), seed), ..Harness::new_cold(settings) };
    harness.silent_nodes.extend(silent_nodes);
    harness.submit(build_get());
    harness
}

#[test]
fn look_up_bucket_in_zone_of_seed_after_first_silent_node() {
    for seed in 0..50 {
        let mut map = build_large_map(18);
        let mut harness = start_first_get(seed, &mut map, (1..=18).filter(|node| node % 3 != 1));
        harness.answer_next(1, Ok(Reply::Map(Arc::new(map))));
        let nodes = [(); 2].map(|()| harness.wait_for_request().unwrap().node);
        assert!(nodes.iter().any(|node| node % 3 == 1), "seed is {seed}, and the lookups went to {nodes:?}");
    }
}

#[test]
fn avoid_node_that_was_silent_as_seed() {
    for seed in 0..20 {
        let mut map = build_map();
        let mut harness = start_first_get(seed, &mut map, [1]);
        harness.take_request(1);
        let sent = harness.wait_for_request().unwrap();
        harness.answer(&sent, Ok(Reply::Map(Arc::new(map))));
        let lookup = harness.take_any_request();
        assert_ne!(lookup.node, 1);
        harness.answer(&lookup, Ok(Reply::CachedBucket(Some(Box::new(build_entry(&[], Some(1)))))));
        harness.take_request(2);
    }
}

#[test]
fn try_each_zone_once_if_seed_is_not_in_map() {
    for seed in 0..50 {
        let mut harness = start_first_get(seed, &mut build_map(), (1..=18).filter(|node| node % 3 != 1));
        harness.answer_next(1, Ok(Reply::Map(Arc::new(build_large_map(18)))));
        let mut nodes = Vec::new();
        while nodes.last().is_none_or(|node| node % 3 != 1) {
            nodes.push(harness.wait_for_request().expect("the get has timed out").node);
        }
        assert!(nodes.len() <= 3, "seed is {seed}, and the lookups went to {nodes:?}");
    }
}
