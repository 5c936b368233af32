//! Lists and acknowledges garbage, in a name's deleted buckets and then in its current one.

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, validate_key};
use zonemeta_protocol::{
    BucketId, BucketLayout, CatalogEntry, Error, ErrorCode, GarbagePage, ListGarbage, ListObjects, Output,
    Position, Reply, ScanKind, ShardRequest, Uuid, decode_key,
};

use super::context::Context;
use super::event::{Event, Step};
use super::garbage_filter::GarbageFilter;
use super::scan_sender::ScanSender;
use crate::errors::{build_no_such_bucket, build_outcome_unknown, build_protocol_error};
use crate::keys::Source;
use crate::listing::ListingMerge;
use crate::listing::token::{decode_checked, describe_invalid_token, encode_checked, encode_token};
use crate::routing::call::{CallRequest, Failure};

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
pub(super) fn encode_garbage_id(bucket: &str, position: &Position, uuid: Uuid) -> String {
    encode_checked(&[&position.0[..], uuid.as_bytes()].concat(), bucket)
}

fn decode_garbage_id(bucket: &str, garbage_id: &str) -> Option<ShardRequest> {
    let payload = decode_checked(garbage_id, bucket)?;
    let (position, uuid) = payload.split_last_chunk()?;
    let position = Position(position.to_vec().into());
    validate_key(&decode_key(position.split()?.2)?).ok()?;
    Some(ShardRequest::AcknowledgeGarbage { position, uuid: Uuid::from_bytes(*uuid) })
}

/// Returns the bucket in which an acknowledgement of `garbage_id` takes effect, or `None` if it would be refused.
pub fn find_garbage_bucket_id(bucket: &str, garbage_id: &str) -> Option<BucketId> {
    Some(decode_garbage_id(bucket, garbage_id)?.get_position()?.split()?.1)
}

pub(crate) fn validate_garbage_token(request: &ListGarbage) -> Result<(), Error> {
    Cursor::decode(request.continuation_token.as_deref()).map(drop)
}

/// Returns the buckets of a name from `min_bucket_id` on, oldest first.
pub(super) fn list_layouts(entry: &CatalogEntry, min_bucket_id: BucketId) -> Vec<BucketLayout> {
    let layouts = entry.deleted.iter().chain(&entry.current).map(|bucket| bucket.layout);
    layouts.filter(|layout| layout.bucket_id >= min_bucket_id).collect()
}

/// Like [`list_layouts`], for the buckets whose garbage the caller may list.
pub(super) fn list_accessible_layouts(
    context: &Context,
    entry: &CatalogEntry,
    min_bucket_id: BucketId,
) -> Vec<BucketLayout> {
    let mut layouts = list_layouts(entry, min_bucket_id);
    layouts.retain(|layout| context.may_access_bucket(entry, layout.bucket_id));
    layouts
}

pub(crate) struct ListGarbageTask {
    request: ListGarbage,
    /// The bucket of this page, and then the later ones.
    layouts: Vec<BucketLayout>,
    /// The first of the later ones that the caller may list.
    next_bucket_id: Option<BucketId>,
    phase: Phase,
    scans: ScanSender,
}

enum Phase {
    ReadingCatalog,
    Scanning(ListingMerge),
    /// Also has the start of what follows the scanned entries.
    Filtering(GarbageFilter, Option<Vec<u8>>),
}

impl ListGarbageTask {
    pub fn new(request: ListGarbage) -> ListGarbageTask {
        ListGarbageTask {
            request,
            layouts: Vec::new(),
            next_bucket_id: None,
            phase: Phase::ReadingCatalog,
            scans: ScanSender::default(),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.phase) {
            (Event::Catalog { entry, .. }, _) => match self.plan_page(context, &entry)? {
                Some(merge) => self.phase = Phase::Scanning(merge),
                // The remaining buckets were purged since the previous page.
                None if self.request.continuation_token.is_some() => {
                    return Ok(Some(Output::Garbage(GarbagePage::default())));
                }
                None => return Err(build_no_such_bucket(&self.request.bucket)),
            },
            (Event::CallFinished { tag, result }, Phase::Scanning(merge)) => {
                self.scans.handle_result(merge, tag, result)?
            }
            (Event::CallFinished { tag, result }, Phase::Filtering(filter, _)) => {
                filter.handle_result(context, tag, result)?
            }
            (Event::DelayElapsed, _) => {}
            // A deleted bucket's shards still answer, so nothing would reveal a stale cached entry.
            _ => context.read_catalog(&self.request.bucket, Source::Controller),
        }
        if let Phase::Scanning(merge) = &mut self.phase {
            self.scans.start_scans(context, merge)?;
            if let Some((entries, next_start)) = merge.take_entries() {
                let filter =
                    GarbageFilter::start(context, self.layouts.clone(), self.request.min_age_ms, entries);
                self.phase = Phase::Filtering(filter, next_start);
            }
        }
        Ok(self.take_page().map(Output::Garbage))
    }

    /// Returns `None` if the name has no bucket at or after the cursor.
    fn plan_page(&mut self, context: &Context, entry: &CatalogEntry) -> Result<Option<ListingMerge>, Error> {
        let ListGarbage { min_age_ms, max_entries, continuation_token, .. } = &self.request;
        let cursor = Cursor::decode(continuation_token.as_deref())?;
        let accessible = list_accessible_layouts(context, entry, cursor.bucket_id);
        let Some(&layout) = accessible.first() else { return Ok(None) };
        self.next_bucket_id = accessible.get(1).map(|layout| layout.bucket_id);
        self.layouts = list_layouts(entry, layout.bucket_id);
        let start = if layout.bucket_id == cursor.bucket_id { cursor.start } else { Vec::new() };
        let listing = ListObjects {
            max_keys: Some(
                max_entries
                    .unwrap_or(MAX_PAGE_ENTRIES)
                    .min(GarbageFilter::compute_entry_limit(&self.layouts)),
            ),
            continuation_token: Some(encode_token(&start)),
            ..ListObjects::default()
        };
        ListingMerge::with_kind(layout, &listing, ScanKind::Garbage { min_age_ms: *min_age_ms }, None)
            .map(Some)
    }

    fn take_page(&mut self) -> Option<GarbagePage> {
        let Phase::Filtering(filter, scan_end) = &mut self.phase else { return None };
        let (entries, _) = filter.take_entries(&self.request.bucket)?;
        let next_cursor = match filter.next_start.take().or(scan_end.take()) {
            Some(start) => Some(Cursor { bucket_id: self.layouts[0].bucket_id, start }),
            None => self.next_bucket_id.map(|bucket_id| Cursor { bucket_id, start: Vec::new() }),
        };
        Some(GarbagePage { entries, next_continuation_token: next_cursor.as_ref().map(Cursor::encode) })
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
