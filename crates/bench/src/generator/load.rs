//! Executes one worker's share of the schedule.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::ClockId;
use zonemeta_protocol::{Condition, ErrorCode, ListObjects, Operation, Output, Page};

use super::session::{CallPolicy, Finished, Session};
use super::{WorkerState, WriteBuilder};
use crate::arguments::RunPlan;
use crate::dataset::{GroupDataset, MISSING_SUFFIX, generate_content, get_list_prefix};
use crate::failure_causes::FailureCauses;
use crate::report::AttemptReport;
use crate::schedule::{Schedule, ScheduledOperation};
use crate::statistics::{DurationHistogram, ResultClass, Sample, Statistics};
use crate::workload::OperationKind;

/// The operations that a worker handles before it lets its clients use their sockets.
const MAX_BATCH_LENGTH: usize = 256;
/// Bounds how often a worker takes the lock of the shared measurements.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(20);

/// What the workers share during the schedule.
pub struct LoadContext<'a> {
    pub plan: &'a RunPlan,
    pub datasets: &'a [GroupDataset],
    pub call_policy: CallPolicy,
    /// Time 0 of the schedule.
    pub origin: Instant,
    pub measurements: &'a Mutex<Measurements>,
}

pub struct Measurements {
    pub statistics: Statistics,
    /// The operations that finished since the last progress line, all under second 0.
    pub recent: Statistics,
}

/// What one worker measured besides the results.
#[derive(Default)]
pub struct LoadSummary {
    pub schedule_lags: DurationHistogram,
    pub attempts: AttemptReport,
    pub failure_causes: FailureCauses,
    pub first_other_error: Option<String>,
    pub cpu_time: Duration,
    /// By group.
    pub object_counts: Vec<u64>,
}

/// A scheduled operation takes one or more steps: a get and a put, or the pages of a listing.
#[derive(Clone, Copy)]
struct Step {
    scheduled: ScheduledOperation,
    listed_entry_count: u64,
}

struct LoadWorker<'a> {
    context: &'a LoadContext<'a>,
    /// An audit operation has no step.
    session: Session<'a, Option<Step>>,
    writes: WriteBuilder,
    samples: Vec<Sample>,
    published_at: Instant,
    summary: LoadSummary,
}

pub fn read_cpu_time(clock: ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().expect("CPU time is not negative")
}

/// Every worker computes the whole schedule and keeps the operations of its clients.
pub async fn execute_schedule(worker: &mut WorkerState, context: &LoadContext<'_>) -> Result<LoadSummary> {
    let start_cpu_time = read_cpu_time(ClockId::ThreadCPUTime);
    let (index, worker_count) = (worker.index, worker.worker_count);
    let mut schedule = Schedule::new(&context.plan.workload, context.datasets, context.plan.node_count);
    let mut load = LoadWorker {
        context,
        session: Session::new(worker, context.call_policy),
        writes: WriteBuilder::new(),
        samples: Vec::new(),
        published_at: context.origin,
        summary: LoadSummary::default(),
    };
    let is_own_client = |client_index| client_index as usize % worker_count == index;
    let operations = std::iter::from_fn(|| schedule.find_operation(is_own_client));
    for (position, scheduled) in operations.enumerate() {
        if position % MAX_BATCH_LENGTH == 0 {
            tokio::task::yield_now().await;
        }
        load.start_when_due(scheduled).await?;
    }
    while let Some(finished) = load.session.receive_next().await? {
        load.handle_finished(finished);
    }
    load.publish_samples();
    let cpu_time = read_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time;
    Ok(LoadSummary { cpu_time, object_counts: schedule.count_objects(), ..load.summary })
}

