# A node abandoned an unreadable disk beside two damaged voters

**Found by** an independent model-run review of [the rule for read errors](read-error-at-start-abandons-disk.md), by reading. A second one showed the decision in a scenario.

**Symptom.** Both other voters of a shard had lost the same rows, and the third node had read errors for 5 s at its start. It abandoned its disk, which had the
only intact copy. The directory stayed, because the rebuild could not end, but the node never opened it again.

**Cause.** `can_rebuild_node` decided from `get_status`, which does not show damage.

**Fix** ([`unreadable_disk.rs`](../crates/node/src/unreadable_disk.rs)). The node first starts a verification of each of its shards, and waits until both other voters report a digest without
damage. They read their devices for it, so it covers [damage that no read has found](unread-damage-removes-last-copy.md). The node keeps retrying its start meanwhile. An unreadable
`cluster-version` is still replaced without a verification, because that brings the intact rows back. No format changes.

**Wrong guess.** Only a running replica seemed able to request such a read. Any node's client can send `StartVerification`.

**Rejected.** A flag in the status changes a format, and misses unread damage. `verify_shard` waits for the digest of the unreadable node until its timeout.

**Cost.** The rebuild starts only after the other voters have read the node's shards, four at a time. If their damage and the read errors both last, the node stays down until
the operator empties its data directory.

**Limit.** A failed checksum in the log, the identity or both manifests still abandons a disk at once. Waiting would not make that disk readable.
Its files stay while both other voters are damaged (`keep_files_of_corrupt_disk_beside_two_damaged_voters`), and [after a recovery](recovery-removes-abandoned-data.md), but nothing reads their rows
(`known_issue_abandon_last_intact_rows_with_a_corrupt_log`, `_a_corrupt_identity` and `_corrupt_manifests`). These fixes were rejected by reading, and not built:

| Approach | Why it fails |
|---|---|
| Start under the same disk ID | A corrupt log may have lost a vote or an acknowledged entry, and without the identity's history no peer can exclude a rollback. One damaged disk could then lose a write |
| Repair the other voters from the abandoned tables | A repair needs rows as of the requester's applied entry. The tables end at the last flush, and without the rest of the log a key may have a later put or delete. The voter would serve an old version |
| Order the tables without a manifest | Only the manifest says which tables are current and which ranges were deleted, so deleted rows could return |

What remains is an offline tool that exports such rows as possibly outdated, for the operator to judge. It does not exist.

**Tests.** `keep_unreadable_disk_beside_two_damaged_voters`, `abandon_unreadable_disk_once_a_damaged_voter_is_repaired`, and on real processes
`abandon_unreadable_disk_only_after_it_has_repaired_two_damaged_voters`.
