//! Reads a page of a partition's changes from the logs of its shards.
//!
//! A round divides the rest of the page among the ranges that lag most, so only a wait for a [recreation](super::recreation_order)
//! discards what is read. A pass has
//! as many rounds as it takes to find a change, or to catch up with every range.

use std::time::Duration;

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    Change, ChangeGap, ChangeLogPage, ChangeLogReply, ChangeLogRequest, ChangePage, CommitStamp, Error,
    ErrorCode, MAX_CHANGE_PAGE_BYTES, Output, Partition, Position, ReadChanges, Reply, ShardRequest,
    Timestamp, iter_logged_changes,
};

use super::change_cursor::{ChangeCursor, RangeProgress};
use super::context::Context;
use super::event::{Event, Step};
use super::partitions::{build_unknown_partition_error, has_layout, resolve_partition_bucket};
use super::recreation_order::RecreationOrder;
use crate::errors::build_protocol_error;
use crate::options::Options;
use crate::routing::call::{CallRequest, CallResult};

const MAX_ROUND_RANGE_COUNT: usize = 64;
/// Further rounds give the unused shares of a page to the ranges that have more changes.
const MAX_FILLING_ROUND_COUNT: u32 = 3;
/// After this time, the changes of the other shards are returned without those of an unavailable one.
const SHARD_TIMEOUT: Duration = Duration::from_secs(1);
/// No pass or optional round starts in the last quarter of the timeout, up to this duration.
const MAX_RESERVED_TIME: Duration = Duration::from_secs(1);

pub(crate) struct ReadChangesTask {
    request: ReadChanges,
    reader: Option<PageReader>,
}

impl ReadChangesTask {
    pub fn new(request: ReadChanges) -> ReadChangesTask {
        ReadChangesTask { request, reader: None }
    }

    /// Whether the operation's estimated memory omits its page.
    pub fn has_wait(&self) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.request.wait_ms > 0)
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Some(reader) = &mut self.reader else {
            // A cursor identifies its cluster.
            if self.request.cursor.is_none()
                && let Some(bucket) = Partition::decode(&self.request.partition)?.bucket
            {
                let Some(entry) = resolve_partition_bucket(context, &bucket, event) else { return Ok(None) };
                // Only the shards know whether a purged bucket has left changes or a gap.
                if !has_layout(&entry, bucket.layout) && entry.purged.max_version == 0 {
                    return Err(build_unknown_partition_error(&bucket.name));
                }
            }
            self.reader = Some(PageReader::new(context, std::mem::take(&mut self.request))?);
            return self.handle_event(context, Event::Start);
        };
        match event {
            Event::CallFinished { tag, result } => reader.handle_result(context, tag, result)?,
            Event::Catalog { entry, .. } => reader.order.handle_entry(&entry),
            _ => return if reader.start_round(context) { Ok(None) } else { reader.finish_page() },
        }
        if reader.unanswered_count == 0 { reader.finish_round(context) } else { Ok(None) }
    }
}

/// A shard's answer in the current round.
struct ReceivedPage {
    start: Position,
    page: ChangeLogPage,
    /// Each with its stamp and the estimate of its memory.
    changes: Vec<(CommitStamp, usize, Change)>,
}

struct PageReader {
    request: ReadChanges,
    cursor: ChangeCursor,
    changes: Vec<Change>,
    /// The sort moves no change across this index, because a recreated bucket's follow its predecessor's there.
    sorted_count: usize,
    decoded_bytes: usize,
    latest_request_time: Timestamp,
    order: RecreationOrder,
    received_pages: Vec<ReceivedPage>,
    /// Whether a range has stopped at a selected change, and not only at the limit of a shard's scan.
    has_next_change: bool,
    /// By tag, the start of each range in the current round.
    called_ranges: Vec<Position>,
    unanswered_count: usize,
    /// The rounds that have ended with a change on the page.
    filling_round_count: u32,
    /// Why a shard has not answered in the current pass.
    shard_error: Option<Error>,
    /// The operation's remaining time at which optional work ends, and that at which the wait ends.
    reserved_time: Duration,
    time_after_wait: Duration,
}

