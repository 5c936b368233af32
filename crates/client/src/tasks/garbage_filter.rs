//! Filters the garbage of a deleted bucket.
//!
//! A recreated bucket can reference that garbage, as it does after a restore. Each entry is therefore filtered by its
//! key's shard in every later bucket of the name.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use zonemeta_protocol::limits::{MAX_FILTERED_LOCATION_COUNT, MAX_PAGE_ENTRIES, MAX_REQUEST_CONTENT_BYTES};
use zonemeta_protocol::{
    BucketLayout, Error, GarbageEntry, KeyQuery, ListEntry, Location, Reply, ShardRequest, Uuid, codec,
    estimate_location_bytes,
};

use super::context::Context;
use super::garbage::encode_garbage_id;
use super::outcome_search::CALL_OVERHEAD_BYTES;
use crate::errors::build_protocol_error;
use crate::listing::MAX_PAGE_CONTENT_BYTES;
use crate::routing::call::{CallRequest, CallResult, Failure};

/// Shortens the pages of a name with many deleted buckets.
const MAX_FILTER_CALL_COUNT: u32 = 4000;
/// An entry goes to several later buckets at once, as long as its copies take no more memory than this.
const MAX_FILTER_WINDOW_BYTES: usize = 64 << 10;
/// Each listing has this much for its filter calls, as a part of its operation's estimated size.
const OWN_FILTER_BYTES: usize = 256 << 10;
/// The listings of one client share this much more.
const MAX_SHARED_FILTER_BYTES: usize = 8 << 20;
/// The low bits of a filter's tag are the index of its layout, and the others that of its entry.
const LAYOUT_INDEX_BITS: u32 = 16;
/// The result of such a call is ignored: a later listing repeats it.
const ACKNOWLEDGEMENT_TAG: u32 = u32::MAX;

pub(super) struct GarbageFilter {
    /// The bucket of the entries, and then the later ones.
    layouts: Vec<BucketLayout>,
    min_age_ms: Option<u64>,
    entries: Vec<FilteredEntry>,
    /// The encoded key and suffix of the first entry that is left to the next page.
    pub next_start: Option<Vec<u8>>,
    unanswered_count: usize,
    /// The limit of the outstanding calls of one entry.
    max_calls_per_entry: usize,
    /// The client's total of shared bytes, and the part of it that this filter holds until it is dropped.
    reservation: Option<(Arc<AtomicUsize>, usize)>,
}

impl Drop for GarbageFilter {
    fn drop(&mut self) {
        if let Some((total_bytes, reserved_bytes)) = &self.reservation {
            total_bytes.fetch_sub(*reserved_bytes, Ordering::Relaxed);
        }
    }
}

#[derive(Default)]
struct FilteredEntry {
    key: String,
    uuid: Uuid,
    locations: Vec<Location>,
    /// Of the locations that the latest filter returned.
    size_bytes: usize,
    /// The index of the layout that returned `remainder`, or else of the last one that the entry was sent to.
    layout_index: usize,
    /// The result of the earliest layout among the outstanding calls that has changed `locations`.
    remainder: Option<Vec<Location>>,
    unanswered_count: usize,
    /// Whether the entry is to be neither listed nor acknowledged.
    is_withheld: bool,
}

impl GarbageFilter {
    pub fn compute_entry_limit(layouts: &[BucketLayout]) -> u32 {
        (MAX_FILTER_CALL_COUNT / layouts.len() as u32).clamp(1, MAX_PAGE_ENTRIES)
    }

    pub fn start(
        context: &mut Context,
        layouts: Vec<BucketLayout>,
        min_age_ms: Option<u64>,
        entries: Vec<ListEntry>,
    ) -> GarbageFilter {
        let entries = entries.into_iter().filter_map(|entry| {
            let ListEntry::Garbage { key, uuid, locations } = entry else { return None };
            Some(FilteredEntry { key, uuid, locations, ..FilteredEntry::default() })
        });
        let mut filter = GarbageFilter {
            layouts,
            min_age_ms,
            entries: entries.collect(),
            next_start: None,
            unanswered_count: 0,
            max_calls_per_entry: 0,
            reservation: None,
        };
        let entry_count = filter.reserve_filter_memory(context);
        filter.truncate_page(entry_count);
        (0..entry_count).for_each(|index| filter.advance_entry(context, index));
        filter
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        tag: u32,
        result: CallResult,
    ) -> Result<(), Error> {
        self.unanswered_count -= 1;
        // Any other call is an acknowledgement, or its entry was left to the next page.
        let (index, layout_index) = ((tag >> LAYOUT_INDEX_BITS) as usize, usize::from(tag as u16));
        if index < self.entries.len() {
            self.handle_filtered_entry(
                context,
                index,
                layout_index,
                result.reply.map_err(Failure::into_error)?,
            )?;
        }
        Ok(())
    }

    /// Once every call is answered, returns the entries to list, and how many of the given ones they account for.
    pub fn take_entries(&mut self, bucket: &str) -> Option<(Vec<GarbageEntry>, usize)> {
        let filtered_count = (self.unanswered_count == 0).then_some(self.entries.len())?;
        let entries = self.entries.drain(..).filter(|entry| !entry.locations.is_empty()).map(|entry| {
            let garbage_id = encode_garbage_id(bucket, &self.layouts[0].locate_key(&entry.key), entry.uuid);
            GarbageEntry { garbage_id, key: entry.key, locations: entry.locations, bucket: None }
        });
        Some((entries.collect(), filtered_count))
    }

