# A checkpoint rewrote a whole standby, and standbys filled at 256 MiB

**Found by** an independent model-run test of faults, on real processes. The limit was documented.

**Symptom.** With disks of 32 MiB/s and one shard committing 4 MiB/s on its standbys, up to 29 of 36 shards stalled every 7 s, for up to 8 s, with 32 to 48 elections in 75 s. A tail caused the same stalls. At 256 MiB the shard then refused writes until its rebuild ended.

**Cause.** Entries that cannot be applied existed only in memory and in the shared log. Each checkpoint restated all of them in one write, behind which the node counted as stalled.

**Fix.** Committed entries that cannot be applied are *archived*: written to the engine once, one row each. A checkpoint then treats them like applied entries, because it flushes the engine before it releases the log. A standby drops them from memory, and reads them in a job for a handoff. A tail keeps them in memory, because raft-rs will apply them, and loads them again at a start.

| Alternative | Why not |
|---|---|
| Keep the log's segments | One idle standby would retain everything that the node logs, and a start would replay it |
| Restate in small parts | It still rewrites 256 MiB per 48 MiB of log, and keeps the limit |

**Safety.** Terms, votes, uncommitted entries and the last entry's ID stay in the log, so elections and surveys do not read the archive. Only committed entries are archived, and those never change.

## What it needed besides

- **A limit.** Standbys stop at a third of the usable space that remains, so that the rebuild and other shards' puts keep theirs. Their write pressure now paces the leader too.
- **One sequence of requests per handoff.** Each announcement, five per second from each standby, started another that duplicates kept alive. A duplicate now ends it.
- **Damage.** The first version abandoned the disk when a start found a tail's archive damaged, as for a damaged log. The simulator rejected that within 200 seeds: no table damage may cost a disk. A running replica now rewrites the block from memory. A start skips the archive, and continues with a later tail, for which each such checkpoint logs the membership.

## Limits and cost

- A standby's damaged block is not repaired, and at first [was erased](read-error-erases-standby-entries.md). A handoff then needs the other standby. After a restart, the standby takes its first remaining row for its base.
- The simulator's latent damage leaves these new blocks out, because its rule that keeps one copy of each key intact cannot tell which keys an entry holds. The scenarios damage them.
- Tails were limited by memory, until they could [skip their archive](tail-memory-limit.md).
- Archived entries are written twice, and merged like rows. Two row families and one log record are new, and are used only from cluster version 6.

## Tests

In `archives.rs`: `commit_more_on_standbys_than_their_memory_holds`, `hand_archived_entries_to_returning_voter_after_power_loss`, `keep_archived_tail_through_damage_power_loss_and_installation` and `archive_nothing_before_version_6`. Without archiving, the first gets `retry_later`, and the next two see log writes of 1.8 MB. The first passed at first without the fix, because packing had shrunk its records below the limit.

On real processes and a busy machine, the case with standbys had no election, stall or failed write in one run. The case with a tail ran three times, with no log segment above 8 MiB. The first run had stalls of up to 2.6 s on three shards, whose cause was not found. The other two had none. The third, which also let a tail pace its leader, showed the hot shard waiting from 41 s on, which fits the tail's memory limit. That pacing was dropped, because nothing showed that it helped.
