# One choice of endpoint per client

## Problem

The cluster recovers from a zone's loss within a second, but applications in Go and asyncio stayed down for the whole outage. Python had three selectors, one per transport, and only that of HTTP checked health.
All learned only from calls that ran to their end. Go kept its state per host name. Six bugs had this cause, among them [cancelled calls](bugs/cancelled-calls-prevent-failover.md) and [one name for all proxies](bugs/go-name-stays-at-isolated-proxy.md).

## Design

Python's `Failover` and Go's `endpointPool` hold the only choice, by IP address. A transport asks it for a peer, and the *connection* reports each attempt's end, whether or not a caller waits.

An attempt that may wait for a minute says nothing in time. The options, compared by reasoning:

| Option | Verdict |
|---|---|
| Split the wait into attempts of 1 s | Each idle consumer would restart its read, and the node's polls of every shard, once a second |
| TCP keepalive or HTTP/2 pings | A paused process passes the first, and a node that is cut off passes both |
| Check health all the time | Idle clients would load the nodes, and short attempts already reveal failures |
| Leave an endpoint whose check fails | A rebuilding node answers 503 and serves. If all do, each read would restart twice a second |
| **Check during long or cancelled attempts, and leave only for an endpoint that passes** | Chosen. It costs a client with waiting reads two checks per second, however many it has |

A cancelled attempt on a stream keeps its entry until its answer or its timer. Over HTTP it would hold a thread, so only one per client runs on. That one finds a node that passes its checks and serves nothing.

The Rust client already had one choice. It [forgot what its endpoints had shown](bugs/new-client-abandons-reachable-node.md), and a node [did not refuse it when cut off](bugs/tenant-stays-at-isolated-node.md).

## The table of faults

`pytest -s tools/failover` runs 80 clients at once, with TLS, on three nodes and three proxies. Each kind runs directly and through proxies, with a role's certificate and with a named credential.
Writers run with the default timeout and with callers that cancel after 0.5 s, as do the feed readers of asyncio and Go. All start at zone a, whose node also leads the written key. That node and its proxy are then killed, paused or cut off from the other zones.

The longest time from the fault to the next success, in seconds, in one run on four cores of a shared machine. The limit is 10 s.

| Client | Killed | Paused | Cut off |
|---|--:|--:|--:|
| Rust | 0.8 | 0.7 | 2.7 |
| Command line: puts; `changes --follow` | 0.9; 0.7 | 1.6; 0.6 | 2.7; 2.5 |
| Python: puts; streams; feed reads | 0.9; 1.0; 0.8 | 2.5; 2.5; 1.9 | 2.0; 2.1; 2.7 |
| asyncio: puts; batches; feed reads | 0.9; 0.9; 0.8 | 2.6; 2.5; 2.0 | 2.3; 2.3; 2.8 |
| Go: puts; feed reads | 0.9; 0.8 | 2.5; 2.0 | 2.3; 2.8 |

Another run had 3.0 s for a feed read at a proxy that was cut off. The proxy needs up to 2.5 s of that to notice.

**Wrong guess.** The new Rust client seemed to need only a better order of nodes. But its endpoints and the map's nodes are different peers, so it did not know which zone had answered.

## Cost

Three alternating runs before and after, through one proxy with TLS, with the client and the cluster on the same four cores. The ranges overlap.

| Small records | Before | After |
|---|--:|--:|
| Go, 1,000 callers: µs per put; per get | 16.8 to 19.6; 12.4 to 13.3 | 17.8 to 19.4; 11.6 to 13.0 |
| asyncio, 256 tasks: client CPU in µs per put; per get | 51 to 61; 37 to 46 | 48 to 54; 39 to 44 |

## Limits

- Python checks health on another connection than that of the read. Behind a load balancer, the check can reach a healthy server while the read's hangs. The read then [moves at its attempt's timeout](bugs/feed-read-waits-on-lost-connection.md).
- The Rust client knows an endpoint's zone only if the map has its name or its IP address. Otherwise it can try both silent zones first.

## A lead that was no bug

rclone 1.60 was slow on names with control characters. With 31 such files, its log showed that it fails to parse a listing without URL encoding, backs off, and asks again. With `--s3-list-url-encode=true`, it repeated nothing.

## Independent test

A model that did not write these changes tested them on three nodes with TLS. It found no lost write and no wrong answer. It found and fixed three other bugs:
[large reads on slow links](bugs/go-health-check-aborts-large-read.md), [bucket changes during a pause](bugs/go-timeout-ends-bucket-change.md) and [lost connections of waiting reads](bugs/feed-read-waits-on-lost-connection.md).

| Tried | Result |
|---|---|
| Go, Python and asyncio clients closed and cancelled at random during puts and bucket creations, with nodes paused for up to 3 s | In two runs with over 80,000 calls, each success was stored and no refused write was. Each unknown put had its request ID, and `get_outcome` agreed with the listing for the 3,000 that were looked up |
| A host name that the certificate lacks, for an address that it has | Go and Python's three transports refuse it. Go now has `TestVerifyTheHostNameAlthoughTheDialUsesAnAddress` |
| Go, with all addresses of a name replaced five times, while the old proxies were killed, paused or disconnected, or the name was absent for 3 s | None of 1,766 puts failed, nor did a waiting read. The longest gap was 4.5 s |
| Bursts of 1,500 cancelled asyncio calls, half of them with the endpoint paused | The next writes succeeded. No permit, thread or descriptor leaked |
| 200 forks beside waiting reads, most with the endpoint paused | Every child wrote and read its key |

The median time of 3,000 sequential calls at one node, in µs, in three alternating runs on four cores of a shared machine. "After" includes the three fixes.

| Call | Before | After |
|---|--:|--:|
| Go put; get | 644 to 689; 342 to 365 | 688 to 741; 362 to 385 |
| Python put; get | 1,023 to 1,147; 613 to 706 | 1,055 to 1,092; 634 to 679 |

The ranges overlap, and three runs do not exclude a cost of a few percent.

**The replaced tests.** Those of Go, the signals and the busy executor keep their triggers. Those of cancelled calls and hung endpoints now wait 25 s or more, where the old ones waited about 10 s.
`tools/failover` has that limit for cancelled calls, and 50 or more hung endpoints cannot be passed one by one in that time. The two tests of a new Rust client check its order of nodes, and no longer count failed commands.
The rollout [has a test on real proxies again](bugs/proxy-rollout-outlives-dns-cache.md).