impl PageReader {
    fn new(context: &Context, request: ReadChanges) -> Result<PageReader, Error> {
        let timeout = context.get_remaining_time();
        Ok(PageReader {
            cursor: ChangeCursor::from_request(&request, &context.get_map())?,
            changes: Vec::new(),
            sorted_count: 0,
            decoded_bytes: 0,
            latest_request_time: Timestamp::default(),
            order: RecreationOrder::default(),
            received_pages: Vec::new(),
            has_next_change: false,
            called_ranges: Vec::new(),
            unanswered_count: 0,
            filling_round_count: 0,
            shard_error: None,
            reserved_time: MAX_RESERVED_TIME.min(timeout / 4),
            time_after_wait: timeout.saturating_sub(Duration::from_millis(request.wait_ms.into())),
            request,
        })
    }

    /// Returns the number of changes and of bytes for which the page has room.
    fn compute_capacity(&self) -> (u32, u32) {
        let max_changes = self.request.max_changes.unwrap_or(MAX_PAGE_ENTRIES);
        let free_bytes = (MAX_CHANGE_PAGE_BYTES as usize).saturating_sub(self.decoded_bytes);
        (max_changes.saturating_sub(self.changes.len() as u32), free_bytes as u32)
    }

    /// Returns false if the pass is over.
    fn start_round(&mut self, context: &mut Context) -> bool {
        self.order.start_round();
        let ranges = self.cursor.ranges.iter().filter(|(_, range)| !range.is_polled && !range.is_finished);
        let mut ranges: Vec<_> = ranges.collect();
        ranges.sort_by_key(|(_, range)| (range.era.is_some(), range.stamp));
        // A first page fixes the start of every range, or a later one could not detect a gap.
        let new_count = ranges.partition_point(|(_, range)| range.era.is_none());
        ranges.truncate(new_count.max(MAX_ROUND_RANGE_COUNT));
        let (free_count, free_bytes) = self.compute_capacity();
        let range_count = ranges.len() as u32;
        for (&(start, progress), index) in ranges.iter().zip(0..) {
            let request = ChangeLogRequest {
                range: self.cursor.get_range(start),
                bucket_id: self.cursor.partition.bucket.as_ref().map(|bucket| bucket.layout.bucket_id),
                start: progress.stamp.max(self.cursor.start),
                skips_gaps: progress.era.is_none() && self.request.start_time.is_none(),
                era: progress.era,
                max_changes: free_count / range_count + u32::from(index < free_count % range_count),
                max_bytes: free_bytes / range_count.min(free_count).max(1),
                allows_large_change: index == 0 && self.changes.is_empty(),
                ancestor: None,
                hold_id: self.request.hold_id,
            };
            send_request(context, index, request, progress);
        }
        self.called_ranges = ranges.into_iter().map(|(start, _)| start.clone()).collect();
        self.unanswered_count = self.called_ranges.len();
        range_count > 0
    }

    fn handle_result(&mut self, context: &mut Context, tag: u32, result: CallResult) -> Result<(), Error> {
        let start = self.called_ranges[tag as usize].clone();
        let progress = self.cursor.ranges.get_mut(&start).expect("a range is never removed");
        match result.reply.map_err(|failure| failure.into_error()) {
            Ok(Reply::ChangeLog(reply)) => match *reply {
                ChangeLogReply::Page(page) => self.receive_page(context, start, page)?,
                ChangeLogReply::Redirect(request) => {
                    send_request(context, tag, request, progress);
                    return Ok(());
                }
                ChangeLogReply::Gap(gap) => return Err(self.describe_gap(gap)),
            },
            Ok(_) => return Err(build_protocol_error("ChangeLog")),
            Err(error) if error.code == ErrorCode::RetryLater && progress.era.is_some() => {
                (progress.is_polled, progress.has_failed) = (true, true);
                self.shard_error = Some(error);
            }
            Err(error) => return Err(error),
        }
        self.unanswered_count -= 1;
        Ok(())
    }

