//! Repeats a start that cannot read its disk, until it can or the peers can rebuild the node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_node::{Disk, SourceVerifier, can_rebuild_node};
use zonemeta_protocol::{NodeId, Operation, Output, ReplicaStatus, Reply, RequestBody, ShardRequest};
use zonemeta_storage::{OsFileSystem, StorageResult};
use zonemeta_transport::read_monotonic_clock;

use crate::host::ProcessState;
use crate::lifecycle::process::build_runtime;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Errors that pass sooner cause no rebuild.
const MIN_RETRY_TIME: Duration = Duration::from_secs(5);
const DIGEST_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns `None` if the disk should be abandoned.
pub(crate) fn retry_read_errors<T>(
    process: &ProcessState,
    open: impl Fn() -> StorageResult<T>,
) -> anyhow::Result<Option<T>> {
    let (mut first_error_at, mut verifier) = (None, SourceVerifier::new(process.config.id));
    loop {
        match open() {
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "the disk is unreadable; retrying until the other nodes can rebuild this one");
            }
            result => return Ok(Some(result?)),
        }
        let error_time = first_error_at.get_or_insert_with(Instant::now).elapsed();
        let retry_at = Instant::now() + RETRY_INTERVAL;
        if error_time >= MIN_RETRY_TIME
            && build_runtime()?.block_on(check_peers(process, &mut verifier, retry_at))?
        {
            return Ok(None);
        }
        std::thread::sleep(retry_at.saturating_duration_since(Instant::now()));
    }
}

/// Returns whether the disk may be abandoned. Otherwise it advances `verifier` until about `deadline`.
async fn check_peers(
    process: &ProcessState,
    verifier: &mut SourceVerifier,
    deadline: Instant,
) -> anyhow::Result<bool> {
    let peers = process.config.nodes.iter().filter(|node| node.id != process.config.id);
    let endpoints = peers.map(|node| node.address.clone()).collect();
    // Another cluster at these addresses cannot rebuild this node.
    let cluster_id = Disk::read_cluster_id(&OsFileSystem, &process.config.data_directory)
        .or(process.get_configured_cluster_id())
        .map(|id| Arc::new(id.into()));
    let client =
        Client::new(ClientConfig { tls: process.tls.clone(), cluster_id, ..ClientConfig::new(endpoints) })?;
    let status = client.get_status().await.ok();
    let is_verified = verifier.handle_status(read_monotonic_clock(), status.as_ref());
    // The version file holds no rows, and damaged peers may need this node to start.
    if !status.is_some_and(|status| can_rebuild_node(&status, process.config.id))
        || Disk::remove_unreadable_version_file(&OsFileSystem, &process.config.data_directory)?
    {
        return Ok(false);
    }
    while !verifier.list_polled_nodes().is_empty() {
        poll_sources(&client, verifier).await;
        if Instant::now() >= deadline {
            break;
        }
    }
    if let Some(shard_id) = verifier.find_damaged_shard() {
        tracing::error!(
            shard_id = shard_id.0,
            "keeping the unreadable disk, because another voter has damaged rows; emptying data_directory gives it up"
        );
    }
    Ok(is_verified)
}

/// Starts the due verifications, and fetches the digests once.
async fn poll_sources(client: &Client, verifier: &mut SourceVerifier) {
    let starts = verifier.take_due_shards(read_monotonic_clock()).into_iter().map(async |shard_id| {
        let request = Box::new(ShardRequest::StartVerification);
        (shard_id, fetch_reply(client, Operation::CallShard { shard_id, request }).await)
    });
    for (shard_id, reply) in join_all(starts).await {
        if let Some(Reply::VerificationStarted { log_index, .. }) = reply {
            verifier.record_start(shard_id, log_index);
        }
    }
    tokio::time::sleep(DIGEST_POLL_INTERVAL).await;
    let queries =
        verifier.list_polled_nodes().into_iter().map(async |id| (id, fetch_replicas(client, id).await));
    for (node_id, replicas) in join_all(queries).await {
        for replica in replicas {
            verifier.record_digest(replica.shard_id, node_id, replica.verification);
        }
    }
}

/// Stops at the first worker that does not answer.
async fn fetch_replicas(client: &Client, node_id: NodeId) -> Vec<ReplicaStatus> {
    let mut all_replicas = Vec::new();
    for worker_index in 0.. {
        let body = Box::new(RequestBody::GetReplicas { worker_index });
        let reply = fetch_reply(client, Operation::CallNode { node_id, body }).await;
        let Some(Reply::Replicas { worker_count, replicas, .. }) = reply else { break };
        all_replicas.extend(replicas);
        if worker_index + 1 >= worker_count {
            break;
        }
    }
    all_replicas
}

async fn fetch_reply(client: &Client, operation: Operation) -> Option<Reply> {
    match client.execute(operation, Options::default()).await {
        Ok(Output::Reply(reply)) => Some(*reply),
        _ => None,
    }
}
