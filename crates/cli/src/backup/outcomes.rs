//! Keeps an existing bucket from answering `not_committed` for a write that the source of its records may have committed.
//! The controller does that for a bucket that is created with `is_restored`.

use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use zonemeta_backup::MAX_CLOCK_LEAD_MS;
use zonemeta_client::Client;
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{BucketCommand, BucketDescriptor, BucketLayout, Feature, Partition, Timestamp};

use super::restore::fetch_watermark;
use super::{RETRY_DELAY, repeat_request};
use crate::catalog::broadcast_command;
use crate::output::print_notice;

/// The bucket's own writes with an earlier request ID have this long to arrive.
const ARRIVAL_DELAY: Duration = Duration::from_millis(500);
const CONCURRENT_PARTITION_COUNT: usize = 64;

/// Returns the time of the latest request ID that the shards of `partitions` have executed. Requires [`Feature::SafeRestores`].
pub async fn fetch_latest_request_time(
    client: &Client,
    timeout: Duration,
    partitions: &[String],
) -> Result<Timestamp> {
    let fetch_time = async |text: &String| {
        let partition = Partition::decode(text)?;
        let (mut position, mut time) = (partition.range.start.clone(), Timestamp::default());
        while let Some(range) = partition.find_next_range(&position) {
            let page = fetch_watermark(client, timeout, &range).await?;
            (position, time) = (page.reached, time.max(page.latest_request_time));
        }
        anyhow::Ok(time)
    };
    let times = stream::iter(partitions).map(fetch_time).buffer_unordered(CONCURRENT_PARTITION_COUNT);
    times.try_fold(Timestamp::default(), async |latest, time| Ok(time.max(latest))).await
}

#[derive(Clone, Copy)]
pub struct RequestExpiry {
    /// The request IDs before this time expire.
    pub time: Timestamp,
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

    /// Like [`RequestExpiry::fetch`], once the cluster's time has passed `request_time`, that of the source's latest request ID.
    /// The expiry of a future time would refuse every current write.
    pub async fn fetch_after(
        client: &Client,
        timeout: Duration,
        request_time: Timestamp,
        max_time: Option<Timestamp>,
    ) -> Result<Option<RequestExpiry>> {
        let max_time = max_time.map(|time| time.max(Timestamp(request_time.0 + 1)));
        let mut is_reported = false;
        loop {
            let expiry = RequestExpiry::fetch(client, timeout, max_time).await?;
            let Some(lead_ms) = expiry.and_then(|expiry| request_time.0.checked_sub(expiry.time.0)) else {
                return Ok(expiry);
            };
            if lead_ms > MAX_REQUEST_ID_SKEW_MS + MAX_CLOCK_LEAD_MS {
                print_notice(format_args!(
                    "The source has request IDs up to {request_time}, so a cluster's clocks are or were wrong. This cluster can \
                     answer not_committed for those that are still in the future."
                ));
                return Ok(expiry);
            } else if lead_ms > MAX_CLOCK_LEAD_MS && !std::mem::replace(&mut is_reported, true) {
                print_notice(format_args!(
                    "Waiting until {request_time}, the time of the source's latest request ID."
                ));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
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
