# Failover with slow disks, gray failures and restarts

All figures are single runs on a machine shared with other work, on 9 nodes with 20,000 objects each and shortened schedules. They show the direction of each change. `docs/performance.md` has the figures from an idle machine.

## A zone loss while every quorum has a 300 ms sync

`retry-storm.toml`; the time until every shard has acknowledged a probe. The target is 4 s.

| Commit | Change | All shards writable |
|---|---|---|
| `d8551f2` | | 15.5 s |
| `f8069fe` | 1,024 appends in flight instead of 16 | 5.3 s |
| `1d36e5b` | Election syncs overlap | 3.6 s |

Other commits landed between these rows, among them the first fair admission, so the gains are not isolated.

**The append window.** We first suspected elections, but leaders were in place after about 5 s. A write waits for up to two syncs, 600 ms. With 16 appends in flight, it first waited that long again for a slot, and so outlasted all three attempts of 250 ms. The window had been sized for bytes, when entries are in fact small and many. Catch-up now has its own byte limit.

**Syncs in sequence.** raft-rs holds every message of a non-leader until its writes are synced, and we had refused to campaign with any write unsynced, for a whole campaign timeout. Now:

- A follower campaigns while the dead leader's last entries are syncing. Its request leaves once they are durable.
- Pre-vote responses do not wait.
- The vote request leaves beside the candidate's own vote, and responses are counted once that is synced.

Sending the pre-vote before the entries were durable broke the test of safety rule 5, so we kept that wait. Review then found that a replica rebuilt from a snapshot treats retained entries as durable; its requests wait too.

## Slow disks

Ranking by the latest sync latency lets one stall of an idle node move its leaders, because the estimate decays per sync and an idle node syncs once a second. A disk is instead slow after three consecutive syncs above 100 ms, and for 10 s afterwards. Leaders move only if two live voters are fast: with one zone down, every quorum includes the slow disk anyway.

The first transfers held all requests until the last write had committed, which raised lookup p99 to 635 ms while leaders left a slow zone. Serving reads until the transfer is ordered brought it to 22 ms.

`gray-failures.toml` at `36387a1` failed no operation out of 7.0 million:

| Fault | All shards writable |
|---|---|
| 300 ms syncs on one node | 0.63 s |
| A hung disk on one node | 2.1 s |
| One zone can receive but not send | 0.55 s |
| Two zones cut from each other | 0.16 s |

Its 194 elections were 130 transfers and 64 others, one for each shard led by the hung node or the cut zone. The hung disk costs 1.5 s of stall timeout plus 0.5 s of support. That timeout cannot go much lower while a 300 ms sync must cause no election.

## Restarts

SIGTERM marks the node as draining in its heartbeats, which ranks it last everywhere, so the same code moves its leaders away and keeps others from arriving. `rolling-restart.toml` at `36387a1` failed no operation out of 4.1 million, and no shard waited longer than the probe interval.

## The election storm, reproduced

We removed two defenses from `b1533fe` and ran the first 45 s of `retry-storm.toml` once each. The zone loss orphans 72 shards.

- **Heartbeats that do not wait for the disk.** Removed by shortening support by the peer's sync latency, which models a heartbeat that queues behind a sync.
- **Campaign timeouts that follow sync latency.** Removed by a fixed 150 ms, with no backoff and no wait for an unsynced vote.

| Defenses | Elections other than transfers | Successes from 25 to 40 s | All shards writable |
|---|---|---|---|
| Neither | 457 | 26% | 20.5 s |
| Only the timeouts | 208 | 36% | 20.6 s |
| Only the heartbeats | 74 | 50% | 20.5 s |
| Both | 73 | 92% | 3.3 s |

20.5 s is when the disks recover: without either defense, some shards never commit while the fault lasts. The two fail differently. Heartbeats behind the disk depose working leaders again and again. A fixed timeout restarts each election before its votes are synced, so no one wins and the election count looks normal. An election count alone would miss it. No variant gave a wrong answer.

## The sync that a new segment cost

With 300 ms syncs, leaders were in place 1.2 s after the zone loss, yet the last shard acknowledged a probe only after 3.8 to 4.2 s. We suspected split votes. A trace showed a sync of 610 ms every 2.5 s on every node: a new log segment synced its directory, and then its first batch. A write behind it outlasts all three attempts, on either node of the quorum.

The two syncs now overlap. Either may survive a crash alone: a name without contents is an empty last segment, and contents without the name are in a missing or released file. In the next run, which also had the new engine, every shard was writable after 3.1 s, and timeouts from 23 to 40 s fell from 2,000–10,000 per second to 0–700. Larger segments would only have made the stall rarer.

## Transfers when all disks become slow

`slow-fsync.toml` failed 0.37% of its operations. With a reported base delay, 0.16 to 0.35% still failed. The first node to count three slow syncs saw two peers that were not flagged yet, and ordered 3 to 5 transfers, which paused a shard for 3 s. A transfer from a slow disk now also needs the target's current latency to be low. In three runs that left 0 or 1 transfers and a longest outage of 1.95 s, but 0.32 to 0.38% still failed, all in the first 2 s. So the transfers were not the cause, which is unknown. The scripted test rejects no write; on a real cluster the write window may shrink before the base delay is known.

Not tried: on 120 separate virtual machines, leaders that returned to a zone raised p99 to 800 ms for 1.5 s, while all clients connected to its nodes at once. A ramp per receiving node might hide that.
