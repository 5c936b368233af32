# Catalog reads at every node

## Problem

On 600 nodes, release 0.3.0 failed half of 1M operations/s on new buckets before any fault. An idle node learned of a bucket only with its next report, up to 30 s later, and after a
node's miss each client asked the controller. On 120 local nodes, 40 clients reading 100 new buckets caused 4,120 to 5,048 requests at the controller's leader, and 41 at the median node.

## Options

| Option | Verdict |
|---|---|
| End a node's idle wait at its first request | Not sufficient: for one second all misses still reach the controller, and missing buckets always do |
| Answer `no_such_bucket` from a node's copy | Wrong: callers delete bytes on that answer |
| A node holds queries until a sync that began after them | Chosen. The answer is linearizable, and one sync serves all callers |
| Every node syncs with the controller itself | Its load then grows with the node count, so nodes sync through about √n relays per zone, and a relay treats a sync as a query |

`38b84942` has that design. `4db1fe94` shares status reads, tries long endpoint lists in random order, and repeats a failed lookup instead of taking it for a miss. The parts were not measured separately.

## Results

- The same 4,000 reads on 120 nodes cause 181 requests at the controller's leader (one run).
- [600 real nodes](peak-on-separate-machines.md) no longer collapse.
- `concentrate_no_requests_on_one_node_as_the_client_count_grows`: with half of the lookups needing the catalog, ten times the clients add under a quarter to the controller's requests.

The `congestion` example, one run each. Clients that are *cold* start at second 0 without a map or connections, at the moment at which the buckets have been created.

| Nodes; clients; operations/s per node | Writable after | Failed before the cut | From 5 s after it | Orphans at the top 5% |
|---|---|---|---|---|
| 60; 30,000; 256 | 0.62 s | 0 | 0.013% | 6.3% |
| 240; 900 cold; 64 | 0.61 s | 0 | Not run; none in its first 4 s | 6.1% |
| 1,000; 3,000 cold; 64, at `4db1fe94` | **3.29 s** | **15%**, and still 7% in the fifth second | 0.03% | 6.0% |

**The last row misses its target, and we have not shown why.** One machine's packet queue was full in the first second, while the median one was empty. We infer that it was the controller's leader: the
simulation scales its machine down to 6,000 packets/s, but not its 1,000 reports per second, which syncs raised to 3,500. That does not explain why the failures took until second 11 to end.
A run takes 26 minutes and 64 GB, so it was not repeated with a faster controller, or with warm clients.

At `7fde289e`, after the changes for [congested regions](congested-regions.md), no packet queue exceeds 50 ms from second 2, and every shard is writable 0.71 s after the cut. Calls still time out in
seconds 2 to 4, which is 14% of those before the cut. We inferred that they wait for the clients' limit on pending dials, which [a longer run](peak-on-separate-machines.md#1000-simulated-nodes) does not support.

## What stays central

- `get_outcome` for a name without a bucket must fence its ID for later buckets, which is a write of the catalog.
- `get_status` and `get_placement` are shared only within one client.

## A mistake

The shared status read finished its waiters before it reported its own result, so the driver's keys diverged from the core's, and a client with concurrent `get_status` calls panicked. Its test used the core without the driver.
`4a27fbb8` fixed it.
