//! The controller's rows. All are in the shard family; the first byte of the suffix names the kind.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketId, CatalogEntry, ClusterSettings, Credential, HoldState, NodeMode, RequestFences, ShardId,
    UpdateState, codec, declare_stored_types,
};
use zonemeta_replication::row_keys::encode_shard_key;
use zonemeta_storage::{RowReader, ScanStep, StorageResult};

use crate::counters::Counters;
use crate::retention::{RetentionState, StoredHold};
use crate::topology::{MapChange, Subject};

declare_stored_types!(
    "rows",
    [Counters, MapChange, Subject, RetentionState, StoredHold, StoredCredential],
    nested_enums = [zonemeta_protocol::CredentialRole, zonemeta_protocol::HoldKind, HoldState, NodeMode]
);

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct StoredCredential(pub Credential);

const SETTINGS_KIND: u8 = 1;
/// The latest change of each node and shard, with its version.
const MAP_CHANGE_KIND: u8 = 2;
const CATALOG_KIND: u8 = 3;
/// The updates of the last bucket of each name that had any.
const BUCKET_UPDATES_KIND: u8 = 4;
const PENDING_FENCES_KIND: u8 = 8;
const CLUSTER_VERSION_KIND: u8 = 12;
/// The era of the catalog's entries, and the latest era that every shard has committed.
const ERAS_KIND: u8 = 16;
const RECOVERY_TIME_KIND: u8 = 17;
const LEGACY_COUNTERS_KIND: u8 = 20;
const CHANGE_COUNT_KIND: u8 = 24;
const CHANGE_TOKENS_KIND: u8 = 25;
const REMOVED_ADDRESS_KIND: u8 = 28;
const RETENTION_KIND: u8 = 36;
const HOLD_KIND: u8 = 37;
const CREDENTIAL_KIND: u8 = 44;

/// A key and a value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

pub(crate) struct StoredState {
    pub settings: ClusterSettings,
    pub cluster_version: Option<u32>,
    pub legacy_counters: Counters,
    pub change_count: u64,
    pub change_tokens: BTreeMap<u64, u64>,
    pub removed_addresses: Vec<String>,
    pub eras: (u64, u64),
    pub recovered_at_ms: u64,
    pub map_changes: Vec<(u64, MapChange)>,
    /// Without their signatures.
    pub entries: Vec<CatalogEntry>,
    pub pending_fences: Vec<(String, RequestFences)>,
    pub retention: codec::Tagged<RetentionState>,
    pub holds: Vec<codec::Tagged<StoredHold>>,
    pub credentials: Vec<codec::Tagged<StoredCredential>>,
}

fn encode_row_key(kind: u8, name: &[u8]) -> Vec<u8> {
    encode_shard_key(ShardId::CONTROLLER, &[&[kind], name].concat())
}

/// The fences and the purged times are stored only if there are any.
pub(crate) fn encode_entry(entry: &CatalogEntry) -> Row {
    let CatalogEntry {
        name,
        version,
        current,
        deleted,
        purged,
        purged_times,
        fences,
        signature: _,
        updates: _,
    } = entry;
    let mut value = codec::encode_stored(&(name, version, current, deleted, purged));
    if *fences != RequestFences::default() || purged_times.is_some() {
        codec::encode_stored_into(fences, &mut value);
    }
    purged_times.inspect(|times| codec::encode_stored_into(times, &mut value));
    (encode_row_key(CATALOG_KIND, name.as_bytes()), value)
}

fn decode_entry(value: &[u8]) -> Result<CatalogEntry, codec::DecodeError> {
    let ((name, version, current, deleted, purged), remainder) = codec::decode_prefix(value)?;
    let (fences, remainder) =
        if remainder.is_empty() { Default::default() } else { codec::decode_prefix(remainder)? };
    let purged_times = if remainder.is_empty() { None } else { Some(codec::decode_prefix(remainder)?.0) };
    Ok(CatalogEntry {
        name,
        version,
        current,
        deleted,
        purged,
        purged_times,
        fences,
        ..CatalogEntry::default()
    })
}

pub(crate) fn encode_updates(entry: &CatalogEntry) -> Option<Row> {
    let bucket = entry.current.as_ref().filter(|_| entry.updates != UpdateState::default())?;
    let value = codec::encode_stored(&(bucket.layout.bucket_id, codec::Tagged(&entry.updates)));
    Some((encode_row_key(BUCKET_UPDATES_KIND, entry.name.as_bytes()), value))
}

pub(crate) fn load_entries(reader: &dyn RowReader) -> StorageResult<Vec<CatalogEntry>> {
    let mut entries = decode_rows(reader, CATALOG_KIND, decode_entry)?;
    let mut updates: BTreeMap<BucketId, codec::Tagged<UpdateState>> =
        load_rows(reader, BUCKET_UPDATES_KIND)?.into_iter().collect();
    for entry in &mut entries {
        let stored = entry.current.as_ref().and_then(|bucket| updates.remove(&bucket.layout.bucket_id));
        entry.updates = stored.unwrap_or_default().0;
    }
    Ok(entries)
}

pub(crate) fn encode_fences(name: &str, fences: &RequestFences) -> Row {
    (encode_row_key(PENDING_FENCES_KIND, name.as_bytes()), codec::encode_stored(&(name, fences)))
}

