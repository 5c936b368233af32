//! The task that hosts a [`ClientCore`] on tokio.
//!
//! It reads and writes every socket itself. A lone request then costs one write, one read and two wakeups, and an
//! idle connection has no task and no timer.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use slotmap::{Key, KeyData};
use tokio::sync::{mpsc, oneshot};
use zonemeta_protocol::{ClusterId, Error, MonotonicTime, NodeInfo, Now, Operation, Output, Response};
use zonemeta_transport::resolve_address;

use crate::client_core::ClientCore;
use crate::clock::read_clocks;
use crate::config::{ClientConfig, Completion};
use crate::connection::ConnectionSettings;
use crate::connections::Connections;
use crate::effects::{ConnectionId, Effect, OperationId};
use crate::forwarding::{ForwardedRequest, ReplySink};
use crate::keys::OperationKey;
use crate::options::{AttemptCounts, Options};
use crate::prefetch::{PrefetchingMap, prefetch_value};
use crate::routing::prefetch::PREFETCH_COUNT;
use crate::traffic::TrafficCounter;
use crate::wakeup_timer::WakeupTimer;

/// The submissions that one iteration handles, so that they do not starve the sockets.
const MAX_BATCH_LENGTH: usize = 4096;
/// Likewise, the reads of sockets. It exceeds the connections to the largest cluster.
const MAX_READ_COUNT: usize = 2048;
/// A record grows up to 80 times when it is decoded, so its recipient runs before more than this is delivered.
const MAX_DELIVERED_BYTES: usize = 8 << 20;
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum Recipient {
    Future(oneshot::Sender<Result<Output, Error>>),
    Channel { tag: u64, completions: mpsc::UnboundedSender<Completion> },
    Caller(Arc<dyn ReplySink>, ForwardedRequest),
}

impl Recipient {
    fn is_closed(&self) -> bool {
        match self {
            Recipient::Future(sender) => sender.is_closed(),
            Recipient::Channel { completions, .. } => completions.is_closed(),
            Recipient::Caller(sink, _) => sink.is_closed(),
        }
    }

