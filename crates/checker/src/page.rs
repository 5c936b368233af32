//! The rules that one page of a listing must satisfy by itself.

use xxhash_rust::xxh3::xxh3_64;

use crate::collector::{Conflict, summarize_event};
use crate::interval::Interval;
use crate::{EventSummary, ListCall, RecordedPage, ViolationKind};

/// A valid page without its objects, which become events of their keys.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct PageSummary {
    pub interval: Interval,
    pub prefix: String,
    pub delimiter: String,
    pub start_after: String,
    pub max_keys: u32,
    pub token_digest: Option<u64>,
    pub next_token_digest: Option<u64>,
    /// Among both objects and common prefixes.
    pub first_entry: Option<String>,
    pub last_entry: Option<String>,
    pub common_prefixes: Vec<String>,
    /// Sorted.
    key_digests: Vec<u64>,
}

/// Returns the common prefix that `key` collapses into, if any.
pub fn find_common_prefix<'a>(key: &'a str, prefix: &str, delimiter: &str) -> Option<&'a str> {
    if delimiter.is_empty() {
        return None;
    }
    let offset = key.strip_prefix(prefix)?.find(delimiter)?;
    Some(&key[..prefix.len() + offset + delimiter.len()])
}

impl PageSummary {
    /// Fails with the offending entry, which is empty if the page as a whole is invalid.
    pub fn from_page<'a>(
        interval: Interval,
        call: &ListCall,
        page: &'a RecordedPage,
    ) -> Result<PageSummary, (&'a str, Conflict)> {
        let keys: Vec<&str> = page.objects.iter().map(|object| object.key.as_str()).collect();
        let common_prefixes: Vec<&str> = page.common_prefixes.iter().map(String::as_str).collect();
        let mut key_digests: Vec<u64> = keys.iter().map(|key| xxh3_64(key.as_bytes())).collect();
        key_digests.sort_unstable();
        let entries = || keys.iter().chain(&common_prefixes);
        let summary = PageSummary {
            interval,
            prefix: call.prefix.clone(),
            delimiter: call.delimiter.clone(),
            start_after: call.start_after.clone(),
            max_keys: call.max_keys,
            token_digest: call.token_digest,
            next_token_digest: page.next_token_digest,
            first_entry: entries().min().map(|entry| entry.to_string()),
            last_entry: entries().max().map(|entry| entry.to_string()),
            common_prefixes: page.common_prefixes.clone(),
            key_digests,
        };
        summary.check_size().map_err(|conflict| ("", conflict))?;
        summary.check_entries(&keys, false)?;
        summary.check_entries(&common_prefixes, true)?;
        Ok(summary)
    }

    pub fn contains_object(&self, key: &str) -> bool {
        self.key_digests.binary_search(&xxh3_64(key.as_bytes())).is_ok()
    }

    pub fn build_conflict(&self, kind: ViolationKind, message: impl Into<String>) -> Conflict {
        Conflict::new(kind, message, [self.build_summary()])
    }

    pub fn build_summary(&self) -> EventSummary {
        let Self { prefix, delimiter, start_after, max_keys, first_entry, last_entry, .. } = self;
        let description = format!(
            "list_objects prefix={prefix:?} delimiter={delimiter:?} start_after={start_after:?} \
             max_keys={max_keys} has_token={}: entries {first_entry:?} to {last_entry:?}, is_complete={}",
            self.token_digest.is_some(),
            self.next_token_digest.is_none(),
        );
        summarize_event(self.interval, description)
    }

    fn check_size(&self) -> Result<(), Conflict> {
        let entry_count = self.key_digests.len() + self.common_prefixes.len();
        let message = if entry_count > self.max_keys as usize {
            format!("the page has {entry_count} entries; max_keys is {}", self.max_keys)
        } else if self.max_keys == 0 && self.next_token_digest.is_some() {
            "the page has a continuation token; max_keys is 0".to_owned()
        } else {
            return Ok(());
        };
        Err(self.build_conflict(ViolationKind::ListingParameters, message))
    }

    fn check_entries<'a>(
        &self,
        entries: &[&'a str],
        are_common_prefixes: bool,
    ) -> Result<(), (&'a str, Conflict)> {
        if let Some(pair) = entries.windows(2).find(|pair| pair[0] >= pair[1]) {
            let message = format!("the entry follows {:?}; expected strictly ascending order", pair[0]);
            return Err((pair[1], self.build_conflict(ViolationKind::ListingOrder, message)));
        }
        for &entry in entries {
            let expected_common_prefix = are_common_prefixes.then_some(entry);
            let message = if !entry.starts_with(&self.prefix) {
                "the entry does not start with prefix"
            } else if self.token_digest.is_none() && entry <= self.start_after.as_str() {
                "the entry is not above start_after"
            } else if find_common_prefix(entry, &self.prefix, &self.delimiter) != expected_common_prefix {
                "the entry is not collapsed at the first delimiter after prefix"
            } else {
                continue;
            };
            return Err((entry, self.build_conflict(ViolationKind::ListingParameters, message)));
        }
        Ok(())
    }
}
