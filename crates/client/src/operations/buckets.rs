//! The operations on buckets.

use zonemeta_protocol::limits::{MAX_VERSION_FLOOR, validate_range};
use zonemeta_protocol::{
    BucketOptions, BucketPage, BucketSummary, BucketUpdate, Error, ListBucketPage, Operation, Output, Usage,
};

use crate::client::{Client, execute_typed};

impl Client {
    pub async fn create_bucket(&self, bucket: &str, stripe_count: Option<u16>) -> Result<(), Error> {
        self.create_bucket_with_options(bucket, stripe_count, BucketOptions::default()).await
    }

    pub async fn create_bucket_with_options(
        &self,
        bucket: &str,
        stripe_count: Option<u16>,
        options: BucketOptions,
    ) -> Result<(), Error> {
        validate_range("version_floor", options.version_floor, 0, MAX_VERSION_FLOOR)?;
        let operation = Operation::CreateBucket { bucket: bucket.to_owned(), stripe_count, options };
        self.execute(operation, self.options).await.map(drop)
    }

    pub async fn get_bucket(&self, bucket: &str) -> Result<BucketSummary, Error> {
        execute_typed!(self, Operation::GetBucket { bucket: bucket.to_owned() }, Output::Bucket)
    }

    /// Returns once no write can follow the previous settings. After `outcome_unknown`, repeat it.
    pub async fn update_bucket(&self, bucket: &str, update: BucketUpdate) -> Result<BucketSummary, Error> {
        execute_typed!(self, Operation::UpdateBucket { bucket: bucket.to_owned(), update }, Output::Bucket)
    }

    /// Exact once writes are quiet. Unless `prefix` is empty, the nodes scan its keys.
    pub async fn get_usage(&self, bucket: &str, prefix: &str) -> Result<Usage, Error> {
        let operation = Operation::GetUsage { bucket: bucket.to_owned(), prefix: prefix.to_owned() };
        execute_typed!(self, operation, Output::Usage)
    }

    pub async fn delete_bucket(&self, bucket: &str) -> Result<(), Error> {
        self.execute(Operation::DeleteBucket { bucket: bucket.to_owned() }, self.options).await.map(drop)
    }

    pub async fn list_buckets(&self) -> Result<Vec<BucketSummary>, Error> {
        execute_typed!(self, Operation::ListBuckets, Output::Buckets)
    }

    pub async fn list_bucket_page(&self, request: ListBucketPage) -> Result<BucketPage, Error> {
        execute_typed!(self, Operation::ListBucketPage(request), Output::BucketPage)
    }
}
