//! The heartbeat exchange with one peer.

use zonemeta_protocol::{MonotonicTime, NodeId};

use crate::heartbeat::Echo;
use crate::{
    DATA_TIMEOUT, DRIFT_MARGIN, Heartbeat, Incarnation, PEER_RETENTION, PeerView, SUPPORT_DURATION, Support,
    Witness, WitnessList,
};

/// The heartbeat that the next outgoing one echoes.
#[derive(Clone, Copy)]
struct Arrival {
    incarnation: Incarnation,
    sent_at: MonotonicTime,
    received_at: MonotonicTime,
}

/// Support that this node has granted. It belongs to one incarnation, so a restart of the peer ends it. It
/// still runs to its expiry, because the earlier process may be paused rather than dead.
#[derive(Clone, Copy)]
struct Grant {
    incarnation: Incarnation,
    support: Support,
}

pub(crate) struct Peer {
    /// `granted_epoch` is derived from `grant` in [`Peer::get_view`].
    view: PeerView,
    arrival: Option<Arrival>,
    /// The latest local send time that `view.incarnation` has echoed. It orders the peer's incarnations.
    echoed_time: MonotonicTime,
    grant: Option<Grant>,
    /// An echo of an earlier time answers a heartbeat from before the peer was last dropped.
    added_at: MonotonicTime,
    /// The latest time at which a replica on either side needed the other node.
    needed_at: MonotonicTime,
    frame_received_at: MonotonicTime,
}

impl Peer {
    pub fn new(node_id: NodeId, witnesses: WitnessList, now: MonotonicTime) -> Peer {
        Peer {
            view: PeerView { node_id, witnesses, ..PeerView::default() },
            arrival: None,
            echoed_time: MonotonicTime::default(),
            grant: None,
            added_at: now,
            needed_at: now,
            frame_received_at: MonotonicTime::default(),
        }
    }

    pub fn get_view(&self) -> PeerView {
        PeerView { granted_epoch: self.grant.map(|grant| grant.support.epoch), ..self.view.clone() }
    }

    pub fn get_witnesses(&self) -> &WitnessList {
        &self.view.witnesses
    }

    pub fn get_grant_expiry(&self) -> Option<MonotonicTime> {
        self.grant.map(|grant| grant.support.expires_at)
    }

    pub fn is_receiving_frames(&self, now: MonotonicTime) -> bool {
        now - self.frame_received_at < DATA_TIMEOUT
    }

    pub fn record_need(&mut self, now: MonotonicTime) {
        self.needed_at = now;
    }

    pub fn is_retained(&self, now: MonotonicTime) -> bool {
        now - self.needed_at < PEER_RETENTION
    }

    pub fn expire_grant(&mut self, now: MonotonicTime) {
        self.grant.take_if(|grant| grant.support.expires_at <= now);
    }

    pub fn handle_frame_sender(&mut self, now: MonotonicTime, sender: Witness) {
        self.view.witnesses.record_witness(sender);
        self.frame_received_at = now;
    }

    /// The caller has checked the witnesses in `heartbeat`. `nonce` is the local incarnation's. `last_epoch` is
    /// `None` while the node may grant no support.
    pub fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        heartbeat: &Heartbeat,
        nonce: u64,
        last_epoch: Option<&mut u64>,
    ) {
        let incarnation = heartbeat.sender.incarnation;
        if self
            .arrival
            .is_some_and(|last| last.incarnation == incarnation && last.sent_at > heartbeat.sent_at)
        {
            return;
        }
        self.arrival = Some(Arrival { incarnation, sent_at: heartbeat.sent_at, received_at: now });
        let is_current = |echo: &Echo| echo.nonce == nonce && (self.added_at..=now).contains(&echo.sent_at);
        let Some(echo) = heartbeat.echo.filter(is_current) else { return };
        if self.view.incarnation != Some(incarnation) {
            if self.view.incarnation.is_some() && echo.sent_at <= self.echoed_time {
                return;
            }
            self.view.incarnation = Some(incarnation);
            self.frame_received_at = now;
        }
        self.echoed_time = self.echoed_time.max(echo.sent_at);
        self.view.witnesses.record_witness(heartbeat.sender);
        self.view.wall_offset_ms = (heartbeat.wall_ms as i64).saturating_sub((now.0 / 1_000_000) as i64);
        self.view.disk = heartbeat.disk;
        self.view.is_draining = heartbeat.is_draining;
        if let Some((epoch, duration)) = echo.support {
            let expires_at = echo.sent_at + duration.min(2 * SUPPORT_DURATION).mul_f64(1.0 - DRIFT_MARGIN);
            self.view.received_support = Some(Support { epoch, expires_at });
        }
        if let Some(last_epoch) = last_epoch
            && heartbeat.is_healthy
            && self.is_receiving_frames(now)
        {
            self.grant_support(now, incarnation, echo.sent_at + SUPPORT_DURATION, last_epoch);
        }
    }

    /// `expires_at` counts from a local send time, so a delayed or replayed heartbeat extends nothing.
    fn grant_support(
        &mut self,
        now: MonotonicTime,
        incarnation: Incarnation,
        expires_at: MonotonicTime,
        last_epoch: &mut u64,
    ) {
        self.expire_grant(now);
        match &mut self.grant {
            Some(grant) if grant.incarnation == incarnation => {
                grant.support.expires_at = grant.support.expires_at.max(expires_at);
            }
            None if expires_at > now => {
                *last_epoch = last_epoch.wrapping_add(1);
                self.grant = Some(Grant { incarnation, support: Support { epoch: *last_epoch, expires_at } });
                self.view.granted_since = now;
            }
            _ => return,
        }
        self.view.heard_at = now;
    }

    pub fn build_echo(&self) -> Option<Echo> {
        let arrival = self.arrival?;
        let grant = self.grant.filter(|grant| grant.incarnation == arrival.incarnation);
        Some(Echo {
            nonce: arrival.incarnation.nonce,
            sent_at: arrival.sent_at,
            support: grant
                .map(|Grant { support, .. }| (support.epoch, support.expires_at - arrival.received_at)),
        })
    }
}
