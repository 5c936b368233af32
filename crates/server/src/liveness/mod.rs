//! The heartbeat thread and its UDP socket.

pub(crate) mod heartbeat_codec;
pub(crate) mod heartbeat_socket;
pub(crate) mod liveness_thread;
mod peer_sender;
mod receive_wait;
