# An independent check of the checkers' exemptions

Each exemption below was added after a failing run, by the author of the check. A model that wrote none of them read each commit, the present check and the behavior that it excuses.
The question was whether a run that breaks a promise can pass because of it. The verdicts rest on reading.

## Narrowed

| Exemption | What it also excused | Now |
|---|---|---|
| After two or more reboots under lasting faults, service may take 14 s (`8726b667`, `5e14e09e`) | An outage of 10 to 14 s in which no shard waited for an operator | 14 s only if a waiver was given. The documentation said that no wait is allowed, and states the rule |
| The operator waives the nodes that a split's parent names (`c50d8286`) | A parent on any node counted. `status` shows only one on a node of the child, so a wait that no operator sees could pass | The condition of `status` |
| An oversized change log on a full disk excuses `cursor_expired` (`5e14e09e`) | Consumers of every other shard | Only a consumer whose partition overlaps that shard. It stays excused for the rest of the run, because a late consumer reads from time 0 |

## Kept

| Exemption | Why |
|---|---|
| A node may abandon its disk within 10 s after a rollback that counted as repaired (`b5a51022`, `3656af19`) | That disk did lose synced writes, and a witness of them can be in flight whether or not the run delays messages. The disk then counts as damaged again, so all later checks apply. A false witness is excused only on that node, and in those 10 s |
| The bound of the lifecycle clock's lag includes drift (`b5a51022`) | 20 s at a rate error of 10% are the 2 s that it adds |
| No repair is required after a failed promotion at cluster version 6 (`9893bec4`) | It covers a real limit, which is documented: the repair would stop a node of 0.3.0. It applies only before the upgrade, with a zone lost and a leader that lists a failed target as a voter. Service is still required, also after a further failure, which is how seed 98626 showed the limit |
| Any two reboots may get a waiver (`8726b667`) | It is wider than the listed waits, which need an arbiter or the third voter among the rebooted nodes. Only the protocol's own state shows the arbiters. Single reboots get none, and `waits.rs` has the listed pairs as scenarios |
| A verification that finds injected damage is repeated (`cfb6381c`) | The repetitions are limited, and the last must have equal digests and no damage |
| 60 s for the catch-up after a long outage (`5bbfa4cb`) | No promise bounds a catch-up at 256 KiB/s. The recovery and all final checks are still required |
| A change may match any request of its version, and one change all repetitions of a completion (`618898bb`, `9f6d9316`) | An import can reuse a version, and a repeated completion has no change of its own. Each change still needs a request that explains it and its date |
| Writes that wait in a paused node may commit after a recovery (`5e14e09e`) | They are read from the workers' queues, have no known outcome, and exclude recovered shards |
| The final feed reads start at a time, and a gap's interval starts at the last `resolved_time` (`27c1c8dd`) | Both are stricter. A read without a time skipped removed changes silently, and the interval began at the run's start |
| The upgrade check drops `is_marker_deleted`, and stops reusing relocated locations (`52055146`) | The previous release's model knows neither documented change. The reuse continues through both rounds of upgrade and rollback, and the current checker covers the field and the refusal |
| The final wait for expiry adds the leaders' own lag | It excuses no wrong answer, and the lag is bounded by the time until the faults ended. Within that bound it cannot find a clock that loses time, so that rests on the scenario tests of `lifecycle.rs`. It is the weakest check here |
| Expected failures on real processes are not strict, and skip if their setup fails | They assert no promise. A skip hides only that an issue's test no longer shows it |

## A check of the narrowed exemptions

Another model read the three changes. Each new condition implies the old one, so no run passes that failed before.
