//! Sends and receives heartbeats without ever blocking, on the socket or on name resolution.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use crossbeam_channel::Sender;
use rustix::net::SocketType;
use zonemeta_liveness::Heartbeat;
use zonemeta_protocol::{MonotonicTime, NodeId};
use zonemeta_transport::{find_cached_addresses, read_monotonic_clock};

use crate::host::ProcessState;
use crate::lifecycle::process::spawn_thread;
use crate::liveness::heartbeat_codec::HeartbeatCodec;
use crate::liveness::peer_sender::{PeerSender, can_reach_family, open_socket};
use crate::liveness::receive_wait::ReceiveWait;
use crate::network::listener::bind_socket;

pub(crate) const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// A flood of datagrams cannot keep the thread from sending its own.
pub(crate) const MAX_DATAGRAMS_PER_ROUND: usize = 256;
/// A wakeup per datagram would be most of an idle node's CPU time. The socket is also read before every round of
/// heartbeats and every expiry, so this delays only the holder's knowledge of an extension.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(25);
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(2);
/// A peer that has had no heartbeat for this long is forgotten.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUEUED_WARNINGS: usize = 16;
/// `SIOCGSTAMPNS` of `linux/sockios.h`.
const GET_ARRIVAL_TIME: libc::Ioctl = 0x8907;

struct Destination {
    sender: PeerSender,
    address: SocketAddr,
    delay: Duration,
    /// When the registry and the name were last consulted.
    refreshed_at: MonotonicTime,
}

pub(crate) struct HeartbeatSocket {
    socket: UdpSocket,
    codec: HeartbeatCodec,
    process: Arc<ProcessState>,
    destinations: BTreeMap<NodeId, Destination>,
    /// Another thread logs them, because standard error may block.
    warnings: Sender<String>,
    /// In order of send time, because every injected delay is the same.
    delayed: VecDeque<(MonotonicTime, NodeId, Vec<u8>)>,
    buffer: Vec<u8>,
    has_unread_datagrams: bool,
    wait: ReceiveWait,
}

pub(crate) fn bind_heartbeat_socket(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    Ok(bind_socket(address, SocketType::DGRAM)
        .with_context(|| format!("cannot listen on {address} (UDP)"))?
        .into())
}

impl HeartbeatSocket {
    pub fn new(
        socket: UdpSocket,
        codec: HeartbeatCodec,
        process: Arc<ProcessState>,
    ) -> anyhow::Result<HeartbeatSocket> {
        let (warnings, receiver) = crossbeam_channel::bounded(MAX_QUEUED_WARNINGS);
        let log_process_state = process.clone();
        spawn_thread("liveness-log".into(), move || {
            loop {
                log_process_state.log_limiter.log_warning(receiver.recv()?);
            }
        })?;
        Ok(HeartbeatSocket {
            socket,
            codec,
            process,
            destinations: BTreeMap::new(),
            warnings,
            delayed: VecDeque::new(),
            buffer: vec![0; MAX_DATAGRAM_BYTES],
            has_unread_datagrams: false,
            wait: ReceiveWait::default(),
        })
    }

    /// Returns the delay to inject, or `None` while the peer's address is unknown.
    fn refresh_destination(&mut self, now: MonotonicTime, peer_id: NodeId) -> Option<Duration> {
        let known = self.destinations.get(&peer_id);
        if let Some(known) = known.filter(|known| now - known.refreshed_at < RESOLUTION_INTERVAL) {
            return Some(known.delay);
        }
        let peer = self.process.find_node(peer_id)?;
        let delay = self.process.config.get_send_delay(&peer.zone);
        let address = find_cached_addresses(&peer.address)
            .and_then(|candidates| choose_address(&self.socket, candidates))
            .inspect_err(|error| {
                if error.kind() != io::ErrorKind::WouldBlock {
                    _ = self.warnings.try_send(format!("cannot send heartbeats to node {peer_id}: {error}"));
                }
            })
            .ok()?;
        self.destinations.retain(|_, destination| now - destination.refreshed_at < DESTINATION_TIMEOUT);
        let sender = self.destinations.remove(&peer_id).map(|known| known.sender).unwrap_or_default();
        self.destinations.insert(peer_id, Destination { sender, address, delay, refreshed_at: now });
        Some(delay)
    }

