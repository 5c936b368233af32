use BucketState::{Deleted, Fenced, Open};
use DeletionPhase::{Aborting, Committing, Fencing};

use crate::harness::*;

const BUCKET_ID: BucketId = BucketId(1);
/// The version counter of each shard.
const VERSION_COUNTERS: [u64; 2] = [70, 30];

fn build_attempt_entry(attempt: u64, phase: Option<DeletionPhase>) -> CatalogEntry {
    let mut entry = build_entry(&[], Some(1));
    let bucket = entry.current.as_mut().unwrap();
    (bucket.deletion_attempt, bucket.deletion_phase) = (attempt, phase);
    entry
}

/// Any probe finds the bucket empty.
fn start_deletion(entry: CatalogEntry) -> Harness {
    let is_probed = entry.current.as_ref().is_some_and(|bucket| bucket.deletion_phase.is_none());
    let mut harness = submit_deletion(entry);
    if is_probed {
        harness.answer_shards(PROBE_ATTEMPT, Fenced, [true; 2]);
    }
    harness
}

fn submit_deletion(entry: CatalogEntry) -> Harness {
    let mut harness = Harness::new();
    harness.submit(Operation::DeleteBucket { bucket: BUCKET.into() });
    harness.answer_get_bucket(entry);
    harness
}

impl Harness {
    fn answer_begin(&mut self, last_attempt: u64, entry: CatalogEntry) {
        self.answer_control(
            ControlRequest::BeginDeletion { name: BUCKET.into(), bucket_id: BUCKET_ID, last_attempt },
            entry,
        );
    }

    fn answer_decide(&mut self, attempt: u64, is_empty: bool, entry: CatalogEntry) {
        let name = BUCKET.into();
        self.answer_control(
            ControlRequest::DecideDeletion {
                name,
                bucket_id: BUCKET_ID,
                attempt,
                is_empty,
                max_version_counter: VERSION_COUNTERS[0],
            },
            entry,
        );
    }

    fn answer_finish(&mut self, attempt: u64, entry: CatalogEntry) {
        let name = BUCKET.into();
        self.answer_control(ControlRequest::FinishDeletion { name, bucket_id: BUCKET_ID, attempt }, entry);
    }

    fn answer_shards(&mut self, attempt: u64, state: BucketState, is_empty_per_shard: [bool; 2]) {
        for ((shard_id, is_empty), version_counter) in (1..).zip(is_empty_per_shard).zip(VERSION_COUNTERS) {
            let range = build_map().shards.remove(shard_id - 1).range;
            let position = self.answer_shard(attempt, state, is_empty, version_counter, range.end.clone());
            assert!(range.contains(&position), "{position:?} is outside shard {shard_id}");
        }
    }

    /// Returns the position of the request.
    fn answer_shard(
        &mut self,
        attempt: u64,
        state: BucketState,
        is_empty: bool,
        version_counter: u64,
        shard_end: Position,
    ) -> Position {
        let layout = BucketLayout::new(BUCKET_ID, 2);
        let sent = self
            .answer_next(1, Ok(Reply::BucketState { attempt, state, is_empty, version_counter, shard_end }));
        let position = sent.get_shard_request().get_position().unwrap().clone();
        let expected = ShardRequest::SetBucketState { position: position.clone(), layout, attempt, state };
        assert_eq!(sent.get_shard_request(), &expected);
        position
    }

    fn abort_attempt(&mut self, attempt: u64) {
        self.answer_shards(attempt, Fenced, [false, true]);
        self.answer_decide(attempt, false, build_attempt_entry(attempt, Some(Aborting)));
        self.answer_shards(attempt, Open, [false; 2]);
        self.answer_finish(attempt, build_attempt_entry(attempt, None));
    }
}

#[test]
fn delete_empty_bucket() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_begin(0, build_attempt_entry(1, Some(Fencing)));
    harness.answer_shards(1, Fenced, [true; 2]);
    harness.answer_decide(1, true, build_attempt_entry(1, Some(Committing)));
    harness.answer_shards(1, Deleted, [true; 2]);
    assert!(harness.results.is_empty());
    harness.answer_finish(1, build_entry(&[1], None));
    assert_eq!(harness.take_output(), Output::Done);
}

#[test]
fn continue_deletion_when_other_operations_have_emptied_the_retry_budget() {
    let mut harness = start_deletion(build_attempt_entry(1, Some(Fencing)));
    let fence = harness.take_any_request();
    harness.answer_shard(1, Fenced, true, 1, Position::from_slot(SLOT_COUNT));
    while harness.results.is_empty() {
        harness.submit(build_get());
        harness.answer_next(1, Err(OVERLOADED));
    }
    assert_eq!(harness.take_error().code, ErrorCode::RetryLater);
    harness.answer(&fence, Err(OVERLOADED));
    harness.assert_idle();
    let is_retry = |sent: Sent| sent.request.body == fence.request.body;
    assert!(std::iter::from_fn(|| harness.wait_for_request()).any(is_retry));
}

#[test]
fn rule_11_fences_the_child_of_a_shard_that_has_split() {
    let mut harness = start_deletion(build_attempt_entry(1, Some(Fencing)));
    let (slot, ..) = harness.requests[0].get_shard_request().get_position().unwrap().split().unwrap();
    let split_point = Position::new(slot, BUCKET_ID, b"m");
    let [first_end, second_end] = [0, 1].map(|index| build_map().shards.remove(index).range.end);
    harness.answer_shard(1, Fenced, true, 1, split_point.clone());
    harness.answer_shard(1, Fenced, true, 1, second_end);
    assert_eq!(harness.answer_shard(1, Fenced, false, VERSION_COUNTERS[0], first_end), split_point);
    harness.answer_decide(1, false, build_attempt_entry(1, Some(Aborting)));
}

