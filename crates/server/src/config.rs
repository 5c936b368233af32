//! A node's configuration file.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_node::NodeSettings;
use zonemeta_protocol::{
    ClusterId, Error, MAX_NODE_COUNT, NodeId, NodeInfo, limits, validate_failure_domain,
};
use zonemeta_transport::TlsFiles;

const ZONE_COUNT: usize = 3;
pub const DEFAULT_SLOW_REQUEST_MS: u64 = NodeSettings::DEFAULT_SLOW_REQUEST_THRESHOLD.as_millis() as u64;
/// Above the longest timeout, so it turns the log off.
pub const MAX_SLOW_REQUEST_MS: u64 = 3_600_000;

/// An absent optional field takes the default in `docs/operations/configuration.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    /// The only cluster that the node joins or serves. Defaults to that of its certificate.
    #[serde(default, with = "crate::quoted_id")]
    pub cluster_id: Option<ClusterId>,
    pub data_directory: PathBuf,
    /// The node's own directory on a tmpfs, for its boot marker.
    pub runtime_dir: Option<PathBuf>,
    /// Where the native protocol (TCP) and heartbeats (UDP) bind. Defaults to this node's address in `nodes`.
    pub listen_address: Option<String>,
    pub http_address: String,
    /// Where `/health` and `/health/live` also listen, without TLS.
    pub health_address: Option<String>,
    /// The rack or host that this node shares with others of its zone. Defaults to the host of its address.
    pub failure_domain: Option<String>,
    pub worker_count: Option<usize>,
    /// Used only when the cluster bootstraps.
    pub shards_per_node: Option<usize>,
    /// Applies if it is below the physical memory and the cgroup's limit.
    pub memory_mib: Option<usize>,
    pub cache_mib: Option<usize>,
    /// Puts are refused when less disk space is free.
    pub min_free_mib: Option<u64>,
    pub outcome_retention_s: Option<u64>,
    pub garbage_grace_period_s: Option<u64>,
    /// The latency from which a request is logged.
    pub slow_request_ms: Option<u64>,
    pub tls: Option<TlsConfig>,
    pub testing: Option<TestingConfig>,
    /// This node, and nodes that can admit it. At bootstrap every node has the same list.
    pub nodes: Vec<NodeInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Holds the secret that authenticates heartbeats. Every node has the same one, and no client has it.
    pub heartbeat_key: PathBuf,
}

impl TlsConfig {
    pub fn to_files(&self) -> TlsFiles {
        TlsFiles { ca: self.ca.clone(), certificate: self.certificate.clone(), key: self.key.clone() }
    }
}

/// Settings for benchmarks and tests. They only make a node slower.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestingConfig {
    /// Half of it delays each peer frame and heartbeat that is sent to another zone.
    pub zone_rtt_ms: Option<f64>,
}

impl NodeConfig {
    /// Returns a configuration without any optional field.
    pub fn new(
        id: NodeId,
        data_directory: PathBuf,
        http_address: String,
        nodes: Vec<NodeInfo>,
    ) -> NodeConfig {
        NodeConfig {
            id,
            cluster_id: None,
            data_directory,
            runtime_dir: None,
            listen_address: None,
            http_address,
            health_address: None,
            failure_domain: None,
            worker_count: None,
            shards_per_node: None,
            memory_mib: None,
            cache_mib: None,
            min_free_mib: None,
            outcome_retention_s: None,
            garbage_grace_period_s: None,
            slow_request_ms: None,
            tls: None,
            testing: None,
            nodes,
        }
    }

