//! Reads a page of a partition's changes from the logs of its shards.
//!
//! A round divides the rest of the page among the ranges that lag most, so nothing that is read is discarded. A pass has
//! as many rounds as it takes to find a change, or to catch up with every range.

use std::time::Duration;

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    Change, ChangeGap, ChangeLogPage, ChangeLogReply, ChangeLogRequest, ChangePage, Error, ErrorCode,
    MAX_CHANGE_PAGE_BYTES, Output, Position, ReadChanges, Reply, ShardRequest, iter_logged_changes,
};

use super::change_cursor::{ChangeCursor, RangeProgress};
use super::context::Context;
use super::event::{Event, Step};
use crate::errors::build_protocol_error;
use crate::options::Options;
use crate::routing::call::{CallRequest, CallResult};

const MAX_ROUND_RANGE_COUNT: usize = 64;
/// Further rounds give the unused shares of a page to the ranges that have more changes.
const MAX_FILLING_ROUND_COUNT: u32 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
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

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => self.reader.insert(PageReader::new(context, std::mem::take(&mut self.request))?),
        };
        if let Event::CallFinished { tag, result } = event {
            reader.handle_result(context, tag, result)?;
            return if reader.unanswered_count == 0 { reader.finish_round(context) } else { Ok(None) };
        }
        if reader.start_round(context) { Ok(None) } else { reader.finish_page() }
    }
}

struct PageReader {
    request: ReadChanges,
    cursor: ChangeCursor,
    changes: Vec<Change>,
    decoded_bytes: usize,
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
            decoded_bytes: 0,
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
                ChangeLogReply::Page(page) => self.add_page(start, &page)?,
                ChangeLogReply::Redirect(request) => {
                    send_request(context, tag, request, progress);
                    return Ok(());
                }
                ChangeLogReply::Gap(gap) => return Err(self.describe_gap(gap)),
            },
            Ok(_) => return Err(build_protocol_error("ChangeLog")),
            Err(error) if error.code == ErrorCode::RetryLater && progress.era.is_some() => {
                progress.is_polled = true;
                self.shard_error = Some(error);
            }
            Err(error) => return Err(error),
        }
        self.unanswered_count -= 1;
        Ok(())
    }

    fn add_page(&mut self, start: Position, page: &ChangeLogPage) -> Result<(), Error> {
        let result = iter_logged_changes(&page.changes).try_for_each(|change| {
            let change = change?;
            self.decoded_bytes += change.estimate_decoded_bytes()?;
            change.decode_change().map(|change| self.changes.push(change))
        });
        if result.is_err() || page.range_end <= start {
            return Err(build_protocol_error("the changes of a nonempty range"));
        }
        self.cursor.split_range(&start, &page.range_end);
        let ChangeLogPage { end: stamp, era, is_finished, is_caught_up: is_polled, .. } = *page;
        self.cursor.ranges.insert(start, RangeProgress { stamp, era: Some(era), is_finished, is_polled });
        Ok(())
    }

    fn finish_round(&mut self, context: &mut Context) -> Step {
        let iter_ranges = || self.cursor.ranges.values();
        let has_new_range = iter_ranges().any(|range| range.era.is_none());
        let is_finished = iter_ranges().all(|range| range.is_finished);
        let has_backlog = self.called_ranges.iter().any(|start| !self.cursor.ranges[start].is_polled);
        self.filling_round_count += u32::from(!self.changes.is_empty());
        let is_full = self.filling_round_count >= MAX_FILLING_ROUND_COUNT
            || (self.compute_capacity().0 == 0 && (has_backlog || !self.changes.is_empty()));
        let spare_time = context.get_remaining_time().saturating_sub(self.reserved_time);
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
        self.cursor.ranges.values_mut().for_each(|range| range.is_polled = false);
        context.cancel_calls();
        context.start_delay(wait_time.min(POLL_INTERVAL));
        Ok(None)
    }

    fn finish_page(&mut self) -> Step {
        if self.changes.is_empty() && self.cursor.ranges.values().all(|range| range.is_finished) {
            let message = format!("{} is deleted, and no change follows the cursor", self.describe_subject());
            return Err(Error::new(ErrorCode::NoSuchBucket, message));
        }
        // The sort is stable, and no key's `committed_at` decreases.
        self.changes.sort_by_key(|change| change.committed_at);
        Ok(Some(Output::Changes(ChangePage {
            changes: std::mem::take(&mut self.changes),
            cursor: self.cursor.encode()?,
            resolved_time: self.cursor.compute_resolved_time(),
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
