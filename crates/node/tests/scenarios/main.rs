//! Scripted failure scenarios on virtual time. docs/guarantees.md maps each safety rule to its tests.

mod bad_requests;
mod bootstrap;
mod candidates;
mod catch_up;
mod crashes;
mod damaged_disks;
mod decoding;
mod discovery;
mod drain;
mod elections;
mod flow_control;
mod harness;
mod leases;
mod load;
mod moves;
mod preference;
mod quorum_recovery;
mod removal;
mod replacement;
mod rollbacks;
mod slow_disks;
mod slow_networks;
mod split_overlaps;
mod split_races;
mod splits;
mod writes;
