# A momentary read error erased a standby's entries

**Found by** an independent model-run test of the fixes to read errors.

**Symptom.** A shard committed 3,000 puts on its standbys. One standby's node restarted, and its table reads returned `EIO` while it opened
them. Seconds later it reported no damage. After the loss of the leader's zone, and with all other nodes back, the shard had no leader even
after `admin waive`. Without the read errors it recovered.

**Cause.** Damaged rows that no replica claims are erased within 250 ms, and no replica claims a standby's
[archive](standby-checkpoint-stalls-log.md). The [recheck](transient-read-errors-never-clear.md) that notices that an error has passed runs
every 3 s. The acknowledged writes were then in one zone, and nothing showed it.

**Fix.** A standby claims the rows of the entries that it retains ([`range_claims.rs`](../../crates/replication/src/range_claims.rs)), from
before the first worker runs. Their damage stays until it passes, or until two voters have the entries. Claiming the whole family was
rejected: a damaged range could then cover entries that are archived later, and would outlive the standby.

**Other places.** Both are from reading, and are unchanged.

- A start that cannot read a tail's archive skips it, even if the error passes.
- Any damaged range without a claim erases all [old rows](catch-up-erases-last-copy-of-child.md), which only `admin recover` reads.

**Cost.** A block that stays damaged keeps its partition's older tables from being merged until the entries are released. It does not count
in `zonemeta_damaged_ranges`. No format changed.

**Tests** in `archives.rs`: `hand_off_archived_entries_after_read_errors_have_passed`.
`erase_damaged_archive_once_two_voters_have_its_entries` guards the other direction, and also passes without the fix.
