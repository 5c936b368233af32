//! Appends each change of a key to the log, in the proposal of its write.

use zonemeta_protocol::{
    BucketDescriptor, BucketId, BucketState, ChangeType, FeedStart, LoggedChange, Mutation, ObjectContent,
    RecordStamp, UNNAMED_BUCKET, pack_record,
};
use zonemeta_storage::StorageResult;

use super::encode_log_key;
use crate::key_change::KeyChange;
use crate::machine::ObjectMachine;
use crate::record_row::find_packed_record;
use crate::validation::get_bucket_id;
use crate::write::Evaluation;

/// A row ends once it reaches this size, so that a small page decodes few other entries.
const MAX_ROW_BYTES: usize = 16 << 10;

/// A change, without its key.
struct ChangeSummary<'a> {
    change_type: ChangeType,
    stamp: RecordStamp,
    content: Option<&'a ObjectContent>,
    is_latest: bool,
    is_delete_marker: bool,
    promoted_record: &'a [u8],
}

impl ObjectMachine {
    fn has_feed(&self, bucket_id: BucketId) -> bool {
        self.buckets.find_descriptor(bucket_id).is_some_and(|stored| stored.settings.feed.is_some())
    }

    /// Whether a feed or a backup needs the bucket's changes.
    pub(crate) fn is_bucket_logged(&self, bucket_id: BucketId) -> bool {
        self.policy.value.complete_log_start.is_some() || self.has_feed(bucket_id)
    }

    /// Has no effect unless the bucket has a feed, or a backup hold exists.
    #[inline]
    pub(crate) fn record_change(
        &mut self,
        evaluation: &Evaluation<'_>,
        change: KeyChange<'_>,
    ) -> StorageResult<()> {
        let bucket_id = get_bucket_id(evaluation.position);
        if !self.is_bucket_logged(bucket_id) {
            return Ok(());
        }
        let Some(summary) = self.summarize_change(evaluation, change)? else { return Ok(()) };
        let replaced_version = match change {
            KeyChange::Put { before, .. } | KeyChange::Delete { before, .. }
                if !evaluation.write.is_versioned =>
            {
                before.map(|row| row.packed.stamp.version)
            }
            _ => None,
        };
        let (stamp, has_feed) = (self.commit_clock.assign_stamp(), self.has_feed(bucket_id));
        if self.log_tail.end <= self.buckets.log_state.get_first_retained() {
            self.buckets.log_state.first_stamp = stamp;
            self.write_log_state();
        }
        let tail = &mut self.log_tail;
        tail.end = stamp.get_successor();
        let feed = has_feed.then(|| {
            self.buckets.stored.set_log_end(bucket_id, tail.end);
            self.buckets.find_descriptor(bucket_id)?.settings.feed.as_ref()
        });
        tail.record_buffer.clear();
        pack_record(&summary.stamp, summary.content, &mut tail.record_buffer);
        tail.open_row.append_change(LoggedChange {
            stamp,
            bucket: feed.flatten().map_or(UNNAMED_BUCKET, |feed| &feed.bucket),
            position: &evaluation.position.0,
            change_type: summary.change_type,
            is_latest: summary.is_latest,
            is_delete_marker: summary.is_delete_marker,
            replaced_version,
            record: &tail.record_buffer,
            promoted_record: summary.promoted_record,
        });
        if tail.open_row.get_bytes().len() >= MAX_ROW_BYTES {
            self.finish_log_row();
        }
        Ok(())
    }

    /// Returns `None` for a change of an upload.
    fn summarize_change<'a>(
        &self,
        evaluation: &Evaluation<'_>,
        change: KeyChange<'a>,
    ) -> StorageResult<Option<ChangeSummary<'a>>> {
        let summarize_version = |change_type, stamp, content: Option<_>, is_latest| ChangeSummary {
            change_type,
            stamp,
            content,
            is_latest,
            is_delete_marker: content.is_none(),
            promoted_record: &[],
        };
        Ok(Some(match change {
            KeyChange::Put { after, .. } => {
                summarize_version(ChangeType::Put, after.stamp, after.content, true)
            }
            KeyChange::Delete { marker: Some(marker), .. } => {
                summarize_version(ChangeType::Delete, marker.stamp, None, true)
            }
            KeyChange::Delete { before: Some(_), .. } => {
                let version = self.compute_last_version(evaluation.position, evaluation.write.version_base);
                let stamp = RecordStamp { version, revision: version, modified_at: evaluation.now };
                ChangeSummary {
                    is_delete_marker: false,
                    ..summarize_version(ChangeType::Delete, stamp, None, true)
                }
            }
            KeyChange::DeleteVersion { before, promoted, .. } => ChangeSummary {
                is_delete_marker: before.row.packed.is_delete_marker(),
                promoted_record: promoted.map_or(Ok(&[][..]), |row| find_packed_record(row.value))?,
                ..summarize_version(ChangeType::DeleteVersion, before.row.packed.stamp, None, false)
            },
            KeyChange::Revise { before, after, .. } => {
                let is_update = matches!(evaluation.write.mutation, Mutation::UpdateMetadata(_));
                let change_type = if is_update { ChangeType::UpdateMetadata } else { ChangeType::Relocate };
                summarize_version(change_type, after.stamp, after.content, before.is_current)
            }
            KeyChange::ImportNoncurrent { after } => {
                let change_type = if after.content.is_some() { ChangeType::Put } else { ChangeType::Delete };
                summarize_version(change_type, after.stamp, after.content, false)
            }
            KeyChange::Delete { .. } | KeyChange::PutPart { .. } | KeyChange::DeleteParts { .. } => {
                return Ok(None);
            }
        }))
    }

    /// Adds the entries that are in no row yet to the open proposal.
    #[inline]
    pub(crate) fn finish_log_row(&mut self) {
        let tail = &mut self.log_tail;
        if !tail.open_row.get_bytes().is_empty() {
            let key = encode_log_key(self.shard_id, zonemeta_protocol::CommitStamp(tail.end.0 - 1));
            self.pipeline.open_proposal().1.put_row(&key, tail.open_row.get_bytes());
            tail.open_row.clear();
        }
    }

    /// Call before `merged` replaces `previous`, in the same proposal.
    pub(crate) fn record_descriptor_change(
        &mut self,
        previous: &BucketDescriptor,
        merged: &mut BucketDescriptor,
    ) {
        merged.feed_start = previous.feed_start;
        match (&previous.settings.feed, &merged.settings.feed) {
            (None, Some(_)) => {
                let stamp = self.commit_clock.assign_stamp();
                merged.feed_start = FeedStart { stamp, is_creation: merged.settings.is_initial };
            }
            (Some(_), None) => {
                self.buckets.log_state.interruption_end = self.commit_clock.assign_stamp().get_successor();
                self.write_log_state();
            }
            (Some(_), Some(_)) if merged.status.state == BucketState::Deleted => {
                // A cursor can be later than the bucket's last change in this shard.
                let end = self.commit_clock.assign_stamp().get_successor();
                merged.feed_end = Some(end);
                self.pin_retention(end);
            }
            _ => {}
        }
    }
}
