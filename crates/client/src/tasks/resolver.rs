//! Resolution of a bucket name to the bucket ID that a request must go to next.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{BucketId, BucketInfo, CatalogEntry, Error};

use super::context::Context;
use super::event::Event;
use crate::errors::{build_binding_denial, build_no_such_bucket, build_retry_later};
use crate::keys::Source;

/// How often the catalog is read while a deletion is committing.
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Which deleted buckets of the name can hold the outcome of the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum History {
    /// A read has no outcome.
    None,
    /// A generated request ID cannot be in a bucket that was deleted before it was first sent.
    SinceFirstResolution,
    All,
}

pub(super) struct BucketResolver {
    pub name: String,
    /// If set, every bucket of the name with another [`BucketInfo::creation_token`] counts as absent.
    pub creation_token: Option<u64>,
    history: History,
    entry: Option<Arc<CatalogEntry>>,
    /// Whether `entry` comes from a controller read that started after the operation did.
    is_linearizable: bool,
    /// The buckets up to this ID have been selected or skipped. IDs increase in order of creation.
    last_bucket_id: BucketId,
}

impl BucketResolver {
    pub fn new(name: String, history: History) -> BucketResolver {
        BucketResolver {
            name,
            creation_token: None,
            history,
            entry: None,
            is_linearizable: false,
            last_bucket_id: BucketId(0),
        }
    }

    /// Returns the next bucket, or `None` until a later event. Pass a finished call only if it was answered
    /// with `BucketDeleted`.
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Result<Option<BucketInfo>, Error> {
        let is_just_read = matches!(event, Event::Catalog { source: Source::Controller, .. });
        match event {
            Event::Start => self.entry = context.buckets.find_entry(&self.name).cloned(),
            Event::Catalog { entry, source } => {
                // A recovery that loses a deletion makes an earlier bucket current again.
                if self.entry.as_ref().is_some_and(|previous| previous.get_era() < entry.get_era()) {
                    self.last_bucket_id = BucketId(0);
                }
                (self.entry, self.is_linearizable) = (Some(entry), source == Source::Controller);
            }
            Event::DelayElapsed if context.get_remaining_time().is_zero() => {
                context.progress.attempts.record_failure(true);
                return Err(build_retry_later(format!("bucket {:?} is being deleted", self.name), None));
            }
            Event::CallFinished { .. } | Event::DelayElapsed => {}
        }
        if let Some(bucket) = self.select_bucket(context) {
            return Ok(Some(bucket));
        }
        if self.entry.as_ref().is_some_and(|entry| context.is_current_bucket_denied(entry)) {
            if self.is_linearizable {
                return Err(build_binding_denial(&self.name));
            }
            context.read_catalog(&self.name, Source::Controller);
            return Ok(None);
        }
        match self
            .entry
            .as_ref()
            .map(|entry| entry.current.as_ref().is_some_and(|bucket| self.is_eligible(bucket)))
        {
            None => context.read_catalog(&self.name, Source::Node),
            Some(false) if self.is_linearizable => return Err(build_no_such_bucket(&self.name)),
            // A shard has deleted the bucket, but it exists until the catalog says otherwise.
            Some(true) if is_just_read => context.start_delay(DELETION_POLL_INTERVAL),
            Some(_) => context.read_catalog(&self.name, Source::Controller),
        }
        Ok(None)
    }

    /// Whether request IDs of `time_ms` are expired for the name, as far as the entry is known. A request with
    /// `creation_token` cannot have been sent to another bucket.
    pub fn is_purged_time(&self, time_ms: u64) -> bool {
        self.creation_token.is_none()
            && self.entry.as_ref().is_some_and(|entry| entry.is_purged_time(time_ms))
    }

    /// Requires that the resolver has returned a bucket or `no_such_bucket`.
    pub fn get_entry(&self) -> &CatalogEntry {
        self.entry.as_ref().expect("the name is resolved")
    }

    /// Returns the deleted buckets from the selected one on, or none if `creation_token` is set.
    pub fn get_remaining_deleted_buckets(&self) -> &[BucketInfo] {
        if self.creation_token.is_some() {
            return &[];
        }
        let deleted = &self.get_entry().deleted;
        let index = deleted.binary_search_by_key(&self.last_bucket_id, |bucket| bucket.layout.bucket_id);
        index.map_or(&[], |index| &deleted[index..])
    }

    /// Whether the caller may see what the selected bucket answers.
    #[inline]
    pub fn is_selected_bucket_accessible(&self, context: &Context) -> bool {
        context.may_access_bucket(self.get_entry(), self.last_bucket_id)
    }

    /// Selects `bucket`. Requires that all buckets before it have answered `BucketDeleted`.
    pub fn skip_to_bucket(&mut self, bucket: &BucketInfo) {
        self.last_bucket_id = bucket.layout.bucket_id;
    }

    fn is_eligible(&self, bucket: &BucketInfo) -> bool {
        self.creation_token.is_none_or(|token| token == bucket.creation_token)
    }

    /// A deleted bucket that the caller may not use is selected too, because a request ID must not commit twice.
    fn select_bucket(&mut self, context: &Context) -> Option<BucketInfo> {
        let entry = self.entry.as_ref()?;
        let deleted = match self.history {
            History::None => &[][..],
            History::SinceFirstResolution if self.last_bucket_id == BucketId(0) => &[],
            History::SinceFirstResolution | History::All => &entry.deleted,
        };
        let mut buckets =
            deleted.iter().chain(entry.current.as_ref().filter(|_| !context.is_current_bucket_denied(entry)));
        let bucket = buckets
            .find(|bucket| bucket.layout.bucket_id > self.last_bucket_id && self.is_eligible(bucket))?;
        self.last_bucket_id = bucket.layout.bucket_id;
        Some(bucket.clone())
    }
}
