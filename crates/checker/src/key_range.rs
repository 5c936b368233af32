//! Results that concern a range of keys: listings and the emptiness of a bucket.
//!
//! A result that says "no object here" becomes an absent read of each key in its range, which that
//! key's check then linearizes. A result that says "some object here" is checked against the intervals
//! in which each key may have been present.

use std::ops::{ControlFlow, Range};

use rustc_hash::FxHashMap;

use crate::ViolationKind;
use crate::bucket::{BucketEvent, BucketResult, BucketTimeline};
use crate::collector::Conflict;
use crate::interval::{HullTree, Interval};
use crate::key::{KeyCall, KeyEvent, KeyLog};
use crate::page::{PageSummary, find_common_prefix};

/// Bounds the memory that a grossly wrong listing takes. Keys beyond the limit are not checked.
const MAX_ABSENT_READS_PER_RANGE: usize = 10_000;

/// What one page or bucket event implies.
#[derive(Default)]
pub struct RangeFindings {
    /// With the index of the key.
    pub absent_reads: Vec<(usize, KeyEvent)>,
    /// With the key or common prefix.
    pub conflicts: Vec<(String, Conflict)>,
}

/// Where a page starts.
#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    /// `start_after`, or the last entry of the preceding pages.
    after: &'a str,
    /// Tokens are opaque, so any page that was read in this interval, up to and including the current
    /// one, may have scanned the keys between `after` and the next entry.
    interval: Interval,
}

/// Returns the cursor of each of `pages`, which must be sorted. A page has none if the history lacks the
/// page that returned its token.
pub fn resolve_cursors(pages: &[PageSummary]) -> Vec<Option<Cursor<'_>>> {
    // Equal tokens encode equal positions, so every page that returned a token is a valid predecessor.
    let mut continuations: FxHashMap<(u64, &str, &str), Cursor> = FxHashMap::default();
    let mut cursors = Vec::with_capacity(pages.len());
    for page in pages {
        let (prefix, delimiter, interval) = (page.prefix.as_str(), page.delimiter.as_str(), page.interval);
        let cursor = match page.token_digest {
            None => Some(Cursor { after: &page.start_after, interval }),
            Some(token) => continuations
                .get(&(token, prefix, delimiter))
                .map(|cursor| Cursor { interval: cursor.interval.compute_hull(interval), ..*cursor }),
        };
        let next_cursor = page.last_entry.as_deref().map(|after| Cursor { after, interval }).or(cursor);
        if let (Some(token), Some(next_cursor)) = (page.next_token_digest, next_cursor) {
            continuations.insert((token, prefix, delimiter), next_cursor);
        }
        cursors.push(cursor);
    }
    cursors
}

pub struct KeyRangeIndex<'a> {
    /// Sorted by key.
    keys: &'a [(String, KeyLog)],
    /// For each key, the sorted, disjoint intervals in which it may have been present.
    presence: Vec<Vec<Interval>>,
    presence_hulls: HullTree,
}

