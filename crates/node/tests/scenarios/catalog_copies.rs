//! The nodes' copies of the bucket catalog, while the controller is silent.

use zonemeta_node::Exchange;
use zonemeta_protocol::{
    CatalogBounds, CatalogChanges, CatalogEntry, CatalogQuery, CatalogSync, ControlRequest, ControlResponse,
    NodeId, Operation, Rejection, Reply, RequestBody, ShardId, ShardRequest,
};

use crate::harness::*;

/// Delivers `reply` as the node's own client would.
fn deliver_reply(cluster: &mut Cluster, node_id: NodeId, reply: Reply) {
    cluster.finish_exchange(node_id, Exchange::CatalogSync { relay_id: None, is_large: false }, Some(reply));
}

fn start_with_cached_bucket() -> (Cluster, CatalogEntry) {
    let (mut cluster, _) = Cluster::start();
    let entry = cluster.create_bucket("photos");
    for node_id in NODE_IDS {
        deliver_reply(
            &mut cluster,
            node_id,
            Reply::Control(ControlResponse::Entries(vec![entry.clone()]).into()),
        );
    }
    cluster.is_controller_silent = true;
    cluster.run_for(2 * SECOND);
    (cluster, entry)
}

fn get_cached_entry(cluster: &mut Cluster, node_id: NodeId) -> Option<CatalogEntry> {
    match cluster.call_worker(node_id, RequestBody::GetCachedBucket { name: "photos".into() }) {
        Ok(Reply::CachedBucket(entry)) => entry.map(|entry| *entry),
        result => panic!("node {node_id} answered {result:?}"),
    }
}

#[test]
fn keep_catalog_across_power_loss_of_all_nodes() {
    let (mut cluster, entry) = start_with_cached_bucket();
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.run_for(SECOND);
    for node_id in NODE_IDS {
        assert_eq!(get_cached_entry(&mut cluster, node_id).as_ref(), Some(&entry));
    }
}

#[test]
fn copy_catalog_from_another_node_after_wipe() {
    let ((mut cluster, entry), wiped_id) = (start_with_cached_bucket(), NODE_IDS[2]);
    cluster[wiped_id].wipe_disk();
    cluster[wiped_id].conditions.are_exchanges_held = true;
    cluster.run_for(3 * SECOND);
    assert_eq!(get_cached_entry(&mut cluster, wiped_id), None);
    cluster.run_node_calls(2 * SECOND);
    cluster[wiped_id].cycle_power();
    cluster.run_for(SECOND);
    assert_eq!(get_cached_entry(&mut cluster, wiped_id), Some(entry));
}

/// Returns the only sync that the node has requested since the previous call.
fn take_sync(cluster: &mut Cluster, node_id: NodeId) -> CatalogSync {
    cluster.run_for(SECOND / 10);
    let syncs = Vec::from_iter(cluster[node_id].operations.drain(..).filter_map(|operation| {
        let Operation::CallShard { request, .. } = operation else { return None };
        if let ShardRequest::Control(ControlRequest::SyncCatalog(sync)) = *request {
            Some(sync)
        } else {
            None
        }
    }));
    assert_eq!(syncs.len(), 1, "{syncs:?}");
    syncs[0]
}

fn execute_sync(cluster: &mut Cluster, node_id: NodeId) -> Reply {
    let request = ControlRequest::SyncCatalog(take_sync(cluster, node_id));
    cluster.call_leader(ShardId::CONTROLLER, ShardRequest::Control(request)).unwrap()
}

fn submit_query(cluster: &mut Cluster, node_id: NodeId) -> u64 {
    cluster.submit_body(node_id, RequestBody::QueryCatalog(CatalogQuery::GetBucket { name: "photos".into() }))
}

#[test]
fn answer_queries_only_after_one_sync_that_began_after_their_arrival() {
    let ((mut cluster, _), node_id) = (Cluster::start(), NODE_IDS[2]);
    let early_ids = [(); 20].map(|()| submit_query(&mut cluster, node_id));
    let early_reply = execute_sync(&mut cluster, node_id);
    let missing = cluster.get_bucket("photos");
    let created = cluster.create_bucket("photos");
    let late_ids = [(); 20].map(|()| submit_query(&mut cluster, node_id));
    cluster.run_for(SECOND / 10);
    deliver_reply(&mut cluster, node_id, early_reply);
    let late_reply = execute_sync(&mut cluster, node_id);
    deliver_reply(&mut cluster, node_id, late_reply);
    for (request_ids, entry) in [(early_ids, missing), (late_ids, created)] {
        let expected = Ok(Reply::Control(ControlResponse::Entry(entry).into()));
        request_ids.into_iter().for_each(|id| assert_eq!(cluster.wait_for_response(id), expected));
    }
    let unanswered_id = submit_query(&mut cluster, node_id);
    assert!(matches!(cluster.wait_for_response(unanswered_id), Err(Rejection::Overloaded { .. })));
}

