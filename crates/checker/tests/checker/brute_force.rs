//! Compares the checker with an exhaustive linearizability search on small histories of one key.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashSet;
use zonemeta_checker::{
    Call, CheckOptions, ContentDigest, Event, Failure, ObjectCall, ReadRecord, check_events,
};
use zonemeta_protocol::{ErrorCode, MonotonicTime};

use crate::history::build_content;
use crate::random_histories::{Workload, generate_history, get_seed_count};
use crate::reference_store::evaluate_condition;

const OPERATION_COUNT: u64 = 10;
/// The search multiplies recorded versions by this, so that unknown writes fit between any two.
const VERSION_SCALE: u64 = 16;

#[derive(Clone, Copy, Default)]
struct State {
    last_version: u64,
    content: Option<ContentDigest>,
}

struct Search<'a> {
    calls: Vec<(&'a Event, ObjectCall)>,
    visited: FxHashSet<(u32, u64, Option<u64>)>,
}

/// Whether every linearization must contain `call`.
fn is_definite(call: &ObjectCall) -> bool {
    !matches!(call.get_failure(), Some(Failure::Error(ErrorCode::OutcomeUnknown | ErrorCode::RetryLater)))
}

/// Returns the states that executing `call` in `state` can lead to, given its recorded result.
fn list_successors(state: State, call: &ObjectCall) -> Vec<State> {
    let is_unscaled = state.last_version.is_multiple_of(VERSION_SCALE);
    let version = if is_unscaled { state.last_version / VERSION_SCALE } else { u64::MAX };
    let keep_if = |is_valid: bool| if is_valid { vec![state] } else { vec![] };
    let (request, result) = match *call {
        ObjectCall::Write { request, result, .. } => (request, result),
        ObjectCall::Get { result } => {
            let record = state.content.map(|content| ReadRecord { version, content });
            return keep_if(result == record.ok_or(Failure::Error(ErrorCode::NoSuchKey)));
        }
        ObjectCall::GetOutcome { .. } => unreachable!("the workload has no lookups"),
    };
    let versions = match (evaluate_condition(request.condition, state.content.map(|_| version)), result) {
        (is_satisfied, Err(Failure::Error(ErrorCode::PreconditionFailed))) => return keep_if(!is_satisfied),
        (true, Ok(version)) => vec![version * VERSION_SCALE],
        (true, Err(Failure::Error(ErrorCode::OutcomeUnknown))) => (0..=OPERATION_COUNT + 1)
            .map(|version| version * VERSION_SCALE)
            .chain([state.last_version + 1])
            .collect(),
        _ => vec![],
    };
    let higher_versions = versions.into_iter().filter(|&version| version > state.last_version);
    higher_versions.map(|last_version| State { last_version, content: request.content }).collect()
}

impl Search<'_> {
    fn find_linearization(&mut self, executed_mask: u32, state: State) -> bool {
        let remaining: Vec<_> =
            (0..self.calls.len()).filter(|index| executed_mask & (1 << index) == 0).collect();
        let definite = remaining.iter().map(|&index| self.calls[index]).filter(|(_, call)| is_definite(call));
        let Some(deadline) = definite.map(|(event, _)| event.completed_at).min() else { return true };
        self.visited.insert((executed_mask, state.last_version, state.content.map(|content| content.summary)))
            && remaining.into_iter().any(|index| {
                let (event, call) = self.calls[index];
                event.invoked_at <= deadline
                    && list_successors(state, &call)
                        .into_iter()
                        .any(|next| self.find_linearization(executed_mask | (1 << index), next))
            })
    }
}

fn is_linearizable(events: &[Event]) -> bool {
    let calls = events.iter().filter_map(|event| match event.call {
        Call::Object { call, .. } => Some((event, call)),
        _ => None,
    });
    Search { calls: calls.collect(), visited: FxHashSet::default() }.find_linearization(0, State::default())
}

/// Changes the times or the result of `event`.
fn mutate_event(event: &mut Event, random: &mut SmallRng) {
    let Call::Object { call, .. } = &mut event.call else {
        unreachable!("only the first event creates the bucket")
    };
    let version = random.random_range(1..=OPERATION_COUNT / 2);
    let content = ContentDigest::from_content(&build_content(random.random_range(1..=OPERATION_COUNT)));
    match (random.random_range(0..6), call) {
        (0, ObjectCall::Get { result }) => *result = Ok(ReadRecord { version, content }),
        (1 | 2, ObjectCall::Get { result }) => *result = Err(Failure::Error(ErrorCode::NoSuchKey)),
        (0, ObjectCall::Write { result, .. }) => *result = Ok(version),
        (1, ObjectCall::Write { result, .. }) => *result = Err(Failure::Error(ErrorCode::RetryLater)),
        (2, ObjectCall::Write { request, result, .. }) if request.condition != Default::default() => {
            *result = Err(Failure::Error(ErrorCode::PreconditionFailed));
        }
        _ => {
            event.invoked_at = MonotonicTime(random.random_range(1000..1120));
            event.completed_at = MonotonicTime(event.invoked_at.0 + random.random_range(0..20));
        }
    }
}

#[test]
fn agree_with_brute_force_search() {
    let (mut invalid_count, mut missed_count) = (0, 0);
    let seed_count = get_seed_count(10_000);
    for seed in 0..seed_count {
        let mut events = generate_history(seed, Workload::SingleKey, OPERATION_COUNT);
        assert!(is_linearizable(&events), "seed {seed}: the search rejects a valid history");
        let mut random = SmallRng::seed_from_u64(!seed);
        for _ in 0..random.random_range(1..=2) {
            mutate_event(&mut events[random.random_range(1..=OPERATION_COUNT as usize)], &mut random);
        }
        let violations = check_events(&events, &CheckOptions::default()).violations;
        if is_linearizable(&events) {
            assert!(violations.is_empty(), "seed {seed}: false alarm: {}", violations[0]);
            continue;
        }
        invalid_count += 1;
        if violations.is_empty() {
            let is_unknown = |event: &Event| event.get_failure().is_some_and(Failure::is_outcome_unknown);
            assert!(
                events.iter().any(is_unknown),
                "seed {seed}: missed a violation without unknown outcomes"
            );
            missed_count += 1;
        }
    }
    println!("seed_count={seed_count} invalid_count={invalid_count} missed_count={missed_count}");
    assert!(invalid_count > seed_count / 4);
    assert!(missed_count <= invalid_count / 100);
}
