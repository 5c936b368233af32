//! Proof that two nodes have formed no quorum since some moment, which a rolled-back disk cannot forge.
//!
//! A node *suspends* its link to a peer that is down: it records that durably, and sends the peer no shard message.
//! Up to three *arbiters*, one per zone, then hold the suspension in memory. The node resumes the link only after so many
//! of them have revoked it that no majority holds it. Whoever finds a majority that holds a suspension
//! therefore knows that the link has not resumed before the question.
//!
//! A revocation reports the incarnations that have relied on the suspension. Only they and their successors may use the link.
//!
//! To change arbiters, the node establishes a *successor* before it revokes the suspension. The link resumes only
//! once all its suspensions are revoked.
//!
//! docs/design/rollback.md has the protocol, and journal/old-disks.md the alternatives.

mod arbiter;
mod candidates;
mod confirmations;
mod departure;
mod lineage;
mod link;
mod starts;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{ClusterMap, Feature, MonotonicTime, NodeId};

use self::arbiter::{Action, Arbiter, Askers, Verdict};
pub use self::confirmations::{Confirmation, Confirmations};
use self::departure::{Departure, EXIT_TIMEOUT};
pub use self::lineage::StoredLineages;
use self::link::{Link, Phase, Registry};
pub use self::starts::{ObservedStarts, ReportedStart};
use crate::{DiskHistory, Incarnation, KEEPALIVE_INTERVAL, LivenessView};

/// A peer is silent once it has been without contact and without a healthy heartbeat for this long.
const SILENCE_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(150);
/// Bounds the messages that wait for a hung log.
const MAX_QUEUED_MESSAGE_COUNT: usize = 4096;
/// A confirmation request names more ancestors than the parent, which may have exited before it reached an arbiter.
const MAX_ANCESTOR_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SuspensionKey {
    /// The node that sends nothing to `peer_id`.
    pub node_id: NodeId,
    pub peer_id: NodeId,
    /// Never repeats.
    id: u64,
}

impl SuspensionKey {
    /// An arbiter holds one key per slot, which removes those whose revocation it has missed.
    fn get_slot(self) -> (NodeId, NodeId, u64) {
        (self.node_id, self.peer_id, self.id % 2)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    pub key: SuspensionKey,
    arbiters: Vec<NodeId>,
}

impl Suspension {
    fn get_confirmation_quorum(&self) -> usize {
        self.arbiters.len() / 2 + 1
    }

    pub fn has_arbiter_majority(&self, is_selected: impl Fn(NodeId) -> bool) -> bool {
        self.arbiters.iter().filter(|&&id| is_selected(id)).count() >= self.get_confirmation_quorum()
    }

    /// Intersects every confirmation quorum.
    fn get_revocation_quorum(&self) -> usize {
        self.arbiters.len() + 1 - self.get_confirmation_quorum()
    }
}

/// What a node stores in its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSuspensions {
    /// Oldest first.
    local: Vec<Suspension>,
    /// Written empty and never used. Up to release 0.3.0, arbiters stored their suspensions here.
    held_keys: BTreeSet<SuspensionKey>,
}

/// May pass between any two nodes, and may be lost, duplicated, reordered or delayed without limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArbitrationMessage {
    key: SuspensionKey,
    /// Of the incarnation that sent the request.
    nonce: u64,
    body: Body,
}

impl ArbitrationMessage {
    pub fn is_query(&self) -> bool {
        matches!(self.body, Body::Request(Action::Query) | Body::ConfirmationRequest(..))
    }

    /// Returns a message with the incarnations that the sender knows. Requires [`Feature::IncarnationReports`].
    pub fn from_restarts(
        node_id: NodeId,
        peer_id: NodeId,
        restarts: Vec<(NodeId, Incarnation)>,
    ) -> ArbitrationMessage {
        ArbitrationMessage {
            key: SuspensionKey { node_id, peer_id, id: 0 },
            nonce: 0,
            body: Body::Restarts(restarts),
        }
    }

