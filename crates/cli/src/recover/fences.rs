//! Below cluster version 6, no reconciliation removes the fence of an aborted bucket deletion whose end a shard has lost.

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::BucketInfo;

use crate::catalog::{list_buckets, open_bucket};

const CONCURRENT_BUCKET_COUNT: usize = 16;

/// Repeats the requests that ended each bucket's latest attempt. Like a delayed copy, they cannot affect a later attempt.
/// The controller resumes unfinished attempts itself.
pub async fn remove_stale_fences(client: &Client) -> Result<()> {
    let mut buckets = list_buckets(client, Options::default()).await?;
    buckets.retain(|(_, bucket)| bucket.deletion_attempt > 0 && bucket.deletion_phase.is_none());
    let reopen_bucket = async |(name, bucket): (String, BucketInfo)| {
        let result = open_bucket(client, bucket.layout, bucket.deletion_attempt).await;
        result.with_context(|| format!("bucket {name:?}"))
    };
    let results: Vec<_> =
        stream::iter(buckets).map(reopen_bucket).buffer_unordered(CONCURRENT_BUCKET_COUNT).collect().await;
    results.into_iter().collect()
}
