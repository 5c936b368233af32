//! The changes that one write can make to a key, and their results.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::{Tagged, deserialize_metadata};
use crate::limits::{MAX_INTEGER, MAX_LOCATION_COUNT, MAX_METADATA_BYTES, validate_integer};
use crate::record::{estimate_location_bytes, estimate_metadata_bytes, validate_metadata};
use crate::{
    Access, Error, ErrorCode, Feature, ImportedVersion, MetadataUpdate, ObjectContent, Part, Relocation,
    UploadCompletion, version_6,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    None,
    IfAbsent,
    /// Fails for an absent key.
    IfVersion(u64),
    /// `revision` is that of the current record, or of the version that a delete names. `version` adds `IfVersion`.
    IfRevision {
        revision: u64,
        version: Option<u64>,
    },
    /// Like `IfVersion`, but the key's newest version can also be a delete marker.
    IfLatestVersion(u64),
    /// For a restore in the source. `revision` is that of the current record, or 0 for none. Fails with
    /// [`WriteFailure::WrittenSince`] if a write other than a relocation has had a revision above `last_revision`. A put may name the
    /// bytes that the key's version `copied_version` references, even if the relocation of another version has released them.
    IfUnchanged {
        revision: u64,
        last_revision: u64,
        copied_version: u64,
    },
    /// For a restore into another cluster, whose imports have `restore_deleted`. Skips a version that a write to this bucket has
    /// removed, and refuses any once the stripe has discarded its tombstones. Other mutations ignore it.
    IfNotDeleted,
}

/// A condition as the HTTP API and the command line state it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConditionFields {
    pub if_absent: bool,
    pub if_version: Option<u64>,
    pub if_revision: Option<u64>,
    pub if_latest_version: Option<u64>,
}

impl ConditionFields {
    /// Only `if_version` and `if_revision` can be combined.
    pub fn into_condition(self) -> Result<Condition, Error> {
        let record_condition = match self.if_revision {
            Some(revision) => Some(Condition::IfRevision { revision, version: self.if_version }),
            None => self.if_version.map(Condition::IfVersion),
        };
        let latest_condition = self.if_latest_version.map(Condition::IfLatestVersion);
        let mut conditions =
            [record_condition, latest_condition, self.if_absent.then_some(Condition::IfAbsent)]
                .into_iter()
                .flatten();
        let first = conditions.next().unwrap_or_default();
        conditions.next().map_or(Ok(first), |second| {
            Err(Error::invalid_argument(format!("{first} and {second}; expected at most one condition")))
        })
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Condition::None => write!(formatter, "no condition is set"),
            Condition::IfNotDeleted => write!(formatter, "the version must not have been deleted"),
            Condition::IfAbsent => write!(formatter, "if_absent is true"),
            Condition::IfVersion(version) => write!(formatter, "if_version is {version}"),
            Condition::IfRevision { revision, version: None } => {
                write!(formatter, "if_revision is {revision}")
            }
            Condition::IfRevision { revision, version: Some(version) } => {
                write!(formatter, "if_version is {version} and if_revision is {revision}")
            }
            Condition::IfLatestVersion(version) => write!(formatter, "if_latest_version is {version}"),
            Condition::IfUnchanged { revision, .. } => {
                write!(formatter, "the expected revision is {revision}")
            }
        }
    }
}

impl Condition {
    pub(crate) fn validate(self) -> Result<(), Error> {
        match self {
            Condition::None | Condition::IfAbsent | Condition::IfNotDeleted => Ok(()),
            Condition::IfVersion(version) => validate_integer("if_version", version),
            Condition::IfRevision { revision, version } => {
                validate_integer("if_version", version.unwrap_or(0))?;
                validate_integer("if_revision", revision)
            }
            Condition::IfLatestVersion(version) => validate_integer("if_latest_version", version),
            Condition::IfUnchanged { revision, copied_version, .. } => {
                validate_integer("revision", revision).and(validate_integer("copied_version", copied_version))
            }
        }
    }
}

