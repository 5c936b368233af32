//! The inputs that wait for one worker.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use zonemeta_liveness::LivenessView;
use zonemeta_node::{AdmissionFilter, Input};
use zonemeta_transport::Waker;

use crate::network::handshakes::NewConnection;
use crate::network::response_batch::ResponseBatch;

/// About 50,000 small requests. Every round takes them all, and the worker queues or rejects them fairly.
const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Reached only while the worker is stalled, because every round takes all peer frames.
const MAX_PEER_BYTES: usize = 32 << 20;
/// Likewise for the responses that other workers have for this one's connections.
const MAX_RESPONSE_BYTES: usize = 32 << 20;
/// Charged per input on top of its encoded size.
const INPUT_OVERHEAD_BYTES: usize = size_of::<Input>();

#[derive(Default)]
struct Queues {
    /// Peer frames and completions. The worker bounds the completions, one for each of its effects.
    priority_inputs: Vec<Input>,
    peer_bytes: usize,
    requests: VecDeque<Input>,
    request_bytes: usize,
    responses: Vec<ResponseBatch>,
    response_bytes: usize,
    /// Bounded by the limit on descriptors.
    connections: Vec<NewConnection>,
}

pub(crate) struct Inbox {
    queues: Mutex<Queues>,
    /// Separate from `queues`, so that the liveness thread never waits behind a batch of inputs.
    view: Mutex<Option<Arc<LivenessView>>>,
    has_urgent_view: AtomicBool,
    admission_filter: Mutex<Option<Arc<AdmissionFilter>>>,
    is_full_of_responses: AtomicBool,
    /// Whether the worker may be in its poller. A running worker needs no system call to wake it.
    is_waiting: AtomicBool,
    pub waker: Waker,
}

impl Inbox {
    pub fn new() -> std::io::Result<Inbox> {
        Ok(Inbox {
            queues: Mutex::default(),
            view: Mutex::default(),
            has_urgent_view: false.into(),
            admission_filter: Mutex::default(),
            is_full_of_responses: false.into(),
            is_waiting: false.into(),
            waker: Waker::new()?,
        })
    }

    /// Moves a prefix of `requests` into the inbox. What remains did not fit.
    pub fn push_requests(&self, requests: &mut VecDeque<Input>) {
        let mut queues = self.queues.lock().unwrap();
        while queues.request_bytes < MAX_REQUEST_BYTES
            && let Some(request) = requests.pop_front()
        {
            queues.request_bytes += get_request_bytes(&request);
            queues.requests.push_back(request);
        }
        drop(queues);
        self.wake_worker();
    }

    /// Returns false if the frame was dropped because the inbox is full.
    pub fn push_peer_frame(&self, input: Input, size_bytes: usize) -> bool {
        let mut queues = self.queues.lock().unwrap();
        if queues.peer_bytes >= MAX_PEER_BYTES {
            return false;
        }
        queues.peer_bytes += size_bytes + INPUT_OVERHEAD_BYTES;
        queues.priority_inputs.push(input);
        drop(queues);
        self.wake_worker();
        true
    }

    pub fn push_completions(&self, inputs: impl IntoIterator<Item = Input>) {
        self.queues.lock().unwrap().priority_inputs.extend(inputs);
        self.wake_worker();
    }

    pub fn push_connection(&self, connection: NewConnection) {
        self.queues.lock().unwrap().connections.push(connection);
        self.wake_worker();
    }

    pub fn push_responses(&self, batch: ResponseBatch) {
        let mut queues = self.queues.lock().unwrap();
        queues.response_bytes += batch.get_size_bytes();
        queues.responses.push(batch);
        self.is_full_of_responses.store(queues.response_bytes >= MAX_RESPONSE_BYTES, Ordering::Relaxed);
        drop(queues);
        self.wake_worker();
    }

    pub fn has_response_capacity(&self) -> bool {
        !self.is_full_of_responses.load(Ordering::Relaxed)
    }

    /// Replaces a view that the worker has not taken. Only an urgent view wakes it.
    pub fn publish_view(&self, view: Arc<LivenessView>, is_urgent: bool) {
        *self.view.lock().unwrap() = Some(view);
        if is_urgent {
            self.has_urgent_view.store(true, Ordering::SeqCst);
            self.wake_worker();
        }
    }

