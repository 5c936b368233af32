//! The operations on partitions.

use zonemeta_protocol::{Error, GarbagePage, ListPartitionGarbage, Operation, Output, ScanObjects, ScanPage};

use crate::client::{Client, execute_typed};

impl Client {
    /// Returns up to `max_count` disjoint partitions that cover `bucket`, or all buckets.
    pub async fn list_partitions(&self, bucket: Option<&str>, max_count: u64) -> Result<Vec<String>, Error> {
        let bucket = bucket.map(str::to_owned);
        execute_typed!(self, Operation::ListPartitions { bucket, max_count }, Output::Partitions)
    }

    /// Returns one page. With `filter.sealed_at`, this is `find_volume_references`.
    pub async fn scan_objects(&self, request: ScanObjects) -> Result<ScanPage, Error> {
        execute_typed!(self, Operation::ScanObjects(Box::new(request)), Output::Scan)
    }

    /// Returns one page. Each entry has its bucket.
    pub async fn list_partition_garbage(&self, request: ListPartitionGarbage) -> Result<GarbagePage, Error> {
        execute_typed!(self, Operation::ListPartitionGarbage(Box::new(request)), Output::Garbage)
    }
}
