//! The operator's commands: splits, growth, drains, decommissioning and repair.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{ClusterMap, NodeId, NodeInfo, Operation, Output, Reply, RequestBody};

use crate::cluster::DevCluster;
use crate::http::{get_array, get_string};
use crate::process::*;

const KEY_COUNT: usize = 200;

impl DevCluster {
    pub fn run_admin(&self, line: &str) -> CommandOutput {
        // Commands that print progress wait without a limit.
        let mut command = self.build_client_command("timeout");
        command.arg(TIMEOUT.as_secs().to_string()).args([PROGRAM, "--timeout", "100s", "--json", "admin"]);
        run_until_decided(command.args(line.split(' ')))
    }

    fn call_with_long_timeout(&self, index: usize, operation: &str, mut body: Value) -> Value {
        body["timeout_ms"] = json!(100_000);
        self.connect_http(index).call_operation(operation, body).check_success().unwrap()
    }

    fn put_keys(&self) {
        self.call_with_long_timeout(0, "create_bucket", json!({"bucket": "photos"}));
        for number in 0..KEY_COUNT {
            let key = format!("key-{number:03}");
            let body =
                json!({"bucket": "photos", "key": key, "size": number, "checksum": "00", "locations": []});
            self.call_with_long_timeout(0, "put_object", body);
        }
    }

    /// Waits until the controller's status satisfies `is_expected`.
    pub fn wait_for_plan(&self, is_expected: impl Fn(&Value) -> bool) -> Value {
        wait_until(|| {
            let plan = self.run_admin("plan").expect_json();
            if is_expected(&plan) { Ok(plan) } else { Err(plan.to_string()) }
        })
    }
}

fn assert_keys_are_listed(cluster: &DevCluster, endpoint: &str) {
    let output =
        cluster.run_cli(&["--timeout", "100s", "--endpoint", endpoint, "list", "photos"]).expect_success();
    assert_eq!(output.matches("key-").count(), KEY_COUNT, "{output}");
}

fn list_counts(plan: &Value, name: &str) -> Vec<u64> {
    get_array(&plan["nodes"]).iter().map(|node| node[name].as_u64().unwrap()).collect()
}

#[test]
fn split_a_shard_at_a_key() {
    let cluster = DevCluster::start(3);
    cluster.put_keys();
    let name = json!({"bucket": "photos", "key": "key-100"});
    let parent = cluster.call_with_long_timeout(1, "locate_key", name.clone());
    let child = cluster.call_with_long_timeout(0, "split_shard", name.clone());
    assert_ne!(child, parent);
    assert_eq!(cluster.run_admin("split photos key-100").expect_json(), child);
    for index in 0..3 {
        assert_eq!(cluster.call_with_long_timeout(index, "locate_key", name.clone()), child);
        assert_eq!(
            get_array(&cluster.call_with_long_timeout(index, "get_status", json!({}))["shards"]).len(),
            49
        );
        assert_keys_are_listed(&cluster, &cluster.nodes[index].address);
    }
    cluster.run_admin("split absent key").expect_failure(3, "no_such_bucket");
    cluster.wait_until_replicated();
}

#[test]
fn replace_every_initial_node() {
    let mut cluster = DevCluster::start(3);
    cluster.put_keys();
    cluster.run_admin("decommission 1").expect_failure(1, "the zone has no other active node");
    cluster.run_admin("resume 1").expect_success();

    let addresses = [16, 18, 20].map(|offset| format!("127.0.0.1:{}", cluster.ports.base_port + offset));
    let directory = cluster.get_directory().join("added");
    let [a, b, c] = &addresses;
    let add_nodes = format!("add-node --output-dir {} a={a} b={b} c={c}", directory.display());
    assert_eq!(
        get_array(&cluster.run_admin(&format!("{add_nodes} --dry-run")).expect_json()["nodes"]).len(),
        6
    );
    assert!(!directory.exists());
    let added = cluster.run_admin(&add_nodes).expect_json();
    assert_eq!(cluster.run_admin(&add_nodes).expect_json(), added);
    let start_node = |path| {
        ChildGuard(build_command(PROGRAM).args(["node", "--config", &get_string(path)]).spawn().unwrap())
    };
    let _nodes: Vec<_> = get_array(&added["node_configs"]).iter().map(start_node).collect();
    cluster.wait_for_plan(|plan| list_counts(plan, "replica_count").iter().all(|&count| count >= 16));

    let plan = cluster.run_admin("decommission 1 2 3").expect_json();
    assert_eq!((list_counts(&plan, "id"), list_counts(&plan, "replica_count")), (vec![4, 5, 6], vec![49; 3]));
    (0..3).for_each(|index| cluster.kill_node(index));
    assert_keys_are_listed(&cluster, a);
    cluster.run_admin(&format!("verify --endpoint {b}")).expect_success();
}

