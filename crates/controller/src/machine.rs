//! Serves control requests from memory.
//!
//! Memory includes uncommitted changes. Every response waits until the proposals before it are applied, so
//! none exposes one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zonemeta_protocol::limits::{MAX_INTEGER, validate_bucket_name, validate_range};
use zonemeta_protocol::{
    BucketInfo, CatalogEntry, ClusterMap, ClusterSettings, ControlRequest, ControlResponse, ERA_SHIFT, Error,
    ErrorCode, Feature, HoldCounts, MAX_NODE_COUNT, MonotonicTime, NodeMode, Operation, PlacementRequest,
    PlacementResponse, PlacementStatus, PlannedChange, Rejection, Reply, RequestBody, ShardId, ShardRequest,
    SigningKey,
};
use zonemeta_replication::{MachineContext, Proposal, ReadOutput, ReplyId, StateMachine};
use zonemeta_storage::{RowReader, StorageResult, WriteBatchBuilder};

use crate::arbiter_needs::ArbiterReports;
use crate::catalog::Catalog;
use crate::counters::Counters;
use crate::credentials::Credentials;
use crate::epochs::EpochProgress;
use crate::measurements::Measurements;
use crate::pending_fences::PendingFences;
use crate::planning::Planning;
use crate::reconciliation::ReconciliationProgress;
use crate::resumption_schedule::ResumptionSchedule;
use crate::retention::Retention;
use crate::rows::{self, Row, StoredState};
use crate::status_requests::StatusRequests;
use crate::topology::{MapChange, Topology};

const MAX_PROPOSAL_BYTES: usize = 512 << 10;
/// A request learns its outcome unless this many later changes have overtaken it.
const MAX_CHANGE_TOKEN_COUNT: usize = 256;

type Response = (ReplyId, Result<Reply, Rejection>);

/// What waits for one proposal.
#[derive(Default)]
struct Waiters {
    responses: Vec<Response>,
    operations: Vec<Operation>,
    /// Of the proposal's first catalog entry.
    first_entry_version: Option<u64>,
}

enum LoadState {
    NotStarted,
    /// Holds the requests that have arrived meanwhile.
    Loading(Vec<(ReplyId, ControlRequest)>),
    Loaded,
}

pub(crate) enum ReadResult {
    State(StoredState),
    Plan(Vec<PlannedChange>),
    Status(Option<ReplyId>, PlacementStatus),
}

pub(crate) fn start_read(
    context: &mut MachineContext<'_>,
    read: impl FnOnce(&dyn RowReader) -> StorageResult<ReadResult> + Send + 'static,
) {
    context.effects.reads.push(Box::new(|reader| Ok(Box::new(read(reader)?))));
}

pub struct ControlMachine {
    load_state: LoadState,
    pub(crate) catalog: Catalog,
    announced_catalog_version: u64,
    pub(crate) pending_fences: PendingFences,
    signing_key: SigningKey,
    pub(crate) topology: Topology,
    pub(crate) settings: ClusterSettings,
    pub(crate) cluster_version: u32,
    /// See [`PlacementResponse::ChangeCount`].
    change_count: u64,
    /// The tokens of the latest [`PlacementRequest::ChangeClusterOnce`] requests, by the count that each has used.
    change_tokens: BTreeMap<u64, u64>,
    /// See [`ControlMachine::mark_migrated`].
    is_migrated: bool,
    pub(crate) measurements: Measurements,
    pub(crate) arbiter_reports: ArbiterReports,
    pub(crate) planning: Planning,
    pub(crate) retention: Retention,
    pub(crate) credentials: Credentials,
    /// Whether no earlier leader has committed a proposal.
    pub(crate) is_new_cluster: bool,
    pub(crate) epoch_progress: EpochProgress,
    pub(crate) reconciliation: ReconciliationProgress,
    resumptions: ResumptionSchedule,
    pub(crate) status_requests: StatusRequests,
    /// The proposals that replication has not taken yet.
    batches: VecDeque<WriteBatchBuilder>,
    /// Of each unapplied proposal, including those in `batches`.
    waiters: VecDeque<Waiters>,
}

