//! Dispatches client requests.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_controller::collect_page;
use zonemeta_protocol::{Feature, Flow, MonotonicTime, Rejection, Reply, Request, RequestBody, ShardRequest};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::admission::{AdmissionFilter, AdmissionLimit, Arrival, QueueDecision, estimate_cost};
use crate::duties::HeldQuery;
use crate::redirect::{build_map_page, reject_missing_shard, select_shards};
use crate::shard::{AdmittedRequest, Shard};
use crate::{ConnectionId, Input};

impl Worker {
    /// Whether requests wait for another round, which is then due at once.
    pub fn has_queued_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns the admission filter that applies until the next [`Worker::collect_effects`], during overload only.
    pub fn get_admission_filter(&self) -> Option<Arc<AdmissionFilter>> {
        self.requests.get_admission_filter()
    }

    pub(super) fn handle_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
        size_bytes: usize,
        received_at: MonotonicTime,
    ) -> StorageResult<()> {
        let inspected_id = match &request.body {
            RequestBody::InspectReplica { shard_id } => Some(*shard_id),
            RequestBody::RecoverReplica(order) | RequestBody::RecoverReplicaWithDeletions(order, _) => {
                Some(order.shard_id)
            }
            RequestBody::StageCatalogEntries { .. } => Some(zonemeta_protocol::ShardId::CONTROLLER),
            RequestBody::RecoverOldRows(order) => Some(order.descriptor.id),
            _ => None,
        };
        if let Some(worker_index) = inspected_id.and_then(|shard_id| self.find_other_owner(shard_id)) {
            self.forward_input(worker_index, Input::Request { connection, request, size_bytes, received_at });
            return Ok(());
        }
        let is_large_read = matches!(
            request.body,
            RequestBody::GetMap { .. }
                | RequestBody::GetShards { .. }
                | RequestBody::GetCachedBucket { .. }
                | RequestBody::ListCachedBuckets { .. }
                | RequestBody::GetReplicas { .. }
                | RequestBody::GetHotKeys { .. }
        );
        if is_large_read && let Err(rejection) = self.effect_buffer.admit_worker_read() {
            self.effect_buffer.send_response(connection, request.id, Err(rejection));
            return Ok(());
        }
        let (body, may_relay) = match request.body {
            RequestBody::Relay(shard_id, shard_request) => {
                (RequestBody::Shard(shard_id, *shard_request), true)
            }
            body => (body, false),
        };
        let result = match body {
            RequestBody::Relay(..) => unreachable!("it was replaced by Shard"),
            RequestBody::Shard(shard_id, shard_request) => {
                let arrival = Arrival {
                    connection,
                    request_id: request.id,
                    flow: Flow::new(shard_id, &shard_request),
                    request: shard_request,
                    size_bytes,
                    received_at,
                    timeout: Duration::from_millis(request.timeout_ms.into()),
                };
                if may_relay && let Some(target) = self.find_relay_target(&arrival) {
                    self.relay_request(target, arrival);
                    return Ok(());
                }
                // A redirect is as cheap as a rejection, and tells the client more.
                if !self.shards.get(&shard_id).is_some_and(Shard::is_leader) {
                    if let Some(target) = self.find_standby_target(&arrival) {
                        self.relay_request(target, arrival);
                        return Ok(());
                    }
                    return self.evaluate_request(arrival);
                }
                // In the queue it would get the share of one bucket, and only it can move load off this node.
                if matches!(&arrival.request, ShardRequest::Control(request) if request.is_node_traffic()) {
                    return self.evaluate_request(arrival);
                }
                let decision = self.requests.push_request(self.context.now.monotonic, arrival);
                return decision.map_or(Ok(()), |decision| self.handle_decision(decision));
            }
            RequestBody::Execute(_) => Err(Rejection::InvalidArgument(
                "the endpoint is a node; expected only proxies or only nodes".into(),
            )),
            RequestBody::RecoverReplica(order) | RequestBody::RecoverReplicaWithDeletions(order, _) => {
                self.recover_replica(&order)?
            }
            RequestBody::Bootstrap(_) => {
                Err(Rejection::InvalidArgument("the node belongs to a cluster".into()))
            }
            RequestBody::GetClusterVersion => Ok(Reply::ClusterVersion(self.context.cluster_version)),
            RequestBody::GetRecoveryState => Ok(Reply::RecoveryState(Box::new(
                self.run_routed_duty(|duties, worker| duties.get_recovery_state(worker)),
            ))),
            RequestBody::StoreRecoveryFence(fence) => self.store_recovery_fence(*fence),
            RequestBody::AnnounceNodes(nodes) => {
                self.run_routed_duty(|duties, worker| duties.discovery.insert_announced_nodes(worker, nodes))
            }
            RequestBody::StageCatalogEntries { epoch, entries, credentials } => {
                self.stage_catalog_entries(epoch, entries, credentials)
            }
            RequestBody::RecoverOldRows(order) => self.recover_old_rows(&order)?,
            RequestBody::ExchangeRegistry(registry) => {
                self.run_routed_duty(|duties, worker| duties.discovery.exchange_registry(worker, registry))
            }
            RequestBody::SyncMap(sync) => self
                .run_routed_duty(|duties, worker| duties.map.answer_sync(worker, &sync))
                .map(|changes| Reply::MapChanges(Box::new(changes))),
            RequestBody::GetDigests => {
                Ok(self.run_routed_duty(|duties, worker| duties.build_digests(worker)))
            }
            RequestBody::Retired => {
                Err(Rejection::InvalidArgument(zonemeta_protocol::Error::from_retired_request().message))
            }
            RequestBody::GetOutageId { node_id } => Ok(Reply::OutageId(self.get_outage_id(node_id))),
            RequestBody::WaiveOutage { node_id, outage_id } => {
                self.protection.waive_node(&self.context, node_id, outage_id).map(|()| Reply::Done)
            }
            RequestBody::InspectReplica { shard_id } => self.inspect_replica(shard_id),
            RequestBody::ListVersionedBuckets(range) => Ok(self.list_versioned_buckets(&range)?),
            RequestBody::Ping => Ok(Reply::Pong),
            RequestBody::GetMap { start, max_shard_count } => {
                Ok(Reply::Map(Arc::new(build_map_page(&self.context.map, &start, max_shard_count))))
            }
            RequestBody::GetShards { positions } => {
                Ok(Reply::Map(Arc::new(select_shards(&self.context.map, &positions))))
            }
            RequestBody::GetCachedBucket { name } => {
                let entry =
                    self.run_routed_duty(|duties, _| duties.catalog.get_cache().get_entry(&name).cloned());
                Ok(Reply::CachedBucket(entry.map(Box::new)))
            }
            RequestBody::ListCachedBuckets { start_after, after_version } => {
                let entries = self.run_routed_duty(|duties, _| {
                    let entries = duties.catalog.get_cache().iter_entries(&start_after);
                    collect_page(entries.filter(|entry| entry.version > after_version))
                });
                Ok(Reply::CachedBuckets(entries))
            }
            RequestBody::QueryCatalog(query) => {
                let (request_id, timeout) = (request.id, Duration::from_millis(request.timeout_ms.into()));
                let held = HeldQuery { connection, request_id, received_at, timeout, query };
                let result = self.run_routed_duty(|duties, worker| duties.catalog.hold_query(worker, held));
                let Err(rejection) = result else { return Ok(()) };
                Err(rejection)
            }
            RequestBody::AnnounceCatalogVersion(version) => {
                self.run_routed_duty(|duties, _| duties.catalog.follow_version(version));
                Ok(Reply::Done)
            }
            RequestBody::GetHotKeys { .. } => {
                match Feature::HotKeys.check_enabled(self.context.cluster_version, "get_hot_keys") {
                    Ok(()) => Ok(Reply::HotKeys {
                        worker_count: self.node.settings.worker_count as u32,
                        hot_keys: Box::new(
                            self.effect_buffer
                                .sampler
                                .estimate_hot_keys(self.context.now.monotonic, self.context.node_id),
                        ),
                    }),
                    Err(error) => Err(Rejection::InvalidArgument(error.message)),
                }
            }
            RequestBody::GetReplicas { .. } => Ok(Reply::Replicas {
                worker_count: self.node.settings.worker_count as u32,
                replicas: [self.list_replicas(self.context.now), self.list_waiting_replicas()].concat(),
                peers: Box::new(self.observe_peers()),
            }),
        };
        self.effect_buffer.send_response(connection, request.id, result);
        Ok(())
    }

    pub(super) fn serve_queued_requests(&mut self) -> StorageResult<()> {
        let now = self.context.now.monotonic;
        while let Some(decision) = self.requests.pop_request(now) {
            self.handle_decision(decision)?;
        }
        for (flow, refused_count) in self
            .requests
            .get_admission_filter()
            .iter()
            .flat_map(|admission_filter| admission_filter.iter_refused_counts())
        {
            self.record_rejections(flow, refused_count);
            self.effect_buffer.sampler.record_rejections(now, flow.bucket_id, refused_count);
        }
        self.requests.finish_round(self.context.now);
        Ok(())
    }

    fn record_rejections(&mut self, flow: Flow, request_count: u64) {
        if let Some(shard) = self.shards.get_mut(&flow.shard_id) {
            shard.record_rejections(request_count);
        }
    }

    fn handle_decision(&mut self, decision: QueueDecision) -> StorageResult<()> {
        match decision {
            QueueDecision::Evaluate(arrival) => self.evaluate_request(arrival),
            QueueDecision::Reject(arrival) => {
                self.effect_buffer.reject_request(&arrival, AdmissionLimit::Queue);
                self.record_rejections(arrival.flow, 1);
                Ok(())
            }
        }
    }

    pub(super) fn evaluate_request(&mut self, arrival: Arrival) -> StorageResult<()> {
        let Some(arrival) = self.hold_for_migration(arrival) else { return Ok(()) };
        let Arrival { connection, request_id, .. } = arrival;
        let shard_id = arrival.flow.shard_id;
        if !self.shards.contains_key(&shard_id) {
            if let Some(worker_index) = self.find_other_owner(shard_id) {
                self.forward_request(worker_index, arrival);
                return Ok(());
            }
            let rejection = reject_missing_shard(&self.context, shard_id, &arrival.request);
            self.effect_buffer.send_response(connection, request_id, Err(rejection));
            return Ok(());
        }
        let result = self.update_shard(shard_id, |shard, context, effect_buffer| {
            let now = context.now.monotonic;
            shard.recent_work += estimate_cost(&arrival) as u64;
            // A follower writes nothing for the request, and its rejection would hide the leader from the client.
            let get_write_pressure =
                || if shard.is_leader() { shard.replica.compute_write_pressure(context) } else { 0.0 };
            let Some(caller) = effect_buffer.admit_request(now, get_write_pressure, &arrival) else {
                return Ok(());
            };
            shard.handle_request(context, effect_buffer, AdmittedRequest::new(caller, arrival))
        });
        result.expect("the worker has the shard")
    }
}
