//! Consumes the change feed of all buckets during the schedule, and measures its lag.

use std::cell::{Cell, RefCell};
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use serde::Serialize;
use zonemeta_client::Client;
use zonemeta_protocol::{Error, ErrorCode, ReadChanges, Timestamp};

use crate::generator::load::LoadContext;

const WAIT_MS: u32 = 1000;
/// Between the pages of a consumer that has caught up, and after an error.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize)]
pub struct FeedReport {
    pub change_count: u64,
    pub failed_call_count: u64,
    /// By the second of the commit: the 99th percentile of the time from `committed_at` to the consumer's receipt.
    pub p99_lag_ms: Vec<Option<u32>>,
    /// At the end of the schedule, of the slowest consumer's `resolved_time`. Unread changes are not in `p99_lag_ms`.
    pub final_lag_ms: u64,
}

fn read_wall_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

/// Runs until the schedule ends. Returns `None` if the workload has no feed, and fails for a gap.
pub(super) async fn consume_feed(
    client: &Client,
    context: &LoadContext<'_>,
) -> Result<Option<FeedReport>, Error> {
    let workload = &context.plan.workload;
    let Some(feed) = workload.feed.filter(|_| context.plan.share.process_index == 0) else { return Ok(None) };
    tokio::time::sleep_until(context.origin.into()).await;
    let (origin_ms, failed_call_count) = (read_wall_clock_ms(), Cell::new(0));
    let lags = RefCell::new(vec![Vec::new(); workload.count_seconds()]);
    let consume_partition = async |partition, resolved_ms: &mut u64| {
        let start_time = Some(Timestamp(origin_ms));
        let mut reader = client.follow_changes(ReadChanges {
            partition,
            start_time,
            wait_ms: WAIT_MS,
            ..ReadChanges::default()
        });
        loop {
            match reader.fetch_page().await {
                Ok(page) => {
                    let now_ms = read_wall_clock_ms();
                    for Timestamp(time_ms) in page.changes.iter().map(|change| change.committed_at) {
                        if let Some(lags) = lags.borrow_mut().get_mut(((time_ms - origin_ms) / 1000) as usize)
                        {
                            lags.push(now_ms.saturating_sub(time_ms) as u32);
                        }
                    }
                    *resolved_ms = page.resolved_time.0;
                    if now_ms.saturating_sub(*resolved_ms) > 2 * POLL_INTERVAL.as_millis() as u64
                        && !page.changes.is_empty()
                    {
                        continue;
                    }
                }
                Err(error) if error.code == ErrorCode::RetryLater => {
                    failed_call_count.update(|count| count + 1)
                }
                Err(error) => return Err::<(), _>(error),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let partitions = client.list_partitions(None, feed.consumer_count).await?;
    let mut resolved_times = vec![origin_ms; partitions.len()];
    let end_at = context.origin + Duration::from_secs_f64(workload.duration_s);
    let consumers = (partitions.into_iter().zip(&mut resolved_times)).map(|(partition, resolved_ms)| {
        tokio::time::timeout_at(end_at.into(), consume_partition(partition, resolved_ms))
    });
    join_all(consumers).await.into_iter().flatten().collect::<Result<(), _>>()?;
    let find_p99 = |mut lags: Vec<u32>| {
        lags.sort_unstable();
        lags.get(lags.len() * 99 / 100).copied()
    };
    let lags = lags.into_inner();
    Ok(Some(FeedReport {
        change_count: lags.iter().map(|lags| lags.len() as u64).sum(),
        failed_call_count: failed_call_count.get(),
        p99_lag_ms: lags.into_iter().map(find_p99).collect(),
        final_lag_ms: read_wall_clock_ms()
            .saturating_sub(resolved_times.into_iter().min().unwrap_or(origin_ms)),
    }))
}
