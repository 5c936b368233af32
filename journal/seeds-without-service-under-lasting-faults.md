# Three seeds have no service for 10 s under lasting faults (open)

**Found by** the simulator. Of seeds 0 to 9,999 at `238b642`, these and [three others](needless-suspension-blocks-standbys.md) fail. The observations are from the traces.
No fix was attempted, and the only tests are the seeds on that commit.

| Seed | Faults | Observation |
|---|---|---|
| 4133 | One voter is cut off, and then the leader's engine accepts no write | A new leader served after 2.5 s. The client did not reach it: it sent the request to both failed voters, and a relay through the stalled one took 3 s to fail |
| 5609 | 60% packet loss at one of three nodes | One shard's new leader was elected after 4 s, and applied its first entry 2.4 s later. The client's last attempts timed out |
| 7203 | Four of the nodes have failed, and a voter restarts about 3 s after its promotion | It waits for the shard's failed voter, and the shard has no leader. This may be a [listed wait](../docs/guarantees.md#when-a-shard-waits), which that phase does not allow |
