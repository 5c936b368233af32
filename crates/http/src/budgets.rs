//! The memory budgets that all requests and responses of the process share.

use std::sync::OnceLock;

use crate::body::BodyReader;
use crate::call_memory::CallMemory;
use crate::connection::ResponseBudget;

static BUDGETS: OnceLock<Budgets> = OnceLock::new();

pub(crate) struct Budgets {
    pub body_reader: BodyReader,
    pub call_memory: CallMemory,
    pub response_budget: ResponseBudget,
}

/// Limits bodies to `share_bytes`, unsent responses to twice that, and calls to three times that. The host must call
/// it before the first request. Only the first call in a process has an effect.
pub fn initialize_budgets(share_bytes: usize) {
    BUDGETS.get_or_init(|| Budgets {
        body_reader: BodyReader::new(share_bytes),
        call_memory: CallMemory::new(share_bytes),
        response_budget: ResponseBudget::new(2 * share_bytes),
    });
}

/// Whether a budget that unsent responses hold is nearly exhausted.
pub fn are_budgets_short() -> bool {
    get_budgets().response_budget.is_short() || get_budgets().body_reader.are_permits_short()
}

pub(crate) fn get_budgets() -> &'static Budgets {
    BUDGETS.get().expect("the host calls initialize_budgets before the first request")
}
