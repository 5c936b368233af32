//! Runs one `ObjectMachine` on a `MemoryEngine`, with explicit control over read jobs, commits and time.

#![allow(dead_code, reason = "each test binary uses a subset")]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zonemeta_client::ListingMerge;
use zonemeta_objects::rows::{GARBAGE_FAMILY, Garbage, OUTCOME_FAMILY, StoredOutcome};
use zonemeta_objects::{ObjectMachine, ObjectSettings, is_tombstone_key};
use zonemeta_protocol::*;
use zonemeta_replication::*;
use zonemeta_storage::memory::{EngineFaults, MemoryEngine};
use zonemeta_storage::{Engine, RowReader, ScanStep, WriteBatch};

pub const START_MS: u64 = 1_800_000_000_000;
pub const RETENTION_MS: u64 = 3_600_000;
pub const GRACE_PERIOD_MS: u64 = 600_000;
pub const LAYOUT: BucketLayout = BucketLayout::new(BucketId(7), 4);

pub type Answer = Result<Reply, Rejection>;

pub struct Shard {
    pub engine: Arc<MemoryEngine>,
    pub descriptor: ShardDescriptor,
    /// Takes effect at the next leader change.
    pub settings: ObjectSettings,
    pub now: Now,
    pub median_clock: MedianClock,
    pub disk_fullness: DiskFullness,
    pub cluster_version: u32,
    pub read_jobs: Vec<ReadJob>,
    /// The outputs of jobs that have run and whose machine has not received them.
    pub read_outputs: Vec<ReadOutput>,
    pub proposals: VecDeque<Proposal>,
    pub responses: BTreeMap<ReplyId, Answer>,
    pub operations: Vec<Operation>,
    pub commit_count: usize,
    machine: ObjectMachine,
    pub machine_state: Bytes,
    /// When the next leader has received `machine_state`.
    pub state_received_at: MonotonicTime,
    last_reply_id: u64,
    uuid_count: u64,
}

impl Shard {
    /// Returns a shard that covers every position and has loaded its bucket table.
    pub fn new() -> Shard {
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        let mut shard = Shard::with_range(range, 0);
        assert_eq!(shard.get_record("unused"), None);
        shard
    }

    pub fn with_range(range: PositionRange, seed: u64) -> Shard {
        let descriptor = ShardDescriptor { id: ShardId(1), range, ..ShardDescriptor::default() };
        let settings = ObjectSettings {
            outcome_retention: Duration::from_millis(RETENTION_MS),
            garbage_grace_period: Duration::from_millis(GRACE_PERIOD_MS),
            signing_key: SigningKey::default(),
            memory: Default::default(),
            log_budget: Default::default(),
            lifecycle_pacer: zonemeta_objects::LifecyclePacer::new(1),
        };
        Shard {
            machine: ObjectMachine::new(&descriptor, &[], MonotonicTime(0), settings.clone()).unwrap(),
            engine: Arc::new(MemoryEngine::new(seed)),
            descriptor,
            settings,
            now: Now { monotonic: MonotonicTime(0), wall_ms: START_MS },
            median_clock: MedianClock::new(START_MS, START_MS),
            disk_fullness: DiskFullness::Available,
            cluster_version: WIRE_VERSION,
            read_jobs: Vec::new(),
            read_outputs: Vec::new(),
            proposals: VecDeque::new(),
            responses: BTreeMap::new(),
            operations: Vec::new(),
            commit_count: 0,
            machine_state: Bytes::new(),
            state_received_at: MonotonicTime(0),
            last_reply_id: 0,
            uuid_count: 0,
        }
    }

