//! How long a feed's changes stay readable while clocks step, and after the deletion of their bucket.

mod common;

use common::*;
use zonemeta_protocol::*;

const DAY_MS: u64 = 86_400_000;

/// Returns a shard whose bucket has a retention of one day and two changes, and is empty.
fn start_shard() -> Shard {
    let mut shard = Shard::new();
    let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: DAY_MS / 1000 });
    let settings = BucketSettings { generation: 1, is_initial: true, feed, ..Default::default() };
    let command = BucketCommand::MergeDescriptor(settings.into());
    shard
        .execute_request(BucketRequest { position: Position::from_slot(0), layout: LAYOUT, command }.into())
        .unwrap();
    shard.put_object("key", &[]);
    let delete = build_delete("key", shard.generate_uuid());
    get_version(shard.execute_request(delete));
    shard
}

/// Returns `None` for a gap.
fn count_changes(shard: &mut Shard, skips_gaps: bool) -> Option<usize> {
    read_page(shard, CommitStamp::default(), skips_gaps)
        .map(|page| iter_logged_changes(&page.changes).count())
}

/// Returns `None` for a gap.
fn read_page(shard: &mut Shard, start: CommitStamp, skips_gaps: bool) -> Option<ChangeLogPage> {
    let request = ChangeLogRequest {
        start,
        range: shard.descriptor.range.clone(),
        bucket_id: Some(LAYOUT.bucket_id),
        skips_gaps,
        max_changes: 1000,
        max_bytes: MAX_CHANGE_PAGE_BYTES,
        ..ChangeLogRequest::default()
    };
    let answer = shard.execute_request(ShardRequest::ReadChangeLog(Box::new(request)));
    let Ok(Reply::ChangeLog(reply)) = answer else { panic!("answer is {answer:?}") };
    let ChangeLogReply::Page(page) = *reply else { return None };
    Some(page)
}

fn has_remaining_rows(shard: &mut Shard) -> bool {
    let scan = ScanRequest {
        range: LAYOUT.iter_stripe_ranges().next().unwrap(),
        prefix_length: 0,
        delimiter: String::new(),
        max_entries: 1,
        max_content_bytes: 0,
        kind: ScanKind::RemainingRows,
    };
    let answer = shard.execute_request(ShardRequest::Scan(scan));
    let Ok(Reply::RemainingRows { has_rows, .. }) = answer else { panic!("answer is {answer:?}") };
    has_rows
}

#[test]
fn keep_changes_during_and_after_a_brief_forward_step_of_all_clocks() {
    let mut shard = start_shard();
    for wall_ms in [START_MS + 2 * DAY_MS, START_MS + 15_000] {
        shard.set_wall_clocks(wall_ms);
        shard.run_ticks(15);
        assert_eq!([false, true].map(|skips_gaps| count_changes(&mut shard, skips_gaps)), [Some(2); 2]);
    }
    shard.advance_time(2 * DAY_MS);
    shard.run_ticks(2);
    assert_eq!([false, true].map(|skips_gaps| count_changes(&mut shard, skips_gaps)), [None, Some(0)]);
}

#[test]
fn keep_a_deleted_bucket_in_the_catalog_until_its_changes_expire() {
    let mut shard = start_shard();
    shard.execute_request(build_state_change(1, BucketState::Deleted)).unwrap();
    for is_retained in [true, false] {
        shard.change_leader();
        shard.run_ticks(1);
        shard.advance_time(DAY_MS * 2 / 3);
        shard.run_ticks(120);
        assert_eq!(count_changes(&mut shard, false), is_retained.then_some(2));
        assert_eq!(has_remaining_rows(&mut shard), is_retained);
    }
}

#[test]
fn keep_the_cursor_of_a_deleted_bucket_beside_a_feed_with_a_shorter_retention() {
    let (mut shard, other_layout) = (Shard::new(), BucketLayout::new(BucketId(8), 1));
    for (layout, retention_s) in [(LAYOUT, DAY_MS / 1000), (other_layout, 10)] {
        let feed = Some(FeedSettings { bucket: "photos".into(), retention_s });
        shard.merge_descriptor(
            layout,
            BucketSettings { generation: 1, is_initial: true, feed, ..Default::default() }.into(),
        );
    }
    let cursor = read_page(&mut shard, CommitStamp::default(), true).unwrap().end;
    shard.run_ticks(1);
    shard.execute_request(build_state_change(1, BucketState::Deleted)).unwrap();
    let final_cursor = read_page(&mut shard, cursor, false).unwrap().end;
    for duration_ms in [0, DAY_MS / 2] {
        let put = move_write(build_put("key", shard.generate_uuid(), &[]), other_layout, "key");
        get_version(shard.execute_request(put));
        shard.advance_time(duration_ms);
        shard.run_ticks(60);
        for start in [cursor, final_cursor] {
            assert!(read_page(&mut shard, start, false).is_some_and(|page| page.is_finished));
        }
        shard.change_leader();
        shard.run_ticks(1);
    }
    shard.advance_time(DAY_MS);
    shard.run_ticks(2);
    assert_eq!(read_page(&mut shard, cursor, false), None);
    assert!(read_page(&mut shard, cursor, true).is_some_and(|page| page.is_finished));
}
