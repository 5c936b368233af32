//! Changes to a shard's order of preference.

use zonemeta_protocol::{NodeId, Reconfiguration, Rejection, Reply, ShardChange, ShardRequest};
use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::standbys::list_standbys;

#[test]
fn follow_new_preference_with_leader_and_successor() {
    let (mut cluster, [first, second, third]) = Cluster::start();
    let descriptor = cluster.reconfigure_shard(SHARD, ShardChange::SetPreference(vec![third, second, first]));
    assert_eq!((descriptor.generation, descriptor.nodes), (2, vec![third, second, first]));
    cluster.write_until(5 * MILLISECOND, |cluster| cluster.find_leader(SHARD) == Some(third));
    cluster[second].cycle_power();
    cluster.run_for(2 * SECOND);
    cluster[third].power_off();
    assert_eq!(cluster.wait_for_leader(SHARD), second);
}

#[test]
fn ignore_reconfiguration_of_other_generation_and_reject_nonsense() {
    let (mut cluster, [first, second, third]) = Cluster::start();
    let before = cluster.read_descriptor(SHARD);
    let mut set_preference = |generation, nodes| {
        let change = ShardChange::SetPreference(nodes);
        cluster.call_leader(SHARD, ShardRequest::Reconfigure(Reconfiguration { generation, change }))
    };
    assert_eq!(set_preference(2, vec![second, first, third]), Ok(Reply::Descriptor(Box::new(before))));
    for nodes in [vec![], vec![first, first, second], vec![first, second, third, third]] {
        let result = set_preference(1, nodes);
        assert!(matches!(result, Err(Rejection::InvalidArgument(_))), "got {result:?}");
    }
}

#[test]
fn follow_new_preference_when_idle_after_slow_sync() {
    let (mut cluster, [first, second, third]) = Cluster::start();
    cluster[first].conditions.sync_latency = 140 * MILLISECOND;
    cluster.put_value(SHARD, "key", 1);
    cluster.reconfigure_shard(SHARD, ShardChange::SetPreference(vec![third, second, first]));
    cluster.run_for(SECOND);
    cluster[first].conditions.sync_latency = STEP;
    cluster.wait_until("the preferred node leads", |cluster| cluster.find_leader(SHARD) == Some(third));
}

/// Returns a cluster of 24 shards whose third node is down.
fn start_two_survivors() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes) = Cluster::start_with(0, |settings| {
        (settings.shards_per_node, settings.round_cost) = (8, 1);
    });
    cluster[nodes[2]].power_off();
    cluster.run_for(10 * SECOND);
    (cluster, nodes)
}

/// Offers the node eight times what it evaluates, for 5 s.
fn overload_node(cluster: &mut Cluster, node_id: NodeId) {
    let request = cluster.build_get(SHARD, "key");
    for _ in 0..5000 {
        for _ in 0..8 {
            cluster.submit_request(node_id, SHARD, request.clone());
        }
        cluster.run_step();
    }
}

#[test]
fn shed_some_leaders_of_an_overloaded_survivor_and_take_them_back() {
    let (mut cluster, [first, ..]) = start_two_survivors();
    let leader_count = cluster.count_leaders(first);
    overload_node(&mut cluster, first);
    let remaining_count = cluster.count_leaders(first);
    assert!(
        (1..leader_count).contains(&remaining_count),
        "{remaining_count} of {leader_count} leaders remain"
    );
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.count_leaders(first), leader_count);
}

#[test]
fn shed_leaders_that_send_snapshots_to_a_returning_node() {
    let (mut cluster, [first, _, third]) = start_two_survivors();
    let leader_count = cluster.count_leaders(first);
    cluster.network.hold_packets(|header| header.kind == Kind::SnapshotChunk);
    cluster[third].wipe_disk();
    cluster.run_for(3 * SECOND);
    assert!(cluster.list_replicas(first).iter().any(|replica| replica.repair_bytes > 0));
    overload_node(&mut cluster, first);
    let remaining_count = cluster.count_leaders(first);
    assert!(3 * remaining_count <= 2 * leader_count, "{remaining_count} of {leader_count} leaders remain");
    cluster.network.remove_all_rules();
    cluster.wait_for_health();
}

