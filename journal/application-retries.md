# Applications that repeat every failed call

## Problem

The client's [entry node](bugs/immediate-retries-collapse.md) ran only under `RetryPolicy::Immediate`, which no application uses. A real one keeps the default options, and calls again at once.
`congestion-application.toml` offers four times what the network carries in that way. Before this change, with the window alone:

- Nothing succeeded for 3 s at the start of the surge. Each timeout released its request from the window while it was still queued, and the repetition added another.
- Through proxies, 5 to 286 operations succeeded per second. Each rejected call [enlarged the window](bugs/keys-starve-through-proxy.md#a-window-that-shrinks-alone), and repetitions multiplied that.
- After a partition, shards were unwritable for 14 s, nearly all of it at the window of the probing clients. An equal share is 4.5 operations/s, and each of them probes 48 shards.

On [600 real nodes](peak-on-separate-machines.md), the window also rejected calls that had 2 s left, whenever the client's own machine stalled.

## Options

Credits from nodes were not built. The scarce resource is a queue that no node owns, a grant costs a packet, and with half a request per client a credit would be a pause, as the window's deficit already is.
An entry node that is always on serves nearly the whole surge on nine nodes, but reaches few shards of a large cluster. We kept the window as the one mechanism, and corrected what it counts.

*Real* figures are from nine processes on a machine with a load average of 50 to 140. *Model* is `crates/client/tests/core/fleet.rs`. *Simulated* is a twelvefold surge on 18 nodes, where backoff completes about 7,000 operations/s.
Each figure is one run, unless it is a range.

| Change | Gain by itself |
|---|---|
| A timed-out request stays in the window during congestion; no increase per rejection; a proxy's `retry_later` weighs four times; a first form of priority. Not measured apart | Real: 1 s near zero instead of 3, and 2,137 per second through proxies |
| The answer to a timed-out request weighs four times too | Simulated, mean of the surge's seconds 3 to 9: 870 to 3,660 per second. At the window's target, an operation with its confirmation takes over 500 ms, so most requests were wasted |
| Timed-out requests stay in an open window too | The same: 3,660 to 4,490. Without the previous row, 870 to 900 |
| A backlog may last 2 s before calls are rejected | Model with stalls of 100 to 400 ms for a third of the time: 5.0% failed, then 0.6%. For a fifth: 1.3%, then none |
| One round leaves a quarter of the window, up to 8 | The same: 0.6% to none |
| A call for a congested node without a relay is postponed once | Not shown. It aims at brief reports on real machines. In the simulator's lasting congestion it changes nothing: 95% succeed either way |

### Starved shards

| Design | Result |
|---|---|
| The window grows with the share of starved rejections | Real: writable after 11.7 s. Delays over 200 ms count up to fivefold, which took the window to its minimum, where a round lasts 2 s |
| Starved calls exceed the window by a separate allowance of whole requests | Real: 7.5 and 12.9 s. If all 540 clients are starved, the step from 0 to 1 triples the queue: the model fell to 263 operations/s. No combination of six constants passed every test |
| Starved calls wait in their own queue, oldest first. Their number beyond the window's rate sets its increase and target, and it then uses unweighted delays | Chosen. Real: 4.9 to 13.1 s, over 10 s in two of seven runs |
| And a client with priority does not weigh its wasted answers, and forgets an overshoot in four rounds | Real: 3.9 to 6.8 s in nine runs. A probing client only writes, so it wasted more answers than the others |
| And a minimum size by the number of waiters | No gain; removed |

If every client is starved, priority only lengthens the queue. In the model that costs up to 5% of the throughput at ten times the capacity, and 18% at twenty times.

## Failed attempts and wrong guesses

- Postponing every attempt for a congested node: one of six seeds of the simulator's cut with too few packets fell from 95 to 83%.
- Letting a call with a timeout of 500 ms wait for three quarters of it: its request is then wasted. It now keeps 500 ms.
- Leaving a quarter of any window: six clients on 600 nodes did not recover in the model. That case also failed with a limit of 16, or with a third up to 8, so the margin is small.
- Counting the delays of nodes that are reported as congested helped before wasted answers had their weight, and little after.

## Result

[Flow control](../docs/design/flow-control.md#applications-that-repeat-failed-calls) has the figures. What remains:

- Through proxies, the surge's first two to four seconds serve under half of the later rate. Without any fault, a probing client then left a shard unwritten for up to 16.5 s, and for over 10 s in about half of the runs.
- gRPC callers have no window. With `--grpc`, nothing succeeded until 45 s after the surge, when the run ended. The earlier build and `--stream-calls` had not recovered either, after 7 and 11 s.
  No answer can slow a caller that starts calls on a schedule. HTTP/2's limit of concurrent streams could serve as a credit, and was not tried.
- `RetryPolicy::Immediate` collapses on a congested network again, as it did before the entry node. Nodes keep the relay over two hops for clients of release 0.3.0.
- A [lasting, varying delay](bugs/varying-delay-closes-window.md) still closes the window: 11.9 s instead of 16.9.

## Where the packets of gRPC callers go

`congestion-application.toml --proxies 3 --grpc` on three cores, from `ss -ti` in the testbed's namespace, in one run. The network carries 12,000 packets/s, and 900 operations/s are offered in both columns.

| Packets per second | Before the surge | 9 to 13 s after it, when nothing succeeds |
|---|--:|--:|
| Callers to proxies: data; bare acknowledgements | 2,290; 880 | 3,310; 2,140 |
| Proxies to callers: data; bare acknowledgements | 1,000; 1,370 | 2,510; 2,640 |
| Between proxies and nodes | 1,880 | 170 |
| Between nodes, with heartbeats | 3,990 | 1,250 |
| Round trip | 3 to 17 ms | 300 to 430 ms |

The cluster's own traffic falls to a quarter. The callers' 3,600 calls per second sustain the queue, at three packets each. A call needs three round trips within its 500 ms, so none succeeds, and each is made four times.

By arithmetic, no change of the answers ends that. An immediate rejection that carries the acknowledgement costs 2.25 packets per call, and no answer at all 2.5, because the kernel acknowledges the request and its cancellation.
That leaves at most 3,900 packets/s for a cluster that sent 4,700 at a round trip of 90 to 190 ms. Only fewer calls help, so the server would have to lower HTTP/2's `SETTINGS_MAX_CONCURRENT_STREAMS` to zero for a while.
That was not built: hyper sets the limit only at the handshake.

### A shorter wait at the proxy

A rejection that leaves within 40 ms carries the request's acknowledgement. In one attempt, an overloaded client therefore let no call wait whose timeout was below two round trips.
From second 30 to 40 of one run, 729 of about 9,000 operations then ended with `retry_later`, against 301. The others still timed out, and none succeeded, so it is not kept.

The workload also leaves nothing to drain the queue with. Before the surge, its 900 operations/s already take 13.3 packets each, which is the network's 12,000 per second. The surge's first calls alone need 21,600, at one packet each way.

Pausing a connection through `SETTINGS_MAX_CONCURRENT_STREAMS` was rejected by reading. Any limit above zero changes nothing, because a cancelled call frees its stream at once. At zero, calls time out at the caller instead of getting `retry_later`.
