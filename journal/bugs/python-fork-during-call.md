# A fork during another thread's call hung the Python child

**Found by** inference from [the same hang during health checks](python-fork-during-health-check.md), and then reproduced by a model-run test.

**Symptom.** Eight threads called three nodes with TLS, each call on a new connection, while the main thread forked. Of 10,719 children, 26 were still in their
first call 3 s after its timeout. None of 746 hung without those threads. Without TLS, 5 of 40 children hung if the fork fell into the process's first call.

**Causes.** OpenSSL runs without the interpreter's lock, and a child inherits the locks that other threads hold in it. In the second case, `getaddrinfo` imported
`encodings.idna` on first use, and the child inherited that module's lock.

**Fix.** TLS sockets are non-blocking, and [`fork_guard.py`](../../python/src/zonemeta/fork_guard.py) makes each call of OpenSSL and a fork mutually exclusive. A fork also
waits for the destructors of a thread that has made a call and is exiting. This replaces the wait for health checks. The codec is imported with the client.
None of 7,980 children then hung in the first case, and none of 100 in the second.

**Rejected.** Waiting for whole attempts would stall the fork, and all other threads, for 2 s whenever a node hangs.

**Cost.** A get with TLS took 158 µs of processor time in place of 127, in one run on a busy machine.

**Limits.** Other libraries in the process can still hold OpenSSL's locks. Systems without `/proc` do not wait for destructors.

**Tests.** `python/tests/test_tls.py` and `test_import_no_module_during_a_call`.
