//! Plans the recovery of shards from a lost quorum, for `zonemeta admin recover` and for the simulator.

mod catalog;
mod fencing;
mod inspections;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, future, stream};
use zonemeta_protocol::{
    BucketCommand, BucketId, BucketLayout, BucketRequest, CatalogEntry, ClusterMap, ControlRequest,
    Credential, Error, ErrorCode, MissedSplit, NodeId, OldRowsOrder, Operation, Position, PositionRange,
    RecoveryEpoch, RecoveryFences, RecoveryOrder, RecoveryState, ReplicaStatus, Reply, RequestBody,
    ShardDescriptor, ShardId, paging,
};

pub use self::fencing::RecoveryInventory;
use self::inspections::{NodeInspections, list_missed_children};
use crate::errors::build_protocol_error;

/// Each answer is a whole map.
const MAX_CONCURRENT_NODE_COUNT: usize = 16;
const MAX_CONCURRENT_SHARD_COUNT: usize = 8;

pub type ShardDecision = (ShardId, Result<RecoveryDecision, String>);

pub enum RecoveryDecision {
    HasQuorum,
    NoSurvivor,
    Recover(Box<RecoveryPlan>),
}

pub struct RecoveryPlan {
    pub survivor: NodeId,
    pub start: Position,
    /// Those of the shard and of its recovered children.
    pub ranges: Vec<PositionRange>,
    pub order: RecoveryOrder,
    /// The highest [`RecoveryOrder::last_index`] that `survivor` can apply.
    pub max_last_index: u64,
    /// The entries of the catalog that do not fit in `order`.
    staged_pages: Vec<Vec<CatalogEntry>>,
    /// See [`RecoveryPlan::restore_credentials`].
    credentials: Vec<Credential>,
    /// Set if `survivor` has only old rows of this shard. `order` then has no replica and no entry.
    old_rows_descriptor: Option<ShardDescriptor>,
    /// See [`OldRowsOrder::is_empty`].
    pub is_empty: bool,
}

impl RecoveryPlan {
    /// Returns the range of the shard if it restarts without rows.
    pub fn find_empty_range(&self) -> Option<&PositionRange> {
        self.old_rows_descriptor.as_ref().filter(|_| self.is_empty).map(|descriptor| &descriptor.range)
    }

    /// Returns the shard and its recovered children.
    pub fn list_shard_ids(&self) -> Vec<ShardId> {
        let children = self.order.missed_splits.iter().filter(|split| split.is_recovered);
        [self.order.shard_id].into_iter().chain(children.map(|split| split.child_id)).collect()
    }

    /// Returns the requests for `survivor` that start the recovery. Send each once the previous one has succeeded.
    pub fn build_requests(&self) -> impl Iterator<Item = RequestBody> {
        let entry_pages = self.staged_pages.iter().map(|entries| (entries.clone(), Vec::new()));
        let credential_pages =
            paging::split_into_pages(self.credentials.iter().cloned()).map(|page| (Vec::new(), page));
        let stage_page = |(entries, credentials)| RequestBody::StageCatalogEntries {
            epoch: self.order.epoch,
            entries,
            credentials,
        };
        entry_pages.chain(credential_pages).map(stage_page).chain([self.build_order_request()])
    }

    /// Makes a recovered controller start with each of `credentials`, whose names are distinct, unless it has a later state.
    pub fn restore_credentials(&mut self, credentials: &[Credential]) {
        if self.order.shard_id == ShardId::CONTROLLER {
            self.order.staged_entry_count += credentials.len();
            self.credentials.extend_from_slice(credentials);
        }
    }

    fn build_order_request(&self) -> RequestBody {
        let other_voters = Some((self.order.epoch, self.order.other_voters.clone()));
        match self.old_rows_descriptor.clone() {
            Some(descriptor) => RequestBody::RecoverOldRows(Box::new(OldRowsOrder {
                descriptor,
                other_voters,
                is_empty: self.is_empty,
                deletions: Vec::new(),
            })),
            None => RequestBody::RecoverReplica(Box::new(self.order.clone())),
        }
    }
}

/// Makes `receiver_id` stop waiting for `node_id` in its current outage. No delayed copy has an effect in a later one.
pub async fn send_waiver(
    call_node: &impl AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>,
    receiver_id: NodeId,
    node_id: NodeId,
) -> Result<(), Error> {
    let body = match call_node(receiver_id, RequestBody::GetOutageId { node_id }).await {
        Ok(Reply::OutageId(outage_id)) => RequestBody::WaiveOutage { node_id, outage_id },
        Ok(_) => return Err(build_protocol_error("OutageId")),
        Err(error) => return Err(error),
    };
    call_node(receiver_id, body).await.map(drop)
}

