//! Tells a follower's catch-up from live replication, and routes its messages through the repair pacer.

use super::Lag;
use crate::message::{Body, Kind, RaftMessage};
use crate::repair::RepairMessage;
use crate::stream::StreamKind;
use crate::{Replica, ReplicaContext, ReplicaId, ShardMessage};

impl Replica {
    /// Decides which followers are paced. None is if a commit would wait for it.
    pub(in crate::replica) fn classify_followers(&mut self, context: &ReplicaContext) {
        let Some(leadership) = &mut self.leadership else { return };
        let (log, commit_index) = (self.raft.get_stored_log(), self.raft.get_commit_index());
        for follower in &mut leadership.followers {
            let is_live = Self::find_live_member(context, &follower.member).is_some();
            let progress = self.raft.get_progress(follower.member.id);
            let is_blocked = follower.retransmission.is_blocked()
                || context.is_stream_blocked(self.header.descriptor.id, follower.member.id, StreamKind::Log);
            follower.progress.update_lag(is_live, is_blocked, progress, log, commit_index);
        }
        let has_caught_up_quorum =
            leadership.followers.iter().all(|follower| follower.progress.lag == Lag::None)
                || self.header.membership.find_voter_majority_value(|member| {
                    leadership.find_follower(member.id).is_none_or(|follower| {
                        follower.progress.lag == Lag::None && Self::is_member_reliable(context, member)
                    })
                });
        for follower in &mut leadership.followers {
            if !has_caught_up_quorum {
                follower.progress.suspend_pacing();
            }
            // Entries stay in the log while earlier ones wait for the link, so the follower's lag includes them.
            let id = follower.member.id;
            let is_blocked = context.is_stream_blocked(self.header.descriptor.id, id, StreamKind::Log);
            let max_count = if is_blocked { 0 } else { follower.progress.get_max_inflight_append_count() };
            self.raft.limit_inflight_appends(id, max_count);
            if follower.retransmission.update_blocking(is_blocked) {
                self.raft.send_pending_entries(id);
            }
        }
    }

    /// Records what the next acknowledgement to the leader covers.
    pub(in crate::replica) fn record_catch_up(&mut self, message: &RaftMessage) {
        let size_bytes = self.catch_up_bytes.unwrap_or(0) + message.estimate_entry_bytes();
        self.catch_up_bytes = message.is_paced.then_some(size_bytes);
    }

    pub(in crate::replica) fn send_raft_message(
        &mut self,
        context: &mut ReplicaContext,
        to: ReplicaId,
        mut message: RaftMessage,
    ) {
        if message.kind == Kind::Heartbeat {
            self.history.announced_index = message.replicated_index;
        }
        let follower = self.find_follower(to);
        message.is_paced = follower.is_some_and(|follower| {
            follower.progress.lag == Lag::Paced
                || Self::find_live_member(context, &follower.member)
                    .is_some_and(|peer| self.is_disk_ignored(context, peer))
        });
        let (shard_id, from, repair) = (self.get_shard_id(), self.header.replica_id, &mut context.repair);
        // A heartbeat response makes the leader send beyond its window, as if a queued message were lost.
        if message.kind == Kind::Heartbeat && message.is_paced && repair.data.has_message(shard_id, to) {
            return;
        }
        if let Some(follower) = self.find_follower_mut(to) {
            follower.retransmission.record_message(&message);
        }
        let (queue, size_bytes) = match (message.kind, &mut self.catch_up_bytes) {
            (Kind::Append, _) if message.is_paced => (&mut repair.data, message.estimate_entry_bytes()),
            (Kind::AppendResponse, Some(size_bytes)) => {
                repair.received_bytes += *size_bytes as u64;
                (&mut repair.acknowledgements, std::mem::take(size_bytes))
            }
            (Kind::HeartbeatResponse, Some(_)) if repair.acknowledgements.has_message(shard_id, to) => return,
            _ => return self.send_body(context, to, Body::Raft(message)),
        };
        let message = ShardMessage { shard_id, from, to, body: Body::Raft(message) };
        queue.push_message(RepairMessage { message, size_bytes });
    }
}
