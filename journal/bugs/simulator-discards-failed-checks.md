# The simulator could discard a failed check during a zone's outage

**Found by** a model-run rerun of the deliberate bugs, in which a failure of durability was reported as a shard that may not wait.

**Cause.** The waits for service, for standbys and for the second failover returned their timeout and any other failure as the same error. Their callers took every error for the timeout. If all shards served or
were allowed to wait, the run continued after a waiver. A violation that did not recur was lost, such as a second lease, a commit in one zone or an unexplained exit. Panics and the history check were not affected.

**Fix.** Those waits return the timeout separately (`WaitResult`), and any other failure ends the run. Results of seeds from before this fix do not cover those checks in those three periods.

**Test.** `report_failed_check_during_wait_for_service`.
