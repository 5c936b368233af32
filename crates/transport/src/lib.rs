//! Framed connections over TCP, with optional mutual TLS.
//!
//! [`dial`] and [`accept`] return a [`Connection`] after the `Hello` exchange. Its [`FrameReader`] decodes
//! incoming messages. Outgoing messages go into a [`FrameSender`], and one task runs
//! [`FrameWriter::write_frames`] to move them to the socket.
//!
//! A node serves its connections without tasks: each is a [`FrameSocket`] in the [`Poller`] of a worker.

mod clock;
mod connection;
mod connector;
mod error;
mod frame_buffer;
mod frame_reader;
mod frame_socket;
mod frame_writer;
mod identity;
mod poller;
mod positional_frames;
mod resolver;
mod stall_history;
mod tls;
mod tls_handshake;
mod tls_records;
mod tls_stream;

pub use clock::{PreciseTimer, read_clocks, read_monotonic_clock};
pub use connection::{
    Connection, DialOptions, Handshake, ReadHalf, Stream, WriteHalf, accept, accept_handshake, accept_stream,
    dial, dial_frame_socket, dial_stream,
};
pub use connector::connect_addresses;
pub use error::TransportError;
pub use frame_reader::FrameReader;
pub use frame_socket::{FrameSocket, Received, SocketBuffers};
pub use frame_writer::{
    FrameSender, FrameWriter, SendError, create_counted_frame_queue, create_frame_queue, encode_frame,
};
pub use identity::{CredentialName, IDENTITY_SUFFIX, Identity, NODE_SERVER_NAME, Role, format_cluster_name};
pub use poller::{Poller, SocketEvent, Waker};
pub use resolver::{find_cached_addresses, prefetch_addresses, resolve_address};
pub use stall_history::{StallHistory, StallLimit};
pub use tls::{TlsContext, TlsFiles};

/// The largest frame that a client accepts from a node.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;

pub const FRAME_HEADER_BYTES: usize = 4;
