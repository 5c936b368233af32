//! An example S3 gateway. zonemeta holds the metadata, and a local directory holds the object bytes.
//!
//! [`commit`] and [`collector`] show when an application may delete bytes.

mod blob_store;
mod body;
mod buckets;
mod bulk_deletion;
mod collector;
mod commit;
mod conditions;
mod conversion;
mod gateway;
mod headers;
mod lifecycle;
mod listing;
mod objects;
mod request_filter;
mod server;
mod service;
mod signature_times;
mod uploads;
mod xml;

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use clap::{Parser, value_parser};
use s3s::auth::SimpleAuth;
use tokio::net::TcpListener;
use tracing_subscriber::EnvFilter;
use zonemeta_client::{Client, ClientConfig, ClientTls, Options, TlsFiles};

use crate::blob_store::BlobStore;
use crate::gateway::Gateway;

/// Not an argument, because other users can read the arguments of a process.
const SECRET_VARIABLE: &str = "ZONEMETA_S3_SECRET_ACCESS_KEY";

/// Serve the S3 API on loopback, with metadata in zonemeta and object bytes in a local directory
#[derive(Parser)]
#[command(version, after_help = format!("The secret access key is read from {SECRET_VARIABLE}."))]
struct Arguments {
    /// The directory of the object bytes
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The access key ID that clients sign with
    #[arg(long, env = "ZONEMETA_S3_ACCESS_KEY_ID", value_parser = NonEmptyStringValueParser::new())]
    access_key_id: String,
    /// A loopback address; port 0 selects a free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Addresses of any zonemeta nodes, separated by commas
    #[arg(long, env = "ZONEMETA_ENDPOINT", value_delimiter = ',', default_value = "127.0.0.1:7400")]
    endpoint: Vec<String>,
    /// Connect to zonemeta with TLS, using an identity directory that `zonemeta admin init` generated
    #[arg(long, value_name = "DIR", env = "ZONEMETA_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// Create buckets with versioning, which cannot be turned off
    #[arg(long)]
    versioning: bool,
    /// The timeout of each zonemeta operation
    #[arg(long, value_name = "MS", default_value_t = 10_000, value_parser = value_parser!(u64).range(1..=3_600_000))]
    timeout_ms: u64,
    /// The pause between two passes of the garbage collector
    #[arg(long, value_name = "MS", default_value_t = 60_000, value_parser = value_parser!(u64).range(1..))]
    collection_interval_ms: u64,
    /// Delete released bytes at this age; reads that take longer can fail [default: the cluster's grace period]
    #[arg(long, value_name = "MS")]
    min_garbage_age_ms: Option<u64>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    // s3s logs every error response, including each NoSuchKey.
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,s3s=off"));
    let has_terminal = std::io::stderr().is_terminal();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(has_terminal)
        .with_writer(std::io::stderr)
        .init();

    let Arguments { listen, data_dir, .. } = &arguments;
    ensure!(
        listen.ip().is_loopback(),
        "--listen is {listen}; expected a loopback address, because the gateway has no TLS"
    );
    let secret = std::env::var(SECRET_VARIABLE).unwrap_or_default();
    ensure!(
        !secret.is_empty(),
        "{SECRET_VARIABLE} is not set; expected the secret access key of the clients"
    );

    let options = Options::with_timeout(Duration::from_millis(arguments.timeout_ms));
    let client = create_client(&arguments, options)?;
    let blobs = BlobStore::open(data_dir).await.with_context(|| format!("cannot open {data_dir:?}"))?;
    let blobs = Arc::new(blobs);
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    println!("Listening on http://{}", listener.local_addr()?);

    let interval = Duration::from_millis(arguments.collection_interval_ms);
    let collector = collector::Collector {
        client: client.clone(),
        blobs: blobs.clone(),
        min_age_ms: arguments.min_garbage_age_ms,
    };
    tokio::spawn(collector.collect_periodically(interval));
    let gateway = Gateway::new(client, options, blobs, arguments.versioning);
    server::serve_connections(listener, gateway, SimpleAuth::from_single(arguments.access_key_id, secret))
        .await;
    Ok(())
}

fn create_client(arguments: &Arguments, options: Options) -> anyhow::Result<Client> {
    let mut config = ClientConfig::new(arguments.endpoint.clone());
    config.options = options;
    if let Some(directory) = &arguments.credentials {
        config.tls = Some(ClientTls::load(&TlsFiles::from_directory(directory))?);
    }
    Ok(Client::new(config)?)
}
