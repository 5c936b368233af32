//! Has the other voters read their rows from their devices, before a node erases what may be the last intact copy.
//!
//! Offers and heartbeats report only the damage that a read has found. A source that finds damage does not answer. The
//! request is repeated, so it scrubs again after its repair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{MonotonicTime, Position};
use zonemeta_storage::intersect_spans;

use super::Replica;
use crate::message::Body;
use crate::{ReplicaContext, ReplicaId, row_keys};

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);
/// Answers expire when no erasure has waited for them for this long. It exceeds the longest backoff of a snapshot.
const MAX_IDLE_TIME: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct SourceScrubs {
    /// This replica's.
    request: Option<ScrubRequest>,
    /// By requester: the `scrub_id` of its latest request, and whether that scan has ended.
    scans: BTreeMap<ReplicaId, (u64, bool)>,
}

struct ScrubRequest {
    scrub_id: u64,
    polled_at: MonotonicTime,
    send_at: MonotonicTime,
    intact_ids: BTreeSet<ReplicaId>,
}

impl Replica {
    /// Returns whether two live voters of the latest offer have scrubbed their rows. Call repeatedly until they have.
    pub fn poll_source_scrub(&mut self, context: &mut ReplicaContext) -> bool {
        let Some(offer) = self.latest_offer.as_deref() else {
            return false;
        };
        let now = context.now.monotonic;
        self.source_scrubs.request.take_if(|request| now - request.polled_at > MAX_IDLE_TIME);
        let request = self.source_scrubs.request.get_or_insert_with(|| ScrubRequest {
            scrub_id: context.rng.random(),
            polled_at: now,
            send_at: now,
            intact_ids: BTreeSet::new(),
        });
        request.polled_at = now;
        let voters = offer.header.membership.iter_voters();
        let (intact_ids, pending_ids): (Vec<_>, Vec<_>) = voters
            .filter(|voter| Self::find_live_member(context, voter).is_some())
            .map(|voter| voter.id)
            .partition(|id| request.intact_ids.contains(id));
        if intact_ids.len() < 2 && request.send_at <= now {
            request.send_at = now + RETRANSMISSION_INTERVAL;
            let body = Body::ScrubRequest {
                scrub_id: request.scrub_id,
                range_end: self.header.descriptor.range.end.clone(),
            };
            pending_ids.into_iter().for_each(|id| self.send_body(context, id, body.clone()));
        }
        intact_ids.len() >= 2
    }

    pub(super) fn handle_scrub_response(&mut self, from: ReplicaId, scrub_id: u64) {
        let request = self.source_scrubs.request.as_mut().filter(|request| request.scrub_id == scrub_id);
        request.into_iter().for_each(|request| _ = request.intact_ids.insert(from));
    }

    pub(super) fn handle_scrub_request(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        scrub_id: u64,
        range_end: &Position,
    ) {
        let (descriptor, damaged_spans) = (&self.header.descriptor, context.engine.list_damaged_spans());
        let is_damaged = |span| damaged_spans.iter().any(|damaged| intersect_spans(damaged, span).is_some());
        if !self.data.is_complete()
            || descriptor.range.end < *range_end
            || row_keys::list_spans(descriptor).iter().any(is_damaged)
        {
            return;
        }
        match self.source_scrubs.scans.get(&from) {
            // At most one scan runs for each requester, however often that restarts.
            Some((_, false)) => {}
            Some(&(id, true)) if id == scrub_id => {
                self.send_body(context, from, Body::ScrubResponse { scrub_id })
            }
            _ => {
                self.source_scrubs.scans.insert(from, (scrub_id, false));
                self.start_scan(context, Some((from, scrub_id)));
            }
        }
    }

    pub(super) fn finish_scrub(
        &mut self,
        context: &mut ReplicaContext,
        peer: ReplicaId,
        scrub_id: u64,
        is_intact: bool,
    ) {
        if is_intact {
            self.source_scrubs.scans.insert(peer, (scrub_id, true));
            self.send_body(context, peer, Body::ScrubResponse { scrub_id });
        } else {
            self.source_scrubs.scans.remove(&peer);
        }
    }
}
