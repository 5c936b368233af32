//! Deletes the blobs that zonemeta lists as garbage.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_client::Client;
use zonemeta_protocol::{ErrorCode, GarbageEntry, ListGarbage};

use crate::blob_store::BlobStore;

pub struct Collector {
    pub client: Client,
    pub blobs: Arc<BlobStore>,
    /// Defaults to the cluster's grace period.
    pub min_age_ms: Option<u64>,
}

impl Collector {
    /// Never returns. Every step is idempotent, so the next pass repeats whatever failed.
    pub async fn collect_periodically(self, interval: Duration) {
        loop {
            let buckets = self.blobs.list_registered_buckets().await;
            for bucket in
                buckets.inspect_err(|error| tracing::warn!(%error, "cannot list buckets")).iter().flatten()
            {
                if let Err(error) = self.collect_bucket(bucket).await {
                    tracing::warn!(bucket, %error, "cannot collect garbage");
                }
            }
            tokio::time::sleep(interval).await;
        }
    }

    async fn collect_bucket(&self, bucket: &str) -> anyhow::Result<()> {
        let mut request =
            ListGarbage { bucket: bucket.to_owned(), min_age_ms: self.min_age_ms, ..Default::default() };
        loop {
            let page = match self.client.list_garbage(request.clone()).await {
                Err(error) if error.code == ErrorCode::NoSuchBucket => return Ok(()),
                result => result?,
            };
            self.collect_entries(bucket, page.entries).await?;
            request.continuation_token = page.next_continuation_token;
            if request.continuation_token.is_none() {
                return Ok(());
            }
        }
    }

    async fn collect_entries(&self, bucket: &str, entries: Vec<GarbageEntry>) -> anyhow::Result<()> {
        let (mut garbage_ids, mut locations) = (Vec::new(), Vec::new());
        for entry in entries {
            // Acknowledging an entry of another volume would hide it from that volume's collector.
            if entry.locations.iter().all(|location| self.blobs.has_location(location)) {
                garbage_ids.push(entry.garbage_id);
                locations.extend(entry.locations);
            }
        }
        if !garbage_ids.is_empty() {
            // In this order, a crash in between repeats the deletion instead of leaking the blobs.
            self.blobs.release_locations(bucket, &locations).await?;
            self.client.acknowledge_garbage(bucket, garbage_ids).await?;
        }
        Ok(())
    }
}
