//! Traffic for versions, relocation, import, uploads and garbage. It has buckets of its own, whose histories
//! are checked against the reference model.

mod backup;
mod change_feed;
mod final_checks;
mod holds;
mod lifecycle;
mod operations;
mod scans;

use std::collections::{BTreeMap, VecDeque};

use zonemeta_checker::{BucketHistory, RecordedCall, get_request_id};
use zonemeta_protocol::{
    BucketOptions, ErrorCode, Location, Mutation, Operation, Output, PartReference, RequestId, Timestamp,
};

use self::backup::BackupWorkload;
use self::change_feed::FeedWorkload;
use self::holds::HoldWorkload;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::time::ORIGIN_WALL_MS;

/// Has one key, and is deleted and recreated.
const RECREATED_BUCKET: &str = "model-recreated";
/// Gets versioning under load.
const UPDATED_BUCKET: &str = "model-updated";
/// Has lifecycle rules, and exists only in runs that read the whole change feed.
const EXPIRING_BUCKET: &str = "model-expiring";
const BUCKET_NAMES: [&str; 5] =
    ["model-versioned", "model-unversioned", RECREATED_BUCKET, UPDATED_BUCKET, EXPIRING_BUCKET];
const KEYS: [&str; 3] = ["a", "a/1", "b"];

/// What results have revealed about a key. Much of it is stale, so that writes also fail.
#[derive(Default)]
struct KnownKey {
    /// Versions and their revisions.
    versions: Vec<(u64, u64)>,
    uploads: Vec<(u64, BTreeMap<u32, PartReference>)>,
    locations: Vec<Location>,
}

struct ModelBucket {
    name: &'static str,
    history: BucketHistory,
    is_created: bool,
    scans: Vec<zonemeta_checker::CompletedScan>,
    change_retention_s: u64,
    lifecycle_rules: Vec<zonemeta_protocol::LifecycleRule>,
    /// Updates start once the history has this many calls.
    first_update_index: Option<usize>,
    keys: BTreeMap<String, KnownKey>,
    garbage_ids: Vec<String>,
}

/// Without buckets, the run has no such traffic.
#[derive(Default)]
pub struct ModelWorkload {
    buckets: Vec<ModelBucket>,
    writes: Vec<Operation>,
    pass: Option<scans::Pass>,
    /// The writes whose outcome is unknown.
    unresolved_writes: VecDeque<Operation>,
    location_count: u64,
    holds: HoldWorkload,
    feed: FeedWorkload,
    backup: Option<BackupWorkload>,
}

impl ModelBucket {
    fn build_creation(&self, random: &mut Random) -> Operation {
        let options = BucketOptions {
            versioning: self.history.is_versioned,
            stripe_depth: 1,
            change_retention_s: self.change_retention_s,
            lifecycle_rules: self.lifecycle_rules.clone().into(),
            ..BucketOptions::default()
        };
        Operation::CreateBucket {
            bucket: self.name.into(),
            stripe_count: Some(random.choose_item(&[1, 2, 5])),
            options,
        }
    }

    fn learn_from_call(&mut self, call: &RecordedCall) {
        let key = get_request_id(&call.operation).map(|request_id| request_id.key.clone());
        let known = self.keys.entry(key.unwrap_or_default()).or_default();
        match (&call.operation, &call.result) {
            (_, Err(error)) if error.code == ErrorCode::NoSuchBucket => self.is_created = false,
            (_, Err(error)) => self.is_created |= error.code == ErrorCode::BucketExists,
            (Operation::CreateBucket { .. }, _) => self.is_created = true,
            (Operation::Write { mutation, .. }, Ok(output)) => known.learn_from_write(mutation, output),
            (_, Ok(Output::Written(written))) => known.versions.push((written.version, written.version)),
            (_, Ok(Output::Garbage(page))) => {
                self.garbage_ids.extend(page.entries.iter().map(|entry| entry.garbage_id.clone()))
            }
            (_, Ok(Output::Versions(page))) => {
                for version in &page.versions {
                    let known = self.keys.entry(version.key.clone()).or_default();
                    known.versions.push((version.record.version, version.record.revision));
                }
            }
            _ => {}
        }
    }
}

