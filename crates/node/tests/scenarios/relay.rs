//! A follower serves a client that cannot reach the leader.

use zonemeta_protocol::{Rejection, Reply, RequestBody, ShardRequest, WriteOutcome};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::moves::move_to_new_node;
use crate::slow_networks::lose_heartbeats;
use crate::standbys::{Outage, start_with_standbys, wait_for_standbys};

fn build_relayed_put(cluster: &mut Cluster, value: u64) -> RequestBody {
    RequestBody::Relay(SHARD, ShardRequest::Write(cluster.build_put(SHARD, "key", value)).into())
}

#[test]
fn write_and_read_through_every_voter() {
    let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.worker_count = 2);
    for (value, node_id) in (1..).zip(nodes) {
        let put = build_relayed_put(&mut cluster, value);
        let result = cluster.call_worker(node_id, put);
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
        assert_eq!(cluster.get_value(SHARD, "key"), Some(value));
        let get = cluster.build_get(SHARD, "key");
        let expected = cluster.call_leader(SHARD, get.clone());
        assert_eq!(cluster.call_worker(node_id, RequestBody::Relay(SHARD, get.into())), expected);
    }
}

#[test]
fn write_and_read_through_node_without_replica() {
    // The node shares no shard with the one that replaces it, so a replaced leader's requests take two hops.
    for replaced_index in [0, 2] {
        let (mut cluster, nodes) = Cluster::start_with(0, |settings| settings.worker_count = 2);
        let entry_node = nodes[replaced_index];
        move_to_new_node(&mut cluster, SHARD, entry_node);
        cluster.publish_descriptor(SHARD);
        cluster.wait_until("the replica is removed", |cluster| {
            cluster.find_replica(entry_node, SHARD).is_none()
        });
        cluster.run_for(3 * SECOND);
        let duplicates = cluster.network.copy_packets(|header| header.kind == Kind::Relay);
        let (start, put) = (cluster.time, build_relayed_put(&mut cluster, 1));
        let result = cluster.call_worker(entry_node, put);
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
        let count_frames =
            |cluster: &Cluster, start| cluster.list_packets(start, |header| header.kind == Kind::Relay).len();
        assert_eq!(count_frames(&cluster, start), if replaced_index == 0 { 4 } else { 2 });
        cluster.run_for(SECOND);
        let start = cluster.time;
        cluster.network.release_packets(duplicates);
        cluster.run_for(SECOND);
        assert_eq!(count_frames(&cluster, start), 0);

        let get = cluster.build_get(SHARD, "key");
        let expected = cluster.call_leader(SHARD, get.clone());
        assert_eq!(cluster.call_worker(entry_node, RequestBody::Relay(SHARD, get.into())), expected);
        cluster.network.hold_packets(move |header| header.kind == Kind::Relay && header.to == entry_node);
        let put = build_relayed_put(&mut cluster, 2);
        assert_eq!(cluster.call_worker(entry_node, put), Err(Rejection::Indeterminate));
        assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
    }
}

#[test]
fn write_and_read_through_voter_that_reaches_only_standbys() {
    for worker_count in [1, 2] {
        let Outage { mut cluster, leader, follower, .. } =
            start_with_standbys(|settings| settings.worker_count = worker_count);
        cluster.network.cut_link(leader, follower);
        cluster.run_for(5 * SECOND);
        cluster.put_value(SHARD, "key", 1);
        let entry_node = if cluster.find_leader(SHARD) == Some(leader) { follower } else { leader };
        let put = ShardRequest::Write(cluster.build_put(SHARD, "key", 3));
        for (value, body) in [(2, build_relayed_put(&mut cluster, 2)), (3, RequestBody::Shard(SHARD, put))] {
            let result = cluster.call_worker(entry_node, body);
            assert!(matches!(result, Ok(Reply::Outcome(_))), "the request was not relayed: {result:?}");
            assert_eq!(cluster.get_value(SHARD, "key"), Some(value));
        }
        let get = cluster.build_get(SHARD, "key");
        let expected = cluster.call_leader(SHARD, get.clone());
        assert_eq!(cluster.call_worker(entry_node, RequestBody::Shard(SHARD, get)), expected);
        let result =
            cluster.call_worker(entry_node, RequestBody::Shard(SHARD, ShardRequest::StartVerification));
        assert!(matches!(result, Ok(Reply::VerificationStarted { .. })), "got {result:?}");
    }
}

