# A catch-up that did not fit repeated forever, and stopped writes

**Found by** an independent model-run test of storage. A node with a half-full disk missed an overwrite of all objects. It filled the disk with
staged changes, discarded them, and started again, over 230 times in 90 s. Its fullness made all its shards refuse writes.

**Cause.** Only a full copy could erase the rows that it replaces, and only once the disk already refused puts. A failure had no backoff. A discarded
staging stayed in the saved manifest, which kept its tables until the next flush.

**Fix** ([`snapshot_space.rs`](../../crates/replication/src/replica/snapshot_space.rs)).

- The engine measures the disk at each chunk. At 1.2 times the level at which puts are refused, the receiver erases its rows, also for a snapshot of changes.
- Changes build on the old rows, which may be the only intact copy of a block. That erasure therefore needs both other voters live, complete and
  without known damage. A full copy needs one.
- After a chunk has not fitted, attempts back off to 128 s, and stop at that level, unless the shard needs this voter.
- A discard saves the manifest.

**Rejected.** Deciding from the first chunk's `remaining_bytes`. It is an upper estimate, so it would erase replicas for small catch-ups, and refuse for
good some that fit. A hard stop at the level of puts was rejected too: a wiped node could then never rebuild beside equally full peers.

**Result.** In one run, the node caught up within 10 s, and none of 150 writes was refused.

**Cost.** A nearly full disk takes a full copy for over 16 MiB of changes.

**Tests.** `erase_the_old_rows_for_changes_that_would_take_the_space_of_puts`, `back_off_while_a_snapshot_does_not_fit`,
`report_a_nearly_full_disk_and_free_a_discarded_staging_without_a_flush`. `keep_the_old_rows_beside_changes_while_only_the_sender_is_live` guards the condition.

## While another voter is down

Every attempt then filled the disk, 2 s apart. The receiver now records how much remained when the failed attempt first reached the level of puts. A later
attempt stops there unless less remains, as it does once space is freed or a concurrent snapshot has ended.
`leave_the_space_of_puts_to_them_after_a_needed_snapshot_has_not_fitted` measures 83 KB of chunks, and 224 KB without that.

## The first attempt

The first attempt, and one per hour, still filled the disk, because only an attempt shows that an upper estimate does not fit. An attempt need not store anything, though. Once the disk is nearly full and
the estimate exceeds its space, the receiver drops its staging handle, and only counts and acknowledges the remaining chunks. If they exceed the space, it logs that and backs off. Otherwise the next attempt stores them.
No message changes, so this works with a sender of 0.2.0.

**Result.** In one run each, a disk of 100 MiB that was too small for its snapshot peaked at 60 MiB, against 94.

**Cost.** On a nearly full disk, the rest of a snapshot with too high an estimate is sent twice.

**Limits.** A snapshot that fits only into the space of puts still takes it. So can two snapshots that fit one at a time, or one that has grown since it was counted, until a chunk is rejected.

**Tests.** `leave_the_space_of_puts_to_them_in_every_attempt_of_a_snapshot_that_does_not_fit` replaces the expected failure. That counted the bytes sent, which no longer equal those stored, so this one checks the stored bytes,
with half of the old limit. `install_a_snapshot_that_fits_although_its_estimate_does_not` guards the other outcome.