#[test]
fn keep_the_updates_of_a_bucket_across_power_loss() {
    let ((mut cluster, mut entry), node_id) = (start_with_cached_bucket(), NODE_IDS[2]);
    entry.version += 1;
    entry.updates.published.generation = entry.version;
    let bounds = CatalogBounds { version: entry.version, ..CatalogBounds::default() };
    let changes = CatalogChanges { bounds, entries: vec![entry.clone()], ..CatalogChanges::default() };
    deliver_reply(&mut cluster, node_id, Reply::Control(ControlResponse::Changes(changes).into()));
    cluster.run_for(2 * SECOND);
    cluster[node_id].cycle_power();
    cluster.run_for(SECOND);
    assert_eq!(get_cached_entry(&mut cluster, node_id), Some(entry));
}

/// Restarts `node_id` with `catalog_bytes`, and passes its operations to the controller for 6 s.
fn restart_with_catalog_memory(cluster: &mut Cluster, node_id: NodeId, catalog_bytes: usize) {
    cluster[node_id].settings.catalog_bytes = catalog_bytes;
    cluster[node_id].cycle_power();
    cluster.wait_for_health();
    for _ in 0..6 {
        cluster[node_id].operations.clear();
        cluster.run_for(SECOND);
        for operation in std::mem::take(&mut cluster[node_id].operations) {
            if let Operation::CallShard { shard_id: ShardId::CONTROLLER, request, .. } = operation {
                _ = cluster.call_leader(ShardId::CONTROLLER, *request);
            }
        }
    }
}

fn find_controller_follower(cluster: &mut Cluster) -> NodeId {
    let leader = cluster.wait_for_leader(ShardId::CONTROLLER);
    NODE_IDS.into_iter().find(|&node_id| node_id != leader).unwrap()
}

#[test]
fn refuse_new_bucket_names_beyond_the_memory_of_the_smallest_node() {
    let (mut cluster, _) = Cluster::start();
    let small = find_controller_follower(&mut cluster);
    restart_with_catalog_memory(&mut cluster, small, 0);
    let (name, options) = ("photos".into(), Default::default());
    let creation = ControlRequest::CreateBucket { name, stripe_count: 1, creation_token: 7, options };
    let creation = ShardRequest::Control(creation);
    for is_stopped in [false, true] {
        if is_stopped {
            cluster[small].power_off();
            cluster.run_for(10 * SECOND);
        }
        let result = cluster.call_leader(ShardId::CONTROLLER, creation.clone());
        let Err(Rejection::InvalidArgument(message)) = &result else { panic!("{result:?}") };
        assert!(message.contains(&format!("node {small} allows 0")), "{message}");
    }
    cluster[small].power_on();
    restart_with_catalog_memory(&mut cluster, small, usize::MAX);
    cluster.call_leader(ShardId::CONTROLLER, creation).unwrap();
}

#[test]
fn reserve_the_catalog_on_every_node_and_twice_on_the_leader() {
    let (mut cluster, _) = start_with_cached_bucket();
    cluster.run_for(6 * SECOND);
    let leader = cluster.wait_for_leader(ShardId::CONTROLLER);
    for node_id in NODE_IDS {
        let account = cluster[node_id].settings.memory.get_account(zonemeta_memory::MemoryClass::Catalog);
        assert_eq!(
            account.get_used_bytes(),
            if node_id == leader { 2 << 10 } else { 1 << 10 },
            "node {node_id}"
        );
    }
}

/// journal/bugs/catalog-exceeds-memory-limit.md has the cause.
#[test]
#[should_panic(expected = "the catalog has outgrown")]
fn known_issue_exceed_catalog_memory_that_is_lowered_below_the_existing_names() {
    let (mut cluster, entry) = start_with_cached_bucket();
    let small = find_controller_follower(&mut cluster);
    restart_with_catalog_memory(&mut cluster, small, 0);
    let is_cached = get_cached_entry(&mut cluster, small) == Some(entry);
    assert!(!is_cached, "the catalog has outgrown the catalog_bytes of node {small}");
}
