//! Mutual TLS 1.3 from PEM files that are reloaded when they change.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, Weak};
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsConnector;
use zonemeta_protocol::ClusterId;

use crate::identity::parse_cluster_name;
use crate::{Identity, NODE_SERVER_NAME};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// One or more trusted CA certificates.
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// Returns the paths in a generated credentials directory.
    pub fn from_directory(directory: &Path) -> TlsFiles {
        TlsFiles {
            ca: directory.join("ca.pem"),
            certificate: directory.join("certificate.pem"),
            key: directory.join("key.pem"),
        }
    }

    /// Returns the cluster that the certificate names.
    pub fn read_cluster_id(&self) -> io::Result<Option<ClusterId>> {
        let chain = parse_certificates(&self.certificate, &std::fs::read(&self.certificate)?)?;
        parse_cluster_id(&chain[0]).map_err(|error| describe_invalid_file(&self.certificate, error))
    }

    fn read_contents(&self) -> io::Result<PemContents> {
        let read_file = |path: &Path| {
            std::fs::read(path)
                .map_err(|error| io::Error::new(error.kind(), format!("cannot read {path:?}: {error}")))
        };
        Ok(PemContents {
            ca: read_file(&self.ca)?,
            certificate: read_file(&self.certificate)?,
            key: read_file(&self.key)?,
        })
    }
}

#[derive(PartialEq, Eq)]
struct PemContents {
    ca: Vec<u8>,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

struct Credentials {
    identity: Identity,
    /// From the certificate, an earlier one or [`TlsContext::bind_cluster`]. It never changes once it is set.
    cluster_id: Option<ClusterId>,
    expiry_time_s: i64,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
}

impl Credentials {
    /// Verifies the certificate as a remote end with the same CA file would now.
    fn verify_certificate(&self) -> Result<(), webpki::Error> {
        let certificate = webpki::EndEntityCert::try_from(&self.chain[0])?;
        let algorithms = self.server_config.crypto_provider().signature_verification_algorithms.all;
        let verify_usage = |usage| {
            let (roots, intermediates) = (&self.roots.roots, &self.chain[1..]);
            certificate
                .verify_for_usage(algorithms, roots, intermediates, UnixTime::now(), usage, None, None)
                .map(drop)
        };
        if self.identity.is_server() {
            verify_usage(webpki::KeyUsage::server_auth())?;
            let name = ServerName::try_from(NODE_SERVER_NAME).expect("NODE_SERVER_NAME is a DNS name");
            certificate.verify_is_valid_for_subject_name(&name)?;
        }
        verify_usage(webpki::KeyUsage::client_auth())
    }

    fn bind_cluster(&mut self, expected: ClusterId) -> Result<(), String> {
        match *self.cluster_id.get_or_insert(expected) {
            cluster_id if cluster_id == expected => Ok(()),
            cluster_id => {
                Err(format!("the certificate is for cluster {cluster_id}; expected cluster {expected}"))
            }
        }
    }

    /// A proxy or a client may change its role. Credentials that fail verification themselves accept any successor of
    /// their kind, because another CA than their own may be meant to verify them.
    fn validate_replacement(&self, replacement: &Credentials) -> Result<(), String> {
        match (self.identity, replacement.identity) {
            (Identity::Proxy(_), Identity::Proxy(_)) => {}
            (current, new) if current == new => {}
            // A node serves a named credential as a proxy would, and a running client cannot change to that.
            (Identity::Named(_), Identity::Named(_)) => {}
            (current, new) if [current, new].iter().all(|id| Identity::CLIENTS.contains(id)) => {}
            (current, new) => return Err(format!("the certificate is for {new}; expected {current}")),
        }
        match replacement.verify_certificate() {
            Err(error) if self.verify_certificate().is_ok() => {
                Err(format!("the certificate fails verification against the CA file: {error}"))
            }
            _ => Ok(()),
        }
    }
}

/// The latest valid contents of a [`TlsFiles`]. Cloning is cheap.
#[derive(Clone)]
pub struct TlsContext(Arc<RwLock<Credentials>>);

impl TlsContext {
    /// Reads `files`, and starts a thread that polls them until the last clone is dropped. A handshake
    /// therefore never waits for the disk.
    pub fn load(files: &TlsFiles) -> io::Result<TlsContext> {
        let contents = files.read_contents()?;
        let credentials = Arc::new(RwLock::new(parse_credentials(files, &contents)?));
        let (files, weak_credentials) = (files.clone(), Arc::downgrade(&credentials));
        std::thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || poll_files(&files, contents, &weak_credentials))?;
        Ok(TlsContext(credentials))
    }

    /// Returns the identity in this side's certificate.
    pub fn get_identity(&self) -> Identity {
        self.0.read().unwrap().identity
    }

    /// Returns the only cluster whose certificates this side accepts, besides those that name none.
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.0.read().unwrap().cluster_id
    }

    /// Sets the cluster of a certificate that names none. Fails if it names another.
    pub fn bind_cluster(&self, cluster_id: ClusterId) -> io::Result<()> {
        let result = self.0.write().unwrap().bind_cluster(cluster_id);
        result.map_err(|reason| io::Error::new(io::ErrorKind::InvalidInput, reason))
    }

    /// Returns the Unix time at which this side's certificate expires.
    pub fn get_expiry_time_s(&self) -> i64 {
        self.0.read().unwrap().expiry_time_s
    }

    pub fn get_connector(&self) -> TlsConnector {
        self.get_client_config().into()
    }

    pub(crate) fn get_client_config(&self) -> Arc<ClientConfig> {
        self.0.read().unwrap().client_config.clone()
    }

    pub(crate) fn get_server_config(&self) -> Arc<ServerConfig> {
        self.0.read().unwrap().server_config.clone()
    }
}

