//! A second path for the small frames of a TLS connection between a client and a node.
//!
//! A datagram needs no acknowledgement packet, and one system call carries those of many connections. The connection
//! retransmits what the datagrams lose, so each frame still arrives exactly once, though not in order.
//! docs/datagrams.md has the protocol.

mod channel;
mod socket;

pub use channel::{DATAGRAM_MARKER, DatagramChannel, find_receiver_token};
pub use socket::{DatagramInbox, DatagramOutbox, enlarge_buffers};

/// Fits the smallest MTU of IPv6.
const MAX_DATAGRAM_BYTES: usize = 1232;
