# While no shard had a leader, a proxy refused `status` and `admin waive`

**Found by** an independent model-run test of the client fixes. After a restart of two zones without the third, both commands exited 5 with "is overloaded", so the wait could not be ended through the proxy. 0.2.0 served them.

**Cause.** The fix of [a proxy in an isolated zone](proxy-in-isolated-zone.md) made readiness depend on a shard instead of a node, and an unready proxy refused every native operation.

**Fix.** Such a proxy refuses only the first `GetStatus`, `CallNode` or `CallShard` of a connection. The caller then tries its other proxies, and returns if those fail too. A stopping proxy refuses all.

**Rejected.** Never refusing them: the command line uses its first proxy, and would get the view of a zone that is cut off although another proxy is ready.

**Elsewhere.** `admin recover` uses the same three operations.

**Cost.** An unready proxy decodes the operations that it refuses. If all proxies are unready and the first reaches no node, a command times out there.

**Tests.** `serve_operator_commands_while_no_shard_has_leader`, which fails without the fix.
