//! Configurations that name the address of another cluster's node.

use std::fs;

use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{NodeId, NodeInfo};
use zonemeta_provisioning::Inventory;
use zonemeta_server::NodeConfig;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::faults::BucketModel;
use crate::http::{HttpClient, get_string};
use crate::process::*;
use crate::proxy::Proxy;

/// Returns the HTTP status of one `get_bucket`, without retrying `retry_later`.
fn get_bucket_status(http_address: &str, bucket: &str) -> u16 {
    let body = json!({ "bucket": bucket, "timeout_ms": 3000 }).to_string();
    wait_until(|| std::net::TcpStream::connect(http_address).map_err(|error| error.to_string()));
    HttpClient::new(http_address).post_bytes("get_bucket", body.as_bytes()).status
}

#[test]
fn serve_only_own_cluster_after_request_to_joining_node() {
    let (mut cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let mut model = BucketModel::create(&cluster.connect_http(0));
    let foreign_bucket = foreign.connect_http(0).create_bucket();
    (0..3).for_each(|index| cluster.kill_node(index));
    let path = cluster.get_directory().join("node-3/node.toml");
    let mut config = NodeConfig::load(&path).unwrap();
    config.nodes.push(NodeInfo {
        id: NodeId(9),
        zone: "a".into(),
        address: foreign.nodes[0].address.clone(),
    });
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    fs::remove_dir_all(&config.data_directory).unwrap();
    cluster.restart_node(2);
    assert_eq!(get_bucket_status(&cluster.nodes[2].http_address, &foreign_bucket), 503);

    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.wait_until_replicated();
    model.overwrite_keys(&cluster.connect_http(2));
    model.check_keys(&cluster.connect_http(0));
}

#[test]
fn keep_unused_threads_of_proxy_from_cluster_that_takes_over_its_endpoints() {
    let mut cluster = DevCluster::start(3);
    let proxy = Proxy::start(&cluster);
    for index in 0..3 {
        cluster.kill_node(index);
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    cluster.stop_dev(rustix::process::Signal::TERM);
    fs::remove_file(cluster.get_directory().join("inventory.toml")).unwrap();
    cluster.start_dev(&[]);
    let foreign_bucket = cluster.connect_http(0).create_bucket();
    assert_ne!(get_bucket_status(&proxy.http_address, &foreign_bucket), 200);
    proxy.wait_for_health(503);
}

#[test]
fn refuse_to_run_proxy_with_endpoints_of_two_clusters() {
    let (cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("{},{}", foreign.nodes[0].address, cluster.nodes[0].address)]);
    let mut proxy = Proxy::spawn_process(command);
    let exit_status = wait_until(|| {
        let response = HttpClient::new(&proxy.http_address).send_request("GET", "/health", &[], b"");
        assert!(!response.is_ok_and(|response| response.status == 200), "the proxy is ready");
        proxy.process.0.try_wait().unwrap().ok_or("the proxy is running".to_owned())
    });
    assert_eq!(exit_status.code(), Some(1));
}

#[tokio::test]
async fn refuse_failover_to_proxy_of_other_cluster() {
    let (cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let (proxy, foreign_proxy) = (Proxy::start(&cluster), Proxy::start(&foreign));
    let config = ClientConfig::new(vec![proxy.address.clone(), foreign_proxy.address.clone()]);
    let client = Client::new(config.with_cluster_id(cluster.read_cluster_id())).unwrap();
    let foreign_pid = foreign_proxy.process.0.id();
    send_signal(foreign_pid, rustix::process::Signal::STOP);
    client.with_timeout(TIMEOUT).list_buckets().await.unwrap();
    send_signal(foreign_pid, rustix::process::Signal::CONT);
    foreign_proxy.wait_for_health(200);
    drop(proxy);
    client.list_buckets().await.unwrap_err();
}

#[test]
fn serve_no_other_cluster_from_proxy_that_starts_while_its_own_is_down() {
    let (mut cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let bucket = foreign.connect_http(0).create_bucket();
    cluster.wait_until_replicated();
    (0..3).for_each(|index| cluster.kill_node(index));
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("{},{}", cluster.nodes[0].address, foreign.nodes[0].address)]);
    let mut proxy = Proxy::spawn_process(command);
    assert_eq!(get_bucket_status(&proxy.http_address, &bucket), 503, "the proxy serves the other cluster");
    cluster.restart_node(0);
    let exit_status =
        wait_until(|| proxy.process.0.try_wait().unwrap().ok_or("the proxy is running".to_owned()));
    assert_eq!(exit_status.code(), Some(1));
}

#[test]
fn start_proxy_while_most_of_its_endpoints_are_down() {
    let mut cluster = DevCluster::start(3);
    cluster.wait_until_replicated();
    (1..3).for_each(|index| cluster.kill_node(index));
    let endpoints = cluster.nodes.iter().map(|node| node.address.replace("127.0.0.1", "localhost"));
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &Vec::from_iter(endpoints).join(",")]);
    let proxy = Proxy::spawn_process(command);
    wait_until(|| {
        let output = run_command(build_command(PROGRAM).args(["status", "--endpoint", &proxy.address]));
        if output.stdout.contains(&cluster.nodes[0].address) { Ok(()) } else { Err(format!("{output:?}")) }
    });
}

