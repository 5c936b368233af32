//! The object state machine: evaluates a request into a result and row changes.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `machine` | Dispatch and gets |
//! | `validation` | Checks of untrusted requests |
//! | `lookup` | Reads the rows that a write needs, one request per key at a time |
//! | `related_rows` | The history, upload and part rows that some writes also need |
//! | `write`, `conditions` | Deduplication and conditions |
//! | `relocated_bytes` | What a record keeps so that no put undoes a relocation |
//! | `records`, `versions`, `imports`, `uploads` | The evaluation of each kind of write |
//! | `key_change` | The row changes of every change of a key's versions and parts |
//! | `change_feed`, `commit_clock`, `caller_lead` | The log of those changes, and the replicated clock that orders it |
//! | `lifecycle` | Expiry by the rules of a bucket |
//! | `usage`, `quotas` | The counters of those changes, and the limits on them |
//! | `version_counter` | The next version, and the recovery epoch that bounds it |
//! | `garbage`, `garbage_scan`, `garbage_ages`, `extents` | Listing and acknowledgement of released locations |
//! | `retention_policy` | Garbage holds, and the retention periods of the cluster |
//! | `tombstones`, `tombstone_retention` | What an import may not restore unasked, and for how long that is known |
//! | `buckets` | Bucket fences, tombstones and the emptiness check |
//! | `bucket_table`, `descriptor_map`, `bucket_archive` | The stored descriptors, their form in memory, and that of deleted buckets |
//! | `reconciliation` | The catalog's bucket IDs after a recovery from a lost quorum |
//! | `scan`, `version_reads`, `upload_reads` | Bounded scans of a stripe, and reads of versions and parts |
//! | `bulk_scan`, `object_scan` | The pages of partitions |
//! | `pipeline`, `in_flight` | Unapplied proposals, their rows, and the responses that wait for them |
//! | `shard_time`, `used_times`, `sweep` | Request ID expiry, and the purge of expired outcomes |
//! | `rows`, `record_row`, `digest`, `machine_state`, `stored_types` | Stored formats |
//! | `memory` | The reservations of large results and large replaced rows |
//! | `outcome_filter`, `empty_ranges`, `history_free_ranges`, `directory_cache` | Avoidable lookups and scans |

mod bucket_archive;
mod bucket_table;
mod buckets;
mod bulk_scan;
mod caller_lead;
mod change_feed;
mod commit_clock;
mod conditions;
mod descriptor_exchange;
mod descriptor_map;
mod digest;
mod directory_cache;
mod empty_ranges;
mod extents;
mod garbage;
mod garbage_ages;
mod garbage_scan;
mod history_free_ranges;
mod imports;
mod in_flight;
mod key_change;
mod lifecycle;
mod lookup;
mod machine;
mod machine_state;
mod memory;
mod object_scan;
mod outcome_filter;
mod pipeline;
mod quotas;
mod reconciliation;
mod record_row;
mod records;
mod related_rows;
mod relocated_bytes;
mod retention_policy;
pub mod rows;
mod scan;
mod shard_time;
mod stored_types;
mod sweep;
mod tombstone_retention;
mod tombstones;
mod upload_reads;
mod uploads;
mod usage;
mod validation;
mod version_counter;
mod version_reads;
mod versions;
mod write;

pub use bucket_table::{copy_stripe_rows, read_versioned_bucket_ids};
pub use change_feed::ChangeLogBudget;
pub use lifecycle::LifecyclePacer;
pub use machine::{ObjectMachine, ObjectSettings};
pub use machine_state::{build_state_without_rows, recover_machine_state};
pub use memory::RequestMemory;
pub use record_row::RecordRow;
pub use relocated_bytes::RelocatedBytes;
pub use tombstones::is_tombstone_key;
pub use version_reads::decode_version_row;
