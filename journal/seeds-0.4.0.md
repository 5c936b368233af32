# The seeds of release 0.4.0

The release needs 100,000 seeds without a lost write or a wrong answer. The new code had run only seeds 0 to 1,999, and 400 with `--churn`.
The last long run was that of `078979a`: one of 100,000 seeds [failed](bugs/standby-announcement-deposes-leader.md), in 47 minutes on 32 cores.

## Runs

All ran at a low priority on 24 to 32 cores of a busy machine, and got between a fiftieth and all of them. Idle cores ran 2,300 seeds per minute.

| Commit | Seeds | Failed | With `--churn` | Failed |
|---|---|--:|---|--:|
| `cb2f6dbd` | From 2,000 to beyond 8,961, stopped without a count | 2 | 36 processor minutes from 400, without a count | 0 |
| `83bb3cb6` | 100,000 to 102,999 | 2 | 10,000 to 10,199 | 0 |
| `08e8b2b7` | 23,800 below 26,000 | 11 | 130 | 0 |
| `fb8d7887` | 26,000 to 58,699 | 6 | 1,020 on this commit and the next | 0 |
| `6ae04510` | 58,700 to 99,999, and 0 to 25,999 | 5 | | |
| `f71aeb85` | | | 2,000 to 6,999 | 0 |
| `5e14e09e` | 0 to 599 | 0 | 4,800 from 7,000 | 0 |
| `3b1e2685` | 21,900 from 100,000 | 2 | 5,800 from 15,000 | 0 |
| `e815645e` | 0 to 16,199 | 1 | 4,200 from 20,000 | 0 |
| `89e3fc98` | 0 to 5,999 | 0 | | |
| `d60a295d` | 0 to 99,999 | 7 | 1,000 from 30,000 | 0 |

The last run got 400 to 4,500 seeds per minute beside the release's other tests. 100,000 seeds need about 15 processor hours, and 100,000 with `--churn` 30 to 40.

## Failures

