//! The requests that a node repeats for itself. Each kind has one attempt in progress, whose late answer is accepted, so
//! this traffic falls when the network or the receiver is slow.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{MonotonicTime, NodeId, Operation};
use zonemeta_replication::compute_backoff;

use crate::Effect;

/// The timeout doubles with each consecutive failure, this many times.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 3;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A controller that becomes available expects every node's report within about this time.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Identifies an operation of the node's own client in its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Exchange {
    /// A report of many shards takes several operations.
    LoadReport,
    ArbiterReport,
    DamageReport,
    CatalogSync {
        /// `None` for the controller.
        relay_id: Option<NodeId>,
        /// Whether the answer may be a whole page.
        is_large: bool,
    },
    /// These name the other node.
    MapSync(NodeId),
    Digests(NodeId),
    Registry(NodeId),
    CatalogPage(NodeId),
}

impl Exchange {
    fn get_initial_timeout(self) -> Duration {
        match self {
            // Queries wait for it, and a failure selects another relay.
            Exchange::CatalogSync { relay_id: Some(_), is_large: false } => Duration::from_secs(2),
            Exchange::MapSync(_) => Duration::from_secs(5),
            // The client finds the controller's next leader by itself.
            _ => Duration::from_secs(10),
        }
    }
}

#[derive(Default)]
struct ExchangeState {
    outstanding_count: usize,
    started_at: MonotonicTime,
    failure_count: u32,
    has_attempt_failed: bool,
}

/// Has the exchanges that are in progress, or whose latest attempt has failed.
#[derive(Default)]
pub(crate) struct Exchanges(FxHashMap<Exchange, ExchangeState>);

impl Exchanges {
    pub fn can_start(&self, now: MonotonicTime, exchange: Exchange) -> bool {
        self.0.get(&exchange).is_none_or(|state| {
            let interval = compute_backoff(MIN_RETRY_INTERVAL, state.failure_count).min(MAX_RETRY_INTERVAL);
            state.outstanding_count == 0 && now >= state.started_at + interval
        })
    }

    /// Adds an operation to the current attempt, and returns the effect that runs it.
    pub fn start_operation(
        &mut self,
        now: MonotonicTime,
        exchange: Exchange,
        operation: Operation,
    ) -> Effect {
        let state = self.0.entry(exchange).or_default();
        state.outstanding_count += 1;
        state.started_at = now;
        let timeout =
            exchange.get_initial_timeout() * 2u32.pow(state.failure_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        Effect::RunExchange { exchange, operation, timeout }
    }

    pub fn finish_operation(&mut self, exchange: Exchange, has_failed: bool) {
        let Some(state) = self.0.get_mut(&exchange).filter(|state| state.outstanding_count > 0) else {
            return;
        };
        state.outstanding_count -= 1;
        state.has_attempt_failed |= has_failed;
        if state.outstanding_count > 0 {
            return;
        }
        if std::mem::take(&mut state.has_attempt_failed) {
            state.failure_count = state.failure_count.saturating_add(1);
        } else {
            self.0.remove(&exchange);
        }
    }
}