    /// A caller that has dropped its receiver does not need the result.
    pub fn deliver_result(
        self,
        now: MonotonicTime,
        queueing_delay: Duration,
        result: Result<Output, Error>,
        attempts: AttemptCounts,
    ) {
        match self {
            Recipient::Future(sender) => drop(sender.send(result)),
            Recipient::Caller(sink, request) => sink.send_reply(
                request.compute_service_time(now, queueing_delay),
                request,
                request.build_reply(result),
            ),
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
    cluster_id: Arc<OnceLock<ClusterId>>,
    seed_endpoints: Option<Arc<[String]>>,
    pub core: ClientCore,
    pub connections: Connections,
    /// Each returns its endpoint, and no addresses if it fails. A dial reports the error.
    resolutions: FuturesUnordered<BoxFuture<'static, (String, Vec<SocketAddr>)>>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    submission_batch: Vec<Submission>,
    responses: Vec<Response>,
    /// Has the keys of the core's operations, because it sees the same insertions and removals in the same order.
    recipients: PrefetchingMap<OperationKey, Recipient>,
    core_timer: WakeupTimer,
    write_timer: WakeupTimer,
    traffic: Arc<TrafficCounter>,
    waker: Waker,
    /// The first call of [`Driver::request_poll`] since the latest iteration.
    poll_requested_at: Option<MonotonicTime>,
    /// The estimated memory of the outputs of this iteration.
    delivered_bytes: usize,
    next_cancellation_at: MonotonicTime,
}

impl Driver {
    pub fn new(
        config: ClientConfig,
        submissions: mpsc::UnboundedReceiver<Submission>,
        traffic: Arc<TrafficCounter>,
    ) -> std::io::Result<Driver> {
        let cluster_id = config.resolve_cluster_id();
        Ok(Driver {
            cluster_id: cluster_id.clone().unwrap_or_default(),
            seed_endpoints: cluster_id.is_none().then(|| config.core.endpoints[..].into()),
            core: ClientCore::new(config.core.clone(), rand::random()),
            connections: Connections::default(),
            resolutions: FuturesUnordered::new(),
            submissions,
            submission_batch: Vec::new(),
            responses: Vec::new(),
            recipients: PrefetchingMap::default(),
            core_timer: WakeupTimer::new_coarse(),
            write_timer: match config.zone_round_trip.is_zero() {
                true => WakeupTimer::new_coarse(),
                false => WakeupTimer::new_precise()?,
            },
            config,
            traffic,
            waker: Waker::noop().clone(),
            poll_requested_at: None,
            delivered_bytes: 0,
            next_cancellation_at: MonotonicTime::default(),
        })
    }

    /// Ready once the submission channel is closed and every operation has finished.
    pub fn poll_inputs(&mut self, context: &mut Context) -> Poll<()> {
        let is_open = self.receive_submissions(context);
        let now = read_clocks();
        self.waker.clone_from(context.waker());
        let submitted_at = self.submission_batch.first().map(|oldest| oldest.submitted_at);
        if let Some(time) = self.poll_requested_at.take().or(submitted_at) {
            self.core.record_scheduling_delay(now.monotonic - time);
        }
        self.receive_resolutions(now, context);
        // Responses that have arrived precede the timeouts of their requests.
        self.read_responses(now);
        self.core.handle_timers(now);
        self.cancel_abandoned_operations(now);
        self.apply_effects(now);
        let mut batch = std::mem::take(&mut self.submission_batch);
        for Submission { operation, mut options, recipient, submitted_at } in batch.drain(..) {
            // This task runs only after every other task that a burst of requests has woken.
            options.timeout = options.timeout.saturating_sub(now.monotonic - submitted_at);
            self.start_operation(now, operation, options, recipient);
        }
        self.submission_batch = batch;
        let now = read_clocks();
        self.write_requests(now);
        if !is_open && self.recipients.is_empty() {
            return Poll::Ready(());
        }
        self.core_timer.request_wakeup(now.monotonic, self.core.get_deadline(), context);
        self.write_timer.request_wakeup(now.monotonic, self.connections.get_write_time(), context);
        Poll::Pending
    }

    fn receive_resolutions(&mut self, now: Now, context: &mut Context) {
        while !self.resolutions.is_empty()
            && let Poll::Ready(Some((endpoint, addresses))) = self.resolutions.poll_next_unpin(context)
        {
            self.core.handle_resolution(now, &endpoint, &addresses);
            self.apply_effects(now);
        }
    }

    fn cancel_abandoned_operations(&mut self, now: Now) {
        if !self.config.cancels_abandoned_operations || now.monotonic < self.next_cancellation_at {
            return;
        }
        self.next_cancellation_at = now.monotonic + CANCELLATION_INTERVAL;
        for (key, _) in self.recipients.iter().filter(|(_, recipient)| recipient.is_closed()) {
            self.core.cancel_operation(key);
        }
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

    /// The task writes the requests, and arms the timers, of the operations that another task starts.
    pub fn request_poll(&mut self, now: MonotonicTime) {
        self.poll_requested_at.get_or_insert(now);
        self.waker.wake_by_ref();
    }

    pub fn start_operation(
        &mut self,
        now: Now,
        operation: Operation,
        options: Options,
        recipient: Recipient,
    ) {
        let OperationId(id) =
            self.core.start_operation(now, operation, options, matches!(recipient, Recipient::Caller(..)));
        assert_eq!(
            self.recipients.insert(recipient).data().as_ffi(),
            id,
            "an earlier effect was not applied"
        );
        self.apply_effects(now);
    }

    fn read_responses(&mut self, now: Now) {
        self.delivered_bytes = 0;
        for _ in 0..MAX_READ_COUNT {
            let Some((id, result)) = self.connections.poll_next_socket(now, &self.waker, &mut self.responses)
            else {
                return;
            };
            self.handle_responses(now, id);
            result.unwrap_or_else(|disconnect| {
                self.connections.end_connection(now, &mut self.core, id, disconnect)
            });
            if self.delivered_bytes >= MAX_DELIVERED_BYTES {
                break;
            }
        }
        self.waker.wake_by_ref();
    }

    fn handle_responses(&mut self, now: Now, connection: ConnectionId) {
        let mut buffer = std::mem::take(&mut self.responses);
        let mut responses = buffer.drain(..);
        while let Some(group) = responses.as_slice().chunks(PREFETCH_COUNT).next() {
            let keys = self.core.prefetch_operations(group).into_iter();
            keys.filter_map(|key| self.recipients.get(key)).for_each(prefetch_value);
            for response in responses.by_ref().take(PREFETCH_COUNT) {
                self.core.handle_response(now, connection, response);
                self.apply_effects(now);
            }
        }
        drop(responses);
        self.responses = buffer;
    }

    /// All requests for one connection share a write. A failed write causes further effects.
    fn write_requests(&mut self, now: Now) {
        while self.connections.get_write_time().is_some_and(|time| time <= now.monotonic) {
            self.connections.write_due_requests(now, &mut self.core);
            self.apply_effects(now);
        }
    }

    pub fn apply_effects(&mut self, now: Now) {
        while let Some(effect) = self.core.poll_effect() {
            self.traffic.record_effect(&effect);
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
            Effect::Resolve { endpoint } => {
                self.resolutions.push(Box::pin(async {
                    let addresses = resolve_address(&endpoint).await.unwrap_or_default();
                    (endpoint, addresses)
                }));
                self.waker.wake_by_ref();
            }
            Effect::Finished { operation, result, attempts } => {
                let recipient = self
                    .recipients
                    .remove(KeyData::from_ffi(operation.0).into())
                    .expect("an operation finishes once");
                self.delivered_bytes += result.as_ref().map_or(0, estimate_output_bytes);
                recipient.deliver_result(now.monotonic, self.core.get_queueing_delay(), result, attempts);
            }
        }
    }

    fn open_connection(&mut self, connection: ConnectionId, address: String, node: Option<NodeInfo>) {
        let node_id = node.as_ref().map(|node| node.id);
        let is_remote = node.zip(self.config.zone.as_ref()).is_some_and(|(node, zone)| node.zone != *zone);
        let settings = ConnectionSettings {
            address,
            host_name: self.core.find_host_name(connection).map(str::to_owned),
            node_id,
            cluster_id: self.cluster_id.clone(),
            seed_endpoints: self.seed_endpoints.clone(),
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
