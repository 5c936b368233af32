//! The memory budgets that all requests and responses of the process share, each with its classes of the pool.

use std::sync::OnceLock;

use zonemeta_memory::{MemoryClass, MemoryPool};

use crate::body::BodyReader;
use crate::call_memory::CallMemory;
use crate::connection::ResponseBudget;

static BUDGETS: OnceLock<Budgets> = OnceLock::new();

pub(crate) struct Budgets {
    pub body_reader: BodyReader,
    pub call_memory: CallMemory,
    pub response_budget: ResponseBudget,
}

/// The host must call it before the first request. Only the first call in a process has an effect.
pub fn initialize_budgets(memory: &MemoryPool) {
    let get_account = |class| memory.get_account(class).clone();
    BUDGETS.get_or_init(|| Budgets {
        body_reader: BodyReader::new(
            get_account(MemoryClass::HttpBodies),
            get_account(MemoryClass::HttpRequests),
            get_account(MemoryClass::HttpStreams),
        ),
        call_memory: CallMemory::new(
            get_account(MemoryClass::RunningCalls),
            get_account(MemoryClass::ParsedCalls),
        ),
        response_budget: ResponseBudget::new(get_account(MemoryClass::HttpResponses)),
    });
}

/// Whether a budget that unsent responses hold is nearly exhausted.
pub fn are_budgets_short() -> bool {
    get_budgets().response_budget.is_short() || get_budgets().body_reader.are_permits_short()
}

pub(crate) fn get_budgets() -> &'static Budgets {
    BUDGETS.get().expect("the host calls initialize_budgets before the first request")
}
