//! Tells a follower's catch-up from live replication, and routes its messages through the repair pacer.

use raft::ProgressState;

use super::{MAX_APPEND_BYTES, MAX_INFLIGHT_APPEND_COUNT, Replica};
use crate::message::{Body, Kind, RaftMessage};
use crate::repair::RepairMessage;
use crate::{ReplicaContext, ReplicaId, ShardMessage};

const CATCH_UP_INFLIGHT_APPEND_COUNT: usize = 2;
/// For a lagging follower that is not paced. Its appends are full, so this is 1 MiB.
const URGENT_INFLIGHT_APPEND_COUNT: usize = 16;
/// A follower has caught up when one window holds all committed entries that were not sent to it.
const CAUGHT_UP_LAG_BYTES: usize = CATCH_UP_INFLIGHT_APPEND_COUNT * MAX_APPEND_BYTES as usize;
/// A follower that has missed no append stays unpaced up to this lag, so it recovers from a slow sync at once.
const MAX_LIVE_LAG_BYTES: usize = 2 << 20;

impl Replica {
    /// Decides which followers are paced. None is if a commit would wait for it, or once it has the entries that it
    /// missed: it could never catch up if the later ones were written faster than its pace.
    pub(super) fn classify_followers(&mut self, context: &ReplicaContext) {
        let Some(leadership) = &mut self.leadership else { return };
        let raft = &mut self.node.raft;
        for follower in &mut leadership.followers {
            let progress = raft.prs().get(follower.member.id.0).expect("every member has a progress");
            let is_streaming = !follower.is_lagging && progress.state == ProgressState::Replicate;
            let max_lag_bytes = if is_streaming { MAX_LIVE_LAG_BYTES } else { CAUGHT_UP_LAG_BYTES };
            let unsent_indexes = progress.next_idx..raft.raft_log.committed + 1;
            let is_live = Self::find_live_member(context, &follower.member).is_some();
            follower.is_lagging = !is_live || raft.store().exceeds_size(unsent_indexes, max_lag_bytes);
            let is_catching_up =
                is_live && (follower.is_lagging || progress.state != ProgressState::Replicate);
            follower.catch_up_index =
                follower.catch_up_index.filter(|_| is_catching_up).map(|index| index.max(progress.matched));
            follower.last_missed_index =
                follower.last_missed_index.or(Some(raft.raft_log.committed)).filter(|_| is_catching_up);
            follower.is_paced = follower.is_lagging
                && follower.last_missed_index.is_none_or(|index| progress.next_idx <= index);
            if !is_catching_up {
                follower.snapshot_round_count = 0;
            }
        }
        let has_current_quorum = leadership.followers.iter().all(|follower| !follower.is_lagging)
            || self.header.membership.find_quorum_value(|member| {
                leadership.find_follower(member.id).is_none_or(|follower| !follower.is_lagging)
            });
        for follower in &mut leadership.followers {
            follower.is_paced &= has_current_quorum;
            let count = match (follower.is_paced, follower.is_lagging) {
                (true, _) => CATCH_UP_INFLIGHT_APPEND_COUNT,
                (false, true) => URGENT_INFLIGHT_APPEND_COUNT,
                (false, false) => MAX_INFLIGHT_APPEND_COUNT,
            };
            raft.adjust_max_inflight_msgs(follower.member.id.0, count);
        }
    }

    /// Records what the next acknowledgement to the leader covers.
    pub(super) fn record_catch_up(&mut self, message: &RaftMessage) {
        let size_bytes = self.catch_up_bytes.unwrap_or(0) + message.estimate_entry_bytes();
        self.catch_up_bytes = message.is_paced.then_some(size_bytes);
    }

    pub(super) fn send_raft_message(
        &mut self,
        context: &mut ReplicaContext,
        to: ReplicaId,
        mut message: RaftMessage,
    ) {
        if message.kind == Kind::Heartbeat {
            self.history.announced_index = message.replicated_index;
        }
        let follower = self.leadership.as_ref().and_then(|leadership| leadership.find_follower(to));
        message.is_paced = follower.is_some_and(|follower| follower.is_paced);
        let (shard_id, from, repair) = (self.get_shard_id(), self.header.replica_id, &mut context.repair);
        let (queue, size_bytes) = match (message.kind, &mut self.catch_up_bytes) {
            (Kind::Append, _) if message.is_paced => (&mut repair.data, message.estimate_entry_bytes()),
            (Kind::AppendResponse, Some(size_bytes)) => {
                repair.received_bytes += *size_bytes as u64;
                (&mut repair.acknowledgements, std::mem::take(size_bytes))
            }
            // A heartbeat response makes the leader send beyond its window, as if a queued message were lost.
            (Kind::Heartbeat, _) if message.is_paced && repair.data.has_message(shard_id, to) => return,
            (Kind::HeartbeatResponse, Some(_)) if repair.acknowledgements.has_message(shard_id, to) => return,
            _ => return self.send_body(context, to, Body::Raft(message)),
        };
        let message = ShardMessage { shard_id, from, to, body: Body::Raft(message) };
        queue.push_message(RepairMessage { message, size_bytes });
    }
}
