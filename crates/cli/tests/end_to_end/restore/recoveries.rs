//! Restores in a source cluster that `admin recover` has returned to an earlier state.

use zonemeta_protocol::{
    NodeId, Operation, Reconfiguration, ReplicaMove, Reply, ShardChange, ShardId, ShardRequest,
};

use super::*;
use crate::compatibility::{start_cluster_at_version_7, upgrade_cluster};
use crate::recovery::{execute_operation, recover_every_shard, start_added_node, wipe_two_zones};

fn run_lines(cluster: &DevCluster, lines: &[&str]) {
    lines.iter().for_each(|line| drop(run_line(cluster, line).expect_success()))
}

fn kill_first_node(cluster: &mut DevCluster) {
    cluster.kill_node(0);
    wait_until(|| {
        let status = run_line(cluster, "status").expect_json();
        let mut groups = get_array(&status["shards"]).iter().chain([&status["controller"]]);
        groups.all(|group| group["leader"].as_u64() > Some(1)).then_some(()).ok_or(status.to_string())
    });
}

fn move_controller_voter(cluster: &DevCluster, from: NodeId, to: NodeId) {
    let mut generation = 0;
    wait_until(|| {
        let change = ShardChange::StartMove(ReplicaMove { from, to });
        let request = Box::new(ShardRequest::Reconfigure(Reconfiguration { generation, change }));
        let reply =
            execute_operation(cluster, Operation::CallShard { shard_id: ShardId::CONTROLLER, request });
        let Reply::Descriptor(descriptor) = reply else {
            panic!("reply is {reply:?}; expected a descriptor")
        };
        // No descriptor has generation 0, so such a request only reads.
        generation =
            if descriptor.pending_move.is_none() && generation == 0 { descriptor.generation } else { 0 };
        descriptor.nodes.contains(&to).then_some(()).ok_or(format!("{descriptor:?}"))
    });
}

#[test]
fn restore_into_buckets_whose_deletion_a_recovery_has_lost() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    let backup = format!("backup {location}");
    run_lines(
        &cluster,
        &["bucket create deleted", "bucket create recreated", "bucket create revived", &backup],
    );
    put_volume(&client, "revived", "key", 1);
    cluster.wait_until_replicated();
    run_lines(&cluster, &["admin verify"]);

    kill_first_node(&mut cluster);
    run_lines(
        &cluster,
        &[
            "bucket delete recreated",
            "bucket create recreated",
            "delete revived key",
            "bucket delete revived",
            &backup,
        ],
    );
    let buckets = ["deleted", "recreated"];
    let put_key =
        |bucket| client.put_object(bucket, "key", json!({"locations": build_locations(1)})).expect_success();
    let request_ids = buckets.map(|bucket| put_key(bucket)["request_id"].take());
    let as_of = mark_time();
    run_lines(&cluster, &[&backup, "delete deleted key", "bucket delete deleted", &backup]);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();

    let client = cluster.connect_http(0);
    run_lines(&cluster, &["bucket get deleted"]);
    assert_eq!(buckets.map(|bucket| get_volume(&client, bucket, "key")), [None; 2]);
    let restore = format!("restore {location} --as-of {as_of}");
    run_line(&cluster, &format!("{restore} --bucket recreated"))
        .expect_failure(4, "pass --restore-bucket recreated");
    run_line(&cluster, &format!("{restore} --bucket revived"))
        .expect_failure(4, "1 keys did not exist at --as-of");
    let summary =
        run_line(&cluster, &format!("{restore} --restore-bucket recreated --delete-revived")).expect_json();
    assert_eq!(get_volume(&client, "revived", "key"), None);
    assert_eq!(summary["restored_count"], 2);
    assert_eq!(buckets.map(|bucket| get_volume(&client, bucket, "key")), [Some(1); 2]);
    for request_id in request_ids {
        let response = client.call_operation("get_outcome", json!({"request_id": request_id}));
        assert_eq!(response.expect_success()["outcome"], "expired");
    }
}