impl std::fmt::Debug for TlsContext {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("TlsContext").field(&self.get_identity()).finish()
    }
}

/// Files that are missing, half written, mismatched or unusable leave the previous credentials in use. Refused files are
/// checked again, because a certificate may not be valid yet.
fn poll_files(files: &TlsFiles, mut loaded: PemContents, credentials: &Weak<RwLock<Credentials>>) {
    let (mut refused, mut was_unreadable) = (None, false);
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(credentials) = credentials.upgrade() else { return };
        let contents = files.read_contents();
        if let Err(error) = &contents
            && !was_unreadable
        {
            tracing::warn!(%error, "the previous TLS credentials stay in use");
        }
        was_unreadable = contents.is_err();
        let Some(contents) = contents.ok().filter(|contents| *contents != loaded) else {
            refused = None;
            continue;
        };
        let result = parse_credentials(files, &contents).and_then(|reloaded| {
            replace_credentials(&credentials, reloaded)
                .map_err(|reason| describe_invalid_file(&files.certificate, reason))
        });
        match result {
            Ok(()) => {
                loaded = contents;
                tracing::info!(certificate = ?files.certificate, "reloaded the TLS files");
            }
            Err(_) if refused.as_ref() == Some(&contents) => {}
            Err(error) => {
                refused = Some(contents);
                tracing::warn!(%error, "the previous TLS credentials stay in use");
            }
        }
    }
}

fn replace_credentials(
    credentials: &RwLock<Credentials>,
    mut replacement: Credentials,
) -> Result<(), String> {
    credentials.read().unwrap().validate_replacement(&replacement)?;
    let mut credentials = credentials.write().unwrap();
    credentials.cluster_id.map(|cluster_id| replacement.bind_cluster(cluster_id)).transpose()?;
    *credentials = replacement;
    Ok(())
}

fn parse_credentials(files: &TlsFiles, contents: &PemContents) -> io::Result<Credentials> {
    let mut roots = RootCertStore::empty();
    for certificate in parse_certificates(&files.ca, &contents.ca)? {
        roots.add(certificate).map_err(|error| describe_invalid_file(&files.ca, error))?;
    }
    let chain = parse_certificates(&files.certificate, &contents.certificate)?;
    let describe_error = |error| describe_invalid_file(&files.certificate, error);
    let identity = parse_identity(&chain[0]).map_err(describe_error)?;
    let cluster_id = parse_cluster_id(&chain[0]).map_err(describe_error)?;
    let key = PrivateKeyDer::from_pem_slice(&contents.key)
        .map_err(|error| describe_invalid_file(&files.key, error))?;
    build_credentials(identity, cluster_id, Arc::new(roots), chain, key)
        .map_err(|error| describe_invalid_file(&files.key, error))
}

/// Session resumption is off, so every connection is verified against the current CA file.
fn build_credentials(
    identity: Identity,
    cluster_id: Option<ClusterId>,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Credentials, Box<dyn std::error::Error>> {
    // An expired intermediate certificate fails a handshake too.
    let mut expiry_time_s = i64::MAX;
    for certificate in &chain {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        expiry_time_s = expiry_time_s.min(certificate.validity().not_after.timestamp());
    }
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, which docs/operations/security.md states"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key())?;
    server.send_tls13_tickets = 0;
    // gRPC clients require this. Native clients offer no protocol.
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A node would select P-384 if it were offered, which costs more than the rest of the handshake.
    let mut provider = Arc::unwrap_or_clone(provider);
    provider.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
    let mut client = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key)?;
    // For the record layer.
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    Ok(Credentials {
        identity,
        cluster_id,
        expiry_time_s,
        client_config: Arc::new(client),
        server_config: Arc::new(server),
        roots,
        chain,
    })
}

/// Returns at least one certificate.
fn parse_certificates(path: &Path, pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if certificates.is_empty() => Err(describe_invalid_file(path, "no PEM certificate")),
        result => result.map_err(|error| describe_invalid_file(path, error)),
    }
}

pub(crate) fn parse_identity(certificate: &CertificateDer<'_>) -> Result<Identity, String> {
    let certificate = webpki::EndEntityCert::try_from(certificate).map_err(|error| error.to_string())?;
    let identities: Vec<_> = certificate.valid_dns_names().filter_map(Identity::from_dns_name).collect();
    match identities[..] {
        [identity] => Ok(identity),
        _ => Err(format!(
            "the certificate has {} identities; expected one DNS name such as {}",
            identities.len(),
            Identity::ReadOnly.to_dns_name()
        )),
    }
}

pub(crate) fn parse_cluster_id(certificate: &CertificateDer<'_>) -> Result<Option<ClusterId>, String> {
    let certificate = webpki::EndEntityCert::try_from(certificate).map_err(|error| error.to_string())?;
    let cluster_ids: Vec<_> =
        certificate.valid_dns_names().filter_map(parse_cluster_name).collect::<Result<_, _>>()?;
    match cluster_ids[..] {
        [] | [_] => Ok(cluster_ids.first().copied()),
        _ => Err(format!("the certificate names {} clusters; expected at most one", cluster_ids.len())),
    }
}

fn describe_invalid_file(path: &Path, reason: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid TLS file {path:?}: {reason}"))
}
