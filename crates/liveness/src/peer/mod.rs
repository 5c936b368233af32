//! The heartbeat exchange with one peer.

mod delay;
mod detector;
mod duplicate;
mod loss;

use std::collections::BTreeSet;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeId, Now};

use self::delay::DelayEstimator;
use self::detector::{FailureDetector, MAX_FAILURE_TIMEOUT};
use self::duplicate::DuplicateDetector;
use self::loss::{LossWindow, is_loss_heavy};
use crate::heartbeat::Echo;
use crate::network_health::{CONGESTED_DELAY_FACTOR, LOSSY_GAP_COUNT};
use crate::tracker::STARTUP_ROUND_COUNT;
use crate::wall_clock::{ClockOffset, EchoedHeartbeat};
use crate::{
    DATA_TIMEOUT, DRIFT_MARGIN, Heartbeat, Incarnation, PEER_RETENTION, PeerView, ProbeReport,
    SUPPORT_DURATION, Support, Witness, WitnessList,
};

/// Each multiple of this in a probe's delay counts as a gap in the heartbeats, so a link is lossy from 1.5 s.
const PROBE_DELAY_PER_GAP: Duration = Duration::from_millis(375);
/// As long as a gap in the heartbeats counts.
const PROBE_DELAY_RETENTION: Duration = Duration::from_millis(3200);
/// A congested peer whose queue is this long has no lease, and its transfers wait in that queue.
const THROTTLED_DELAY: Duration = Duration::from_millis(300);
/// Exceeds the time in which the other nodes notice a queue that they share.
const MIN_THROTTLED_DURATION: Duration = Duration::from_secs(1);
/// A link carries at most this many heartbeats per round trip in each direction. That first matters at 400 ms.
const HEARTBEATS_PER_ROUND_TRIP: u32 = 8;
/// Below [`SUPPORT_DURATION`], so that the peer is still echoing.
const MAX_LINK_INTERVAL: Duration = Duration::from_millis(350);

/// The heartbeat that the next outgoing one echoes.
#[derive(Clone, Copy)]
struct Arrival {
    incarnation: Incarnation,
    round: u64,
    echoed_time: Option<MonotonicTime>,
    sent_at: MonotonicTime,
    received_at: MonotonicTime,
    socket_delay: Duration,
}

/// Support that this node has granted. Its expiry is the latest that the holder can have been promised. The epoch
/// lasts at least that long, even if the peer restarts, because the earlier process may be paused rather than dead.
#[derive(Clone, Copy)]
struct Grant {
    incarnation: Incarnation,
    support: Support,
}

/// The state of the local node that support depends on.
pub(crate) struct Grantor<'a> {
    pub last_epoch: &'a mut u64,
    /// False while the node loses packets too. A lossy peer is then no worse a leader.
    pub is_network_healthy: bool,
    pub local_delay: Duration,
}

pub(crate) struct Peer {
    /// The fields that heartbeats set. [`Peer::get_view`] derives the others.
    view: PeerView,
    arrival: Option<Arrival>,
    /// The latest of `view.incarnation`, until it has shown a pause.
    echoed_heartbeat: Option<EchoedHeartbeat>,
    clock_offset: ClockOffset,
    duplicates: DuplicateDetector,
    /// When the witnesses last gained an incarnation. Only the echo of a later heartbeat shows that a process knows them all.
    witness_added_at: MonotonicTime,
    grant: Option<Grant>,
    /// Whether the peer gets no support although it is live, so that its followers elect other leaders.
    is_support_withheld: bool,
    /// Since when the peer has been congested, with a queue that has reached [`THROTTLED_DELAY`].
    throttled_since: Option<MonotonicTime>,
    is_echoing: bool,
    /// When the latest heartbeat left.
    heartbeat_sent_at: MonotonicTime,
    /// The local rounds without a heartbeat to this peer. It would take a gap in the round numbers for loss.
    skipped_round_count: u64,
    detector: FailureDetector,
    delay: DelayEstimator,
    inbound_loss: LossWindow,
    /// As the peer reported it.
    outbound_gap_count: u8,
    /// One bit for each recent heartbeat that directly followed another. It is set if both echoed the same local
    /// heartbeat, which shows that the next one was lost.
    repeated_echoes: u128,
    /// The latest time at which a replica on either side needed the other node.
    needed_at: MonotonicTime,
    /// As of the peer's latest heartbeat.
    is_needed_by_peer: bool,
    frame_received_at: MonotonicTime,
    /// The local workers whose frames do not reach the peer.
    disconnected_workers: BTreeSet<usize>,
    /// The gap count of the longest recent delay of a probe, and when it expires.
    probe_gaps: (u8, MonotonicTime),
}