impl ControlMachine {
    /// `bootstrap_map` and `signing_key` must be the same on every node. `cluster_version` is the node's. It exceeds the
    /// stored one in a new cluster, and after a recovery that has lost an upgrade.
    pub fn new(
        bootstrap_map: Arc<ClusterMap>,
        signing_key: SigningKey,
        cluster_version: u32,
        machine_state: &[u8],
    ) -> StorageResult<ControlMachine> {
        let mut catalog = Catalog::default();
        catalog.counters = Counters::decode(machine_state)?;
        let counters = &mut catalog.counters;
        counters.map_version = counters.map_version.max(bootstrap_map.version);
        counters.last_shard_id = counters.last_shard_id.max(bootstrap_map.shards.len() as u64);
        Ok(ControlMachine {
            load_state: LoadState::NotStarted,
            announced_catalog_version: catalog.counters.catalog_version,
            catalog,
            pending_fences: PendingFences::new(),
            signing_key,
            topology: Topology::new(bootstrap_map),
            settings: ClusterSettings::default(),
            cluster_version,
            change_count: 0,
            change_tokens: BTreeMap::new(),
            is_migrated: false,
            measurements: Measurements::default(),
            arbiter_reports: ArbiterReports::default(),
            planning: Planning::default(),
            retention: Retention::default(),
            credentials: Credentials::default(),
            is_new_cluster: machine_state.is_empty(),
            epoch_progress: EpochProgress::default(),
            reconciliation: ReconciliationProgress::default(),
            resumptions: ResumptionSchedule::default(),
            status_requests: StatusRequests::default(),
            batches: VecDeque::new(),
            waiters: VecDeque::new(),
        })
    }

    fn start_loading(&mut self, context: &mut MachineContext<'_>) {
        if matches!(self.load_state, LoadState::NotStarted) {
            self.load_state = LoadState::Loading(Vec::new());
            start_read(context, |reader| rows::load_state(reader).map(ReadResult::State));
        }
    }

