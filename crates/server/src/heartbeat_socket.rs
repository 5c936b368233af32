//! Sends and receives heartbeats without ever blocking, on the socket or on name resolution.

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use crossbeam_channel::{Receiver, Sender};
use zonemeta_liveness::Heartbeat;
use zonemeta_protocol::{MonotonicTime, NodeId, NodeInfo};
use zonemeta_transport::read_monotonic_clock;

use crate::heartbeat_codec::HeartbeatCodec;
use crate::host::Environment;
use crate::process::spawn_thread;

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// A flood of datagrams cannot keep the thread from sending its own.
const MAX_DATAGRAMS_PER_ROUND: usize = 256;
/// A wakeup per datagram would be most of an idle node's CPU time. The socket is also read before every round of
/// heartbeats and every expiry, so this delays only the holder's knowledge of an extension.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(25);
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(2);
/// A peer that has had no heartbeat for this long is forgotten.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUEUED_RESOLUTIONS: usize = 256;
/// `SIOCGSTAMPNS` of `linux/sockios.h`.
const GET_ARRIVAL_TIME: libc::Ioctl = 0x8907;

struct Destination {
    /// `None` until the peer's name has resolved.
    address: Option<SocketAddr>,
    delay: Duration,
    /// When the registry and the name were last consulted.
    refreshed_at: MonotonicTime,
}

pub(crate) struct HeartbeatSocket {
    socket: UdpSocket,
    codec: HeartbeatCodec,
    environment: Arc<Environment>,
    destinations: BTreeMap<NodeId, Destination>,
    resolution_requests: Sender<NodeInfo>,
    resolutions: Receiver<(NodeId, SocketAddr)>,
    /// In order of send time, because every injected delay is the same.
    delayed: VecDeque<(MonotonicTime, SocketAddr, Vec<u8>)>,
    buffer: Vec<u8>,
    has_unread_datagrams: bool,
}

pub(crate) fn bind_heartbeat_socket(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen on {address} (UDP)"))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

impl HeartbeatSocket {
    pub fn new(
        socket: UdpSocket,
        codec: HeartbeatCodec,
        environment: Arc<Environment>,
    ) -> anyhow::Result<HeartbeatSocket> {
        let (resolution_requests, requests) = crossbeam_channel::bounded(MAX_QUEUED_RESOLUTIONS);
        let (sender, resolutions) = crossbeam_channel::bounded(MAX_QUEUED_RESOLUTIONS);
        let is_ipv6 = socket.local_addr()?.is_ipv6();
        spawn_thread("resolver".into(), move || resolve_peers(&requests, is_ipv6, &sender))?;
        Ok(HeartbeatSocket {
            socket,
            codec,
            environment,
            destinations: BTreeMap::new(),
            resolution_requests,
            resolutions,
            delayed: VecDeque::new(),
            buffer: vec![0; MAX_DATAGRAM_BYTES],
            has_unread_datagrams: false,
        })
    }

    /// Returns the address of a peer and the delay to inject, or `None` while the address is unknown.
    fn find_destination(&mut self, now: MonotonicTime, peer_id: NodeId) -> Option<(SocketAddr, Duration)> {
        let known = self.destinations.get(&peer_id);
        if let Some(known) = known.filter(|known| now - known.refreshed_at < RESOLUTION_INTERVAL) {
            return Some((known.address?, known.delay));
        }
        let peer = self.environment.find_node(peer_id)?;
        let delay = self.environment.config.get_send_delay(&peer.zone);
        let address = peer.address.parse().ok().or_else(|| {
            _ = self.resolution_requests.try_send(peer);
            known?.address
        });
        self.destinations.retain(|_, destination| now - destination.refreshed_at < DESTINATION_TIMEOUT);
        self.destinations.insert(peer_id, Destination { address, delay, refreshed_at: now });
        Some((address?, delay))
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
                None => _ = self.environment.metrics.refused_heartbeats.inc(),
            }
        }
        self.has_unread_datagrams = true;
    }

    /// Also sends the delayed datagrams that are due. A failed send is a lost heartbeat.
    pub fn send_heartbeats(&mut self, heartbeats: &[Heartbeat]) {
        for (peer_id, address) in self.resolutions.try_iter() {
            self.destinations.entry(peer_id).and_modify(|destination| destination.address = Some(address));
        }
        let now = read_monotonic_clock();
        for heartbeat in heartbeats {
            let Some((address, delay)) = self.find_destination(now, heartbeat.to) else {
                continue;
            };
            let datagram = self.codec.encode_datagram(heartbeat);
            if delay.is_zero() {
                _ = self.socket.send_to(&datagram, address);
            } else {
                self.delayed.push_back((now + delay, address, datagram));
            }
        }
        while let Some((_, address, datagram)) = self.delayed.pop_front_if(|(send_at, ..)| *send_at <= now) {
            _ = self.socket.send_to(&datagram, address);
        }
    }

    /// Returns when datagrams are due to be read or sent, and no later than `deadline`.
    pub fn wait_for_round(&self, deadline: MonotonicTime) {
        let deadline = self.delayed.front().map_or(deadline, |&(send_at, ..)| send_at.min(deadline));
        if !self.has_unread_datagrams {
            std::thread::sleep(RECEIVE_INTERVAL.min(deadline - read_monotonic_clock()));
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

/// A peer whose name fails to resolve keeps its previous address.
fn resolve_peers(
    requests: &Receiver<NodeInfo>,
    is_ipv6: bool,
    resolutions: &Sender<(NodeId, SocketAddr)>,
) -> anyhow::Result<()> {
    loop {
        let peer = requests.recv()?;
        let mut addresses = peer.address.to_socket_addrs().into_iter().flatten();
        match addresses.find(|address| address.is_ipv6() == is_ipv6) {
            Some(address) => resolutions.send((peer.id, address))?,
            None => tracing::warn!("cannot resolve {:?}, the address of node {}", peer.address, peer.id),
        }
    }
}
