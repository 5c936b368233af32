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

    /// Whether a write may have made the finding of `row` stale.
    fn affects_row(&self, position: &Position, row: &DueRow) -> bool {
        let subject = match row {
            DueRow::Record(_) | DueRow::LoneMarker(_) => Subject::LatestVersion,
            DueRow::Noncurrent(..) => Subject::History,
            DueRow::Upload(related) => {
                Subject::Upload(related.upload.as_ref().expect("the scan has read the upload").upload_id)
            }
        };
        self.0.contains(&hash_subject(position, subject))
    }

    pub fn is_incomplete(&self) -> bool {
        self.0.len() >= MAX_WRITTEN_COUNT
    }
}

/// What has become of the due rows of one bucket.
pub(super) struct ExpirySummary<'a> {
    pub expiry_count: u64,
    /// Of the last row that stays.
    pub skipped_position: Option<&'a Position>,
    /// The earliest due time among the rows that stay.
    pub skipped_due_ms: u64,
    /// The rows that stay only because their keys were in use.
    pub contended_rows: Vec<(&'a Position, &'a DueRow)>,
}

impl ObjectMachine {
    /// `written_keys` is `None` if the keys of `due_rows` were blocked for their scan, and still are.
    pub(super) fn expire_rows<'a>(
        &mut self,
        context: &mut MachineContext<'_>,
        settings: &BucketSettings,
        written_keys: Option<&WrittenKeys>,
        due_rows: &'a [(Position, u64, DueRow)],
    ) -> StorageResult<ExpirySummary<'a>> {
        let mut summary = ExpirySummary {
            expiry_count: 0,
            skipped_position: None,
            skipped_due_ms: u64::MAX,
            contended_rows: Vec::new(),
        };
        for (position, due_ms, row) in due_rows {
            let initial_bytes = self.pipeline.get_open_size_bytes();
            // A version and a lone marker rely on the expiry of the key's earlier entries.
            let follows_skipped_row = summary.skipped_position == Some(position);
            // The lookup of a blocked key relies on rows that do not change.
            let is_contended = written_keys.is_some_and(|written_keys| {
                follows_skipped_row && summary.contended_rows.last().is_some_and(|last| last.0 == position)
                    || written_keys.affects_row(position, row)
                    || self.blocked_keys.contains_key(position)
            });
            if !follows_skipped_row && !is_contended && self.expire_row(context, settings, position, row)? {
                summary.expiry_count += 1;
            } else {
                summary.skipped_position = Some(position);
                summary.skipped_due_ms = summary.skipped_due_ms.min(*due_ms);
                summary.contended_rows.extend(is_contended.then_some((position, row)));
            }
            context.written_bytes += self.pipeline.get_open_size_bytes() - initial_bytes;
            self.seal_full_proposal();
        }
        Ok(summary)
    }

    /// Evaluates the write that removes `row`. Returns false if that must wait for the next pass.
    fn expire_row(
        &mut self,
        context: &MachineContext<'_>,
        settings: &BucketSettings,
        position: &Position,
        row: &DueRow,
    ) -> StorageResult<bool> {
        let mut record = None;
        // Versions and upload IDs of a key come from one counter, so `target` is unique.
        let (mutation, target) = match row {
            DueRow::Record(value) => {
                (Mutation::Delete, record.insert(RecordRow::decode(value)?).packed.stamp.version)
            }
            DueRow::Noncurrent(related, _) | DueRow::LoneMarker(related) => {
                let value = related.version.as_ref().expect("the scan has read the version");
                let version = RecordRow::decode(value)?.packed.stamp.version;
                (Mutation::DeleteVersion { version }, version)
            }
            DueRow::Upload(related) => {
                let upload_id = related.upload.as_ref().expect("the scan has read the upload").upload_id;
                (Mutation::AbortUpload { upload_id }, upload_id)
            }
        };
        let write = KeyWrite {
            keeps_deletes: false,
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
        if !context.disk_fullness.has_room_for(&write.mutation, write.is_versioned)
            || self.validate_version(position, &write).is_err()
        {
            return Ok(false);
        }
        // A step can run beside the rescan of a key.
        self.lifecycle.record_write(position, &write.mutation);
        // The later of two clocks, which are close, so that no noncurrent version expires early.
        let now = self.assign_write_time(context, position, u64::MAX);
        // No request ID equals the UUID, so the write stores no outcome. An import can reuse an upload's ID as a version.
        let mut unique_bytes = [u8::from(matches!(row, DueRow::Upload(_))); 10];
        unique_bytes[2..].copy_from_slice(&target.to_be_bytes());
        let uuid = derive_garbage_uuid(build_uuid(now.0, unique_bytes));
        let evaluation = Evaluation { context, position, uuid, write: &write, record, now };
        match row {
            DueRow::Record(_) => self.delete_record(&evaluation)?,
            DueRow::Noncurrent(related, _) | DueRow::LoneMarker(related) => {
                self.delete_version(&evaluation, related, target)?
            }
            DueRow::Upload(related) => self.abort_upload(&evaluation, related)?,
        };
        Ok(true)
    }
}