    fn serve_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: ControlRequest,
    ) {
        let result = match request {
            ControlRequest::Placement(request) => {
                let result = self.evaluate_placement_request(context, reply_id, *request).transpose();
                result.map(|result| result.map(ControlResponse::Placement))
            }
            ControlRequest::CreateBucket { .. }
            | ControlRequest::BeginDeletion { .. }
            | ControlRequest::BeginBucketUpdate { .. }
                if self.is_reconciling() =>
            {
                return context.effects.responses.push((reply_id, Err(Rejection::RECONCILING)));
            }
            ControlRequest::CreateBucket { ref name, .. } if !self.prepare_held_name(context, name) => {
                return context.effects.responses.push((reply_id, Err(Rejection::RECONCILING)));
            }
            request => Some(self.evaluate_request(context, request)),
        };
        if let Some(result) = result {
            self.respond_when_applied(context, reply_id, result);
        }
        self.start_due_status(context);
    }

    /// Call before the first request if this node's directory once had cluster version 5. The rows alone do not tell such a
    /// cluster from one that began at version 6.
    pub fn mark_migrated(&mut self) {
        self.is_migrated = true;
    }

    /// Returns `None` if a job answers `reply_id`.
    fn evaluate_placement_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: PlacementRequest,
    ) -> Result<Option<PlacementResponse>, Error> {
        let now = context.now.monotonic;
        match request {
            PlacementRequest::GetStatus { change: None } => self.queue_status_request(context, reply_id),
            PlacementRequest::GetStatus { change } => {
                self.administer_cluster(context, Some(reply_id), change, true)?
            }
            PlacementRequest::Retired => return Err(Error::from_retired_request()),
            PlacementRequest::ChangeClusterOnce { change_count, token, change }
                if change_count == self.change_count =>
            {
                self.administer_cluster(context, Some(reply_id), Some(change), false)?;
                // Also after a change without effect: `admin resume` must stop an earlier command that timed out.
                self.change_count += 1;
                self.write_row(rows::encode_change_count(self.change_count));
                self.change_tokens.insert(change_count, token);
                if self.change_tokens.len() > MAX_CHANGE_TOKEN_COUNT {
                    self.change_tokens.pop_first();
                }
                self.write_row(rows::encode_change_tokens(&self.change_tokens));
            }
            PlacementRequest::ChangeClusterOnce { change_count, token, .. } => {
                match self.change_tokens.get(&change_count) {
                    Some(&used) if used == token => {
                        self.administer_cluster(context, Some(reply_id), None, false)?
                    }
                    Some(_) => return Ok(Some(PlacementResponse::ChangeCount(self.change_count))),
                    None => return Ok(Some(PlacementResponse::ChangeExpired)),
                }
            }
            PlacementRequest::ListRemovedAddresses => {
                let addresses = self.topology.removed_addresses.iter().cloned().collect();
                return Ok(Some(PlacementResponse::RemovedAddresses(addresses)));
            }
            PlacementRequest::GetChangeCount => {
                return Ok(Some(PlacementResponse::ChangeCount(self.change_count)));
            }
            PlacementRequest::SplitShard { bucket, key } => {
                return Ok(Some(PlacementResponse::Split(self.request_split(now, &bucket, &key)?)));
            }
            PlacementRequest::ReportArbiters { node_id, arbiter_ids } => {
                validate_range("the number of arbiter_ids", arbiter_ids.len(), 0, MAX_NODE_COUNT)?;
                let decommissions = self.handle_arbiter_report(now, node_id, arbiter_ids);
                return Ok(Some(PlacementResponse::Decommissions(decommissions)));
            }
            PlacementRequest::ListArbiterNeeds => {
                return Ok(Some(PlacementResponse::ArbiterNeeds(self.list_arbiter_needs(now))));
            }
            PlacementRequest::Report(report) => {
                return Ok(Some(PlacementResponse::Directives(self.handle_report(now, report)?)));
            }
        }
        Ok(None)
    }

    pub(crate) fn respond_when_applied(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        result: Result<ControlResponse, Error>,
    ) {
        let result = match result {
            Ok(response) => Ok(Reply::Control(Box::new(response))),
            Err(error) if error.code == ErrorCode::RetryLater => Err(Rejection::RECONCILING),
            Err(error) => Err(Rejection::InvalidArgument(error.message)),
        };
        let waiting = self.waiters.back_mut().map(|waiters| &mut waiters.responses);
        waiting.unwrap_or(&mut context.effects.responses).push((reply_id, result));
    }

    pub(crate) fn run_when_applied(&mut self, context: &mut MachineContext<'_>, operation: Operation) {
        let waiting = self.waiters.back_mut().map(|waiters| &mut waiters.operations);
        waiting.unwrap_or(&mut context.effects.operations).push(operation);
    }

    fn evaluate_request(
        &mut self,
        context: &mut MachineContext<'_>,
        request: ControlRequest,
    ) -> Result<ControlResponse, Error> {
        let catalog = &mut self.catalog;
        let (name, change) = match &request {
            ControlRequest::Placement(_) => unreachable!("serve_request dispatches {request:?}"),
            ControlRequest::ListBuckets { start_after } => {
                return Ok(ControlResponse::Entries(catalog.list_buckets(start_after)));
            }
            ControlRequest::ListChanges { after_version } => {
                return Ok(ControlResponse::Entries(catalog.list_changes(*after_version)));
            }
            ControlRequest::SyncCatalog(request) => {
                return Ok(ControlResponse::Changes(catalog.answer_sync(*request)));
            }
            ControlRequest::ReportReconciliation { descriptor, catalog_era, report } => {
                self.handle_reconciliation_report(context, descriptor, *catalog_era, report)?;
                return Ok(ControlResponse::Done);
            }
            ControlRequest::Hold(request) => {
                return self.evaluate_hold_request(context, (**request).clone()).map(ControlResponse::Hold);
            }
            ControlRequest::Credential(request) => {
                return self.evaluate_credential_request(context, request).map(ControlResponse::Credential);
            }
            ControlRequest::ReportRetention { descriptor, version } => {
                self.handle_retention_report(context, descriptor, *version)?;
                return Ok(ControlResponse::Done);
            }
            ControlRequest::ReportDamage { node_id, shard_ids } => {
                // No drain counts on a drained node, and its damage must not block its own.
                if self.topology.get_mode(*node_id) != NodeMode::Drained {
                    self.measurements.record_damage(context.now.monotonic, shard_ids);
                }
                return Ok(ControlResponse::Done);
            }
            ControlRequest::ReportCatalogLimit { node_id, max_name_count } => {
                self.measurements.record_catalog_limit(*node_id, *max_name_count as usize);
                return Ok(ControlResponse::Done);
            }
            ControlRequest::Epoch(request) => {
                return self.handle_epoch_request(context, request).map(ControlResponse::Epoch);
            }
            ControlRequest::GetBucket { name } => (name, None),
            ControlRequest::CreateBucket { name, stripe_count, creation_token, options } => {
                let created_at = context.get_timestamp();
                let initial_update = options.get_initial_update();
                if let Some(update) = &initial_update {
                    let cluster_version = self.cluster_version.max(context.cluster_version);
                    let subject = "change_retention_s, lifecycle_rules or quota";
                    Feature::BucketSettings.check_enabled(cluster_version, subject)?;
                    update.validate()?;
                }
                let counters = catalog.counters;
                let mut entry =
                    catalog.create_bucket(name, *stripe_count, *creation_token, options, created_at)?;
                if let (Some(entry), Some(update)) = (&mut entry, &initial_update) {
                    crate::bucket_updates::begin_initial_update(entry, update)?;
                }
                self.check_new_entry(entry.as_ref(), counters)?;
                entry.iter_mut().for_each(|entry| self.inherit_fences(entry));
                (name, entry)
            }
            ControlRequest::FenceRequest { name, entry_version, uuid } => {
                self.fence_request(context.median_clock, name, *entry_version, *uuid)?;
                (name, None)
            }
            ControlRequest::BeginDeletion { name, bucket_id, last_attempt } => {
                (name, catalog.begin_deletion(name, *bucket_id, *last_attempt))
            }
            ControlRequest::DecideDeletion { name, bucket_id, attempt, is_empty, max_version_counter } => {
                validate_range("max_version_counter", *max_version_counter, 0, MAX_INTEGER)?;
                (name, catalog.decide_deletion(name, *bucket_id, *attempt, *is_empty, *max_version_counter))
            }
            ControlRequest::PurgeBucket { name, bucket_id, .. }
                if self.retention.is_needed_by_backup(&catalog.get_entry(name), *bucket_id) =>
            {
                (name, None)
            }
            ControlRequest::PurgeBucket { name, bucket_id, horizon_ms, used_end_ms, used_times } => {
                validate_range("horizon_ms", *horizon_ms, 0, context.median_clock.latest_ms)?;
                validate_range("used_end_ms", *used_end_ms, 0, *horizon_ms)?;
                (
                    name,
                    catalog.purge_bucket(
                        name,
                        *bucket_id,
                        *horizon_ms,
                        *used_end_ms,
                        used_times,
                        context.get_timestamp(),
                    ),
                )
            }
            ControlRequest::Retired => return Err(Error::from_retired_request()),
            ControlRequest::BeginBucketUpdate { name, bucket_id, last_generation, update } => {
                Feature::BucketSettings
                    .check_enabled(self.cluster_version.max(context.cluster_version), "update_bucket")?;
                let counters = catalog.counters;
                let entry = catalog.begin_update(name, *bucket_id, *last_generation, update)?;
                self.check_new_entry(entry.as_ref(), counters)?;
                (name, entry)
            }
            ControlRequest::FinishBucketUpdate { name, bucket_id, settings } => {
                (name, catalog.finish_update(name, *bucket_id, settings))
            }
            ControlRequest::FinishDeletion { name, bucket_id, attempt } => {
                (name, catalog.finish_deletion(name, *bucket_id, *attempt))
            }
        };
        if let Some(entry) = change {
            let has_bucket = entry.current.is_some();
            self.store_entry(context.now.monotonic, entry);
            if has_bucket {
                self.remove_fences(name);
            }
            if matches!(request, ControlRequest::CreateBucket { .. }) {
                self.bind_new_bucket(name);
            }
        } else {
            validate_bucket_name(name)?;
        }
        Ok(ControlResponse::Entry(self.catalog.get_entry(name)))
    }

    /// `counters` are those from before the entry was built, to which a refusal returns.
    fn check_new_entry(&mut self, entry: Option<&CatalogEntry>, counters: Counters) -> Result<(), Error> {
        entry
            .map_or(Ok(()), |entry| self.check_catalog_limit(entry))
            .inspect_err(|_| self.catalog.counters = counters)
    }

    /// Writes the rows of a changed entry in one proposal.
    pub(crate) fn store_entry(&mut self, now: MonotonicTime, entry: CatalogEntry) {
        let batch = self.open_batch();
        for (key, value) in [rows::encode_entry(&entry)].into_iter().chain(rows::encode_updates(&entry)) {
            batch.put_row(&key, &value);
        }
        self.waiters.back_mut().expect("a batch is open").first_entry_version.get_or_insert(entry.version);
        self.insert_entry(now, entry);
    }

    /// Other nodes learn of a change from the answer to their next report.
    fn announce_catalog_version(&mut self, context: &mut MachineContext<'_>) {
        let version = self.catalog.counters.catalog_version;
        if std::mem::replace(&mut self.announced_catalog_version, version) < version
            && Feature::CatalogQueries.is_enabled(self.cluster_version)
        {
            for node_id in self.measurements.list_delayed_nodes(context.now.monotonic) {
                let body = Box::new(RequestBody::AnnounceCatalogVersion(version));
                self.run_when_applied(context, Operation::CallNode { node_id, body });
            }
        }
    }

    fn insert_entry(&mut self, now: MonotonicTime, mut entry: CatalogEntry) {
        let sign_bucket = |bucket: &BucketInfo| {
            self.signing_key.sign_bucket(
                bucket.layout.bucket_id,
                bucket.layout.into(),
                bucket.version_base,
                bucket.is_versioned,
            )
        };
        entry.signature = entry.current.as_ref().map(sign_bucket).unwrap_or_default();
        if entry.updates.pending.as_ref().is_some_and(|settings| settings.is_initial) {
            entry.signature = self.signing_key.sign_initializing_bucket(entry.signature);
        }
        self.resumptions.update_entry(now, &entry);
        self.catalog.insert_entry(entry);
    }

    pub(crate) fn change_map(&mut self, changes: Vec<MapChange>) {
        let assign_version = |change| {
            self.catalog.counters.map_version += 1;
            let change = (self.catalog.counters.map_version, change);
            self.write_row(rows::encode_map_change(&change));
            change
        };
        let changes = changes.into_iter().map(assign_version).collect();
        self.topology.insert_changes(changes);
    }

    /// The counter commits before any response that holds the ID, so no ID is used twice.
    pub(crate) fn allocate_shard_id(&mut self) -> ShardId {
        self.open_batch();
        self.catalog.counters.allocate_shard_id()
    }

    pub(crate) fn write_row(&mut self, (key, value): Row) {
        self.open_batch().put_row(&key, &value);
    }

    pub(crate) fn open_batch(&mut self) -> &mut WriteBatchBuilder {
        if self.batches.back().is_none_or(|batch| batch.get_size_bytes() >= MAX_PROPOSAL_BYTES) {
            self.batches.push_back(WriteBatchBuilder::default());
            self.waiters.push_back(Waiters::default());
        }
        self.batches.back_mut().expect("a batch is open")
    }

    fn finish_loading(&mut self, context: &mut MachineContext<'_>, stored: StoredState) {
        self.settings = stored.settings;
        stored.credentials.into_iter().for_each(|stored| self.credentials.insert_credential(stored.0.0));
        self.retention.load_rows(stored.retention.0, stored.holds.into_iter().map(|hold| hold.0).collect());
        // A recovery can lose changes, whose delayed copies must match no later count.
        self.change_count = stored.change_count.max(self.catalog.counters.get_era() << ERA_SHIFT);
        self.change_tokens = stored.change_tokens;
        self.cluster_version = self.cluster_version.max(stored.cluster_version.unwrap_or_default());
        (self.catalog.era, self.reconciliation.completed_era) = stored.eras;
        self.catalog.recovered_at_ms = stored.recovered_at_ms;
        self.catalog.legacy_counters = stored.legacy_counters;
        if self.is_migrated && self.catalog.legacy_counters.map_version == 0 {
            self.catalog.legacy_counters = self.catalog.counters;
            self.write_row(rows::encode_legacy_counters(&self.catalog.counters));
        }
        self.pending_fences.extend(stored.pending_fences);
        self.topology.insert_changes(stored.map_changes);
        self.topology.removed_addresses.extend(stored.removed_addresses);
        for entry in stored.entries {
            self.insert_entry(context.now.monotonic, entry);
        }
        self.load_epoch(context);
        self.start_reconciliation(context);
        self.complete_all_bindings();
        if let LoadState::Loading(requests) = std::mem::replace(&mut self.load_state, LoadState::Loaded) {
            for (reply_id, request) in requests {
                self.serve_request(context, reply_id, request);
            }
        }
    }
}

