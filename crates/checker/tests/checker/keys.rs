//! Linearizability of one key.

use zonemeta_checker::ViolationKind::*;
use zonemeta_checker::{CheckOptions, Event, Report, check_events};
use zonemeta_protocol::Condition::{IfAbsent, IfVersion};
use zonemeta_protocol::ErrorCode::*;
use zonemeta_protocol::{Location, MonotonicTime, Output};

use crate::history::*;

fn build_history_with_put() -> History {
    History::new().add_at(10..20, put_object("k", 1), return_version(1))
}

#[test]
fn accept_either_value_during_a_put() {
    build_history_with_put()
        .add_at(30..90, put_object("k", 2), return_version(2))
        .add_at(40..70, get_object("k"), return_record(2, 2))
        .add_at(50..60, get_object("k"), return_record(1, 1))
        .assert_valid();
}

#[test]
fn treat_equal_times_as_concurrent() {
    build_history_with_put().add_at(20..30, get_object("k"), return_error(NoSuchKey)).assert_valid();
}

#[test]
fn reject_stale_read() {
    build_history_with_put()
        .add_next(put_object("k", 2), return_version(2))
        .add_next(get_object("k"), return_record(1, 1))
        .assert_violation(StaleRead, "k");
}

#[test]
fn reject_stale_read_after_another_read_saw_an_unacknowledged_put() {
    build_history_with_put()
        .add_next(put_object("k", 2), return_error(OutcomeUnknown))
        .add_next(get_object("k"), return_record(2, 2))
        .add_next(get_object("k"), return_record(1, 1))
        .assert_violation(StaleRead, "k");
}

#[test]
fn reject_lost_write() {
    build_history_with_put()
        .add_next(get_object("k"), return_error(NoSuchKey))
        .assert_violation(LostWrite, "k");
}

#[test]
fn reject_version_regression() {
    let history = History::new().add_next(put_object("k", 1), return_version(5));
    history.add_next(put_object("k", 2), return_version(4)).assert_violation(VersionRegression, "k");
    history.add_next(delete_object("k", 2), return_version(5)).assert_violation(VersionRegression, "k");
}

#[test]
fn reject_wrong_content() {
    let history = build_history_with_put();
    history.add_next(get_object("k"), return_record(9, 1)).assert_violation(WrongContent, "k");
    let Ok(Output::Record(mut record)) = return_record(1, 1) else { unreachable!() };
    record.content.locations.push(Location::default());
    history.add_next(get_object("k"), Ok(Output::Record(record))).assert_violation(WrongContent, "k");
}

#[test]
fn reject_read_before_the_put_is_invoked() {
    History::new()
        .add_next(get_object("k"), return_record(1, 1))
        .add_next(put_object("k", 1), return_version(1))
        .assert_violation(UncommittedRead, "k");
}

#[test]
fn reject_wrong_condition_results() {
    let history = build_history_with_put();
    for (condition, result) in [
        (IfAbsent, return_version(9)),
        (IfVersion(7), return_version(9)),
        (IfVersion(1), return_error(PreconditionFailed)),
    ] {
        history.add_next(put_object_if("k", 2, condition), result).assert_violation(WrongCondition, "k");
    }
}

#[test]
fn reject_two_successful_writes_conditional_on_one_version() {
    build_history_with_put()
        .add_at(30..60, put_object_if("k", 2, IfVersion(1)), return_version(2))
        .add_at(30..60, put_object_if("k", 3, IfVersion(1)), return_version(3))
        .assert_violation(WrongCondition, "k");
}

#[test]
fn apply_an_unknown_delete_late_but_at_most_once() {
    let history = build_history_with_put()
        .add_next(delete_object("k", 2), return_error(OutcomeUnknown))
        .add_next(put_object("k", 3), return_version(3))
        .add_next(get_object("k"), return_error(NoSuchKey));
    history.assert_valid();
    history.add_next(get_object("k"), return_record(3, 3)).assert_violation(StaleRead, "k");
    history
        .add_next(put_object("k", 4), return_version(9))
        .add_next(get_object("k"), return_error(NoSuchKey))
        .assert_violation(LostWrite, "k");
}

#[test]
fn accept_an_unobserved_put_as_the_cause_of_a_failed_condition() {
    build_history_with_put()
        .add_next(put_object("k", 2), return_error(OutcomeUnknown))
        .add_next(put_object_if("k", 3, IfVersion(1)), return_error(PreconditionFailed))
        .assert_valid();
}

#[test]
fn accept_puts_with_equal_content() {
    let mut history = History::new();
    for (id, result) in
        [(1, return_version(1)), (2, return_error(OutcomeUnknown)), (3, return_error(OutcomeUnknown))]
    {
        let mut operation = put_object("k", id);
        let zonemeta_protocol::Operation::PutObject(put) = &mut operation else { unreachable!() };
        put.content = build_content(1);
        history = history.add_next(operation, result);
    }
    history
        .add_next(get_object("k"), return_record(1, 2))
        .add_next(get_object("k"), return_record(1, 3))
        .assert_valid();
}

#[test]
fn reject_missing_and_invalid_results() {
    let mut history = History::new();
    history.add_next(get_object("k"), Ok(Output::Done)).assert_violation(InvalidResult, "k");
    history
        .add_next(put_object("k", 1), return_error(PreconditionFailed))
        .assert_violation(InvalidResult, "k");
    history.0.extend(Event::from_unfinished_operation(&put_object("k", 1), MonotonicTime(10)));
    history.assert_violation(MissingResult, "k");
}

#[test]
fn keep_the_earliest_violations_and_serialize_them() {
    let history = ["c", "b", "a"]
        .iter()
        .fold(History::new(), |history, key| history.add_next(get_object(key), return_record(1, 1)));
    let report =
        check_events(&history.0, &CheckOptions { max_violation_count: 2, ..CheckOptions::default() });
    assert_eq!(report.violation_count, 3);
    assert_eq!(report.violations.iter().map(|violation| &violation.key).collect::<Vec<_>>(), ["c", "b"]);
    let json = serde_json::to_string(&report).unwrap();
    assert!(json.contains(r#""kind":"uncommitted_read""#));
    assert_eq!(serde_json::from_str::<Report>(&json).unwrap(), report);
}