    fn call_machine<T>(&mut self, call: impl FnOnce(&mut ObjectMachine, &mut MachineContext<'_>) -> T) -> T {
        let mut effects = MachineEffects::default();
        let engine: Arc<dyn Engine> = self.engine.clone();
        let mut context = MachineContext {
            now: self.now,
            median_clock: self.median_clock,
            disk_fullness: self.disk_fullness,
            cluster_version: self.cluster_version,
            controller_era: 0,
            granted_bytes: usize::MAX,
            written_bytes: 0,
            engine: &engine,
            effects: &mut effects,
        };
        let result = call(&mut self.machine, &mut context);
        self.read_jobs.extend(effects.reads);
        self.read_jobs.extend(effects.bulk_reads);
        for output in effects.bulk_permit_requests {
            self.read_jobs.push(Box::new(|_| Ok(output)));
        }
        for RequestRead { snapshot, mut function, .. } in effects.request_reads {
            self.read_jobs.push(Box::new(move |reader| function(snapshot.as_deref().unwrap_or(reader))));
        }
        self.operations.extend(effects.operations);
        for (reply_id, answer) in effects.responses {
            assert!(self.responses.insert(reply_id, answer).is_none(), "{reply_id:?} was answered twice");
        }
        result
    }

    pub fn submit_request(&mut self, request: ShardRequest) -> ReplyId {
        self.last_reply_id += 1;
        let reply_id = ReplyId(self.last_reply_id);
        self.call_machine(|machine, context| machine.handle_request(context, reply_id, request)).unwrap();
        reply_id
    }

    pub fn get_machine(&mut self) -> &mut ObjectMachine {
        &mut self.machine
    }

    pub fn take_proposals(&mut self) {
        while let Some(proposal) = self.call_machine(|machine, context| machine.take_proposal(context)) {
            self.proposals.push_back(proposal);
        }
    }

    /// Writes the oldest proposal to the engine without telling the machine.
    pub fn write_proposal(&mut self) -> WriteBatch {
        let Proposal { batch, machine_state } = self.proposals.pop_front().expect("a proposal is in flight");
        self.engine.write(std::slice::from_ref(&batch)).unwrap();
        (self.machine_state, self.state_received_at) = (machine_state, self.now.monotonic);
        self.commit_count += 1;
        batch
    }

    pub fn report_applied(&mut self) {
        self.call_machine(|machine, context| machine.handle_applied(context)).unwrap();
    }

    pub fn commit_proposals(&mut self) {
        self.take_proposals();
        while !self.proposals.is_empty() {
            self.write_proposal();
            self.report_applied();
        }
    }

    pub fn run_read_job(&mut self, index: usize) {
        self.read_outputs.push(self.read_jobs.remove(index)(&*self.engine).unwrap());
    }

    pub fn deliver_read_output(&mut self, index: usize) {
        let output = self.read_outputs.remove(index);
        self.call_machine(|machine, context| machine.handle_read_output(context, output)).unwrap();
    }

    pub fn finish_reads(&mut self) {
        while !self.read_jobs.is_empty() || !self.read_outputs.is_empty() {
            if self.read_outputs.is_empty() {
                self.run_read_job(0);
            }
            self.deliver_read_output(0);
        }
    }

    pub fn run_until_idle(&mut self) {
        loop {
            self.finish_reads();
            self.commit_proposals();
            if self.read_jobs.is_empty() {
                return;
            }
        }
    }

    /// Loses everything that is not written to the engine.
    pub fn change_leader(&mut self) {
        self.machine = ObjectMachine::new(
            &self.descriptor,
            &self.machine_state,
            self.state_received_at,
            self.settings.clone(),
        )
        .unwrap();
        self.proposals.clear();
        self.read_jobs.clear();
        self.read_outputs.clear();
    }

    /// Restarts from the prefix of the machine state that disk format 4 stored.
    pub fn restart_from_legacy_state(&mut self) {
        let (_, remainder) = codec::decode_prefix::<([u64; 5], Option<u64>)>(&self.machine_state).unwrap();
        let prefix_length = self.machine_state.len() - remainder.len();
        self.machine_state.truncate(prefix_length);
        self.change_leader();
    }

    pub fn prepare_split(&mut self, start: &Position) {
        // The machine may have to load the rows of a deleted bucket first.
        if !self.call_machine(|machine, context| machine.prepare_split(context, start)) {
            self.finish_reads();
            assert!(self.call_machine(|machine, context| machine.prepare_split(context, start)));
        }
    }

    /// Continues as the child of a split at `start`.
    pub fn become_child(&mut self, start: Position) {
        self.prepare_split(&start);
        self.commit_proposals();
        self.descriptor.range.start = start;
        self.change_leader();
    }

    pub fn set_wall_clocks(&mut self, wall_ms: u64) {
        self.now.wall_ms = wall_ms;
        self.median_clock = MedianClock::new(wall_ms, wall_ms);
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.now.monotonic = self.now.monotonic + Duration::from_millis(duration_ms);
        self.set_wall_clocks(self.now.wall_ms + duration_ms);
    }

    pub fn send_tick(&mut self) {
        self.call_machine(|machine, context| machine.handle_tick(context)).unwrap();
    }

    pub fn run_ticks(&mut self, tick_count: u64) {
        for _ in 0..tick_count {
            self.advance_time(1000);
            self.send_tick();
            self.run_until_idle();
        }
    }

    pub fn set_miss_probability(&self, would_block_probability: f64) {
        self.engine.set_faults(EngineFaults { would_block_probability, ..self.engine.get_faults() });
    }

    pub fn generate_uuid(&mut self) -> Uuid {
        self.generate_uuid_at(self.now.wall_ms)
    }

    pub fn generate_uuid_at(&mut self, time_ms: u64) -> Uuid {
        self.uuid_count += 1;
        build_uuid(time_ms, u128::from(self.uuid_count).to_be_bytes()[6..].try_into().unwrap())
    }

    pub fn take_answer(&mut self, reply_id: ReplyId) -> Answer {
        self.responses.remove(&reply_id).unwrap_or_else(|| panic!("{reply_id:?} is unanswered"))
    }

    pub fn execute_request(&mut self, request: ShardRequest) -> Answer {
        let reply_id = self.submit_request(request);
        self.run_until_idle();
        self.take_answer(reply_id)
    }

    pub fn merge_descriptor(&mut self, layout: BucketLayout, descriptor: BucketDescriptor) {
        let (position, command) =
            (self.descriptor.range.start.clone(), BucketCommand::MergeDescriptor(descriptor));
        self.execute_request(BucketRequest { position, layout, command }.into()).unwrap();
    }

    pub fn get_record(&mut self, key: &str) -> Option<Record> {
        decode_record(self.execute_request(build_get(key)))
    }

    /// Returns the UUID and the version of an unconditional put.
    pub fn put_object(&mut self, key: &str, locations: &[Location]) -> (Uuid, u64) {
        let uuid = self.generate_uuid();
        (uuid, get_version(self.execute_request(build_put(key, uuid, locations))))
    }

    /// Omits tombstones.
    pub fn list_rows(&self, family: u8) -> Vec<Vec<u8>> {
        self.list_selected_rows(family, |key| family != OUTCOME_FAMILY || !is_tombstone_key(key))
    }

    pub fn count_tombstones(&self) -> usize {
        self.list_selected_rows(OUTCOME_FAMILY, is_tombstone_key).len()
    }

    fn list_selected_rows(&self, family: u8, is_selected: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
        let mut values = Vec::new();
        let mut collect_value = |key: &[u8], value: &[u8]| {
            values.extend(is_selected(key).then(|| value.to_vec()));
            ScanStep::Continue
        };
        self.engine.scan_fully(&[family], &[family + 1], &mut collect_value).unwrap();
        values
    }

    /// Returns the locations of all garbage rows, sorted.
    pub fn list_garbage(&self) -> Vec<Location> {
        let decode_row =
            |value: Vec<u8>| codec::decode::<(StoredOutcome, Garbage)>(&value).unwrap().1.locations;
        let mut locations: Vec<Location> =
            self.list_rows(GARBAGE_FAMILY).into_iter().flat_map(decode_row).collect();
        locations.sort();
        locations
    }
}

pub fn list_all_versions(
    shard: &mut Shard,
    layout: BucketLayout,
    mut request: ListObjects,
    start_after_version: Option<u64>,
) -> VersionPage {
    let (kind, mut all) = (ScanKind::Versions { include_content: true }, VersionPage::default());
    loop {
        let mut merge =
            ListingMerge::with_kind(layout, &request, kind, start_after_version.map(KeySuffix::from_version))
                .unwrap();
        let page = loop {
            for (stripe_index, scan) in std::iter::from_fn(|| merge.poll_scan()).collect::<Vec<_>>() {
                let Ok(Reply::Scan(response)) = shard.execute_request(ShardRequest::Scan(scan)) else {
                    panic!("the scan failed")
                };
                merge.handle_scan(stripe_index, response);
            }
            if let Some(Output::Versions(page)) = merge.take_output() {
                break page;
            }
        };
        assert!(
            page.versions.len() + page.common_prefixes.len() <= request.max_keys.unwrap_or(1000) as usize
        );
        let sizes =
            page.versions.iter().map(|entry| entry.key.len() + entry.record.content.estimate_size_bytes());
        assert!(sizes.sum::<usize>() < 4 << 20, "the page exceeds the default message limit of gRPC");
        all.versions.extend(page.versions);
        all.common_prefixes.extend(page.common_prefixes);
        request.continuation_token = page.next_continuation_token;
        if request.continuation_token.is_none() {
            return all;
        }
    }
}

pub fn build_location(volume_id: u64) -> Location {
    Location { volume_id, blob_id: b"blob"[..].into(), offset: None, length: None }
}

pub fn build_write(key: &str, uuid: Uuid, condition: Condition, mutation: Mutation) -> ShardRequest {
    ShardRequest::Write(WriteRequest {
        position: LAYOUT.locate_key(key),
        uuid,
        condition,
        mutation,
        version_base: 0,
        is_versioned: false,
        signature: SigningKey::default().sign_bucket(LAYOUT.bucket_id, LAYOUT.into(), 0, false),
        is_recreated: false,
        bucket_created_at_s: 0,
    })
}

/// Returns `request` with signed bucket properties.
pub fn set_bucket_properties(request: ShardRequest, version_base: u64, is_versioned: bool) -> ShardRequest {
    let ShardRequest::Write(write) = request else { panic!("request is {request:?}; expected a write") };
    let signature =
        SigningKey::default().sign_bucket(LAYOUT.bucket_id, LAYOUT.into(), version_base, is_versioned);
    ShardRequest::Write(WriteRequest { version_base, is_versioned, signature, ..write })
}

/// Returns the write `request` for `key` in another bucket.
pub fn move_write(request: ShardRequest, layout: BucketLayout, key: &str) -> ShardRequest {
    let ShardRequest::Write(write) = request else { panic!("request is {request:?}; expected a write") };
    let signature = SigningKey::default().sign_bucket(layout.bucket_id, layout.into(), 0, false);
    ShardRequest::Write(WriteRequest { position: layout.locate_key(key), signature, ..write })
}

pub fn build_mutation(locations: &[Location]) -> Mutation {
    Mutation::Put(ObjectContent { locations: locations.to_vec(), ..ObjectContent::default() })
}

pub fn build_put(key: &str, uuid: Uuid, locations: &[Location]) -> ShardRequest {
    build_write(key, uuid, Condition::None, build_mutation(locations))
}

pub fn build_create(key: &str, uuid: Uuid) -> ShardRequest {
    build_write(key, uuid, Condition::IfAbsent, build_mutation(&[]))
}

pub fn build_delete(key: &str, uuid: Uuid) -> ShardRequest {
    build_write(key, uuid, Condition::None, Mutation::Delete)
}

pub fn build_get(key: &str) -> ShardRequest {
    ShardRequest::Get { position: LAYOUT.locate_key(key) }
}

pub fn build_lookup(key: &str, uuid: Uuid) -> ShardRequest {
    ShardRequest::GetOutcome { position: LAYOUT.locate_key(key), uuid }
}

pub fn build_state_change(attempt: u64, state: BucketState) -> ShardRequest {
    ShardRequest::SetBucketState { position: Position::from_slot(0), layout: LAYOUT, attempt, state }
}

pub fn build_answer(outcome: WriteOutcome) -> Answer {
    Ok(Reply::Outcome(outcome))
}

#[track_caller]
pub fn get_version(answer: Answer) -> u64 {
    match answer {
        Ok(Reply::Outcome(
            WriteOutcome::Committed { version, .. } | WriteOutcome::MarkerDeleted { version },
        )) => version,
        answer => panic!("answer is {answer:?}; expected a committed write"),
    }
}

#[track_caller]
pub fn decode_record(answer: Answer) -> Option<Record> {
    let Ok(Reply::Record(record)) = answer else { panic!("answer is {answer:?}; expected a record") };
    record.map(|bytes| Record::unpack_bytes(&bytes).unwrap())
}

#[track_caller]
pub fn assert_invalid(answer: Answer, expected_text: &str) {
    let is_expected =
        matches!(&answer, Err(Rejection::InvalidArgument(message)) if message.contains(expected_text));
    assert!(is_expected, "answer is {answer:?}; expected an invalid argument with {expected_text:?}");
}
