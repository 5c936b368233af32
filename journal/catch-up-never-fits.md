# A catch-up that did not fit repeated forever, and stopped writes

**Found by** an independent model-run test of storage. A node with a half-full disk missed an overwrite of all objects. It filled the disk with
staged changes, discarded them, and started again, over 230 times in 90 s. Its fullness made all its shards refuse writes.

**Cause.** Only a full copy could erase the rows that it replaces, and only once the disk already refused puts. A failure had no backoff. A discarded
staging stayed in the saved manifest, which kept its tables until the next flush.

**Fix** ([`snapshot_space.rs`](../crates/replication/src/replica/snapshot_space.rs)).

- The engine measures the disk at each chunk. At 1.2 times the level at which puts are refused, the receiver erases its rows, also for a snapshot of changes.
- Changes build on the old rows, which may be the only intact copy of a block. That erasure therefore needs both other voters live, complete and
  without known damage. A full copy needs one.
- After a chunk has not fitted, attempts back off to 128 s, and stop at that level, unless the shard needs this voter.
- A discard saves the manifest.

**Rejected.** Deciding from the first chunk's `remaining_bytes`. It is an upper estimate, so it would erase replicas for small catch-ups, and refuse for
good some that fit. A hard stop at the level of puts was rejected too: a wiped node could then never rebuild beside equally full peers.

**Result.** In one run, the node caught up within 10 s, and none of 150 writes was refused.

**Cost.** A nearly full disk takes a full copy for over 16 MiB of changes. A disk that is too small for its replica still refuses puts during
one attempt per hour.

**Tests.** `erase_the_old_rows_for_changes_that_would_take_the_space_of_puts`, `back_off_while_a_snapshot_does_not_fit`,
`report_a_nearly_full_disk_and_free_a_discarded_staging_without_a_flush`. `keep_the_old_rows_beside_changes_while_only_the_sender_is_live` guards the condition.

## While another voter is down

Every attempt then filled the disk, 2 s apart. The receiver now records how much remained when the failed attempt first reached the level of puts. A later
attempt stops there unless less remains, as it does once space is freed or a concurrent snapshot has ended.
`leave_the_space_of_puts_to_them_after_a_needed_snapshot_has_not_fitted` measures 83 KB of chunks, and 224 KB without that.

**Still open.** The first attempt, and one per hour, still refuse puts. Only an attempt shows that an upper estimate does not fit, so stopping it would be the hard stop
that was rejected above. The expected failure is `known_issue_take_the_space_of_puts_in_the_first_attempt_of_a_snapshot_that_does_not_fit`.
