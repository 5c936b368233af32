//! A backup that starts at a random time, and loses results as a crashing process does. After the faults, it must restore
//! the model's buckets as they are, and as the change feed shows them at random times.

use std::collections::BTreeMap;

use zonemeta_backup::{
    BucketRecord, FeedProgress, KeyHistory, KeyJoin, KeySelection, ScanProgress, StoredChange, iter_entries,
    resolve_buckets,
};
use zonemeta_checker::{BucketContents, RecordedCall, check_restored_key, group_changes};
use zonemeta_client::Options;
use zonemeta_protocol::{
    ChangePage, CreateGarbageHold, Error, ErrorCode, HoldKind, HoldRequest, MonotonicTime, Operation, Output,
    Partition, Position, PositionRange, Record, SLOT_COUNT, Timestamp,
};

use crate::clients::Caller;
use crate::random::Random;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, World};

pub(super) const HOLD_NAME: &str = "backup";
const PARTITION_COUNT: usize = 2;
const RESTORE_COUNT: usize = 10;
const DRAIN_TIMEOUT: Nanos = 60 * SECOND;

#[derive(Default)]
struct BackupPartition {
    range: PositionRange,
    scan: ScanProgress,
    entries: Vec<u8>,
    feed: FeedProgress,
    changes: Vec<StoredChange>,
}

pub(super) struct BackupWorkload {
    random: Random,
    start_probability: f64,
    /// When the creation of the hold was first requested.
    started_at: Option<Nanos>,
    hold_id: Option<u64>,
    partitions: [BackupPartition; PARTITION_COUNT],
    /// By step: the scan and then the feed of each partition. Step 0 first creates the hold.
    is_running: [bool; 2 * PARTITION_COUNT],
    error: Option<Error>,
    creation: Option<RecordedCall>,
}

impl BackupWorkload {
    pub fn generate(seed: u64) -> Option<BackupWorkload> {
        let mut random = Random::new(seed);
        let bounds = [0, random.draw_uniform(1..=u64::from(SLOT_COUNT) - 1) as u32, SLOT_COUNT]
            .map(Position::from_slot);
        let partitions = std::array::from_fn(|index| BackupPartition {
            range: PositionRange { start: bounds[index].clone(), end: bounds[index + 1].clone() },
            ..BackupPartition::default()
        });
        random.draw_bool(0.4).then(|| BackupWorkload {
            start_probability: random.choose_item(&[0.002, 0.01, 0.1]),
            random,
            started_at: None,
            hold_id: None,
            partitions,
            is_running: Default::default(),
            error: None,
            creation: None,
        })
    }

    fn build_operation(&self, step: usize) -> Option<Operation> {
        let Some(hold_id) = self.hold_id else {
            let request = CreateGarbageHold {
                name: HOLD_NAME.into(),
                duration_s: 86_400,
                buckets: Vec::new(),
                kind: HoldKind::Backup,
                min_hold_id: None,
            };
            return (step == 0).then(|| HoldRequest::Create(request).into());
        };
        let BackupPartition { range, scan, feed, .. } = &self.partitions[step / 2];
        match step % 2 {
            0 => (!scan.is_complete).then(|| scan.build_operation(range)),
            _ => Some(
                feed.build_operation(&Partition { bucket: None, range: range.clone() }.encode(), hold_id),
            ),
        }
    }

