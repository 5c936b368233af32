//! A stateless process that routes, batches and fails over on behalf of native, HTTP and gRPC callers.

mod identification;
mod native;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::ensure;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{ClusterId, NodeInfo, Operation};
use zonemeta_transport::Identity;

use crate::frontend::{Frontend, FrontendSettings, Monitored, load, register_http_rejections};
use crate::lifecycle::process::{build_runtime, install_handlers};
use crate::monitoring::health::{bind_health_listener, start_health_thread};
use crate::monitoring::log_limiter::LogLimiter;
use crate::monitoring::memory::register_memory_pool;
use crate::monitoring::metrics::encode_registry;
use crate::network::listener::{bind_listener, resolve_listen_address};
use crate::system::resources::{build_proxy_pool, raise_descriptor_limit};

const PING_INTERVAL: Duration = Duration::from_millis(500);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Long enough to pass over the nodes of a hung zone, and for an election.
const PING_OPTIONS: Options = Options::with_timeout(Duration::from_secs(2));
/// Longer than the interval at which the gRPC health service follows readiness.
const DRAIN_TIME: Duration = Duration::from_secs(2);

pub struct ProxyConfig {
    /// Its credentials must be a proxy's. They also authenticate callers.
    pub client: ClientConfig,
    pub listen_address: String,
    pub http_address: String,
    /// Where `/health` and `/health/live` also listen, without TLS.
    pub health_address: Option<String>,
    pub thread_count: usize,
    pub slow_call_threshold: Duration,
}

/// A node has one too, for callers with named credentials.
pub(crate) struct Proxy {
    frontend: Arc<Frontend>,
    /// Shared with every client of the process.
    cluster_id: Arc<OnceLock<ClusterId>>,
    log_limiter: LogLimiter,
    is_cluster_reachable: AtomicBool,
    /// Whether a shard has answered a native request since the latest ping began.
    has_served_request: AtomicBool,
    is_draining: AtomicBool,
    native_requests: Counter,
    /// Selects the thread of the next connection from a node's listener.
    adopted_count: AtomicUsize,
}

/// Runs a proxy in this process, and returns only if `config` is unusable. Call it outside any tokio runtime.
pub fn run_proxy(config: ProxyConfig) -> anyhow::Result<()> {
    let ProxyConfig {
        mut client,
        listen_address,
        http_address,
        health_address,
        thread_count,
        slow_call_threshold,
    } = config;
    if let Some(identity) = client.tls.as_ref().map(|tls| tls.get_identity()) {
        ensure!(
            matches!(identity, Identity::Proxy(_)),
            "the credentials are for {identity}; expected those of `zonemeta admin add-proxy`"
        );
    }
    let has_tls = client.tls.is_some();
    let bind_address = |parameter, address: &str| {
        let resolved = resolve_listen_address(parameter, address, true)?;
        ensure!(
            has_tls || resolved.ip().is_loopback(),
            "{parameter} is {address:?}; expected a loopback address, or --credentials"
        );
        bind_listener(resolved)
    };
    let listener = bind_address("--listen-address", &listen_address)?;
    let http_listener = bind_address("--http-address", &http_address)?;
    let health_listener =
        health_address.map(|address| bind_health_listener("--health-address", &address)).transpose()?;
    tracing::info!(listen_address, http_address, thread_count, has_tls, "starting a proxy");

    client.cluster_id = client.resolve_cluster_id();
    let cluster_id = client.cluster_id.get_or_insert_default().clone();
    let proxy = Proxy::start_threads(client.clone(), cluster_id, thread_count, slow_call_threshold)?;
    let draining_proxy = proxy.clone();
    install_handlers(async move {
        draining_proxy.start_draining();
        tokio::time::sleep(DRAIN_TIME).await;
    })?;
    // The pings have their own thread and client, so that overload does not look like a lost cluster.
    let runtime = build_runtime()?;
    let mut ping_config = client.clone();
    ping_config.core.has_retry_budget = false;
    let ping_client = runtime.block_on(async { Client::new(ping_config) })?;
    let mut shared_nodes = Vec::new();
    runtime.block_on(proxy.check_cluster(&client, &ping_client))?;
    proxy.frontend.serve_http(http_listener, proxy.clone())?;
    health_listener.map(|listener| start_health_thread(listener, proxy.clone())).transpose()?;
    let native_proxy = proxy.clone();
    proxy.frontend.serve_listener(listener, move |socket, client| {
        native_proxy.clone().serve_connection(socket, client)
    });
    loop {
        proxy.share_registry(&ping_client, &mut shared_nodes);
        runtime.block_on(async { tokio::time::sleep(PING_INTERVAL).await });
        runtime.block_on(proxy.check_cluster(&client, &ping_client))?;
    }
}

impl Proxy {
    fn start_threads(
        client: ClientConfig,
        cluster_id: Arc<OnceLock<ClusterId>>,
        thread_count: usize,
        slow_call_threshold: Duration,
    ) -> anyhow::Result<Arc<Proxy>> {
        let frontend = Frontend::start_threads(FrontendSettings {
            client,
            thread_count,
            max_connection_count: raise_descriptor_limit(),
            memory: build_proxy_pool(),
            slow_call_threshold,
            http_requests: Counter::default(),
            failed_handshakes: Counter::default(),
        })?;
        Ok(Proxy::new(frontend, cluster_id, Counter::default()))
    }

