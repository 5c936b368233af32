//! An update of a bucket and the creation of a hold each take effect at most once.

use crate::harness::*;

const BUCKET_ID: BucketId = BucketId(1);
const QUOTA: Quota = Quota { max_objects: Some(5), max_bytes: None };
const OTHER_QUOTA: Quota = Quota { max_objects: None, max_bytes: Some(9) };

fn build_settings_with(generation: u64, quota: Quota) -> BucketSettings {
    BucketSettings { generation, quota: Some(quota), ..Default::default() }
}

fn build_updated_entry(published: BucketSettings, pending: Option<BucketSettings>) -> CatalogEntry {
    let version = pending.as_ref().map_or(published.generation + 1, |pending| pending.generation);
    CatalogEntry {
        version,
        updates: UpdateState { published, pending, ..Default::default() },
        ..build_entry(&[], Some(1))
    }
}

fn build_begin(last_generation: u64, quota: Quota) -> ControlRequest {
    let update = BucketUpdate { quota: Some(quota), ..Default::default() };
    ControlRequest::BeginBucketUpdate { name: BUCKET.into(), bucket_id: BUCKET_ID, last_generation, update }
}

/// The first request must need the role of an update, so that an update without effect is denied too.
fn start_update(update: BucketUpdate, entry: CatalogEntry) -> Harness {
    let mut harness = Harness::new();
    harness.submit(Operation::UpdateBucket { bucket: BUCKET.into(), update });
    let sent = harness.take_any_request();
    assert_eq!(sent.request.body.get_access(), Access::Administer);
    harness.answer(&sent, Ok(build_entry_reply(entry)));
    harness
}

fn start_quota_update() -> Harness {
    start_update(BucketUpdate { quota: Some(QUOTA), ..Default::default() }, build_entry(&[], Some(1)))
}

/// Answers the broadcast of `settings`, and their publication with `entry`.
fn finish_update(harness: &mut Harness, settings: BucketSettings, entry: CatalogEntry) {
    for shard in build_map().shards {
        let sent = harness.take_any_request();
        let (attempt, state, shard_end) = (0, BucketState::Open, shard.range.end);
        let reply = Reply::BucketState { attempt, state, is_empty: false, version_counter: 0, shard_end };
        harness.answer(&sent, Ok(reply));
    }
    let request = ControlRequest::FinishBucketUpdate { name: BUCKET.into(), bucket_id: BUCKET_ID, settings };
    harness.answer_control(request, entry);
}

#[test]
fn begin_no_update_again_that_another_has_replaced() {
    let mut harness = start_quota_update();
    let own = build_settings_with(2, QUOTA);
    harness.answer_control(build_begin(0, QUOTA), build_updated_entry(Default::default(), Some(own.clone())));
    finish_update(&mut harness, own, build_updated_entry(build_settings_with(4, OTHER_QUOTA), None));
    assert!(matches!(harness.take_output(), Output::Bucket(bucket) if bucket.quota == Some(QUOTA)));
    harness.assert_idle();
}

#[test]
fn begin_no_update_again_that_a_lost_copy_may_have_begun() {
    let mut harness = start_quota_update();
    let lost = harness.take_any_request();
    harness.answer(&lost, Err(Rejection::Indeterminate));
    let repeated = harness.wait_for_request().unwrap();
    assert_eq!(repeated.request.body, lost.request.body);
    let entry = build_updated_entry(build_settings_with(4, OTHER_QUOTA), None);
    harness.answer(&repeated, Ok(build_entry_reply(entry)));
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
    harness.assert_idle();
}

#[test]
fn report_no_success_for_an_update_that_a_recovery_has_lost() {
    let mut harness = start_quota_update();
    let own = build_settings_with(2, QUOTA);
    harness.answer_control(build_begin(0, QUOTA), build_updated_entry(Default::default(), Some(own.clone())));
    let later = build_settings_with(CONTROLLER_COUNTS_PER_ERA + 4, OTHER_QUOTA);
    finish_update(&mut harness, own, build_updated_entry(later, None));
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn keep_the_limit_that_a_concurrent_update_has_set() {
    let update = BucketUpdate { quota_limit: Some(QuotaLimit::MaxObjects(Some(5))), ..Default::default() };
    let mut harness = start_update(update, build_entry(&[], Some(1)));
    let other = build_settings_with(2, OTHER_QUOTA);
    harness
        .answer_control(build_begin(0, QUOTA), build_updated_entry(Default::default(), Some(other.clone())));
    finish_update(&mut harness, other.clone(), build_updated_entry(other, None));
    let expected = build_begin(2, Quota { max_objects: Some(5), max_bytes: Some(9) });
    assert_eq!(harness.take_any_request().get_shard_request(), &ShardRequest::Control(expected));
}

#[test]
fn confirm_no_cached_settings_by_equal_values_of_a_later_generation() {
    let mut harness =
        Harness::new_warm(build_settings(), build_updated_entry(build_settings_with(2, QUOTA), None));
    harness.submit(Operation::GetBucket { bucket: BUCKET.into() });
    let pending = build_settings_with(6, QUOTA);
    let sent = harness.take_any_request();
    harness.answer(&sent, Ok(Reply::BucketSettings(Box::new(pending.clone()))));
    harness.answer_bucket_query(build_updated_entry(build_settings_with(4, OTHER_QUOTA), Some(pending)));
    assert!(matches!(harness.take_output(), Output::Bucket(bucket) if bucket.quota == Some(OTHER_QUOTA)));
}

#[test]
fn create_no_hold_again_that_has_ended_while_it_was_pending() {
    let request = CreateGarbageHold { name: "nightly".into(), duration_s: 60, ..Default::default() };
    let mut harness = Harness::new();
    harness.submit(HoldRequest::Create(request.clone()).into());
    let pending = GarbageHold {
        hold_id: 7,
        name: request.name.clone(),
        buckets: Vec::new(),
        state: HoldState::Pending,
        duration_s: 60,
        created_at: Timestamp(0),
        expires_at: Timestamp(60_000),
    };
    for (min_hold_id, response) in
        [(0, HoldResponse::NextHoldId(7)), (7, HoldResponse::Hold(pending)), (7, HoldResponse::NextHoldId(9))]
    {
        let sent = harness.wait_for_request().unwrap();
        let expected =
            HoldRequest::Create(CreateGarbageHold { min_hold_id: Some(min_hold_id), ..request.clone() });
        assert_eq!(sent.get_shard_request(), &ShardRequest::Control(ControlRequest::Hold(expected.into())));
        harness.answer(&sent, Ok(Reply::Control(ControlResponse::Hold(response).into())));
    }
    assert_eq!(harness.take_error().code, ErrorCode::OutcomeUnknown);
    harness.assert_idle();
}
