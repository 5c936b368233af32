//! The merge of a bucket's stripes into one page of a listing.
//!
//! Scans run in rounds. Each scan reports the bound that it reached, and the page holds only entries below
//! the lowest bound, so no key can be skipped. Bounds are encoded keys (see [`Position`]), with a suffix if
//! a key can have several entries.

mod output;
pub(crate) mod repetition;
pub(crate) mod token;

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, MAX_SCAN_CONTENT_BYTES};
use zonemeta_protocol::{
    BucketLayout, Error, KeySuffix, ListEntry, ListObjects, Position, PositionRange, ScanKind, ScanRequest,
    ScanResponse, encode_key,
};

/// Bounds the work of a page over many tombstones. The page is then short, and its token advances.
const MAX_ROUND_COUNT: u32 = 8;
/// Common prefixes repeat in every stripe, so a stripe may have to supply a whole page.
const REFETCH_GROWTH_FACTOR: usize = 4;
/// Bounds the cost of a wrong [`ListingMerge::expect_repetition`].
const MAX_EXPECTED_SHARE: usize = 96;
/// The locations and metadata that the scans of a round share.
pub(crate) const MAX_PAGE_CONTENT_BYTES: usize = 4 << 20;
/// The entries of a page, unless it has only one. With its token, it stays within the default limit of gRPC clients.
const MAX_PAGE_BYTES: usize = MAX_PAGE_CONTENT_BYTES - (16 << 10);
/// Covers an entry's checksum, numbers and field tags.
const ENTRY_OVERHEAD_BYTES: usize = 160;

fn estimate_entry_bytes(entry: &ListEntry) -> usize {
    // A garbage ID has the key too, escaped and in Base64.
    let key_count = if matches!(entry, ListEntry::Garbage { .. }) { 4 } else { 1 };
    ENTRY_OVERHEAD_BYTES + key_count * entry.get_key().len() + entry.estimate_content_bytes()
}

pub(crate) fn validate_listing_token(request: &ListObjects) -> Result<(), Error> {
    request.continuation_token.as_deref().map(token::decode_token).transpose().map(drop)
}

/// Builds one page from per-stripe scans, without I/O.
///
/// Run every scan that [`ListingMerge::poll_scan`] returns, in any order, until [`ListingMerge::take_page`]
/// returns the page. If a scan fails, the listing fails.
pub struct ListingMerge {
    layout: BucketLayout,
    kind: ScanKind,
    prefix_length: u16,
    delimiter: String,
    max_keys: usize,
    /// Above every key with the prefix.
    end: Vec<u8>,
    /// Per stripe: `entries` accounts for the stripe's keys below this bound.
    reached: Vec<Vec<u8>>,
    /// After each round: the lowest `max_keys + 1` distinct entries, sorted. The extra entry proves that
    /// the listing continues.
    entries: Vec<ListEntry>,
    unsent_stripes: Vec<u16>,
    unanswered_count: usize,
    entries_per_scan: usize,
    /// Whether `entries_per_scan` has ended a scan of this round. The end of a shard is no reason to fetch more.
    has_full_scan: bool,
    content_bytes_per_scan: u32,
    /// Whether `content_bytes_per_scan` has ended a scan of this round.
    is_size_limited: bool,
    round_count: u32,
    /// The mean number of stripes that returned each settled entry of the first round.
    pub repetition_count: Option<u16>,
}

impl ListingMerge {
    pub fn new(layout: BucketLayout, request: &ListObjects) -> Result<ListingMerge, Error> {
        ListingMerge::with_kind(layout, request, ScanKind::Objects, None)
    }

