//! The zonemeta client: routing, batching, retries and listing.
//!
//! Applications use the asynchronous [`Client`]. It is a thin host around [`ClientCore`], which holds all
//! protocol logic and performs no I/O, so the deterministic simulator runs the same code.

mod batch;
mod bootstrap;
mod bucket_cache;
mod bucket_shares;
mod buckets;
mod client;
mod client_core;
mod clock;
mod config;
mod connection;
mod connections;
mod driver;
mod effects;
mod errors;
mod flow;
mod forwarding;
mod identification;
mod keys;
mod listing;
mod operation_label;
mod operation_memory;
mod operations;
mod options;
mod poll_schedule;
mod prefetch;
mod ready_queue;
#[doc(hidden)]
pub mod recovery;
mod request_pacing;
mod routing;
mod shared_reads;
mod shared_timer;
mod socket;
mod tasks;
mod timer_wheel;
mod traffic;
mod validation;
mod wakeup_timer;

pub use bootstrap::Bootstrap;
pub use client::{Client, generate_request_id};
pub use client_core::ClientCore;
pub use clock::set_wall_clock_error;
pub use config::{ClientConfig, Completion};
pub use effects::{ConnectionId, Disconnect, Effect, OperationId};
pub use forwarding::{ForwardedRequest, Forwarder, PROXY_REFUSAL, ReplySink, find_proxy_error};
pub use identification::confirm_cluster;
pub use listing::ListingMerge;
pub use operation_label::OperationLabel;
pub use operations::ChangeReader;
pub use operations::Paginator;
pub use options::{AttemptCounts, CoreSettings, Options, RetryPolicy};
pub use tasks::find_garbage_bucket_id;
pub use traffic::{Traffic, TrafficCounter};
pub use zonemeta_transport::{TlsContext as ClientTls, TlsFiles};
