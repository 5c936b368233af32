//! Repeats a start that cannot read its disk, until it can or the peers can rebuild the node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use zonemeta_client::{Client, ClientConfig};
use zonemeta_node::{Disk, can_rebuild_node};
use zonemeta_storage::{OsFileSystem, StorageResult};

use crate::host::ProcessState;
use crate::lifecycle::process::build_runtime;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Errors that pass sooner cause no rebuild.
const MIN_RETRY_TIME: Duration = Duration::from_secs(5);

/// Returns `None` if the disk should be abandoned.
pub(crate) fn retry_read_errors<T>(
    process: &ProcessState,
    open: impl Fn() -> StorageResult<T>,
) -> anyhow::Result<Option<T>> {
    let mut first_error_at = None;
    loop {
        match open() {
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "the disk is unreadable; retrying until the other nodes can rebuild this one");
            }
            result => return Ok(Some(result?)),
        }
        let error_time = first_error_at.get_or_insert_with(Instant::now).elapsed();
        if error_time >= MIN_RETRY_TIME && build_runtime()?.block_on(check_peers(process))? {
            return Ok(None);
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

async fn check_peers(process: &ProcessState) -> anyhow::Result<bool> {
    let peers = process.config.nodes.iter().filter(|node| node.id != process.config.id);
    let endpoints = peers.map(|node| node.address.clone()).collect();
    // Another cluster at these addresses cannot rebuild this node.
    let cluster_id =
        Disk::read_cluster_id(&OsFileSystem, &process.config.data_directory).map(|id| Arc::new(id.into()));
    let client =
        Client::new(ClientConfig { tls: process.tls.clone(), cluster_id, ..ClientConfig::new(endpoints) })?;
    Ok(client.get_status().await.is_ok_and(|status| can_rebuild_node(&status, process.config.id)))
}
