//! The options and the result of a check.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The limit on the length of [`Report::violations`].
    pub max_violation_count: usize,
    /// A request ID below this age must not be reported as expired. Pass the outcome retention period
    /// minus the largest clock error; zero accepts every expiry.
    pub min_expiry_age: Duration,
    /// The Unix time in milliseconds at time 0 of the history's clock. If set, the age of a request ID
    /// counts from its timestamp; otherwise from its first event.
    pub origin_wall_ms: Option<u64>,
}

impl Default for CheckOptions {
    fn default() -> CheckOptions {
        CheckOptions {
            max_violation_count: 100,
            min_expiry_age: Duration::from_secs(55 * 60),
            origin_wall_ms: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The earliest violations, at most [`CheckOptions::max_violation_count`].
    pub violations: Vec<Violation>,
    /// Includes those beyond the limit. A key counts once: its check stops at the first violation.
    pub violation_count: u64,
    pub event_count: u64,
    pub key_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub bucket: String,
    /// The key or common prefix; empty if the violation concerns neither.
    pub key: String,
    pub message: String,
    /// The events that contradict each other, by invocation time.
    pub events: Vec<EventSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventSummary {
    pub invoked_at_ns: u64,
    pub completed_at_ns: u64,
    pub description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An operation never completed.
    MissingResult,
    /// An output or error code that the operation cannot return, or a completion before the invocation.
    InvalidResult,
    /// A get returned a version that had been superseded.
    StaleRead,
    /// A key was absent although a committed put had not been deleted.
    LostWrite,
    /// A read returned a version with content that its put did not have.
    WrongContent,
    /// A read or lookup showed a write that had not been invoked.
    UncommittedRead,
    /// A later write has a version that is not higher.
    VersionRegression,
    /// A condition was evaluated against a state that the key did not have.
    WrongCondition,
    /// One request has two versions.
    WriteAppliedTwice,
    /// The results for one request ID disagree.
    ChangedOutcome,
    /// A write committed although every attempt got an error that means "not executed".
    RejectedWriteCommitted,
    /// A write got `request_aborted` without a lookup.
    AbortWithoutLookup,
    /// A request ID expired before [`CheckOptions::min_expiry_age`].
    PrematureExpiry,
    /// Entries are out of order or repeated, within a page or across pages.
    ListingOrder,
    /// A page breaks the rules of `prefix`, `delimiter`, `start_after` or `max_keys`.
    ListingParameters,
    ListingMissingKey,
    ListingMissingCommonPrefix,
    /// A listing showed an object whose put was never executed.
    ListingUncommittedKey,
    /// A listing showed a version that had been overwritten or deleted.
    ListingStaleVersion,
    /// A listing showed a common prefix that contained no object.
    ListingEmptyCommonPrefix,
    /// Results disagree on whether a bucket existed.
    BucketExistence,
    /// A bucket was deleted with an object in it, or reported as not empty without one.
    BucketEmptiness,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} bucket={:?} key={:?}: {}", self.kind, self.bucket, self.key, self.message)?;
        for EventSummary { invoked_at_ns, completed_at_ns, description } in &self.events {
            write!(formatter, "\n  {invoked_at_ns}..{completed_at_ns} ns: {description}")?;
        }
        Ok(())
    }
}
