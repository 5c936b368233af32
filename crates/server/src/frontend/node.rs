//! The frontend of a node: its HTTP listener and its own client.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_client::{Client, ClientConfig};

use super::{Frontend, FrontendSettings, Monitored};
use crate::host::ProcessState;
use crate::proxy::Proxy;

/// Every node is a client of the controller. If it is slow, this limits their handshakes to 200 per second.
const RECONNECT_DELAY_PER_NODE: Duration = Duration::from_millis(5);

/// Starts one thread per worker, and returns a client for the node's own requests, whose limits no caller can exhaust.
pub(crate) fn start_node_frontend(
    process: Arc<ProcessState>,
    listener: TcpListener,
) -> anyhow::Result<Client> {
    let frontend = Frontend::start_threads(FrontendSettings {
        client: build_client_config(&process),
        thread_count: process.settings.worker_count,
        max_connection_count: process.max_client_count,
        memory: process.settings.memory.clone(),
        slow_call_threshold: process.settings.slow_request_threshold,
        http_requests: process.metrics.http_requests.clone(),
        failed_handshakes: process.metrics.failed_handshakes.clone(),
    })?;
    frontend.threads[0].runtime.spawn(crate::monitoring::clock_error::log_clock_errors(process.clone()));
    frontend.serve_http(listener, process.clone())?;
    let proxy = process.proxy.get_or_init(|| {
        Proxy::new(frontend.clone(), process.cluster_id.clone(), process.metrics.requests.clone())
    });
    frontend.threads[0].runtime.spawn(proxy.clone().ping_while_node_is_unready(process.clone()));
    let _runtime = frontend.threads[0].runtime.enter();
    Ok(Client::new(build_client_config(&process))?)
}

/// The node's own address comes first, so that a small starting cluster does not converge on one seed.
fn build_client_config(process: &ProcessState) -> ClientConfig {
    let mut nodes = process.config.nodes.clone();
    let own_index = nodes.iter().position(|node| node.id == process.config.id);
    nodes.rotate_left(own_index.unwrap_or(0));
    let endpoints = nodes.into_iter().map(|node| node.address).collect();
    let mut config = ClientConfig {
        tls: process.tls.clone(),
        cluster_id: Some(process.cluster_id.clone()),
        ..ClientConfig::new(endpoints)
    };
    let node_count = process.config.nodes.len() as u32;
    config.core.reconnect_after = config.core.reconnect_after.max(RECONNECT_DELAY_PER_NODE * node_count);
    config
}

impl Monitored for ProcessState {
    fn is_ready(&self) -> bool {
        self.metrics.is_ready()
    }

    fn is_live(&self) -> bool {
        self.metrics.is_live()
    }

    fn encode_metrics(&self) -> String {
        self.tls.iter().for_each(|tls| self.metrics.set_certificate_expiry(tls.get_expiry_time_s()));
        self.metrics.encode_text()
    }
}
