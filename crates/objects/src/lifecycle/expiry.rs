//! Expires the rows that a step has found, unless a write has made that finding stale.

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::{BucketSettings, Condition, Mutation, Position, build_uuid};
use zonemeta_replication::MachineContext;
use zonemeta_storage::StorageResult;

use super::scan::DueRow;
use crate::lookup::KeyWrite;
use crate::machine::ObjectMachine;
use crate::record_row::RecordRow;
use crate::rows::derive_garbage_uuid;
use crate::write::Evaluation;

/// About 2 MB. A step that sees more writes is repeated.
const MAX_WRITTEN_COUNT: usize = 100_000;

/// The part of a key that a write may change, and that an expiry relies on.
#[derive(Clone, Copy)]
enum Subject {
    LatestVersion,
    /// Puts and deletes only add to it, so they do not keep the noncurrent versions of a hot key from expiring.
    History,
    Upload(u64),
}

/// What the writes since before a step's snapshot may have changed. A collision of hashes only delays an expiry.
#[derive(Default)]
pub(super) struct WrittenKeys(FxHashSet<u64>);

fn hash_subject(position: &Position, subject: Subject) -> u64 {
    let seed = match subject {
        Subject::LatestVersion => u64::MAX,
        Subject::History => u64::MAX - 1,
        Subject::Upload(upload_id) => upload_id,
    };
    xxh3_64_with_seed(&position.0, seed)
}

impl WrittenKeys {
    pub fn record_write(&mut self, position: &Position, mutation: &Mutation) {
        let subjects: &[Subject] = match mutation {
            _ if self.is_incomplete() => &[],
            Mutation::CreateUpload { .. } => &[],
            Mutation::Put(_) | Mutation::Restore { .. } | Mutation::Delete | Mutation::UpdateMetadata(_) => {
                &[Subject::LatestVersion]
            }
            Mutation::DeleteVersion { .. } | Mutation::Relocate(_) | Mutation::Import(_) => {
                &[Subject::LatestVersion, Subject::History]
            }
            Mutation::PutPart { upload_id, .. } | Mutation::AbortUpload { upload_id } => {
                &[Subject::Upload(*upload_id)]
            }
            Mutation::CompleteUpload(completion) => {
                &[Subject::LatestVersion, Subject::Upload(completion.upload_id)]
            }
        };
        self.0.extend(subjects.iter().map(|&subject| hash_subject(position, subject)));
    }

    pub fn is_incomplete(&self) -> bool {
        self.0.len() >= MAX_WRITTEN_COUNT
    }
}

impl ObjectMachine {
    /// Evaluates the write that removes `row`. Returns false if that must wait for the next pass.
    pub(super) fn expire_row(
        &mut self,
        context: &MachineContext<'_>,
        settings: &BucketSettings,
        written_keys: &WrittenKeys,
        position: &Position,
        row: &DueRow,
    ) -> StorageResult<bool> {
        let (mut record, mut subject) = (None, Subject::LatestVersion);
        // Versions and upload IDs of a key come from one counter, so `target` is unique.
        let (mutation, target) = match row {
            DueRow::Record(value) => {
                (Mutation::Delete, record.insert(RecordRow::decode(value)?).packed.stamp.version)
            }
            DueRow::Noncurrent(related) | DueRow::LoneMarker(related) => {
                let value = related.version.as_ref().expect("the scan has read the version");
                let version = RecordRow::decode(value)?.packed.stamp.version;
                if matches!(row, DueRow::Noncurrent(_)) {
                    subject = Subject::History;
                }
                (Mutation::DeleteVersion { version }, version)
            }
            DueRow::Upload(related) => {
                let upload_id = related.upload.as_ref().expect("the scan has read the upload").upload_id;
                subject = Subject::Upload(upload_id);
                (Mutation::AbortUpload { upload_id }, upload_id)
            }
        };
        let write = KeyWrite {
            hold_id: None,
            condition: Condition::None,
            mutation,
            version_base: settings.version_base,
            is_versioned: settings.versioning,
            is_signed: true,
            is_in_stripe: true,
            is_recreated: false,
            bucket_created_at_ms: 0,
        };
        // The lookup of a blocked key relies on rows that do not change.
        if written_keys.0.contains(&hash_subject(position, subject))
            || self.blocked_keys.contains_key(position)
            || !context.disk_fullness.has_room_for(&write.mutation, write.is_versioned)
            || self.validate_version(position, &write).is_err()
        {
            return Ok(false);
        }
        // The later of two clocks, which are close, so that no noncurrent version expires early.
        let now = self.assign_write_time(context, position, u64::MAX);
        // No request ID equals the UUID, so the write stores no outcome. An import can reuse an upload's ID as a version.
        let mut unique_bytes = [u8::from(matches!(row, DueRow::Upload(_))); 10];
        unique_bytes[2..].copy_from_slice(&target.to_be_bytes());
        let uuid = derive_garbage_uuid(build_uuid(now.0, unique_bytes));
        let evaluation = Evaluation { context, position, uuid, write: &write, record, now };
        match row {
            DueRow::Record(_) => self.delete_record(&evaluation)?,
            DueRow::Noncurrent(related) | DueRow::LoneMarker(related) => {
                self.delete_version(&evaluation, related, target)?
            }
            DueRow::Upload(related) => self.abort_upload(&evaluation, related)?,
        };
        Ok(true)
    }
}
