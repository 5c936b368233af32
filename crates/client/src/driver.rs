//! The task that hosts a [`ClientCore`] on tokio.
//!
//! It reads and writes every socket itself. A lone request then costs one write, one read and two wakeups, and an
//! idle connection has no task and no timer.

use std::sync::Arc;
use std::task::{Context, Poll};

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use zonemeta_protocol::{Error, Hello, MonotonicTime, NodeInfo, Now, Operation, Output};

use crate::client_core::ClientCore;
use crate::clock::read_clocks;
use crate::config::{ClientConfig, Completion};
use crate::connection::ConnectionSettings;
use crate::connections::Connections;
use crate::effects::{ConnectionId, Effect, OperationId};
use crate::options::{AttemptCounts, Options};
use crate::traffic::TrafficCounter;
use crate::wakeup_timer::WakeupTimer;

/// The submissions that one iteration handles, so that they do not starve the sockets.
const MAX_BATCH_LENGTH: usize = 1024;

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

pub(crate) struct Submission {
    pub operation: Operation,
    pub options: Options,
    pub recipient: Recipient,
    pub submitted_at: MonotonicTime,
}

pub(crate) struct Driver {
    config: ClientConfig,
    core: ClientCore,
    connections: Connections,
    submissions: mpsc::UnboundedReceiver<Submission>,
    submission_batch: Vec<Submission>,
    recipients: FxHashMap<OperationId, Recipient>,
    core_timer: WakeupTimer,
    write_timer: WakeupTimer,
    traffic: Arc<TrafficCounter>,
}

impl Driver {
    pub fn new(
        config: ClientConfig,
        submissions: mpsc::UnboundedReceiver<Submission>,
        traffic: Arc<TrafficCounter>,
    ) -> std::io::Result<Driver> {
        Ok(Driver {
            core: ClientCore::new(config.core.clone(), rand::random()),
            connections: Connections::default(),
            submissions,
            submission_batch: Vec::new(),
            recipients: FxHashMap::default(),
            core_timer: WakeupTimer::new_coarse(),
            write_timer: match config.zone_round_trip.is_zero() {
                true => WakeupTimer::new_coarse(),
                false => WakeupTimer::new_precise()?,
            },
            config,
            traffic,
        })
    }

    /// Ready once the submission channel is closed and every operation has finished.
    pub fn poll_inputs(&mut self, context: &mut Context) -> Poll<()> {
        let is_open = self.receive_submissions(context);
        let now = read_clocks();
        if let Some(oldest) = self.submission_batch.first() {
            self.core.record_scheduling_delay(now.monotonic - oldest.submitted_at);
        }
        // Responses that have arrived precede the timeouts of their requests.
        self.connections.poll_sockets(now, &mut self.core, context.waker());
        self.core.handle_timers(now);
        for Submission { operation, options, recipient, .. } in self.submission_batch.drain(..) {
            self.recipients.insert(self.core.submit(now, operation, options), recipient);
        }
        self.apply_effects(now);
        if !is_open && self.recipients.is_empty() {
            return Poll::Ready(());
        }
        self.core_timer.request_wakeup(now.monotonic, self.core.get_deadline(), context);
        self.write_timer.request_wakeup(now.monotonic, self.connections.get_write_time(), context);
        Poll::Pending
    }

    /// Returns whether more may follow. If so, they wake `context`.
    fn receive_submissions(&mut self, context: &mut Context) -> bool {
        while self.submission_batch.len() < MAX_BATCH_LENGTH {
            match self.submissions.poll_recv_many(context, &mut self.submission_batch, MAX_BATCH_LENGTH) {
                Poll::Pending => return true,
                Poll::Ready(0) => return false,
                Poll::Ready(_) => {}
            }
        }
        context.waker().wake_by_ref();
        true
    }

    /// All requests for one connection share a write. A failed write causes further effects.
    fn apply_effects(&mut self, now: Now) {
        loop {
            while let Some(effect) = self.core.poll_effect() {
                self.traffic.record_effect(&effect);
                self.apply_effect(now, effect);
            }
            if self.connections.get_write_time().is_none_or(|time| time > now.monotonic) {
                return;
            }
            self.connections.write_due_requests(now, &mut self.core);
        }
    }

    fn apply_effect(&mut self, now: Now, effect: Effect) {
        match effect {
            Effect::Connect { connection, address, node } => self.open_connection(connection, address, node),
            Effect::Send { connection, request } => {
                self.connections.send_request(
                    now,
                    &mut self.core,
                    connection,
                    &request,
                    self.recipients.len() > 1,
                );
            }
            Effect::Close { connection } => self.connections.close_connection(connection),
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
        self.connections.open_connection(connection, settings);
    }
}
