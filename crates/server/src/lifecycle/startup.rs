//! From a configuration to a running node.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use zonemeta_client::Client;
use zonemeta_engine::TieredEngine;
use zonemeta_node::{Disk, Opened, open_node};
use zonemeta_storage::{Engine, FileSystem, OsFileSystem};
use zonemeta_transport::{Identity, TlsContext};

use crate::NodeConfig;
use crate::frontend::start_node_frontend;
use crate::host::ProcessState;
use crate::lifecycle::join::join_cluster;
use crate::lifecycle::member::{NodeSockets, run_member};
use crate::lifecycle::migration_guard::verify_cluster_is_stopped;
use crate::lifecycle::process::{drain_node, exit_with_error, install_handlers};
use crate::lifecycle::read_errors::retry_read_errors;
use crate::lifecycle::shard_panics::track_shard_panics;
use crate::liveness::heartbeat_codec::HeartbeatCodec;
use crate::liveness::heartbeat_socket::bind_heartbeat_socket;
use crate::monitoring::health::{bind_health_listener, start_health_thread};
use crate::monitoring::log_limiter::LogLimiter;
use crate::monitoring::metrics::Metrics;
use crate::network::listener::{bind_listener, resolve_listen_address};
use crate::system::reserve_file::{ReserveFileSystem, create_reserve_file};
use crate::system::resources::{
    build_engine_options, build_node_settings, configure_allocator, limit_disk_use, lock_directory,
    raise_descriptor_limit,
};
use crate::system::runtime_directory::RuntimeDirectory;

/// Runs a node in this process, and returns only if the configuration, the data directory's lock or a socket
/// is unusable. Call it outside any tokio runtime.
///
/// From then on the node owns the process. It exits with status 0 on SIGTERM or SIGINT and with status 1
/// after logging an error, aborts on a panic, and executes its own command again after abandoning a disk.
pub fn run_node(config: NodeConfig) -> anyhow::Result<()> {
    config.validate()?;
    let has_tls = config.tls.is_some();
    let listen_address = resolve_listen_address("listen_address", config.get_listen_address(), has_tls)?;
    let http_address = resolve_listen_address("http_address", &config.http_address, has_tls)?;
    let (tls, heartbeat_codec) = load_credentials(&config)?;
    let _lock = lock_directory("data_directory", &config.data_directory)?;
    verify_cluster_is_stopped(&config, tls.as_ref())?;
    let http_listener = bind_listener(http_address)?;
    let health_address = config.health_address.as_deref();
    let health_listener =
        health_address.map(|address| bind_health_listener("health_address", address)).transpose()?;
    let sockets = NodeSockets {
        listener: bind_listener(listen_address)?,
        heartbeat_socket: bind_heartbeat_socket(listen_address)?,
        heartbeat_codec,
    };

    tracing::info!(node_id = %config.id, %listen_address, %http_address, has_tls, "starting");
    configure_allocator(&config);
    let settings = build_node_settings(&config);
    let process = Arc::new(ProcessState {
        config,
        tls,
        metrics: Metrics::new(&settings.memory),
        settings,
        scheduler: Arc::default(),
        max_client_count: raise_descriptor_limit(),
        log_limiter: LogLimiter::default(),
        is_draining: false.into(),
        map: Default::default(),
        cluster_id: Default::default(),
        proxy: Default::default(),
    });
    install_handlers(drain_node(process.clone()))?;
    health_listener.map(|listener| start_health_thread(listener, process.clone())).transpose()?;
    let client = start_node_frontend(process.clone(), http_listener)?;
    open_and_serve(process, sockets, client).map_err(|error| exit_with_error(error))
}

fn load_credentials(config: &NodeConfig) -> anyhow::Result<(Option<TlsContext>, HeartbeatCodec)> {
    let Some(files) = &config.tls else { return Ok((None, HeartbeatCodec::default())) };
    let tls = TlsContext::load(&files.to_files())?;
    let (identity, expected) = (tls.get_identity(), Identity::Node(config.id));
    ensure!(
        identity == expected,
        "tls.certificate {:?} is for {identity}; expected {expected}",
        files.certificate
    );
    if let Some(cluster_id) = config.cluster_id {
        tls.bind_cluster(cluster_id)
            .with_context(|| format!("invalid tls.certificate {:?}", files.certificate))?;
    }
    Ok((Some(tls), HeartbeatCodec::load(&files.heartbeat_key)?))
}

fn open_and_serve(process: Arc<ProcessState>, sockets: NodeSockets, client: Client) -> anyhow::Result<()> {
    let runtime_directory = RuntimeDirectory::lock(&process.config)?;
    let mut settings = process.settings.clone();
    settings.cluster_id = process.get_configured_cluster_id();
    if let Some(configured_count) = process.config.worker_count.filter(|&count| count > settings.worker_count)
    {
        tracing::warn!(
            "worker_count is {configured_count}; the memory limit reduces it to {}",
            settings.worker_count
        );
    }
    let directory = &process.config.data_directory;
    if let Some((stored, expected)) = Disk::read_cluster_id(&OsFileSystem, directory).zip(settings.cluster_id)
    {
        ensure!(
            stored == expected,
            "data_directory {directory:?} belongs to cluster {stored}; expected cluster {expected} of cluster_id or tls.certificate"
        );
    }
    limit_disk_use(&mut settings, OsFileSystem.get_space(directory)?.total_bytes);
    settings.quarantined_shards =
        runtime_directory.find_panic_file().map(track_shard_panics).unwrap_or_default();
    let fs = Arc::new(ReserveFileSystem::new(directory));
    let hash_seed = rand::random();
    let engine_options = build_engine_options(&process.config, &settings, hash_seed);
    process.metrics.set_worker_count(settings.worker_count);
    let open_engine = |path: &Path| {
        let engine = TieredEngine::open(fs.clone(), path, engine_options.clone())?;
        let merge_thread_count = settings.worker_count.div_ceil(2);
        let engine = Arc::new(engine.start_threads(&process.scheduler, merge_thread_count)?);
        process.metrics.set_engine(&engine);
        Ok(engine as Arc<dyn Engine>)
    };
    loop {
        let open = || {
            open_node(&settings, fs.clone(), &open_engine, runtime_directory.open_marker(), rand::random())
        };
        let opened = retry_read_errors(&process, open)
            .with_context(|| format!("cannot open data_directory {:?}", settings.data_directory))?;
        match opened {
            None => Disk::abandon_unreadable(fs.clone(), directory, settings.node_id, rand::random())?,
            Some(Opened::Joining(joiner)) => join_cluster(joiner, &process, &sockets)?,
            Some(Opened::Member(node)) => {
                create_reserve_file(directory)
                    .with_context(|| format!("cannot reserve space in {directory:?}"))?;
                return run_member(*node, process, sockets, client);
            }
        }
    }
}
