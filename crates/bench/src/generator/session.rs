//! Submits operations without a task per operation, and records each in the history.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zonemeta_checker::Event;
use zonemeta_client::{AttemptCounts, Completion, Options, RetryPolicy};
use zonemeta_protocol::{Error, ErrorCode, MonotonicTime, Operation, Output};

use super::{GrpcCaller, WorkerState};

/// For the phases before and after the schedule, in which every operation must get a definitive answer.
pub const UNTIMED_OPTIONS: Options = Options {
    timeout: Duration::from_secs(120),
    attempt_timeout: Duration::from_secs(5),
    max_attempts: u32::MAX,
    retry: RetryPolicy::Backoff,
};
/// How long after its timeout an operation counts as never completed.
const COMPLETION_GRACE: Duration = Duration::from_secs(30);

struct Pending<T> {
    operation: Operation,
    invoked_at: Instant,
    context: T,
}

/// A completed and recorded operation.
pub struct Finished<T> {
    pub operation: Operation,
    pub result: Result<Output, Error>,
    pub attempts: AttemptCounts,
    pub invoked_at: Instant,
    pub completed_at: Instant,
    pub context: T,
}

/// The operations of one phase on one worker. Each carries a context of type `T`.
pub struct Session<'a, T> {
    pub worker: &'a mut WorkerState,
    options: Options,
    pending: SlotMap<DefaultKey, Pending<T>>,
    /// Holds at most one completion per entry of `pending`.
    receiver: UnboundedReceiver<Completion>,
    sender: UnboundedSender<Completion>,
}

impl<'a, T> Session<'a, T> {
    pub fn new(worker: &'a mut WorkerState, options: Options) -> Session<'a, T> {
        let (sender, receiver) = unbounded_channel();
        Session { worker, options, pending: SlotMap::new(), receiver, sender }
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    /// `client_index` indexes the worker's clients.
    pub fn submit_operation(&mut self, client_index: usize, operation: Operation, context: T) {
        let pending = Pending { operation: operation.clone(), invoked_at: Instant::now(), context };
        let tag = self.pending.insert(pending).data().as_ffi();
        match self.worker.grpc_callers.get(client_index) {
            Some(caller) if self.options != UNTIMED_OPTIONS && GrpcCaller::supports_operation(&operation) => {
                caller.submit_operation(operation, self.options.get_request_timeout(), tag, &self.sender)
            }
            _ => self.worker.clients[client_index].submit(operation, self.options, tag, &self.sender),
        }
    }

    /// Returns an operation that has already completed, if there is one.
    pub fn poll_finished(&mut self) -> Result<Option<Finished<T>>> {
        self.receiver.try_recv().ok().map(|completion| self.record_completion(completion)).transpose()
    }

    /// Returns the next operation that completes, or `None` at `deadline`.
    pub async fn receive_until(&mut self, deadline: Instant) -> Result<Option<Finished<T>>> {
        let completion = tokio::time::timeout_at(deadline.into(), self.receiver.recv()).await;
        completion.ok().flatten().map(|completion| self.record_completion(completion)).transpose()
    }

    /// Returns the next operation that completes, or `None` if none is pending.
    pub async fn receive_next(&mut self) -> Result<Option<Finished<T>>> {
        if self.pending.is_empty() {
            return Ok(None);
        }
        if let Some(finished) = self.poll_finished()? {
            return Ok(Some(finished));
        }
        let limit = self.options.timeout + COMPLETION_GRACE;
        if let Some(finished) = self.receive_until(Instant::now() + limit).await? {
            return Ok(Some(finished));
        }
        for pending in self.pending.values() {
            let invoked_at = self.convert_time(pending.invoked_at);
            if let Some(event) = Event::from_unfinished_operation(&pending.operation, invoked_at) {
                self.worker.history.append_event(&event)?;
            }
        }
        bail!("{} operations did not complete within {limit:?}", self.pending.len())
    }

    fn convert_time(&self, instant: Instant) -> MonotonicTime {
        MonotonicTime::default() + (instant - self.worker.history_origin)
    }

    fn record_completion(&mut self, completion: Completion) -> Result<Finished<T>> {
        let Completion { tag, result, attempts, completed_at } = completion;
        let Pending { operation, invoked_at, context } =
            self.pending.remove(KeyData::from_ffi(tag).into()).expect("an operation completes once");
        let (start, end) = (self.convert_time(invoked_at), self.convert_time(completed_at));
        if let Some(event) = Event::from_operation(&operation, &result, start, end) {
            self.worker.history.append_event(&event)?;
        }
        self.worker.audit.track_unknown_write(&operation, &result);
        Ok(Finished { operation, result, attempts, invoked_at, completed_at, context })
    }
}

/// Executes `operations` on one client, at most `max_pending_count` at a time, and returns their number. The
/// first operation without a definitive answer is an error, which is returned once the history is complete.
pub async fn execute_operations(
    worker: &mut WorkerState,
    client_index: usize,
    max_pending_count: usize,
    mut operations: impl Iterator<Item = Operation>,
) -> Result<u64> {
    let mut session = Session::new(worker, UNTIMED_OPTIONS);
    let mut outcome = Ok(0);
    loop {
        if outcome.is_ok() {
            for operation in operations.by_ref().take(max_pending_count - session.count_pending()) {
                session.submit_operation(client_index, operation, Instant::now());
            }
        }
        let Some(finished) = session.receive_next().await? else { return outcome };
        // The client refuses a call before its timeout while the node is overloaded.
        let is_refused = finished.result.as_ref().is_err_and(|error| error.code == ErrorCode::RetryLater);
        if is_refused && outcome.is_ok() && finished.context.elapsed() < UNTIMED_OPTIONS.timeout {
            tokio::time::sleep(Duration::from_millis(1)).await;
            session.submit_operation(client_index, finished.operation, finished.context);
            continue;
        }
        outcome = outcome.and_then(|count| match finished.result {
            Err(error) if !is_definitive(error.code) => {
                Err(anyhow!("{} failed: {error}", describe_operation(&finished.operation)))
            }
            _ => Ok(count + 1),
        });
    }
}

fn is_definitive(code: ErrorCode) -> bool {
    use ErrorCode::{NoSuchKey, PreconditionFailed, RequestAborted, RequestExpired};
    matches!(code, NoSuchKey | PreconditionFailed | RequestAborted | RequestExpired)
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::PutObject(put) => format!("put_object bucket={:?} key={:?}", put.bucket, put.key),
        _ => format!("{operation:?}"),
    }
}
