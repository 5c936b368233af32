//! Buckets and their versioning.

use s3s::dto::*;
use s3s::{S3Result, s3_error};
use zonemeta_protocol::{BucketOptions, BucketUpdate};

use crate::conversion::{convert_error, convert_io_error, convert_time};
use crate::gateway::Gateway;

const MAX_PAGE_BUCKETS: i32 = 10_000;

impl Gateway {
    /// Returns whether `bucket` is versioned, which is never cached: another process can recreate the bucket with the
    /// other setting. This or [`Gateway::register_bucket`] must precede every write, so that the collector visits `bucket`.
    pub async fn open_bucket(&self, bucket: &str) -> S3Result<bool> {
        let is_versioned = self.fetch_versioning(bucket).await?;
        if !self.registered_buckets.lock().contains(bucket) {
            self.blobs.register_bucket(bucket).await.map_err(convert_io_error)?;
            self.registered_buckets.lock().insert(bucket.to_owned());
        }
        Ok(is_versioned)
    }

    /// Opens `bucket`, unless this process already has.
    pub async fn register_bucket(&self, bucket: &str) -> S3Result<()> {
        if !self.registered_buckets.lock().contains(bucket) {
            self.open_bucket(bucket).await?;
        }
        Ok(())
    }

    pub async fn fetch_versioning(&self, bucket: &str) -> S3Result<bool> {
        Ok(self.client.get_bucket(bucket).await.map_err(convert_error)?.versioning)
    }

    pub async fn handle_create_bucket(&self, input: CreateBucketInput) -> S3Result<CreateBucketOutput> {
        let options = BucketOptions { versioning: self.has_default_versioning, ..Default::default() };
        let result = self.client.create_bucket_with_options(&input.bucket, None, options).await;
        result.map(|()| Default::default()).map_err(convert_error)
    }

    pub async fn handle_delete_bucket(&self, input: DeleteBucketInput) -> S3Result<DeleteBucketOutput> {
        let result = self.client.delete_bucket(&input.bucket).await;
        result.map(|()| Default::default()).map_err(convert_error)
    }

    /// A continuation token is the name of the previous page's last bucket.
    pub async fn handle_list_buckets(&self, input: ListBucketsInput) -> S3Result<ListBucketsOutput> {
        let max_count = match input.max_buckets {
            None => usize::MAX,
            Some(count @ 1..=MAX_PAGE_BUCKETS) => count as usize,
            Some(count) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "max-buckets is {count}; expected 1 to {MAX_PAGE_BUCKETS}"
                ));
            }
        };
        let mut buckets = self.client.list_buckets().await.map_err(convert_error)?;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        buckets.retain(|bucket| {
            bucket.name.starts_with(prefix) && Some(&bucket.name) > input.continuation_token.as_ref()
        });
        let continuation_token = (buckets.len() > max_count).then(|| buckets[max_count - 1].name.clone());
        let buckets = buckets.into_iter().take(max_count).map(|bucket| Bucket {
            name: Some(bucket.name),
            creation_date: Some(convert_time(bucket.created_at)),
            ..Default::default()
        });
        Ok(ListBucketsOutput {
            buckets: Some(buckets.collect()),
            continuation_token,
            prefix: input.prefix,
            ..Default::default()
        })
    }

    pub async fn handle_get_versioning(
        &self,
        input: GetBucketVersioningInput,
    ) -> S3Result<GetBucketVersioningOutput> {
        let is_versioned = self.fetch_versioning(&input.bucket).await?;
        let status =
            is_versioned.then(|| BucketVersioningStatus::from_static(BucketVersioningStatus::ENABLED));
        Ok(GetBucketVersioningOutput { status, ..Default::default() })
    }

    pub async fn handle_put_versioning(
        &self,
        input: PutBucketVersioningInput,
    ) -> S3Result<PutBucketVersioningOutput> {
        let VersioningConfiguration { status, mfa_delete } = input.versioning_configuration;
        if mfa_delete.is_some_and(|setting| setting.as_str() != MFADelete::DISABLED) {
            return Err(s3_error!(NotImplemented, "MfaDelete is not supported"));
        }
        let is_versioned = self.fetch_versioning(&input.bucket).await?;
        match status.as_ref().map(BucketVersioningStatus::as_str) {
            Some(BucketVersioningStatus::ENABLED) if !is_versioned => {
                let update = BucketUpdate { versioning: Some(true), ..Default::default() };
                self.client.update_bucket(&input.bucket, update).await.map_err(convert_error)?;
            }
            Some(BucketVersioningStatus::SUSPENDED) if is_versioned => {
                return Err(s3_error!(
                    NotImplemented,
                    "Status is Suspended; versioning can be turned on, but not off"
                ));
            }
            None | Some(BucketVersioningStatus::ENABLED | BucketVersioningStatus::SUSPENDED) => {}
            Some(status) => {
                return Err(s3_error!(MalformedXML, "Status is {status:?}; expected Enabled or Suspended"));
            }
        }
        Ok(Default::default())
    }
}
