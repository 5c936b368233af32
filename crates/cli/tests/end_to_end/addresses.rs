//! Host names, changed addresses and copies of a node.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::json;
use tokio::io::copy;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use zonemeta_server::NodeConfig;

use crate::cluster::DevCluster;
use crate::faults::BucketModel;
use crate::http::HttpClient;
use crate::process::*;
use crate::tls::run_bootstrap;

/// Forms a cluster whose nodes are all named `db.test`, and writes to it.
fn form_cluster_with_resolver(resolved_address: &str, delay_s: u32) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let (library, output_directory) =
        (directory.path().join("resolver.so"), directory.path().join("cluster"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/slow_resolver.c");
    run_command(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).expect_success();
    let build_program = || {
        let mut command = build_command(PROGRAM);
        command.env("LD_PRELOAD", &library).env("RESOLVED_ADDRESS", resolved_address);
        command.env("RESOLVER_DELAY_S", delay_s.to_string());
        command
    };
    let hosts = [0, 1, 2].map(|index| format!("zone-{index}=db.test:{}", ports.base_port + 2 * index));
    run_command(build_program().args(["admin", "init", "--output-dir"]).arg(&output_directory).args(hosts))
        .expect_success();
    let _nodes = [1, 2, 3].map(|id| {
        let path = output_directory.join(format!("node-{id}/node.toml"));
        fs::write(&path, format!("worker_count = 1\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        ChildGuard(build_program().args(["node", "--config"]).arg(path).spawn().unwrap())
    });
    run_bootstrap(build_program(), &output_directory).expect_success();
    let mut command = build_program();
    command.args([
        "--endpoint",
        &format!("db.test:{}", ports.base_port),
        "--timeout",
        "100s",
        "--credentials",
    ]);
    run_command(command.arg(output_directory.join("administrator")).args(["bucket", "create", "photos"]))
        .expect_success();
}

#[test]
fn connect_although_every_lookup_takes_5_seconds() {
    form_cluster_with_resolver("127.0.0.1", 5);
}

#[test]
fn form_cluster_from_names_with_only_ipv6_addresses() {
    form_cluster_with_resolver("::1", 0);
}

#[test]
fn form_cluster_from_ipv4_and_ipv6_addresses() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let output_directory = directory.path().join("cluster");
    let addresses = [("127.0.0.1", 0), ("[::1]", 2), ("[::1]", 4)]
        .map(|(host, offset)| format!("{host}:{}", ports.base_port + offset));
    let hosts = addresses.iter().zip(1..).map(|(address, id)| format!("zone-{id}={address}"));
    run_command(
        build_command(PROGRAM).args(["admin", "init", "--output-dir"]).arg(&output_directory).args(hosts),
    )
    .expect_success();
    let [_first, _second, third] = [1, 2, 3].map(|id| {
        let path = output_directory.join(format!("node-{id}/node.toml"));
        fs::write(&path, format!("worker_count = 1\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        ChildGuard(build_command(PROGRAM).args(["node", "--config"]).arg(path).spawn().unwrap())
    });
    run_bootstrap(build_command(PROGRAM), &output_directory).expect_success();
    let run_cli = |arguments: &[&str]| {
        let mut command = build_command(PROGRAM);
        command.args(["--endpoint", &addresses[0], "--timeout", "10s", "--credentials"]);
        let output = run_command(command.arg(output_directory.join("administrator")).args(arguments));
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    };
    // This needs the replicas of all three nodes.
    wait_until(|| run_cli(&["admin", "verify"]));
    drop(third);
    wait_until(|| run_cli(&["bucket", "list"]));
}

#[test]
fn give_added_node_the_changed_address_of_its_peer() {
    let mut cluster = DevCluster::start(3);
    let (old_address, new_address) =
        (cluster.nodes[2].address.clone(), format!("127.0.0.1:{}", cluster.ports.base_port + 20));
    for index in [2, 0, 1] {
        cluster.kill_node(index);
        let path = cluster.nodes[index].command.last().unwrap();
        fs::write(path, fs::read_to_string(path).unwrap().replace(&old_address, &new_address)).unwrap();
        cluster.restart_node(index);
    }
    cluster.wait_until_replicated();
    wait_until(|| {
        let placement = cluster.connect_http(0).call_operation("get_placement", json!({})).check_success()?;
        if placement["nodes"][2]["address"] == new_address { Ok(()) } else { Err(placement.to_string()) }
    });
    let (directory, host) =
        (cluster.get_directory(), format!("a=127.0.0.1:{}", cluster.ports.base_port + 24));
    let arguments =
        ["admin", "add-node", "--timeout", "60s", "--output-dir", directory.to_str().unwrap(), &host];
    cluster.run_cli(&arguments).expect_success();
    let config = fs::read_to_string(directory.join("node-4/node.toml")).unwrap();
    assert!(config.contains(&new_address) && !config.contains(&old_address), "{config}");
}

#[test]
fn warn_of_running_copy_of_node() {
    let mut cluster = DevCluster::start(3);
    let mut model = BucketModel::create(&cluster.connect_http(0));
    cluster.kill_node(2);
    let [original, copy] = ["node-3", "copy"].map(|name| cluster.get_directory().join(name));
    run_command(Command::new("cp").arg("-a").args([&original, &copy])).expect_success();
    cluster.restart_node(2);
    cluster.wait_until_replicated();

    let path = copy.join("node.toml");
    let mut config = NodeConfig::load(&path).unwrap();
    config.data_directory = copy.join("data");
    config.listen_address = Some(format!("127.0.0.1:{}", cluster.ports.base_port + 20));
    config.http_address = format!("127.0.0.1:{}", cluster.ports.base_port + 21);
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    let mut command = build_command(PROGRAM);
    let _copy =
        ChildGuard(command.args(["node", "--config"]).arg(path).stderr(Stdio::null()).spawn().unwrap());
    wait_until(|| {
        let log = cluster.read_node_log(0);
        if log.contains("two processes use one node ID") { Ok(()) } else { Err(log) }
    });
    // Every quorum now needs the original.
    cluster.kill_node(1);
    model.overwrite_keys(&cluster.connect_http(0));
}

/// Starts node 3 at a new address with `data_directory`, and waits until it is ready.
fn replace_host_of_node(cluster: &DevCluster, data_directory: PathBuf) {
    let mut config = NodeConfig::load(cluster.nodes[2].command.last().unwrap().as_ref()).unwrap();
    let [address, http_address] =
        [20, 21].map(|offset| format!("127.0.0.1:{}", cluster.ports.base_port + offset));
    config.nodes[2].address = address;
    let config = NodeConfig { data_directory, listen_address: None, http_address, ..config };
    let path = cluster.get_directory().join("moved.toml");
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    let _node = ChildGuard(build_command(PROGRAM).args(["node", "--config"]).arg(path).spawn().unwrap());
    let client = HttpClient::new(&config.http_address);
    wait_until(|| client.send_request("GET", "/health", &[], b"")?.check_success());
    BucketModel::create(&client).check_keys(&cluster.connect_http(0));
}

/// Returns a cluster in which no other node's configuration overrides the address of node 3.
fn start_cluster_without_address_override() -> DevCluster {
    let mut cluster = DevCluster::start(3);
    for index in 0..2 {
        cluster.kill_node(index);
        let path = cluster.nodes[index].command.last().unwrap();
        let mut config = NodeConfig::load(path.as_ref()).unwrap();
        config.nodes[2].id.0 = 9;
        fs::write(path, config.to_toml().unwrap()).unwrap();
        cluster.restart_node(index);
    }
    cluster.wait_until_replicated();
    cluster
}

#[test]
fn admit_node_with_empty_disk_at_new_address() {
    let mut cluster = start_cluster_without_address_override();
    cluster.kill_node(2);
    let data_directory = cluster.get_directory().join("empty");
    replace_host_of_node(&cluster, data_directory);
}

/// Forwards datagrams and connections from `address` to `target`. A connection is read even after `target` has closed it.
async fn forward_traffic(address: String, target: SocketAddr) -> std::io::Result<()> {
    let (listener, socket) = (TcpListener::bind(&address).await?, UdpSocket::bind(&address).await?);
    let mut datagram = vec![0; 1 << 16];
    loop {
        tokio::select! {
            size_bytes = socket.recv(&mut datagram) => drop(socket.send_to(&datagram[..size_bytes?], target).await),
            accepted = listener.accept() => drop(tokio::spawn(async move {
                let (mut source_reader, mut source_writer) = accepted?.0.into_split();
                let (mut target_reader, mut target_writer) = TcpStream::connect(target).await?.into_split();
                _ = tokio::join!(copy(&mut source_reader, &mut target_writer), copy(&mut target_reader, &mut source_writer));
                copy(&mut source_reader, &mut tokio::io::sink()).await
            })),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn send_frames_to_new_address_while_sockets_at_old_address_stay_open() {
    let mut cluster = start_cluster_without_address_override();
    cluster.kill_node(2);
    let (path, target) = (
        cluster.nodes[2].command.last().unwrap(),
        SocketAddr::from(([127, 0, 0, 1], cluster.ports.base_port + 24)),
    );
    let config =
        NodeConfig { listen_address: Some(target.to_string()), ..NodeConfig::load(path.as_ref()).unwrap() };
    fs::write(path, config.to_toml().unwrap()).unwrap();
    tokio::spawn(forward_traffic(cluster.nodes[2].address.clone(), target));
    cluster.restart_node(2);
    cluster.wait_until_replicated();
    cluster.kill_node(2);
    let data_directory = cluster.get_directory().join("moved");
    run_command(Command::new("cp").arg("-a").args([&cluster.nodes[2].data_dir, &data_directory]))
        .expect_success();
    replace_host_of_node(&cluster, data_directory);
}