/// Plan all shards before executing any plan, because a replica does not answer inspections during its recovery.
pub struct RecoveryPlanner<C> {
    call_node: C,
    /// The nodes that answer.
    node_ids: Vec<NodeId>,
    /// The merge of their maps and of their replicas' descriptors. A recovered shard supersedes every child that its
    /// order omits, and any one map may lack a split, whatever its version.
    map: ClusterMap,
    /// The sorted IDs in each node's own map. A survivor refuses voters on other nodes.
    known_ids: BTreeMap<NodeId, Vec<NodeId>>,
    /// Each with its era.
    served_shards: BTreeSet<(ShardId, u64)>,
    /// The highest end that any replica of each shard has.
    max_ends: BTreeMap<ShardId, Position>,
    /// Those of all nodes.
    fences: RecoveryFences,
    /// The latest that any node knows, and that of the orders after [`RecoveryPlanner::store_fence`].
    epoch: RecoveryEpoch,
    /// The highest version of a copy of the catalog.
    max_catalog_version: u64,
    /// The highest of any node.
    cluster_version: u32,
    /// The answering nodes that run an earlier release.
    outdated_ids: BTreeSet<NodeId>,
}

/// What one node knows.
struct NodeState {
    node_id: NodeId,
    map: ClusterMap,
    replicas: Vec<ReplicaStatus>,
    live_peer_ids: BTreeSet<NodeId>,
    recovery: RecoveryState,
}

fn describe_failure(node_id: NodeId, result: Result<Reply, Error>) -> String {
    match result {
        Ok(_) => format!("node {node_id} sent a malformed reply"),
        Err(error) => format!("node {node_id} failed: {error}"),
    }
}

pub async fn fetch_whole_map(
    call_node: &impl AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>,
    node_id: NodeId,
) -> Result<ClusterMap, String> {
    let fetch_page = async |start| match call_node(
        node_id,
        RequestBody::GetMap { start, max_shard_count: u32::MAX },
    )
    .await
    {
        Ok(Reply::Map(page)) if !page.shards.is_empty() => Ok(ClusterMap::clone(&page)),
        result => Err(describe_failure(node_id, result)),
    };
    let mut map = fetch_page(Position::default()).await?;
    while let Some(last) = map.shards.last().filter(|last| last.next_id.is_some()) {
        let page = fetch_page(last.range.end.clone()).await?;
        map.shards.extend(page.shards);
    }
    Ok(map)
}

async fn fetch_node_state(
    call_node: &impl AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>,
    node_id: NodeId,
) -> Result<NodeState, String> {
    let map = fetch_whole_map(call_node, node_id).await?;
    let recovery = match call_node(node_id, RequestBody::GetRecoveryState).await {
        Ok(Reply::RecoveryState(state)) => *state,
        Err(error) if error.code == ErrorCode::InvalidArgument => {
            return Err(format!(
                "node {node_id}, or the proxy if --endpoint is one, runs an earlier release, which cannot stop a shard \
                 for its recovery ({error}). Restart it with this release, and repeat the command"
            ));
        }
        result => return Err(describe_failure(node_id, result)),
    };
    let mut state =
        NodeState { node_id, map, recovery, replicas: Vec::new(), live_peer_ids: BTreeSet::new() };
    for worker_index in 0.. {
        match call_node(node_id, RequestBody::GetReplicas { worker_index }).await {
            Ok(Reply::Replicas { worker_count, replicas, peers }) => {
                state.replicas.extend(replicas);
                state
                    .live_peer_ids
                    .extend(peers.liveness.iter().filter(|(_, is_live)| *is_live).map(|(id, _)| id));
                if worker_index + 1 >= worker_count {
                    break;
                }
            }
            result => return Err(describe_failure(node_id, result)),
        }
    }
    Ok(state)
}

impl<C: AsyncFn(NodeId, RequestBody) -> Result<Reply, Error>> RecoveryPlanner<C> {
    fn new(call_node: C, node_ids: Vec<NodeId>) -> RecoveryPlanner<C> {
        let (map, known_ids, served_shards, max_ends, fences, epoch, max_catalog_version) =
            Default::default();
        RecoveryPlanner {
            call_node,
            node_ids,
            map,
            known_ids,
            served_shards,
            max_ends,
            fences,
            epoch,
            max_catalog_version,
            cluster_version: 0,
            outdated_ids: BTreeSet::new(),
        }
    }

    /// Merges the maps of those of `node_ids` that answer within the timeout of `call_node`.
    pub async fn inspect_cluster(call_node: C, node_ids: Vec<NodeId>) -> Result<RecoveryPlanner<C>, String> {
        let mut planner = RecoveryPlanner::new(call_node, node_ids);
        let inspections =
            planner.inspect_nodes(ShardId::CONTROLLER).await.map_err(|error| error.to_string())?;
        planner.node_ids = inspections.0.into_keys().collect();
        planner.merge_maps().await.map(|()| planner)
    }

