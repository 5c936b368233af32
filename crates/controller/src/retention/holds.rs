//! Creates, renews, releases and expires garbage holds.
//!
//! A change can span two proposals, of which a leader change may lose the second. Each change therefore raises the version
//! before it writes a hold, and the policy is sent only once both are applied.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    BucketId, BucketLayout, CatalogEntry, CreateGarbageHold, ERA_SHIFT, Error, GarbageHold, GarbageHolds,
    HoldCounts, HoldKind, HoldRequest, HoldResponse, HoldScope, HoldState, MAX_HOLD_COUNT,
    MAX_HOLD_DURATION_S, Timestamp,
};
use zonemeta_replication::MachineContext;

use super::Retention;
use super::recreation::Widening;
use crate::counters::Counters;
use crate::machine::ControlMachine;
use crate::rows;

/// The `expires_at` of a hold that never expires: the start of the year 9999.
const NO_EXPIRY: Timestamp = Timestamp(253_370_764_800_000);

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredHold {
    /// Its ID is the first version of the policy that has it. Its state is never `Stalled`.
    pub hold: GarbageHold,
    /// The `time_ms` before which it does not expire, whatever the wall clocks show.
    deadline_ms: u64,
    /// The buckets that have had one of its names since its creation.
    pub(super) layouts: Vec<BucketLayout>,
    pub(super) widening: Option<Widening>,
    #[serde(default)]
    pub(super) kind: HoldKind,
    /// The catalog's counters at its creation.
    #[serde(default)]
    catalog_version: u64,
    #[serde(default)]
    pub(super) last_bucket_id: u32,
}

impl StoredHold {
    fn new(hold_id: u64, request: CreateGarbageHold, state: HoldState, created_at: Timestamp) -> StoredHold {
        let CreateGarbageHold { name, duration_s, buckets, kind, .. } = request;
        let (deadline_ms, expires_at) =
            if kind == HoldKind::Restore { (u64::MAX, NO_EXPIRY) } else { (0, created_at) };
        let hold = GarbageHold { hold_id, name, buckets, state, duration_s, created_at, expires_at };
        StoredHold {
            hold,
            deadline_ms,
            layouts: Vec::new(),
            widening: None,
            kind,
            catalog_version: 0,
            last_bucket_id: 0,
        }
    }

    fn extend_deadlines(&mut self, time_ms: u64, timestamp: Timestamp) {
        let duration_ms = self.hold.duration_s * 1000;
        self.deadline_ms = self.deadline_ms.max(time_ms + duration_ms);
        self.hold.expires_at = self.hold.expires_at.max(Timestamp(timestamp.0 + duration_ms));
    }

    fn compute_state(&self, time_ms: u64) -> HoldState {
        let is_overdue = self.deadline_ms.saturating_sub(time_ms) < self.hold.duration_s * 1000 / 2;
        if self.hold.state == HoldState::Active && is_overdue { HoldState::Stalled } else { self.hold.state }
    }

    fn describe_hold(&self, time_ms: u64) -> GarbageHold {
        GarbageHold { state: self.compute_state(time_ms), ..self.hold.clone() }
    }

    pub(super) fn build_scope(&self) -> HoldScope {
        if self.hold.buckets.is_empty() {
            return HoldScope::ALL;
        }
        let ids = self.layouts.iter().map(|layout| layout.bucket_id).collect();
        HoldScope { ids, min_id: self.widening.map(|widening| widening.min_id) }
    }
}

impl Retention {
    pub fn count_holds(&self) -> HoldCounts {
        let mut counts = HoldCounts::default();
        self.holds.values().for_each(|stored| counts[stored.compute_state(self.state.time_ms) as usize] += 1);
        counts
    }

    /// Whether a backup can have changes of the deleted bucket `bucket_id`, which it names with the catalog's `entry`.
    pub fn is_needed_by_backup(&self, entry: &CatalogEntry, bucket_id: BucketId) -> bool {
        let successor_id = entry.iter_bucket_ids().find(|&id| id > bucket_id);
        self.holds.values().any(|stored| {
            (stored.kind == HoldKind::Backup && stored.hold.state != HoldState::Released)
                && entry.version > stored.catalog_version
                && successor_id.is_none_or(|id| id.0 > stored.last_bucket_id)
        })
    }

