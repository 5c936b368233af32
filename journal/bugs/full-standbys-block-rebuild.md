# Full standbys blocked the rebuild that would empty them

**Found by** an independent model-run test of faults, on real processes.

**Symptom.** After a zone and one more node were lost, 9 of 36 shards refused every write for 90 s, while their rebuilds stayed planned.

**Cause.** The planner's directive reaches the leader as a request, and admission took it for a user's write. Full standbys reject every write, and release entries only after the rebuild.

**Fix.** Reconfigurations and the controller's placement requests are exempt from the write pressure and the write window. They still count toward the memory budget of reads, so they stay bounded.

**Elsewhere.** The same exemption covers reports and operators' commands while the controller's own standby is full, and cancellations, splits and preference changes on a leader under write pressure. The test fills the standby by its disk, not by load.

**Cost.** A few small entries are written beyond the limit.

**Test.** `start_rebuild_while_standby_has_no_room`. The move was rejected as overloaded.
