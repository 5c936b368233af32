//! Keeps a snapshot from taking the disk space that puts need.
//!
//! Staged chunks exist beside the rows that they replace. Just before the disk would refuse puts, the receiver erases
//! those rows if the other voters have intact ones, and takes a full copy. A snapshot of changes pauses until they have
//! [scrubbed](super::source_scrub) theirs. Otherwise the shard needs the space, so the
//! snapshot continues. The sender knows only an upper estimate of its size, so the receiver first measures the rest
//! without storing it. If that does not fit, later attempts back off, and stop before puts are refused.

use std::time::Duration;

use zonemeta_liveness::PeerView;
use zonemeta_protocol::{DiskFullness, MonotonicTime};
use zonemeta_storage::StorageResult;

use super::Replica;
use super::creation::claim_empty_range;
use super::snapshot_staging::SnapshotReceiver;
use crate::ReplicaContext;
use crate::snapshot::{SnapshotOffer, WINDOW_CHUNK_COUNT};

/// Doubles with each failure, while two other voters are live.
const MIN_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// The size of a snapshot is only an upper estimate, so one attempt per interval measures it again.
const EXHAUSTION_INTERVAL: Duration = Duration::from_secs(3600);

/// The attempts that have lacked space since the replica's latest installation.
#[derive(Default)]
pub(super) struct SnapshotFailures {
    count: u32,
    failed_at: MonotonicTime,
    /// Whether the rest of an attempt was measured, and fitted.
    has_measured_fit: bool,
    /// When the engine last rejected a chunk, or a measured size exceeded the space.
    exhausted_at: Option<MonotonicTime>,
    /// The `SnapshotReceiver::excess_bytes` of that attempt.
    exhausted_excess_bytes: Option<u64>,
}

impl SnapshotFailures {
    /// Whether `receiver` needs at least as much of the space of puts as the attempt that did not fit.
    fn is_repeated_by(&self, receiver: &SnapshotReceiver) -> bool {
        self.exhausted_excess_bytes.is_some_and(|size_bytes| receiver.excess_bytes >= Some(size_bytes))
    }
}

/// Iterates over the live voters other than the receiver of `offer`.
fn iter_other_voters<'a>(
    context: &'a ReplicaContext,
    offer: &SnapshotOffer,
) -> impl Iterator<Item = &'a PeerView> {
    offer.header.membership.iter_voters().filter_map(|voter| Replica::find_live_member(context, voter))
}

/// A node with damaged rows reports that it is repairing.
fn count_intact_voters(context: &ReplicaContext, offer: &SnapshotOffer) -> usize {
    iter_other_voters(context, offer).filter(|peer| !peer.disk.is_repairing).count()
}

fn is_receiver_needed(context: &ReplicaContext, offer: &SnapshotOffer) -> bool {
    !offer.are_others_complete || iter_other_voters(context, offer).count() < 2
}

impl Replica {
    /// Whether two other voters are live and have all rows, by the current leader's latest offer of a snapshot.
    pub fn has_two_intact_sources(&self, context: &ReplicaContext) -> bool {
        self.latest_offer.as_deref().is_some_and(|offer| {
            offer.term == self.raft.get_term()
                && offer.are_others_complete
                && count_intact_voters(context, offer) >= 2
        })
    }

    pub(super) fn is_snapshot_postponed(&self, context: &ReplicaContext, offer: &SnapshotOffer) -> bool {
        let SnapshotFailures { count, failed_at, .. } = self.snapshot_failures;
        let max_exponent = if is_receiver_needed(context, offer) { 0 } else { MAX_BACKOFF_EXPONENT };
        count > 0 && context.now.monotonic < failed_at + MIN_BACKOFF * (1 << (count - 1).min(max_exponent))
    }

    pub(super) fn handle_rejected_chunk(&mut self, context: &ReplicaContext, receiver: &SnapshotReceiver) {
        self.snapshot_failures.has_measured_fit = false;
        self.snapshot_failures.exhausted_at = Some(context.now.monotonic);
        self.snapshot_failures.exhausted_excess_bytes = receiver.excess_bytes;
        self.postpone_snapshot(context);
    }

