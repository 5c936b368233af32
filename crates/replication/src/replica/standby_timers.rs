//! For how long a leader has missed each member of its shard.
//!
//! The [`NodeHealth`] of a member's node dates its failure alike for every leader. A leader adds only what needs the
//! shard's state, and keeps the earliest start while one cause follows another.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeHealth};

use super::Replica;
use crate::membership::Member;
use crate::{ReplicaContext, ReplicaId};

/// A standby is replaced after this fraction of `standby_delay`, because its shard is unprotected meanwhile.
const REPLACEMENT_DELAY_DIVISOR: u32 = 3;
/// The time in which a leader notices that it loses packets.
pub(super) const MIN_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// This fraction of `standby_delay` covers a first contact.
const CONTACT_DELAY_DIVISOR: u32 = 8;

#[derive(Clone, Copy)]
struct Downtime {
    started_at: MonotonicTime,
    /// Whether `started_at` is only the latest possible start.
    is_start_unknown: bool,
}

#[derive(Default)]
pub(super) struct StandbyTimers {
    /// For the members whose nodes are not live, and the voters whose packet loss counts as a failure.
    downtimes: BTreeMap<ReplicaId, Downtime>,
    /// Since when no quorum can rely on each voter. Beyond a downtime, that covers a graceful stop, the rebuild of a lost disk and an
    /// unfinished rollback check.
    absence_start_times: BTreeMap<ReplicaId, MonotonicTime>,
    has_been_updated: bool,
}

impl ReplicaContext {
    pub(super) fn get_standby_contact_delay(&self) -> Duration {
        self.settings.standby_delay / CONTACT_DELAY_DIVISOR
    }

    pub(super) fn get_standby_replacement_delay(&self) -> Duration {
        (self.settings.standby_delay / REPLACEMENT_DELAY_DIVISOR).max(MIN_REPLACEMENT_DELAY)
    }
}

impl Replica {
    fn find_downtime(&self, member: &Member) -> Option<Downtime> {
        self.leadership.as_ref()?.standby_timers.downtimes.get(&member.id).copied()
    }

    pub(super) fn is_member_down(&self, member: &Member) -> bool {
        self.find_downtime(member).is_some()
    }

    pub(super) fn measure_downtime(&self, context: &ReplicaContext, member: &Member) -> Duration {
        self.find_downtime(member)
            .map_or(Duration::ZERO, |downtime| context.now.monotonic - downtime.started_at)
    }

    /// Returns `None` for a voter that quorums can rely on.
    pub(super) fn measure_absence(&self, context: &ReplicaContext, voter: &Member) -> Option<Duration> {
        let started_at = self.leadership.as_ref()?.standby_timers.absence_start_times.get(&voter.id)?;
        Some(context.now.monotonic - *started_at)
    }

    /// Returns for how long this leader has been the only live voter.
    pub fn measure_single_voter_time(&self, context: &ReplicaContext) -> Duration {
        self.header.membership.find_voter_majority_value(|voter| self.measure_downtime(context, voter))
    }

    /// A downtime without a known start may have lasted for any time.
    pub(super) fn has_exceeded_standby_delay(&self, context: &ReplicaContext, voter: &Member) -> bool {
        self.find_downtime(voter).is_some_and(|downtime| {
            let delay = match downtime.is_start_unknown {
                true => context.get_standby_contact_delay(),
                false => context.settings.standby_delay,
            };
            context.now.monotonic - downtime.started_at >= delay
        })
    }

    fn detect_downtime(&self, context: &ReplicaContext, member: &Member) -> Option<Downtime> {
        let (peer, now) = (context.view.find_peer(member.id.get_node_id())?, context.now.monotonic);
        let (timers, is_voter) = (&self.leadership.as_ref()?.standby_timers, !member.id.is_standby());
        // A lossy leader loses packets on all its links.
        let heavy_loss_since = peer.heavy_loss_since.filter(|_| is_voter && !context.view.is_lossy);
        let (started_at, is_start_unknown) = match (heavy_loss_since, peer.get_health(now)) {
            (Some(time), _) => (time, false),
            (_, NodeHealth::Down(duration)) => (now - duration, false),
            (_, NodeHealth::NeverLive(duration)) => (now - duration, true),
            (_, NodeHealth::Unknown) => (now, true),
            // A link that drops the entries can still pass the heartbeats. Only the previous leader knew since when.
            _ if is_voter
                && peer.is_lossy
                && Self::find_live_member(context, member).is_some()
                && !self.is_voter_in_sync(context, member) =>
            {
                (now, !timers.has_been_updated)
            }
            _ => return None,
        };
        Some(self.find_downtime(member).unwrap_or(Downtime { started_at, is_start_unknown }))
    }

    fn detect_absence(&self, context: &ReplicaContext, voter: &Member) -> Option<MonotonicTime> {
        let peer = context.view.find_peer(voter.id.get_node_id())?;
        let failed_at = self.detect_downtime(context, voter).map(|downtime| downtime.started_at);
        // A new process is live just before its first support replaces the expired one. None supports a leader whose network is impaired.
        let expires_at = self.leadership.as_ref()?.find_follower(voter.id)?.find_promise_expiry(context);
        let is_unbound = !expires_at
            .is_some_and(|time| self.is_support_recent(context, time, context.now.monotonic))
            && context.view.network_impaired_since.is_none();
        let is_rebuilding = self.find_rebuilding_voter() == Some(voter);
        let started_at = failed_at
            .or((peer.is_draining || is_unbound || is_rebuilding).then_some(context.now.monotonic))?;
        Some(
            *self
                .leadership
                .as_ref()?
                .standby_timers
                .absence_start_times
                .get(&voter.id)
                .unwrap_or(&started_at),
        )
    }

    pub(super) fn update_standby_timers(&mut self, context: &ReplicaContext) {
        let membership = &self.header.membership;
        let members = membership.iter_voters().chain(&membership.standbys);
        let downtimes =
            members.filter_map(|member| Some((member.id, self.detect_downtime(context, member)?))).collect();
        let absence_start_times = membership
            .iter_voters()
            .filter_map(|voter| Some((voter.id, self.detect_absence(context, voter)?)))
            .collect();
        if let Some(leadership) = &mut self.leadership {
            leadership.standby_timers =
                StandbyTimers { downtimes, absence_start_times, has_been_updated: true };
        }
    }
}
