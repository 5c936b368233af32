//! `zonemeta changes`.

use anyhow::Result;
use zonemeta_client::Options;
use zonemeta_protocol::{
    Change, Error, ErrorCode, Output, Partition, PartitionBucket, ReadChanges, Timestamp,
};

use crate::catalog::fetch_entry;
use crate::output::{escape_value, print_notice};
use crate::session::Session;

const FOLLOW_WAIT_MS: u32 = 10_000;
/// No change of a bucket is dated this long after the creation of its successor, unless two zones' clocks were wrong.
const MAX_CLOCK_OFFSET_MS: u64 = 10_000;

#[derive(clap::Args)]
pub struct ChangesArguments {
    /// The bucket name [default: all buckets that have a change feed]
    bucket: Option<String>,
    /// Keep printing new changes
    #[arg(long, short)]
    follow: bool,
    /// Start at this RFC 3339 time [default: the oldest retained change]
    #[arg(long, value_name = "TIME", conflicts_with = "cursor")]
    start_time: Option<jiff::Timestamp>,
    /// Continue after the page that had this cursor in the output of --json
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Read only this partition of list_partitions
    #[arg(long, conflicts_with = "bucket")]
    partition: Option<String>,
}

/// Without `--follow`, ends once it has printed every change that was acknowledged before its start.
pub async fn print_changes(session: &Session, arguments: ChangesArguments) -> Result<()> {
    let ChangesArguments { bucket, follow, start_time, cursor, partition } = arguments;
    let convert_time = |time: jiff::Timestamp| Timestamp(time.as_millisecond().max(0) as u64);
    let (start_time, wait_ms) = (start_time.map(convert_time), if follow { FOLLOW_WAIT_MS } else { 0 });
    let mut request = ReadChanges { cursor, start_time, wait_ms, ..ReadChanges::default() };
    request.partition = match partition {
        Some(partition) => partition,
        None => match session.client.list_partitions(bucket.as_deref(), 1).await {
            // `no_such_bucket` would mean that no change follows the cursor.
            Err(error) if error.code == ErrorCode::NoSuchBucket && request.cursor.is_some() => {
                let message = format!("{}, and no change after the cursor is retained", error.message);
                return Err(Error::new(ErrorCode::CursorExpired, message).into());
            }
            result => result?.swap_remove(0),
        },
    };
    let predecessor_partitions =
        if bucket.is_some() { list_predecessor_partitions(session, &request).await? } else { Vec::new() };
    for partition in predecessor_partitions {
        let predecessor_request = ReadChanges { partition, ..request.clone() };
        if let Some(cursor) = &request.cursor {
            // Only a cursor of this partition reaches itself.
            if !session.client.follow_changes(predecessor_request.clone()).has_reached_cursor(cursor) {
                continue;
            }
            // With a start time, the later buckets report their gaps.
            (request.cursor, request.start_time) = (None, Some(Timestamp(0)));
        }
        // The feed of a deleted bucket ends with `no_such_bucket`, and a bucket without one gives `invalid_argument`.
        if let Err(error) = print_partition(session, predecessor_request, follow).await
            && !has_error_code(&error, &[ErrorCode::NoSuchBucket, ErrorCode::InvalidArgument])
        {
            return Err(error);
        }
    }
    print_partition(session, request, follow).await
}

fn has_error_code(error: &anyhow::Error, codes: &[ErrorCode]) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| codes.contains(&error.code))
}

/// Returns a partition for each earlier bucket of the name that can have changes for `request`, oldest first.
async fn list_predecessor_partitions(session: &Session, request: &ReadChanges) -> Result<Vec<String>> {
    let Some(PartitionBucket { name, layout }) = Partition::decode(&request.partition)?.bucket else {
        return Ok(Vec::new());
    };
    let options = session.timeout.map_or_else(Options::default, Options::with_timeout);
    let entry = match fetch_entry(&session.client, options, name.clone()).await {
        // A credential that is limited to some buckets cannot read the catalog.
        Err(error) if has_error_code(&error, &[ErrorCode::PermissionDenied]) => return Ok(Vec::new()),
        result => result?,
    };
    let buckets = entry.deleted.iter().chain(&entry.current);
    let buckets = Vec::from_iter(buckets.filter(|bucket| bucket.layout.bucket_id <= layout.bucket_id));
    let purged_end = Timestamp(entry.purged.horizon_ms);
    let purged_end = buckets.last().map_or(purged_end, |newest| purged_end.min(newest.created_at));
    if let Some(start_time) =
        request.start_time.filter(|&time| time < purged_end && entry.purged.max_version > 0)
    {
        let message = format!(
            "--start-time is {start_time}, and the changes of a deleted bucket {name:?} before {purged_end} are gone; \
             omit it to start at the oldest retained change"
        );
        return Err(Error::new(ErrorCode::CursorExpired, message).into());
    }
    let start_ms = request.start_time.unwrap_or_default().0;
    let pairs = buckets.windows(2).filter(|pair| start_ms < pair[1].created_at.0 + MAX_CLOCK_OFFSET_MS);
    let buckets = pairs.map(|pair| PartitionBucket { name: name.clone(), layout: pair[0].layout });
    Ok(buckets.map(|bucket| Partition::new(Some(bucket)).encode()).collect())
}

async fn print_partition(session: &Session, request: ReadChanges, follow: bool) -> Result<()> {
    let mut reader = session.client.follow_changes(request);
    let mut end_cursor = None;
    loop {
        let page = match reader.fetch_page().await {
            Err(error) if follow && error.code == ErrorCode::RetryLater => {
                print_notice(format!("retrying: {}", escape_value(&error.message)));
                tokio::time::sleep(std::time::Duration::from_millis(
                    error.retry_after_ms.unwrap_or(100).into(),
                ))
                .await;
                continue;
            }
            result => result?,
        };
        let text: String = page.changes.iter().map(format_change).collect();
        session.print_page(Output::Changes(page), &text)?;
        // After the first page, whose errors describe the caller's own cursor.
        if !follow && end_cursor.is_none() {
            end_cursor = match reader.fetch_end_cursor().await {
                // The feed of a deleted bucket ends with that error.
                Err(error) if error.code == ErrorCode::NoSuchBucket => None,
                result => Some(result?),
            };
        }
        if end_cursor.as_ref().is_some_and(|end_cursor| reader.has_reached_cursor(end_cursor)) {
            return Ok(());
        }
    }
}

fn format_change(change: &Change) -> String {
    let Change { bucket, key, change_type, version, committed_at, .. } = change;
    format!("{committed_at}  {:<15}  {version:>10}  {bucket}  {}\n", change_type.as_str(), escape_value(key))
}
