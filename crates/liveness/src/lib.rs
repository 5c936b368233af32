//! Node heartbeats, support epochs and disk witnesses.
