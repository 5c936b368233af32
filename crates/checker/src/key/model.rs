//! Reduces the events of a key to committed writes, reads, and writes with unknown outcome.
//!
//! Content identifies the put that a read returned. A read thereby proves that the put committed, reveals
//! its version, and bounds its linearization point on both sides.

use zonemeta_protocol::{Condition, ErrorCode};

use super::log::{KeyCall, KeyEvent, build_conflict};
use super::request::{Request, RequestState};
use crate::collector::Conflict;
use crate::interval::Interval;
use crate::{Failure, ObjectCall, ViolationKind, WritePayload};

pub struct KeyModel<'a> {
    /// Sorted by version.
    pub writes: Vec<CommittedWrite<'a>>,
    pub predicate_reads: Vec<PredicateRead<'a>>,
    /// With the time from which each may take effect.
    pub unknown_writes: Vec<(u64, WritePayload)>,
}

pub struct CommittedWrite<'a> {
    pub version: u64,
    pub payload: WritePayload,
    /// From the invocation of `first_attempt` to the completion of `evidence`.
    pub interval: Interval,
    pub first_attempt: &'a KeyEvent,
    pub evidence: &'a KeyEvent,
    /// Of the reads that returned this write, the last to be invoked. It subsumes the others.
    pub last_read: Option<&'a KeyEvent>,
}

impl CommittedWrite<'_> {
    pub fn is_put(&self) -> bool {
        self.payload.content.is_some()
    }
}

/// A read that does not identify one write.
#[derive(Clone, Copy)]
pub struct PredicateRead<'a> {
    pub interval: Interval,
    pub predicate: Predicate,
    pub event: &'a KeyEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predicate {
    Absent,
    Present,
    /// Present with this version.
    Version(u64),
    /// Absent, or present with another version.
    NotVersion(u64),
}

impl Predicate {
    /// `present_version` is `None` for an absent key.
    pub fn accepts(self, present_version: Option<u64>) -> bool {
        match self {
            Predicate::Absent => present_version.is_none(),
            Predicate::Present => present_version.is_some(),
            Predicate::Version(version) => present_version == Some(version),
            Predicate::NotVersion(version) => present_version != Some(version),
        }
    }

    /// Returns what `condition` says about the key if its evaluation had the result `is_satisfied`.
    pub fn from_condition(condition: Condition, is_satisfied: bool) -> Option<Predicate> {
        match (condition, is_satisfied) {
            // This model has neither revisions nor delete markers. `object_model` checks those conditions.
            (
                Condition::None
                | Condition::IfRevision { .. }
                | Condition::IfLatestVersion(_)
                | Condition::IfUnchanged { .. }
                | Condition::IfNotDeleted,
                _,
            ) => None,
            (Condition::IfAbsent, true) => Some(Predicate::Absent),
            (Condition::IfAbsent, false) => Some(Predicate::Present),
            (Condition::IfVersion(version), true) => Some(Predicate::Version(version)),
            (Condition::IfVersion(version), false) => Some(Predicate::NotVersion(version)),
        }
    }
}

/// How a put's own attempts and lookups ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PutStatus {
    Committed(u64),
    Unknown,
    Rejected,
}

/// A summary digest, the status of its put, and the index of the request.
type PutEntry = (u64, PutStatus, usize);

pub fn build_model<'a>(events: &'a [KeyEvent], requests: Vec<Request<'a>>) -> Result<KeyModel<'a>, Conflict> {
    let mut puts: Vec<PutEntry> = Vec::with_capacity(requests.len());
    for (index, request) in requests.iter().enumerate() {
        let status = match request.state {
            RequestState::Committed { version, .. } => PutStatus::Committed(version),
            RequestState::Unknown => PutStatus::Unknown,
            _ => PutStatus::Rejected,
        };
        puts.extend(request.payload.content.map(|content| (content.summary, status, index)));
    }
    puts.sort_unstable();
    let last_reads = vec![None; requests.len()];
    let model = KeyModel { writes: Vec::new(), predicate_reads: Vec::new(), unknown_writes: Vec::new() };
    let mut builder = ModelBuilder { requests, puts, last_reads, model };
    events.iter().try_for_each(|event| builder.add_read(event))?;
    builder.check_single_commit()?;
    (0..builder.requests.len()).try_for_each(|index| builder.add_request(index))?;
    builder.model.writes.sort_by_key(|write| write.version);
    Ok(builder.model)
}

