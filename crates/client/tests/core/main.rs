//! Scripted tests of `ClientCore`: each test plays the nodes, on virtual time.

mod buckets;
mod deletion;
mod failover;
mod harness;
mod map;
mod outcomes;
mod retries;
mod status;
