//! The task that hosts a [`ClientCore`] on tokio.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use zonemeta_protocol::{Error, Hello, NodeInfo, Now, Operation, Output, Reply, Request};
use zonemeta_transport::{PreciseTimer, SendError};

use crate::clock::read_clocks;
use crate::connection::{ConnectionEvent, ConnectionHandle, ConnectionSettings};
use crate::{
    AttemptCounts, ClientConfig, ClientCore, Completion, ConnectionId, Disconnect, Effect, OperationId,
    Options, TrafficCounter,
};

/// The submissions or connection events that one iteration handles, so that neither starves the other.
const MAX_BATCH_LENGTH: usize = 1024;
/// Each event holds the responses of one socket read.
const EVENT_QUEUE_LENGTH: usize = 256;

pub(crate) enum Recipient {
    Future(oneshot::Sender<Result<Output, Error>>),
    Channel { tag: u64, completions: mpsc::UnboundedSender<Completion> },
}

impl Recipient {
    /// A caller that has dropped its receiver does not need the result.
    pub fn deliver_result(self, result: Result<Output, Error>, attempts: AttemptCounts) {
        match self {
            Recipient::Future(sender) => drop(sender.send(result)),
            Recipient::Channel { tag, completions } => {
                drop(completions.send(Completion {
                    tag,
                    result,
                    attempts,
                    completed_at: std::time::Instant::now(),
                }));
            }
        }
    }
}

/// A record grows up to 80 times when it is decoded, so its recipient runs before the driver decodes more than this.
const MAX_UNDELIVERED_RECORD_BYTES: usize = 128 << 10;

pub(crate) struct Submission {
    pub operation: Operation,
    pub options: Options,
    pub recipient: Recipient,
}

struct Driver {
    config: ClientConfig,
    core: ClientCore,
    connections: FxHashMap<ConnectionId, ConnectionHandle>,
    recipients: FxHashMap<OperationId, Recipient>,
    event_sender: mpsc::Sender<(ConnectionId, ConnectionEvent)>,
    traffic: Arc<TrafficCounter>,
}

/// Runs until `submissions` is closed and every operation has finished.
pub(crate) async fn run_driver(
    config: ClientConfig,
    mut timer: PreciseTimer,
    mut submissions: mpsc::UnboundedReceiver<Submission>,
    traffic: Arc<TrafficCounter>,
) {
    let (event_sender, mut events) = mpsc::channel(EVENT_QUEUE_LENGTH);
    let core = ClientCore::new(config.core.clone(), rand::random());
    let mut driver = Driver {
        config,
        core,
        connections: Default::default(),
        recipients: Default::default(),
        event_sender,
        traffic,
    };
    let (mut event_batch, mut submission_batch) = (Vec::new(), Vec::new());
    let mut is_open = true;
    while is_open || !driver.recipients.is_empty() {
        let deadline = driver.core.get_deadline();
        tokio::select! {
            _ = events.recv_many(&mut event_batch, MAX_BATCH_LENGTH) => {}
            count = submissions.recv_many(&mut submission_batch, MAX_BATCH_LENGTH), if is_open => {
                is_open = count > 0;
            }
            result = timer.sleep_until(deadline.unwrap_or_default()), if deadline.is_some() => {
                // The timer fails only when the runtime shuts down.
                if result.is_err() {
                    return;
                }
            }
        }
        // Responses that have arrived precede the timeouts of their requests.
        event_batch.extend(std::iter::from_fn(|| events.try_recv().ok()).take(EVENT_QUEUE_LENGTH));
        driver.handle_inputs(event_batch.drain(..), submission_batch.drain(..)).await;
    }
}

impl Driver {
    async fn handle_inputs(
        &mut self,
        events: impl Iterator<Item = (ConnectionId, ConnectionEvent)>,
        submissions: impl Iterator<Item = Submission>,
    ) {
        let (mut now, mut record_bytes) = (read_clocks(), 0);
        for (connection, event) in events {
            match event {
                ConnectionEvent::Received(responses) => {
                    if let Some(handle) = self.connections.get_mut(&connection) {
                        responses.iter().for_each(|response| handle.pacer.record_response(response));
                    }
                    for response in responses {
                        if let Ok(Reply::Record(Some(record))) = &response.result {
                            record_bytes += record.len();
                        }
                        self.core.handle_response(now, connection, response);
                        if record_bytes >= MAX_UNDELIVERED_RECORD_BYTES {
                            self.apply_effects(now);
                            tokio::task::yield_now().await;
                            (now, record_bytes) = (read_clocks(), 0);
                        }
                    }
                }
                ConnectionEvent::Ended(disconnect) => {
                    self.connections.remove(&connection);
                    self.core.handle_disconnect(now, connection, disconnect);
                }
            }
        }
        self.core.handle_timers(now);
        for Submission { operation, options, recipient } in submissions {
            self.recipients.insert(self.core.submit(now, operation, options), recipient);
        }
        self.apply_effects(now);
    }

    fn apply_effects(&mut self, now: Now) {
        while let Some(effect) = self.core.poll_effect() {
            self.traffic.record_effect(&effect);
            self.apply_effect(now, effect);
        }
    }

    fn apply_effect(&mut self, now: Now, effect: Effect) {
        match effect {
            Effect::Connect { connection, address, node } => self.open_connection(connection, address, node),
            Effect::Send { connection, request } => self.send_request(now, connection, &request),
            Effect::Close { connection } => drop(self.connections.remove(&connection)),
            Effect::Finished { operation, result, attempts } => {
                let recipient = self.recipients.remove(&operation).expect("an operation finishes once");
                recipient.deliver_result(result, attempts);
            }
        }
    }

    fn open_connection(&mut self, connection: ConnectionId, address: String, node: Option<NodeInfo>) {
        let is_remote = node.zip(self.config.zone.as_ref()).is_some_and(|(node, zone)| node.zone != *zone);
        let cluster_id = self.core.get_map().map(|map| map.cluster_id);
        let settings = ConnectionSettings {
            address,
            hello: Hello::new(cluster_id, None),
            tls: self.config.tls.clone(),
            delay: if is_remote { self.config.zone_round_trip } else { Default::default() },
            queue_capacity_bytes: self.config.core.max_outstanding_bytes,
        };
        let handle = ConnectionHandle::spawn_task(connection, settings, self.event_sender.clone());
        self.connections.insert(connection, handle);
    }

    fn send_request(&mut self, now: Now, connection: ConnectionId, request: &Request) {
        let Some(handle) = self.connections.get_mut(&connection) else { return };
        // A closed queue reports its own disconnect. A full one means that the node has stopped reading.
        if handle.send_request(now.monotonic, request, self.recipients.len() > 1) == Err(SendError::Full) {
            self.connections.remove(&connection);
            self.core.handle_disconnect(now, connection, Disconnect::Lost);
        }
    }
}
