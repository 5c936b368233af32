# A program that kept filling the disk made every start fail

**Found by** reading, in a model-run test of storage. Real processes on a tmpfs then showed it: each start ended with "No space left on device" for `identity.tmp`.

**Cause.** The node deleted its whole reserve file at the first shortage, and the other program took that space.

**Fix** ([`reserve_file.rs`](../../crates/server/src/system/reserve_file.rs)). The file shrinks by the size of each write that finds no space, and that write is repeated at once. This
covers the log, the manifest and the small files, and needs no restart. Tables get nothing, because a flush can wait. A sync is never repeated: it releases
4 MiB, and the node restarts.

**Rejected.** Waiting for space instead of exiting. The supervisor already does that, and the node would serve nothing.

**Elsewhere.** The scrubber's rewrite of the manifest stopped a node on a full disk, and now uses the reserve too. `rewrite_a_damaged_manifest_on_a_full_disk` covers that.

**Cost.** A node on such a disk stays live for longer, and its shards refuse writes for that time.

**Test.** `restart_and_serve_reads_while_another_program_keeps_filling_the_disks`.

## Still open: the reserve is finite

Each idle worker logs a block per second, and the log is released only after a flush. Three nodes with 16 workers, on ext4 disks of 8 GiB that were kept full, served reads for 272 s. All then exited, and a
restart failed. They started and served the record again once the space was freed.

**Failed attempt.** A prototype recycled the log within the reserve: segments of 1 MiB, a checkpoint every 2 MiB on a full disk, and flushes of up to 8 MiB from the reserve.

| Unflushed rows when the disk fills | Result |
|---|---|
| One record | 13 of 16 MiB remained after 9 minutes |
| 20 MB | The nodes exited after 279 s |

A write buffer holds up to 72 MiB, so it helps only a node with few writes. It also has a cost if only one disk is full: that node's shards refuse writes while it is live, and its exit is what lets the other two voters take
them. It was discarded. A start cannot omit its writes, because the node must store its incarnation before it announces it.

**Test.** `known_issue_fail_to_start_without_any_free_space`.

## btrfs

btrfs frees an extent only when no part of it is referenced, so truncating the file freed nothing, and the first shortage consumed all of it. Several files were not needed:
each `fallocate` makes an extent. Three nodes ran on btrfs disks of 310 MiB, which another process kept full.

| Extents | Result |
|---|---|
| One | All nodes had exited after 10 s |
| 16 KiB | Reads were served for the 60 s of the run, and the reserve shrank by 18 KB/s |
| 4 KiB | Likewise, by 7 to 10 KB/s. Chosen, for btrfs only |

**Test.** `free_part_of_the_reserve_on_btrfs`.
