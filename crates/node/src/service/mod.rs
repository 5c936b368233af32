//! A leader's state machine for one term and one range, with the requests that it has not answered yet.

mod pending;
mod reads;
mod split;
mod unconfirmed;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_controller::ControlMachine;
use zonemeta_objects::{ObjectMachine, ObjectSettings};
use zonemeta_protocol::{
    BulkScanKind, DiskFullness, Feature, Flow, HoldCounts, MonotonicTime, Now, Reconfiguration, Rejection,
    Reply, RetentionPeriods, ShardChange, ShardId, ShardRequest, codec,
};
use zonemeta_replication::{
    LifecycleLag, MachineContext, MachineEffects, MedianClock, ReadOutput, Replica, ReplicaContext, ReplyId,
    StateMachine,
};
use zonemeta_storage::{StorageError, StorageResult};

use self::pending::{PendingRequest, PendingRequests};
use self::split::{ProposedSplit, SplitRequest};
pub(crate) use self::unconfirmed::Confirmation;
use self::unconfirmed::{UnconfirmedAnswer, build_unconfirmed_rejection};
use crate::Effect;
use crate::admission::{EffectBuffer, Sample};
use crate::bulk_reads::{DequeuedScan, QueuedScan};
use crate::load::LoadMeter;
use crate::read_job::FailedRead;
use crate::shard::AdmittedRequest;
use crate::shared_map::SharedMap;
use crate::worker::NodeContext;

/// Takes the log index that the request has waited for.
type BuildReply = fn(&Replica, u64) -> Reply;

fn build_descriptor_reply(replica: &Replica, _log_index: u64) -> Reply {
    Reply::Descriptor(Box::new(replica.get_descriptor().clone()))
}

pub(crate) struct Service {
    pub term: u64,
    /// The applied index at which the service began. No other service of the shard has it.
    pub id: u64,
    pub load: LoadMeter,
    shared_map: Arc<SharedMap>,
    machine: Box<dyn StateMachine>,
    machine_effects: MachineEffects,
    /// The requests that have no answer yet.
    callers: PendingRequests,
    /// In the order of their rounds. A ring would cycle through all the memory that a burst has left it.
    unconfirmed_answers: Vec<UnconfirmedAnswer>,
    /// One for each proposal that is not applied yet, in order.
    pub proposal_samples: VecDeque<Sample>,
    /// The flow of the request that the machine is evaluating, which pays for the reads that it starts.
    current_flow: Option<Flow>,
    /// See [`crate::read_job::RequestJob::long_read_tokens`].
    long_read_tokens: Arc<()>,
    /// The requests that the replica serves without the machine, each with the log index that it waits for.
    replica_requests: Vec<(u64, ReplyId, BuildReply)>,
    split_requests: VecDeque<SplitRequest>,
    proposed_split: Option<ProposedSplit>,
    /// Why the replica has refused a proposal. The machine's state includes that proposal, so the service must end.
    pub proposal_error: Option<String>,
    /// The median clock, and the fullest disk of a voter. A round's requests share one time, and one lookup
    /// of these in the liveness view.
    voter_summary: Option<(Now, MedianClock, DiskFullness)>,
    /// Whether the machine's next call only serves a get, which reads neither of those.
    is_serving_get: bool,
    /// Set once the machine has read an undecodable row, or encoded one that the cluster version does not permit. It
    /// proposes nothing afterwards, and its shard replaces it.
    pub row_error: Option<String>,
}

