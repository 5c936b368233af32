//! The zonemeta client: routing, batching, retries and listing.
//!
//! Applications use the asynchronous [`Client`]. It is a thin host around [`ClientCore`], which holds all
//! protocol logic and performs no I/O, so the deterministic simulator runs the same code.

mod batch;
mod buckets;
mod client;
mod client_core;
mod clock;
mod connection;
mod driver;
mod effects;
mod flow;
mod keys;
mod listing;
mod object_model;
mod options;
mod request_pacing;
mod routing;
mod tasks;
mod timer_wheel;
mod traffic;
mod validation;

pub use client::{Client, ClientConfig, Completion, Paginator, generate_request_id};
pub use client_core::ClientCore;
pub use clock::set_wall_clock_error;
pub use effects::{ConnectionId, Disconnect, Effect, OperationId};
pub use listing::ListingMerge;
pub use options::{AttemptCounts, CoreSettings, Options, RetryPolicy};
pub use traffic::{Traffic, TrafficCounter};
pub use zonemeta_transport::{TlsContext as ClientTls, TlsFiles};
