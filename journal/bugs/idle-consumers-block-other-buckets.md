# Idle feed consumers blocked the scans and feeds of all buckets

**Found by** an independent model-run test of the object operations.

**Symptom.** With 256 waiting `read_changes` of one bucket at a node, every scan, garbage listing and feed read of another bucket got `retry_later`.

**Cause.** All operations on partitions shared the budget of the empty bucket name, and a wait held its reservation until it ended.

**Fix.**

- The partitions of each bucket have their own budget. Together they get two thirds of the class, so that batches keep the rest.
- A wait holds its reservation for its first poll only. Afterwards the client charges the replies that it receives.
- That admits thousands of waits, so [their polls are spaced](../../crates/client/src/poll_schedule.rs): 20,000 calls per second for one bucket. A read whose caller has left stops polling.
- A proxy limits the native operations of a named credential by their bytes. Its limit of 256 per connection had the same effect.

**Measured** on three nodes with `memory_mib` 2048 that share three cores with the callers, one run each. All consumers wait at one node.

| Consumers | Stripes | Other bucket's calls that succeeded | Their median | Cores of the idle cluster | Peak MiB | All consumers woke within |
|--:|--:|--:|--:|--:|--:|--:|
| 256 | 1 | 336 of 336 | 1.2 ms | 0.16 | 98 | 0.09 s |
| 2,560 | 1 | 339 of 339 | 1.1 ms | 0.52 | 199 | 0.49 s |
| 2,560 | 16 | 189 of 189 | 19 ms | 0.86 | 207 | 2.05 s |

**Wrong guess.** A first limit of 5,000 calls per second took 8.2 s to wake 2,560 consumers of 16 stripes.

**Rejected.** One shared poll for the waits of a partition: their cursors and credentials differ. A wait in the shard would need a new request, and state that survives a change of leader.

**Limit.** Buckets whose IDs are equal modulo 32 share a schedule, so the consumers of one can delay the later polls of the other. A read's first poll never waits.

**Tests.** `read_partitions_beside_hundreds_of_idle_consumers`, `admit_other_partitions_and_all_batches_beside_the_consumers_of_a_bucket`, and `admit_thousands_of_idle_consumers_and_limit_only_the_polls_of_their_bucket`.
