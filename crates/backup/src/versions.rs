//! Applies logged changes to the versions of one key, as its shard has.

use std::collections::BTreeMap;

use zonemeta_objects::RelocatedBytes;
use zonemeta_protocol::{
    ChangeType, Error, ImportedVersion, PackedRecord, Record, RecordStamp, codec, split_relocated_bytes,
};

use crate::{StoredChange, describe_damage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub record: Record,
    pub is_delete_marker: bool,
    /// A scan has them, and the changes imply the later ones.
    pub relocated_bytes: Option<RelocatedBytes>,
}

/// By version.
pub(crate) type Versions = BTreeMap<u64, Version>;

impl Version {
    pub fn into_import(self) -> ImportedVersion {
        let Version { record, is_delete_marker, relocated_bytes } = self;
        let relocated_bytes = relocated_bytes.as_ref().map(codec::encode).unwrap_or_default().into();
        ImportedVersion { record, is_delete_marker, relocated_bytes, restore_deleted: true }
    }

    pub(crate) fn add_relocated_bytes(&mut self, added: Option<RelocatedBytes>) {
        self.relocated_bytes = RelocatedBytes::merge_bytes(self.relocated_bytes.take(), added);
    }
}

pub fn decode_version(bytes: &[u8]) -> Result<Version, Error> {
    let describe_error = |error| describe_damage("a record", error);
    let (relocated_bytes, packed) = split_relocated_bytes(bytes).map_err(describe_error)?;
    let packed = PackedRecord::parse_bytes(packed).map_err(describe_error)?;
    let RecordStamp { version, revision, modified_at } = packed.stamp;
    let record =
        Record { version, revision, modified_at, content: packed.decode_content().map_err(describe_error)? };
    let relocated_bytes =
        RelocatedBytes::decode_field(relocated_bytes).map_err(|error| describe_damage("a record", error))?;
    Ok(Version { record, is_delete_marker: packed.is_delete_marker(), relocated_bytes })
}

pub(crate) fn find_current_record(versions: &Versions) -> Option<&Record> {
    versions.values().next_back().filter(|version| !version.is_delete_marker).map(|version| &version.record)
}

/// `versions` can reflect `change` and later ones already, because a scan is no snapshot.
pub(crate) fn apply_change(versions: &mut Versions, change: &StoredChange) -> Result<(), Error> {
    let removed = change.removed_version.and_then(|version| versions.remove(&version));
    if change.record.is_empty() {
        if let Some(removed) = removed.filter(|_| change.change_type == ChangeType::DeleteVersion)
            && let Some((_, preceding)) = versions.range_mut(..removed.record.version).next_back()
        {
            preceding.add_relocated_bytes(removed.relocated_bytes);
        }
        return Ok(());
    }
    let mut after = decode_version(&change.record)?;
    let Record { version, revision, ref content, .. } = after.record;
    let mut released = None;
    if let Some(before) = versions.remove(&version) {
        if before.record.revision < revision {
            released = RelocatedBytes::from_relocation(&before.record.content.locations, &content.locations);
        }
        after.relocated_bytes = RelocatedBytes::merge_bytes(before.relocated_bytes, released.clone());
    } else if let Some(before) =
        removed.as_ref().or(versions.range(..version).next_back().map(|(_, before)| before))
        && !(before.is_delete_marker || after.is_delete_marker)
    {
        after.relocated_bytes = (before.relocated_bytes.clone()).and_then(|relocated| {
            relocated.select_inherited(&before.record.content.locations, &content.locations)
        });
    }
    if let Some((_, newest)) = versions.range_mut(version..).next_back() {
        newest.add_relocated_bytes(released);
    }
    versions.insert(version, after);
    Ok(())
}
