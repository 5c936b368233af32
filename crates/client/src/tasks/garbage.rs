//! Lists and acknowledges garbage, in a name's deleted buckets and then in its current one.

use zonemeta_protocol::limits::{MAX_BATCH_ITEMS, MAX_PAGE_ENTRIES, validate_bucket_name, validate_range};
use zonemeta_protocol::{
    BucketId, BucketLayout, CatalogEntry, Error, ErrorCode, GarbageEntry, GarbagePage, ListEntry,
    ListGarbage, ListObjects, Output, Position, Reply, ScanKind, ShardRequest, Uuid,
};

use super::list::{expect_scan, start_scans};
use super::{Context, Event, Step, build_no_such_bucket, build_outcome_unknown, build_protocol_error};
use crate::ListingMerge;
use crate::buckets::Source;
use crate::listing::token::{decode_checked, describe_invalid_token, encode_checked, encode_token};
use crate::routing::{CallRequest, Failure};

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
    position.split()?;
    Some(ShardRequest::AcknowledgeGarbage { position, uuid: Uuid::from_bytes(*uuid) })
}

pub(crate) fn validate_garbage_listing(request: &ListGarbage) -> Result<(), Error> {
    validate_bucket_name(&request.bucket)?;
    validate_range("max_entries", request.max_entries.unwrap_or(1), 1, MAX_PAGE_ENTRIES)?;
    Cursor::decode(request.continuation_token.as_deref()).map(drop)
}

pub(crate) struct ListGarbageTask {
    request: ListGarbage,
    page: Option<BucketPage>,
}

/// A page holds the entries of one bucket ID.
struct BucketPage {
    layout: BucketLayout,
    merge: ListingMerge,
    next_bucket_id: Option<BucketId>,
}

impl ListGarbageTask {
    pub fn new(request: ListGarbage) -> ListGarbageTask {
        ListGarbageTask { request, page: None }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match (event, &mut self.page) {
            (Event::Catalog { entry, .. }, _) => self.page = self.plan_page(&entry)?,
            (Event::CallFinished { tag, result }, Some(page)) => {
                page.merge.handle_scan(tag as u16, expect_scan(result)?)
            }
            _ => {
                // A deleted bucket's shards still answer, so nothing would reveal a stale cached entry.
                context.read_catalog(&self.request.bucket, Source::Controller);
                return Ok(None);
            }
        }
        let Some(page) = &mut self.page else { return Ok(Some(Output::Garbage(GarbagePage::default()))) };
        start_scans(context, &mut page.merge);
        Ok(page.take_output(&self.request.bucket))
    }

    /// Returns `None` if the remaining buckets were purged since the previous page.
    fn plan_page(&self, entry: &CatalogEntry) -> Result<Option<BucketPage>, Error> {
        let ListGarbage { bucket, min_age_ms, max_entries, continuation_token } = &self.request;
        let cursor = Cursor::decode(continuation_token.as_deref())?;
        let layouts = entry.deleted.iter().chain(&entry.current).map(|bucket| bucket.layout);
        let mut layouts = layouts.filter(|layout| layout.bucket_id >= cursor.bucket_id);
        let Some(layout) = layouts.next() else {
            return continuation_token.as_ref().map(|_| None).ok_or_else(|| build_no_such_bucket(bucket));
        };
        let start = if layout.bucket_id == cursor.bucket_id { cursor.start } else { Vec::new() };
        let listing = ListObjects {
            max_keys: *max_entries,
            continuation_token: Some(encode_token(&start)),
            ..ListObjects::default()
        };
        let merge =
            ListingMerge::with_kind(layout, &listing, ScanKind::Garbage { min_age_ms: *min_age_ms }, None)?;
        Ok(Some(BucketPage { layout, merge, next_bucket_id: layouts.next().map(|layout| layout.bucket_id) }))
    }
}

impl BucketPage {
    fn take_output(&mut self, bucket: &str) -> Option<Output> {
        let (entries, next_start) = self.merge.take_entries()?;
        let entries = entries.into_iter().filter_map(|entry| {
            let ListEntry::Garbage { key, uuid, locations } = entry else { return None };
            let garbage_id = encode_garbage_id(bucket, &self.layout.locate_key(&key), uuid);
            Some(GarbageEntry { garbage_id, key, locations })
        });
        let cursor = match next_start {
            Some(start) => Some(Cursor { bucket_id: self.layout.bucket_id, start }),
            None => self.next_bucket_id.map(|bucket_id| Cursor { bucket_id, start: Vec::new() }),
        };
        let next_continuation_token = cursor.as_ref().map(Cursor::encode);
        Some(Output::Garbage(GarbagePage { entries: entries.collect(), next_continuation_token }))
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
        if let Event::CallFinished { result, .. } = event {
            match result.reply.map_err(Failure::into_error) {
                Ok(Reply::Done) => self.unanswered_count -= 1,
                Ok(_) => return Err(build_protocol_error("Done")),
                Err(error) if error.code == ErrorCode::PermissionDenied => return Err(error),
                // The other entries may be acknowledged.
                Err(error) => return Err(build_outcome_unknown(&error, None)),
            }
        } else {
            for request in self.decode_requests()? {
                context.start_call(0, CallRequest::Positioned(request));
            }
        }
        Ok((self.unanswered_count == 0).then_some(Output::Done))
    }

    fn decode_requests(&self) -> Result<Vec<ShardRequest>, Error> {
        validate_range("garbage_ids count", self.garbage_ids.len(), 0, MAX_BATCH_ITEMS)?;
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
