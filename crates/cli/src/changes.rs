//! `zonemeta changes`.

use anyhow::{Context, Result};
use zonemeta_client::Options;
use zonemeta_protocol::{Change, Error, ErrorCode, Operation, Output, ReadChanges, Timestamp};

use crate::output::{escape_value, print_notice};
use crate::session::Session;

const FOLLOW_WAIT_MS: u32 = 10_000;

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
    let mut predecessor_partitions = match (partition, bucket) {
        (Some(partition), _) => vec![partition],
        (None, Some(bucket)) => list_feed_partitions(session, bucket, &request).await?,
        (None, None) => session.client.list_partitions(None, 1).await?,
    };
    request.partition = predecessor_partitions.pop().context("the listing has no partition")?;
    for partition in predecessor_partitions {
        let predecessor_request = ReadChanges { partition, ..request.clone() };
        if request.cursor.is_some() {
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

async fn list_feed_partitions(
    session: &Session,
    bucket: String,
    request: &ReadChanges,
) -> Result<Vec<String>> {
    let options = session.timeout.map_or_else(Options::default, Options::with_timeout);
    let operation = Operation::ListFeedPartitions {
        bucket,
        start_time: request.start_time,
        cursor: request.cursor.clone(),
    };
    match session.client.execute(operation, options).await {
        Ok(Output::Partitions(partitions)) => Ok(partitions),
        Ok(output) => unreachable!("ListFeedPartitions returned {output:?}"),
        // `no_such_bucket` would mean that no change follows the cursor.
        Err(error) if error.code == ErrorCode::NoSuchBucket && request.cursor.is_some() => {
            let message = format!("{}, and no change after the cursor is retained", error.message);
            Err(Error::new(ErrorCode::CursorExpired, message).into())
        }
        Err(error) => Err(error.into()),
    }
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