    pub fn new(
        frontend: Arc<Frontend>,
        cluster_id: Arc<OnceLock<ClusterId>>,
        native_requests: Counter,
    ) -> Arc<Proxy> {
        Arc::new(Proxy {
            frontend,
            cluster_id,
            log_limiter: LogLimiter::default(),
            is_cluster_reachable: true.into(),
            has_served_request: false.into(),
            is_draining: false.into(),
            native_requests,
            adopted_count: 0.into(),
        })
    }

    /// For the proxy of a node. It pings only while `node` is not ready, and once a caller has connected: the pings of
    /// every node of a large cluster would be a constant load. A node that is not ready may still reach the shards.
    pub async fn ping_while_node_is_unready(self: Arc<Self>, node: Arc<dyn Monitored>) {
        let mut config = self.frontend.settings.client.clone();
        config.core.has_retry_budget = false;
        let mut ping_client = None;
        loop {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            if self.adopted_count.load(Ordering::Relaxed) == 0 || node.is_ready() {
                ping_client = None;
                self.is_cluster_reachable.store(true, Ordering::Relaxed);
                continue;
            }
            ping_client = ping_client.or_else(|| Client::new(config.clone()).ok());
            if let Some(client) = &ping_client {
                self.ping_cluster(client).await;
            }
        }
    }

    /// Sends native callers to their next endpoint.
    pub fn start_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
    }

    async fn check_cluster(&self, config: &ClientConfig, ping_client: &Client) -> anyhow::Result<()> {
        if self.cluster_id.get().is_none()
            && let Some(cluster_id) = identification::identify_cluster(config, &self.log_limiter).await?
        {
            tracing::info!(%cluster_id, "serving the cluster of the endpoints");
            config.tls.as_ref().map(|tls| tls.bind_cluster(cluster_id)).transpose()?;
            self.cluster_id.get_or_init(|| cluster_id);
        }
        self.ping_cluster(ping_client).await;
        Ok(())
    }

    /// Passes the map to the threads if its nodes differ from `shared_nodes`. Every node that an idle thread knows may
    /// be replaced before its next request.
    fn share_registry(&self, ping_client: &Client, shared_nodes: &mut Vec<NodeInfo>) {
        let Some(map) = ping_client.get_map().filter(|map| map.nodes != *shared_nodes) else { return };
        shared_nodes.clone_from(&map.nodes);
        for thread in &self.frontend.threads {
            let (client, map) = (thread.client.clone(), map.clone());
            thread.runtime.spawn(async move { client.merge_map(Arc::unwrap_or_clone(map)) });
        }
    }

    async fn ping_cluster(&self, client: &Client) {
        self.has_served_request.store(false, Ordering::Relaxed);
        let result = client.execute(Operation::Ping, PING_OPTIONS).await.map(drop);
        let result = if self.has_served_request.load(Ordering::Relaxed) { Ok(()) } else { result };
        match (self.is_cluster_reachable.swap(result.is_ok(), Ordering::Relaxed), result) {
            (true, Err(error)) => {
                tracing::warn!(error = error.message, "no shard answers; the proxy is not ready")
            }
            (false, Ok(_)) => tracing::info!("a shard answers; the proxy is ready"),
            _ => {}
        }
    }
}

impl Monitored for Proxy {
    fn is_ready(&self) -> bool {
        self.is_cluster_reachable.load(Ordering::Relaxed) && !self.is_draining.load(Ordering::Relaxed)
    }

    fn is_live(&self) -> bool {
        true
    }

    fn encode_metrics(&self) -> String {
        let mut registry = Registry::with_prefix("zonemeta");
        registry.register("requests", "Native requests received", self.native_requests.clone());
        registry.register(
            "http_requests",
            "HTTP requests received",
            self.frontend.settings.http_requests.clone(),
        );
        register_http_rejections(&mut registry);
        register_memory_pool(&mut registry, &self.frontend.settings.memory);
        registry.register(
            "shed_requests",
            "Requests rejected for lack of processor time",
            load::REJECTIONS.clone(),
        );
        registry.register(
            "failed_handshakes",
            "Connections that failed TLS or Hello",
            self.frontend.settings.failed_handshakes.clone(),
        );
        let mut register_gauge =
            |name, help, value: i64| registry.register(name, help, ConstGauge::new(value));
        register_gauge("ready", "1 if /health answers 200", self.is_ready().into());
        register_gauge(
            "client_connections",
            "Open connections from callers",
            self.frontend.count_connections() as i64,
        );
        if let Some(tls) = self.frontend.get_tls() {
            let help = "When the proxy's certificate expires";
            register_gauge("certificate_expiry_timestamp_seconds", help, tls.get_expiry_time_s());
        }
        encode_registry(&registry)
    }
}
