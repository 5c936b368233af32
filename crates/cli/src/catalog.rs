//! Requests that the public API lacks: whole catalog entries, and a bucket's state in its shards.

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::limits::validate_bucket_name;
use zonemeta_protocol::{
    BucketCommand, BucketInfo, BucketLayout, BucketRequest, CatalogEntry, ControlRequest, ControlResponse,
    Error, ErrorCode, Operation, Output, PositionRange, Reply, ShardId,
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

/// Sends `command`, which returns `BucketState`, to every shard of the bucket. A failure in one stripe stops no other.
pub async fn broadcast_command(client: &Client, layout: BucketLayout, command: &BucketCommand) -> Result<()> {
    let call_shards = async |mut range: PositionRange| {
        while range.start < range.end {
            let request = BucketRequest { position: range.start, layout, command: command.clone() };
            // The client routes a request that has a position by that, and ignores its shard ID.
            let operation =
                Operation::CallShard { shard_id: ShardId::CONTROLLER, request: Box::new(request.into()) };
            if let Output::Reply(reply) = client.execute(operation, Options::default()).await?
                && let Reply::BucketState { shard_end, .. } = *reply
            {
                range.start = shard_end;
            } else {
                bail!("a shard's reply is not a BucketState");
            }
        }
        Ok(())
    };
    let results =
        stream::iter(layout.iter_stripe_ranges()).map(call_shards).buffer_unordered(CONCURRENT_STRIPE_COUNT);
    results.collect::<Vec<_>>().await.into_iter().collect()
}

/// Returns every entry, also those without a current bucket. One that changes meanwhile has its latest version last.
pub async fn list_entries(client: &Client, options: Options) -> Result<Vec<CatalogEntry>> {
    list_changed_entries(client, options, 0).await
}

/// Like [`list_entries`], for the entries with a version above `catalog_version`.
pub async fn list_changed_entries(
    client: &Client,
    options: Options,
    catalog_version: u64,
) -> Result<Vec<CatalogEntry>> {
    let mut entries: Vec<CatalogEntry> = Vec::new();
    loop {
        let after_version = entries.last().map_or(catalog_version, |entry| entry.version);
        match call_controller(client, options, ControlRequest::ListChanges { after_version }).await? {
            ControlResponse::Entries(page) if page.is_empty() => return Ok(entries),
            ControlResponse::Entries(page) => entries.extend(page),
            _ => bail!("the controller sent a malformed reply to ListChanges"),
        }
    }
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
