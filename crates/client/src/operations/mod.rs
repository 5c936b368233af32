//! The typed methods of [`crate::Client`], in one module for each family of operations.

mod buckets;
mod changes;
mod garbage;
mod holds;
mod listings;
mod objects;
mod partitions;
mod uploads;

pub use self::changes::ChangeReader;
pub use self::listings::Paginator;
