# A few stalled callers made a proxy refuse other reads

**Found by** a model-run review of [the budget for unread responses](unread-responses-end-proxy.md), which caused it.

**Symptom.** Five native callers of a proxy with 256 MiB stopped reading. After 70 s it still refused 81% of another caller's pipelined gets of 4 KB.

**Cause.** Beyond the budget each connection may hold only 16 KiB, and nothing closed the stalled ones.

**Fix.** While three quarters of the budget are in use, a connection that counts toward it is closed after 3 s in which its socket takes nothing. HTTP has [a similar rule](stalled-connections-deny-reads.md).
The same script then had all 6,400 gets served.

**Cost.** In that state a paused or very slow caller loses its connection and its unread responses. Other callers' reads can still be refused for those 3 s, or for as long as new connections stall.

**Test.** `close_stalled_queue_only_while_its_budget_is_nearly_exhausted`.