#[test]
fn start_no_second_cluster_after_all_initial_nodes_are_wiped() {
    let (mut cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    let (directory, address) =
        (cluster.get_directory().join("added"), format!("127.0.0.1:{}", ports.base_port));
    let added = cluster.run_admin(&format!("add-node --output-dir {} a={address}", directory.display()));
    let config_path = get_string(&added.expect_json()["node_configs"][0]);
    let _node = ChildGuard(build_command(PROGRAM).args(["node", "--config", &config_path]).spawn().unwrap());
    wait_until(|| {
        let plan = cluster.run_admin("plan").expect_json();
        let is_settled = plan["nodes"][3]["replica_count"].as_u64() > Some(0) && plan["move_count"] == 0;
        if is_settled { Ok(()) } else { Err(plan.to_string()) }
    });
    (0..3).for_each(|index| cluster.kill_node(index));
    for index in 0..3 {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    wait_until(|| {
        let logs = [0, 1].map(|index| cluster.read_node_log(index)).concat();
        if logs.contains("node 4 belongs to cluster") { Ok(()) } else { Err("no heartbeat of node 4".into()) }
    });
    cluster.restart_node(2);
    assert_eq!(get_bucket_status(&cluster.nodes[2].http_address, "absent"), 503);

    // A copy of the inventory from before the bootstrap.
    let nodes = NodeConfig::load(&cluster.get_directory().join("node-1/node.toml")).unwrap().nodes;
    let path = cluster.get_directory().join("outdated.toml");
    Inventory { cluster_id: cluster.read_cluster_id(), ..Inventory::generate(&nodes).unwrap() }
        .create_file(&path)
        .unwrap();
    let output = cluster.run_cli(&["admin", "bootstrap", "--inventory", path.to_str().unwrap()]);
    output.expect_failure(2, "node 4 belongs to cluster");
}

#[test]
fn run_command_only_in_cluster_of_most_endpoints() {
    let (cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    let bucket = foreign.connect_http(0).create_bucket();
    let list_buckets = |nodes: &[_]| {
        let endpoints =
            nodes.iter().map(|&(cluster, index): &(&DevCluster, usize)| &*cluster.nodes[index].address);
        let arguments =
            ["bucket", "list", "--timeout", "60s", "--endpoint", &Vec::from_iter(endpoints).join(",")];
        run_command(build_command(PROGRAM).args(arguments))
    };
    for _ in 0..10 {
        let buckets = list_buckets(&[(&foreign, 0), (&cluster, 0), (&cluster, 1)]).expect_success();
        assert!(!buckets.contains(&bucket), "the command used the other cluster");
    }
    list_buckets(&[(&foreign, 0), (&cluster, 0)]).expect_failure(2, "expected the nodes of one cluster");
}

#[test]
fn start_proxy_when_half_of_endpoints_are_decommissioned() {
    let (cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    // A node that never started has no replicas to move.
    let removed_address = format!("127.0.0.1:{}", ports.base_port);
    let output_directory = tempfile::tempdir().unwrap();
    cluster
        .run_admin(&format!(
            "add-node --output-dir {} a={removed_address}",
            output_directory.path().display()
        ))
        .expect_success();
    cluster.run_admin("decommission 4").expect_success();
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("{},{removed_address}", cluster.nodes[0].address)]);
    command.args(["--cluster-id", &cluster.read_cluster_id().to_string()]);
    wait_until(|| {
        let output = cluster.run_cli(&["status", "--json", "--endpoint", &cluster.nodes[0].address]);
        let is_removed = output.exit_code == Some(0) && !output.stdout.contains(&removed_address);
        if is_removed { Ok(()) } else { Err(format!("{output:?}")) }
    });
    let proxy = Proxy::spawn_process(command);
    proxy.wait_for_health(200);
    let bucket = cluster.connect_http(0).create_bucket();
    wait_until(|| match get_bucket_status(&proxy.http_address, &bucket) {
        200 => Ok(()),
        status => Err(format!("get_bucket has the status {status}")),
    });
}

#[tokio::test]
async fn use_no_other_cluster_from_client_or_command_whose_own_is_down() {
    let (foreign, ports) = (get_shared_cluster(), PortRange::reserve());
    let bucket = foreign.connect_http(0).create_bucket();
    let mut endpoints = Vec::from_iter((0..2).map(|index| format!("127.0.0.1:{}", ports.base_port + index)));
    endpoints.push(foreign.nodes[0].address.clone());
    let output =
        run_command(build_command(PROGRAM).args(["bucket", "list", "--endpoint", &endpoints.join(",")]));
    assert_ne!(output.exit_code, Some(0), "the command uses the other cluster");
    let client = Client::new(ClientConfig::new(endpoints)).unwrap();
    assert!(client.get_bucket(&bucket).await.is_err(), "the client uses the other cluster");
}

#[tokio::test]
async fn use_only_cluster_of_most_endpoints_from_client_even_if_one_of_them_answers() {
    let (mut cluster, foreign) = (DevCluster::start(3), get_shared_cluster());
    cluster.wait_until_replicated();
    (1..3).for_each(|index| cluster.kill_node(index));
    let nodes = foreign.nodes[..1].iter().chain(&cluster.nodes);
    let config = ClientConfig::new(nodes.map(|node| node.address.clone()).collect());
    for _ in 0..10 {
        let status = Client::new(config.clone()).unwrap().with_timeout(TIMEOUT).get_status().await.unwrap();
        assert_eq!(status.nodes[0].address, cluster.nodes[0].address);
    }
}

/// The registry has neither the stopped endpoints nor the forwarded one.
#[tokio::test(flavor = "multi_thread")]
async fn use_only_reachable_endpoint_of_two_or_behind_address_translation() {
    let (cluster, ports) = (get_shared_cluster(), PortRange::reserve());
    let (bucket, node_address) = (cluster.connect_http(0).create_bucket(), cluster.nodes[0].address.clone());
    let stopped = [0, 1].map(|index| format!("127.0.0.1:{}", ports.base_port + index));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let forwarded = listener.local_addr().unwrap().to_string();
    let endpoint_lists =
        [vec![stopped[0].clone(), node_address.clone()], [&stopped[..], &[forwarded]].concat()];
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let mut outbound = TcpStream::connect(&node_address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await });
        }
    });
    let cluster_id = cluster.read_cluster_id();
    for endpoints in endpoint_lists {
        let client = Client::new(ClientConfig::new(endpoints.clone()).with_cluster_id(cluster_id))
            .unwrap()
            .with_timeout(TIMEOUT);
        client.get_bucket(&bucket).await.unwrap();
        let arguments =
            ["bucket", "list", "--endpoint", &endpoints.join(","), "--cluster-id", &cluster_id.to_string()];
        let output = run_command(build_command(PROGRAM).args(arguments));
        assert!(output.stdout.contains(&bucket), "{output:?}");
    }
}

