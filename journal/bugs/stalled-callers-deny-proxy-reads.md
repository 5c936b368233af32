# A few stalled callers made a proxy refuse other reads

**Found by** a model-run review of [the budget for unread responses](unread-responses-end-proxy.md), which caused it.

**Symptom.** Five native callers of a proxy with 256 MiB stopped reading. After 70 s it still refused 81% of another caller's pipelined gets of 4 KB.

**Cause.** Beyond the budget each connection may hold only 16 KiB, and nothing closed the stalled ones.

**Fix.** While three quarters of the budget are in use, a connection that counts toward it is closed after 3 s in which the caller's host acknowledges less than 256 KiB. HTTP has [a similar rule](stalled-connections-deny-reads.md).
The same script then had all 6,400 gets served.

**First attempt.** Progress meant that the socket accepted a write. [As over HTTP](slow-readers-closed-as-stalled.md), that closed callers who read 300 KiB/s.

**Cost.** In that state a paused or very slow caller loses its connection and its unread responses. Other callers' reads can still be refused for 6 s, or for as long as slow readers or newly stalled connections fill the budget.

**Test.** `close_stalled_queue_only_while_its_budget_is_nearly_exhausted`.
