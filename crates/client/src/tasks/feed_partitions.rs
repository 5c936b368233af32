//! Lists the partitions whose feeds together have the changes of a bucket name.

use zonemeta_protocol::{BucketInfo, Error, ErrorCode, Output, Partition, PartitionBucket, Timestamp};

use super::change_cursor::is_valid_cursor;
use super::context::Context;
use super::event::{Event, Step};
use super::recreation_order::MAX_CLOCK_OFFSET_MS;
use crate::errors::build_no_such_bucket;
use crate::keys::Source;

pub(crate) struct FeedPartitionsTask {
    pub bucket: String,
    pub start_time: Option<Timestamp>,
    pub cursor: Option<String>,
}

impl FeedPartitionsTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let name = &self.bucket;
        let Event::Catalog { entry, .. } = event else {
            context.read_catalog(name, Source::Controller);
            return Ok(None);
        };
        let mut buckets = Vec::from_iter(entry.deleted.iter().chain(&entry.current));
        buckets.retain(|bucket| context.may_access_bucket(&entry, bucket.layout.bucket_id));
        let &newest = buckets.last().ok_or_else(|| build_no_such_bucket(name))?;
        let encode_partition = |bucket: &BucketInfo| {
            Partition::new(Some(PartitionBucket { name: name.clone(), layout: bucket.layout })).encode()
        };
        if let Some(cursor) = &self.cursor {
            let index = buckets.iter().position(|bucket| is_valid_cursor(&encode_partition(bucket), cursor));
            // Versions increase across the buckets of a name, so this finds a purged one at or after the cursor's.
            let max_version = index.map_or(0, |index| buckets[index].get_max_version());
            let is_current = index.is_some_and(|index| entry.current.as_ref() == Some(buckets[index]));
            if !is_current
                && entry.purged.max_version > max_version
                && context.may_access_purged_bucket(&entry)
            {
                let message = format!(
                    "the changes of a deleted bucket {name:?} after --cursor are gone; omit it to start at the oldest retained change"
                );
                return Err(Error::new(ErrorCode::CursorExpired, message));
            }
            buckets.drain(..index.unwrap_or(buckets.len() - 1));
        }
        let purged_end = Timestamp(entry.purged.horizon_ms).min(newest.created_at);
        if let Some(start_time) = self.start_time.filter(|&time| time < purged_end)
            && entry.purged.max_version > 0
            && context.may_access_purged_bucket(&entry)
        {
            let message = format!(
                "--start-time is {start_time}, and the changes of a deleted bucket {name:?} before {purged_end} are gone; \
                 omit it to start at the oldest retained change"
            );
            return Err(Error::new(ErrorCode::CursorExpired, message));
        }
        let start_ms = self.start_time.unwrap_or_default().0;
        let pairs = buckets.windows(2).filter(|pair| start_ms < pair[1].created_at.0 + MAX_CLOCK_OFFSET_MS);
        let partitions = pairs.map(|pair| pair[0]).chain([newest]).map(encode_partition);
        Ok(Some(Output::Partitions(partitions.collect())))
    }
}
