//! Logs the slowest request of each second: as a leader saw it, and as a front end saw it.
//!
//! Each log has a thread, because a caller of `tracing` waits for its line, and a slow disk may be the cause.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crossbeam_channel::Sender;
use rustc_hash::FxHashMap;
use zonemeta_http::{SLOW_CALLS, Slowest};
use zonemeta_node::{ConnectionId, SlowRequest, SlowRequests, Worker};
use zonemeta_protocol::BucketId;
use zonemeta_transport::{FrameSocket, Identity};

use super::metrics::get_rejection_label;
use crate::lifecycle::process::spawn_thread;
use crate::network::handshakes::ClientPermit;

const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// The identity is `None` for a node, and without TLS.
type Caller = (Option<Identity>, IpAddr);

/// Shared by the workers of a node.
pub(crate) struct SlowRequestLog {
    /// A request's connection may belong to another worker than its shard.
    callers: Mutex<FxHashMap<ConnectionId, Caller>>,
    slowest: Slowest<(SlowRequest, Option<Caller>)>,
    /// For worker 0, which has the catalog.
    name_query: Mutex<Option<(BucketId, Sender<String>)>>,
}

/// Keeps the caller of a connection known until it is dropped.
pub(crate) struct CallerRegistration(Arc<SlowRequestLog>, ConnectionId);

impl Drop for CallerRegistration {
    fn drop(&mut self) {
        self.0.callers.lock().unwrap().remove(&self.1);
    }
}

impl SlowRequestLog {
    pub fn new() -> Arc<SlowRequestLog> {
        Arc::new(SlowRequestLog {
            callers: Mutex::default(),
            slowest: Slowest::new(),
            name_query: Mutex::default(),
        })
    }

    pub fn register_caller(
        self: &Arc<Self>,
        connection: ConnectionId,
        socket: &FrameSocket,
        permit: &ClientPermit,
    ) -> CallerRegistration {
        if let Ok(address) = socket.get_remote_address() {
            let identity = permit.audit.as_ref().map(|audit| audit.identity);
            self.callers.lock().unwrap().insert(connection, (identity, address.ip()));
        }
        CallerRegistration(self.clone(), connection)
    }

    pub fn record_requests(&self, SlowRequests { slowest, request_count }: SlowRequests) {
        self.slowest.record_events(request_count, slowest.get_total_time(), || {
            let caller = self.callers.lock().unwrap().get(&slowest.connection).copied();
            (slowest, caller)
        });
    }

    /// Call regularly on worker 0.
    pub fn answer_name_query(&self, worker: &Worker) {
        if let Some((bucket_id, sender)) = self.name_query.lock().unwrap().take() {
            worker.find_bucket_name(bucket_id).into_iter().for_each(|name| _ = sender.try_send(name));
        }
    }

    fn fetch_bucket_name(&self, bucket_id: BucketId) -> Option<String> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        *self.name_query.lock().unwrap() = Some((bucket_id, sender));
        receiver.recv_timeout(LOG_INTERVAL).ok()
    }

    pub fn start_thread(self: Arc<Self>) -> anyhow::Result<()> {
        start_log_thread("slow-requests", move || self.log_slowest_request())
    }

    fn log_slowest_request(&self) {
        let Some((duration, (request, caller), slow_count)) = self.slowest.take_event() else { return };
        let bucket = self.fetch_bucket_name(request.flow.bucket_id);
        let caller_name = match caller {
            Some((Some(identity), _)) => identity.to_string(),
            Some((None, _)) => "node".to_owned(),
            None if request.connection == ConnectionId::RELAY => "relay".to_owned(),
            None => "disconnected".to_owned(),
        };
        tracing::warn!(
            caller = caller_name,
            address = caller.map(|(_, address)| format_address(address)),
            kind = request.kind.get_name(),
            bucket,
            bucket_id = request.flow.bucket_id.0,
            shard_id = request.flow.shard_id.0,
            rejection = request.rejection.as_ref().map(get_rejection_label),
            total_ms = convert_to_ms(duration),
            queue_ms = convert_to_ms(request.queue_time),
            leader_ms = convert_to_ms(request.leader_time),
            read_ms = convert_to_ms(request.read_time),
            quorum_ms = convert_to_ms(request.quorum_time),
            slow_count,
            "slow request"
        );
    }
}

pub(crate) fn start_slow_call_log(threshold: Duration) -> anyhow::Result<()> {
    SLOW_CALLS.set_threshold(threshold);
    start_log_thread("slow-calls", || {
        let Some((duration, call, slow_count)) = SLOW_CALLS.slowest.take_event() else { return };
        // `tracing` quotes and escapes a string, which matters for a bucket name that is invalid.
        tracing::warn!(
            caller = call.caller,
            address = call.address.map(format_address),
            operation = call.label.name,
            bucket = call.label.bucket.as_str(),
            error = call.error_code.map(|code| code.as_str()),
            total_ms = convert_to_ms(duration),
            queue_ms = convert_to_ms(call.queue_time),
            cluster_ms = convert_to_ms(duration - call.queue_time),
            slow_count,
            "slow call"
        );
    })
}

fn start_log_thread(name: &str, log_slowest: impl Fn() + Send + 'static) -> anyhow::Result<()> {
    spawn_thread(name.into(), move || {
        loop {
            std::thread::sleep(LOG_INTERVAL);
            log_slowest();
        }
    })
}

fn format_address(address: IpAddr) -> impl tracing::Value {
    tracing::field::display(address.to_canonical())
}

fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis() as u64
}
