//! Pages of the change feed, from two shards with scripted logs.

use zonemeta_protocol::*;

use crate::harness::*;

const CREATED_MS: u64 = 1_000_000;

/// Answers from `log`, which has the time and the bucket ID of each change. A read scans at most 5 s of it.
fn build_page(request: &ChangeLogRequest, log: &[(u64, u32)]) -> Result<Reply, Rejection> {
    let convert_time = |time_ms| CommitStamp::from_time(Timestamp(time_ms));
    let applied = convert_time(CREATED_MS + 5000);
    let mut end = applied.min(convert_time(request.start.to_time().0.max(CREATED_MS - 20_000) + 5000));
    let (mut encoder, mut record) = (ChangeEncoder::default(), Vec::new());
    pack_record(&RecordStamp { version: 1, revision: 1, modified_at: Timestamp(0) }, None, &mut record);
    let changes = log.iter().filter(|(time_ms, _)| (request.start..end).contains(&convert_time(*time_ms)));
    for (index, &(time_ms, bucket_id)) in Vec::from_iter(changes).into_iter().enumerate() {
        if index == request.max_changes as usize {
            end = convert_time(time_ms);
            break;
        }
        encoder.append_change(LoggedChange {
            stamp: convert_time(time_ms),
            bucket: BUCKET,
            position: &BucketLayout::new(BucketId(bucket_id), 2).locate_key(KEY).0,
            change_type: ChangeType::Delete,
            is_latest: true,
            is_delete_marker: false,
            replaced_version: None,
            record: &record,
            promoted_record: &[],
        });
    }
    let (changes, range_end) = (encoder.into_bytes(), request.range.end.clone());
    let page = ChangeLogPage { changes, end, range_end, is_caught_up: end == applied, ..Default::default() };
    Ok(Reply::ChangeLog(Box::new(ChangeLogReply::Page(page))))
}

fn read_page(logs: [&[(u64, u32)]; 2], cursor: Option<String>, max_changes: u32) -> ChangePage {
    let mut entry = build_entry(&[1], Some(2));
    entry
        .current
        .iter_mut()
        .for_each(|bucket| (bucket.version_base, bucket.created_at) = (9, Timestamp(CREATED_MS)));
    let mut harness = Harness::new_warm(build_settings(), entry);
    let (partition, max_changes) = (Partition::new(None).encode(), Some(max_changes));
    harness.submit(Operation::ReadChanges(Box::new(ReadChanges {
        partition,
        cursor,
        max_changes,
        ..Default::default()
    })));
    harness.answer_in_rounds(|sent| match sent.get_shard_request() {
        ShardRequest::ReadChangeLog(request) => {
            build_page(request, logs[usize::from(request.range.start > Position::from_slot(0))])
        }
        request => panic!("request is {request:?}; expected a read of the log"),
    });
    let Output::Changes(page) = harness.take_output() else { panic!("expected a page of changes") };
    page
}

/// The predecessor's shard has a backlog, and its clock is 2 s ahead.
#[test]
fn order_a_recreated_bucket_after_its_predecessor() {
    let old_log = Vec::from_iter((0..9).map(|index| (CREATED_MS + 1900 + index, 1)));
    let new_log = [(CREATED_MS + 1, 2), (CREATED_MS + 2, 2)];
    for logs in [[&old_log[..], &new_log], [&new_log, &old_log]] {
        for max_changes in [1, 4, 1000] {
            let (mut cursor, mut bucket_ids) = (None, Vec::new());
            for _ in 0..11 {
                let page = read_page(logs, cursor, max_changes);
                bucket_ids.extend(page.changes.iter().map(|change| change.bucket_id.0));
                cursor = Some(page.cursor);
            }
            assert_eq!(bucket_ids, [&[1; 9][..], &[2; 2]].concat(), "max_changes is {max_changes}");
        }
    }
}

/// The wait of an HTTP or gRPC call is such a read, so it must not end where only a shard's scan has.
#[test]
fn advance_a_read_without_changes_to_the_next_change() {
    let time_ms = CREATED_MS + 1000;
    assert_eq!(read_page([&[], &[(time_ms, 1)]], None, 0).resolved_time, Timestamp(time_ms - 1));
    assert_eq!(read_page([&[], &[]], None, 0).resolved_time, Timestamp(CREATED_MS + 4999));
}

