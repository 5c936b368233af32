//! Finds the buckets that have rules and rows in the shard, but no progress.
//!
//! Writes create the progress that they need, but a leader change, a split or a recovery can lose it. Each leader therefore
//! looks for such buckets at its start and once a day. That takes a seek for each stripe with rows, and none for the others.

use std::time::Duration;

use zonemeta_protocol::{BucketId, MonotonicTime, PositionRange, STRIPE_PREFIX_BYTES};
use zonemeta_replication::MachineContext;
use zonemeta_storage::{RowReader, ScanEnd, ScanStep, StorageError, StorageResult};

use super::LifecycleRead;
use super::progress::MAX_PASS_INTERVAL_MS;
use super::scan::{FAMILIES, INCOMPLETE_SCAN_ROW_COUNT, MAX_STEP_ROW_COUNT, SEEK_ROW_COUNT};
use crate::machine::{ObjectMachine, ReadResult};
use crate::rows::encode_position_key;
use crate::usage::StripeId;

const MAX_PAGE_STRIPE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct Discovery {
    /// The next row key. `None` between two discoveries.
    cursor: Option<Vec<u8>>,
    /// Whether a discovery must start after the running one.
    is_requested: bool,
    is_reading: bool,
    /// The time of the next page, or of the next discovery. `None` before the first tick after a request.
    due_at: Option<MonotonicTime>,
}

impl Discovery {
    /// Whether a bucket without progress can have due rows.
    pub fn is_running(&self) -> bool {
        self.is_requested || self.cursor.is_some()
    }
}

#[derive(Default)]
pub(crate) struct DiscoveryPage {
    /// One for each stripe and family with a row.
    bucket_ids: Vec<BucketId>,
    row_count: u64,
    /// `None` at the end.
    cursor: Option<Vec<u8>>,
}

fn read_discovery_page(
    reader: &dyn RowReader,
    range: &PositionRange,
    cursor: &[u8],
) -> StorageResult<DiscoveryPage> {
    let mut page = DiscoveryPage::default();
    for family in FAMILIES {
        let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(family, bound));
        let start = start.as_slice().max(cursor);
        if *start >= *end || page.cursor.is_some() {
            continue;
        }
        let scan_end = reader.scan(start, &end, &mut |key, _| {
            if page.bucket_ids.len() == MAX_PAGE_STRIPE_COUNT {
                page.cursor = Some(key.to_vec());
                return ScanStep::Stop;
            }
            page.bucket_ids.push(StripeId::from_position(&key[1..]).get_bucket_id());
            ScanStep::Seek([&key[..=STRIPE_PREFIX_BYTES], &[0xFF]].concat())
        })?;
        if let ScanEnd::Incomplete(key) = scan_end {
            (page.cursor, page.row_count) = (Some(key), INCOMPLETE_SCAN_ROW_COUNT);
        }
    }
    page.row_count += SEEK_ROW_COUNT * page.bucket_ids.len() as u64;
    Ok(page)
}

impl ObjectMachine {
    fn lacks_progress(&self, bucket_id: BucketId) -> bool {
        self.buckets.lifecycle_progress.find_progress(bucket_id).is_none()
            && self.find_rule_settings(bucket_id).is_some()
    }

    /// Has no effect if every bucket with rules has its progress.
    pub(super) fn request_discovery(&mut self) {
        if self.buckets.iter_descriptors(BucketId(0)).any(|(bucket_id, _)| self.lacks_progress(bucket_id)) {
            (self.lifecycle.discovery.is_requested, self.lifecycle.discovery.due_at) = (true, None);
        }
    }

    /// Starts the next page, if that is due.
    pub(super) fn advance_discovery(&mut self, context: &mut MachineContext<'_>) {
        let (discovery, now) = (&mut self.lifecycle.discovery, context.now.monotonic);
        if discovery.is_reading || discovery.due_at.is_some_and(|due_at| now < due_at) {
            return;
        } else if discovery.due_at.is_some() && !discovery.is_running() {
            self.request_discovery();
        }
        let discovery = &mut self.lifecycle.discovery;
        if discovery.cursor.is_none() && std::mem::take(&mut discovery.is_requested) {
            discovery.cursor = Some(Vec::new());
        }
        let Some(cursor) = discovery.cursor.clone() else {
            discovery.due_at = Some(now + Duration::from_millis(MAX_PASS_INTERVAL_MS));
            return;
        };
        discovery.is_reading = true;
        let range = self.range.clone();
        context.effects.bulk_reads.push(Box::new(move |reader| {
            let page = match read_discovery_page(reader, &range, &cursor) {
                // The page is repeated until the block is repaired.
                Err(StorageError::DamagedRows(_)) => DiscoveryPage {
                    bucket_ids: Vec::new(),
                    row_count: 4 * MAX_STEP_ROW_COUNT,
                    cursor: Some(cursor),
                },
                result => result?,
            };
            Ok(Box::new(ReadResult::Lifecycle(LifecycleRead::Discovery(page))))
        }));
    }

    pub(super) fn handle_discovery_page(
        &mut self,
        context: &mut MachineContext<'_>,
        mut page: DiscoveryPage,
    ) {
        page.bucket_ids.retain(|&bucket_id| self.lacks_progress(bucket_id));
        self.lifecycle.changed_ids.extend(page.bucket_ids);
        let paid_at = self.lifecycle.pacer.charge_step(context.now.monotonic, page.row_count, 0);
        let discovery = &mut self.lifecycle.discovery;
        (discovery.cursor, discovery.is_reading) = (page.cursor, false);
        discovery.due_at = discovery.cursor.is_some().then_some(paid_at);
        self.advance_discovery(context);
    }
}
