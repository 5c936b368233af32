# A worker's report outgrew its frame

**Found by** an independent model-run test of the limits. A worker that led 2,000 shards with boundaries of 1,024 bytes sent reports of 4.6 MB. The
controller refused them, and counted the node as down.

**Cause.** One report held every descriptor that the worker leads.

**Fix.** A report holds at most 512 shards. The controller already accepts several reports per node, so no format changes.

**Not changed.** The client still sends a request of any size. `FilterGarbage`, which grows with each recreated bucket, was not tried.

**Test.** `fit_each_part_of_a_report_in_a_frame`.