/// Fails for a write that a cluster at `cluster_version` does not support.
#[inline]
pub fn check_write_version(
    condition: Condition,
    mutation: &Mutation,
    cluster_version: u32,
) -> Result<(), Error> {
    let subject = match condition {
        Condition::IfRevision { .. } if version_6::has_mutation(mutation) => "if_revision",
        Condition::IfLatestVersion(_) => "if_latest_version",
        Condition::IfUnchanged { .. } | Condition::IfNotDeleted => {
            return Feature::SafeRestores.check_enabled(cluster_version, "a restore's condition");
        }
        _ if version_6::has_mutation(mutation) => return Ok(()),
        _ => mutation.get_name(),
    };
    Feature::SafeEdits.check_enabled(cluster_version, subject)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    Put(ObjectContent),
    /// Adds a delete marker in a versioned bucket.
    Delete,
    /// Removes one version or delete marker permanently. An absent version succeeds.
    DeleteVersion {
        version: u64,
    },
    Relocate(Relocation),
    /// A client's task, its call and each sent copy share the record.
    Import(Arc<ImportedVersion>),
    /// `metadata` becomes that of the completed object.
    CreateUpload {
        #[serde(deserialize_with = "deserialize_metadata")]
        metadata: BTreeMap<String, String>,
    },
    /// Replaces any part with the same number.
    PutPart {
        upload_id: u64,
        part: Box<Part>,
    },
    CompleteUpload(Box<UploadCompletion>),
    AbortUpload {
        upload_id: u64,
    },
    /// The request digest covers the encoding, so a later field must be omitted at its default.
    UpdateMetadata(Tagged<MetadataUpdate>),
    /// A put that fails with [`WriteFailure::HoldEnded`] unless the shard still has this hold.
    Restore {
        hold_id: u64,
        content: Box<ObjectContent>,
    },
}

/// The variant of [`crate::Output`] that a committed write returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutputKind {
    Written,
    Revised,
    Imported,
    UploadWritten,
}

/// Defines one method of [`Mutation`] for each column.
macro_rules! define_mutation_table {
    ($($variant:ident $fields:tt => $name:literal, $access:ident, $output:ident, $size:expr, $validation:expr;)*) => {
        #[allow(unused_variables, reason = "each column uses some of a row's fields")]
        impl Mutation {
            pub fn get_name(&self) -> &'static str {
                match self { $(Self::$variant $fields => $name,)* }
            }

            #[inline]
            pub(crate) fn get_access(&self) -> Access {
                match self { $(Self::$variant $fields => Access::$access,)* }
            }

            #[inline]
            pub fn get_output_kind(&self) -> WriteOutputKind {
                match self { $(Self::$variant $fields => WriteOutputKind::$output,)* }
            }

            /// Estimates the memory that the mutation owns.
            pub fn estimate_size_bytes(&self) -> usize {
                match self { $(Self::$variant $fields => $size,)* }
            }

            pub fn validate(&self) -> Result<(), Error> {
                match self { $(Self::$variant $fields => $validation,)* }
            }
        }
    };
}

// The columns are the name of the operation, the access, the output, the size in bytes and the validation.
define_mutation_table! {
    Put(content) => "put_object", Write, Written, content.estimate_size_bytes(), content.validate();
    Restore { content, .. } => "put_object", Write, Written, content.estimate_size_bytes(), content.validate();
    Delete {} => "delete_object", Write, Written, 0, Ok(());
    DeleteVersion { version } => "delete_object", Write, Written, 0, validate_integer("version", *version);
    Relocate(relocation) => "relocate_object", Write, Revised,
        estimate_location_bytes(&relocation.locations), relocation.validate();
    UpdateMetadata(Tagged(update)) => "update_metadata", Write, Revised,
        update.estimate_size_bytes(), update.validate();
    // An import chooses its version, and raises a counter that other buckets share.
    Import(import) => "import_object", Administer, Imported,
        import.record.content.estimate_size_bytes() + import.relocated_bytes.len(), import.validate();
    CreateUpload { metadata } => "create_upload", Write, UploadWritten,
        estimate_metadata_bytes(metadata), validate_metadata(metadata);
    PutPart { upload_id, part } => "put_part", Write, UploadWritten, estimate_location_bytes(&part.locations),
        validate_integer("upload_id", *upload_id).and_then(|()| part.validate());
    CompleteUpload(completion) => "complete_upload", Write, Written,
        size_of_val(&completion.parts[..]), completion.validate();
    AbortUpload { upload_id } => "abort_upload", Write, UploadWritten, 0, validate_integer("upload_id", *upload_id);
}

