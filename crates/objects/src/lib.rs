//! The object state machine: evaluates a request into a result and row changes.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `machine` | Dispatch, gets, and the machine state |
//! | `validation` | Checks of untrusted requests |
//! | `lookup` | Reads the rows that a write needs, one request per key at a time |
//! | `write` | Deduplication, conditions and the resulting row changes |
//! | `buckets` | Bucket fences, tombstones and the emptiness check |
//! | `scan` | One bounded scan of a stripe |
//! | `pipeline`, `in_flight` | Unapplied proposals, their rows, and the responses that wait for them |
//! | `shard_time`, `sweep` | Request ID expiry, and the purge of expired outcomes |
//! | `rows`, `garbage`, `outcome_filter` | Row formats, superseded locations, avoidable lookups |

mod buckets;
mod garbage;
mod in_flight;
mod lookup;
mod machine;
mod outcome_filter;
mod pipeline;
pub mod rows;
mod scan;
mod shard_time;
mod sweep;
mod validation;
mod write;

pub use machine::{ObjectMachine, ObjectSettings};