    fn handle_result(&mut self, step: usize, result: Result<Output, Error>, time: Nanos) {
        let BackupPartition { range, scan, entries, feed, changes } = &mut self.partitions[step / 2];
        let result = result.and_then(|output| match output {
            Output::GarbageHold(hold) => {
                self.hold_id = Some(hold.hold_id);
                let request = CreateGarbageHold {
                    name: HOLD_NAME.into(),
                    duration_s: hold.duration_s,
                    ..Default::default()
                };
                self.creation = Some(RecordedCall {
                    operation: HoldRequest::Create(request).into(),
                    result: Ok(Output::GarbageHold(hold)),
                    invoked_at: MonotonicTime(self.started_at.unwrap_or(time)),
                    completed_at: MonotonicTime(time),
                });
                Ok(())
            }
            Output::Changes(_) => feed.handle_output(output).map(|page| changes.extend(page)),
            _ => scan.handle_output(range, output, entries),
        });
        let is_permanent =
            |error: &Error| !matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown);
        self.error = self.error.take().or(result.err().filter(is_permanent));
    }

    fn compute_scan_time(&self) -> Timestamp {
        self.partitions.iter().map(|partition| partition.scan.time).max().unwrap_or_default()
    }

    fn compute_resolved_time(&self) -> Timestamp {
        self.partitions
            .iter()
            .map(|partition| partition.feed.resolved_time)
            .min()
            .flatten()
            .unwrap_or_default()
    }

    /// Makes one pass for each part of the keys, as a restore does whose changes exceed its memory.
    fn restore_keys(
        &self,
        selection: &KeySelection<'_>,
        as_of: Timestamp,
    ) -> Result<BTreeMap<String, KeyHistory>, Error> {
        let mut keys = Vec::new();
        for (partition, part) in self
            .partitions
            .iter()
            .flat_map(|partition| std::iter::repeat(partition).zip(selection.divide_keys()))
        {
            let mut join = KeyJoin::new(part, partition.range.clone(), as_of, false);
            join.add_changes(partition.changes.clone());
            for version in iter_entries("the scan", &partition.entries) {
                keys.extend(join.add_version(version?)?);
            }
            keys.extend(join.into_remaining_keys().collect::<Result<Vec<_>, _>>()?);
        }
        Ok(keys.into_iter().map(|(_, key, history)| (key, history)).collect())
    }
}

impl World {
    pub fn poll_backup(&mut self) {
        let time = self.get_time();
        for step in 0..2 * PARTITION_COUNT {
            let Some(backup) = self.model.backup.as_mut().filter(|backup| backup.error.is_none()) else {
                return;
            };
            let probability = if backup.started_at.is_some() { 0.1 } else { backup.start_probability };
            if !backup.is_running[step]
                && backup.random.draw_bool(probability)
                && let Some(operation) = backup.build_operation(step)
            {
                backup.is_running[step] = true;
                backup.started_at.get_or_insert(time);
                let client = backup.random.choose_item(&self.workload.clients);
                self.submit_operation(client, operation, Options::default(), Caller::Backup(step));
            }
        }
    }

    pub fn record_backup_result(&mut self, step: usize, result: Result<Output, Error>) {
        let time = self.get_time();
        let backup = self.model.backup.as_mut().expect("the backup waits for its operations");
        backup.is_running[step] = false;
        if backup.random.draw_bool(0.9) {
            backup.handle_result(step, result, time);
        }
    }

    /// Completes the backup up to the present, and releases its hold. No write may be in progress.
    pub(super) fn finish_backup(&mut self) -> Result<Option<BackupWorkload>, String> {
        let deadline = self.get_time() + DRAIN_TIMEOUT;
        let is_idle =
            |world: &World| world.model.backup.iter().all(|backup| !backup.is_running.contains(&true));
        if !self.run_until(deadline, is_idle)? {
            return Err("an operation of the backup outlasted its timeout".to_owned());
        }
        let Some(mut backup) = self.model.backup.take() else { return Ok(None) };
        let mut previous_count = None;
        loop {
            for step in 0..2 * PARTITION_COUNT {
                let Some(operation) = backup.build_operation(step) else { continue };
                backup.started_at.get_or_insert(self.get_time());
                self.submit_probe_operation(operation, &mut |result, time| {
                    backup.handle_result(step, result, time)
                })?;
            }
            let changes = backup.partitions.iter().flat_map(|partition| &partition.changes);
            let end_time = changes
                .clone()
                .map(|change| change.committed_at)
                .fold(backup.compute_scan_time(), Timestamp::max);
            let is_scanned = backup.partitions.iter().all(|partition| partition.scan.is_complete);
            let count =
                Some(changes.count()).filter(|_| is_scanned && backup.compute_resolved_time() >= end_time);
            if let Some(error) = &backup.error {
                return Err(format!("the backup failed with {error}"));
            } else if count.is_some() && count == previous_count {
                break;
            } else if self.get_time() > deadline {
                return Err(format!("the backup does not reach {end_time}"));
            }
            previous_count = count;
            self.run_until(self.get_time() + SECOND / 10, |_| false)?;
        }
        self.model.holds.calls.extend(backup.creation.take());
        self.model.holds.creation_count += 1;
        self.release_all_holds()?;
        Ok(Some(backup))
    }