impl LoadWorker<'_> {
    fn get_due_time(&self, scheduled: &ScheduledOperation) -> Instant {
        self.context.origin + Duration::from_nanos(scheduled.time_ns)
    }

    async fn start_when_due(&mut self, scheduled: ScheduledOperation) -> Result<()> {
        let due_at = self.get_due_time(&scheduled);
        let lag = loop {
            while let Some(finished) = self.session.poll_finished()? {
                self.handle_finished(finished);
            }
            if let Some(lag) = Instant::now().checked_duration_since(due_at) {
                break lag;
            }
            if let Some(finished) = self.session.receive_until(due_at).await? {
                self.handle_finished(finished);
            }
        };
        self.summary.schedule_lags.record_duration(lag.as_micros() as u64);
        let operation = self.build_first_operation(&scheduled);
        self.submit_step(Step { scheduled, listed_entry_count: 0 }, operation);
        Ok(())
    }

    fn get_client_index(&self, scheduled: &ScheduledOperation) -> usize {
        scheduled.client_index as usize / self.session.worker.worker_count
    }

    fn submit_step(&mut self, step: Step, operation: Operation) {
        self.session.submit_operation(self.get_client_index(&step.scheduled), operation, Some(step));
    }

    fn build_first_operation(&mut self, scheduled: &ScheduledOperation) -> Operation {
        let dataset = &self.context.datasets[usize::from(scheduled.group_index)];
        let (bucket, key) = dataset.locate_object(scheduled.object_index);
        match scheduled.kind {
            OperationKind::Create | OperationKind::Overwrite => {
                let content = generate_content(dataset.group.record, scheduled.content_seed);
                self.writes.build_put(bucket, key, content, Condition::None)
            }
            OperationKind::Delete | OperationKind::Expire => self.writes.build_delete(bucket, key),
            OperationKind::Get | OperationKind::ConditionalPut => {
                Operation::GetObject { bucket: bucket.to_owned(), key }
            }
            OperationKind::GetMissing => {
                Operation::GetObject { bucket: bucket.to_owned(), key: key + MISSING_SUFFIX }
            }
            OperationKind::List => {
                let shape = dataset.group.list.expect("a mix with list has a list field");
                Operation::ListObjects(ListObjects {
                    bucket: bucket.to_owned(),
                    prefix: get_list_prefix(&key, shape.prefix_depth).to_owned(),
                    delimiter: if shape.delimiter { "/" } else { "" }.to_owned(),
                    max_keys: Some(shape.page_size),
                    ..ListObjects::default()
                })
            }
        }
    }

    /// Returns the operation that continues `step`, if `finished` is not its last.
    fn build_next_operation(
        &mut self,
        step: &mut Step,
        finished: &Finished<Option<Step>>,
    ) -> Option<Operation> {
        let group = &self.context.datasets[usize::from(step.scheduled.group_index)].group;
        match (step.scheduled.kind, &finished.operation, &finished.result) {
            (OperationKind::ConditionalPut, Operation::GetObject { bucket, key }, result) => {
                let condition = match result {
                    Ok(Output::Record(record)) => Condition::IfVersion(record.version),
                    Err(error) if error.code == ErrorCode::NoSuchKey => Condition::IfAbsent,
                    _ => return None,
                };
                let content = generate_content(group.record, step.scheduled.content_seed);
                Some(self.writes.build_put(bucket, key.clone(), content, condition))
            }
            (_, Operation::ListObjects(request), Ok(Output::Page(page))) => {
                let Page { objects, common_prefixes, next_continuation_token } = page;
                let shape = group.list?;
                step.listed_entry_count += (objects.len() + common_prefixes.len()) as u64;
                let entry_limit = u64::from(shape.page_size) * u64::from(shape.max_pages);
                let remaining_count = entry_limit.saturating_sub(step.listed_entry_count);
                (remaining_count > 0 && next_continuation_token.is_some()).then(|| {
                    Operation::ListObjects(ListObjects {
                        max_keys: Some(remaining_count.min(shape.page_size.into()) as u32),
                        continuation_token: next_continuation_token.clone(),
                        ..request.clone()
                    })
                })
            }
            _ => None,
        }
    }

    fn handle_finished(&mut self, finished: Finished<Option<Step>>) {
        let Some(mut step) = finished.context else { return };
        self.summary.attempts.calls += 1;
        self.summary.attempts.timed_out += u64::from(finished.attempts.timed_out);
        self.summary.attempts.rejected += u64::from(finished.attempts.rejected);
        if let Some(operation) = self.build_next_operation(&mut step, &finished) {
            return self.submit_step(step, operation);
        }
        let scheduled = step.scheduled;
        let result = self.classify_result(&finished);
        let second = (scheduled.time_ns / 1_000_000_000) as usize;
        if let Err(error) = &finished.result
            && !matches!(result, ResultClass::Succeeded | ResultClass::OtherError)
        {
            self.summary.failure_causes.record_failure(second, &error.message);
        }
        self.samples.push(Sample {
            second,
            group_index: scheduled.group_index,
            kind: scheduled.kind,
            result,
            latency_us: (finished.completed_at - self.get_due_time(&scheduled)).as_micros() as u64,
        });
        if finished.completed_at > self.published_at + PUBLISH_INTERVAL {
            self.published_at = finished.completed_at;
            self.publish_samples();
        }
        if let Some(operation) =
            self.session.worker.audit.sample_write(finished.operation, scheduled.content_seed)
        {
            self.session.submit_operation(self.get_client_index(&scheduled), operation, None);
        }
    }

    fn classify_result(&mut self, finished: &Finished<Option<Step>>) -> ResultClass {
        let Err(error) = &finished.result else { return ResultClass::Succeeded };
        match error.code {
            ErrorCode::NoSuchKey | ErrorCode::PreconditionFailed => ResultClass::Succeeded,
            ErrorCode::RetryLater if finished.attempts.are_all_unsent() => {
                ResultClass::Unsent { is_timed_out: finished.attempts.is_last_timed_out }
            }
            ErrorCode::RetryLater if !finished.attempts.is_last_timed_out => ResultClass::RetryLater,
            ErrorCode::RetryLater | ErrorCode::OutcomeUnknown => ResultClass::TimedOut,
            _ => {
                self.summary.first_other_error.get_or_insert_with(|| error.to_string());
                ResultClass::OtherError
            }
        }
    }

    fn publish_samples(&mut self) {
        let mut measurements = self.context.measurements.lock().expect("no worker panicked");
        for sample in self.samples.drain(..) {
            measurements.statistics.record_sample(&sample);
            measurements.recent.record_sample(&Sample { second: 0, ..sample });
        }
    }
}
