//! `zonemeta admin recover`.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::json;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{
    BucketCommand, BucketInfo, BucketLayout, BucketRequest, BucketSettings, BucketState, BucketStatus,
    Condition, ControlRequest, ControlResponse, ErrorCode, Operation, Output, PutObject, Reply, ShardId,
    ShardRequest,
};
use zonemeta_server::NodeConfig;

use crate::cluster::DevCluster;
use crate::compatibility::start_migrated_cluster;
use crate::faults::BucketModel;
use crate::http::{HttpClient, get_array, get_string};
use crate::process::{ChildGuard, CommandOutput, PROGRAM, TIMEOUT, build_command, send_signal, wait_until};

/// A node that does not answer within the timeout counts as silent.
fn run_recover(cluster: &DevCluster, arguments: &[&str]) -> CommandOutput {
    cluster.run_cli(&[&["admin", "recover", "--max-version-floor=0", "--timeout", "30s"], arguments].concat())
}

pub fn wipe_two_zones(cluster: &mut DevCluster) {
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    for index in [1, 2] {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
}

fn wait_for_refusal(cluster: &DevCluster) {
    wait_until(|| {
        let output = cluster.run_cli(&["admin", "recover", "--max-version-floor=0", "--accept-data-loss"]);
        assert!(!output.stdout.contains("from node"), "the command took silence for destruction: {output:?}");
        let is_refused = output.exit_code == Some(1) && output.stderr.contains("may still form a quorum");
        if is_refused { Ok(()) } else { Err(format!("{output:?}")) }
    });
}

#[test]
fn recover_every_shard_and_controller_after_loss_of_two_zones() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    cluster.wait_until_replicated();
    let refusal = run_recover(&cluster, &["--shard", "1", "--accept-data-loss"]);
    assert!(refusal.exit_code == Some(1) && refusal.stdout.contains("a quorum is reachable"), "{refusal:?}");

    wipe_two_zones(&mut cluster);
    let group_count = 3 * 16 + 1;
    wait_until(|| {
        let output = run_recover(&cluster, &["--dry-run"]);
        let is_planned = output.stdout.matches("would be recovered from node 1").count() >= group_count;
        if is_planned && output.stdout.contains("May be lost") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
    assert!(get_array(&status["shards"]).iter().all(|shard| shard["leader"].is_null()), "{status}");

    let report = run_recover(&cluster, &["--accept-data-loss", "--json"]).expect_json();
    assert!(get_array(&report["shards"]).iter().all(|shard| shard["survivor"] == json!(1)), "{report}");
    assert!(get_array(&report["shards"]).iter().all(|shard| shard["result"] == "recovered"), "{report}");
    cluster.wait_until_replicated();
    wait_until(|| {
        let report = run_recover(&cluster, &["--dry-run", "--json"]).expect_json();
        let expected = json!([{"shard_id": 0, "result": "recovered"}]);
        if report["shards"] == expected { Ok(()) } else { Err(format!("the repetition reported {report}")) }
    });
    cluster.kill_node(0);
    let client = cluster.connect_http(1);
    model.check_keys(&client);
    model.overwrite_keys(&client);
    client.create_bucket();

    let export = cluster.run_cli(&["export", "-"]);
    let lines = export.stdout.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let min_floor = lines.filter_map(|line| line["bucket"]["version_floor"].as_u64()).min();
    assert_eq!(min_floor, Some(4 << 45), "{}", export.stderr);
}

pub fn execute_operation(cluster: &DevCluster, operation: Operation) -> Reply {
    execute_at_node(cluster, 0, operation)
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute_at_node(cluster: &DevCluster, node_index: usize, operation: Operation) -> Reply {
    let client = Client::new(ClientConfig::new(vec![cluster.nodes[node_index].address.clone()])).unwrap();
    match client.execute(operation, Options::with_timeout(TIMEOUT)).await.unwrap() {
        Output::Reply(reply) => *reply,
        output => panic!("output is {output:?}; expected a reply"),
    }
}

fn fetch_layout(cluster: &DevCluster, name: &str) -> BucketLayout {
    fetch_bucket(cluster, name).layout
}

fn fetch_bucket(cluster: &DevCluster, name: &str) -> BucketInfo {
    let reply = execute_operation(cluster, ControlRequest::GetBucket { name: name.into() }.into());
    let Reply::Control(response) = reply else { panic!("reply is {reply:?}") };
    let ControlResponse::Entry(entry) = *response else { panic!("response is {response:?}") };
    entry.current.unwrap()
}

/// Sends `state` of the first deletion attempt to the shard of `key`.
fn set_bucket_state(cluster: &DevCluster, layout: BucketLayout, state: BucketState) {
    set_state_of_attempt(cluster, layout, 1, state);
}

fn set_state_of_attempt(cluster: &DevCluster, layout: BucketLayout, attempt: u64, state: BucketState) {
    let position = layout.locate_key("key");
    let request = Box::new(ShardRequest::SetBucketState { position, layout, attempt, state });
    execute_operation(cluster, Operation::CallShard { shard_id: ShardId::CONTROLLER, request });
}

/// Returns a new bucket whose first deletion attempt has fenced the shard of `key`. If `is_recorded`, the catalog has that
/// attempt as aborted, as if the shard had lost its end. Otherwise the catalog lacks it, as if the controller had lost it.
fn create_fenced_bucket(cluster: &DevCluster, is_recorded: bool) -> String {
    let name = cluster.connect_http(0).create_bucket();
    cluster.connect_http(0).put_object(&name, "key", json!({})).expect_version();
    let layout = fetch_layout(cluster, &name);
    let (bucket_id, attempt) = (layout.bucket_id, 1);
    set_bucket_state(cluster, layout, BucketState::Fenced);
    if is_recorded {
        let (is_empty, max_version_counter) = (false, 0);
        for request in [
            ControlRequest::BeginDeletion { name: name.clone(), bucket_id, last_attempt: 0 },
            ControlRequest::DecideDeletion {
                name: name.clone(),
                bucket_id,
                attempt,
                is_empty,
                max_version_counter,
            },
            ControlRequest::FinishDeletion { name: name.clone(), bucket_id, attempt },
        ] {
            execute_operation(cluster, request.into());
        }
    }
    name
}

pub fn recover_every_shard(cluster: &DevCluster) {
    recover_with_arguments(cluster, &[]);
}

fn recover_with_arguments(cluster: &DevCluster, arguments: &[&str]) {
    let run_recover = |cluster, mode: &[&str]| run_recover(cluster, &[mode, arguments].concat());
    // A recovery that omits the controller waits for it until its timeout.
    wait_until(|| {
        let output = run_recover(cluster, &["--dry-run"]);
        if output.stdout.contains("in the controller") { Ok(()) } else { Err(format!("{output:?}")) }
    });
    wait_until(|| {
        let output = run_recover(cluster, &["--accept-data-loss", "--json"]);
        // Only a repetition that finds no further shard without a leader omits `survivor` and reports the controller.
        let is_complete = output.stdout.contains(r#""recovered""#) && !output.stdout.contains("survivor");
        if output.exit_code == Some(0) && is_complete { Ok(()) } else { Err(format!("{output:?}")) }
    });
}

/// The survivor has the first `step_count` changes of a deletion to the catalog, but neither its fences nor its tombstones.
/// Unless `is_confirmed`, it may have missed the commit of the last change.
fn put_during_recovery_that_loses_fence(step_count: usize, is_confirmed: bool) {
    let mut cluster = start_migrated_cluster();
    let name = cluster.connect_http(0).create_bucket();
    let bucket_id = fetch_layout(&cluster, &name).bucket_id;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig::new(vec![cluster.nodes[0].address.clone()]);
    let client = runtime.block_on(async { Client::new(config).unwrap() });
    let execute_later = |operation| {
        let client = client.clone();
        runtime.spawn(async move { client.execute(operation, Options::with_timeout(TIMEOUT)).await })
    };
    // The client caches the bucket.
    let get = execute_later(Operation::GetObject { bucket: name.clone(), key: "key".into() });
    assert_eq!(runtime.block_on(get).unwrap().unwrap_err().code, ErrorCode::NoSuchKey);
    cluster.wait_until_replicated();
    // Every further commit needs the survivor.
    cluster.kill_node(2);
    let (attempt, is_empty, max_version_counter) = (1, true, 0);
    let steps = [
        ControlRequest::BeginDeletion { name: name.clone(), bucket_id, last_attempt: 0 },
        ControlRequest::DecideDeletion {
            name: name.clone(),
            bucket_id,
            attempt,
            is_empty,
            max_version_counter,
        },
        ControlRequest::FinishDeletion { name: name.clone(), bucket_id, attempt },
        ControlRequest::PurgeBucket {
            name: name.clone(),
            bucket_id,
            horizon_ms: fetch_bucket(&cluster, &name).created_at.0 + 1,
            used_end_ms: 0,
            used_times: Box::default(),
        },
    ];
    steps.into_iter().take(step_count).for_each(|request| _ = execute_operation(&cluster, request.into()));
    if is_confirmed {
        // The append of a later entry carries the commit index to the survivor.
        cluster.connect_http(0).create_bucket();
    }
    cluster.kill_node(1);
    for index in [1, 2] {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
    let (key, content, condition) = ("key".into(), Default::default(), Condition::None);
    let put =
        Operation::PutObject(PutObject { bucket: name.clone(), key, content, condition, request_id: None });
    let early_put = execute_later(put.clone());
    recover_every_shard(&cluster);
    runtime.block_on(early_put).unwrap().expect_err("a put from before the recovery is acknowledged");
    let get = cluster.connect_http(0).get_object(&name, "key").body;
    assert!(["no_such_key", "no_such_bucket"].contains(&get_string(&get["error"]["code"]).as_str()), "{get}");
    // The recovery ends a deletion that the catalog has not decided.
    let is_deleted = get["error"]["code"] == "no_such_bucket";
    assert!(
        is_deleted || step_count <= 2 - usize::from(is_confirmed),
        "the survivor knew the decision: {get}"
    );
    let result = runtime.block_on(execute_later(put)).unwrap().map_err(|error| error.code);
    if is_deleted {
        assert_eq!(result, Err(ErrorCode::NoSuchBucket), "the deletion has found the shard empty");
    } else if result.is_ok() {
        cluster.wait_until_replicated();
        cluster.connect_http(1).get_object(&name, "key").expect_version();
        let deletion =
            cluster.connect_http(1).call_operation("delete_bucket", json!({ "bucket": name })).body;
        assert_eq!(deletion["error"]["code"], "bucket_not_empty", "{deletion}");
    }
}

#[test]
fn acknowledge_no_put_after_recovery_during_deletion_in_migrated_cluster() {
    (1..=4).for_each(|step_count| put_during_recovery_that_loses_fence(step_count, true));
}

#[test]
fn lose_no_put_after_recovery_that_may_omit_last_step_of_deletion_in_migrated_cluster() {
    (1..=4).for_each(|step_count| put_during_recovery_that_loses_fence(step_count, false));
}

fn put_after_recovery_of_fenced_bucket(is_recorded: bool) {
    let mut cluster = start_migrated_cluster();
    let bucket = create_fenced_bucket(&cluster, is_recorded);
    cluster.wait_until_replicated();
    wipe_two_zones(&mut cluster);
    recover_every_shard(&cluster);
    let client = cluster.connect_http(0);
    client.get_object(&bucket, "key").expect_version();
    let body = client.put_object(&bucket, "key", json!({})).body;
    assert!(body["version"].is_u64(), "the bucket refuses writes: {body}");
    if !is_recorded {
        // The lost controller may have committed the attempt.
        set_bucket_state(&cluster, fetch_layout(&cluster, &bucket), BucketState::Deleted);
        assert_eq!(client.get_object(&bucket, "key").expect_version(), body["version"]);
    }
}

#[test]
fn remove_fence_of_aborted_deletion_after_recovery_in_migrated_cluster() {
    put_after_recovery_of_fenced_bucket(true);
}

#[test]
fn remove_fence_of_lost_deletion_in_migrated_cluster() {
    put_after_recovery_of_fenced_bucket(false);
}

#[test]
fn serve_no_old_data_after_hung_voters_of_recovered_shard_resume() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    client.put_object(&bucket, "key", json!({})).expect_version();
    cluster.wait_until_replicated();
    // Every node's own client learns the bucket and the earlier leader.
    (0..6).for_each(|index| _ = cluster.connect_http(index).get_object(&bucket, "key").expect_version());
    let located = client.call_operation("locate_key", json!({ "bucket": bucket, "key": "key" })).body;
    let status = cluster.run_cli(&["status", "--json"]).expect_json();
    let shard = get_array(&status["shards"]).iter().find(|shard| shard["id"] == located["shard_id"]).unwrap();
    let mut voters = get_array(&shard["voters"]).to_vec();
    voters.sort_by_key(|voter| *voter == shard["leader"]);
    let [survivor, lost @ ..] = [0, 1, 2].map(|index| voters[index].as_u64().unwrap() as usize - 1);

    lost.iter().for_each(|&index| send_signal(cluster.nodes[index].pid, Signal::STOP));
    wait_for_refusal(&cluster);
    let [destroyed, paused] = lost;
    cluster.kill_node(destroyed);
    let destroyed_id = (destroyed + 1).to_string();
    let version = wait_until(|| {
        let output =
            cluster.run_cli(&["admin", "recover", "--accept-data-loss", "--destroyed-node", &destroyed_id]);
        let response =
            cluster.connect_http(survivor).put_object(&bucket, "key", json!({ "timeout_ms": 5000 }));
        response.body["version"].as_u64().ok_or(format!("{output:?}"))
    });
    cluster.kill_node(survivor);
    send_signal(cluster.nodes[paused].pid, Signal::CONT);
    for _ in 0..200 {
        assert_eq!(cluster.connect_http(paused).get_object(&bucket, "key").expect_version(), version);
    }
}

#[test]
fn restart_named_shards_of_which_no_node_has_rows() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let status = cluster.connect_http(0).call_operation("get_status", json!({})).expect_success();
    let controller_voters = get_array(&status["controller"]["voters"]);
    let shard = get_array(&status["shards"]).iter().find(|shard| {
        let voters = get_array(&shard["voters"]);
        voters.len() == 3 && voters.iter().filter(|voter| controller_voters.contains(voter)).count() <= 1
    });
    let shard = shard.expect("every shard has two of the controller's voters");
    let indexes = get_array(&shard["voters"]).iter().map(|voter| voter.as_u64().unwrap() as usize - 1);
    indexes.clone().for_each(|index| cluster.kill_node(index));
    for index in indexes {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
    let is_lost = |voter| get_array(&shard["voters"]).contains(voter);
    let lost_shards =
        get_array(&status["shards"]).iter().filter(|other| get_array(&other["voters"]).iter().all(is_lost));
    let shard_ids = Vec::from_iter(lost_shards.map(|shard| shard["id"].to_string()));
    assert!(shard_ids.len() > 1, "{shard_ids:?}");
    wait_until(|| {
        let output =
            cluster.run_admin(&format!("recover --accept-data-loss --shard {}", shard_ids.join(",")));
        assert!(!output.stdout.contains("no_survivor"), "the shard cannot be restarted: {output:?}");
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
}

/// Adds and starts a node of `zone`. Returns its configuration, its address and its process.
pub fn start_added_node(cluster: &DevCluster, zone: &str, port_offset: u16) -> (PathBuf, String, ChildGuard) {
    let address = format!("127.0.0.1:{}", cluster.ports.base_port + port_offset);
    let directory = cluster.get_directory().join("added");
    let added = cluster.run_admin(&format!("add-node --output-dir {} {zone}={address}", directory.display()));
    let path = PathBuf::from(get_string(&added.expect_json()["node_configs"][0]));
    fs::write(&path, format!("worker_count = 1\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let process = start_node(&path);
    (path, address, process)
}

fn start_node(config_path: &Path) -> ChildGuard {
    ChildGuard(build_command(PROGRAM).args(["node", "--config"]).arg(config_path).spawn().unwrap())
}

#[test]
fn form_cluster_of_added_nodes_whose_map_files_are_all_corrupt() {
    let mut cluster = DevCluster::start(3);
    let nodes =
        [("a", 16), ("b", 18), ("c", 20)].map(|(zone, offset)| start_added_node(&cluster, zone, offset));
    cluster.run_admin("decommission 1 2 3").expect_success();
    (0..3).for_each(|index| cluster.kill_node(index));
    let endpoint = nodes[0].1.clone();
    let paths = nodes.map(|(path, ..)| path);
    let _processes = paths.map(|path| {
        fs::write(NodeConfig::load(&path).unwrap().data_directory.join("map"), "corrupt").unwrap();
        start_node(&path)
    });
    wait_until(|| {
        let output = cluster.run_cli(&["--endpoint", &endpoint, "--json", "admin", "plan"]);
        let plan =
            serde_json::from_str::<serde_json::Value>(&output.stdout).map_err(|_| format!("{output:?}"))?;
        if plan["unreported_count"] == 0 { Ok(()) } else { Err(plan.to_string()) }
    });
}

/// Replaces nodes 2 and 3 with nodes 4 and 5 while node 1 is down.
fn replace_two_zones_without_first_node(cluster: &mut DevCluster) -> [(PathBuf, String, ChildGuard); 2] {
    cluster.wait_until_replicated();
    cluster.kill_node(0);
    let nodes = [("b", 16), ("c", 18)].map(|(zone, offset)| start_added_node(cluster, zone, offset));
    // Their standbys leave only once they stop.
    cluster.run_admin("decommission 2 3 --no-wait").expect_success();
    cluster.wait_for_plan(|plan| {
        get_array(&plan["nodes"]).iter().all(|node| node["mode"] == "active" || node["replica_count"] == 0)
    });
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    nodes
}

/// Repeats the changes that the controller has lost.
fn repeat_replacement(cluster: &mut DevCluster, addresses: [&str; 2], model: &mut BucketModel) {
    model.check_keys(&cluster.connect_http(0));
    model.overwrite_keys(&cluster.connect_http(0));
    let add_nodes = |hosts: String| {
        let directory = tempfile::tempdir().unwrap();
        let added =
            cluster.run_admin(&format!("add-node --output-dir {} {hosts}", directory.path().display()));
        Vec::from_iter(
            get_array(&added.expect_json()["nodes"]).iter().map(|node| node["id"].as_u64().unwrap()),
        )
    };
    assert_eq!(add_nodes(format!("a=127.0.0.1:{}", cluster.ports.base_port + 20)), [6]);
    assert_eq!(add_nodes(format!("b={} c={}", addresses[0], addresses[1])), [4, 5]);
    cluster.run_admin("decommission 2 3 6").expect_success();
    wait_until(|| {
        let output = cluster.run_cli(&["--endpoint", &cluster.nodes[0].address, "admin", "verify"]);
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    model.check_keys(&cluster.connect_http(0));
}

#[test]
fn recover_from_survivor_that_missed_replacement_of_both_other_zones() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    let nodes = replace_two_zones_without_first_node(&mut cluster).map(|(path, address, _)| (path, address));
    let _processes = nodes.each_ref().map(|(path, _)| {
        fs::remove_dir_all(NodeConfig::load(path).unwrap().data_directory).unwrap();
        start_node(path)
    });
    cluster.restart_node(0);
    let [first, second] = nodes.each_ref().map(|(path, _)| path.to_str().unwrap());
    wait_until(|| {
        let output =
            cluster.run_cli(&["admin", "recover", "--announce-node", first, "--announce-node", second]);
        assert!(!output.stderr.contains("unexpected argument"), "{output:?}");
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    recover_with_arguments(&cluster, &["--destroyed-node", "2,3"]);
    // The planner repairs no shard that has a voter on an unregistered node.
    let plan = cluster.run_admin("plan").expect_json();
    assert!(get_array(&plan["nodes"]).iter().map(|node| node["id"].as_u64().unwrap()).eq(1..=5), "{plan}");
    repeat_replacement(&mut cluster, [&nodes[0].1, &nodes[1].1], &mut model);
}

#[test]
fn keep_writes_on_added_nodes_that_survivor_does_not_know_at_start_of_recovery() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    let nodes = replace_two_zones_without_first_node(&mut cluster);
    let client = HttpClient::new(&format!("127.0.0.1:{}", cluster.ports.base_port + 17));
    model.overwrite_keys(&client);
    let signal_added_nodes =
        |signal| nodes.iter().for_each(|(.., process)| send_signal(process.0.id(), signal));
    signal_added_nodes(Signal::STOP);
    cluster.restart_node(0);
    for index in [1, 2] {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
    wait_for_refusal(&cluster);
    signal_added_nodes(Signal::CONT);
    model.check_keys(&cluster.connect_http(0));
    model.check_keys(&client);
}

#[test]
fn recover_shards_in_migrated_cluster_while_controller_waits_for_lost_voter() {
    let mut cluster = start_migrated_cluster();
    let model = BucketModel::create(&cluster.connect_http(0));
    let (path, _, process) = start_added_node(&cluster, "b", 16);
    cluster.wait_for_plan(|plan| {
        plan["nodes"][3]["replica_count"].as_u64() > Some(1)
            && plan["move_count"] == 0
            && plan["planned_changes"] == json!([])
    });
    cluster.run_admin("configure --pause-repair").expect_success();
    cluster.wait_until_replicated();
    let status = cluster.connect_http(0).call_operation("get_status", json!({})).expect_success();
    // After a power loss, two voters of the controller return, and one of some object shards.
    let pids = cluster.nodes.iter().map(|node| node.pid).chain([process.0.id()]);
    pids.for_each(|pid| send_signal(pid, Signal::STOP));
    (0..3).for_each(|index| cluster.kill_node(index));
    drop(process);
    let config_paths = cluster.nodes.iter().map(|node| Path::new(node.command.last().unwrap()));
    for config_path in config_paths.chain([path.as_path()]) {
        let default_path = NodeConfig::load(config_path).unwrap().get_runtime_directory();
        fs::remove_dir_all(crate::process::RUNTIME_DIRECTORY.0.join(default_path.file_name().unwrap()))
            .unwrap();
    }
    cluster.restart_node(0);
    let is_controller_moved = get_array(&status["controller"]["voters"]).contains(&json!(4));
    let _process = is_controller_moved.then(|| start_node(&path));
    if !is_controller_moved {
        cluster.restart_node(1);
    }
    let destroyed_id = if is_controller_moved { "2" } else { "4" };
    wait_until(|| {
        let output = cluster.run_cli(&[
            "admin",
            "recover",
            "--max-version-floor=0",
            "--accept-data-loss",
            "--destroyed-node",
            destroyed_id,
        ]);
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let status = cluster.run_cli(&["status", "--json", "--timeout", "60s"]).expect_json();
    assert!(
        status["controller"]["leader"].is_null(),
        "the recovery has waived the controller's wait: {status}"
    );
    cluster.run_admin("waive 3 --accept-data-loss").expect_success();
    model.check_keys(&cluster.connect_http(0));
}

/// One shard has an update, a tombstone and a fence that the catalog lacks, as if the controller had lost them.
#[test]
fn adopt_settings_and_deletions_of_shards_after_recovery_of_controller() {
    let mut cluster = DevCluster::start(3);
    let [updated, deleted, fenced] = [
        BucketSettings { generation: 1000, versioning: true, ..Default::default() }.into(),
        BucketStatus { attempt: 1, state: BucketState::Deleted }.into(),
        BucketStatus { attempt: 1, state: BucketState::Fenced }.into(),
    ]
    .map(|descriptor| {
        let name = cluster.connect_http(0).create_bucket();
        let (layout, command) = (fetch_layout(&cluster, &name), BucketCommand::MergeDescriptor(descriptor));
        let request = Box::new(BucketRequest { position: layout.locate_key("key"), layout, command }.into());
        execute_operation(&cluster, Operation::CallShard { shard_id: ShardId::CONTROLLER, request });
        name
    });
    cluster.wait_until_replicated();
    wipe_two_zones(&mut cluster);
    recover_every_shard(&cluster);
    let client = cluster.connect_http(0);
    wait_until(|| {
        let listing = client.call_operation("list_buckets", json!({})).check_success()?;
        let find_versioning = |name: &String| {
            get_array(&listing["buckets"]).iter().find(|bucket| bucket["name"] == *name)?["versioning"]
                .as_bool()
        };
        let is_adopted =
            [&updated, &deleted, &fenced].map(find_versioning) == [Some(true), None, Some(false)];
        if is_adopted { Ok(()) } else { Err(listing.to_string()) }
    });
    client.put_object(&fenced, "key", json!({})).expect_version();
}

#[test]
fn keep_bucket_that_only_a_copy_of_the_catalog_has() {
    let mut cluster = DevCluster::start(6);
    cluster.wait_until_replicated();
    let status = cluster.connect_http(0).call_operation("get_status", json!({})).expect_success();
    let voters = [0, 1, 2].map(|index| status["controller"]["voters"][index].as_u64().unwrap() as usize - 1);
    let other_index = (0..6).find(|index| !voters.contains(index)).unwrap();
    cluster.kill_node(voters[0]);
    let name = cluster.connect_http(other_index).create_bucket();
    wait_until(|| {
        fs::metadata(cluster.nodes[other_index].data_dir.join("catalog")).map_err(|error| error.to_string())
    });
    voters[1..].iter().for_each(|&index| cluster.kill_node(index));
    voters[1..].iter().for_each(|&index| fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap());
    voters.into_iter().for_each(|index| cluster.restart_node(index));
    recover_every_shard(&cluster);
    let listing =
        cluster.connect_http(other_index).call_operation("list_buckets", json!({})).expect_success();
    assert_eq!(listing["buckets"][0]["name"], name, "{listing}");
}
