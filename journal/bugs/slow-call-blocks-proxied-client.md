# Through a sidecar, one slow call blocked all others

**Found by** an independent model-run test of the clients. A get of an available shard took 9 s.

**Cause.** With fewer than three requests outstanding, silence made the proxy suspect without a ping. The slow call became the prober of the route, and later calls waited behind it. With two proxies, the same suspicion duplicated a slow bucket change.

**Fix.** A proxy always gets a ping first, and calls wait only for a ping, never for another call.

**Cost.** Ten pings per second while a call is slow and the connection is otherwise silent.

**Tests.** `send_slow_call_once_and_serve_other_calls_meanwhile`, which fails without the fix.
