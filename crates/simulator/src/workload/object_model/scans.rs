//! Scans and collectors that pass over partitions, one page at a time between the other operations.

use zonemeta_checker::{BucketContents, CompletedScan, RecordedCall, check_scans};
use zonemeta_protocol::{
    ErrorCode, GarbageEntry, GarbagePage, ListGarbage, ListPartitionGarbage, MonotonicTime, ObjectFilter,
    ObjectVersion, Operation, Output, ScanEntry, ScanItem, ScanObjects, VersionPage,
};

use super::{ModelBucket, ModelWorkload};
use crate::random::Random;
use crate::world::{CheckResult, World};

enum PassKind {
    Scan { volume_ids: Vec<u64> },
    Collection { min_age_ms: u64 },
}

pub(super) struct Pass {
    kind: PassKind,
    bucket: Option<String>,
    max_count: u64,
    max_entries: Option<u32>,
    /// The unfinished ones. `None` until they are listed.
    partitions: Option<Vec<String>>,
    continuation_token: Option<String>,
    is_waiting: bool,
    invoked_at: MonotonicTime,
    entries: Vec<ScanEntry>,
    garbage: Vec<GarbageEntry>,
}

impl Pass {
    fn generate(random: &mut Random, bucket: &str, kind: PassKind) -> Pass {
        let bucket = random.draw_bool(0.7).then(|| bucket.to_owned());
        Pass {
            kind,
            max_count: random.choose_item(&[1, 2, 1000]),
            max_entries: random.choose_item(&[None, Some(if bucket.is_some() { 2 } else { 50 })]),
            bucket,
            partitions: None,
            continuation_token: None,
            is_waiting: false,
            invoked_at: MonotonicTime::default(),
            entries: Vec::new(),
            garbage: Vec::new(),
        }
    }

    /// Returns `None` at the end of the pass.
    fn build_operation(&self) -> Option<Operation> {
        let Some(partitions) = &self.partitions else {
            return Some(Operation::ListPartitions {
                bucket: self.bucket.clone(),
                max_count: self.max_count,
            });
        };
        let (partition, max_entries) = (partitions.last()?.clone(), self.max_entries);
        let continuation_token = self.continuation_token.clone();
        Some(match &self.kind {
            PassKind::Scan { volume_ids } => {
                let filter =
                    ObjectFilter { volume_ids: volume_ids.clone(), sealed_at: None, ..Default::default() };
                Operation::ScanObjects(Box::new(ScanObjects {
                    partition,
                    filter,
                    max_entries,
                    continuation_token,
                }))
            }
            PassKind::Collection { min_age_ms } => {
                let request = ListPartitionGarbage {
                    partition,
                    min_age_ms: Some(*min_age_ms),
                    max_entries,
                    continuation_token,
                };
                Operation::ListPartitionGarbage(Box::new(request))
            }
        })
    }

    fn handle_output(&mut self, output: Output) {
        self.continuation_token = match output {
            Output::Partitions(partitions) => return self.partitions = Some(partitions),
            Output::Scan(page) => {
                self.entries.extend(page.entries);
                page.next_continuation_token
            }
            Output::Garbage(page) => {
                self.garbage.extend(page.entries);
                page.next_continuation_token
            }
            output => panic!("output is {output:?}; expected that of a pass"),
        };
        self.partitions.as_mut().filter(|_| self.continuation_token.is_none()).map(Vec::pop);
    }
}

fn convert_version(entry: &ScanEntry) -> Option<ObjectVersion> {
    let ScanItem::Version { is_latest, is_delete_marker, record, relocated_bytes } = entry.item.clone()
    else {
        return None;
    };
    Some(ObjectVersion {
        key: entry.key.clone(),
        is_latest,
        is_delete_marker,
        has_content: true,
        record,
        relocated_bytes,
    })
}

impl ModelBucket {
    /// Returns the listing of this bucket that has the same entries as the page of a partition.
    fn convert_page(&self, call: &RecordedCall) -> Option<RecordedCall> {
        let (operation, output) = match (&call.operation, call.result.as_ref().ok()?) {
            (Operation::ListPartitionGarbage(request), Output::Garbage(page)) => {
                let entries = page.entries.iter().filter(|entry| entry.bucket.as_deref() == Some(self.name));
                let page = GarbagePage { entries: entries.cloned().collect(), next_continuation_token: None };
                let request = ListGarbage {
                    bucket: self.name.into(),
                    min_age_ms: request.min_age_ms,
                    ..ListGarbage::default()
                };
                (Operation::ListGarbage(request), Output::Garbage(page))
            }
            (operation, Output::Scan(page)) => {
                let versions =
                    page.entries.iter().filter(|entry| entry.bucket == self.name).filter_map(convert_version);
                (
                    operation.clone(),
                    Output::Versions(VersionPage { versions: versions.collect(), ..VersionPage::default() }),
                )
            }
            _ => return None,
        };
        Some(RecordedCall { operation, result: Ok(output), ..*call })
    }
}