#[test]
fn restore_a_lost_or_foreign_bucket_only_after_the_upgrade() {
    let (mut cluster, directory) = (start_cluster_at_version_7(), tempfile::tempdir().unwrap());
    let (other, path) = (DevCluster::start(3), directory.path().display());
    run_lines(&other, &["bucket create foreign", &format!("backup {path}/other")]);
    run_line(&cluster, &format!("restore {path}/other {}", format_source_option(&other)))
        .expect_failure(2, "admin upgrade");
    drop(other);

    kill_first_node(&mut cluster);
    run_lines(&cluster, &["bucket create lost"]);
    let request_id =
        cluster.connect_http(1).put_object("lost", "key", json!({})).expect_success()["request_id"].take();
    run_lines(&cluster, &[&format!("backup {path}/own")]);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();
    let restore = format!("restore {path}/own --bucket lost");
    run_line(&cluster, &restore).expect_failure(2, "admin upgrade");
    run_line(&cluster, "bucket get lost").expect_failure(3, "no_such_bucket");
    upgrade_cluster(&cluster);
    assert_eq!(run_line(&cluster, &restore).expect_json()["restored_count"], 1);
    let response = cluster.connect_http(0).call_operation("get_outcome", json!({"request_id": request_id}));
    assert_eq!(response.expect_success()["outcome"], "expired");
}

#[test]
fn restore_a_bucket_that_a_recovery_of_only_the_controller_has_lost() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    run_lines(&cluster, &["admin configure --pause-repair", &format!("backup {location}")]);
    let added_nodes = [("b", 16), ("c", 18)].map(|(zone, offset)| start_added_node(&cluster, zone, offset));
    [2, 3].into_iter().for_each(|id| move_controller_voter(&cluster, NodeId(id), NodeId(id + 2)));
    cluster.wait_until_replicated();
    kill_first_node(&mut cluster);
    run_lines(&cluster, &["bucket create lost"]);
    put_volume(&client, "lost", "key", 1);
    run_lines(&cluster, &[&format!("backup {location}")]);
    put_volume(&client, "lost", "later", 2);
    let later_time = mark_time();

    drop(added_nodes);
    for index in [1, 2] {
        cluster.kill_node(index);
        // The copy is written with a delay.
        let _ = std::fs::remove_file(cluster.nodes[index].data_dir.join("catalog"));
    }
    (0..3).for_each(|index| cluster.restart_node(index));
    wait_until(|| {
        let output = run_line(
            &cluster,
            "admin recover --shard=0 --destroyed-node=4 --destroyed-node=5 --accept-data-loss",
        );
        (output.exit_code == Some(0)).then_some(()).ok_or(format!("{output:?}"))
    });
    let (client, restore) = (cluster.connect_http(0), format!("restore {location}"));
    run_line(&cluster, "bucket get lost").expect_failure(3, "no_such_bucket");
    run_line(&cluster, &format!("{restore} --as-of {later_time}")).expect_failure(4, "lacks some changes");
    assert_eq!(run_line(&cluster, &restore).expect_json()["restored_count"], 1);
    assert_eq!(["key", "later"].map(|key| get_volume(&client, "lost", key)), [Some(1), None]);
    assert_eq!(run_line(&cluster, &restore).expect_json()["restored_count"], 0);
}

