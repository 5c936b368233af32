# Heartbeats prolonged a network slowdown

**Found by** an independent model-run test of limits. After 6 s at a tenth of the packet rate, 18 nodes had no leader for 30 s more.

**Cause.** A round trip above 4 s made every peer down, and only live peers counted toward the local delay. The heartbeat interval therefore fell from 120 to 50 ms when the queue was longest. The peers of a congested node never slowed down.

**Fix.** Every peer that echoes counts. Each link also carries at most eight heartbeats per round trip, down to one in 350 ms. That uses the whole round trip, so it holds for a peer that was added behind the queue.

**Cost.** A link is down from a round trip of about 3.3 s instead of 3.8 s.

**Test.** `send_fewer_heartbeats_the_longer_the_queue_is`.

## No echo crosses a growing queue

With that fix, writes still resumed only 9 to 16 s after the slowdown.

**Cause.** At a tenth of the rate, a packet that is sent t seconds into the slowdown leaves a queue at 4t, and a round trip has four queues. No echo arrived in time to show the delay, so each machine sent its usual 480 heartbeats/s for all 6 s, and filled its queue.

**Fix.** A node also compares the arrival times of a peer's heartbeats with their send times, which needs no echo. That delay spaces its heartbeats and dials, and extends the timeout of the connection at once, instead of at the next sweep.

**Result.** Heartbeats fall to 170/s in the second second and 70/s in the fourth. The queue peaks at 0.6 instead of 2.0 s, and writes resume after 3.6 to 4.2 s in two runs.

**Test.** `send_fewer_heartbeats_before_an_echo_has_crossed_a_growing_queue`. The socket's timeout has no test of its own.
