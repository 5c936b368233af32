//! Finds the cluster of a proxy's endpoints.

use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use zonemeta_client::{ClientConfig, confirm_cluster};
use zonemeta_protocol::{ClusterId, Hello};
use zonemeta_transport::{DialOptions, dial};

use crate::monitoring::log_limiter::LogLimiter;

/// The wait for the other endpoints after the first has answered.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns `None` unless most endpoints answer for one cluster or are known to it. The others may belong to the
/// intended cluster, which is down. Fails if the endpoints that answer belong to several clusters.
pub(super) async fn identify_cluster(
    config: &ClientConfig,
    log_limiter: &LogLimiter,
) -> anyhow::Result<Option<ClusterId>> {
    let options = &DialOptions { tls: config.tls.clone(), ..DialOptions::default() };
    let endpoints = &config.core.endpoints;
    let dials = endpoints.iter().map(|endpoint| async move {
        let connection = dial(endpoint, &Hello::new(None, None), options).await;
        let connection =
            connection.inspect_err(|error| log_limiter.log_connection_error(endpoint, error)).ok()?;
        Some((endpoint, connection.remote_hello.cluster_id?, connection))
    });
    let mut answers = FuturesUnordered::from_iter(dials).filter_map(std::future::ready);
    let Some((first_endpoint, cluster_id, connection)) = answers.next().await else { return Ok(None) };
    let mut unconfirmed = Vec::from_iter(endpoints.iter().filter(|&endpoint| endpoint != first_endpoint));
    let mut other_answers = pin!(answers.take_until(tokio::time::sleep(COMPARISON_TIMEOUT)));
    while let Some((endpoint, other_id, _)) = other_answers.next().await {
        ensure!(
            other_id == cluster_id,
            "--endpoint has {first_endpoint} of cluster {cluster_id} and {endpoint} of cluster {other_id}; \
             expected the nodes of one cluster"
        );
        unconfirmed.retain(|&other| other != endpoint);
    }
    let tls = config.tls.as_ref();
    if let Err((unknown, _)) =
        confirm_cluster(first_endpoint, connection, tls, endpoints.len(), unconfirmed).await
    {
        log_limiter.log_warning(format!(
            "--endpoint has {unknown:?}, which do not answer and are not registered in cluster {cluster_id} of \
             {first_endpoint}; expected most endpoints to be nodes of one cluster"
        ));
        return Ok(None);
    }
    Ok(Some(cluster_id))
}
