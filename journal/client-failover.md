# Client failover

## Problem

A zone that loses power sends no RST. The nodes replace its leaders when support expires, after about 400 ms. The client must find the new leaders as quickly, without treating a slow disk as a failure, and without reporting a write as not executed while a copy of it can still commit.

## Options

Only the chosen design was built. The figures for the others are calculated from the workloads' settings (500 ms per attempt, 300 ms fsync in a storm).

| Option | First request to the successor | Drawback |
|---|---|---|
| Wait for the attempt timeout | 500 ms plus up to 50 ms of backoff | Uses one attempt of every affected request. With the default timeout it takes 1 s |
| Hedge each request after a fixed delay | That delay | Any delay below 300 ms duplicates every write to a slow disk, which adds load during overload |
| `TCP_USER_TIMEOUT` | That timeout | The kernel of a paused process still acknowledges, and the simulator cannot run it |
| Constant heartbeats from clients | One heartbeat timeout | 3,000 clients × 10 per second is 30,000 messages/s per node, three times its target operation rate |
| **Ping on silence** | 250 ms | Needs round trips below 150 ms |

## Choice

[Client flow control](client-flow-control.md) later replaced the fixed times below, the polling hops and the discarding of late answers.

Any response proves that a node is alive, so a busy connection carries no pings and an idle one needs none. After 100 ms of silence with requests outstanding the client pings, and 150 ms later the node is suspect. Its requests are then copied to the successors within the same attempt. A follower that expects an election holds them, so they are already queued when it wins.

- Suspicion counts from the ping, not from the last response. Otherwise a pause of the client would make every node suspect.
- The first copy stays outstanding, because the node may only be paused.
- A successor may still redirect to the suspect node. The client follows, and asks the successor again every 100 ms.
- The first two hops of an attempt are immediate. Later ones wait 2 to 32 ms, so a redirect cycle sends fewer than 30 requests in 500 ms.
- A connection that is silent for 1 s is closed, and dialed again only when a request needs the node. Keeping it would leave requests behind TCP's retransmission backoff when the node returns.
- A node that answers pings may be partitioned from its peers, or reject for overload without being the leader. An attempt timeout, or every third overload rejection by a node that has not served the shard for 100 ms, therefore directs the next attempt to another replica.
- Late answers to a timed-out attempt are discarded. Accepting them would raise goodput under overload, but the workloads define a timed-out attempt as failed.

A call is *ambiguous* once a copy is unanswered, lost with its connection, or answered `Indeterminate`. From then on a write ends with its recorded outcome or `outcome_unknown`. A bucket tombstone is the one exception, since it proves that no copy can commit in that bucket. A failed dial is not ambiguous, so a cluster that refuses connections gives `retry_later`.

## Measurements

On virtual time (`crates/client/tests/core/failover.rs`), the second copy leaves 250 ms after the first, and a node that answers pings gets no second copy within the attempt. The core takes 1.5, 1.7 and 1.7 µs per get and 1.6, 2.1 and 2.2 µs per put in three runs of the `measure_core` example, on a shared AMD EPYC machine.

## Mistakes

- The limit on waiting for the catalog first restarted at each stage (node cache, then controller), so four attempts of 500 ms allowed 2.4 s. A scripted test found it. Consecutive waits now share one limit.
- An overload rejection first kept the request on the same node forever. A node that has not joined its cluster also answers `Overloaded`, so it could have blocked shards whose other replicas were healthy.
