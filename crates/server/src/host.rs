//! The state that a node's threads share.

use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use zonemeta_engine::SharedScheduler;
use zonemeta_node::{NodeSettings, SharedMap, WorkerAssignment};
use zonemeta_protocol::{ClusterId, Hello, MIN_WIRE_VERSION, NodeId, NodeInfo, RecoveryEpoch};
use zonemeta_transport::TlsContext;

use crate::NodeConfig;
use crate::monitoring::log_limiter::LogLimiter;
use crate::monitoring::metrics::Metrics;
use crate::monitoring::slow_log::SlowRequestLog;
use crate::proxy::Proxy;
use crate::threads::inbox::Inbox;

/// Lasts as long as the process.
pub(crate) struct ProcessState {
    pub config: NodeConfig,
    /// Derived from `config`. Its memory pool is the only one of the process.
    pub settings: NodeSettings,
    pub tls: Option<TlsContext>,
    pub metrics: Metrics,
    pub scheduler: Arc<SharedScheduler>,
    pub max_client_count: usize,
    pub log_limiter: LogLimiter,
    /// Set by the first SIGTERM or SIGINT.
    pub is_draining: AtomicBool,
    /// Set once the node is a member.
    pub map: OnceLock<Arc<SharedMap>>,
    /// Likewise. The node's own clients share it.
    pub cluster_id: Arc<OnceLock<ClusterId>>,
    /// Serves the native connections of named credentials. Set with the frontend.
    pub proxy: OnceLock<Arc<Proxy>>,
}

impl ProcessState {
    pub fn get_configured_cluster_id(&self) -> Option<ClusterId> {
        self.config.cluster_id.or_else(|| self.tls.as_ref()?.get_cluster_id())
    }

    /// Consults the registry, or the configuration until the node has joined.
    pub fn find_node(&self, node_id: NodeId) -> Option<NodeInfo> {
        match self.map.get() {
            Some(map) => map.get_map().find_node(node_id).cloned(),
            None => self.config.find_node(node_id).cloned(),
        }
    }
}

/// Lasts for one phase: joining, or membership. Connections do not outlive it, so a member's peer frames
/// always travel on a connection whose `Hello` named its cluster.
pub(crate) struct Host {
    pub process: Arc<ProcessState>,
    cluster_id: Option<ClusterId>,
    pub assignment: Arc<WorkerAssignment>,
    /// By worker index.
    pub inboxes: Vec<Inbox>,
    pub slow_log: Arc<SlowRequestLog>,
    /// One for each connection from a proxy of an earlier release.
    outdated_proxies: Mutex<Vec<Weak<IpAddr>>>,
}

impl Host {
    pub fn new(
        process: Arc<ProcessState>,
        cluster_id: Option<ClusterId>,
        assignment: Arc<WorkerAssignment>,
    ) -> std::io::Result<Host> {
        let worker_count = assignment.get_worker_count();
        Ok(Host {
            cluster_id,
            assignment,
            inboxes: (0..worker_count).map(|_| Inbox::new()).collect::<Result<_, _>>()?,
            slow_log: SlowRequestLog::new(),
            outdated_proxies: Mutex::default(),
            process,
        })
    }

    pub fn build_hello(&self) -> Hello {
        let hello = Hello::new(self.cluster_id, Some(self.process.config.id));
        let outdated_proxy =
            self.outdated_proxies.lock().unwrap().iter().find_map(Weak::upgrade).map(|address| *address);
        Hello { cluster_version: self.get_cluster_version(), outdated_proxy, ..hello }
    }

    pub fn get_cluster_version(&self) -> u32 {
        self.process.map.get().map_or(MIN_WIRE_VERSION, |map| map.get_cluster_version())
    }

    /// See [`RecoveryEpoch::find_published`].
    pub fn find_epoch(&self) -> Option<RecoveryEpoch> {
        RecoveryEpoch::find_published(&self.process.map.get()?.get_map())
    }

    /// Makes `admin upgrade` refuse until the result is dropped.
    pub fn register_outdated_proxy(&self, address: IpAddr) -> Arc<IpAddr> {
        let (registration, mut proxies) = (Arc::new(address), self.outdated_proxies.lock().unwrap());
        proxies.retain(|proxy| proxy.strong_count() > 0);
        proxies.push(Arc::downgrade(&registration));
        registration
    }

    pub fn get_metrics(&self) -> &Metrics {
        &self.process.metrics
    }
}
