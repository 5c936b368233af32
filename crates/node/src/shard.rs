//! One shard on one worker: its replica, its service while it leads, and requests that wait for a leader.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Rejection, ShardLoad, ShardRequest};
use zonemeta_replication::row_sizes::estimate_range_bytes;
use zonemeta_replication::{ConfirmationRound, Environment, LeaderHint, ReadOutput, Replica, RoundStatus};
use zonemeta_storage::StorageResult;

use crate::admission::{Caller, Outbox};
use crate::redirect::check_range;
use crate::service::Service;
use crate::worker::NodeContext;

/// A request waits this long for an election before its client tries another replica, because an election
/// that this replica expects may be one that it cannot take part in.
pub(crate) const MAX_HOLD_TIME: Duration = Duration::from_millis(250);

pub(crate) struct AdmittedRequest {
    pub caller: Caller,
    pub request: ShardRequest,
    pub hold_until: MonotonicTime,
}

pub(crate) struct Shard {
    pub replica: Replica,
    /// Always of the replica's serving term when a request, a read or a proposal reaches it.
    service: Option<Service>,
    /// No service starts below this applied index.
    service_start_index: u64,
    held: VecDeque<AdmittedRequest>,
    /// Requests that arrived without a lease, and are evaluated once their round is confirmed.
    unconfirmed: VecDeque<(ConfirmationRound, AdmittedRequest)>,
    /// Whether [`Shard::advance`] is due.
    pub is_dirty: bool,
}

