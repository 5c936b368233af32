//! The dates of changes while clocks are wrong or stopped.

use std::time::Duration;

use zonemeta_protocol::{
    BucketSettings, Change, ChangeLogReply, ChangeLogRequest, FeedSettings, LifecycleRule,
    MAX_CHANGE_PAGE_BYTES, NodeId, Position, Rejection, Reply, ShardRequest, build_uuid, iter_logged_changes,
};

use crate::harness::*;

const DAY_MS: i64 = 86_400_000;
const MAX_ERROR_MS: u64 = 100;
const PAUSE: Duration = Duration::from_secs(20);

/// Returns a position in a bucket with a feed and `lifecycle_rules`.
fn turn_on_feed(cluster: &mut Cluster, lifecycle_rules: Vec<LifecycleRule>) -> Position {
    let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: 3600 });
    cluster.set_bucket_settings(BucketSettings {
        feed,
        lifecycle_rules: lifecycle_rules.into(),
        ..Default::default()
    })
}

fn get_true_time_ms(cluster: &Cluster) -> u64 {
    START_WALL_MS + cluster.time.as_millis() as u64
}

/// Builds a put whose request ID was created at the start of the cluster.
fn build_old_put(cluster: &mut Cluster, position: &Position) -> ShardRequest {
    let mut write = cluster.build_put_at(position);
    write.uuid = build_uuid(START_WALL_MS, [7; 10]);
    ShardRequest::Write(write)
}

fn read_changes(cluster: &mut Cluster) -> Vec<Change> {
    let request = ChangeLogRequest {
        range: cluster.read_descriptor(SHARD).range,
        skips_gaps: true,
        max_changes: 1000,
        max_bytes: MAX_CHANGE_PAGE_BYTES,
        ..ChangeLogRequest::default()
    };
    let reply = cluster.call_leader(SHARD, ShardRequest::ReadChangeLog(Box::new(request)));
    let Ok(Reply::ChangeLog(reply)) = reply else { panic!("got {reply:?}") };
    let ChangeLogReply::Page(page) = *reply else { panic!("got {reply:?}") };
    iter_logged_changes(&page.changes).map(|change| change.unwrap().decode_change().unwrap()).collect()
}

/// Repeats `request` while it gets `retry_later`, and requires that its change is dated within that call.
#[track_caller]
fn assert_dated_within_call(cluster: &mut Cluster, request: ShardRequest) {
    let start_ms = get_true_time_ms(cluster);
    while let Err(rejection) = cluster.call_leader(SHARD, request.clone()) {
        assert!(matches!(rejection, Rejection::Overloaded { .. }), "got {rejection:?}");
        assert!(get_true_time_ms(cluster) < start_ms + 500, "the write is still rejected");
        cluster.run_for(10 * MILLISECOND);
    }
    let expected = start_ms - MAX_ERROR_MS..=get_true_time_ms(cluster) + MAX_ERROR_MS;
    let change = read_changes(cluster).pop().unwrap();
    for time in [change.modified_at, change.committed_at] {
        assert!(expected.contains(&time.0), "expected times in {expected:?}: {change:?}");
    }
}

/// Stops the leader, and restarts the others, so that they know only each other's clocks.
fn forget_third_clock(cluster: &mut Cluster, [leader, others @ ..]: [NodeId; 3]) {
    cluster.is_waiving_nodes = true;
    cluster[leader].power_off();
    cluster.wait_for_failover(SHARD, leader);
    others.into_iter().for_each(|node_id| cluster[node_id].cycle_power());
    cluster.wait_for_leader(SHARD);
    cluster.run_for(2 * SECOND);
}

#[test]
fn date_change_of_new_leader_correctly_with_one_voter_down_and_one_wrong_clock() {
    for (index, error_ms) in [(0, -DAY_MS), (1, -DAY_MS), (0, DAY_MS), (1, DAY_MS), (0, -5000)] {
        let (mut cluster, [leader, others @ ..]) = Cluster::start();
        let position = turn_on_feed(&mut cluster, Vec::new());
        cluster[others[index]].conditions.wall_offset_ms = error_ms;
        cluster.run_for(10 * SECOND);
        cluster[leader].power_off();
        cluster.wait_for_failover(SHARD, leader);
        let request = build_old_put(&mut cluster, &position);
        assert_dated_within_call(&mut cluster, request);
    }
}

#[test]
fn date_change_by_its_request_if_no_third_clock_is_known() {
    for error_ms in [-60_000, 60_000, DAY_MS] {
        let (mut cluster, nodes) = Cluster::start();
        let position = turn_on_feed(&mut cluster, Vec::new());
        cluster[nodes[1]].conditions.wall_offset_ms = error_ms;
        forget_third_clock(&mut cluster, nodes);
        let start_ms = get_true_time_ms(&cluster);
        let request = ShardRequest::Write(cluster.build_put_at(&position));
        cluster.call_leader(SHARD, request).unwrap();
        let change = read_changes(&mut cluster).pop().unwrap();
        for time in [change.committed_at, change.modified_at] {
            assert!(time.0.abs_diff(start_ms) <= MAX_ERROR_MS, "{error_ms}: {change:?}");
        }
    }
}

