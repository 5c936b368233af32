//! What a change of leader does to the clock of the lifecycle rules.

use zonemeta_protocol::{BucketSettings, LifecycleRule, Position, Reply, ShardRequest};

use crate::harness::*;

const EXPIRY_AGE_S: u32 = 10;

/// Returns a position that the rule covers.
fn set_expiry_rule(cluster: &mut Cluster) -> Position {
    let rule = LifecycleRule { expire_after_s: Some(EXPIRY_AGE_S.into()), ..Default::default() };
    cluster.set_bucket_settings(BucketSettings { lifecycle_rules: vec![rule].into(), ..Default::default() })
}

fn put_record(cluster: &mut Cluster, position: &Position) {
    let write = cluster.build_put_at(position);
    cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();
}

fn has_record(cluster: &mut Cluster, position: &Position) -> bool {
    let get = ShardRequest::Get { position: position.clone() };
    matches!(cluster.call_leader(SHARD, get).unwrap(), Reply::Record(Some(_)))
}

/// The nodes' monotonic clocks start at 1,000 s or more.
#[test]
fn count_no_uptime_as_downtime_after_a_restart_of_all_nodes() {
    let (mut cluster, nodes) = Cluster::start();
    let position = set_expiry_rule(&mut cluster);
    nodes.into_iter().for_each(|node_id| cluster[node_id].power_off());
    nodes.into_iter().for_each(|node_id| cluster[node_id].power_on());
    cluster.wait_for_leader(SHARD);
    put_record(&mut cluster, &position);
    cluster.run_for(2 * EXPIRY_AGE_S * SECOND);
    assert!(!has_record(&mut cluster, &position));
}

#[test]
fn expire_on_time_after_an_outage_with_or_without_a_step_of_the_clocks() {
    for step_ms in [0, 200_000] {
        let (mut cluster, [leader, others @ ..]) = Cluster::start();
        let position = set_expiry_rule(&mut cluster);
        let written_at = cluster.time;
        put_record(&mut cluster, &position);

        // The next leader applies the put only after its election.
        cluster.is_waiving_nodes = true;
        cluster[leader].power_off();
        let rule_id = cluster.network.cut_link(others[0], others[1]);
        NODE_IDS.into_iter().for_each(|node_id| cluster[node_id].conditions.wall_offset_ms = step_ms);
        cluster.run_for(4 * SECOND);
        cluster.network.remove_rule(rule_id);
        cluster.wait_for_leader(SHARD);
        // The restarted node takes the leadership back, and has measured nothing.
        cluster.run_for(SECOND);
        cluster[leader].power_on();
        cluster.run_for(written_at + EXPIRY_AGE_S * SECOND - cluster.time);
        assert!(has_record(&mut cluster, &position), "step_ms is {step_ms}");
        cluster.run_for(3 * SECOND);
        assert!(!has_record(&mut cluster, &position), "step_ms is {step_ms}");
    }
}
