//! Waits until a local cluster accepts writes on every shard.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use zonemeta_client::Client;

use super::directory::LocalNode;
use crate::output::print_notice;
use crate::status::iter_groups;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A decommissioned node never becomes ready. A status request would delay a normal start, so it waits this long.
const REGISTRY_CHECK_DELAY: Duration = Duration::from_secs(2);

/// Has no timeout, because the time to rebuild a node grows with its data. Reports what it is waiting for.
pub async fn wait_until_ready(client: &Client, nodes: &[LocalNode]) -> Result<()> {
    let (started_at, mut reported_at) = (Instant::now(), Instant::now());
    let mut nodes: Vec<&LocalNode> = nodes.iter().collect();
    while let Err(reason) = check_cluster(client, &nodes).await {
        if started_at.elapsed() >= REGISTRY_CHECK_DELAY
            && let Ok(status) = client.get_status().await
        {
            nodes.retain(|node| status.nodes.iter().any(|member| member.id == node.id));
        }
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            print_notice(format_args!("Still waiting: {reason:#}"));
            reported_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn check_cluster(client: &Client, nodes: &[&LocalNode]) -> Result<()> {
    for node in nodes {
        let result = tokio::time::timeout(HEALTH_TIMEOUT, check_health(&node.http_address)).await;
        let result = result.context("GET /health timed out").flatten();
        result.with_context(|| format!("node {} is not ready (its log is {:?})", node.id, node.log_path))?;
    }
    let status = client.get_status().await?;
    let leaderless_count = iter_groups(&status).filter(|shard| shard.leader.is_none()).count();
    ensure!(leaderless_count == 0, "{leaderless_count} shards have no leader");
    Ok(())
}

async fn check_health(http_address: &str) -> Result<()> {
    let mut stream = BufReader::new(TcpStream::connect(http_address).await?);
    stream.write_all(format!("GET /health HTTP/1.0\r\nHost: {http_address}\r\n\r\n").as_bytes()).await?;
    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    ensure!(
        status_line.split(' ').nth(1) == Some("200"),
        "GET /health returned {:?}",
        status_line.trim_end()
    );
    Ok(())
}
