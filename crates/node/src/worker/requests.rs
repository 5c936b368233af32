//! Dispatches client requests.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Rejection, Reply, Request, RequestBody, ShardId, ShardRequest};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::ConnectionId;
use crate::admission::Arrival;
use crate::peer_frame::find_shard_worker;
use crate::shard::{AdmittedRequest, MAX_HOLD_TIME};

/// Returns the index of the worker that serves `body`.
pub fn get_worker_index(body: &RequestBody, worker_count: usize) -> usize {
    match body {
        RequestBody::Shard(shard_id, _) => find_shard_worker(*shard_id, worker_count),
        RequestBody::GetReplicas { worker_index } => *worker_index as usize % worker_count,
        RequestBody::Ping | RequestBody::GetMap | RequestBody::GetCachedBucket { .. } => 0,
    }
}

impl Worker {
    pub(super) fn handle_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
        size_bytes: usize,
        received_at: MonotonicTime,
    ) -> StorageResult<()> {
        let reply = match request.body {
            RequestBody::Shard(shard_id, shard_request) => {
                let timeout = Duration::from_millis(request.timeout_ms.into());
                let arrival =
                    Arrival { connection, request_id: request.id, size_bytes, received_at, timeout };
                return self.handle_shard_request(shard_id, shard_request, &arrival);
            }
            RequestBody::Ping => Reply::Pong,
            RequestBody::GetMap => Reply::Map(self.node.map.clone()),
            RequestBody::GetCachedBucket { name } => {
                Reply::CachedBucket(self.catalog.get_entry(&name).cloned().map(Box::new))
            }
            RequestBody::GetReplicas { .. } => Reply::Replicas {
                worker_count: self.node.settings.worker_count as u32,
                replicas: self.list_replicas(self.environment.now),
            },
        };
        self.outbox.send_response(connection, request.id, Ok(reply));
        Ok(())
    }

    fn handle_shard_request(
        &mut self,
        shard_id: ShardId,
        request: ShardRequest,
        arrival: &Arrival,
    ) -> StorageResult<()> {
        let result = self.update_shard(shard_id, |shard, environment, outbox| {
            let now = environment.now.monotonic;
            let Some(caller) = outbox.admit_request(now, environment.write_pressure, arrival, &request)
            else {
                return Ok(());
            };
            let hold_until = arrival.received_at + arrival.timeout.min(MAX_HOLD_TIME);
            shard.handle_request(environment, outbox, AdmittedRequest { caller, request, hold_until })
        });
        result.unwrap_or_else(|| {
            self.outbox.send_response(
                arrival.connection,
                arrival.request_id,
                Err(Rejection::NotLeader { leader: None }),
            );
            Ok(())
        })
    }
}
