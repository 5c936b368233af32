# The simulator

**Problem.** Elections, leases, snapshots and disk replacement fail only in rare interleavings, and a test on
real processes takes seconds per fault and cannot repeat a failure. The goal was 100,000 reproducible seeds in
about 10 minutes on 16 cores, or 0.1 s of CPU each.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Simulated async runtime, or an event queue | One queue | The node, liveness and client are sans-I/O already. Each server thread is an inbox and a wakeup time, so one can pause alone |
| Log | The real `SharedLog` on an in-memory file system | Torn writes and recycling are where its bugs would be |
| Engine | A `BTreeMap` at first; the real engine at miniature sizes since `3050b96` | RocksDB has its own threads and clock. Our engine's flushes and merges can be stepped |
| Client connections | Each message is lost or delayed alone, never duplicated | Covers everything that TCP can do, with no per-connection queue |
| Faults per seed | A random 20%, 50% or 100% of the kinds | With all kinds at once a cluster is mostly down, and rarely completes a multi-step repair |
| Rollback | Recover the damaged image first, and use it only if a peer has witnessed a lost batch | Otherwise the documented limit shows up as a failure. There is no mode with unrestricted damage |
| Liveness | Also checked with one zone still down | Healing everything hides states that only the third replica can resolve |

## Cost of a seed

Most runs start with 3 nodes, because heartbeats grow with nodes times peers. At first a seed simulated 17 s and 44,000
events on average. It cost 0.05 s of CPU in one run of 6,000 seeds, and 0.09 s with the machine's load average near 100.
No function exceeds 12% of the profile, so nothing was optimized.

With splits, moves, spare nodes, the object model and the real engine, a seed simulates 27 s and 91,000 events, and
costs 0.26 s, or 0.33 s on cores shared with builds. The profile is still flat: invariant checks take 16%, the engine's
flushes and merges 17%, and no function of ours has more than 3% by itself. Each row below is one run of the same seeds
side by side on a loaded machine, so differences under 10% are noise.

| Option | CPU time, against the default build | Kept |
|---|--:|---|
| glibc's allocator | 21.8 s against 20.1 s | No |
| jemalloc | 21.0 s against 20.1 s | No |
| mimalloc without purging | 21.4 s against 20.1 s | No |
| Thin LTO, `target-cpu=native` and profile-guided optimization together | 22.3 s against 26.0 s | For the long run only. Both builds gave the same event count |

The wrong guess was the allocator: one load from mimalloc's free list had 9% of the samples, but allocators that reuse
the last freed block were no faster.

The limit of 20 s of real time per seed failed seven seeds on an overloaded machine. They need 0.5 to 1.2 s of CPU. The
limit only has to end an infinite loop, and is now 300 s.

## Bugs found

Seeds reproduce on the commit before each fix. None of these gave a wrong answer.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 33 | Frames grew until the run stalled | A replica that was installing a snapshot answered each append with a heartbeat response, and raft-rs answers that with an append | It answers an append only with a snapshot request |
| 903 | A shard never had a leader again | The commit of `LeaveJoint` was not durable. After a crash the replicas were back in the joint configuration, and a second lost disk left its old half without a quorum | Applying a membership change logs the commit index, and the replica counts as a voter only after that sync |
| 7165 | A leader offered the same snapshot forever | A follower had erased its rows, and its log started at 9. The new leader had lost its commit index in a crash and offered index 8, and could commit nothing without that follower | A leader learns the commit index from the responses of its term |
| 16916 | No leader 10 s after a zone outage | One hung sync of 4.7 s set the campaign timeout of the only electable replica, and its vote request went unanswered | The current sync latency also limits the wait |
| 9302 | One worker held 9 GB of messages | A removed replica that had to apply a split first answered each `Removed` with `CheckMembership`, which drew another `Removed`. Its disk was hung, so the exchange did not end, and duplicates multiplied it | It asks once per tick (`35b2c22`). This was the only failure in about 36,000 seeds of `d313f6a` |

