//! Checks every answer against the committed log, under random cache misses, read delays, commit delays,
//! retries, bucket fences, expiry and leader changes.

mod common;

use std::collections::BTreeMap;
use std::time::Duration;

use common::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zonemeta_objects::RecordRow;
use zonemeta_objects::rows::{OUTCOME_FAMILY, RECORD_FAMILY, StoredOutcome};
use zonemeta_protocol::*;
use zonemeta_replication::ReplyId;
use zonemeta_storage::RowChange;
use zonemeta_storage::memory::EngineFaults;

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 2000;
const KEYS: [&str; 3] = ["a", "a\0", "b"];
const MODEL_RETENTION_MS: u64 = 8000;

/// A key's version, and the index of the put that wrote it. `None` if the key is absent.
type KeyState = Option<(u64, usize)>;

struct Write {
    key_index: usize,
    uuid: Uuid,
    condition: Condition,
    is_put: bool,
    /// The index of the key's state when the write was created.
    first_state_index: usize,
    applied_version: Option<u64>,
    /// The first outcome other than `Expired` that a client received.
    outcome: Option<WriteOutcome>,
    is_reported_expired: bool,
}

enum Expectation {
    Get { key_index: usize, first_state_index: usize },
    Outcome { write_index: usize, was_expired: bool, is_early: bool },
    BucketState,
}

struct Simulation {
    shard: Shard,
    random: Xoshiro256PlusPlus,
    writes: Vec<Write>,
    /// Every committed state of each key, in order.
    states: [Vec<KeyState>; KEYS.len()],
    last_versions: [u64; KEYS.len()],
    garbage: Vec<Location>,
    expectations: BTreeMap<ReplyId, Expectation>,
    /// The proposals that are in the engine and not yet reported to the machine.
    unreported_count: usize,
    /// The latest attempt and state that were requested, and whether the shard has confirmed that fence.
    bucket_status: (u64, BucketState),
    is_fence_confirmed: bool,
    answer_counts: BTreeMap<&'static str, usize>,
}

fn is_condition_met(condition: Condition, state: KeyState) -> bool {
    match condition {
        Condition::None => true,
        Condition::IfRevision { .. }
        | Condition::IfLatestVersion(_)
        | Condition::IfUnchanged { .. }
        | Condition::IfNotDeleted => {
            unreachable!("the test does not generate it")
        }
        Condition::IfAbsent => state.is_none(),
        Condition::IfVersion(expected) => state.is_some_and(|(version, _)| version == expected),
    }
}

impl Simulation {
    fn new(seed: u64) -> Simulation {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut shard = Shard::with_range(Shard::new().descriptor.range, seed);
        shard.settings.outcome_retention = Duration::from_millis(MODEL_RETENTION_MS);
        shard.change_leader();
        let would_block_probability = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
        shard.engine.set_faults(EngineFaults {
            would_block_probability,
            incomplete_probability: 0.1,
            ..Default::default()
        });
        Simulation {
            shard,
            random,
            writes: Vec::new(),
            states: KEYS.map(|_| vec![None]),
            last_versions: [0; KEYS.len()],
            garbage: Vec::new(),
            expectations: BTreeMap::new(),
            unreported_count: 0,
            bucket_status: (0, BucketState::Open),
            is_fence_confirmed: false,
            answer_counts: BTreeMap::new(),
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..200) {
            0..20 => self.submit_new_write(),
            20..40 => self.repeat_write(),
            40..55 => self.submit_get(),
            55 => self.toggle_fence(),
            56 => self.change_leader(),
            57..62 => {
                self.shard.advance_time(self.random.random_range(0..2000));
                self.shard.send_tick();
            }
            _ => self.advance_pending_work(),
        }
        for (reply_id, answer) in std::mem::take(&mut self.shard.responses) {
            let expectation = self.expectations.remove(&reply_id).expect("each request is answered once");
            self.check_answer(expectation, answer);
        }
    }

    fn advance_pending_work(&mut self) {
        let shard = &mut self.shard;
        match self.random.random_range(0..5) {
            0 if !shard.read_jobs.is_empty() => {
                shard.run_read_job(self.random.random_range(0..shard.read_jobs.len()))
            }
            1 if !shard.read_outputs.is_empty() => {
                shard.deliver_read_output(self.random.random_range(0..shard.read_outputs.len()));
            }
            2 => shard.take_proposals(),
            3 if !shard.proposals.is_empty() => self.commit_proposal(),
            4 if self.unreported_count > 0 => {
                self.unreported_count -= 1;
                shard.report_applied();
            }
            _ => {}
        }
    }

