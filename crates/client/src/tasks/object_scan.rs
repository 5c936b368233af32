//! Reads one page of a partition's versions and parts.
//!
//! With `sealed_at`, the partition of a bucket covers all buckets of its name, in the order of their IDs.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BucketLayout, BulkRow, BulkScanKind, Error, Output, PackedRecord, Record, RecordStamp, RowContent,
    ScanEntry, ScanItem, ScanObjects, ScanPage, decode_key, split_relocated_bytes,
};

use super::bucket_names::BucketNames;
use super::context::Context;
use super::event::{Event, Step};
use super::garbage::list_accessible_layouts;
use super::partitions::{
    PartitionCursor, build_unknown_partition_error, has_layout, resolve_partition_bucket,
};
use crate::errors::{build_no_such_bucket, build_protocol_error};
use crate::keys::Source;

pub(crate) struct ObjectScanTask {
    request: Box<ScanObjects>,
    cursor: PartitionCursor,
    /// Not empty only while their buckets' names are requested.
    rows: Vec<BulkRow>,
    /// The buckets that follow the cursor's.
    later_layouts: std::vec::IntoIter<BucketLayout>,
}

fn decode_cursor(request: &ScanObjects) -> Result<PartitionCursor, Error> {
    PartitionCursor::decode(request.get_name(), &request.partition, request.continuation_token.as_deref())
}

pub(crate) fn validate_scan_token(request: &ScanObjects) -> Result<(), Error> {
    decode_cursor(request).map(drop)
}

impl ObjectScanTask {
    pub fn new(request: Box<ScanObjects>) -> Result<ObjectScanTask, Error> {
        let cursor = decode_cursor(&request)?;
        Ok(ObjectScanTask { request, cursor, rows: Vec::new(), later_layouts: Default::default() })
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let mut names = BucketNames::from_partition(&self.cursor.partition);
        let is_waiting = match event {
            Event::CallFinished { result, .. } if !self.rows.is_empty() => {
                names = BucketNames::from_reply(result.reply)?;
                false
            }
            Event::CallFinished { result, .. } => {
                self.rows = self.cursor.accept_page(result.reply)?.rows;
                if self.rows.is_empty() {
                    self.cursor.may_continue(context) && self.start_scan(context)
                } else {
                    names.request_missing_names(context, self.rows.iter().map(BulkRow::get_bucket_id))
                }
            }
            event
                if let (Some(bucket), None) =
                    (&self.cursor.partition.bucket, self.request.filter.sealed_at) =>
            {
                match resolve_partition_bucket(context, bucket, event) {
                    Some(entry) if has_layout(&entry, bucket.layout) => self.start_scan(context),
                    Some(_) => return Err(build_unknown_partition_error(&bucket.name)),
                    None => true,
                }
            }
            Event::Catalog { entry, .. } => {
                self.later_layouts =
                    list_accessible_layouts(context, &entry, self.cursor.bucket_id).into_iter();
                match self.later_layouts.next() {
                    Some(layout) => self.cursor.enter_bucket(layout),
                    // The remaining buckets were purged since the previous page.
                    None if self.request.continuation_token.is_some() => {
                        return Ok(Some(Output::Scan(ScanPage::default())));
                    }
                    None => return Err(build_no_such_bucket(&entry.name)),
                }
                self.start_scan(context)
            }
            _ if let Some(bucket) = &self.cursor.partition.bucket => {
                context.read_catalog(&bucket.name, Source::Controller);
                true
            }
            _ => self.start_scan(context),
        };
        if is_waiting {
            return Ok(None);
        }
        let entries = self.rows.drain(..).filter_map(|row| {
            let bucket = names.find_name(row.get_bucket_id())?;
            Some(
                convert_row(bucket, row)
                    .ok_or_else(|| build_protocol_error("a row with a valid key and record")),
            )
        });
        let entries = entries.collect::<Result<_, _>>()?;
        self.skip_exhausted_buckets();
        Ok(Some(Output::Scan(ScanPage {
            entries,
            scanned_count: self.cursor.scanned_count,
            next_continuation_token: self.cursor.encode_token(),
        })))
    }

    fn skip_exhausted_buckets(&mut self) {
        while self.cursor.is_exhausted()
            && let Some(layout) = self.later_layouts.next()
        {
            self.cursor.enter_bucket(layout);
        }
    }

    fn start_scan(&mut self, context: &mut Context) -> bool {
        self.skip_exhausted_buckets();
        let kind = BulkScanKind::Objects(self.request.filter.clone());
        self.cursor.start_scan(context, kind, self.request.max_entries.unwrap_or(MAX_PAGE_ENTRIES))
    }
}

fn convert_row(bucket: &str, row: BulkRow) -> Option<ScanEntry> {
    let item = match row.content {
        RowContent::Part { upload_id, part } => ScanItem::Part { upload_id, part },
        RowContent::Garbage { locations, .. } => ScanItem::Garbage { locations },
        RowContent::Version { is_latest, record } => {
            let (relocated_bytes, packed) = split_relocated_bytes(&record).ok()?;
            let (relocated_bytes, packed) =
                (relocated_bytes.to_vec().into(), PackedRecord::parse_bytes(packed).ok()?);
            let RecordStamp { version, revision, modified_at } = packed.stamp;
            let record = Record { version, revision, modified_at, content: packed.decode_content().ok()? };
            ScanItem::Version {
                is_latest,
                is_delete_marker: packed.is_delete_marker(),
                record,
                relocated_bytes,
            }
        }
    };
    Some(ScanEntry { bucket: bucket.to_owned(), key: decode_key(row.position.split()?.2)?, item })
}
