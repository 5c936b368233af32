//! The controller's rows. All are in the shard family; the first byte of the suffix names the kind.

use zonemeta_protocol::{CatalogEntry, ClusterSettings, ShardId, codec};
use zonemeta_replication::row_keys::encode_shard_key;
use zonemeta_storage::{RowReader, ScanStep, StorageResult};

use crate::topology::MapChange;

const SETTINGS_KIND: u8 = 1;
/// The latest change of each node and shard, with its version.
const MAP_CHANGE_KIND: u8 = 2;
const CATALOG_KIND: u8 = 3;

/// A key and a value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

pub(crate) struct StoredState {
    pub settings: ClusterSettings,
    pub map_changes: Vec<(u64, MapChange)>,
    pub entries: Vec<CatalogEntry>,
}

fn encode_row_key(kind: u8, name: &[u8]) -> Vec<u8> {
    encode_shard_key(ShardId::CONTROLLER, &[&[kind], name].concat())
}

pub(crate) fn encode_entry(entry: &CatalogEntry) -> Row {
    (encode_row_key(CATALOG_KIND, entry.name.as_bytes()), codec::encode(entry))
}

pub(crate) fn encode_settings(settings: &ClusterSettings) -> Row {
    (encode_row_key(SETTINGS_KIND, &[]), codec::encode(settings))
}

pub(crate) fn encode_map_change(change: &(u64, MapChange)) -> Row {
    (encode_row_key(MAP_CHANGE_KIND, &codec::encode(&change.1.get_subject())), codec::encode(change))
}

pub(crate) fn load_state(reader: &dyn RowReader) -> StorageResult<StoredState> {
    Ok(StoredState {
        settings: load_rows(reader, SETTINGS_KIND)?.pop().unwrap_or_default(),
        map_changes: load_rows(reader, MAP_CHANGE_KIND)?,
        entries: load_rows(reader, CATALOG_KIND)?,
    })
}

fn load_rows<T: serde::de::DeserializeOwned>(reader: &dyn RowReader, kind: u8) -> StorageResult<Vec<T>> {
    let mut values = Vec::new();
    reader.scan_fully(&encode_row_key(kind, &[]), &encode_row_key(kind + 1, &[]), &mut |_, value| {
        values.push(codec::decode(value));
        ScanStep::Continue
    })?;
    Ok(values.into_iter().collect::<Result<_, _>>()?)
}
