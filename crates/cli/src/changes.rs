//! `zonemeta changes`.

use anyhow::Result;
use zonemeta_protocol::{Change, ErrorCode, Output, ReadChanges, Timestamp};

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

/// Without `--follow`, ends once it has caught up, or has passed the time of its own start.
pub async fn print_changes(session: &Session, arguments: ChangesArguments) -> Result<()> {
    let ChangesArguments { bucket, follow, start_time, cursor, partition } = arguments;
    let convert_time = |time: jiff::Timestamp| Timestamp(time.as_millisecond().max(0) as u64);
    let end_time = convert_time(jiff::Timestamp::now());
    let partition = match partition {
        Some(partition) => partition,
        None => session.client.list_partitions(bucket.as_deref(), 1).await?.swap_remove(0),
    };
    let (start_time, wait_ms) = (start_time.map(convert_time), if follow { FOLLOW_WAIT_MS } else { 0 });
    let mut reader = session.client.follow_changes(ReadChanges {
        partition,
        cursor,
        start_time,
        wait_ms,
        ..ReadChanges::default()
    });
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
        let is_last = !follow && (page.changes.is_empty() || page.resolved_time >= end_time);
        let text: String = page.changes.iter().map(format_change).collect();
        session.print_page(Output::Changes(page), &text)?;
        if is_last {
            return Ok(());
        }
    }
}

fn format_change(change: &Change) -> String {
    let Change { bucket, key, change_type, version, committed_at, .. } = change;
    format!("{committed_at}  {:<15}  {version:>10}  {bucket}  {}\n", change_type.as_str(), escape_value(key))
}
