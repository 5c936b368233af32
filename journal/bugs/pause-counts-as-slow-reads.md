# A pause during reads counts as a slow disk

**Found by** an independent model-run review of [the detection of slow reads](slow-reads-keep-leaders.md).

**Symptom.** A node that served gets from its disk was paused for 3 s. It then led nothing for 60 s.

**Cause.** The first tick after the pause saw outstanding read jobs, of which none had finished for 2 s. That started the penalty for slow reads.

**Fix.** A tick that follows the previous one by 500 ms or more restarts the measurement.

**Other places.** Probes count ticks, and the failure detector excludes pauses. The timers of write pressure include a pause, but need a pressure above 0.75 on both sides of it, and their penalty is 10 s.

**Cost.** Such a pause delays the detection of slow reads by up to 2 s.

**Test.** `return_leaders_to_node_that_was_paused_during_reads`.
