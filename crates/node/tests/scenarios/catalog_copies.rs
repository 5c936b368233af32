//! The nodes' copies of the bucket catalog, while the controller is silent.

use zonemeta_node::Input;
use zonemeta_protocol::{
    CatalogEntry, ControlRequest, ControlResponse, NodeId, Operation, Output, Rejection, Reply, RequestBody,
    ShardId, ShardRequest,
};

use crate::harness::*;

/// Delivers `reply` as the node's own client would.
fn deliver_reply(cluster: &mut Cluster, node_id: NodeId, reply: Reply) {
    cluster[node_id].send_input(0, Input::OperationResult(Ok(Output::Reply(Box::new(reply)))));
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
    cluster[wiped_id].operations.clear();
    cluster.run_for(3 * SECOND);
    assert_eq!(get_cached_entry(&mut cluster, wiped_id), None);
    for operation in std::mem::take(&mut cluster[wiped_id].operations) {
        if let Operation::CallNode { node_id, body } = operation {
            let reply = cluster.call_worker(node_id, *body).unwrap();
            deliver_reply(&mut cluster, wiped_id, reply);
        }
    }
    cluster.run_for(2 * SECOND);
    cluster[wiped_id].cycle_power();
    cluster.run_for(SECOND);
    assert_eq!(get_cached_entry(&mut cluster, wiped_id), Some(entry));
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

/// journal/catalog-exceeds-memory-limit.md has the cause.
#[test]
#[should_panic(expected = "the catalog has outgrown")]
fn known_issue_exceed_catalog_memory_that_is_lowered_below_the_existing_names() {
    let (mut cluster, entry) = start_with_cached_bucket();
    let small = find_controller_follower(&mut cluster);
    restart_with_catalog_memory(&mut cluster, small, 0);
    let is_cached = get_cached_entry(&mut cluster, small) == Some(entry);
    assert!(!is_cached, "the catalog has outgrown the catalog_bytes of node {small}");
}
