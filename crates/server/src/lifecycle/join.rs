//! The phase before a node belongs to a cluster. It runs one event loop, on the calling thread.

use std::sync::Arc;

use zonemeta_node::{Input, JOIN_INTERVAL, Joiner, WorkerAssignment};
use zonemeta_protocol::{MonotonicTime, Rejection, Reply, RequestBody, Response};
use zonemeta_transport::read_monotonic_clock;

use crate::host::{Host, ProcessState};
use crate::lifecycle::member::NodeSockets;
use crate::liveness::heartbeat_socket::{MAX_DATAGRAM_BYTES, MAX_DATAGRAMS_PER_ROUND};
use crate::network::client_connections::OVERLOADED;
use crate::network::event_loop::EventLoop;
use crate::network::handshakes::{accept_connections, start_handshake_thread};

/// Returns once `joiner` has stored its cluster, with all connections closed.
pub(crate) fn join_cluster(
    joiner: Joiner,
    process: &Arc<ProcessState>,
    sockets: &NodeSockets,
) -> anyhow::Result<()> {
    tracing::info!(
        "the disk is empty; waiting for a member to admit this node, or for `zonemeta admin bootstrap`"
    );
    let host = Arc::new(Host::new(process.clone(), None, Arc::new(WorkerAssignment::new(1)))?);
    let handshakes = start_handshake_thread()?;
    handshakes.spawn(accept_connections(host.clone(), sockets.listener.try_clone()?));
    let result = exchange_frames(joiner, sockets, EventLoop::new(host, 0, handshakes.handle().clone())?);
    // A pending name resolution must not delay the node.
    handshakes.shutdown_background();
    result
}

fn exchange_frames(
    mut joiner: Joiner,
    sockets: &NodeSockets,
    mut event_loop: EventLoop,
) -> anyhow::Result<()> {
    let (mut inputs, mut frames, mut tick_at) = (Vec::new(), Vec::new(), MonotonicTime::default());
    let mut datagram = vec![0; MAX_DATAGRAM_BYTES];
    joiner.await_heartbeats();
    while !joiner.is_joined() {
        event_loop.receive_inputs(tick_at, &mut inputs)?;
        let now = read_monotonic_clock();
        if now >= tick_at {
            tick_at = now + JOIN_INTERVAL;
            for _ in 0..MAX_DATAGRAMS_PER_ROUND {
                let Ok(size_bytes) = sockets.heartbeat_socket.recv(&mut datagram) else { break };
                if let Some(heartbeat) = sockets.heartbeat_codec.decode_datagram(&datagram[..size_bytes]) {
                    joiner.handle_heartbeat(&heartbeat);
                }
            }
            frames.extend(joiner.handle_tick());
        }
        for input in inputs.drain(..) {
            match input {
                Input::Peer { from, frame } => joiner.handle_frame(from, frame)?,
                Input::Request { connection, request, .. } => {
                    let result = match &request.body {
                        RequestBody::Bootstrap(request) => {
                            joiner.handle_bootstrap(request)?.map(Reply::EmptyDisk)
                        }
                        RequestBody::Shard(..) | RequestBody::Relay(..) => {
                            Err(Rejection::NotLeader { leader: None })
                        }
                        _ => Err(OVERLOADED),
                    };
                    event_loop.clients.send_response(connection, &Response::new(request.id, result));
                }
                _ => {}
            }
        }
        frames.drain(..).for_each(|(to, frame)| event_loop.peers.send_frame(to, &frame));
        event_loop.write_outputs();
    }
    Ok(())
}
