//! Lists and acknowledges garbage, in a name's deleted buckets and then in its current one.
//!
//! A recreated bucket can reference the garbage of a deleted one, as it does after a restore. Each entry of a
//! deleted bucket is therefore filtered by its key's shard in every later bucket of the name.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use zonemeta_protocol::limits::{
    MAX_FILTERED_LOCATION_COUNT, MAX_PAGE_ENTRIES, MAX_REQUEST_CONTENT_BYTES, validate_key,
};
use zonemeta_protocol::{
    BucketId, BucketLayout, CatalogEntry, Error, ErrorCode, GarbageEntry, GarbagePage, KeyQuery, ListEntry,
    ListGarbage, ListObjects, Location, Output, Position, Reply, ScanKind, ShardRequest, Uuid, codec,
    decode_key, estimate_location_bytes,
};

use super::context::Context;
use super::event::{Event, Step};
use super::outcome_search::CALL_OVERHEAD_BYTES;
use super::scan_sender::ScanSender;
use crate::errors::{build_no_such_bucket, build_outcome_unknown, build_protocol_error};
use crate::keys::Source;
use crate::listing::token::{decode_checked, describe_invalid_token, encode_checked, encode_token};
use crate::listing::{ListingMerge, MAX_PAGE_CONTENT_BYTES};
use crate::routing::call::{CallRequest, Failure};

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

/// Where a page starts.
#[derive(Default)]
struct Cursor {
    bucket_id: BucketId,
    start: Vec<u8>,
}

impl Cursor {
    fn decode(token: Option<&str>) -> Result<Cursor, Error> {
        let Some(token) = token else { return Ok(Cursor::default()) };
        let payload = decode_checked(token, TOKEN_DOMAIN).unwrap_or_default();
        let Some((bucket_id, start)) = payload.split_first_chunk() else {
            return Err(describe_invalid_token(token));
        };
        Ok(Cursor { bucket_id: BucketId(u32::from_be_bytes(*bucket_id)), start: start.to_vec() })
    }

    fn encode(&self) -> String {
        encode_checked(&[&self.bucket_id.0.to_be_bytes()[..], &self.start].concat(), TOKEN_DOMAIN)
    }
}

/// No bucket has this name, so a token is never a garbage ID.
const TOKEN_DOMAIN: &str = "Garbage";

/// The checksum covers the bucket name, so an ID routes its acknowledgement without the catalog.
fn encode_garbage_id(bucket: &str, position: &Position, uuid: Uuid) -> String {
    encode_checked(&[&position.0[..], uuid.as_bytes()].concat(), bucket)
}

fn decode_garbage_id(bucket: &str, garbage_id: &str) -> Option<ShardRequest> {
    let payload = decode_checked(garbage_id, bucket)?;
    let (position, uuid) = payload.split_last_chunk()?;
    let position = Position(position.to_vec().into());
    validate_key(&decode_key(position.split()?.2)?).ok()?;
    Some(ShardRequest::AcknowledgeGarbage { position, uuid: Uuid::from_bytes(*uuid) })
}

pub(crate) fn validate_garbage_token(request: &ListGarbage) -> Result<(), Error> {
    Cursor::decode(request.continuation_token.as_deref()).map(drop)
}

pub(crate) struct ListGarbageTask {
    request: ListGarbage,
    /// The bucket of this page, and then the later ones.
    layouts: Vec<BucketLayout>,
    phase: Phase,
    scans: ScanSender,
    /// The limit of the outstanding calls of one entry.
    max_calls_per_entry: usize,
    /// The client's total of shared bytes, and the part of it that this task holds until it is dropped.
    reservation: Option<(Arc<AtomicUsize>, usize)>,
}

impl Drop for ListGarbageTask {
    fn drop(&mut self) {
        if let Some((total_bytes, reserved_bytes)) = &self.reservation {
            total_bytes.fetch_sub(*reserved_bytes, Ordering::Relaxed);
        }
    }
}

