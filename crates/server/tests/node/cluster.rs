//! Three node processes with generated credentials.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::net::TcpSocket;
use zonemeta_client::{Bootstrap, Client, ClientConfig, Options};
use zonemeta_protocol::{Condition, ObjectContent, PutObject};
use zonemeta_provisioning::{HostSpec, generate_cluster};
use zonemeta_server::NodeConfig;
use zonemeta_transport::{TlsContext, TlsFiles};

use crate::connections::{NativeConnection, send_http_request};

pub const CONFIG_VARIABLE: &str = "ZONEMETA_TEST_NODE_CONFIG";
pub const BUCKET: &str = "photos";
/// Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Each cluster has a loopback address of its own, so that no other test takes a port before its node does.
pub fn allocate_hosts() -> Vec<HostSpec> {
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(100..=250u8));
    let host = format!("127.{second}.{third}.{fourth}");
    // A child that another thread spawns holds these sockets until its exec. A listener would block the port.
    let sockets = [(); 6].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, second, third, fourth], 0).into()).unwrap();
        socket
    });
    let ports = sockets.map(|socket| socket.local_addr().unwrap().port());
    let build_host = |(zone, ports): (&str, &[u16])| HostSpec {
        host: host.clone(),
        zone: zone.into(),
        port: ports[0],
        http_port: ports[1],
    };
    ["a", "b", "c"].into_iter().zip(ports.chunks(2)).map(build_host).collect()
}

pub fn build_put(key: &str, content: ObjectContent) -> PutObject {
    PutObject {
        bucket: BUCKET.into(),
        key: key.into(),
        content,
        condition: Condition::None,
        request_id: None,
    }
}

/// Dropping it kills the nodes, and prints their logs if the test failed.
pub struct TestCluster {
    pub directory: TempDir,
    pub configs: Vec<NodeConfig>,
    pub processes: Vec<Option<Child>>,
    runtime_directory: TempDir,
}

impl TestCluster {
    /// Writes the files and starts no node. The nodes have 1, 2 and 3 workers.
    pub fn generate(has_tls: bool) -> TestCluster {
        let directory = tempfile::tempdir().unwrap();
        let generated = generate_cluster(&allocate_hosts(), directory.path()).unwrap();
        let load_config = |(path, worker_count): (&PathBuf, usize)| {
            let config = NodeConfig::load(path).unwrap();
            let tls = config.tls.clone().filter(|_| has_tls);
            NodeConfig { worker_count: Some(worker_count), shards_per_node: Some(2), tls, ..config }
        };
        let configs = generated.node_configs.iter().zip(1..).map(load_config).collect();
        let runtime_directory = TempDir::with_prefix_in("zonemeta-test-", "/dev/shm").unwrap();
        TestCluster { directory, configs, processes: vec![None, None, None], runtime_directory }
    }

    /// Returns once every node is ready and [`BUCKET`] exists.
    pub async fn start(has_tls: bool) -> TestCluster {
        let mut cluster = TestCluster::generate(has_tls);
        (0..3).for_each(|node_index| cluster.start_node(node_index));
        cluster.bootstrap_nodes().await;
        for node_index in 0..3 {
            cluster.wait_until_ready(node_index).await;
        }
        cluster.create_client().create_bucket(BUCKET, None).await.unwrap();
        cluster
    }

    pub async fn bootstrap_nodes(&self) {
        let (NodeConfig { cluster_id, nodes, .. }, tls) =
            (&self.configs[0], self.load_credentials("administrator"));
        let bootstrap = Bootstrap::new(cluster_id.unwrap(), nodes.clone(), tls, TEST_TIMEOUT);
        bootstrap.create_cluster(bootstrap.fetch_empty_disks().await.unwrap().unwrap()).await.unwrap();
    }

    pub fn start_node(&mut self, node_index: usize) {
        let config_path = self.get_node_directory(node_index).join("node.toml");
        std::fs::write(&config_path, self.configs[node_index].to_toml().unwrap()).unwrap();
        let log =
            std::fs::File::options().create(true).append(true).open(self.get_log_path(node_index)).unwrap();
        let process = Command::new(std::env::current_exe().unwrap())
            .args(["run_node_process", "--exact", "--ignored", "--nocapture"])
            .env(CONFIG_VARIABLE, config_path)
            .env("RUNTIME_DIRECTORY", self.runtime_directory.path())
            .stdout(Stdio::null())
            .stderr(log)
            .spawn();
        self.processes[node_index] = Some(process.unwrap());
    }

    pub fn kill_node(&mut self, node_index: usize) {
        if let Some(mut process) = self.processes[node_index].take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub async fn wait_until_ready(&self, node_index: usize) {
        let is_ready =
            async || self.fetch_page(node_index, "/health").await.is_some_and(|page| page.0 == 200);
        wait_until("the node is ready", is_ready).await;
    }

    /// Checks that no node has exited, and that the cluster stores and returns a new object.
    pub async fn assert_serving(&mut self) {
        let (client, key) = (self.create_client(), format!("probe-{}", rand::random::<u64>()));
        let written = client.put_object(build_put(&key, ObjectContent::default())).await.unwrap();
        assert_eq!(client.get_object(BUCKET, &key).await.unwrap().version, written.version);
        for process in self.processes.iter_mut().flatten() {
            assert_eq!(process.try_wait().unwrap(), None);
        }
    }

    pub fn get_node_directory(&self, node_index: usize) -> PathBuf {
        self.directory.path().join(format!("node-{}", node_index + 1))
    }

    pub fn get_address(&self, node_index: usize) -> &str {
        self.configs[node_index].get_listen_address()
    }

    pub fn read_log(&self, node_index: usize) -> String {
        std::fs::read_to_string(self.get_log_path(node_index)).unwrap_or_default()
    }

    /// `name` is a generated directory, such as `read-only` or `node-1`. Returns `None` without TLS.
    pub fn load_credentials(&self, name: &str) -> Option<TlsContext> {
        let files = TlsFiles::from_directory(&self.directory.path().join(name));
        self.configs[0].tls.as_ref().map(|_| TlsContext::load(&files).unwrap())
    }

    pub fn create_client(&self) -> Client {
        let endpoints = (0..3).map(|node_index| self.get_address(node_index).to_owned()).collect();
        let (tls, options) = (self.load_credentials("administrator"), Options::with_timeout(TEST_TIMEOUT));
        Client::new(ClientConfig { tls, options, ..ClientConfig::new(endpoints) }).unwrap()
    }

    pub async fn connect_as(&self, node_index: usize, name: &str) -> NativeConnection {
        NativeConnection::open(self.get_address(node_index), self.load_credentials(name)).await.unwrap()
    }

    /// Returns the status and the whole response of a GET, or `None` if the node gave no response.
    pub async fn fetch_page(&self, node_index: usize, path: &str) -> Option<(u16, String)> {
        let tls = self.load_credentials("read-only");
        send_http_request(&self.configs[node_index].http_address, tls.as_ref(), &format!("GET {path}"), "")
            .await
    }

    pub async fn fetch_metric(&self, node_index: usize, name: &str) -> u64 {
        let (_, page) = self.fetch_page(node_index, "/metrics").await.unwrap();
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    fn get_log_path(&self, node_index: usize) -> PathBuf {
        self.get_node_directory(node_index).join("node.log")
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for node_index in 0..self.processes.len() {
            self.kill_node(node_index);
            if std::thread::panicking() {
                eprintln!("--- node {}\n{}", node_index + 1, self.read_log(node_index));
            }
        }
    }
}

pub fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}
