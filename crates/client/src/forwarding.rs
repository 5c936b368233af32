//! The methods that a proxy uses to execute operations for its callers.

use std::sync::atomic::Ordering;

use zonemeta_protocol::{Error, MonotonicTime, Operation, Output, Reply};

use crate::client::Client;
use crate::driver::Recipient;
use crate::errors::build_retry_later;
use crate::options::Options;
use crate::validation::estimate_size_bytes;

impl Client {
    /// Starts `operation`. The client's task calls `send_reply` with the reply to `RequestBody::Execute` and the time of
    /// its completion. The record of a lookup stays packed.
    ///
    /// Fails with `retry_later` while the operations that wait for that task exceed `max_outstanding_bytes`.
    pub fn forward_operation(
        &self,
        operation: Operation,
        options: Options,
        send_reply: impl FnOnce(Reply, MonotonicTime) + Send + 'static,
    ) -> Result<(), Error> {
        let limit = self.shared.max_queued_bytes;
        if self.shared.queued_bytes.load(Ordering::Relaxed) > limit {
            return Err(build_retry_later(
                format!("queued operations reached max_outstanding_bytes={limit}"),
                None,
            ));
        }
        let (size_bytes, is_lookup) =
            (estimate_size_bytes(&operation), matches!(operation, Operation::GetObject { .. }));
        self.shared.queued_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let callback = Box::new(move |result, now| match result {
            Ok(Output::Reply(reply)) if is_lookup => send_reply(*reply, now),
            result => send_reply(Reply::Executed(Box::new(result)), now),
        });
        self.send_submission(operation, options, Recipient::Forwarder { size_bytes, callback });
        Ok(())
    }

    /// Lets requests wait for each other as if every node had asked for at least `interval_ms`.
    pub fn set_min_request_interval(&self, interval_ms: u8) {
        self.shared.min_request_interval_ms.store(interval_ms, Ordering::Relaxed);
    }
}
