# A tail stopped its shard at the memory limit

**Found by** an independent model-run test of faults. The limit was documented.

**Symptom.** A shard that committed on a tail took no write from 256 MiB on, until its snapshot was installed.

**Cause.** The tail was [archived](standby-checkpoint-stalls-log.md), but stayed in memory too, because raft-rs applies it after the snapshot.

**Fix.** At the limit, the largest tail moves its start behind its archived entries, and drops them from memory (`skip_archived_entries`). That is
the state which a start with [unreadable entries](read-error-at-start-erases-tail.md) already produces. The replica then needs a snapshot at or after the new start,
which continues from the staged chunks. Archives of tails count toward the disk limit of standbys, and from there the memory limit applies again.

Applying the archive in parts after the snapshot was rejected: it needs a replica that has rows, but neither its log in memory nor the right to lead.

## Safety

1. Only committed entries are skipped. The term, the vote and the last entry stay, so elections and surveys see no change.
2. The skipped entries stay in the engine, and a handoff reads them there. Only a snapshot at or after them, or a later tail, deletes them.
3. The engine keeps a prefix of its writes. It has either the earlier start, with which nothing has changed, or the new one with every archived entry before it.
4. A start that finds the new one takes the archive up to it, even if the log's checkpoint is older. Without that, it deleted those rows and then truncated its log.
5. The header gets the membership as of the new start. No tail skips a split or its own removal.

**Cost.** Each skip ends the running snapshot, which repeats its uncommitted chunks and the changes since. If writes outpace that, the archive grows to the disk limit, and writes
then wait as before. A damaged block of skipped entries is not repaired, as for a standby. No format changes; it needs cluster version 6.

**Tests.** `commit_more_on_tail_than_its_memory_holds`, `hand_off_tail_that_exceeded_its_memory_limit`, and for step 4
`keep_skipped_entries_that_the_log_still_has_at_a_start`. That one at first passed without step 4, because its packed records stayed below the limit.

**On real processes,** with a disk of 32 MiB/s on a busy machine, no run stopped the hot shard at the limit any more. Four of six runs still failed the reproduction's check. Two had
2.0 and 2.6 s without a write on two or three shards. In the one with metrics, the incomplete node led those shards and answered `retry_later` for write pressure, while its budget for flushes
had fallen to 3.4 MB/s, below the rate of writes. That has [its own fix](tail-does-not-pace-its-leader.md). In the other two, two leaders returned to that node while its snapshot paused after a skip, which delayed no write.
