//! When a leader repeats an append.
//!
//! A follower that makes no progress gets Raft heartbeats. A heartbeat that follows an append on the link is answered
//! after it, so that answer shows that the append was lost or dropped. No other answer shows anything about it.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use super::Replica;
use super::leadership::Follower;
use crate::message::{Kind, RaftMessage};
use crate::retry::compute_backoff;
use crate::stream::StreamKind;
use crate::{ReplicaContext, ReplicaId};

/// A follower that is behind and has acknowledged nothing for this long, beyond the round trip, gets a Raft heartbeat.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(100);
/// Later heartbeats have no longer timeout, because a follower that has dropped entries gets them again only after one.
const MAX_BACKOFF_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Retransmission {
    timer: Option<Timer>,
    /// Whether a heartbeat has followed the latest entries on the link.
    may_repeat_entries: bool,
    is_blocked: bool,
}

struct Timer {
    /// The follower's at `started_at`.
    matched_index: u64,
    started_at: MonotonicTime,
    /// Counts the running timeout too.
    timeout_count: u32,
}

impl Retransmission {
    /// Returns whether the timer has expired, and then restarts it with twice the timeout. A follower that is not
    /// bound causes no backoff: it is silent during its rollback check, and commits may wait for the end of that.
    fn advance_timer(
        &mut self,
        now: MonotonicTime,
        matched_index: u64,
        is_bound: bool,
        timeout: Duration,
    ) -> bool {
        let Some(timer) = self.timer.as_mut().filter(|timer| timer.matched_index == matched_index) else {
            self.timer = Some(Timer { matched_index, started_at: now, timeout_count: 1 });
            return false;
        };
        if !is_bound {
            timer.timeout_count = 1;
        }
        let has_expired = now - timer.started_at >= compute_backoff(timeout, timer.timeout_count);
        if has_expired {
            timer.started_at = now;
            timer.timeout_count = (timer.timeout_count + 1).min(MAX_BACKOFF_COUNT);
        }
        has_expired
    }

    /// Whether appends waited for the link at the latest advance.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub fn record_message(&mut self, message: &RaftMessage) {
        match message.kind {
            Kind::Heartbeat => self.may_repeat_entries = true,
            Kind::Append if !message.entries.is_empty() => self.may_repeat_entries = false,
            _ => {}
        }
    }

    /// Returns whether the link has taken the last of the appends that waited for it. Heartbeats have overtaken those.
    pub fn update_blocking(&mut self, is_blocked: bool) -> bool {
        let was_blocked = std::mem::replace(&mut self.is_blocked, is_blocked);
        self.may_repeat_entries &= !was_blocked && !is_blocked;
        was_blocked && !is_blocked
    }
}

impl Replica {
    pub(super) fn compute_retransmission_timeout(&self, context: &ReplicaContext) -> Duration {
        RETRANSMISSION_TIMEOUT + self.estimate_round_trip(context)
    }

    /// Whether appends to `id` wait for their link.
    pub(super) fn is_log_blocked(&self, context: &ReplicaContext, id: ReplicaId) -> bool {
        context.is_stream_blocked(self.get_shard_id(), id, StreamKind::Log)
    }

    /// Returns false for a heartbeat response that raft-rs would take for the loss of an append that may be in transit.
    pub(super) fn admit_response(
        &mut self,
        context: &ReplicaContext,
        from: ReplicaId,
        message: &RaftMessage,
    ) -> bool {
        if message.kind != Kind::HeartbeatResponse
            || message.term != self.raft.get_term()
            || !self.raft.is_paused(from)
        {
            return true;
        }
        let is_blocked = self.is_log_blocked(context, from);
        self.find_follower_mut(from).is_none_or(|Follower { retransmission, .. }| {
            std::mem::take(&mut retransmission.may_repeat_entries)
                && !is_blocked
                && !retransmission.is_blocked
        })
    }

    /// Returns whether a live follower lacks an entry, the commit index or a binding.
    pub(super) fn retransmit_entries(&mut self, context: &ReplicaContext) -> bool {
        let timeout = self.compute_retransmission_timeout(context);
        let Some(leadership) = &mut self.leadership else { return false };
        let (raft, now) = (&self.raft, context.now.monotonic);
        let (mut is_waiting, mut has_timed_out) = (false, false);
        for follower in &mut leadership.followers {
            let progress = raft.get_progress(follower.member.id);
            let peer = Self::find_live_member(context, &follower.member);
            follower.progress.update_latency(now, peer, progress.matched_index, raft.get_last_index());
            let is_behind = progress.matched_index < raft.get_last_index()
                || progress.commit_index < raft.get_commit_index()
                || follower.progress.has_tail_grant()
                || !follower.is_bound(context);
            if !is_behind || peer.is_none() {
                follower.retransmission.timer = None;
                continue;
            }
            is_waiting = true;
            let is_bound = follower.is_bound(context);
            has_timed_out |=
                follower.retransmission.advance_timer(now, progress.matched_index, is_bound, timeout);
        }
        if has_timed_out {
            self.raft.send_heartbeats();
        }
        is_waiting
    }
}