struct ModelBuilder<'a> {
    requests: Vec<Request<'a>>,
    /// Sorted.
    puts: Vec<PutEntry>,
    /// By request index.
    last_reads: Vec<Option<&'a KeyEvent>>,
    model: KeyModel<'a>,
}

impl<'a> ModelBuilder<'a> {
    /// Must be called in order of invocation.
    fn add_read(&mut self, event: &'a KeyEvent) -> Result<(), Conflict> {
        let (version, summary, complete) = match event.call {
            KeyCall::Object(ObjectCall::Get { result: Ok(record) }) => {
                (record.version, record.content.summary, Some(record.content.complete))
            }
            KeyCall::Listed { version, summary_digest } => (version, summary_digest, None),
            KeyCall::Object(ObjectCall::Get { result: Err(Failure::Error(ErrorCode::NoSuchKey)) })
            | KeyCall::Unlisted { .. }
            | KeyCall::BucketAbsent { .. } => {
                self.add_predicate_read(event, Predicate::Absent);
                return Ok(());
            }
            KeyCall::Object(_) => return Ok(()),
        };
        let committed = self.find_puts(summary, PutStatus::Committed(version));
        let index = match (committed, self.find_puts(summary, PutStatus::Unknown)) {
            ([], []) => return Err(self.explain_unmatched_read(event, version, summary)),
            ([put], _) | ([], [put]) => put.2,
            _ => {
                self.add_predicate_read(event, Predicate::Present);
                return Ok(());
            }
        };
        let request = &self.requests[index];
        if complete.is_some() && complete != request.payload.content.map(|content| content.complete) {
            let message = "the locations or metadata differ from those of the put";
            return Err(build_conflict(ViolationKind::WrongContent, message, [request.first_attempt, event]));
        }
        self.attribute_read(event, version, index)
    }

    fn add_predicate_read(&mut self, event: &'a KeyEvent, predicate: Predicate) {
        self.model.predicate_reads.push(PredicateRead { interval: event.interval, predicate, event });
    }

    fn find_puts(&self, summary: u64, status: PutStatus) -> &[PutEntry] {
        let puts = &self.puts[self.puts.partition_point(|put| (put.0, put.1) < (summary, status))..];
        &puts[..puts.partition_point(|put| (put.0, put.1) == (summary, status))]
    }

    fn attribute_read(&mut self, event: &'a KeyEvent, version: u64, index: usize) -> Result<(), Conflict> {
        let request = &mut self.requests[index];
        if event.interval.end < request.first_attempt.interval.start {
            let message = "the read returned a put that had not been invoked";
            return Err(build_conflict(
                classify_uncommitted_read(event),
                message,
                [request.first_attempt, event],
            ));
        }
        match request.state {
            RequestState::Committed { version: other, evidence } if other != version => {
                let message = "the content of one put has two versions";
                return Err(build_conflict(ViolationKind::WriteAppliedTwice, message, [evidence, event]));
            }
            RequestState::Committed { evidence, .. } if evidence.interval.end <= event.interval.end => {}
            _ => request.state = RequestState::Committed { version, evidence: event },
        }
        self.last_reads[index] = Some(event);
        Ok(())
    }

