//! The operations on shards and nodes.

use zonemeta_protocol::{
    BucketId, ClusterStatus, HotBucket, HotKey, HotKeys, NodeStatus, Operation, PlacementRequest, ShardId,
    ShardStatus,
};

use super::define_endpoints;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::define_request;

define_endpoints! {
    "locate_key"(LocateKeyRequest), LocateKey -> Shard: Shard { shard_id } => shard_id;
    "split_shard"(SplitShardRequest), SplitShard -> Shard: Shard { shard_id } => shard_id;
    "get_status"(GetStatusRequest), GetStatus -> ClusterStatus: Status(status) => status;
    "get_hot_keys"(GetHotKeysRequest), GetHotKeys -> HotKeys: HotKeys(hot_keys) => *hot_keys;
    "get_placement"(GetPlacementRequest);
}

define_request! { SplitShardRequest { bucket: String, key: String } => Operation::SplitShard { bucket, key } }

define_request! { LocateKeyRequest { bucket: String, key: String } => Operation::LocateKey { bucket, key } }

define_request! { json_only GetPlacementRequest {} => Operation::from(PlacementRequest::GetStatus { change: None }) }

define_request! { GetStatusRequest {} => Operation::GetStatus }

define_request! { GetHotKeysRequest {} => Operation::GetHotKeys }

convert_values! {
    BucketId => u32: |id| id.0;
    ShardId => proto::Shard: |id| proto::Shard { shard_id: id.0 };
    ShardStatus => Option<proto::ShardStatus>: |status| Some(status.convert()?);
}

convert_fields! {
    NodeStatus => proto::NodeStatus { id, zone, address, is_live }
    ShardStatus => proto::ShardStatus {
        id, leader, successor, voters, learners, standbys, awaited_nodes, repair_bytes, repair_time_s
    }
    ClusterStatus => proto::ClusterStatus { nodes, controller, shards }
    HotKey => proto::HotKey { bucket, bucket_id, key, shard_id, node_id, read_count, write_count }
    HotBucket => proto::HotBucket { bucket, bucket_id, read_count, write_count, scan_count, rejection_count }
    HotKeys => proto::HotKeys { window_s, keys, buckets, missing_nodes }
}
