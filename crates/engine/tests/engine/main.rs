//! Tests the engine through its public interface.

mod concurrency;
mod corruption;
mod crashes;
mod differential;
mod maintenance;
mod memory;
mod space;
mod support;
mod transfer;
