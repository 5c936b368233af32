//! A depth-first search for an order of a key's steps that respects their intervals and the model.

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_128;
use zonemeta_protocol::codec;

use super::observation::Step;
use super::state::KeyState;

/// Far above what a correct history needs, so that a wrong one fails in bounded time.
const MAX_STATE_COUNT: usize = 200_000;

/// A state, and the indexes of the steps that it has not taken, in order of invocation.
type Candidate = (KeyState, Vec<usize>);

pub(super) fn find_linearization(state: KeyState, mut steps: Vec<Step<'_>>) -> Result<(), String> {
    steps.sort_by_key(|step| step.invoked_at);
    let mut deepest: Candidate = (state, (0..steps.len()).collect());
    let mut stack = vec![deepest.clone()];
    let mut visited = FxHashSet::default();
    while let Some((state, mut pending)) = stack.pop().filter(|_| visited.len() < MAX_STATE_COUNT) {
        // A step that changes nothing is taken as early as possible, which excludes no order.
        loop {
            let Some(index) = iter_enabled(&steps, &pending).find(|&index| state.is_satisfied(&steps[index]))
            else {
                break;
            };
            pending.retain(|&other| other != index);
        }
        if pending.is_empty() {
            return Ok(());
        }
        if !visited.insert(xxh3_128(&codec::encode(&(&state, &pending)))) {
            continue;
        }
        for index in iter_enabled(&steps, &pending).collect::<Vec<_>>().into_iter().rev() {
            let remainder = || pending.iter().copied().filter(|&other| other != index).collect();
            let candidate = state.apply_write(&steps[index]).map(|state| (state, remainder()));
            stack.extend(candidate.filter(|(state, pending): &Candidate| {
                !pending.iter().any(|&index| state.precludes_write(&steps[index]))
            }));
        }
        if pending.len() < deepest.1.len() {
            deepest = (state, pending);
        }
    }
    let (state, pending) = deepest;
    let blocked: Vec<_> = iter_enabled(&steps, &pending).map(|index| &steps[index]).collect();
    Err(format!(
        "no linearization among {} states; the longest stops before {blocked:?} in {state:?}",
        visited.len()
    ))
}

/// Returns the pending steps that no pending step precedes.
fn iter_enabled(steps: &[Step<'_>], pending: &[usize]) -> impl Iterator<Item = usize> {
    let deadline = pending.iter().map(|&index| steps[index].completed_at).min().unwrap_or_default();
    pending.iter().copied().take_while(move |&index| steps[index].invoked_at <= deadline)
}
