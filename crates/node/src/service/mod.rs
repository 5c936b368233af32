//! A leader's state machine for one term and one range, with the requests that it has not answered yet.

mod split;
mod unconfirmed;

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use zonemeta_controller::ControlMachine;
use zonemeta_objects::{ObjectMachine, ObjectSettings};
use zonemeta_protocol::{
    DiskFullness, Flow, MonotonicTime, Now, Reconfiguration, Rejection, Reply, ShardChange, ShardId,
    ShardRequest,
};
use zonemeta_replication::{
    ConfirmationRound, Environment, MachineContext, MachineEffects, MedianClock, ReadOutput, Replica,
    StateMachine, Ticket,
};
use zonemeta_storage::StorageResult;

use self::split::{ProposedSplit, SplitRequest};
use self::unconfirmed::{UnconfirmedWrite, UnconfirmedWrites};
use crate::admission::{Caller, Outbox, Sample};
use crate::effect::{JobResult, catch_damage};
use crate::load::LoadMeter;
use crate::worker::NodeContext;
use crate::{Effect, Job};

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
    machine: Box<dyn StateMachine>,
    machine_effects: MachineEffects,
    callers: FxHashMap<Ticket, Caller>,
    unconfirmed_writes: UnconfirmedWrites,
    next_ticket: u64,
    /// One for each proposal that is not applied yet, in order.
    pub proposal_samples: VecDeque<Sample>,
    /// The flow of the request that the machine is evaluating, which pays for the reads that it starts.
    current_flow: Option<Flow>,
    /// The requests that the replica serves without the machine, each with the log index that it waits for.
    replica_requests: Vec<(u64, Ticket, BuildReply)>,
    split_requests: VecDeque<SplitRequest>,
    proposed_split: Option<ProposedSplit>,
    /// The median clock, and the fullest disk of a voter. A round's requests share one time, and one lookup
    /// of these in the liveness view.
    voter_summary: Option<(Now, MedianClock, DiskFullness)>,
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
            Box::new(ControlMachine::new(
                Arc::new(node.genesis.map.clone()),
                node.derive_signing_key(),
                state,
            )?)
        } else {
            let settings = ObjectSettings {
                outcome_retention: node.settings.outcome_retention,
                garbage_grace_period: node.settings.garbage_grace_period,
                signing_key: node.derive_signing_key(),
                memory: node.request_memory.clone(),
            };
            Box::new(ObjectMachine::new(descriptor, state, settings)?)
        };
        Ok(Service {
            term,
            id: replica.get_applied_index(),
            load: LoadMeter::new(now),
            machine,
            machine_effects: MachineEffects::default(),
            callers: FxHashMap::default(),
            unconfirmed_writes: UnconfirmedWrites::new(),
            next_ticket: 0,
            proposal_samples: VecDeque::new(),
            current_flow: None,
            replica_requests: Vec::new(),
            split_requests: VecDeque::new(),
            proposed_split: None,
            voter_summary: None,
        })
    }

    pub fn has_callers(&self) -> bool {
        !self.callers.is_empty()
    }

    pub fn has_mutation_callers(&self) -> bool {
        self.callers.values().any(|caller| caller.is_mutation)
    }

    /// Leadership must have been confirmed since the request arrived, or the answer must wait for `pending_round`.
    pub fn handle_request(
        &mut self,
        environment: &Environment,
        replica: &mut Replica,
        outbox: &mut Outbox,
        caller: Caller,
        request: ShardRequest,
        pending_round: Option<ConfirmationRound>,
    ) -> StorageResult<()> {
        let ticket = Ticket(self.next_ticket);
        self.next_ticket += 1;
        let flow = caller.charge.flow;
        self.callers.insert(ticket, caller);
        if let Some(round) = pending_round {
            self.unconfirmed_writes.insert(ticket, UnconfirmedWrite { round, response: None });
        }
        let (log_index, build_reply): (_, BuildReply) = match request {
            ShardRequest::StartVerification => (Ok(replica.propose_verification()), |replica, log_index| {
                Reply::VerificationStarted { log_index, nodes: replica.get_descriptor().nodes.clone() }
            }),
            ShardRequest::Reconfigure(Reconfiguration {
                generation,
                change: ShardChange::Split { child_id, point },
            }) => {
                self.request_split(environment, replica, outbox, (ticket, generation), child_id, point);
                return Ok(());
            }
            ShardRequest::Reconfigure(reconfiguration) => {
                (replica.propose_reconfiguration(environment, reconfiguration), build_descriptor_reply)
            }
            request => {
                self.load.record_request(environment.now.monotonic, &request);
                self.current_flow = Some(flow);
                return self.call_machine(environment, replica, outbox, |machine, context| {
                    machine.handle_request(context, ticket, request)
                });
            }
        };
        match log_index {
            Ok(log_index) => self.replica_requests.push((log_index, ticket, build_reply)),
            Err(reason) => {
                self.machine_effects.responses.push((ticket, Err(Rejection::InvalidArgument(reason))))
            }
        }
        Ok(())
    }

    pub fn handle_read_output(
        &mut self,
        environment: &Environment,
        replica: &Replica,
        outbox: &mut Outbox,
        output: ReadOutput,
    ) -> StorageResult<()> {
        match output.downcast() {
            Ok(request) => self.split_requests.push_back(*request),
            Err(output) => self.call_machine(environment, replica, outbox, |machine, context| {
                machine.handle_read_output(context, output)
            })?,
        }
        Ok(())
    }

    /// Proposes what has been requested or evaluated, and passes on the answers that are due.
    pub fn propose_entries(&mut self, environment: &Environment, replica: &mut Replica, outbox: &mut Outbox) {
        self.propose_splits(environment, replica, outbox);
        self.propose_changes(environment, replica, outbox);
    }

    fn propose_changes(&mut self, environment: &Environment, replica: &mut Replica, outbox: &mut Outbox) {
        // After a split, a row change might belong to the child.
        let may_propose = self.proposed_split.is_none();
        while let Some(proposal) = self.call_machine(environment, replica, outbox, |machine, context| {
            if may_propose { machine.take_proposal(context) } else { None }
        }) {
            replica.propose_changes(&proposal);
            self.proposal_samples.push_back(outbox.mutation_bytes.start_sample(environment.now.monotonic));
        }
    }

    /// Runs `call` and passes on the machine's effects.
    pub fn call_machine<T>(
        &mut self,
        environment: &Environment,
        replica: &Replica,
        outbox: &mut Outbox,
        call: impl FnOnce(&mut dyn StateMachine, &mut MachineContext<'_>) -> T,
    ) -> T {
        self.voter_summary.take_if(|(time, ..)| *time != environment.now);
        let &mut (now, median_clock, disk_fullness) = self.voter_summary.get_or_insert_with(|| {
            (environment.now, replica.get_median_clock(environment), replica.find_disk_fullness(environment))
        });
        let mut context = MachineContext {
            now,
            median_clock,
            disk_fullness,
            engine: &environment.engine,
            effects: &mut self.machine_effects,
        };
        let result = call(&mut *self.machine, &mut context);
        let mut responses = std::mem::take(&mut self.machine_effects.responses);
        for (log_index, ticket, build_reply) in
            self.replica_requests.extract_if(.., |(index, ..)| *index <= replica.get_applied_index())
        {
            responses.push((ticket, Ok(build_reply(replica, log_index))));
        }
        for (ticket, response) in responses.drain(..) {
            self.answer_ticket(outbox, ticket, response);
        }
        self.machine_effects.responses = responses;
        let MachineEffects { reads, operations, .. } = &mut self.machine_effects;
        let (shard_id, service_id) = (replica.get_descriptor().id, self.id);
        let flow = self.current_flow.take();
        for read in reads.drain(..) {
            let permit = flow.map(|flow| outbox.start_read_job(environment.now.monotonic, flow));
            let job = Job::new(true, move |engine| {
                Ok(JobResult::Read { shard_id, service_id, output: catch_damage(read(engine))?, permit })
            });
            outbox.effects.push(Effect::Run(job));
        }
        outbox.effects.extend(operations.drain(..).map(Effect::RunOperation));
        result
    }

    /// Rejects every unanswered request. A mutation may have been proposed, so its outcome is unknown.
    pub fn reject_callers(&mut self, outbox: &mut Outbox) {
        self.unconfirmed_writes.clear();
        for (_, caller) in self.callers.drain() {
            let rejection = if caller.is_mutation {
                Rejection::Indeterminate
            } else {
                Rejection::NotLeader { leader: None }
            };
            outbox.answer_caller(caller, Err(rejection));
        }
    }
}
