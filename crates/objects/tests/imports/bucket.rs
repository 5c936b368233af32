//! The successive buckets of one name on one shard, with the client's part of each operation.

use zonemeta_objects::is_tombstone_key;
use zonemeta_objects::rows::OUTCOME_FAMILY;
use zonemeta_protocol::limits::MAX_SCAN_CONTENT_BYTES;
use zonemeta_protocol::*;
use zonemeta_storage::{Engine, RowReader, ScanStep, WriteBatchBuilder};

use crate::common::*;

/// The `version_floor` of a bucket that an import creates.
pub const RESTORED_FLOOR: u64 = 1 << 45;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ImportResult {
    Imported,
    Skipped,
    Refused,
}

pub struct Bucket {
    pub shard: Shard,
    pub is_versioned: bool,
    /// The deleted buckets, then the current one. Each has one stripe.
    layouts: Vec<BucketLayout>,
    version_base: u64,
    pub max_deleted_version: u64,
    pub last_uuid: Uuid,
    pub created_at_s: u32,
}

impl Bucket {
    pub fn new(is_versioned: bool, version_base: u64) -> Bucket {
        let layouts = vec![BucketLayout::new(BucketId(1), 1)];
        Bucket {
            shard: Shard::new(),
            is_versioned,
            layouts,
            version_base,
            max_deleted_version: 0,
            last_uuid: Uuid::nil(),
            created_at_s: 0,
        }
    }

    pub fn at_version_6(mut self) -> Bucket {
        self.shard.cluster_version = 6;
        self
    }

    pub fn get_layout(&self) -> BucketLayout {
        *self.layouts.last().unwrap()
    }

    pub fn write_key(&mut self, key: &str, mutation: Mutation) -> Answer {
        self.last_uuid = self.shard.generate_uuid();
        let (layout, Bucket { version_base, is_versioned, .. }) = (self.get_layout(), &*self);
        self.shard.execute_request(ShardRequest::Write(WriteRequest {
            position: layout.locate_key(key),
            uuid: self.last_uuid,
            condition: Condition::None,
            mutation,
            version_base: *version_base,
            is_versioned: *is_versioned,
            signature: SigningKey::default().sign_bucket(
                layout.bucket_id,
                layout.into(),
                *version_base,
                *is_versioned,
            ),
            is_recreated: self.max_deleted_version > 0,
            bucket_created_at_s: self.created_at_s,
        }))
    }

    /// Returns the record as an export has it.
    pub fn put_volumes(&mut self, key: &str, volume_ids: &[u64]) -> ImportedVersion {
        get_version(self.write_key(key, build_mutation(&build_locations(volume_ids))));
        self.export_key(key).remove(0)
    }

    pub fn relocate_record(&mut self, key: &str, record: &Record, locations: Vec<Location>) -> u64 {
        let relocation =
            Relocation { version: Some(record.version), if_revision: record.revision, locations };
        get_revision(self.write_key(key, Mutation::Relocate(relocation)))
    }

    pub fn delete_key(&mut self, key: &str, version: Option<u64>) -> u64 {
        get_version(
            self.write_key(
                key,
                version.map_or(Mutation::Delete, |version| Mutation::DeleteVersion { version }),
            ),
        )
    }

    pub fn import_version(&mut self, key: &str, import: &ImportedVersion) -> ImportResult {
        match self.write_key(key, Mutation::Import(import.clone().into())) {
            Ok(Reply::Outcome(WriteOutcome::Committed { .. })) => ImportResult::Imported,
            Ok(Reply::Outcome(WriteOutcome::Failed(WriteFailure::NotImported))) => ImportResult::Skipped,
            Ok(Reply::Outcome(WriteOutcome::Failed(WriteFailure::MayBeCollected))) => ImportResult::Refused,
            answer => panic!("answer is {answer:?}; expected the outcome of an import"),
        }
    }

    pub fn restore_version(&mut self, key: &str, import: &ImportedVersion) -> ImportResult {
        self.import_version(key, &ImportedVersion { restore_deleted: true, ..import.clone() })
    }

    pub fn get_outcome_revision(&mut self, key: &str, uuid: Uuid) -> u64 {
        let position = self.get_layout().locate_key(key);
        get_revision(self.shard.execute_request(ShardRequest::GetOutcome { position, uuid }))
    }

    /// Returns the versions of `key`, newest first.
    pub fn export_key(&mut self, key: &str) -> Vec<ImportedVersion> {
        let (layout, request) =
            (self.get_layout(), ListObjects { prefix: key.into(), ..ListObjects::default() });
        let versions = list_all_versions(&mut self.shard, layout, request, None).versions.into_iter();
        versions
            .map(|ObjectVersion { record, is_delete_marker, .. }| ImportedVersion {
                record,
                is_delete_marker,
                ..ImportedVersion::default()
            })
            .collect()
    }