#[test]
fn fence_no_shard_of_a_bucket_with_an_object_or_an_unavailable_shard() {
    for (is_empty, expected_code) in [(false, ErrorCode::BucketNotEmpty), (true, ErrorCode::RetryLater)] {
        let mut harness = submit_deletion(build_attempt_entry(0, None));
        harness.answer_shard(PROBE_ATTEMPT, Fenced, is_empty, 0, Position::from_slot(SLOT_COUNT / 2));
        harness.advance_time(5000);
        assert_eq!(harness.take_error().code, expected_code);
    }
}

#[test]
fn abort_an_attempt_at_the_first_shard_with_an_object() {
    let mut harness = start_deletion(build_attempt_entry(1, Some(Fencing)));
    harness.take_any_request();
    harness.answer_shard(1, Fenced, false, VERSION_COUNTERS[0], Position::from_slot(SLOT_COUNT));
    harness.answer_decide(1, false, build_attempt_entry(1, Some(Aborting)));
}

#[test]
fn reopen_bucket_that_is_not_empty() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_begin(0, build_attempt_entry(1, Some(Fencing)));
    harness.abort_attempt(1);
    assert_eq!(harness.take_error().code, ErrorCode::BucketNotEmpty);
}

#[test]
fn begin_new_attempt_after_finishing_one_that_was_already_aborting() {
    let mut harness = start_deletion(build_attempt_entry(1, Some(Aborting)));
    harness.answer_shards(1, Open, [false; 2]);
    harness.answer_finish(1, build_attempt_entry(1, None));
    harness.answer_shards(PROBE_ATTEMPT, Fenced, [true; 2]);
    harness.answer_begin(1, build_attempt_entry(2, Some(Fencing)));
    harness.abort_attempt(2);
    assert_eq!(harness.take_error().code, ErrorCode::BucketNotEmpty);
}

#[test]
fn succeed_when_concurrent_deletion_commits_and_spare_recreated_bucket() {
    let mut harness = start_deletion(build_attempt_entry(1, Some(Fencing)));
    harness.answer_shards(1, Fenced, [true; 2]);
    harness.answer_decide(1, true, build_entry(&[1], Some(2)));
    assert_eq!(harness.take_output(), Output::Done);
    harness.assert_idle();
}

#[test]
fn report_no_such_bucket() {
    assert_eq!(start_deletion(build_entry(&[1], None)).take_error().code, ErrorCode::NoSuchBucket);
}

#[test]
fn report_outcome_unknown_after_attempt_has_begun() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_begin(0, build_attempt_entry(1, Some(Fencing)));
    harness.advance_time(5000);
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn report_bucket_not_empty_after_ambiguous_begin() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_next(1, Err(Rejection::Indeterminate));
    harness.answer_begin(0, build_attempt_entry(1, Some(Fencing)));
    harness.abort_attempt(1);
    assert_eq!(harness.take_error().code, ErrorCode::BucketNotEmpty);
}

#[test]
fn report_bucket_not_empty_when_another_client_aborted_the_requested_attempt() {
    for entry in [build_attempt_entry(1, None), build_attempt_entry(2, Some(Fencing))] {
        let mut harness = start_deletion(build_attempt_entry(0, None));
        harness.answer_begin(0, entry);
        assert_eq!(harness.take_error().code, ErrorCode::BucketNotEmpty);
        harness.assert_idle();
    }
}

#[test]
fn reopen_bucket_when_another_client_is_aborting_the_requested_attempt() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_begin(0, build_attempt_entry(1, Some(Aborting)));
    harness.answer_shards(1, Open, [false; 2]);
    harness.answer_finish(1, build_attempt_entry(1, None));
    assert_eq!(harness.take_error().code, ErrorCode::BucketNotEmpty);
    harness.assert_idle();
}

#[test]
fn report_outcome_unknown_when_ambiguous_begin_is_followed_by_rejections() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.answer_next(1, Err(Rejection::Indeterminate));
    while let Some(sent) = harness.wait_for_request() {
        harness.answer(&sent, Err(OVERLOADED));
    }
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn report_outcome_unknown_when_begin_is_unanswered() {
    let mut harness = start_deletion(build_attempt_entry(0, None));
    harness.advance_time(5000);
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn resume_unfinished_attempt_and_never_begin_one() {
    let mut harness = Harness::new();
    for phase in [Some(Fencing), None] {
        harness.submit(Operation::ResumeBucketDeletion { bucket: BUCKET.into(), bucket_id: BUCKET_ID });
        harness.answer_get_bucket(build_attempt_entry(1, phase));
        if phase.is_some() {
            harness.abort_attempt(1);
        }
        assert_eq!(harness.take_output(), Output::Done);
        harness.assert_idle();
    }
}

#[test]
#[should_panic(expected = "the other shards stay fenced")]
fn known_issue_keep_an_empty_bucket_fenced_while_a_shard_is_unavailable() {
    let mut harness = Harness::new();
    harness.submit(Operation::ResumeBucketDeletion { bucket: BUCKET.into(), bucket_id: BUCKET_ID });
    harness.answer_get_bucket(build_attempt_entry(1, Some(Fencing)));
    harness.answer_shard(1, Fenced, true, 1, Position::from_slot(SLOT_COUNT / 2));
    let is_decision = |sent: Sent| {
        matches!(
            sent.request.body,
            RequestBody::Shard(_, ShardRequest::Control(ControlRequest::DecideDeletion { .. }))
        )
    };
    assert!(
        std::iter::from_fn(|| harness.wait_for_request()).any(is_decision),
        "the other shards stay fenced"
    );
}
