# A cursor of the source continued in the restored cluster

**Found by** an independent model-run test.

**Symptom.** A consumer of all buckets got no `cursor_expired`, although the restore had undone changes that it had read.

**Cause.** A cursor has positions, stamps and eras, and nothing of its cluster.

**Fix.** Once every range has passed the cursor's start, that field holds a tag of the cluster's ID instead. Earlier releases read the tag as a time in 1970 and keep it, so the layout is unchanged, and needs no cluster version.

**Cost.** None. A cursor that only earlier releases have served has no tag.

**Test.** `expire_the_cursors_of_the_source_and_refuse_its_backup_after_its_retirement`.
