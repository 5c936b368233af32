# A standby that had missed its removal kept a stalled node live

**Found by** the simulator, with seed 1307 shortly after [the check began to cover standbys](stalled-standby-removes-quorum.md).

**Symptom.** The engines of two nodes of one zone accepted no write. One never counted as down, so it received the other's replicas, and 12 shards were not repaired after 60 s.

**Cause.** It had an idle standby from an earlier outage, which never asks whether it is removed. That standby's membership listed a decommissioned node and the other stalled one, so a quorum seemed to need it.

**Fix.** While its node accepts no write, a standby exchanges heartbeats with its voters and asks whether it is removed, like one with entries.

**Cost.** One message per second from each standby to each voter, while the write pressure is 1 or more.

**Test.** `remove_standby_that_missed_its_removal_once_the_engine_accepts_no_write`. The seed passes with the fix enabled for that node during that fault.
