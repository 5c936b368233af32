//! Garbage holds, and the policy that carries them and the retention periods from the controller to every object shard.
//!
//! 1. The controller commits a change, and sends [`crate::ShardRequest::SetRetention`] until each shard has confirmed it.
//! 2. The shard commits the policy, and sends [`crate::ControlRequest::ReportRetention`]. A recovered shard sends the same
//!    report to ask for step 1.

use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::limits::{validate_bucket_name, validate_range};
use crate::{Access, BucketId, Error, Operation, OperationMemory, Position, Timestamp};

/// Also the duration of the hold that a recovered controller creates in place of those that it may have lost.
pub const MAX_HOLD_DURATION_S: u64 = 35 * 86_400;
/// Every shard stores every hold.
pub const MAX_HOLD_COUNT: usize = 1024;
pub const MAX_HELD_BUCKET_COUNT: usize = 16;
const MAX_HOLD_NAME_BYTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateGarbageHold {
    /// A repeated request returns the hold that has this name.
    pub name: String,
    /// From the creation, and from each renewal.
    pub duration_s: u64,
    /// Empty for all. A name includes its later buckets.
    #[serde(deserialize_with = "deserialize_truncated::<MAX_HELD_BUCKET_COUNT, _, _>")]
    pub buckets: Vec<String>,
    #[serde(default)]
    pub kind: HoldKind,
    /// The client sets it, so that a repeated request does not create a hold again that has ended. The controller answers
    /// [`HoldResponse::NextHoldId`] instead if a hold of the name may have had this ID or a later one, and always to 0.
    #[serde(default)]
    pub min_hold_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldKind {
    #[default]
    Garbage,
    /// Covers all buckets. While it lasts, every shard logs the changes of every bucket, and keeps those since its start.
    /// The catalog keeps the buckets that are deleted meanwhile.
    Backup,
    /// Never expires. It keeps a restored cluster from listing bytes that its source still references.
    Restore,
    /// Like `Garbage`, for a file that records how long it is restorable.
    Export,
}

impl CreateGarbageHold {
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("name length in bytes", self.name.len(), 1, MAX_HOLD_NAME_BYTES)?;
        if !self.name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte)) {
            return Err(Error::invalid_argument(format!(
                "name is {:?}; expected ASCII letters, digits and -_.:",
                self.name
            )));
        }
        validate_range("duration_s", self.duration_s, 1, MAX_HOLD_DURATION_S)?;
        let max_bucket_count = if self.kind == HoldKind::Backup { 0 } else { MAX_HELD_BUCKET_COUNT };
        validate_range("the number of buckets", self.buckets.len(), 0, max_bucket_count)?;
        self.buckets.iter().try_for_each(|name| validate_bucket_name(name))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldRequest {
    /// Returns `Hold`. The caller repeats it while that is [`HoldState::Pending`].
    Create(CreateGarbageHold),
    /// Returns `Hold`. `is_final` says that no renewal will follow, so the hold is never reported as stalled.
    Renew { hold_id: u64, is_final: bool },
    /// Returns `Released`, also if the hold has ended already. `is_recorded` says that the cluster's inventory lists the
    /// release, where a restore into another cluster finds it. A hold on which a backup or an export can rely requires that.
    Release { hold_id: u64, is_recorded: bool },
    /// Returns `Holds`.
    List,
}

impl From<HoldRequest> for Operation {
    fn from(request: HoldRequest) -> Operation {
        Operation::GarbageHold(Box::new(request))
    }
}