impl KnownKey {
    fn learn_from_write(&mut self, mutation: &Mutation, output: &Output) {
        match (mutation, output) {
            (Mutation::DeleteVersion { version }, _) => self.versions.retain(|(known, _)| known != version),
            (Mutation::Import(import), _) => {
                self.versions.push((import.record.version, import.record.revision))
            }
            (_, Output::Written(written)) => self.versions.push((written.version, written.version)),
            (_, Output::Revised(relocated)) => self.versions.push((relocated.version, relocated.revision)),
            (Mutation::CreateUpload { .. }, Output::UploadWritten(written)) => {
                self.uploads.push((written.upload_id, BTreeMap::new()))
            }
            (Mutation::PutPart { upload_id, part }, _) => {
                for (_, parts) in self.uploads.iter_mut().filter(|(known, _)| known == upload_id) {
                    parts.insert(
                        part.part_number,
                        PartReference { part_number: part.part_number, checksum: part.checksum.clone() },
                    );
                }
            }
            _ => {}
        }
    }
}

impl ModelWorkload {
    /// Chooses any subset of the buckets, so that some runs concentrate on one.
    pub fn generate(scenario: &Scenario, random: &mut Random) -> ModelWorkload {
        let feed = FeedWorkload::generate(scenario, random);
        let mut buckets = Vec::new();
        for (name, is_versioned) in
            BUCKET_NAMES.into_iter().zip([true, false, random.draw_bool(0.5), false, random.draw_bool(0.7)])
        {
            let start_time = Timestamp(ORIGIN_WALL_MS / 2);
            let history = BucketHistory { is_versioned, start_time, ..BucketHistory::default() };
            let bucket = ModelBucket {
                name,
                history,
                is_created: false,
                scans: Vec::new(),
                change_retention_s: feed.retention_s,
                lifecycle_rules: if name == EXPIRING_BUCKET {
                    lifecycle::generate_rules(random)
                } else {
                    Vec::new()
                },
                first_update_index: (name == UPDATED_BUCKET).then(|| random.choose_item(&[0, 30, 100, 300])),
                keys: BTreeMap::new(),
                garbage_ids: Vec::new(),
            };
            let is_possible = name != EXPIRING_BUCKET || feed.retention_s == change_feed::LONG_RETENTION_S;
            buckets.extend((is_possible && random.draw_bool(0.4)).then_some(bucket));
        }
        ModelWorkload { buckets, feed, holds: HoldWorkload::generate(random), ..ModelWorkload::default() }
    }

    /// A backup has its own random numbers, so that the other runs do not depend on it.
    pub fn add_backup(mut self, scenario: &Scenario, mut random: Random) -> ModelWorkload {
        self.backup = BackupWorkload::generate(random.draw_seed())
            .filter(|_| self.is_enabled() && scenario.upgrade_time.is_none());
        self
    }

    pub fn is_enabled(&self) -> bool {
        !self.buckets.is_empty()
    }

    /// Takes a call on one of the model's buckets. Returns any other call, without those buckets in its output.
    pub fn record_call(&mut self, mut call: RecordedCall) -> Option<RecordedCall> {
        if matches!(call.operation, Operation::GarbageHold(_)) {
            self.holds.calls.push(call);
            return None;
        }
        if let Ok(Output::Buckets(buckets)) = &mut call.result {
            buckets.retain(|bucket| !BUCKET_NAMES.contains(&&bucket.name[..]));
        }
        if let Operation::ListPartitions { .. }
        | Operation::ScanObjects(_)
        | Operation::ListPartitionGarbage(_) = call.operation
        {
            self.record_partition_call(call);
            return None;
        }
        let name = call.operation.get_target().get_bucket();
        let Some(index) = self.buckets.iter().position(|bucket| Some(bucket.name) == name) else {
            return Some(call);
        };
        self.buckets[index].learn_from_call(&call);
        match (get_request_id(&call.operation), &call.result) {
            (Some(_), Err(error)) if error.code == ErrorCode::OutcomeUnknown => {
                self.unresolved_writes.push_back(call.operation.clone())
            }
            (Some(request_id), Ok(_)) => self.resolve_write(request_id),
            _ => {}
        }
        self.buckets[index].history.calls.push(call);
        None
    }

    fn resolve_write(&mut self, request_id: &RequestId) {
        self.unresolved_writes.retain(|write| get_request_id(write) != Some(request_id));
    }
}
