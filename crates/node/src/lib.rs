//! Sans-I/O composition of one node.
//!
//! [`open_node`] recovers a disk into the parts that a host runs: the workers, the log writer and liveness.
//! The server runs each on its own thread, and the simulator runs the same parts on virtual time.

mod admission;
mod bulk_reads;
mod catalog_file;
mod checkpoint;
mod core_speed;
mod diagnosis;
mod disk;
mod duties;
mod effect;
mod exchange;
mod flow_control;
mod format_migration;
mod join;
mod link;
mod load;
mod log_writer;
mod open;
mod peer_frame;
mod read_job;
mod redirect;
mod salvage;
mod service;
mod settings;
mod shard;
mod shared_map;
mod superseded_file;
mod sync_monitor;
mod unreadable_disk;
mod worker;
mod worker_assignment;
mod worker_balance;

pub use admission::{AdmissionFilter, AdmissionLimit};
pub use core_speed::CoreSpeedEstimator;
pub use diagnosis::{RequestKind, SlowRequest, SlowRequests};
pub use disk::Disk;
pub use duties::DUTY_WORKER_INDEX;
pub use effect::*;
pub use exchange::Exchange;
pub use format_migration::find_unmigrated_map;
pub use join::{JOIN_INTERVAL, Joiner};
pub use link::MAX_SEND_WINDOW_BYTES;
pub use log_writer::LogWriter;
pub use open::{Node, OpenEngine, Opened, open_node};
pub use peer_frame::{MAX_PEER_FRAME_BYTES, PeerFrame};
pub use salvage::{Salvage, SalvageReport};
pub use settings::NodeSettings;
pub use shared_map::SharedMap;
pub use superseded_file::{SUPERSEDED_DIRECTORY_NAME, SUPERSEDED_FILE_EXTENSION, read_superseded_file};
pub use unreadable_disk::{SourceVerifier, can_rebuild_node};
pub use worker::{Worker, WorkerStatistics};
pub use worker_assignment::WorkerAssignment;
pub use zonemeta_replication::row_keys::POSITION_FAMILIES;
pub use zonemeta_replication::{BootMarker, ReplicationSettings, find_running_shard};
