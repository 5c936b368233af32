# One small file disabled the last intact rows

**Problem.** A corrupt `identity` or a lost `manifest` made a node abandon its disk, and [nothing read its rows](bugs/damaged-voters-count-as-sources.md), even if both other voters had lost them.
The earlier attempt dropped a second identity file because both can be corrupt, and because the previous release leaves it outdated. The first reason applies to all redundancy. The second is the real difficulty.

## Copies

`identity-copy` and `engine/manifest-copy` are written with their originals.

**Crashes.** Nothing relies on a new identity or manifest until both files are durable: no incarnation is announced, no flush is reported and no table is removed. So after a crash in between, either file is a valid state.
A start makes them equal before it does anything else. If neither can be read and one has a read error, that error wins, so the node retries and keeps the disk.

**Rollback to 0.3.0.** That release updates only the originals. An outdated manifest lists removed tables, and an outdated identity can name an abandoned disk.

| Option | Result, by reasoning |
|---|---|
| Write the copies only from cluster version 7 on | The identity is written at a start, so the first restart after the upgrade would have no copy |
| Name them `*.tmp`, which 0.3.0 consumes at its next write | If it crashes before the rename, its next start removes the tables that this complete file lists |
| **Always write them, and use them only at version 7** | Only a process that has refreshed both stores that version, and 0.3.0 never opens the directory afterwards |

**Cost.** One more file sync and half as many bytes again per manifest update. Both files share the directory's sync. The effect on throughput was not measured.

## Salvage

A corrupt log still abandons the disk: it may have lost a vote or an acknowledged entry, and repair from such a disk worked in only four of six scenarios of the earlier attempt.
`admin salvage` instead opens the engine through a file system that discards every change, and applies the intact batches of the log in memory.

- It continues after a gap. An entry holds whole rows, so every result is a record that was committed at some time. Stopping at the first corrupt batch would discard all later writes.
- A later commit index does not confirm entries from before a gap, because a lost record may have replaced them. Those, and the log's unconfirmed end, need `--include-unconfirmed`:
  one may have been reported as `not_committed`, and its bytes deleted.
- It skips the entries of standbys and removed replicas, which can be older than the rows of a later replica, and archived entries.
- Without both manifest files it reads only the log. Nothing else says which tables are current.

The header marks the file, and `import` refuses it without `--accept-outdated`.

## Checks

Without the fallback to the copies, `restore_either_manifest_file_from_the_other` and `repair_two_damaged_voters_from_a_disk_with_one_corrupt_identity_file` fail.
On three real processes, a write that `admin recover` had lost was salvaged from the `superseded/` file of a returned voter.

## Review

A model read the order of the writes and of a start, and found no way for a node to use an outdated copy. On a real disk without `identity` and `manifest`, `admin salvage` changed no file's contents or modification time, and the node then kept its disk.
By reading, `admin salvage` falls back to `manifest-copy` at cluster version 6 too, where 0.3.0 may have left it outdated. Its export can then lack rows,
so the report now says whenever the copy was used. Refusing the copy below version 7 would lose more rows, and an abandoned directory has no version of its own.