#[tokio::test]
async fn use_no_other_cluster_from_client_whose_own_proxies_are_down() {
    let (foreign, ports) = (get_shared_cluster(), PortRange::reserve());
    let (bucket, proxy) = (foreign.connect_http(0).create_bucket(), Proxy::start(&foreign));
    let endpoints = vec![format!("127.0.0.1:{}", ports.base_port), proxy.address.clone()];
    let client = Client::new(ClientConfig::new(endpoints)).unwrap();
    assert!(client.get_bucket(&bucket).await.is_err(), "the client uses the other cluster");
}

/// A proxy that has reached no cluster may be the client's own, so it does not leave the choice to the other endpoints.
#[tokio::test]
async fn use_no_other_cluster_from_client_whose_own_proxy_has_reached_no_node() {
    let (foreign, ports) = (get_shared_cluster(), PortRange::reserve());
    let (bucket, foreign_proxy) = (foreign.connect_http(0).create_bucket(), Proxy::start(&foreign));
    let mut command = build_command(PROGRAM);
    command.args(["--endpoint", &format!("127.0.0.1:{}", ports.base_port)]);
    let own_proxy = Proxy::spawn_process(command);
    own_proxy.wait_for_health(503);
    let config = ClientConfig::new(vec![foreign_proxy.address.clone(), own_proxy.address.clone()]);
    let result = Client::new(config).unwrap().get_bucket(&bucket).await;
    assert!(result.is_err(), "the client uses the other cluster");
}
