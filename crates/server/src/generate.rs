//! Generates a cluster's credentials and configuration files, and renews its certificates.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rcgen::KeyPair;
use zonemeta_protocol::{NodeId, NodeInfo};
use zonemeta_transport::{IDENTITY_SUFFIX, Identity, TlsFiles};

use crate::certificates::{CertificateAuthority, generate_secret};
use crate::config::{split_address, validate_node_count};
use crate::{NodeConfig, TlsConfig};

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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratedCluster {
    /// In the order of the hosts. Each file's directory holds everything that its node needs.
    pub node_configs: Vec<PathBuf>,
    /// The administrator, read-write and read-only credentials, for [`TlsFiles::from_directory`].
    pub client_directories: Vec<PathBuf>,
}

/// Writes a new CA, one directory per node and one per client role. Nodes are numbered from 1.
///
/// Writes nothing if `hosts` is invalid or `output_directory` has any entry.
pub fn generate_cluster(hosts: &[HostSpec], output_directory: &Path) -> anyhow::Result<GeneratedCluster> {
    let configs = build_configs(hosts)?;
    fs::create_dir_all(output_directory).with_context(|| format!("cannot create {output_directory:?}"))?;
    ensure!(
        fs::read_dir(output_directory)?.next().is_none(),
        "output_directory {output_directory:?} has entries; expected an empty or missing directory"
    );

    let authority_key = KeyPair::generate()?;
    let authority_files = create_credentials_directory(&output_directory.join(AUTHORITY_DIRECTORY))?;
    write_new_file(&authority_files.key, &authority_key.serialize_pem(), SECRET_MODE)?;
    let authority = CertificateAuthority::new(authority_key)?;
    let authority_pem = authority.build_certificate_pem()?;
    write_new_file(&authority_files.ca, &authority_pem, PUBLIC_MODE)?;

    let write_credentials = |identity: Identity, host: Option<&str>| -> anyhow::Result<PathBuf> {
        let directory = output_directory.join(identity.to_string());
        let files = create_credentials_directory(&directory)?;
        let key = KeyPair::generate()?;
        write_new_file(&files.ca, &authority_pem, PUBLIC_MODE)?;
        write_new_file(&files.key, &key.serialize_pem(), SECRET_MODE)?;
        write_new_file(&files.certificate, &authority.issue_certificate(identity, host, &key)?, PUBLIC_MODE)?;
        Ok(directory)
    };
    let heartbeat_key = hex::encode(generate_secret::<32>()?) + "\n";
    let write_node = |config: &NodeConfig| -> anyhow::Result<PathBuf> {
        let directory = write_credentials(Identity::Node(config.id), Some(get_host(config)?))?;
        write_new_file(&directory.join(HEARTBEAT_KEY_FILE), &heartbeat_key, SECRET_MODE)?;
        write_new_file(&directory.join(CONFIG_FILE), &config.to_toml()?, PUBLIC_MODE)?;
        Ok(directory.join(CONFIG_FILE))
    };
    Ok(GeneratedCluster {
        node_configs: configs.iter().map(write_node).collect::<Result<_, _>>()?,
        client_directories: Identity::CLIENTS
            .into_iter()
            .map(|identity| write_credentials(identity, None))
            .collect::<Result<_, _>>()?,
    })
}

/// Reissues each certificate under a directory that [`generate_cluster`] wrote, and returns their number.
/// Keys stay the same, so replacing one file completes a renewal.
pub fn renew_certificates(output_directory: &Path) -> anyhow::Result<usize> {
    let authority_files = TlsFiles::from_directory(&output_directory.join(AUTHORITY_DIRECTORY));
    let authority = CertificateAuthority::new(read_key(&authority_files.key)?)?;
    let mut renewed_count = 0;
    for entry in fs::read_dir(output_directory)? {
        let directory = entry?.path();
        let Some((identity, host)) = find_subject(&directory)? else { continue };
        let files = TlsFiles::from_directory(&directory);
        let certificate = authority.issue_certificate(identity, host.as_deref(), &read_key(&files.key)?)?;
        let temporary_path = files.certificate.with_extension(format!("{}.tmp", std::process::id()));
        write_new_file(&temporary_path, &certificate, PUBLIC_MODE)?;
        fs::rename(&temporary_path, &files.certificate)?;
        renewed_count += 1;
    }
    Ok(renewed_count)
}

/// Returns the identity whose credentials `directory` holds, and the host if it is a node.
fn find_subject(directory: &Path) -> anyhow::Result<Option<(Identity, Option<String>)>> {
    if directory.join(CONFIG_FILE).exists() {
        let config = NodeConfig::load(&directory.join(CONFIG_FILE))?;
        return Ok(Some((Identity::Node(config.id), Some(get_host(&config)?.to_owned()))));
    }
    let identity = Identity::CLIENTS.into_iter().find(|identity| directory.ends_with(identity.to_string()));
    Ok(identity.map(|identity| (identity, None)))
}

fn build_configs(hosts: &[HostSpec]) -> anyhow::Result<Vec<NodeConfig>> {
    validate_node_count(hosts.len())?;
    let build_node = |(id, host): (u16, &HostSpec)| NodeInfo {
        id: NodeId(id),
        zone: host.zone.clone(),
        address: format_address(&host.host, host.port),
    };
    let nodes: Vec<_> = (1..).zip(hosts).map(build_node).collect();
    let mut tcp_addresses: BTreeSet<_> = nodes.iter().map(|node| node.address.clone()).collect();
    let TlsFiles { ca, certificate, key } = TlsFiles::from_directory(Path::new(""));
    let tls = TlsConfig { ca, certificate, key, heartbeat_key: HEARTBEAT_KEY_FILE.into() };
    let build_config = |(node, host): (&NodeInfo, &HostSpec)| {
        ensure!(
            !host.host.to_ascii_lowercase().ends_with(IDENTITY_SUFFIX),
            "host is {:?}; names under {IDENTITY_SUFFIX} are reserved for identities",
            host.host
        );
        let http_address = format_address(&host.host, host.http_port);
        ensure!(
            !tcp_addresses.contains(&http_address),
            "{http_address:?} occurs twice; expected distinct ports"
        );
        tcp_addresses.insert(http_address);
        let listen_host = get_listen_host(&host.host);
        let config = NodeConfig {
            listen_address: Some(format_address(listen_host, host.port)),
            tls: Some(tls.clone()),
            ..NodeConfig::new(
                node.id,
                "data".into(),
                format_address(listen_host, host.http_port),
                nodes.clone(),
            )
        };
        config.validate().map(|()| config)
    };
    nodes.iter().zip(hosts).map(build_config).collect()
}

/// A host often resolves its own name to a loopback address, so a named host listens on every interface.
fn get_listen_host(host: &str) -> &str {
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if is_address || host == "localhost" { host } else { "0.0.0.0" }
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