    /// With `start_after_suffix`, the listing starts after that entry of the key `start_after`.
    pub fn with_kind(
        layout: BucketLayout,
        request: &ListObjects,
        kind: ScanKind,
        start_after_suffix: Option<KeySuffix>,
    ) -> Result<ListingMerge, Error> {
        request.validate()?;
        validate_listing_token(request)?;
        let max_keys = request.max_keys.unwrap_or(MAX_PAGE_ENTRIES) as usize;
        let end = build_prefix_end(&request.prefix);
        let start = if max_keys == 0 { end.clone() } else { build_start(request, start_after_suffix)? };
        let (mut reached, mut stripe_count) =
            (vec![start; usize::from(layout.stripe_count)], layout.stripe_count);
        if let Some(stripe_index) = layout.find_directory_stripe(&request.prefix) {
            let other_bounds = reached.iter_mut().zip(0..).filter(|(_, index)| *index != stripe_index);
            other_bounds.for_each(|(bound, _)| bound.clone_from(&end));
            stripe_count = 1;
        }
        let mut merge = ListingMerge {
            layout,
            kind,
            prefix_length: request.prefix.len() as u16,
            delimiter: request.delimiter.clone(),
            max_keys,
            end,
            reached,
            entries: Vec::new(),
            unsent_stripes: Vec::new(),
            unanswered_count: 0,
            entries_per_scan: compute_scan_length((max_keys + 1).div_ceil(usize::from(stripe_count))),
            has_full_scan: false,
            content_bytes_per_scan: (MAX_PAGE_CONTENT_BYTES as u32 / u32::from(stripe_count))
                .min(MAX_SCAN_CONTENT_BYTES),
            is_size_limited: false,
            round_count: 0,
            repetition_count: None,
        };
        merge.plan_round();
        Ok(merge)
    }

    /// Sizes the first round for entries that are each in `repetition_count` stripes.
    pub fn expect_repetition(&mut self, repetition_count: u16) {
        let mean_share = ((self.max_keys + 1) * usize::from(repetition_count)).div_ceil(self.reached.len());
        self.entries_per_scan =
            self.entries_per_scan.max(compute_scan_length(mean_share.min(MAX_EXPECTED_SHARE)));
    }

    pub(crate) fn count_unsent_scans(&self) -> usize {
        self.unsent_stripes.len()
    }

    /// Returns a scan to run, with the index of its stripe.
    pub fn poll_scan(&mut self) -> Option<(u16, ScanRequest)> {
        let stripe_index = self.unsent_stripes.pop()?;
        let start = &self.reached[usize::from(stripe_index)];
        let settled_count = self.count_entries_below(start);
        let max_entries = self.entries_per_scan.min(self.max_keys + 1 - settled_count.min(self.max_keys));
        let request = ScanRequest {
            range: PositionRange {
                start: self.build_position(stripe_index, start),
                end: self.build_position(stripe_index, &self.end),
            },
            prefix_length: self.prefix_length,
            delimiter: self.delimiter.clone(),
            max_entries: (max_entries as u32).min(MAX_PAGE_ENTRIES),
            max_content_bytes: self.content_bytes_per_scan,
            kind: self.kind,
        };
        Some((stripe_index, request))
    }

    /// Takes the response to one scan. Call it once per scan, after draining [`ListingMerge::poll_scan`].
    pub fn handle_scan(&mut self, stripe_index: u16, response: ScanResponse) {
        let slot = self.layout.get_slot(stripe_index);
        if let Some((reached_slot, bucket_id, bound)) = response.reached.split()
            && (reached_slot, bucket_id) == (slot, self.layout.bucket_id)
        {
            let reached = &mut self.reached[usize::from(stripe_index)];
            *reached = bound.max(reached).to_vec();
        }
        self.has_full_scan |= response.entries.len() >= self.entries_per_scan;
        self.is_size_limited |= response.is_size_limited;
        self.entries.extend(response.entries);
        self.unanswered_count -= 1;
        if self.unanswered_count == 0 {
            self.compact_entries();
            if std::mem::take(&mut self.has_full_scan) {
                self.entries_per_scan *= REFETCH_GROWTH_FACTOR;
            }
            if std::mem::take(&mut self.is_size_limited) {
                self.content_bytes_per_scan =
                    (self.content_bytes_per_scan * REFETCH_GROWTH_FACTOR as u32).min(MAX_SCAN_CONTENT_BYTES);
            }
            self.plan_round();
        } else if self.entries.len() > 4 * MAX_PAGE_ENTRIES as usize || self.kind != ScanKind::Objects {
            self.compact_entries();
        }
    }

    /// Returns the page's entries and the start of the next page, once no scan is outstanding or needed.
    pub(crate) fn take_entries(&mut self) -> Option<(Vec<ListEntry>, Option<Vec<u8>>)> {
        if self.unanswered_count > 0 {
            return None;
        }
        let lowest_bound = self.reached.iter().min().unwrap_or(&self.end).clone();
        let settled_count = self.count_settled_entries();
        self.entries.truncate(settled_count.min(self.max_keys));
        let after_entries = self.entries.last().map(build_entry_end).unwrap_or_default();
        let next_start =
            if settled_count > self.max_keys { after_entries } else { after_entries.max(lowest_bound) };
        Some((std::mem::take(&mut self.entries), (next_start < self.end).then_some(next_start)))
    }

