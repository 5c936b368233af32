//! Rollbacks of several disks that share no shard.

use crate::harness::*;

/// The restored disks are those of one zone, so the shard has one of them. journal/zone-rollback-confirms-suspension.md has the proof.
#[test]
#[should_panic(expected = "the shard elected a leader without the write")]
fn known_issue_lose_write_when_voter_is_restored_with_its_arbiter() {
    let (mut cluster, [partner, restored, outdated]) = Cluster::start();
    let arbiter = cluster.add_node(restored);
    let partition = cluster.network.isolate_node(partner);
    cluster.run_for(5 * SECOND);
    cluster[outdated].power_off();
    cluster.run_for(10 * STEP);
    let old_disks = [restored, arbiter].map(|node_id| (node_id, cluster[node_id].disk.copy_image()));
    cluster.network.remove_rule(partition);
    cluster.put_value(SHARD, "key", 1);
    cluster[partner].power_off();
    old_disks.into_iter().for_each(|(node_id, disk)| cluster[node_id].replace_disk(disk));
    cluster[outdated].power_on();
    cluster.run_for(4 * SECOND);
    assert!(cluster.find_leader(SHARD).is_none(), "the shard elected a leader without the write");
    cluster[partner].power_on();
    cluster.assert_acknowledged_values();
}