fn encode_partition(bucket_id: u32) -> String {
    let layout = BucketLayout::new(BucketId(bucket_id), 2);
    Partition::new(Some(PartitionBucket { name: BUCKET.into(), layout })).encode()
}

fn build_bucket_read(bucket_id: u32, wait_ms: u32) -> Operation {
    Operation::ReadChanges(Box::new(ReadChanges {
        partition: encode_partition(bucket_id),
        wait_ms,
        ..Default::default()
    }))
}

/// Answers every read of a log without a change. Returns the bucket IDs of the reads.
fn answer_polls(harness: &mut Harness) -> Vec<u32> {
    let mut bucket_ids = Vec::new();
    harness.answer_in_rounds(|sent| {
        let ShardRequest::ReadChangeLog(request) = sent.get_shard_request() else {
            panic!("unexpected {sent:?}")
        };
        bucket_ids.push(request.bucket_id.unwrap().0);
        build_page(request, &[])
    });
    bucket_ids
}

#[test]
fn admit_thousands_of_idle_consumers_and_limit_only_the_polls_of_their_bucket() {
    let mut harness = Harness::new_warm(build_settings(), build_entry(&[1], Some(2)));
    for index in 0..4000 {
        let options = Options::with_timeout(std::time::Duration::from_secs(65));
        harness.submit_with_options(build_bucket_read(if index == 0 { 1 } else { 2 }, 60_000), options);
        answer_polls(&mut harness);
    }
    let mut bucket_ids = Vec::new();
    for _ in 0..2000 {
        harness.advance_time(1);
        bucket_ids.extend(answer_polls(&mut harness));
    }
    harness.assert_idle();
    let counts = [1, 2].map(|expected| bucket_ids.iter().filter(|&&bucket_id| bucket_id == expected).count());
    assert!(
        counts[0] >= 2 * 18 && (36_000..=40_000).contains(&counts[1]),
        "the polls made {counts:?} calls in 2 s"
    );
}

/// A restore gives a bucket another ID.
#[test]
fn refuse_the_partition_of_a_bucket_that_the_catalog_lacks() {
    let scan = ScanObjects { partition: encode_partition(7), ..Default::default() };
    for operation in [Operation::ScanObjects(Box::new(scan)), build_bucket_read(7, 0)] {
        for current_id in [1, 7] {
            let mut harness = Harness::new();
            harness.submit(operation.clone());
            let lookup = harness.take_any_request();
            assert_eq!(lookup.request.body, RequestBody::GetCachedBucket { name: BUCKET.into() });
            harness.answer(&lookup, Ok(Reply::CachedBucket(None)));
            harness.answer_bucket_query(build_entry(&[], Some(current_id)));
            match current_id {
                7 => assert_eq!(harness.take_any_request().get_bucket_id(), 7),
                _ => assert_eq!(harness.take_error().code, ErrorCode::NoSuchBucket),
            }
        }
    }
}

#[test]
fn report_a_purged_bucket_after_a_cursor_as_a_gap() {
    let mut harness = Harness::new_warm(build_settings(), build_entry(&[], Some(2)));
    harness.submit(build_bucket_read(2, 0));
    answer_polls(&mut harness);
    let Output::Changes(ChangePage { cursor, .. }) = harness.take_output() else {
        panic!("expected a page of changes")
    };
    // The cursor's bucket has the versions up to 20.
    for (deleted_ids, purged_version, expected_ids) in
        [(&[1, 2][..], 0, Some([2, 4])), (&[2], 10, Some([2, 4])), (&[2], 30, None), (&[], 20, None)]
    {
        let mut entry = build_entry(deleted_ids, Some(4));
        entry
            .deleted
            .iter_mut()
            .for_each(|bucket| bucket.max_version_counter = 10 * u64::from(bucket.layout.bucket_id.0));
        entry.purged.max_version = purged_version;
        harness.submit(Operation::ListFeedPartitions {
            bucket: BUCKET.into(),
            start_time: None,
            cursor: Some(cursor.clone()),
        });
        harness.answer_bucket_query(entry);
        match expected_ids {
            Some(ids) => {
                assert_eq!(harness.take_output(), Output::Partitions(ids.map(encode_partition).into()))
            }
            None => assert_eq!(harness.take_error().code, ErrorCode::CursorExpired),
        }
    }
}