    /// Selects the stripes that may hold a missing entry of the page, or the proof that more follow.
    fn plan_round(&mut self) {
        if self.round_count == MAX_ROUND_COUNT {
            return;
        }
        self.round_count += 1;
        let required_bound = match self.entries.get(self.max_keys) {
            Some(_) => [self.entries[self.max_keys.saturating_sub(1)].build_start(), vec![0]].concat(),
            None => self.end.clone(),
        };
        let stripe_indexes = (0..self.layout.stripe_count).rev();
        self.unsent_stripes =
            stripe_indexes.filter(|&index| self.reached[usize::from(index)] < required_bound).collect();
        let max_scan_count = MAX_PAGE_CONTENT_BYTES / self.content_bytes_per_scan as usize;
        if self.unsent_stripes.len() > max_scan_count {
            self.unsent_stripes.sort_by_key(|&index| &self.reached[usize::from(index)]);
            self.unsent_stripes.truncate(max_scan_count);
        }
        self.unanswered_count = self.unsent_stripes.len();
    }

    fn compact_entries(&mut self) {
        // The stable sort merges the sorted run of each scan.
        self.entries.sort_by(|left, right| left.get_order().cmp(&right.get_order()));
        let is_first_round =
            self.round_count == 1 && self.unanswered_count == 0 && !self.delimiter.is_empty();
        let returned_count = if is_first_round { self.count_settled_entries() } else { 0 };
        self.entries.dedup_by(|left, right| left.get_order() == right.get_order());
        if returned_count > 0 {
            self.repetition_count = Some((returned_count / self.count_settled_entries()) as u16);
        }
        let mut page_bytes = 0;
        let end_index = self.entries.iter().position(|entry| {
            page_bytes += estimate_entry_bytes(entry);
            page_bytes > MAX_PAGE_BYTES
        });
        self.max_keys = end_index.map_or(self.max_keys, |index| self.max_keys.min(index.max(1)));
        self.entries.truncate(self.max_keys + 1);
    }

    fn count_settled_entries(&self) -> usize {
        self.count_entries_below(self.reached.iter().min().unwrap_or(&self.end))
    }

    /// Exact while `entries` is sorted, which it is at the start and the end of a round.
    fn count_entries_below(&self, bound: &[u8]) -> usize {
        self.entries.partition_point(|entry| entry.build_start().as_slice() < bound)
    }

    fn build_position(&self, stripe_index: u16, bound: &[u8]) -> Position {
        Position::new(self.layout.get_slot(stripe_index), self.layout.bucket_id, bound)
    }
}

/// Keys are hashed to stripes, so a stripe's share of a page is binomial. Three standard deviations above the mean make
/// a second round rare.
fn compute_scan_length(mean_share: usize) -> usize {
    mean_share + 3 * mean_share.isqrt() + 1
}

/// Returns the inclusive lower bound of the page.
fn build_start(request: &ListObjects, suffix: Option<KeySuffix>) -> Result<Vec<u8>, Error> {
    let ListObjects { prefix, delimiter, start_after, .. } = request;
    let start = match &request.continuation_token {
        Some(token) => token::decode_token(token)?,
        None if start_after.is_empty() => Vec::new(),
        // As in S3, a common prefix that is not above `start_after` is omitted with all its keys.
        None => match start_after.strip_prefix(prefix).and_then(|rest| rest.find(delimiter)) {
            Some(offset) if !delimiter.is_empty() => {
                build_prefix_end(&start_after[..prefix.len() + offset + delimiter.len()])
            }
            _ => build_successor(start_after, suffix),
        },
    };
    Ok(start.max(encode_key(prefix)))
}

fn build_entry_end(entry: &ListEntry) -> Vec<u8> {
    match entry {
        ListEntry::CommonPrefix(prefix) => build_prefix_end(prefix),
        _ => build_successor(entry.get_key(), entry.get_suffix()),
    }
}

/// Returns the lowest bound above one entry of `key`, or without a suffix the lowest key above `key`.
fn build_successor(key: &str, suffix: Option<KeySuffix>) -> Vec<u8> {
    suffix.map_or_else(|| [encode_key(key), encode_key("\0")].concat(), |suffix| suffix.build_successor(key))
}

/// Returns a bound above every key that starts with `prefix`, and below every higher key.
fn build_prefix_end(prefix: &str) -> Vec<u8> {
    [encode_key(prefix), vec![0xFF]].concat()
}
