//! The value of a record row or a history row: the packed record, then the request that wrote it.
//!
//! A lookup returns the first part. The [`Trailer`] is stored in reverse, so it is found without parsing the record.
//! After a relocation, an extension with the [`RelocatedBytes`] lies between the two.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    Condition, EncodedRecord, ImportedVersion, Mutation, ObjectContent, PackedRecord, Record, RecordStamp,
    Uuid, WriteOutcome, codec, get_uuid_time_ms, pack_record,
};
use zonemeta_storage::{StorageError, StorageResult};

use crate::digest::{self, RequestDigest};
use crate::relocated_bytes::RelocatedBytes;
use crate::rows::StoredOutcome;

const UUID_TIME_BYTES: usize = 6;
const MAX_TRAILER_BYTES: usize = 48;
/// Most rows need no reallocation.
const INITIAL_CAPACITY_BYTES: usize = 256;

/// How a row keeps the digest of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoredDigest {
    /// The request was an unconditional put of the row's content, so its digest is computed on demand.
    Put,
    /// The same with [`Condition::IfAbsent`].
    PutIfAbsent,
    Explicit(RequestDigest),
    /// The request was an import that committed a revision above its version. From cluster version 6 on.
    Import(RequestDigest, ImportRevisions),
    /// This many bytes precede the trailer: another variant, then [`RelocatedBytes`]. [`RecordRow::decode`] returns
    /// that variant instead. Requires [`zonemeta_protocol::Feature::SafeEdits`].
    InExtension(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImportRevisions {
    /// The revision in the request.
    pub source: u64,
    /// The revision of the row before any relocation in this cluster. At least `source`.
    pub committed: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    /// The UUID's time minus `modified_at`, modulo 2^64. It is the request's latency plus the clock skew.
    time_offset_ms: i64,
    uuid_suffix: [u8; 16 - UUID_TIME_BYTES],
    digest: StoredDigest,
}

/// Returns the packed record, the extension, which is empty in most rows, and the trailer.
fn split_row(value: &[u8]) -> StorageResult<(&[u8], &[u8], Trailer)> {
    let (mut buffer, length) = ([0; MAX_TRAILER_BYTES], value.len().min(MAX_TRAILER_BYTES));
    buffer[MAX_TRAILER_BYTES - length..].copy_from_slice(&value[value.len() - length..]);
    buffer.reverse();
    let (trailer, remainder) = codec::decode_prefix::<Trailer>(&buffer[..length])?;
    let body = &value[..value.len() - length + remainder.len()];
    let StoredDigest::InExtension(extension_bytes) = trailer.digest else { return Ok((body, &[], trailer)) };
    let record_length = body.len().checked_sub(extension_bytes as usize).ok_or_else(|| {
        StorageError::Undecodable(format!(
            "record extension has {extension_bytes} bytes; expected at most {}",
            body.len()
        ))
    })?;
    Ok((&body[..record_length], &body[record_length..], trailer))
}

fn finish_row(mut value: Vec<u8>, trailer: &Trailer) -> Bytes {
    let body_length = value.len();
    codec::encode_stored_into(trailer, &mut value);
    value[body_length..].reverse();
    // With spare capacity, `Bytes` would allocate a reference count, and release it after it has left the cache.
    Bytes::copy_from_slice(&value)
}

/// A delete marker has no `content`.
pub(crate) fn encode_record(
    uuid: Uuid,
    digest: StoredDigest,
    stamp: &RecordStamp,
    content: Option<&ObjectContent>,
) -> Bytes {
    let mut value = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    pack_record(stamp, content, &mut value);
    let time_offset_ms = get_uuid_time_ms(uuid).wrapping_sub(stamp.modified_at.0).cast_signed();
    let uuid_suffix = *uuid.as_bytes().last_chunk().expect("a UUID has 16 bytes");
    finish_row(value, &Trailer { time_offset_ms, uuid_suffix, digest })
}

/// Returns the row `value` with `relocated` in its extension.
pub(crate) fn replace_relocated_bytes(value: &[u8], relocated: &RelocatedBytes) -> StorageResult<Bytes> {
    let (record, _, trailer) = split_row(value)?;
    let extension = codec::encode_stored(&(RecordRow::decode(value)?.digest, relocated));
    let digest = StoredDigest::InExtension(extension.len() as u32);
    Ok(finish_row([record, &extension].concat(), &Trailer { digest, ..trailer }))
}

pub(crate) fn find_packed_record(value: &[u8]) -> StorageResult<&[u8]> {
    Ok(split_row(value)?.0)
}

/// Returns the packed record in a row, without copying it.
pub(crate) fn slice_record(mut value: Bytes) -> StorageResult<EncodedRecord> {
    value.truncate(find_packed_record(&value)?.len());
    Ok(value)
}

/// Returns the outcome of the write that assigned a version, which no relocation changes.
pub(crate) fn build_outcome(stamp: &RecordStamp) -> WriteOutcome {
    WriteOutcome::Committed { version: stamp.version, revision: stamp.version }
}

pub(crate) fn decode_row(value: Option<&Bytes>) -> StorageResult<Option<RecordRow<'_>>> {
    value.map(|value| RecordRow::decode(value)).transpose()
}

