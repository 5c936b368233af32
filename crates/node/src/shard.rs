//! One shard on one worker: its replica, its service while it leads, and requests that wait for a leader.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Rejection, ShardLoad, ShardRequest};
use zonemeta_replication::row_sizes::estimate_range_bytes;
use zonemeta_replication::{
    ConfirmationRound, LeaderHint, LifecycleLag, ReadOutput, Replica, ReplicaContext, ReplyId, RoundStatus,
};
use zonemeta_storage::{StorageError, StorageResult};

use crate::admission::{Arrival, Caller, EffectBuffer, TARGET_QUEUE_DELAY};
use crate::redirect::check_range;
use crate::service::{Confirmation, Service};
use crate::worker::NodeContext;

/// A request waits this long for an election before its client tries another replica, because an election
/// that this replica expects may be one that it cannot take part in. Just after a leader's failure, it waits for its
/// whole timeout: repeating the requests of a lost zone would multiply the load of the survivors.
const MAX_HOLD_TIME: Duration = Duration::from_millis(250);
/// A leader that has been silent for this long has probably failed, and its successor may not serve yet.
const FAILOVER_SILENCES: Range<Duration> = Duration::from_millis(150)..Duration::from_secs(2);
/// A held request is rejected this long before its timeout, so that its client knows that it was not executed. It
/// covers a tick and the round trip.
const REJECTION_MARGIN: Duration = Duration::from_millis(75);
/// Bounds the work for a caller that has a long timeout and has left.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(10);

pub(crate) struct AdmittedRequest {
    pub caller: Caller,
    pub request: ShardRequest,
    /// Ends a wait for a key or for a read thread. It leaves a quarter of the timeout for the commit.
    pub queue_deadline: MonotonicTime,
    hold_until: MonotonicTime,
    failover_hold_until: MonotonicTime,
}

impl AdmittedRequest {
    pub fn new(caller: Caller, Arrival { request, received_at, timeout, .. }: Arrival) -> AdmittedRequest {
        let failover_hold_until = received_at + timeout.saturating_sub(REJECTION_MARGIN);
        let hold_until = failover_hold_until.min(received_at + MAX_HOLD_TIME);
        let queue_time = (timeout - timeout / 4).saturating_sub(REJECTION_MARGIN);
        let queue_deadline = received_at + queue_time.min(MAX_QUEUE_TIME);
        AdmittedRequest { caller, request, queue_deadline, hold_until, failover_hold_until }
    }

    /// Returns whether the request may wait for a leader, after extending `hold_until` if one has just failed.
    fn extend_hold(&mut self, now: MonotonicTime, leader_silence: Option<Duration>) -> bool {
        if let Some(silence) = leader_silence.filter(|silence| FAILOVER_SILENCES.contains(silence)) {
            self.hold_until =
                (now + (FAILOVER_SILENCES.end - silence)).clamp(self.hold_until, self.failover_hold_until);
        }
        now < self.hold_until
    }
}

