//! Shard placement from the cluster topology.
