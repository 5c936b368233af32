//! The zonemeta client: routing, batching, retries and listing.
