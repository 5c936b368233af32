//! Counts what new lifecycle rules would expire at once.

use std::collections::BTreeSet;

use anyhow::Result;
use zonemeta_client::Client;
use zonemeta_protocol::{
    LifecycleAges, LifecycleRule, ListObjects, ListUploads, ListVersions, ObjectVersion, Timestamp,
    encode_key,
};

/// What is due by the new rules, and not by the current ones.
#[derive(Debug, Default, serde::Serialize)]
pub struct ExpiryPreview {
    object_count: u64,
    object_bytes: u64,
    /// Includes delete markers that are not the latest version.
    noncurrent_count: u64,
    noncurrent_bytes: u64,
    upload_count: u64,
}

impl ExpiryPreview {
    pub fn is_empty(&self) -> bool {
        self.object_count + self.noncurrent_count + self.upload_count == 0
    }
}

impl std::fmt::Display for ExpiryPreview {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ExpiryPreview { object_count, object_bytes, noncurrent_count, noncurrent_bytes, upload_count } =
            self;
        write!(
            formatter,
            "the new rules would expire at once: {object_count} current records ({object_bytes} bytes), \
             {noncurrent_count} noncurrent versions ({noncurrent_bytes} bytes) and {upload_count} uploads"
        )
    }
}

struct Counter<'a> {
    current_rules: &'a [LifecycleRule],
    new_rules: &'a [LifecycleRule],
    now_ms: u64,
    preview: ExpiryPreview,
}

impl Counter<'_> {
    fn becomes_due(&self, key: &str, start: Timestamp, select_age: fn(LifecycleAges) -> u64) -> bool {
        let encoded_key = encode_key(key);
        let is_due = |rules| {
            start.0.saturating_add(select_age(LifecycleAges::from_encoded_key(rules, &encoded_key)))
                <= self.now_ms
        };
        is_due(self.new_rules) && !is_due(self.current_rules)
    }

    /// `previous` is the preceding entry of the listing.
    fn count_version(&mut self, version: &ObjectVersion, previous: Option<&ObjectVersion>) {
        let (key, modified_at, size) =
            (&version.key, version.record.modified_at, version.record.content.size);
        if let Some(successor) = previous.filter(|previous| previous.key == *key) {
            let noncurrent_at = modified_at.max(successor.record.modified_at);
            if self.becomes_due(key, noncurrent_at, |ages| ages.noncurrent_ms) {
                self.preview.noncurrent_count += 1;
                self.preview.noncurrent_bytes = self.preview.noncurrent_bytes.saturating_add(size);
            }
        } else if !version.is_delete_marker && self.becomes_due(key, modified_at, |ages| ages.record_ms) {
            self.preview.object_count += 1;
            self.preview.object_bytes = self.preview.object_bytes.saturating_add(size);
        }
    }

    async fn count_versions(&mut self, client: &Client, mut listing: ListObjects) -> Result<()> {
        let mut previous = None;
        loop {
            let request =
                ListVersions { listing: listing.clone(), start_after_version: None, include_content: false };
            let page = client.list_versions(request).await?;
            for version in page.versions {
                self.count_version(&version, previous.as_ref());
                previous = Some(version);
            }
            let Some(token) = page.next_continuation_token else { return Ok(()) };
            listing.continuation_token = Some(token);
        }
    }

    async fn count_uploads(&mut self, client: &Client, mut listing: ListObjects) -> Result<()> {
        loop {
            let page = client
                .list_uploads(ListUploads { listing: listing.clone(), start_after_upload_id: None })
                .await?;
            for upload in page.uploads {
                let is_due = self.becomes_due(&upload.key, upload.created_at, |ages| ages.upload_ms);
                self.preview.upload_count += u64::from(is_due);
            }
            let Some(token) = page.next_continuation_token else { return Ok(()) };
            listing.continuation_token = Some(token);
        }
    }
}

/// Lists the keys under the rules that `bucket` does not have yet. Ages are measured by the local clock.
pub async fn preview_expiry(
    client: &Client,
    bucket: &str,
    new_rules: &[LifecycleRule],
) -> Result<ExpiryPreview> {
    LifecycleRule::validate_rules(new_rules)?;
    let current_rules = &client.get_bucket(bucket).await?.lifecycle_rules;
    let now_ms = jiff::Timestamp::now().as_millisecond() as u64;
    let mut counter = Counter { current_rules, new_rules, now_ms, preview: ExpiryPreview::default() };
    let added_rules = new_rules.iter().filter(|rule| !rule.is_paused && !current_rules.contains(rule));
    let mut prefixes = Vec::from_iter(BTreeSet::from_iter(added_rules.map(|rule| rule.prefix.clone())));
    prefixes.dedup_by(|later, earlier| later.starts_with(&*earlier));
    for prefix in prefixes {
        let listing = ListObjects { bucket: bucket.to_owned(), prefix, ..ListObjects::default() };
        if new_rules.iter().any(|rule| rule.expire_after_s.or(rule.noncurrent_after_s).is_some()) {
            counter.count_versions(client, listing.clone()).await?;
        }
        counter.count_uploads(client, listing).await?;
    }
    Ok(counter.preview)
}
