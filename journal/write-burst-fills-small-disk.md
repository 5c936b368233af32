# A burst of puts fills a small disk, and the node exits (open)

**Found by** the simulator's full-disk phase, [before it paced its puts](loosened-tests.md#the-rate-of-puts-on-small-disks). It was not reproduced on real processes.

**Symptom.** A log write fails with "no storage space", and the node exits. In the test, concurrent puts of 256 KiB to all shards stop a voter with an empty disk of 32 MiB.

**Cause.** A leader learns only one of three levels of a voter's disk, up to 100 ms late. Meanwhile each worker of each leader admits up to 8 MiB at a time, whatever the size of that disk.
The margin, a twelfth of the disk up to 128 MiB, is only assumed to cover that. Bytes count against the free space only once they are logged.

**No fix was implemented.** Three designs were considered:

| Design | Problem |
|---|---|
| A leader limits its writes by the margin of its own disk | It does not protect a follower with a smaller disk or with many leaders |
| A follower drops entries that do not fit | It does not protect a leader's own log. With two such voters, the deletes and acknowledgements that free space cannot commit, unless the follower tells them from puts, and they may follow a put in the log |
| Each voter grants each leader a share of its margin in bytes | This would fix it. It needs a new field in the heartbeat, whose format has been released, and admission by the lowest grant |

**Workaround.** Raise `min_free_mib` above what clients can write in 100 ms, counted twice.

**Test.** `known_issue_refuse_burst_of_puts_that_exceeds_the_free_space_of_a_voter`. The simulator's `full_disks.rs` still paces its puts.
