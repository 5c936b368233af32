//! Moves leadership to the best voter that can take it: back to the preferred node, or away from a node that
//! is stopping, whose disk is slow or whose replica is moving.
//!
//! The leader first stops accepting mutations and finishes those in progress, so that none ends with an
//! unknown outcome. It then gives up its lease and orders the target to campaign.

mod phase;

use std::time::Duration;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::{MonotonicTime, ShardId};

pub(super) use self::phase::TransferPhase;
use super::Replica;
use super::flow_control::CONGESTED_SYNC_LATENCY;
use crate::{ReplicaContext, ReplicaId};

/// The time allowed for each of the two phases, apart from round trips and log syncs.
const PHASE_TIMEOUT: Duration = Duration::from_millis(200);
/// The interval between two transfers from one worker.
const TRANSFER_INTERVAL: Duration = Duration::from_millis(100);
/// For a slow disk, which delays every write until the transfer, and for a stop, which has a timeout.
const URGENT_TRANSFER_INTERVAL: Duration = Duration::from_millis(10);
/// A transfer pauses its shard for about four commits. Optional transfers are this many commits apart, so that under
/// 1% of a worker's requests wait for one however slow the network is.
const COMMITS_PER_OPTIONAL_TRANSFER: u32 = 16;
/// Above this, the last two voters of a shard make no optional transfer.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(300);
/// Nodes detect a fault of the whole network at different times. A node allows its peers this long to report it too.
const SHARED_FAULT_DETECTION_DELAY: Duration = Duration::from_millis(500);
/// The pause of a worker's transfers after one has timed out.
const FAILURE_BACKOFF: Duration = Duration::from_secs(2);
/// Each repeated failure of a node multiplies the time for which it must be healthy before leaders return to it.
const RETURN_DELAY_FACTOR: u32 = 4;
const MAX_RETURN_DELAY_EXPONENT: u8 = 2;
/// The shards of a recovered node return over a period of this many times the first one's delay. Clients connect to a
/// node at a rate proportional to its leader count, so this spreads their handshakes too.
const RETURN_PERIOD_FACTOR: u32 = 2;
/// When a zone returns, each client connects to a third of the nodes. At 600 nodes, leaders wait 6 s longer for that.
const RECONNECTION_TIME_PER_NODE: Duration = Duration::from_millis(10);
/// Its multiples are spread evenly over the integers below 65,536.
const FIBONACCI_HASH_FACTOR: u16 = 40_503;

fn has_recovered(
    context: &ReplicaContext,
    peer: &PeerView,
    shard_id: ShardId,
    relieves_overload: bool,
) -> bool {
    let exponent = peer.failure_count.saturating_sub(1).min(MAX_RETURN_DELAY_EXPONENT);
    let base_delay = context.settings.leader_return_delay;
    let shard_hash = (shard_id.0 as u16).wrapping_mul(FIBONACCI_HASH_FACTOR);
    let backoff = if context.view.disk.is_slow { 1 } else { RETURN_DELAY_FACTOR.pow(exponent.into()) };
    let mut delay = base_delay * backoff;
    if !context.view.disk.is_slow && !context.view.is_congested && !relieves_overload {
        let reconnection_time = RECONNECTION_TIME_PER_NODE * context.map.nodes.len() as u32;
        let return_period = (base_delay + reconnection_time) * RETURN_PERIOD_FACTOR;
        delay += reconnection_time + return_period * shard_hash.into() / u16::MAX.into();
    }
    peer.healthy_since.is_some_and(|healthy_since| context.now.monotonic - healthy_since >= delay)
}

/// Whether the latest heartbeat of `peer` is recent enough to show if it shares a fault of this node's network.
fn is_network_report_current(context: &ReplicaContext, peer: &PeerView) -> bool {
    let impaired_since = context.view.network_impaired_since;
    impaired_since.is_none_or(|since| peer.echoed_time >= since + SHARED_FAULT_DETECTION_DELAY)
}

impl Replica {
    /// Whether new mutations must wait for a transfer.
    pub fn is_transferring(&self) -> bool {
        self.get_transfer_phase() != TransferPhase::Inactive
    }

    fn get_transfer_phase(&self) -> TransferPhase {
        self.leadership.as_ref().map_or(TransferPhase::Inactive, |leadership| leadership.transfer)
    }

    /// Returns whether a transfer is in progress or due later.
    pub(super) fn tick_transfer(&mut self, context: &mut ReplicaContext) -> bool {
        let now = context.now.monotonic;
        if self.is_transferring() {
            self.expire_transfer(context);
            return true;
        }
        let targets = self.list_transfer_targets(context);
        if context.transfer_pacer.is_available(now)
            && let Some(target) = targets.iter().find(|target| self.can_transfer_to(context, target.id))
        {
            let interval = if context.view.disk.is_slow || context.view.is_draining {
                URGENT_TRANSFER_INTERVAL
            } else {
                TRANSFER_INTERVAL
            };
            context.transfer_pacer.reserve_time(now, interval);
            let deadline = self.compute_phase_deadline(context);
            self.enter_transfer_phase(TransferPhase::Draining {
                target: target.id,
                started_at: now,
                deadline,
            });
        }
        !targets.is_empty()
    }

