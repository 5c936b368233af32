//! The connections on which one worker exchanges peer frames.
//!
//! Either side dials when it has a frame to send. Both then settle on a connection that the node with the lower ID
//! dialed, so that TCP's acknowledgements travel with the frames of the other direction.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use zonemeta_liveness::{FirstContacts, Incarnation, LivenessView, SUPPORT_DURATION};
use zonemeta_node::{Input, MAX_PEER_FRAME_BYTES, MAX_SEND_WINDOW_BYTES, PeerFrame};
use zonemeta_protocol::{MonotonicTime, NodeId, codec};
use zonemeta_transport::{
    DialOptions, FRAME_HEADER_BYTES, FrameSocket, Poller, SocketEvent, TransportError, encode_frame,
    read_monotonic_clock,
};

use crate::host::Host;
use crate::network::dial_policy::{DialBackoff, estimate_round_trip, extend_timeout};
use crate::network::handshakes::dial_peer;
use crate::network::socket_set::SocketSet;

/// Lower tokens belong to clients.
pub(crate) const FIRST_PEER_TOKEN: u64 = 1 << 63;
/// The worker bounds its data, so only a connection that has stalled reaches this.
const SEND_QUEUE_BYTES: usize = MAX_SEND_WINDOW_BYTES + 2 * MAX_PEER_FRAME_BYTES;
/// Up to 4 MiB, so that a peer cannot keep the worker from its requests.
const MAX_READS_PER_ROUND: usize = 64;
/// Shorter than the kernel's first retransmission of a SYN, at one second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A new connection replaces one whose retransmission timer has backed off during a partition.
const USER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Closes the second connection of a pair, and those to former peers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct PeerState {
    peer_id: NodeId,
    is_dialed: bool,
    used_at: MonotonicTime,
    /// As last set on the socket.
    user_timeout: Duration,
}

/// How frames reach one peer.
#[derive(Default)]
struct Route {
    /// The socket that carries them. It may have closed.
    token: Option<u64>,
    /// The process that liveness has admitted most recently.
    incarnation: Option<Incarnation>,
    /// The latest socket that a joining process has opened under the peer's ID, if this node is a member.
    joining_token: Option<u64>,
    /// The frames that wait for the dial in progress, if there is one.
    pending_frames: Option<Vec<u8>>,
    backoff: DialBackoff,
    /// [`zonemeta_liveness::PeerView::echoed_at`] in the previous view.
    echoed_at: MonotonicTime,
    /// From `testing.zone_rtt_ms`.
    injected_delay: Duration,
}

/// The frames of a failed connection are dropped with its queue.
pub(crate) struct PeerConnections {
    host: Arc<Host>,
    worker_index: usize,
    handshakes: Handle,
    view: Arc<LivenessView>,
    first_contacts: FirstContacts,
    sockets: SocketSet<PeerState>,
    next_token: u64,
    routes: FxHashMap<NodeId, Route>,
    unwritten_tokens: Vec<u64>,
    /// In order of send time, because every injected delay is the same. The flag is [`PeerFrame::is_timed_marker`].
    delayed_frames: VecDeque<(MonotonicTime, NodeId, Vec<u8>, bool)>,
    encoded_frame: Vec<u8>,
}

impl PeerConnections {
    pub fn new(host: Arc<Host>, worker_index: usize, handshakes: Handle) -> PeerConnections {
        PeerConnections {
            // Two peers that each stopped reading until they could write would deadlock.
            sockets: SocketSet::new(host.process.clone(), usize::MAX),
            host,
            worker_index,
            handshakes,
            view: Arc::default(),
            first_contacts: FirstContacts::default(),
            next_token: FIRST_PEER_TOKEN,
            routes: FxHashMap::default(),
            unwritten_tokens: Vec::new(),
            delayed_frames: VecDeque::new(),
            encoded_frame: Vec::new(),
        }
    }

    pub fn add_socket(
        &mut self,
        now: MonotonicTime,
        poller: &Poller,
        peer_id: NodeId,
        mut socket: FrameSocket,
        is_dialed: bool,
    ) {
        let token = self.next_token;
        self.next_token += 1;
        let is_joining = socket.remote_hello.cluster_id.is_none() && self.host.process.map.get().is_some();
        socket.set_max_frame_bytes(MAX_PEER_FRAME_BYTES);
        self.sockets.add_socket(
            poller,
            token,
            socket,
            PeerState { peer_id, is_dialed, used_at: now, user_timeout: Duration::ZERO },
        );
        self.routes.entry(peer_id).and_modify(|route| route.backoff.reset_interval());
        if is_dialed {
            self.offer_route(now, peer_id, token);
            self.finish_dial(peer_id);
        } else if is_joining && let Some(route) = self.find_route(peer_id) {
            route.joining_token = Some(token);
        }
    }

