//! Keeps the tombstones of the bucket that is being imported. A sorted file reaches most shards only after a long time,
//! and a shard that has discarded its tombstones by then refuses every line.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{BucketCommand, BucketInfo};

use crate::catalog::{broadcast_command, fetch_entry};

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
            let _ = broadcast_command(&client, layout, &BucketCommand::ExtendRetention).await;
        }
        tokio::time::sleep((started_at.elapsed() * DELAY_FACTOR).clamp(MIN_DELAY, MAX_DELAY)).await;
    }
}
