//! All network I/O of one worker, without a task, a channel or a timer per connection.
//!
//! A round is one wait, one read of each ready socket, the worker's evaluation, and one write to each socket that
//! is due. Of a backlog of client sockets it serves only a part, so that peers are read about once per millisecond.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use zonemeta_node::Input;
use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::{Poller, read_monotonic_clock};

use crate::host::Host;
use crate::network::client_connections::ClientConnections;
use crate::network::handshakes::NewConnection;
use crate::network::peer_connections::{FIRST_PEER_TOKEN, PeerConnections};
use crate::threads::inbox::NetworkInputs;

/// How often the timeouts of connections are checked.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct EventLoop {
    host: Arc<Host>,
    worker_index: usize,
    poller: Poller,
    /// Empty between rounds.
    inputs: NetworkInputs,
    pub clients: ClientConnections,
    pub peers: PeerConnections,
    /// See [`zonemeta_node::Worker::get_wakeup_interval`].
    pub wakeup_interval: Duration,
    sweep_at: MonotonicTime,
    /// The time of creation, plus the duration of every wait for events.
    awake_time_origin: MonotonicTime,
}

impl EventLoop {
    pub fn new(host: Arc<Host>, worker_index: usize, handshakes: Handle) -> io::Result<EventLoop> {
        Ok(EventLoop {
            poller: Poller::new(&host.inboxes[worker_index].waker)?,
            inputs: NetworkInputs::default(),
            clients: ClientConnections::new(host.clone(), worker_index),
            peers: PeerConnections::new(host.clone(), worker_index, handshakes),
            wakeup_interval: Duration::ZERO,
            sweep_at: MonotonicTime::default(),
            awake_time_origin: read_monotonic_clock(),
            host,
            worker_index,
        })
    }

    /// Fills `inputs`, which is empty, with one round of inputs. Returns no later than `deadline`.
    pub fn receive_inputs(&mut self, deadline: MonotonicTime, inputs: &mut Vec<Input>) -> io::Result<()> {
        self.wait_for_events(deadline)?;
        let now = read_monotonic_clock();
        let inbox = &self.host.inboxes[self.worker_index];
        inbox.take_network_inputs(&mut self.inputs);
        for connection in self.inputs.connections.drain(..) {
            match connection {
                NewConnection::Client(socket, permit) => {
                    self.clients.add_socket(&self.poller, socket, permit)
                }
                NewConnection::AcceptedPeer(id, socket) => {
                    self.peers.add_socket(now, &self.poller, id, socket, false)
                }
                NewConnection::DialedPeer(id, socket) => {
                    self.peers.add_socket(now, &self.poller, id, socket, true)
                }
                NewConnection::FailedDial(id) => self.peers.finish_dial(id),
            }
        }
        self.clients.queue_batch(now, &self.inputs.responses);
        self.inputs.responses.clear();
        self.clients.decode_batch(&self.inputs.requests);
        self.inputs.requests.clear();
        self.peers.read_frames(now);
        self.clients.read_requests(now);
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_INTERVAL;
            self.peers.sweep_sockets(now);
            self.clients.sweep_sockets(now);
        }
        // Requests come last, so that a backlog of them delays no commit.
        inbox.take_inputs(inputs);
        self.clients.take_requests(inputs);
        if let Some(Input::Liveness(view)) = inputs.first() {
            self.peers.set_view(view.clone());
        }
        Ok(())
    }

    /// Peers come first, because a commit waits for their frames.
    pub fn write_outputs(&mut self) {
        let now = read_monotonic_clock();
        self.peers.write_frames(now);
        self.clients.write_responses(now);
    }

    /// Returns the total time outside the waits for events.
    pub fn get_awake_time(&self, now: MonotonicTime) -> Duration {
        now - self.awake_time_origin
    }

    fn wait_for_events(&mut self, deadline: MonotonicTime) -> io::Result<()> {
        let deadlines = self.clients.find_deadline().into_iter().chain(self.peers.find_deadline());
        let deadline = deadlines.fold(deadline, MonotonicTime::min);
        let inbox = &self.host.inboxes[self.worker_index];
        let started_at = read_monotonic_clock();
        let should_wait = !self.clients.has_readable_socket()
            && !self.peers.has_readable_socket()
            && started_at < deadline
            && inbox.start_wait();
        let mut wait_deadline = should_wait.then_some(deadline);
        if should_wait && !self.wakeup_interval.is_zero() {
            inbox.finish_wait();
            std::thread::sleep(self.wakeup_interval.min(deadline - started_at));
            wait_deadline = wait_deadline.filter(|_| read_monotonic_clock() < deadline && inbox.start_wait());
        }
        let events = self.poller.wait_for_events(wait_deadline)?;
        inbox.finish_wait();
        if should_wait {
            self.awake_time_origin = self.awake_time_origin + (read_monotonic_clock() - started_at);
        }
        for event in events {
            match event.token >= FIRST_PEER_TOKEN {
                true => self.peers.handle_event(event),
                false => self.clients.handle_event(event),
            }
        }
        Ok(())
    }
}
