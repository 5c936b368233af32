//! A `zonemeta dev` process and its nodes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use zonemeta_protocol::ClusterId;
use zonemeta_provisioning::Inventory;

use crate::http::HttpClient;
use crate::process::*;

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub id: u16,
    pub zone: String,
    pub pid: u32,
    pub address: String,
    pub http_address: String,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<Node>,
}

pub struct DevCluster {
    pub nodes: Vec<Node>,
    dev_process: Option<ChildGuard>,
    /// Nodes that the test started with their `command`, by index in `nodes`.
    restarted_nodes: BTreeMap<usize, ChildGuard>,
    pub ports: PortRange,
    directory: TempDir,
}

/// Returns the cluster of the tests that inject no fault. It stops when the last of them ends.
pub fn get_shared_cluster() -> Arc<DevCluster> {
    static SHARED_CLUSTER: Mutex<Weak<DevCluster>> = Mutex::new(Weak::new());
    let mut shared_cluster = SHARED_CLUSTER.lock().unwrap_or_else(PoisonError::into_inner);
    let cluster = shared_cluster.upgrade().unwrap_or_else(|| Arc::new(DevCluster::start(3)));
    *shared_cluster = Arc::downgrade(&cluster);
    cluster
}

impl DevCluster {
    pub fn start(node_count: usize) -> DevCluster {
        DevCluster::start_in_directory(tempfile::tempdir().unwrap(), node_count)
    }

    /// `directory` may hold the configurations and data of the nodes.
    pub fn start_in_directory(directory: TempDir, node_count: usize) -> DevCluster {
        let mut cluster = DevCluster {
            nodes: Vec::new(),
            dev_process: None,
            restarted_nodes: BTreeMap::new(),
            ports: PortRange::reserve(),
            directory,
        };
        let base_port = cluster.ports.base_port.to_string();
        cluster.start_dev(&["--nodes", &node_count.to_string(), "--base-port", &base_port]);
        cluster
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn read_cluster_id(&self) -> ClusterId {
        Inventory::load(&self.get_directory().join("inventory.toml")).unwrap().cluster_id
    }

    pub fn build_dev_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(PROGRAM);
        command.arg("dev").arg("--data-dir").arg(self.get_directory()).args(arguments);
        command
    }

    /// Returns when `cluster.json` describes the new processes.
    pub fn start_dev(&mut self, arguments: &[&str]) {
        let cluster_path = self.get_directory().join("cluster.json");
        let previous_text = fs::read_to_string(&cluster_path).ok();
        let log = File::create(self.get_directory().join("dev.log")).unwrap();
        let child = self.build_dev_command(arguments).stdout(log.try_clone().unwrap()).stderr(log).spawn();
        let dev_process = self.dev_process.insert(ChildGuard(child.unwrap()));
        let text = wait_until(|| {
            assert_eq!(dev_process.0.try_wait().unwrap(), None, "zonemeta dev exited");
            let text = fs::read_to_string(&cluster_path).ok();
            text.filter(|text| Some(text) != previous_text.as_ref()).ok_or("no new cluster.json".to_owned())
        });
        self.nodes = serde_json::from_str::<ClusterFile>(&text).unwrap().nodes;
    }

    /// Returns the exit code.
    pub fn stop_dev(&mut self, signal: Signal) -> Option<i32> {
        self.dev_process.take().unwrap().stop_with_signal(signal).code()
    }

    pub fn read_dev_log(&self) -> String {
        fs::read_to_string(self.get_directory().join("dev.log")).unwrap()
    }

    pub fn read_node_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_node_log_path(index)).unwrap()
    }

    /// Sends SIGKILL, and returns when the process is reaped.
    pub fn kill_node(&mut self, index: usize) {
        let pid = self.nodes[index].pid;
        send_signal(pid, Signal::KILL);
        self.restarted_nodes.remove(&index);
        wait_until(|| if is_process_present(pid) { Err(format!("process {pid} exists")) } else { Ok(()) });
    }

    pub fn restart_node(&mut self, index: usize) {
        let log = File::options().append(true).open(self.get_node_log_path(index)).unwrap();
        let node = &mut self.nodes[index];
        let child = build_command(&node.command[0]).args(&node.command[1..]).stderr(log).spawn().unwrap();
        node.pid = child.id();
        self.restarted_nodes.insert(index, ChildGuard(child));
    }

    /// Waits until every node is ready, and every shard has a leader, three voters and equal replicas.
    pub fn wait_until_replicated(&self) {
        wait_until(|| {
            for index in 0..self.nodes.len() {
                self.connect_http(index).send_request("GET", "/health", &[], b"")?.check_success()?;
            }
            let status = self.connect_http(0).call_operation("get_status", json!({})).check_success()?;
            let is_replicated = |shard: &&Value| {
                shard["leader"].is_u64()
                    && shard["voters"].as_array().unwrap().len() == 3
                    && shard["learners"] == json!([])
            };
            let mut groups = status["shards"].as_array().unwrap().iter().chain([&status["controller"]]);
            if let Some(shard) = groups.find(|shard| !is_replicated(shard)) {
                return Err(format!("shard is not replicated: {shard}"));
            }
            let output = self.run_cli(&["admin", "verify", "--timeout", "10s"]);
            assert!(!output.stdout.contains("mismatch"), "{output:?}");
            if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
        });
    }

    pub fn connect_http(&self, index: usize) -> HttpClient {
        HttpClient::new(&self.nodes[index].http_address)
    }

    pub fn build_client_command(&self, program: &str) -> Command {
        let endpoints: Vec<&str> = self.nodes.iter().map(|node| &*node.address).collect();
        let mut command = build_command(program);
        command.env("ZONEMETA_ENDPOINT", endpoints.join(","));
        command.env("ZONEMETA_INVENTORY", self.get_directory().join("inventory.toml"));
        command
    }

    pub fn run_cli(&self, arguments: &[&str]) -> CommandOutput {
        run_command(self.build_client_command(PROGRAM).args(arguments))
    }

    fn get_node_log_path(&self, index: usize) -> PathBuf {
        self.get_directory().join(format!("node-{}/node.log", index + 1))
    }
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        self.restarted_nodes.clear();
        if let Some(mut dev_process) = self.dev_process.take()
            && dev_process.0.try_wait().is_ok_and(|status| status.is_none())
        {
            dev_process.stop_with_signal(Signal::TERM);
        }
        if std::thread::panicking() {
            eprintln!("--- dev.log\n{}", self.read_dev_log());
            for index in 0..self.nodes.len() {
                eprintln!("--- log of node {}\n{}", index + 1, self.read_node_log(index));
            }
        }
    }
}
