//! Tests of the checker through its public interface.

mod brute_force;
mod buckets;
mod files;
mod history;
mod keys;
mod listings;
mod object_model;
mod random_histories;
mod reference_store;
mod requests;
