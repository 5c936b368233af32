//! A control machine on a `MemoryEngine`, with commits and jobs under the test's control.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zonemeta_controller::ControlMachine;
use zonemeta_protocol::ControlRequest::*;
use zonemeta_protocol::*;
use zonemeta_replication::*;
use zonemeta_storage::Engine;
use zonemeta_storage::memory::MemoryEngine;

/// The `max_version_counter` of each decision of `run_deletion`.
pub const VERSION_COUNTER: u64 = 40;

pub fn build_map(node_count: u16) -> Arc<ClusterMap> {
    let build_node =
        |id| NodeInfo { id: NodeId(id), zone: (id % 3).to_string(), address: format!("node{id}:7400") };
    let nodes: Vec<NodeInfo> = (1..=node_count).map(build_node).collect();
    Arc::new(zonemeta_placement::plan_initial_map(ClusterId(5), &nodes, 16).unwrap())
}

pub fn build_machine(node_count: u16, machine_state: &[u8]) -> ControlMachine {
    ControlMachine::new(
        build_map(node_count),
        SigningKey::default(),
        zonemeta_protocol::MIN_WIRE_VERSION,
        machine_state,
    )
    .unwrap()
}

pub fn build_create(name: &str, creation_token: u64) -> ControlRequest {
    CreateBucket { name: name.to_owned(), stripe_count: 16, creation_token, options: Default::default() }
}

pub struct Controller {
    pub machine: ControlMachine,
    pub machine_state: Bytes,
    pub engine: Arc<dyn Engine>,
    pub effects: MachineEffects,
    pub now: Now,
    /// The cluster version of the leader's node.
    pub node_version: u32,
}

impl Controller {
    pub fn new(node_count: u16) -> Controller {
        Controller {
            machine: build_machine(node_count, &[]),
            machine_state: Bytes::new(),
            engine: Arc::new(MemoryEngine::default()),
            effects: MachineEffects::default(),
            now: Now::default(),
            node_version: zonemeta_protocol::WIRE_VERSION,
        }
    }

    pub fn call_machine<T>(
        &mut self,
        call: impl FnOnce(&mut ControlMachine, &mut MachineContext<'_>) -> T,
    ) -> T {
        let mut context = MachineContext {
            now: self.now,
            median_clock: MedianClock::new(self.now.wall_ms, self.now.wall_ms),
            disk_fullness: Default::default(),
            cluster_version: self.node_version,
            controller_era: 0,
            granted_bytes: usize::MAX,
            written_bytes: 0,
            engine: &self.engine,
            effects: &mut self.effects,
        };
        call(&mut self.machine, &mut context)
    }

    pub fn change_leader(&mut self, node_count: u16) {
        self.machine = build_machine(node_count, &self.machine_state);
        self.effects = MachineEffects::default();
    }

    pub fn build_change(&mut self, change: ClusterChange) -> PlacementRequest {
        match self.execute_request(PlacementRequest::GetChangeCount.into()) {
            Ok(ControlResponse::Placement(PlacementResponse::ChangeCount(change_count))) => {
                PlacementRequest::ChangeClusterOnce { change_count, token: change_count, change }
            }
            result => panic!("result is {result:?}; expected a count"),
        }
    }

    pub fn change_cluster(&mut self, change: ClusterChange) -> Result<PlacementStatus, Rejection> {
        let request = self.build_change(change);
        self.execute_request(request.into()).map(|response| match response {
            ControlResponse::Placement(PlacementResponse::Status(status)) => status,
            response => panic!("response is {response:?}; expected a status"),
        })
    }

    pub fn finish_reads(&mut self) {
        while let Some(job) = self.effects.reads.pop() {
            let output = job(&*self.engine).unwrap();
            self.call_machine(|machine, context| machine.handle_read_output(context, output)).unwrap();
        }
    }

    pub fn submit_request(&mut self, request: ControlRequest) {
        let request = ShardRequest::Control(request);
        self.call_machine(|machine, context| machine.handle_request(context, ReplyId(0), request)).unwrap();
        self.finish_reads();
    }

    /// Returns whether there was a proposal.
    pub fn commit_proposal(&mut self) -> bool {
        let Some(proposal) = self.call_machine(|machine, context| machine.take_proposal(context)) else {
            return false;
        };
        assert!(proposal.batch.0.len() < 1 << 20);
        self.engine.write(&[proposal.batch]).unwrap();
        self.machine_state = proposal.machine_state;
        self.call_machine(|machine, context| machine.handle_applied(context)).unwrap();
        true
    }

    pub fn execute_request(&mut self, request: ControlRequest) -> Result<ControlResponse, Rejection> {
        self.submit_request(request);
        while self.commit_proposal() {}
        assert_eq!(self.effects.responses.len(), 1);
        self.effects.responses.remove(0).1.map(|reply| match reply {
            Reply::Control(response) => *response,
            reply => panic!("reply is {reply:?}; expected a control response"),
        })
    }

    pub fn fetch_entry(&mut self, request: ControlRequest) -> CatalogEntry {
        match self.execute_request(request) {
            Ok(ControlResponse::Entry(entry)) => entry,
            result => panic!("result is {result:?}; expected an entry"),
        }
    }

    pub fn fetch_page(&mut self, request: ControlRequest) -> Vec<CatalogEntry> {
        match self.execute_request(request) {
            Ok(ControlResponse::Entries(entries)) => entries,
            result => panic!("result is {result:?}; expected entries"),
        }
    }

    pub fn create_bucket(&mut self, name: &str, creation_token: u64) -> BucketId {
        self.fetch_entry(build_create(name, creation_token)).current.unwrap().layout.bucket_id
    }

    pub fn run_deletion(&mut self, name: &str, bucket_id: BucketId, is_empty: bool) -> CatalogEntry {
        let name = name.to_owned();
        let last_attempt =
            self.fetch_entry(GetBucket { name: name.clone() }).current.unwrap().deletion_attempt;
        let entry = self.fetch_entry(BeginDeletion { name: name.clone(), bucket_id, last_attempt });
        let attempt = entry.current.unwrap().deletion_attempt;
        self.fetch_entry(DecideDeletion {
            name: name.clone(),
            bucket_id,
            attempt,
            is_empty,
            max_version_counter: VERSION_COUNTER,
        });
        self.fetch_entry(FinishDeletion { name, bucket_id, attempt })
    }

    /// Returns the operations that the ticks emit.
    pub fn run_ticks(&mut self, tick_count: usize) -> Vec<Operation> {
        for _ in 0..tick_count {
            self.now.monotonic = self.now.monotonic + Duration::from_secs(1);
            self.call_machine(|machine, context| machine.handle_tick(context)).unwrap();
            self.finish_reads();
        }
        std::mem::take(&mut self.effects.operations)
    }
}
