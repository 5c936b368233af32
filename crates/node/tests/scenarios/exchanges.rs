//! The requests that a node repeats for itself, while their answers are late or missing.

use zonemeta_node::Exchange;
use zonemeta_protocol::{
    CatalogBounds, CatalogChanges, CatalogEntry, CatalogQuery, CatalogSync, ControlResponse, Directives,
    MapDelta, NodeId, PlacementResponse, Reply, RequestBody, SUPPORTED_VERSIONS, WIRE_VERSION,
};

use crate::harness::*;

const NODE: NodeId = NODE_IDS[0];

/// Returns the held exchanges of `node_id` that `is_selected` accepts, and forgets all.
fn take_exchanges(
    cluster: &mut Cluster,
    node_id: NodeId,
    is_selected: fn(&Exchange) -> bool,
) -> Vec<Exchange> {
    cluster[node_id].held_exchanges.drain(..).map(|(exchange, _)| exchange).filter(is_selected).collect()
}

fn count_reports(cluster: &mut Cluster) -> usize {
    take_exchanges(cluster, NODE, |exchange| *exchange == Exchange::LoadReport).len()
}

#[test]
fn send_no_report_while_one_is_outstanding_and_apply_its_late_answer() {
    for worker_count in [1, 2] {
        let (mut cluster, _) = Cluster::start_with(0, |settings| settings.worker_count = worker_count);
        cluster[NODE].conditions.are_exchanges_held = true;
        cluster.run_for(8 * SECOND);
        assert_eq!(count_reports(&mut cluster), 1);
        let map_version = cluster.get_map().version + 1;
        let map_delta = Some(MapDelta { version: map_version, ..MapDelta::default() });
        cluster.send_directives(NODE, Directives { map_delta, map_version, ..Directives::default() });
        cluster.run_for(SECOND / 4);
        assert_eq!(cluster[NODE].get_node().unwrap().map.get_map().version, map_version);
        assert_eq!(count_reports(&mut cluster), 1);
    }
}

#[test]
fn report_less_often_until_a_report_is_answered() {
    let (mut cluster, _) = Cluster::start();
    cluster[NODE].conditions.are_exchanges_held = true;
    let answer = ControlResponse::Placement(PlacementResponse::Directives(Directives::default()));
    for (reply, expected_counts) in [(None, 10..=12), (Some(Reply::Control(Box::new(answer))), 18..=20)] {
        let mut report_count = 0;
        for _ in 0..200 {
            cluster.run_for(SECOND / 10);
            for _ in 0..count_reports(&mut cluster) {
                report_count += 1;
                cluster.finish_exchange(NODE, Exchange::LoadReport, reply.clone());
            }
        }
        assert!(expected_counts.contains(&report_count), "report_count is {report_count}");
    }
}

fn store_catalog(cluster: &mut Cluster, node_id: NodeId, entry_count: u64) {
    let build_entry =
        |version| CatalogEntry { name: format!("bucket-{version}"), version, ..CatalogEntry::default() };
    let reply = Reply::Control(ControlResponse::Entries((1..=entry_count).map(build_entry).collect()).into());
    cluster.finish_exchange(node_id, Exchange::CatalogSync { relay_id: None, is_large: false }, Some(reply));
}

#[test]
fn exchange_no_equal_copies_while_the_controller_is_silent() {
    for version in SUPPORTED_VERSIONS {
        let (mut cluster, _) = Cluster::start_with(0, |settings| settings.initial_cluster_version = version);
        for node_id in NODE_IDS {
            store_catalog(&mut cluster, node_id, 500);
            cluster[node_id].conditions.are_exchanges_held = true;
        }
        let size_bytes = cluster.run_node_calls(10 * SECOND);
        // Before the latest version, each node also sends and receives the registry.
        let max_bytes = if version == WIRE_VERSION { 3000 } else { 30_000 };
        assert!((1..max_bytes).contains(&size_bytes), "size_bytes is {size_bytes} at version {version}");
    }
}

#[test]
fn repeat_no_outstanding_sync_and_replace_a_failed_relay_within_the_group() {
    let (mut cluster, _) = Cluster::start();
    // With eight nodes in the zone, the first three form a group.
    let added_ids = [(); 7].map(|()| cluster.add_node(NODE));
    for relay_id in [Some(added_ids[1]), Some(added_ids[0]), None] {
        for _ in 0..4 {
            cluster.send_directives(NODE, Directives { catalog_version: 1, ..Directives::default() });
            cluster.run_for(SECOND);
        }
        let exchange = Exchange::CatalogSync { relay_id, is_large: false };
        assert_eq!(take_exchanges(&mut cluster, NODE, |_| true), [exchange]);
        cluster.finish_exchange(NODE, exchange, None);
    }
}

#[test]
fn pass_on_the_entries_of_a_relay_whose_own_sync_is_late() {
    let (mut cluster, _) = Cluster::start();
    store_catalog(&mut cluster, NODE, 3);
    cluster.send_directives(NODE, Directives::default());
    let request = CatalogSync { number: 1, after_version: 1 };
    let result = cluster.call_worker(NODE, RequestBody::QueryCatalog(CatalogQuery::Sync(request)));
    let Ok(Reply::Control(response)) = result else { panic!("result is {result:?}") };
    let ControlResponse::Changes(CatalogChanges { bounds, entries, is_last_page, .. }) = *response else {
        panic!("response is {response:?}")
    };
    assert_eq!(
        (bounds, entries.len(), is_last_page),
        (CatalogBounds { version: 3, ..Default::default() }, 2, false)
    );
}
