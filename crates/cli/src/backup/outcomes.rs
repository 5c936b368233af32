//! Keeps an existing bucket from answering `not_committed` for a write that the source of its records may have committed.
//! The controller does that for a bucket that is created with `is_restored`.

use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use zonemeta_client::Client;
use zonemeta_protocol::{BucketCommand, BucketDescriptor, BucketLayout, Feature, Timestamp};

use super::repeat_request;
use crate::catalog::broadcast_command;

/// The bucket's own writes with an earlier request ID have this long to arrive.
const ARRIVAL_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct RequestExpiry {
    /// The request IDs before this time expire.
    time: Timestamp,
    fetched_at: Instant,
}

impl RequestExpiry {
    /// Takes the cluster's time, up to `max_time`. Returns `None` below cluster version 7.
    pub async fn fetch(
        client: &Client,
        timeout: Duration,
        max_time: Option<Timestamp>,
    ) -> Result<Option<RequestExpiry>> {
        let placement = repeat_request(timeout, async || client.get_placement(None).await).await?;
        if !Feature::BucketSettings.is_enabled(placement.cluster_version) {
            return Ok(None);
        }
        let now = repeat_request(timeout, async || client.list_garbage_holds().await).await?.current_time;
        Ok(Some(RequestExpiry {
            time: max_time.map_or(now, |time| time.min(now)),
            fetched_at: Instant::now(),
        }))
    }

    pub async fn expire_requests(
        self,
        client: &Client,
        timeout: Duration,
        layout: BucketLayout,
    ) -> Result<()> {
        tokio::time::sleep_until(self.fetched_at + ARRIVAL_DELAY).await;
        let descriptor = BucketDescriptor { restored_at: Some(self.time), ..BucketDescriptor::default() };
        let command = BucketCommand::MergeDescriptor(descriptor);
        repeat_request(timeout, async || broadcast_command(client, layout, &command).await).await
    }
}
