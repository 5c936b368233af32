//! The interface through which a proxy executes operations for its callers.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, Error, ErrorCode, MonotonicTime, Now, Operation, Output, RecoveryEpoch, Rejection, Reply,
};

use crate::client::Client;
use crate::clock::read_clocks;
use crate::driver::{Driver, Recipient};
use crate::operation_label::OperationLabel;
use crate::options::Options;

/// Sends the caller to its next proxy. As the answer to a ping, it also applies to the operations in progress.
pub const PROXY_REFUSAL: Rejection = Rejection::Overloaded { retry_after_ms: 1 };

/// Returns the code of the error with which a proxy has finished an operation.
pub fn find_proxy_error(reply: &Reply) -> Option<ErrorCode> {
    let Reply::Executed(result) = reply else { return None };
    result.as_ref().as_ref().err().map(|error| error.code)
}

/// Receives the replies to `RequestBody::Execute`, in which the record of a lookup stays packed.
pub trait ReplySink: Send + Sync {
    /// Must not call the client, which is locked.
    fn send_reply(&self, service_time: Duration, request: ForwardedRequest, reply: Reply);

    /// Whether the connection to the caller has ended.
    fn is_closed(&self) -> bool;
}

#[derive(Clone, Copy)]
pub struct ForwardedRequest {
    pub id: u64,
    received_at: MonotonicTime,
    /// See [`Operation::is_read`].
    pub is_read: bool,
    is_lookup: bool,
    pub label: Option<OperationLabel>,
}

impl ForwardedRequest {
    /// Omits the proxy's own `queueing_delay`, so that the caller's window measures both parts of the path. Behind one
    /// shared queue, callers then reject the excess before the proxy does, whose rejections cost as many packets as answers.
    pub(crate) fn compute_service_time(self, now: MonotonicTime, queueing_delay: Duration) -> Duration {
        (now - self.received_at).saturating_sub(queueing_delay)
    }

    pub(crate) fn build_reply(self, result: Result<Output, Error>) -> Reply {
        match result {
            Ok(Output::Reply(reply)) if self.is_lookup => *reply,
            result => Reply::Executed(Box::new(result)),
        }
    }
}

/// Starts operations without a queue, while each is still in the processor's cache.
pub struct Forwarder<'a> {
    driver: &'a mut Driver,
    now: Now,
}

impl Forwarder<'_> {
    /// See [`RecoveryEpoch::find_published`].
    pub fn find_epoch(&self) -> Option<RecoveryEpoch> {
        RecoveryEpoch::find_published(self.driver.core.get_map()?)
    }

    pub fn start_operation(
        &mut self,
        operation: Operation,
        options: Options,
        id: u64,
        sink: Arc<dyn ReplySink>,
    ) {
        let (is_read, is_lookup) =
            (operation.is_read(), matches!(operation.get_unbound(), Operation::GetObject { .. }));
        let label = OperationLabel::from_operation(&operation);
        let request = ForwardedRequest { id, received_at: self.now.monotonic, is_read, is_lookup, label };
        self.driver.start_operation(self.now, operation, options, Recipient::Caller(sink, request));
    }
}

impl Client {
    /// Calls `forward` with the client locked, so use it only on the thread of the client's task.
    /// Returns `None` if the runtime has stopped.
    pub fn forward_operations<T>(&self, forward: impl FnOnce(&mut Forwarder) -> T) -> Option<T> {
        let driver = self.driver.upgrade()?;
        let (driver, now) = (&mut *driver.lock().unwrap(), read_clocks());
        driver.request_poll(now.monotonic);
        Some(forward(&mut Forwarder { driver, now }))
    }

    /// Returns `None` until a node has supplied the map.
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        let map = self.forward_operations(|forwarder| forwarder.driver.core.get_map().cloned())?;
        map.filter(|map| !map.nodes.is_empty())
    }

    /// Takes the result of another client's [`Client::get_map`].
    pub fn merge_map(&self, map: ClusterMap) {
        self.forward_operations(|Forwarder { driver, now }| {
            driver.core.merge_map(*now, map);
            driver.apply_effects(*now);
        });
    }

    /// See [`crate::ClientCore::stop_operations`].
    pub fn stop_operations(&self) {
        self.forward_operations(|Forwarder { driver, now }| {
            driver.core.stop_operations(*now);
            driver.apply_effects(*now);
        });
    }

    /// Lets requests wait for each other as if every node had asked for at least `interval_ms`.
    pub fn set_min_request_interval(&self, interval_ms: u8) {
        self.forward_operations(|forwarder| forwarder.driver.connections.min_interval_ms = interval_ms);
    }
}
