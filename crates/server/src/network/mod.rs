//! The TCP connections of the native protocol, from clients and between peers.

pub(crate) mod client_connections;
mod connection_audit;
pub(crate) mod connection_limit;
mod dial_policy;
pub(crate) mod event_loop;
pub(crate) mod frame_batch;
pub(crate) mod handshakes;
pub(crate) mod listener;
pub(crate) mod peer_connections;
pub(crate) mod socket_set;
