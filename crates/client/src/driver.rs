//! The task that hosts a [`ClientCore`] on tokio.
//!
//! It reads and writes every socket itself. A lone request then costs one write, one read and two wakeups, and an
//! idle connection has no task and no timer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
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

/// A pass handles this many submissions and then their effects, which are still in the processor's cache.
const SUBMISSIONS_PER_PASS: usize = 32;
/// One iteration makes this many passes over the submissions and over the sockets, so that neither starves the other.
const MAX_PASS_COUNT: usize = 256;
/// A record grows up to 80 times when it is decoded, so its recipient runs before more than this is delivered.
const MAX_DELIVERED_BYTES: usize = 8 << 20;

/// What the driver shares with the clones of its client.
#[derive(Debug, Default)]
pub(crate) struct SharedState {
    pub traffic: TrafficCounter,
    /// The sum of `size_bytes` over the submissions in the channel.
    pub queued_bytes: AtomicUsize,
    pub max_queued_bytes: usize,
    pub min_request_interval_ms: AtomicU8,
}

type Callback = Box<dyn FnOnce(Result<Output, Error>, MonotonicTime) + Send>;

pub(crate) enum Recipient {
    Future(oneshot::Sender<Result<Output, Error>>),
    Channel { tag: u64, completions: mpsc::UnboundedSender<Completion> },
    Forwarder { size_bytes: usize, callback: Callback },
}

impl Recipient {
    /// A caller that has dropped its receiver does not need the result.
    pub fn deliver_result(self, now: MonotonicTime, result: Result<Output, Error>, attempts: AttemptCounts) {
        match self {
            Recipient::Future(sender) => drop(sender.send(result)),
            Recipient::Forwarder { callback, .. } => callback(result, now),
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
    shared: Arc<SharedState>,
    /// The estimated memory of the outputs of this iteration.
    delivered_bytes: usize,
}

impl Driver {
    pub fn new(
        config: ClientConfig,
        submissions: mpsc::UnboundedReceiver<Submission>,
        shared: Arc<SharedState>,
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
            shared,
            delivered_bytes: 0,
        })
    }

    /// Ready once the submission channel is closed and every operation has finished.
    pub fn poll_inputs(&mut self, context: &mut Context) -> Poll<()> {
        let mut is_open = self.receive_submissions(context);
        let now = read_clocks();
        if let Some(oldest) = self.submission_batch.first() {
            self.core.record_scheduling_delay(now.monotonic - oldest.submitted_at);
        }
        self.delivered_bytes = 0;
        // The passes alternate, so that new operations reuse the memory of finished ones while it is in the cache.
        for pass_number in 1.. {
            let has_more_responses = self.delivered_bytes < MAX_DELIVERED_BYTES
                && self.connections.poll_sockets(now, &mut self.core, context.waker());
            let has_more_submissions = self.submission_batch.len() == SUBMISSIONS_PER_PASS;
            self.start_operations(now);
            if !has_more_responses && !has_more_submissions {
                break;
            } else if pass_number == MAX_PASS_COUNT {
                context.waker().wake_by_ref();
                break;
            }
            is_open = self.receive_submissions(context);
        }
        // Responses that have arrived precede the timeouts of their requests.
        self.core.handle_timers(now);
        let now = read_clocks();
        self.write_requests(now);
        if !is_open && self.recipients.is_empty() {
            return Poll::Ready(());
        }
        self.core_timer.request_wakeup(now.monotonic, self.core.get_deadline(), context);
        self.write_timer.request_wakeup(now.monotonic, self.connections.get_write_time(), context);
        Poll::Pending
    }

    /// Returns whether more may follow. They wake `context` unless `submission_batch` is full.
    fn receive_submissions(&mut self, context: &mut Context) -> bool {
        while let missing_count @ 1.. = SUBMISSIONS_PER_PASS - self.submission_batch.len() {
            match self.submissions.poll_recv_many(context, &mut self.submission_batch, missing_count) {
                Poll::Pending => break,
                Poll::Ready(0) => return false,
                Poll::Ready(_) => {}
            }
        }
        true
    }

    fn start_operations(&mut self, now: Now) {
        for Submission { operation, options, recipient, .. } in self.submission_batch.drain(..) {
            if let Recipient::Forwarder { size_bytes, .. } = recipient {
                self.shared.queued_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
            }
            let is_forwarded = matches!(recipient, Recipient::Forwarder { .. });
            self.recipients
                .insert(self.core.start_operation(now, operation, options, is_forwarded), recipient);
        }
        self.apply_effects(now);
    }

    /// All requests for one connection share a write. A failed write causes further effects.
    fn write_requests(&mut self, now: Now) {
        self.apply_effects(now);
        while self.connections.get_write_time().is_some_and(|time| time <= now.monotonic) {
            self.connections.write_due_requests(now, &mut self.core);
            self.apply_effects(now);
        }
    }

    fn apply_effects(&mut self, now: Now) {
        self.connections.min_interval_ms = self.shared.min_request_interval_ms.load(Ordering::Relaxed);
        while let Some(effect) = self.core.poll_effect() {
            self.shared.traffic.record_effect(&effect);
            self.apply_effect(now, effect);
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
                self.delivered_bytes += result.as_ref().map_or(0, estimate_output_bytes);
                recipient.deliver_result(now.monotonic, result, attempts);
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

fn estimate_output_bytes(output: &Output) -> usize {
    match output {
        Output::Record(record) => record.content.estimate_size_bytes(),
        Output::Versions(_) | Output::Uploads(_) | Output::Parts(_) | Output::Garbage(_) => {
            crate::listing::MAX_PAGE_CONTENT_BYTES
        }
        _ => 0,
    }
}
