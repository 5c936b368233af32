//! The threads that execute callers' operations with a cluster client, on a node and on a proxy alike.
//!
//! Each thread has its own runtime and client, and a connection stays on one thread. A request therefore crosses no
//! thread, and the requests of a thread's callers share its packets to each node.

mod backlog;
mod chunked_stream;
mod connection_meter;
pub(crate) mod http;
pub(crate) mod load;
mod node;
mod pauses;
mod request_scanner;

use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::Either;
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use zonemeta_client::{Client, ClientConfig};
use zonemeta_http::{Caller, CredentialDirectory};
use zonemeta_memory::{MemoryClass, MemoryPool};
use zonemeta_transport::{Identity, Role, TlsContext, TransportError};

pub(crate) use self::backlog::RequestWeight;
pub(crate) use self::http::{
    CLOSE_TIMEOUT, Monitored, close_http_connections, read_tcp_info, register_http_rejections,
};
pub(crate) use self::node::start_node_frontend;
use crate::lifecycle::process::{build_runtime, exit_with_error, spawn_thread};
use crate::monitoring::log_limiter::LogLimiter;
use crate::monitoring::slow_log::start_slow_call_log;
use crate::network::connection_limit::{ConnectionLimit, ConnectionPermit};
use crate::network::listener::{AcceptedSocket, accept_sockets};

/// The number of HTTP connections follows the memory limit too. Each has this much of the maximum of requests, which only
/// HTTP/2 or large bodies can therefore reach.
const REQUEST_BYTES_PER_HTTP_CONNECTION: usize = 16 << 10;
const CLUSTER_ID_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The listeners share a thread with requests, so one round of its scheduler can take 100 ms.
const ACCEPT_BATCH_SIZE: u32 = 32;

/// Revoked credentials share these connections, on which they learn of their revocation, and take none of the others.
const MAX_REVOKED_CONNECTION_COUNT: usize = 64;
/// A revoked credential's connection answers with denials for this long, and closes once its requests have ended.
const REVOKED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// It falls as the catalog fills the pool.
pub(crate) fn compute_max_http_connection_count(memory: &MemoryPool) -> usize {
    let request_bytes = memory.get_account(MemoryClass::HttpRequests).get_max_bytes();
    (request_bytes / REQUEST_BYTES_PER_HTTP_CONNECTION)
        .min(memory.compute_connection_limit_bytes() / http::CONNECTION_BYTES)
}

/// Returns once the connection of `caller` must start to close.
pub(crate) async fn wait_for_revocation_timeout(caller: &Caller) {
    caller.wait_for_revocation().await;
    tokio::time::sleep(REVOKED_CONNECTION_TIMEOUT).await;
}

pub(crate) struct FrontendSettings {
    /// Its credentials also authenticate callers.
    pub client: ClientConfig,
    pub thread_count: usize,
    pub max_connection_count: usize,
    pub memory: MemoryPool,
    pub slow_call_threshold: Duration,
    pub http_requests: Counter,
    pub failed_handshakes: Counter,
}

pub(crate) struct FrontendThread {
    pub runtime: Handle,
    /// Connects only when it is used.
    pub client: Client,
}

pub(crate) struct Frontend {
    pub threads: Vec<FrontendThread>,
    pub settings: FrontendSettings,
    pub native_connection_limit: Arc<ConnectionLimit>,
    http_connection_limit: Arc<ConnectionLimit>,
    revoked_connection_limit: Arc<ConnectionLimit>,
    credentials: Arc<CredentialDirectory>,
    log_limiter: LogLimiter,
}

/// The reads have their own client, so that overload does not look like a lost controller.
fn follow_credentials(
    runtime: &Handle,
    mut config: ClientConfig,
) -> anyhow::Result<Arc<CredentialDirectory>> {
    let _context = runtime.enter();
    config.core.has_retry_budget = false;
    let credentials = Arc::<CredentialDirectory>::default();
    if config.tls.is_some() {
        let (follower, cluster_id) = (credentials.clone(), config.cluster_id.clone());
        let client = Client::new(config)?;
        runtime.spawn(async move {
            // An earlier connection could make the whole process adopt the cluster of one endpoint.
            while cluster_id.as_ref().is_some_and(|cluster_id| cluster_id.get().is_none()) {
                tokio::time::sleep(CLUSTER_ID_POLL_INTERVAL).await;
            }
            follower.follow_controller(client).await
        });
    }
    Ok(credentials)
}

