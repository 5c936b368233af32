//! Merges all attempts and outcome lookups with one request ID, and checks that they agree.

use std::time::Duration;

use zonemeta_protocol::{ErrorCode, Uuid, get_uuid_time_ms};

use super::log::{KeyCall, KeyEvent, build_conflict};
use crate::collector::Conflict;
use crate::{CheckOptions, Failure, ObjectCall, RecordedOutcome, ViolationKind, WritePayload};

/// All attempts with one request ID and one payload.
pub struct Request<'a> {
    pub uuid: Option<Uuid>,
    pub payload: WritePayload,
    /// The first attempt that may have been executed, or else the first attempt.
    pub first_attempt: &'a KeyEvent,
    pub state: RequestState<'a>,
    /// The last attempt or lookup that got `no_such_bucket` while the outcome had to be retained.
    pub last_bucket_error: Option<&'a KeyEvent>,
}

/// Each `evidence` is the first event to complete that proves the state.
#[derive(Clone, Copy)]
pub enum RequestState<'a> {
    Committed {
        version: u64,
        evidence: &'a KeyEvent,
    },
    /// May take effect once, at any time after its first attempt.
    Unknown,
    ConditionFailed {
        evidence: &'a KeyEvent,
    },
    /// A lookup, or a different payload with the same request ID, came first.
    Fenced {
        evidence: &'a KeyEvent,
    },
    NotExecuted,
}

/// What one attempt or lookup says about its request ID.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Committed(u64),
    ConditionFailed,
    Aborted,
    NotCommitted,
    Expired,
    Unknown,
    NoSuchBucket,
    NotExecuted,
}

#[derive(Clone, Copy)]
struct Attempt<'a> {
    uuid: Option<Uuid>,
    /// Absent for a lookup.
    payload: Option<WritePayload>,
    answer: Answer,
    event: &'a KeyEvent,
}

impl Answer {
    fn from_failure(failure: Failure) -> Answer {
        match failure {
            Failure::Error(ErrorCode::PreconditionFailed) => Answer::ConditionFailed,
            Failure::Error(ErrorCode::RequestAborted) => Answer::Aborted,
            Failure::Error(ErrorCode::RequestExpired) => Answer::Expired,
            Failure::Error(ErrorCode::NoSuchBucket) => Answer::NoSuchBucket,
            _ if failure.is_outcome_unknown() => Answer::Unknown,
            _ => Answer::NotExecuted,
        }
    }

    fn is_final(self) -> bool {
        self.is_evaluated() || matches!(self, Answer::Aborted | Answer::NotCommitted)
    }

    fn is_evaluated(self) -> bool {
        matches!(self, Answer::Committed(_) | Answer::ConditionFailed)
    }

    fn agrees_with(self, other: Answer) -> bool {
        match (self, other) {
            (Answer::NotCommitted, answer) | (answer, Answer::NotCommitted) => {
                !matches!(answer, Answer::Committed(_))
            }
            _ => self == other,
        }
    }
}

impl<'a> Attempt<'a> {
    fn from_event(event: &'a KeyEvent) -> Option<Attempt<'a>> {
        let (uuid, payload, result) = match event.call {
            KeyCall::Object(ObjectCall::Write { uuid, request, result }) => {
                (uuid, Some(request), result.map(Answer::Committed))
            }
            KeyCall::Object(ObjectCall::GetOutcome { uuid, result }) => {
                let result = result.map(|outcome| match outcome {
                    RecordedOutcome::Committed { version } => Answer::Committed(version),
                    RecordedOutcome::NotCommitted => Answer::NotCommitted,
                    RecordedOutcome::Expired => Answer::Expired,
                });
                (Some(uuid), None, result)
            }
            _ => return None,
        };
        Some(Attempt { uuid, payload, answer: result.unwrap_or_else(Answer::from_failure), event })
    }

    /// A call that ends with `request_expired` may have sent an earlier copy that committed.
    fn may_have_executed(&self) -> bool {
        self.payload.is_some()
            && (self.answer.is_evaluated() || matches!(self.answer, Answer::Unknown | Answer::Expired))
    }
}

/// Returns the requests of `events`, which must be sorted by invocation, ordered by request ID.
pub fn resolve_requests<'a>(
    events: &'a [KeyEvent],
    options: &CheckOptions,
) -> Result<Vec<Request<'a>>, Conflict> {
    let mut attempts: Vec<_> = events.iter().filter_map(Attempt::from_event).collect();
    attempts.sort_by_key(|attempt| attempt.uuid);
    let mut requests = Vec::with_capacity(attempts.len());
    for attempts in attempts.chunk_by(|left, right| left.uuid.is_some() && left.uuid == right.uuid) {
        let group = AttemptGroup { attempts, options };
        group.check_expiry()?;
        group.check_abort()?;
        group.check_lookup_without_bucket()?;
        group.check_agreement()?;
        let first_index = requests.len();
        for attempt in attempts {
            let Some(payload) = attempt.payload else { continue };
            if !requests[first_index..].iter().any(|request: &Request| request.payload == payload) {
                requests.push(group.build_request(attempt, payload));
            }
        }
    }
    Ok(requests)
}

