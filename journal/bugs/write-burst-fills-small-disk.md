# A burst of puts filled a small disk, and the node exited

**Found by** the simulator's full-disk phase, [before it paced its puts](loosened-tests.md#the-rate-of-puts-on-small-disks).

**Symptom.** A log write failed with "no storage space", and the node exited. On real processes, 200 concurrent callers with puts of 270 KB stopped a voter with an empty disk of 32 MiB,
whether the other disks were as small or larger. So did its catch-up from the log after it had missed those puts.

| Cause | Fix |
|---|---|
| A leader learned only one of three levels of a voter's disk, up to 100 ms late, and admitted up to 8 MiB per worker meanwhile | A node with little room grants each leader a share of it at each tick. The state machine charges what a write adds to its proposal, so a delete pays for its garbage row |
| Bytes counted against the free space only once worker 0 had seen them synced | They count from their submission by any worker |
| Nothing limited the entries that a voter had missed, or those of a learner | The receiver drops them when they do not fit, as it does under write pressure |

Grants are frames of cluster version 6, so the heartbeat's released format stays. Before that version, a leader limits itself only by its own disk.

**Failed attempt.** The first version kept the node running, but its disk ended at 28 of 32 MiB, where it refused deletes too. The follower had dropped entries under write pressure, and
kept granting the space that they would take. A leader now subtracts a voter's unacknowledged entries from its grant. It keeps a sixteenth, so that a slow catch-up stops no shard.

| Rejected | Why |
|---|---|
| A window per shard | Each shard must be able to send one record, and 48 records of 1 MB exceed such a disk |
| A follower drops every entry that does not fit | If another program fills two disks, no entry commits, so no new leader serves reads. The reserve file covers those entries |

**Cost.** A node with less than 384 MiB of room per peer and itself sends each peer 20 more frames per second. At the level of puts, all leaders together write to it at most 3.3 margins per second: 9 MiB/s to a
disk of 32 MiB, and 427 MiB/s from 1.5 GiB on. Each leader has an equal share, and its buckets are served in the order of arrival.

**Limit.** A voter whose missed entries exceed its disk stays behind. At first, it also [stopped its shards](full-follower-stops-shards.md).

**Tests.** In the scenarios' `full_disks.rs`: `refuse_burst_of_puts_that_exceeds_the_free_space_of_a_voter`, `count_the_entries_that_a_voter_drops_against_its_free_space` and
`stop_catch_up_from_the_log_while_it_exceeds_the_free_space`. The simulator's `full_disks.rs` no longer paces its puts.
