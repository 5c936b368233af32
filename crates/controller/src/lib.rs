//! The control state machine: node registry, shard map and bucket catalog.
