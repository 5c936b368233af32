# One failed read of the replica headers abandoned an intact disk

**Found by** an independent model-run test of the core, on real processes over a file system that fails random reads.

**Symptom.** Three nodes restarted while 5% of their reads returned `EIO` for a few seconds. All three logged `block 0 of table 14 holds
replica headers`, and abandoned their disks. No shard served again, although no stored byte was wrong. It repeated in 3 of 3 runs.

**Cause.** A start reads the headers several times. The engine restores them from the manifest only if its own first read fails.
`RangeClaims::load` reported the failure of a later read as corruption, which abandons the disk at once. Any other failed
read of a table during the start ended the process. [The fix for the manifest](read-error-at-start-abandons-disk.md) had not covered tables.

**Fix.** `open_node` reports every damaged block that fails a start as a read error. The start is then repeated each second, and
the disk is abandoned only once the peers can rebuild it. If the damage lasts, the next attempt restores the headers from the manifest.

**Cost.** A node whose headers are damaged, and whose manifest has no copy of them, waits at least 5 s and for its peers before it rebuilds.

**Test.** `keep_disks_whose_replica_headers_are_unreadable_for_one_start`. `abandon_disk_whose_replica_headers_are_damaged_without_a_copy`
expected the immediate abandonment. It now expects the read error, and the same rebuild after `Disk::abandon_unreadable`.
