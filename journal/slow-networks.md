# Slow, lossy and partly connected networks

## Problem

With 300 ms of round trip between zones, no operation succeeded: support lasted a fixed 500 ms, and a leader without a lease served nothing. With 20 to 60% loss in one zone, 12 to 17 of 48 shards were not writable within 10 s. On 600 virtual machines, those that lost time to their hosts won up to 1,505 elections for 128 leaders.

Unless stated, figures are single runs on a machine shared with other work.

## How long support lasts

| Option | Restart waits | Why not |
|---|---|---|
| Longer support for everyone | As long | Failover on a quiet network takes as long too |
| Support follows the delay, up to 4 s | 5 s, always | Every restart pays for the worst network |
| The same, with the longest grant stored first | 650 ms, usually | A sync in the path of heartbeats, and an old disk forgets the grant |
| The epoch follows the delay; each promise stays at 500 ms | 650 ms | Chosen. Above 300 ms of round trip, a read costs one more round trip |

Only the last was built. It separates two things that one constant had done: how long a follower stays loyal, on which no answer depends, and how long it has promised to.

## Confirming a read

The ReadIndex of raft-rs holds its response until the follower's log is synced, so we use a message of our own. We considered two orders. Evaluating first and holding the answer keeps large scan results in memory for a round trip. Confirming first makes every write take two. Writes now use the first order and everything else the second. At 600 ms, the p99 of writes and of lookups is 1.21 s in most seconds: one round trip from the client and one between replicas.

A first version requested a round at every tick while any request was in progress, 13 rounds where one was needed.

The simulator finds a skipped confirmation after 3 seeds. It did not find the use of a round that started before the request in 400, because an election rarely fits into that window. A scripted scenario covers that case.

## What went wrong

- **A repeated echo counted as a recovery.** A node that can only send repeats its last echo. Each repetition looked like a survived silence and doubled the timeout, so failover from such a node exceeded a second. Only an echo that advances counts now.
- **A deposed leader cancelled its own replacement.** Once a leader without a lease kept sending, each append turned a pre-candidate back into a follower, and a hung disk never failed over. A follower now ignores a leader that it does not support during its first campaigns, if it has a quorum without that leader. Ignoring it for good would deadlock where only that leader has the latest entries.
- **Remembering local loss for 10 s.** So that loss everywhere causes no election when it ends, a node that had been lossy kept supporting lossy peers. With loss in one zone after another, the second and third were writable after 4.6 and 3.2 s. Only loss that both sides share is remembered now: 1.9 and 2.4 s (on six nodes instead of three).
- **Spreading the return of leaders also spread their flight** from a slow disk, to 8.3 s.

## Loss

Loss must lengthen the failure timeout, or the only remaining quorum would flap. It must also move leaders, because TCP barely works at 20%. So it is a separate signal. A lossy link does not say which end is at fault, but a node knows when nearly all its links are lossy, and announces that. A transfer needs several messages over the lossy link, so peers end their support instead and elect among themselves. Gaps are counted, and not lost heartbeats, so that an outage does not look like loss afterwards.

Congestion is different: removing all leaders of the busiest node would overload the next. Its leaders transfer one at a time, until its queue is short.

## Pauses

A node that resumed after a pause found all support expired, campaigned everywhere, and with a zone down won. Time in which the liveness thread is overdue no longer counts against peers, and a leader that can still serve refuses pre-votes of its own term. In the scenario with six pauses of 800 ms and a zone down, no election remains. With all zones up, the paused node loses a leader twice and then stays without it, because each failure quadruples the delay of the return.

## Syncs of 750 ms

The last leader left the slow zone after 5.5 s: 2.25 s for three syncs, 1.6 s for 16 paced transfers, and 1.5 s for the last one's writes. Two such syncs now suffice, and the transfers start together.

## Partial partitions

Moving leaders to the zone that reaches both others would triple its load, and would not help a client whose own link is cut. A follower relays the request instead. A duplicated frame could be rejected while its twin commits, which would report an executed write as refused, so the leader accepts each relay ID once per incarnation.

## A node at its packet limit

In the simulator, with 30 nodes, 1,500 clients and two machines at half speed, which are nearly saturated before the cut. The figures are the success rates of the cut's last five seconds, for two seeds, after 15 s of load.

| A node sheds leaders from | Success | Every shard writable after |
|---|---|---|
| Never | 58 to 79% | 12.2 s; never |
| 100 ms for 500 ms | 73 to 89% | 1.5 s; 1.4 s |
| 50 ms for 200 ms (chosen) | 70 to 90% | 2.1 s; 2.5 s |
| 15 ms for 200 ms, held for 3 s | 65 to 89% | 1.2 s; 1.4 s |

With only 3 s before the cut, 100 ms gave 2.7 s and never, and 40 ms gave 1.6 and 3.2 s. No threshold prevents the queue: a redirect costs the node as many packets as a lookup, and each client asks it only every few seconds. Such a node needs fewer leaders before the cut, which takes a planner that knows [each node's speed](core-speed.md).

On 600 real nodes, shedding during a zone outage did harm: transfers timed out over a queue of seconds, and left up to 340 of one machine's 384 replicas without a leader. The last two voters of a shard now keep their leader once the queue exceeds 300 ms or drops packets.

We first let survived silences raise the timeout up to 4 s. The slowest of 1,600 links decides when every shard is writable, so they now raise it to 1.2 s at most.