    /// Whether an arbiter states that it holds the suspension.
    pub fn is_confirmation(&self) -> bool {
        self.body == Body::Response(Verdict::Held)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    Request(Action),
    Response(Verdict),
    /// The sender is about to stop.
    Departure,
    DepartureAcknowledgement,
    /// Revokes the suspension too. Requires [`Feature::BootMarker`].
    AuditRequest,
    AuditReport(Askers),
    /// A query from an incarnation that will rely on the answer, with the nonces of its latest ancestors. Requires
    /// [`Feature::IncarnationReports`].
    ConfirmationRequest(Incarnation, Vec<u64>),
    /// Replaces [`Verdict::Revoked`] if the arbiter has confirmed the suspension to these incarnations.
    RevocationReport(Vec<(NodeId, Incarnation)>),
    Restarts(Vec<(NodeId, Incarnation)>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SuspendedLink {
    pub suspension: Suspension,
    /// The arbiters whose revocation the link is waiting for.
    pub awaited_arbiters: Vec<NodeId>,
}

/// What workers read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SuspensionView {
    /// Among those of one peer, the first is the newest that is held, if any is.
    pub links: Vec<SuspendedLink>,
    /// Suspensions, of any node, that were still in force when this process started.
    pub confirmed_keys: BTreeSet<SuspensionKey>,
    /// The nodes that an operator has told this one not to wait for.
    pub waived_nodes: BTreeSet<NodeId>,
    /// Whether the peers are prepared for this node to stop.
    pub has_departed: bool,
}

impl SuspensionView {
    /// Iterates over the first suspension of each peer.
    pub fn iter_preferred_suspensions(&self) -> impl Iterator<Item = &Suspension> {
        let peer_links =
            self.links.chunk_by(|link, next| link.suspension.key.peer_id == next.suspension.key.peer_id);
        peer_links.map(|links| &links[0].suspension)
    }

    pub fn find_link(&self, peer_id: NodeId) -> Option<&SuspendedLink> {
        self.links.iter().find(|link| link.suspension.key.peer_id == peer_id)
    }
}

/// The question whether another node's suspension is in force.
#[derive(Default)]
struct SuspensionQuery {
    holders: BTreeSet<NodeId>,
    send_at: MonotonicTime,
}

/// The suspensions of one node, and those that it holds for others.
pub struct Suspensions {
    node_id: NodeId,
    nonce: u64,
    last_id: u64,
    worker_count: usize,
    /// Oldest first. At most two per peer are not ending.
    links: Vec<Link>,
    /// The peers whose links were suspended at the start, and that have had no contact since.
    restored_peers: BTreeSet<NodeId>,
    heard_at: BTreeMap<NodeId, MonotonicTime>,
    /// The nonce of each node's latest contact.
    contact_nonces: BTreeMap<NodeId, u64>,
    drained_workers: BTreeSet<usize>,
    departure: Option<Departure>,
    /// The nonce of each peer that is about to stop, and the time of its latest announcement.
    departing_peers: BTreeMap<NodeId, (u64, MonotonicTime)>,
    arbiter: Arbiter,
    pub confirmations: Confirmations,
    /// Ends with this incarnation.
    history: DiskHistory,
    has_incarnation_reports: bool,
    /// From [`Body::Restarts`].
    reported_restarts: Vec<(NodeId, Incarnation)>,
    queries: BTreeMap<SuspensionKey, SuspensionQuery>,
    confirmed_keys: BTreeSet<SuspensionKey>,
    waived_nodes: BTreeSet<NodeId>,
    leaving_ids: Vec<NodeId>,
    destroyed_ids: BTreeSet<NodeId>,
    messages: Vec<(NodeId, ArbitrationMessage)>,
}

impl Suspensions {
    /// `nonce` is the incarnation's.
    pub fn new(node_id: NodeId, nonce: u64, worker_count: usize, stored: StoredSuspensions) -> Suspensions {
        let restore_link = |suspension| Link::new(suspension, Phase::Restored, MonotonicTime::default());
        Suspensions {
            node_id,
            nonce,
            last_id: nonce,
            worker_count,
            restored_peers: stored.local.iter().map(|suspension| suspension.key.peer_id).collect(),
            links: stored.local.into_iter().map(restore_link).collect(),
            heard_at: BTreeMap::new(),
            contact_nonces: BTreeMap::new(),
            drained_workers: BTreeSet::new(),
            departure: None,
            departing_peers: BTreeMap::new(),
            arbiter: Arbiter::new(nonce),
            confirmations: Confirmations::default(),
            history: DiskHistory::default(),
            has_incarnation_reports: false,
            reported_restarts: Vec::new(),
            queries: BTreeMap::new(),
            confirmed_keys: BTreeSet::new(),
            waived_nodes: BTreeSet::new(),
            leaving_ids: Vec::new(),
            destroyed_ids: BTreeSet::new(),
            messages: Vec::new(),
        }
    }

    /// `history` ends with this incarnation, and `confirmations` are from the log.
    pub fn restore_incarnations(&mut self, history: DiskHistory, confirmations: Confirmations) {
        (self.history, self.confirmations) = (history, confirmations);
    }

    /// Returns the incarnations for [`crate::WorkerReport::reported_incarnations`].
    pub fn take_reported_incarnations(&mut self) -> Vec<(NodeId, Incarnation)> {
        let unchecked = self.links.iter().flat_map(|link| link.unchecked_incarnations.iter().copied());
        self.reported_restarts.drain(..).chain(unchecked).collect()
    }

    /// Call when a worker of a stopping node leads no shard that it could transfer. The last one starts the departure.
    pub fn record_drain(&mut self, now: MonotonicTime, view: &LivenessView, worker_index: usize) {
        if self.drained_workers.insert(worker_index) && self.drained_workers.len() == self.worker_count {
            self.departure = Some(Departure::new(now, view));
        }
    }

    /// Call once a worker's log durably covers its replicas under `key`, and it has delegated their states.
    pub fn record_coverage(&mut self, worker_index: usize, key: SuspensionKey) {
        if let Some(link) = self.links.iter_mut().find(|link| link.suspension.key == key) {
            link.covered_workers.insert(worker_index);
        }
    }

    /// Call when a frame of `peer_id` has arrived, unless the peer is down. `nonce` is that of its incarnation.
    pub fn record_contact(&mut self, now: MonotonicTime, peer_id: NodeId, nonce: u64) {
        if self.departing_peers.get(&peer_id).is_some_and(|&(departing_nonce, _)| departing_nonce == nonce) {
            return;
        }
        self.departing_peers.remove(&peer_id);
        self.heard_at.insert(peer_id, now);
        if self.contact_nonces.insert(peer_id, nonce).is_some_and(|previous| previous != nonce) {
            self.links.iter_mut().for_each(|link| link.record_restart(now, peer_id));
        }
        self.waived_nodes.remove(&peer_id);
        self.restored_peers.remove(&peer_id);
        for link in self.links.iter_mut().filter(|link| link.suspension.key.peer_id == peer_id) {
            link.start_revocation(now);
        }
    }

    /// Stops waiting for `node_id`, until the next contact. Returns false if the latest is recent, or if the node
    /// has just become a peer and is not waived yet.
    pub fn waive_node(&mut self, now: MonotonicTime, node_id: NodeId) -> bool {
        let is_silent = self.heard_at.get(&node_id).is_none_or(|&time| now - time >= 2 * KEEPALIVE_INTERVAL);
        self.waived_nodes.extend(is_silent.then_some(node_id));
        self.waived_nodes.contains(&node_id)
    }

    /// Makes the links replace the arbiters among `leaving_ids`, whose decommission waits for that.
    pub fn set_leaving_nodes(&mut self, leaving_ids: Vec<NodeId>) {
        self.leaving_ids = leaving_ids;
    }

    /// These nodes never confirm a suspension again, so no link waits for their revocation. Unlike a waiver, this ends
    /// no rollback check.
    pub fn set_destroyed_nodes(&mut self, destroyed_ids: BTreeSet<NodeId>) {
        self.destroyed_ids = destroyed_ids;
    }

    /// Returns the arbiters that must confirm or revoke a suspension, or `None` if no link has or seeks any.
    pub fn list_needed_arbiters(&self) -> Option<BTreeSet<NodeId>> {
        (!self.links.is_empty()).then(|| self.links.iter().flat_map(Link::iter_awaited_arbiters).collect())
    }

    /// Call repeatedly, until the key is among [`SuspensionView::confirmed_keys`] or no longer needed.
    pub fn request_confirmation(&mut self, now: MonotonicTime, suspension: &Suspension) {
        let query = self.queries.entry(suspension.key).or_default();
        if query.holders.len() >= suspension.get_confirmation_quorum() {
            self.confirmed_keys.insert(suspension.key);
        } else if now >= query.send_at {
            query.send_at = now + RETRY_INTERVAL;
            for &arbiter in &suspension.arbiters {
                self.send_message(arbiter, suspension.key, self.nonce, self.build_confirmation_request());
            }
        }
    }

    fn build_confirmation_request(&self) -> Body {
        let start = self.history.get_latest_start().filter(|_| self.has_incarnation_reports);
        start.map_or(Body::Request(Action::Query), |start| {
            let ancestor_nonces = self.history.iter_ancestor_nonces().take(MAX_ANCESTOR_COUNT);
            Body::ConfirmationRequest(start.incarnation, ancestor_nonces.collect())
        })
    }

    pub fn handle_message(&mut self, now: MonotonicTime, from: NodeId, message: ArbitrationMessage) {
        let ArbitrationMessage { key, nonce, body } = message;
        match body {
            Body::Request(action) if action == Action::Query || from == key.node_id => {
                let verdict = self.arbiter.handle_action((from, nonce), key, action);
                let body = (verdict == Verdict::Revoked)
                    .then(|| self.confirmations.list_incarnations(key))
                    .filter(|incarnations| !incarnations.is_empty())
                    .map_or(Body::Response(verdict), Body::RevocationReport);
                self.send_message(from, key, nonce, body);
            }
            Body::ConfirmationRequest(incarnation, ancestor_nonces) => {
                let verdict = self.arbiter.confirm_suspension((from, nonce), key, &ancestor_nonces);
                if verdict == Verdict::Held && self.has_incarnation_reports {
                    self.confirmations.record_confirmation(Confirmation { key, node_id: from, incarnation });
                }
                self.send_message(from, key, nonce, Body::Response(verdict));
            }
            Body::RevocationReport(incarnations) => {
                let mut links = self.links.iter_mut().filter(|_| nonce == self.nonce);
                if let Some(link) = links.find(|link| link.suspension.key == key) {
                    link.unchecked_incarnations.retain(|known| !incarnations.contains(known));
                    link.unchecked_incarnations.extend(incarnations);
                    link.handle_verdict(now, from, Verdict::Revoked);
                }
            }
            Body::Restarts(restarts) => self.reported_restarts.extend(restarts),
            Body::Response(verdict) if nonce == self.nonce => {
                if let Some(link) = self.links.iter_mut().find(|link| link.suspension.key == key) {
                    link.handle_verdict(now, from, verdict);
                    if link.phase == Phase::Restored && link.is_held() {
                        self.confirmed_keys.insert(key);
                    }
                } else if let Some(query) = self.queries.get_mut(&key).filter(|_| verdict == Verdict::Held) {
                    query.holders.insert(from);
                }
            }
            Body::Departure => {
                self.departing_peers.insert(from, (nonce, now));
                if self.iter_peer_links(from).any(|link| link.is_established(self.worker_count)) {
                    self.send_message(from, key, nonce, Body::DepartureAcknowledgement);
                }
            }
            Body::DepartureAcknowledgement => {
                self.departure.iter_mut().for_each(|departure| _ = departure.awaited_peers.remove(&from));
            }
            Body::AuditRequest if from == key.node_id => {
                if let Some(askers) = self.arbiter.audit_suspension((from, nonce), key) {
                    self.send_message(from, key, nonce, Body::AuditReport(askers));
                }
            }
            Body::Request(_) | Body::Response(_) | Body::AuditRequest | Body::AuditReport(_) => {}
        }
    }

    /// Call at each tick and after each message.
    pub fn update_links(
        &mut self,
        now: MonotonicTime,
        view: &LivenessView,
        map: &ClusterMap,
        cluster_version: u32,
    ) {
        self.has_incarnation_reports = Feature::IncarnationReports.is_enabled(cluster_version);
        for peer_id in
            self.departure.as_mut().map_or(Vec::new(), |departure| departure.take_due_peers(now, view))
        {
            let key = SuspensionKey { node_id: peer_id, peer_id: self.node_id, id: 0 };
            self.send_message(peer_id, key, self.nonce, Body::Departure);
        }
        self.departing_peers.retain(|&peer_id, &mut (nonce, announced_at)| {
            let incarnation = view.find_peer(peer_id).and_then(|peer| peer.incarnation);
            now - announced_at < EXIT_TIMEOUT && incarnation.is_some_and(|known| known.nonce == nonce)
        });
        self.heard_at.retain(|&peer_id, _| view.find_peer(peer_id).is_some());
        for (peer_id, peer) in view.peers.iter().map(|peer| (peer.node_id, peer)) {
            let heard_at = peer.heard_at.max(*self.heard_at.entry(peer_id).or_insert(now));
            let is_silent = now - heard_at >= SILENCE_TIMEOUT && !peer.is_unneeded;
            if (is_silent || self.departing_peers.contains_key(&peer_id))
                && self.iter_peer_links(peer_id).all(Link::is_ending)
            {
                self.add_link(now, peer_id, None);
            }
        }
        let leaving_ids = self.leaving_ids.clone();
        let registry = Registry { map, leaving_ids: &leaving_ids };
        for link in &mut self.links {
            let peer_id = link.suspension.key.peer_id;
            link.discard_candidates(|id| {
                view.get_peer_health(now, id).is_down() || self.waived_nodes.contains(&id)
            });
            // An unneeded peer may send no frame that would end the suspension. A start forgets the peer's need, so
            // `is_unneeded` does not apply to `restored_peers`.
            let is_retained =
                self.restored_peers.contains(&peer_id) || self.departing_peers.contains_key(&peer_id);
            if view.find_peer(peer_id).is_none_or(|peer| peer.is_unneeded && !is_retained) {
                link.start_revocation(now);
            }
            let silence = self.heard_at.get(&peer_id).map_or(Duration::ZERO, |&time| now - time);
            let silence = if self.departing_peers.contains_key(&peer_id) { Duration::MAX } else { silence };
            // A decommissioned arbiter may still run. It is needless only if the link has no peer to resume with.
            // Version 1 is the bootstrap's map, which lacks every added node. A start uses it if it cannot read its own.
            let is_removed =
                |id| map.version > 1 && map.find_node(id).is_none() && view.find_peer(id).is_none();
            link.record_destroyed_arbiters(&self.destroyed_ids);
            link.unchecked_incarnations.retain(|&(node_id, incarnation)| match view.find_peer(node_id) {
                Some(peer) => peer.has_unchecked_witness || !peer.witnesses.has_incarnation(incarnation),
                None => node_id == self.node_id && self.history.find_unknown_start(incarnation).is_some(),
            });
            link.update_phase(now, silence, registry, |id| {
                self.waived_nodes.contains(&id)
                    || self.destroyed_ids.contains(&id)
                    || is_removed(id) && is_removed(peer_id)
            });
        }
        (0..self.links.len()).for_each(|index| self.replace_arbiters(now, index, registry));
        self.links.retain(|link| link.phase != Phase::Resumed);
        let has_audits = Feature::BootMarker.is_enabled(cluster_version);
        for index in 0..self.links.len() {
            for (to, action) in self.links[index].take_due_actions(now, view, registry, has_audits) {
                let is_restored = self.links[index].phase == Phase::Restored;
                let body =
                    if is_restored { self.build_confirmation_request() } else { Body::Request(action) };
                self.send_message(to, self.links[index].suspension.key, self.nonce, body);
            }
        }
    }

    /// A successor takes the other slot at the arbiters, and continues the search for candidates.
    fn add_link(&mut self, now: MonotonicTime, peer_id: NodeId, predecessor_index: Option<usize>) {
        let predecessor = predecessor_index.map(|index| &self.links[index]);
        let mut key = SuspensionKey { node_id: self.node_id, peer_id, id: self.last_id.wrapping_add(1) };
        if predecessor.is_some_and(|link| link.suspension.key.get_slot() == key.get_slot()) {
            key.id = key.id.wrapping_add(1);
        }
        self.last_id = key.id;
        let mut link = Link::new(Suspension { key, arbiters: Vec::new() }, Phase::Probing, now);
        link.candidates = predecessor.map(|link| link.candidates.clone()).unwrap_or_default();
        self.links.push(link);
    }

    /// Starts the successor of the suspension at `index`, or ends its predecessor.
    fn replace_arbiters(&mut self, now: MonotonicTime, index: usize, registry: Registry<'_>) {
        let link = &self.links[index];
        let (peer_id, is_outdated) = (link.suspension.key.peer_id, link.has_better_arbiters(now, registry));
        let is_overlapping = |other: &Link| other.suspension.key.peer_id == peer_id && !other.is_ending();
        let has_successor = self.links[index + 1..].iter().any(is_overlapping);
        let revoked_index = match self.links[..index].iter().position(is_overlapping) {
            Some(predecessor_index) if link.is_established(self.worker_count) => predecessor_index,
            _ if !is_outdated || has_successor => return,
            // An active predecessor starts another successor. A restored one has not been confirmed.
            Some(predecessor_index) if self.links[predecessor_index].phase == Phase::Restored => {
                predecessor_index
            }
            None => return self.add_link(now, peer_id, Some(index)),
            _ => index,
        };
        self.links[revoked_index].start_revocation(now);
    }

    fn iter_peer_links(&self, peer_id: NodeId) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(move |link| link.suspension.key.peer_id == peer_id)
    }

    fn send_message(&mut self, to: NodeId, key: SuspensionKey, nonce: u64, body: Body) {
        if self.messages.len() < MAX_QUEUED_MESSAGE_COUNT {
            self.messages.push((to, ArbitrationMessage { key, nonce, body }));
        }
    }

    /// Call only while the current [`Suspensions::build_stored_state`] is durable.
    pub fn take_messages(&mut self) -> Vec<(NodeId, ArbitrationMessage)> {
        std::mem::take(&mut self.messages)
    }

    fn iter_suspended_links(&self) -> impl DoubleEndedIterator<Item = &Link> {
        self.links.iter().filter(|link| link.is_suspended())
    }

    pub fn build_stored_state(&self) -> StoredSuspensions {
        StoredSuspensions {
            local: self.iter_suspended_links().map(|link| link.suspension.clone()).collect(),
            held_keys: BTreeSet::new(),
        }
    }

    pub fn build_view(&self) -> SuspensionView {
        let mut links: Vec<_> = self.iter_suspended_links().rev().collect();
        links.sort_by_key(|link| (link.suspension.key.peer_id, link.is_ending(), !link.is_held()));
        let is_resuming =
            |link: &Link| self.iter_peer_links(link.suspension.key.peer_id).all(Link::is_ending);
        SuspensionView {
            links: links.into_iter().map(|link| link.build_view(is_resuming(link))).collect(),
            confirmed_keys: self.confirmed_keys.clone(),
            waived_nodes: self.waived_nodes.clone(),
            has_departed: self.departure.as_ref().is_some_and(|departure| departure.awaited_peers.is_empty()),
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{NodeInfo, WIRE_VERSION};

    use super::*;
    use crate::PeerView;

    #[test]
    fn suspend_link_to_silent_peer_only_while_it_is_needed() {
        let mut suspensions = Suspensions::new(NodeId(2), 1, 1, StoredSuspensions::default());
        for (time_s, is_unneeded) in [(0, true), (2, true), (3, false)] {
            let peers = vec![PeerView { node_id: NodeId(3), is_unneeded, ..PeerView::default() }];
            let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            suspensions.update_links(now, &view, &ClusterMap::default(), WIRE_VERSION);
            assert_eq!(suspensions.links.is_empty(), is_unneeded, "time_s={time_s}");
        }
    }

    /// The peer sends no heartbeats, so no contact ends the suspension while its arbiters are still reachable.
    #[test]
    fn end_suspension_of_link_that_is_no_longer_needed() {
        let mut suspensions = Suspensions::new(NodeId(2), 1, 1, StoredSuspensions::default());
        for (time_s, is_unneeded) in [(0, false), (2, false), (3, true), (8, true)] {
            let peers = vec![PeerView { node_id: NodeId(3), is_unneeded, ..PeerView::default() }];
            let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            suspensions.update_links(now, &view, &ClusterMap::default(), WIRE_VERSION);
        }
        assert!(suspensions.links.iter().all(Link::is_ending), "the unneeded link stays suspended");
    }

    /// The restarted node has forgotten whether the peer needs it. A contact ends that exception.
    #[test]
    fn keep_restored_suspension_of_unneeded_peer_until_contact() {
        let (key, arbiter_id) = (SuspensionKey { node_id: NodeId(2), peer_id: NodeId(3), id: 1 }, NodeId(4));
        let local = vec![Suspension { key, arbiters: vec![arbiter_id] }];
        let stored = StoredSuspensions { local, ..StoredSuspensions::default() };
        let mut suspensions = Suspensions::new(key.node_id, 1, 1, stored);
        let get_time = |time_s| MonotonicTime::default() + Duration::from_secs(time_s);
        let build_response = |verdict| ArbitrationMessage { key, nonce: 1, body: Body::Response(verdict) };
        let update_phases = |suspensions: &mut Suspensions, time_s, is_unneeded| -> Vec<Phase> {
            let peers = vec![PeerView { node_id: key.peer_id, is_unneeded, ..PeerView::default() }];
            let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
            suspensions.update_links(get_time(time_s), &view, &ClusterMap::default(), WIRE_VERSION);
            suspensions.links.iter().map(|link| link.phase).collect()
        };
        assert_eq!(update_phases(&mut suspensions, 0, true), [Phase::Restored]);
        suspensions.handle_message(get_time(1), arbiter_id, build_response(Verdict::Held));
        for time_s in [1, 2] {
            assert_eq!(update_phases(&mut suspensions, time_s, true), [Phase::Active], "time_s={time_s}");
        }

        suspensions.record_contact(get_time(3), key.peer_id, 1);
        suspensions.handle_message(get_time(3), arbiter_id, build_response(Verdict::Revoked));
        assert_eq!(update_phases(&mut suspensions, 5, false), [Phase::Probing]);
        assert_eq!(update_phases(&mut suspensions, 6, true), []);
    }

    /// The restarted node retains its unneeded peer for 10 s, and needs it again from 12 s on. The only arbiter answers
    /// until `arbiter_failure_time_s`.
    fn assert_resumption_of_restored_link(arbiter_failure_time_s: u64) {
        let (key, arbiter_id) = (SuspensionKey { node_id: NodeId(2), peer_id: NodeId(3), id: 1 }, NodeId(4));
        let local = vec![Suspension { key, arbiters: vec![arbiter_id] }];
        let stored = StoredSuspensions { local, ..StoredSuspensions::default() };
        let mut suspensions = Suspensions::new(key.node_id, 1, 1, stored);
        let (mut arbiter, asker) = (Arbiter::new(1), (key.node_id, 1));
        arbiter.handle_action(asker, key, Action::Hold { token: 1 });
        for time_s in 0..30 {
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            let peer = PeerView { node_id: key.peer_id, is_unneeded: time_s < 10, ..PeerView::default() };
            let peers = Vec::from_iter((!(10..12).contains(&time_s)).then_some(peer));
            if time_s >= 12 {
                suspensions.record_contact(now, key.peer_id, 1);
            }
            let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
            suspensions.update_links(now, &view, &ClusterMap::default(), WIRE_VERSION);
            for (to, request) in suspensions.take_messages() {
                if let Body::Request(action) = request.body
                    && time_s < arbiter_failure_time_s
                {
                    let body = Body::Response(arbiter.handle_action(asker, request.key, action));
                    suspensions.handle_message(now, to, ArbitrationMessage { body, ..request });
                }
            }
        }
        assert!(suspensions.build_view().links.is_empty(), "the link waits for its arbiter");
    }

    #[test]
    fn resume_restored_link_whose_arbiter_fails_after_the_retention() {
        assert_resumption_of_restored_link(11);
    }

    #[test]
    #[should_panic(expected = "the link waits for its arbiter")]
    fn known_issue_keep_suspension_of_link_whose_arbiter_fails_just_after_a_restart() {
        assert_resumption_of_restored_link(2);
    }

    #[test]
    fn keep_restored_suspension_until_the_map_could_have_gained_its_arbiter() {
        let key = SuspensionKey { node_id: NodeId(2), peer_id: NodeId(3), id: 1 };
        let local = vec![Suspension { key, arbiters: vec![NodeId(4)] }];
        let stored = StoredSuspensions { local, ..StoredSuspensions::default() };
        let mut suspensions = Suspensions::new(key.node_id, 1, 1, stored);
        let peers = vec![PeerView { node_id: key.peer_id, ..PeerView::default() }];
        let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
        for (time_s, expected) in [(100, Phase::Restored), (102, Phase::Restored), (103, Phase::Revoking)] {
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            suspensions.update_links(now, &view, &ClusterMap::default(), WIRE_VERSION);
            assert_eq!(suspensions.links[0].phase, expected, "time_s={time_s}");
        }
    }

    /// The bootstrap's map, of version 1, lacks the peer and the arbiter because they were added later.
    #[test]
    fn skip_revocation_only_if_a_map_after_the_bootstrap_lacks_peer_and_arbiter() {
        let key = SuspensionKey { node_id: NodeId(2), peer_id: NodeId(4), id: 1 };
        let local = vec![Suspension { key, arbiters: vec![NodeId(5)] }];
        let stored = StoredSuspensions { local, ..StoredSuspensions::default() };
        let mut suspensions = Suspensions::new(key.node_id, 1, 1, stored);
        for (time_s, version) in [(0, 1), (60, 1), (61, 2)] {
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            let map = ClusterMap { version, ..ClusterMap::default() };
            suspensions.update_links(now, &LivenessView::default(), &map, WIRE_VERSION);
            assert_eq!(suspensions.links.is_empty(), version > 1, "time_s={time_s}");
        }
    }

    /// Node 4 is destroyed, and the other arbiters are silent.
    #[test]
    fn count_destroyed_arbiter_toward_revocation_quorum() {
        let (now, key) =
            (MonotonicTime::default(), SuspensionKey { node_id: NodeId(2), peer_id: NodeId(3), id: 1 });
        for (last_id, expected_link_count) in [(5, 0), (6, 1)] {
            let local = vec![Suspension { key, arbiters: (4..=last_id).map(NodeId).collect() }];
            let stored = StoredSuspensions { local, ..StoredSuspensions::default() };
            let mut suspensions = Suspensions::new(key.node_id, 1, 1, stored);
            suspensions.set_destroyed_nodes([NodeId(4)].into());
            suspensions.record_contact(now, key.peer_id, 1);
            suspensions.update_links(now, &LivenessView::default(), &ClusterMap::default(), WIRE_VERSION);
            assert_eq!(suspensions.links.len(), expected_link_count, "last_id={last_id}");
        }
    }

    /// A peer that is still starting answers queries, but ends no waiver.
    #[test]
    fn choose_no_waived_node_as_arbiter() {
        let describe_node = |id| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() };
        let map = ClusterMap { nodes: [1, 2, 3].map(describe_node).into(), ..ClusterMap::default() };
        let peers = vec![PeerView { node_id: NodeId(3), ..PeerView::default() }];
        let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
        for is_waived in [false, true] {
            let mut suspensions = Suspensions::new(NodeId(2), 1, 1, StoredSuspensions::default());
            assert!(!is_waived || suspensions.waive_node(MonotonicTime::default(), NodeId(1)));
            for time_s in 0..10 {
                let now = MonotonicTime::default() + Duration::from_secs(time_s);
                suspensions.update_links(now, &view, &map, WIRE_VERSION);
                for (to, request) in suspensions.take_messages() {
                    let body = Body::Response(Verdict::NotHeld { token: 0 });
                    suspensions.handle_message(now, to, ArbitrationMessage { body, ..request });
                }
            }
            assert_eq!(suspensions.build_view().links.is_empty(), is_waived);
        }
    }

    #[test]
    fn accept_repeated_waiver_of_new_peer_until_contact() {
        let (now, node_id) = (MonotonicTime::default(), NodeId(3));
        let mut suspensions = Suspensions::new(NodeId(2), 1, 1, StoredSuspensions::default());
        assert!(suspensions.waive_node(now, node_id));
        let peers = vec![PeerView { node_id, ..PeerView::default() }];
        let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
        suspensions.update_links(now, &view, &ClusterMap::default(), WIRE_VERSION);
        assert!(suspensions.waive_node(now, node_id));
        suspensions.record_contact(now, node_id, 1);
        assert!(!suspensions.waive_node(now, node_id));
    }
}