impl Shard {
    pub fn new(replica: Replica) -> Shard {
        Shard {
            replica,
            service: None,
            service_start_index: 0,
            held: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            is_dirty: false,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.service.is_some()
    }

    /// Whether this replica leads, and has not lost its quorum.
    pub fn is_serving(&self, environment: &Environment) -> bool {
        self.is_leader() && self.replica.is_serving(environment, environment.now.monotonic)
    }

    fn drop_stale_service(&mut self, outbox: &mut Outbox) {
        let term = self.replica.get_serving_term();
        if let Some(mut service) = self.service.take_if(|service| Some(service.term) != term) {
            service.reject_callers(outbox);
        }
    }

    /// Drops the service if it is `service_id`, because its state machine has lost a read to a damaged block. The next
    /// one starts once all its proposals are applied.
    pub fn restart_service(&mut self, outbox: &mut Outbox, service_id: u64) {
        if let Some(mut service) = self.service.take_if(|service| service.id == service_id) {
            service.reject_callers(outbox);
            self.service_start_index = self.replica.propose_barrier().unwrap_or(0);
        }
    }

    /// Serves, redirects or holds the request.
    pub fn handle_request(
        &mut self,
        environment: &Environment,
        outbox: &mut Outbox,
        admitted: AdmittedRequest,
    ) -> StorageResult<()> {
        let is_confirmed = self.replica.has_lease(environment);
        self.route_request(environment, outbox, admitted, is_confirmed)
    }

    /// `is_confirmed` says that this replica was the latest leader at an instant after the request arrived.
    fn route_request(
        &mut self,
        environment: &Environment,
        outbox: &mut Outbox,
        admitted: AdmittedRequest,
        is_confirmed: bool,
    ) -> StorageResult<()> {
        self.drop_stale_service(outbox);
        let descriptor = self.replica.get_descriptor();
        if let Some(rejection) = check_range(&environment.map, descriptor, &admitted.request) {
            // The client would only be redirected again until the child has started.
            let has_child = environment.children.iter().any(|child| child.parent_id == descriptor.id);
            if has_child && environment.now.monotonic < admitted.hold_until {
                self.held.push_back(admitted);
            } else {
                outbox.answer_caller(admitted.caller, Err(rejection));
            }
            return Ok(());
        }
        if let Some(service) = &mut self.service
            && !service.is_blocked_by_split(&admitted.request)
            && !(admitted.caller.is_mutation && self.replica.is_transferring())
        {
            let round = if is_confirmed { None } else { self.replica.request_confirmation(environment) };
            if is_confirmed || (round.is_some() && matches!(admitted.request, ShardRequest::Write(_))) {
                let AdmittedRequest { caller, request, .. } = admitted;
                return service.handle_request(
                    environment,
                    &mut self.replica,
                    outbox,
                    caller,
                    request,
                    round,
                );
            } else if let Some(round) = round {
                self.unconfirmed.push_back((round, admitted));
                return Ok(());
            }
        }
        let leader = match self.replica.get_leader_hint(environment) {
            LeaderHint::Known(node_id) => Some(node_id),
            LeaderHint::Pending if environment.now.monotonic < admitted.hold_until => {
                self.held.push_back(admitted);
                return Ok(());
            }
            LeaderHint::Pending | LeaderHint::Unknown => None,
        };
        outbox.answer_caller(admitted.caller, Err(Rejection::NotLeader { leader }));
        Ok(())
    }

    pub fn handle_read_output(
        &mut self,
        environment: &Environment,
        outbox: &mut Outbox,
        service_id: u64,
        output: ReadOutput,
    ) -> StorageResult<()> {
        self.drop_stale_service(outbox);
        let Some(service) = self.service.as_mut().filter(|service| service.id == service_id) else {
            return Ok(());
        };
        service.handle_read_output(environment, &self.replica, outbox, output)
    }

    /// Counts requests for which the worker had no processor time.
    pub fn record_rejections(&mut self, request_count: u64) {
        self.service.iter_mut().for_each(|service| service.load.record_rejections(request_count));
    }

    /// Returns the load since the previous result, or since the term began or the shard split. Returns `None` if
    /// that was a moment ago, or if this replica does not lead.
    pub fn take_load(&mut self, environment: &Environment) -> Option<ShardLoad> {
        let meter = &mut self.service.as_mut()?.load;
        let [read_rate, write_rate] = meter.take_rates(environment.now.monotonic)?;
        Some(ShardLoad {
            read_rate,
            write_rate,
            size_bytes: estimate_range_bytes(&*environment.engine, &self.replica.get_descriptor().range),
            is_load_divisible: (read_rate > 0 || write_rate > 0) && meter.find_median().is_some(),
            are_voters_caught_up: self.replica.are_voters_caught_up(),
            is_extra_copy_complete: self.replica.is_extra_copy_complete(),
        })
    }

    /// Returns whether the shard needs the next tick too.
    pub fn handle_tick(&mut self, environment: &mut Environment, outbox: &mut Outbox) -> bool {
        let has_timer = self.replica.handle_tick(environment);
        let Some(service) = self.service.as_mut().filter(|service| service.has_callers()) else {
            return has_timer || !self.held.is_empty() || !self.unconfirmed.is_empty();
        };
        // Another replica may lead by now, and this one would never hear of it.
        if !self.replica.has_lease(environment) && !self.replica.probe_quorum(environment) {
            service.reject_callers(outbox);
        }
        true
    }

    /// Gives the state machine its tick.
    pub fn tick_machine(&mut self, environment: &Environment, outbox: &mut Outbox) -> StorageResult<()> {
        self.drop_stale_service(outbox);
        let is_active = !self.replica.is_transferring()
            && self.replica.is_serving(environment, environment.now.monotonic);
        let Some(service) = self.service.as_mut().filter(|_| is_active) else { return Ok(()) };
        service
            .call_machine(environment, &self.replica, outbox, |machine, context| machine.handle_tick(context))
    }

    /// Applies what has committed, serves what has become possible, and proposes what has been evaluated.
    pub fn advance(
        &mut self,
        node: &NodeContext,
        environment: &mut Environment,
        outbox: &mut Outbox,
    ) -> StorageResult<()> {
        self.is_dirty = false;
        self.apply_entries(node, environment, outbox)?;
        self.serve_confirmed_requests(environment, outbox)?;
        // Held requests share one fate, apart from their deadlines, so the first that is held again ends this.
        while let Some(admitted) = self.held.pop_front() {
            let held_count = self.held.len();
            self.handle_request(environment, outbox, admitted)?;
            if self.held.len() > held_count {
                self.held.rotate_right(1);
                break;
            }
        }
        let Some(service) = &mut self.service else { return Ok(()) };
        self.replica.start_requested_round(environment);
        service.release_confirmed_writes(environment, &mut self.replica, outbox);
        service.propose_entries(environment, &mut self.replica, outbox);
        if self.replica.is_transferring() && !service.has_mutation_callers() {
            self.replica.order_transfer(environment);
        }
        self.apply_entries(node, environment, outbox)
    }

    fn serve_confirmed_requests(
        &mut self,
        environment: &Environment,
        outbox: &mut Outbox,
    ) -> StorageResult<()> {
        while let Some(&(round, _)) = self.unconfirmed.front() {
            let status = self.replica.get_round_status(environment, round);
            if status == RoundStatus::Pending {
                break;
            }
            while let Some((_, admitted)) = self.unconfirmed.pop_front_if(|(next, _)| *next == round) {
                self.route_request(environment, outbox, admitted, status == RoundStatus::Confirmed)?;
            }
        }
        Ok(())
    }

    /// Logs, sends and applies what the replica has ready, without proposing.
    pub fn apply_entries(
        &mut self,
        node: &NodeContext,
        environment: &mut Environment,
        outbox: &mut Outbox,
    ) -> StorageResult<()> {
        let proposal_count = self.replica.advance(environment)?;
        self.drop_stale_service(outbox);
        if let Some(service) = &mut self.service
            && (proposal_count > 0 || service.is_split_applied(&self.replica))
        {
            for sample in service.proposal_samples.drain(..proposal_count) {
                let commit_delay = environment.now.monotonic - sample.started_at;
                let queue_delay = self.replica.estimate_queue_delay(environment, commit_delay);
                outbox.mutation_bytes.finish_sample(sample, queue_delay);
            }
            service.call_machine(environment, &self.replica, outbox, |machine, context| {
                (0..proposal_count).try_for_each(|_| machine.handle_applied(context))
            })?;
        }
        if let Some(mut service) = self.service.take_if(|service| service.is_split_applied(&self.replica)) {
            service.reject_callers(outbox);
        }
        if let (None, Some(term)) = (&self.service, self.replica.get_serving_term())
            && self.replica.get_applied_index() >= self.service_start_index
        {
            self.service = Some(Service::new(node, environment.now.monotonic, &self.replica, term)?);
        }
        Ok(())
    }

    /// Answers every request before the replica is replaced.
    pub fn close(mut self, outbox: &mut Outbox) {
        self.service.iter_mut().for_each(|service| service.reject_callers(outbox));
        for admitted in self.unconfirmed.into_iter().map(|(_, admitted)| admitted).chain(self.held) {
            outbox.answer_caller(admitted.caller, Err(Rejection::NotLeader { leader: None }));
        }
    }
}
