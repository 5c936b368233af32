//! Receives and sends many datagrams with one system call.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use arrayvec::ArrayVec;
use rustix::net::{SocketAddrAny, sockopt};

use super::MAX_DATAGRAM_BYTES;

/// The datagrams of one system call. Their buffers stay in the processor's cache.
const BATCH_LENGTH: usize = 32;
/// Linux doubles it, and limits it by `net.core.rmem_max` or `wmem_max` first.
const REQUESTED_BUFFER_BYTES: usize = 4 << 20;

/// Returns the size of the receive buffer.
pub fn enlarge_buffers(socket: impl AsFd) -> io::Result<usize> {
    sockopt::set_socket_recv_buffer_size(&socket, REQUESTED_BUFFER_BYTES)?;
    sockopt::set_socket_send_buffer_size(&socket, REQUESTED_BUFFER_BYTES)?;
    Ok(sockopt::socket_recv_buffer_size(&socket)?)
}

fn build_message(
    address: *mut libc::c_void,
    address_bytes: libc::socklen_t,
    vector: *mut libc::iovec,
) -> libc::mmsghdr {
    // SAFETY: the struct holds only integers and pointers.
    let mut message: libc::mmsghdr = unsafe { std::mem::zeroed() };
    (message.msg_hdr.msg_name, message.msg_hdr.msg_namelen) = (address, address_bytes);
    (message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen) = (vector, 1);
    message
}

/// The datagrams of one receive call.
pub struct DatagramInbox {
    buffers: Box<[[u8; MAX_DATAGRAM_BYTES]]>,
    /// The source and the size of each.
    datagrams: Vec<Option<(SocketAddr, usize)>>,
}

impl Default for DatagramInbox {
    fn default() -> DatagramInbox {
        DatagramInbox { buffers: vec![[0; MAX_DATAGRAM_BYTES]; BATCH_LENGTH].into(), datagrams: Vec::new() }
    }
}

impl DatagramInbox {
    /// Replaces the contents. Returns whether `socket` may have more. A longer datagram is truncated.
    pub fn receive_datagrams(&mut self, socket: BorrowedFd) -> bool {
        // SAFETY: the struct holds only integers.
        let mut addresses: [libc::sockaddr_in6; BATCH_LENGTH] = unsafe { std::mem::zeroed() };
        let mut buffers = self.buffers.iter_mut();
        let mut vectors = [(); BATCH_LENGTH].map(|()| {
            let buffer = buffers.next().expect("there are BATCH_LENGTH buffers");
            libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() }
        });
        let mut messages: [_; BATCH_LENGTH] = std::array::from_fn(|index| {
            let address_bytes = size_of::<libc::sockaddr_in6>() as libc::socklen_t;
            build_message((&raw mut addresses[index]).cast(), address_bytes, &raw mut vectors[index])
        });
        let (descriptor, timeout) = (socket.as_raw_fd(), std::ptr::null_mut());
        // SAFETY: each message points to an address and a buffer of the stated sizes, which outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                descriptor,
                messages.as_mut_ptr(),
                BATCH_LENGTH as _,
                libc::MSG_DONTWAIT as _,
                timeout,
            )
        };
        self.datagrams.clear();
        self.datagrams.extend(messages[..result.max(0) as usize].iter().map(|message| {
            let libc::msghdr { msg_name, msg_namelen, .. } = message.msg_hdr;
            // SAFETY: the kernel has written an IPv4 or IPv6 address of that size.
            let source = unsafe { SocketAddrAny::read(msg_name.cast_const().cast(), msg_namelen) };
            Some((source.try_into().ok()?, message.msg_len as usize))
        }));
        self.datagrams.len() == BATCH_LENGTH
    }

    pub fn iter_datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        let datagrams = self.datagrams.iter().zip(&mut self.buffers);
        datagrams.filter_map(|(datagram, buffer)| {
            datagram.map(|(source, size_bytes)| (source, &mut buffer[..size_bytes]))
        })
    }
}

/// Datagrams that wait for one send call.
#[derive(Default)]
pub struct DatagramOutbox {
    bytes: Vec<u8>,
    /// The sender's token, the destination and the size of each.
    datagrams: Vec<(u64, SocketAddr, usize)>,
}

impl DatagramOutbox {
    pub(super) fn push_datagram(
        &mut self,
        token: u64,
        destination: SocketAddr,
        append_bytes: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        append_bytes(&mut self.bytes);
        self.datagrams.push((token, destination, self.bytes.len() - start));
    }

    pub fn is_full(&self) -> bool {
        self.datagrams.len() >= BATCH_LENGTH
    }

    pub(super) fn iter_datagrams(&self) -> impl Iterator<Item = (u64, SocketAddr, &[u8])> {
        let mut bytes = &self.bytes[..];
        self.datagrams.iter().map(move |&(token, destination, size_bytes)| {
            (token, destination, bytes.split_off(..size_bytes).expect("each datagram has its bytes"))
        })
    }

    /// Empties the outbox, and returns the tokens of the datagrams that the kernel refused. Their connections should fall
    /// back at once: the datagrams for a few dead hosts of the local subnet can fill the send buffer for seconds.
    pub fn send_datagrams(&mut self, socket: BorrowedFd) -> Vec<u64> {
        let (mut refused_tokens, mut datagrams) = (Vec::new(), self.iter_datagrams());
        loop {
            let mut batch: ArrayVec<_, BATCH_LENGTH> = ArrayVec::new();
            batch.extend(datagrams.by_ref().take(BATCH_LENGTH).map(|(token, destination, bytes)| {
                let vector = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
                (token, SocketAddrAny::from(destination), vector)
            }));
            if batch.is_empty() {
                break;
            }
            let mut messages: ArrayVec<_, BATCH_LENGTH> = ArrayVec::new();
            messages.extend(batch.iter_mut().map(|(_, address, vector)| {
                build_message(address.as_mut_ptr().cast(), address.addr_len(), vector)
            }));
            let mut index = 0;
            while let unsent @ [_, ..] = &mut messages[index..] {
                // SAFETY: each message points to an address and to bytes of the stated sizes, which outlive the call.
                let result = unsafe {
                    libc::sendmmsg(
                        socket.as_raw_fd(),
                        unsent.as_mut_ptr(),
                        unsent.len() as _,
                        libc::MSG_DONTWAIT as _,
                    )
                };
                refused_tokens.extend((result <= 0).then(|| batch[index].0));
                index += result.max(1) as usize;
            }
        }
        drop(datagrams);
        self.bytes.clear();
        self.datagrams.clear();
        refused_tokens
    }
}
