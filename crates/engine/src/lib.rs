//! The RocksDB state engine.