impl StateMachine for ControlMachine {
    fn handle_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: ShardRequest,
    ) -> StorageResult<()> {
        let ShardRequest::Control(request) = request else {
            let message = "shard_id is 0, the controller; expected an object shard".to_owned();
            context.effects.responses.push((reply_id, Err(Rejection::InvalidArgument(message))));
            return Ok(());
        };
        self.start_loading(context);
        match &mut self.load_state {
            LoadState::Loading(requests) => requests.push((reply_id, request)),
            _ => self.serve_request(context, reply_id, request),
        }
        Ok(())
    }

    fn handle_read_output(
        &mut self,
        context: &mut MachineContext<'_>,
        output: ReadOutput,
    ) -> StorageResult<()> {
        match *output.downcast().expect("start_read starts every job") {
            ReadResult::State(stored) => self.finish_loading(context, stored),
            ReadResult::Plan(plan) => self.handle_plan(context.now.monotonic, plan),
            ReadResult::Status(reply_id, status) => self.finish_status(context, reply_id, status),
        }
        Ok(())
    }

    /// The counters may be ahead of the batch. If later batches are lost, that only skips IDs and versions. The catalog
    /// version excludes their entries, because a recovery takes only those above it from the nodes' copies.
    fn take_proposal(&mut self, _context: &mut MachineContext<'_>) -> Option<Proposal> {
        let batch = self.batches.pop_front()?.take_batch();
        let mut later_waiters = self.waiters.range(self.waiters.len() - self.batches.len()..);
        let mut counters = self.catalog.counters;
        if let Some(version) = later_waiters.find_map(|waiters| waiters.first_entry_version) {
            counters.catalog_version = version - 1;
        }
        Some(Proposal { batch, machine_state: counters.encode().into() })
    }

    fn handle_applied(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        let waiters = self.waiters.pop_front().expect("handle_applied follows take_proposal");
        context.effects.responses.extend(waiters.responses);
        context.effects.operations.extend(waiters.operations);
        Ok(())
    }

    fn get_replicated_version(&self) -> u32 {
        self.cluster_version
    }

    fn get_unreported_count(&self) -> usize {
        self.planning.unreported_count
    }

    fn count_holds(&self) -> HoldCounts {
        self.retention.count_holds()
    }

    fn handle_tick(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        self.start_loading(context);
        if matches!(self.load_state, LoadState::Loaded) {
            self.announce_catalog_version(context);
            self.tick_planning(context);
            self.tick_retention(context);
            self.tick_epochs(context);
            self.tick_reconciliation(context);
            self.start_due_status(context);
        }
        context.effects.operations.extend(self.catalog.poll_purges());
        context.effects.operations.extend(self.resumptions.poll_resumptions(context.now.monotonic));
        Ok(())
    }
}