#[test]
fn date_write_correctly_if_one_clock_is_wrong_before_or_during_an_outage() {
    let rules = vec![LifecycleRule { expire_after_s: Some(86_400), ..Default::default() }];
    for error_ms in [60_000, -60_000, 365 * DAY_MS, -365 * DAY_MS] {
        for case in 0..8 {
            let [is_leader_wrong, is_wrong_before, has_rules] = [1, 2, 4].map(|bit| case & bit > 0);
            let (mut cluster, [leader, absent, follower]) = Cluster::start();
            let position = turn_on_feed(&mut cluster, if has_rules { rules.clone() } else { Vec::new() });
            let wrong_node = if is_leader_wrong { leader } else { follower };
            cluster[wrong_node].conditions.wall_offset_ms = if is_wrong_before { error_ms } else { 0 };
            cluster.run_for(2 * SECOND);
            cluster[absent].power_off();
            cluster.run_for(4 * SECOND);
            cluster[wrong_node].conditions.wall_offset_ms = error_ms;
            cluster.run_for(SECOND);
            let request = ShardRequest::Write(cluster.build_put_at(&position));
            assert_dated_within_call(&mut cluster, request);
        }
    }
}

#[test]
fn date_write_by_the_later_clock_if_the_shard_time_has_passed_the_earlier() {
    let (mut cluster, nodes) = Cluster::start();
    let position = turn_on_feed(&mut cluster, Vec::new());
    cluster[nodes[1]].conditions.wall_offset_ms = -DAY_MS;
    forget_third_clock(&mut cluster, nodes);
    let request = build_old_put(&mut cluster, &position);
    assert_dated_within_call(&mut cluster, request);
}

#[test]
fn known_issue_reject_logged_writes_and_expire_nothing_between_two_distant_clocks() {
    let (mut cluster, nodes) = Cluster::start();
    let rule = LifecycleRule { expire_after_s: Some(20), ..Default::default() };
    let position = turn_on_feed(&mut cluster, vec![rule]);
    let request = ShardRequest::Write(cluster.build_put_at(&position));
    assert_dated_within_call(&mut cluster, request);
    cluster[nodes[1]].conditions.wall_offset_ms = -DAY_MS;
    // The shard time does not count a downtime, and so confirms neither clock afterwards.
    nodes.into_iter().for_each(|node_id| cluster[node_id].power_off());
    cluster.run_for(400 * SECOND);
    cluster.is_waiving_nodes = true;
    nodes[1..].iter().for_each(|&node_id| cluster[node_id].power_on());
    cluster.wait_for_leader(SHARD);
    cluster.run_for(30 * SECOND);
    let request = ShardRequest::Write(cluster.build_put_at(&position));
    let result = cluster.call_leader(SHARD, request.clone());
    assert!(matches!(result, Err(Rejection::Overloaded { .. })), "got {result:?}");
    assert_eq!(read_changes(&mut cluster).len(), 1);

    cluster[nodes[1]].conditions.wall_offset_ms = 0;
    cluster.run_for(3 * SECOND);
    assert_eq!(read_changes(&mut cluster).len(), 2);
    assert_dated_within_call(&mut cluster, request);
}

/// A guest agent corrects the wall clocks.
fn pause_monotonic_clocks(cluster: &mut Cluster, node_ids: &[NodeId]) {
    for &node_id in node_ids {
        let conditions = &mut cluster[node_id].conditions;
        (conditions.is_paused, conditions.pause_stops_clocks) = (true, true);
        conditions.wall_offset_ms += 5000;
    }
    cluster.run_for(5 * SECOND);
    node_ids.iter().for_each(|&node_id| cluster[node_id].conditions.is_paused = false);
}

/// The write arrives before the next heartbeats.
#[test]
fn date_write_correctly_after_a_pause_of_all_monotonic_clocks() {
    let rules = vec![LifecycleRule { expire_after_s: Some(86_400), ..Default::default() }];
    for (rules, leader_error_ms) in [(Vec::new(), 0), (rules.clone(), 0), (rules, -DAY_MS)] {
        let (mut cluster, nodes) = Cluster::start();
        let position = turn_on_feed(&mut cluster, rules);
        cluster[nodes[0]].conditions.wall_offset_ms = leader_error_ms;
        cluster.run_for(SECOND);
        pause_monotonic_clocks(&mut cluster, &nodes);
        let request = build_old_put(&mut cluster, &position);
        assert_dated_within_call(&mut cluster, request);
    }
}

/// The net change of the leader's wall clock against its monotonic clock is negative.
#[test]
fn date_write_correctly_after_a_backward_step_and_a_shorter_pause() {
    let (mut cluster, nodes) = Cluster::start();
    let position = turn_on_feed(&mut cluster, Vec::new());
    cluster[nodes[0]].conditions.wall_offset_ms = -DAY_MS;
    pause_monotonic_clocks(&mut cluster, &nodes);
    let request = build_old_put(&mut cluster, &position);
    assert_dated_within_call(&mut cluster, request);
}