    fn change_leader(&mut self) {
        for _ in 0..self.random.random_range(0..=self.shard.proposals.len()) {
            self.commit_proposal();
        }
        self.shard.change_leader();
        self.unreported_count = 0;
        self.expectations.clear();
        self.submit_bucket_status();
    }

    fn toggle_fence(&mut self) {
        self.bucket_status = match self.bucket_status {
            (attempt, BucketState::Open) if self.random.random_bool(0.3) => {
                (attempt + 1, BucketState::Fenced)
            }
            (attempt, _) => (attempt, BucketState::Open),
        };
        self.is_fence_confirmed = false;
        self.submit_bucket_status();
    }

    fn submit_bucket_status(&mut self) {
        let (attempt, state) = self.bucket_status;
        self.submit_request(build_state_change(attempt, state), Expectation::BucketState);
    }

    fn submit_request(&mut self, request: ShardRequest, expectation: Expectation) {
        self.expectations.insert(self.shard.submit_request(request), expectation);
    }

    fn submit_get(&mut self) {
        let key_index = self.random.random_range(0..KEYS.len());
        let first_state_index = self.states[key_index].len() - 1;
        self.submit_request(build_get(KEYS[key_index]), Expectation::Get { key_index, first_state_index });
    }

    fn submit_new_write(&mut self) {
        let key_index = self.random.random_range(0..KEYS.len());
        let version = Condition::IfVersion(self.last_versions[key_index]);
        let time_ms = self.shard.now.wall_ms + 500 - self.random.random_range(0..1000);
        self.writes.push(Write {
            key_index,
            uuid: self.shard.generate_uuid_at(time_ms),
            condition: [Condition::None, Condition::None, Condition::IfAbsent, version]
                [self.random.random_range(0..4)],
            is_put: self.random.random_bool(0.7),
            first_state_index: self.states[key_index].len() - 1,
            applied_version: None,
            outcome: None,
            is_reported_expired: false,
        });
        self.submit_write_or_lookup(self.writes.len() - 1, 0.1);
    }

    fn repeat_write(&mut self) {
        let max_age = [3, 100][self.random.random_range(0..2)];
        if let Some(write_index) = self.writes.len().checked_sub(self.random.random_range(1..=max_age)) {
            self.submit_write_or_lookup(write_index, 0.3);
        }
    }

    fn submit_write_or_lookup(&mut self, write_index: usize, lookup_probability: f64) {
        let Write { key_index, uuid, condition, is_put, is_reported_expired, .. } = self.writes[write_index];
        let request = if self.random.random_bool(lookup_probability) {
            build_lookup(KEYS[key_index], uuid)
        } else {
            let mutation =
                if is_put { build_mutation(&list_locations(write_index)) } else { Mutation::Delete };
            build_write(KEYS[key_index], uuid, condition, mutation)
        };
        let is_early = get_uuid_time_ms(uuid) > self.shard.now.wall_ms + 100;
        let was_expired = is_reported_expired;
        self.submit_request(request, Expectation::Outcome { write_index, was_expired, is_early });
    }

    /// A put is identified by its record row, and a delete by its outcome row.
    fn commit_proposal(&mut self) {
        self.unreported_count += 1;
        for change in self.shard.write_proposal().iter_changes() {
            let RowChange::Put { key, value } = change.unwrap() else { continue };
            let find_write =
                |uuid: &[u8]| self.writes.iter().rposition(|write| write.uuid.as_bytes() == uuid).unwrap();
            if key[0] == RECORD_FAMILY {
                let row = RecordRow::decode(value).unwrap();
                self.apply_write(find_write(row.uuid.as_bytes()), row.packed.stamp.version);
            } else if key[0] == OUTCOME_FAMILY && !zonemeta_objects::is_tombstone_key(key) {
                let write_index = find_write(&key[key.len() - 16..]);
                if let WriteOutcome::Committed { version, .. } =
                    codec::decode::<StoredOutcome>(value).unwrap().outcome
                    && !self.writes[write_index].is_put
                {
                    self.apply_write(write_index, version);
                }
            }
        }
    }