    fn receive_page(&mut self, context: &Context, start: Position, page: ChangeLogPage) -> Result<(), Error> {
        let changes = iter_logged_changes(&page.changes).map(|change| {
            let change = change?;
            let size_bytes = change.estimate_decoded_bytes()?;
            change.decode_change().map(|decoded| (change.stamp, size_bytes, decoded))
        });
        let Some(changes) = changes.collect::<Result<Vec<_>, _>>().ok().filter(|_| page.range_end > start)
        else {
            return Err(build_protocol_error("the changes of a nonempty range"));
        };
        // A backup stores its changes by bucket ID.
        if self.cursor.partition.bucket.is_none() && self.request.hold_id.is_none() {
            changes.iter().for_each(|(_, _, change)| self.order.record_bucket(context, change));
        }
        self.received_pages.push(ReceivedPage { start, page, changes });
        Ok(())
    }

    /// Takes the changes up to the first one that must wait for those of a predecessor of its bucket.
    fn add_page(&mut self, ReceivedPage { start, page, changes }: ReceivedPage) {
        self.cursor.split_range(&start, &page.range_end);
        let ChangeLogPage { end: stamp, era, is_finished, is_caught_up: is_polled, .. } = page;
        let RangeProgress { stamp: previous_stamp, mut passed_id, .. } = self.cursor.ranges[&start];
        let backlog_end = if is_polled { Some(CommitStamp::default()) } else { page.applied_end };
        self.latest_request_time = self.latest_request_time.max(page.latest_request_time);
        self.has_next_change |= !is_polled && stamp <= previous_stamp.max(self.cursor.start);
        let progress =
            RangeProgress { stamp, era: Some(era), is_finished, is_polled, ..RangeProgress::default() };
        for (stamp, size_bytes, change) in changes {
            passed_id = passed_id.max(change.bucket_id);
            if self.order.has_barrier(change.bucket_id) {
                let blocking_id = Some(change.bucket_id);
                let blocked = RangeProgress { stamp, is_polled: true, passed_id, blocking_id, ..progress };
                self.cursor.ranges.insert(start.clone(), blocked);
                if !self.order.remove_barrier(&self.cursor, change.bucket_id) {
                    return;
                }
                if self.changes.iter().any(|earlier| earlier.bucket == change.bucket) {
                    self.sort_changes();
                }
            }
            self.decoded_bytes += size_bytes;
            self.changes.push(change);
        }
        if is_polled {
            passed_id = passed_id.max(self.order.known_id);
        }
        self.cursor.ranges.insert(start, RangeProgress { passed_id, backlog_end, ..progress });
    }