impl Service {
    pub fn new(
        node: &NodeContext,
        now: MonotonicTime,
        replica: &Replica,
        term: u64,
    ) -> StorageResult<Service> {
        let (descriptor, state) = (replica.get_descriptor(), replica.get_machine_state());
        let machine: Box<dyn StateMachine> = if descriptor.id == ShardId::CONTROLLER {
            let mut machine = ControlMachine::new(
                Arc::new(node.initial_cluster.map.clone()),
                node.derive_signing_key(),
                node.map.get_cluster_version(),
                state,
            )?;
            let account = node.settings.memory.get_account(zonemeta_memory::MemoryClass::Catalog);
            machine.limit_catalog_memory(node.settings.catalog_bytes, account);
            if node.is_migrated {
                machine.mark_migrated();
            }
            machine.set_descriptor_era(descriptor.get_era());
            Box::new(machine)
        } else {
            // Only the controller's policy makes a period shorter than the default.
            let has_policies = Feature::GarbageHolds.is_enabled(node.map.get_cluster_version());
            let min_period = Duration::from_secs(if has_policies { RetentionPeriods::DEFAULT_S } else { 0 });
            let settings = ObjectSettings {
                outcome_retention: node.settings.outcome_retention.max(min_period),
                garbage_grace_period: node.settings.garbage_grace_period.max(min_period),
                signing_key: node.derive_signing_key(),
                memory: zonemeta_objects::RequestMemory(node.settings.memory.clone()),
                log_budget: node.change_log_budget.clone(),
                lifecycle_pacer: node.lifecycle_pacer.clone(),
            };
            Box::new(ObjectMachine::new(descriptor, state, replica.get_state_receipt_time(), settings)?)
        };
        Ok(Service {
            term,
            id: replica.get_applied_index(),
            load: LoadMeter::new(now),
            shared_map: Arc::clone(&node.map),
            machine,
            machine_effects: MachineEffects::default(),
            callers: PendingRequests::default(),
            unconfirmed_answers: Vec::new(),
            proposal_samples: VecDeque::new(),
            current_flow: None,
            long_read_tokens: Arc::default(),
            replica_requests: Vec::new(),
            split_requests: VecDeque::new(),
            proposed_split: None,
            proposal_error: None,
            voter_summary: None,
            is_serving_get: false,
            row_error: None,
        })
    }

    pub fn get_unreported_count(&self) -> usize {
        self.machine.get_unreported_count()
    }

    pub fn get_lifecycle_lag(&self) -> LifecycleLag {
        self.machine.get_lifecycle_lag()
    }

    pub fn count_holds(&self) -> HoldCounts {
        self.machine.count_holds()
    }

    pub fn has_callers(&self) -> bool {
        !self.callers.is_empty() || !self.unconfirmed_answers.is_empty()
    }

    pub fn has_mutation_callers(&self) -> bool {
        let answered_callers = self.unconfirmed_answers.iter().map(|answer| &answer.caller);
        self.callers.iter_callers().chain(answered_callers).any(|caller| caller.is_mutation)
    }

    /// Unless `confirmation` is complete, the answer waits for a commit or a round.
    pub fn handle_request(
        &mut self,
        context: &ReplicaContext,
        replica: &mut Replica,
        effect_buffer: &mut EffectBuffer,
        AdmittedRequest { mut caller, request, queue_deadline, .. }: AdmittedRequest,
        confirmation: Confirmation,
    ) -> StorageResult<()> {
        let (flow, is_mutation) = (caller.charge.flow, caller.is_mutation);
        caller.times.record_evaluation(context.now.monotonic);
        let confirming_index =
            if confirmation == Confirmation::Complete { 0 } else { replica.get_last_index() + 1 };
        let is_get = matches!(request, ShardRequest::Get { .. });
        let reply_id = self.callers.insert_request(PendingRequest {
            caller,
            queue_deadline,
            confirming_index,
            confirmation,
            is_get,
        });
        let (log_index, build_reply): (_, BuildReply) = match request {
            ShardRequest::StartVerification => (Ok(replica.propose_verification()), |replica, log_index| {
                // A recovery can start from the extra copy.
                let descriptor = replica.get_descriptor();
                Reply::VerificationStarted {
                    log_index,
                    nodes: descriptor.nodes.iter().copied().chain(descriptor.extra_copy).collect(),
                }
            }),
            ShardRequest::Reconfigure(Reconfiguration {
                generation,
                change: ShardChange::Split { child_id, point },
            }) => {
                self.request_split(context, replica, effect_buffer, (reply_id, generation), child_id, point);
                return Ok(());
            }
            ShardRequest::Reconfigure(reconfiguration) => {
                (replica.propose_reconfiguration(context, reconfiguration), build_descriptor_reply)
            }
            request => {
                self.load.record_request(context.now.monotonic, &request, is_mutation);
                effect_buffer.sampler.record_request(context.now.monotonic, flow, &request);
                let request = match request {
                    ShardRequest::BulkScan(scan) if scan.kind != BulkScanKind::Watermark => {
                        let (shard_id, service_id) = (replica.get_descriptor().id, self.id);
                        let scan = QueuedScan { shard_id, service_id, reply_id, queue_deadline, scan };
                        effect_buffer.bulk_reads.queue_scan(scan);
                        return Ok(());
                    }
                    request => request,
                };
                (self.current_flow, self.is_serving_get) = (Some(flow), is_get);
                return self.try_call_machine(context, replica, effect_buffer, |machine, machine_context| {
                    machine.handle_request(machine_context, reply_id, request)?;
                    // The next tick may be after the timeout.
                    if queue_deadline <= context.now.monotonic {
                        machine.reject_expired_requests(machine_context.effects, &|id| id == reply_id);
                    }
                    Ok(())
                });
            }
        };
        match log_index {
            Ok(log_index) => self.replica_requests.push((log_index, reply_id, build_reply)),
            Err(reason) => {
                self.machine_effects.responses.push((reply_id, Err(Rejection::InvalidArgument(reason))))
            }
        }
        Ok(())
    }

