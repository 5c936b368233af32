# The asyncio and Go clients never failed over if their callers cancelled

**Found by** an independent model-run test of the clients.

**Symptom.** With every put cancelled after 0.8 or 1 s, none succeeded in the 25 s for which the client's node was cut off. In asyncio, the same held for a paused node.

**Cause.** The caller's task or goroutine updated the choice of endpoint when its attempt returned. A node that is cut off answers after 2 s, when no caller waited any more.

**Fix.** The connection reports each attempt when it ends, to the client's [one choice of endpoint](../one-endpoint-choice.md).

**Tests.** `test_leave_a_silent_stream_although_callers_cancel`, `TestFailOverAlthoughCallersCancel` and `tools/failover`.
