# Immediate retries behind a long queue

The entry node has since been [replaced](../application-retries.md), and the tests named here now use application retries.

Found by the project's own benchmark. In `congestion-immediate.toml`, throughput fell to zero and stayed there after the overload.
The first two attempts made it recover by itself, and [the third](#the-fix-one-connection) removed the seconds without a success.

## Cause and first attempt

Immediate retries may not wait, so only Nagle's algorithm limits their packets, and the queue is proportional to the connections
in use. With 4,860 connections it held 36,000 packets, a round trip of 6 s. An operation needs two round trips within 2 s.

Each zone has a replica of every shard. From late answers of two zones until a timely one, such a client now sends everything to
one zone, whose followers relay it. No attempt is delayed or dropped. One run each, on a busy machine:

| Attempt | Seconds without a success |
|---|---|
| Nagle's algorithm at the nodes too | 27 |
| And one zone | 20. Suspicion spread the requests over all zones again |
| And starting once the window is full, with fewer heartbeats and frames | 8 |
| And no suspicion for 2 s | 3 |
| And holding responses until the connection's next request | 3, and a fifth of the later throughput; removed |
| Kept: a timely answer ends it, and suspicion waits 5 s | 4. The earlier attempts also relayed on a healthy network |

## Result

Three runs of `7ecefc1` on four cores of a quiet machine, without a violation. Of the header:

| Expectation | Result |
|---|---|
| Normal within 5 s | Met. `a15339d` had no success 7 s after the overload |
| Throughput above 80% of its best | **Missed.** 3 or 4 s of none, then rising to between 8,100 and 9,400 of 10,800 operations/s |
| Under 1% time out | **Missed:** 64 to 66%, from 94% |

The cost falls on clients with immediate retries: if the chosen zone fails meanwhile, they fail over after 5 s.
Test: `send_immediate_calls_through_one_node_until_an_answer_is_timely`.

## What remained

The round trip passes TCP's retransmission timeout within 0.3 s, and the needless copies and their acknowledgements take seconds to
drain. The queue peaks at 9,000 packets, and settles at 3,100. Clients that always used one zone peaked at 5,100 and had no second
without a success, but they would relay two thirds of all requests on a healthy network. One connection per client would need relays
over two hops. Only the workload shows this: the client tests' network model has no Nagle's algorithm.

## A second attempt

TCP repeated about 6,500 segments in the surge: two for each direction of 1,620 connections, until its first long sample. Linux lets a socket lower its
retransmission timeout, but not raise it. The peak therefore follows the connections in use, and nothing succeeds above about 6,500 packets.
Runs on a machine with a load average over 100, most with frames three times the shared delay apart:

| Attempt | Runs | Seconds without a success | Peak queue |
|---|--:|---|---|
| None | 1 | 4 | |
| Only an idle client's timely answer ends the use of one zone; the nodes use Nagle's algorithm from the first relay | 2 | 2 and 4 | 8,200 and 9,600 |
| And one zone as soon as a second request finds the first unanswered | 4 | 1 to 3 | 7,300 to 8,300 |
| And that zone is the one of the unanswered request; with and without the nodes' rule, and frames 36 ms apart | 8 | None in seven, with 33 or more successes in the worst second; 1 in the other | 5,400 to 7,000 |

The last variant nearly meets the requirement, but **was not kept**. An unanswered request more often means that its zone has failed, and the client would then send all
its calls there for 5 s. Only a request to another zone tells the two apart, and that fourth connection is the difference between the last two rows.
Not tried: telling them apart by a jump in the client's own request rate. Even the last variant timed out 36 to 52% of the operations.

## The fix: one connection

The client now sends everything to one node. A node without a replica passes the request to a live voter, which relays it if it does not lead (`IndirectRequest`, from cluster version 6 on). Nodes of one zone exchange no
heartbeats, so the second hop is needed. No attempt is delayed or dropped, and the workload is unchanged. The queue peaks at 3,000 packets instead of 8,400, and settles at 630.

| Variant | Runs | Seconds without a success | Timed out |
|---|--:|--:|--:|
| One zone | 2 | 3 and 4 | 58 and 60% |
| Always one node | 4 | 0 | 0.1 to 0.9% |
| One zone once the node's answer reports no queue | 3 | 0 | 8 to 12% |
| Kept: only if that answer took under 200 ms, or the request left 1 s after the choice | 3 | 0 | 1.7 to 4.2% |

The second variant would meet the header's 1%, but late answers also come from busy processors, which longer relays load further. With too few cores, it timed out 29% of `short-timeouts.toml` against 7% before.
The third had 6% against 4%, side by side on a busy machine.

The client also returns to one zone if the node is congested, or cannot reach a shard, as in a large cluster or before `admin upgrade`. There the earlier figures still apply. If the node becomes suspect, the client
chooses one in another zone, because each further node of a failed zone would take another 5 s.

**Still missed.** The header's 1% of timeouts, nearly all in the surge's first three seconds, of which the first serves 63 to 80% of its operations.

**Tests.** `test_immediate_retries_leave_no_second_without_a_success` was the expected failure. Also `write_and_read_through_node_without_replica`, `leave_the_entry_node_if_it_is_congested_or_reports_no_queue` and
`move_immediate_calls_to_another_zone_once_the_entry_node_is_suspect`.

**A regression.** The rule that leaves a relaying follower which answers only later requests (`ece9433`) also applied to the entry node, whose answers overtake each other. Retries spread over all connections, and two runs had seven or eight
seconds without a success. The rule now skips immediate retries while there is an entry node. Test: `keep_retries_at_the_entry_node_although_its_answers_overtake_each_other`.

## Larger clusters

The simulator's `congestion` example now has a surge, immediate retries and Nagle's algorithm. It has one queue per machine, and no spurious retransmissions. Each node had 60 clients and 2,000 packets/s, and
96 operations/s that rose twelvefold (`--shard-rate 6 --packet-rate 2000 --message-us 0 --surge-factor 12 --immediate-retries`). One seed:

| Nodes | Surge | Successes in its fifth second, over the normal load | After it |
|--:|--:|--:|---|
| 9 | 8 s | 950% | Normal in the fifth second |
| 18 | 5 s | 30% | Normal in the seventh second, after a surge of 4 s |
| 36 | 8 s | 3% | No recovery in 8 s: 2 of 3,456 operations succeed in the last, and the queues are full |

**Cause.** The queue is proportional to the connections in use. Counters in the simulator showed three rules that raised their number with the cluster's size:

- One timely answer ended the use of the entry node. Some node always has an empty queue, so a third of the clients spread their requests again in each second.
- The fallback used a whole zone, which is a third of all nodes.
- Calls for a congested leader, or a congested entry node, went to followers on further connections.

**Fix.** The fallback to one zone is removed, and no rule counts nodes.

- Only the entry node's answer ends its use, and only if the node also reports no queue to its peers. A congested entry node is replaced.
- Once the entry node has failed to reach a shard, calls may go to their leaders, on as many connections as the window's size, rounded up, while the round trip is under 300 ms.
- Every other attempt goes to the entry node at once, and fails with `retry_later` if that cannot relay it. No attempt is delayed or dropped.

Longer relays were rejected: a node's peers are its neighbors on a ring, so the hops would grow with the cluster too.

**Results.** One run each, on a machine with a load average over 100. The real nodes ran `congestion-immediate.toml`; 27 of them had 18 clients and 40 operations/s each, and shared 24,000 packets/s.

| Cluster | Before | After |
|---|---|---|
| 27 real nodes; 1,080 operations/s, and 12,960 in the surge | 3 s without a success, at most 1,600 later in the surge; 83% timed out | At least 3,700 per second, then about 9,000; 9% timed out; normal within 2 s |
| 36 simulated nodes | 3% of the normal load, and no recovery | At least 139%, then over 500%; no timeouts in the third second after it |
| 108 simulated nodes | Not run | At least 82%, then 240%; no timeouts in the fourth second after it |
| Nine real nodes | 2 to 4% timed out | 2% |
| Nine real nodes of release 0.2.0, which relay over one hop | 3 or 4 s without a success | At least 368 per second, rising to 3,000 |

**Failed attempts.**

| Attempt | Result |
|---|---|
| Limit the connections, and keep the old exit | 12% of the normal load on 36 simulated nodes |
| One direct connection from 2 s on, without a refusal and whatever the round trip | Nine real nodes fell from 10,800 to 2,000 to 6,600 operations/s. Hence both conditions |
| An idle client makes its next leader the entry node | No gain; removed |

**What remains.** 600 nodes were not run. There the entry node reaches few shards, so throughput in the surge rests on the direct connections, and falls to the entry node's share while the round trip exceeds 300 ms.
A network that the normal load alone fills recovers slowly or not at all: every operation then takes over three attempts, and those keep the queue.
18 real nodes on 12,000 packets/s, which use over 11,000 before the surge, needed 14 s to return to normal. Without the fix, they still completed only three quarters of the load by then. Nine simulated nodes with 900 packets/s each stay at a sixth of the normal load, and at a ninth without the fix.
The last two failed attempts above were aimed at this. `known_issue_keep_timing_out_after_immediate_retries_on_a_full_network` is the expected failure.

**Tests.** `keep_serving_immediate_retries_on_18_nodes` was the expected failure. Also `keep_the_entry_node_after_a_timely_answer_that_reports_a_queue` and `limit_the_connections_in_use_while_the_entry_node_refuses_relays`.