    pub fn publish_admission_filter(&self, admission_filter: Option<Arc<AdmissionFilter>>) {
        *self.admission_filter.lock().unwrap() = admission_filter;
    }

    pub fn get_admission_filter(&self) -> Option<Arc<AdmissionFilter>> {
        self.admission_filter.lock().unwrap().clone()
    }

    fn has_inputs(&self) -> bool {
        let queues = self.queues.lock().unwrap();
        !queues.priority_inputs.is_empty()
            || !queues.requests.is_empty()
            || !queues.responses.is_empty()
            || !queues.connections.is_empty()
            || self.has_urgent_view.load(Ordering::SeqCst)
    }

    /// Returns whether the inbox is empty. The next push then signals `waker`.
    pub fn start_wait(&self) -> bool {
        self.is_waiting.store(true, Ordering::SeqCst);
        !self.has_inputs()
    }

    pub fn finish_wait(&self) {
        self.is_waiting.store(false, Ordering::SeqCst);
    }

    fn wake_worker(&self) {
        if self.is_waiting.swap(false, Ordering::SeqCst) {
            self.waker.wake_poller();
        }
    }

    pub fn take_connections_and_responses(&self) -> (Vec<NewConnection>, Vec<ResponseBatch>) {
        let mut queues = self.queues.lock().unwrap();
        queues.response_bytes = 0;
        self.is_full_of_responses.store(false, Ordering::Relaxed);
        (std::mem::take(&mut queues.connections), std::mem::take(&mut queues.responses))
    }

    /// Fills `inputs`, which is empty, with one round of inputs. The view comes first, and is at least as
    /// recent as any view that was published before one of the other inputs arrived.
    pub fn take_inputs(&self, inputs: &mut Vec<Input>) {
        let mut queues = self.queues.lock().unwrap();
        std::mem::swap(&mut queues.priority_inputs, inputs);
        queues.peer_bytes = 0;
        queues.request_bytes = 0;
        inputs.extend(queues.requests.drain(..));
        drop(queues);

        self.has_urgent_view.store(false, Ordering::SeqCst);
        let view = self.view.lock().unwrap().take();
        if let Some(view) = view {
            inputs.insert(0, Input::Liveness(view));
        }
    }
}

fn get_request_bytes(input: &Input) -> usize {
    match input {
        Input::Request { size_bytes, .. } => size_bytes + INPUT_OVERHEAD_BYTES,
        _ => unreachable!("the request queue holds only requests"),
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_node::ConnectionId;
    use zonemeta_protocol::{MonotonicTime, Output, Request, RequestBody};

    use super::*;

    fn build_requests(request_count: u64, size_bytes: usize) -> VecDeque<Input> {
        let build_request = |id| Input::Request {
            connection: ConnectionId(1),
            request: Request { id, timeout_ms: 1, body: RequestBody::Ping },
            size_bytes,
            received_at: MonotonicTime(0),
        };
        (0..request_count).map(build_request).collect()
    }

    #[test]
    fn refuse_requests_beyond_the_byte_limit_until_a_round_frees_space() {
        let inbox = Inbox::new().unwrap();
        let mut requests = build_requests(6, MAX_REQUEST_BYTES / 4);
        inbox.push_requests(&mut requests);
        assert_eq!(requests.len(), 2);
        inbox.take_inputs(&mut Vec::new());
        inbox.push_requests(&mut requests);
        assert!(requests.is_empty());
    }

    #[test]
    fn deliver_the_view_and_completions_before_a_backlog_of_requests() {
        let inbox = Inbox::new().unwrap();
        inbox.push_requests(&mut build_requests(1000, 10));
        inbox.push_completions([Input::OperationResult(Ok(Output::Done))]);
        inbox.publish_view(Arc::default(), false);
        let mut inputs = Vec::new();
        inbox.take_inputs(&mut inputs);
        assert!(matches!(inputs[..2], [Input::Liveness(_), Input::OperationResult(_)]));
        assert_eq!(inputs.len(), 2 + 1000);
    }

    #[test]
    fn wake_only_for_an_urgent_view() {
        let inbox = Inbox::new().unwrap();
        inbox.publish_view(Arc::default(), false);
        assert!(!inbox.has_inputs());
        inbox.publish_view(Arc::default(), true);
        inbox.publish_view(Arc::default(), false);
        assert!(inbox.has_inputs());
    }
}