#[test]
fn repeat_lost_additions_in_any_order_and_register_nothing_after_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let add_nodes = |cluster: &DevCluster, hosts: &str| {
        cluster.run_admin(&format!("add-node --output-dir {} {hosts}", directory.path().display()))
    };
    let ports = PortRange::reserve();
    let [first, second, third] = [0, 2, 4].map(|offset| format!("127.0.0.1:{}", ports.base_port + offset));
    let added =
        add_nodes(&DevCluster::start(3), &format!("a={first} b={second}")).expect_json()["nodes"].clone();
    // Its registry lacks both nodes, like that of a recovered controller.
    let cluster = DevCluster::start(3);
    add_nodes(&cluster, &format!("c={first}")).expect_failure(1, "");
    assert_eq!(list_counts(&cluster.run_admin("plan").expect_json(), "id"), [1, 2, 3]);
    assert_eq!(list_counts(&add_nodes(&cluster, &format!("c={third}")).expect_json(), "id"), [6]);
    let repeated = add_nodes(&cluster, &format!("b={second} a={first}")).expect_json();
    assert_eq!(repeated["nodes"], json!([added[1], added[0]]));
    cluster.run_admin("decommission 4").expect_success();
    assert_eq!(list_counts(&add_nodes(&cluster, &format!("c={first}")).expect_json(), "id"), [7]);
}

#[test]
fn refuse_to_add_node_whose_ports_overlap_those_of_another() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    // Node 1 has the ports at offsets 0 and 1, and node 2 those at 4 and 5.
    for offsets in [&[1][..], &[3], &[16, 17]] {
        let hosts = offsets.iter().map(|offset| format!(" a=127.0.0.1:{}", cluster.ports.base_port + offset));
        let line =
            format!("add-node --output-dir {}{}", directory.path().display(), String::from_iter(hosts));
        cluster.run_admin(&line).expect_failure(2, "expected distinct ports");
    }
    assert_eq!(list_counts(&cluster.run_admin("plan").expect_json(), "id"), [1, 2, 3]);
}

#[test]
fn refuse_to_add_host_that_is_being_decommissioned() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let line = format!("add-node --output-dir {} a={}", directory.path().display(), cluster.nodes[0].address);
    // The zone has no other node, so node 1 stays registered.
    cluster.run_admin("decommission 1 --no-wait").expect_success();
    cluster.run_admin(&line).expect_failure(2, "being decommissioned");
    cluster.run_admin("resume 1").expect_success();
    assert_eq!(list_counts(&cluster.run_admin(&line).expect_json(), "id"), [1]);
}

#[tokio::test]
async fn skip_id_of_node_that_only_the_maps_of_other_nodes_have() {
    let cluster = DevCluster::start(3);
    let [first, lost, last] =
        [16, 18, 20].map(|offset| format!("127.0.0.1:{}", cluster.ports.base_port + offset));
    let add_node = |host: String| {
        let directory = tempfile::tempdir().unwrap();
        cluster.run_admin(&format!("add-node --output-dir {} {host}", directory.path().display()))
    };
    let client = Client::new(ClientConfig::new(vec![cluster.nodes[0].address.clone()])).unwrap();
    let call_node = async |body| {
        let operation = Operation::CallNode { node_id: NodeId(3), body: Box::new(body) };
        match client.execute(operation, Options::with_timeout(TIMEOUT)).await.unwrap() {
            Output::Reply(reply) => match *reply {
                Reply::Map(map) => ClusterMap::clone(&map),
                reply => panic!("reply is {reply:?}; expected a map"),
            },
            output => panic!("output is {output:?}; expected a reply"),
        }
    };
    let mut map = call_node(RequestBody::GetMap { start: Default::default(), max_shard_count: 1 }).await;
    map.version = u64::MAX;
    map.nodes.push(NodeInfo { id: NodeId(4), zone: "b".into(), address: lost.clone() });
    while call_node(RequestBody::ExchangeRegistry(map.clone().into())).await.nodes != map.nodes {}

    add_node(format!("a={first}")).expect_failure(1, "the inventory is outdated: it lacks node 4");
    cluster.run_admin("update-inventory").expect_success();
    assert_eq!(list_counts(&add_node(format!("a={first}")).expect_json(), "id"), [5]);
    add_node(format!("a={lost}")).expect_failure(1, "No node was added");
    assert_eq!(list_counts(&add_node(format!("c={last} b={lost}")).expect_json(), "id"), [6, 4]);
}

