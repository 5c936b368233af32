//! Submits operations without a task per operation, and records each in the history.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zonemeta_checker::Event;
use zonemeta_client::{AttemptCounts, Completion, Options, RetryPolicy};
use zonemeta_protocol::{Error, ErrorCode, MonotonicTime, Operation, Output};

use super::{GrpcCaller, WorkerState};
use crate::workload::{Clients, Retry};

/// For the phases before and after the schedule, in which every operation must get a definitive answer.
pub const UNTIMED_OPTIONS: Options = Options {
    timeout: Duration::from_secs(120),
    attempt_timeout: Duration::from_secs(5),
    max_attempts: u32::MAX,
    retry: RetryPolicy::Backoff,
};
/// How long after its timeout an operation counts as never completed.
const COMPLETION_GRACE: Duration = Duration::from_secs(30);

/// The options of each call, and how often the generator itself repeats one.
#[derive(Clone, Copy)]
pub struct CallPolicy {
    options: Options,
    /// Per operation, including the first call.
    max_call_count: u32,
}

impl CallPolicy {
    pub fn new(clients: &Clients) -> CallPolicy {
        let attempt_timeout = Duration::from_millis(clients.timeout_ms.into());
        let max_attempts = clients.max_attempts;
        let retry = match clients.retry {
            Retry::Backoff => RetryPolicy::Backoff,
            Retry::Immediate => RetryPolicy::Immediate,
            Retry::Application => {
                return CallPolicy {
                    options: Options::with_timeout(attempt_timeout),
                    max_call_count: max_attempts,
                };
            }
        };
        // The attempts of each request end an operation long before this does.
        let timeout = Duration::from_secs(60) + (attempt_timeout + Duration::from_secs(1)) * max_attempts;
        CallPolicy { options: Options { timeout, attempt_timeout, max_attempts, retry }, max_call_count: 1 }
    }
}

struct Pending<T> {
    operation: Operation,
    client_index: usize,
    first_invoked_at: Instant,
    /// Of the current call.
    invoked_at: Instant,
    call_count: u32,
    /// Of the earlier calls.
    attempts: AttemptCounts,
    /// An earlier call's `outcome_unknown`, which a later `retry_later` does not resolve.
    unknown_outcome: Option<Box<Error>>,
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
    policy: CallPolicy,
    pending: SlotMap<DefaultKey, Pending<T>>,
    /// Holds at most one completion per entry of `pending`.
    receiver: UnboundedReceiver<Completion>,
    sender: UnboundedSender<Completion>,
}

impl<'a, T> Session<'a, T> {
    pub fn new(worker: &'a mut WorkerState, policy: CallPolicy) -> Session<'a, T> {
        let (sender, receiver) = unbounded_channel();
        Session { worker, policy, pending: SlotMap::new(), receiver, sender }
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    /// `client_index` indexes the worker's clients.
    pub fn submit_operation(&mut self, client_index: usize, operation: Operation, context: T) {
        let now = Instant::now();
        self.start_call(Pending {
            operation,
            client_index,
            first_invoked_at: now,
            invoked_at: now,
            call_count: 1,
            attempts: AttemptCounts::default(),
            unknown_outcome: None,
            context,
        });
    }

    fn start_call(&mut self, pending: Pending<T>) {
        let (operation, client_index, options) =
            (pending.operation.clone(), pending.client_index, self.policy.options);
        let tag = self.pending.insert(pending).data().as_ffi();
        match self.worker.grpc_callers.get(client_index) {
            Some(caller) if options != UNTIMED_OPTIONS && GrpcCaller::supports_operation(&operation) => {
                caller.submit_operation(operation, options.get_request_timeout(), tag, &self.sender)
            }
            _ => self.worker.clients[client_index].submit(operation, options, tag, &self.sender),
        }
    }

    /// Returns an operation that has already completed, if there is one.
    pub fn poll_finished(&mut self) -> Result<Option<Finished<T>>> {
        while let Ok(completion) = self.receiver.try_recv() {
            if let Some(finished) = self.handle_completion(completion)? {
                return Ok(Some(finished));
            }
        }
        Ok(None)
    }

    /// Returns the next operation that completes, or `None` at `deadline`.
    pub async fn receive_until(&mut self, deadline: Instant) -> Result<Option<Finished<T>>> {
        while let Ok(Some(completion)) = tokio::time::timeout_at(deadline.into(), self.receiver.recv()).await
        {
            let finished = self.handle_completion(completion)?;
            if finished.is_some() || Instant::now() >= deadline {
                return Ok(finished);
            }
        }
        Ok(None)
    }

    /// Returns the next operation that completes, or `None` if none is pending.
    pub async fn receive_next(&mut self) -> Result<Option<Finished<T>>> {
        if self.pending.is_empty() {
            return Ok(None);
        }
        if let Some(finished) = self.poll_finished()? {
            return Ok(Some(finished));
        }
        let limit = self.policy.options.timeout * self.policy.max_call_count + COMPLETION_GRACE;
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

    /// Records the call in the history. Returns its operation, unless another call repeats that.
    fn handle_completion(&mut self, completion: Completion) -> Result<Option<Finished<T>>> {
        let Completion { tag, mut result, attempts, completed_at } = completion;
        let mut pending = self.pending.remove(KeyData::from_ffi(tag).into()).expect("a call completes once");
        let (start, end) = (self.convert_time(pending.invoked_at), self.convert_time(completed_at));
        if let Some(event) = Event::from_operation(&pending.operation, &result, start, end) {
            self.worker.history.append_event(&event)?;
        }
        pending.attempts.add_counts(attempts);
        if let Err(error @ Error { code: ErrorCode::RetryLater | ErrorCode::OutcomeUnknown, .. }) =
            &mut result
        {
            if error.code == ErrorCode::OutcomeUnknown {
                pending.unknown_outcome = Some(Box::new(error.clone()));
            }
            if pending.call_count < self.policy.max_call_count {
                self.start_call(Pending {
                    invoked_at: Instant::now(),
                    call_count: pending.call_count + 1,
                    ..pending
                });
                return Ok(None);
            }
            if let Some(unknown_outcome) = pending.unknown_outcome {
                *error = *unknown_outcome;
            }
        }
        let Pending { operation, first_invoked_at: invoked_at, attempts, context, .. } = pending;
        self.worker.audit.track_unknown_write(&operation, &result);
        Ok(Some(Finished { operation, result, attempts, invoked_at, completed_at, context }))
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
    let mut session = Session::new(worker, CallPolicy { options: UNTIMED_OPTIONS, max_call_count: 1 });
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