/// A row, decoded up to its content.
pub struct RecordRow<'a> {
    pub uuid: Uuid,
    pub(crate) digest: StoredDigest,
    /// The whole row.
    pub value: &'a [u8],
    pub packed: PackedRecord<'a>,
    /// Encoded [`RelocatedBytes`], or empty.
    pub(crate) relocated_bytes: &'a [u8],
}

impl<'a> RecordRow<'a> {
    pub fn decode(value: &'a [u8]) -> StorageResult<RecordRow<'a>> {
        let (record, extension, trailer) = split_row(value)?;
        let packed = PackedRecord::parse_bytes(record)?;
        let (digest, relocated_bytes) =
            if extension.is_empty() { (trailer.digest, extension) } else { codec::decode_prefix(extension)? };
        let time_ms = packed.stamp.modified_at.0.wrapping_add_signed(trailer.time_offset_ms);
        let mut uuid = (u128::from(time_ms) << (128 - 8 * UUID_TIME_BYTES)).to_be_bytes();
        uuid[UUID_TIME_BYTES..].copy_from_slice(&trailer.uuid_suffix);
        Ok(RecordRow { uuid: Uuid::from_bytes(uuid), digest, value, packed, relocated_bytes })
    }

    pub(crate) fn has_relocated_bytes(&self) -> bool {
        !self.relocated_bytes.is_empty()
    }

    pub(crate) fn decode_relocated_bytes(&self) -> StorageResult<Option<RelocatedBytes>> {
        Ok(self.has_relocated_bytes().then(|| codec::decode(self.relocated_bytes)).transpose()?)
    }

    pub fn compute_digest(&self) -> StorageResult<RequestDigest> {
        let condition = match self.digest {
            StoredDigest::Explicit(digest) | StoredDigest::Import(digest, _) => return Ok(digest),
            StoredDigest::Put => Condition::None,
            StoredDigest::PutIfAbsent => Condition::IfAbsent,
            StoredDigest::InExtension(_) => {
                return Err(StorageError::Undecodable("record extension has no request digest".into()));
            }
        };
        Ok(digest::hash_put(condition, &self.packed.decode_content()?))
    }

    /// Returns the outcome of the write that created the row. For an import below cluster version 6, it is the one
    /// that 0.2.0 derives, so it does not depend on the leader's release.
    pub fn compute_outcome(&self) -> StorageResult<StoredOutcome> {
        let outcome = match self.digest {
            StoredDigest::Import(_, revisions) => {
                WriteOutcome::Committed { version: self.packed.stamp.version, revision: revisions.committed }
            }
            _ => build_outcome(&self.packed.stamp),
        };
        Ok(StoredOutcome { outcome, digest: Some(self.compute_digest()?) })
    }

    /// For a row that no import created, both revisions are its version.
    pub(crate) fn find_import_revisions(&self) -> StorageResult<ImportRevisions> {
        let RecordStamp { version, revision, .. } = self.packed.stamp;
        let revision = match self.digest {
            StoredDigest::Import(_, revisions) => return Ok(revisions),
            _ if revision != version && self.is_imported() && self.matches_import_digest()? => revision,
            _ => version,
        };
        Ok(ImportRevisions { source: revision, committed: revision })
    }

    /// Below cluster version 6, only the digest shows that an imported row has not been relocated.
    fn matches_import_digest(&self) -> StorageResult<bool> {
        let RecordStamp { version, revision, modified_at } = self.packed.stamp;
        let record = Record { version, revision, modified_at, content: self.packed.decode_content()? };
        let import = ImportedVersion {
            record,
            is_delete_marker: self.packed.is_delete_marker(),
            ..ImportedVersion::default()
        };
        Ok(digest::hash_write(Condition::None, &Mutation::Import(import.into())) == self.compute_digest()?)
    }

    pub fn is_imported(&self) -> bool {
        matches!(self.digest, StoredDigest::Explicit(digest) | StoredDigest::Import(digest, _) if digest::is_import(digest))
    }
}
