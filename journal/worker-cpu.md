# The worker's time outside the engine

## Problem

Between a decoded request and its response, a survivor of `production.toml` spent 24.6% of its core outside the engine, or 11 µs per operation. No function had more than 0.9%.

## Method

Six one-core nodes on an Intel Xeon, with 1,800 TLS clients and a zone down, at 15,000 to 17,500 operations/s per core. Two survivors ran each build, so both had the same host and load. The profiles have 5,000 samples per second for about 10 s,
and we expanded their inlined frames to sum them by call tree. Adaptive batching hides a gain in the total, so the figures are shares of the core.

## Each change

| Change | Before | After |
|---|--:|--:|
| **In one run:** the replicas' code. A leader remembers the generation of the view in which it has a live quorum. Three voters skip the general quorum rules. A write looks up its followers' pressure only if some peer's is high. Peers are found in a list of IDs | 7.1% | 5.0% |
| The node's code. Pending requests are in a slab, and an answer that waits for its round holds its caller | 8.4% | 7.1% |
| The state machine. Unapplied rows leave their table by number, a put skips the watches of other stripes, and recent request IDs are searched from the newest | 7.7% | 6.8% |
| All, with the tick | 24.6% | 20.1% |
| **Across runs:** the [replication cycle](replication-cycle.md), in the replicas' code, at a rate that is 17% higher | 5.0% | 4.1% |
| **In another run:** a get computes neither the median clock nor the disks' fullness | 0.53% | 0.35% |
| A load report first tries the previous median of each shard | 0.12% | 0.02% |
| A round visits no peer to find the congested ones. It is meant for nodes with many peers | 0.04% | 0.05% |

The last run had the builds on the opposite nodes, with a total of 23.1% before and 20.5% after. It understates the gain: the later build also had a faster engine and TLS, so it was less loaded and ran about twice as many cycles.

**A burst leaves tables cold.** The failover grows each shard's table of pending requests to thousands of entries. Afterwards it holds about 20, at random positions, so each insertion and removal missed the cache. The profile
showed that as `memmove` under the caller's caller. A ring buffer has the same fault, because it cycles through its capacity. A slab reuses its latest slot, and the other tables now shrink.

**Standbys made every quorum expensive.** With them, each request built the rules of joint and shared votes from nested iterators, and searched the peers five times.

No change affects what is confirmed or committed. The remembered quorum only decides whether to redirect a request early, and a test compares the direct quorum value with the general rules for every standby phase and order of values.

## Not kept, or not built

| Option | Result |
|---|---|
| Evaluate a round's writes after its other inputs, for the instruction cache | 20.5% before and 20.2% after, which is within the noise. Not kept |
| Evaluate writes only at the start of a cycle, by shard | Not built. A quarter of them need a disk read, and would wait for another cycle |
| Box `WriteRequest`, which makes every request as large as a write | Not built. All copies of requests take about 1%, and it changes a public type |
| Hash a superseded record without decoding it | Not built. It takes 0.4%, and would be a second encoder of a stored digest |
| A separate path for gets | Not built. We estimate 0.5% |

**Wrong guess.** We expected raft-rs and allocation to lead. Receiving and stepping all peer messages takes 1.1%, and taking the Readies 0.6%.

## What remains

At 17,500, the 20% are 7.6 points in the state machine, 7.7 in the node's code, 4.1 in the replicas and 1.0 in the tick. The largest single steps are encoding a record (0.8), sealing and appending proposals (0.8), and the digest above.
Most samples are on the first access to a structure, after the kernel's network code has displaced it. Removing half of it all would raise the rate by a tenth.