    /// Fails unless every node that has not answered is down for its peers too.
    async fn merge_maps(&mut self) -> Result<(), String> {
        let states = stream::iter(&self.node_ids).map(|&node_id| fetch_node_state(&self.call_node, node_id));
        let (mut states, mut live_ids) = (states.buffered(MAX_CONCURRENT_NODE_COUNT), BTreeSet::new());
        while let Some(NodeState { node_id, map, replicas, live_peer_ids, recovery }) =
            states.next().await.transpose()?
        {
            recovery.fences.iter_fences().for_each(|fence| self.fences.insert_fence(fence.clone()));
            self.epoch = self.epoch.max(recovery.highest_epoch);
            self.cluster_version = self.cluster_version.max(recovery.cluster_version);
            self.outdated_ids
                .extend((recovery.wire_version < zonemeta_protocol::WIRE_VERSION).then_some(node_id));
            self.max_catalog_version = self.max_catalog_version.max(recovery.catalog_version);
            self.known_ids.insert(node_id, map.nodes.iter().map(|node| node.id).collect());
            if self.map.shards.is_empty() {
                self.map = map.clone();
            } else if map.version > self.map.version {
                (self.map.version, self.map.nodes) = (map.version, map.nodes);
            } else if map.version == self.map.version {
                // A node keeps its map's version when it learns of nodes from a peer.
                let unknown_nodes =
                    map.nodes.into_iter().filter(|node| self.map.find_node(node.id).is_none());
                self.map.insert_nodes(unknown_nodes.collect());
            }
            self.map.merge_descriptor(map.controller);
            self.map.merge_descriptors(map.shards);
            for ReplicaStatus { descriptor, is_serving, .. } in replicas {
                self.served_shards.extend(is_serving.then_some((descriptor.id, descriptor.get_era())));
                let max_end = self.max_ends.entry(descriptor.id).or_default();
                *max_end = descriptor.range.end.clone().max(max_end.clone());
                self.map.merge_descriptor(descriptor);
            }
            live_ids.extend(live_peer_ids);
        }
        if self.node_ids.is_empty() {
            return Err("no node answers".into());
        }
        require_answers(live_ids, |id| self.node_ids.contains(id))
    }

    /// Returns the merge of the maps.
    pub fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    fn is_served(&self, shard: &ShardDescriptor) -> bool {
        self.served_shards.contains(&(shard.id, shard.get_era())) && !self.fences.is_stopped(shard)
    }

    /// Plans `shard_ids`, each of which restarts without rows if no node has any, and erases the damaged rows that block
    /// an earlier recovery. An empty list stands for every shard without a leader, and plans neither.
    pub async fn plan_shards(&self, shard_ids: &[ShardId]) -> Vec<ShardDecision> {
        if !shard_ids.is_empty() {
            let plan_named_shard = async |shard_id| match self.plan_shard(shard_id).await {
                Ok(RecoveryDecision::NoSurvivor) => (shard_id, self.plan_empty_shard(shard_id).await),
                decision => (shard_id, decision),
            };
            let decisions =
                stream::iter(BTreeSet::from_iter(shard_ids.iter().copied())).map(plan_named_shard);
            return decisions.buffered(MAX_CONCURRENT_SHARD_COUNT).collect().await;
        }
        let shards = stream::iter(self.map.iter_groups().filter(|shard| !self.is_served(shard)));
        let decisions = shards.map(async |shard| match self.plan_shard(shard.id).await {
            Ok(RecoveryDecision::Recover(plan)) if !plan.order.erased_spans.is_empty() => {
                let message = format!(
                    "node {} cannot read some rows of the only copy; {}",
                    plan.survivor,
                    describe_damage_remedy(shard.id)
                );
                (shard.id, Err(message))
            }
            decision => (shard.id, decision),
        });
        decisions.buffered(MAX_CONCURRENT_SHARD_COUNT).collect().await
    }

    /// Returns the start of each shard that has a leader and was recovered at any time.
    pub fn list_recovered_shards(&self) -> Vec<(ShardId, Position)> {
        let shards = self.map.iter_groups().filter(|shard| shard.get_era() > 0);
        let shards = shards.filter(|shard| self.is_served(shard));
        shards.map(|shard| (shard.id, shard.range.start.clone())).collect()
    }

    async fn plan_shard(&self, shard_id: ShardId) -> Result<RecoveryDecision, String> {
        let inspections = self.inspect_shard(shard_id).await?;
        if inspections.has_quorum(&self.fences) {
            return Ok(RecoveryDecision::HasQuorum);
        }
        let Some((survivor, replica)) = inspections.find_survivor() else {
            return self.plan_old_rows(shard_id, &inspections).await;
        };
        let start = replica.descriptor.range.start.clone();
        let mapped = self.map.get_group_at(shard_id, &start);
        if mapped.id != shard_id || mapped.generation < replica.descriptor.generation {
            return Err(format!(
                "shard {shard_id} has just changed, or another shard's recovery has superseded it"
            ));
        }
        let mut plan = self.build_plan(&inspections, survivor, mapped)?;
        plan.max_last_index = replica.get_recoverable_entry().1;
        let order = &mut plan.order;
        if shard_id == ShardId::CONTROLLER {
            let mut pages =
                paging::split_into_pages(self.fetch_later_entries(replica.catalog_version).await?);
            order.catalog_entries = pages.next().unwrap_or_default();
            plan.staged_pages = pages.collect();
            order.staged_entry_count = plan.staged_pages.iter().map(Vec::len).sum();
            order.versioned_bucket_ids = self.fetch_versioned_bucket_ids().await?;
        }
        if inspections.must_erase_rows(replica) {
            order.erased_spans.clone_from(&replica.damaged_spans);
        }
        order.last_index = inspections.find_commit_index(replica);
        (order.replica_id, order.last_entry) = (replica.replica_id, replica.last_entry);
        // Up to here, the survivor of a child has newer rows, also for the splits that it has missed itself.
        let mut covered_end = start.clone();
        for child in list_missed_children(&self.map, &replica.descriptor) {
            if let Some((_, replica)) = self.inspect_shard(child.id).await?.find_survivor() {
                covered_end = covered_end.max(replica.descriptor.range.end.clone());
            }
            let start = child.range.start.clone();
            order.missed_splits.push(MissedSplit {
                child_id: child.id,
                is_recovered: start >= covered_end,
                start,
            });
            plan.ranges.extend((child.range.start >= covered_end).then(|| child.range.clone()));
        }
        Ok(RecoveryDecision::Recover(plan))
    }

