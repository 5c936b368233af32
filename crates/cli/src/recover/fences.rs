//! Below cluster version 6, no reconciliation repairs the fences and tombstones of bucket deletions after a recovery.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BucketDeletion, BucketInfo, BucketState, ControlRequest, ERA_SHIFT, Operation, VERSION_6,
};

use super::POLL_INTERVAL;
use crate::catalog::{
    call_controller, fetch_entry, list_buckets, list_entries, open_bucket, set_bucket_state,
};
use crate::output::print_notice;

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
/// If `is_controller_recovered`, any bucket may have a lost attempt, which takes precedence over the catalog's in a shard.
pub async fn remove_stale_fences(client: &Client, is_controller_recovered: bool) -> Result<()> {
    let mut buckets = list_buckets(client, Options::default()).await?;
    buckets.retain(|(_, bucket)| {
        is_controller_recovered || (bucket.deletion_attempt > 0 && bucket.deletion_phase.is_none())
    });
    buckets.sort_by_key(|(_, bucket)| bucket.deletion_attempt == 0);
    let calls = stream::iter(buckets).map(async |(name, bucket)| {
        reopen_bucket(client, &name, bucket).await.with_context(|| format!("bucket {name:?}"))
    });
    let mut results: Vec<_> = calls.buffer_unordered(CONCURRENT_BUCKET_COUNT).collect().await;
    if is_controller_recovered {
        results.push(replace_fences_of_deleted_buckets(client).await);
    }
    results.into_iter().collect()
}

/// Makes the shards and the catalog agree that `bucket` is open, or that it is deleted. Leaves a bucket with the tombstone
/// of a lost deletion unchanged: only the upgrade's reconciliation skips the versions of a lost successor of its name.
async fn reopen_bucket(client: &Client, name: &str, mut bucket: BucketInfo) -> Result<()> {
    let (layout, bucket_id, options) = (bucket.layout, bucket.layout.bucket_id, Options::default());
    // An attempt has an era only after the upgrade, whose reconciliation voids the lost ones.
    while bucket.deletion_attempt >> ERA_SHIFT == 0 {
        let last_attempt = bucket.deletion_attempt;
        let mut has_tombstone = false;
        if bucket.deletion_phase.is_some() {
            client
                .execute(Operation::ResumeBucketDeletion { bucket: name.into(), bucket_id }, options)
                .await?;
        } else {
            let statuses = open_bucket(client, layout, last_attempt).await?;
            let max_attempt = statuses.iter().map(|&(attempt, _)| attempt).fold(0, u64::max);
            has_tombstone = statuses.iter().any(|&(_, state)| state == BucketState::Deleted);
            if !has_tombstone {
                if max_attempt <= last_attempt {
                    break;
                }
                wait_for_version_6_support(client).await?;
                // The lost controller may have committed `max_attempt`. The next attempt supersedes its delayed tombstones.
                let (name, lost_attempt) = (name.into(), max_attempt + 1);
                let request =
                    ControlRequest::AbortLostDeletions { name, bucket_id, last_attempt, lost_attempt };
                call_controller(client, options, request).await?;
            }
        }
        let current = fetch_entry(client, options, name.into()).await?.current;
        let Some(current) = current.filter(|current| current.layout.bucket_id == bucket_id) else { break };
        // A concurrent `delete_bucket` also writes tombstones, but only after it has raised the catalog's attempt.
        if has_tombstone && current.deletion_attempt == last_attempt {
            print_notice(format_args!(
                "Bucket {name:?} is unavailable until `zonemeta admin upgrade`. The controller has lost its \
                 deletion. Do not delete it before the upgrade, or versions under its name can go backward."
            ));
            break;
        }
        bucket = current;
    }
    Ok(())
}

/// A shard with the fence of a lost attempt ignores the tombstone of a lower one. It would keep serving the deleted
/// bucket's reads to clients that have cached it.
async fn replace_fences_of_deleted_buckets(client: &Client) -> Result<()> {
    let entries = list_entries(client, Options::default()).await?;
    // A lost attempt can only concern a bucket that was current at the recovery, so its entry has changed since.
    let buckets = entries.into_iter().filter(|entry| entry.get_era() > 0).flat_map(|entry| entry.deleted);
    let calls = stream::iter(buckets).map(async |BucketInfo { layout, deletion_attempt, .. }| {
        let mut statuses = set_bucket_state(client, layout, deletion_attempt, BucketState::Deleted).await?;
        statuses.retain(|&(_, state)| state != BucketState::Deleted);
        if let Some(&(lost_attempt, _)) = statuses.iter().max() {
            set_bucket_state(client, layout, lost_attempt, BucketState::Deleted).await?;
        }
        Ok(())
    });
    calls.buffer_unordered(CONCURRENT_BUCKET_COUNT).collect::<Vec<_>>().await.into_iter().collect()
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
