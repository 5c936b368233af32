//! The object state machine.
