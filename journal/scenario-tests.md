# Scripted scenario tests

## Problem

A random simulator finds interleavings that nobody thought of, but it does not show that a particular safety rule is
exercised, and it accepts any behavior that is merely slow. Each rule, and each failure reported in other Multi-Raft
systems, needs a test that reaches the dangerous state on purpose and fails without the rule.

## Options

| Option | Assessment |
|---|---|
| Script the simulator's world | Its latencies, wakeups and faults are drawn at random and its frames are opaque, so "stop in the step that applies the joint entry" needs hooks throughout |
| Drive `Replica` alone | Misses the rules that span liveness, the worker and recovery, which are most of them |
| A second host with fixed 1 ms steps (chosen) | The cost is a second copy of the host loop. 93 tests run in 2 to 4 s on 16 shared cores |

The network splits each frame into one packet per Raft message, so a rule can hold one kind of message of one shard. It
reads the kind from the `Debug` output, which keeps the message types private; an unknown kind fails the test.

## Bugs found

The tests were written by a model that had not written the code. 77 of the first 80 passed. None found a wrong answer.

1. **A cold start ignored the successor order.** A tick armed every voter's campaign timer before any peer was live, so
   the view that brought a quorum started no successor. With 384 shards, a restart of all nodes took 2.6 s of virtual
   time. No timer now runs without a live quorum; the restart takes under 1.5 s, with one election per shard.
2. **A successor with a 300 ms disk won the election** although a healthy voter was available. Nothing in the choice of
   a successor or a transfer target looked at disks. Voters are now ranked.
3. **Log replay panicked on a checkpoint index of `u64::MAX`.** It needs a valid checksum, so the risk was small. It is
   now reported as corruption.

## Removing each mechanism

49 edits each removed or disabled one mechanism, and both suites (node scenarios and liveness) ran against each. The
counts are from the first run of an edit that failed a test, with 90 to 102 tests in the suites.

| Rule | Mechanism removed (failing tests) |
|---|---|
| 1 | Release (1), successor first (7), campaigns of other voters (2), pre-vote (24), jitter (1), rebinding (1) |
| 2 | Binding blocks votes (5), transfer bypasses a binding (1), no lease after the order (2) or after its timeout (2) |
| Leases | Lease check (6), epoch match (4), new epoch after expiry (3), startup wait (6), drift margin (1), counting from send time (5) |
| 3 | Old half of a joint configuration (1), learners do not count (1), removal of a lost learner (1), a leader keeps its own voter (1) |
| 5 | Messages wait for their sync (18) and for earlier syncs (2), no campaign with unsynced writes (**0**) |
| 6 | Entry of the own term (1), machine dropped with its term (12), term check on read outputs (1) |
| 9, 10 | `Indeterminate` for a dismissed write (3), median clock (1) |
| 14 | Synced history (22), objections (8), witnesses while starting (1), persisted witnesses (2), waiting for one answer (1), later answers (1), keeping suspect data (1) |
| 15 | No voter from the map (21), disk ID in a snapshot offer (1), consent of all (7), nonce change (1), replacement (21), no bootstrap over data (1) |
| Checkpoints | Restating replicas (6), waiting for the flush (1), waiting for all workers (1) |
| Snapshots | Flush before use (2), erasing old rows (5), durable installation marker (1) |
| Other | Stall detection (1), transfer pacing (1) |

Six edits survived the first run. Five showed gaps in the tests:

- Crashing at every step of a checkpoint or a snapshot caught none of three durability guards. The crashes came too
  soon for the missing guard to matter, or the leader sent the snapshot again. Each needed its own script: a flush that
  takes seconds, an acknowledged but unapplied entry on an idle worker, and a new leader that still has the log.
- A read output from an earlier term is harmful only if a request of the new term has the same ticket.
- Status reports hide a learner whose disk is gone, so a leftover learner shows only by blocking the next replacement.

The sixth, the check for unsynced writes before a campaign, is redundant for safety: vote requests queue behind
unsynced entries anyway.

Not tried: the new half of a joint configuration, which decides a lease only if the replaced disk returns during the
joint phase.

## Wrong guesses

- A test of a late objection left one shard without a leader for good. The script had broken an assumption: a new shard
  replicates its time after one second, and that entry was committed on the rolled-back node and the unreachable one
  only. This is the limit in docs/guarantees.md. The harness now waits for that entry before a scenario starts.
- A 9-node benchmark had about 2% of its operations time out for 10 s after a zone restarted, a node was partitioned and
  a third node restarted. The guess was a wait for a witness or a binding on the partitioned node. Neither 12 scripted
  variants on three nodes nor one rerun of those faults on 9 real nodes reproduced it; the rerun had no timeout and was
  writable 0.7 s after the last restart. In the original run, the third node needed 2.1 s to open its disk on an
  overloaded machine and was partitioned too 2.7 s later, which left those shards without a majority. About 2 s between
  these events remain unexplained.
