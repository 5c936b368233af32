# Finding hot keys and slow requests

A model in the role of an operator found the node that served 102,419 reads/s, but nothing named the key, the bucket or the caller. The answer had to work on 600 nodes,
some of them down, at well under 1% of a request's 40 to 85 µs.

## Counting

Only the chosen option was built and measured.

| Option | Result |
|---|---|
| Metrics with bucket and key labels | Unbounded series, and every read-only scraper would see keys |
| The 256 samples that each shard keeps for splits | They have no times, weights or request kinds, and a split or an election drops them. A change to them would change where shards split |
| Space-Saving or Count-Min over all requests | Hashes every key. Space-Saving also replaces an entry for almost every request, because most keys are unique |
| A fixed sampling rate | Shows nothing on an idle cluster, where a new user tries it first |
| **A reservoir of 256 requests per worker and second, for 11 seconds** | One random number per request. Exact at low rates. At most 2.9 MB of keys per worker, and 140 KB with keys of 50 bytes |

A key needs four samples, unless its counts are exact: otherwise uniform traffic fills the table with keys that were sampled once. Requests that the admission filter refuses are never
decoded, so rejections are counted by bucket only.

## Collecting

Keys in the load reports would load the controller all the time, put users' text into its messages, and fail with it. The caller asks every worker instead, as for `get_status`.
That task's 48 concurrent queries and three attempts need the peers' verdicts to skip a lost zone. This one has 256 queries of one attempt, so 200 silent nodes cost a single timeout of 2 s
(`sum_600_nodes_within_the_timeout_while_a_zone_is_silent`, in virtual time). It has not run on 600 real nodes.

## The slow log

A leader knows the shard and the phases, but sees an HTTP caller or a named credential only as a node or a proxy. Sending the caller with each request would change the hot path's encoding.
So the front end logs a line of its own, which also covers the time that no leader sees: retries, and the wait for a failed node.

Logging the first slow request of each second would mostly show one just above the threshold, so it is the slowest. The first design logged from the worker, but a caller of `tracing` waits up
to a second for its line, and a slow disk is a likely cause of the slow request. Each log has a thread. Keys are left out, because logs have other readers, and every request would have to keep a copy.

The phases use the worker's existing clock readings, one per 32 inputs.

## Measurements

Thread CPU time of 10 million calls in a loop, less the empty loop; three runs on a shared Intel Xeon. The caches are warm, so a node pays somewhat more. No capacity run was made for this change alone.

| Work | Time | Of 40 µs |
|---|--:|--:|
| Sample and phases, at 200 requests/s per worker (all sampled) | 59 to 71 ns | 0.18% |
| At 10,000 requests/s | 21 to 23 ns | 0.06% |
| At 40,000 requests/s | 16 ns | 0.04% |
| An HTTP or gRPC call's label and two clock readings | 115 to 121 ns | 0.3% |
| One `get_hot_keys`, on each worker | 0.9 to 1.4 ms | |

On six nodes with TLS and two workers each, a client counted 4,650 and 465 reads/s of two keys among 9,300/s of unique ones. `admin top` showed 4,657 and 467. With one zone paused it took 2.0 s.

## Wrong guess

The first trial's top key was `ohmf` in bucket 0: a proxy's ping, whose position is not an encoded key. Bucket 0 is now skipped.
