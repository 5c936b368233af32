//! Finds the cluster of a proxy that has no cluster ID.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use zonemeta_client::{ClientConfig, confirm_cluster};
use zonemeta_protocol::{ClusterId, ErrorCode, Hello};
use zonemeta_transport::{DialOptions, dial};

use crate::monitoring::log_limiter::LogLimiter;

/// Returns the cluster of most endpoints. If there is none, it fails if they answer for several clusters.
pub(super) async fn identify_cluster(
    config: &ClientConfig,
    log_limiter: &LogLimiter,
) -> anyhow::Result<Option<ClusterId>> {
    let options = &DialOptions { tls: config.tls.clone(), ..DialOptions::default() };
    let endpoints = &config.core.endpoints;
    let confirmations = endpoints.iter().map(|endpoint| async move {
        let connection = dial(endpoint, &Hello::new(None, None), options).await;
        let connection =
            connection.inspect_err(|error| log_limiter.log_connection_error(endpoint, error)).ok()?;
        Some(confirm_cluster(endpoint, connection, endpoints, options).await)
    });
    let mut results = FuturesUnordered::from_iter(confirmations).filter_map(std::future::ready);
    let mut outcome = Ok(None);
    while let Some(result) = results.next().await {
        match result {
            Ok(cluster_id) => return Ok(Some(cluster_id)),
            Err(error) if error.code == ErrorCode::RetryLater => log_limiter.log_warning(error.message),
            Err(error) => outcome = Err(anyhow::anyhow!(error.message)),
        }
    }
    outcome
}