enum Phase {
    ReadingCatalog,
    Scanning(ListingMerge),
    Filtering { entries: Vec<FilteredEntry>, unanswered_count: usize, next_cursor: Option<Cursor> },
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

impl ListGarbageTask {
    pub fn new(request: ListGarbage) -> ListGarbageTask {
        ListGarbageTask {
            request,
            layouts: Vec::new(),
            phase: Phase::ReadingCatalog,
            scans: ScanSender::default(),
            max_calls_per_entry: 0,
            reservation: None,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.phase) {
            (Event::Catalog { entry, .. }, _) => self.phase = self.plan_page(&entry)?,
            (Event::CallFinished { tag, result }, Phase::Scanning(merge)) => {
                self.scans.handle_result(merge, tag, result)?
            }
            (Event::CallFinished { tag, result }, Phase::Filtering { entries, unanswered_count, .. }) => {
                *unanswered_count -= 1;
                // Any other call is an acknowledgement, or its entry was left to the next page.
                let (index, layout_index) = ((tag >> LAYOUT_INDEX_BITS) as usize, usize::from(tag as u16));
                if index < entries.len() {
                    self.handle_filtered_entry(
                        context,
                        index,
                        layout_index,
                        result.reply.map_err(Failure::into_error)?,
                    )?;
                }
            }
            (Event::DelayElapsed, _) => {}
            // A deleted bucket's shards still answer, so nothing would reveal a stale cached entry.
            _ => context.read_catalog(&self.request.bucket, Source::Controller),
        }
        self.advance_scans(context)?;
        Ok(self.take_page().map(Output::Garbage))
    }

    fn plan_page(&mut self, entry: &CatalogEntry) -> Result<Phase, Error> {
        let ListGarbage { bucket, min_age_ms, max_entries, continuation_token } = &self.request;
        let cursor = Cursor::decode(continuation_token.as_deref())?;
        let layouts = entry.deleted.iter().chain(&entry.current).map(|bucket| bucket.layout);
        self.layouts = layouts.filter(|layout| layout.bucket_id >= cursor.bucket_id).collect();
        let Some(&layout) = self.layouts.first() else {
            // With a token, the remaining buckets were purged since the previous page.
            let empty_page = Phase::Filtering { entries: Vec::new(), unanswered_count: 0, next_cursor: None };
            return continuation_token
                .as_ref()
                .map(|_| empty_page)
                .ok_or_else(|| build_no_such_bucket(bucket));
        };
        let start = if layout.bucket_id == cursor.bucket_id { cursor.start } else { Vec::new() };
        let entry_limit = (MAX_FILTER_CALL_COUNT / self.layouts.len() as u32).clamp(1, MAX_PAGE_ENTRIES);
        let listing = ListObjects {
            max_keys: Some(max_entries.unwrap_or(MAX_PAGE_ENTRIES).min(entry_limit)),
            continuation_token: Some(encode_token(&start)),
            ..ListObjects::default()
        };
        let kind = ScanKind::Garbage { min_age_ms: *min_age_ms };
        ListingMerge::with_kind(layout, &listing, kind, None).map(Phase::Scanning)
    }

    fn advance_scans(&mut self, context: &mut Context) -> Result<(), Error> {
        let Phase::Scanning(merge) = &mut self.phase else { return Ok(()) };
        self.scans.start_scans(context, merge)?;
        let Some((entries, next_start)) = merge.take_entries() else { return Ok(()) };
        let entries: Vec<_> = entries
            .into_iter()
            .filter_map(|entry| {
                let ListEntry::Garbage { key, uuid, locations } = entry else { return None };
                Some(FilteredEntry { key, uuid, locations, ..FilteredEntry::default() })
            })
            .collect();
        let next_cursor = match next_start {
            Some(start) => Some(Cursor { bucket_id: self.layouts[0].bucket_id, start }),
            None => {
                self.layouts.get(1).map(|layout| Cursor { bucket_id: layout.bucket_id, start: Vec::new() })
            }
        };
        let entry_count = self.reserve_filter_memory(context, &entries);
        self.phase = Phase::Filtering { entries, unanswered_count: 0, next_cursor };
        self.truncate_page(entry_count);
        (0..entry_count).for_each(|index| self.advance_entry(context, index));
        Ok(())
    }

