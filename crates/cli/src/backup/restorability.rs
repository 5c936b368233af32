//! Refuses an export or a backup whose bytes the source may have collected.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use zonemeta_client::Client;
use zonemeta_protocol::{Error, ErrorCode, Feature, HoldState, Timestamp};

use super::format::{Header, HoldRecord, Line};
use super::read_wall_clock;

/// Holds an `end` line and the blank lines after it.
const TAIL_BYTES: u64 = 4096;

/// Returns the time in the `end` line, without moving the position of `file`. A pipe has none yet, and the import itself
/// reports a file that is unreadable or invalid.
pub fn read_final_time(file: &File) -> Option<Timestamp> {
    let size_bytes = file.metadata().ok()?.len();
    let mut tail = vec![0; size_bytes.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, size_bytes.saturating_sub(TAIL_BYTES)).ok()?;
    match serde_json::from_slice(tail.trim_ascii_end().rsplit(|&byte| byte == b'\n').next()?).ok()? {
        Line::End { restorable_until, .. } => restorable_until,
        _ => None,
    }
}

/// `final_time` is that of the `end` line, if it is known.
pub async fn check_restorability(
    client: &Client,
    header: &Header,
    final_time: Option<Timestamp>,
) -> Result<()> {
    let problem = match &header.hold {
        None => Some(format!("the export of {} has no garbage hold", header.started_at)),
        Some(record) => {
            let restorable_until = final_time.unwrap_or(record.restorable_until);
            let note = if final_time.is_some() { "" } else { " according to its header" };
            find_problem(client, "the export", &HoldRecord { restorable_until, ..record.clone() }, note)
                .await?
        }
    };
    report_problem(problem)
}

/// Fails unless the hold of `record` still keeps the bytes of a backup.
pub async fn check_backup_hold(client: &Client, record: &HoldRecord) -> Result<()> {
    report_problem(find_problem(client, "the backup", record, "").await?)
}

fn report_problem(problem: Option<String>) -> Result<()> {
    let Some(problem) = problem else { return Ok(()) };
    let message = format!(
        "{problem}, so a collector may have deleted bytes that its records name; if they all still exist, pass \
         --assume-bytes-exist"
    );
    Err(Error::new(ErrorCode::PreconditionFailed, message).into())
}

async fn find_problem(
    client: &Client,
    subject: &str,
    record: &HoldRecord,
    time_note: &str,
) -> Result<Option<String>> {
    let mut cluster_time = Timestamp(0);
    if Feature::GarbageHolds.is_enabled(client.get_placement(None).await?.cluster_version) {
        let listing = client.list_garbage_holds().await?;
        // Only the source has a hold of this name.
        let mut holds =
            listing.holds.iter().filter(|hold| (hold.hold_id, &hold.name) == (record.hold_id, &record.name));
        if holds.any(|hold| hold.state == HoldState::Released) {
            return Ok(Some(format!("{subject}'s garbage hold {} was released", record.hold_id)));
        }
        cluster_time = listing.current_time;
    }
    Ok((read_wall_clock().max(cluster_time) > record.restorable_until)
        .then(|| format!("{subject} was restorable until {}{time_note}", record.restorable_until)))
}
