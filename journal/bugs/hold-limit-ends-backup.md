# The limit on holds ended a running backup

**Found by** an independent model-run test. With 1,024 holds, `backup --follow` exited with 2 at its next scan.

**Cause.** The controller's refusal is `invalid_argument`, which the backup took for permanent.

**Fix.** The backup warns, continues the current generation, and tries again. If it has none to continue, the error is `retry_later`, which `--follow` repeats.

**Test.** `keep_following_while_the_cluster_has_no_room_for_another_hold`.
