# Other traffic closed the send windows

**Found by** a model-run measurement of [600 nodes](../time-600-nodes.md), and on three nodes by a model-run overload of listings. Release 0.4.0 has no send window, and so not this bug.

**How it showed.** While the survivors' networks were full, hundreds of shards acknowledged no write for 5 to 25 s. On their machines a lookup took 0.3 to 0.4 s and a write 1.0 to 1.6 s, with single commits of 15 s.
Confirmation rounds share the connection of the appends but not their window, which rules out TCP, the disks and the clients. On three nodes, worker rounds of tens of milliseconds stopped shards for 6 and 14 s.

**Cause.** Every late marker shrank the window, whatever it had waited for. Only a steady delay became the base latency: that took three late markers in a row at 4 KiB, and one early marker undid it.
A delay that varied around the target therefore kept a link at a few KiB per round trip. The streams of a link get equal shares, so its busiest shards fell furthest behind.

**Fix.** The window has a [floor](../window-floor.md), from the time that the link's own bytes take at the bottleneck.

**Tests.** The three `keep_share_of_bottleneck_` tests and `bound_shared_queue_during_and_after_other_traffic`, on the window's model. A scenario of three nodes with 300 kB/s behind a varying delay passed without the floor too, and is not kept.