    pub fn handle_read_output(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        reply_id: Option<ReplyId>,
        output: ReadOutput,
    ) -> StorageResult<()> {
        if let Some(pending) = reply_id.and_then(|reply_id| self.callers.find_request_mut(reply_id)) {
            pending.caller.times.record_read(context.now.monotonic);
            self.is_serving_get = pending.is_get;
        }
        match output.downcast() {
            Ok(request) => self.split_requests.push_back(*request),
            Err(output) if output.is::<DequeuedScan>() => {
                let scan = *output.downcast().expect("the type was just checked");
                self.start_scan(context, replica, effect_buffer, scan)?
            }
            Err(output) => self.try_call_machine(
                context,
                replica,
                effect_buffer,
                |machine, machine_context| match output.downcast::<FailedRead>() {
                    Ok(failed) => machine.handle_failed_read(machine_context, failed.0, failed.1),
                    Err(output) => machine.handle_read_output(machine_context, output),
                },
            )?,
        }
        Ok(())
    }

    fn start_scan(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        DequeuedScan(reply_id, scan): DequeuedScan,
    ) -> StorageResult<()> {
        // The caller is gone if it was rejected while no quorum answered.
        let Some(pending) = self.callers.find_request(reply_id) else { return Ok(()) };
        match scan {
            Ok(scan) => {
                self.current_flow = Some(pending.caller.charge.flow);
                self.try_call_machine(context, replica, effect_buffer, |machine, machine_context| {
                    machine.handle_request(machine_context, reply_id, ShardRequest::BulkScan(scan))
                })?
            }
            Err(rejection) => self.answer_request(replica, effect_buffer, reply_id, Err(rejection)),
        }
        Ok(())
    }

    /// Also drops the waiting requests whose callers were rejected.
    pub fn reject_expired_requests(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        let is_expired = |reply_id| {
            self.callers
                .find_request(reply_id)
                .is_none_or(|pending| pending.queue_deadline <= context.now.monotonic)
        };
        self.machine.reject_expired_requests(&mut self.machine_effects, &is_expired);
        if !self.machine_effects.responses.is_empty() {
            effect_buffer.read_progress.record_expired_request();
        }
        self.call_machine(context, replica, effect_buffer, |_, _| ());
    }

    pub fn resume_requests(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
    ) -> StorageResult<()> {
        // After a split, a row change might belong to the child.
        if !self.machine.has_delayed_requests() || self.proposed_split.is_some() {
            return Ok(());
        }
        self.call_machine(context, replica, effect_buffer, |machine, context| {
            machine.resume_requests(context)
        })
    }

    /// Proposes what has been requested or evaluated, and passes on the answers that are due.
    pub fn propose_entries(
        &mut self,
        context: &ReplicaContext,
        replica: &mut Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        self.propose_splits(context, replica, effect_buffer);
        self.propose_changes(context, replica, effect_buffer);
    }

    fn propose_changes(
        &mut self,
        context: &ReplicaContext,
        replica: &mut Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        // After a split, a row change might belong to the child.
        let may_propose =
            self.proposed_split.is_none() && self.row_error.is_none() && self.proposal_error.is_none();
        while let Some(proposal) =
            self.call_machine(context, replica, effect_buffer, |machine, machine_context| {
                if may_propose { machine.take_proposal(machine_context) } else { None }
            })
            && self.row_error.is_none()
        {
            if let Err(error) = replica.propose_changes(context, &proposal) {
                tracing::error!(
                    shard_id = replica.get_descriptor().id.0,
                    "refused a proposal: {}",
                    error.message
                );
                self.proposal_error = Some(error.message);
                return;
            }
            self.proposal_samples.push_back(effect_buffer.mutation_bytes.start_sample(context.now.monotonic));
        }
    }

