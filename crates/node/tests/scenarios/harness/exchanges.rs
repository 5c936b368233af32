//! Stands in for the clients of the nodes whose exchanges are held.

use std::time::Duration;

use zonemeta_node::{Exchange, Input};
use zonemeta_protocol::codec::encode_message;
use zonemeta_protocol::{Error, ErrorCode, NodeId, Operation, Output, Reply};

use super::Cluster;

impl Cluster {
    /// `reply` is `None` for a failure.
    pub fn finish_exchange(&mut self, node_id: NodeId, exchange: Exchange, reply: Option<Reply>) {
        let output = reply.map(|reply| Output::Reply(Box::new(reply)));
        let result =
            output.ok_or_else(|| Error::new(ErrorCode::RetryLater, "the exchange has failed".to_owned()));
        self[node_id].send_input(0, Input::ExchangeResult(exchange, result));
    }

    /// Runs for `duration`, and executes the held requests between nodes. Returns the size of those and their replies.
    pub fn run_node_calls(&mut self, duration: Duration) -> usize {
        let (end, mut size_bytes) = (self.time + duration, 0);
        while self.time < end {
            self.run_step();
            for caller_id in self.list_node_ids() {
                let is_node_call = |(_, operation): &mut _| matches!(operation, Operation::CallNode { .. });
                for (exchange, operation) in
                    Vec::from_iter(self[caller_id].held_exchanges.extract_if(.., is_node_call))
                {
                    let Operation::CallNode { node_id, body } = operation else { unreachable!() };
                    size_bytes += encode_message(&body).len();
                    let is_running =
                        self.list_node_ids().contains(&node_id) && self[node_id].get_node().is_some();
                    let reply = is_running.then(|| self.call_worker(node_id, *body).ok()).flatten();
                    size_bytes += encode_message(&reply).len();
                    self.finish_exchange(caller_id, exchange, reply);
                }
            }
        }
        size_bytes
    }
}
