//! Node heartbeats, support epochs and disk witnesses.
//!
//! Each pair of nodes that share a shard exchanges [`Heartbeat`]s, whatever the number of shards. Nothing
//! here waits for a disk or a worker. Heartbeats establish three things:
//!
//! - **Liveness.** A peer has failed once it is silent for longer than the observed delay explains.
//! - **Support.** A node that supports a peer promises, until the support expires, neither to vote nor to
//!   campaign in shards where it has bound that peer's term to the support's epoch. Expired support never
//!   resumes under the same epoch. Leaders build their leases from these promises.
//! - **Witnesses.** A node remembers how far each peer's log was durable. A peer whose disk has since lost
//!   that position learns so before anyone accepts a message from it.

mod disk_health;
mod first_contacts;
mod heartbeat;
mod leader_shedding;
mod network_health;
mod peer;
mod peer_views;
mod probe;
mod suspension;
mod tracker;
mod view;
mod wall_clock;
mod witness;

use std::time::Duration;

pub use first_contacts::FirstContacts;
pub use heartbeat::*;
pub use leader_shedding::ProcessorCondition;
pub use peer_views::PeerViews;
pub use probe::*;
pub use suspension::*;
pub use tracker::*;
pub use view::*;
pub use wall_clock::*;
pub use witness::*;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// The longest promise of support, and the shortest failure timeout. Up to two heartbeat intervals pass before the
/// holder learns of an extension, so after the drift margin a lease needs a round trip below about 300 ms.
pub const SUPPORT_DURATION: Duration = Duration::from_millis(500);
/// The holder shortens support by this fraction. No leases overlap while monotonic clock rates differ by less.
/// A time daemon can slew `CLOCK_BOOTTIME` by 10% in either direction, and chrony's default limit is 8.3%.
pub const DRIFT_MARGIN: f64 = 0.2;
/// A worker that is silent for this long, or a log write that takes this long, is hung. A write can queue
/// behind one sync before its own, so syncs of up to half of this are merely slow.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A peer that no replica on either side needs gets heartbeats for this long. It is dropped once its support
/// has expired too.
pub const PEER_RETENTION: Duration = Duration::from_secs(10);
/// A node with this many peers adds only those that its own replicas need.
pub const MAX_PEER_COUNT: usize = 256;
/// Workers send a frame to each peer at least this often.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A data connection that delivers no frame for this long is broken.
pub const DATA_TIMEOUT: Duration = Duration::from_secs(2);
