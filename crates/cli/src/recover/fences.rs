//! Below cluster version 6, no reconciliation repairs the fences and tombstones of bucket deletions after a recovery.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BucketDeletion, BucketInfo, BucketState, ControlRequest, ControlResponse, VERSION_6,
};

use super::POLL_INTERVAL;
use crate::catalog::{call_controller, list_buckets, list_entries, open_bucket};

const CONCURRENT_BUCKET_COUNT: usize = 16;
/// Limits the size of an order, and the time for which it occupies the survivor's worker.
const MAX_DELETION_COUNT: usize = 10_000;

/// Returns the unfinished deletions, and then the finished ones of the newest buckets. Call once the shard has lost its
/// quorum: an attempt that begins later can only fence the recovered shard.
pub async fn list_deletions(client: &Client, options: Options) -> Result<Vec<BucketDeletion>> {
    let entries = list_entries(client, options).await?;
    let entries = BTreeMap::from_iter(entries.iter().map(|entry| (&entry.name, entry)));
    let current = entries.values().filter_map(|entry| entry.current.as_ref());
    let unfinished = current.filter(|bucket| bucket.deletion_phase.is_some());
    let mut deleted = Vec::from_iter(entries.values().flat_map(|entry| &entry.deleted));
    deleted.sort_by_key(|bucket| Reverse(bucket.layout.bucket_id));
    let states = unfinished
        .map(|bucket| (bucket, bucket.get_shard_state()))
        .chain(deleted.into_iter().map(|bucket| (bucket, BucketState::Deleted)));
    let deletions = states.map(|(bucket, state)| (bucket.layout, bucket.deletion_attempt, state));
    Ok(deletions.take(MAX_DELETION_COUNT).collect())
}

/// Repeats the requests that ended each bucket's latest attempt. Like a delayed copy, they cannot affect a later attempt.
/// The controller resumes unfinished attempts itself. If `is_controller_recovered`, any bucket may have a lost attempt.
pub async fn remove_stale_fences(client: &Client, is_controller_recovered: bool) -> Result<()> {
    let mut buckets = list_buckets(client, Options::default()).await?;
    buckets.retain(|(_, bucket)| {
        (is_controller_recovered || bucket.deletion_attempt > 0) && bucket.deletion_phase.is_none()
    });
    buckets.sort_by_key(|(_, bucket)| bucket.deletion_attempt == 0);
    let calls = stream::iter(buckets).map(async |(name, bucket)| {
        reopen_bucket(client, &name, bucket).await.with_context(|| format!("bucket {name:?}"))
    });
    calls.buffer_unordered(CONCURRENT_BUCKET_COUNT).collect::<Vec<_>>().await.into_iter().collect()
}

async fn reopen_bucket(client: &Client, name: &str, bucket: BucketInfo) -> Result<()> {
    let BucketInfo { layout, deletion_attempt: last_attempt, .. } = bucket;
    let statuses = open_bucket(client, layout, last_attempt).await?;
    let max_attempt = statuses.iter().map(|&(attempt, _)| attempt).fold(0, u64::max);
    // Only the upgrade removes a tombstone.
    if max_attempt <= last_attempt || statuses.iter().any(|&(_, state)| state == BucketState::Deleted) {
        return Ok(());
    }
    wait_for_version_6_support(client).await?;
    // The lost controller may have committed `max_attempt`. The next attempt supersedes its delayed tombstones.
    let (name, bucket_id, lost_attempt) = (name.to_owned(), layout.bucket_id, max_attempt + 1);
    let request = ControlRequest::AbortLostDeletions { name, bucket_id, last_attempt, lost_attempt };
    let ControlResponse::Entry(entry) = call_controller(client, Options::default(), request).await? else {
        bail!("the controller sent a malformed reply to AbortLostDeletions");
    };
    if let Some(bucket) = entry.current.filter(|bucket| bucket.deletion_phase.is_none()) {
        open_bucket(client, bucket.layout, bucket.deletion_attempt).await?;
    }
    Ok(())
}

/// Fails if a node runs 0.2.0, which closes the connection at a request that it cannot decode.
async fn wait_for_version_6_support(client: &Client) -> Result<()> {
    loop {
        let nodes = client.get_placement(None).await?.nodes;
        if let Some(node) =
            nodes.iter().find(|node| node.max_version.is_some_and(|version| version < VERSION_6))
        {
            bail!("node {} runs 0.2.0, which cannot abort a lost deletion", node.id);
        }
        if nodes.iter().all(|node| node.max_version.is_some() || node.down_for_s > 0) {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
