//! How far each part of a partition's changes has been read.
//!
//! A cursor names positions and stamps, and no shard or node. It has one range for each shard that its reader has met.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use zonemeta_protocol::token::{decode_checked, describe_invalid_text, encode_checked};
use zonemeta_protocol::{
    BucketId, ClusterId, ClusterMap, CommitStamp, Error, ErrorCode, MAX_CURSOR_BYTES, Partition, Position,
    PositionRange, ReadChanges, Timestamp, codec,
};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RangeProgress {
    /// Every change below this stamp has been returned.
    pub stamp: CommitStamp,
    /// `None` until the range's shard has answered. No encoded cursor has such a range.
    pub era: Option<u64>,
    /// Whether the bucket is deleted, and all its changes in the range have been returned.
    pub is_finished: bool,
    /// Whether the current pass is over for the range, because it has caught up, failed or met `blocking_id`. This and the
    /// following fields are not encoded.
    pub is_polled: bool,
    pub has_failed: bool,
    /// The range has passed the creation of every bucket up to this ID. See [`super::recreation_order`].
    pub passed_id: BucketId,
    /// The recreated bucket at whose change the range has stopped.
    pub blocking_id: Option<BucketId>,
    /// See [`zonemeta_protocol::ChangePage::backlog_end`]. `None` if it is unknown.
    pub backlog_end: Option<CommitStamp>,
}

/// The lowest stamp to return, then each range's start, stamp, era and `is_finished`. Users store the encoding, so its layout
/// is fixed. Once every range has passed that stamp, [`compute_cluster_tag`] replaces it.
type EncodedCursor = (CommitStamp, Vec<(Position, CommitStamp, u64, bool)>);

/// Exceeds every cluster tag: 20 minutes after the Unix epoch.
const CLUSTER_TAG_LIMIT: u64 = 1 << 40;

/// Returns a stamp that identifies a cluster. It precedes every change, so a release that takes it for a start ignores it.
/// It is odd, which the stamp of no `start_time` is.
fn compute_cluster_tag(cluster_id: ClusterId) -> CommitStamp {
    CommitStamp((cluster_id.0 % (CLUSTER_TAG_LIMIT / 2)) * 2 + 1)
}

pub(super) struct ChangeCursor {
    cluster_tag: Option<CommitStamp>,
    pub partition: Partition,
    /// No change below this stamp is returned. It can be in the future.
    pub start: CommitStamp,
    /// By the first position of the partition in each range, which ends at the next one.
    pub ranges: BTreeMap<Position, RangeProgress>,
}

impl ChangeCursor {
    pub fn from_request(request: &ReadChanges, map: &ClusterMap) -> Result<ChangeCursor, Error> {
        let partition = Partition::decode(&request.partition)?;
        let cluster_tag = Some(compute_cluster_tag(map.cluster_id));
        if let Some(text) = &request.cursor {
            let cursor = ChangeCursor::decode(partition, text).ok_or_else(|| {
                describe_invalid_text("cursor", text, "the cursor of an earlier page of this partition")
            })?;
            if cursor.cluster_tag.is_some() && cursor.cluster_tag != cluster_tag {
                let message = "cursor is from another cluster, such as the source of a restore; get a new cursor, then scan the objects";
                return Err(Error::new(ErrorCode::CursorExpired, message));
            }
            return Ok(ChangeCursor { cluster_tag, ..cursor });
        }
        let start = request.start_time.map(CommitStamp::from_time).unwrap_or_default();
        let (mut ranges, mut position) = (BTreeMap::new(), &partition.range.start);
        while let Some(range) = partition.find_next_range(position) {
            position = &map.shards[map.find_shard_index(&range.start)].range.end;
            ranges.insert(range.start, RangeProgress::default());
        }
        if ranges.is_empty() {
            return Err(describe_invalid_text(
                "partition",
                &request.partition,
                "one that holds part of its bucket",
            ));
        }
        Ok(ChangeCursor { cluster_tag, partition, start, ranges })
    }

