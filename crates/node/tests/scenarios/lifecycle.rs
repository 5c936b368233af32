//! What a change of leader does to the clock of the lifecycle rules.

use zonemeta_protocol::{
    BucketCommand, BucketId, BucketLayout, BucketRequest, BucketSettings, LifecycleRule, Reply, ShardRequest,
};

use crate::harness::*;

const EXPIRY_AGE_S: u32 = 10;

#[test]
fn expire_on_time_after_an_outage_with_or_without_a_step_of_the_clocks() {
    for step_ms in [0, 200_000] {
        let (mut cluster, [leader, others @ ..]) = Cluster::start();
        let (layout, range) = (BucketLayout::new(BucketId(1), 16), cluster.read_descriptor(SHARD).range);
        let mut positions = (0..).map(|index| layout.locate_key(&format!("key-{index}")));
        let position = positions.find(|position| range.contains(position)).unwrap();
        let get = ShardRequest::Get { position: position.clone() };
        let has_record = |cluster: &mut Cluster| {
            matches!(cluster.call_leader(SHARD, get.clone()).unwrap(), Reply::Record(Some(_)))
        };
        cluster.wait_for_reconciliation(SHARD, get.clone());
        let rule = LifecycleRule { expire_after_s: Some(EXPIRY_AGE_S.into()), ..Default::default() };
        let settings = BucketSettings { generation: 1, lifecycle_rules: vec![rule], ..Default::default() };
        let request = BucketRequest {
            position: position.clone(),
            layout,
            command: BucketCommand::MergeDescriptor(settings.into()),
        };
        cluster.call_leader(SHARD, request.into()).unwrap();
        cluster.run_for(2 * SECOND);
        let (mut write, written_at) = (cluster.build_put(SHARD, "key", 1), cluster.time);
        write.position = position;
        cluster.sign_write(&mut write);
        cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();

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
        assert!(has_record(&mut cluster), "step_ms is {step_ms}");
        cluster.run_for(3 * SECOND);
        assert!(!has_record(&mut cluster), "step_ms is {step_ms}");
    }
}
