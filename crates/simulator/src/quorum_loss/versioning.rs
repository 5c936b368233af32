//! Turns on versioning around the start of the lag, so that a recovery loses it in the catalog, in shards or in both.

use zonemeta_client::Options;
use zonemeta_protocol::{BucketUpdate, Operation, Output, PutObject};

use crate::time::SECOND;
use crate::workload::{KEYS, STABLE_BUCKET};
use crate::world::{CheckResult, World};

fn build_update() -> Operation {
    Operation::UpdateBucket {
        bucket: STABLE_BUCKET.into(),
        update: BucketUpdate { versioning: Some(true), ..Default::default() },
    }
}

impl World {
    /// Returns whether the update has succeeded, and has had time to reach every voter.
    pub(super) fn update_bucket_before_lag(&mut self) -> Result<bool, String> {
        let is_updated = self.random.draw_bool(0.2) && self.execute_operation(build_update())?.is_ok();
        self.run_until(self.get_time() + SECOND, |_| !is_updated)?;
        Ok(is_updated)
    }

    pub(super) fn update_bucket_during_lag(&mut self) {
        if self.random.draw_bool(0.6) {
            self.submit_application_operation(build_update(), Options::default());
        }
    }

    /// Requires that every shard keeps versions if the catalog says so, and that the catalog says so if any shard does.
    pub(super) fn check_versioning(&mut self, was_updated: bool) -> CheckResult {
        let is_required = self.wait_for_update(STABLE_BUCKET)? || was_updated;
        let mut kept_count = 0;
        for key in KEYS {
            let (version, _) = (self.put_empty_object(key)?, self.put_empty_object(key)?);
            let read = Operation::GetVersion { bucket: STABLE_BUCKET.into(), key: key.into(), version };
            kept_count += usize::from(self.execute_operation(read)?.is_ok());
        }
        // One of those puts can have brought the setting from a client's cache.
        self.run_until(self.get_time() + 3 * SECOND, |_| is_required)?;
        let versioning = self.wait_for_update(STABLE_BUCKET)?;
        self.activity.add_count("recovered_buckets_with_versioning", versioning.into());
        if (is_required && kept_count < KEYS.len()) || (kept_count > 0 && !versioning) {
            return Err(format!(
                "after the recovery, versioning is {versioning} and {kept_count} of {} keys keep versions",
                KEYS.len()
            ));
        }
        Ok(())
    }

    fn put_empty_object(&mut self, key: &str) -> Result<u64, String> {
        let (content, condition, request_id) = Default::default();
        let put = PutObject { bucket: STABLE_BUCKET.into(), key: key.into(), content, condition, request_id };
        match self.fetch_output(Operation::PutObject(put))? {
            Output::Written(written) => Ok(written.version),
            output => Err(format!("a put returned {output:?}")),
        }
    }
}