/// Why the state of a key prevented a write whose condition held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteFailure {
    NoSuchUpload,
    /// The part is absent or has another checksum.
    InvalidPart {
        part_number: u32,
    },
    /// The parts of the upload would have this many locations.
    TooManyLocations {
        location_count: u64,
    },
    /// The parts of the upload would have this total size.
    TooLarge {
        size: u64,
    },
    /// The key already has the imported version, or a newer write.
    NotImported,
    /// The imported version may have been deleted, and its bytes collected.
    MayBeCollected,
    /// The key has no current record to update.
    NoSuchKey,
    /// The updated metadata would exceed [`MAX_METADATA_BYTES`].
    MetadataTooLarge,
    /// The hold of a [`Mutation::Restore`] has expired or was released.
    HoldEnded,
    /// See [`Condition::IfUnchanged`].
    WrittenSince,
}

/// Explains [`WriteFailure::MayBeCollected`] for a key that was never deleted.
pub const UNRECORDED_DELETES_NOTE: &str = "A key that was never deleted is refused too if the cluster cannot rule out a \
    delete: after many deletes in its stripe, after a bucket of this name was deleted, or in a bucket that predates the \
    upgrade to 0.3.0";

impl WriteFailure {
    /// `upload_id` is the one that the write names, if any.
    pub fn build_error(self, key: &str, upload_id: u64) -> Error {
        let (code, message) = match self {
            WriteFailure::NoSuchUpload => (
                ErrorCode::NoSuchUpload,
                format!("upload_id is {upload_id}, but key {key:?} has no such open upload"),
            ),
            WriteFailure::NoSuchKey => (ErrorCode::NoSuchKey, format!("key {key:?} does not exist")),
            WriteFailure::MetadataTooLarge => (
                ErrorCode::InvalidArgument,
                format!("set would make the metadata of key {key:?} exceed {MAX_METADATA_BYTES} bytes"),
            ),
            WriteFailure::HoldEnded => (
                ErrorCode::CursorExpired,
                format!(
                    "the backup's garbage hold has ended, so the bytes of key {key:?} may have been collected"
                ),
            ),
            WriteFailure::WrittenSince => {
                (ErrorCode::PreconditionFailed, format!("key {key:?} was written during the restore"))
            }
            WriteFailure::NotImported => {
                (ErrorCode::PreconditionFailed, format!("key {key:?} has this version or a newer write"))
            }
            WriteFailure::InvalidPart { part_number } => (
                ErrorCode::InvalidPart,
                format!("part_number is {part_number}, but that part is absent or has another checksum"),
            ),
            WriteFailure::TooManyLocations { location_count } => (
                ErrorCode::InvalidPart,
                format!(
                    "the upload would have {location_count} locations; expected at most {MAX_LOCATION_COUNT}"
                ),
            ),
            WriteFailure::TooLarge { size } => (
                ErrorCode::InvalidPart,
                format!("the upload would have size {size}; expected at most {MAX_INTEGER}"),
            ),
            WriteFailure::MayBeCollected => (
                ErrorCode::PreconditionFailed,
                format!(
                    "this version of key {key:?} may have been deleted and its bytes collected; set restore_deleted \
                     if its locations hold their bytes. {UNRECORDED_DELETES_NOTE}"
                ),
            ),
        };
        Error::new(code, message)
    }
}
