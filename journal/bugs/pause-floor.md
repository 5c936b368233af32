# Paused clients kept a slow machine's queue above a second

**Found by** a model-run measurement of [600 nodes](../time-600-nodes.md) with 3,000 clients.

**How it showed.** With a zone down, a machine that had lost half of its cores queued for 0.3 to 3.3 s during 30 s. It received 2,200 to 4,400 requests/s, about half of them for no shard, and retransmitted 3,400 to 9,500 segments/s.
Its peers took up to 23 s to commit in the shards that they shared with it. Just before, it had served 7,400 operations/s, mostly relayed, with a queue of 100 ms.

**Cause.** A client pauses a late node for at most 4 s, and then tries it again. That alone allows 3,750 requests/s for five nodes, and each took seven to ten packets with its retransmissions.
By reading, two paths also bypassed the pause: pings, and calls that cannot fail at once, which went to the node whenever its follower was paused too, however briefly.

**Fix.** After an answer that has queued for 500 ms, each report of the node's congestion renews the pause, until 30 s after that answer. Meanwhile the client sends no probing ping, and prefers a follower that is less congested.
A longer fixed pause was not built, because it would also delay the return to a node that has recovered.

**Result.** In the next run, the worst machine's mean queue during two cuts was 118 and 151 ms, against 1,650. That run had other machines. Outages of single shards [remain](../time-600-nodes.md#what-stands-in-the-way).

**Tests.** `avoid_severely_congested_leader_while_reports_continue` and `extend_only_the_longest_pause_by_reports_and_for_a_limited_time`. The rules for pings and for a paused follower have no test of their own.