    pub(super) fn find_hold_ids(&self, is_selected: impl Fn(&StoredHold) -> bool) -> Vec<u64> {
        self.holds.values().filter(|stored| is_selected(stored)).map(|stored| stored.hold.hold_id).collect()
    }

    /// Returns why the shards may have listed garbage that `hold_id` covers.
    fn find_gap_reason(&self, hold_id: u64) -> Option<&'static str> {
        match self.holds.get(&hold_id).map(|stored| stored.hold.state) {
            None => Some("has expired, or never existed"),
            Some(HoldState::Released) => Some("was released"),
            Some(HoldState::Recovery) => Some("belongs to a recovery of the controller"),
            // The recovery may have lost its release or its expiry.
            Some(_) if hold_id >> ERA_SHIFT < self.era => Some("is older than a recovery of the controller"),
            Some(_) => None,
        }
    }
}

impl ControlMachine {
    pub(crate) fn evaluate_hold_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: HoldRequest,
    ) -> Result<HoldResponse, Error> {
        self.refresh_retention(context)?;
        self.record_confirmations();
        let response = match request {
            HoldRequest::Create(request) => self.create_hold(context, request)?,
            HoldRequest::Renew { hold_id, is_final } => self.renew_hold(context, hold_id, is_final),
            HoldRequest::Release { hold_id, is_recorded } => self.release_hold(hold_id, is_recorded),
            HoldRequest::List => {
                let Retention { state, holds, .. } = &self.retention;
                HoldResponse::Holds(GarbageHolds {
                    holds: holds.values().map(|stored| stored.describe_hold(state.time_ms)).collect(),
                    current_time: context.get_timestamp(),
                    unconfirmed_shard_count: self.retention.count_unconfirmed_shards(self.topology.get_map())
                        as u64,
                })
            }
        };
        self.distribute_policy(context);
        Ok(response)
    }

    fn create_hold(
        &mut self,
        context: &MachineContext<'_>,
        request: CreateGarbageHold,
    ) -> Result<HoldResponse, Error> {
        request.validate()?;
        let Retention { state, holds, .. } = &self.retention;
        let is_released = |stored: &StoredHold| stored.hold.state == HoldState::Released;
        if let Some(stored) =
            holds.values().find(|stored| stored.hold.name == request.name && !is_released(stored))
        {
            let is_equal = (stored.hold.duration_s, &stored.hold.buckets, stored.kind)
                == (request.duration_s, &request.buckets, request.kind);
            let conflict = (!is_equal).then_some("has another duration_s or other buckets");
            return Ok(match conflict.or(self.retention.find_gap_reason(stored.hold.hold_id)) {
                Some(reason) => {
                    HoldResponse::Conflict(format!("hold {:?} exists, and {reason}", request.name))
                }
                None => HoldResponse::Hold(stored.describe_hold(state.time_ms)),
            });
        }
        let named = holds.values().filter(|stored| stored.hold.name == request.name);
        let max_ended_id =
            named.map(|stored| stored.hold.hold_id).fold(self.retention.max_removed_id, u64::max);
        if request.min_hold_id.is_some_and(|min_hold_id| min_hold_id <= max_ended_id) {
            return Ok(HoldResponse::NextHoldId(state.version + 1));
        }
        let mut layouts = Vec::new();
        for name in &request.buckets {
            let Some(bucket) = self.catalog.get_entry(name).current else {
                return Ok(HoldResponse::NoSuchBucket(name.clone()));
            };
            layouts.push(bucket.layout);
        }
        let released_ids = self.retention.find_hold_ids(is_released);
        validate_range("the number of holds", holds.len() - released_ids.len() + 1, 1, MAX_HOLD_COUNT)?;
        if holds.len() >= MAX_HOLD_COUNT {
            self.remove_hold(released_ids[0]);
        }
        let hold_id = self.raise_policy_version();
        let stored = StoredHold::new(hold_id, request, HoldState::Pending, context.get_timestamp());
        let Counters { catalog_version, last_bucket_id, .. } = self.catalog.counters;
        self.retention
            .holds
            .insert(hold_id, StoredHold { layouts, catalog_version, last_bucket_id, ..stored });
        Ok(HoldResponse::Hold(self.extend_hold(context, hold_id, None)))
    }

    fn renew_hold(&mut self, context: &MachineContext<'_>, hold_id: u64, is_final: bool) -> HoldResponse {
        let is_pending = || self.retention.holds[&hold_id].hold.state == HoldState::Pending;
        match self.retention.find_gap_reason(hold_id).or_else(|| is_pending().then_some("is still pending")) {
            Some(reason) => {
                HoldResponse::Conflict(format!("hold {hold_id} {reason}, so it cannot be renewed"))
            }
            None if is_final => {
                HoldResponse::Hold(self.extend_hold(context, hold_id, Some(HoldState::Finished)))
            }
            None => {
                // A finished backup can be continued.
                let state =
                    (self.retention.holds[&hold_id].kind == HoldKind::Backup).then_some(HoldState::Active);
                HoldResponse::Hold(self.extend_hold(context, hold_id, state))
            }
        }
    }

    fn release_hold(&mut self, hold_id: u64, is_recorded: bool) -> HoldResponse {
        // A delayed copy of the request must not end a hold that gets this ID later.
        if hold_id > self.retention.state.version {
            return HoldResponse::Conflict(format!("hold {hold_id} has never existed"));
        }
        if let Some(stored) = self.retention.holds.get(&hold_id)
            && stored.hold.state != HoldState::Released
        {
            if !is_recorded
                && (matches!(stored.kind, HoldKind::Backup | HoldKind::Export | HoldKind::Restore)
                    || stored.hold.state == HoldState::Recovery)
            {
                return HoldResponse::Conflict(format!(
                    "a backup or an export can rely on hold {hold_id}, so its release must be recorded where a restore \
                     finds it; run `zonemeta admin holds release` with the cluster's --inventory"
                ));
            }
            self.raise_policy_version();
            self.update_hold(hold_id, |stored| stored.hold.state = HoldState::Released);
        }
        HoldResponse::Released
    }

    fn extend_hold(
        &mut self,
        context: &MachineContext<'_>,
        hold_id: u64,
        state: Option<HoldState>,
    ) -> GarbageHold {
        let time_ms = self.retention.state.time_ms;
        self.update_hold(hold_id, |stored| {
            stored.extend_deadlines(time_ms, context.get_timestamp());
            stored.hold.state = state.unwrap_or(stored.hold.state);
        });
        self.retention.holds[&hold_id].describe_hold(time_ms)
    }

    pub(super) fn update_hold(&mut self, hold_id: u64, update: impl FnOnce(&mut StoredHold)) {
        let stored =
            self.retention.holds.get_mut(&hold_id).unwrap_or_else(|| panic!("hold {hold_id} is absent"));
        update(stored);
        let row = rows::encode_hold(stored);
        self.write_row(row);
    }

    fn remove_hold(&mut self, hold_id: u64) {
        self.retention.holds.remove(&hold_id);
        self.retention.max_removed_id = self.retention.max_removed_id.max(hold_id);
        self.open_batch().delete_row(&rows::encode_hold_key(hold_id));
    }

    /// Both clocks must agree, so neither a step of the wall clocks nor a fast monotonic clock ends a hold early.
    pub(super) fn remove_expired_holds(&mut self, context: &MachineContext<'_>) {
        let (time_ms, wall_ms) = (self.retention.state.time_ms, context.median_clock.earliest_ms);
        let is_expired =
            |stored: &StoredHold| stored.deadline_ms < time_ms && stored.hold.expires_at.0 < wall_ms;
        for hold_id in self.retention.find_hold_ids(is_expired) {
            self.raise_policy_version();
            self.remove_hold(hold_id);
        }
    }

    /// Covers every renewal and every hold that a recovery of the controller can have lost. The version is raised last,
    /// so the next leader repeats this if it is interrupted.
    pub(super) fn replace_lost_holds(&mut self, context: &MachineContext<'_>) {
        let (hold_id, name) = (self.retention.era << ERA_SHIFT, format!("recovery-{}", self.retention.era));
        let request = CreateGarbageHold { name, duration_s: MAX_HOLD_DURATION_S, ..Default::default() };
        let stored = StoredHold::new(hold_id, request, HoldState::Recovery, context.get_timestamp());
        self.retention.holds.insert(hold_id, stored);
        self.retention.max_removed_id = hold_id;
        for hold_id in self.retention.find_hold_ids(|stored| stored.hold.state != HoldState::Released) {
            self.extend_hold(context, hold_id, None);
        }
        self.widen_recovered_holds(hold_id + 1);
        self.raise_policy_version();
    }
}