    fn compute_phase_deadline(&self, context: &ReplicaContext) -> MonotonicTime {
        // An optional transfer is not worth a pause of several slow rounds.
        let is_needed = self.must_transfer(context) || context.view.network_impaired_since.is_some();
        let frame_delay = if is_needed { 2 * self.get_frame_delay() } else { Duration::ZERO };
        context.now.monotonic + PHASE_TIMEOUT + self.estimate_election_time(context) + frame_delay
    }

    fn enter_transfer_phase(&mut self, phase: TransferPhase) {
        self.leadership.as_mut().expect("only a leader transfers").transfer.enter_phase(phase);
    }

    fn expire_transfer(&mut self, context: &mut ReplicaContext) {
        let now = context.now.monotonic;
        // The phase may have begun at a round trip or a sync latency of seconds, which has since fallen.
        let max_deadline = self.compute_phase_deadline(context);
        self.leadership.as_mut().expect("only a leader transfers").transfer.limit_deadline(max_deadline);
        if let TransferPhase::Draining { deadline, .. } = self.get_transfer_phase()
            && deadline <= now
            && context.view.disk.is_slow
        {
            // Mutations that wait for a read may never finish.
            self.order_transfer(context);
        }
        match self.get_transfer_phase() {
            TransferPhase::Draining { deadline, .. } if deadline <= now => {
                self.enter_transfer_phase(TransferPhase::Inactive)
            }
            TransferPhase::Ordered { deadline } if deadline <= now => self.step_down(context),
            _ => return,
        }
        context.transfer_pacer.reserve_time(now, FAILURE_BACKOFF);
    }

    /// Call while a transfer is in progress and no mutation is.
    pub fn order_transfer(&mut self, context: &mut ReplicaContext) {
        let TransferPhase::Draining { target, started_at, .. } = self.get_transfer_phase() else { return };
        let last_index = self.raft.get_last_index();
        if self.applied.entry.index == last_index && self.get_matched_index(target) == last_index {
            let is_impaired = context.view.disk.is_slow
                || context.view.is_congested
                || context.view.processor.sheds_shard(self.get_shard_id());
            if !self.must_transfer(context) && !is_impaired {
                // Finishing the mutations in progress took about one commit.
                let now = context.now.monotonic;
                let interval = ((now - started_at) * COMMITS_PER_OPTIONAL_TRANSFER).min(FAILURE_BACKOFF);
                context.transfer_pacer.reserve_time(now, interval.saturating_sub(TRANSFER_INTERVAL));
            }
            self.enter_transfer_phase(TransferPhase::Ordered {
                deadline: self.compute_phase_deadline(context),
            });
            self.raft.send_transfer_order(target);
        }
    }

    fn can_transfer_to(&self, context: &ReplicaContext, target: ReplicaId) -> bool {
        let now = context.now.monotonic;
        let peer = context.view.find_live_peer(target.get_node_id());
        let is_stable = peer.is_some_and(|peer| {
            // The shard cannot return before this node's level has fallen, so such transfers cannot starve a copy.
            let relieves_overload = context.view.processor.is_overloaded()
                && context.view.processor.sheds_shard(self.get_shard_id())
                && !peer.processor.sheds_shard(self.get_shard_id());
            // When all disks become slow at once, the target's latency shows it before its flag does.
            let is_target_suitable = match context.view.disk.is_slow {
                true => context.view.read_fault.is_some() || peer.disk.sync_latency <= CONGESTED_SYNC_LATENCY,
                // An overloaded node sends repair slowly, so its peers would stay in repair for as long as it leads.
                false => relieves_overload || !peer.disk.is_repairing && now >= context.congested_until,
            };
            // With a voter down, a transfer that times out is followed by an election over the same queue.
            let is_path_usable =
                peer.queueing_delay <= MAX_QUEUEING_DELAY || self.iter_live_voters(context).count() > 1;
            // The requests that have waited for this leader's election finish first.
            let settling_time = self.estimate_election_time(context) * COMMITS_PER_OPTIONAL_TRANSFER / 2;
            let is_settled = context.view.disk.is_slow
                || self.leadership.as_ref().is_some_and(|leadership| {
                    now - leadership.elected_at >= settling_time.min(FAILURE_BACKOFF)
                });
            // A new leader would have to resume the copy.
            let is_copying = self.iter_followers().any(|follower| follower.progress.find_sender().is_some());
            is_target_suitable
                && (!is_copying
                    || context.view.disk.is_slow
                    || context.view.is_congested
                    || relieves_overload)
                && is_path_usable
                && is_network_report_current(context, peer)
                && is_settled
                && has_recovered(context, peer, self.get_shard_id(), relieves_overload)
        });
        self.is_follower_responsive(context, target)
            && (is_stable || self.must_transfer(context))
            && self.get_follower_state(target).is_up_to_date()
            && !self.raft.has_pending_reconfiguration()
            && self.is_serving(context, now)
    }
}
