//! The inputs that wait for one worker.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use zonemeta_liveness::LivenessView;
use zonemeta_node::{AdmissionFilter, Input};
use zonemeta_transport::Waker;

use crate::network::frame_batch::{RequestBatch, ResponseBatch};
use crate::network::handshakes::NewConnection;

/// Of encoded requests from other workers. Every round takes them all.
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
    network: NetworkInputs,
}

/// The inputs that the event loop handles.
#[derive(Default)]
pub(crate) struct NetworkInputs {
    pub requests: RequestBatch,
    pub responses: ResponseBatch,
    /// Bounded by the limit on descriptors.
    pub connections: Vec<NewConnection>,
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

    /// Empties `batch`, unless the inbox is full.
    pub fn push_requests(&self, batch: &mut RequestBatch) {
        let mut queues = self.queues.lock().unwrap();
        if queues.network.requests.get_size_bytes() < MAX_REQUEST_BYTES {
            queues.network.requests.append_batch(batch);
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
        self.queues.lock().unwrap().network.connections.push(connection);
        self.wake_worker();
    }

    pub fn push_responses(&self, batch: &mut ResponseBatch) {
        let mut queues = self.queues.lock().unwrap();
        queues.network.responses.append_batch(batch);
        let is_full = queues.network.responses.get_size_bytes() >= MAX_RESPONSE_BYTES;
        self.is_full_of_responses.store(is_full, Ordering::Relaxed);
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
            || !queues.network.requests.is_empty()
            || !queues.network.responses.is_empty()
            || !queues.network.connections.is_empty()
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

    /// Fills `inputs`, which is empty.
    pub fn take_network_inputs(&self, inputs: &mut NetworkInputs) {
        let mut queues = self.queues.lock().unwrap();
        std::mem::swap(&mut queues.network, inputs);
        self.is_full_of_responses.store(false, Ordering::Relaxed);
    }

    /// Fills `inputs`, which is empty, with the peer frames and completions. The view comes first, and is at least as
    /// recent as any view that was published before one of the other inputs arrived.
    pub fn take_inputs(&self, inputs: &mut Vec<Input>) {
        let mut queues = self.queues.lock().unwrap();
        std::mem::swap(&mut queues.priority_inputs, inputs);
        queues.peer_bytes = 0;
        drop(queues);

        self.has_urgent_view.store(false, Ordering::SeqCst);
        let view = self.view.lock().unwrap().take();
        if let Some(view) = view {
            inputs.insert(0, Input::Liveness(view));
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_node::ConnectionId;
    use zonemeta_protocol::{MonotonicTime, Output};
    use zonemeta_transport::Role;

    use super::*;
    use crate::network::frame_batch::RequestOrigin;

    #[test]
    fn refuse_requests_beyond_the_byte_limit_until_a_round_frees_space() {
        let inbox = Inbox::new().unwrap();
        let push_request = || {
            let origin = RequestOrigin {
                connection: ConnectionId(1),
                role: Role::Node,
                release: zonemeta_protocol::CallerRelease { wire_version: 8, is_proxy: false },
                received_at: MonotonicTime(0),
            };
            let mut batch = RequestBatch::default();
            batch.push_frame((origin, 0), &vec![0; MAX_REQUEST_BYTES / 4]);
            inbox.push_requests(&mut batch);
            batch.is_empty()
        };
        assert_eq!([(); 6].map(|()| push_request()), [true, true, true, true, false, false]);
        let mut inputs = NetworkInputs::default();
        inbox.take_network_inputs(&mut inputs);
        assert_eq!(inputs.requests.iter_frames().count(), 4);
        assert!(push_request());
    }

    #[test]
    fn deliver_the_view_before_completions() {
        let inbox = Inbox::new().unwrap();
        inbox
            .push_completions([Input::ExchangeResult(zonemeta_node::Exchange::LoadReport, Ok(Output::Done))]);
        inbox.publish_view(Arc::default(), false);
        let mut inputs = Vec::new();
        inbox.take_inputs(&mut inputs);
        assert!(matches!(inputs[..], [Input::Liveness(_), Input::ExchangeResult(..)]));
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