    fn finish_round(&mut self, context: &mut Context) -> Step {
        let spare_time = context.get_remaining_time().saturating_sub(self.reserved_time);
        if !spare_time.is_zero() && self.order.request_entry(context) {
            return Ok(None);
        }
        std::mem::take(&mut self.received_pages).into_iter().for_each(|received| self.add_page(received));
        self.order.resume_ranges(&mut self.cursor);
        let iter_ranges = || self.cursor.ranges.values();
        let has_new_range = iter_ranges().any(|range| range.era.is_none());
        let is_finished = iter_ranges().all(|range| range.is_finished);
        self.filling_round_count += u32::from(!self.changes.is_empty());
        let is_full = self.filling_round_count >= MAX_FILLING_ROUND_COUNT
            || (self.compute_capacity().0 == 0 && (self.has_next_change || !self.changes.is_empty()));
        if (has_new_range || !(is_full || spare_time.is_zero())) && self.start_round(context) {
            return Ok(None);
        }
        if is_full || is_finished || !self.changes.is_empty() {
            return self.finish_page();
        }
        let wait_time = match self.shard_error.take() {
            Some(error) if spare_time.is_zero() => return Err(error),
            Some(_) => spare_time,
            None => spare_time.min(context.get_remaining_time().saturating_sub(self.time_after_wait)),
        };
        if wait_time.is_zero() {
            return self.finish_page();
        }
        self.cursor
            .ranges
            .values_mut()
            .for_each(|range| (range.is_polled, range.blocking_id) = (false, None));
        context.cancel_calls();
        let bucket_id = self.cursor.partition.bucket.as_ref().map(|bucket| bucket.layout.bucket_id);
        let (now, call_count) = (context.router.get_time(), self.cursor.ranges.len() as u32);
        let delay = context.buckets.poll_schedule.schedule_poll(now, bucket_id, call_count, wait_time);
        context.start_delay(delay);
        Ok(None)
    }

    fn sort_changes(&mut self) {
        // The sort is stable, and within a bucket no key's `committed_at` decreases.
        self.changes[self.sorted_count..].sort_by_key(|change| change.committed_at);
        self.sorted_count = self.changes.len();
    }

    fn finish_page(&mut self) -> Step {
        if self.changes.is_empty() && self.cursor.ranges.values().all(|range| range.is_finished) {
            let message = format!("{} is deleted, and no change follows the cursor", self.describe_subject());
            return Err(Error::new(ErrorCode::NoSuchBucket, message));
        }
        self.sort_changes();
        Ok(Some(Output::Changes(ChangePage {
            changes: std::mem::take(&mut self.changes),
            cursor: self.cursor.encode()?,
            resolved_time: self.cursor.compute_resolved_time(),
            backlog_end: self.request.hold_id.map(|_| self.cursor.compute_backlog_end()).unwrap_or_default(),
            latest_request_time: self.latest_request_time,
        })))
    }

    fn describe_subject(&self) -> String {
        self.cursor
            .partition
            .bucket
            .as_ref()
            .map_or("a bucket".to_owned(), |bucket| format!("bucket {:?}", bucket.name))
    }

    fn describe_gap(&self, gap: ChangeGap) -> Error {
        let subject = self.describe_subject();
        let cause = match gap {
            ChangeGap::Disabled if self.request.cursor.is_none() => {
                return Error::invalid_argument(format!(
                    "change_retention_s of {subject} is 0, so it has no change feed; set it with update_bucket"
                ));
            }
            ChangeGap::Disabled => format!("the change feed of {subject} was turned off"),
            ChangeGap::Interrupted(stamp) => {
                format!("the change feed of {subject} was off at {}", stamp.to_time())
            }
            ChangeGap::HoldEnded => "the backup's garbage hold has ended".to_owned(),
            ChangeGap::Recovered => "a recovery of the cluster may have lost changes".to_owned(),
            ChangeGap::Removed(stamp) => format!(
                "changes before {} are gone, because of change_retention_s, a lack of disk space or a recovery",
                stamp.to_time()
            ),
        };
        let position = match self.request.start_time {
            Some(start_time) => format!("start_time is {start_time}"),
            None => format!("cursor is at {}", self.cursor.compute_resolved_time()),
        };
        Error::new(
            ErrorCode::CursorExpired,
            format!("{position}, and {cause}; get a new cursor, then scan the objects"),
        )
    }
}

fn send_request(context: &mut Context, tag: u32, request: ChangeLogRequest, progress: &RangeProgress) {
    let mut options = context.progress.options;
    if progress.era.is_some() {
        options = Options { timeout: SHARD_TIMEOUT.min(context.get_remaining_time() * 3 / 4), ..options };
    }
    context.start_call_with_options(
        tag,
        CallRequest::Positioned(ShardRequest::ReadChangeLog(Box::new(request))),
        options,
    );
}
