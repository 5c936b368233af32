//! Lets the records of a further bucket expire during the schedule. They are in no history, and have their own check.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use zonemeta_client::Client;
use zonemeta_protocol::{
    BucketUpdate, ErrorCode, ImportedVersion, LifecycleRule, ListObjects, Record, Timestamp, WriteTarget,
};

use super::Run;
use crate::dataset::generate_content;
use crate::generator::load::LoadContext;
use crate::generator::session::UNTIMED_OPTIONS;
use crate::generator::{WorkerState, run_parallel_phase};
use crate::workload::scale_quantity;

/// The `modified_at` of the first record. The rule's age makes it due at time 0.
const FIRST_TIME_MS: u64 = 1_000_000_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LifecycleReport {
    pub expired_count: u64,
    /// The records that were due at the end of the schedule, and had not expired.
    pub overdue_count: u64,
    /// For how long the oldest of them had been due.
    pub lag_s: f64,
}

#[derive(Clone)]
pub(super) struct ExpiringBucket {
    name: String,
    object_count: u64,
    due_per_s: f64,
}

fn read_wall_clock_ms() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64)
}

impl Run<'_> {
    pub(super) fn find_expiring_bucket(&self) -> Option<ExpiringBucket> {
        let (lifecycle, plan) = (self.plan.workload.lifecycle?, self.plan);
        Some(ExpiringBucket {
            name: format!("{}lifecycle-{}-{}", plan.bucket_prefix, plan.share.process_index, self.run_index),
            object_count: scale_quantity(lifecycle.objects_per_node, plan.node_count),
            due_per_s: lifecycle.due_per_node * plan.node_count as f64,
        })
    }

    /// Imports records like those of the first group, with the times that make them due at a constant rate.
    pub(super) fn preload_expiring_bucket(&mut self) -> Result<()> {
        let Some(bucket) = self.find_expiring_bucket() else { return Ok(()) };
        eprintln!("importing {} objects into {}", bucket.object_count, bucket.name);
        self.cluster.runtime.block_on(self.cluster.client.create_bucket(&bucket.name, None))?;
        let (dataset, max_pending_count) = (&self.datasets[0], self.get_max_pending_count());
        run_parallel_phase(&mut self.load_workers, async |worker: &mut WorkerState| {
            let client = worker.clients[0].with_timeout(UNTIMED_OPTIONS.timeout);
            let import_object = async |index| loop {
                let (modified_at, content) =
                    (bucket.compute_time(index), generate_content(dataset.group.record, index));
                let record = Record { version: 1, revision: 1, modified_at, content };
                let version = ImportedVersion {
                    record,
                    is_delete_marker: false,
                    restore_deleted: true,
                    ..Default::default()
                };
                match client
                    .import_object(WriteTarget::new(&bucket.name, dataset.locate_object(index).1), version)
                    .await
                {
                    Err(error) if error.code == ErrorCode::RetryLater => {
                        tokio::time::sleep(Duration::from_millis(10)).await
                    }
                    result => return result.map(drop),
                }
            };
            let indexes = (worker.index as u64..bucket.object_count).step_by(worker.worker_count);
            Ok(stream::iter(indexes)
                .map(Ok)
                .try_for_each_concurrent(max_pending_count, import_object)
                .await?)
        })
        .map(drop)
    }
}

impl ExpiringBucket {
    fn compute_time(&self, index: u64) -> Timestamp {
        Timestamp(FIRST_TIME_MS + (index as f64 * 1e3 / self.due_per_s) as u64)
    }

    /// Keeps a rule on the bucket during the schedule. Returns the latest `modified_at` that was due when it was removed.
    pub async fn apply_rule(&self, client: &Client, context: &LoadContext<'_>) -> Result<Timestamp> {
        let client = client.with_timeout(UNTIMED_OPTIONS.timeout);
        let build_update =
            |rules: Vec<_>| BucketUpdate { lifecycle_rules: Some(rules.into()), ..Default::default() };
        tokio::time::sleep_until(context.origin.into()).await;
        let age_s = (read_wall_clock_ms()? - FIRST_TIME_MS) / 1000;
        let rule = LifecycleRule { expire_after_s: Some(age_s), ..LifecycleRule::default() };
        client.update_bucket(&self.name, build_update(vec![rule])).await?;
        tokio::time::sleep_until(
            (context.origin + Duration::from_secs_f64(context.plan.workload.duration_s)).into(),
        )
        .await;
        client.update_bucket(&self.name, build_update(Vec::new())).await?;
        Ok(Timestamp(read_wall_clock_ms()? - age_s * 1000))
    }

    /// Fails if a record with a time after `last_due_time` is missing.
    pub async fn check_records(&self, client: &Client, last_due_time: Timestamp) -> Result<LifecycleReport> {
        let listing = ListObjects { bucket: self.name.clone(), ..ListObjects::default() };
        let mut paginator = client.with_timeout(UNTIMED_OPTIONS.timeout).paginate_objects(listing);
        let (mut report, mut young_count) = (LifecycleReport::default(), 0);
        while let Some(page) = paginator.fetch_page().await? {
            for object in page.objects {
                let Some(lag_ms) = last_due_time.0.checked_sub(object.modified_at.0) else {
                    young_count += 1;
                    continue;
                };
                report.overdue_count += 1;
                report.lag_s = report.lag_s.max(lag_ms as f64 / 1e3);
            }
        }
        let expected_count =
            (0..self.object_count).filter(|&index| self.compute_time(index) > last_due_time).count() as u64;
        ensure!(
            young_count == expected_count,
            "{} has {young_count} records that are not due; expected {expected_count}",
            self.name
        );
        report.expired_count = self.object_count - young_count - report.overdue_count;
        Ok(report)
    }
}
