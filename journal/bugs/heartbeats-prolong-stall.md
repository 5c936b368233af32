# Heartbeats prolonged a network slowdown

**Found by** an independent model-run test of limits. After 6 s at a tenth of the packet rate, 18 nodes had no leader for 30 s more.

**Cause.** A round trip above 4 s made every peer down, and only live peers counted toward the local delay. The heartbeat interval therefore fell from 120 to 50 ms when the queue was longest. The peers of a congested node never slowed down.

**Fix.** Every peer that echoes counts. Each link also carries at most eight heartbeats per round trip, down to one in 350 ms. That uses the whole round trip, so it holds for a peer that was added behind the queue.

**Cost.** A link is down from a round trip of about 3.3 s instead of 3.8 s.

**Test.** `send_fewer_heartbeats_the_longer_the_queue_is`.
