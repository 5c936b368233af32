//! Creates, renews and releases garbage holds on the model's buckets.

use zonemeta_checker::RecordedCall;
use zonemeta_protocol::{CreateGarbageHold, ErrorCode, HoldRequest, HoldState, Operation, Output};

use crate::random::Random;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, World};

const RELEASE_TIMEOUT: Nanos = 60 * SECOND;

#[derive(Default)]
pub(super) struct HoldWorkload {
    is_enabled: bool,
    pub calls: Vec<RecordedCall>,
    pub creation_count: u64,
}

impl HoldWorkload {
    pub fn generate(random: &mut Random) -> HoldWorkload {
        HoldWorkload { is_enabled: random.draw_bool(0.4), ..HoldWorkload::default() }
    }

    pub fn generate_operation(&mut self, random: &mut Random, bucket: &str) -> Option<Operation> {
        if !self.is_enabled || !random.draw_bool(0.02) {
            return None;
        }
        let mut hold_ids = self.calls.iter().rev().filter_map(|call| match &call.result {
            Ok(Output::GarbageHold(hold)) => Some(hold.hold_id),
            _ => None,
        });
        let request = match (hold_ids.nth(random.draw_index(3)), random.draw_index(4)) {
            (Some(hold_id), 0) => HoldRequest::Release { hold_id, is_recorded: true },
            (Some(hold_id), 1..3) => HoldRequest::Renew { hold_id, is_final: random.draw_bool(0.5) },
            _ => {
                self.creation_count += 1;
                HoldRequest::Create(CreateGarbageHold {
                    name: format!("hold-{}", self.creation_count),
                    duration_s: random.choose_item(&[1, 2, 5, 30]),
                    buckets: Vec::from_iter(random.draw_bool(0.8).then(|| bucket.to_owned())),
                    ..Default::default()
                })
            }
        };
        Some(request.into())
    }
}

impl World {
    /// Returns once no shard holds garbage, except for a backup that is still running.
    pub fn release_all_holds(&mut self) -> CheckResult {
        if self.model.holds.creation_count == 0 {
            return Ok(());
        }
        let deadline = self.get_time() + RELEASE_TIMEOUT;
        loop {
            let listing = match self.execute_operation(HoldRequest::List.into())? {
                Ok(Output::GarbageHolds(listing)) => listing,
                // The cluster is not upgraded.
                Err(error) if error.code == ErrorCode::InvalidArgument => return Ok(()),
                result => {
                    return Err(format!(
                        "no service after the faults: listing the holds returned {result:?}"
                    ));
                }
            };
            let holds = listing
                .holds
                .iter()
                .filter(|hold| self.model.backup.is_none() || hold.name != super::backup::HOLD_NAME);
            let holds = Vec::from_iter(holds.filter(|hold| hold.state != HoldState::Released));
            if holds.is_empty() && listing.unconfirmed_shard_count == 0 {
                return Ok(());
            } else if self.get_time() > deadline {
                return Err(format!("the shards have not confirmed the release of all holds: {listing:?}"));
            }
            for hold in holds {
                self.fetch_output(HoldRequest::Release { hold_id: hold.hold_id, is_recorded: true }.into())?;
            }
            self.run_until(self.get_time() + SECOND / 4, |_| false)?;
        }
    }
}