    fn postpone_snapshot(&mut self, context: &ReplicaContext) {
        let (shard_id, failures) = (self.get_shard_id().0, &mut self.snapshot_failures);
        (failures.count, failures.failed_at) = (failures.count + 1, context.now.monotonic);
        tracing::warn!(
            shard_id,
            failure_count = failures.count,
            "a snapshot does not fit on the disk; postponing it"
        );
        if self.raft.is_voter() {
            context.space_limits.record_shortage();
        }
        self.snapshot_receiver = None;
        context.engine.discard_staging(shard_id);
    }

    /// Call before each chunk. It may end the snapshot. Returns false if the chunk must be dropped, until its retransmission.
    pub(super) fn check_snapshot_space(&mut self, context: &mut ReplicaContext) -> StorageResult<bool> {
        let receiver = self.snapshot_receiver.as_ref().filter(|receiver| receiver.is_full_copy.is_some());
        let Some(
            receiver @ &SnapshotReceiver { remaining_bytes: Some(remaining_bytes), last_spare_bytes, .. },
        ) = receiver
        else {
            return Ok(true);
        };
        if last_spare_bytes.is_none() && context.view.disk.fullness == DiskFullness::Available {
            return Ok(true);
        }
        // `remaining_bytes` omits the chunks that the sender has read already.
        let window_bytes = (WINDOW_CHUNK_COUNT * context.settings.snapshot_chunk_bytes) as u64;
        if self.may_erase_rows(context, receiver) {
            if receiver.is_full_copy == Some(false) && !self.poll_source_scrub(context) {
                return Ok(false);
            }
            let offer = self.snapshot_receiver.take().expect("the receiver was just found").offer;
            if !self.commit_offered_entries(&offer) {
                tracing::warn!(
                    shard_id = self.get_shard_id().0,
                    "erasing outdated rows to make room for a full copy"
                );
                self.snapshot_failures.has_measured_fit = false;
                self.discard_rows();
                claim_empty_range(context, &self.header, self.get_stored_applied_state(), false, None)?;
            }
        } else if self
            .snapshot_failures
            .exhausted_at
            .is_some_and(|time| context.now.monotonic - time < EXHAUSTION_INTERVAL)
            && last_spare_bytes.is_some_and(|spare_bytes| {
                self.snapshot_failures.is_repeated_by(receiver)
                    || (spare_bytes < remaining_bytes && !is_receiver_needed(context, &receiver.offer))
            })
        {
            self.postpone_snapshot(context);
        } else if last_spare_bytes
            .is_some_and(|spare_bytes| spare_bytes < remaining_bytes.saturating_add(window_bytes))
            && !self.snapshot_failures.has_measured_fit
        {
            self.snapshot_receiver.iter_mut().for_each(SnapshotReceiver::start_measurement);
        }
        Ok(true)
    }

    /// Call after each chunk. If the measured chunks fit, the next attempt repeats them.
    pub(super) fn check_snapshot_measurement(&mut self, context: &mut ReplicaContext) {
        if let Some(receiver) = self.snapshot_receiver.as_mut().filter(|receiver| receiver.is_measuring) {
            receiver.count_chunks(context);
        }
        let exceeds_space =
            |receiver: &SnapshotReceiver| Some(receiver.get_unstaged_bytes()) >= receiver.last_spare_bytes;
        let is_finished = |receiver: &mut SnapshotReceiver| {
            receiver.is_measuring && (receiver.remaining_bytes.is_none() || exceeds_space(receiver))
        };
        let Some(receiver) = self.snapshot_receiver.take_if(is_finished) else { return };
        if exceeds_space(&receiver) {
            self.handle_rejected_chunk(context, &receiver);
        } else {
            (self.snapshot_failures.has_measured_fit, self.snapshot_failures.exhausted_at) = (true, None);
        }
        receiver.send_refusal(context);
    }

    fn may_erase_rows(&self, context: &ReplicaContext, receiver: &SnapshotReceiver) -> bool {
        let offer = &receiver.offer;
        let is_replaceable = match receiver.is_full_copy {
            Some(true) => count_intact_voters(context, offer) >= 1,
            // These chunks build on the rows, which may include some that a sender can no longer read. A few changes,
            // or the writes during an earlier round, are not worth a full copy.
            _ => {
                self.has_two_intact_sources(context)
                    && offer.round_count == 0
                    && receiver.received_bytes >= context.settings.snapshot_commit_bytes
            }
        };
        is_replaceable
            && offer.are_others_complete
            && self.find_row_state().is_some()
            && self.needs_snapshot(offer)
    }
}
