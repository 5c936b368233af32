//! Several nodes whose engines accept no write, while their logs work.

use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::moves::{move_to_new_node, start_move, wait_for_move};
use crate::standbys::{Outage, start_with_standbys, wait_for_standbys};

#[test]
fn fail_over_from_second_node_whose_engine_accepts_no_write() {
    let (mut cluster, [leader, follower, third]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
    let faults = EngineFaults { write_pressure: 1.5, ..Default::default() };
    cluster[third].disk.set_engine_faults(faults);
    wait_for_standbys(&mut cluster, standbys.into());
    cluster.put_value(SHARD, "key", 1);
    cluster[leader].disk.set_engine_faults(faults);
    let failover_time = cluster.wait_for_failover(SHARD, leader);
    assert!(failover_time < 5 * SECOND, "the failover took {failover_time:?}");
    cluster.put_value(SHARD, "key", 2);
    cluster.assert_throughout(10 * SECOND, "both are down", |c| !c.is_ready(leader) && !c.is_ready(third));
}

#[test]
fn serve_reads_on_second_node_whose_engine_accepts_no_write_without_standbys() {
    let (mut cluster, [leader, follower, third]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 60 * SECOND);
    cluster.put_value(SHARD, "key", 1);
    for node_id in [third, leader] {
        cluster[node_id].disk.set_engine_faults(EngineFaults { write_pressure: 1.5, ..Default::default() });
        cluster.run_for(6 * SECOND);
    }
    assert!(cluster.is_ready(leader) && cluster.is_ready(follower));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

/// The quorum of the only live voter includes the standby. No voter on its node is needed.
#[test]
fn serve_reads_with_needed_standby_whose_engine_accepts_no_write() {
    let (mut cluster, [leader, follower, third]) =
        Cluster::start_with(0, |settings| settings.replication.standby_delay = 3 * SECOND);
    let standbys = [leader, follower].map(|node_id| cluster.add_node(node_id));
    // Another shard gives the standby's node two peers that accept writes.
    let other_id = cluster.get_map().shards.iter().find(|shard| shard.id != SHARD).unwrap().id;
    move_to_new_node(&mut cluster, other_id, third);
    for (from, to) in [leader, follower].into_iter().zip(standbys) {
        start_move(&mut cluster, other_id, from, to);
        wait_for_move(&mut cluster, other_id, from, to);
    }
    let faults = EngineFaults { write_pressure: 1.5, ..Default::default() };
    cluster[third].power_off();
    wait_for_standbys(&mut cluster, standbys.into());
    cluster.put_value(SHARD, "key", 1);
    for node_id in [leader, standbys[1]] {
        cluster[node_id].disk.set_engine_faults(faults);
        cluster.run_for(8 * SECOND);
    }
    assert!(!cluster.is_ready(leader));
    assert_eq!(cluster.get_value(SHARD, "key"), Some(1));
}

/// Its old membership could otherwise keep the node live for good.
#[test]
fn remove_standby_that_missed_its_removal_once_the_engine_accepts_no_write() {
    let Outage { mut cluster, absent, standbys: [stale, _], .. } = start_with_standbys(|_| ());
    let has_standby = |cluster: &Cluster| {
        let workers = &cluster[stale].get_node().unwrap().workers;
        workers.iter().flat_map(|worker| worker.inspect_standbys()).any(|standby| standby.shard_id == SHARD)
    };
    let isolation = cluster.network.isolate_node(stale);
    cluster[absent].power_on();
    wait_for_standbys(&mut cluster, Vec::new());
    cluster.run_for(5 * SECOND);
    cluster.network.remove_rule(isolation);
    cluster.assert_throughout(5 * SECOND, "the idle standby stays", has_standby);
    cluster[stale].disk.set_engine_faults(EngineFaults { write_pressure: 1.5, ..Default::default() });
    cluster.run_for(3 * SECOND);
    assert!(!has_standby(&cluster), "the standby has not learned of its removal");
}
