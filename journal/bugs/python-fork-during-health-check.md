# A fork during the Python client's health checks hung the child

**Found by** an independent model-run review of [those checks](python-returns-to-lost-zone.md#several-hung-endpoints-in-a-row).

**Symptom.** One of nine nodes with TLS was stopped. A caller with one thread forked just after a call had timed out. Of 941 children, nine were still in their
first call a second after its timeout. The one stack that was read was in the TLS handshake. Before the health checks existed, none of 1,191 hung.

**Cause.** The checks outlast the call, and use OpenSSL without the interpreter's lock. A child inherits any lock that they hold, and no timeout covers a wait for it.

**Failed attempt.** `Thread.join` before each fork left two hangs in 663. It returns before the native thread has run its destructors, which include OpenSSL's.

**Fix** (since replaced by [one for all threads](python-fork-during-call.md)). A fork also waits until each thread has left `/proc/self/task`. None of 3,633 children then hung.

**Cost.** A fork after a timeout waits for up to `attempt_timeout_s`.

**Limits.** Systems without `/proc` get only the join. A fork does not wait for the application's own threads, which can hold the same locks.

**Test.** `python/tests/test_tls.py`.
