//! Exports one partition with `scan_objects`.

use std::collections::BTreeMap;

use anyhow::Result;
use zonemeta_protocol::{ErrorCode, ObjectVersion, Partition, ScanEntry, ScanItem, ScanObjects};

use super::export::{Exporter, SourceBucket, build_bucket_line};
use super::format::{Line, Object};
use super::{get_error_code, repeat_request};

impl Exporter {
    /// Writes a line for each of `buckets` that has a stripe in `partition`, and then their versions in it.
    pub(super) async fn export_partition(
        &mut self,
        partition: &str,
        buckets: impl Iterator<Item = SourceBucket>,
    ) -> Result<()> {
        let range = Partition::decode(partition)?.range;
        let buckets = buckets.filter(|bucket| bucket.info.layout.iter_slots_in(&range).next().is_some());
        let mut buckets = BTreeMap::from_iter(buckets.map(|bucket| (bucket.name.clone(), bucket)));
        self.sender
            .send(buckets.values().map(|bucket| Line::Bucket(build_bucket_line(bucket, true))).collect())
            .await?;
        let mut request = ScanObjects { partition: partition.to_owned(), ..ScanObjects::default() };
        request.filter.includes_relocated_bytes = true;
        loop {
            let page = repeat_request(self.timeout, async || self.client.scan_objects(request.clone()).await)
                .await?;
            for entries in page.entries.chunk_by(|first, second| first.bucket == second.bucket) {
                if let Some(bucket) = buckets.get(&entries[0].bucket)
                    && !self.is_current(bucket).await?
                {
                    buckets.remove(&entries[0].bucket);
                }
            }
            let mut lines = Vec::new();
            for ScanEntry { bucket: name, key, item } in page.entries {
                let (
                    Some(bucket),
                    ScanItem::Version { is_latest, is_delete_marker, record, relocated_bytes },
                ) = (buckets.get_mut(&name), item)
                else {
                    continue;
                };
                if !bucket.info.is_versioned && (!is_latest || is_delete_marker) {
                    // An import turns on versioning only between two consecutive lines of one bucket.
                    for is_versioned in [false, true] {
                        bucket.info.is_versioned = is_versioned;
                        lines.push(Line::Bucket(build_bucket_line(bucket, true)));
                    }
                }
                lines.push(Line::Object(Object::new(
                    name,
                    ObjectVersion {
                        key,
                        is_latest,
                        is_delete_marker,
                        has_content: true,
                        record,
                        relocated_bytes,
                    },
                    self.format_version,
                )));
                self.object_count += 1;
            }
            self.sender.send(lines).await?;
            self.progress.print_if_due(self.object_count, "in the partition");
            let Some(token) = page.next_continuation_token else { return Ok(()) };
            request.continuation_token = Some(token);
        }
    }

    /// Whether `bucket` still has its name. The versions of a later bucket need not fit its line.
    async fn is_current(&self, bucket: &SourceBucket) -> Result<bool> {
        match repeat_request(self.timeout, async || self.client.get_bucket(&bucket.name).await).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::NoSuchBucket) => Ok(false),
            result => Ok(result?.created_at == bucket.info.created_at),
        }
    }
}
