//! The life cycle and the arguments of `zonemeta dev`.

use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::DevCluster;
use crate::process::*;

#[test]
fn reopen_stored_cluster_after_each_signal() {
    let mut cluster = DevCluster::start(3);
    let bucket = cluster.connect_http(0).create_bucket();
    let base_port = cluster.ports.base_port;
    for (node, zone) in cluster.nodes.iter().zip(["a", "b", "c"]) {
        assert!(node.zone == zone && node.data_dir.is_absolute() && node.data_dir.is_dir(), "{node:?}");
        for address in [&node.address, &node.http_address] {
            let port = address.strip_prefix("127.0.0.1:").unwrap().parse().unwrap();
            assert!((base_port..=base_port + 12).contains(&port), "{node:?}");
        }
    }
    run_command(&mut cluster.build_dev_command(&[])).expect_failure(1, "another `zonemeta dev`");
    assert!(cluster.get_directory().join("cluster.json").exists());

    let mut written = cluster.connect_http(0).put_object(&bucket, "key", json!({})).expect_success();
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let exit_code = cluster.stop_dev(signal);
        if signal == Signal::KILL {
            cluster.nodes.iter().for_each(|node| wait_for_thread_states(node.pid, 'Z'));
        } else {
            assert_eq!(exit_code, Some(0));
            assert!(cluster.nodes.iter().all(|node| !is_process_present(node.pid)));
            assert!(cluster.read_dev_log().contains(&cluster.nodes[2].http_address));
        }
        cluster.start_dev(&[]);
        let client = cluster.connect_http(1);
        assert_eq!(client.get_outcome(&written["request_id"])["version"], written["version"]);
        written =
            client.put_object(&bucket, "key", json!({ "if_version": written["version"] })).expect_success();
    }

    // A stopped node must not outlive the cluster.
    send_signal(cluster.nodes[0].pid, Signal::STOP);
    assert_eq!(cluster.stop_dev(Signal::TERM), Some(0));
    assert!(!is_process_present(cluster.nodes[0].pid));
    run_command(&mut cluster.build_dev_command(&["--nodes", "6"]))
        .expect_failure(2, "created with --nodes 3");
    assert!(!cluster.get_directory().join("cluster.json").exists());
}

#[test]
fn reopen_stored_cluster_on_other_ports() {
    let mut cluster = DevCluster::start(3);
    let bucket = cluster.connect_http(0).create_bucket();
    let version = cluster.connect_http(0).put_object(&bucket, "key", json!({})).expect_version();
    cluster.stop_dev(Signal::TERM);
    let config_path = cluster.get_directory().join("node-2/node.toml");
    std::fs::write(
        &config_path,
        format!("cache_mib = 77\n{}", std::fs::read_to_string(&config_path).unwrap()),
    )
    .unwrap();

    let base_port = cluster.ports.base_port + 16;
    cluster.start_dev(&["--base-port", &base_port.to_string()]);
    assert_eq!(cluster.nodes[0].address, format!("127.0.0.1:{base_port}"));
    assert_eq!(
        cluster.run_cli(&["get", &bucket, "key", "--json", "--timeout", "60s"]).expect_json()["version"],
        version
    );
    cluster.connect_http(1).put_object(&bucket, "key", json!({ "if_version": version })).expect_success();
    assert!(std::fs::read_to_string(&config_path).unwrap().contains("cache_mib = 77"));
}

#[test]
fn reopen_stored_cluster_without_directory_of_first_node() {
    let mut cluster = DevCluster::start(6);
    let list_addresses =
        |cluster: &DevCluster| Vec::from_iter(cluster.nodes.iter().map(|node| node.address.clone()));
    let expected = list_addresses(&cluster);
    cluster.stop_dev(Signal::TERM);
    std::fs::remove_dir_all(cluster.get_directory().join("node-1")).unwrap();
    cluster.start_dev(&[]);
    assert_eq!(list_addresses(&cluster), expected);
}

#[test]
fn leave_configurations_of_added_nodes_unchanged_once_no_initial_node_has_a_directory() {
    let (mut cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    let directory = cluster.get_directory().to_owned();
    let [a, b, c] = [12, 14, 16].map(|offset| format!("127.0.0.1:{}", ports.base_port + offset));
    let line = format!("add-node --output-dir {} a={a} b={b} c={c}", directory.display());
    cluster.run_admin(&line).expect_success();
    cluster.stop_dev(Signal::TERM);
    (1..=3).for_each(|id| std::fs::remove_dir_all(directory.join(format!("node-{id}"))).unwrap());
    let read_config = || std::fs::read_to_string(directory.join("node-4/node.toml")).unwrap();
    let expected = read_config();
    let mut command = build_command("timeout");
    command.arg(TIMEOUT.as_secs().to_string()).args([PROGRAM, "dev", "--data-dir"]).arg(&directory);
    run_command(&mut command).expect_failure(2, "does not list the nodes");
    assert_eq!(read_config(), expected);
}

#[test]
fn reject_invalid_arguments_and_busy_port() {
    let directory = tempfile::tempdir().unwrap();
    let run_dev = |node_count: &str, base_port: u16| {
        let mut command = build_command(PROGRAM);
        command.current_dir(&directory).args([
            "dev",
            "--nodes",
            node_count,
            "--base-port",
            &base_port.to_string(),
        ]);
        run_command(&mut command)
    };
    let ports = PortRange::reserve();
    run_dev("4", ports.base_port).expect_failure(2, "--nodes is 4");
    run_dev("0", ports.base_port).expect_failure(2, "--nodes is 0");
    run_dev("3", 65530).expect_failure(2, "--base-port is 65530");

    let busy_address = format!("127.0.0.1:{}", ports.base_port + 5);
    let _listener = TcpListener::bind(&busy_address).unwrap();
    run_dev("3", ports.base_port).expect_failure(1, &busy_address);
    assert_eq!(directory.path().join("zonemeta-data").read_dir().unwrap().count(), 0);
}

#[test]
fn report_node_that_fails_during_startup() {
    let mut cluster = DevCluster::start(3);
    cluster.stop_dev(Signal::TERM);
    let data_directory = &cluster.nodes[1].data_dir;
    std::fs::remove_dir_all(data_directory).unwrap();
    std::fs::write(data_directory, "not a directory").unwrap();
    let output = run_command(&mut cluster.build_dev_command(&[]));
    output.expect_failure(1, "node 2 exited during startup");
    output.expect_failure(1, data_directory.to_str().unwrap());
    assert!(cluster.nodes.iter().all(|node| TcpStream::connect(&node.address).is_err()));
}
