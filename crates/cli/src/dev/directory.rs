//! The files of a local cluster: `cluster.json`, and `node-N/{node.toml,node.log,data}`.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use zonemeta_protocol::{Error, NodeId};
use zonemeta_provisioning::INVENTORY_FILE_NAME;
use zonemeta_server::NodeConfig;
use zonemeta_storage::{FileSystem, OsFileSystem};

use super::inventory::prepare_inventory;
use super::shape::{ClusterShape, MAX_NODE_COUNT, PORTS_PER_NODE};

const CLUSTER_FILE_NAME: &str = "cluster.json";
const LOG_TAIL_BYTES: u64 = 2000;

/// Holds an exclusive lock on the directory until it is dropped.
pub struct ClusterDirectory {
    path: PathBuf,
    _lock: File,
}

#[derive(Clone, Serialize)]
pub struct LocalNode {
    pub id: NodeId,
    pub zone: String,
    pub address: String,
    pub http_address: String,
    pub data_dir: PathBuf,
    pub runtime_dir: PathBuf,
    pub log_path: PathBuf,
    pub command: Vec<String>,
}

#[derive(Serialize)]
struct RunningNode<'a> {
    #[serde(flatten)]
    node: &'a LocalNode,
    pid: u32,
}

impl ClusterDirectory {
    /// Creates the directory if needed, and removes the `cluster.json` of an earlier run.
    pub fn lock(path: &Path) -> Result<ClusterDirectory> {
        let describe_error = || format!("cannot use --data-dir {path:?}");
        OsFileSystem.create_directory(path).with_context(describe_error)?;
        let path = path.canonicalize().with_context(describe_error)?;
        let lock = File::open(&path).with_context(describe_error)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another `zonemeta dev` is running on --data-dir {path:?}")
            }
            result => result.with_context(describe_error)?,
        }
        match fs::remove_file(path.join(CLUSTER_FILE_NAME)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).with_context(describe_error),
            _ => Ok(ClusterDirectory { path, _lock: lock }),
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Writes the configuration files. An absent argument takes its stored value, or else its default.
    pub fn prepare_nodes(&self, node_count: Option<u16>, base_port: Option<u16>) -> Result<Vec<LocalNode>> {
        let mut configs = self.select_shape(node_count, base_port)?.build_configs();
        // A busy port is detected before any file stores it, so that a retry may choose another.
        configs.iter().try_for_each(check_ports)?;
        let has_data = configs.iter().any(|config| self.may_have_data(config));
        let cluster_id =
            prepare_inventory(&self.path.join(INVENTORY_FILE_NAME), &configs[0].nodes, has_data)?;
        configs.iter_mut().for_each(|config| config.cluster_id = cluster_id);
        configs.iter().map(|config| self.prepare_node(config)).collect()
    }

    /// False only if the node has never been a member on its disk.
    fn may_have_data(&self, initial_config: &NodeConfig) -> bool {
        let directory = self.get_node_directory(initial_config.id);
        let stored_config = NodeConfig::load(&directory.join("node.toml"));
        let data_directory = directory.join(&stored_config.as_ref().unwrap_or(initial_config).data_directory);
        match OsFileSystem.list_directory(&data_directory) {
            Ok(names) => names.iter().any(|name| name.starts_with("disk-")),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    pub fn write_cluster_file(&self, nodes: &[LocalNode], pids: &[u32]) -> Result<()> {
        let nodes: Vec<RunningNode> =
            nodes.iter().zip(pids).map(|(node, &pid)| RunningNode { node, pid }).collect();
        let text = serde_json::to_string_pretty(&serde_json::json!({ "nodes": nodes }))? + "\n";
        write_atomically(&self.path.join(CLUSTER_FILE_NAME), &text)
    }

    fn select_shape(&self, node_count: Option<u16>, base_port: Option<u16>) -> Result<ClusterShape> {
        let stored_shape = self.read_stored_shape()?;
        let defaults = stored_shape.unwrap_or_default();
        let shape = ClusterShape {
            node_count: node_count.unwrap_or(defaults.node_count),
            base_port: base_port.unwrap_or(defaults.base_port),
        };
        shape.validate()?;
        if stored_shape.is_some() && shape.node_count != defaults.node_count {
            bail!(Error::invalid_argument(format!(
                "--nodes is {}, but the cluster in {:?} was created with --nodes {}; \
                 omit --nodes or choose another --data-dir",
                shape.node_count, self.path, defaults.node_count
            )));
        }
        Ok(shape)
    }

    /// Reads the first configuration that exists, because the directory of a decommissioned node may be erased.
    fn read_stored_shape(&self) -> Result<Option<ClusterShape>> {
        let mut paths = (1..=MAX_NODE_COUNT).map(|id| self.get_node_directory(NodeId(id)).join("node.toml"));
        let Some(path) = paths.find(|path| path.exists()) else { return Ok(None) };
        let config = NodeConfig::load(&path)?;
        let address = config.get_listen_address();
        let address: SocketAddr = address
            .parse()
            .with_context(|| format!("the address in {path:?} is {address:?}; expected IP:port"))?;
        let base_port = address.port().saturating_sub(PORTS_PER_NODE.saturating_mul(config.id.0 - 1));
        let shape = ClusterShape { node_count: config.nodes.len().try_into()?, base_port };
        // `admin add-node` may have written this file, and `update_config` would replace its addresses.
        if config.id != NodeId(1) && (shape.validate().is_err() || shape.list_nodes() != config.nodes) {
            bail!(Error::invalid_argument(format!(
                "{path:?} does not list the nodes of a `zonemeta dev` cluster, and no earlier node has a directory; \
                 start it with `zonemeta node`, or choose another --data-dir"
            )));
        }
        Ok(Some(shape))
    }

    fn prepare_node(&self, initial_config: &NodeConfig) -> Result<LocalNode> {
        let directory = self.get_node_directory(initial_config.id);
        let config_path = directory.join("node.toml");
        OsFileSystem.create_directory(&directory)?;
        update_config(&config_path, initial_config)?;
        let config = NodeConfig::load(&config_path)?;
        let info = config.nodes.iter().find(|node| node.id == config.id).expect("load validates the ID");
        let program = std::env::current_exe().context("cannot find the path of this executable")?;
        Ok(LocalNode {
            id: info.id,
            zone: info.zone.clone(),
            address: info.address.clone(),
            runtime_dir: config.get_runtime_directory(),
            http_address: config.http_address,
            data_dir: config.data_directory,
            log_path: directory.join("node.log"),
            command: vec![
                convert_path(&program)?,
                "node".into(),
                "--config".into(),
                convert_path(&config_path)?,
            ],
        })
    }

    fn get_node_directory(&self, node_id: NodeId) -> PathBuf {
        self.path.join(format!("node-{node_id}"))
    }
}

impl LocalNode {
    pub fn read_log_tail(&self) -> String {
        let read_tail = || -> io::Result<String> {
            let mut file = File::open(&self.log_path)?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            let mut tail = Vec::new();
            file.read_to_end(&mut tail)?;
            Ok(String::from_utf8_lossy(&tail).into_owned())
        };
        read_tail().unwrap_or_else(|error| format!("(unreadable: {error})"))
    }
}

/// Writes `initial_config` if `path` is absent. Otherwise only the addresses change, so other edits persist.
fn update_config(path: &Path, initial_config: &NodeConfig) -> Result<()> {
    if !path.exists() {
        return write_atomically(path, &initial_config.to_toml()?);
    }
    // `NodeConfig::load` would make the relative paths absolute.
    let parse_config = || zonemeta_server::parse_toml(&fs::read_to_string(path)?);
    let stored_config: NodeConfig = parse_config().with_context(|| format!("cannot load {path:?}"))?;
    let NodeConfig { cluster_id, http_address, nodes, .. } = initial_config.clone();
    let cluster_id = cluster_id.or(stored_config.cluster_id);
    let config = NodeConfig { cluster_id, http_address, nodes, ..stored_config.clone() };
    if config != stored_config {
        write_atomically(path, &config.to_toml()?)?;
    }
    Ok(())
}

fn check_ports(config: &NodeConfig) -> Result<()> {
    let address = config.get_listen_address();
    let describe_error = |protocol: &str, address: &str| {
        format!(
            "cannot bind {protocol} {address}; stop the process that uses it or choose another --base-port"
        )
    };
    for address in [address, &config.http_address] {
        TcpListener::bind(address).with_context(|| describe_error("TCP", address))?;
    }
    UdpSocket::bind(address).with_context(|| describe_error("UDP", address))?;
    Ok(())
}

fn convert_path(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("path is {path:?}; expected UTF-8"))?.to_owned())
}

fn write_atomically(path: &Path, text: &str) -> Result<()> {
    OsFileSystem.replace_file(path, text.as_bytes()).with_context(|| format!("cannot write {path:?}"))
}
