//! Tests of the control state machine.

mod bucket_updates;
mod catalog;
mod credentials;
mod deferred_moves;
mod delayed_changes;
mod delta_budget;
mod epochs;
mod harness;
mod placement;
mod reconciliation;
mod retention;
