//! Finds the cluster of a proxy's endpoints.

use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use zonemeta_client::ClientConfig;
use zonemeta_protocol::{ClusterId, Hello};
use zonemeta_transport::{DialOptions, dial};

use crate::monitoring::log_limiter::LogLimiter;

/// The wait for the other endpoints after the first has answered.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns `None` if no member of a cluster answers. Fails if the endpoints that answer belong to several clusters.
pub(super) async fn identify_cluster(
    config: &ClientConfig,
    log_limiter: &LogLimiter,
) -> anyhow::Result<Option<ClusterId>> {
    let options = &DialOptions { tls: config.tls.clone(), ..DialOptions::default() };
    let dials = config.core.endpoints.iter().map(|endpoint| async move {
        let connection = dial(endpoint, &Hello::new(None, None), options).await;
        let connection = connection.inspect_err(|error| log_limiter.log_connection_error(endpoint, error));
        Some((endpoint, connection.ok()?.remote_hello.cluster_id?))
    });
    let mut answers = FuturesUnordered::from_iter(dials).filter_map(std::future::ready);
    let Some((first_endpoint, cluster_id)) = answers.next().await else { return Ok(None) };
    let mut other_answers = pin!(answers.take_until(tokio::time::sleep(COMPARISON_TIMEOUT)));
    while let Some((endpoint, other_id)) = other_answers.next().await {
        ensure!(
            other_id == cluster_id,
            "--endpoint has {first_endpoint} of cluster {cluster_id} and {endpoint} of cluster {other_id}; \
             expected the nodes of one cluster"
        );
    }
    Ok(Some(cluster_id))
}
