# One client peer per IP address

## Problem

The Rust client had one connection per endpoint. To try another address of a host name it had to close that connection, which interrupted every call on it.
Six bug reports each added a rule for when that is allowed:
[a cut-off proxy](bugs/name-stays-at-isolated-proxy.md), [congestion](bugs/congested-client-keeps-silent-address.md), [commands](bugs/command-keeps-client-at-lost-proxy.md),
[healthy proxies](bugs/healthy-proxy-interrupts-commands.md), [a new client](bugs/new-client-stays-at-hung-address.md) and [slow handshakes](bugs/slow-handshake-never-completes.md).
The rules had five time limits and three fields per peer, and left five failing tests. A list of the same addresses had none of these faults.

## Choice

The core emits `Effect::Resolve`, and puts one peer per address at the name's position among the endpoints (`client/routing/host_names.rs`). The failover of listed endpoints does the rest.
`Effect::ChangeAddress`, its rules and the connector's order by subnet are removed. Only this design was built; the alternatives below were rejected by reasoning.

| Question | Choice | Alternative |
|---|---|---|
| What precedes the first resolution? | One peer, which the host connects to the first address | Waiting for the result adds a state to every call, and each host of the core would have to answer |
| When is a name resolved again? | At each dial, every 250 ms while a peer fails, and every 30 s of traffic | The process's cache expires after 2 s. At that interval, 3,000 healthy clients would make 1,500 lookups per second |
| An address leaves the name | Its peer stays while it is the current one or has unanswered calls | Closing it gives a bucket's deletion an unknown outcome, and a name server that returns varying subsets would cause a handshake each time |
| A former address is dialed | The host refuses, by the cached result | Another cluster at that address would fail the call with an error that nobody retries |
| Has a name refused the handshake? | Yes if one address has, and the others are closed and have never answered | Requiring all would turn a wrong CA into a timeout wherever `localhost` has an unused `::1`. The first version ignored earlier answers: while the name also led to another cluster, a proxy's restart of 1 s failed 177 puts with `invalid_argument` |

A registered node keeps one peer, because its name leads to one host. TLS is unchanged: a native client verifies `node.zonemeta.invalid` and the cluster, at any address.

## Measurements

In virtual time (`crates/client/tests/core/host_names.rs`):

| Case | Before | After |
|---|---|---|
| A new client, two of three addresses hung | 8.8 s | 0.35 s |
| A running client, six of 18 hung | 20 s | 0.25 s |
| A second proxy goes silent before it answers a repeated call | 5 to 15 s | Under 0.4 s |
| Every handshake takes 4 s | 12 s for a new client, never for a running one | 4 s |
| A proxy fails some shards during a command | The client stays | The next call uses the next address |

On real processes with TLS, three nodes, a hosts file as the name server and SIGSTOP as the fault, on a busy machine:

| Case | Before | After |
|---|---|---|
| `zonemeta put`, two of three proxies hung | 3.7, 4.5, 4.5 s | 0.37, 0.37, 0.38 s |
| `zonemeta put`, the first of three nodes hung | 0.28, 0.37, 0.38 s | 0.62, 0.62, 0.73 s |
| Longest gap between puts, six of 18 proxies hung | [3.6 s](bugs/hung-addresses-tried-in-turn.md), with a subnet per zone | 0.27 s in three runs, in one subnet |
| The same, while the name's only address is replaced | [5.5 to 6.7 s](bugs/congested-client-keeps-silent-address.md) | 1.7 to 1.8 s in three runs, most of it the cache. 1.5 s after SIGKILL, 2.6 s after SIGTERM |
| The same, `localhost` with a hung proxy on `::1` and another on 127.0.0.1 | Not measured | 0.27 s |

No put of the new client failed. With a proxy on only one address of `localhost`, a put took 10 ms, and a wrong CA was reported within 60 ms. With 18 addresses, that report took 1.1 s.

## Cost

- A silent first address costs a new client 0.35 s. Dropped packets used to cost 0.1 s. The second row above was faster by accident: the command line's probe of the endpoints had demoted the first address.
- A name has the costs of a list. After a proxy's pause of 250 ms, a bucket's creation or deletion is repeated and can end in `outcome_unknown`; it used to wait for 3 s or more.
  Any `retry_later` moves later calls to the next address, and connections stay open, so a client can hold one to each proxy.
- The simulator has no host names, so only the core's tests run `host_names.rs`.

## The Python clients

A [review](structure-review-0.4.0.md) found three more mechanisms in Python. HTTP calls had a rotation with four records of failures and an order by subnet, the asyncio stream tried all addresses within one dial,
and `stream_requests` left the name to gRPC. Now `Resolver` keeps one `Peer` per address, and `EndpointSelector` chooses among the peers for all three. The sources are about 30 lines shorter.

| Difference from Rust | Reason |
|---|---|
| The order is random within each IP version | Endpoints and the asyncio client's addresses already were. The stream has no health checks, so a zone's consecutive hung addresses would exceed its timeout |
| An address that leaves the name gets no new attempt | Attempts in progress keep their connections, so none is interrupted. A name server that returns varying subsets can cost a handshake per lookup |
| A dial repeats a lookup only if it is 2 s old | It used to repeat every one. With a refusal of former addresses, a name server that varies its answer could then prevent every dial |

The first puts of 30 new clients, through a name with 18 addresses in one subnet, without TLS. The addresses were ports in a mock `getaddrinfo`, and those that served led to one real node. Each cell is one run on a machine with a load average of 130:

| The resolver's first six addresses | HTTP before | HTTP after | asyncio after |
|---|---|---|---|
| Hang | All failed | Median 0.09 s, at most 4.6 s | 0.26 s, 4.2 s |
| Refuse connections | 0.18 s, 0.21 s | 0.14 s, 0.20 s | 0.22 s, 0.37 s |

The former asyncio client ignored the mock's ports, so it has no figure. `python/tests/test_endpoint_selection.py` runs its scenarios with a list and with one name, and `test_host_names.py` runs all three transports against proxies with TLS.

**Cost.** A name has the costs of a list here too. An address that refuses connections costs an attempt and its backoff, where the dial used to continue at once, and any rejection moves later calls.
A call reports its last attempt's error, so an unused `::1` of `localhost` can hide a wrong CA. The resolver's preference for a near address is lost.

**The Go client** is unchanged, and does not use gRPC's resolver. `dialEndpoint` resolves the name and tries its addresses in a random order, each for one attempt's timeout. It keeps no state per address.
