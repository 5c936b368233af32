//! Tests of the control state machine.

mod catalog;
mod deferred_moves;
mod delayed_changes;
mod epochs;
mod harness;
mod placement;
mod reconciliation;
mod retention;
