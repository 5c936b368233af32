//! Generates a cluster's credentials and configuration files, and renews its certificates.

mod certificates;
mod inventory;

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rcgen::KeyPair;
use zonemeta_protocol::{ClusterId, NodeId, NodeInfo};
use zonemeta_server::{NodeConfig, TlsConfig, split_address, validate_node_count};
use zonemeta_storage::{FileSystem, OsFileSystem};
use zonemeta_transport::{IDENTITY_SUFFIX, Identity, Role, TlsFiles};

use crate::certificates::{CertificateAuthority, generate_secret};
pub use crate::inventory::{INVENTORY_FILE_NAME, Inventory, InventoryNode, LockedInventory};

const AUTHORITY_DIRECTORY: &str = "ca";
const CONFIG_FILE: &str = "node.toml";
const HEARTBEAT_KEY_FILE: &str = "heartbeat.key";
const SECRET_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostSpec {
    /// A DNS name or an IP address.
    pub host: String,
    pub zone: String,
    pub port: u16,
    pub http_port: u16,
}

impl HostSpec {
    pub fn format_address(&self) -> String {
        format_address(&self.host, self.port)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratedCluster {
    /// In the order of the hosts. Each file's directory holds everything that its node needs.
    pub node_configs: Vec<PathBuf>,
    /// The administrator, read-write and read-only credentials, for [`TlsFiles::from_directory`].
    pub client_directories: Vec<PathBuf>,
}

/// Writes a new CA, the inventory, one directory per node and one per client role. Nodes are numbered from 1.
///
/// Writes nothing if `hosts` is invalid or `output_directory` has any entry.
pub fn generate_cluster(hosts: &[HostSpec], output_directory: &Path) -> anyhow::Result<GeneratedCluster> {
    generate_cluster_with_id(hosts, output_directory, inventory::generate_cluster_id()?)
}

/// Like [`generate_cluster`], for a test whose stored disks must match the credentials of its next run.
pub fn generate_cluster_with_id(
    hosts: &[HostSpec],
    output_directory: &Path,
    cluster_id: ClusterId,
) -> anyhow::Result<GeneratedCluster> {
    let mut configs = build_configs(hosts)?;
    let inventory = Inventory { cluster_id, ..Inventory::generate(&configs[0].nodes)? };
    configs.iter_mut().for_each(|config| config.cluster_id = Some(inventory.cluster_id));
    let generator = create_authority(output_directory, &(hex::encode(generate_secret::<32>()?) + "\n"))?;
    let generator = generator.bind_cluster(inventory.cluster_id)?;
    inventory.create_file(&output_directory.join(INVENTORY_FILE_NAME))?;
    let write_client = |identity| generator.write_directory(identity, None, None);
    Ok(GeneratedCluster {
        node_configs: configs.iter().map(|config| generator.write_node(config)).collect::<Result<_, _>>()?,
        client_directories: Identity::CLIENTS.into_iter().map(write_client).collect::<Result<_, _>>()?,
    })
}

fn create_authority(output_directory: &Path, heartbeat_key: &str) -> anyhow::Result<NodeGenerator> {
    OsFileSystem.create_directory(output_directory)?;
    ensure!(
        fs::read_dir(output_directory)?.next().is_none(),
        "output_directory {output_directory:?} has entries; expected an empty or missing directory"
    );

    let authority_key = generate_key()?;
    let authority_files = create_credentials_directory(&output_directory.join(AUTHORITY_DIRECTORY))?;
    write_new_file(&authority_files.key, &authority_key.serialize_pem(), SECRET_MODE)?;
    let authority_pem = CertificateAuthority::new(authority_key)?.build_certificate_pem()?;
    write_new_file(&authority_files.ca, &authority_pem, PUBLIC_MODE)?;
    write_new_file(&authority_files.key.with_file_name(HEARTBEAT_KEY_FILE), heartbeat_key, SECRET_MODE)?;
    OsFileSystem.sync_name(&authority_files.key)?;
    OsFileSystem.sync_name(&output_directory.join(AUTHORITY_DIRECTORY))?;
    NodeGenerator::open(output_directory, true)
}

/// Writes the directories of nodes.
pub struct NodeGenerator {
    output_directory: PathBuf,
    /// `None` for a cluster without TLS.
    authority: Option<CertificateAuthority>,
    /// For certificates. `None` in a directory from before 0.4.0 that has no inventory.
    cluster_id: Option<ClusterId>,
}

impl NodeGenerator {
    /// With TLS, `output_directory` must be one that [`generate_cluster`] wrote.
    pub fn open(output_directory: &Path, has_tls: bool) -> anyhow::Result<NodeGenerator> {
        let authority = has_tls.then(|| load_authority(output_directory)).transpose()?;
        let cluster_id = if has_tls { find_cluster_id(output_directory)? } else { None };
        Ok(NodeGenerator { output_directory: output_directory.into(), authority, cluster_id })
    }

    /// Fails if the directory has the credentials of another cluster.
    pub fn bind_cluster(mut self, expected: ClusterId) -> anyhow::Result<NodeGenerator> {
        let cluster_id = *self.cluster_id.get_or_insert(expected);
        ensure!(
            cluster_id == expected,
            "{:?} is for cluster {cluster_id}; expected cluster {expected}",
            self.output_directory
        );
        Ok(self)
    }

    /// `nodes` must include each ID of `hosts`. At cluster version 6, each leader applies its own retention periods, so
    /// the configurations get the longest that any node's directory sets or leaves at the default.
    pub fn build_configs<'a>(
        &self,
        hosts: impl Iterator<Item = (NodeId, &'a HostSpec)>,
        nodes: &[NodeInfo],
    ) -> anyhow::Result<Vec<NodeConfig>> {
        let existing = self.load_configs()?;
        let garbage_grace_period_s = existing
            .iter()
            .max_by_key(|config| config.resolve_durations().0)
            .and_then(|config| config.garbage_grace_period_s);
        let outcome_retention_s = existing
            .iter()
            .max_by_key(|config| config.resolve_durations().1)
            .and_then(|config| config.outcome_retention_s);
        let build_host_config = |(id, host)| {
            let config = build_config(id, host, nodes, self.authority.is_some())?;
            Ok(NodeConfig { garbage_grace_period_s, outcome_retention_s, ..config })
        };
        hosts.map(build_host_config).collect()
    }

    /// Returns the nodes that have a directory. Some may have been decommissioned.
    pub fn list_nodes(&self) -> anyhow::Result<Vec<NodeInfo>> {
        Ok(self.load_configs()?.iter().filter_map(|config| config.find_node(config.id).cloned()).collect())
    }

    fn load_configs(&self) -> anyhow::Result<Vec<NodeConfig>> {
        let mut configs = Vec::new();
        if self.output_directory.exists() {
            for entry in fs::read_dir(&self.output_directory)? {
                let directory = entry?.path();
                let identity = directory.file_name().and_then(|name| Identity::from_label(name.to_str()?));
                if let Some(Identity::Node(_)) = identity
                    && directory.join(CONFIG_FILE).exists()
                {
                    configs.push(NodeConfig::load(&directory.join(CONFIG_FILE))?);
                }
            }
        }
        Ok(configs)
    }

    /// Returns the path of the configuration. A directory that exists stays as it is, if it is for the same address.
    pub fn write_node(&self, config: &NodeConfig) -> anyhow::Result<PathBuf> {
        let identity = Identity::Node(config.id);
        let path = self.output_directory.join(identity.to_string()).join(CONFIG_FILE);
        if !path.exists() {
            self.write_directory(identity, Some(get_host(config)?), Some(&config.to_toml()?))?;
        }
        ensure!(
            NodeConfig::load(&path)?.find_node(config.id) == config.find_node(config.id),
            "{path:?} is for another address or zone; expected the output_directory of this cluster"
        );
        Ok(path)
    }

    /// Returns the directory of the credentials, which any number of proxies may share. One that exists stays.
    pub fn write_proxy(&self, role: Role, host: &str) -> anyhow::Result<PathBuf> {
        let host = host.trim_matches(['[', ']']);
        validate_host(host)?;
        self.write_missing_directory(Identity::Proxy(role), Some(host))
    }

    /// Returns the directory of a named credential. One that exists stays.
    pub fn write_credential(&self, name: &str) -> anyhow::Result<PathBuf> {
        self.write_missing_directory(Identity::from_credential_name(name)?, None)
    }

    fn write_missing_directory(&self, identity: Identity, host: Option<&str>) -> anyhow::Result<PathBuf> {
        let directory = self.get_directory(identity, host);
        if directory.exists() { Ok(directory) } else { self.write_directory(identity, host, None) }
    }

    fn get_directory(&self, identity: Identity, host: Option<&str>) -> PathBuf {
        self.output_directory.join(match (identity, host) {
            (Identity::Proxy(_), Some(host)) => format!("{identity}@{host}"),
            _ => identity.to_string(),
        })
    }

    /// The directory appears complete or not at all, also after a power loss.
    fn write_directory(
        &self,
        identity: Identity,
        host: Option<&str>,
        config_text: Option<&str>,
    ) -> anyhow::Result<PathBuf> {
        let directory = self.get_directory(identity, host);
        let temporary_directory =
            self.output_directory.join(format!("{identity}.{}.tmp", std::process::id()));
        OsFileSystem.create_directory(&self.output_directory)?;
        let files = create_credentials_directory(&temporary_directory)?;
        if let Some(authority) = &self.authority {
            let copy_file = |path: &Path| {
                let name = path.file_name().expect("the path names a file");
                let source = self.output_directory.join(AUTHORITY_DIRECTORY).join(name);
                fs::copy(&source, path)
                    .and_then(|_| fs::File::open(path)?.sync_all())
                    .with_context(|| format!("cannot copy {source:?}"))
            };
            let key = generate_key()?;
            let certificate = authority.issue_certificate(identity, self.cluster_id, host, &key)?;
            write_new_file(&files.key, &key.serialize_pem(), SECRET_MODE)?;
            write_new_file(&files.certificate, &certificate, PUBLIC_MODE)?;
            copy_file(&files.ca)?;
            config_text.map(|_| copy_file(&temporary_directory.join(HEARTBEAT_KEY_FILE))).transpose()?;
        }
        if let Some(config_text) = config_text {
            write_new_file(&temporary_directory.join(CONFIG_FILE), config_text, PUBLIC_MODE)?;
        }
        OsFileSystem.sync_name(&files.key)?;
        fs::rename(&temporary_directory, &directory)
            .and_then(|()| OsFileSystem.sync_name(&directory))
            .with_context(|| format!("cannot create {directory:?}"))?;
        Ok(directory)
    }
}

/// Returns the cluster of the inventory and the certificates in `output_directory`. Fails if they differ.
fn find_cluster_id(output_directory: &Path) -> anyhow::Result<Option<ClusterId>> {
    let mut cluster_ids =
        BTreeSet::from_iter(load_inventory(output_directory)?.map(|inventory| inventory.cluster_id.0));
    for entry in fs::read_dir(output_directory)? {
        // A renewal replaces a missing or invalid certificate.
        let cluster_id = TlsFiles::from_directory(&entry?.path()).read_cluster_id().ok().flatten();
        cluster_ids.extend(cluster_id.map(|cluster_id| cluster_id.0));
    }
    ensure!(
        cluster_ids.len() <= 1,
        "the inventory and the certificates in {output_directory:?} name the clusters {cluster_ids:?}; expected one"
    );
    Ok(cluster_ids.pop_first().map(ClusterId))
}

fn load_inventory(output_directory: &Path) -> anyhow::Result<Option<Inventory>> {
    let path = output_directory.join(INVENTORY_FILE_NAME);
    path.try_exists()?.then(|| Inventory::load(&path)).transpose()
}

fn load_authority(output_directory: &Path) -> anyhow::Result<CertificateAuthority> {
    let files = TlsFiles::from_directory(&output_directory.join(AUTHORITY_DIRECTORY));
    CertificateAuthority::new(read_key(&files.key)?)
}

/// Reissues each certificate under a directory that [`generate_cluster`] wrote, and returns their number.
/// Keys stay the same, so replacing one file completes a renewal.
pub fn renew_certificates(output_directory: &Path) -> anyhow::Result<usize> {
    let authority = load_authority(output_directory)?;
    let (cluster_id, mut renewed_count) = (find_cluster_id(output_directory)?, 0);
    for (directory, identity, host) in list_subjects(output_directory)? {
        let files = TlsFiles::from_directory(&directory);
        let certificate =
            authority.issue_certificate(identity, cluster_id, host.as_deref(), &read_key(&files.key)?)?;
        let temporary_path = files.certificate.with_extension(format!("{}.tmp", std::process::id()));
        write_new_file(&temporary_path, &certificate, PUBLIC_MODE)?;
        fs::rename(&temporary_path, &files.certificate)?;
        OsFileSystem.sync_name(&files.certificate)?;
        renewed_count += 1;
    }
    Ok(renewed_count)
}

/// Writes a copy of `source_directory` with a new CA and new keys, and returns the number of certificates. Identities,
/// configurations, the inventory and the heartbeat key stay the same.
pub fn replace_authority(source_directory: &Path, output_directory: &Path) -> anyhow::Result<usize> {
    let read_text =
        |path: PathBuf| fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"));
    let heartbeat_key = read_text(source_directory.join(AUTHORITY_DIRECTORY).join(HEARTBEAT_KEY_FILE))?;
    let mut subjects = Vec::new();
    for (directory, identity, host) in list_subjects(source_directory)? {
        let is_node = matches!(identity, Identity::Node(_));
        subjects.push((identity, host, is_node.then(|| read_text(directory.join(CONFIG_FILE))).transpose()?));
    }
    let (cluster_id, inventory) = (find_cluster_id(source_directory)?, load_inventory(source_directory)?);
    let generator = NodeGenerator { cluster_id, ..create_authority(output_directory, &heartbeat_key)? };
    inventory
        .map(|inventory| inventory.create_file(&output_directory.join(INVENTORY_FILE_NAME)))
        .transpose()?;
    for (identity, host, config_text) in &subjects {
        generator.write_directory(*identity, host.as_deref(), config_text.as_deref())?;
    }
    Ok(subjects.len())
}

/// Returns each directory of credentials, with the result of [`find_subject`].
fn list_subjects(output_directory: &Path) -> anyhow::Result<Vec<(PathBuf, Identity, Option<String>)>> {
    let mut subjects = Vec::new();
    for entry in fs::read_dir(output_directory)? {
        let directory = entry?.path();
        subjects.extend(find_subject(&directory)?.map(|(identity, host)| (directory, identity, host)));
    }
    Ok(subjects)
}

/// Returns the identity whose credentials `directory` holds, and the host if it is a node or a proxy.
fn find_subject(directory: &Path) -> anyhow::Result<Option<(Identity, Option<String>)>> {
    // A killed `write_directory` leaves its temporary directory.
    if directory.join(CONFIG_FILE).exists() && directory.extension() != Some("tmp".as_ref()) {
        let config = NodeConfig::load(&directory.join(CONFIG_FILE))?;
        return Ok(Some((Identity::Node(config.id), Some(get_host(&config)?.to_owned()))));
    }
    if let Some((label, host)) = directory.file_name().and_then(|name| name.to_str()?.split_once('@')) {
        return Ok(Identity::from_label(label).map(|identity| (identity, Some(host.to_owned()))));
    }
    let identity = directory.file_name().and_then(|name| Identity::from_label(name.to_str()?));
    Ok(identity.filter(|identity| !identity.is_server()).map(|identity| (identity, None)))
}

fn build_configs(hosts: &[HostSpec]) -> anyhow::Result<Vec<NodeConfig>> {
    validate_node_count(hosts.len())?;
    let build_node = |(id, host): (u16, &HostSpec)| NodeInfo {
        id: NodeId(id),
        zone: host.zone.clone(),
        address: host.format_address(),
    };
    let nodes: Vec<_> = (1..).zip(hosts).map(build_node).collect();
    let mut tcp_addresses: BTreeSet<_> = nodes.iter().map(|node| node.address.clone()).collect();
    let build_host_config = |(node, host): (&NodeInfo, &HostSpec)| {
        let http_address = format_address(&host.host, host.http_port);
        ensure!(
            tcp_addresses.insert(http_address.clone()),
            "{http_address:?} occurs twice; expected distinct ports"
        );
        build_config(node.id, host, &nodes, true)
    };
    nodes.iter().zip(hosts).map(build_host_config).collect()
}

fn build_config(
    id: NodeId,
    host: &HostSpec,
    nodes: &[NodeInfo],
    has_tls: bool,
) -> anyhow::Result<NodeConfig> {
    validate_host(&host.host)?;
    let TlsFiles { ca, certificate, key } = TlsFiles::from_directory(Path::new(""));
    let listen_host = get_listen_host(&host.host);
    let config = NodeConfig {
        listen_address: Some(format_address(listen_host, host.port)),
        tls: has_tls.then(|| TlsConfig { ca, certificate, key, heartbeat_key: HEARTBEAT_KEY_FILE.into() }),
        ..NodeConfig::new(id, "data".into(), format_address(listen_host, host.http_port), nodes.to_vec())
    };
    config.validate().map(|()| config)
}

fn validate_host(host: &str) -> anyhow::Result<()> {
    ensure!(
        !host.to_ascii_lowercase().ends_with(IDENTITY_SUFFIX),
        "host is {host:?}; names under {IDENTITY_SUFFIX} are reserved for identities"
    );
    let is_valid = split_address("host", &format_address(host, 1)).is_ok();
    ensure!(is_valid, "host is {host:?}; expected a DNS name or an IP address");
    Ok(())
}

/// A host often resolves its own name to a loopback address, so a named host listens on every interface, with
/// IPv4 and IPv6.
fn get_listen_host(host: &str) -> &str {
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if is_address || host == "localhost" { host } else { "[::]" }
}

fn format_address(host: &str, port: u16) -> String {
    match host.parse() {
        Ok(IpAddr::V6(_)) => format!("[{host}]:{port}"),
        _ => format!("{host}:{port}"),
    }
}

fn get_host(config: &NodeConfig) -> anyhow::Result<&str> {
    let node = config.find_node(config.id).expect("a validated configuration lists its own node");
    Ok(split_address("nodes.address", &node.address)?.0)
}

/// With the library's default, P-384, a handshake takes several times the processor time.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn read_key(path: &Path) -> anyhow::Result<KeyPair> {
    let pem = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    KeyPair::from_pem(&pem).with_context(|| format!("invalid key in {path:?}"))
}

fn create_credentials_directory(path: &Path) -> anyhow::Result<TlsFiles> {
    DirBuilder::new().mode(0o700).create(path).with_context(|| format!("cannot create {path:?}"))?;
    Ok(TlsFiles::from_directory(path))
}

fn write_new_file(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(contents.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot write {path:?}"))
}
