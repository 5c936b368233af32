# The bucket catalog exceeded the memory limit

**Found by** a model-run review of the memory budgets.

**Symptom.** With `memory_mib = 128` and 100,000 buckets, the controller's leader peaked at 225 MiB, and the other nodes at 98. It passed the limit at about 50,000.

**Cause.** Nothing limited the number of names. The leader holds each three times, in about 2 KiB: in the controller, in the node's copy and in the cache of its own client.

**Fix.** The controller refuses a new name once the names take half of its leader's memory beyond 64 MiB. Existing names stay usable, and can be created again.

**Rejected.** Reading entries from the engine. Every node resolves names without the controller and without blocking, so all three copies would need a cache and read jobs.

**Cost.** `create_bucket` and `import` get `invalid_argument` beyond 16,384 names at 128 MiB, 114,688 at 512 MiB and 245,760 at 1 GiB. The names of deleted buckets count, because their entries keep their versions from repeating.

**Smaller nodes.** At first the limit was only the leader's. From cluster version 6 on, a node whose catalog has half of its own limit reports that limit with each measurement, and the
controller applies the lowest. A limit stays while its node is down, and ends after three measurements without it. It is not replicated, so a new leader lacks it until the node reports.

**Limits.** Until [the pool](../memory-pool.md), the share overlapped the other budgets, so a full catalog and an overload together could [exceed the limit](#a-full-catalog-during-two-overloads). A catalog that is already larger stays so, and the node logs a warning
(`known_issue_exceed_catalog_memory_that_is_lowered_below_the_existing_names`). No name can be removed. Refusing the start was rejected: it would stop every node of a cluster in which 0.2.0 created more names, and
a node that exceeds this share usually still runs.

**Failed attempt.** A prototype cut each node's copy to the names that its share allows, so that clients ask the controller for the others. It passed that test. Three nodes were
restarted with `memory_mib = 128` and 100,000 names, once with each build and without load. The peak on the controller's leader fell from 164 to 124 MiB, and stayed at 88 MiB on the others, which decode the whole
stored copy. The leader still holds every name, so a slightly larger catalog exceeds the limit again. In return, 83,616 buckets would depend on the controller for each new client,
although reads and writes must continue without it. The prototype was discarded.

**Follow-up.** A model-run review found that the error named no remedy, and omitted that deleted buckets count, so an operator would delete buckets in vain. It now names both.

**Tests.** `refuse_only_new_names_beyond_the_memory_of_the_catalog`, `refuse_new_bucket_names_beyond_the_memory_of_the_smallest_node`.

## A full catalog during two overloads

These are the peak MiB of the controller's leader with all the names that the limit allows. They precede [the smaller shares](zone-loss-exceeds-cgroup.md).

| Load, cumulative | `memory_mib = 128` | 256 |
|---|--:|--:|
| Concurrent `list_buckets` | 65 | 132 |
| 45 callers of large batches on the three nodes | 100 | 224 |
| 32,000 waiting puts of 4 KB over HTTP/2 | Not run | **348** |

**Failed attempt.** A build with a quarter of the [limit on requests](small-requests-exceed-memory-limit.md) stayed at 236 MiB. It would leave every node of 256 MiB 1,638 requests and 819 HTTP connections, whatever its catalog, and was discarded.

**Fix.** The names and the requests reserve from [one pool](../memory-pool.md), so only a node with a large catalog admits fewer requests.

**Test.** `fit_every_class_and_any_catalog_beside_the_engine_and_the_log` checks the sum.

## With the pool

A model-run review filled the catalog of three nodes of 256 MiB (49,152 names). For 22 s, about 90 callers then sent the controller's leader puts of 10,000 locations,
batches, listings and small requests, over HTTP, gRPC and the native protocol. Each figure is one run on a busy machine, and includes 33 MiB of mapped files.

| The leader's peak | MiB |
|---|--:|
| After the creations | 177 |
| Under that load | **257** |
| With 1,500 idle HTTP connections too | **292** |

**Cause.** The catalog leaves 4 MiB to borrow. Connections are never refused, and each class admits its largest request in any case: a batch and its response took 17 and 18 MiB.

**Fix.** HTTP connections have a guaranteed minimum, so a full catalog cannot deny every caller an answer, and beyond it only what the catalog leaves. Requests do not lower that limit, because a refused connection gets no `retry_later`.
A connection beyond a limit that has fallen is closed gracefully. `fit_the_http_connections_beside_any_catalog` checks the sum. Each class can still exceed its share by one request.

**A related fault.** With those connections, none of 11,943 large puts got past the limit on bodies. A body could use its class's guarantee only as its caller's only one, and a busy caller always has another.
It now can while the caller's others are within their limit (`read_largest_body_beside_another_of_its_caller_in_an_exhausted_pool`). In one more run, nine did, one at a time.
Eight of them then waited for memory behind the batches until they were refused, and one committed. The peak was 286 MiB.
