//! Finds the cluster of a proxy's endpoints.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use zonemeta_client::ClientConfig;
use zonemeta_protocol::{ClusterId, Hello, Position, Reply, Request, RequestBody, Response};
use zonemeta_transport::{Connection, DialOptions, dial, encode_frame, resolve_address};

use crate::monitoring::log_limiter::LogLimiter;

/// The wait for the other endpoints after the first has answered.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
/// For the registry, and for each name.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` unless most endpoints answer for one cluster or are registered in it. The others may belong to the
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
    let is_minority = |part: &[&String]| 2 * part.len() < endpoints.len();
    if !is_minority(&unconfirmed) {
        let Ok(Some(addresses)) = timeout(LOOKUP_TIMEOUT, fetch_node_addresses(connection)).await else {
            return Ok(None);
        };
        unconfirmed.retain(|endpoint| !addresses.contains(endpoint));
        if !is_minority(&unconfirmed) {
            unconfirmed = remove_aliases(unconfirmed, &addresses).await;
        }
    }
    if !is_minority(&unconfirmed) {
        log_limiter.log_warning(format!(
            "--endpoint has {unconfirmed:?}, which do not answer and are not registered in cluster {cluster_id} of \
             {first_endpoint}; expected most endpoints to be nodes of one cluster"
        ));
        return Ok(None);
    }
    Ok(Some(cluster_id))
}

async fn fetch_node_addresses(mut connection: Connection) -> Option<Vec<String>> {
    let (body, mut frame) =
        (RequestBody::GetMap { start: Position::default(), max_shard_count: 1 }, Vec::new());
    encode_frame(&Request { id: 1, timeout_ms: LOOKUP_TIMEOUT.as_millis() as u32, body }, &mut frame);
    connection.write_half.write_all(&frame).await.ok()?;
    connection.write_half.flush().await.ok()?;
    let Ok(Reply::Map(map)) = connection.reader.read_message::<Response>().await.ok()?.result else {
        return None;
    };
    Some(map.nodes.iter().map(|node| node.address.clone()).collect())
}

/// Returns the `endpoints` that resolve to none of the sockets of `addresses`.
async fn remove_aliases<'a>(endpoints: Vec<&'a String>, addresses: &[String]) -> Vec<&'a String> {
    let registered = future::join_all(addresses.iter().map(resolve_sockets)).await.concat();
    let resolved = future::join_all(endpoints.iter().copied().map(resolve_sockets)).await;
    let is_unregistered =
        |sockets: &Vec<SocketAddr>| !sockets.iter().any(|socket| registered.contains(socket));
    endpoints
        .into_iter()
        .zip(resolved)
        .filter(|(_, sockets)| is_unregistered(sockets))
        .map(|(endpoint, _)| endpoint)
        .collect()
}

async fn resolve_sockets(address: impl AsRef<str>) -> Vec<SocketAddr> {
    timeout(LOOKUP_TIMEOUT, resolve_address(address.as_ref()))
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or_default()
}
