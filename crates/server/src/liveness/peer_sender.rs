//! Sends the datagrams for one peer from a socket of its own.
//!
//! Linux charges a datagram to its socket's send buffer while it waits for the next hop's link-layer address, which
//! takes 3 s to fail. On a shared socket, a few dead hosts of the local subnet would block the heartbeats to all others.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use rustix::net::{SocketType, sockopt};

use crate::network::listener::bind_socket;

/// The sockets for IPv4 and for IPv6. Each is opened at its first use.
#[derive(Default)]
pub(super) struct PeerSender([Option<UdpSocket>; 2]);

impl PeerSender {
    /// Sends from the IP address of `listener` if that reaches `address`, and from `listener` itself while no socket can
    /// be opened. Never blocks. A failed send is a lost datagram.
    pub fn send_datagram(&mut self, listener: &UdpSocket, datagram: &[u8], address: SocketAddr) {
        let socket = &mut self.0[usize::from(address.is_ipv6())];
        if socket.is_none() {
            *socket = open_socket(listener, address).ok();
        }
        _ = socket.as_ref().unwrap_or(listener).send_to(datagram, address);
    }
}

/// Only the IPv6 wildcard reaches both address families.
pub(super) fn can_reach_family(local: SocketAddr, remote: SocketAddr) -> bool {
    local.is_ipv6() == remote.is_ipv6() || local.ip() == Ipv6Addr::UNSPECIFIED
}

/// No receiver reads the source address, so the kernel can choose one in the other family.
pub(super) fn open_socket(listener: &UdpSocket, remote: SocketAddr) -> io::Result<UdpSocket> {
    let mut address = listener.local_addr()?;
    if !can_reach_family(address, remote) {
        let ip = if remote.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        address = SocketAddr::new(ip, 0);
    }
    address.set_port(0);
    let socket = bind_socket(address, SocketType::DGRAM)?;
    // Nothing reads the socket. Linux raises the size to its minimum.
    sockopt::set_socket_recv_buffer_size(&socket, 0)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use rustix::thread::{UnshareFlags, unshare_unsafe};

    use super::*;
    use crate::liveness::heartbeat_socket::bind_heartbeat_socket;

    #[test]
    fn reach_live_peer_while_dead_peers_await_address_resolution() {
        // SAFETY: The flag leaves the table of file descriptors shared.
        if let Err(error) = unsafe { unshare_unsafe(UnshareFlags::NEWNET) } {
            assert!(std::env::var_os("ZONEMETA_REQUIRE_ENFORCEMENT").is_none(), "cannot unshare: {error}");
            return;
        }
        let script = "ip link set lo up; ip link add veth0 up type veth peer name veth1; ip link set veth1 up
                      ip address add 192.0.2.1/24 dev veth0";
        assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
        let listener = bind_heartbeat_socket(([192, 0, 2, 1], 7400).into()).unwrap();
        let live_peer = UdpSocket::bind("192.0.2.1:7500").unwrap();
        live_peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();

        let datagram_count = sockopt::socket_send_buffer_size(&listener).unwrap() / 512;
        let mut dead_senders: [PeerSender; 40] = std::array::from_fn(|_| PeerSender::default());
        for (sender, host) in dead_senders.iter_mut().zip(2..) {
            for _ in 0..datagram_count {
                sender.send_datagram(&listener, &[0; 150], ([192, 0, 2, host], 7400).into());
            }
        }
        PeerSender::default().send_datagram(&listener, b"heartbeat", live_peer.local_addr().unwrap());
        assert_eq!(live_peer.recv(&mut [0; 16]).unwrap(), b"heartbeat".len());
    }
}