#[test]
fn report_unknown_outcome_only_of_write_whose_answer_is_lost() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    cluster.network.hold_packets(move |header| header.kind == Kind::Relay && header.from == leader);
    let put = build_relayed_put(&mut cluster, 1);
    assert_eq!(cluster.call_worker(follower, put), Err(Rejection::Indeterminate));
    let get = RequestBody::Relay(SHARD, cluster.build_get(SHARD, "key").into());
    assert_eq!(cluster.call_worker(follower, get), Err(Rejection::NotLeader { leader: None }));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

#[test]
fn share_frames_among_requests_for_congested_leader() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster.submit_put(leader, SHARD, "prevents-transfer", 1);
    (cluster.network.delay, cluster.network.delayed_node) = (100 * MILLISECOND, Some(leader));
    cluster.run_for(2 * SECOND);
    let (start, get) = (cluster.time, RequestBody::Relay(SHARD, cluster.build_get(SHARD, "key").into()));
    let request_ids = [(); 100].map(|()| {
        cluster.run_for(10 * MILLISECOND);
        cluster.submit_body(follower, get.clone())
    });
    for request_id in request_ids {
        assert_eq!(cluster.wait_for_response(request_id), Ok(Reply::Record(None)));
    }
    let frame_count = cluster.list_packets(start, |header| header.kind == Kind::Relay).len();
    assert!(frame_count <= 50, "100 requests and their responses took {frame_count} frames");
}

#[test]
fn hold_request_through_slow_election_after_failure_of_leader() {
    let (mut cluster, [leader, successor, _]) = Cluster::start();
    let acknowledgements = cluster.network.hold_messages(SHARD, Kind::AppendResponse);
    cluster[leader].power_off();
    cluster.run_for(200 * MILLISECOND);
    let request_id = cluster.submit_request(successor, SHARD, cluster.build_get(SHARD, "key"));
    cluster.run_for(700 * MILLISECOND);
    assert!(!cluster.has_response(request_id));
    cluster.network.release_packets(acknowledgements);
    assert_eq!(cluster.wait_for_response(request_id), Ok(Reply::Record(None)));
}

#[test]
fn ignore_duplicate_of_relayed_request_even_after_restart() {
    for is_restarted in [false, true] {
        let (mut cluster, [leader, follower, _]) = Cluster::start();
        let duplicates = cluster.network.copy_packets(|header| header.kind == Kind::Relay);
        let put = build_relayed_put(&mut cluster, 1);
        cluster.call_worker(follower, put).unwrap();
        if is_restarted {
            cluster[leader].cycle_power();
            cluster.run_for(3 * SECOND);
        }
        let start = cluster.time;
        cluster.network.release_packets(duplicates);
        cluster.run_for(SECOND);
        assert!(cluster.list_packets(start, |header| header.kind == Kind::Relay).is_empty());
    }
}

/// The follower is down for the leader, but still follows it and names it to clients.
#[test]
fn relay_through_follower_whose_engine_accepts_no_write() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    cluster[third].disk.set_engine_faults(EngineFaults { write_pressure: 1.5, ..Default::default() });
    cluster.run_for(5 * SECOND);
    let get = cluster.build_get(SHARD, "key");
    assert_eq!(
        cluster.call_node(third, SHARD, get.clone()),
        Err(Rejection::NotLeader { leader: Some(leader) })
    );
    assert_eq!(cluster.call_worker(third, RequestBody::Relay(SHARD, get.into())), Ok(Reply::Record(None)));
}

#[test]
fn relay_through_standby_while_third_voter_is_lossy() {
    for lossy_index in [0, 2] {
        let (mut cluster, nodes) =
            Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
        let [lossy, first, second] = [0, 1, 2].map(|offset| nodes[(lossy_index + offset) % 3]);
        let standbys = [first, second].map(|node_id| cluster.add_node(node_id));
        lose_heartbeats(&mut cluster, 0.2, move |header| header.has_endpoint(lossy));
        cluster.run_for(5 * SECOND);
        cluster.network.hold_packets(move |header| {
            header.to == lossy && [Kind::Append, Kind::Relay].contains(&header.kind)
        });
        cluster.put_value(SHARD, "key", 1);
        wait_for_standbys(&mut cluster, standbys.into());
        cluster.network.cut_link(first, second);
        cluster.run_for(5 * SECOND);
        let entry_node = if cluster.find_leader(SHARD) == Some(first) { second } else { first };
        let put = build_relayed_put(&mut cluster, 2);
        let result = cluster.call_worker(entry_node, put);
        assert!(matches!(result, Ok(Reply::Outcome(_))), "the request was not relayed: {result:?}");
        assert_eq!(cluster.get_value(SHARD, "key"), Some(2));
    }
}
