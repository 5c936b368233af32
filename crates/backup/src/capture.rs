//! The two readers of a partition. Each builds an operation, and turns its output into entries and progress.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BulkScan, BulkScanKind, Error, HexBytes, ObjectFilter, Operation, Output, PackedRecord, Position,
    PositionRange, ReadChanges, Reply, RowContent, ShardId, ShardRequest, Timestamp, codec,
    split_relocated_bytes,
};

use crate::{FileRecord, ScannedVersion, StoredChange};

/// It exceeds the lag of `resolved_time`, and the difference between correct clocks.
pub const MAX_CLOCK_LEAD_MS: u64 = 2000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanProgress {
    /// Where the next page starts. Empty before the first.
    position: HexBytes,
    pub is_complete: bool,
    /// No page reflects a later change.
    pub time: Timestamp,
    pub version_count: u64,
    pub max_revision: u64,
    /// In the order of positions.
    pub files: Vec<FileRecord>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedProgress {
    pub(crate) cursor: Option<String>,
    /// Every change up to this time has been read.
    pub resolved_time: Option<Timestamp>,
    pub change_count: u64,
    pub max_revision: u64,
    /// See [`zonemeta_protocol::ChangePage::latest_request_time`]. Release 0.4.0 omits it.
    #[serde(default)]
    pub latest_request_time: Timestamp,
    /// See [`FeedProgress::has_backlog`].
    #[serde(skip)]
    pub backlog_end: Option<Timestamp>,
}

/// Limits `controller_time`, which follows one wrong clock while a voter is down, by this host's and the shards' times.
pub fn limit_controller_time(
    controller_time: Timestamp,
    local_time: Timestamp,
    resolved_time: Option<Timestamp>,
) -> Timestamp {
    controller_time.min(Timestamp(local_time.max(resolved_time.unwrap_or_default()).0 + MAX_CLOCK_LEAD_MS))
}

fn describe_malformed_output(expected: &str) -> Error {
    Error::invalid_argument(format!("a node sent a malformed reply; expected {expected}"))
}

impl ScanProgress {
    /// Keeps the scan that is further ahead, or of two complete ones the earlier, which restores more times.
    pub fn merge_progress(&mut self, other: ScanProgress) {
        let is_other_preferred = match (self.is_complete, other.is_complete) {
            (true, true) => other.time < self.time,
            (false, false) => other.position.0[..] > self.position.0[..],
            (_, is_other_complete) => is_other_complete,
        };
        if is_other_preferred {
            *self = other;
        }
    }

    /// Returns the request of `scan_objects`, whose records stay packed and need no bucket names.
    pub fn build_operation(&self, range: &PositionRange) -> Operation {
        let start = Position(self.position.0.to_vec().into()).max(range.start.clone());
        let scan = BulkScan {
            range: PositionRange { start, end: range.end.clone() },
            is_single_bucket: false,
            max_rows: MAX_PAGE_ENTRIES,
            kind: BulkScanKind::Objects(ObjectFilter {
                includes_relocated_bytes: true,
                ..ObjectFilter::default()
            }),
        };
        // The client routes a request that has a position by that, and ignores its shard ID.
        Operation::CallShard {
            shard_id: ShardId::CONTROLLER,
            request: Box::new(ShardRequest::BulkScan(Box::new(scan))),
        }
    }

    /// Appends a [`ScannedVersion`] to `entries` for each version in `output`.
    pub fn handle_output(
        &mut self,
        range: &PositionRange,
        output: Output,
        entries: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let Output::Reply(reply) = output else { return Err(describe_malformed_output("a Reply")) };
        let Reply::BulkPage(page) = *reply else { return Err(describe_malformed_output("a BulkPage")) };
        for row in page.rows {
            if let RowContent::Version { record, .. } = row.content {
                let packed = split_relocated_bytes(&record)
                    .and_then(|(_, packed)| PackedRecord::parse_bytes(packed))
                    .map_err(|_| describe_malformed_output("a record"))?;
                self.max_revision = self.max_revision.max(packed.stamp.revision);
                self.version_count += 1;
                codec::encode_stored_into(&ScannedVersion { position: row.position, record }, entries);
            }
        }
        (self.position, self.is_complete) = (page.reached.0[..].into(), page.reached >= range.end);
        self.time = self.time.max(page.stamp.to_time());
        Ok(())
    }
}

impl FeedProgress {
    /// Reads the changes after `time`, instead of those from the start of the hold.
    pub fn from_time(time: Timestamp) -> FeedProgress {
        FeedProgress { resolved_time: Some(time), ..FeedProgress::default() }
    }

    /// Whether it may lack a write that was acknowledged before the first read since `backlog_end` was `None`.
    pub fn has_backlog(&self) -> bool {
        self.backlog_end.is_none() || self.resolved_time < self.backlog_end
    }

    pub fn build_operation(&self, partition: &str, hold_id: u64) -> Operation {
        let start_time =
            self.resolved_time.filter(|_| self.cursor.is_none()).map(|time| Timestamp(time.0 + 1));
        Operation::ReadChanges(Box::new(ReadChanges {
            partition: partition.to_owned(),
            cursor: self.cursor.clone(),
            start_time,
            hold_id: Some(hold_id),
            ..ReadChanges::default()
        }))
    }

    pub fn handle_output(&mut self, output: Output) -> Result<Vec<StoredChange>, Error> {
        let Output::Changes(page) = output else { return Err(describe_malformed_output("a ChangePage")) };
        (self.cursor, self.resolved_time) =
            (Some(page.cursor), self.resolved_time.max(Some(page.resolved_time)));
        let backlog_end = page.backlog_end.max(page.resolved_time);
        self.backlog_end = Some(self.backlog_end.map_or(backlog_end, |time| time.min(backlog_end)));
        self.latest_request_time = self.latest_request_time.max(page.latest_request_time);
        self.change_count += page.changes.len() as u64;
        let revisions = page.changes.iter().map(|change| change.revision);
        self.max_revision = revisions.fold(self.max_revision, u64::max);
        Ok(page.changes.into_iter().map(StoredChange::from).collect())
    }
}
