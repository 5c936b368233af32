//! The types in an object shard's rows and machine state.

use zonemeta_protocol::{WriteFailure, WriteOutcome, declare_stored_types};

use crate::change_feed::LogState;
use crate::lifecycle::Progress;
use crate::machine_state::{MachineState, StateExtension};
use crate::quotas::StripeShare;
use crate::reconciliation::ReconciledState;
use crate::record_row::{StoredDigest, Trailer};
use crate::relocated_bytes::RelocatedBytes;
use crate::retention_policy::StoredPolicy;
use crate::rows::{Garbage, StoredOutcome, UploadRow};
use crate::shard_time::WallTracking;
use crate::tombstone_retention::{CollectedBounds, StripeUsage};
use crate::tombstones::ImportTombstone;
use crate::usage::CountProgress;

declare_stored_types!(
    "rows",
    [
        CollectedBounds,
        CountProgress,
        Garbage,
        LogState,
        MachineState,
        Progress,
        ReconciledState,
        StateExtension,
        RelocatedBytes,
        StoredDigest,
        StoredOutcome,
        StoredPolicy,
        StripeShare,
        ImportTombstone,
        StripeUsage,
        Trailer,
        UploadRow,
        WallTracking
    ],
    nested_enums = [WriteFailure, WriteOutcome]
);

#[cfg(test)]
mod tests {
    use zonemeta_format_check::{check_recorded_lines, format_sample};
    use zonemeta_protocol::{
        BucketId, BucketLayout, Condition, Location, Mutation, ObjectContent, RecordStamp, Timestamp,
        build_uuid,
    };

    use super::*;
    use crate::digest::hash_write;
    use crate::record_row::{encode_record, replace_relocated_bytes};
    use crate::rows::{self, OUTCOME_FAMILY};

    fn build_content(offset: Option<u64>) -> ObjectContent {
        let location =
            Location { volume_id: 0x0102_0304, blob_id: [5, 6][..].into(), offset, length: offset };
        let metadata = [("md5", "1B2M2Y8AsgTpgAmY7PhCfg=="), ("type", "image/jpeg")];
        let metadata = metadata.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
        ObjectContent { size: 70_000, checksum: [7, 8][..].into(), locations: vec![location; 2], metadata }
    }

    #[test]
    fn keep_bytes_of_stored_types_without_serde_layout() {
        let uuid = build_uuid(1_700_000_000_123, [9; 10]);
        let encode_row = |revision, content| {
            let stamp = RecordStamp { version: 300, revision, modified_at: Timestamp(1_700_000_000_456) };
            encode_record(uuid, StoredDigest::PutIfAbsent, &stamp, Option::as_ref(&content))
        };
        let layout = BucketLayout::new(BucketId(7), 1024);
        let position = layout.locate_key("a/b.jpg");
        let relocated = RelocatedBytes::default().add_locations(&build_content(Some(4096)).locations);
        let extended_row = replace_relocated_bytes(&encode_row(301, Some(build_content(None))), &relocated);
        let lines = [
            format_sample("position", &position.0),
            format_sample(
                "position by directory",
                &BucketLayout { stripe_depth: 1, ..layout }.locate_key("a/b.jpg").0,
            ),
            format_sample("outcome key", &rows::encode_outcome_key(OUTCOME_FAMILY, &position, uuid)),
            format_sample("version key", &rows::encode_version_key(&position, 300)),
            format_sample("upload key", &rows::encode_upload_key(&position, 300)),
            format_sample("part key", &rows::encode_part_key(&position, 300, 2)),
            format_sample("record with uniform locations", &encode_row(300, Some(build_content(None)))),
            format_sample("relocated record with extents", &encode_row(301, Some(build_content(Some(4096))))),
            format_sample("record with an extension", &extended_row.unwrap()),
            format_sample("delete marker", &encode_row(300, None)),
            format_sample(
                "put digest",
                &hash_write(Condition::IfAbsent, &Mutation::Put(build_content(None))),
            ),
            format_sample("delete digest", &hash_write(Condition::None, &Mutation::Delete)),
            format_sample(
                "import digest",
                &hash_write(Condition::None, &Mutation::Import(Default::default())),
            ),
        ];
        check_recorded_lines("packed-rows", &lines.into());
    }
}