    /// Passes the authentic heartbeats that have arrived to `handle_heartbeat`.
    pub fn receive_heartbeats(&mut self, mut handle_heartbeat: impl FnMut(Heartbeat)) {
        self.has_unread_datagrams = false;
        for _ in 0..MAX_DATAGRAMS_PER_ROUND {
            let Ok(size_bytes) = self.socket.recv(&mut self.buffer) else { return };
            match self.codec.decode_datagram::<Heartbeat>(&self.buffer[..size_bytes]) {
                Some(mut heartbeat) => {
                    heartbeat.socket_delay = measure_socket_delay(&self.socket).unwrap_or_default();
                    handle_heartbeat(heartbeat)
                }
                None => {
                    self.wait.record_refusal(read_monotonic_clock());
                    if (self.process.metrics.refused_heartbeats.inc() + 1).is_power_of_two() {
                        _ = self.warnings.try_send(
                            "refused a heartbeat; expected the same tls.heartbeat_key on every node".into(),
                        );
                    }
                }
            }
        }
        self.has_unread_datagrams = true;
    }

    /// Also sends the delayed datagrams that are due. A failed send is a lost heartbeat.
    pub fn send_heartbeats(&mut self, heartbeats: &[Heartbeat]) {
        let now = read_monotonic_clock();
        for heartbeat in heartbeats {
            let Some(delay) = self.refresh_destination(now, heartbeat.to) else {
                continue;
            };
            let datagram = self.codec.encode_datagram(heartbeat);
            if delay.is_zero() {
                self.send_datagram(heartbeat.to, &datagram);
            } else {
                self.delayed.push_back((now + delay, heartbeat.to, datagram));
            }
        }
        while let Some((_, peer_id, datagram)) = self.delayed.pop_front_if(|(send_at, ..)| *send_at <= now) {
            self.send_datagram(peer_id, &datagram);
        }
    }

    fn send_datagram(&mut self, peer_id: NodeId, datagram: &[u8]) {
        if let Some(Destination { sender, address, .. }) = self.destinations.get_mut(&peer_id) {
            sender.send_datagram(&self.socket, datagram, *address);
        }
    }

    /// Returns when datagrams are due to be read or sent, and no later than `deadline`.
    pub fn wait_for_round(&self, deadline: MonotonicTime) {
        let deadline = self.delayed.front().map_or(deadline, |&(send_at, ..)| send_at.min(deadline));
        if !self.has_unread_datagrams {
            let now = read_monotonic_clock();
            self.wait.wait_for_datagrams(now, &self.socket, RECEIVE_INTERVAL.min(deadline - now));
        }
    }
}

/// Returns how long ago the kernel received the datagram that was read last, usually up to [`RECEIVE_INTERVAL`].
/// The first call enables the timestamps.
fn measure_socket_delay(socket: &UdpSocket) -> Option<Duration> {
    let mut time = libc::timespec::default();
    // SAFETY: the request writes one `timespec`.
    let is_known = unsafe { libc::ioctl(socket.as_raw_fd(), GET_ARRIVAL_TIME, &mut time) } == 0;
    let arrived_at = is_known.then(|| UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_nsec as u32))?;
    SystemTime::now().duration_since(arrived_at).ok()
}

/// Prefers the address family of `listener`, and then IPv4, as a listener does. Fails if the host has no route to the other
/// family.
fn choose_address(listener: &UdpSocket, candidates: Vec<SocketAddr>) -> io::Result<SocketAddr> {
    let local = listener.local_addr()?;
    let address =
        candidates.into_iter().min_by_key(|&address| (!can_reach_family(local, address), address.is_ipv6()));
    let address = address.ok_or_else(|| io::Error::other("its name has no address"))?;
    if !can_reach_family(local, address) {
        // For UDP, this only looks up the route.
        open_socket(listener, address)?.connect(address).map_err(|error| {
            io::Error::other(format!(
                "{address} is not in the address family of listen_address {local}: {error}"
            ))
        })?;
    }
    Ok(address)
}
