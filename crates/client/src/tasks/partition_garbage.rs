//! Lists one page of a partition's garbage.
//!
//! A shard knows of a bucket's deletion before its name can be used again. The garbage of any other bucket is therefore
//! final as the shard returns it. That of a deleted one needs the catalog, read after the shard's answer, and a
//! [`GarbageFilter`]. The partition of a bucket covers all buckets of its name, in the order of their IDs.

use std::collections::VecDeque;
use std::sync::Arc;

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BucketId, BucketLayout, BulkRow, BulkScanKind, CatalogEntry, Error, GarbageEntry, GarbagePage, KeySuffix,
    ListEntry, ListPartitionGarbage, Output, Position, RowContent,
};

use super::bucket_names::BucketNames;
use super::context::Context;
use super::event::{Event, Step};
use super::garbage::{encode_garbage_id, list_accessible_layouts, list_layouts};
use super::garbage_filter::GarbageFilter;
use super::partitions::PartitionCursor;
use crate::errors::{build_no_such_bucket, build_protocol_error};
use crate::keys::Source;

pub(crate) struct PartitionGarbageTask {
    request: Box<ListPartitionGarbage>,
    cursor: PartitionCursor,
    phase: Phase,
    /// The shard's rows that are not yet in `entries`.
    rows: VecDeque<BulkRow>,
    deleted_bucket_ids: Vec<BucketId>,
    names: BucketNames,
    /// Read after the shard's answer.
    catalog_entry: Option<Arc<CatalogEntry>>,
    entries: Vec<GarbageEntry>,
}

enum Phase {
    SelectingBucket,
    Scanning,
    ReadingNames,
    ReadingCatalog,
    /// The filter has the first of `rows`.
    Filtering(GarbageFilter),
}

fn decode_cursor(request: &ListPartitionGarbage) -> Result<PartitionCursor, Error> {
    PartitionCursor::decode("list_garbage", &request.partition, request.continuation_token.as_deref())
}

pub(crate) fn validate_partition_garbage_token(request: &ListPartitionGarbage) -> Result<(), Error> {
    decode_cursor(request).map(drop)
}

fn convert_row(row: BulkRow) -> Result<ListEntry, Error> {
    row.into_garbage_entry().ok_or_else(|| build_protocol_error("a garbage row with a valid key"))
}

impl PartitionGarbageTask {
    pub fn new(request: Box<ListPartitionGarbage>) -> Result<PartitionGarbageTask, Error> {
        Ok(PartitionGarbageTask {
            cursor: decode_cursor(&request)?,
            request,
            phase: Phase::SelectingBucket,
            rows: VecDeque::new(),
            deleted_bucket_ids: Vec::new(),
            names: BucketNames::default(),
            catalog_entry: None,
            entries: Vec::new(),
        })
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (&mut self.phase, event) {
            (Phase::SelectingBucket, event) => return self.select_bucket(context, event),
            (Phase::Scanning, Event::CallFinished { result, .. }) => {
                let page = self.cursor.accept_page(result.reply)?;
                (self.rows, self.deleted_bucket_ids) = (page.rows.into(), page.deleted_bucket_ids);
                (self.names, self.catalog_entry) =
                    (BucketNames::from_partition(&self.cursor.partition), None);
                if self.names.request_missing_names(context, self.rows.iter().map(BulkRow::get_bucket_id)) {
                    self.phase = Phase::ReadingNames;
                    return Ok(None);
                }
            }
            (Phase::ReadingNames, Event::CallFinished { result, .. }) => {
                self.names = BucketNames::from_reply(result.reply)?
            }
            (Phase::ReadingCatalog, Event::Catalog { entry, .. }) => self.catalog_entry = Some(entry),
            (Phase::Filtering(filter), Event::CallFinished { tag, result }) => {
                filter.handle_result(context, tag, result)?
            }
            _ => unreachable!("each phase waits for one kind of event"),
        }
        self.process_rows(context)
    }

    /// A stale entry suffices if it has the partition's bucket: a later bucket exists only once the shards report that one
    /// as deleted.
    fn select_bucket(&mut self, context: &mut Context, event: Event) -> Step {
        let Some(bucket) = &self.cursor.partition.bucket else { return self.start_scan(context) };
        let (entry, source) = match event {
            Event::Catalog { entry, source } => (Some(entry), Some(source)),
            _ => (context.buckets.find_entry(&bucket.name).cloned(), None),
        };
        let layouts =
            entry.map_or(Vec::new(), |entry| list_accessible_layouts(context, &entry, self.cursor.bucket_id));
        let is_recent = layouts.last().is_some_and(|layout| layout.bucket_id >= bucket.layout.bucket_id);
        if !is_recent && source != Some(Source::Controller) {
            context.read_catalog(&bucket.name, source.map_or(Source::Node, |_| Source::Controller));
            return Ok(None);
        }
        match layouts.first() {
            Some(&layout) => self.cursor.enter_bucket(layout),
            // The remaining buckets were purged since the previous page.
            None if self.request.continuation_token.is_some() => {
                return Ok(Some(Output::Garbage(GarbagePage::default())));
            }
            None => return Err(build_no_such_bucket(&bucket.name)),
        }
        self.start_scan(context)
    }

