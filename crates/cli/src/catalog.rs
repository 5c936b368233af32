//! Requests that the public API lacks: whole catalog entries, and a bucket's state in its shards.

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::limits::validate_bucket_name;
use zonemeta_protocol::{
    BucketInfo, BucketLayout, BucketState, CatalogEntry, ControlRequest, ControlResponse, Error, ErrorCode,
    Operation, Output, PositionRange, Reply, ShardId, ShardRequest,
};

const CONCURRENT_STRIPE_COUNT: usize = 64;

pub async fn fetch_entry(client: &Client, options: Options, name: String) -> Result<CatalogEntry> {
    match call_controller(client, options, ControlRequest::GetBucket { name }).await? {
        ControlResponse::Entry(entry) => Ok(entry),
        _ => bail!("the controller sent a malformed reply to GetBucket"),
    }
}

/// Returns the current bucket of `name`, or fails with `no_such_bucket`.
pub async fn fetch_bucket(client: &Client, options: Options, name: &str) -> Result<BucketInfo> {
    validate_bucket_name(name)?;
    let bucket = fetch_entry(client, options, name.to_owned()).await?.current;
    Ok(bucket
        .ok_or_else(|| Error::new(ErrorCode::NoSuchBucket, format!("bucket {name:?} does not exist")))?)
}

/// Returns all existing buckets, sorted by name.
pub async fn list_buckets(client: &Client, options: Options) -> Result<Vec<(String, BucketInfo)>> {
    let mut buckets: Vec<(String, BucketInfo)> = Vec::new();
    loop {
        let start_after = buckets.last().map(|(name, _)| name.clone()).unwrap_or_default();
        match call_controller(client, options, ControlRequest::ListBuckets { start_after }).await? {
            ControlResponse::Entries(entries) if entries.is_empty() => return Ok(buckets),
            ControlResponse::Entries(entries) => {
                buckets.extend(entries.into_iter().filter_map(|entry| Some((entry.name, entry.current?))))
            }
            _ => bail!("the controller sent a malformed reply to ListBuckets"),
        }
    }
}

/// Sends [`BucketState::Open`] of `attempt` to every shard of the bucket, and returns the attempt and the state that each
/// then has. A failure in one stripe stops no other.
pub async fn open_bucket(
    client: &Client,
    layout: BucketLayout,
    attempt: u64,
) -> Result<Vec<(u64, BucketState)>> {
    set_bucket_state(client, layout, attempt, BucketState::Open).await
}

/// Like [`open_bucket`], for any `state`.
pub async fn set_bucket_state(
    client: &Client,
    layout: BucketLayout,
    attempt: u64,
    state: BucketState,
) -> Result<Vec<(u64, BucketState)>> {
    let calls = stream::iter(layout.iter_stripe_ranges())
        .map(|range| set_stripe_state(client, layout, attempt, state, range));
    let results: Vec<_> = calls.buffer_unordered(CONCURRENT_STRIPE_COUNT).collect().await;
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

async fn set_stripe_state(
    client: &Client,
    layout: BucketLayout,
    attempt: u64,
    state: BucketState,
    mut range: PositionRange,
) -> Result<Vec<(u64, BucketState)>> {
    let mut statuses = Vec::new();
    while range.start < range.end {
        let position = range.start;
        let request = Box::new(ShardRequest::SetBucketState { position, layout, attempt, state });
        // The client routes a request that has a position by that, and ignores its shard ID.
        let operation = Operation::CallShard { shard_id: ShardId::CONTROLLER, request };
        if let Output::Reply(reply) = client.execute(operation, Options::default()).await?
            && let Reply::BucketState { attempt, state, shard_end, .. } = *reply
        {
            statuses.push((attempt, state));
            range.start = shard_end;
        } else {
            bail!("a shard sent a malformed reply to SetBucketState");
        }
    }
    Ok(statuses)
}

pub async fn call_controller(
    client: &Client,
    options: Options,
    request: ControlRequest,
) -> Result<ControlResponse> {
    if let Output::Reply(reply) = client.execute(request.into(), options).await?
        && let Reply::Control(response) = *reply
    {
        return Ok(*response);
    }
    bail!("the controller's reply is not a ControlResponse")
}