#[test]
fn report_decommissioned_node_as_not_ready_and_reopen_its_cluster() {
    let mut cluster = DevCluster::start(6);
    cluster.put_keys();
    cluster.run_admin("decommission 1").expect_success();
    wait_until(|| match cluster.connect_http(0).send_request("GET", "/health", &[], b"")?.status {
        503 => Ok(()),
        status => Err(format!("/health has status {status}")),
    });
    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);
    assert_keys_are_listed(&cluster, &cluster.nodes[1].address);
}

#[test]
fn drain_and_resume_a_zone() {
    let cluster = DevCluster::start(3);
    let preview = cluster.run_admin("drain --zone a --dry-run").expect_json();
    assert_eq!(preview["nodes"][0]["mode"], "drained");
    assert_eq!(cluster.run_admin("plan").expect_json()["nodes"][0]["mode"], "active");
    assert_eq!(list_counts(&cluster.run_admin("drain --zone a").expect_json(), "leader_count")[0], 0);
    cluster.run_admin("resume --zone a").expect_success();
    // The planner of an idle cluster tolerates 55% below the mean of 16.
    cluster.wait_for_plan(|plan| list_counts(plan, "leader_count")[0] >= 8);
    cluster.run_admin("drain --zone d").expect_failure(2, "zone is");
    cluster.run_admin("drain 9").expect_failure(2, "node is 9");
}

#[test]
fn finish_drain_only_once_no_quorum_needs_the_node() {
    let mut cluster = DevCluster::start(3);
    cluster.run_admin("drain 2").expect_success();
    // The node has no leader left, and the controller has not noticed this failure when the command starts.
    cluster.kill_node(2);
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut command = cluster.build_client_command(PROGRAM);
    command.args(["--timeout", "100s", "admin", "drain", "2"]).stderr(log.reopen().unwrap());
    let mut drain = ChildGuard(command.spawn().unwrap());
    cluster.wait_for_plan(|plan| list_counts(plan, "down_for_s")[2] >= 8);
    wait_until(|| {
        let text = std::fs::read_to_string(&log).unwrap();
        assert_eq!(drain.0.try_wait().unwrap(), None, "{text}");
        if text.contains("lose the quorum") { Ok(()) } else { Err(text) }
    });
    cluster.restart_node(2);
    assert!(wait_until(|| drain.0.try_wait().unwrap().ok_or("the drain is waiting".to_owned())).success());
}

#[test]
fn restore_three_copies_after_a_zone_loss_and_a_node_loss() {
    let mut cluster = DevCluster::start(6);
    cluster.put_keys();
    let list_zone = |zone| (0..6).filter(|&index| cluster.nodes[index].zone == zone).collect::<Vec<_>>();
    let lost = list_zone("c");
    cluster
        .run_admin("configure --zone-repair-delay-s 5 --max-copies-per-node 8 --pause-repair")
        .expect_success();
    lost.iter().for_each(|&index| cluster.kill_node(index));
    let plan = cluster.wait_for_plan(|plan| list_counts(plan, "down_for_s")[lost[0]] >= 10);
    assert_eq!(plan["extra_copy_count"], 0);
    cluster.run_admin("configure --resume-repair").expect_success();
    cluster.wait_for_plan(|plan| plan["extra_copy_count"] == 97);

    cluster.restart_node(lost[0]);
    cluster.run_admin("configure --node-repair-delay-s 5").expect_success();
    cluster.wait_for_plan(|plan| {
        list_counts(plan, "replica_count")[lost[1]] == 0
            && plan["extra_copy_count"] == 0
            && plan["under_replicated_count"] == 0
    });
    let status = cluster.call_with_long_timeout(0, "get_status", json!({}));
    for shard in get_array(&status["shards"]) {
        let get_zone = |id: &Value| &cluster.nodes[id.as_u64().unwrap() as usize - 1].zone;
        assert_eq!(
            get_array(&shard["voters"]).iter().map(get_zone).collect::<BTreeSet<_>>().len(),
            3,
            "{shard}"
        );
    }
    assert_keys_are_listed(&cluster, &cluster.nodes[0].address);
}
