# A node abandoned an unreadable disk beside two damaged voters

**Found by** an independent model-run review of [the rule for read errors](read-error-at-start-abandons-disk.md), by reading. A second one showed the decision in a scenario.

**Symptom.** Both other voters of a shard had lost the same rows, and the third node had read errors for 5 s at its start. It abandoned its disk, which had the
only intact copy. The directory stayed, because the rebuild could not end, but the node never opened it again.

**Cause.** `can_rebuild_node` decided from `get_status`, which does not show damage.

**Fix** ([`unreadable_disk.rs`](../../crates/node/src/unreadable_disk.rs)). The node first starts a verification of each of its shards, and waits until both other voters report a digest without
damage. They read their devices for it, so it covers [damage that no read has found](unread-damage-removes-last-copy.md). The node keeps retrying its start meanwhile. An unreadable
`cluster-version` is still replaced without a verification, because that brings the intact rows back. No format changes.

**Wrong guess.** Only a running replica seemed able to request such a read. Any node's client can send `StartVerification`.

**Rejected.** A flag in the status changes a format, and misses unread damage. `verify_shard` waits for the digest of the unreadable node until its timeout.

**Cost.** The rebuild starts only after the other voters have read the node's shards, four at a time. If their damage and the read errors both last, the node stays down until
the operator empties its data directory.

**Limit.** A failed checksum in the log, the identity or both manifests still abandons a disk at once. Waiting would not make that disk readable.
Its files stay while both other voters are damaged (`keep_files_of_corrupt_disk_beside_two_damaged_voters`), and [after a recovery](recovery-removes-abandoned-data.md), but nothing reads their rows
(`known_issue_abandon_last_intact_rows_with_a_corrupt_log`, `_a_corrupt_identity` and `_corrupt_manifests`). Two fixes were built, and neither is kept.

*Repair from the abandoned disk.* The node also opened the abandoned engine, and replayed its log up to the first corrupt batch. Its empty replica answered requests for rows from them, as of
their last entry. A voter accepts such rows only if its log still has that entry, and applies the later ones. 300 seeds of the simulator passed.

| Corruption | Result |
|---|---|
| The identity | Repaired in six of six scenarios, and on idle real processes. After 30,000 puts of 4 KB during the node's absence, none of six damaged ranges was repaired in 40 s |
| The log | Repaired in four of six scenarios. The test above still fails: the tables are older than the other voters' logs, and the entries in between are lost |
| Both manifests | Repaired in none of six: the engine does not open |

It also kept 57 MiB of removed files open, which is the space that [a rebuild on a full disk](abandoned-data-blocks-rebuild.md) waits for. That could be fixed. By reading, though, the second engine is outside the memory
limit and writes to the last copy, and without an identity nothing shows that the directory belongs to this cluster, so rows of another could be served.

*A second identity file*, written before the first. The test of the identity passes, but corrupting both files is then the same bug, as for the manifests. It adds a stored file
that 0.2.0 would leave outdated, and does nothing for the log or the manifests.

These were rejected by reading:

| Approach | Why it fails |
|---|---|
| Start under the same disk ID | A corrupt log may have lost a vote or an acknowledged entry, and without the identity's history no peer can exclude a rollback. One damaged disk could then lose a write |
| Order the tables without a manifest | Only the manifest says which tables are current and which ranges were deleted, so deleted rows could return |

What remains is an offline tool that exports such rows as possibly outdated, for the operator to judge. It does not exist.

**Tests.** `keep_unreadable_disk_beside_two_damaged_voters`, `abandon_unreadable_disk_once_a_damaged_voter_is_repaired`, and on real processes
`abandon_unreadable_disk_only_after_it_has_repaired_two_damaged_voters`.

Release 0.4.0 [replaces these limits](../last-intact-rows.md) and their `known_issue_` tests.
