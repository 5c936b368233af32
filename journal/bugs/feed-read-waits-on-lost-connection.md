# A waiting read of Python stayed on a lost connection

**Found by** the model that made [one choice of endpoint](../one-endpoint-choice.md), by reading. An independent model-run test showed it with a socket filter that drops one connection's packets.

**Symptom.** Behind a load balancer or a NAT, `read_changes` waited for its whole `wait_ms` although a new connection would have worked.

**Cause.** Health checks use another connection, which passes.

**Fix.** After 0.25 s without a byte, a long, repeatable attempt enables TCP keepalive and `TCP_USER_TIMEOUT`, which end it after 3 s without an acknowledgement. The second covers a request that was sent on a connection lost while idle.
Both are disabled before the connection is reused, so that a bucket change still outlasts a short partition.

**Cost.** One keepalive probe per second for each waiting read.

**Still open.** If the server hangs, its kernel or the load balancer still acknowledges. HTTP/1.1 has no check within a request, and shorter waits would restart every idle consumer's read.

**Tests.** `test_repeat_a_waiting_read_whose_connection_is_lost_while_checks_pass`, which fails without the fix, and `test_disable_the_keepalive_before_a_connection_is_reused`. The open case is the expected failure `test_leave_hung_server_behind_load_balancer`.