    /// Checks the current bucket of `name`. `change_pages` has all its changes, unless it has no feed.
    pub(super) fn check_restores(
        &mut self,
        backup: &BackupWorkload,
        name: &str,
        contents: &BucketContents,
        change_pages: Option<&[ChangePage]>,
    ) -> CheckResult {
        let records = BucketRecord::from_entry(&self.fetch_entry(name)?, Timestamp(0), Timestamp(0));
        let buckets = resolve_buckets(&records, &Default::default(), Timestamp(u64::MAX));
        let Some((bucket_id, bucket)) = buckets.iter().find(|(_, bucket)| bucket.is_restored) else {
            return Ok(());
        };
        let (selection, start, end) =
            (KeySelection::new([bucket], ""), backup.compute_scan_time(), backup.compute_resolved_time());
        let restore_keys = |as_of| backup.restore_keys(&selection, as_of).map_err(|error| error.to_string());
        let keys = restore_keys(end)?;
        let restored = keys.iter().flat_map(|(key, history)| {
            history
                .restored
                .values()
                .rev()
                .map(move |version| (key, &version.record, version.is_delete_marker))
        });
        let restored = Vec::from_iter(restored);
        let expected = Vec::from_iter(
            contents.versions.iter().map(|version| (&version.key, &version.record, version.is_delete_marker)),
        );
        if restored != expected {
            return Err(format!("the restore of the latest time has {restored:?}; expected {expected:?}"));
        }
        self.activity.add_count("restored_keys_checked", keys.len() as u64);

        let mut changes = group_changes(change_pages.unwrap_or_default());
        changes.retain(|(.., id), _| id == bucket_id);
        let mut times = Vec::from_iter(
            changes.values().flatten().map(|change| change.committed_at).filter(|&time| time > start),
        );
        self.random.shuffle_items(&mut times);
        let times = times.into_iter().take(RESTORE_COUNT / 2).flat_map(|time| [Timestamp(time.0 - 1), time]);
        for as_of in times.chain([start]) {
            let keys = restore_keys(as_of)?;
            for ((_, key, _), changes) in &changes {
                let versions = keys.get(*key).into_iter().flat_map(|history| &history.restored);
                let versions: BTreeMap<u64, Option<&Record>> = versions
                    .map(|(number, version)| {
                        (*number, (!version.is_delete_marker).then_some(&version.record))
                    })
                    .collect();
                check_restored_key(changes, as_of, &versions)
                    .map_err(|violation| format!("key {key:?}: {violation}"))?;
                self.activity.add_count("restored_keys_checked", 1);
            }
        }
        Ok(())
    }

    /// Unlike [`World::execute_operation`], adds nothing to a history.
    fn submit_probe_operation(
        &mut self,
        operation: Operation,
        handle_result: &mut dyn FnMut(Result<Output, Error>, Nanos),
    ) -> CheckResult {
        let (client, result_count) =
            (self.random.choose_item(&self.workload.clients), self.clients.probe_results.len());
        self.submit_operation(client, operation, Options::default(), Caller::Probe);
        self.run_until(self.get_time() + DRAIN_TIMEOUT, |world| {
            world.clients.probe_results.len() > result_count
        })?;
        let (time, result) =
            self.clients.probe_results.pop().ok_or("an operation of the backup outlasted its timeout")?;
        handle_result(result, time);
        Ok(())
    }
}