pub(crate) fn encode_settings(settings: &ClusterSettings) -> Row {
    (encode_row_key(SETTINGS_KIND, &[]), codec::encode_stored(settings))
}

pub(crate) fn encode_cluster_version(version: u32) -> Row {
    (encode_row_key(CLUSTER_VERSION_KIND, &[]), codec::encode_stored(&version))
}

pub(crate) fn encode_legacy_counters(counters: &Counters) -> Row {
    (encode_row_key(LEGACY_COUNTERS_KIND, &[]), codec::encode_stored(counters))
}

pub(crate) fn encode_change_count(change_count: u64) -> Row {
    (encode_row_key(CHANGE_COUNT_KIND, &[]), codec::encode_stored(&change_count))
}

pub(crate) fn encode_change_tokens(change_tokens: &BTreeMap<u64, u64>) -> Row {
    (encode_row_key(CHANGE_TOKENS_KIND, &[]), codec::encode_stored(change_tokens))
}

pub(crate) fn encode_removed_address(address: &str) -> Row {
    (encode_row_key(REMOVED_ADDRESS_KIND, address.as_bytes()), codec::encode_stored(address))
}

pub(crate) fn encode_eras(catalog_era: u64, completed_era: u64) -> Row {
    (encode_row_key(ERAS_KIND, &[]), codec::encode_stored(&(catalog_era, completed_era)))
}

pub(crate) fn encode_recovery_time(time_ms: u64) -> Row {
    (encode_row_key(RECOVERY_TIME_KIND, &[]), codec::encode_stored(&time_ms))
}

pub(crate) fn encode_map_change(change: &(u64, MapChange)) -> Row {
    (
        encode_row_key(MAP_CHANGE_KIND, &codec::encode_stored(&change.1.get_subject())),
        codec::encode_stored(change),
    )
}

pub(crate) fn encode_retention_state(state: &RetentionState) -> Row {
    (encode_row_key(RETENTION_KIND, &[]), codec::encode_stored(&codec::Tagged(state)))
}

pub(crate) fn encode_hold_key(hold_id: u64) -> Vec<u8> {
    encode_row_key(HOLD_KIND, &hold_id.to_be_bytes())
}

pub(crate) fn encode_hold(stored: &StoredHold) -> Row {
    (encode_hold_key(stored.hold.hold_id), codec::encode_stored(&codec::Tagged(stored)))
}

pub(crate) fn encode_credential(credential: &Credential) -> Row {
    (
        encode_row_key(CREDENTIAL_KIND, credential.name.as_bytes()),
        codec::encode_stored(&codec::Tagged(StoredCredential(credential.clone()))),
    )
}

pub(crate) fn read_credential(reader: &dyn RowReader, name: &str) -> StorageResult<Option<Credential>> {
    let value = reader.get(&encode_row_key(CREDENTIAL_KIND, name.as_bytes()))?;
    let stored = value.map(|value| codec::decode::<codec::Tagged<StoredCredential>>(&value)).transpose()?;
    Ok(stored.map(|stored| stored.0.0))
}

pub(crate) fn load_state(reader: &dyn RowReader) -> StorageResult<StoredState> {
    Ok(StoredState {
        settings: load_rows(reader, SETTINGS_KIND)?.pop().unwrap_or_default(),
        cluster_version: load_rows(reader, CLUSTER_VERSION_KIND)?.pop(),
        legacy_counters: load_rows(reader, LEGACY_COUNTERS_KIND)?.pop().unwrap_or_default(),
        change_count: load_rows(reader, CHANGE_COUNT_KIND)?.pop().unwrap_or_default(),
        change_tokens: load_rows(reader, CHANGE_TOKENS_KIND)?.pop().unwrap_or_default(),
        removed_addresses: load_rows(reader, REMOVED_ADDRESS_KIND)?,
        recovered_at_ms: load_rows(reader, RECOVERY_TIME_KIND)?.pop().unwrap_or_default(),
        eras: load_rows(reader, ERAS_KIND)?.pop().unwrap_or_default(),
        map_changes: load_rows(reader, MAP_CHANGE_KIND)?,
        entries: load_entries(reader)?,
        pending_fences: load_rows(reader, PENDING_FENCES_KIND)?,
        retention: load_rows(reader, RETENTION_KIND)?.pop().unwrap_or_default(),
        holds: load_rows(reader, HOLD_KIND)?,
        credentials: load_rows(reader, CREDENTIAL_KIND)?,
    })
}

fn load_rows<T: serde::de::DeserializeOwned>(reader: &dyn RowReader, kind: u8) -> StorageResult<Vec<T>> {
    decode_rows(reader, kind, |value| codec::decode(value))
}

fn decode_rows<T>(
    reader: &dyn RowReader,
    kind: u8,
    decode_value: fn(&[u8]) -> Result<T, codec::DecodeError>,
) -> StorageResult<Vec<T>> {
    let mut values = Vec::new();
    reader.scan_fully(&encode_row_key(kind, &[]), &encode_row_key(kind + 1, &[]), &mut |_, value| {
        values.push(decode_value(value));
        ScanStep::Continue
    })?;
    Ok(values.into_iter().collect::<Result<_, _>>()?)
}
