//! The controller's rows. All are in the shard family; the first byte of the suffix names the kind.

use zonemeta_protocol::{CatalogEntry, ClusterMap, ShardDescriptor, ShardId, codec};
use zonemeta_replication::row_keys::encode_shard_key;
use zonemeta_storage::{RowReader, ScanStep, StorageError, StorageResult};

/// The cluster ID and map version. It is written last, so the map is complete if it exists.
const MAP_HEADER_KIND: u8 = 0;
const NODE_KIND: u8 = 1;
const SHARD_KIND: u8 = 2;
const CATALOG_KIND: u8 = 3;

/// A key and a value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

pub(crate) struct StoredState {
    pub map: Option<ClusterMap>,
    pub entries: Vec<CatalogEntry>,
}

fn encode_row_key(kind: u8, name: &[u8]) -> Vec<u8> {
    encode_shard_key(ShardId::CONTROLLER, &[&[kind], name].concat())
}

pub(crate) fn encode_entry(entry: &CatalogEntry) -> Row {
    (encode_row_key(CATALOG_KIND, entry.name.as_bytes()), codec::encode(entry))
}

pub(crate) fn encode_map(map: &ClusterMap) -> impl Iterator<Item = Row> {
    let nodes = map
        .nodes
        .iter()
        .map(|node| (encode_row_key(NODE_KIND, &node.id.0.to_be_bytes()), codec::encode(node)));
    let shards = map
        .iter_groups()
        .map(|shard| (encode_row_key(SHARD_KIND, &shard.id.0.to_be_bytes()), codec::encode(shard)));
    let header = (encode_row_key(MAP_HEADER_KIND, &[]), codec::encode(&(map.cluster_id, map.version)));
    nodes.chain(shards).chain([header])
}

pub(crate) fn load_state(reader: &dyn RowReader) -> StorageResult<StoredState> {
    Ok(StoredState { map: load_map(reader)?, entries: load_rows(reader, CATALOG_KIND)? })
}

fn load_map(reader: &dyn RowReader) -> StorageResult<Option<ClusterMap>> {
    let Some((cluster_id, version)) = load_rows(reader, MAP_HEADER_KIND)?.pop() else { return Ok(None) };
    let mut groups = load_rows::<ShardDescriptor>(reader, SHARD_KIND)?.into_iter();
    let controller = groups
        .next()
        .filter(|group| group.id == ShardId::CONTROLLER)
        .ok_or_else(|| StorageError::Corruption("the stored shard map has no controller row".to_owned()))?;
    let mut shards: Vec<ShardDescriptor> = groups.collect();
    shards.sort_by(|left, right| left.range.start.cmp(&right.range.start));
    Ok(Some(ClusterMap { cluster_id, version, nodes: load_rows(reader, NODE_KIND)?, controller, shards }))
}

fn load_rows<T: serde::de::DeserializeOwned>(reader: &dyn RowReader, kind: u8) -> StorageResult<Vec<T>> {
    let mut values = Vec::new();
    reader.scan_fully(&encode_row_key(kind, &[]), &encode_row_key(kind + 1, &[]), &mut |_, value| {
        values.push(codec::decode(value));
        ScanStep::Continue
    })?;
    Ok(values.into_iter().collect::<Result<_, _>>()?)
}
