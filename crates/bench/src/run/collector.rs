//! Lists and acknowledges garbage during the schedule, as the collector of a deployment does.

use std::time::{Duration, Instant};

use serde::Serialize;
use zonemeta_client::Client;
use zonemeta_protocol::{Error, ListGarbage};

use crate::generator::load::LoadContext;

#[derive(Clone, Debug, Default, Serialize)]
pub struct CollectorReport {
    pub acknowledged_count: u64,
    /// Complete passes over this process's buckets.
    pub pass_count: u64,
    pub failed_call_count: u64,
}

/// Runs until the schedule ends. Returns `None` if the workload has no collector.
pub(super) async fn collect_garbage(client: &Client, context: &LoadContext<'_>) -> Option<CollectorReport> {
    let (workload, share) = (&context.plan.workload, context.plan.share);
    let collector = workload.collector?;
    let buckets = context.datasets.iter().flat_map(|dataset| &dataset.bucket_names);
    let buckets = Vec::from_iter(buckets.skip(share.process_index).step_by(share.process_count));
    let min_age_ms = (collector.min_age_s * 1e3) as u64;
    // Every bucket gets an equal part of the interval, so that a pass is no burst.
    let bucket_interval = Duration::from_secs_f64(collector.interval_s / buckets.len().max(1) as f64);
    let mut report = CollectorReport::default();
    let passes = async {
        let mut start_at = context.origin;
        while !buckets.is_empty() {
            for bucket in &buckets {
                tokio::time::sleep_until(start_at.into()).await;
                start_at += bucket_interval;
                let result = collect_bucket(client, bucket, min_age_ms, &mut report.acknowledged_count).await;
                report.failed_call_count += u64::from(result.is_err());
            }
            report.pass_count += 1;
            start_at = start_at.max(Instant::now());
        }
    };
    let end_at = context.origin + Duration::from_secs_f64(workload.duration_s);
    _ = tokio::time::timeout_at(end_at.into(), passes).await;
    Some(report)
}

async fn collect_bucket(
    client: &Client,
    bucket: &str,
    min_age_ms: u64,
    acknowledged_count: &mut u64,
) -> Result<(), Error> {
    let mut request =
        ListGarbage { bucket: bucket.to_owned(), min_age_ms: Some(min_age_ms), ..ListGarbage::default() };
    loop {
        let page = client.list_garbage(request.clone()).await?;
        let garbage_ids = Vec::from_iter(page.entries.into_iter().map(|entry| entry.garbage_id));
        let id_count = garbage_ids.len() as u64;
        if id_count > 0 {
            client.acknowledge_garbage(bucket, garbage_ids).await?;
            *acknowledged_count += id_count;
        }
        request.continuation_token = page.next_continuation_token;
        if request.continuation_token.is_none() {
            return Ok(());
        }
    }
}
