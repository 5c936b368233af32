# Manifests that cannot regress

Release 0.4.0 replaced one manifest per process. A second job or a delayed S3 put could [remove times that had been reported](bugs/backup-manifest-regresses.md). The options were compared by reasoning.

| Option | Verdict |
|---|---|
| A lock or a lease | It does not stop a delayed put of its own holder, and a paused job blocks the next |
| `If-Match` | A second feature that the server must enforce, and `object_store` has none for directories |
| Sequence numbers, created with `If-None-Match` | Chosen. Plans need that header already |

**Deleted numbers.** A paused writer can create a number that was deleted. It never overtakes the highest, because a number is deleted only after a higher one exists.
It lists its directory every 10 s and before it reports anything, and so finds the highest.

**A conflict merges, and ends no job.** Cancelling the loser would let two jobs cancel each other's scans forever. Any scan is valid with any sequence of change files, so the merge keeps
the earliest complete scan of each partition, and the stored changes. A writer keeps its own changes if the other added none, or both could discard theirs in turn.

**No new format.** The old file remains as a copy, so release 0.4.0 restores and continues a backup after a rollback, with its old guarantees. A copy without a sequence number is merged like another writer's.
The copy also proves that a numbered manifest was lost, which was the reason against such a chain in [backup.md](backup.md#files), and gives the start of the listing when deletes are denied.

## Requests with N processes

| Activity | 0.4.0 | Now |
|---|---|---|
| Renewal, once a minute | N² manifests | N, in process 0 |
| Waiting for the scans, once the next is due | N² a second | At most 32 a second |
| Starting a generation's writers | N² for each retained generation | N for each, and all in a process that finds a scan due |
| Deleting a generation | Every process listed all of it into memory, and flushed nothing meanwhile | Process 0 streams it, beside its flushes |
| The exit of a process | All manifests, of all generations | All manifests of the latest, twice |

The last row is still N² for each round without `--follow`, as is the third if all processes find the scan due: each must know whether it completes the backup.