impl HoldRequest {
    pub fn get_name(&self) -> &'static str {
        match self {
            HoldRequest::Create(_) => "create_garbage_hold",
            HoldRequest::Renew { .. } => "renew_garbage_hold",
            HoldRequest::Release { .. } => "release_garbage_hold",
            HoldRequest::List => "list_garbage_holds",
        }
    }

    pub fn validate(&self) -> Result<(), Error> {
        if let HoldRequest::Create(request) = self { request.validate() } else { Ok(()) }
    }

    pub fn estimate_memory(&self) -> OperationMemory {
        const MAX_HOLD_BYTES: usize = 2048;
        let hold_count = if *self == HoldRequest::List { MAX_HOLD_COUNT } else { 1 };
        OperationMemory {
            request_bytes: MAX_HOLD_BYTES,
            typical_result_bytes: MAX_HOLD_BYTES,
            max_result_bytes: hold_count * MAX_HOLD_BYTES,
        }
    }

    pub fn get_access(&self) -> Access {
        match self {
            HoldRequest::List => Access::Read,
            HoldRequest::Create(CreateGarbageHold { kind: HoldKind::Restore, .. })
            | HoldRequest::Release { .. } => Access::Administer,
            HoldRequest::Create(_) | HoldRequest::Renew { .. } => Access::Write,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldResponse {
    Hold(GarbageHold),
    Holds(GarbageHolds),
    Released,
    /// The name of the bucket.
    NoSuchBucket(String),
    /// The message of a `precondition_failed`.
    Conflict(String),
    /// See [`CreateGarbageHold::min_hold_id`].
    NextHoldId(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldState {
    /// A shard has yet to record the start, so the hold promises nothing.
    Pending,
    Active,
    /// Active, and not renewed for over half of its duration.
    Stalled,
    /// It has had its final renewal.
    Finished,
    /// Replaces the holds that a recovery of the controller may have lost.
    Recovery,
    /// Holds nothing. It stays listed until `expires_at`, so that an import can detect the release.
    Released,
}

/// The number of holds in each of [`HoldState::ALL`].
pub type HoldCounts = [u64; HoldState::ALL.len()];

impl HoldState {
    pub const ALL: [HoldState; 6] =
        [Self::Pending, Self::Active, Self::Stalled, Self::Finished, Self::Recovery, Self::Released];

    pub fn get_name(self) -> &'static str {
        ["pending", "active", "stalled", "finished", "recovery", "released"][self as usize]
    }
}

/// No location that is released after the hold's creation has returned is listed as garbage before `expires_at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageHold {
    /// Never used again in the cluster.
    pub hold_id: u64,
    pub name: String,
    /// Empty for all.
    pub buckets: Vec<String>,
    pub state: HoldState,
    pub duration_s: u64,
    pub created_at: Timestamp,
    pub expires_at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageHolds {
    /// In order of creation.
    pub holds: Vec<GarbageHold>,
    /// By the median clock of the controller's voters.
    pub current_time: Timestamp,
    /// The shards that have yet to confirm the latest change to a hold or a retention period.
    pub unconfirmed_shard_count: u64,
}

/// `None` leaves a period to the next source: the operator's setting, then the configurations of all nodes, and then that
/// of the shard's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPeriods {
    pub garbage_grace_period_s: Option<u64>,
    pub outcome_retention_s: Option<u64>,
}

impl RetentionPeriods {
    pub const DEFAULT_S: u64 = 3600;
    pub const DEFAULT: RetentionPeriods = RetentionPeriods {
        garbage_grace_period_s: Some(Self::DEFAULT_S),
        outcome_retention_s: Some(Self::DEFAULT_S),
    };
    const MAX_S: u64 = 366 * 86_400;

    pub fn validate(&self) -> Result<(), Error> {
        validate_range("outcome_retention_s", self.outcome_retention_s.unwrap_or(1), 1, Self::MAX_S)?;
        validate_range("garbage_grace_period_s", self.garbage_grace_period_s.unwrap_or(0), 0, Self::MAX_S)
    }

    /// Takes each missing value from `defaults`.
    pub fn fill_from(self, defaults: RetentionPeriods) -> RetentionPeriods {
        RetentionPeriods {
            garbage_grace_period_s: self.garbage_grace_period_s.or(defaults.garbage_grace_period_s),
            outcome_retention_s: self.outcome_retention_s.or(defaults.outcome_retention_s),
        }
    }
}

/// The buckets that a hold covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldScope {
    pub ids: Vec<BucketId>,
    /// Every ID from this one on.
    pub min_id: Option<BucketId>,
}

impl HoldScope {
    pub const ALL: HoldScope = HoldScope { ids: Vec::new(), min_id: Some(BucketId(0)) };

    pub fn contains_id(&self, bucket_id: BucketId) -> bool {
        self.min_id.is_some_and(|min_id| bucket_id >= min_id) || self.ids.contains(&bucket_id)
    }
}

/// A hold as shards know it. It has no expiry, because only the controller ends a hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHold {
    pub hold_id: u64,
    pub scope: HoldScope,
    /// See [`HoldState::Recovery`].
    pub is_recovery: bool,
    /// See [`HoldKind::Backup`].
    #[serde(default)]
    pub is_backup: bool,
    /// For a hold on which a restore in the source can rely: the last bucket that was created before it.
    #[serde(default)]
    pub last_bucket_id: Option<BucketId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// Increases with every change, and across recoveries of the controller.
    pub version: u64,
    pub periods: RetentionPeriods,
    pub holds: Vec<ShardHold>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetRetention {
    /// Selects the shard. The request covers its whole range.
    pub position: Position,
    /// The shard's era in the controller's committed map. A shard of another era ignores `policy`.
    pub shard_era: u64,
    pub policy: RetentionPolicy,
}
