//! Finds the cluster of a client that has no cluster ID: one without TLS, or with a certificate from before 0.4.0.
//!
//! Its endpoints are then all that names its cluster. More than half of them must answer for one cluster, or be registered
//! in it. A silent endpoint counts for nothing else, because it may belong to the intended cluster.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use zonemeta_protocol::{
    ClusterId, Error, ErrorCode, Hello, Position, Rejection, Reply, Request, RequestBody, Response,
};
use zonemeta_transport::{Connection, DialOptions, TransportError, dial, encode_frame, resolve_address};

use crate::connection::classify_dial_error;
use crate::effects::Disconnect;

/// For the registry, for each name, and for the answers of the other endpoints.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the cluster at `address` of `endpoint`, if [`confirm_cluster`] accepts it.
pub(crate) async fn identify_seed(
    endpoint: &str,
    address: &str,
    endpoints: &[String],
    options: &DialOptions,
) -> Result<ClusterId, Disconnect> {
    let connection = dial(address, &Hello::new(None, None), options).await;
    let connection = connection.map_err(|error| classify_dial_error(endpoint, &error))?;
    confirm_cluster(endpoint, connection, endpoints, options).await.map_err(|error| match error.code {
        ErrorCode::RetryLater => Disconnect::NeverConnected(error.message),
        _ => Disconnect::Refused(error),
    })
}

/// Returns the cluster of `connection`, which leads to `address`, if it has most of `endpoints`. Otherwise the error is
/// `InvalidArgument` if one of them answers for another cluster, and else `RetryLater`.
pub async fn confirm_cluster(
    address: &str,
    connection: Connection,
    endpoints: &[String],
    options: &DialOptions,
) -> Result<ClusterId, Error> {
    let Hello { cluster_id, node_id, .. } = connection.remote_hello;
    let cluster_id = cluster_id.ok_or_else(|| {
        Error::new(
            ErrorCode::RetryLater,
            "the node has not joined a cluster; a new one needs `zonemeta admin bootstrap`",
        )
    })?;
    let is_minority = |part: &[&String]| 2 * part.len() < endpoints.len();
    let mut unconfirmed = Vec::from_iter(endpoints.iter().filter(|&other| other != address));
    if !is_minority(&unconfirmed)
        && node_id.is_some()
        && let Ok(Some(addresses)) = timeout(LOOKUP_TIMEOUT, fetch_node_addresses(connection)).await
    {
        unconfirmed.retain(|endpoint| !addresses.contains(endpoint));
        if !is_minority(&unconfirmed) {
            unconfirmed = remove_aliases(unconfirmed, &addresses).await;
        }
    }
    let dials = unconfirmed.clone().into_iter().map(|endpoint| async move {
        let connection = timeout(LOOKUP_TIMEOUT, dial(endpoint, &Hello::new(None, None), options)).await;
        Some((endpoint, connection.ok()?.ok()?.remote_hello.cluster_id?))
    });
    let mut answers = FuturesUnordered::from_iter(dials).filter_map(std::future::ready);
    let mut conflict = None;
    while !is_minority(&unconfirmed) {
        match answers.next().await {
            Some((endpoint, other_id)) if other_id == cluster_id => {
                unconfirmed.retain(|&other| other != endpoint)
            }
            Some(answer) => conflict = Some(answer),
            None => {
                return Err(match conflict {
                    Some((endpoint, other_id)) => Error::invalid_argument(format!(
                        "the endpoints have {address} of cluster {cluster_id} and {endpoint} of cluster {other_id}; \
                         expected the nodes of one cluster"
                    )),
                    None => Error::new(
                        ErrorCode::RetryLater,
                        format!(
                            "the endpoints {unconfirmed:?} neither answer for nor are registered in cluster {cluster_id} \
                             of {address}; expected most endpoints to belong to one cluster, or a cluster ID"
                        ),
                    ),
                });
            }
        }
    }
    Ok(cluster_id)
}

/// Sends the only request of `connection`.
pub(crate) async fn call_connection(
    mut connection: Connection,
    body: RequestBody,
) -> Result<Result<Reply, Rejection>, TransportError> {
    let mut frame = Vec::new();
    encode_frame(&Request { id: 1, timeout_ms: LOOKUP_TIMEOUT.as_millis() as u32, body }, &mut frame);
    connection.write_half.write_all(&frame).await?;
    connection.write_half.flush().await?;
    Ok(connection.reader.read_message::<Response>().await?.result)
}

async fn fetch_node_addresses(connection: Connection) -> Option<Vec<String>> {
    let body = RequestBody::GetMap { start: Position::default(), max_shard_count: 1 };
    let Ok(Ok(Reply::Map(map))) = call_connection(connection, body).await else { return None };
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
