# Requests for a damaged key made intact keys fail

**Found by** an independent model-run test of storage. With one record damaged on every replica, readers of that key cut the shard's other calls
to a twelfth, and made some fail.

**Cause.** The node did not know which request a failed read belonged to. It dropped the whole state machine, and answered every request in progress
with `NotLeader` or `Indeterminate`.

**Fix.** A read names its request and the key that it blocks. The node rejects only that request, with a retry hint, and serves the key's next one.

**Elsewhere.** The outcome sweep now repeats a step that meets damage (`repeat_a_sweep_step_that_reads_a_damaged_block`). A damaged bucket table still restarts the machine, because every request needs it.

**Result.** In one run, 10,754 calls on intact keys succeeded in 20 s, and none failed.

**Cost.** A read of a block that is being repaired now uses the client's retry budget, so a burst of them can end in `retry_later`.

**Test.** `fail_only_the_requests_that_read_a_damaged_key`.
