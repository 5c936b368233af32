//! The UDP socket that the connections of a client share.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::task::{Context, Poll, Waker};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use zonemeta_transport::{DatagramInbox, DatagramOutbox, enlarge_buffers};

/// What the kernel charges a receive buffer for the largest datagram.
const BUFFER_BYTES_PER_DATAGRAM: usize = 2304;

pub(crate) struct DatagramSocket {
    socket: AsyncFd<UdpSocket>,
    is_ipv6: bool,
    /// The responses that the receive buffer holds.
    capacity: usize,
}

impl DatagramSocket {
    /// Opens a socket in the address family of `remote_ip`.
    pub fn open(remote_ip: IpAddr) -> std::io::Result<DatagramSocket> {
        let is_ipv6 = remote_ip.is_ipv6();
        let local_ip: IpAddr =
            if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind(SocketAddr::new(local_ip, 0))?;
        socket.set_nonblocking(true)?;
        let capacity = enlarge_buffers(&socket)? / BUFFER_BYTES_PER_DATAGRAM;
        // SAFETY: the registration owns the socket, which keeps its descriptor open and unchanged.
        let socket = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        Ok(DatagramSocket { socket, is_ipv6, capacity })
    }

    /// Whether the socket reaches `remote_ip`, and could hold a response to each of `request_count` requests.
    pub fn is_usable(&self, remote_ip: IpAddr, request_count: usize) -> bool {
        remote_ip.is_ipv6() == self.is_ipv6 && request_count <= self.capacity
    }

    /// Returns false if nothing has arrived. The next datagram then wakes `waker`.
    pub fn receive_datagrams(&self, waker: &Waker, inbox: &mut DatagramInbox) -> bool {
        let Poll::Ready(Ok(mut guard)) = self.socket.poll_read_ready(&mut Context::from_waker(waker)) else {
            return false;
        };
        if !inbox.receive_datagrams(self.socket.as_fd()) {
            guard.clear_ready();
        }
        true
    }

    /// See [`DatagramOutbox::send_datagrams`].
    pub fn send_datagrams(&self, outbox: &mut DatagramOutbox) -> Vec<u64> {
        outbox.send_datagrams(self.socket.as_fd())
    }
}
