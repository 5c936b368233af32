# The hold of a partly stopped backup expired without an alert

**Found by** an independent model-run test. Process 0 of two `--follow` processes got SIGTERM and stayed down. The hold was `finished` until it expired, so `ZonemetaGarbageHoldStalled` never fired.

**Cause.** An exit makes the final renewal. Since only process 0 renews after the scan, no other process made the hold `active` again.

**Fix.** A follower that finds the hold `finished` renews it once.

**Cost.** Each follower lists the holds once more per renewal interval.

**Test.** `stall_the_hold_after_process_0_has_exited_beside_a_follower`.