    /// Plans a shard that has no complete replica, unless the survivor of an ancestor has its rows.
    async fn plan_old_rows(
        &self,
        shard_id: ShardId,
        inspections: &NodeInspections,
    ) -> Result<RecoveryDecision, String> {
        let mut shards = self.map.shards.iter().rev().skip_while(|shard| shard.id != shard_id);
        let Some(mut descriptor) = shards.next().cloned() else { return Ok(RecoveryDecision::NoSurvivor) };
        for lower in shards {
            // A shard that is known only as the `next_id` of another has that one's era.
            if descriptor.generation == 0 {
                descriptor.generation = lower.generation;
            }
            if self.max_ends.get(&lower.id) > Some(&descriptor.range.start)
                && let Some((_, replica)) = self.inspect_shard(lower.id).await?.find_survivor()
                && replica.descriptor.range.contains(&descriptor.range.start)
            {
                return Ok(RecoveryDecision::NoSurvivor);
            }
        }
        let query = Box::new(OldRowsOrder {
            descriptor: descriptor.clone(),
            other_voters: None,
            is_empty: false,
            deletions: Vec::new(),
        });
        let calls =
            self.node_ids.iter().map(|&id| (self.call_node)(id, RequestBody::RecoverOldRows(query.clone())));
        let Some(index) = future::join_all(calls).await.iter().position(Result::is_ok) else {
            return Ok(RecoveryDecision::NoSurvivor);
        };
        let mut plan = self.build_plan(inspections, self.node_ids[index], &descriptor)?;
        plan.old_rows_descriptor = Some(descriptor);
        Ok(RecoveryDecision::Recover(plan))
    }

    /// Plans the restart without rows of an object shard, if every answering node confirms that it has none.
    /// [`Self::build_fence`] accounts for the others.
    async fn plan_empty_shard(&self, shard_id: ShardId) -> Result<RecoveryDecision, String> {
        // The nodes and the era of a shard of generation 0 are unknown.
        let descriptor = self.map.shards.iter().find(|shard| shard.id == shard_id && shard.generation > 0);
        let Some(descriptor) = descriptor else { return Ok(RecoveryDecision::NoSurvivor) };
        let query = Box::new(OldRowsOrder {
            descriptor: descriptor.clone(),
            other_voters: None,
            is_empty: true,
            deletions: Vec::new(),
        });
        let calls =
            self.node_ids.iter().map(|&id| (self.call_node)(id, RequestBody::RecoverOldRows(query.clone())));
        for (&node_id, result) in self.node_ids.iter().zip(future::join_all(calls).await) {
            match result {
                Ok(Reply::Done) => {}
                Err(error) if error.code == ErrorCode::InvalidArgument => {
                    return Ok(RecoveryDecision::NoSurvivor);
                }
                result => return Err(describe_failure(node_id, result)),
            }
        }
        let voter = descriptor.nodes.iter().chain(&self.node_ids).find(|id| self.node_ids.contains(id));
        let inspections = self.inspect_shard(shard_id).await?;
        let mut plan = self.build_plan(&inspections, *voter.ok_or("no node answers")?, descriptor)?;
        (plan.old_rows_descriptor, plan.is_empty) = (Some(descriptor.clone()), true);
        Ok(RecoveryDecision::Recover(plan))
    }

    fn build_plan(
        &self,
        inspections: &NodeInspections,
        survivor: NodeId,
        mapped: &ShardDescriptor,
    ) -> Result<Box<RecoveryPlan>, String> {
        let mut nodes = self.map.nodes.clone();
        nodes.retain(|node| self.known_ids[&survivor].binary_search(&node.id).is_ok());
        let order = RecoveryOrder {
            shard_id: mapped.id,
            replica_id: 0,
            last_entry: (0, 0),
            last_index: 0,
            epoch: self.epoch,
            other_voters: inspections.choose_other_voters(
                &ClusterMap { nodes, ..ClusterMap::default() },
                survivor,
                mapped,
            )?,
            missed_splits: Vec::new(),
            catalog_entries: Vec::new(),
            staged_entry_count: 0,
            erased_spans: Vec::new(),
            versioned_bucket_ids: Default::default(),
        };
        let start = mapped.range.start.clone();
        Ok(Box::new(RecoveryPlan {
            survivor,
            start,
            order,
            max_last_index: 0,
            ranges: Vec::from_iter((mapped.id != ShardId::CONTROLLER).then(|| mapped.range.clone())),
            staged_pages: Vec::new(),
            credentials: Vec::new(),
            old_rows_descriptor: None,
            is_empty: false,
        }))
    }