#[test]
fn shed_leaders_to_a_returned_node_that_is_still_repairing() {
    let (mut cluster, [first, second, third]) = start_two_survivors();
    overload_node(&mut cluster, second);
    cluster[third].power_on();
    cluster.run_for(SECOND);
    cluster[third].disk.set_engine_faults(EngineFaults { is_warming_cache: true, ..Default::default() });
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.count_leaders(third), 0);
    overload_node(&mut cluster, first);
    assert!(cluster.count_leaders(third) >= 3, "{} leaders", cluster.count_leaders(third));
}

#[test]
fn shed_nothing_to_a_node_that_returns_after_both_survivors_were_overloaded() {
    let (mut cluster, [first, second, third]) = start_two_survivors();
    overload_node(&mut cluster, first);
    overload_node(&mut cluster, second);
    cluster[third].power_on();
    cluster.run_for(11 * SECOND);
    for group in cluster.get_map().iter_groups().filter(|group| group.nodes[2] == third) {
        assert_ne!(cluster.find_leader(group.id), Some(third), "shard {}", group.id);
    }
}

/// Returns a cluster of 24 shards with standbys, whose third node is down and needs a snapshot of each.
fn start_slow_repair(is_receiver_limited: bool) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, _) = Cluster::start_with(0, |settings| {
        force_snapshots(settings);
        (settings.shards_per_node, settings.replication.standby_delay) = (8, 3 * SECOND);
        if (settings.node_id == NODE_IDS[2]) == is_receiver_limited {
            settings.replication.repair_bytes_per_second =
                if is_receiver_limited { 48 << 10 } else { 24 << 10 };
        }
    });
    let [first, second, third] = NODE_IDS;
    let _standby_nodes = [first, second].map(|node_id| cluster.add_node(node_id));
    cluster[third].power_off();
    cluster.get_map().shards.iter().for_each(|shard| cluster.put_values(shard.id, 100, 1));
    cluster.wait_until("the shards have standbys", |cluster| !list_standbys(cluster).is_empty());
    cluster.run_for(2 * SECOND);
    (cluster, NODE_IDS)
}

#[test]
fn return_leaders_during_a_repair_only_if_its_senders_limit_it_and_no_rows_are_missing() {
    for (is_receiver_limited, is_wiped) in [(false, false), (true, false), (false, true)] {
        let (mut cluster, [.., third]) = start_slow_repair(is_receiver_limited);
        if is_wiped {
            cluster[third].wipe_disk();
        } else {
            cluster[third].power_on();
        }
        cluster.wait_until("a leader returns", |cluster| cluster.count_leaders(third) > 0);
        let start = cluster.time;
        cluster.wait_for_health();
        let chunk_count = cluster.list_packets(start, |header| header.kind == Kind::SnapshotChunk).len();
        assert_eq!(
            chunk_count == 0,
            is_receiver_limited || is_wiped,
            "{chunk_count} chunks followed the first leader; is_wiped={is_wiped}"
        );
    }
}

#[test]
fn send_first_the_snapshots_of_shards_whose_leaders_return() {
    let (mut cluster, [first, _, third]) = start_slow_repair(false);
    cluster[third].power_on();
    let start = cluster.time;
    cluster.run_for(SECOND);
    cluster.wait_for_health();
    let is_offer = |header: &Header| header.kind == Kind::SnapshotOffer && header.from == first;
    let mut shard_ids = Vec::new();
    for shard_id in cluster.list_packets(start, is_offer).iter().filter_map(|offer| offer.shard_id) {
        shard_ids.extend((!shard_ids.contains(&shard_id)).then_some(shard_id));
    }
    let is_returning =
        Vec::from_iter(shard_ids.iter().map(|&id| cluster.get_preferred_nodes(id)[0] == third));
    assert!(is_returning[2] && is_returning.iter().rev().is_sorted(), "is_returning={is_returning:?}");
}
