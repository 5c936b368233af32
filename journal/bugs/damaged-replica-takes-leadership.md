# Leadership returned to a replica that could not read its rows

**Found by** an independent model-run test of storage. A node restarted without one table, got its shard back, and failed requests for 17 to 19 s
although two replicas were intact.

**Cause.** Heartbeats did not count row repair as repair, and nothing moved a leader away from damage.

**Fix.** A node with damaged rows reports that it is repairing, so it gets no optional transfer. A leader whose own damage has lasted 250 ms ranks itself below
the other voters, except slow or lossy ones. Rows that no voter has count for neither, because no transfer would help.

**Elsewhere.** Elections still ignore damage: the damaged replica may have the only current log. If it wins, it transfers the shard like any damaged leader.

**Cost.** Damage in one shard delays the return of all leaders to its node. The heartbeat's format is unchanged.

**Test.** `move_leadership_to_an_intact_replica_until_the_repair_ends`.
