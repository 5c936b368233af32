//! The input and the output of a task's step.

use std::sync::Arc;

use zonemeta_protocol::{CatalogEntry, Error, Output};

use crate::keys::Source;
use crate::routing::call::CallResult;

pub(crate) enum Event {
    /// The first event. The map is known.
    Start,
    Catalog {
        entry: Arc<CatalogEntry>,
        source: Source,
    },
    CallFinished {
        tag: u32,
        result: CallResult,
    },
    DelayElapsed,
}

/// `Ok(None)` while the task continues.
pub(crate) type Step = Result<Option<Output>, Error>;
