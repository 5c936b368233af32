//! Compares usage with listings, and runs traffic on a bucket with a quota.

use zonemeta_checker::{BucketContents, RecordedCall, check_quota_rejections, compute_usage};
use zonemeta_protocol::{
    BucketCommand, BucketOptions, BucketRequest, BucketUpdate, DeleteObject, ErrorCode, ObjectContent,
    Operation, Output, PutObject, Quota, Reply, ShardId, Usage,
};

use super::{KEYS, STABLE_BUCKET};
use crate::random::Random;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, World};

const QUOTA_BUCKET: &str = "quota";
/// Of every object in that bucket.
const OBJECT_BYTES: u64 = 10;
/// The promised time from a change of the usage to its effect on writes.
const ENFORCEMENT_DELAY: Nanos = 5 * SECOND;
const COUNT_TIMEOUT: Nanos = 30 * SECOND;

/// Without `max_objects`, the run has no such traffic.
#[derive(Default)]
pub struct QuotaWorkload {
    /// Below the number of keys.
    max_objects: Option<u64>,
    quota: Quota,
    is_created: bool,
    has_quota: bool,
    calls: Vec<RecordedCall>,
}

fn build_write(key: &str, is_put: bool) -> Operation {
    let (bucket, key, (condition, request_id)) = (QUOTA_BUCKET.into(), key.into(), Default::default());
    let content = ObjectContent { size: OBJECT_BYTES, ..ObjectContent::default() };
    match is_put {
        true => Operation::PutObject(PutObject { bucket, key, content, condition, request_id }),
        false => Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }),
    }
}

impl QuotaWorkload {
    pub fn generate(random: &mut Random) -> QuotaWorkload {
        let max_objects = random.draw_uniform(1..=KEYS.len() as u64 - 1);
        let (objects, bytes) = (Some(max_objects), Some(max_objects * OBJECT_BYTES));
        let (limit, max_bytes) = random.choose_item(&[(objects, None), (None, bytes), (Some(1000), bytes)]);
        let max_objects = random.draw_bool(0.3).then_some(max_objects);
        QuotaWorkload {
            max_objects,
            quota: Quota { max_objects: limit, max_bytes },
            ..QuotaWorkload::default()
        }
    }

    pub(super) fn generate_operation(&self, random: &mut Random) -> Option<Operation> {
        self.max_objects.filter(|_| random.draw_bool(0.5))?;
        Some(match random.draw_index(100) {
            _ if !self.is_created => build_creation(random),
            0..5 if !self.has_quota => build_update(self.quota),
            0 => build_update(Quota::default()),
            1..10 => Operation::GetUsage {
                bucket: QUOTA_BUCKET.into(),
                prefix: random.choose_item(&["", "a"]).into(),
            },
            share => build_write(random.choose_item(&KEYS), share < 75),
        })
    }

    /// Takes a call on the quota's bucket. Returns any other, without that bucket in its output.
    pub(super) fn record_call(&mut self, mut call: RecordedCall) -> Option<RecordedCall> {
        if let Ok(Output::Buckets(buckets)) = &mut call.result {
            buckets.retain(|bucket| bucket.name != QUOTA_BUCKET);
        }
        if call.operation.get_target().get_bucket() != Some(QUOTA_BUCKET) {
            return Some(call);
        }
        self.is_created |=
            call.result.as_ref().err().is_none_or(|error| error.code == ErrorCode::BucketExists);
        if let Ok(Output::Bucket(bucket)) = &call.result {
            self.has_quota = bucket.quota.is_some();
        }
        self.calls.push(call);
        None
    }
}

fn build_update(quota: Quota) -> Operation {
    Operation::UpdateBucket {
        bucket: QUOTA_BUCKET.into(),
        update: BucketUpdate { quota: Some(quota), ..BucketUpdate::default() },
    }
}

fn build_creation(random: &mut Random) -> Operation {
    let stripe_count = Some(random.choose_item(&[1, 2, 5]));
    Operation::CreateBucket { bucket: QUOTA_BUCKET.into(), stripe_count, options: BucketOptions::default() }
}

impl World {
    /// Requires that no write is outstanding.
    pub fn check_usage_and_quota(&mut self) -> CheckResult {
        self.check_usage(STABLE_BUCKET)?;
        self.check_quota()
    }