    /// Returns how many of `entries` the reserved memory covers, which always includes the first.
    fn reserve_filter_memory(&mut self, context: &Context, entries: &[FilteredEntry]) -> usize {
        let total_bytes = Arc::clone(&context.buckets.filter_bytes);
        let max_bytes = OWN_FILTER_BYTES + MAX_SHARED_FILTER_BYTES - total_bytes.load(Ordering::Relaxed);
        let call_count =
            (self.layouts.len() - 1).min((max_bytes - MAX_FILTER_WINDOW_BYTES) / CALL_OVERHEAD_BYTES);
        let (mut entry_count, mut used_bytes) = (0, 0);
        for entry in entries {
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
        if let Phase::Filtering { entries, next_cursor, .. } = &mut self.phase
            && let Some(FilteredEntry { key, uuid, .. }) = entries.drain(entry_count..).next()
        {
            let start = ListEntry::Garbage { key, uuid, locations: Vec::new() }.build_start();
            *next_cursor = Some(Cursor { bucket_id: self.layouts[0].bucket_id, start });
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
        let Phase::Filtering { entries, .. } = &mut self.phase else { return Ok(()) };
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
        let Phase::Filtering { entries, unanswered_count, .. } = &mut self.phase else { return };
        let entry = &mut entries[index];
        if entry.locations.is_empty() {
            let position = self.layouts[0].locate_key(&entry.key);
            let request = ShardRequest::AcknowledgeGarbage { position, uuid: entry.uuid };
            *unanswered_count += 1;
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
            let query = KeyQuery::FilterGarbage {
                locations: entry.locations.clone(),
                min_age_ms: self.request.min_age_ms,
            };
            let request = ShardRequest::Query { position: layout.locate_key(&entry.key), query };
            context.start_call(
                (index << LAYOUT_INDEX_BITS | layout_index) as u32,
                CallRequest::Positioned(request),
            );
            entry.layout_index = layout_index;
            entry.unanswered_count += 1;
            *unanswered_count += 1;
        }
    }

    fn take_page(&mut self) -> Option<GarbagePage> {
        let Phase::Filtering { entries, unanswered_count: 0, next_cursor } = &mut self.phase else {
            return None;
        };
        let entries = entries.drain(..).filter(|entry| !entry.locations.is_empty()).map(|entry| {
            let position = self.layouts[0].locate_key(&entry.key);
            let garbage_id = encode_garbage_id(&self.request.bucket, &position, entry.uuid);
            GarbageEntry { garbage_id, key: entry.key, locations: entry.locations }
        });
        Some(GarbagePage {
            entries: entries.collect(),
            next_continuation_token: next_cursor.as_ref().map(Cursor::encode),
        })
    }
}

pub(crate) struct AcknowledgeTask {
    bucket: String,
    garbage_ids: Vec<String>,
    unanswered_count: usize,
}

impl AcknowledgeTask {
    pub fn new(bucket: String, garbage_ids: Vec<String>) -> AcknowledgeTask {
        AcknowledgeTask { bucket, unanswered_count: garbage_ids.len(), garbage_ids }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { result, .. } => match result.reply.map_err(Failure::into_error) {
                Ok(Reply::Done) => self.unanswered_count -= 1,
                Ok(_) => return Err(build_protocol_error("Done")),
                Err(error) if error.code == ErrorCode::PermissionDenied => return Err(error),
                // The other entries may be acknowledged.
                Err(error) => return Err(build_outcome_unknown(&error, None)),
            },
            Event::Catalog { entry, .. } => {
                let bucket = entry.current.as_ref().or(entry.deleted.last());
                let position =
                    bucket.ok_or_else(|| build_no_such_bucket(&self.bucket))?.layout.locate_key("-");
                // No row has this ID, but only a node can check the caller's role.
                let request = ShardRequest::AcknowledgeGarbage { position, uuid: Uuid::nil() };
                self.unanswered_count += 1;
                context.start_call(0, CallRequest::Positioned(request));
            }
            // Without an ID, which only a listing of the bucket can have produced, nothing shows that it existed.
            _ if self.garbage_ids.is_empty() => {
                context.read_catalog(&self.bucket, Source::Controller);
                return Ok(None);
            }
            _ => {
                for request in self.decode_requests()? {
                    context.start_call(0, CallRequest::Positioned(request));
                }
            }
        }
        Ok((self.unanswered_count == 0).then_some(Output::Done))
    }

    fn decode_requests(&self) -> Result<Vec<ShardRequest>, Error> {
        let requests = self.garbage_ids.iter().enumerate().map(|(index, garbage_id)| {
            decode_garbage_id(&self.bucket, garbage_id).ok_or_else(|| {
                let excerpt: String = garbage_id.chars().take(60).collect();
                Error::invalid_argument(format!(
                    "garbage_ids[{index}] is {excerpt:?}; expected a garbage_id listed for bucket {:?}",
                    self.bucket
                ))
            })
        });
        requests.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_only_a_garbage_id_with_a_valid_key() {
        for (encoded_key, is_valid) in
            [(&b"key"[..], true), (&[0xFF; 3], false), (&[], false), (&[b'k'; 1025], false)]
        {
            let position = Position::new(u16::MAX, BucketId(u32::MAX), encoded_key);
            let garbage_id = encode_garbage_id("photos", &position, Uuid::nil());
            assert_eq!(decode_garbage_id("photos", &garbage_id).is_some(), is_valid, "{position:?}");
        }
    }
}
