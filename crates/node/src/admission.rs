//! Bounds the requests that a worker holds. A request is rejected before it is evaluated, or not at all.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Rejection, Reply, Response, ShardRequest};

use crate::{ConnectionId, Effect};

/// Mutations hold their budget until they commit. At 10,000 small writes per second this lasts about one
/// second, which covers a slow sync.
const MAX_MUTATION_BYTES: usize = 8 << 20;
const MAX_READ_BYTES: usize = 16 << 20;
/// The memory of a request in progress beyond its encoded size.
const REQUEST_OVERHEAD_BYTES: usize = 512;
const SCAN_ENTRY_BYTES: usize = 256;
/// A request that has waited this long for its worker shows a standing queue. Rejecting it costs far less
/// than serving it, so the queue drains.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const RETRY_AFTER_MS: u32 = 25;

/// The sender of an admitted request, and its share of the budget.
pub(crate) struct Caller {
    connection: ConnectionId,
    request_id: u64,
    cost_bytes: usize,
    pub is_mutation: bool,
}

/// Collects a worker's effects, and returns a request's budget with its response.
#[derive(Default)]
pub(crate) struct Outbox {
    pub effects: Vec<Effect>,
    mutation_bytes: usize,
    read_bytes: usize,
    /// The records in `effects`. They count as reads until the host takes them.
    response_bytes: usize,
    /// Follows large records at once and decays with each small one. It prices a get before it is read.
    record_bytes: usize,
}

pub(crate) struct Arrival {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub size_bytes: usize,
    pub received_at: MonotonicTime,
    pub timeout: Duration,
}

impl Outbox {
    /// Returns `None` after rejecting the request.
    pub fn admit_request(
        &mut self,
        now: MonotonicTime,
        write_pressure: f64,
        arrival: &Arrival,
        request: &ShardRequest,
    ) -> Option<Caller> {
        let is_mutation = request.is_mutation();
        let response_bytes = match request {
            ShardRequest::Scan(scan) => scan.max_entries.min(1000) as usize * SCAN_ENTRY_BYTES,
            ShardRequest::Get { .. } => self.record_bytes,
            _ => 0,
        };
        let cost_bytes = arrival.size_bytes + response_bytes + REQUEST_OVERHEAD_BYTES;
        let (used_bytes, max_bytes) = match is_mutation {
            true => (&mut self.mutation_bytes, if write_pressure < 1.0 { MAX_MUTATION_BYTES } else { 0 }),
            false => (&mut self.read_bytes, MAX_READ_BYTES.saturating_sub(self.response_bytes)),
        };
        if *used_bytes >= max_bytes || now - arrival.received_at > MAX_QUEUE_DELAY.min(arrival.timeout) {
            let rejection = Rejection::Overloaded { retry_after_ms: RETRY_AFTER_MS };
            self.send_response(arrival.connection, arrival.request_id, Err(rejection));
            return None;
        }
        *used_bytes += cost_bytes;
        Some(Caller {
            connection: arrival.connection,
            request_id: arrival.request_id,
            cost_bytes,
            is_mutation,
        })
    }

    pub fn answer_caller(&mut self, caller: Caller, result: Result<Reply, Rejection>) {
        *(if caller.is_mutation { &mut self.mutation_bytes } else { &mut self.read_bytes }) -=
            caller.cost_bytes;
        if let Ok(Reply::Record(Some(record))) = &result {
            self.response_bytes += record.len();
            self.record_bytes = record.len().max(self.record_bytes / 2);
        }
        self.send_response(caller.connection, caller.request_id, result);
    }

    pub fn take_effects(&mut self, effects: &mut Vec<Effect>) {
        effects.append(&mut self.effects);
        self.response_bytes = 0;
    }

    pub fn send_response(&mut self, connection: ConnectionId, id: u64, result: Result<Reply, Rejection>) {
        self.effects.push(Effect::Respond { connection, response: Response { id, result } });
    }
}