/// The absent voter's clock agrees with the leader's, and the follower's step looks like an error.
#[test]
fn date_write_correctly_if_only_the_follower_corrects_its_clock_after_a_pause_with_one_voter_down() {
    let (mut cluster, [leader, absent, follower]) = Cluster::start();
    let position = turn_on_feed(&mut cluster, Vec::new());
    cluster[absent].power_off();
    cluster.run_for(5 * SECOND);
    pause_monotonic_clocks(&mut cluster, &[leader, follower]);
    cluster[leader].conditions.wall_offset_ms = 0;
    cluster.run_for(SECOND);
    let request = ShardRequest::Write(cluster.build_put_at(&position));
    assert_dated_within_call(&mut cluster, request);
}

/// Stops a voter, and then pauses the leader's machine with both clocks, which nothing corrects.
fn pause_leader_during_outage(cluster: &mut Cluster, [leader, absent, _]: [NodeId; 3]) {
    cluster[absent].power_off();
    cluster.run_for(5 * SECOND);
    let conditions = &mut cluster[leader].conditions;
    (conditions.is_paused, conditions.pause_stops_clocks) = (true, true);
}

/// The absent voter's clock is extrapolated with the stopped monotonic clock, so it agrees with the stopped wall clock.
#[test]
fn date_write_correctly_after_a_pause_of_both_clocks_with_one_voter_down() {
    for (are_heartbeats_lost, restarts_follower) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, nodes @ [leader, _, follower]) = Cluster::start();
        let position = turn_on_feed(&mut cluster, Vec::new());
        pause_leader_during_outage(&mut cluster, nodes);
        if are_heartbeats_lost {
            cluster.network.isolate_node(leader);
        }
        if restarts_follower {
            cluster[follower].kill_process();
            cluster[follower].power_on();
        }
        cluster.run_for(PAUSE);
        cluster.network.remove_all_rules();
        cluster[leader].conditions.is_paused = false;
        if are_heartbeats_lost {
            cluster.run_for(3 * SECOND);
        }
        let request = ShardRequest::Write(cluster.build_put_at(&position));
        assert_dated_within_call(&mut cluster, request);
    }
}

/// The record becomes due by the leader's clocks, which would date its expiry early.
#[test]
fn date_no_expiry_by_a_stopped_clock_with_one_voter_down() {
    let (mut cluster, nodes @ [leader, ..]) = Cluster::start();
    let rule = LifecycleRule { expire_after_s: Some(10), ..Default::default() };
    let position = turn_on_feed(&mut cluster, vec![rule]);
    let request = ShardRequest::Write(cluster.build_put_at(&position));
    assert_dated_within_call(&mut cluster, request);
    pause_leader_during_outage(&mut cluster, nodes);
    cluster.run_for(PAUSE);
    cluster[leader].conditions.is_paused = false;
    cluster.run_for(15 * SECOND);

    let corrected_at_ms = get_true_time_ms(&cluster);
    cluster[leader].conditions.wall_offset_ms = PAUSE.as_millis() as i64;
    cluster.run_for(3 * SECOND);
    let changes = read_changes(&mut cluster);
    assert!(changes.len() == 2 && changes[1].committed_at.0 >= corrected_at_ms, "{changes:?}");
}

/// To the leader, this write looks like one from a caller whose clock is ahead. It must not pass for an earlier such caller.
#[test]
fn date_write_correctly_before_the_first_heartbeat_after_a_pause_of_both_clocks() {
    let (mut cluster, nodes @ [leader, ..]) = Cluster::start();
    let position = turn_on_feed(&mut cluster, Vec::new());
    for index in 0..2 {
        let mut write = cluster.build_put_at(&position);
        write.uuid = build_uuid(get_true_time_ms(&cluster) + 60_000, [index; 10]);
        assert_dated_within_call(&mut cluster, ShardRequest::Write(write));
        pause_leader_during_outage(&mut cluster, nodes);
        let rule_id = cluster.network.isolate_node(leader);
        cluster.run_for(PAUSE);
        cluster.network.remove_rule(rule_id);
        cluster[leader].conditions.is_paused = false;
        let request = ShardRequest::Write(cluster.build_put_at(&position));
        assert_dated_within_call(&mut cluster, request);
        cluster[leader].conditions.wall_offset_ms += PAUSE.as_millis() as i64;
    }
}

#[test]
fn reject_no_write_of_a_caller_whose_clock_is_ahead() {
    let (mut cluster, _) = Cluster::start();
    let position = turn_on_feed(&mut cluster, Vec::new());
    for index in 0..4 {
        let (mut write, start_ms) = (cluster.build_put_at(&position), get_true_time_ms(&cluster));
        write.uuid = build_uuid(start_ms + 240_000, [index; 10]);
        cluster.call_leader(SHARD, ShardRequest::Write(write)).unwrap();
        let end_ms = get_true_time_ms(&cluster);
        assert!(end_ms - start_ms <= 250, "the write took {} ms", end_ms - start_ms);
        let change = read_changes(&mut cluster).pop().unwrap();
        assert!(change.committed_at.0 <= end_ms, "{change:?}");
    }
}
