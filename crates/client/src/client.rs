//! The asynchronous client.

use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use zonemeta_memory::MemoryPool;
use zonemeta_protocol::{
    ArbiterNeed, ClusterChange, ClusterStatus, Error, ErrorCode, Operation, Output, PlacementRequest,
    PlacementResponse, PlacementStatus, RequestId, ShardId, ShardVerification, build_uuid,
};
use zonemeta_transport::{read_clocks, read_monotonic_clock};

use crate::config::{ClientConfig, Completion};
use crate::driver::{Driver, Recipient, Submission};
use crate::errors::{build_outcome_unknown, build_protocol_error};
use crate::options::{AttemptCounts, Options};
use crate::traffic::{Traffic, TrafficCounter};

/// Clones share one driver task, with its connections and caches. The task stops when the last clone is
/// dropped and its operations have finished. Dropping a future does not cancel its operation.
#[derive(Clone, Debug)]
pub struct Client {
    /// The driver drains this queue continuously, and applies `max_outstanding_bytes`.
    submissions: mpsc::UnboundedSender<Submission>,
    pub(crate) options: Options,
    traffic: Arc<TrafficCounter>,
    pub(crate) memory: MemoryPool,
    /// Owned by its task.
    pub(crate) driver: Weak<Mutex<Driver>>,
}

/// Executes an operation with the default options, and unwraps the variant of its output.
macro_rules! execute_typed {
    ($client:expr, $operation:expr, $variant:path) => {
        match $client.execute($operation, $client.options).await? {
            $variant(value) => Ok(value),
            output => unreachable!("expected {}, found {output:?}", stringify!($variant)),
        }
    };
}
pub(crate) use execute_typed;

impl Client {
    /// Spawns the driver task. The client connects when the first operation needs it.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime with I/O and time enabled.
    pub fn new(config: ClientConfig) -> Result<Client, Error> {
        validate_endpoints(&config.core.endpoints)?;
        let (submissions, receiver) = mpsc::unbounded_channel();
        let (options, memory) = (config.options, config.core.memory.clone());
        let traffic = Arc::<TrafficCounter>::default();
        let driver = Driver::new(config, receiver, Arc::clone(&traffic))
            .map_err(|error| Error::new(ErrorCode::RetryLater, format!("cannot create a timer: {error}")))?;
        let task_driver = Arc::new(Mutex::new(driver));
        let driver = Arc::downgrade(&task_driver);
        // Each iteration is bounded, and must read every ready socket before it runs the timeouts.
        tokio::spawn(tokio::task::unconstrained(std::future::poll_fn(move |context| {
            task_driver.lock().unwrap().poll_inputs(context)
        })));
        Ok(Client { submissions, options, traffic, memory, driver })
    }

    /// Returns what this client and its clones have sent.
    pub fn get_traffic(&self) -> Traffic {
        self.traffic.get_traffic()
    }

