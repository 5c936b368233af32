//! Separates the writes before the start of a restore in the source from the later ones, by each shard's own counters.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::MAX_CLOCK_LEAD_MS;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BulkPage, BulkScan, BulkScanKind, Error, ErrorCode, Feature, MAX_PARTITION_COUNT, Operation, Output,
    Partition, Position, PositionRange, Reply, ShardId, ShardRequest, Timestamp,
};

use crate::backup::{read_wall_clock, repeat_request};

const CONCURRENT_SHARD_COUNT: usize = 512;
/// The clocks of a cluster follow heartbeats, so they lag by their latency.
const MAX_LAG_MS: u64 = 20;

#[derive(Clone, Copy)]
pub(super) struct Watermark {
    /// A later change has a later `committed_at`.
    pub time: Timestamp,
    /// A later write gets a higher revision. `None` if that is unknown.
    pub last_revision: Option<u64>,
}

/// By the start of each shard.
pub(super) struct Watermarks(BTreeMap<Position, Watermark>);

/// Both clocks of this process, when it started.
#[derive(Clone, Copy)]
pub(super) struct ProcessStart(Instant, Timestamp);

impl ProcessStart {
    pub fn read_clocks() -> ProcessStart {
        ProcessStart(Instant::now(), read_wall_clock())
    }

    fn get_elapsed_ms(self) -> u64 {
        self.0.elapsed().as_millis() as u64 + 1
    }

    /// Returns the controller's time at this instant. The latency of the request leaves a range of times, so the local clock
    /// decides if it is within that. Otherwise the result is the earliest.
    async fn fetch_controller_time(self, client: &Client, timeout: Duration) -> Result<Timestamp> {
        let mut sent_ms = 0;
        let send_request = async || {
            sent_ms = self.get_elapsed_ms();
            client.list_garbage_holds().await
        };
        let now_ms = repeat_request(timeout, send_request).await?.current_time.0;
        let earliest_ms = now_ms.saturating_sub(self.get_elapsed_ms());
        let times_ms = earliest_ms..=(now_ms + MAX_LAG_MS).saturating_sub(sent_ms);
        Ok(if times_ms.contains(&self.1.0) { self.1 } else { Timestamp(earliest_ms) })
    }
}

impl Watermarks {
    pub async fn fetch(
        client: &Client,
        timeout: Duration,
        cluster_version: u32,
        start: ProcessStart,
    ) -> Result<Watermarks> {
        let start_time = start.fetch_controller_time(client, timeout).await?;
        if !Feature::SafeRestores.is_enabled(cluster_version) {
            if start_time.0.abs_diff(start.1.0) > MAX_CLOCK_LEAD_MS {
                let message = format!(
                    "the restore started at {start_time} by the cluster's clock, and at {} by this host's; below cluster \
                     version 8, they must agree",
                    start.1
                );
                return Err(Error::new(ErrorCode::PreconditionFailed, message).into());
            }
            return Ok(Watermarks(
                [(Position::default(), Watermark { time: start_time, last_revision: None })].into(),
            ));
        }
        let list_partitions = async || client.list_partitions(None, MAX_PARTITION_COUNT as u64).await;
        let fetch_partition = async |text: String| {
            let (mut range, mut watermarks) = (Partition::decode(&text)?.range, Vec::new());
            while range.start < range.end {
                let page = fetch_watermark(client, timeout, &range).await?;
                let mut watermark =
                    Watermark { time: page.stamp.to_time(), last_revision: page.last_revision };
                // If all three clocks agree, the writes between the start and the request count as later ones too.
                if start_time == start.1
                    && watermark.time.0 <= start_time.0 + start.get_elapsed_ms() + MAX_LAG_MS
                {
                    watermark.time = watermark.time.min(start_time);
                }
                watermarks.push((std::mem::replace(&mut range.start, page.reached), watermark));
            }
            anyhow::Ok(watermarks)
        };
        let partitions = stream::iter(repeat_request(timeout, list_partitions).await?);
        let watermarks =
            partitions.map(fetch_partition).buffer_unordered(CONCURRENT_SHARD_COUNT).try_concat().await?;
        Ok(Watermarks(BTreeMap::from_iter(watermarks)))
    }

    pub fn find_watermark(&self, position: &Position) -> Watermark {
        let first = self.0.first_key_value().expect("a cluster has a shard");
        *self.0.range(..=position).next_back().unwrap_or(first).1
    }

    /// Returns the earliest and the latest time of the shards in `range`.
    pub fn find_times(&self, range: &PositionRange) -> (Timestamp, Timestamp) {
        let first_time = self.find_watermark(&range.start).time;
        let times = self.0.range(&range.start..&range.end).map(|(_, watermark)| watermark.time);
        times
            .fold((first_time, first_time), |(earliest, latest), time| (earliest.min(time), latest.max(time)))
    }

    pub fn find_latest_time(&self) -> Timestamp {
        self.0.values().map(|watermark| watermark.time).max().unwrap_or_default()
    }
}

/// Returns that of the shard at `range.start`. It has reached the end of that shard's part of `range`.
pub async fn fetch_watermark(client: &Client, timeout: Duration, range: &PositionRange) -> Result<BulkPage> {
    let scan = BulkScan {
        range: range.clone(),
        is_single_bucket: false,
        max_rows: 1,
        kind: BulkScanKind::Watermark,
    };
    // The client routes a request that has a position by that, and ignores its shard ID.
    let request = Box::new(ShardRequest::BulkScan(Box::new(scan)));
    let operation = Operation::CallShard { shard_id: ShardId::CONTROLLER, request };
    let send_request = async || client.execute(operation.clone(), Options::with_timeout(timeout)).await;
    if let Output::Reply(reply) = repeat_request(timeout, send_request).await?
        && let Reply::BulkPage(page) = *reply
        && page.reached > range.start
    {
        return Ok(*page);
    }
    bail!("a node sent a malformed reply; expected the BulkPage of a watermark")
}
