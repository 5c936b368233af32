//! Identifiers, records, key encoding, limits, errors and the wire schema.
//!
//! There are two request layers. An [`Operation`] is what an application asks of a client. The client
//! turns it into one or more [`Request`]s, each addressed to a node.

mod administration;
mod bucket_signature;
mod catalog;
pub mod codec;
mod disk_fullness;
mod error;
mod forwarding;
mod ids;
pub mod limits;
mod list_entry;
mod mutation;
mod node_info;
mod object_model;
mod operation;
mod packed_record;
mod plan;
mod planning;
mod position;
mod processor_load;
mod record;
mod recovery;
mod request_fences;
mod request_header;
mod request_id;
mod shard_request;
mod status;
mod time;
mod topology;
mod traffic;
mod version;
mod wire;
mod write_pacer;

pub use administration::*;
pub use bucket_signature::*;
pub use catalog::*;
pub use disk_fullness::*;
pub use error::*;
pub use forwarding::EncodedOperation;
pub use ids::*;
pub use list_entry::*;
pub use mutation::*;
pub use node_info::*;
pub use object_model::*;
pub use operation::*;
pub use packed_record::*;
pub use plan::*;
pub use planning::*;
pub use position::*;
pub use processor_load::*;
pub use record::*;
pub use recovery::*;
pub use request_fences::*;
pub use request_header::*;
pub use request_id::*;
pub use shard_request::*;
pub use status::*;
pub use time::*;
pub use topology::*;
pub use traffic::*;
pub use version::*;
pub use wire::*;
pub use write_pacer::*;
