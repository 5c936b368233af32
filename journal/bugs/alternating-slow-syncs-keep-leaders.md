# A disk on which every second sync stalls never counts as slow

**Found by** an independent model-run test of the core.

**Symptom.** Every second log sync of one node took 900 ms. It kept its leaders, and 16 to 22% of the puts failed.

**Cause.** One fast sync reset the count of slow ones.

**Fix.** Four syncs of over 450 ms also make a disk slow if each took longer than the gap before it.

**Failed attempts.** `report_no_slow_disk_for_stalls_of_background_work_whatever_the_period_of_a_throttle` refuted three versions: counting syncs from 150 ms, counting all from 450 ms, and counting those that the baseline
explains. A flush on a throttle with a long period gives exactly this pattern. A stall now counts only if no flush or merge has written for twice its duration.

**Limit.** A disk that alternates while its engine never pauses is found only by [its write pressure](throttled-disk-keeps-leaders.md).

**Test.** Two more cases of `report_a_slow_disk_only_after_several_slow_syncs`. On real processes, all 2,184 puts of the last 10 s succeeded (one run).
