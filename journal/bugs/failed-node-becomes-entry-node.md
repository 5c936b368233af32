# After a zone's loss, immediate retries went to a failed node for 5 s at a time

**Found by** an independent model-run review of [the fix for larger clusters](immediate-retries-collapse.md#larger-clusters), which caused it. No release had it.

**Symptom.** A zone lost power while the other disks were slow. The network had no queue. Clients with immediate retries timed out on all shards, also on those with live leaders.

**Cause.** A write that waits for a disk looks like a queue until its answer arrives, so the client made the next call's leader its entry node, also one in the lost zone. That answer used to end the mistake.
Since that fix, other nodes' answers counted only while the entry node owed none, and an entry node becomes suspect only after 5 s. The zone's other nodes could then take its place.

**Fix.** Until the entry node's first answer since its selection, another node's timely answer that reports no queue ends its use.

**Result.** `retry-storm.toml --ops-per-node 300 --objects-per-node 1000`, on a busy machine:

| Client | Operations that timed out | All shards writable after |
|---|--:|--:|
| Before the fix for larger clusters | 599 and 856, in two runs | 3.0 and 3.1 s |
| With it | 7,245 | 16.6 s |
| With this fix | 850 | 3.7 s |

**Failed attempt.** Letting those answers also mark the network as idle. Requests spread at the start of `congestion-immediate.toml`'s surge, and two seconds had no success.

**What remains.** If no answer is timely, a failed entry node still costs 5 s, as it did before. With four clusters and other builds on eight cores, operations failed even before any fault, and the same workload took 14.6 s.

**Cost.** At a surge's start, a timely answer of another node that reports no queue ends the use of an entry node that has not answered yet.

**Test.** `leave_a_silent_entry_node_once_another_node_answers_without_a_queue`.

## Two waits of 5 s in a row

**Found by** a model-run audit, which asked whether that run's 14.6 s needed starved processors. More than 10 s is possible without them: on virtual time,
with answers delayed by a varying 10 to 240 ms, 79 of 9,000 scripted zone failures took a client over 10 s, and the worst 13.2 s. This was not shown on real processes.

**Cause.** The failed entry node received all calls for 5 s, so the zone's other nodes owed no answer. Its successor reported no queue, so calls went to
their leaders again. While there is any entry node, those in the failed zone took another 5 s to become suspect.

**Fix.** Once a node has become suspect since its zone's latest answer, that zone's other nodes have the ordinary timeouts. The worst of the same runs takes 8.5 s.

**Cost.** Behind a long queue, one lost connection lets a client with immediate retries suspect that zone's nodes sooner, until the zone next answers.

**Test.** `reach_all_shards_within_10_s_after_the_zone_of_the_entry_node_fails`.
