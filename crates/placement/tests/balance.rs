//! Balance of the initial map. `cargo test -p zonemeta-placement -- --nocapture` prints the figures.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_placement::{plan_initial_map, validate_nodes};
use zonemeta_protocol::*;

const ZONES: [&str; 3] = ["a", "b", "c"];

fn build_nodes(zone_sizes: [usize; 3]) -> Vec<NodeInfo> {
    let zones = ZONES.into_iter().zip(zone_sizes).flat_map(|(zone, size)| vec![zone; size]);
    (zones.zip(1..))
        .map(|(zone, id)| NodeInfo {
            id: NodeId(id),
            zone: zone.to_owned(),
            address: format!("node{id}:7400"),
        })
        .collect()
}

fn plan_map(zone_sizes: [usize; 3], shards_per_node: usize) -> ClusterMap {
    plan_initial_map(ClusterId(1), &build_nodes(zone_sizes), shards_per_node).unwrap()
}

fn get_zone(map: &ClusterMap, node_id: NodeId) -> &str {
    &map.find_node(node_id).unwrap().zone
}

/// Returns the lowest and highest number of occurrences among the nodes of the selected zones.
fn count_per_node(
    map: &ClusterMap,
    is_zone_selected: impl Fn(&str) -> bool,
    node_ids: impl Iterator<Item = NodeId>,
) -> (usize, usize) {
    let nodes = map.nodes.iter().filter(|node| is_zone_selected(&node.zone));
    let mut counts: BTreeMap<NodeId, usize> = nodes.map(|node| (node.id, 0)).collect();
    for node_id in node_ids {
        counts.entry(node_id).and_modify(|count| *count += 1);
    }
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn count_leaders(map: &ClusterMap, lost_zone: Option<&str>) -> (usize, usize) {
    let is_live = |zone: &str| Some(zone) != lost_zone;
    let find_leader =
        |shard: &ShardDescriptor| shard.nodes.iter().copied().find(|&id| is_live(get_zone(map, id)));
    count_per_node(map, is_live, map.shards.iter().filter_map(find_leader))
}

fn count_max_peers(map: &ClusterMap) -> usize {
    let mut neighbors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for group in map.iter_groups() {
        group.nodes.iter().for_each(|&node_id| neighbors.entry(node_id).or_default().extend(&group.nodes));
    }
    neighbors.values().map(|nodes| nodes.len() - 1).max().unwrap()
}

/// Returns the most stripes of one bucket that one node leads and that one zone leads, over 1,000 buckets.
fn count_max_stripes(map: &ClusterMap, stripe_count: u16) -> (usize, usize) {
    let (mut node_max, mut zone_max) = (0, 0);
    for bucket_id in (1..=1000).map(BucketId) {
        let mut node_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
        let mut zone_counts: BTreeMap<&str, usize> = BTreeMap::new();
        for range in BucketLayout::new(bucket_id, stripe_count).iter_stripe_ranges() {
            let leader = map.shards[map.find_shard_index(&range.start)].nodes[0];
            *node_counts.entry(leader).or_default() += 1;
            *zone_counts.entry(get_zone(map, leader)).or_default() += 1;
        }
        node_max = node_counts.into_values().fold(node_max, usize::max);
        zone_max = zone_counts.into_values().fold(zone_max, usize::max);
    }
    (node_max, zone_max)
}

fn assert_well_formed(map: &ClusterMap, shards_per_node: usize) {
    assert_eq!(map.shards.len(), map.nodes.len() * shards_per_node);
    let mut bound = Position::from_slot(0);
    for (shard, id) in map.shards.iter().zip(1..) {
        assert_eq!((shard.id, &shard.range.start), (ShardId(id), &bound));
        assert!(shard.range.start < shard.range.end);
        bound = shard.range.end.clone();
    }
    assert_eq!(bound, Position::from_slot(SLOT_COUNT));
    for group in map.iter_groups() {
        let mut zones: Vec<&str> = group.nodes.iter().map(|&node_id| get_zone(map, node_id)).collect();
        zones.sort_unstable();
        assert_eq!(zones, ZONES);
    }
    let is_controller_copyset =
        |shard: &ShardDescriptor| shard.nodes.iter().all(|id| map.controller.nodes.contains(id));
    assert!(map.shards.iter().any(is_controller_copyset));
    for zone in ZONES {
        let replicas = map.shards.iter().flat_map(|shard| shard.nodes.clone());
        let (min, max) = count_per_node(map, |other| other == zone, replicas);
        assert!(max - min <= 1, "zone {zone} has {min} to {max} replicas per node");
    }
}

fn print_figures(zone_sizes: [usize; 3], map: &ClusterMap) {
    println!(
        "zones {zone_sizes:?}: peers {}, leaders {:?}, after zone loss {:?}, stripes per node and zone {:?}",
        count_max_peers(map),
        count_leaders(map, None),
        ZONES.map(|zone| count_leaders(map, Some(zone))),
        count_max_stripes(map, 16),
    );
}

#[test]
fn equal_zones_are_balanced_before_and_after_a_zone_loss() {
    for zone_size in [1, 2, 3, 4, 5, 6, 7, 16, 200, 333] {
        let map = plan_map([zone_size; 3], 16);
        print_figures([zone_size; 3], &map);
        assert_well_formed(&map, 16);
        assert_eq!(count_leaders(&map, None), (16, 16));
        assert_eq!(ZONES.map(|zone| count_leaders(&map, Some(zone))), [(24, 24); 3]);
        assert!(count_max_peers(&map) <= 8);
    }
}

#[test]
fn unequal_zones_are_balanced_before_and_after_a_zone_loss() {
    for zone_sizes in
        [[1, 1, 2], [3, 3, 4], [2, 3, 4], [7, 6, 5], [10, 10, 20], [150, 200, 250], [333, 333, 334]]
    {
        let map = plan_map(zone_sizes, 16);
        print_figures(zone_sizes, &map);
        assert_well_formed(&map, 16);
        assert_eq!(count_leaders(&map, None), (16, 16));
        for (min, max) in ZONES.map(|zone| count_leaders(&map, Some(zone))) {
            assert!(max - min <= 1, "zones {zone_sizes:?} have {min} to {max} leaders per survivor");
        }
        assert!(count_max_peers(&map) <= 14);
    }
}

#[test]
fn every_small_topology_has_a_valid_map() {
    for zone_sizes in (0..216).map(|index| [index % 6 + 1, index / 6 % 6 + 1, index / 36 + 1]) {
        for shards_per_node in [1, 2, 5, 16] {
            assert_well_formed(&plan_map(zone_sizes, shards_per_node), shards_per_node);
        }
    }
}

#[test]
fn stripes_of_a_bucket_spread_over_nodes_and_zones() {
    for (zone_size, expected_node_max) in [(1, 6), (3, 2), (6, 1), (200, 2)] {
        let map = plan_map([zone_size; 3], 16);
        let (node_max, zone_max) = count_max_stripes(&map, 16);
        assert!(
            node_max <= expected_node_max && zone_max <= 7,
            "zone_size {zone_size}: {node_max}, {zone_max}"
        );
        for stripe_count in [2, 3, 4, 8, 64] {
            let (node_max, _) = count_max_stripes(&map, stripe_count);
            let fair_share = usize::from(stripe_count).div_ceil(3 * zone_size);
            println!("{} nodes, {stripe_count} stripes: at most {node_max} per node", 3 * zone_size);
            assert!(node_max < usize::from(stripe_count) && node_max <= 2 * fair_share + 2);
        }
    }
}

#[test]
fn shards_of_a_failed_node_move_to_all_its_peers() {
    let map = plan_map([200; 3], 16);
    let mut counts: BTreeMap<&[NodeId], usize> = BTreeMap::new();
    for shard in &map.shards {
        *counts.entry(&shard.nodes[..2]).or_default() += 1;
    }
    assert_eq!(counts.into_values().max(), Some(2));
}

#[test]
fn plan_ignores_node_order_and_cluster_id() {
    let mut nodes = build_nodes([3, 4, 5]);
    nodes.reverse();
    let map = plan_initial_map(ClusterId(2), &nodes, 16).unwrap();
    assert_eq!(map.controller.nodes, [1, 4, 8].map(NodeId));
    assert_eq!(ClusterMap { cluster_id: ClusterId(1), ..map }, plan_map([3, 4, 5], 16));
}

#[test]
fn invalid_topologies_are_rejected() {
    let check_node = |change_node: fn(&mut NodeInfo), expected_text: &str| {
        let mut nodes = build_nodes([2, 1, 1]);
        change_node(&mut nodes[1]);
        let message = validate_nodes(&nodes).unwrap_err().message;
        assert!(message.contains(expected_text), "message is {message:?}");
    };
    check_node(|node| node.id = NodeId(0), "node id is 0");
    check_node(|node| node.id = NodeId(1), "unique IDs");
    check_node(|node| node.address = "node1:7400".to_owned(), "unique addresses");
    check_node(|node| node.address.clear(), "address of node 2");
    check_node(|node| node.zone.clear(), "zone of node 2");
    check_node(|node| node.zone = "d".to_owned(), "4 zones");
    for (zone_sizes, shards_per_node) in
        [([0, 0, 0], 16), ([2, 2, 0], 16), ([1, 1, 1], 0), ([1, 1, 1], 30_000)]
    {
        assert!(plan_initial_map(ClusterId(1), &build_nodes(zone_sizes), shards_per_node).is_err());
    }
}

#[test]
fn spread_peers_over_hosts_that_run_consecutive_nodes() {
    let mut nodes = build_nodes([60; 3]);
    for (index, node) in nodes.iter_mut().enumerate() {
        node.address = format!("host{}:{}", index / 5, 7400 + index % 5);
    }
    let map = plan_initial_map(ClusterId(1), &nodes, 16).unwrap();
    assert_eq!(map.controller.nodes, [1, 61, 121].map(NodeId));
    for node in &map.nodes {
        let shards = map.shards.iter().filter(|shard| shard.nodes.contains(&node.id));
        let peers = shards.flat_map(|shard| &shard.nodes).filter(|&&id| id != node.id);
        let hosts = BTreeSet::from_iter(peers.map(|&id| map.find_node(id).unwrap().get_host()));
        assert_eq!(hosts.len(), 8, "node_id={}", node.id);
    }
}