    /// Every node is asked, because the map may not know where the shard's replicas are.
    async fn inspect_shard(&self, shard_id: ShardId) -> Result<NodeInspections, String> {
        let inspections = self.inspect_nodes(shard_id).await.map_err(|error| error.to_string())?;
        require_answers(self.node_ids.iter().copied(), |id| inspections.0.contains_key(id))?;
        Ok(inspections)
    }

    /// Omits the nodes that do not answer.
    async fn inspect_nodes(&self, shard_id: ShardId) -> Result<NodeInspections, Error> {
        let inspect_node = async |&node_id| match (self.call_node)(
            node_id,
            RequestBody::InspectReplica { shard_id },
        )
        .await
        {
            Ok(Reply::Inspection(inspection)) => Ok(Some((node_id, *inspection))),
            Ok(_) => Err(crate::errors::build_protocol_error("Inspection")),
            Err(error) if matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown) => Ok(None),
            Err(error) => Err(error),
        };
        let answers = future::try_join_all(self.node_ids.iter().map(inspect_node)).await?;
        Ok(NodeInspections(answers.into_iter().flatten().collect()))
    }
}

/// For an object shard whose recovery is blocked by damaged rows.
pub fn describe_damage_remedy(shard_id: ShardId) -> String {
    format!(
        "the shard serves once the disk reads them again. To erase them for good, repeat the command with --shard {shard_id}, \
         whose --dry-run prints their ranges"
    )
}

/// A running node without an answer may hold a voter, or the most advanced log.
fn require_answers(
    live_ids: impl IntoIterator<Item = NodeId>,
    has_answered: impl Fn(&NodeId) -> bool,
) -> Result<(), String> {
    let missing_ids = format_node_ids(live_ids.into_iter().filter(|id| !has_answered(id)));
    if missing_ids.is_empty() {
        return Ok(());
    }
    Err(format!(
        "nodes {missing_ids} are running, but did not answer this command; stop any that is decommissioned or destroyed, or repeat it from a \
         host that reaches them, with a longer --timeout, or after `admin add-node` if the controller has lost their \
         registration"
    ))
}

fn format_node_ids(node_ids: impl Iterator<Item = NodeId>) -> String {
    Vec::from_iter(node_ids.map(|id| id.to_string())).join(",")
}

