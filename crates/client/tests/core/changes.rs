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
