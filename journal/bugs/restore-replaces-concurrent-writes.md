# A restore in the source replaced writes that were made while it ran

**Found by** an independent model-run test. A second one found that a controller clock that was behind ended the restore after one page of changes.

**Symptom.** Of 468 writes acknowledged during a restore, 58 were replaced and 56 deleted, with exit status 0. With a clock 60 s behind, 8,000 of 10,000 keys stayed deleted.

**Cause.** The restore read the feed until at least the controller's time, and built each condition from the newest change that it had read. So a write was protected only after its partition's read.
`if_absent` also missed a put and a delete in between, and a restore without the feed saw no write before its lookup. A relocation after the read counted as a conflict, and left the wrong record.

**Fix.** The restore first takes a [watermark](../../crates/cli/src/backup/restore/watermarks.rs) of each shard: its commit stamp and its version counter. It reads each feed up to that stamp, and a later write is a conflict.
For an absent key, and without the feed, `Condition::IfUnchanged` makes the shard compare the key's newest version and its outcomes with the counter. After a concurrent relocation, the restore follows it and writes again.

**Wrong guess.** The first version compared with the controller's time, and the outcomes by the times of their request IDs. With that clock behind, the whole mass delete would have been a conflict.

**Cost.** One request per shard at the start. The put of an absent key reads its outcome rows or its newest marker; that cost was not measured. Cluster version 7 has only the comparison of clocks.

**Tests.** [`concurrent_writes.rs`](../../crates/cli/tests/end_to_end/restore/concurrent_writes.rs).