pub(crate) struct Shard {
    pub replica: Replica,
    /// Always of the replica's serving term when a request, a read or a proposal reaches it.
    service: Option<Service>,
    /// No service starts below this applied index.
    service_start_index: u64,
    held: VecDeque<AdmittedRequest>,
    /// Requests other than writes and most gets, which are evaluated once their round is confirmed.
    unconfirmed: VecDeque<(ConfirmationRound, AdmittedRequest)>,
    /// Whether [`Shard::advance`] is due.
    pub is_dirty: bool,
    /// In cached gets, with exponential decay.
    pub recent_work: u64,
    /// Whether a service has had a [`Service::row_error`].
    has_row_error: bool,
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
            recent_work: 0,
            has_row_error: false,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.service.is_some()
    }

    /// Whether this replica leads, and has not lost its quorum.
    pub fn is_serving(&self, context: &ReplicaContext) -> bool {
        self.is_leader() && self.replica.is_serving(context, context.now.monotonic)
    }

    /// Returns 0 unless this replica leads the controller.
    pub fn get_unreported_count(&self) -> usize {
        self.service.as_ref().map_or(0, Service::get_unreported_count)
    }

    pub fn get_lifecycle_lag(&self) -> LifecycleLag {
        self.service.as_ref().map(Service::get_lifecycle_lag).unwrap_or_default()
    }

    pub fn count_holds(&self) -> zonemeta_protocol::HoldCounts {
        self.service.as_ref().map(Service::count_holds).unwrap_or_default()
    }

    /// Whether the shard holds no part of its worker's budgets.
    pub fn is_quiescent(&self) -> bool {
        let is_idle = |service: &Service| !service.has_callers() && service.proposal_samples.is_empty();
        !self.is_dirty
            && self.held.is_empty()
            && self.unconfirmed.is_empty()
            && self.service.as_ref().is_none_or(is_idle)
    }

    /// Whether the replica is quarantined, or has had a row error in this process.
    pub fn has_failed(&self) -> bool {
        self.has_row_error || self.replica.is_quarantined()
    }

    fn drop_stale_service(&mut self, effect_buffer: &mut EffectBuffer) {
        if let Some(Service { id, row_error: Some(reason), .. }) = &self.service {
            let shard_id = self.replica.get_descriptor().id.0;
            tracing::error!(shard_id, reason, "rejecting the shard's requests in progress because of a row");
            self.has_row_error = true;
            self.restart_service(effect_buffer, *id);
        }
        let term = self.replica.get_serving_term();
        if let Some(mut service) = self.service.take_if(|service| Some(service.term) != term) {
            service.reject_callers(effect_buffer);
        }
    }

    /// Drops the service if it is `service_id`, because its state machine has lost a proposal, or a read that every
    /// request needs. The next one starts once all its proposals are applied.
    pub fn restart_service(&mut self, effect_buffer: &mut EffectBuffer, service_id: u64) {
        if let Some(mut service) = self.service.take_if(|service| service.id == service_id) {
            service.reject_callers(effect_buffer);
            self.service_start_index = self.replica.propose_barrier().unwrap_or(0);
        }
    }

    /// Serves, redirects or holds the request.
    pub fn handle_request(
        &mut self,
        context: &ReplicaContext,
        effect_buffer: &mut EffectBuffer,
        admitted: AdmittedRequest,
    ) -> StorageResult<()> {
        self.route_request(context, effect_buffer, admitted, false)
    }

    /// `is_confirmed` says that this replica was the latest leader at an instant after the request arrived.
    fn route_request(
        &mut self,
        context: &ReplicaContext,
        effect_buffer: &mut EffectBuffer,
        mut admitted: AdmittedRequest,
        is_confirmed: bool,
    ) -> StorageResult<()> {
        self.drop_stale_service(effect_buffer);
        let descriptor = self.replica.get_descriptor();
        if let Some(rejection) = check_range(&context.map, descriptor, &admitted.request) {
            // The client would only be redirected again until the child has started.
            let has_child = context.children.iter().any(|child| child.parent_id == descriptor.id);
            if has_child && context.now.monotonic < admitted.hold_until {
                self.held.push_back(admitted);
            } else {
                effect_buffer.answer_caller(admitted.caller, Err(rejection));
            }
            return Ok(());
        }
        let may_propose =
            admitted.caller.is_mutation || matches!(admitted.request, ShardRequest::ReadChangeLog(_));
        if let Some(service) = &mut self.service
            && !service.is_blocked_by_split(&admitted.request)
            && !(may_propose && self.replica.is_transferring())
            && (is_confirmed || self.replica.is_quorum_responsive(context))
        {
            let confirmation = match admitted.request {
                _ if is_confirmed => Confirmation::Complete,
                ShardRequest::Write(_) => Confirmation::Unrequested,
                // The end of the term would reject its answer, whereas a waiting request is redirected.
                ShardRequest::Get { .. }
                    if effect_buffer.may_hold_answer() && !self.replica.is_transferring() =>
                {
                    Confirmation::Requested(self.replica.request_round())
                }
                _ => {
                    self.unconfirmed.push_back((self.replica.request_round(), admitted));
                    return Ok(());
                }
            };
            return service.handle_request(context, &mut self.replica, effect_buffer, admitted, confirmation);
        }
        let leader = match self.replica.get_leader_hint(context) {
            LeaderHint::Known(node_id) => Some(node_id),
            LeaderHint::Pending
                if admitted.extend_hold(context.now.monotonic, self.replica.find_leader_silence(context)) =>
            {
                self.held.push_back(admitted);
                return Ok(());
            }
            LeaderHint::Pending | LeaderHint::Unknown => None,
        };
        effect_buffer.answer_caller(admitted.caller, Err(Rejection::NotLeader { leader }));
        Ok(())
    }

    pub fn handle_read_output(
        &mut self,
        context: &ReplicaContext,
        effect_buffer: &mut EffectBuffer,
        service_id: u64,
        reply_id: Option<ReplyId>,
        output: ReadOutput,
    ) -> StorageResult<()> {
        self.drop_stale_service(effect_buffer);
        let Some(service) = self.service.as_mut().filter(|service| service.id == service_id) else {
            return Ok(());
        };
        service.handle_read_output(context, &self.replica, effect_buffer, reply_id, output)
    }

    /// Counts requests for which the worker had no processor time.
    pub fn record_rejections(&mut self, request_count: u64) {
        self.service.iter_mut().for_each(|service| service.load.record_rejections(request_count));
    }

    /// Returns the load since the previous result, or since the term began or the shard split. Returns `None` if
    /// that was a moment ago, or if this replica does not lead.
    pub fn take_load(&mut self, context: &ReplicaContext) -> Option<ShardLoad> {
        let meter = &mut self.service.as_mut()?.load;
        let [read_rate, write_rate] = meter.take_rates(context.now.monotonic)?;
        Some(ShardLoad {
            read_rate,
            write_rate,
            size_bytes: estimate_range_bytes(&*context.engine, &self.replica.get_descriptor().range),
            is_load_divisible: (read_rate > 0 || write_rate > 0) && meter.is_divisible(),
            are_voters_caught_up: self.replica.are_voters_caught_up(context),
            is_extra_copy_complete: self.replica.is_extra_copy_complete(),
            standby_nodes: self.replica.find_standby_nodes(),
            single_voter_time_s: self.replica.measure_single_voter_time(context).as_secs() as u32,
            retained_copy: self.replica.find_retained_copy(context),
        })
    }

    /// Returns whether the shard needs the next tick too.
    pub fn handle_tick(&mut self, context: &mut ReplicaContext, effect_buffer: &mut EffectBuffer) -> bool {
        let has_timer = self.replica.handle_tick(context);
        self.held.make_contiguous().sort_by_key(|admitted| context.now.monotonic < admitted.hold_until);
        let Some(service) = self.service.as_mut().filter(|service| service.has_callers()) else {
            return has_timer || !self.held.is_empty() || !self.unconfirmed.is_empty();
        };
        // Another replica may lead by now, and this one would never hear of it.
        if !self.replica.has_lease(context) && !self.replica.probe_quorum(context) {
            service.reject_callers(effect_buffer);
        }
        service.reject_expired_requests(context, &self.replica, effect_buffer);
        true
    }

    /// Gives the state machine its tick.
    pub fn tick_machine(
        &mut self,
        context: &ReplicaContext,
        effect_buffer: &mut EffectBuffer,
    ) -> StorageResult<()> {
        self.drop_stale_service(effect_buffer);
        let is_active =
            !self.replica.is_transferring() && self.replica.is_serving(context, context.now.monotonic);
        let Some(service) = self.service.as_mut().filter(|_| is_active) else { return Ok(()) };
        service.try_call_machine(context, &self.replica, effect_buffer, |machine, machine_context| {
            machine.set_under_replicated(!self.replica.are_voters_caught_up(context));
            machine.handle_tick(machine_context)
        })
    }

    /// Applies what has committed, serves what has become possible, and proposes what has been evaluated.
    pub fn advance(
        &mut self,
        node: &NodeContext,
        context: &mut ReplicaContext,
        effect_buffer: &mut EffectBuffer,
    ) -> StorageResult<()> {
        self.is_dirty = false;
        self.apply_entries(node, context, effect_buffer)?;
        // Each tick moves the expired requests to the front, so the first that is held again ends this.
        while let Some(admitted) = self.held.pop_front() {
            let held_count = self.held.len();
            self.handle_request(context, effect_buffer, admitted)?;
            if self.held.len() > held_count {
                self.held.rotate_right(1);
                break;
            }
        }
        if let Some(service) = &mut self.service {
            service.resume_requests(context, &self.replica, effect_buffer)?;
            service.propose_entries(context, &mut self.replica, effect_buffer);
            if service.proposal_error.is_some() {
                let service_id = service.id;
                self.restart_service(effect_buffer, service_id);
                return self.advance(node, context, effect_buffer);
            }
            self.replica.expedite_standby_change(context);
            if self.replica.is_transferring() && !service.has_mutation_callers() {
                self.replica.order_transfer(context);
            }
            self.apply_entries(node, context, effect_buffer)?;
        }
        self.service.iter_mut().for_each(|service| service.request_confirmation(&mut self.replica));
        self.replica.start_requested_round(context);
        Ok(())
    }

    fn serve_confirmed_requests(
        &mut self,
        context: &ReplicaContext,
        effect_buffer: &mut EffectBuffer,
    ) -> StorageResult<()> {
        if let Some(service) = &mut self.service {
            service.release_confirmed_answers(context, &self.replica, effect_buffer);
        }
        while let Some(&(round, _)) = self.unconfirmed.front() {
            let status = self.replica.get_round_status(context, round);
            if status == RoundStatus::Pending {
                break;
            }
            while let Some((_, admitted)) = self.unconfirmed.pop_front_if(|(next, _)| *next == round) {
                self.route_request(context, effect_buffer, admitted, status == RoundStatus::Confirmed)?;
            }
        }
        Ok(())
    }

    /// Logs, sends and applies what the replica has ready, and serves what is confirmed, without proposing.
    pub fn apply_entries(
        &mut self,
        node: &NodeContext,
        context: &mut ReplicaContext,
        effect_buffer: &mut EffectBuffer,
    ) -> StorageResult<()> {
        let proposal_count = self.replica.advance(context)?;
        self.drop_stale_service(effect_buffer);
        if let Some(service) = &mut self.service
            && (proposal_count > 0 || service.is_split_applied(&self.replica))
        {
            for sample in service.proposal_samples.drain(..proposal_count) {
                let commit_delay = context.now.monotonic - sample.started_at;
                let queue_delay =
                    self.replica.estimate_queue_delay(context, commit_delay, TARGET_QUEUE_DELAY);
                effect_buffer.mutation_bytes.finish_sample(sample, queue_delay);
            }
            service.try_call_machine(context, &self.replica, effect_buffer, |machine, machine_context| {
                (0..proposal_count).try_for_each(|_| machine.handle_applied(machine_context))
            })?;
        }
        if let Some(mut service) = self.service.take_if(|service| service.is_split_applied(&self.replica)) {
            service.reject_callers(effect_buffer);
        }
        if let (None, Some(term)) = (&self.service, self.replica.get_serving_term())
            && self.replica.get_applied_index() >= self.service_start_index
        {
            match Service::new(node, context.now.monotonic, &self.replica, term) {
                Err(StorageError::Undecodable(reason)) => self.replica.enter_quarantine(context, &reason),
                result => self.service = Some(result?),
            }
        }
        self.serve_confirmed_requests(context, effect_buffer)
    }

    /// Answers every request before the replica is replaced.
    pub fn close(mut self, effect_buffer: &mut EffectBuffer) {
        self.service.iter_mut().for_each(|service| service.reject_callers(effect_buffer));
        for admitted in self.unconfirmed.into_iter().map(|(_, admitted)| admitted).chain(self.held) {
            effect_buffer.answer_caller(admitted.caller, Err(Rejection::NotLeader { leader: None }));
        }
    }
}
