//! Keeps the tombstones of the bucket that is being imported. A sorted file reaches most shards only after a long time,
//! and a shard that has discarded its tombstones by then refuses every line.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BucketInfo, BucketLayout, BucketState, Operation, Output, PROBE_ATTEMPT, PositionRange, Reply, ShardId,
    ShardRequest,
};

use super::catalog::fetch_entry;

const CONCURRENT_STRIPE_COUNT: usize = 64;
/// The delay after a pass over all shards is this multiple of its duration, within the two limits.
const DELAY_FACTOR: u32 = 10;
const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = Duration::from_secs(30);

/// Returns once the sender of `bucket` is dropped. The next pass repeats whatever failed.
pub async fn extend_retention(client: Client, mut bucket: watch::Receiver<String>) {
    let _ = bucket.changed().await;
    while bucket.has_changed().is_ok() {
        let (name, started_at) = (bucket.borrow().clone(), Instant::now());
        if let Ok(entry) = fetch_entry(&client, Options::default(), name).await
            && let Some(BucketInfo { layout, .. }) = entry.current
        {
            stream::iter(layout.iter_stripe_ranges())
                .for_each_concurrent(CONCURRENT_STRIPE_COUNT, |range| extend_stripe(&client, layout, range))
                .await;
        }
        tokio::time::sleep((started_at.elapsed() * DELAY_FACTOR).clamp(MIN_DELAY, MAX_DELAY)).await;
    }
}

async fn extend_stripe(client: &Client, layout: BucketLayout, mut range: PositionRange) {
    while range.start < range.end {
        let (position, state) = (range.start, BucketState::Open);
        let request = ShardRequest::SetBucketState { position, layout, attempt: PROBE_ATTEMPT, state };
        let Some(Reply::BucketState { shard_end, .. }) = fetch_reply(client, request).await else { return };
        range.start = shard_end;
    }
}

/// The client routes a request that has a position by that, and ignores its shard ID.
async fn fetch_reply(client: &Client, request: ShardRequest) -> Option<Reply> {
    let operation = Operation::CallShard { shard_id: ShardId::CONTROLLER, request: Box::new(request) };
    let Ok(Output::Reply(reply)) = client.execute(operation, Options::default()).await else { return None };
    Some(*reply)
}