    fn apply_write(&mut self, write_index: usize, version: u64) {
        let write = &mut self.writes[write_index];
        let states = &mut self.states[write.key_index];
        let previous = *states.last().unwrap();
        assert_eq!(write.applied_version.replace(version), None, "write {write_index} was applied twice");
        assert!(
            write.outcome.is_none() && !write.is_reported_expired,
            "write {write_index} had a final answer"
        );
        assert!(!self.is_fence_confirmed, "write {write_index} was applied to a fenced bucket");
        assert!(is_condition_met(write.condition, previous), "write {write_index} violated its condition");
        assert!(version > std::mem::replace(&mut self.last_versions[write.key_index], version));
        self.garbage.extend(previous.into_iter().flat_map(|(_, index)| list_locations(index)));
        states.push(write.is_put.then_some((version, write_index)));
    }

    fn check_answer(&mut self, expectation: Expectation, answer: Answer) {
        let kind = match (expectation, answer) {
            (Expectation::Get { key_index, first_state_index }, answer) => {
                let actual = decode_record(answer).map(|record| (record.version, record.content.locations));
                let is_match = |state: &KeyState| {
                    state.map(|(version, index)| (version, list_locations(index))) == actual
                };
                assert!(
                    self.states[key_index][first_state_index..].iter().any(is_match),
                    "get returned {actual:?}"
                );
                "record"
            }
            (Expectation::Outcome { write_index, was_expired, .. }, Ok(Reply::Outcome(outcome))) => {
                assert!(!was_expired || outcome == WriteOutcome::Expired, "write {write_index} was revived");
                self.check_outcome(write_index, outcome)
            }
            (Expectation::Outcome { .. }, Err(Rejection::BucketFenced)) => "bucket_fenced",
            (
                Expectation::Outcome { is_early: true, .. },
                Err(zonemeta_replication::MedianClock::RETRY_REJECTION),
            ) => {
                return;
            }
            (Expectation::BucketState, Ok(Reply::BucketState { attempt, state, is_empty, .. })) => {
                if state == BucketState::Fenced && (attempt, state) == self.bucket_status {
                    self.is_fence_confirmed = true;
                    assert_eq!(is_empty, self.states.iter().all(|states| states.last() == Some(&None)));
                }
                "bucket_state"
            }
            (_, answer) => panic!("unexpected answer {answer:?}"),
        };
        *self.answer_counts.entry(kind).or_default() += 1;
    }

    fn check_outcome(&mut self, write_index: usize, outcome: WriteOutcome) -> &'static str {
        let write = &mut self.writes[write_index];
        let (kind, expected_version) = match outcome {
            WriteOutcome::MarkerDeleted { .. } => unreachable!("the model deletes no version"),
            WriteOutcome::Failed(failure) => panic!("a put or delete failed with {failure:?}"),
            WriteOutcome::Expired => {
                assert!(get_uuid_time_ms(write.uuid) + MODEL_RETENTION_MS < self.shard.now.wall_ms);
                write.is_reported_expired = true;
                return "expired";
            }
            WriteOutcome::Committed { version, .. } => ("committed", Some(version)),
            WriteOutcome::Aborted => ("aborted", None),
            WriteOutcome::PreconditionFailed => {
                let states = &self.states[write.key_index][write.first_state_index..];
                assert!(states.iter().any(|&state| !is_condition_met(write.condition, state)));
                ("precondition_failed", None)
            }
        };
        assert_eq!(write.applied_version, expected_version, "write {write_index} is reported as {outcome:?}");
        assert_eq!(*write.outcome.get_or_insert(outcome), outcome, "write {write_index} changed its outcome");
        kind
    }

    fn check_final_state(&mut self) {
        for _ in 0..100_000 {
            if self.expectations.len() == self.shard.responses.len() {
                break;
            }
            self.advance_pending_work();
        }
        assert_eq!(self.expectations.len(), self.shard.responses.len(), "a request is unanswered");
        self.change_leader();
        self.garbage.sort();
        assert_eq!(self.shard.list_garbage(), self.garbage);
        self.shard.run_ticks(300);
        assert!(self.shard.list_rows(OUTCOME_FAMILY).is_empty());
    }
}

/// Half of the puts have no location, so superseded outcomes go to both row families.
fn list_locations(write_index: usize) -> Vec<Location> {
    vec![build_location(write_index as u64); write_index % 2]
}

#[test]
fn answers_agree_with_the_committed_log() {
    let mut answer_counts: BTreeMap<&str, usize> = BTreeMap::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed);
        (0..STEP_COUNT).for_each(|_| simulation.run_step());
        simulation.check_final_state();
        for (kind, count) in simulation.answer_counts {
            *answer_counts.entry(kind).or_default() += count;
        }
    }
    println!("{answer_counts:?}");
    assert!(
        answer_counts.len() == 7 && answer_counts.values().all(|&count| count > 100),
        "{answer_counts:?}"
    );
}
