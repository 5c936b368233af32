//! Wire requests. An object's size serves as its value.

use std::time::Duration;

use zonemeta_node::{ConnectionId, Input};
use zonemeta_protocol::{
    BucketCommand, BucketId, BucketLayout, BucketRequest, BucketSettings, CatalogEntry, Condition,
    ControlRequest, ControlResponse, ERA_SHIFT, Mutation, NodeId, ObjectContent, Position, Record, Rejection,
    Reply, Request, RequestBody, ShardId, ShardRequest, SigningKey, WriteOutcome, WriteRequest, build_uuid,
    codec, encode_key,
};

use super::machine::START_WALL_MS;
use super::{Cluster, MILLISECOND, NODE_IDS, SECOND, SHARD, WAIT_TIMEOUT};

#[track_caller]
fn decode_value(reply: Reply) -> Option<u64> {
    let Reply::Record(record) = reply else { panic!("expected a record, got {reply:?}") };
    record.map(|bytes| Record::unpack_bytes(&bytes).unwrap().content.size)
}

impl Cluster {
    /// A shard that the map lacks is taken for a child of the first.
    pub fn locate_key(&self, shard_id: ShardId, key: &str) -> Position {
        let map = self.get_map();
        let shard = map.shards.iter().find(|shard| shard.id == shard_id);
        let (slot, _, _) = shard.unwrap_or(&map.shards[0]).range.start.split().unwrap();
        Position::new(slot, BucketId(1), &encode_key(key))
    }

    pub fn get_signing_key(&self) -> SigningKey {
        self.machines.iter().find_map(|machine| machine.signing_key).expect("a node has joined")
    }

    pub fn build_get(&self, shard_id: ShardId, key: &str) -> ShardRequest {
        ShardRequest::Get { position: self.locate_key(shard_id, key) }
    }

    pub fn build_put(&mut self, shard_id: ShardId, key: &str, value: u64) -> WriteRequest {
        self.request_count += 1;
        let random = u128::from(self.request_count).to_be_bytes()[6..].try_into().unwrap();
        let mut write = WriteRequest {
            position: self.locate_key(shard_id, key),
            uuid: build_uuid(START_WALL_MS + self.time.as_millis() as u64, random),
            condition: Condition::None,
            version_base: 0,
            mutation: Mutation::Put(ObjectContent { size: value, ..ObjectContent::default() }),
            is_versioned: false,
            signature: Default::default(),
            is_recreated: false,
            bucket_created_at_s: 0,
        };
        self.sign_write(&mut write);
        write
    }

    pub fn build_put_at(&mut self, position: &Position) -> WriteRequest {
        let mut write = WriteRequest { position: position.clone(), ..self.build_put(SHARD, "key", 1) };
        self.sign_write(&mut write);
        write
    }

    /// Gives `SHARD` the first update of a bucket, and returns a position of that bucket.
    pub fn set_bucket_settings(&mut self, settings: BucketSettings) -> Position {
        let (layout, range) = (BucketLayout::new(BucketId(1), 16), self.read_descriptor(SHARD).range);
        let mut positions = (0..).map(|index| layout.locate_key(&format!("key-{index}")));
        let position = positions.find(|position| range.contains(position)).unwrap();
        self.wait_for_reconciliation(SHARD, ShardRequest::Get { position: position.clone() });
        let command = BucketCommand::MergeDescriptor(BucketSettings { generation: 1, ..settings }.into());
        self.call_leader(SHARD, BucketRequest { position: position.clone(), layout, command }.into())
            .unwrap();
        self.run_for(2 * SECOND);
        position
    }

    /// Signs `write` for a bucket whose only stripe holds its position.
    pub fn sign_write(&self, write: &mut WriteRequest) {
        let Some((first_slot, bucket_id, _)) = write.position.split() else { return };
        let stripes = zonemeta_protocol::Stripes { first_slot, count: 1, depth: 0 };
        write.signature =
            self.get_signing_key().sign_bucket(bucket_id, stripes, write.version_base, write.is_versioned);
    }

    /// Returns the request's ID. The network's rules do not apply to clients.
    pub fn submit_request(&mut self, node_id: NodeId, shard_id: ShardId, request: ShardRequest) -> u64 {
        self.submit_body(node_id, RequestBody::Shard(shard_id, request))
    }

    #[track_caller]
    pub fn call_worker(&mut self, node_id: NodeId, body: RequestBody) -> Result<Reply, Rejection> {
        let request_id = self.submit_body(node_id, body);
        self.wait_for_response(request_id)
    }

    pub fn send_waiver(&mut self, receiver_id: NodeId, node_id: NodeId) -> Result<Reply, Rejection> {
        self.call_worker(receiver_id, super::topology::build_waiver(&self[receiver_id], node_id))
    }

    pub fn submit_body(&mut self, node_id: NodeId, body: RequestBody) -> u64 {
        self.request_count += 1;
        let request = Request { id: self.request_count, timeout_ms: 5000, body };
        let received_at = self[node_id].read_clocks(self.time).monotonic;
        let worker_index =
            self[node_id].get_node().map_or(0, |node| node.assignment.find_request_worker(&request.body));
        let size_bytes = codec::encode_message(&request).len();
        let input = Input::Request { connection: ConnectionId(0), request, size_bytes, received_at };
        self[node_id].send_input(worker_index, input);
        self.request_count
    }

