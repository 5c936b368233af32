//! Data that exceeds the bandwidth of a link delays no control message and no other shard, and is sent once.

use std::time::Duration;

use zonemeta_protocol::{
    Location, MIN_WIRE_VERSION, Mutation, NodeId, ObjectContent, Rejection, Reply, RequestBody, ShardId,
    ShardRequest, WIRE_VERSION, WriteOutcome,
};

use crate::harness::*;

const BYTES_PER_SECOND: usize = 200_000;
const PADDING_BYTES: usize = 6000;

fn build_large_put(cluster: &mut Cluster, shard_id: ShardId, key: &str, location_count: u64) -> ShardRequest {
    let build_location = |index: u64| Location {
        volume_id: index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 11,
        length: Some((1 << 40) + index * index),
        ..Location::default()
    };
    let locations = (0..location_count).map(build_location).collect();
    let mut content = ObjectContent { locations, ..ObjectContent::default() };
    content.metadata.insert("padding".into(), "é".repeat(PADDING_BYTES / 2));
    let mut write = cluster.build_put(shard_id, key, 0);
    write.mutation = Mutation::Put(content);
    ShardRequest::Write(write)
}

fn write_large_puts(cluster: &mut Cluster, shard_id: ShardId, put_count: usize) {
    for index in 0..put_count {
        let put = build_large_put(cluster, shard_id, &format!("large-{index}"), 0);
        let result = cluster.call_leader(shard_id, put);
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
    }
}

fn copy_data(cluster: &mut Cluster, from: NodeId, to: NodeId) -> RuleId {
    cluster.network.copy_packets(move |header| {
        (header.from, header.to) == (from, to) && matches!(header.kind, Kind::Append | Kind::Fragment)
    })
}

fn count_copied_bytes(cluster: &Cluster, rule_id: RuleId) -> usize {
    cluster.network.get_packets(rule_id).iter().map(|packet| packet.bytes.len()).sum()
}

#[test]
fn elect_and_write_behind_backlog_of_another_shard_at_every_version() {
    for (version, worker_count) in (MIN_WIRE_VERSION..=WIRE_VERSION).zip([1, 2].into_iter().cycle()) {
        let (mut cluster, [leader, successor, third]) = Cluster::start_with(0, |settings| {
            (settings.initial_cluster_version, settings.worker_count) = (version, worker_count)
        });
        cluster.network.limit_byte_rate(leader, third, BYTES_PER_SECOND);
        // The link takes 9 s for these.
        write_large_puts(&mut cluster, SHARD, 300);
        cluster[successor].power_off();
        let start = cluster.time;
        cluster.run_for(700 * MILLISECOND);
        for shard in cluster.get_map().shards.iter().filter(|shard| shard.id != SHARD) {
            cluster.put_value(shard.id, "key", 1);
        }
        let duration = cluster.time - start;
        assert!(duration < 3 * SECOND, "version={version}, duration={duration:?}");
    }
}

#[test]
fn move_leaders_from_node_that_cannot_receive_or_send_its_data() {
    for is_inbound in [true, false] {
        let (mut cluster, [limited, peers @ ..]) = Cluster::start();
        for peer in peers {
            let (from, to) = if is_inbound { (peer, limited) } else { (limited, peer) };
            cluster.network.limit_byte_rate(from, to, BYTES_PER_SECOND / 2);
        }
        // Each shard gets three times the rate of a link.
        let has_moved = (0..300).any(|index| {
            for shard in &cluster.get_map().shards {
                let put = build_large_put(&mut cluster, shard.id, &format!("large-{index}"), 0);
                cluster.submit_request(shard.nodes[0], shard.id, put);
            }
            cluster.run_for(20 * MILLISECOND);
            cluster.find_leader(SHARD).is_some_and(|leader| leader != limited)
        });
        assert!(has_moved, "is_inbound={is_inbound}");
    }
}

#[test]
fn send_backlog_once_also_across_a_gap_in_heartbeats() {
    for gap in [Duration::ZERO, SECOND] {
        let (mut cluster, [leader, _, third]) = Cluster::start();
        cluster.network.limit_byte_rate(leader, third, BYTES_PER_SECOND);
        let data = copy_data(&mut cluster, leader, third);
        let put_count = 250;
        write_large_puts(&mut cluster, SHARD, put_count);
        let silence = (cluster.network)
            .hold_packets(move |header| header.kind == Kind::NodeHeartbeat && header.has_endpoint(third));
        cluster.run_for(gap);
        cluster.network.remove_rule(silence);
        let applied_index = cluster.get_applied_index(leader);
        cluster.wait_until("the follower catches up", |c| c.get_applied_index(third) >= applied_index);
        cluster.run_for(3 * SECOND);
        let ratio = count_copied_bytes(&cluster, data) as f64 / (put_count * PADDING_BYTES) as f64;
        assert!((1.0..1.2).contains(&ratio), "gap={gap:?}, ratio={ratio}");
    }
}

