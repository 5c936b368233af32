# The proxy

## Problem

Only the Rust client routed, batched and failed over. A Go client with round robin over the nodes lost 6 s on a third of its
requests throughout a zone outage, and each node served gRPC on one thread.

## Native callers

| Option | Verdict |
|---|---|
| The proxy impersonates the nodes, and relays shard requests | Every caller would still hold the map and the catalog, and send 16 requests per listing. Not built |
| A separate client for proxies | A second implementation of failover and of unknown outcomes. Not built |
| The proxy answers the map request with a marker, and the client then sends whole operations | Chosen. One task on the existing router |

The caller assigns request IDs, so a write may reach several proxies. Bucket creation and deletion have none, and a paused proxy
could repeat them after a success. They report an unknown outcome in that case.

Outputs share their types with JSON. A field that JSON omits cannot be decoded from the positional encoding, and one added field
broke `get_bucket` that way. The test that compares a proxy's answers with a node's found it.

## Roles

Passing the caller's role to the nodes would prevent callers from sharing connections, or add a field to every request. The proxy
checks the caller's role, and the nodes check the proxy's. A sidecar therefore needs no administrator's key.

## Threads

Each thread has its own runtime and client, so no request crosses threads. The price is one connection per thread and node.

## Measurements

The targets per core were 200,000 native and 40,000 gRPC operations/s. Both are missed; `docs/front-ends.md` has the figures.
No roofline was computed. In profiles, allocation and copying take a quarter of the native path, and the rest is flat.

| Change | Result |
|---|---|
| The readiness ping gets its own client | It had shared the load's memory limit, so an overloaded proxy could declare itself unready and refuse everything. At 108,000 offered to one core, the worst window went from 7% to 80% success. One run each, and only the second had cores of its own |
| Yield after 64 native requests, to keep them in the cache | **Wrong guess.** 6.9 to 8.9 µs, against 6.7 to 7.6 µs without, in three alternating runs (`ea6d90d` against `3c33889`). Removed |
| Dispatch gRPC without axum's router and tonic's server | 41 to 54 µs, against 56 to 61 µs. Both proxies ran side by side under the Go example, three times, on an overloaded machine. Alternating runs of `pipelined-callers.toml` at 27,000 offered to one core of a shared machine gave 42 to 74 µs per success, against 60 to 101 µs. Kept |

Not tried: passing records through without decoding them, letting callers delay requests to share packets as nodes do, and shedding
gRPC load early. A saturated proxy leaves gRPC calls queued at their callers, where it cannot see their age.
