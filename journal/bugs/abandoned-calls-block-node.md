# Calls whose callers had left blocked a node's other calls and its reports

**Found by** an independent model-run test of limits. After 111 abandoned batches for an unavailable shard, no get succeeded, and the controller counted the node as down.

**Cause.** Dropping a request released its permits, but its operations ran on and filled the thread's client, through which the node also reported.

**Fix.** Every 100 ms, the clients of a node or proxy cancel the object operations and listings whose HTTP, gRPC or native caller has left. Bucket changes continue, so that no bucket stays fenced. The node's own requests have their own client.

**Rejected.** Letting the operation keep its permits: the bucket would stay blocked for up to 600 s.

**Elsewhere.** Callers that stay connected are in [bucket-fills-proxy-client.md](bucket-fills-proxy-client.md).

**Cost.** A node that serves HTTP opens a few more connections.

**Tests.** `release_memory_of_abandoned_operations`, which fails without the fix.
