//! The trimming of a shard's log, and the changes that only a backup reads.

mod common;

use common::*;
use zonemeta_protocol::*;

const HOLD_ID: u64 = 1;

fn turn_on_feed(shard: &mut Shard) {
    let feed = Some(FeedSettings { bucket: "photos".into(), retention_s: 86_400 });
    let command =
        BucketCommand::MergeDescriptor(BucketSettings { generation: 1, feed, ..Default::default() }.into());
    let request = BucketRequest { position: shard.descriptor.range.start.clone(), layout: LAYOUT, command };
    shard.execute_request(request.into()).unwrap();
}

fn set_backup_hold(shard: &mut Shard, version: u64, hold_id: Option<u64>) {
    let holds = hold_id.map(|hold_id| ShardHold {
        last_bucket_id: None,
        hold_id,
        scope: HoldScope::ALL,
        is_recovery: false,
        is_backup: true,
    });
    let policy = RetentionPolicy { version, holds: Vec::from_iter(holds), ..RetentionPolicy::default() };
    let request = SetRetention { position: shard.descriptor.range.start.clone(), shard_era: 0, policy };
    shard.execute_request(ShardRequest::SetRetention(Box::new(request))).unwrap();
}

/// Returns the versions of the changes from `start` on, and the next start. Without `start`, it skips gaps.
fn read_versions(
    shard: &mut Shard,
    start: Option<CommitStamp>,
    hold_id: Option<u64>,
) -> Result<(Vec<u64>, CommitStamp), ChangeGap> {
    let request = ChangeLogRequest {
        range: shard.descriptor.range.clone(),
        start: start.unwrap_or_default(),
        skips_gaps: start.is_none(),
        max_changes: 1000,
        max_bytes: MAX_CHANGE_PAGE_BYTES,
        hold_id,
        ..ChangeLogRequest::default()
    };
    let Ok(Reply::ChangeLog(reply)) = shard.execute_request(ShardRequest::ReadChangeLog(Box::new(request)))
    else {
        panic!("the read failed")
    };
    match *reply {
        ChangeLogReply::Page(page) => {
            let versions = iter_logged_changes(&page.changes)
                .map(|change| change.unwrap().decode_change().unwrap().version);
            Ok((versions.collect(), page.end))
        }
        ChangeLogReply::Gap(gap) => Err(gap),
        ChangeLogReply::Redirect(request) => panic!("the shard has no parent, and redirects to {request:?}"),
    }
}

#[test]
fn trim_the_oldest_changes_for_lack_of_disk_space_and_expire_only_a_reader_that_needs_them() {
    for is_disk_full in [false, true] {
        let mut shard = Shard::new();
        turn_on_feed(&mut shard);
        let first_start = read_versions(&mut shard, None, None).unwrap().1;
        let (locations, mut start, mut versions) =
            (Vec::from_iter((0..2000).map(build_location)), first_start, Vec::new());
        for _ in 0..200 {
            shard.advance_time(10);
            versions.push(shard.put_object("key", &locations).1);
            let (page, end) = read_versions(&mut shard, Some(start), None).unwrap();
            assert_eq!(page, versions[versions.len() - 1..]);
            start = end;
        }
        shard.run_ticks(1);
        assert_eq!(read_versions(&mut shard, Some(first_start), None).unwrap().0[0], versions[0]);
        if is_disk_full {
            shard.disk_fullness = DiskFullness::Full;
        } else {
            shard.settings.log_budget.update_limit(
                &*shard.engine,
                [shard.descriptor.id].into_iter(),
                2 << 20,
                1 << 30,
            );
        }
        shard.run_ticks(2);
        assert!(matches!(read_versions(&mut shard, Some(first_start), None), Err(ChangeGap::Removed(_))));
        assert_eq!(read_versions(&mut shard, Some(start), None).unwrap().0, []);
        let (mut retained, mut start) = read_versions(&mut shard, None, None).unwrap();
        while let (page, end) = read_versions(&mut shard, Some(start), None).unwrap()
            && !page.is_empty()
        {
            (retained, start) = ([retained, page].concat(), end);
        }
        assert!((10..150).contains(&retained.len()) && versions.ends_with(&retained), "{retained:?}");
    }
}

#[test]
fn log_every_bucket_for_a_backup_until_its_hold_ends_and_expire_no_other_reader_then() {
    let mut shard = Shard::new();
    shard.put_object("key", &[]);
    let consumer_start = read_versions(&mut shard, None, None).unwrap().1;
    set_backup_hold(&mut shard, 1, Some(HOLD_ID));
    let version = shard.put_object("key", &[]).1;
    shard.change_leader();
    shard.advance_time(86_400_000);
    shard.run_ticks(3);
    assert_eq!(read_versions(&mut shard, None, Some(HOLD_ID)).unwrap().0, [version]);
    assert!(matches!(
        read_versions(&mut shard, Some(CommitStamp(1)), Some(HOLD_ID)),
        Err(ChangeGap::Interrupted(_))
    ));
    assert_eq!(read_versions(&mut shard, Some(consumer_start), None).unwrap().0, []);

    set_backup_hold(&mut shard, 2, Some(HOLD_ID + 1));
    shard.run_ticks(3);
    assert_eq!(read_versions(&mut shard, None, Some(HOLD_ID)), Err(ChangeGap::HoldEnded));
    let earlier_start = Some(consumer_start.get_successor());
    assert!(matches!(
        read_versions(&mut shard, earlier_start, Some(HOLD_ID + 1)),
        Err(ChangeGap::Removed(_))
    ));
    assert_eq!(read_versions(&mut shard, Some(consumer_start), None).unwrap().0, []);
}
