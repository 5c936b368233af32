//! Finds the cluster of a command's endpoints.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use zonemeta_client::ClientConfig;
use zonemeta_protocol::{ClusterId, Error, Hello};
use zonemeta_transport::{DialOptions, dial};

/// The wait for a majority is the command's timeout divided by this, so that silent endpoints add little to it.
const TIMEOUT_DIVISOR: u32 = 5;
const MAX_COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the cluster of most endpoints, or else the only one that answers, if it does so through a proxy or
/// `are_endpoints_default`. With `None`, the client consults the registry, and reports failed connections.
pub async fn identify_cluster(
    config: &ClientConfig,
    are_endpoints_default: bool,
) -> Result<Option<ClusterId>, Error> {
    let endpoints = &config.core.endpoints;
    if endpoints.len() < 2 {
        return Ok(None);
    }
    let options = &DialOptions { tls: config.tls.clone(), ..DialOptions::default() };
    let dials = endpoints.iter().map(|endpoint| async move {
        let connection = dial(endpoint, &Hello::new(None, None), options).await.ok()?;
        Some((connection.remote_hello.cluster_id?, connection.remote_hello.node_id, endpoint))
    });
    let answers = FuturesUnordered::from_iter(dials).filter_map(std::future::ready);
    let timeout = (config.options.timeout / TIMEOUT_DIVISOR).min(MAX_COMPARISON_TIMEOUT);
    let mut answers = pin!(answers.take_until(tokio::time::sleep(timeout)));
    let mut clusters: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut has_registry = false;
    while let Some((cluster_id, node_id, endpoint)) = answers.next().await {
        has_registry |= node_id.is_some();
        let members = clusters.entry(cluster_id).or_default();
        members.push(endpoint);
        if 2 * members.len() > endpoints.len() {
            return Ok(Some(cluster_id));
        }
    }
    if clusters.len() > 1 {
        let parts =
            clusters.iter().map(|(cluster_id, members)| format!("{members:?} of cluster {cluster_id}"));
        return Err(Error::invalid_argument(format!(
            "--endpoint has {}; expected the nodes of one cluster",
            Vec::from_iter(parts).join(" and ")
        )));
    }
    Ok(clusters.into_keys().next().filter(|_| are_endpoints_default || !has_registry))
}
