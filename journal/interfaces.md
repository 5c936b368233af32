# gRPC, Python, the dashboard and backups

## gRPC shares the JSON interface's requests

Three interfaces must validate, authorize and execute alike. None of the options below was timed against another.

| Option | Why not |
|---|---|
| Transcode to JSON by reflection | It pays for JSON on every call, and a renamed field fails only at run time |
| Convert each message to an `Operation` | It repeats the defaults and range checks of 26 requests |
| **Convert each message to the JSON request's struct** | Chosen. The macro that defines a request also generates the conversion, so a field that one side lacks does not compile |

gRPC uses the HTTP port, which saves a setting and a firewall rule. A size limit alone does not bound memory: an empty element of a batch takes 2 bytes encoded and about 250 decoded, so 4 MiB could become 500 MB. The fields are therefore counted before decoding.

## The Python client uses HTTP

A native client would need the routing, failover and listing merge again, or a compiled extension per platform. Over HTTP, httptools and msgspec do the plumbing, and only the retry rule is its own: once an attempt may have run, only an error that is recorded under the request ID is definitive. `insufficient_storage` after a lost response is reported as `outcome_unknown`, because the first copy may still commit.

It began on urllib3, which took five sixths of the 350 µs of CPU per call, the widest gap among the interfaces. libcurl is fast, but
repeats a request when a reused connection breaks, which would hide an ambiguous write. The client now keeps its own idle sockets, and
httptools parses the responses. [Front ends](../docs/api/front-ends.md#interfaces) has the figures.

## The dashboard reads the controller

`get_status` asks every worker of every node, which is thousands of requests per refresh at 600 nodes. The controller already has a report from each, so the reports also carry a latency histogram and the dashboard makes one request. The cost is a delay of 4 s, and `get_status` remains the fallback without a controller.

The browser test found a wrong metric: a leader that had lost both followers was not counted in `leaderless_replicas`, so a node that was left alone reported 24 of 49. It now counts every voter without a lease or a leader.

The 600-node layout was checked with a real 9-node status whose nodes were repeated, not with 600 processes.

## The slowest interface

Timing each interface showed `zonemeta get` of a large record at 56 ms, against 11 ms for a small one. The table printer padded each of 1,000 location lines to the width of the 8 KiB metadata line. Without padding in the last column it took 7 ms; each figure is one run on a busy machine. Of the remaining gaps, the largest is the single HTTP thread per node.

## Export and import

- An export resumes from its own last line, so there is no checkpoint file to disagree with it.
- The version floor of a restored bucket must be known before its first object, and must cover keys that are not in the export. Reading the shards' counters would miss later writes, so the floor is the source's plus a bound on any counter, 2^45.
- The first import relied on the client's retries. On an overloaded machine it failed at line 121, long before its timeout, because the client's retry budget was empty. It now repeats transient failures itself, and fails only after a whole timeout without progress.
- An empty file imported "successfully", which is what a failed `export - | zstd` would leave. It is now an error.

## Unread responses

An HTTP/2 client that answers pings and never opens its window held up to 256 responses of 16 MiB, without a time limit.

| Option | Objection |
|---|---|
| Reserve before executing | A read's size is unknown, and the worst case would allow 16 requests |
| Reset the oldest streams at the limit | Overload must get `retry_later`, and hyper does not poll a blocked body |
| One limit per node | One client denies large reads to all |
| **Count each response until hyper drops its bytes; limits per connection and per node; close after 60 s** | Eight stalled connections deny large reads for a minute |

An executed write cannot become `retry_later`, so batches are refused before execution and reads after it.

With this accounting and the query of a request's arrival time, the HTTP thread used 236 to 256 µs per sequential get, against 231 to
234 µs on an earlier build of the same hour (three alternating runs of 15,000 gets on a shared machine).
