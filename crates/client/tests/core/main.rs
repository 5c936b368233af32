//! Scripted tests of `ClientCore`: each test plays the nodes, on virtual time.

mod bucket_updates;
mod buckets;
mod catalog_loading;
mod changes;
mod congestion;
mod deletion;
mod failover;
mod fleet;
mod garbage;
mod harness;
mod host_names;
mod hot_keys;
mod map;
mod outcomes;
mod proxies;
mod quota_checks;
mod reachability;
mod request_sizes;
mod retries;
mod shared_calls;
mod status;
mod traffic;
mod varying_delay;
mod verification;
mod wide_listings;
