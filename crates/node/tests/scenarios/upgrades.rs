//! The cluster version: where it starts, and how it spreads.

use std::time::Duration;

use zonemeta_node::Input;
use zonemeta_protocol::{
    ControlResponse, Directives, MIN_WIRE_VERSION, NodeId, Output, PlacementResponse, Reply, WIRE_VERSION,
};

use crate::harness::*;

fn get_version(cluster: &Cluster, node_id: NodeId) -> u32 {
    cluster[node_id].get_node().unwrap().map.get_cluster_version()
}

#[test]
fn start_new_cluster_and_wiped_node_at_newest_version() {
    let (mut cluster, [_, wiped_node, _]) = Cluster::start();
    assert_eq!(NODE_IDS.map(|node_id| get_version(&cluster, node_id)), [WIRE_VERSION; 3]);
    cluster[wiped_node].wipe_disk();
    cluster.wait_until("the node has joined", |cluster| cluster[wiped_node].get_node().is_some());
    assert_eq!(get_version(&cluster, wiped_node), WIRE_VERSION);
}

#[test]
fn log_no_entry_of_a_newer_version_before_storing_that_version() {
    let (mut cluster, [leader, follower, late_follower]) =
        Cluster::start_with(0, |settings| settings.initial_cluster_version = MIN_WIRE_VERSION);
    cluster.put_value(SHARD, "key", 1);
    cluster.run_for(SECOND);
    let applied_index = cluster.get_applied_index(late_follower);
    cluster[late_follower].conditions.read_latency = Duration::MAX;

    let directives = Directives { cluster_version: WIRE_VERSION, ..Directives::default() };
    let response = ControlResponse::Placement(PlacementResponse::Directives(directives));
    let output = Output::Reply(Box::new(Reply::Control(Box::new(response))));
    cluster[leader].push_input(Input::ExchangeResult(zonemeta_node::Exchange::LoadReport, Ok(output)));
    cluster.wait_until("the leader has the version", |cluster| get_version(cluster, leader) == WIRE_VERSION);
    cluster.put_value(SHARD, "key", 2);
    cluster.run_for(SECOND / 5);
    assert_eq!(get_version(&cluster, follower), WIRE_VERSION);
    assert_eq!(get_version(&cluster, late_follower), MIN_WIRE_VERSION);
    assert_eq!(cluster.get_applied_index(late_follower), applied_index);

    cluster[late_follower].conditions.read_latency = STEP;
    cluster.wait_until("the entry is applied", |cluster| {
        cluster.get_applied_index(late_follower) > applied_index
    });
    assert_eq!(get_version(&cluster, late_follower), WIRE_VERSION);
}
