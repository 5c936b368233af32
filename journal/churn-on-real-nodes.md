# Zone losses during churn, on real processes

**Question.** The simulator's `--churn` requires that a node's failure costs no tolerance of a zone's loss. Do 30 processes with real sockets, disks and scheduling agree?

The promise check already had the load, the probes of every shard and the history check, so this is one more of its scenarios. The benchmark's faults follow a fixed schedule, and cannot wait for a repair.
[The result](../docs/development/promise-check.md#zone-losses-during-churn) had no wait outside the exemptions. The runs found two other things.

**A proxy panicked** in a run on nine nodes. Concurrent status reads share one request, and the waiting ones were reported before the one that they waited for, although it had been removed first. The
driver mirrors the core's slot map, so their next IDs differed. The effects now have the order of the removals (`report_shared_reads_in_the_order_in_which_their_ids_are_released`). The simulator does not run the driver.

**The reference model reported a refusal as wrong.** A put above a delete marker returned version 126, and a concurrent relocation of an older version returned revision 127. A later completion named a blob that
this relocation had released, and was refused, as documented. Both orders of that round give the same listings, and the model had kept the first, in which the new record does not inherit the released blobs.
It now tries the order of the returned numbers first. It accepts the same rounds as before (`test_prefers_the_order_of_revisions`). The long run was not repeated.