    /// Like [`Service::call_machine`]. An undecodable row sets `row_error`, and does not stop the node.
    pub fn try_call_machine(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        call: impl FnOnce(&mut dyn StateMachine, &mut MachineContext<'_>) -> StorageResult<()>,
    ) -> StorageResult<()> {
        match self.call_machine(context, replica, effect_buffer, call) {
            Err(StorageError::Undecodable(reason)) => self.row_error = Some(reason),
            result => result?,
        }
        Ok(())
    }

    /// For a get, returns what a leader knows without its peers: the clock has no bounds, and no write has room.
    fn summarize_voters(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
    ) -> (Now, MedianClock, DiskFullness) {
        if std::mem::take(&mut self.is_serving_get) {
            return (context.now, MedianClock::new(0, u64::MAX), DiskFullness::Exhausted);
        }
        self.voter_summary.take_if(|(time, ..)| *time != context.now);
        *self.voter_summary.get_or_insert_with(|| {
            (context.now, replica.get_median_clock(context), replica.find_disk_fullness(context))
        })
    }

    /// Runs `call` and passes on the machine's effects.
    pub fn call_machine<T>(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        call: impl FnOnce(&mut dyn StateMachine, &mut MachineContext<'_>) -> T,
    ) -> T {
        let (now, median_clock, disk_fullness) = self.summarize_voters(context, replica);
        let mut machine_context = MachineContext {
            now,
            median_clock,
            disk_fullness,
            granted_bytes: replica.charge_space_grants(context, 0),
            written_bytes: 0,
            cluster_version: self.shared_map.get_cluster_version(),
            controller_era: context.recovery.get_controller_era(),
            engine: &context.engine,
            effects: &mut self.machine_effects,
        };
        let (result, has_tagged_rows) =
            codec::detect_tagged_rows(|| call(&mut *self.machine, &mut machine_context));
        if has_tagged_rows {
            let version = machine_context.cluster_version.max(self.machine.get_replicated_version());
            if let Err(error) = Feature::TaggedRows.check_enabled(version, "a tagged row") {
                self.row_error = Some(error.message);
            }
        }
        if machine_context.written_bytes > 0 {
            replica.charge_space_grants(context, machine_context.written_bytes);
        }
        self.pass_on_effects(now.monotonic, replica, effect_buffer);
        result
    }

    fn pass_on_effects(&mut self, now: MonotonicTime, replica: &Replica, effect_buffer: &mut EffectBuffer) {
        let mut responses = std::mem::take(&mut self.machine_effects.responses);
        for (log_index, reply_id, build_reply) in
            self.replica_requests.extract_if(.., |(index, ..)| *index <= replica.get_applied_index())
        {
            responses.push((reply_id, Ok(build_reply(replica, log_index))));
        }
        for (reply_id, response) in responses.drain(..) {
            self.answer_request(replica, effect_buffer, reply_id, response);
        }
        self.machine_effects.responses = responses;
        let (MachineEffects { reads, request_reads, bulk_reads, bulk_permit_requests, .. }, flow) =
            (&self.machine_effects, self.current_flow.take());
        if !(reads.is_empty()
            && request_reads.is_empty()
            && bulk_reads.is_empty()
            && bulk_permit_requests.is_empty())
        {
            self.start_reads(now, replica.get_descriptor().id, flow, effect_buffer);
        }
        if !self.machine_effects.operations.is_empty() {
            effect_buffer.effects.extend(self.machine_effects.operations.drain(..).map(Effect::RunOperation));
        }
    }

    /// Rejects every unanswered request. A mutation may have been proposed, so its outcome is unknown.
    pub fn reject_callers(&mut self, effect_buffer: &mut EffectBuffer) {
        effect_buffer.held_answer_bytes -=
            self.unconfirmed_answers.iter().map(|answer| answer.size_bytes).sum::<usize>();
        let answered_callers = self.unconfirmed_answers.drain(..).map(|answer| answer.caller);
        for caller in answered_callers.chain(self.callers.drain_callers()) {
            let rejection = build_unconfirmed_rejection(&caller);
            effect_buffer.answer_caller(caller, Err(rejection));
        }
    }
}
