# Answers that a partition had delayed slowed the next failover

**Found by** an independent model-run test of faults. In repeated partitions of a proxy from a zone, 5 to 18 puts per run timed out.

**Cause.** A late answer became the zone's distance, and suspicion takes four round trips.

**Fix.** An answer that took 100 ms or more is no sample of the distance if its node was suspect while the request was outstanding.

**Cost.** A distant zone whose nodes become suspect at first is measured from later answers.

**Tests.** `suspect_leader_promptly_after_partition_has_delayed_its_only_answer`, which fails without the fix.