    fn explain_unmatched_read(&self, event: &KeyEvent, version: u64, summary: u64) -> Conflict {
        let is_listing = matches!(event.call, KeyCall::Listed { .. });
        let Some(put) = self.puts.iter().find(|put| put.0 == summary) else {
            let message = "no put of the key has the content that the read returned";
            return match self.puts.iter().find(|put| put.1 == PutStatus::Committed(version)) {
                Some(put) => build_conflict(
                    ViolationKind::WrongContent,
                    message,
                    [self.requests[put.2].first_attempt, event],
                ),
                None => build_conflict(classify_uncommitted_read(event), message, [event]),
            };
        };
        let request = &self.requests[put.2];
        let (kind, message, evidence) = match request.state {
            RequestState::Committed { evidence, .. } => {
                let kind = if is_listing {
                    ViolationKind::ListingStaleVersion
                } else {
                    ViolationKind::WriteAppliedTwice
                };
                return build_conflict(kind, "the content of one put has two versions", [evidence, event]);
            }
            RequestState::ConditionFailed { evidence } | RequestState::Fenced { evidence } => (
                ViolationKind::ChangedOutcome,
                "the read returned a put that is known not to commit",
                evidence,
            ),
            RequestState::NotExecuted | RequestState::Unknown => (
                ViolationKind::RejectedWriteCommitted,
                "the read returned a put of which no attempt was executed",
                request.first_attempt,
            ),
        };
        let kind = if is_listing { ViolationKind::ListingUncommittedKey } else { kind };
        build_conflict(kind, message, [request.first_attempt, evidence, event])
    }

    /// Checks that at most one payload per request ID committed.
    fn check_single_commit(&self) -> Result<(), Conflict> {
        let mut previous: Option<(&Request, &KeyEvent)> = None;
        for request in self.requests.iter().filter(|request| request.uuid.is_some()) {
            let RequestState::Committed { evidence, .. } = request.state else { continue };
            if let Some((_, other)) = previous.filter(|(other, _)| other.uuid == request.uuid) {
                let message = "two payloads with one request ID committed";
                let events = [request.first_attempt, other, evidence];
                return Err(build_conflict(ViolationKind::WriteAppliedTwice, message, events));
            }
            previous = Some((request, evidence));
        }
        Ok(())
    }

    fn add_request(&mut self, index: usize) -> Result<(), Conflict> {
        let request = &self.requests[index];
        let Request { payload, first_attempt, .. } = *request;
        match request.state {
            RequestState::Committed { version, evidence } => {
                let interval = compute_effective_interval(request, evidence)?;
                let last_read = self.last_reads[index];
                self.model.writes.push(CommittedWrite {
                    version,
                    payload,
                    interval,
                    first_attempt,
                    evidence,
                    last_read,
                });
            }
            RequestState::ConditionFailed { evidence } => {
                let interval = compute_effective_interval(request, evidence)?;
                let predicate = Predicate::from_condition(payload.condition, false);
                let read =
                    predicate.map(|predicate| PredicateRead { interval, predicate, event: first_attempt });
                self.model.predicate_reads.extend(read);
            }
            RequestState::Unknown => self.model.unknown_writes.push((first_attempt.interval.start, payload)),
            RequestState::Fenced { .. } | RequestState::NotExecuted => {}
        }
        Ok(())
    }
}

fn classify_uncommitted_read(event: &KeyEvent) -> ViolationKind {
    match event.call {
        KeyCall::Listed { .. } => ViolationKind::ListingUncommittedKey,
        _ => ViolationKind::UncommittedRead,
    }
}

/// Returns the interval in which `request` was evaluated, given the first `evidence` of its outcome.
fn compute_effective_interval(request: &Request, evidence: &KeyEvent) -> Result<Interval, Conflict> {
    let interval = Interval { start: request.first_attempt.interval.start, end: evidence.interval.end };
    if interval.end < interval.start {
        let message = "the outcome was final before the first attempt that was executed";
        return Err(build_conflict(
            ViolationKind::ChangedOutcome,
            message,
            [request.first_attempt, evidence],
        ));
    }
    if let Some(error) = request.last_bucket_error.filter(|error| interval.end < error.interval.start) {
        let message = "a request ID with a recorded outcome got no_such_bucket";
        return Err(build_conflict(ViolationKind::ChangedOutcome, message, [evidence, error]));
    }
    Ok(interval)
}
