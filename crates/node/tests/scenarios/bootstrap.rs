//! A cluster bootstraps once.

use zonemeta_protocol::{ClusterId, Directives, MapDelta, NodeId, NodeInfo};

use crate::harness::*;

const COORDINATOR: NodeId = NODE_IDS[0];

fn find_cluster_id(cluster: &Cluster, node_id: NodeId) -> Option<ClusterId> {
    cluster[node_id].get_node().map(|node| node.map.get_map().cluster_id)
}

fn assert_single_cluster(cluster: &mut Cluster) -> ClusterId {
    cluster.assert_recovery();
    let ids = NODE_IDS.map(|node_id| find_cluster_id(cluster, node_id));
    assert_eq!(ids, [ids[0]; 3]);
    ids[0].unwrap()
}

fn assert_no_cluster(cluster: &mut Cluster) {
    cluster.assert_throughout(3 * SECOND, "no node has a cluster", |cluster| {
        NODE_IDS.iter().all(|&node_id| find_cluster_id(cluster, node_id).is_none())
    });
}

/// Like a second `admin init`, after the first cluster was lost.
fn configure_new_cluster(cluster: &mut Cluster) {
    cluster.bootstrap.cluster_id.0 += 1;
    cluster.bootstrap.disk_ids.clear();
    for node_id in NODE_IDS {
        cluster[node_id].settings.cluster_id = Some(cluster.bootstrap.cluster_id);
        cluster[node_id].cycle_power();
    }
}

#[test]
fn rule_15_bootstraps_only_with_the_disk_of_every_node() {
    for absent_node in NODE_IDS {
        let mut cluster = Cluster::new(absent_node.0.into(), |_| ());
        cluster[absent_node].power_off();
        assert_no_cluster(&mut cluster);
        cluster[absent_node].power_on();
        assert_eq!(assert_single_cluster(&mut cluster), cluster.bootstrap.cluster_id);
    }
}

#[test]
fn rule_15_starts_no_second_cluster_after_two_nodes_are_wiped() {
    let (mut cluster, _) = Cluster::start();
    let [_, second, survivor] = NODE_IDS;
    let cluster_id = find_cluster_id(&cluster, survivor);
    let responses = cluster.network.hold_packets(|header| header.kind == Kind::Response);
    [COORDINATOR, second].into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    cluster.assert_throughout(3 * SECOND, "the coordinator waits", |c| {
        find_cluster_id(c, COORDINATOR).is_none()
    });
    cluster.network.remove_rule(responses);
    cluster.assert_throughout(3 * SECOND, "one voter elects nobody", |c| c.find_leader(SHARD).is_none());
    assert_eq!(NODE_IDS.map(|node_id| find_cluster_id(&cluster, node_id)), [cluster_id; 3]);
}

#[test]
fn rule_15_creates_no_second_cluster_on_wiped_coordinator() {
    let mut cluster = Cluster::new(0, |_| ());
    let delayed_responses = cluster.network.hold_packets(|header| header.kind == Kind::Response);
    cluster.run_for(500 * MILLISECOND);
    let first_id = find_cluster_id(&cluster, COORDINATOR).unwrap();
    cluster[COORDINATOR].wipe_disk();
    assert_no_cluster(&mut cluster);
    cluster.network.release_packets(delayed_responses);
    assert_eq!(assert_single_cluster(&mut cluster), first_id);
}

#[test]
fn rule_15_ignores_delayed_response_from_wiped_coordinator() {
    let mut cluster = Cluster::new(0, |_| ());
    let delayed_responses = cluster.network.hold_packets(|header| header.kind == Kind::Response);
    cluster.run_for(500 * MILLISECOND);
    let first_id = find_cluster_id(&cluster, COORDINATOR).unwrap();
    cluster[COORDINATOR].wipe_disk();
    configure_new_cluster(&mut cluster);
    cluster.run_for(500 * MILLISECOND);
    cluster.network.release_packets(delayed_responses);
    assert_ne!(assert_single_cluster(&mut cluster), first_id);
}

#[test]
fn rule_15_adopts_cluster_that_one_node_joined_before_coordinator_was_wiped() {
    let mut cluster = Cluster::new(0, |_| ());
    let [_, second, third] = NODE_IDS;
    cluster.network.hold_packets(move |header| header.kind == Kind::Response && header.to == third);
    cluster.wait_until("one node has joined", |cluster| find_cluster_id(cluster, second).is_some());
    let first_id = find_cluster_id(&cluster, second).unwrap();
    cluster[COORDINATOR].wipe_disk();
    cluster.run_for(SECOND);
    assert_eq!(assert_single_cluster(&mut cluster), first_id);
}