    /// A peer's new process gets a new route. The previous process may be at another address, with its sockets open.
    pub fn set_view(&mut self, view: Arc<LivenessView>) {
        for peer in &view.peers {
            let Some((incarnation, route)) = peer.incarnation.zip(self.find_route(peer.node_id)) else {
                continue;
            };
            let previous = route.incarnation.replace(incarnation);
            if previous.is_some_and(|previous| previous != incarnation) {
                route.token = None;
            }
            let silence = peer.echoed_at - std::mem::replace(&mut route.echoed_at, peer.echoed_at);
            if previous != Some(incarnation) || silence >= SUPPORT_DURATION {
                route.backoff.reset_interval();
            }
            // A growing queue would exceed the timeout before the next sweep.
            let user_timeout = extend_timeout(USER_TIMEOUT, &view, peer.node_id);
            let token = route.token;
            if let Some(entry) = token.and_then(|token| self.sockets.entries.get_mut(&token))
                && user_timeout > entry.state.user_timeout + USER_TIMEOUT / 8
            {
                entry.state.user_timeout = user_timeout;
                // The next sweep closes the socket if this fails.
                _ = entry.socket.set_user_timeout(user_timeout);
            }
        }
        self.view = view;
    }

    /// See [`FirstContacts::confirm_readiness`]. A joining process sends no heartbeats yet.
    pub fn confirm_readiness(&mut self, now: MonotonicTime, is_ready: bool) -> bool {
        self.first_contacts.confirm_readiness(now, &self.view, is_ready, |peer_id| {
            let peer = self.routes.get(&peer_id).and_then(|route| self.sockets.entries.get(&route.token?));
            peer.is_some_and(|peer| peer.socket.remote_hello.cluster_id.is_some())
        })
    }

    pub fn finish_dial(&mut self, peer_id: NodeId) {
        self.routes.entry(peer_id).and_modify(|route| route.pending_frames = None);
    }

    pub fn handle_event(&mut self, event: SocketEvent) {
        self.sockets.handle_event(event);
    }

    pub fn has_readable_socket(&self) -> bool {
        self.sockets.has_readable_socket()
    }

    pub fn find_deadline(&self) -> Option<MonotonicTime> {
        self.delayed_frames.front().map(|&(send_at, ..)| send_at)
    }

    pub fn sweep_sockets(&mut self, now: MonotonicTime) {
        self.sockets.sweep_sockets(now, |peer| match now - peer.state.used_at < IDLE_TIMEOUT {
            true => {
                peer.state.user_timeout = extend_timeout(USER_TIMEOUT, &self.view, peer.state.peer_id);
                Ok(peer.socket.set_user_timeout(peer.state.user_timeout)?)
            }
            false => Err(TransportError::Closed),
        });
    }

    /// Passes the frames that have arrived to the workers' inboxes.
    pub fn read_frames(&mut self, now: MonotonicTime) {
        for _ in 0..MAX_READS_PER_ROUND {
            if !self.sockets.has_readable_socket() {
                return;
            }
            let mut origin = None;
            self.sockets.read_next_socket(|token, peer| {
                peer.state.used_at = now;
                while let Some(payload) = peer.socket.take_frame()? {
                    let frame: PeerFrame = codec::decode_message(payload)?;
                    if let Some(incarnation) =
                        frame.get_sender_incarnation().filter(|_| !peer.state.is_dialed)
                    {
                        origin = Some((token, peer.state.peer_id, incarnation));
                    }
                    deliver_frame(&self.host, peer.state.peer_id, frame, payload.len());
                }
                Ok(())
            });
            let Some((token, peer_id, incarnation)) = origin else { continue };
            // An accepted connection carries frames only to the process that liveness has admitted under its ID.
            if self.view.find_peer(peer_id).is_some_and(|peer| peer.incarnation == Some(incarnation)) {
                self.offer_route(now, peer_id, token);
            } else if let Some(route) = self.routes.get_mut(&peer_id) {
                route.token.take_if(|current| *current == token);
            }
        }
    }

    pub fn send_frame(&mut self, to: NodeId, frame: &PeerFrame) {
        let (now, mut bytes) = (read_monotonic_clock(), std::mem::take(&mut self.encoded_frame));
        encode_frame(&frame.prepare_encoding(), &mut bytes);
        match self.find_route(to).map_or(Duration::ZERO, |route| route.injected_delay) {
            // The peer would close the connection, with the frames of all other shards.
            _ if bytes.len() > FRAME_HEADER_BYTES + MAX_PEER_FRAME_BYTES => {
                let error =
                    format!("frame size is {} bytes; expected at most {MAX_PEER_FRAME_BYTES}", bytes.len());
                let error = std::io::Error::other(error).into();
                self.host.process.log_limiter.log_connection_error(format_args!("node {to}"), &error);
                self.host.get_metrics().dropped_peer_frames.inc();
            }
            _ if frame.is_join_message() && self.queue_join_frame(to, &bytes) => {}
            Duration::ZERO => self.queue_frames(now, to, &bytes, frame.is_timed_marker()),
            delay => self.delayed_frames.push_back((now + delay, to, bytes.clone(), frame.is_timed_marker())),
        }
        self.host.get_metrics().peer_sent_bytes.inc_by(bytes.len() as u64);
        bytes.clear();
        self.encoded_frame = bytes;
    }