| Seed | Kind | Cause | State |
|---|---|---|---|
| 13084 | **Wrong answer** | A put could name [bytes that a relocation had released](stale-edits.md#relocations-behind-a-marker) | Fixed in `a55932e7` |
| 14983, 15444, 15691, 20170 | **Wrong answer** | A record was [dated early](bugs/paused-leader-dates-record-early.md) after a pause of all voters | Fixed in `fb8d7887` |
| 37784, 54937, 57591 | **Wrong answer** | `get_bucket` showed [an update that a recovery had lost](bugs/cached-entry-shows-lost-update.md) | Fixed in `6ae04510` |
| 48884 | Early `committed_at` | A shard's first changes were dated 18 days early, by one wrong clock. They expired at once, and the consumer got `cursor_expired`. By reading, the leader knew only two clocks, and the commit clock then starts at the earlier | [Fixed](dating-changes.md) with the last clock of the absent voter |
| 8961 | Outage | A [wiped standby did not answer](bugs/wiped-standby-stays-silent.md) | Fixed in `c3ecefea` |
| 102289 | Outage | A [transfer kept a long timeout](bugs/transfer-keeps-long-timeout.md) | Fixed in `02940162` |
| 102658 | Outage | Two members [renewed each other's bound](bugs/zone-repeats-stale-bound.md) | Fixed in `08e8b2b7` |
| 10407 | Outage | A [lossy voter had recorded no start](bugs/unsupported-voter-records-no-start.md) | Fixed |
| 7672 | Check | The feed's checker gave the first of two deletes of one version to the request that began first | It now chooses by the later changes |
| 2836 | Check | A delete with an unknown outcome committed between the listing and `get_usage` | It compares again if only such keys have changed |
| 7694 | Check | The wait for standbys lacked the listed case of a voter that was down during a change of the voters | Added; a waiver must end it |
| 18860 | Check | A scan of all buckets met two buckets of one name, each with an imported version 99 | Different entries may share a version if the scan overlaps a deletion |
| 40063 | Check | `VerifyShard` was the first read of a table with injected damage, and reported it | It is repeated, and must then agree |
| 48597 | Check | A full disk cut a log, and a late consumer lacked its oldest changes. The engine estimated the log at 324 KiB, although it held under 200 small changes: an estimate includes the blocks at both ends, and parts of the write buffers | A consumer may expire only if a leader's estimate exceeded 256 KiB while a disk was full, or in the next 3 s |
| 15521, 73240, 95728 | Check | Several nodes rebooted together, which is a listed wait. The operator read the status after 4 s. But a node starts up to 2 s later, and then counts a peer with cut data links as live for 2.3 s. In 95728 it named that peer 25 ms after the read. The shard served with its standbys, so the failure looked like a stalled repair | The operator reads after 5 s. The limits still count from 4 s |
| 19936 | Check | A put with an unknown outcome waited 20 s in a paused node, and then committed in a shard that needed no recovery. The history after a recovery omitted such writes | It keeps those that are still in a worker's queue, are unresolved, and belong to a shard that was not recovered |
| 101781 | Outage | Only a [move's source](bugs/move-source-keeps-only-entries.md) had the entries that the standbys had skipped | Fixed in `e815645e` |
| 8286 at `e815645e` | Stall | Workers of three nodes paused, after a data cut and a power loss. Probes were late on nearly all links of a healthy node, so it counted as lossy, and its only follower withheld support. It committed writes, but had no lease and could not transfer, which needs that support | Known issue |
| 120647 | Check | A move's target failed just after its promotion, at cluster version 6, which [cannot repair that](bugs/promotion-of-failed-target.md) | Exempt before the upgrade. The seed's schedule changed before it could confirm that |
| 6878 | Check | After a power loss of all nodes, a leader's clock ran 10% slow, and added 2 s to the lag of the lifecycle clock | The bound includes that drift |
| 17849, 63277 | Check | A peer's witness proved a real rollback 2 s and 7 ms after its repair, and the node abandoned the disk | Allowed within 10 s of the rollback. The disk then counts as damaged again |
| 33094 | Check | The child of a missed split waited with its parent. The operator read only the child's status, which named no node | It reads the parent's too |
| 78175 | Check | After a zone's return, seven creations of an existing bucket got `outcome_unknown` with "already exists", each within 25 ms. The check allows six, for one stale connection per client. The controller's leadership moved meanwhile, so each of the four clients met two | [Explained](#the-last-three-seeds). No answer was wrong |
| 89408 | Stall | After the loss and the removal of one node, the decommission of another did not end within 30 s. Every shard served | [Explained](#the-last-three-seeds): it was still progressing |
| 98626 | Outage | Under lasting faults, one shard accepted no write for 10 s | [Explained](#the-last-three-seeds): a failed promotion at cluster version 6 |

One wrong answer was found on real processes instead: a restart added the host's uptime to the lifecycle clock. No check bounded `modified_at` from above.
One does now while the clocks are correct, and it finds that bug in seed 10.

## The last three seeds

Seeds change their meaning with the code, so these were traced later on a build of `d60a295d`, where all three fail again.

| Seed | Trace | Verdict |
|---|---|---|
| 78175 | Nodes 2 and 7 had restarted without resetting their connections. Three creations went to node 2, the controller's leader, and four to node 7, which led from 40.39 s. Each was written to a dead connection first | `outcome_unknown` is right for each. The check's bound assumes one leader, and is unchanged |
| 89408 | The run had made 17 splits and decommissioned two of three nodes, with at most two copies per node. Moves were confirmed in every 1 to 2 s from 24 s on, 42 in all. The last ended at 45.7 s, so the removal delay of 5 s outlasted the deadline of 48.8 s | No stall. A slot stays idle until the next plan, which matters only for shards that are copied within a second |
| 98626 | At cluster version 6, a move's target stalled during its promotion, in a zone's outage. The shard served on one voter and its standbys, [without repair](bugs/promotion-of-failed-target.md). The next failure was that of a standby | A real outage, and a known issue until `admin upgrade` |

## Deliberate bugs

`mutations/run` found all 32 at `eb0e465d`, in 40 minutes with incremental builds. Four patches no longer applied, and were rewritten. Three are found by scenario tests, which it now runs.
`keep-removed-leader` took 530 seeds instead of 91, and `keep-absent-vote` 182.
At `d60a295d`, with the checks corrected for seeds 6878 and 17849, it found all 33, after at most 212 seeds.

Four tests of lost writes had never been seen to fail. With the fixes of `5ffdf3bb`, `2be525bd`, `683debd3` and `4ddc9c58` disabled in one build, each failed at its own assertion.

## The cost of a seed

The profile is flat: `memmove` has 7%, the allocator 4%, and no function of ours over 3%.
Each pair below ran once, side by side on the busy machine.

| Build | Processor time per seed |
|---|---|
| Release, against thin link-time optimization with a profile and 16 code generation units | 0.97 s and 0.93 s, on commits whose event counts differ by 2% |
| That, against one unit | 0.91 s and 0.72 s, with equal event counts |

A profile of one unit gives 16 units little, probably because it names local functions by their unit. It also stops matching once a version or a dependency changes the symbol names.
Fat link-time optimization took 15 minutes per build on that machine, so the long runs used the thin kind, with the symbol names held fixed.
The script now uses the thin kind too.

### Churn

We expected 6 s per churn seed, and a large waste. That figure did not reproduce: 2,000 seeds took 1.57 s each in a release build. A seed has 45 simulated seconds and 250,000 events on 9 to 12 nodes.

| Part | Share of the samples | Change |
|---|--:|---|
| The invariants, every 20 ms | 14% | None. Checking less often would check less |
| Ticks of workers, without merges | 14% | None |
| Heartbeats | 9% | None |
| Merges, mostly plans that found nothing | 9.6% | 4.4%: an idle merge waits for the engine's next event or poll, as the server's thread does |
| Flushes, at the tiny checkpoint sizes | 6% | None |
| The length of the boot marker, summed over all its unsynced writes at each write | 2.6% | 0.4%: the in-memory file keeps its length |

With both changes and the script's build, 16 churn seeds took 1.01 s each instead of 1.58 s, and 48 ordinary ones 0.59 s instead of 0.87 s, in one run of each pair side by side.
No simulated time is idle: the 5 s before a zone's loss are the promise, and the rest is the outage and its repair. One failure per seed instead of three would only change the unit.