    /// Returns a clone whose typed methods have another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { options: Options { timeout, ..self.options }, ..self.clone() }
    }

    /// For the later operations of a method that has run since `start_time`.
    fn with_remaining_time(&self, start_time: Instant) -> Client {
        self.with_timeout(self.options.timeout.saturating_sub(start_time.elapsed()))
    }

    pub async fn execute(&self, operation: Operation, options: Options) -> Result<Output, Error> {
        self.start_operation(operation, options).await
    }

    /// Like [`Client::execute`], but starts `operation` before the future is polled. The future holds one pointer.
    pub fn start_operation(
        &self,
        operation: Operation,
        options: Options,
    ) -> impl Future<Output = Result<Output, Error>> + use<> {
        let (sender, mut receiver) = oneshot::channel();
        let code = if operation.is_read() { ErrorCode::RetryLater } else { ErrorCode::OutcomeUnknown };
        self.send_submission(operation, options, Recipient::Future(sender));
        std::future::poll_fn(move |context| {
            Poll::Ready(ready!(Pin::new(&mut receiver).poll(context)).unwrap_or_else(|_| {
                Err(Error::new(code, "the client's runtime stopped during the operation"))
            }))
        })
    }

    /// Starts `operation` without a task or a future, from any thread. While the runtime runs, exactly one
    /// [`Completion`] with `tag` is sent to `completions`.
    pub fn submit(
        &self,
        operation: Operation,
        options: Options,
        tag: u64,
        completions: &mpsc::UnboundedSender<Completion>,
    ) {
        let recipient = Recipient::Channel { tag, completions: completions.clone() };
        self.send_submission(operation, options, recipient);
    }

    pub async fn locate_key(&self, bucket: &str, key: &str) -> Result<ShardId, Error> {
        let operation = Operation::LocateKey { bucket: bucket.to_owned(), key: key.to_owned() };
        execute_typed!(self, operation, Output::Shard)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, Error> {
        execute_typed!(self, Operation::GetStatus, Output::Status)
    }

    /// Returns the keys and buckets with the most recent requests. Requires the administrator's role.
    pub async fn get_hot_keys(&self) -> Result<zonemeta_protocol::HotKeys, Error> {
        execute_typed!(self, Operation::GetHotKeys, Output::HotKeys).map(|hot_keys| *hot_keys)
    }

    /// Returns the shard that starts at `key`.
    pub async fn split_shard(&self, bucket: &str, key: &str) -> Result<ShardId, Error> {
        let operation = Operation::SplitShard { bucket: bucket.to_owned(), key: key.to_owned() };
        execute_typed!(self, operation, Output::Shard)
    }

    /// Returns the controller's view of the nodes and shards. With `change`, previews it without applying it.
    pub async fn get_placement(&self, change: Option<ClusterChange>) -> Result<PlacementStatus, Error> {
        self.request_placement(PlacementRequest::GetStatus { change }).await
    }

    /// Returns once the controller has recorded `change`. The resulting moves follow. It
    /// is applied at most once, and no copy of this or an earlier change takes effect afterwards.
    pub async fn change_cluster(&self, change: ClusterChange) -> Result<PlacementStatus, Error> {
        let start_time = Instant::now();
        let mut change_count = self.fetch_change_count().await?;
        let token = rand::random();
        loop {
            let request = PlacementRequest::ChangeClusterOnce { change_count, token, change: change.clone() };
            let cause = match self.with_remaining_time(start_time).fetch_placement_response(request).await? {
                PlacementResponse::Status(status) => return Ok(status),
                // Another operator's change has used the count, so no copy of this request is ever executed.
                PlacementResponse::ChangeCount(count) => {
                    change_count = count;
                    continue;
                }
                PlacementResponse::ChangeExpired => Error::new(
                    ErrorCode::OutcomeUnknown,
                    format!("the controller has no record of change_count {change_count}"),
                ),
                _ => build_protocol_error("Status"),
            };
            return Err(build_outcome_unknown(&cause, None));
        }
    }

    /// Returns the decommissioning nodes that remain only as arbiters.
    pub async fn list_arbiter_needs(&self) -> Result<Vec<ArbiterNeed>, Error> {
        match self.fetch_placement_response(PlacementRequest::ListArbiterNeeds).await {
            Ok(PlacementResponse::ArbiterNeeds(needs)) => Ok(needs),
            Ok(_) => Err(build_protocol_error("ArbiterNeeds")),
            Err(error) => Err(error),
        }
    }

    async fn fetch_change_count(&self) -> Result<u64, Error> {
        match self.fetch_placement_response(PlacementRequest::GetChangeCount).await? {
            PlacementResponse::ChangeCount(count) => Ok(count),
            _ => Err(build_protocol_error("ChangeCount")),
        }
    }

    async fn fetch_placement_response(&self, request: PlacementRequest) -> Result<PlacementResponse, Error> {
        let reply = execute_typed!(self, request.into(), Output::Reply)?;
        reply.get_placement_response().cloned().ok_or_else(|| build_protocol_error("Placement"))
    }

    async fn request_placement(&self, request: PlacementRequest) -> Result<PlacementStatus, Error> {
        let reply = execute_typed!(self, request.into(), Output::Reply)?;
        reply.get_placement_status().cloned().ok_or_else(|| build_protocol_error("Status"))
    }

    pub async fn verify_shard(&self, shard_id: ShardId) -> Result<ShardVerification, Error> {
        execute_typed!(self, Operation::VerifyShard { shard_id }, Output::Verification)
    }

    fn send_submission(&self, operation: Operation, options: Options, recipient: Recipient) {
        let submission = Submission { operation, options, recipient, submitted_at: read_monotonic_clock() };
        if let Err(mpsc::error::SendError(submission)) = self.submissions.send(submission) {
            let error = Error::new(ErrorCode::RetryLater, "the client's runtime has stopped");
            submission.recipient.deliver_result(
                submission.submitted_at,
                Duration::ZERO,
                Err(error),
                AttemptCounts::default(),
            );
        }
    }
}

/// Returns a new request ID for a write of `key`, to be stored before the write is sent.
pub fn generate_request_id(bucket: &str, key: &str) -> RequestId {
    let uuid = build_uuid(read_clocks().wall_ms, rand::random());
    RequestId { uuid, bucket: bucket.to_owned(), key: key.to_owned() }
}

fn validate_endpoints(endpoints: &[String]) -> Result<(), Error> {
    if endpoints.is_empty() {
        return Err(Error::invalid_argument("endpoints is empty; expected at least one host:port"));
    }
    let is_valid = |endpoint: &str| {
        let parts = endpoint.rsplit_once(':');
        parts.is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
        })
    };
    match endpoints.iter().find(|endpoint| !is_valid(endpoint)) {
        Some(endpoint) => {
            Err(Error::invalid_argument(format!("endpoint is {endpoint:?}; expected host:port")))
        }
        None => Ok(()),
    }
}