    pub fn submit_put(&mut self, node_id: NodeId, shard_id: ShardId, key: &str, value: u64) -> u64 {
        let write = self.build_put(shard_id, key, value);
        self.submit_request(node_id, shard_id, ShardRequest::Write(write))
    }

    pub fn has_response(&self, request_id: u64) -> bool {
        self.responses.contains_key(&request_id)
    }

    #[track_caller]
    pub fn wait_for_response(&mut self, request_id: u64) -> Result<Reply, Rejection> {
        self.wait_until("the request is answered", |cluster| cluster.has_response(request_id));
        self.responses[&request_id].clone()
    }

    #[track_caller]
    pub fn wait_for_commit(&mut self, request_id: u64) {
        let result = self.wait_for_response(request_id);
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
    }

    #[track_caller]
    pub fn call_node(
        &mut self,
        node_id: NodeId,
        shard_id: ShardId,
        request: ShardRequest,
    ) -> Result<Reply, Rejection> {
        let request_id = self.submit_request(node_id, shard_id, request);
        self.wait_for_response(request_id)
    }

    /// Retries only after `NotLeader`, and during a reconciliation that the controller answers.
    #[track_caller]
    pub fn call_leader(&mut self, shard_id: ShardId, request: ShardRequest) -> Result<Reply, Rejection> {
        let deadline = self.time + WAIT_TIMEOUT;
        loop {
            let leader = self.wait_for_leader(shard_id);
            match self.call_node(leader, shard_id, request.clone()) {
                Err(Rejection::NotLeader { .. }) if self.time < deadline => self.run_for(10 * MILLISECOND),
                Err(Rejection::RECONCILING)
                    if self.time < deadline
                        && !self.is_controller_silent
                        && self.served_terms[&shard_id].0 >> ERA_SHIFT > 0 =>
                {
                    self.run_for(10 * MILLISECOND)
                }
                result => return result,
            }
        }
    }

    /// The reconciliation of a recovered shard expires every earlier request ID. `read` must be in the shard's range.
    #[track_caller]
    pub fn wait_for_reconciliation(&mut self, shard_id: ShardId, read: ShardRequest) {
        let is_ordered =
            self.responses.values().rev().take(16).any(|result| *result == Ok(Reply::RecoveryStarted));
        if is_ordered || self.served_terms.get(&shard_id).is_some_and(|(term, _)| term >> ERA_SHIFT > 0) {
            _ = self.call_leader(shard_id, read);
        }
    }

    /// Returns the catalog entry of the new bucket.
    #[track_caller]
    pub fn create_bucket(&mut self, name: &str) -> CatalogEntry {
        let (name, options) = (name.to_owned(), Default::default());
        let entry = self.call_catalog(ControlRequest::CreateBucket {
            name,
            stripe_count: 4,
            creation_token: 7,
            options,
        });
        assert!(entry.current.is_some(), "{entry:?}");
        entry
    }

    #[track_caller]
    pub fn get_bucket(&mut self, name: &str) -> CatalogEntry {
        self.call_catalog(ControlRequest::GetBucket { name: name.to_owned() })
    }

    #[track_caller]
    fn call_catalog(&mut self, request: ControlRequest) -> CatalogEntry {
        let reply = self.call_leader(ShardId::CONTROLLER, ShardRequest::Control(request));
        let Ok(Reply::Control(response)) = reply else { panic!("expected Control, got {reply:?}") };
        let ControlResponse::Entry(entry) = *response else { panic!("expected Entry, got {response:?}") };
        entry
    }

    /// Returns in the step in which the write is acknowledged.
    #[track_caller]
    pub fn put_value(&mut self, shard_id: ShardId, key: &str, value: u64) {
        self.wait_for_reconciliation(shard_id, self.build_get(shard_id, key));
        let write = self.build_put(shard_id, key, value);
        let result = self.call_leader(shard_id, ShardRequest::Write(write));
        assert!(matches!(result, Ok(Reply::Outcome(WriteOutcome::Committed { .. }))), "got {result:?}");
        self.acknowledged_values.insert(self.locate_key(shard_id, key), value);
    }

    /// Writes `key_count` keys, one entry each.
    #[track_caller]
    pub fn put_values(&mut self, shard_id: ShardId, key_count: usize, value: u64) {
        for index in 0..key_count {
            self.put_value(shard_id, &format!("key-{index}"), value);
        }
    }

