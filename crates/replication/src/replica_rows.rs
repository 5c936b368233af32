//! A replica's own rows in the engine. They are written atomically with the rows that they describe.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{DiskId, NodeId, ShardDescriptor, ShardId, codec};
use zonemeta_storage::{Engine, KeySpan, ScanStep, StorageError, StorageResult, WriteBatchBuilder};

use crate::ReplicaId;
use crate::archive::EntryArchive;
use crate::change_history::ChangeHistory;
use crate::log_record::EntryId;
use crate::membership::{Membership, Role};
use crate::range_claims::OldRows;
use crate::row_keys::REPLICA_FAMILY;

const HEADER_SUFFIX: u8 = 0;
const APPLIED_SUFFIX: u8 = 1;
const TOMBSTONE_SUFFIX: u8 = 2;
const HISTORY_SUFFIX: u8 = 3;
const OLD_ROWS_SUFFIX: u8 = 4;
/// Owns the rows that describe the whole node. No shard has this ID.
const NODE_SHARD_ID: ShardId = ShardId(u64::MAX);
/// Initial voters and the children of splits start after this entry. A replica at index 0 has never had rows.
pub(crate) const INITIAL_ENTRY: EntryId = EntryId { index: 1, term: 1 };

/// Changes rarely.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaHeader {
    pub replica_id: ReplicaId,
    pub descriptor: ShardDescriptor,
    pub membership: Membership,
    /// The entries that have split this shard, in order.
    pub split_entries: Vec<EntryId>,
    /// Set while the replica waits for a snapshot, and its rows need not be those of its applied entry. A running
    /// replica reads its `DataState` instead, whose transitions maintain this.
    #[serde(rename = "is_installing")]
    pub is_incomplete: bool,
}

/// Changes with every entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub entry: EntryId,
    pub machine_state: Bytes,
}

fn encode_row_key(shard_id: ShardId, suffix: u8) -> [u8; 10] {
    let mut key = [REPLICA_FAMILY; 10];
    key[1..9].copy_from_slice(&shard_id.0.to_be_bytes());
    key[9] = suffix;
    key
}

impl ReplicaHeader {
    pub fn put_row(&self, builder: &mut WriteBatchBuilder) {
        builder.put_row(&encode_row_key(self.descriptor.id, HEADER_SUFFIX), &codec::encode_stored(self));
    }
}

impl AppliedState {
    pub fn put_row(&self, shard_id: ShardId, builder: &mut WriteBatchBuilder) {
        builder.put_row(&encode_row_key(shard_id, APPLIED_SUFFIX), &codec::encode_stored(self));
    }
}

impl ChangeHistory {
    pub fn put_row(&self, shard_id: ShardId, builder: &mut WriteBatchBuilder) {
        builder.put_row(&encode_row_key(shard_id, HISTORY_SUFFIX), &codec::encode_stored(self));
    }
}

impl OldRows {
    pub fn put_row(&self, builder: &mut WriteBatchBuilder) {
        builder.put_row(&encode_row_key(NODE_SHARD_ID, OLD_ROWS_SUFFIX), &codec::encode_stored(self));
    }

    pub fn load_row(engine: &dyn Engine) -> StorageResult<OldRows> {
        let value = engine.get(&encode_row_key(NODE_SHARD_ID, OLD_ROWS_SUFFIX))?;
        Ok(value.map(|value| codec::decode(&value)).transpose()?.unwrap_or_default())
    }
}

pub(crate) fn load_history(engine: &dyn Engine, shard_id: ShardId) -> StorageResult<Option<ChangeHistory>> {
    let value = engine.get(&encode_row_key(shard_id, HISTORY_SUFFIX))?;
    Ok(value.map(|value| codec::decode(&value)).transpose()?)
}

/// Returns the keys of the replica's own rows.
pub(crate) fn get_own_span(shard_id: ShardId) -> KeySpan {
    (encode_row_key(shard_id, 0).into(), encode_row_key(shard_id, u8::MAX).into())
}

/// Replaces the replica's own rows by the record that it is removed.
pub(crate) fn put_tombstone(shard_id: ShardId, replica_id: ReplicaId, builder: &mut WriteBatchBuilder) {
    builder.delete_row(&encode_row_key(shard_id, HEADER_SUFFIX));
    let (start, end) = EntryArchive::ALL.build_span((shard_id, replica_id));
    builder.delete_range(&start, &end);
    builder.delete_row(&encode_row_key(shard_id, APPLIED_SUFFIX));
    builder.delete_row(&encode_row_key(shard_id, HISTORY_SUFFIX));
    builder
        .put_row(&encode_row_key(shard_id, TOMBSTONE_SUFFIX), &codec::encode_stored(&(shard_id, replica_id)));
}

fn read_values(engine: &dyn Engine, suffix: u8) -> StorageResult<Vec<Vec<u8>>> {
    let mut values = Vec::new();
    engine.scan_fully(&[REPLICA_FAMILY], &[REPLICA_FAMILY + 1], &mut |key, value| {
        if key.last() == Some(&suffix) {
            values.push(value.to_vec());
        }
        ScanStep::Continue
    })?;
    Ok(values)
}

pub(crate) fn load_tombstones(engine: &dyn Engine) -> StorageResult<Vec<(ShardId, ReplicaId)>> {
    read_values(engine, TOMBSTONE_SUFFIX)?.iter().map(|value| Ok(codec::decode(value)?)).collect()
}

/// Returns the state of every replica in `engine`. Blocks.
pub(crate) fn load_replicas(engine: &dyn Engine) -> StorageResult<Vec<(ReplicaHeader, AppliedState)>> {
    let encoded_headers = read_values(engine, HEADER_SUFFIX)?;
    let load_replica = |encoded_header: &Vec<u8>| {
        let header: ReplicaHeader = codec::decode(encoded_header)?;
        let shard_id = header.descriptor.id;
        let applied = engine
            .get(&encode_row_key(shard_id, APPLIED_SUFFIX))?
            .ok_or_else(|| StorageError::Corruption(format!("shard {shard_id} has no applied index")))?;
        Ok((header, codec::decode(&applied)?))
    };
    encoded_headers.iter().map(load_replica).collect()
}

pub fn has_replicas(engine: &dyn Engine) -> StorageResult<bool> {
    Ok(!load_replicas(engine)?.is_empty())
}

/// Durably creates the voters that `node_id` holds at bootstrap. `get_disk_id` returns the disk with which
/// a node consented to the bootstrap. Blocks.
pub fn create_initial_replicas<'a>(
    engine: &dyn Engine,
    node_id: NodeId,
    descriptors: impl Iterator<Item = &'a ShardDescriptor>,
    get_disk_id: impl Fn(NodeId) -> DiskId,
) -> StorageResult<()> {
    let mut builder = WriteBatchBuilder::default();
    for descriptor in descriptors {
        let mut membership = Membership::default();
        let ids: Vec<ReplicaId> = descriptor
            .nodes
            .iter()
            .map(|&id| membership.add_member(id, get_disk_id(id), Role::Voter))
            .collect();
        let Some(replica_id) = ids.into_iter().find(|id| id.get_node_id() == node_id) else { continue };
        ReplicaHeader {
            replica_id,
            descriptor: descriptor.clone(),
            membership,
            split_entries: Vec::new(),
            is_incomplete: false,
        }
        .put_row(&mut builder);
        AppliedState { entry: INITIAL_ENTRY, machine_state: Bytes::new() }
            .put_row(descriptor.id, &mut builder);
    }
    engine.write(&[builder.take_batch()])?;
    engine.flush()
}