impl Peer {
    pub fn new(node_id: NodeId, witnesses: WitnessList, now: MonotonicTime) -> Peer {
        Peer {
            view: PeerView { node_id, added_at: now, witnesses, ..PeerView::default() },
            arrival: None,
            echoed_heartbeat: None,
            clock_offset: ClockOffset::default(),
            duplicates: DuplicateDetector::default(),
            witness_added_at: MonotonicTime::default(),
            grant: None,
            is_support_withheld: false,
            throttled_since: None,
            is_echoing: false,
            heartbeat_sent_at: MonotonicTime::default(),
            skipped_round_count: 0,
            detector: FailureDetector::default(),
            delay: DelayEstimator::default(),
            inbound_loss: LossWindow::default(),
            outbound_gap_count: 0,
            repeated_echoes: 0,
            needed_at: now,
            is_needed_by_peer: false,
            frame_received_at: MonotonicTime::default(),
            disconnected_workers: BTreeSet::new(),
            probe_gaps: Default::default(),
        }
    }

    pub fn get_view(&self) -> PeerView {
        let is_live = self.detector.get_deadline().is_some();
        PeerView {
            is_live,
            granted_epoch: self.grant.map(|grant| grant.support.epoch),
            healthy_since: self.detector.get_healthy_time(),
            failure_count: self.detector.get_failure_count(),
            heard_at: self.detector.get_heard_time(),
            latest_delay: self.delay.get_latest_delay(),
            round_trip: self.delay.get_round_trip(),
            probe_gap_count: self.probe_gaps.0,
            queueing_delay: if is_live || self.is_echoing {
                self.delay.get_queueing_delay()
            } else {
                Duration::ZERO
            },
            ..self.view.clone()
        }
    }

    pub fn get_witnesses(&self) -> &WitnessList {
        &self.view.witnesses
    }

