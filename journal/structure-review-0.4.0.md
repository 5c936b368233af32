# Two reviews of the structure of 0.4.0

**Problem.** A review of 0.3.0 proposed one mechanism for each of several purposes, and expected that to end 13 known issues. Two models that wrote none of the code checked the result.

## The first review

It examined `5320919e`, by reading and by text counts. Three changes existed: [dropping version 5](dropping-version-5.md), [bucket descriptors](bucket-descriptors.md) and
[the operation table](operation-table.md). Five did not, and it found no record of an attempt: one verdict on a node's health, typed states, the node's duties with one interface for rollback protection,
one memory pool, and one client peer per IP address. Eight of the 13 known issues were gone: seven with version 5, and the [lossy voter's](bugs/lossy-voter-gets-no-standbys.md). All five changes were then built.

## The second review

It examined `4ce5a11a`, and followed a request from the client through the proxy and the worker to the state machine. It read the diffs of the pool and the peers, and searched the sources for each other purpose.

| Purpose | The mechanism | What remains beside it, and why |
|---|---|---|
| Version gates | `Feature` | No comparison with a version constant |
| Encoding | [Tagged](tagged-encoding.md), and positional for the hot path and old rows | |
| Changing a key | `apply_key_change`, with seven callers | An upload's own row has no usage and no change |
| What a shard knows of a bucket | `BucketDescriptor` | Signed settings let writes work without the controller. `SetBucketState` is the encoding for 0.3.0. **One duplicate is removed:** the recovery's probe built that message itself |
| Access, cost and routing | One row per operation | |
| A node's health | [`NodeHealth`](one-health-verdict.md), with the only `is_down` | Heartbeats and load reports are two kinds of evidence: no failover may need the controller, and it has few peers. A leader's timer adds what only it knows, whether a lossy voter is behind. `get_status` collects the nodes' verdicts, and a client's `is_suspect` judges a connection |
| A replica's data; a follower's progress | [`DataState`, `FollowerState`](typed-states.md) | `is_voter_in_sync`, `are_voters_caught_up` and `is_extra_copy_complete` read that state. `is_known_complete` is evidence that outlives a term |
| The node's duties | [`NodeDuties`](node-duties.md) | Two lines ask whether the worker has the duties, to send the node's keepalives and queries once. They keep no second state |
| Rollback protection | [`RollbackProtection`](rollback-protection-interface.md) | Two steps run on other threads |
| Memory | [The pool](memory-pool.md) | The engine and the log have fixed shares. **A worker's queues have fixed limits of 8 to 32 MiB outside the pool**, which only the 128 MiB per worker accounts for |
| A name's addresses | [One peer each](client-peers.md) | The connector still orders the addresses of a node's own name. The review found a rotation in the Python client, [since replaced](client-peers.md#the-python-clients). **The Go client still tries a name's addresses within one dial** |

**Known issues.** The tests of all 13 are gone or are regular ones. One has a narrower successor: the shares now fit beside a full catalog, but the controller's leader can still
[exceed its limit](bugs/catalog-exceeds-memory-limit.md#with-the-pool). [Incomplete HTTP requests](bugs/small-requests-exceed-memory-limit.md) were not among the 13, and remain.

**Adding an operation.** `7bcca45e` added `update_metadata` in 12 source files. Lifecycle rules, the change feed's checker and the asyncio client have each added a file to
[that list](../docs/development/adding-an-operation.md), so the same commit would now touch 15, and the generated Go code. Its own type of change in the feed takes three more.

**Terms.** The glossary followed two pages that used its terms, and its own rows used "shard", "voter" and "key" before defining them, or without. It now comes first, is ordered by dependency, and defines
over 40 more terms, such as peer, link, frame, rollback, lossy and repair delay. The review read nearly all pages of the overview, the API, operations and design. It only searched the pages on development for those terms.

## The pool and the peers on real processes

Each row is one run without TLS, on a machine whose load average was about three times its cores. It therefore shows no rate or latency.

| Case | Result |
|---|---|
| Three nodes of 256 MiB and a proxy get large and small puts, batches and listings for 30 s, over HTTP, gRPC and the native protocol | The peak was 145 MiB, and 158 before the pool. Every class but the catalog and the open connection returned to 0, and `admin verify` passed. The node's own client rejected about two thirds of its small puts as congestion, also before the pool |
| The same with a full catalog | [The limit is exceeded, and large bodies starved](bugs/catalog-exceeds-memory-limit.md#with-the-pool). The second is fixed |
| Eight clients put through one name, whose addresses hang, vanish and are replaced | All 24,261 puts succeeded |
| The name gains an address of another cluster, or that cluster takes over a former address | All 38,158 succeeded, and none reached that cluster |
| The same, while the only proxy of the client's cluster restarts | None reached the other cluster, but 177 failed with `invalid_argument`. [After the fix](client-peers.md#choice), all 10,365 succeeded |

Reading found no reservation that leaks or is released twice, and no path on which replication reserves. A seeded test now changes a name's addresses at random under 20,000 writes.
The tests that the two changes removed have replacements, except where the behavior changed on purpose: a command is repeated after 250 ms of silence, and any `retry_later` moves later calls.
One replacement stopped at the dial, so `serve_first_call_at_second_address_while_first_is_hung` again follows the call to its result.
