# Programs of 0.3.0 dropped conditions, settings and parts of exports

**Found by** independent model-run tests with the real 0.3.0 in front of a cluster at version 7.

| Symptom | Cause | Fix |
|---|---|---|
| An old proxy executed gRPC writes without `if_revision` or `if_latest_version` | Protobuf skips unknown fields | From version 8, nodes refuse every request of a proxy with an earlier wire version. `admin upgrade` refuses while one is connected, which each node states in its `Hello` |
| `bucket get` and `admin configure` printed no rules, quota, feed or retention through an old proxy | Absent fields decode as their defaults | A client sends those operations in a form that the old proxy refuses |
| An old export ended a bucket early, with status 0, once its versioning was turned on | It takes that change for a new bucket | The catalog marks such a bucket, and wire version 6 gets an error for its lookup |
| `admin upgrade` through an old proxy raised the version and then exited with 2, which means "not executed" | A later step's error was returned unchanged | The proxy is refused first. An error after the change says so, with status 1 |
| `admin upgrade` exited with 0 while every node was old | It aimed at the nodes' highest version | It aims at least at its own |
| The old `admin upgrade` raised the version without the later steps | Nodes accepted any version | Nodes and proxies refuse a version above the caller's |

The refusal of proxies waits for version 8, so that restarting the nodes of a 0.4.0 cluster takes no proxy out of service unannounced. It covers those of 0.4.0 too: they would pass a 0.3.0 export, and drop the fields of version 8.

An export's lookup cannot be told from any other. Refusing only the controller's answer would leave the export's fallback to a node's cache, and refusing its scans would leave the time between a page and its lookup.

**Tests.** Those in `old_callers.rs`, `refuse_node_that_was_rolled_back_or_stopped_after_its_last_report`, and `scripts/check-upgrade` with the real releases.

**Cost.** Proxies are upgraded before `admin upgrade`. Clients of 0.3.0 lose a bucket once its versioning is turned on. A bucket that a 0.4.0 controller has updated has no mark, which matters only to an export that has run since then.
A proxy without TLS has no certificate, so nodes take it for a client.