impl<'a> KeyRangeIndex<'a> {
    pub fn new(keys: &'a [(String, KeyLog)], presence: Vec<Vec<Interval>>) -> KeyRangeIndex<'a> {
        let hulls = presence
            .iter()
            .map(|intervals| intervals.iter().copied().fold(Interval::EMPTY, Interval::compute_hull));
        KeyRangeIndex { keys, presence_hulls: HullTree::new(hulls), presence }
    }

    pub fn check_bucket_event(&self, event: &BucketEvent, timeline: &BucketTimeline) -> RangeFindings {
        let mut findings = RangeFindings::default();
        let range = 0..self.keys.len();
        if event.result.implies_absence() {
            // The second read catches a put that is concurrent with the deletion, and so could follow the first.
            let absence_end =
                timeline.find_absence_end(event.interval).map(|end| Interval { start: end, end });
            let call = KeyCall::BucketAbsent { call_interval: event.interval };
            for interval in std::iter::once(event.interval).chain(absence_end) {
                self.add_absent_reads(range.clone(), interval, &mut findings, |_| Some(call));
            }
        } else if event.result == BucketResult::BucketNotEmpty
            && !self.may_contain_object(range, event.interval)
        {
            let message = "delete_bucket returned bucket_not_empty, but no key was present during the call";
            let conflict = Conflict::new(ViolationKind::BucketEmptiness, message, [event.build_summary()]);
            findings.conflicts.push((String::new(), conflict));
        }
        findings
    }

    pub fn check_page(&self, page: &PageSummary, cursor: Option<Cursor>) -> RangeFindings {
        let mut findings = RangeFindings::default();
        if page.max_keys == 0 {
            return findings;
        }
        if let Some(cursor) = cursor {
            self.check_page_start(page, cursor, &mut findings);
        }
        let Some((first_entry, last_entry)) = page.first_entry.as_ref().zip(page.last_entry.as_ref()) else {
            return findings;
        };
        let mut start = self.count_keys_below(first_entry);
        for common_prefix in &page.common_prefixes {
            let range = self.find_prefix_range(common_prefix);
            self.add_unlisted_reads(page, start..range.start, page.interval, &mut findings);
            start = range.end;
            if !self.may_contain_object(range, page.interval) {
                let message = "no key under the common prefix was present during the call";
                let conflict = page.build_conflict(ViolationKind::ListingEmptyCommonPrefix, message);
                findings.conflicts.push((common_prefix.clone(), conflict));
            }
        }
        let end = match page.next_token_digest {
            Some(_) => self.count_keys_below(last_entry),
            None => self.find_prefix_range(&page.prefix).end,
        };
        self.add_unlisted_reads(page, start..end, page.interval, &mut findings);
        findings
    }

    /// Checks the range between `cursor` and the first entry of `page`.
    fn check_page_start(&self, page: &PageSummary, cursor: Cursor, findings: &mut RangeFindings) {
        let prefix_range = self.find_prefix_range(&page.prefix);
        let end = match &page.first_entry {
            Some(entry) if entry.as_str() <= cursor.after => {
                let message =
                    format!("the entry is not above {:?}, where the preceding page ended", cursor.after);
                let conflict = page.build_conflict(ViolationKind::ListingOrder, message);
                return findings.conflicts.push((entry.clone(), conflict));
            }
            Some(entry) => self.count_keys_below(entry),
            None if page.next_token_digest.is_none() => prefix_range.end,
            None => return,
        };
        let start = match find_common_prefix(cursor.after, &page.prefix, &page.delimiter) {
            Some(common_prefix) => self.find_prefix_range(common_prefix).end,
            None => self.keys.partition_point(|(key, _)| key.as_str() <= cursor.after),
        };
        self.add_unlisted_reads(page, start.max(prefix_range.start)..end, cursor.interval, findings);
    }

    fn add_unlisted_reads(
        &self,
        page: &PageSummary,
        range: Range<usize>,
        interval: Interval,
        findings: &mut RangeFindings,
    ) {
        self.add_absent_reads(range, interval, findings, |key| {
            let has_common_prefix = find_common_prefix(key, &page.prefix, &page.delimiter).is_some();
            (!page.contains_object(key)).then_some(KeyCall::Unlisted { has_common_prefix })
        });
    }

    /// Skips a key that was certainly absent at either end of `interval`: that read constrains nothing.
    fn add_absent_reads(
        &self,
        range: Range<usize>,
        interval: Interval,
        findings: &mut RangeFindings,
        build_call: impl Fn(&str) -> Option<KeyCall>,
    ) {
        let reads = &mut findings.absent_reads;
        let _ = self.presence_hulls.visit_leaves(&range, &|hull| hull.contains(interval), &mut |index| {
            if reads.len() >= MAX_ABSENT_READS_PER_RANGE {
                return ControlFlow::Break(());
            }
            reads.extend(build_call(&self.keys[index].0).map(|call| (index, KeyEvent { interval, call })));
            ControlFlow::Continue(())
        });
    }

    fn may_contain_object(&self, range: Range<usize>, interval: Interval) -> bool {
        let mut stop_if_present = |index: usize| {
            let presence = &self.presence[index];
            match presence.get(presence.partition_point(|present| present.end < interval.start)) {
                Some(present) if present.overlaps(interval) => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            }
        };
        self.presence_hulls
            .visit_leaves(&range, &|hull| hull.overlaps(interval), &mut stop_if_present)
            .is_break()
    }

    fn count_keys_below(&self, bound: &str) -> usize {
        self.keys.partition_point(|(key, _)| key.as_str() < bound)
    }

    fn find_prefix_range(&self, prefix: &str) -> Range<usize> {
        let start = self.count_keys_below(prefix);
        start..start + self.keys[start..].partition_point(|(key, _)| key.starts_with(prefix))
    }
}