/// The attempts and lookups with one request ID, by invocation time.
struct AttemptGroup<'a, 'b> {
    attempts: &'b [Attempt<'a>],
    options: &'b CheckOptions,
}

impl<'a> AttemptGroup<'a, '_> {
    fn find_attempt(&self, predicate: impl Fn(&Attempt) -> bool) -> Option<&Attempt<'a>> {
        self.attempts.iter().find(|attempt| predicate(attempt))
    }

    /// Returns the age of the request ID when `attempt` completed.
    fn compute_age(&self, attempt: &Attempt) -> Duration {
        let completed_at = Duration::from_nanos(attempt.event.interval.end);
        match self.options.origin_wall_ms.zip(attempt.uuid) {
            Some((origin_ms, uuid)) => (Duration::from_millis(origin_ms) + completed_at)
                .saturating_sub(Duration::from_millis(get_uuid_time_ms(uuid))),
            None => completed_at - Duration::from_nanos(self.attempts[0].event.interval.start),
        }
    }

    fn must_be_retained(&self, attempt: &Attempt) -> bool {
        self.compute_age(attempt) < self.options.min_expiry_age
    }

    fn check_expiry(&self) -> Result<(), Conflict> {
        let is_premature =
            |attempt: &Attempt| attempt.answer == Answer::Expired && self.must_be_retained(attempt);
        let Some(attempt) = self.find_attempt(is_premature) else { return Ok(()) };
        let (age, limit) = (self.compute_age(attempt), self.options.min_expiry_age);
        let message = format!("the request ID expired at age {age:?}; min_expiry_age is {limit:?}");
        Err(build_conflict(ViolationKind::PrematureExpiry, message, [attempt.event]))
    }

    /// A lookup that failed may still have fenced the request ID.
    fn check_abort(&self) -> Result<(), Conflict> {
        let lookup = self.find_attempt(|attempt| attempt.payload.is_none());
        let precedes_lookups = |attempt: &Attempt| {
            lookup.is_none_or(|lookup| attempt.event.interval.end < lookup.event.interval.start)
        };
        match self.find_attempt(|attempt| attempt.answer == Answer::Aborted && precedes_lookups(attempt)) {
            Some(attempt) => {
                let message = "the write got request_aborted before any lookup of its request ID";
                Err(build_conflict(ViolationKind::AbortWithoutLookup, message, [attempt.event]))
            }
            None => Ok(()),
        }
    }

    /// A lookup that gets `no_such_bucket` fences the request ID.
    fn check_lookup_without_bucket(&self) -> Result<(), Conflict> {
        let lookup = self.find_attempt(|attempt| {
            attempt.payload.is_none()
                && attempt.answer == Answer::NoSuchBucket
                && self.must_be_retained(attempt)
        });
        let commit = self.find_attempt(|attempt| matches!(attempt.answer, Answer::Committed(_)));
        let Some((lookup, commit)) = lookup.zip(commit) else { return Ok(()) };
        let message = "a request ID committed although its lookup got no_such_bucket";
        Err(build_conflict(ViolationKind::ChangedOutcome, message, [lookup.event, commit.event]))
    }

    fn check_agreement(&self) -> Result<(), Conflict> {
        // An attempt's answer is more specific than a lookup's.
        let Some(reference) = self
            .find_attempt(|attempt| attempt.answer.is_final() && attempt.payload.is_some())
            .or_else(|| self.find_attempt(|attempt| attempt.answer.is_final()))
        else {
            return Ok(());
        };
        for attempt in self.attempts.iter().filter(|attempt| attempt.answer.is_final()) {
            let are_writes = attempt.payload.is_some() && reference.payload.is_some();
            let (kind, message) = match (reference.answer, attempt.answer) {
                (Answer::Committed(first), Answer::Committed(second)) if are_writes && first != second => {
                    (ViolationKind::WriteAppliedTwice, "one request ID committed with two versions")
                }
                (first, second) if !first.agrees_with(second) => {
                    (ViolationKind::ChangedOutcome, "the results for one request ID disagree")
                }
                (first, _) if are_writes && first.is_evaluated() && attempt.payload != reference.payload => {
                    (ViolationKind::ChangedOutcome, "one request ID was accepted with two different payloads")
                }
                _ => continue,
            };
            return Err(build_conflict(kind, message, [reference.event, attempt.event]));
        }
        if matches!(reference.answer, Answer::Committed(_))
            && !self.attempts.iter().any(Attempt::may_have_executed)
        {
            let write = self.find_attempt(|attempt| attempt.payload.is_some());
            let kind =
                write.map_or(ViolationKind::UncommittedRead, |_| ViolationKind::RejectedWriteCommitted);
            let message = "a lookup returned committed, but no attempt was executed";
            return Err(build_conflict(kind, message, [reference.event, write.unwrap_or(reference).event]));
        }
        Ok(())
    }

    fn build_request(&self, first_attempt: &Attempt<'a>, payload: WritePayload) -> Request<'a> {
        let executed =
            self.find_attempt(|attempt| attempt.payload == Some(payload) && attempt.may_have_executed());
        let state = executed.map_or(RequestState::NotExecuted, |_| self.resolve_state(payload));
        // Only a lookup for a committed write must find the outcome in a deleted bucket.
        let is_committed_or_unknown = matches!(state, RequestState::Committed { .. } | RequestState::Unknown);
        let last_bucket_error = self.attempts.iter().rfind(|attempt| {
            attempt.answer == Answer::NoSuchBucket
                && attempt.payload.map_or(is_committed_or_unknown, |other| other == payload)
                && self.must_be_retained(attempt)
        });
        Request {
            uuid: first_attempt.uuid,
            payload,
            first_attempt: executed.unwrap_or(first_attempt).event,
            state,
            last_bucket_error: last_bucket_error.map(|attempt| attempt.event),
        }
    }

    /// Requires that the answers agree, and that an attempt with `payload` may have been executed.
    fn resolve_state(&self, payload: WritePayload) -> RequestState<'a> {
        let final_answers = self.attempts.iter().filter(|attempt| attempt.answer.is_final());
        let Some(first) = final_answers.min_by_key(|attempt| attempt.event.interval.end) else {
            return RequestState::Unknown;
        };
        let evidence = first.event;
        let evaluated =
            self.find_attempt(|attempt| attempt.payload.is_some() && attempt.answer.is_evaluated());
        let has_other_payload = || {
            self.attempts
                .iter()
                .any(|attempt| attempt.may_have_executed() && attempt.payload != Some(payload))
        };
        match (evaluated, first.answer) {
            (Some(attempt), _) if attempt.payload != Some(payload) => {
                RequestState::Fenced { evidence: attempt.event }
            }
            // A lookup does not say which payload committed.
            (None, Answer::Committed(_)) if has_other_payload() => RequestState::Unknown,
            (_, Answer::Committed(version)) => RequestState::Committed { version, evidence },
            (Some(_), _) => RequestState::ConditionFailed { evidence },
            (None, _) => RequestState::Fenced { evidence },
        }
    }
}
