//! Decides whether a list of endpoints belongs to the cluster that answers at one of them.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use zonemeta_protocol::{ClusterId, Error, Hello, Position, Reply, Request, RequestBody, Response};
use zonemeta_transport::{Connection, DialOptions, TlsContext, dial, encode_frame, resolve_address};

use crate::connection::classify_dial_error;
use crate::effects::Disconnect;
use crate::{Client, ClientConfig};

/// For the registry, for the removed addresses, and for each name.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The wait for the answers of the other endpoints.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the cluster of `address` if a client with `endpoints` may use it: most of them answer for it, or are its nodes.
/// If no endpoint answers for another cluster, half of them suffice, or an `address` that the registry lacks. That is a
/// proxy or a translated address, so the registry tells nothing about the other endpoints.
/// Returns `None` for a proxy of 0.2.0, which names no cluster.
pub(crate) async fn identify_seed(
    address: &str,
    endpoints: &[String],
    options: &DialOptions,
) -> Result<Option<ClusterId>, Disconnect> {
    let hello = &Hello::new(None, None);
    let connection =
        dial(address, hello, options).await.map_err(|error| classify_dial_error(address, &error))?;
    let Hello { cluster_id, node_id, .. } = connection.remote_hello;
    let cluster_id = match (cluster_id, node_id) {
        (Some(cluster_id), _) => cluster_id,
        (None, None) => return Ok(None),
        (None, Some(_)) => {
            return Err(Disconnect::NeverConnected("the node has not joined a cluster yet".into()));
        }
    };
    let mut unconfirmed = Vec::from_iter(endpoints.iter().filter(|&other| other != address));
    let mut may_be_registered = false;
    if node_id.is_some() {
        let tls = options.tls.as_ref();
        let result = confirm_cluster(address, connection, tls, endpoints.len(), endpoints.iter().collect());
        let Err((unregistered, has_registry)) = result.await else { return Ok(Some(cluster_id)) };
        may_be_registered = !has_registry || unregistered.iter().all(|&other| other != address);
        unconfirmed.retain(|other| unregistered.contains(other));
    }
    let dials = unconfirmed.clone().into_iter().map(|endpoint| async move {
        Some((endpoint, dial(endpoint, hello, options).await.ok()?.remote_hello.cluster_id?))
    });
    let answers = FuturesUnordered::from_iter(dials).filter_map(std::future::ready);
    let (mut answers, mut has_conflict) =
        (pin!(answers.take_until(tokio::time::sleep(COMPARISON_TIMEOUT))), false);
    while let Some((endpoint, other_id)) = answers.next().await {
        has_conflict |= other_id != cluster_id;
        unconfirmed.retain(|&other| other != endpoint || other_id != cluster_id);
        if 2 * unconfirmed.len() < endpoints.len() {
            return Ok(Some(cluster_id));
        }
    }
    if !has_conflict && (!may_be_registered || 2 * unconfirmed.len() == endpoints.len()) {
        return Ok(Some(cluster_id));
    }
    Err(Disconnect::Refused(Error::invalid_argument(format!(
        "the endpoints {unconfirmed:?} neither answer for nor are registered in cluster {cluster_id} of {address}; \
         expected most endpoints to belong to one cluster"
    ))))
}

/// Succeeds if more than half of `endpoint_count` endpoints belong to the cluster of `connection`, which leads to
/// `endpoint`. All but `unconfirmed` have answered for it. The others count if it has or had a node at their address.
/// The error lists those that do not count, and says whether `endpoint` has sent its registry.
pub async fn confirm_cluster<'a>(
    endpoint: &str,
    connection: Connection,
    tls: Option<&TlsContext>,
    endpoint_count: usize,
    mut unconfirmed: Vec<&'a String>,
) -> Result<(), (Vec<&'a String>, bool)> {
    let is_minority = |part: &[&String]| 2 * part.len() < endpoint_count;
    if is_minority(&unconfirmed) {
        return Ok(());
    }
    let Some(cluster_id) = connection.remote_hello.cluster_id else { return Err((unconfirmed, false)) };
    // The second lookup needs the controller.
    let lookups: [future::BoxFuture<_>; 2] = [
        Box::pin(fetch_node_addresses(connection)),
        Box::pin(fetch_removed_addresses(endpoint, cluster_id, tls)),
    ];
    let mut has_registry = false;
    for lookup in lookups {
        let Ok(Some(addresses)) = timeout(LOOKUP_TIMEOUT, lookup).await else { break };
        has_registry = true;
        unconfirmed.retain(|endpoint| !addresses.contains(endpoint));
        if !is_minority(&unconfirmed) {
            unconfirmed = remove_aliases(unconfirmed, &addresses).await;
        }
        if is_minority(&unconfirmed) {
            return Ok(());
        }
    }
    Err((unconfirmed, has_registry))
}

async fn fetch_removed_addresses(
    endpoint: &str,
    cluster_id: ClusterId,
    tls: Option<&TlsContext>,
) -> Option<Vec<String>> {
    let cluster_id = Some(Arc::new(cluster_id.into()));
    let config = ClientConfig { tls: tls.cloned(), cluster_id, ..ClientConfig::new(vec![endpoint.into()]) };
    Client::new(config).ok()?.with_timeout(LOOKUP_TIMEOUT).list_removed_addresses().await.ok()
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