    /// Compares `get_usage` with listings, until it has come from the counters. Returns `None` before the upgrade.
    pub fn check_usage(&mut self, bucket: &str) -> Result<Option<Usage>, String> {
        let build_read = |prefix: &str| Operation::GetUsage { bucket: bucket.into(), prefix: prefix.into() };
        // Faults can delay the upgrade of a node until the end of the run.
        if self.scenario.upgrade_time.is_some()
            && self
                .execute_operation(build_read(""))?
                .is_err_and(|error| error.code == ErrorCode::InvalidArgument)
        {
            return Ok(None);
        }
        let (deadline, mut contents) = (self.get_time() + COUNT_TIMEOUT, self.fetch_contents(bucket)?);
        'comparison: loop {
            let is_counted = self.are_shards_counted(bucket)?;
            for prefix in ["", self.random.choose_item(&KEYS)] {
                let (output, expected) =
                    (self.fetch_output(build_read(prefix))?, compute_usage(&contents, prefix));
                if output != Output::Usage(expected) {
                    let earlier = std::mem::replace(&mut contents, self.fetch_contents(bucket)?);
                    if self.is_changed_by_late_writes(bucket, [&earlier, &contents]) {
                        continue 'comparison;
                    }
                    return Err(format!(
                        "bucket {bucket} has {output:?} with prefix {prefix:?}; expected {expected:?}"
                    ));
                }
            }
            self.activity.add_count(if is_counted { "usage_from_counters" } else { "usage_from_scans" }, 1);
            if is_counted {
                return Ok(Some(compute_usage(&contents, "")));
            } else if self.get_time() > deadline {
                return Err(format!("the shards of bucket {bucket} have not counted their rows"));
            }
            self.run_until(self.get_time() + SECOND, |_| false)?;
        }
    }

    /// Whether two listings differ, and only in keys with a write whose outcome is unknown. A delayed request can still commit it.
    fn is_changed_by_late_writes(&self, bucket: &str, [first, second]: [&BucketContents; 2]) -> bool {
        let errors = self.workload.quota.calls.iter().filter_map(|call| call.result.as_ref().err());
        let quota_ids = errors.filter_map(|error| error.request_id.as_ref());
        let ids = Vec::from_iter(self.workload.unresolved_ids.iter().chain(quota_ids));
        let [first_settled, second_settled] = [first, second].map(|contents| {
            let is_settled = |key: &str| ids.iter().all(|id| id.bucket != bucket || id.key != key);
            Vec::from_iter(contents.versions.iter().filter(|version| is_settled(&version.key)))
        });
        first.versions != second.versions && first_settled == second_settled
    }

    fn are_shards_counted(&mut self, bucket: &str) -> Result<bool, String> {
        let layout = self.fetch_entry(bucket)?.current.ok_or(format!("bucket {bucket} is missing"))?.layout;
        for stripe in layout.iter_stripe_ranges() {
            let (mut position, mut count_era) = (stripe.start, None);
            while position < stripe.end {
                let request =
                    BucketRequest { position, layout, command: BucketCommand::GetUsage { min_count_era: 0 } };
                let call = Operation::CallShard { shard_id: ShardId(1), request: Box::new(request.into()) };
                let Output::Reply(reply) = self.fetch_output(call)? else {
                    unreachable!("a call returns a reply")
                };
                let Reply::ShardUsage(usage) = *reply else {
                    return Err(format!("GetUsage returned {reply:?}"));
                };
                if usage.counters.is_none() || *count_era.get_or_insert(usage.count_era) != usage.count_era {
                    return Ok(false);
                }
                position = usage.range.end;
            }
        }
        Ok(true)
    }

    /// Moves the usage across the limit in both directions. The first write after each pause must get the right answer.
    fn check_quota(&mut self) -> CheckResult {
        let Some(max_objects) = self.workload.quota.max_objects else { return Ok(()) };
        let creation = build_creation(&mut self.random);
        let _exists = self.execute_operation(creation)?;
        if self.check_usage(QUOTA_BUCKET)?.is_some() {
            self.fetch_output(build_update(self.workload.quota.quota))?;
            for _ in 0..3 {
                self.cross_quota(max_objects)?;
            }
        }
        let rejected_count = check_quota_rejections(&self.workload.quota.calls, max_objects)?;
        self.activity.add_count("quota_rejections_checked", rejected_count);
        Ok(())
    }

    fn cross_quota(&mut self, max_objects: u64) -> CheckResult {
        self.run_until(self.get_time() + ENFORCEMENT_DELAY, |_| false)?;
        let contents = self.fetch_contents(QUOTA_BUCKET)?;
        let (mut present, mut absent): (Vec<_>, Vec<_>) =
            KEYS.into_iter().partition(|key| contents.versions.iter().any(|version| version.key == *key));
        self.random.shuffle_items(&mut present);
        self.random.shuffle_items(&mut absent);
        let excess_count = present.len().checked_sub(max_objects as usize);
        // Each write, and whether it must be rejected.
        let writes: Vec<_> = match excess_count {
            Some(excess_count) => {
                let puts = absent.iter().map(|key| (build_write(key, true), true));
                let deletes = present[..=excess_count].iter().map(|key| (build_write(key, false), false));
                puts.chain([(build_write(present[0], true), false)]).chain(deletes).collect()
            }
            None => absent[..max_objects as usize - present.len()]
                .iter()
                .map(|key| (build_write(key, true), false))
                .collect(),
        };
        for (write, is_rejected) in writes {
            match self.execute_operation(write.clone())?.map_err(|error| error.code) {
                Err(ErrorCode::InsufficientStorage) if self.scenario.small_disk_bytes.is_some() => {}
                Err(ErrorCode::QuotaExceeded) if is_rejected => {}
                Ok(_) if !is_rejected => {}
                result => {
                    return Err(format!(
                        "with keys {present:?} and a quota of {max_objects}, {write:?} returned {result:?}"
                    ));
                }
            }
        }
        Ok(())
    }
}