    /// Returns how many of `entries` the reserved memory covers, which always includes the first.
    fn reserve_filter_memory(&mut self, context: &Context) -> usize {
        let total_bytes = Arc::clone(&context.buckets.filter_bytes);
        let max_bytes = OWN_FILTER_BYTES + MAX_SHARED_FILTER_BYTES - total_bytes.load(Ordering::Relaxed);
        let call_count =
            (self.layouts.len() - 1).min((max_bytes - MAX_FILTER_WINDOW_BYTES) / CALL_OVERHEAD_BYTES);
        let (mut entry_count, mut used_bytes) = (0, 0);
        for entry in self.entries.iter().take(GarbageFilter::compute_entry_limit(&self.layouts) as usize) {
            let entry_bytes = match estimate_location_bytes(&entry.locations) {
                // Its only call is the acknowledgement.
                0 => CALL_OVERHEAD_BYTES,
                bytes => {
                    call_count * CALL_OVERHEAD_BYTES
                        + (call_count * bytes).min(bytes.max(MAX_FILTER_WINDOW_BYTES))
                }
            };
            if entry_count > 0 && used_bytes + entry_bytes > max_bytes {
                break;
            }
            entry_count += 1;
            used_bytes += entry_bytes;
        }
        let reserved_bytes = used_bytes.min(max_bytes).saturating_sub(OWN_FILTER_BYTES);
        total_bytes.fetch_add(reserved_bytes, Ordering::Relaxed);
        (self.max_calls_per_entry, self.reservation) = (call_count, Some((total_bytes, reserved_bytes)));
        entry_count
    }

    /// Leaves the entries from index `entry_count` on to the next page.
    fn truncate_page(&mut self, entry_count: usize) {
        if let Some(FilteredEntry { key, uuid, .. }) = self.entries.drain(entry_count..).next() {
            let start = ListEntry::Garbage { key, uuid, locations: Vec::new() }.build_start();
            self.next_start = Some(start);
        }
    }

    /// Filtering can divide locations, so it may shorten the page.
    fn handle_filtered_entry(
        &mut self,
        context: &mut Context,
        index: usize,
        layout_index: usize,
        reply: Reply,
    ) -> Result<(), Error> {
        let entries = &mut self.entries;
        let entry = &mut entries[index];
        match reply {
            Reply::Locations(locations)
                if layout_index <= entry.layout_index && locations != entry.locations =>
            {
                (entry.layout_index, entry.remainder) = (layout_index, Some(locations))
            }
            Reply::Locations(_) => {}
            Reply::Done => entry.is_withheld = true,
            _ => return Err(build_protocol_error("Locations")),
        }
        entry.unanswered_count -= 1;
        if entry.unanswered_count > 0 {
            return Ok(());
        } else if entry.is_withheld {
            entry.locations.clear();
            return Ok(());
        } else if let Some(remainder) = entry.remainder.take() {
            entry.locations = remainder;
        }
        entry.size_bytes = estimate_location_bytes(&entry.locations);
        let mut size_bytes = 0;
        let last_index = entries.iter().position(|entry| {
            size_bytes += entry.size_bytes;
            size_bytes >= MAX_PAGE_CONTENT_BYTES
        });
        let entry_count = last_index.map_or(entries.len(), |index| index + 1);
        self.truncate_page(entry_count);
        if index < entry_count {
            self.advance_entry(context, index);
        }
        Ok(())
    }

    /// Sends an entry to the next buckets. No collector sees an empty entry, so this task acknowledges it.
    fn advance_entry(&mut self, context: &mut Context, index: usize) {
        let entry = &mut self.entries[index];
        if entry.locations.is_empty() {
            let position = self.layouts[0].locate_key(&entry.key);
            let request = ShardRequest::AcknowledgeGarbage { position, uuid: entry.uuid };
            self.unanswered_count += 1;
            return context.start_call(ACKNOWLEDGEMENT_TAG, CallRequest::Positioned(request));
        }
        if entry.layout_index + 1 < self.layouts.len()
            && (entry.locations.len() > MAX_FILTERED_LOCATION_COUNT
                || codec::encode(&entry.locations).len() > MAX_REQUEST_CONTENT_BYTES)
        {
            // The entry waits until fewer references divide it.
            return entry.locations.clear();
        }
        let call_count = (MAX_FILTER_WINDOW_BYTES / estimate_location_bytes(&entry.locations))
            .max(1)
            .min(self.max_calls_per_entry);
        for (layout_index, layout) in
            self.layouts.iter().enumerate().skip(entry.layout_index + 1).take(call_count)
        {
            let query =
                KeyQuery::FilterGarbage { locations: entry.locations.clone(), min_age_ms: self.min_age_ms };
            let request = ShardRequest::Query { position: layout.locate_key(&entry.key), query };
            context.start_call(
                (index << LAYOUT_INDEX_BITS | layout_index) as u32,
                CallRequest::Positioned(request),
            );
            entry.layout_index = layout_index;
            entry.unanswered_count += 1;
            self.unanswered_count += 1;
        }
    }
}