    /// Returns when [`Peer::check_deadlines`] is due, or `None` if the peer is neither live nor supported.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.detector.get_deadline().into_iter().chain(self.find_epoch_end()).min()
    }

    fn find_epoch_end(&self) -> Option<MonotonicTime> {
        let grant = self.grant?;
        let is_renewable = !self.is_support_withheld && self.view.incarnation == Some(grant.incarnation);
        self.detector.get_deadline().filter(|_| is_renewable).max(Some(grant.support.expires_at))
    }

    /// Counts the gaps in the recent heartbeats of both directions, or in the probes. Returns `None` if the peer has been
    /// silent for longer than loss explains.
    pub fn count_gaps(&self, now: MonotonicTime) -> Option<u8> {
        let arrival = self.arrival?;
        (now - arrival.received_at < DATA_TIMEOUT).then(|| {
            self.inbound_loss.count_gaps().saturating_add(self.outbound_gap_count).max(self.probe_gaps.0)
        })
    }

    /// Whether the link is too new to have shown a loss that began before it.
    pub fn may_hide_loss(&self, now: MonotonicTime) -> bool {
        self.view.contacted_at.is_none_or(|time| now - time < PROBE_DELAY_RETENTION)
            && self.count_gaps(now) < Some(LOSSY_GAP_COUNT / 2)
    }

    /// A new connection delivers its first frame after four round trips.
    pub fn is_exchanging_frames(&self, now: MonotonicTime) -> bool {
        self.disconnected_workers.is_empty()
            && now - self.frame_received_at < DATA_TIMEOUT + 4 * self.delay.get_round_trip()
    }

    /// The local process did not run for `duration`.
    pub fn exclude_pause(&mut self, duration: Duration) {
        self.detector.exclude_pause(duration);
        self.frame_received_at = self.frame_received_at + duration;
    }

    /// Returns the time since the latest heartbeat that showed the peer to be live.
    pub fn get_silence(&self, now: MonotonicTime) -> Duration {
        now - self.detector.get_heard_time()
    }

    pub fn ignore_earlier_silences(&mut self) {
        self.detector.ignore_earlier_silences();
    }

    pub fn record_need(&mut self, now: MonotonicTime) {
        (self.needed_at, self.view.is_unneeded) = (now, false);
    }

    pub fn is_retained(&self, now: MonotonicTime) -> bool {
        now - self.needed_at < PEER_RETENTION
    }

    pub fn check_deadlines(&mut self, now: MonotonicTime) {
        self.detector.check_deadline(now);
        self.is_echoing = self.view.is_echoing(now);
        self.view.is_duplicated = self.duplicates.is_duplicated(now);
        self.view.is_unneeded = !self.is_needed_by_peer && now - self.needed_at >= SUPPORT_DURATION;
        if self.find_epoch_end().is_some_and(|end| end <= now) {
            self.grant = None;
        }
    }

    pub fn handle_frame_sender(&mut self, now: MonotonicTime, sender: Witness) {
        self.view.witnesses.record_witness(sender);
        self.frame_received_at = now;
    }

    pub fn handle_reported_incarnation(&mut self, now: MonotonicTime, incarnation: Incarnation) {
        if self.view.witnesses.record_reported_incarnation(incarnation) {
            (self.witness_added_at, self.view.has_unchecked_witness) = (now, true);
        }
    }

    /// `report` is `None` if the worker has no unanswered probe.
    pub fn handle_probe_report(
        &mut self,
        now: MonotonicTime,
        worker_index: usize,
        report: Option<&ProbeReport>,
    ) {
        if report.is_some_and(|report| report.is_unreachable) {
            self.disconnected_workers.insert(worker_index);
        } else {
            self.disconnected_workers.remove(&worker_index);
        }
        // A standing queue can stay below the delay that rules out a pause.
        let gap_count = report.map_or(0, |report| {
            report.late_count.max(report.delay.div_duration_f64(PROBE_DELAY_PER_GAP) as u8)
        });
        // Without the upper bound, a lasting delay would not renew a higher peak.
        let gap_count = gap_count.min(LOSSY_GAP_COUNT);
        if gap_count >= self.probe_gaps.0 || self.probe_gaps.1 <= now {
            self.probe_gaps = (gap_count, now + PROBE_DELAY_RETENTION);
        }
    }

    /// Returns whether `heartbeat` shows that the local monotonic clock has stopped. Each echo shows that at most once, so the
    /// drift of a peer that has stopped receiving does not repeat it. Call before [`Peer::handle_heartbeat`].
    pub fn detect_stopped_clock(&mut self, now: MonotonicTime, heartbeat: &Heartbeat) -> bool {
        self.view.incarnation == Some(heartbeat.sender.incarnation)
            && self.echoed_heartbeat.take_if(|echoed| echoed.precedes_pause(now, heartbeat.sent_at)).is_some()
    }

    /// The caller has checked the witnesses in `heartbeat`. `nonce` is the local incarnation's. `grantor` is
    /// `None` until the node has started.
    pub fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        heartbeat: &Heartbeat,
        nonce: u64,
        grantor: Option<Grantor>,
    ) {
        self.is_needed_by_peer = heartbeat.is_needed;
        self.check_deadlines(now);
        let incarnation = heartbeat.sender.incarnation;
        if !self.duplicates.admit_heartbeat(now, incarnation, heartbeat.echo)
            || !self.record_arrival(now, heartbeat)
        {
            return;
        }
        // An echo of an earlier time answers a heartbeat from before the peer was last dropped.
        let is_current =
            |echo: &Echo| echo.nonce == nonce && (self.view.added_at..=now).contains(&echo.sent_at);
        let Some(echo) = heartbeat.echo.filter(is_current) else { return };
        let knows_witnesses = echo.sent_at > self.witness_added_at;
        if self.view.incarnation != Some(incarnation) {
            if !knows_witnesses || self.view.incarnation.is_some() && echo.sent_at <= self.view.echoed_time {
                return;
            }
            self.witness_added_at = now;
            if self.view.incarnation.is_some_and(|previous| previous.disk_id != incarnation.disk_id) {
                // The replicas that promised it are gone.
                self.view.received_support = None;
            }
            (self.view.incarnation, self.view.returned_at) = (Some(incarnation), None);
            (self.view.contacted_at, self.detector) = (Some(now), FailureDetector::default());
            (self.frame_received_at, self.view.wall_clock.steady_since) = (now, now);
        }
        self.view.has_unchecked_witness &= !knows_witnesses;
        if echo.sent_at > self.view.echoed_time {
            (self.view.echoed_time, self.view.echoed_at) = (echo.sent_at, now);
            // A step of the peer's wall clock inflates `hold_time`.
            let received_at = heartbeat.sent_at - echo.hold_time.min(now - echo.sent_at);
            self.echoed_heartbeat = Some(EchoedHeartbeat { sent_at: echo.sent_at, received_at });
            let host_delay = echo.hold_time.saturating_add(heartbeat.socket_delay);
            self.delay.record_round_trip(now, (now - echo.sent_at).saturating_sub(host_delay));
        }
        self.update_view(now, heartbeat, echo);
        if heartbeat.round <= STARTUP_ROUND_COUNT || grantor.is_none() && heartbeat.is_healthy {
            self.view.starting_until = now + SUPPORT_DURATION;
        }
        if let Some(grantor) = grantor
            && heartbeat.is_healthy
            && self.is_exchanging_frames(now)
        {
            if self.detector.get_deadline().is_none() && self.detector.get_failure_count() > 0 {
                self.view.returned_at = Some(now);
            }
            let is_impaired = heartbeat.is_lossy || heartbeat.is_congested;
            self.detector.record_echo(now, echo.sent_at, self.delay.get_round_trip(), is_impaired);
            let is_throttled = self.update_throttling(now, heartbeat, grantor.local_delay);
            self.is_support_withheld = is_throttled || heartbeat.is_lossy && grantor.is_network_healthy;
            self.grant_support(now, incarnation, grantor.last_epoch);
        }
    }

    /// Returns whether the peer has been behind a long queue for some time, which this node does not share.
    fn update_throttling(
        &mut self,
        now: MonotonicTime,
        heartbeat: &Heartbeat,
        local_delay: Duration,
    ) -> bool {
        let is_queued =
            heartbeat.is_congested && local_delay < heartbeat.local_delay / CONGESTED_DELAY_FACTOR;
        let is_lasting = |since| now - since >= MIN_THROTTLED_DURATION;
        // The queue shrinks once the leaders have left, which must not bring them back.
        let is_long = heartbeat.local_delay.min(self.delay.get_latest_delay()) >= THROTTLED_DELAY
            || self.throttled_since.is_some_and(is_lasting);
        self.throttled_since = self.throttled_since.or(Some(now)).filter(|_| is_queued && is_long);
        self.throttled_since.is_some_and(is_lasting)
    }

    /// Call in each round. Returns the round number of the heartbeat to this peer, unless the link's round trip is so
    /// long that it gets none. Both ends therefore relieve a full queue, whichever of them has it.
    pub fn start_round(&mut self, now: MonotonicTime, round_count: u64) -> Option<u64> {
        let interval =
            (self.delay.get_current_round_trip() / HEARTBEATS_PER_ROUND_TRIP).min(MAX_LINK_INTERVAL);
        if round_count > STARTUP_ROUND_COUNT + 1 && now - self.heartbeat_sent_at < interval {
            self.skipped_round_count += 1;
            return None;
        }
        self.heartbeat_sent_at = now;
        Some(round_count - self.skipped_round_count)
    }

    /// Returns false if a later heartbeat has overtaken this one.
    fn record_arrival(&mut self, now: MonotonicTime, heartbeat: &Heartbeat) -> bool {
        let &Heartbeat { sender: Witness { incarnation, .. }, round, sent_at, socket_delay, .. } = heartbeat;
        let previous = self.arrival.filter(|previous| previous.incarnation == incarnation);
        if previous.is_none() {
            (self.inbound_loss, self.repeated_echoes) = Default::default();
        }
        self.inbound_loss.record_arrival(round);
        if previous.is_some_and(|previous| previous.sent_at > sent_at) {
            return false;
        }
        if let Some(previous) = previous {
            let arrival_interval = (now - socket_delay) - (previous.received_at - previous.socket_delay);
            self.delay.record_arrival(sent_at - previous.sent_at, arrival_interval);
        }
        let echoed_time = heartbeat.echo.map(|echo| echo.sent_at);
        if let Some(previous) = previous.filter(|previous| round.checked_sub(1) == Some(previous.round)) {
            self.repeated_echoes =
                self.repeated_echoes << 1 | u128::from(previous.echoed_time == echoed_time);
        }
        self.arrival =
            Some(Arrival { incarnation, round, echoed_time, sent_at, received_at: now, socket_delay });
        self.outbound_gap_count = heartbeat.gap_count;
        self.update_heavy_loss(now);
        true
    }

    /// The gap counts exclude an outage, and the echoes that jitter or a longer local interval repeats.
    fn update_heavy_loss(&mut self, now: MonotonicTime) {
        let since = self.view.heavy_loss_since;
        let directions = [
            (self.inbound_loss.count_gaps(), self.inbound_loss.count_losses()),
            (self.outbound_gap_count, self.repeated_echoes.count_ones()),
        ];
        let is_heavy = |(gap_count, loss_count)| {
            gap_count >= LOSSY_GAP_COUNT && is_loss_heavy(loss_count, since.is_some())
        };
        self.view.heavy_loss_since = since.or(Some(now)).filter(|_| directions.into_iter().any(is_heavy));
    }

    fn update_view(&mut self, now: MonotonicTime, heartbeat: &Heartbeat, echo: Echo) {
        self.view.witnesses.record_witness(heartbeat.sender);
        self.measure_wall_offset(now, heartbeat, echo);
        self.view.disk = heartbeat.disk;
        self.view.processor = heartbeat.processor;
        self.view.is_draining = heartbeat.is_draining;
        self.view.is_lossy = heartbeat.is_lossy;
        self.view.is_congested = heartbeat.is_congested;
        self.view.local_delay = heartbeat.local_delay;
        if let Some((epoch, duration)) = echo.support {
            let expires_at = echo.sent_at + duration.min(SUPPORT_DURATION).mul_f64(1.0 - DRIFT_MARGIN);
            self.view.received_support = Some(Support { epoch, expires_at });
        }
    }

    /// The peer read its clock after it had held `echo`, and before `heartbeat` reached the socket. A pause of this node
    /// can put any time between that and `now`.
    fn measure_wall_offset(&mut self, now: MonotonicTime, heartbeat: &Heartbeat, echo: Echo) {
        let sample = &mut self.view.wall_clock;
        if self.clock_offset.detect_step(Now { monotonic: heartbeat.sent_at, wall_ms: heartbeat.wall_ms }) {
            sample.steady_since = now;
        }
        let max_age = (now - echo.sent_at).saturating_sub(echo.hold_time);
        // A step of the wall clock inflates `socket_delay`.
        let min_age = heartbeat.socket_delay.min(max_age);
        if max_age - min_age <= MAX_FAILURE_TIMEOUT {
            let sent_at_ms = (now.0 - min_age.as_nanos() as u64) / 1_000_000;
            sample.offset_ms = (heartbeat.wall_ms as i64).saturating_sub(sent_at_ms as i64);
            sample.read_after = echo.sent_at;
        }
    }

    /// No promise exceeds [`SUPPORT_DURATION`], however long the failure timeout is. That bounds the wait after a
    /// restart.
    fn grant_support(&mut self, now: MonotonicTime, incarnation: Incarnation, last_epoch: &mut u64) {
        let Some(deadline) = self.detector.get_deadline().filter(|_| !self.is_support_withheld) else {
            return;
        };
        let expires_at = deadline.min(now + SUPPORT_DURATION);
        let grant = self.grant.get_or_insert_with(|| {
            *last_epoch = last_epoch.wrapping_add(1);
            Grant { incarnation, support: Support { epoch: *last_epoch, expires_at } }
        });
        if grant.incarnation == incarnation {
            grant.support.expires_at = grant.support.expires_at.max(expires_at);
        }
    }

    pub fn count_inbound_gaps(&self) -> u8 {
        self.inbound_loss.count_gaps()
    }

    pub fn build_echo(&self, now: MonotonicTime) -> Option<Echo> {
        let arrival = self.arrival?;
        let grant = self.grant.filter(|grant| grant.incarnation == arrival.incarnation);
        Some(Echo {
            nonce: arrival.incarnation.nonce,
            sent_at: arrival.sent_at,
            hold_time: now - arrival.received_at + arrival.socket_delay,
            support: grant
                .map(|Grant { support, .. }| (support.epoch, support.expires_at - arrival.received_at)),
        })
    }
}
