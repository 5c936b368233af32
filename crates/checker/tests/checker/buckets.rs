//! Creation, deletion and recreation of buckets.

use zonemeta_checker::ViolationKind::*;
use zonemeta_protocol::ErrorCode::*;
use zonemeta_protocol::{Operation, Output};

use crate::history::*;

const DONE: CallResult = Ok(Output::Done);

fn build_history_with_deleted_bucket() -> History {
    History::new()
        .add_next(put_object("k", 1), return_version(5))
        .add_next(delete_object("k", 2), return_version(6))
        .add_next(delete_bucket(), DONE)
}

#[test]
fn require_increasing_versions_across_recreation() {
    for creation_result in [DONE, return_error(OutcomeUnknown)] {
        let history = build_history_with_deleted_bucket().add_next(create_bucket(), creation_result);
        let rewritten = history
            .add_next(put_object("k", 3), return_version(8))
            .add_next(get_object("k"), return_record(3, 8));
        rewritten.assert_valid();
        rewritten.add_next(put_object("k", 4), return_version(7)).assert_violation(VersionRegression, "k");
        history.add_next(put_object("k", 3), return_version(7)).assert_valid();
        for version in [4, 5, 6] {
            history
                .add_next(put_object("k", 3), return_version(version))
                .assert_violation(VersionRegression, "k");
        }
    }
}

#[test]
fn reject_write_applied_twice_across_recreation() {
    let history = build_history_with_deleted_bucket().add_next(create_bucket(), DONE);
    let replayed = history.add_next(put_object("k", 1), return_version(5));
    replayed.assert_valid();
    replayed.add_next(get_object("k"), return_record(1, 5)).assert_violation(StaleRead, "k");
    history.add_next(put_object("k", 1), return_version(1)).assert_violation(WriteAppliedTwice, "k");
}

#[test]
fn accept_no_such_bucket_lookup_only_for_an_uncommitted_write() {
    let history = build_history_with_deleted_bucket();
    history.add_next(get_outcome("k", 1), return_committed(5)).assert_valid();
    history.add_next(get_outcome("k", 9), return_error(NoSuchBucket)).assert_valid();
    history.add_next(get_outcome("k", 1), return_error(NoSuchBucket)).assert_violation(ChangedOutcome, "k");
}

#[test]
fn reject_deletion_of_a_bucket_with_an_object() {
    let history = History::new().add_next(put_object("k", 1), return_version(1));
    history.add_next(delete_bucket(), return_error(BucketNotEmpty)).assert_valid();
    history.add_next(delete_bucket(), DONE).assert_violation(BucketEmptiness, "k");
}

#[test]
fn reject_put_that_commits_concurrently_with_bucket_deletion() {
    History::new()
        .add_at(10..50, put_object("k", 1), return_version(1))
        .add_at(20..60, delete_bucket(), DONE)
        .assert_violation(BucketEmptiness, "k");
}

#[test]
fn reject_bucket_not_empty_for_an_empty_bucket() {
    History::new()
        .add_next(delete_bucket(), return_error(BucketNotEmpty))
        .assert_violation(BucketEmptiness, "");
}

#[test]
fn reject_impossible_existence_results() {
    let (existing, deleted) = (History::new(), build_history_with_deleted_bucket());
    existing.add_next(get_object("k"), return_error(NoSuchBucket)).assert_violation(BucketExistence, "");
    existing
        .add_next(Operation::ListBuckets, Ok(Output::Buckets(vec![])))
        .assert_violation(BucketExistence, "");
    existing.add_at(0..5, create_bucket(), DONE).assert_violation(BucketExistence, "");
    deleted.add_next(create_bucket(), return_error(BucketExists)).assert_violation(BucketExistence, "");
    deleted.add_next(get_object("k"), return_error(NoSuchKey)).assert_violation(BucketExistence, "k");
}

#[test]
fn accept_late_effect_of_an_unknown_bucket_deletion() {
    History::new()
        .add_next(delete_bucket(), return_error(OutcomeUnknown))
        .add_next(get_object("k"), return_error(NoSuchKey))
        .add_next(get_object("k"), return_error(NoSuchBucket))
        .assert_valid();
}