    /// Reads and validates the file at `path`. Relative paths in it resolve against its directory.
    pub fn load(path: &Path) -> anyhow::Result<NodeConfig> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        let describe_file = || format!("invalid configuration in {path:?}");
        let mut config: NodeConfig = parse_toml(&text).with_context(describe_file)?;
        config.validate().with_context(describe_file)?;
        config.resolve_paths(std::path::absolute(path)?.parent().context("the path has no parent")?);
        Ok(config)
    }

    pub fn to_toml(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        validate_nodes(&self.nodes)?;
        let id = self.id;
        ensure!(self.find_node(id).is_some(), "id is {id}; expected the id of an entry in [[nodes]]");
        ensure!(!self.data_directory.as_os_str().is_empty(), "data_directory is empty; expected a path");
        split_address("listen_address", self.get_listen_address())?;
        split_address("http_address", &self.http_address)?;
        self.health_address.as_deref().map(|address| split_address("health_address", address)).transpose()?;
        self.failure_domain.as_deref().map_or(Ok(()), validate_failure_domain)?;
        validate_option("worker_count", self.worker_count, 1, 256)?;
        validate_option("shards_per_node", self.shards_per_node, 1, 1024)?;
        validate_option("memory_mib", self.memory_mib, 128, 1 << 26)?;
        validate_option("cache_mib", self.cache_mib, 8, 1 << 24)?;
        validate_option("min_free_mib", self.min_free_mib, 0, 1 << 30)?;
        validate_option("outcome_retention_s", self.outcome_retention_s, 1, 366 * 86_400)?;
        validate_option("garbage_grace_period_s", self.garbage_grace_period_s, 0, 366 * 86_400)?;
        validate_option("slow_request_ms", self.slow_request_ms, 1, MAX_SLOW_REQUEST_MS)?;
        let zone_rtt_ms = self.get_zone_rtt_ms();
        ensure!((0.0..=1000.0).contains(&zone_rtt_ms), "zone_rtt_ms is {zone_rtt_ms}; expected 0 to 1000");
        Ok(())
    }

    pub fn get_listen_address(&self) -> &str {
        let own_address = self.find_node(self.id).map(|node| &node.address);
        self.listen_address.as_ref().or(own_address).map_or("", String::as_str)
    }

    /// Returns the injected one-way delay to a node in `zone`.
    pub fn get_send_delay(&self, zone: &str) -> Duration {
        if self.find_node(self.id).is_some_and(|node| node.zone == zone) {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(self.get_zone_rtt_ms() / 2000.0)
    }

    fn get_zone_rtt_ms(&self) -> f64 {
        self.testing.as_ref().and_then(|testing| testing.zone_rtt_ms).unwrap_or(0.0)
    }

    pub fn find_node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.id == id)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let tls_paths = self
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.ca, &mut tls.certificate, &mut tls.key, &mut tls.heartbeat_key]);
        for path in tls_paths.chain([&mut self.data_directory]).chain(&mut self.runtime_dir) {
            *path = directory.join(&path);
        }
    }
}

/// Like `toml::from_str`. The error names a space that is not ASCII, such as text copied from a web page can have.
pub fn parse_toml<T: serde::de::DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    let is_invisible = |character: &char| {
        !character.is_ascii() && (character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}'))
    };
    toml::from_str(text).map_err(|error| {
        let preceding_text = error.span().and_then(|span| text.get(..span.start));
        let line = preceding_text.and_then(|preceding| text.lines().nth(preceding.matches('\n').count()));
        let is_syntax_error = text.parse::<toml::Table>().is_err();
        match line.and_then(|line| line.chars().find(is_invisible)).filter(|_| is_syntax_error) {
            Some(space) => anyhow::anyhow!(
                "{error}the line has the invisible character U+{:04X}; expected an ASCII space",
                u32::from(space)
            ),
            None => error.into(),
        }
    })
}

pub fn validate_node_count(node_count: usize) -> anyhow::Result<()> {
    validate_option("the number of nodes", Some(node_count), ZONE_COUNT, MAX_NODE_COUNT)
}

fn validate_nodes(nodes: &[NodeInfo]) -> anyhow::Result<()> {
    validate_node_count(nodes.len())?;
    let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for node @ NodeInfo { id, address, .. } in nodes {
        node.validate().map_err(remove_error_code)?;
        ensure!(ids.insert(id), "nodes.id {id} occurs twice; expected unique IDs");
        ensure!(
            addresses.insert(address.to_ascii_lowercase()),
            "nodes.address {address:?} occurs twice; expected unique addresses"
        );
    }
    let zones: BTreeSet<_> = nodes.iter().map(|node| &node.zone).collect();
    ensure!(zones.len() == ZONE_COUNT, "the zones are {zones:?}; expected exactly {ZONE_COUNT} zones");
    // A misspelled name would put two voters of a shard into one real zone.
    let folded_zones: BTreeSet<_> = zones.iter().map(|zone| zone.to_ascii_lowercase()).collect();
    ensure!(
        folded_zones.len() == ZONE_COUNT,
        "the zones are {zones:?}; expected names that differ by more than case"
    );
    Ok(())
}

fn validate_option<T: PartialOrd + std::fmt::Display>(
    parameter: &str,
    value: Option<T>,
    minimum: T,
    maximum: T,
) -> anyhow::Result<()> {
    let Some(value) = value else { return Ok(()) };
    limits::validate_range(parameter, value, minimum, maximum).map_err(remove_error_code)
}

pub fn split_address<'a>(parameter: &str, address: &'a str) -> anyhow::Result<(&'a str, u16)> {
    zonemeta_protocol::split_address(parameter, address).map_err(remove_error_code)
}

fn remove_error_code(error: Error) -> anyhow::Error {
    anyhow::anyhow!(error.message)
}