    /// Returns the bytes to delete, each with the request that acknowledges them.
    pub fn list_garbage(&mut self) -> Vec<(Vec<Location>, ShardRequest)> {
        let (mut entries, min_age_ms) = (Vec::new(), Some(0));
        for (index, layout) in self.layouts.iter().enumerate() {
            let scan = ScanRequest {
                range: layout.iter_stripe_ranges().next().unwrap(),
                prefix_length: 0,
                delimiter: String::new(),
                max_entries: 1000,
                max_content_bytes: MAX_SCAN_CONTENT_BYTES,
                kind: ScanKind::Garbage { min_age_ms },
            };
            let Ok(Reply::Scan(response)) = self.shard.execute_request(ShardRequest::Scan(scan)) else {
                panic!("the scan failed")
            };
            for entry in response.entries {
                let ListEntry::Garbage { key, uuid, mut locations } = entry else { continue };
                for later in &self.layouts[index + 1..] {
                    let query = KeyQuery::FilterGarbage { locations, min_age_ms };
                    let request = ShardRequest::Query { position: later.locate_key(&key), query };
                    let Ok(Reply::Locations(remainder)) = self.shard.execute_request(request) else {
                        panic!("the filter failed")
                    };
                    locations = remainder;
                }
                entries.push((
                    locations,
                    ShardRequest::AcknowledgeGarbage { position: layout.locate_key(&key), uuid },
                ));
            }
        }
        for operation in self.shard.operations.drain(..) {
            let Operation::CallShard { request, .. } = operation else { continue };
            entries.push((Vec::new(), *request));
        }
        entries
    }

    /// Acknowledges all garbage, and returns its locations, sorted.
    pub fn collect_garbage(&mut self) -> Vec<Location> {
        let mut collected = Vec::new();
        for (locations, acknowledgement) in self.list_garbage() {
            collected.extend(locations);
            self.shard.execute_request(acknowledgement).unwrap();
        }
        collected.sort();
        collected
    }

    /// Starts a leader with the state that 0.2.0 stores, which lacks the last field.
    pub fn migrate_from_version_5(&mut self) {
        self.shard.run_ticks(1);
        let state = &mut self.shard.machine_state;
        assert_eq!(state.split_off(state.len() - 1), [0][..]);
        self.shard.change_leader();
        self.shard.run_ticks(1);
    }

    /// Leaves the rows that 0.2.0 writes.
    pub fn erase_tombstones(&mut self) {
        let (engine, mut builder) = (&self.shard.engine, WriteBatchBuilder::default());
        let mut delete_tombstone = |key: &[u8], _: &[u8]| {
            if is_tombstone_key(key) {
                builder.delete_row(key);
            }
            ScanStep::Continue
        };
        engine.scan_fully(&[OUTCOME_FAMILY], &[OUTCOME_FAMILY + 1], &mut delete_tombstone).unwrap();
        engine.write(&[builder.take_batch()]).unwrap();
    }

    pub fn expire_outcomes(&mut self) {
        self.shard.run_ticks(1);
        self.shard.advance_time(2 * RETENTION_MS);
        self.shard.run_ticks(3);
    }

    /// Requires that the bucket is empty.
    pub fn delete_bucket(&mut self) {
        let (position, layout) = (Position::from_slot(0), self.get_layout());
        let request =
            ShardRequest::SetBucketState { position, layout, attempt: 1, state: BucketState::Deleted };
        let Ok(Reply::BucketState { is_empty: true, version_counter, .. }) =
            self.shard.execute_request(request)
        else {
            panic!("the bucket is not empty")
        };
        self.max_deleted_version = match Feature::RecoveryEpochs.is_enabled(self.shard.cluster_version) {
            true => self.version_base.max(version_counter),
            false => self.version_base + version_counter,
        };
    }

    pub fn recreate_bucket(&mut self) {
        self.delete_bucket();
        self.version_base = self.max_deleted_version;
        self.layouts.push(BucketLayout::new(BucketId(self.layouts.len() as u32 + 1), 1));
    }
}

pub fn build_locations(volume_ids: &[u64]) -> Vec<Location> {
    volume_ids.iter().copied().map(build_location).collect()
}

pub fn build_import(version: u64, revision: u64, modified_at_ms: u64, volume_ids: &[u64]) -> ImportedVersion {
    let content = ObjectContent { locations: build_locations(volume_ids), ..ObjectContent::default() };
    let record = Record { version, revision, modified_at: Timestamp(modified_at_ms), content };
    ImportedVersion { record, ..ImportedVersion::default() }
}

#[track_caller]
fn get_revision(answer: Answer) -> u64 {
    match answer {
        Ok(Reply::Outcome(WriteOutcome::Committed { revision, .. })) => revision,
        answer => panic!("answer is {answer:?}; expected a committed write"),
    }
}
