//! Delivery of one request to the node that can answer it.
//!
//! A *call* is one request. It makes *attempts*, separated by backoff. Within an attempt it makes *hops*:
//! each redirect, disconnect or suspicion sends another *copy* to another replica. The first reply to any
//! copy ends the call. While a route has no usable leader, its calls wait behind one *search*.

mod admission;
mod call;
mod copies;
mod dispatch;
mod inputs;
mod map_fetch;
mod peer;
mod peers;
mod redirects;
mod router;
mod routes;
mod search;
mod searches;
mod slot_index;
mod zone;

pub(crate) use self::call::{CallRequest, CallResult, Failure, Owner, build_retry_later};
pub(crate) use self::router::Router;