impl Frontend {
    pub fn start_threads(settings: FrontendSettings) -> anyhow::Result<Arc<Frontend>> {
        zonemeta_http::initialize_budgets(&settings.memory);
        start_slow_call_log(settings.slow_call_threshold)?;
        let start_thread = |index| {
            let runtime = build_runtime()?;
            let mut config = ClientConfig { cancels_abandoned_operations: true, ..settings.client.clone() };
            (config.core.has_bucket_shares, config.core.memory) = (true, settings.memory.clone());
            let client = runtime.block_on(async { Client::new(config) })?;
            runtime.spawn(pauses::detect_pauses());
            runtime.spawn(http::stop_operations_before_exit(client.clone()));
            let (handle, thread_client) = (runtime.handle().clone(), client.clone());
            spawn_thread(format!("frontend-{index}"), move || {
                let _cache = zonemeta_memory::ThreadCache::enable_cache();
                load::initialize_thread(thread_client);
                runtime.block_on(std::future::pending())
            })?;
            anyhow::Ok(FrontendThread { runtime: handle, client })
        };
        let (memory, max_count) = (settings.memory.clone(), settings.max_connection_count);
        let http_connection_limit = ConnectionLimit::with_varying_count(move || {
            compute_max_http_connection_count(&memory).min(max_count)
        });
        let threads: Vec<_> = (0..settings.thread_count).map(start_thread).collect::<Result<_, _>>()?;
        let credentials = follow_credentials(&threads[0].runtime, settings.client.clone())?;
        Ok(Arc::new(Frontend {
            threads,
            credentials,
            native_connection_limit: ConnectionLimit::new(settings.max_connection_count),
            http_connection_limit,
            revoked_connection_limit: ConnectionLimit::new(MAX_REVOKED_CONNECTION_COUNT),
            log_limiter: LogLimiter::default(),
            settings,
        }))
    }

    pub fn get_tls(&self) -> Option<&TlsContext> {
        self.settings.client.tls.as_ref()
    }

    /// Returns the caller, and what its connection must hold: `permit`, or one of the few for revoked credentials. Returns
    /// `None` if none of those is left.
    pub async fn identify_caller<P>(
        &self,
        identity: Option<Identity>,
        address: IpAddr,
        permit: P,
    ) -> Option<(Caller, Either<P, ConnectionPermit>)> {
        let max_role = Role::from_identity(self.get_tls().map(TlsContext::get_identity));
        let caller = Caller::from_identity(identity, address, max_role, &self.credentials).await;
        if !caller.is_revoked() {
            return Some((caller, Either::Left(permit)));
        }
        Some((
            caller,
            Either::Right(self.revoked_connection_limit.acquire_permit((address, Role::Named)).ok()?),
        ))
    }

    pub fn count_connections(&self) -> usize {
        self.native_connection_limit.count_connections() + self.http_connection_limit.count_connections()
    }

    /// Runs `serve_connection` for each connection to `listener`, on the thread that has the fewest of them.
    /// Aborting the returned task closes `listener`.
    pub fn serve_listener<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        listener: TcpListener,
        serve_connection: impl Fn(AcceptedSocket, Client) -> F + Send + Sync + 'static,
    ) -> JoinHandle<()> {
        let frontend = self.clone();
        // Each connection holds a clone of its thread's token.
        let tokens: Vec<_> = self.threads.iter().map(|_| Arc::new(())).collect();
        let assign_socket = move |socket| {
            let choice =
                frontend.threads.iter().zip(&tokens).min_by_key(|(_, token)| Arc::strong_count(token));
            let (thread, token) = choice.expect("thread_count is at least 1");
            let (token, task) = (token.clone(), serve_connection(socket, thread.client.clone()));
            thread.runtime.spawn(async move {
                task.await;
                drop(token);
            });
        };
        self.threads[0].runtime.spawn(async move {
            accept_sockets(&listener, ACCEPT_BATCH_SIZE, assign_socket)
                .await
                .unwrap_or_else(|error| exit_with_error(error))
        })
    }

    /// Returns the result of `handshake`, and the connection's share of `limit`.
    pub async fn admit_connection<T, F: Future<Output = Result<T, TransportError>>>(
        &self,
        limit: &Arc<ConnectionLimit>,
        socket: AcceptedSocket,
        handshake: impl FnOnce(tokio::net::TcpStream) -> F,
        get_identity: fn(&T) -> Option<Identity>,
    ) -> Option<(T, ConnectionPermit)> {
        let remote_address = socket.remote_address;
        let connection = socket.run_handshake(handshake).await.inspect_err(|error| {
            self.settings.failed_handshakes.inc();
            self.log_limiter.log_connection_error(remote_address, error);
        });
        let connection = connection.ok()?;
        let permit =
            limit.acquire_permit((remote_address.ip(), Role::from_identity(get_identity(&connection))));
        Some((connection, permit.inspect_err(|reason| self.log_limiter.log_warning(reason)).ok()?))
    }
}
