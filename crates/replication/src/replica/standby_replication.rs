//! A leader's replication to its [standbys](crate::standby).
//!
//! They receive only uncommitted entries, and only while the voters cannot commit without them. A standby that lacks
//! a committed entry skips to it, so none ever catches up.

use zonemeta_liveness::{PeerView, Support};
use zonemeta_protocol::{MonotonicTime, NodeId};

use super::Replica;
use super::leadership::find_promise_expiry;
use crate::consensus::MAX_APPEND_BYTES;
use crate::log_record::EntryId;
use crate::membership::{Member, Role};
use crate::message::Body;
use crate::retry::RetryTimer;
use crate::standby::{StandbyAppend, StandbyResponse};
use crate::{ReplicaContext, ReplicaId};

pub(super) struct StandbyProgress {
    pub member: Member,
    /// The last entry that has been sent, or that the first append skipped to.
    sent_index: u64,
    /// The latest in this term.
    response: StandbyResponse,
    /// The latest confirmation round that the standby has answered.
    pub confirmed_round: u64,
    retry_timer: RetryTimer,
}

impl StandbyProgress {
    pub fn new(member: Member) -> StandbyProgress {
        let (response, retry_timer) = Default::default();
        StandbyProgress { member, sent_index: 0, response, confirmed_round: 0, retry_timer }
    }

    pub fn find_promise_expiry(&self, context: &ReplicaContext) -> Option<MonotonicTime> {
        if self.member.id.get_node_id() == context.node_id {
            return self.response.bound_epoch.map(|_| MonotonicTime(u64::MAX));
        }
        find_promise_expiry(context, self.member.id, self.response.bound_epoch)
    }
}

impl Replica {
    fn get_standby_progress(&self) -> &[StandbyProgress] {
        self.leadership.as_ref().map_or(&[], |leadership| &leadership.standbys)
    }

    /// Whether this replica leads, and its commits wait for a standby or soon will.
    pub fn is_using_standbys(&self, context: &ReplicaContext) -> bool {
        let Some(leadership) =
            self.leadership.as_ref().filter(|_| self.header.membership.are_standbys_voting())
        else {
            return false;
        };
        // A voter that has restarted is live before its rollback check lets it answer.
        let is_responsive = |voter: &Member| {
            !voter.id.is_standby()
                && Self::find_live_member(context, voter).is_some_and(|peer| !peer.is_draining)
                && leadership
                    .find_follower(voter.id)
                    .is_some_and(|follower| follower.is_bound(context) && !follower.progress.is_stalled())
        };
        !self.header.membership.find_quorum_value(|member| {
            member.id == self.header.replica_id
                || is_responsive(member) && self.is_voter_in_sync(context, member)
        })
    }

    pub fn find_standby_nodes(&self) -> Option<[NodeId; 2]> {
        let standbys: &[Member; 2] = self.header.membership.standbys.first_chunk()?;
        Some(standbys.map(|standby| standby.id.get_node_id()))
    }

    pub(super) fn iter_full_standby_nodes(&self) -> impl Iterator<Item = NodeId> {
        let standbys = self.get_standby_progress().iter().filter(|standby| standby.response.is_full);
        standbys.map(|standby| standby.member.id.get_node_id())
    }

    /// Whether new writes must wait until a second voter has the entries that the standbys hold.
    pub(super) fn are_standbys_full(&self, context: &ReplicaContext) -> bool {
        self.iter_full_standby_nodes().next().is_some() && self.is_using_standbys(context)
    }

    /// Returns the last committed entry that two voters have acknowledged. A voter that is leaving does not count.
    pub(super) fn compute_released_index(&self) -> u64 {
        let rule = self.header.membership.get_voter_rule(Role::Outgoing);
        rule.find_value(|voter| self.get_matched_index(voter.id)).min(self.raft.get_commit_index())
    }

    /// Returns the last committed entry that two voters of the old half are known to have. A quorum with both standbys may
    /// have only one, which is not the absent voter. In a joint configuration, standbys release by the new half.
    pub(super) fn compute_two_voter_index(&self) -> u64 {
        let membership = &self.header.membership;
        if !membership.are_standbys_voting() || membership.is_absent(self.header.replica_id) {
            return self.raft.get_commit_index();
        }
        let rule = membership.get_voter_rule(Role::Incoming);
        let index =
            rule.find_value(|voter| self.get_matched_index(voter.id)).min(self.raft.get_commit_index());
        let standbys = self.get_standby_progress().iter().filter(|_| !membership.is_joint());
        standbys.map(|standby| standby.response.base_index).fold(index, u64::max)
    }

    /// Whether the standby exists, has nothing to receive or to release, and is bound to this leader if it can be.
    fn is_standby_idle(&self, context: &ReplicaContext, standby: &StandbyProgress) -> bool {
        let withholds_support = |peer: &PeerView| {
            let is_recent =
                |support: Support| self.is_support_recent(context, support.expires_at, context.now.monotonic);
            context.view.network_impaired_since.is_some() && !peer.received_support.is_some_and(is_recent)
        };
        standby.response.is_idle
            && !standby.response.is_full
            && standby.response.matched_index >= Some(standby.sent_index)
            && !self.lacks_configuration(standby)
            && (standby.find_promise_expiry(context).is_some()
                || Self::find_live_member(context, &standby.member).is_some_and(withholds_support))
    }