#[test]
fn bootstrap_once_when_node_is_wiped_at_each_step() {
    // The bootstrap takes the first steps. The others learn of the cluster after one join interval.
    for step_count in (1..8).chain(101..108) {
        for node_id in [COORDINATOR, NODE_IDS[2]] {
            let mut cluster = Cluster::new(0, |_| ());
            cluster.run_for(step_count * STEP);
            cluster[node_id].wipe_disk();
            cluster.run_for(SECOND);
            // The cluster's only disk is lost.
            if node_id == COORDINATOR && NODE_IDS.iter().all(|&id| find_cluster_id(&cluster, id).is_none()) {
                configure_new_cluster(&mut cluster);
            }
            assert_single_cluster(&mut cluster);
        }
    }
}

#[test]
fn bootstrap_once_when_node_crashes_at_each_file_operation() {
    for node_id in [COORDINATOR, NODE_IDS[2]] {
        for operation_count in 0.. {
            let mut cluster = Cluster::new(operation_count, |_| ());
            cluster[node_id].disk.fs.fail_after(Some(operation_count));
            cluster.wait_until("the node fails or is ready", |c| {
                c[node_id].exit_error.is_some() || c.is_ready(node_id)
            });
            if cluster.is_ready(node_id) {
                assert!(operation_count > 20);
                break;
            }
            cluster[node_id].disk.fs.fail_after(None);
            cluster[node_id].cycle_power();
            assert_single_cluster(&mut cluster);
            cluster.assert_disk_counts(None);
        }
    }
}

#[test]
fn join_no_new_cluster_that_lacks_a_configured_node() {
    let (mut cluster, node_id) = (Cluster::new(0, |_| ()), NODE_IDS[2]);
    let member = NodeInfo { id: NodeId(4), zone: "zone-1".into(), address: "node-4:1".into() };
    cluster.network.isolate_node(member.id);
    cluster[node_id].settings.initial_nodes.push(member);
    cluster.assert_throughout(3 * SECOND, "the node waits", |cluster| {
        find_cluster_id(cluster, node_id).is_none()
    });
}

#[track_caller]
fn assert_zone_is_refused(cluster: &mut Cluster, node_id: NodeId) {
    cluster.wait_until("the node stops", |cluster| cluster[node_id].is_stopped());
    let message = cluster[node_id].exit_error.as_ref().unwrap();
    assert!(message.contains("expected its registered zone"), "{message}");
}

#[test]
fn stop_node_whose_configured_zone_has_changed() {
    let (mut cluster, _) = Cluster::start();
    let nodes = &mut cluster[COORDINATOR].settings.initial_nodes;
    (nodes[0].zone, nodes[1].zone) = (nodes[1].zone.clone(), nodes[0].zone.clone());
    cluster[COORDINATOR].cycle_power();
    assert_zone_is_refused(&mut cluster, COORDINATOR);
    cluster[COORDINATOR].wipe_disk();
    assert_zone_is_refused(&mut cluster, COORDINATOR);
}

#[test]
fn stop_running_node_that_is_registered_in_another_zone() {
    let (mut cluster, _) = Cluster::start();
    let map = cluster.get_map();
    let added_nodes = vec![NodeInfo { zone: map.nodes[1].zone.clone(), ..map.nodes[0].clone() }];
    let map_delta = Some(MapDelta { version: map.version + 1, added_nodes, ..MapDelta::default() });
    cluster.send_directives(COORDINATOR, Directives { map_delta, ..Directives::default() });
    assert_zone_is_refused(&mut cluster, COORDINATOR);
}

#[test]
fn start_no_second_cluster_while_added_node_is_down() {
    let (mut cluster, _) = Cluster::start();
    let added = cluster.add_node(COORDINATOR);
    cluster[added].power_off();
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].wipe_disk());
    assert_no_cluster(&mut cluster);
}

#[test]
fn join_no_other_cluster_than_the_configured_one() {
    let (mut cluster, [.., third]) = Cluster::start();
    cluster[third].settings.cluster_id = Some(ClusterId(cluster.bootstrap.cluster_id.0 + 1));
    cluster[third].wipe_disk();
    cluster.assert_throughout(3 * SECOND, "the node waits", |cluster| {
        !cluster[third].is_stopped() && find_cluster_id(cluster, third).is_none()
    });
}
