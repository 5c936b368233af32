//! Shards move between the workers of a node.

use zonemeta_protocol::{NodeId, ShardId};

use crate::harness::*;

fn start_cluster(seed: u64) -> (Cluster, [NodeId; 3]) {
    Cluster::start_with(seed, |settings| {
        settings.shards_per_node = 2;
        (settings.worker_count, settings.checkpoint_bytes, settings.log.segment_bytes) =
            (2, 16 << 10, 8 << 10)
    })
}

fn find_worker(cluster: &Cluster, node_id: NodeId, shard_id: ShardId) -> usize {
    cluster[node_id].get_node().unwrap().assignment.find_shard_worker(shard_id)
}

/// Moves [`SHARD`] to the other of two workers.
pub fn start_migration(cluster: &mut Cluster, node_id: NodeId) -> bool {
    let source_index = find_worker(cluster, node_id, SHARD);
    cluster[node_id].get_workers()[source_index].start_migration(SHARD, 1 - source_index)
}

fn count_migrations(cluster: &Cluster, node_id: NodeId) -> u64 {
    cluster.sum_statistic(&[node_id], |statistics| statistics.migration_count)
}

#[test]
fn answer_every_request_without_an_election_while_a_shard_migrates() {
    let (mut cluster, [leader, follower, _]) = start_cluster(0);
    let (election_count, mut request_ids) = (cluster.count_elections(), Vec::new());
    for index in 0..600 {
        if index % 7 == 0 {
            start_migration(&mut cluster, NODE_IDS[index % 3]);
        }
        request_ids.push(cluster.submit_put(leader, SHARD, &format!("key-{index}"), 1));
        request_ids.push(cluster.submit_request(leader, SHARD, cluster.build_get(SHARD, "key-0")));
        cluster.run_step();
    }
    request_ids.into_iter().for_each(|id| _ = cluster.wait_for_response(id).unwrap());
    let migration_counts = [leader, follower].map(|node_id| count_migrations(&cluster, node_id));
    assert!(migration_counts.iter().all(|&count| count >= 20), "{migration_counts:?}");
    assert_eq!(cluster.count_elections(), election_count);
    cluster.assert_recovery();
}

fn assert_recovery_from_power_loss(cluster: &mut Cluster) {
    NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.assert_recovery();
    cluster.assert_disk_counts(None);
}

#[test]
fn recover_from_power_loss_at_each_step_of_a_migration() {
    for step_count in 0..16 {
        let (mut cluster, [leader, ..]) = start_cluster(step_count);
        cluster.put_values(SHARD, 6, 1);
        assert!(NODE_IDS.into_iter().all(|node_id| start_migration(&mut cluster, node_id)));
        for index in 0..step_count {
            cluster.submit_put(leader, SHARD, &format!("pending-{index}"), 1);
            cluster.run_step();
        }
        assert_recovery_from_power_loss(&mut cluster);
    }
}

#[test]
fn release_no_log_until_the_target_has_restated_the_shard() {
    let (mut cluster, [_, follower, _]) = start_cluster(0);
    let source_index = find_worker(&cluster, follower, SHARD);
    let other_id = (2..=6).map(ShardId).find(|&id| find_worker(&cluster, follower, id) == source_index);
    let count_releases = |cluster: &mut Cluster| {
        cluster[follower].log_releases.clear();
        cluster.put_values(other_id.unwrap(), 40, 1);
        cluster[follower].log_releases.iter().filter(|&&index| index == source_index).count()
    };
    cluster[follower].conditions.are_migrations_delayed = true;
    assert!(start_migration(&mut cluster, follower));
    cluster.run_step();
    assert_eq!(count_releases(&mut cluster), 0);
    cluster[follower].conditions.are_migrations_delayed = false;
    assert!(count_releases(&mut cluster) > 0);
    assert_recovery_from_power_loss(&mut cluster);
}

#[test]
fn move_shards_from_a_busy_worker_until_the_loads_are_even() {
    let (mut cluster, [node_id, ..]) =
        Cluster::start_with(0, |settings| (settings.worker_count, settings.shards_per_node) = (2, 8));
    let count_shards =
        |cluster: &Cluster| (1..=24).filter(|&id| find_worker(cluster, node_id, ShardId(id)) == 0).count();
    let mut counts = Vec::new();
    for _ in 0..48 {
        // A shard costs worker 0 twice as much time.
        let count = count_shards(&cluster);
        cluster[node_id].conditions.worker_loads = vec![0.08 * count as f64, 0.04 * (24 - count) as f64];
        cluster.write_for(50 * MILLISECOND, 250 * MILLISECOND);
        counts.push(count);
    }
    assert!(counts[0] == 12 && counts[32..] == [8; 16], "{counts:?}");
    cluster.assert_recovery();
}
