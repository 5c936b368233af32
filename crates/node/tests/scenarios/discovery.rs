//! The exchange of registries between nodes.

use std::sync::Arc;

use zonemeta_protocol::{
    ClusterId, ClusterMap, Directives, MapDelta, NodeId, NodeInfo, Rejection, Reply, RequestBody, ShardId,
};

use crate::harness::*;
use crate::moves::move_to_new_node;

const NODE: NodeId = NODE_IDS[0];

fn exchange_registry(cluster: &mut Cluster, registry: ClusterMap) -> Result<Reply, Rejection> {
    let result = cluster.call_worker(NODE, RequestBody::ExchangeRegistry(Arc::new(registry)));
    cluster.run_for(100 * MILLISECOND);
    result
}

#[test]
fn take_nodes_only_from_newer_valid_registry_of_own_cluster() {
    let (mut cluster, _) = Cluster::start();
    let mut older = ClusterMap::clone(&cluster.get_map());
    older.nodes.push(NodeInfo { id: NodeId(9), zone: "zone-1".into(), address: "node-9:1".into() });
    let newer = ClusterMap { version: older.version + 1, ..older.clone() };
    let mut malformed = newer.clone();
    malformed.nodes[3].address.clear();
    let foreign = ClusterMap { cluster_id: ClusterId(older.cluster_id.0 ^ 1), ..newer.clone() };
    for (registry, is_valid, is_taken) in [
        (malformed, false, false),
        (foreign, false, false),
        (older.clone(), true, false),
        (newer, true, true),
    ] {
        assert_eq!(exchange_registry(&mut cluster, registry).is_ok(), is_valid);
        let map = cluster[NODE].get_node().unwrap().map.get_map();
        assert_eq!((map.find_node(NodeId(9)).is_some(), map.version), (is_taken, older.version));
    }
}

/// Returns a later version of the node's map, which has `node_id` too.
fn build_map_with_node(cluster: &Cluster, node_id: NodeId) -> ClusterMap {
    let mut map = ClusterMap::clone(&cluster[NODE].get_node().unwrap().map.get_map());
    map.version += 1;
    map.insert_nodes(vec![NodeInfo { id: node_id, zone: "zone-1".into(), address: "node:1".into() }]);
    map
}

/// Node 9 is not in the node's configuration, whose addresses override those of any registry.
#[test]
fn take_changed_address_only_from_newer_registry() {
    let (mut cluster, _) = Cluster::start();
    let mut registry = build_map_with_node(&cluster, NodeId(9));
    exchange_registry(&mut cluster, registry.clone()).unwrap();
    registry.nodes[3].address = "moved:1".into();
    for (version, expected_address) in [(registry.version - 1, "node:1"), (registry.version + 1, "moved:1")] {
        exchange_registry(&mut cluster, ClusterMap { version, ..registry.clone() }).unwrap();
        let map = cluster[NODE].get_node().unwrap().map.get_map();
        assert_eq!(map.find_node(NodeId(9)).unwrap().address, expected_address, "version is {version}");
    }
}

#[test]
fn keep_and_use_stored_registry_that_a_start_could_not_read() {
    let (mut cluster, _) = Cluster::start();
    let later = build_map_with_node(&cluster, NodeId(9));
    cluster[NODE].get_node().unwrap().map.update_map(|map| *map = later);
    // Each added node makes the node write its map.
    let registry = build_map_with_node(&cluster, NodeId(10));
    exchange_registry(&mut cluster, registry).unwrap();
    let path = cluster[NODE].settings.data_directory.join("map");
    cluster[NODE].cycle_power();
    cluster[NODE].disk.fs.set_unreadable_file(Some(&path));
    cluster.run_for(SECOND);
    let registry = build_map_with_node(&cluster, NodeId(11));
    assert_eq!(registry.find_node(NodeId(9)), None);
    exchange_registry(&mut cluster, registry).unwrap();
    cluster[NODE].disk.fs.set_unreadable_file(None);
    cluster.run_for(8 * SECOND);
    let map = cluster[NODE].get_node().unwrap().map.get_map();
    assert_eq!([9, 10, 11].map(|id| map.find_node(NodeId(id)).is_some()), [true; 3]);
}

/// Replaces the initial nodes, and restarts the new ones with `corrupt_count` corrupt `map` files. Returns whether each
/// then finds the addresses of all three. The harness delivers packets without them, unlike a real network.
fn find_peers_after_map_corruption(corrupt_count: usize) -> bool {
    let (mut cluster, _) = Cluster::start();
    let node_ids = NODE_IDS.map(|from| {
        let to = move_to_new_node(&mut cluster, ShardId::CONTROLLER, from);
        cluster.publish_descriptor(ShardId::CONTROLLER);
        to
    });
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].power_off());
    for node_id in node_ids {
        // The harness changes maps only in memory, and directives also on the disk.
        let version = cluster[node_id].get_node().unwrap().map.get_map().version + 1;
        let map_delta = Some(MapDelta { version, ..MapDelta::default() });
        cluster.send_directives(node_id, Directives { map_delta, ..Directives::default() });
    }
    cluster.run_for(SECOND);
    // As after `admin add-node`, each configuration lists the nodes that were registered at that time.
    let nodes = cluster[node_ids[2]].get_node().unwrap().map.get_map().nodes.clone();
    for node_id in node_ids {
        cluster[node_id].settings.initial_nodes = nodes[..usize::from(node_id.0)].to_vec();
    }
    cluster.discard_map_changes();
    node_ids.into_iter().for_each(|node_id| cluster[node_id].power_off());
    for &node_id in &node_ids[..corrupt_count] {
        cluster[node_id]
            .disk
            .fs
            .flip_bit(&cluster[node_id].settings.data_directory.join("map"), 100)
            .unwrap();
    }
    node_ids.into_iter().for_each(|node_id| cluster[node_id].power_on());
    node_ids.into_iter().for_each(|node_id| cluster[node_id].conditions.are_exchanges_held = true);
    cluster.run_node_calls(60 * SECOND);
    node_ids.iter().all(|&node_id| {
        let map = cluster[node_id].get_node().unwrap().map.get_map();
        node_ids.iter().all(|&peer_id| map.find_node(peer_id).is_some())
    })
}

#[test]
fn find_peers_through_the_only_intact_map_file() {
    assert!(find_peers_after_map_corruption(2));
}

#[test]
fn find_peers_when_every_map_file_is_corrupt() {
    assert!(find_peers_after_map_corruption(3), "the nodes lack each other's addresses");
}

#[test]
fn announce_moved_controller_that_no_delta_has_reported() {
    let (mut cluster, _) = Cluster::start();
    let registry = ClusterMap::clone(&cluster.get_map());
    let to = move_to_new_node(&mut cluster, ShardId::CONTROLLER, NODE_IDS[1]);
    cluster.run_for(SECOND);
    let Ok(Reply::Map(answer)) = exchange_registry(&mut cluster, registry) else { panic!("expected a map") };
    assert!(answer.controller.nodes.contains(&to) && answer.find_node(to).is_some(), "{answer:?}");
}
