# A restore into a recreated bucket could name bytes that were being collected

**Found by** a model-run review of the documented limits. It was not reproduced on real processes.

**Cause.** Each put checks the hold in its own shard, but the garbage is in the deleted bucket's shard, which can learn of the hold's end first. A collector's filter then found no reference in the new bucket, and the put followed.

**Fix.** A shard withholds the garbage that it filters for a bucket that is newer than one of its backup holds. Once it answers, its hold has ended, and every put under that hold is applied.

**Rejected.** Ending a hold in two rounds would let one unavailable shard delay all garbage.

**Cost.** If a name is created again during a backup, the older garbage of its deleted buckets waits for that hold too.

**Test.** `withhold_the_garbage_of_an_earlier_bucket_while_a_restore_can_put_it`.
