//! Refuses an export or a backup whose bytes the source may have collected.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use zonemeta_protocol::{Error, ErrorCode, Feature, HoldState, Timestamp};

use super::floors::{Source, SourceArguments};
use super::format::{Header, HoldRecord, Line};
use super::read_wall_clock;
use crate::session::Session;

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

pub struct HoldChecker {
    pub session: Session,
    pub arguments: SourceArguments,
}

impl HoldChecker {
    /// `final_time` is that of the `end` line, if it is known.
    pub async fn check_export(&self, header: &Header, final_time: Option<Timestamp>) -> Result<()> {
        let problem = match &header.hold {
            None => Some(format!("the export of {} has no garbage hold", header.started_at)),
            Some(record) => {
                let restorable_until = final_time.unwrap_or(record.restorable_until);
                let note = if final_time.is_some() { "" } else { " according to its header" };
                let record = HoldRecord { restorable_until, ..record.clone() };
                self.find_problem("the export", header.source.as_ref(), &record, note).await?
            }
        };
        report_problem(problem)
    }

    /// Fails unless the hold of `record` still keeps the bytes of a backup.
    pub async fn check_backup(&self, source: &Source, record: &HoldRecord) -> Result<()> {
        report_problem(self.find_problem("the backup", Some(source), record, "").await?)
    }

    async fn find_problem(
        &self,
        subject: &str,
        source: Option<&Source>,
        record: &HoldRecord,
        time_note: &str,
    ) -> Result<Option<String>> {
        let (client, hold_id) = (&self.session.client, record.hold_id);
        let (mut cluster_time, mut state) = (Timestamp(0), None);
        if Feature::GarbageHolds.is_enabled(client.get_placement(None).await?.cluster_version) {
            let listing = client.list_garbage_holds().await?;
            // Only the source has a hold of this name.
            let hold =
                listing.holds.iter().find(|hold| (hold.hold_id, &hold.name) == (hold_id, &record.name));
            (cluster_time, state) = (listing.current_time, hold.map(|hold| hold.state));
        }
        let released_id = match (state, source) {
            (None, Some(source)) => {
                let inventories = source.load_inventories(&self.session, &self.arguments)?;
                inventories.iter().find_map(|inventory| inventory.find_released_hold(hold_id))
            }
            _ => (state == Some(HoldState::Released)).then_some(hold_id),
        };
        if let Some(released_id) = released_id {
            return Ok(Some(format!("{subject}'s garbage hold {released_id} was released")));
        }
        Ok((read_wall_clock().max(cluster_time) > record.restorable_until)
            .then(|| format!("{subject} was restorable until {}{time_note}", record.restorable_until)))
    }
}

fn report_problem(problem: Option<String>) -> Result<()> {
    let Some(problem) = problem else { return Ok(()) };
    let message = format!(
        "{problem}, so a collector may have deleted bytes that its records name; if they all still exist, pass \
         --assume-bytes-exist"
    );
    Err(Error::new(ErrorCode::PreconditionFailed, message).into())
}
