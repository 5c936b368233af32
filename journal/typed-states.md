# Typed states for a replica's data and a follower's progress

**Problem.** [The structure review](structure-review-0.4.0.md) counted the name `is_installing` on 64 lines, and ten predicates for "has enough entries".
That name belonged to three flags: the header's and a message's meant "lacks rows", and the snapshot receiver's "a job is replacing them". With two optional fields of the
tail, they encoded four states, which four files changed. "Current" meant "not rolled back" in one predicate, and "not lagging" in three.

The change had to keep the behavior, the stored formats and the messages. [Replica states](../docs/design/replica-states.md) describes the result.

## A replica's data

| Option | Verdict |
|---|---|
| Make the header's field the enum, and serialize it as a boolean | Not built. Headers are cloned into offers, checkpoints and the children of splits, which would inherit a tail's term or a running job |
| Put the unflushed start of a tail into a variant | Not built. That flush can end after an installation, so a complete replica can have one too. The 200 seeds below reach that case in at least 16 steps |
| `DataState` beside the header, which keeps the stored bit | Chosen. One module changes both, and asserts that they agree. Only the replay and the constructor read the bit |

A complete replica with a tail, or one that installs, is now unrepresentable. A second installation or a new tail during one fails an assertion.

## A follower's progress

The review expected one ordered enum, like etcd's `Progress`. That was a wrong guess: the predicates combined two measures, of which neither implies the other.
A follower that is down in an idle shard has every entry, and one with a slow disk receives entries as they are proposed. A single order would have changed when a rebuild ends,
or what the planner is told. `FollowerState` therefore names the combinations, and is derived on demand, so it cannot be stale against raft-rs's progress.

| Predicate | Now |
|---|---|
| `is_caught_up`, `is_follower_current`, `is_lagging`, `is_voter_majority_current` | Removed. Callers match on `get_follower_state`, or use one of its two groups of states |
| `is_voter_current` | `is_voter_in_sync`: the leader itself, or a live follower in `InSync` |
| `are_voters_caught_up`, `is_extra_copy_complete` | They fill the load report's fields of those names, from the state |
| `is_follower_bound` | `Follower::is_bound`. It concerns the lease, not progress |
| `is_known_complete` | Unchanged. It is evidence for a safety rule, which followers collect too, and which outlives a term and a restart |
| `is_current` | Unchanged, and the only meaning of "current" for a replica |

`has_had_rows: Option<bool>` and `replaces_lost_disk` only ever increased, and became the ordered `RowEvidence`. Both were documented as "only for the status", but
the first also decides whether a learner may be removed.

## Checks

A run's digest covers the time of every event and the bytes of every peer frame. It was printed per seed by a temporary line in the simulator's `main.rs`.

| Check | Result |
|---|---|
| Digests of seeds 0 to 199 (22.7 million events) and of 10 seeds with `--churn`, before and after each of the three commits | All equal |
| States that the 200 seeds reach, by temporary counters | All ten. The rarest, `Installing` with a tail, in at least 512 steps |
| The node's 546 scenario tests | Pass |
| The mutation `lead-while-incomplete`, rewritten for the new code | Found by seed 79 |
| Processor time of 12 seeds, alternately, on a busy machine, without link-time optimization | 13.4, 12.8 and 12.8 s before; 13.6, 12.7 and 13.1 s after |
| The share of `zonemeta_replication` in profiles of those seeds | 9.0, 8.8 and 9.1% before; 9.1, 9.2 and 9.2% after. That build does not inline the new getters. The release profile was not timed |

**Cost.** The review expected 200 to 300 fewer lines, together with the verdict on a peer's health. The two states added 277 instead: their documentation, the transitions as
named methods, assertions and unit tests. 27 lines still ask whether the replica is complete, because that many decisions depend on it. No bug was found.