#[test]
fn report_and_delete_the_keys_whose_delete_a_recovery_has_lost() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    let keys = ["before", "during", "kept", "newer"];
    run_lines(&cluster, &["bucket create photos"]);
    keys[..3].iter().for_each(|key| _ = put_volume(&client, "photos", key, 1));
    cluster.wait_until_replicated();
    run_lines(&cluster, &["admin verify"]);
    kill_first_node(&mut cluster);
    let backup = format!("backup {location}");
    run_lines(&cluster, &["delete photos before", &backup, "delete photos during", &backup]);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();

    let (client, restore) = (cluster.connect_http(0), format!("restore {location}"));
    put_volume(&client, "photos", "newer", 2);
    let get_volumes = || keys.map(|key| get_volume(&client, "photos", key));
    run_line(&cluster, &restore).expect_failure(4, "2 keys did not exist at --as-of");
    assert_eq!(get_volumes(), [Some(1), Some(1), Some(1), Some(2)]);
    let summary = run_line(&cluster, &format!("{restore} --delete-revived")).expect_json();
    assert_eq!([&summary["deleted_count"], &summary["newer_count"]], [2, 1]);
    assert_eq!(get_volumes(), [None, None, Some(1), Some(2)]);
    run_lines(&cluster, &[&format!("{restore} --delete-newer")]);
    assert_eq!(get_volumes(), [None, None, Some(1), None]);

    // The survivor never saw the backup's hold, so the recovery's hold replaces it.
    let hold_id = run_line(&cluster, "admin holds list").expect_json()["holds"][0]["hold_id"].take();
    run_lines(&cluster, &[&format!("admin holds release {hold_id} --accept-data-loss")]);
    run_line(&cluster, &restore).expect_failure(4, "was released");
}

#[test]
fn keep_the_generation_whose_hold_a_recovery_has_lost() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    run_lines(&cluster, &["bucket create photos"]);
    cluster.wait_until_replicated();
    run_lines(&cluster, &["admin verify"]);
    kill_first_node(&mut cluster);
    put_volume(&client, "photos", "key", 1);
    let backup = format!("backup {location}");
    let as_of = get_string(&run_line(&cluster, &backup).expect_json()["end_time"]);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();

    run_lines(
        &cluster,
        &[&backup, &backup, &format!("restore {location} --as-of {as_of} --assume-bytes-exist")],
    );
    assert_eq!(get_volume(&cluster.connect_http(0), "photos", "key"), Some(1));
}

#[test]
fn refuse_a_hold_whose_release_a_recovery_has_lost() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    run_lines(&cluster, &["bucket create photos"]);
    put_volume(&client, "photos", "key", 1);
    run_lines(&cluster, &[&format!("backup {location}"), "delete photos key"]);
    cluster.wait_until_replicated();
    run_lines(&cluster, &["admin verify"]);
    kill_first_node(&mut cluster);
    release_first_hold(&cluster);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();
    run_line(&cluster, &format!("restore {location}")).expect_failure(4, "was released");
    assert_eq!(get_volume(&cluster.connect_http(0), "photos", "key"), None);
}

#[test]
fn restore_the_locations_of_a_lost_relocation_under_the_hold_of_the_recovery() {
    let (mut cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (cluster.connect_http(1), directory.path().display());
    let keys = ["lost", "later"];
    run_lines(&cluster, &["bucket create photos"]);
    keys.iter().for_each(|key| _ = put_volume(&client, "photos", key, 1));
    cluster.wait_until_replicated();
    run_lines(&cluster, &["admin verify"]);
    kill_first_node(&mut cluster);
    relocate_key(&client, "photos", "lost", 2);
    run_lines(&cluster, &[&format!("backup {location}")]);
    wipe_two_zones(&mut cluster);
    cluster.restart_node(0);
    recover_every_shard(&cluster);
    cluster.wait_until_replicated();

    let client = cluster.connect_http(0);
    client.call_on_key("update_metadata", "photos", "lost", json!({"set": {"tag": "cat"}})).expect_success();
    relocate_key(&client, "photos", "later", 3);
    mark_time();
    let summary = run_line(&cluster, &format!("restore {location}")).expect_json();
    assert_eq!([&summary["restored_count"], &summary["unchanged_count"]], [1, 1]);
    assert_eq!(keys.map(|key| get_volume(&client, "photos", key)), [Some(2), Some(3)]);
}
