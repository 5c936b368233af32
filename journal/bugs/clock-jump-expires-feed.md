# A brief jump of two clocks erased the change feed

**Found by** an independent model-run test of the documented assumptions. Two clocks were two days ahead for 15 s, and all changes of a feed with a retention of one day were gone.

**Cause.** Trimming and reads measured age by the commit clock, which follows the median at once.

**Fix.** A change must also be that old by the Unix time that the shard time derives for request IDs. That follows the monotonic clock, and a forward step only after the outcome retention. It was replicated already, so no checkpoints were needed.

**Cost.** After a downtime, changes stay that much longer, for up to the outcome retention.

**Tests.** `keep_changes_during_and_after_a_brief_forward_step_of_all_clocks`.