    pub(super) fn are_standbys_idle(&self, context: &ReplicaContext) -> bool {
        self.get_standby_progress().iter().all(|standby| self.is_standby_idle(context, standby))
    }

    /// Like a replica, a standby that holds a membership change must know all earlier ones. Its answer to a rollback check
    /// would otherwise hide them.
    fn lacks_configuration(&self, standby: &StandbyProgress) -> bool {
        standby.response.configuration_index < self.raft.get_reconfiguration_index()
    }

    /// Sends the entries that were proposed since the last call, if commits need that.
    pub(super) fn replicate_to_standbys(&mut self, context: &mut ReplicaContext) {
        if self.raft.get_commit_index() == self.raft.get_last_index() || !self.is_using_standbys(context) {
            return;
        }
        let (commit_index, last_index) =
            (self.raft.get_commit_index(), self.raft.compute_standby_send_limit());
        for index in 0..self.get_standby_progress().len() {
            let member = &self.get_standby_progress()[index].member;
            if Self::is_member_reachable(context, member) && !self.is_log_blocked(context, member.id) {
                while self.get_standby_progress()[index].sent_index.max(commit_index) < last_index {
                    self.send_standby_append(context, index, last_index);
                }
            }
        }
    }

    /// Sends an append without entries to each standby that is not idle. Returns whether a live one is not.
    pub(super) fn retransmit_to_standbys(&mut self, context: &mut ReplicaContext) -> bool {
        let mut has_timer = false;
        for index in 0..self.get_standby_progress().len() {
            let standby = &self.get_standby_progress()[index];
            if !Self::is_member_reachable(context, &standby.member) || self.is_standby_idle(context, standby)
            {
                self.get_standby_mut(index).retry_timer.reset_backoff();
                continue;
            }
            has_timer = true;
            let timeout = self.compute_retransmission_timeout(context);
            let is_blocked = self.is_log_blocked(context, standby.member.id);
            let standby = self.get_standby_mut(index);
            if !is_blocked && standby.retry_timer.start_due_attempt(context.now.monotonic, timeout) {
                // Every append after a lost one is rejected, so only the timer starts over.
                if standby.response.matched_index.is_none() {
                    (standby.sent_index, standby.response.matched_index) = (0, Some(0));
                }
                self.send_standby_append(context, index, 0);
            }
        }
        has_timer
    }

    fn get_standby_mut(&mut self, index: usize) -> &mut StandbyProgress {
        &mut self.leadership.as_mut().expect("only a leader has the progress of a standby").standbys[index]
    }

    /// Sends no entry after `last_index`.
    fn send_standby_append(&mut self, context: &mut ReplicaContext, standby_index: usize, last_index: u64) {
        let (standby, commit_index) =
            (&self.get_standby_progress()[standby_index], self.raft.get_commit_index());
        let index = standby.sent_index.max(commit_index);
        let term =
            self.raft.find_entry_term(index).expect("the log retains the committed entry and all after it");
        let entries = if index < last_index {
            let mut entries = self.raft.list_entries_after(index, Some(MAX_APPEND_BYTES));
            entries.truncate((last_index - index) as usize);
            entries
        } else {
            Vec::new()
        };
        // A retransmission must not outdate the answer to an earlier append, however far the commit index has moved.
        let is_retransmission = entries.is_empty() && standby.sent_index > 0;
        let sent_index = if is_retransmission { standby.sent_index } else { index + entries.len() as u64 };
        let append = StandbyAppend {
            term: self.raft.get_term(),
            previous: EntryId { index, term },
            entries,
            commit_index,
            released_index: self.compute_released_index(),
            configuration: self.lacks_configuration(standby).then(|| self.build_configuration()),
        };
        self.send_body(context, standby.member.id, Body::StandbyAppend(Box::new(append)));
        self.get_standby_mut(standby_index).sent_index = sent_index;
    }

    pub(super) fn handle_standby_response(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        mut response: StandbyResponse,
    ) {
        if response.term > self.raft.get_term() {
            self.raft.become_follower(response.term);
            return self.update_role(context);
        }
        let index = self.get_standby_progress().iter().position(|standby| standby.member.id == from);
        let Some(index) = index.filter(|_| response.term == self.raft.get_term()) else { return };
        let standby = self.get_standby_mut(index);
        // A reordered response must not replace a binding to the latest epoch.
        if standby.find_promise_expiry(context).is_some() {
            response.bound_epoch = standby.response.bound_epoch;
        }
        standby.response = response;
        if let Some(matched_index) = response.matched_index {
            standby.retry_timer.reset_backoff();
            self.raft.record_standby_match(from, matched_index);
        }
    }
}
