//! Opens one UDP socket per worker for the datagrams of clients. They share the port of the heartbeats, so a firewall
//! needs no further rule, and have buffers of their own, so requests displace no heartbeat.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use anyhow::ensure;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with, sockopt};
use zonemeta_transport::{DATAGRAM_MARKER, enlarge_buffers};

/// About 2,500 requests. A smaller buffer would overflow in an ordinary pause of its worker, and each overflow delays
/// requests by the client's fallback timeout.
const MIN_RECEIVE_BUFFER_BYTES: usize = 2 << 20;

pub(crate) struct DatagramSocket {
    pub socket: UdpSocket,
    /// In the port's group, where the heartbeat socket has index 0.
    pub index: u8,
}

pub(crate) fn open_datagram_sockets(
    heartbeat_socket: &UdpSocket,
    worker_count: usize,
) -> anyhow::Result<Vec<DatagramSocket>> {
    let address = heartbeat_socket.local_addr()?;
    // The option comes after that socket's bind, which has shown that no other process has the port.
    sockopt::set_socket_reuseport(heartbeat_socket, true)?;
    let open_socket = |index| {
        let family = if address.is_ipv6() { AddressFamily::INET6 } else { AddressFamily::INET };
        let socket =
            socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?;
        let buffer_bytes = enlarge_buffers(&socket)?;
        ensure!(
            buffer_bytes >= MIN_RECEIVE_BUFFER_BYTES,
            "net.core.rmem_max is {}; expected at least {}",
            buffer_bytes / 2,
            MIN_RECEIVE_BUFFER_BYTES / 2
        );
        if address.is_ipv6() {
            sockopt::set_ipv6_v6only(&socket, sockopt::ipv6_v6only(heartbeat_socket)?)?;
        }
        sockopt::set_socket_reuseport(&socket, true)?;
        rustix::net::bind(&socket, &address)?;
        Ok(DatagramSocket { socket: socket.into(), index: u8::try_from(index)? })
    };
    let sockets = (1..=worker_count).map(open_socket).collect::<anyhow::Result<_>>()?;
    attach_selector(heartbeat_socket)?;
    Ok(sockets)
}

/// Makes the kernel pass a client's datagram to the socket that its second byte names, and any other to socket 0.
fn attach_selector(socket: &UdpSocket) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
    let build_instruction = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = [
        build_instruction(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, DATAGRAM_MARKER.into(), 2),
        build_instruction(BPF_LD | BPF_B | BPF_ABS, 1, 0),
        build_instruction(BPF_RET | BPF_A, 0, 0),
        build_instruction(BPF_RET | BPF_K, 0, 0),
    ];
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (value, size_bytes) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: `value` points to `size_bytes` readable bytes, and the kernel copies the instructions.
    match unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            value,
            size_bytes,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::liveness::heartbeat_socket::bind_heartbeat_socket;

    #[test]
    fn separate_the_heartbeats_and_the_datagrams_of_each_worker() {
        let heartbeat_socket = bind_heartbeat_socket(([127, 0, 0, 1], 0).into()).unwrap();
        let address = heartbeat_socket.local_addr().unwrap();
        let workers = open_datagram_sockets(&heartbeat_socket, 3).unwrap();
        assert!(bind_heartbeat_socket(address).is_err());
        let mut cases =
            Vec::from_iter(workers.iter().map(|worker| ([DATAGRAM_MARKER, worker.index], &worker.socket)));
        cases.push(([5, 1], &heartbeat_socket));
        for (datagram, socket) in cases.repeat(20) {
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&datagram, address).unwrap();
            socket.set_nonblocking(false).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let mut received = [0; 2];
            socket.recv(&mut received).unwrap();
            assert_eq!(received, datagram);
        }
    }
}
