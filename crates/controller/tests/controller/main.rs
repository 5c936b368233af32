//! Tests of the control state machine.

mod catalog;
mod harness;
mod placement;
mod reconciliation;
