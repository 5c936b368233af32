//! The controller's machine state: the last value of each kind of ID, and the epoch whose ranges they are in.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{BucketId, CONTROLLER_COUNTS_PER_ERA, EpochStatus, Error, RecoveryEpoch, ShardId};
use zonemeta_storage::StorageResult;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub catalog_version: u64,
    pub last_bucket_id: u32,
    pub map_version: u64,
    pub last_shard_id: u64,
    /// `None`, and not stored, below cluster version 7.
    #[serde(skip)]
    pub epoch_status: Option<EpochStatus>,
}

impl Counters {
    pub fn decode(machine_state: &[u8]) -> StorageResult<Counters> {
        if machine_state.is_empty() {
            return Ok(Counters::default());
        }
        let (mut counters, remainder): (Counters, _) = codec::decode_prefix(machine_state)?;
        if !remainder.is_empty() {
            counters.epoch_status = Some(codec::decode::<Tagged<EpochStatus>>(remainder)?.0);
        }
        Ok(counters)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode_stored(self);
        self.epoch_status.inspect(|&status| codec::encode_stored_into(&Tagged(status), &mut bytes));
        bytes
    }

    /// Returns the era of the controller's latest recovery.
    pub fn get_era(&self) -> u64 {
        self.catalog_version / CONTROLLER_COUNTS_PER_ERA
    }

    pub fn find_epoch(&self) -> Option<RecoveryEpoch> {
        self.epoch_status.map(|status| status.epoch)
    }

    pub fn enter_epoch(&mut self, epoch: RecoveryEpoch) {
        let status = self.epoch_status.get_or_insert_default();
        status.epoch = status.epoch.max(epoch);
        self.last_bucket_id = self.last_bucket_id.max(*epoch.get_bucket_ids().start());
        for counter in [&mut self.map_version, &mut self.last_shard_id] {
            *counter = (*counter).max(*epoch.get_shard_ids().start());
        }
    }

    pub fn allocate_bucket_id(&mut self) -> Result<BucketId, Error> {
        let max_id = self.find_epoch().map_or(u32::MAX, |epoch| *epoch.get_bucket_ids().end());
        if self.last_bucket_id >= max_id {
            return Err(Error::invalid_argument(format!(
                "bucket ID {max_id} is the last of its recovery epoch; run `zonemeta admin advance-epoch`"
            )));
        }
        self.last_bucket_id += 1;
        Ok(BucketId(self.last_bucket_id))
    }

    pub fn allocate_shard_id(&mut self) -> ShardId {
        self.last_shard_id += 1;
        let max_id = self.find_epoch().map_or(u64::MAX, |epoch| *epoch.get_shard_ids().end());
        assert!(self.last_shard_id <= max_id, "2^36 splits have used the epoch's shard IDs up to {max_id}");
        ShardId(self.last_shard_id)
    }
}
