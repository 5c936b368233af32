//! Changes to a shard's order of preference.

use zonemeta_protocol::{Reconfiguration, Rejection, Reply, ShardChange, ShardRequest};

use crate::harness::*;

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

#[test]
fn shed_some_leaders_of_an_overloaded_survivor_and_take_them_back() {
    let (mut cluster, [first, _, third]) = Cluster::start_with(0, |settings| {
        (settings.shards_per_node, settings.round_cost) = (8, 1);
    });
    cluster[third].power_off();
    cluster.run_for(10 * SECOND);
    let leader_count = cluster.count_leaders(first);
    let request = cluster.build_get(SHARD, "key");
    for _ in 0..5000 {
        for _ in 0..8 {
            cluster.submit_request(first, SHARD, request.clone());
        }
        cluster.run_step();
    }
    let remaining_count = cluster.count_leaders(first);
    assert!(
        (1..leader_count).contains(&remaining_count),
        "{remaining_count} of {leader_count} leaders remain"
    );
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.count_leaders(first), leader_count);
}
