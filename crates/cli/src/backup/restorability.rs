//! Refuses an export or a backup whose bytes the source may have collected.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use zonemeta_protocol::{ERA_SHIFT, Error, ErrorCode, Feature, GarbageHold, HoldState, Timestamp};
use zonemeta_provisioning::Inventory;

use super::floors::{Source, SourceArguments};
use super::format::{Header, HoldRecord, Line};
use super::location::Identity;
use super::read_wall_clock;
use super::retirement::RETIREMENT_HOLD_ID;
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

/// Returns the hold of the first known recovery of the controller since `hold_id` was created.
pub fn find_recovery_hold(holds: &[GarbageHold], hold_id: u64) -> Option<&GarbageHold> {
    holds.iter().find(|hold| hold.hold_id > hold_id && hold.hold_id.is_multiple_of(1 << ERA_SHIFT))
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
    pub async fn check_backup(&self, identity: &Identity, record: &HoldRecord) -> Result<()> {
        report_problem(self.find_problem("the backup", Some(&identity.source), record, "").await?)
    }

    async fn find_problem(
        &self,
        subject: &str,
        source: Option<&Source>,
        record: &HoldRecord,
        time_note: &str,
    ) -> Result<Option<String>> {
        let (client, hold_id) = (&self.session.client, record.hold_id);
        let (mut cluster_time, mut holds) = (Timestamp(0), Vec::new());
        if Feature::GarbageHolds.is_enabled(client.get_placement(None).await?.cluster_version) {
            let listing = client.list_garbage_holds().await?;
            (cluster_time, holds) = (listing.current_time, listing.holds);
        }
        // Only the source has a hold of this name.
        let own_hold = holds.iter().find(|hold| (hold.hold_id, &hold.name) == (hold_id, &record.name));
        let mut released_id = own_hold.filter(|hold| hold.state == HoldState::Released).map(|_| hold_id);
        if let Some(source) = source {
            let inventories = source.load_inventories(&self.session, &self.arguments)?;
            if inventories.iter().any(|inventory| inventory.released_hold_ids.contains(&RETIREMENT_HOLD_ID)) {
                return Ok(Some(format!(
                    "a restored cluster lists garbage since `admin holds retire-source` has retired {subject}'s source"
                )));
            }
            // A recovery of the controller can have lost the release of a hold that it lists.
            let find_release = |inventory: &Inventory| {
                inventory.find_released_hold(hold_id).filter(|&id| id == hold_id || own_hold.is_none())
            };
            released_id = released_id.or(inventories.iter().find_map(find_release));
            if let Some(recovery_hold) = find_recovery_hold(&holds, hold_id)
                && source.cluster_id == self.session.fetch_cluster_id().await?
            {
                if own_hold.is_none() && recovery_hold.state == HoldState::Released {
                    released_id = released_id.or(Some(recovery_hold.hold_id));
                } else if released_id.is_none()
                    && inventories.is_empty()
                    && !self.arguments.without_source_inventory
                {
                    let message = format!(
                        "`admin recover` may have lost the release of {subject}'s garbage hold {hold_id}; pass the \
                         cluster's latest --inventory, or --without-source-inventory if that hold was never released"
                    );
                    return Err(Error::invalid_argument(message).into());
                }
            }
        }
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
