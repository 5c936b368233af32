# Calls outlived their timeout

**Found by** a model-run audit of the clients and front ends for waits outside the deadline, which looked for the cause of [a put that stalled for 120 s](put-stalled-for-120-s.md).

| Where | Cause | Fix | Test |
|---|---|---|---|
| Python, name resolution | `getaddrinfo` has no timeout, so a silent name server blocked a call for as long as the resolver's retries | A thread resolves, and callers share the lookup in progress | `test_time_out_while_name_resolution_blocks` |
| Python, connecting | Each address of a name, and then the TLS handshake, got the whole timeout: 180 s of 60 with three addresses | They share one deadline | `test_share_one_timeout_among_the_lookup_the_dial_and_the_handshake` |
| Python, a silent node | The 250 ms for the node's own error came on top of `timeout_s` | They are part of it | `test_wait_for_silent_nodes_no_longer_than_the_timeout` |
| Rust, `change_cluster` | Each of its three requests had the whole timeout, and it repeated the last without limit while other changes came first | They share one deadline | `limit_all_requests_of_cluster_change_by_one_timeout` |

**Cost.** A Python client starts a thread for each new connection to a name, and gives a node up to 250 ms less.

**Read without a finding.** The Rust client's driver, dials, resolver and batches; the exit of the command line; the HTTP and gRPC calls of nodes and proxies; a proxy's native interface; the Go example.
The S3 gateway's timeout is per operation, as it documents. A Rust timeout starts when the driver's task receives the operation, so a blocked runtime extends it.
