//! The state of a run, and the dispatch of its events.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::{BootstrapRequest, NodeId};

use crate::clients::{ClientEvent, Clients};
use crate::damage::Damage;
use crate::durability::Durability;
use crate::faults::FaultEvent;
use crate::invariants::Invariants;
use crate::machine::Machine;
use crate::network::Network;
use crate::operator::Operator;
use crate::random::Random;
use crate::report::{Counters, RunReport};
use crate::scenario::Scenario;
use crate::threads::{Message, ThreadEvent};
use crate::time::{EventQueue, Nanos, SECOND};
use crate::waits::WaitCauses;
use crate::workload::{ModelWorkload, Workload};

/// Far above any healthy run, so that a busy loop fails its seed.
const MAX_EVENT_COUNT: u64 = 5_000_000;

/// The error describes a failed check and ends the run.
pub type CheckResult = Result<(), String>;

pub enum Event {
    StartProcess {
        node: usize,
    },
    /// Arrives at whichever process then runs on the machine.
    Message {
        node: usize,
        message: Message,
    },
    /// Dropped if the machine's process has changed.
    Thread {
        node: usize,
        process_number: u32,
        event: ThreadEvent,
    },
    Client {
        client: usize,
        event: ClientEvent,
    },
    SubmitOperations,
    Reconfigure,
    Fault(FaultEvent),
    CheckInvariants,
}

/// Throughout the simulator, `node` is an index into `machines`.
pub struct World {
    pub scenario: Scenario,
    pub queue: EventQueue<Event>,
    pub random: Random,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub clients: Clients,
    pub workload: Workload,
    pub model: ModelWorkload,
    /// The operator repeats it for ever, with the first disk that each node has reported.
    pub bootstrap: BootstrapRequest,
    pub operator: Operator,
    pub damage: Damage,
    pub durability: Durability,
    pub invariants: Invariants,
    pub waits: WaitCauses,
    /// Every fault ends by this time, and so does the random workload.
    pub faults_end_time: Nanos,
    /// When the latest check of the zone outage found a serving leader in every shard, before it waited for commits.
    pub service_confirmed_at: Nanos,
    /// While set, no message passes a program of the previous release.
    pub excludes_old_programs: bool,
    pub faults: Counters,
    pub activity: Counters,
    event_count: u64,
    digest: u64,
}

pub fn get_node_id(node: usize) -> NodeId {
    NodeId(node as u16 + 1)
}

pub fn get_node_index(node_id: NodeId) -> usize {
    usize::from(node_id.0) - 1
}

impl World {
    pub fn new(seed: u64) -> World {
        let mut random = Random::new(seed);
        let scenario = Scenario::generate(&mut random);
        World::from_scenario(scenario, random)
    }

    pub fn from_scenario(scenario: Scenario, mut random: Random) -> World {
        World {
            queue: EventQueue::new(),
            network: Network::new(scenario.node_count + scenario.client_count, scenario.network_latency),
            machines: (0..scenario.node_count).map(|_| Machine::new(&mut random)).collect(),
            clients: Clients::default(),
            workload: Workload::default(),
            model: ModelWorkload::generate(&scenario, &mut random).add_backup(&scenario, random.clone()),
            bootstrap: scenario.build_bootstrap_request(),
            operator: Operator::new(&scenario),
            damage: Damage::default(),
            durability: Durability::default(),
            invariants: Invariants::default(),
            waits: WaitCauses::default(),
            faults_end_time: scenario.faults_start_time + scenario.faults_duration,
            service_confirmed_at: 0,
            excludes_old_programs: false,
            faults: Counters::default(),
            activity: Counters::default(),
            event_count: 0,
            digest: 0,
            scenario,
            random,
        }
    }

    pub fn get_time(&self) -> Nanos {
        self.queue.get_time()
    }

    pub fn is_injecting_faults(&self) -> bool {
        (self.scenario.faults_start_time..self.faults_end_time).contains(&self.get_time())
    }

    pub fn add_to_digest(&mut self, bytes: &[u8]) {
        self.digest = xxh3_64_with_seed(bytes, self.digest);
    }

    /// Returns whether `condition` became true before `deadline`.
    pub fn run_until(&mut self, deadline: Nanos, condition: impl Fn(&World) -> bool) -> Result<bool, String> {
        while !condition(self) {
            if self.get_time() >= deadline {
                return Ok(false);
            }
            let event = self.queue.pop_event().expect("`CheckInvariants` is always scheduled");
            self.add_to_digest(&self.get_time().to_le_bytes());
            self.event_count += 1;
            if self.event_count > MAX_EVENT_COUNT {
                return Err(format!("busy loop: the run exceeded {MAX_EVENT_COUNT} events"));
            }
            let _span =
                tracing::info_span!("at", s = format_args!("{:.6}", self.get_time() as f64 / SECOND as f64))
                    .entered();
            self.handle_event(event)?;
        }
        Ok(true)
    }

    pub fn handle_event(&mut self, event: Event) -> CheckResult {
        match event {
            Event::StartProcess { node } => return self.start_process(node),
            Event::Message { node, message } => self.receive_message(node, message),
            Event::Thread { node, process_number, event } => {
                if self.machines[node].process_number == process_number {
                    return self.handle_thread_event(node, event);
                }
                return self.handle_earlier_process_event(node, process_number, event);
            }
            Event::Client { client, event } => self.handle_client_event(client, event),
            Event::SubmitOperations => self.submit_random_operations(),
            Event::Reconfigure => self.submit_random_reconfiguration(),
            Event::Fault(event) => self.handle_fault_event(event),
            Event::CheckInvariants => return self.check_invariants_periodically(),
        }
        Ok(())
    }

    pub fn build_report(mut self, failure: Option<String>) -> RunReport {
        self.activity.add_count("events", self.event_count);
        RunReport {
            failure,
            simulated_time: Duration::from_nanos(self.get_time()),
            faults: self.faults,
            activity: self.activity,
            digest: self.digest,
        }
    }
}
