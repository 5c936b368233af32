# A send window for each peer link

**Problem.** Each worker had one FIFO per peer, of 16 MiB plus the socket's buffer, and each shard could put 64 MiB into it. After a burst of writes to one shard over a link of 1 MB/s, a zone's loss left all 11 other
shards without a write for 17 to 20 s. The simulator charged one packet per frame, so it could not show this. With a byte rate and a bounded queue per link, 4 of 20 `--backlog` seeds failed.

**Decision.** Control messages leave at once. Data passes a window that is sized by time, and waits in a fair queue. [peer-links.md](../docs/design/peer-links.md) has the rules.

## Options

| Option | Verdict |
|---|---|
| Priority in the server's queue | Not built. The socket's buffer and the router's queue stay in front, and the simulator does not run that code |
| A second connection for control messages | Not built. It doubles connections and acknowledgement packets, shares the router's queue, and does nothing for the small appends of other shards |
| `TCP_NOTSENT_LOWAT` or `SIOCOUTQ` | Not built. Neither sees a proxy or a slow reader, nor runs in the simulator |
| Raft's acknowledgements as the window's clock | Not built. They include the follower's sync, and relayed answers have none |
| A new acknowledgement frame | Not built. It would work only after `admin upgrade` |
| **Probes as markers** | Every release returns a probe's `tick` unchanged, so it can carry an offset. The response waits for another frame unless half of the window is in use |

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| A target from the heartbeats' round trip alone | By calculation, a delay that only frames have shrinks the window to one message per round trip | A latency that remains with the smallest window becomes the base |
| One such sample sets the base | Eight links on one bottleneck of 1 MB/s took each other's queue for their base: 691 ms of queue | Three consecutive samples: 179 ms |
| Fair shares, with the lag limits in bytes | 1 of 100 `--backlog` seeds failed. Three shards were each under 2 MiB behind, got no tail, and shared 490 kB/s | A follower whose link delays 128 KiB for a second is lagging: 0 of 300 |
| Probes as control messages, and the sender reports its queue's age | A node with a limit on inbound traffic kept leaders in 6 of 8 runs of `rate_limit_near_load.py`, against 0 of 4 for 0.4.0. Gaps were 4.4 to 6.5 s, against 2.6 to 5.1 s | Probes wait behind data again, for at most 1.6 s. It then lost them in 10 of 10 runs, with gaps of 1.4 to 5.3 s |
| Whole snapshot chunks at version 6 | Puts to two idle shards took 4.3 s at 200 kB/s | Chunks follow the window until fragments are enabled |
| Backoff of heartbeats to every follower | A scenario with a waiver failed, probably because the follower's first answer after its rollback check came later | No backoff while a follower is unbound |

## Measurements

Four cores of a busy machine. "After" also has that day's changes to elections and clients, and predates the delay of probes.

| | 0.4.0 | After |
|---|---|---|
| Longest gap of the other shards behind the backlog above | 17 to 20 s (the finder's runs) | 0.7 s (2 runs) |
| `zone-loss.toml` without disk limits, three nodes, 14 s: CPU per operation, 3 runs each | 62.0, 57.2, 56.9 µs | 56.3, 53.5, 58.5 µs |
| The same: packets per operation | 1.95, 2.06, 2.04 | 2.10, 2.12, 1.92 |
| `congestion.toml`: packets per operation; rejected | 7.50; 767 (1 run) | 7.49 and 7.51; 533 and 433 |
| The same: longest outage of a shard | 1.5 s | 3.7 and 1.5 s |
| `long-round-trip.toml` with 120 ms, records of 2 kB and 24,000 operations/s: write p99 in the first second; later | 251 ms; 249 to 259 ms (1 run) | 506 ms; 248 to 252 ms (1 run) |

In the model of `window.rs`, a link is over 90% used from 0.1 to 100 MB/s and from 1 to 300 ms, and a steady load of up to 10 MB/s on a short link requests no packet. 600 nodes and `production.toml` were not measured.

## Costs and limits

- A burst on a long link takes a few round trips to open the window, as TCP does after an idle period.
- Data that is in transit when the rate falls stays in front: about 100 ms of the old rate. From 10 to 0.5 MB/s, the model's queue peaks at 1 s.
- A worker's link keeps 4 to 16 KiB in transit at any rate. Six links on 30 kB/s queue for up to 3.3 s in the model.
- A marker's latency includes the queue of the other direction, so a saturated direction can slow the opposite one.
- A delay of 500 ms that heartbeats do not show takes about 10 s to learn, and leaves 79% of the rate.

## What could not be deleted

`probe_gap_count` and `count_voter_gaps` looked like compensation for the FIFO. They are also the only sign of a rate limit that heartbeats pass, as the fourth failed attempt shows.
The rules that suppress heartbeats beside paced appends concern the repair queue, which is in front of the link.
