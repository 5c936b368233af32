//! The counters that a shard stores with its applied index, outside its rows.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{CommitStamp, RecoveryEpoch};
use zonemeta_storage::StorageResult;

use crate::lifecycle::ClockState;
use crate::shard_time::ShardTime;

/// What each proposal passes to the next leader.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MachineState {
    pub version_counter: u64,
    pub time: ShardTime,
    pub newest_outcome_ms: u64,
    pub oldest_outcome_ms: Option<u64>,
    /// The last `version_counter` under disk format 4, which stored no bounds on collected versions.
    #[serde(skip)]
    pub legacy_version_counter: u64,
    /// Above the creation time of every bucket in which 0.1.0 or 0.2.0 can have led the shard. 0 if the shard has stored no
    /// state at cluster version 5. `None`, and not stored, before version 6.
    #[serde(skip)]
    pub tombstones_since_ms: Option<u64>,
    #[serde(skip)]
    pub extension: StateExtension,
}

/// Stored only if it differs from the default, which it must not below cluster version 7.
/// Every log entry has the names of the fields, so they are short.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StateExtension {
    /// The latest epoch that the shard was told to enter. `None` while it assigns versions as 0.3.0 does.
    #[serde(rename = "e")]
    pub epoch: Option<RecoveryEpoch>,
    /// The lowest stamp that the commit clock can still assign.
    #[serde(rename = "s")]
    pub stamp: CommitStamp,
    /// Above the stamp of every logged change.
    #[serde(rename = "l")]
    pub log_end: CommitStamp,
    /// `None` while no bucket of the shard has a lifecycle rule.
    #[serde(rename = "c", skip_serializing_if = "Option::is_none")]
    pub lifecycle_clock: Option<ClockState>,
    /// The time of the latest import, until the earlier request IDs have expired. From cluster version 8 on.
    #[serde(rename = "i", with = "codec::tagged_only", skip_serializing_if = "Option::is_none")]
    pub imported_at_ms: Option<u64>,
    /// The time of the latest executed request ID, while that is in the future. From cluster version 8 on.
    #[serde(rename = "r", with = "codec::tagged_only", skip_serializing_if = "Option::is_none")]
    pub latest_request_ms: Option<u64>,
}

impl MachineState {
    pub fn decode(bytes: &[u8]) -> StorageResult<MachineState> {
        if bytes.is_empty() {
            return Ok(MachineState { tombstones_since_ms: Some(0), ..MachineState::default() });
        }
        let (mut state, remainder): (MachineState, _) = codec::decode_prefix(bytes)?;
        if remainder.is_empty() {
            // Disk format 4 did not record the used times.
            state.time.wall.used_times = zonemeta_protocol::UsedTimes::UNKNOWN;
            state.time.wall.upgraded_at_ms = u64::MAX;
            state.legacy_version_counter = state.version_counter;
        } else {
            let (fields, remainder) = codec::decode_prefix(remainder)?;
            (state.time.wall, state.legacy_version_counter) = fields;
            if !remainder.is_empty() {
                let (time_ms, remainder) = codec::decode_prefix(remainder)?;
                state.tombstones_since_ms = Some(time_ms).filter(|&time_ms| time_ms < u64::MAX);
                if !remainder.is_empty() {
                    let (Tagged(extension), remainder) = codec::decode_prefix(remainder)?;
                    state.extension = extension;
                    state.time.recovered_at_ms =
                        (!remainder.is_empty()).then(|| codec::decode(remainder)).transpose()?;
                }
            }
        }
        Ok(state)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode_stored(&(self, &self.time.wall, self.legacy_version_counter));
        if self.extension != StateExtension::default() || self.time.recovered_at_ms.is_some() {
            let time_ms = self.tombstones_since_ms.unwrap_or(u64::MAX);
            codec::encode_stored_into(&(time_ms, Tagged(&self.extension)), &mut bytes);
            self.time.recovered_at_ms.inspect(|time_ms| codec::encode_stored_into(time_ms, &mut bytes));
        } else if let Some(time_ms) = self.tombstones_since_ms {
            codec::encode_stored_into(&time_ms, &mut bytes);
        }
        bytes
    }
}

/// Returns the state of a shard whose rows are all lost.
pub fn build_state_without_rows() -> Vec<u8> {
    let mut time = ShardTime { now_ms: 1, start_ms: 1, ..ShardTime::default() };
    time.wall.used_times = zonemeta_protocol::UsedTimes::UNKNOWN;
    MachineState { time, ..MachineState::default() }.encode()
}

/// Returns the state of a shard that is recovered at `wall_ms`. Its reconciliation expires all earlier request IDs.
pub fn recover_machine_state(machine_state: &[u8], wall_ms: u64) -> StorageResult<Vec<u8>> {
    let mut state = MachineState::decode(machine_state)?;
    state.time.recovered_at_ms = Some(wall_ms);
    Ok(state.encode())
}
