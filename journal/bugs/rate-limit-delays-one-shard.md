# A rate limit delayed both links of a shard, and moved no leader

**Found by** the promise check's `congest_network` on nine nodes: three shards took no write for 14 s.

**Cause.** The load sends bursts of 20 MB to four shards. Behind the limit, a burst stays in the connections of those shards' voters for many seconds, while idle connections pass. The limited node led 32 shards
with six peers. Exactly the three shards whose followers were nodes 3 and 7 stalled, and both of those nodes led a shard with a backlog for it. A node was lossy only if over three quarters of its links were late, so it kept its leaders.
On three nodes, the same two links are all of them.

**Fix.** A node is also lossy while its links to both other voters of one of its shards are late. The lower threshold, at which a node stops blaming its peers, counts in the same way. Each shard's voters thus judge each other
as a cluster of three does: one late link moves no leader, and neither do three. Only probes count, because random loss on two of many links is common. No rule of quorums reads this.

**Rejected.** A follower could end its support for a peer whose link is late. With a single late link it would then ignore a leader that it cannot replace, and relay nothing.

**Cost.** The node loses all its leaders, not only those of that shard. A healthy node does too, if both other voters of one of its shards are rate-limited. No format changes.

**Result.** The scenario's limit of 1,000 KiB/s on one zone of nine nodes, twelve times, each with a burst 1.5 s after the limit began. In these runs with the fix, only limited nodes became lossy.

| The time until every shard was written | Median | Over 6 s | Longest |
|---|--:|--:|--:|
| Before | 4.4 s | 4 | **13.8 s** |
| After | 3.0 s | 0 | 5.3 s |

[The slow detection on three nodes](late-answers-end-suspicion.md#results) is a different case, and remains.

**Review.** A model-run test limited two of nine nodes, in different zones, to 300 KiB/s for 16 s, 15 times with the fix and 15 times at `14c4605`. With the fix, a healthy node became lossy in every
round, up to four times. No shard without a limited voter paused for over 0.7 s. The longest pause of a shard with one limited voter was 11.5 s with the fix and 13.8 s without, so two limits
can still exceed 10 s. With seven nodes limited, all nine became lossy, and every shard was writable 3.2 s after the limits ended. With one zone limited, only its nodes did. Starved processors made none lossy, also during a zone's outage.

**Tests.** `move_leader_whose_links_to_both_followers_are_delayed_although_most_links_are_not` failed before. `keep_leader_while_one_link_or_every_link_of_its_shard_is_delayed` checks the other side.