    pub fn write_frames(&mut self, now: MonotonicTime) {
        while let Some((_, to, bytes, ends_record)) =
            self.delayed_frames.pop_front_if(|(send_at, ..)| *send_at <= now)
        {
            self.queue_frames(now, to, &bytes, ends_record);
        }
        self.unwritten_tokens.drain(..).for_each(|token| self.sockets.write_frames(token));
    }

    /// Returns `None` for a node that is not in the registry.
    fn find_route(&mut self, peer_id: NodeId) -> Option<&mut Route> {
        if !self.routes.contains_key(&peer_id) {
            let process = &self.host.process;
            let injected_delay = process.config.get_send_delay(&process.find_node(peer_id)?.zone);
            self.routes.insert(peer_id, Route { injected_delay, ..Route::default() });
        }
        self.routes.get_mut(&peer_id)
    }

    /// A change of socket can reorder frames, so the route changes only to a socket of higher rank.
    fn offer_route(&mut self, now: MonotonicTime, peer_id: NodeId, token: u64) {
        let Some(current_token) = self.find_route(peer_id).map(|route| route.token) else { return };
        let has_lower_id = self.host.process.config.id < peer_id;
        let find_rank =
            |token| self.sockets.entries.get(&token).map(|peer| peer.state.is_dialed == has_lower_id);
        if find_rank(token) <= current_token.and_then(find_rank) {
            return;
        }
        // The next sweep closes the socket if this fails.
        _ = self.sockets.entries[&token].socket.set_user_timeout(extend_timeout(
            USER_TIMEOUT,
            &self.view,
            peer_id,
        ));
        let route = self.routes.get_mut(&peer_id).expect("the route was found");
        route.token = Some(token);
        if let Some(frames) = route.pending_frames.as_mut().map(std::mem::take) {
            self.queue_frames(now, peer_id, &frames, false);
        }
    }

    /// Returns whether `frame` belongs on the socket of a joining process, which cannot register a new address before
    /// it has joined. While the registered process is live, another one is not admitted.
    fn queue_join_frame(&mut self, to: NodeId, frame: &[u8]) -> bool {
        let route = self.routes.get(&to).filter(|_| self.view.find_live_peer(to).is_none());
        let Some(token) = route.and_then(|route| route.joining_token) else { return false };
        let Some(peer) = self.sockets.entries.get_mut(&token) else { return false };
        if peer.socket.count_queued_bytes() == 0 {
            peer.socket.queue_messages::<PeerFrame>(frame, |_| true);
            self.unwritten_tokens.push(token);
        }
        true
    }

    fn queue_frames(&mut self, now: MonotonicTime, to: NodeId, frames: &[u8], ends_record: bool) {
        let token = self.routes.get(&to).and_then(|route| route.token);
        let is_queued = match token.and_then(|token| self.sockets.entries.get_mut(&token)) {
            Some(peer) if peer.socket.count_queued_bytes() < SEND_QUEUE_BYTES => {
                self.unwritten_tokens.extend(token.filter(|_| peer.socket.count_queued_bytes() == 0));
                peer.socket.queue_messages::<PeerFrame>(frames, |_| true);
                if ends_record {
                    peer.socket.end_record();
                }
                peer.state.used_at = now;
                true
            }
            Some(_) => false,
            None => {
                let pending = self.start_dial(now, to).filter(|pending| pending.len() < SEND_QUEUE_BYTES);
                pending.map(|pending| pending.extend_from_slice(frames)).is_some()
            }
        };
        if !is_queued {
            self.host.get_metrics().dropped_peer_frames.inc();
        }
    }

    /// Returns the frames that wait for the dial, or `None` if none is in progress or due.
    fn start_dial(&mut self, now: MonotonicTime, peer_id: NodeId) -> Option<&mut Vec<u8>> {
        let route = self.routes.get_mut(&peer_id)?;
        if route.pending_frames.is_none()
            && route.backoff.start_dial(now, estimate_round_trip(&self.view, peer_id))
        {
            let peer = self.host.process.find_node(peer_id)?;
            let options = DialOptions {
                tls: self.host.process.tls.clone(),
                connect_timeout: extend_timeout(CONNECT_TIMEOUT, &self.view, peer_id),
                handshake_timeout: extend_timeout(HANDSHAKE_TIMEOUT, &self.view, peer_id),
                user_timeout: extend_timeout(USER_TIMEOUT, &self.view, peer_id),
            };
            self.handshakes.spawn(dial_peer(self.host.clone(), self.worker_index, peer, options));
            route.pending_frames = Some(Vec::new());
        }
        route.pending_frames.as_mut()
    }
}

fn deliver_frame(host: &Host, from: NodeId, frame: PeerFrame, size_bytes: usize) {
    let metrics = host.get_metrics();
    metrics.peer_received_bytes.inc_by(size_bytes as u64);
    let parts = frame.split_by_worker(&host.assignment);
    let part_bytes = size_bytes / parts.len().max(1);
    for (worker_index, frame) in parts {
        if !host.inboxes[worker_index].push_peer_frame(Input::Peer { from, frame }, part_bytes) {
            metrics.dropped_peer_frames.inc();
        }
    }
}
