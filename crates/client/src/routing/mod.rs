//! Delivery of one request to the node that can answer it.
//!
//! A *call* is one request. It makes *attempts*, separated by backoff. Within an attempt it makes *hops*:
//! each redirect, disconnect or suspicion sends another *copy* to another replica. The first reply to any
//! copy ends the call. While a route has no usable leader, its calls wait behind one *search*.

mod admission;
pub(crate) mod call;
mod copies;
mod dispatch;
mod endpoints;
mod host_names;
mod inputs;
mod map_fetch;
mod map_refresh;
mod peer;
mod peers;
pub(crate) mod prefetch;
mod redirects;
mod relays;
pub(crate) mod router;
mod routes;
mod search;
mod searches;
mod slot_index;
mod tokens;
mod waiters;
mod zone;
