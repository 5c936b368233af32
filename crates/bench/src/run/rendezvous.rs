//! Lets the load processes of one run agree on time 0, however long their preparations take.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use zonemeta_client::Client;
use zonemeta_protocol::{Condition, ErrorCode, ObjectContent, Operation, Output};

use crate::generator::WriteBuilder;
use crate::generator::session::UNTIMED_OPTIONS;
use crate::share::Share;

/// Lets every process read time 0 before it has passed.
const START_DELAY_S: u64 = 4;
/// How much longer the preparation of another process may take.
const RENDEZVOUS_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// No workload key and no probe key starts with this.
const START_TIME_KEY: &str = "\u{2}start-time";

/// Returns time 0 in seconds since 1970. Process 0 writes it to `bucket` once each process has written its own key.
pub(super) async fn agree_on_start_time(client: &Client, bucket: &str, share: Share) -> Result<u64> {
    let format_key = |process_index| format!("\u{2}prepared-{process_index}");
    if share.process_index > 0 {
        write_number(client, bucket, format_key(share.process_index), 0).await?;
        return wait_for_number(client, bucket, START_TIME_KEY)
            .await
            .context("process 0 has set no start time");
    }
    for process_index in 1..share.process_count {
        let result = wait_for_number(client, bucket, &format_key(process_index)).await;
        result.with_context(|| format!("process {process_index} has not finished its preparation"))?;
    }
    let start_at_unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + START_DELAY_S;
    write_number(client, bucket, START_TIME_KEY.to_owned(), start_at_unix_s).await?;
    Ok(start_at_unix_s)
}

async fn write_number(client: &Client, bucket: &str, key: String, number: u64) -> Result<()> {
    let content = ObjectContent { size: number, ..ObjectContent::default() };
    client
        .execute(WriteBuilder::new().build_put(bucket, key, content, Condition::None), UNTIMED_OPTIONS)
        .await?;
    Ok(())
}

async fn wait_for_number(client: &Client, bucket: &str, key: &str) -> Result<u64> {
    let poll_key = async {
        loop {
            let get = Operation::GetObject { bucket: bucket.to_owned(), key: key.to_owned() };
            match client.execute(get, UNTIMED_OPTIONS).await {
                Ok(Output::Record(record)) => return Ok(record.content.size),
                Ok(output) => unreachable!("GetObject returned {output:?}"),
                Err(error) if matches!(error.code, ErrorCode::NoSuchKey | ErrorCode::RetryLater) => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(RENDEZVOUS_TIMEOUT, poll_key).await?
}
