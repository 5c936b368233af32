# A busy front end accepted only a few connections per second

**Found by** a model-run review of the clients and front ends.

**Symptom.** 40 sequential callers sent batches to a node, which rejected none. When 200 more connected at once, as at a failover, the slowest took 7 to 21 s, and up to 157 got `retry_later`. An established caller needed 0.3 s.

**Cause.** The listener yielded before each connection. It shares a thread with requests, so each connection waited for a round of all their tasks.

**Fix.** The HTTP listeners, and a proxy's native one, accept 32 connections per round. A node's native listener is unchanged.

| New TLS callers, one run each on a busy machine | Before | After |
|---|---|---|
| 200 | The slowest took 19.5 s | 1.5 s |
| 1,200 | 877 timed out after 20 s | All succeeded within 2.1 s |

**Cost.** With the same batch on all listeners, the review's flood of immediate retries completed 20 to 30% fewer puts, probably because all of its callers were connected.

**Test.** `accept_one_batch_of_connections_per_poll`.
