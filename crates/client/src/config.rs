//! The configuration of the asynchronous client, and the results that it sends to a channel.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use zonemeta_protocol::{ClusterId, Error, Output};
use zonemeta_transport::TlsContext as ClientTls;

use crate::options::{AttemptCounts, CoreSettings, Options};

#[derive(Clone, Debug)]
pub struct ClientConfig {
    pub core: CoreSettings,
    /// The options of the typed methods.
    pub options: Options,
    pub tls: Option<ClientTls>,
    /// The only cluster that the client connects to. It opens no connection until the cell is set. The default is the
    /// cluster that the certificate names, or else that of most endpoints.
    pub cluster_id: Option<Arc<OnceLock<ClusterId>>>,
    /// For the clients of a node or a proxy: stops an operation on an object, or a listing, whose receiver is dropped.
    pub cancels_abandoned_operations: bool,
    /// For benchmarks: the zone of this client.
    pub zone: Option<String>,
    /// For benchmarks: the delay added to requests for nodes outside `zone`.
    pub zone_round_trip: Duration,
}

impl ClientConfig {
    /// `endpoints` holds the `host:port` of any nodes.
    pub fn new(endpoints: Vec<String>) -> ClientConfig {
        ClientConfig {
            core: CoreSettings::new(endpoints),
            options: Options::default(),
            tls: None,
            cluster_id: None,
            cancels_abandoned_operations: false,
            zone: None,
            zone_round_trip: Duration::ZERO,
        }
    }

    pub fn with_cluster_id(self, cluster_id: ClusterId) -> ClientConfig {
        ClientConfig { cluster_id: Some(Arc::new(cluster_id.into())), ..self }
    }

    /// Returns `cluster_id`, or else that of the certificate.
    pub fn resolve_cluster_id(&self) -> Option<Arc<OnceLock<ClusterId>>> {
        self.cluster_id.clone().or_else(|| Some(Arc::new(self.tls.as_ref()?.get_cluster_id()?.into())))
    }
}

/// The result of [`crate::Client::submit`].
#[derive(Debug)]
pub struct Completion {
    pub tag: u64,
    pub result: Result<Output, Error>,
    pub attempts: AttemptCounts,
    pub completed_at: Instant,
}