    fn start_scan(&mut self, context: &mut Context) -> Step {
        let kind = BulkScanKind::Garbage { min_age_ms: self.request.min_age_ms };
        self.phase = Phase::Scanning;
        if self.cursor.start_scan(context, kind, self.request.max_entries.unwrap_or(MAX_PAGE_ENTRIES)) {
            return Ok(None);
        }
        // The bucket has no stripe in the partition, so no shard has told whether it is deleted.
        self.deleted_bucket_ids = vec![self.cursor.bucket_id];
        self.finish_rows(context)
    }

    /// Returns the buckets of `name` from `bucket_id` on, or `None` after starting to read them.
    fn find_layouts(
        &mut self,
        context: &mut Context,
        name: &str,
        bucket_id: BucketId,
    ) -> Option<Vec<BucketLayout>> {
        let entry = self.catalog_entry.as_ref().filter(|entry| entry.name == name);
        if entry.is_none() {
            self.phase = Phase::ReadingCatalog;
            context.read_catalog(name, Source::Controller);
        }
        entry.map(|entry| list_layouts(entry, bucket_id))
    }

    /// Moves `rows` to `entries`, until one needs a call.
    fn process_rows(&mut self, context: &mut Context) -> Step {
        while let Some(bucket_id) = self.rows.front().map(BulkRow::get_bucket_id) {
            let row_count = self.rows.iter().take_while(|row| row.get_bucket_id() == bucket_id).count();
            let Some(name) = self.names.find_name(bucket_id).map(str::to_owned) else {
                self.rows.drain(..row_count);
                continue;
            };
            if let Phase::Filtering(filter) = &mut self.phase {
                let Some((entries, filtered_count)) = filter.take_entries(&name) else { return Ok(None) };
                let add_bucket = |entry| GarbageEntry { bucket: Some(name.clone()), ..entry };
                self.entries.extend(entries.into_iter().map(add_bucket));
                self.rows.drain(..filtered_count);
                self.phase = Phase::Scanning;
                // Filtering can divide locations, so a second filter could exceed the size of a page.
                if !self.entries.is_empty() || !self.cursor.may_continue(context) {
                    self.defer_rows();
                }
            } else if self.deleted_bucket_ids.contains(&bucket_id) {
                let Some(layouts) = self.find_layouts(context, &name, bucket_id) else { return Ok(None) };
                if layouts.first().is_none_or(|layout| layout.bucket_id != bucket_id) {
                    self.rows.drain(..row_count);
                    continue;
                }
                let entries =
                    self.rows.range(..row_count).cloned().map(convert_row).collect::<Result<_, _>>()?;
                self.phase = Phase::Filtering(GarbageFilter::start(
                    context,
                    layouts,
                    self.request.min_age_ms,
                    entries,
                ));
            } else {
                for row in self.rows.drain(..row_count) {
                    let position = row.position.clone();
                    let ListEntry::Garbage { key, uuid, locations } = convert_row(row)? else { continue };
                    let garbage_id = encode_garbage_id(&name, &position, uuid);
                    self.entries.push(GarbageEntry {
                        garbage_id,
                        key,
                        locations,
                        bucket: Some(name.clone()),
                    });
                }
            }
        }
        self.finish_rows(context)
    }

    /// Leaves the remaining rows to the next scan.
    fn defer_rows(&mut self) {
        if let Some(BulkRow { position, content: RowContent::Garbage { uuid, .. } }) =
            self.rows.drain(..).next()
        {
            let mut bound = position.0.to_vec();
            KeySuffix::Uuid(uuid).append_to(&mut bound);
            self.cursor.position = Position(bound.into());
        }
    }

    /// Passes from a deleted bucket to the next one of its name, and continues an empty page.
    fn finish_rows(&mut self, context: &mut Context) -> Step {
        if let Some(bucket) = self.cursor.partition.bucket.clone()
            && !self.deleted_bucket_ids.is_empty()
            && self.cursor.is_exhausted()
        {
            let Some(layouts) = self.find_layouts(context, &bucket.name, self.cursor.bucket_id) else {
                return Ok(None);
            };
            let entry = self.catalog_entry.clone().expect("find_layouts has read the entry");
            for layout in layouts {
                if self.cursor.is_exhausted() && context.may_access_bucket(&entry, layout.bucket_id) {
                    self.cursor.enter_bucket(layout);
                }
            }
        }
        if self.entries.is_empty() && !self.cursor.is_exhausted() && self.cursor.may_continue(context) {
            return self.start_scan(context);
        }
        let entries = std::mem::take(&mut self.entries);
        Ok(Some(Output::Garbage(GarbagePage {
            entries,
            next_continuation_token: self.cursor.encode_token(),
        })))
    }
}