impl ModelWorkload {
    /// Returns the next operation of the running pass, unless one is outstanding.
    pub fn continue_pass(&mut self, random: &mut Random) -> Option<Operation> {
        if self.pass.is_none() && self.is_enabled() && random.draw_bool(0.05) {
            let kind = match random.draw_index(3) {
                0 => PassKind::Collection { min_age_ms: random.choose_item(&[0, 500, 3_000]) },
                1 => PassKind::Scan {
                    volume_ids: (0..=self.location_count).rev().step_by(2).take(100).collect(),
                },
                _ => PassKind::Scan { volume_ids: Vec::new() },
            };
            let bucket = self.buckets[random.draw_index(self.buckets.len())].name;
            self.pass = Some(Pass::generate(random, bucket, kind));
        }
        let pass = self.pass.as_mut().filter(|pass| !pass.is_waiting)?;
        pass.is_waiting = true;
        pass.build_operation()
    }

    pub(super) fn record_partition_call(&mut self, call: RecordedCall) {
        for bucket in &mut self.buckets {
            if let Some(listing) = bucket.convert_page(&call) {
                bucket.learn_from_call(&listing);
                bucket.history.calls.push(listing);
            }
        }
        let Some(mut pass) = self.pass.take().filter(|pass| pass.is_waiting) else { return };
        if pass.partitions.is_none() {
            pass.invoked_at = call.invoked_at;
        }
        match call.result {
            Ok(output) => pass.handle_output(output),
            Err(error) if error.code == ErrorCode::RetryLater => {}
            // The bucket is missing, or the cluster is not upgraded.
            Err(_) => return,
        }
        if pass.build_operation().is_some() {
            self.pass = Some(Pass { is_waiting: false, ..pass });
        } else if let PassKind::Scan { volume_ids } = &pass.kind {
            for bucket in self
                .buckets
                .iter_mut()
                .filter(|bucket| pass.bucket.as_ref().is_none_or(|name| name == bucket.name))
            {
                bucket.scans.push(CompletedScan {
                    volume_ids: volume_ids.clone(),
                    entries: pass
                        .entries
                        .iter()
                        .filter(|entry| entry.bucket == bucket.name)
                        .cloned()
                        .collect(),
                    invoked_at: pass.invoked_at,
                    completed_at: call.completed_at,
                });
            }
        }
    }
}

impl World {
    fn run_pass(&mut self, bucket: &str, kind: PassKind) -> Result<Pass, String> {
        let mut pass = Pass::generate(&mut self.random, bucket, kind);
        self.model.pass = None;
        while let Some(operation) = pass.build_operation() {
            pass.handle_output(self.fetch_output(operation)?);
        }
        Ok(pass)
    }

    /// Faults can delay the upgrade of a node until the end of the run.
    pub(super) fn has_partitions(&self) -> bool {
        self.scenario.upgrade_time.is_none()
    }

    pub(super) fn fetch_partition_garbage(&mut self, bucket: &str) -> Result<Vec<GarbageEntry>, String> {
        let mut garbage = self.run_pass(bucket, PassKind::Collection { min_age_ms: 0 })?.garbage;
        garbage.retain(|entry| entry.bucket.as_deref() == Some(bucket));
        Ok(garbage)
    }

    /// Checks the scans under faults, and that another one returns exactly the final `contents`.
    pub(super) fn check_bucket_scans(
        &mut self,
        bucket_index: usize,
        contents: &BucketContents,
    ) -> CheckResult {
        let ModelBucket { name, ref history, ref scans, .. } = self.model.buckets[bucket_index];
        let required_count = check_scans(history, scans)?;
        self.activity.add_count("model_scans", scans.len() as u64);
        self.activity.add_count("model_scan_entries_required", required_count);
        if !self.has_partitions() {
            return Ok(());
        }
        let mut entries = self.run_pass(name, PassKind::Scan { volume_ids: Vec::new() })?.entries;
        entries.retain(|entry| entry.bucket == name);
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        let parts = entries.iter().filter_map(|entry| {
            let ScanItem::Part { upload_id, part } = &entry.item else { return None };
            Some((&entry.key, *upload_id, part))
        });
        let expected_parts = contents
            .uploads
            .iter()
            .flat_map(|(upload, parts)| parts.iter().map(|part| (&upload.key, upload.upload_id, part)));
        // This scan does not ask for the fingerprints, which a listing includes.
        let versions = contents
            .versions
            .iter()
            .map(|version| ObjectVersion { relocated_bytes: Default::default(), ..version.clone() });
        if !parts.eq(expected_parts) || !entries.iter().filter_map(convert_version).eq(versions) {
            return Err(format!("the final scan returned {entries:?}; expected {contents:?}"));
        }
        Ok(())
    }
}