/// Returns an operation without effect, which succeeds only once the shard's reconciliation has ended. For the
/// controller, that includes every other shard.
pub fn build_reconciliation_probe(shard_id: ShardId, start: Position) -> Operation {
    let bucket_id = BucketId(0);
    if shard_id == ShardId::CONTROLLER {
        return ControlRequest::BeginDeletion { name: "probe".into(), bucket_id, last_attempt: 0 }.into();
    }
    let layout = BucketLayout::new(bucket_id, 1);
    let request = BucketRequest { position: start, layout, command: BucketCommand::ExtendRetention };
    Operation::CallShard { shard_id, request: Box::new(request.into()) }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use zonemeta_protocol::{
        NodeInfo, NodeInspection, PositionRange, ReplicaInspection, SLOT_COUNT, ShardDescriptor,
    };

    use super::*;

    /// Shard N starts at slot N - 1.
    fn build_descriptor(id: u64, generation: u64, next_id: Option<u64>) -> ShardDescriptor {
        let [start, end] =
            [id as u32 - 1, next_id.map_or(SLOT_COUNT, |id| id as u32 - 1)].map(Position::from_slot);
        ShardDescriptor {
            id: ShardId(id),
            generation,
            range: PositionRange { start, end },
            next_id: next_id.map(ShardId),
            nodes: [1, 2, 3].map(NodeId).into(),
            ..ShardDescriptor::default()
        }
    }

    /// Node N has `replicas[N - 1]`, and every map has only shard 1.
    fn plan_recovery(replicas: &[ShardDescriptor; 3], shard_id: u64) -> Box<RecoveryPlan> {
        let nodes =
            [1, 2, 3].map(|id| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() });
        let map = ClusterMap {
            nodes: nodes.into(),
            shards: vec![build_descriptor(1, 1, None)],
            ..Default::default()
        };
        let call_node = async |node_id: NodeId, body| {
            let descriptor = replicas[usize::from(node_id.0) - 1].clone();
            Ok(match body {
                RequestBody::GetRecoveryState => Reply::RecoveryState(Box::default()),
                RequestBody::GetMap { .. } => Reply::Map(map.clone().into()),
                RequestBody::InspectReplica { shard_id } => {
                    let replica = ReplicaInspection { descriptor, is_complete: true, ..Default::default() };
                    let replica = Some(replica).filter(|replica| replica.descriptor.id == shard_id);
                    Reply::Inspection(NodeInspection { replica, ..Default::default() }.into())
                }
                _ => {
                    let replicas = vec![ReplicaStatus { descriptor, ..Default::default() }];
                    Reply::Replicas { worker_count: 1, replicas, peers: Box::default() }
                }
            })
        };
        let plan_shard = async {
            let planner =
                RecoveryPlanner::inspect_cluster(call_node, [1, 2, 3].map(NodeId).into()).await.unwrap();
            planner.plan_shard(ShardId(shard_id)).await.unwrap()
        };
        let Some(RecoveryDecision::Recover(plan)) = plan_shard.now_or_never() else {
            panic!("expected a plan")
        };
        plan
    }

    /// Returns each child with its `is_recovered`.
    fn plan_missed_splits(replicas: &[ShardDescriptor; 3], shard_id: u64) -> Vec<(u64, bool)> {
        let plan = plan_recovery(replicas, shard_id);
        plan.order.missed_splits.iter().map(|split| (split.child_id.0, split.is_recovered)).collect()
    }

    #[test]
    fn recover_each_range_from_its_newest_replica_although_no_map_has_the_splits() {
        let replicas =
            [build_descriptor(1, 1, None), build_descriptor(2, 2, Some(5)), build_descriptor(3, 4, Some(4))];
        assert_eq!(plan_missed_splits(&replicas, 1), [(2, false), (3, false), (4, false), (5, true)]);
        assert_eq!(plan_missed_splits(&replicas, 2), [(3, false), (4, true)]);
        assert_eq!(plan_missed_splits(&replicas, 3), []);
    }

    #[test]
    fn erase_damaged_rows_only_in_a_named_shard() {
        let (descriptor, damaged_spans) = (build_descriptor(1, 1, None), vec![(vec![2], vec![3])]);
        let build_node = |id: u16| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() };
        let map = ClusterMap {
            nodes: [1, 2, 3].map(build_node).into(),
            shards: vec![descriptor.clone()],
            ..Default::default()
        };
        let call_node = async |node_id: NodeId, body| {
            Ok(match body {
                RequestBody::GetRecoveryState => Reply::RecoveryState(Box::default()),
                RequestBody::GetMap { .. } => Reply::Map(map.clone().into()),
                RequestBody::InspectReplica { shard_id } => {
                    let replica = (node_id.0 == 1 && shard_id == descriptor.id).then(|| ReplicaInspection {
                        descriptor: descriptor.clone(),
                        is_complete: true,
                        damaged_spans: damaged_spans.clone(),
                        is_blocked_by_damage: true,
                        ..Default::default()
                    });
                    Reply::Inspection(NodeInspection { replica, ..Default::default() }.into())
                }
                _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
            })
        };
        let planner = RecoveryPlanner::inspect_cluster(call_node, [1, 2, 3].map(NodeId).into());
        let planner = planner.now_or_never().unwrap().unwrap();
        let plan_shard = |shard_ids: &[ShardId]| {
            let decisions = planner.plan_shards(shard_ids).now_or_never().unwrap();
            decisions.into_iter().find(|&(id, _)| id == descriptor.id).unwrap().1
        };
        assert!(plan_shard(&[]).is_err_and(|message| message.contains("--shard 1")));
        let Ok(RecoveryDecision::Recover(plan)) = plan_shard(&[descriptor.id]) else {
            panic!("expected a plan")
        };
        assert_eq!(plan.order.erased_spans, damaged_spans);
    }

    #[test]
    fn choose_no_voter_that_the_map_of_the_survivor_lacks() {
        let call_node = async |node_id: NodeId, body| {
            let build_node =
                |id| NodeInfo { id: NodeId(id), zone: (id % 3).to_string(), address: String::new() };
            let nodes = [1, 2, 3, 5].into_iter().filter(|&id| (node_id.0, id) != (1, 5)).map(build_node);
            let descriptor = build_descriptor(1, 1, None);
            Ok(match body {
                _ if node_id.0 == 2 => return Err(Error::new(ErrorCode::RetryLater, "node 2 is down")),
                RequestBody::GetRecoveryState => Reply::RecoveryState(Box::default()),
                RequestBody::GetMap { .. } => Reply::Map(
                    ClusterMap { nodes: nodes.collect(), shards: vec![descriptor], ..Default::default() }
                        .into(),
                ),
                RequestBody::InspectReplica { .. } => {
                    let replica = ReplicaInspection { descriptor, is_complete: true, ..Default::default() };
                    let replica = (node_id.0 == 1).then_some(replica);
                    Reply::Inspection(NodeInspection { replica, ..Default::default() }.into())
                }
                _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
            })
        };
        let plan_shard = async {
            let node_ids = [1, 2, 3, 5].map(NodeId).into();
            let planner = RecoveryPlanner::inspect_cluster(call_node, node_ids).await.unwrap();
            planner.plan_shard(ShardId(1)).await.unwrap()
        };
        let Some(RecoveryDecision::Recover(plan)) = plan_shard.now_or_never() else {
            panic!("expected a plan")
        };
        assert_eq!(Vec::from_iter(plan.order.other_voters.iter().map(|(id, _)| id.0)), [3, 2]);
    }

    /// Nodes 4 and 5 replaced nodes 2 and 3 while node 1 was down, and have not contacted it since. Nodes 2 and 3 run with
    /// empty disks.
    #[test]
    fn override_no_quorum_on_nodes_that_no_survivor_knows() {
        let call_node = async |NodeId(node_id), body| {
            let is_serving = node_id > 3;
            let (generation, ids) = if is_serving { (3, [1, 4, 5]) } else { (1, [1, 2, 3]) };
            let descriptor =
                ShardDescriptor { nodes: ids.map(NodeId).into(), ..build_descriptor(1, generation, None) };
            let nodes =
                ids.map(|id| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() });
            Ok(match body {
                RequestBody::InspectReplica { .. } if [2, 3].contains(&node_id) => {
                    Reply::Inspection(Box::default())
                }
                RequestBody::GetRecoveryState => Reply::RecoveryState(Box::default()),
                RequestBody::GetMap { .. } => Reply::Map(
                    ClusterMap {
                        version: generation,
                        nodes: nodes.into(),
                        shards: vec![descriptor],
                        ..Default::default()
                    }
                    .into(),
                ),
                RequestBody::InspectReplica { .. } => {
                    let replica =
                        ReplicaInspection { descriptor, is_complete: true, is_serving, ..Default::default() };
                    Reply::Inspection(NodeInspection { replica: Some(replica), ..Default::default() }.into())
                }
                _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
            })
        };
        let nodes = [(1, "1"), (2, "2"), (3, "3"), (4, "2"), (5, "3")].map(|(id, zone)| NodeInfo {
            id: NodeId(id),
            zone: zone.into(),
            address: String::new(),
        });
        let build_fence = |node_ids: &[u16], retired_ids: &[u16]| {
            let retired_ids = retired_ids.iter().copied().map(NodeId).collect();
            let inventory = RecoveryInventory {
                epoch: RecoveryEpoch(6),
                nodes: nodes.to_vec(),
                destroyed_ids: [NodeId(4)].into(),
                retired_ids,
            };
            let planner =
                RecoveryPlanner::inspect_cluster(&call_node, node_ids.iter().copied().map(NodeId).collect());
            let planner = planner.now_or_never().unwrap().unwrap();
            planner.build_fence(&inventory, &planner.plan_shards(&[ShardId(1)]).now_or_never().unwrap(), 1)
        };
        assert_eq!(build_fence(&[1, 2, 3, 4, 5], &[]), Ok(None));
        let error = build_fence(&[1, 2, 3], &[]).expect_err("the plan overrides the quorum on nodes 4 and 5");
        assert!(error.starts_with(r#"nodes 4 of zone "2" and 5 of zone "3" do not answer"#), "{error}");
        assert!(build_fence(&[1, 2, 3], &[3, 4]).unwrap_err().contains("3, which answers"));
        // Node 5 is only decommissioned, so it may still confirm a suspension.
        let fence = build_fence(&[1, 2, 3], &[4, 5]).unwrap().unwrap();
        assert_eq!(
            (fence.destroyed_nodes, fence.retired_nodes),
            ([NodeId(4)].into(), [4, 5].map(NodeId).into())
        );
        let fence = build_fence(&[1, 2, 3], &[4]).unwrap().unwrap();
        assert_eq!((fence.epoch, &fence.destroyed_nodes), (RecoveryEpoch(7), &[NodeId(4)].into()));
        assert_eq!((fence.has_controller, fence.ranges), (false, vec![build_descriptor(1, 1, None).range]));
    }

    #[test]
    fn restart_shard_without_rows_only_if_every_silent_node_is_destroyed() {
        let build_node = |id| NodeInfo { id: NodeId(id), zone: (id % 3).to_string(), address: String::new() };
        let map = ClusterMap {
            nodes: (1..=4).map(build_node).collect(),
            shards: vec![build_descriptor(1, 1, None)],
            ..Default::default()
        };
        let call_node = async |_, body| {
            Ok(match body {
                RequestBody::GetRecoveryState => Reply::RecoveryState(Box::default()),
                RequestBody::GetMap { .. } => Reply::Map(map.clone().into()),
                RequestBody::InspectReplica { .. } => Reply::Inspection(Box::default()),
                RequestBody::RecoverOldRows(order) if order.is_empty => Reply::Done,
                RequestBody::RecoverOldRows(_) => return Err(Error::invalid_argument("no old rows")),
                _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
            })
        };
        let planner = RecoveryPlanner::inspect_cluster(call_node, [1, 2, 3].map(NodeId).into());
        let planner = planner.now_or_never().unwrap().unwrap();
        let decisions = planner.plan_shards(&[ShardId(1)]).now_or_never().unwrap();
        // Only the inventory has node 7.
        for (retired_ids, is_accepted) in [(&[4][..], false), (&[7], false), (&[4, 7], true)] {
            let inventory = RecoveryInventory {
                nodes: [1, 2, 3, 4, 7].map(build_node).into(),
                retired_ids: retired_ids.iter().copied().map(NodeId).collect(),
                ..Default::default()
            };
            let result = planner.build_fence(&inventory, &decisions, 1).map(|fence| fence.is_some());
            assert_eq!(result.clone().ok(), is_accepted.then_some(true), "{retired_ids:?}: {result:?}");
        }
    }

    /// Node 3 is silent. It may have recovered shard 1 in epoch 5 with the range of shard 2, whose split it had missed.
    #[test]
    fn stop_unknown_recovery_of_parent_when_recovering_only_its_child() {
        let nodes =
            [1, 2, 3].map(|id| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() });
        let shards = vec![build_descriptor(1, 2, Some(2)), build_descriptor(2, 2, None)];
        let map = ClusterMap { nodes: nodes.into(), shards, ..Default::default() };
        let epoch = RecoveryEpoch(5);
        let parent = build_descriptor(1, epoch.get_era() << zonemeta_protocol::ERA_SHIFT, None);
        let mut state = RecoveryState { highest_epoch: epoch, ..Default::default() };
        let ranges = vec![parent.range.clone()];
        state.fences.insert_fence(zonemeta_protocol::RecoveryFence {
            epoch,
            command_id: 1,
            ranges,
            ..Default::default()
        });
        let call_node = async |_, body| {
            let replica = ReplicaInspection {
                descriptor: map.shards[1].clone(),
                is_complete: true,
                ..Default::default()
            };
            Ok(match body {
                RequestBody::GetRecoveryState => Reply::RecoveryState(state.clone().into()),
                RequestBody::GetMap { .. } => Reply::Map(map.clone().into()),
                RequestBody::InspectReplica { .. } => {
                    Reply::Inspection(NodeInspection { replica: Some(replica), ..Default::default() }.into())
                }
                _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
            })
        };
        let planner = RecoveryPlanner::inspect_cluster(call_node, [1, 2].map(NodeId).into());
        let planner = planner.now_or_never().unwrap().unwrap();
        let decisions = planner.plan_shards(&[ShardId(2)]).now_or_never().unwrap();
        let mut fences = state.fences.clone();
        fences.insert_fence(planner.build_fence(&Default::default(), &decisions, 2).unwrap().unwrap());
        assert!(fences.is_stopped(&parent), "two shards may serve the range of shard 2: {fences:?}");
    }

    #[test]
    fn recover_no_controller_while_a_node_runs_an_earlier_release() {
        let nodes =
            [1, 2, 3].map(|id| NodeInfo { id: NodeId(id), zone: id.to_string(), address: String::new() });
        let controller = ShardDescriptor { id: ShardId::CONTROLLER, ..build_descriptor(1, 1, None) };
        let map = ClusterMap {
            nodes: nodes.into(),
            controller,
            shards: vec![build_descriptor(1, 1, None)],
            ..Default::default()
        };
        let build_fence = |shard_id, outdated_id| {
            let call_node = async |NodeId(node_id), body| {
                Ok(match body {
                    RequestBody::GetRecoveryState => {
                        let wire_version =
                            if node_id == outdated_id { 0 } else { zonemeta_protocol::WIRE_VERSION };
                        Reply::RecoveryState(RecoveryState { wire_version, ..Default::default() }.into())
                    }
                    RequestBody::GetMap { .. } => Reply::Map(map.clone().into()),
                    RequestBody::InspectReplica { shard_id } => {
                        let descriptor = map.get_group_at(shard_id, &Position::from_slot(0)).clone();
                        let replica =
                            Some(ReplicaInspection { descriptor, is_complete: true, ..Default::default() });
                        Reply::Inspection(NodeInspection { replica, ..Default::default() }.into())
                    }
                    RequestBody::ListCachedBuckets { .. } => Reply::CachedBuckets(Vec::new()),
                    // Release 0.4.0 closes the connection.
                    RequestBody::ListVersionedBuckets(_) if node_id != outdated_id => {
                        Reply::BucketIds(Vec::new())
                    }
                    _ => Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() },
                })
            };
            let planner = RecoveryPlanner::inspect_cluster(call_node, [1, 2, 3].map(NodeId).into());
            let planner = planner.now_or_never().unwrap().unwrap();
            let decisions = planner.plan_shards(&[shard_id]).now_or_never().unwrap();
            planner.build_fence(&Default::default(), &decisions, 1).map(|fence| fence.is_some())
        };
        let error = build_fence(ShardId::CONTROLLER, 2).unwrap_err();
        assert!(error.starts_with("nodes 2, or the proxy"), "{error}");
        assert_eq!(build_fence(ShardId::CONTROLLER, 0), Ok(true));
        assert_eq!(build_fence(ShardId(1), 2), Ok(true));
    }

    #[test]
    fn refuse_inspections_that_lacks_live_node() {
        let has_answered = |id: &NodeId| [1, 4].contains(&id.0);
        assert!(require_answers([1, 4].map(NodeId), has_answered).is_ok());
        let error = require_answers([1, 2, 3].map(NodeId), has_answered).unwrap_err();
        assert!(error.starts_with("nodes 2,3 are running"), "{error}");
        assert!(error.contains("stop any that is decommissioned"), "{error}");
    }
}
