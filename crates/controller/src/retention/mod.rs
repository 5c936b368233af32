//! The garbage holds and the retention periods. [`zonemeta_protocol::RetentionPolicy`] has the protocol.

mod distribution;
mod holds;
mod periods;
mod recreation;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{ERA_SHIFT, Error, ErrorCode, Feature, MonotonicTime, RetentionPeriods};
use zonemeta_replication::MachineContext;

use self::distribution::Distribution;
pub(crate) use self::holds::StoredHold;
use crate::machine::ControlMachine;
use crate::rows;

/// While a hold exists, the time is replicated at this interval. A leader change loses the rest, which prolongs the holds.
const TIME_WRITE_INTERVAL_MS: u64 = 10_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RetentionState {
    /// That of the policy. Its high bits are the controller's era.
    version: u64,
    /// The latest version that every shard has confirmed.
    confirmed_version: u64,
    /// The monotonic time that the controller's leaders have counted. No wall clock affects it.
    time_ms: u64,
    /// From `admin configure`.
    operator_periods: RetentionPeriods,
    /// From the configurations of the nodes.
    node_periods: RetentionPeriods,
}

#[derive(Default)]
pub(crate) struct Retention {
    pub state: RetentionState,
    /// By hold ID.
    holds: BTreeMap<u64, StoredHold>,
    /// No hold that was removed or lost has a higher ID.
    max_removed_id: u64,
    /// Of the controller's descriptor.
    era: u64,
    /// The instant up to which `state.time_ms` is counted.
    counted_until: Option<MonotonicTime>,
    written_time_ms: u64,
    distribution: Distribution,
}

impl Retention {
    pub fn load_rows(&mut self, state: RetentionState, holds: Vec<StoredHold>) {
        self.written_time_ms = state.time_ms;
        self.max_removed_id = state.version;
        self.state = state;
        self.holds = holds.into_iter().map(|stored| (stored.hold.hold_id, stored)).collect();
    }

    fn advance_time(&mut self, now: MonotonicTime) {
        let counted_until = self.counted_until.unwrap_or(now);
        let elapsed_ms = (now - counted_until).as_millis() as u64;
        self.counted_until = Some(counted_until + Duration::from_millis(elapsed_ms));
        self.state.time_ms += elapsed_ms;
    }
}

impl ControlMachine {
    /// Call before the first request, with the era of the controller's descriptor.
    pub fn set_descriptor_era(&mut self, era: u64) {
        self.retention.era = era;
    }

    /// Every use of the state follows this call.
    fn refresh_retention(&mut self, context: &mut MachineContext<'_>) -> Result<(), Error> {
        let cluster_version = self.cluster_version.max(context.cluster_version);
        Feature::GarbageHolds.check_enabled(cluster_version, "a garbage hold or a retention period")?;
        if !Feature::GarbageHolds.is_enabled(context.cluster_version) {
            return Err(Error::new(ErrorCode::RetryLater, "the node has yet to store the cluster version"));
        }
        self.retention.advance_time(context.now.monotonic);
        if self.retention.state.version >> ERA_SHIFT < self.retention.era {
            self.replace_lost_holds(context);
        }
        self.remove_expired_holds(context);
        Ok(())
    }

    pub(crate) fn tick_retention(&mut self, context: &mut MachineContext<'_>) {
        if self.refresh_retention(context).is_err() {
            return;
        }
        self.follow_node_periods();
        self.record_confirmations();
        self.narrow_holds();
        let Retention { state, holds, written_time_ms, .. } = &self.retention;
        if !holds.is_empty() && state.time_ms - written_time_ms >= TIME_WRITE_INTERVAL_MS {
            self.write_retention_state();
        }
        self.repeat_policy(context);
    }

    /// Returns the new version. The upgrade calls this too, so that no earlier recovery counts as a loss of holds.
    pub(crate) fn raise_policy_version(&mut self) -> u64 {
        let Retention { state, era, .. } = &mut self.retention;
        state.version = state.version.max(*era << ERA_SHIFT) + 1;
        self.write_retention_state();
        self.retention.state.version
    }

    fn write_retention_state(&mut self) {
        self.retention.written_time_ms = self.retention.state.time_ms;
        self.write_row(rows::encode_retention_state(&self.retention.state));
    }
}
