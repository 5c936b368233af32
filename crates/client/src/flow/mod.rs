//! Flow control across all connections of a client. docs/design/flow-control.md describes it.

pub(crate) mod backlog;
pub(crate) mod budget;
pub(crate) mod delay;
pub(crate) mod distance;
pub(crate) mod pause;
pub(crate) mod silence;
pub(crate) mod starvation;
pub(crate) mod window;
