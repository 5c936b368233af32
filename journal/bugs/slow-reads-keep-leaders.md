# A node whose reads are slow keeps its leaders

**Found by** an independent model-run test of the core.

**Symptom.** With one of three disks limited to five reads per second, a third of the cluster's gets and puts failed for as long as the limit lasted.

**Cause.** No measure of a node's health covered reads.

## Fix

A worker reports the state of its read jobs (`read_progress.rs`). The disk is slow if one of these lasts for 2 s:

| Jobs | Also needed, to exclude a long scan or a lack of processor time |
|---|---|
| None finishes | 16 are outstanding, or a request has expired in a shard's queue |
| None finishes within 500 ms | 16 are outstanding, and a recent read from the device took over 150 ms |

A transfer waits for the mutations in progress, which may wait for a read that never ends. A leader with a slow disk now orders it after the phase's timeout if its log is fully applied and replicated.
Raft is safe whenever a campaign starts, and those mutations are answered as after a failover.

A follower reads nothing, and a single probe read is fast under a rate limit. Leaders therefore return after 60 s, and each failed return doubles that, up to 16 minutes. No penalty starts while half of the peers are slow too,
and it [ends early only if all are](slow-reads-alternate-leaders.md).

## Wrong guesses

- **A backlog of jobs shows every hang.** All requests of a shard wait for the one job that loads its buckets. The first version of the test hit that by accident.
- **Any job that hangs for 5 s counts.** That broke `rule_6_discards_evaluation_from_earlier_term`, where one delayed read blocks nobody.

## Cost

Each failed return fails that node's reads for a few seconds. Until the transfer, a full window of read jobs still rejects puts too, because admission cannot know that a put needs no read.

**Test.** `move_leaders_from_node_whose_reads_hang`. On real processes, all 6,000 gets and 1,200 puts of the last 10 s succeeded.