#[test]
fn repeat_lost_append_once_for_heartbeats_that_queued_together() {
    let (mut cluster, [leader, _, third]) = Cluster::start();
    let loss = cluster.network.hold_packets(move |header| header.to == third && header.kind == Kind::Append);
    write_large_puts(&mut cluster, SHARD, 2);
    cluster.network.remove_rule(loss);
    cluster.wait_for_message(SHARD, Kind::HeartbeatResponse);
    // The leader probes, and the answers to its appends and its next heartbeats are held.
    cluster.wait_for_message(SHARD, Kind::AppendResponse);
    let responses = cluster.network.hold_packets(move |header| {
        header.from == third && header.is_message(SHARD, Kind::HeartbeatResponse)
    });
    let loss = cluster.network.hold_packets(move |header| header.to == third && header.kind == Kind::Append);
    cluster.run_for(3 * SECOND);
    let response_count = cluster.network.get_packets(responses).len();
    assert!((3..12).contains(&response_count), "response_count={response_count}");
    let data = copy_data(&mut cluster, leader, third);
    cluster.network.release_packets(responses);
    cluster.run_for(20 * MILLISECOND);
    assert_eq!(count_copied_bytes(&cluster, data) / PADDING_BYTES, 2);
    [loss, responses].into_iter().for_each(|rule_id| cluster.network.remove_rule(rule_id));
    cluster.assert_recovery();
}

#[test]
fn confirm_read_between_fragments_of_large_entry() {
    let (mut cluster, [leader, successor, third]) = Cluster::start();
    cluster[successor].power_off();
    cluster.run_for(2 * SECOND);
    cluster.network.limit_byte_rate(leader, third, BYTES_PER_SECOND / 4);
    let put = build_large_put(&mut cluster, SHARD, "large", 10_000);
    let (start, request_id) = (cluster.time, cluster.submit_request(leader, SHARD, put));
    cluster.run_for(1500 * MILLISECOND);
    let read_start = cluster.time;
    assert_eq!(cluster.get_value(SHARD, "key"), None);
    assert!(cluster.time - read_start < 400 * MILLISECOND, "the read took {:?}", cluster.time - read_start);
    assert!(!cluster.has_response(request_id), "got {:?}", cluster.wait_for_response(request_id));
    cluster.wait_for_commit(request_id);
    assert!(!cluster.list_packets(start, |header| header.kind == Kind::Fragment).is_empty());
}

#[test]
fn keep_throughput_over_long_round_trip() {
    let mut cluster = Cluster::new(0, |_| ());
    cluster.network.delay = 60 * MILLISECOND;
    cluster.wait_for_health();
    cluster.run_for(10 * SECOND);
    let leader = cluster.wait_for_leader(SHARD);
    // 6 MB/s fill the initial window eleven times per round trip.
    let mut request_ids = Vec::new();
    for index in 0..2000 {
        let put = build_large_put(&mut cluster, SHARD, &format!("large-{index}"), 0);
        request_ids.push(cluster.submit_request(leader, SHARD, put));
        cluster.run_step();
    }
    let duration = cluster.wait_until("the last put commits", |c| c.has_response(request_ids[1999]));
    assert!(duration < 150 * MILLISECOND, "duration={duration:?}");
    request_ids.into_iter().for_each(|request_id| cluster.wait_for_commit(request_id));
}

#[test]
fn drop_relayed_answers_that_expire_in_queue() {
    let (mut cluster, [leader, follower, _]) = Cluster::start();
    write_large_puts(&mut cluster, SHARD, 1);
    cluster.network.limit_byte_rate(leader, follower, BYTES_PER_SECOND);
    let answers = cluster.network.copy_packets(move |header| {
        header.from == leader && matches!(header.kind, Kind::Relay | Kind::Fragment)
    });
    // The link would take 9 s for the answers, and a follower waits for 3 s.
    let get = RequestBody::Relay(SHARD, cluster.build_get(SHARD, "large-0").into());
    for _ in 0..300 {
        cluster.submit_body(follower, get.clone());
    }
    cluster.run_for(3500 * MILLISECOND);
    let size_bytes = count_copied_bytes(&cluster, answers);
    assert!((2 * BYTES_PER_SECOND..4 * BYTES_PER_SECOND).contains(&size_bytes), "size_bytes={size_bytes}");
    let start = cluster.time;
    assert!(matches!(cluster.call_worker(follower, get), Ok(Reply::Record(Some(_)))));
    assert!(cluster.time - start < 300 * MILLISECOND);
}

#[test]
fn refuse_oversized_proposal_and_keep_serving() {
    let (mut cluster, [leader, follower, _]) =
        Cluster::start_with(0, |settings| settings.replication.max_entry_bytes = PADDING_BYTES);
    cluster.put_value(SHARD, "key", 1);
    let data = copy_data(&mut cluster, leader, follower);
    let put = build_large_put(&mut cluster, SHARD, "key", 0);
    assert_eq!(cluster.call_leader(SHARD, put), Err(Rejection::Indeterminate));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
    cluster.put_value(SHARD, "key", 2);
    assert!(count_copied_bytes(&cluster, data) < PADDING_BYTES);
    cluster.assert_recovery();
}
