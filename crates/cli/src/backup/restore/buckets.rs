//! Creates a restored bucket, and applies its settings.

use anyhow::{Context, Result, bail};
use zonemeta_backup::RestoredBucket;
use zonemeta_protocol::{
    BucketInfo, BucketOptions, BucketUpdate, CatalogEntry, ControlRequest, ControlResponse, Error, ErrorCode,
};

use super::RestoreJob;
use crate::backup::repeat_request;
use crate::catalog::{call_controller, fetch_entry};

impl RestoreJob<'_> {
    pub(super) async fn fetch_entry(&self, name: &str) -> Result<CatalogEntry> {
        repeat_request(self.timeout, async || {
            fetch_entry(self.client, self.get_options(), name.to_owned()).await
        })
        .await
    }

    /// Every process and every repetition of one restore computes the same token, and so recognizes the bucket as its own.
    fn compute_creation_token(&self, bucket: &RestoredBucket, entry: &CatalogEntry) -> u64 {
        let compute_token = match self.is_source {
            true => RestoredBucket::compute_recreated_token,
            false => RestoredBucket::compute_restored_token,
        };
        let mut token = compute_token(bucket, &self.identity.backup_id, self.as_of);
        // The controller creates no second bucket with one token.
        while entry.deleted.iter().any(|deleted| deleted.creation_token == token) {
            token = token.wrapping_add(1);
        }
        token
    }

    /// Returns the bucket's token, unless its name has a bucket that this restore has not created.
    pub(super) fn check_name(&self, bucket: &RestoredBucket, entry: &CatalogEntry) -> Result<u64, Error> {
        let token = self.compute_creation_token(bucket, entry);
        if entry.current.as_ref().is_some_and(|current| current.creation_token != token) {
            let message = format!(
                "bucket {:?} exists, and is not from a restore of this backup as of {}; restore into an empty cluster, or \
                 pass the --as-of of the restore to continue",
                bucket.name, self.as_of
            );
            return Err(Error::new(ErrorCode::BucketExists, message));
        }
        Ok(token)
    }

    pub(super) async fn create_bucket(
        &self,
        bucket: &RestoredBucket,
        version_floor: u64,
    ) -> Result<BucketInfo> {
        let creation_token = self.check_name(bucket, &self.fetch_entry(&bucket.name).await?)?;
        let layout = bucket.info.layout;
        let options = BucketOptions {
            versioning: bucket.settings.versioning,
            version_floor,
            stripe_depth: layout.stripe_depth,
            is_restored: !self.is_source,
            ..BucketOptions::default()
        };
        let request = ControlRequest::CreateBucket {
            name: bucket.name.clone(),
            stripe_count: layout.stripe_count,
            creation_token,
            options,
        };
        let send_request = async || call_controller(self.client, self.get_options(), request.clone()).await;
        let ControlResponse::Entry(entry) = repeat_request(self.timeout, send_request).await? else {
            bail!("the controller sent a malformed reply to CreateBucket")
        };
        self.check_name(bucket, &entry)?;
        entry.current.with_context(|| format!("bucket {:?} was deleted during the restore", bucket.name))
    }

    pub(super) async fn update_bucket(&self, name: &str, update: BucketUpdate) -> Result<()> {
        repeat_request(self.timeout, async || self.client.update_bucket(name, update.clone()).await)
            .await
            .map(drop)
    }

    /// Call after the bucket's objects are written. It replaces no setting that the bucket has. After any update of the bucket,
    /// a missing one may have been removed, so it is set only with `fills_settings`.
    pub(super) async fn restore_settings(&self, bucket: &RestoredBucket, fills_settings: bool) -> Result<()> {
        let mut update = bucket.build_update();
        if update == BucketUpdate::default() {
            return Ok(());
        }
        let entry = self.fetch_entry(&bucket.name).await?;
        let settings = entry.updates.pending.as_ref().unwrap_or(&entry.updates.published);
        if self.check_name(bucket, &entry).is_err() || (settings.generation > 0 && !fills_settings) {
            return Ok(());
        }
        update.change_retention_s.take_if(|_| settings.feed.is_some());
        update.lifecycle_rules.take_if(|_| !settings.lifecycle_rules.is_empty());
        update.quota.take_if(|_| settings.quota.is_some());
        if update == BucketUpdate::default() {
            Ok(())
        } else {
            self.update_bucket(&bucket.name, update).await
        }
    }
}
