//! Request IDs and outcome lookups.

use zonemeta_checker::ViolationKind::*;
use zonemeta_checker::{CheckOptions, check_events};
use zonemeta_protocol::ErrorCode::*;
use zonemeta_protocol::{Condition, Outcome, Output};

use crate::history::*;

const NOT_COMMITTED: CallResult = Ok(Output::Outcome(Outcome::NotCommitted));
const EXPIRED: CallResult = Ok(Output::Outcome(Outcome::Expired));

fn build_history_with_unknown_put() -> History {
    History::new().add_next(put_object("k", 1), return_error(OutcomeUnknown))
}

#[test]
fn accept_replays_and_lookups_that_agree() {
    build_history_with_unknown_put()
        .add_next(put_object("k", 1), return_error(RetryLater))
        .add_next(get_outcome("k", 1), return_committed(1))
        .add_next(put_object("k", 2), return_version(2))
        .add_next(put_object("k", 1), return_version(1))
        .add_next(delete_object("k", 1), return_error(InvalidArgument))
        .add_next(get_object("k"), return_record(2, 2))
        .assert_valid();
}

#[test]
fn reject_write_applied_twice() {
    let history = History::new().add_next(put_object("k", 1), return_version(1));
    history.add_next(put_object("k", 1), return_version(2)).assert_violation(WriteAppliedTwice, "k");
    history.add_next(get_object("k"), return_record(1, 2)).assert_violation(WriteAppliedTwice, "k");
    build_history_with_unknown_put()
        .add_next(get_object("k"), return_record(1, 1))
        .add_next(get_object("k"), return_record(1, 2))
        .assert_violation(WriteAppliedTwice, "k");
}

#[test]
fn reject_changed_outcome() {
    let committed = build_history_with_unknown_put().add_next(get_outcome("k", 1), return_committed(1));
    committed.add_next(get_outcome("k", 1), NOT_COMMITTED).assert_violation(ChangedOutcome, "k");
    committed.add_next(get_outcome("k", 1), return_committed(2)).assert_violation(ChangedOutcome, "k");
    let fenced = build_history_with_unknown_put().add_next(get_outcome("k", 1), NOT_COMMITTED);
    fenced.add_next(put_object("k", 1), return_version(1)).assert_violation(ChangedOutcome, "k");
    fenced.add_next(get_object("k"), return_record(1, 1)).assert_violation(ChangedOutcome, "k");
}

#[test]
fn reject_changed_precondition_failure() {
    let put = put_object_if("k", 1, Condition::IfVersion(7));
    let history = History::new()
        .add_next(put.clone(), return_error(PreconditionFailed))
        .add_next(get_outcome("k", 1), NOT_COMMITTED);
    history.add_next(put.clone(), return_error(PreconditionFailed)).assert_valid();
    history.add_next(put.clone(), return_error(RequestAborted)).assert_violation(ChangedOutcome, "k");
    history.add_next(put, return_version(8)).assert_violation(ChangedOutcome, "k");
}

#[test]
fn reject_request_id_accepted_with_two_payloads() {
    History::new()
        .add_next(put_object("k", 1), return_version(1))
        .add_next(delete_object("k", 1), return_version(1))
        .assert_violation(ChangedOutcome, "k");
}

#[test]
fn reject_retry_later_write_that_commits() {
    let history = History::new().add_next(put_object("k", 1), return_error(RetryLater));
    history.add_next(get_object("k"), return_record(1, 1)).assert_violation(RejectedWriteCommitted, "k");
    history.add_next(get_outcome("k", 1), return_committed(1)).assert_violation(RejectedWriteCommitted, "k");
}

#[test]
fn reject_retry_later_delete_that_commits() {
    History::new()
        .add_next(put_object("k", 1), return_version(1))
        .add_next(delete_object("k", 2), return_error(RetryLater))
        .add_next(get_object("k"), return_error(NoSuchKey))
        .assert_violation(LostWrite, "k");
}

#[test]
fn reject_lost_write_that_a_lookup_confirmed() {
    build_history_with_unknown_put()
        .add_next(get_outcome("k", 1), return_committed(1))
        .add_next(get_object("k"), return_error(NoSuchKey))
        .assert_violation(LostWrite, "k");
}

#[test]
fn accept_abort_only_after_a_lookup() {
    let abort_put = |history: History| history.add_next(put_object("k", 1), return_error(RequestAborted));
    abort_put(History::new()).assert_violation(AbortWithoutLookup, "k");
    abort_put(History::new().add_next(get_outcome("k", 1), NOT_COMMITTED)).assert_valid();
    abort_put(History::new().add_next(get_outcome("k", 1), return_error(RetryLater))).assert_valid();
}

#[test]
fn accept_expiry_only_for_old_request_ids() {
    let history = History::new().add_next(put_object("k", 1), return_version(1));
    let hour_ns = 3_600_000_000_000;
    history.add_at(hour_ns..hour_ns + 1, get_outcome("k", 1), EXPIRED).assert_valid();
    let history = history.add_next(get_outcome("k", 1), EXPIRED);
    history.assert_violation(PrematureExpiry, "k");
    // The request ID's timestamp is 0.
    let options = CheckOptions { origin_wall_ms: Some(3_600_000), ..CheckOptions::default() };
    assert_eq!(check_events(&history.0, &options).violations, []);
}
