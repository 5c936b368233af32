# In Go, a health check aborted a large read on a slow link

**Found by** an independent model-run test of [one choice of endpoint](../one-endpoint-choice.md), which introduced it. No release has it.

**Symptom.** A waiting `ReadChanges` with a page of 2.9 MB, through a `tbf` queue to three nodes with TLS. One run each, cancelled after 45 s:

| Link and its queue | Endpoints | Before that change | With it | With this fix |
|---|--:|--:|--:|--:|
| 2 Mbit/s, 0.2 s | 3 | 12.3 s | Failed | 12.5 s |
| 2 Mbit/s, 0.2 s | 1 | | 16.8 s | 12.5 s |
| 1 Mbit/s, 1 s | 3 | 24.4 s | Failed | 24.6 s |
| 1 Mbit/s, 1 s | 1 | | Failed | 24.5 s |

**Cause.** The check shares the read's connection, so its response was queued behind the page. A check on a new connection passed, and the read restarted there, every time.

**Fix.** The client counts the bytes that each connection receives. A check that times out while bytes arrive has not failed. A hung server sends none, and one that is cut off answers the check.

**Elsewhere.** Python checks on another connection, and only while no byte arrives. It finished each of these reads in one attempt's time.

An older form: a get that timed out behind the page closed the connection as silent. At 0.7 Mbit/s with a queue of 1.5 to 2.1 s, 2 of 6 reads beside gets failed. None of 6 did once a connection that had received 4 KiB during the attempt no longer counted as silent.
Counting any byte was wrong, because the responses to health checks then hid a silent stream.

**Tests.** `TestFinishAReadWhoseResponseDelaysTheHealthCheck` and `TestFinishAReadWhoseResponseDelaysOtherCalls`. Each fails without its fix.