    /// Starts a write to each shard every `interval`, until `is_finished`. A write is repeated only after
    /// `NotLeader`, and must commit. Returns the longest time that one took.
    #[track_caller]
    pub fn write_until(&mut self, interval: Duration, is_finished: impl Fn(&Cluster) -> bool) -> Duration {
        let (start, map) = (self.time, self.get_map());
        let (mut pending, mut max_latency, mut due_at) = (Vec::new(), Duration::ZERO, start);
        while !pending.is_empty() || !is_finished(self) {
            assert!(self.time - start < WAIT_TIMEOUT, "the writes timed out");
            if self.time >= due_at && !is_finished(self) {
                due_at += interval;
                pending.extend(map.shards.iter().map(|shard| (shard.id, self.time, None)));
            }
            pending.retain_mut(|(shard_id, started_at, request_id)| {
                let key = format!("at-{}", started_at.as_millis());
                match request_id.map(|id| self.responses.get(&id)) {
                    Some(None) => {}
                    None | Some(Some(Err(Rejection::NotLeader { .. }))) => {
                        *request_id =
                            self.find_leader(*shard_id).map(|id| self.submit_put(id, *shard_id, &key, 1));
                    }
                    Some(Some(Ok(Reply::Outcome(WriteOutcome::Committed { .. })))) => {
                        max_latency = max_latency.max(self.time - *started_at);
                        self.acknowledged_values.insert(self.locate_key(*shard_id, &key), 1);
                        return false;
                    }
                    Some(Some(result)) => panic!("shard {shard_id} answered {result:?} at {:?}", self.time),
                }
                true
            });
            self.run_step();
        }
        max_latency
    }

    #[track_caller]
    pub fn write_for(&mut self, interval: Duration, duration: Duration) -> Duration {
        let end = self.time + duration;
        self.write_until(interval, |cluster| cluster.time >= end)
    }

    #[track_caller]
    pub fn get_value(&mut self, shard_id: ShardId, key: &str) -> Option<u64> {
        decode_value(self.call_leader(shard_id, self.build_get(shard_id, key)).unwrap())
    }

    #[track_caller]
    pub fn assert_read_is_refused(&mut self, node_id: NodeId, shard_id: ShardId, key: &str) {
        let result = self.call_node(node_id, shard_id, self.build_get(shard_id, key));
        assert!(matches!(result, Err(Rejection::NotLeader { .. })), "node {node_id} answered {result:?}");
    }

    #[track_caller]
    pub fn assert_acknowledged_values(&mut self) {
        for (position, value) in self.acknowledged_values.clone() {
            let map = self.get_map();
            let shard_id = map.shards[map.find_shard_index(&position)].id;
            let reply = self.call_leader(shard_id, ShardRequest::Get { position: position.clone() });
            assert_eq!(decode_value(reply.unwrap()), Some(value), "{position:?} of shard {shard_id}");
        }
    }

    /// Ends all network faults. Then every shard must regain three identical voters with all acknowledged values.
    #[track_caller]
    pub fn assert_recovery(&mut self) {
        self.network.remove_all_rules();
        self.wait_for_health();
        self.assert_acknowledged_values();
        for group in self.get_map().iter_groups() {
            self.assert_equal_digests(group.id, &NODE_IDS);
        }
    }

    /// Like [`Cluster::assert_recovery`] for one shard, whose replicas must end up on the nodes of its descriptor only.
    #[track_caller]
    pub fn assert_shard_recovery(&mut self, shard_id: ShardId) {
        self.network.remove_all_rules();
        self.publish_descriptor(shard_id);
        let mut nodes = self.read_descriptor(shard_id).nodes;
        nodes.sort();
        self.wait_until("the shard has three voters and no other replica", |cluster| {
            cluster.list_node_ids().into_iter().all(|node_id| match cluster.find_replica(node_id, shard_id) {
                Some(replica) => {
                    replica.voters == nodes && replica.learners.is_empty() && nodes.contains(&node_id)
                }
                None => !nodes.contains(&node_id),
            })
        });
        self.assert_acknowledged_values();
        self.assert_equal_digests(shard_id, &nodes);
    }

    #[track_caller]
    fn assert_equal_digests(&mut self, shard_id: ShardId, nodes: &[NodeId]) {
        // A replica that installs a later snapshot skips a verification, so the first entry may be lost on it.
        let log_index = self.start_verification(shard_id);
        self.wait_until("every replica has caught up", |cluster| {
            let find_index = |node_id| Some(cluster.find_replica(node_id, shard_id)?.applied_index);
            nodes.iter().all(|&node_id| find_index(node_id) >= Some(log_index))
        });
        let log_index = self.start_verification(shard_id);
        let list_digests = |cluster: &Cluster| -> Vec<_> {
            let find_digest = |node_id| cluster.find_replica(node_id, shard_id)?.verification;
            nodes.iter().map(|&id| find_digest(id).filter(|digest| digest.log_index == log_index)).collect()
        };
        self.wait_until("every replica has a digest", |cluster| !list_digests(cluster).contains(&None));
        let digests = list_digests(self);
        assert_eq!(digests, [digests[0]; 3], "the replicas of shard {shard_id} differ");
    }

    #[track_caller]
    fn start_verification(&mut self, shard_id: ShardId) -> u64 {
        match self.call_leader(shard_id, ShardRequest::StartVerification) {
            Ok(Reply::VerificationStarted { log_index, .. }) => log_index,
            result => panic!("shard {shard_id} answered {result:?}"),
        }
    }
}
