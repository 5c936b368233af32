# One import let recreations use up another bucket's name

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

**Found by** an independent model-run test of the limits. After an import of version 2^44, an unrelated bucket could be recreated only 512 times.

**Cause.** An import raised the counter that a shard's buckets share, and each recreation adds that counter to the name's base.

**Fix.** From cluster version 6, an import raises an offset of its own stripe. Reporting no counter for a bucket without writes was
rejected, since one put in each bucket would bring the bug back.

**Open.** A recreation still adds the shard's count of writes, and any import from before `admin upgrade`. After a year at 10,000 writes per
second in one shard, a name lasts for about 28,000 recreations; after one `admin recover`, for 131,072. Counting from each stripe's first write would end that, but a
shard cannot tell a new bucket from one whose keys 0.2.0 has written and deleted, whose versions would then go backward.
`known_issue_report_the_whole_shard_counter_at_a_deletion` shows it.

**Attempt.** A build counted from each stripe's first write at cluster version 6, and that test passed. A key then got version 1 after the upgrade and 6 before it. A recovery that had lost the first write
also took a later origin, which cancelled its skip: `assign_versions_above_those_of_old_shard_after_restart_without_rows` failed. It was undone.

**Cost.** One lookup in memory per write, and one more row for each import that raises the offset.

**Test.** `raise_only_the_versions_of_the_importing_bucket`.
