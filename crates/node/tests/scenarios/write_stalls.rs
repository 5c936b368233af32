//! Several nodes whose engines accept no write, while their logs work.

use zonemeta_storage::memory::EngineFaults;

use crate::harness::*;
use crate::standbys::wait_for_standbys;

/// journal/second-write-stall-keeps-leaders.md has the cause.
#[test]
#[should_panic(expected = "the failover took")]
fn known_issue_fail_over_from_second_node_whose_engine_accepts_no_write() {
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
}