Another was found by reading the code for the simulator, and led to the zone outage phase: a leader sent snapshots
only after committing an entry of its term, which needed the follower that was waiting for the snapshot.

The fourth attempt at 100,000 seeds with splits and moves passed, at `35b2c22`. The first three each ended with one
failure, within 35,000 to 49,000 seeds: seed 9302, and the two at the end of the next section.

## Wrong expectations in the simulator

- `create_bucket` on an existing bucket may return `outcome_unknown` in a healthy cluster. A copy sent on a stale
  connection could still create the bucket after a later deletion.
- A replica that a snapshot takes past the verification's log index has no digest, so `VerifyShard` is repeated.
- `insufficient_storage` outlasts a full disk by up to a second, the interval of the measurement.
- A job can report an injected I/O error after the fault has ended.

Only the first three are retried in the final phase, up to six times.

Two more each ended an attempt at 100,000 seeds. Both checks are unchanged, and now wait for their precondition. A
second model, which did not write these changes, reviewed both and found them as strict as before.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 17205 at `e0c25d5` | A node has rows of a shard but no replica | The check ran 15 ms after a partition ended. The child had moved away, and the node's parent had not applied the split | Recovery also requires every voter's range to be current |
| 62142 at `95ef738` | A deleted bucket's garbage changed | An acknowledgement with an unknown outcome was delayed until after the first of two listings | Such acknowledgements are repeated first |

## Strength

All nine deliberate bugs in docs/development/simulator.md were found without changing the faults. The narrow timing windows
are the weak point: over three versions of the code, voting right after a restart took 159, 58 and 441 seeds, and
a missing drift margin 334, 1,472 and 586. The 50 seeds of `cargo test` would miss both.

At `4bfc719`, the rolled-back-disk bug first tripped a Raft assertion after 3 seeds, and first gave a client a wrong
answer after 331.

### Faults aimed at the end of a lease

After the simulator gained splits and moves, two runs of 110 s on a busy machine found neither of those two bugs. Longer
runs showed no clear loss: the first failures came after 1,394 and 2,124 seeds, against 1,125 and 823 before, and so few
failures cannot tell those rates apart. But at these rates the 2,000 seeds of CI miss each bug a quarter to half of the
time.

Both bugs need a coincidence. A follower must restart within 500 ms of its leader's isolation, or the leader's clock must
be slow and both followers' fast, which opens a window of about 20 ms. Two compound faults now produce exactly that. They
are injected in addition to the others, because two more kinds in the random subset would have made every other kind rarer.

| Patch | Failing seeds before (`2cd906a`) | With the compound faults |
|---|--:|--:|
| `vote-after-restart` | 2 of 3,000 | 25 of 300 |
| `omit-drift-margin` | 1 of 3,000 | 5 of 300 |

The weakest detection is now `keep-removed-leader`, after 324 seeds.

## Halving the cost of a seed

Not reached. The profile is flat: no function has over 2%, apart from allocation (13%) and copying (7%). Invariant checks take 13 to 17%,
and the engine's flushes and merges 11 to 16%. Processor seconds for seeds 0 to 199, one run each, side by side on a busy machine:

| Build | Seconds |
|---|--:|
| `a2183f7` | 76 |
| An in-memory file system without linear scans, and fewer repeated checks; manifests are now stored twice | 73 |
| The first two changes with link-time optimization | 55 |
| Profile-guided too | 49 |

**Wrong guess:** that the allocator was the cause, because 91% of its time is one cache miss on its free list. glibc, jemalloc and
tcmalloc were all within 9% of mimalloc. The miss only moves to the first use of the memory.

## Which waits are allowed

The first rule let any shard wait if the outage directly followed the random faults. `waits.rs` now evaluates the documented table. It
uses the faults, the stops and the heartbeats, because asking the protocol why it waits would excuse every wait.