    fn decode(partition: Partition, text: &str) -> Option<ChangeCursor> {
        let payload = decode_checked(text, &build_domain(&partition))?;
        let (start, ranges): EncodedCursor = codec::decode(&payload).ok()?;
        let is_valid = ranges.first()?.0 == partition.find_next_range(&partition.range.start)?.start
            && ranges
                .iter()
                .all(|(position, ..)| position.is_valid_boundary() && partition.contains(position));
        let ranges = ranges.into_iter().map(|(position, stamp, era, is_finished)| {
            (position, RangeProgress { stamp, era: Some(era), is_finished, ..RangeProgress::default() })
        });
        let cluster_tag = Some(start).filter(|start| start.0 < CLUSTER_TAG_LIMIT && start.0 % 2 == 1);
        let start = if cluster_tag.is_some() { CommitStamp::default() } else { start };
        is_valid.then(|| ChangeCursor { cluster_tag, partition, start, ranges: ranges.collect() })
    }

    /// Requires that every range has an era.
    pub fn encode(&self) -> Result<String, Error> {
        let ranges = self.ranges.iter().map(|(position, progress)| {
            let era = progress.era.expect("every shard has answered");
            (position.clone(), progress.stamp, era, progress.is_finished)
        });
        let cluster_tag = self
            .cluster_tag
            .filter(|&tag| self.ranges.values().all(|range| range.stamp >= self.start.max(tag)));
        let cursor: EncodedCursor = (cluster_tag.unwrap_or(self.start), ranges.collect());
        let text = encode_checked(&codec::encode(&cursor), &build_domain(&self.partition));
        if text.len() > MAX_CURSOR_BYTES {
            return Err(Error::invalid_argument(format!(
                "partition has {} shards, whose cursor exceeds {MAX_CURSOR_BYTES} bytes; list more partitions, and start \
                 each just after the latest resolved_time",
                self.ranges.len()
            )));
        }
        Ok(text)
    }

    pub fn get_range(&self, start: &Position) -> PositionRange {
        let next_start = self.ranges.range((Excluded(start), Unbounded)).next().map(|(position, _)| position);
        PositionRange { start: start.clone(), end: next_start.unwrap_or(&self.partition.range.end).clone() }
    }

    /// Makes the positions from `end` on of the range at `start` a range of their own, with the same progress.
    pub fn split_range(&mut self, start: &Position, end: &Position) {
        let previous_end = self.get_range(start).end;
        if *end < previous_end
            && let Some(remainder) =
                self.partition.find_next_range(end).filter(|range| range.start < previous_end)
        {
            self.ranges.insert(remainder.start, self.ranges[start]);
        }
    }

    pub fn compute_backlog_end(&self) -> Timestamp {
        let convert_end =
            |range: &RangeProgress| range.backlog_end.map_or(Timestamp(u64::MAX), CommitStamp::to_time);
        self.ranges.values().map(convert_end).max().unwrap_or_default()
    }

    pub fn compute_resolved_time(&self) -> Timestamp {
        let iter_stamps = |is_finished| {
            self.ranges
                .values()
                .filter(move |range| range.is_finished == is_finished)
                .map(|range| range.stamp)
        };
        match iter_stamps(false).min() {
            Some(stamp) => Timestamp(stamp.to_time().0.saturating_sub(1)),
            None => iter_stamps(true).max().unwrap_or_default().to_time(),
        }
    }
}

pub(super) fn is_valid_cursor(partition: &str, cursor: &str) -> bool {
    Partition::decode(partition).is_ok_and(|partition| ChangeCursor::decode(partition, cursor).is_some())
}

/// Whether `cursor` is at or after `end_cursor` at every position of `partition`. False if one of them is invalid.
pub(crate) fn has_reached_cursor(partition: &str, cursor: &str, end_cursor: &str) -> bool {
    let decode = |text| ChangeCursor::decode(Partition::decode(partition).ok()?, text);
    let Some((cursor, end)) = decode(cursor).zip(decode(end_cursor)) else { return false };
    cursor.ranges.keys().chain(end.ranges.keys()).all(|position| {
        let [reached, end] = [&cursor, &end].map(|cursor| {
            cursor
                .ranges
                .range(..=position)
                .next_back()
                .expect("both start at the partition's first position")
                .1
        });
        reached.is_finished || reached.stamp >= end.stamp
    })
}

/// A cursor decodes only with its own partition.
fn build_domain(partition: &Partition) -> String {
    format!("Cursor {}", partition.encode())
}
